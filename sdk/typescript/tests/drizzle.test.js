import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { create } from "circlestore";
import { drizzle } from "circlestore/drizzle";
import { eq, relations, sql, TransactionRollbackError } from "drizzle-orm";
import { blob, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

import { Relay, scratch } from "../../conformance/relay.mjs";

const schema = `
  CREATE TABLE patient (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, photo BLOB, active INTEGER);
  CREATE TABLE dose (id INTEGER PRIMARY KEY, patient INTEGER NOT NULL REFERENCES patient, name TEXT);`;
const patient = sqliteTable("patient", {
  id: integer().primaryKey(),
  name: text().notNull(),
  photo: blob({ mode: "buffer" }),
  active: integer({ mode: "boolean" }),
});
const dose = sqliteTable("dose", { id: integer().primaryKey(), patient: integer().notNull(), name: text() });
const tables = {
  patient,
  dose,
  ofPatient: relations(patient, ({ many }) => ({ doses: many(dose) })),
  ofDose: relations(dose, ({ one }) => ({
    of: one(patient, { fields: [dose.patient], references: [patient.id] }),
  })),
};

const [relay, writes] = [new Relay(), []];
let device, db;
const admit = (on, name) => on.insert(patient).values({ name });
const has = async (name) => (await db.$count(patient, eq(patient.name, name))) === 1;

before(async () => {
  await relay.start();
  device = await create(scratch(), { relays: [relay.url], schema, user: "Ada" });
  db = drizzle(device, { schema: tables, onWrite: (id) => writes.push(id) });
});
after(() => device.close().then(() => relay.kill()));

test("a join keeps both tables' columns, and values come back as their columns say", async () => {
  const values = { name: "Rosa", photo: Buffer.from([0, 255]), active: true };
  const [rosa] = await db.insert(patient).values(values).returning();
  const { lastInsertRowid: id } = await db.insert(dose).values({ patient: rosa.id, name: "Warfarin" });
  const given = { id, patient: rosa.id, name: "Warfarin" };
  assert.deepEqual(await db.select().from(patient).leftJoin(dose, eq(dose.patient, patient.id)), [
    { patient: { ...values, id: rosa.id }, dose: given },
  ]);
  const nested = await db.query.patient.findFirst({ columns: { name: true }, with: { doses: true } });
  assert.deepEqual(nested, { name: "Rosa", doses: [given] });
  assert.equal(
    await db
      .select()
      .from(dose)
      .where(sql`0`)
      .get(),
    undefined,
  );
  assert.equal((await device.verdict(writes.at(-1))).state, "applied");
});

test("a transaction is one write, and a nested one can be rolled back alone", async () => {
  const before = writes.length;
  await db.transaction(async (outer) => {
    await admit(outer, "Ines");
    const nested = outer.transaction(async (inner) => (await admit(inner, "Olga"), inner.rollback()));
    await assert.rejects(nested, TransactionRollbackError);
    assert.equal((await outer.query.patient.findMany()).length, 2);
  });
  assert.deepEqual([await has("Ines"), await has("Olga"), writes.length], [true, false, before + 1]);
});

test("another task's statement does not join an open transaction", async () => {
  let outside;
  const failing = db.transaction(async (transaction) => {
    await admit(transaction, "Inside");
    outside = admit(db, "Outside").execute();
    await admit(transaction, "Rosa");
  });
  await assert.rejects(failing, (error) => error.cause.name === "UniqueTaken");
  await outside;
  assert.deepEqual([await has("Inside"), await has("Outside")], [false, true]);
});

test("a batch applies whole or not at all", async () => {
  await assert.rejects(db.batch([admit(db, "Vera"), admit(db, "Rosa")]), { name: "UniqueTaken" });
  const [, found] = await db.batch([
    admit(db, "Vera"),
    db.select().from(patient).where(eq(patient.name, "Vera")),
  ]);
  assert.equal(found[0].name, "Vera");
});

test("a raw query gives objects, alone, in a transaction and in a batch", async () => {
  const [query, row] = [sql`SELECT 5 AS dose`, { dose: 5 }];
  const both = async (on) => [await on.all(query), await on.get(query)];
  const nested = (transaction) => transaction.transaction(both);
  const answers = [
    await both(db),
    await db.transaction(nested),
    await db.batch([db.all(query), db.get(query)]),
  ];
  assert.deepEqual(answers, Array(3).fill([[row], row]));
  assert.deepEqual(await db.values(query), [[5]]);
});

test("a column that the schema lacks is refused, and not taken for a string", async () => {
  const older = sqliteTable("patient", { status: text("status") });
  await admit(db, "Older");
  const failure = (error) => (error.cause ?? error).name === "InvalidSql";
  await assert.rejects(db.select().from(older), failure);
  await assert.rejects(
    db.run(sql`DELETE FROM patient WHERE "status" != 'planned' AND name = 'Older'`),
    failure,
  );
});

test("a transaction that was written for a synchronous driver applies whole or not at all", async () => {
  const admitAll = (...names) =>
    db.transaction((on) => void Promise.allSettled(names.map((name) => admit(on, name).run())));
  await assert.rejects(admitAll("Half", "Half"), { name: "UniqueTaken" });
  await admitAll("Whole");
  assert.deepEqual([await has("Half"), await has("Whole")], [false, true]);
});

test("a rollback in raw SQL is not passed over", async () => {
  const work = async (on) => (await admit(on, "Undone"), on.run(sql`rollback`));
  await assert.rejects(db.transaction(work));
  assert.equal(await has("Undone"), false);
});

test("a write is not reported as failed because onWrite throws", async (context) => {
  const reports = [];
  const later = context.mock.method(globalThis, "queueMicrotask", (report) => reports.push(report));
  await admit(drizzle(device, { onWrite: () => assert.fail("the app's own") }), "Told");
  later.mock.restore();
  assert.throws(reports[0], /the app's own/);
});
