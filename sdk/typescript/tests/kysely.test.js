import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { create } from "circlestore";
import { CirclestoreDialect } from "circlestore/kysely";
import { Kysely } from "kysely";

import { Relay, scratch } from "../../conformance/relay.mjs";
import { newStore } from "./rig/store.js";

const [relay, writes] = [new Relay(), []];
let device, db;
const names = async () =>
  (await db.selectFrom("supply").select("name").orderBy("name").execute()).map((row) => row.name);

before(async () => {
  device = await create(scratch(), newStore(await relay.start()));
  db = new Kysely({ dialect: new CirclestoreDialect(device, { onWrite: (id) => writes.push(id) }) });
});
after(() => device.close().then(() => relay.kill()));

test("a statement is a write, whose id the app is told", async () => {
  const qty = 2n ** 62n;
  const update = await db.updateTable("supply").set({ qty }).executeTakeFirst();
  assert.equal(update.numUpdatedRows, 1n);
  assert.deepEqual(await db.selectFrom("supply").select("qty").execute(), [{ qty }]);
  assert.equal(writes.length, 1);
  assert.equal((await device.verdict(writes.pop())).state, "applied");
});

test("a transaction is one write, or none if it fails", async () => {
  const add = (...added) =>
    db.transaction().execute(async (transaction) => {
      for (const name of added) await transaction.insertInto("supply").values({ name, qty: 1 }).execute();
    });
  await assert.rejects(add("aprons", "gloves"), { name: "DuplicateKey" });
  await Promise.all([add("masks", "swabs"), add("tape")]);
  assert.deepEqual([await names(), writes.length], [["gloves", "masks", "swabs", "tape"], 2]);
});

test("a rule that is checked at the commit fails the transaction", async () => {
  const stray = { circle: "00".repeat(16), author: "Ada" };
  const adding = db
    .transaction()
    .execute((transaction) => transaction.insertInto("note").values(stray).execute());
  await assert.rejects(adding, { name: "NotAMember" });
});

test("an insert's id is the key that it was given, and a join keeps both columns of one name", async () => {
  await device.verdict(await device.migrate("CREATE TABLE patient (id INTEGER PRIMARY KEY, name TEXT)"));
  const { insertId } = await db.insertInto("patient").values({ name: "Rosa" }).executeTakeFirst();
  const joined = db.selectFrom(["patient", "supply"]).where("supply.name", "=", "gloves");
  assert.deepEqual(await joined.select(["id", "patient.name", "supply.name"]).execute(), [
    { id: Number(insertId), name: "Rosa", "name:1": "gloves" },
  ]);
});

test("rolling back to a savepoint leaves the rest of the transaction", async () => {
  const add = (on, name) => on.insertInto("supply").values({ name, qty: 1 }).execute();
  const transaction = await db.startTransaction().execute();
  await add(transaction, "kept");
  const marked = await transaction.savepoint('a "mark"').execute();
  await add(marked, "undone");
  await marked.rollbackToSavepoint('a "mark"').execute();
  await marked.releaseSavepoint('a "mark"').execute();
  await transaction.commit().execute();
  const { state } = await device.verdict(writes.at(-1));
  const found = await names();
  assert.deepEqual([state, found.includes("kept"), found.includes("undone")], ["applied", true, false]);
});

test("after a failed commit, statements and commits fail until the rollback", async () => {
  const driver = new CirclestoreDialect(device).createDriver();
  const connection = await driver.acquireConnection();
  const run = (sql) => connection.executeQuery({ sql, parameters: [] });
  const add = "INSERT INTO supply VALUES ('half', 1)";
  await driver.beginTransaction(connection);
  await run(`INSERT INTO note (circle, author) VALUES ('${"00".repeat(16)}', 'Ada')`);
  await assert.rejects(driver.commitTransaction(connection), { name: "NotAMember" });
  await assert.rejects(run(add), { name: "RolledBack" });
  await assert.rejects(driver.commitTransaction(connection), { name: "NotAMember" });
  await driver.rollbackTransaction(connection);
  assert.equal((await run(add)).numAffectedRows, 1n);
});
