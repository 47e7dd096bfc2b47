/** Chromium and Node have different builds of SQLite. They must reach the same verdicts, and so the same rows. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BASE, Generator, refusedMigrationOfSize } from "./rig/generated.js";
import { migrate, node, onBoth, shareStore, syncBoth, tab } from "./rig/two-builds.js";

const SCHEMAS = 4;
const SEED = Number(process.env.SEED ?? 1);

test("both builds find a statement too large from the same size on", async () => {
  await shareStore(BASE, [node, tab]);
  const isTooLarge = ({ device }, ddl) => device.migrate(ddl).catch((error) => /opcodes/.test(error.message));
  const smallestTooLarge = async (place) => {
    let [fits, tooLarge] = [1, 1400];
    while (tooLarge - fits > 1) {
      const size = (fits + tooLarge) >> 1;
      if (await place.run(isTooLarge, refusedMigrationOfSize(size))) tooLarge = size;
      else fits = size;
    }
    return tooLarge;
  };
  const [inNode, inBrowser] = await Promise.all([node, tab].map(smallestTooLarge));
  assert.equal(inBrowser, inNode);
  assert.ok(inNode > 2 && inNode < 1400, String(inNode));
});

test("both builds find a migration too much work from the same step on", async () => {
  const schema = `CREATE TABLE item (code TEXT PRIMARY KEY, kind INTEGER, price REAL, body TEXT);
    CREATE INDEX item_by_kind ON item (kind, price);
    CREATE TABLE digit (n INTEGER PRIMARY KEY);
    CREATE TABLE result (id INTEGER PRIMARY KEY, value)`;
  await shareStore(schema, [node, tab]);
  const fill = `WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 1499)
    INSERT INTO item SELECT 'c' || (i * 7919 % 1500), i % 37, i / 7.0, json_array(i, printf('%.*c', i, 'x')) FROM s;
    INSERT INTO digit SELECT DISTINCT kind FROM item WHERE kind < 10`;
  await tab.run(({ device }, sql) => device.execute(sql), fill);
  await syncBoth();

  // Each of these takes another route through the planner, for over a thousand rows.
  const queries = [
    "SELECT 1 FROM item a JOIN item b ON a.price = b.price + 1",
    "SELECT 1 FROM item a LEFT JOIN item b ON b.kind IN (a.kind, 3) AND b.price < 9 WHERE a.body NOTNULL",
    "SELECT 1 FROM item a FULL JOIN digit ON n = kind WHERE code > 'c5' OR kind = 2 OR n ISNULL",
    "SELECT DISTINCT body FROM item ORDER BY length(body) DESC LIMIT 700",
    "SELECT group_concat(code ORDER BY price), count(DISTINCT body) FROM item GROUP BY kind % 5",
    "SELECT sum(price) OVER (PARTITION BY kind ORDER BY code ROWS 3 PRECEDING) AS s FROM item ORDER BY s",
    "SELECT code FROM item WHERE code LIKE 'c1%' UNION SELECT value FROM item, json_each(body) EXCEPT SELECT 'c1'",
    "SELECT 1 FROM item WHERE EXISTS (SELECT 1 FROM item b WHERE b.code = 'c' || item.kind) AND kind NOT IN digit",
  ];
  const digits = Array.from({ length: 8 }, (_, at) => `digit d${at}`).join(", ");
  const work = (rounds) =>
    [...queries, `SELECT 1 FROM ${digits} LIMIT ${rounds}`]
      .map(
        (query) =>
          `INSERT INTO result (value) SELECT count(*) FROM (${query} ${/LIMIT/.test(query) ? "" : "LIMIT -1"});`,
      )
      .join("\n") + `DELETE FROM result; INSERT INTO result VALUES (1, ${rounds})`;
  const latest = async ({ device }) => (await device.query("SELECT value FROM result"))[0]?.value;
  let [fits, tooMuch] = [0, 1 << 23];
  while (tooMuch - fits > 64) {
    const rounds = (fits + tooMuch) / 2;
    const outcome = await node.run(migrate, work(rounds));
    assert.match(outcome, /^(applied|TooCostly)$/);
    if (outcome === "applied") fits = rounds;
    else tooMuch = rounds;
    await syncBoth();
    assert.equal(await tab.run(latest), await node.run(latest), `${rounds} rounds`);
  }
  assert.ok(fits > 0 && tooMuch < 1 << 23, String(fits));
});

for (let part = 0; part < SCHEMAS; part++) {
  test(`generated writes have the same outcomes, rows, conflicts and digest in schema ${part}`, async () => {
    const generator = new Generator(SEED * SCHEMAS + part);
    const tables = generator.tables(part, SCHEMAS);
    const [first, ...added] = tables;
    const places = part % 2 ? [node, tab] : [tab, node];
    await shareStore(BASE, places);
    for (const sql of generator.tooCostly)
      assert.deepEqual(await onBoth(migrate, sql), ["TooCostly", "TooCostly"], sql);
    await shareStore(first.sql, places);
    for (const [at, { sql }] of added.entries()) {
      assert.equal(await places[at % 2].run(migrate, sql), "applied", sql);
      await syncBoth();
    }

    // Both make the same writes under keys of their own, offline, so that they then compete for unique values.
    const writes = tables.flatMap(({ name }) => generator.writes(name));
    const attempt = async ({ device }, writes) => {
      await device.setOnline(false);
      const outcomes = [];
      for (const sql of writes) {
        const outcome = await device.execute(sql, [device.id]).then(
          ({ changes }) => `changed ${changes}`,
          (error) => error.name,
        );
        outcomes.push(`${sql}: ${outcome}`);
      }
      return outcomes;
    };
    const [ownInNode, ownInBrowser] = await onBoth(attempt, writes);
    await onBoth(({ device }) => device.setOnline(true));
    await syncBoth();

    const report = async ({ device }, names) => {
      const rows = [];
      for (const name of names) rows.push(await device.query(`SELECT id, result FROM ${name} ORDER BY id`));
      const { position, pending, audiences } = await device.status();
      return { position, pending, digest: audiences.store.digest, rows, conflicts: await device.conflicts() };
    };
    const names = tables.map(({ name }) => name);
    const [inNode, inBrowser] = await onBoth(report, names);
    assert.deepEqual({ own: ownInBrowser, ...inBrowser }, { own: ownInNode, ...inNode });
    const count = (outcome) => ownInNode.filter((line) => line.endsWith(outcome)).length;
    assert.ok(
      count("changed 1") > writes.length / 4 && count("CheckFailed") > 0 && inNode.conflicts.length > 0,
    );
    assert.equal(inNode.pending, 0);
  });
}

test("generated deletes and updates of keys file the same records, whether or not their rows fit in memory", async () => {
  const columns = Array.from({ length: 15 }, (_, at) => `, c${at} INTEGER DEFAULT 0`).join("");
  const schema = `CREATE TABLE supply (id INTEGER PRIMARY KEY${columns});
    CREATE TABLE lamp (id INTEGER PRIMARY KEY, supply INTEGER REFERENCES supply ON DELETE SET NULL ON UPDATE CASCADE)`;
  await shareStore(schema, [node, tab]);
  const state = async ({ device }) => ({
    digest: (await device.status()).audiences.store.digest,
    filed: await device.query(
      "SELECT position, change, count(*) AS count FROM circlestore_deletions GROUP BY 1, 2",
    ),
  });
  for (const [at, sql] of new Generator(SEED).bulkWrites().entries()) {
    await [node, tab][at % 2].run(({ device }, sql) => device.execute(sql), sql);
    await syncBoth();
    const [inNode, inBrowser] = await onBoth(state);
    assert.deepEqual(inBrowser, inNode, sql);
  }
});
