/**
 * One story for every SDK: `node scenario.mjs AGENT...`. It is told once for each agent, which founds the store and
 * is joined in one circle by a device of every agent, and outside it by one more of its own.
 */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join, relative } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";

import { Agent } from "./agent.mjs";
import { givenRelays, Relay, scratch } from "./relay.mjs";

const schema = readFileSync(new URL("schema.sql", import.meta.url), "utf8");
const programs = process.argv.slice(2);
assert.notEqual(programs.length, 0, "name at least one agent");

const VALUES = [
  null,
  { integer: "0" },
  { integer: "9007199254740993" },
  { integer: "9223372036854775807" },
  { integer: "-9223372036854775808" },
  { real: 0.30000000000000004 },
  "",
  'naïve 看護 🩺 "quoted"\n',
  { blob: "" },
  { blob: Buffer.from(Array.from({ length: 256 }, (_, byte) => byte)).toString("base64") },
];
const ADD_NOTE = "INSERT INTO note (circle, author, body) VALUES (?, ?, ?)";
const integer = (number) => ({ integer: String(number) });
const each = (agents, work) => Promise.all(agents.map(work));

for (const program of programs) {
  describe(`a store founded by ${relative(process.cwd(), program)}`, { timeout: 300_000 }, () => {
    const relay = givenRelays() || new Relay();
    let admin, nurses, outsider, insiders, everyone, circle;

    /** Twice, since the first round only makes sure that everyone has sent. */
    async function syncAll() {
      for (const _ of ["send", "receive"]) await each(everyone, (agent) => agent.call("sync"));
    }

    before(async () => {
      await relay.start();
      const named = (name, program) => Object.assign(new Agent(program), { name });
      [admin, outsider] = [named("Admin", program), named("Outsider", program)];
      nurses = programs.map((program, at) => named(`Nurse ${at}`, program));
      insiders = [admin, ...nurses];
      everyone = [...insiders, outsider];
    });

    after(async () => {
      await each(everyone, (agent) => agent.stop());
      await relay.kill();
    });

    test("a schema that cannot hold is refused by name", async () => {
      const keyless = { relays: relay.urls, schema: "CREATE TABLE t (a) WITHOUT ROWID", user: admin.name };
      await assert.rejects(admin.call("create", keyless), { name: "MissingPrimaryKey" });
    });

    test("everyone joins, and has the first rows", async () => {
      await admin.call("create", { relays: relay.urls, token: relay.token, schema, user: admin.name });
      for (const agent of [...nurses, outsider]) {
        await agent.call("join", { code: await admin.call("invite", { name: agent.name }) });
        assert.deepEqual(await agent.query("SELECT name, qty FROM supply"), [["gloves", integer(100)]]);
      }
      await admin.call("sync");
      circle = await admin.call("createCircle", { name: "Care team" });
      const added = await admin.call("addMembers", { circle, users: nurses.map((nurse) => nurse.name) });
      assert.deepEqual(await admin.call("verdict", { id: added }), { state: "applied", error: null });
      await syncAll();
    });

    test("every kind of value goes from each language to each other without loss", async () => {
      await each(insiders, (agent) => {
        const statements = VALUES.map((value) => ({
          sql: ADD_NOTE,
          parameters: [circle, agent.name, value],
        }));
        return agent.call("transaction", { statements });
      });
      await syncAll();
      for (const reader of insiders) {
        for (const { name } of insiders) {
          const rows = await reader.query("SELECT body FROM note WHERE author = ? ORDER BY id", name);
          assert.deepEqual(rows.flat(), VALUES, `${reader.program} reading ${name}`);
        }
      }
    });

    test("no column is lost, whatever its name", () =>
      each(everyone, async (agent) => {
        const rows = await agent.query("SELECT a.name, b.name, 'x' AS '0' FROM supply AS a JOIN supply AS b");
        assert.deepEqual(rows, [["gloves", "gloves", "x"]]);
      }));

    test("the outsider has no note, and cannot add one", async () => {
      assert.deepEqual(await outsider.query("SELECT * FROM note"), []);
      await assert.rejects(outsider.execute(ADD_NOTE, circle, "x", null), { name: "NotAMember" });
    });

    test("a transaction that fails changes nothing", () =>
      each(everyone, async (agent) => {
        const insert = { sql: "INSERT INTO supply VALUES ('masks', 1)", parameters: [] };
        await assert.rejects(agent.call("transaction", { statements: [insert, insert] }), {
          name: "DuplicateKey",
        });
        assert.deepEqual(await agent.query("SELECT name FROM supply"), [["gloves"]]);
      }));

    test("offline claims survive a restart, and everyone sees one winner", async () => {
      await each(everyone, (agent) => agent.call("setOnline", { online: false }));
      const claims = await each(everyone, async (agent) => {
        await agent.execute("INSERT INTO supply VALUES (?, 1)", agent.name);
        const claim = await agent.execute(
          "INSERT INTO claim (shift, nurse) VALUES ('Monday', ?)",
          agent.name,
        );
        await agent.stop();
        agent.start();
        await agent.call("open");
        assert.deepEqual(await agent.query("SELECT state FROM circlestore_outbox WHERE id = ?", claim), [
          ["pending"],
        ]);
        return claim;
      });
      await each(everyone, (agent) => agent.call("setOnline", { online: true }));
      const verdicts = await each(everyone, (agent, at) => agent.call("verdict", { id: claims[at] }));
      const winner = verdicts.findIndex(({ state }) => state === "applied");
      const losses = Array(everyone.length - 1).fill({ state: "lost", error: "UniqueTaken" });
      assert.deepEqual(verdicts.toSpliced(winner, 1), losses);
      await syncAll();
      for (const agent of everyone) {
        const sql =
          "SELECT nurse, (SELECT sum(qty) FROM supply), (SELECT count(*) FROM circlestore_conflicts) FROM claim";
        const expected = [everyone[winner].name, integer(100 + everyone.length), integer(losses.length)];
        assert.deepEqual(await agent.query(sql), [expected]);
      }
    });

    test("a live query hears of another language's write", async () => {
      await each(nurses, async (nurse) => {
        await nurse.call("watch", { sql: "SELECT body FROM note WHERE author = 'live'" });
        assert.deepEqual(await nurse.call("nextRows"), []);
      });
      await admin.execute(ADD_NOTE, circle, "live", "hello");
      await each(nurses, async (nurse) => assert.deepEqual(await nurse.call("nextRows"), [["hello"]]));
    });

    test("off screen a device hears no writes, still has its own decided, and catches up when it is back", async () => {
      const heard = async (agent) => (await agent.query("SELECT 1 FROM note WHERE author = 'pocket'")).length;
      for (const [at, nurse] of nurses.entries()) {
        await nurse.call("setOnScreen", { onScreen: false });
        const id = await nurse.execute(ADD_NOTE, circle, "own", null);
        assert.deepEqual(await nurse.call("verdict", { id }), { state: "applied", error: null });
        // A write that comes just before the device has begun to rest still reaches it.
        let written = await heard(admin);
        for (const limit = written + 50; (await heard(nurse)) === written;) {
          assert.ok(written++ < limit, `nurse ${at} goes on hearing`);
          await admin.execute(ADD_NOTE, circle, "pocket", null);
          await admin.call("sync");
          await pause(400);
        }
        await nurse.call("setOnScreen", { onScreen: true });
        while ((await heard(nurse)) < written) await pause(20);
      }
    });

    test("writes made while the relay is dead arrive when it is back, and all digests agree", async () => {
      await relay.kill();
      await each(insiders, (agent) => agent.execute(ADD_NOTE, circle, "outage", agent.name));
      await relay.start();
      await syncAll();
      const digests = await each(everyone, (agent) => agent.call("digests"));
      assert.deepEqual(digests.pop(), { store: digests[0].store });
      for (const digest of digests) assert.deepEqual(digest, digests[0]);
      const arrived = await admin.query("SELECT count(*) FROM note WHERE author = 'outage'");
      assert.deepEqual(arrived, [[integer(insiders.length)]]);
    });

    test("writes made offline under an older schema apply after a migration", async () => {
      await each(nurses, (nurse) => nurse.call("setOnline", { online: false }));
      const writes = await each(nurses, (nurse) =>
        nurse.execute("INSERT INTO claim (shift, nurse) VALUES (?1, ?1)", nurse.name),
      );
      const ddl = "ALTER TABLE claim RENAME nurse TO carer; ALTER TABLE claim ADD seen INTEGER DEFAULT 7";
      const applied = { state: "applied", error: null };
      assert.deepEqual(await admin.call("verdict", { id: await admin.call("migrate", { ddl }) }), applied);
      await each(nurses, async (nurse, at) => {
        await nurse.call("setOnline", { online: true });
        assert.deepEqual(await nurse.call("verdict", { id: writes[at] }), applied);
      });
      await syncAll();
      const expected = nurses.map(({ name }) => [name, integer(7)]);
      for (const agent of insiders) {
        assert.deepEqual(
          await agent.query("SELECT carer, seen FROM claim WHERE shift = carer ORDER BY 1"),
          expected,
        );
      }
    });

    test("a delete that quotes a column's former name fails, and deletes nothing", () =>
      each(everyone, async (agent) => {
        const claims = await agent.query("SELECT count(*) FROM claim");
        await assert.rejects(agent.execute(`DELETE FROM claim WHERE "nurse" <> ''`), { name: "InvalidSql" });
        assert.deepEqual(await agent.query("SELECT count(*) FROM claim"), claims);
      }));

    test("a transaction that fails at its last statement, with no relay, leaves nothing behind", () =>
      each(nurses, async (nurse) => {
        await nurse.call("setOnline", { online: false });
        const add = { sql: "INSERT INTO supply VALUES ('gowns', 1)", parameters: [] };
        await assert.rejects(nurse.call("transaction", { statements: [add, add] }), { name: "DuplicateKey" });
        await nurse.call("setOnline", { online: true });
        await nurse.call("sync");
        assert.deepEqual(await nurse.query("SELECT * FROM supply WHERE name = 'gowns'"), []);
      }));

    test("the log says who changed a row and a roster, to those who may read them", async () => {
      await nurses[0].execute("UPDATE supply SET qty = 5 WHERE name = 'gloves'");
      await syncAll();
      const roster = { audience: circle };
      await each(insiders, async (agent) => {
        assert.deepEqual(await agent.call("log", { audience: "store", table: "supply", key: ["gloves"] }), [
          [admin.name, null, "insert"],
          [nurses[0].name, null, "update"],
        ]);
        assert.deepEqual(await agent.call("log", roster), [
          [admin.name, null, "create"],
          [admin.name, null, "add"],
        ]);
        await assert.rejects(agent.call("log", { audience: "store", table: "none", key: [] }), {
          name: "UnknownTable",
        });
      });
      await assert.rejects(outsider.call("log", roster), { name: "NotAMember" });
    });

    test("an export is a plain SQLite file of what the device may read", () =>
      each(everyone, async (agent) => {
        const file = join(scratch(), "export.db");
        const returned = await agent.call("export", { file });
        const bytes = returned ? Buffer.from(returned.blob, "base64") : readFileSync(file);
        const held = ["SQLite format 3", "gloves", "naïve 看護"].map((text) => bytes.includes(text));
        assert.deepEqual(held, [true, true, agent !== outsider]);
      }));

    test("a consumer of the change feed gets all rows, and then each write once", async () => {
      const name = "payroll";
      /** Reads the batches, and acknowledges them. */
      async function take(agent) {
        const batches = await agent.call("feed", { name });
        await agent.call("ackFeed", { name, cursor: batches.at(-1)[0] });
        assert.deepEqual(await agent.call("feed", { name }), []);
        return batches.map((batch) => batch.slice(1));
      }
      await syncAll();
      const gloves = (qty) => ({ name: "gloves", qty: integer(qty) });
      await each(everyone, async (agent) => {
        const [first, [kind, ...rows]] = await take(agent);
        assert.deepEqual([first, kind], [["schema"], "replace"]);
        assert.deepEqual(
          rows.find((it) => it[2].name === "gloves"),
          ["supply", null, gloves(5)],
        );
      });
      const notes = VALUES.map((body, at) => ({ circle, id: `fed ${at}`, author: "feed", body }));
      const statements = [
        { sql: "UPDATE supply SET qty = 4 WHERE name = 'gloves'", parameters: [] },
        ...notes.map((it) => ({
          sql: "INSERT INTO note VALUES (?, ?, ?, ?)",
          parameters: Object.values(it),
        })),
      ];
      await admin.call("transaction", { statements });
      await syncAll();
      await each(everyone, async (agent) => {
        const inserts = agent === outsider ? [] : notes.map((it) => ["note", null, it]);
        assert.deepEqual(await take(agent), [["write", ["supply", gloves(5), gloves(4)], ...inserts]]);
        await assert.rejects(agent.call("ackFeed", { name, cursor: "none" }), { name: "UnknownCursor" });
      });
    });

    test("a file that is stored offline reaches the readers of its row, and nobody else", async () => {
      const photo = randomBytes(1_200_000);
      const reads = async (agent, offset) =>
        assert.ok((await agent.call("readFile", { file, offset })) === photo.toString("base64", offset));
      await admin.call("setOnline", { online: false });
      const file = await admin.call("putFile", { content: photo.toString("base64") });
      const sql = "INSERT INTO note VALUES (?, 'wound', 'camera', ?)";
      await admin.call("execute", { sql, parameters: [circle, file] });
      assert.deepEqual(await admin.call("files"), [[file, "pending", "1200000"]]);
      assert.equal(await admin.call("evictFile", { file }), "false");
      await reads(admin, 0);
      await each(nurses, (nurse) => assert.rejects(reads(nurse, 0), { name: "FileNotUploaded" }));
      await admin.call("setOnline", { online: true });
      await syncAll();
      await assert.rejects(reads(outsider, 0), { name: "NotAMember" });
      await assert.rejects(admin.call("pinFile", { file: "photo" }), { name: "BadFileReference" });
      await each(nurses, async (nurse) => {
        await reads(nurse, 7);
        assert.equal(await nurse.call("evictFile", { file }), "true");
        await nurse.call("setOnline", { online: false });
        await assert.rejects(reads(nurse, 0), { name: "RelayUnreachable" });
        await nurse.call("pinFile", { file });
        await nurse.call("setOnline", { online: true });
        await nurse.call("sync");
        assert.deepEqual(await nurse.call("files"), [[file, "saved", "1200000"]]);
      });
    });

    test("removal hides a circle's rows, and deletes none", async () => {
      const notes = await admin.query("SELECT count(*) FROM note");
      await admin.call("removeMembers", { circle, users: nurses.map((nurse) => nurse.name) });
      await syncAll();
      await each(nurses, async (nurse) => assert.deepEqual(await nurse.query("SELECT * FROM note"), []));
      assert.deepEqual(await admin.query("SELECT count(*) FROM note"), notes);
      await each(nurses, async (nurse) => assert.deepEqual(await nurse.call("files"), []));
    });
  });
}
