/** Chromium and Node have different builds of SQLite. They must reach the same verdicts, and so the same rows. */

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Relay } from "../../conformance/relay.mjs";
import { BASE, Generator, migrations, refusedMigrationOfSize } from "./rig/generated.js";
import { Browser, inNode } from "./rig/platforms.js";

const SCHEMAS = 4;
const SEED = Number(process.env.SEED ?? 1);
let relay, browser, node, tab;

before(async () => {
  [relay, browser, node] = await Promise.all([new Relay().start(), Browser.start(), inNode()]);
  tab = await browser.openTab();
});
after(() => Promise.all([browser.close(), node.close()]).finally(() => relay.kill()));

const onBoth = (work, argument) => Promise.all([node, tab].map((place) => place.run(work, argument)));

/** Leaves an admin's `device` of one new store in each place. */
async function shareStore(schema, [founder, joiner]) {
  const found = async (context, store) => {
    await context.device?.close();
    context.device = await context.sdk.create(context.at(crypto.randomUUID()), store);
    context.devices.push(context.device);
    const invitation = await context.device.invite("Bo", { admin: true });
    await context.device.saved(invitation.id);
    return invitation.code;
  };
  const join = async (context, code) => {
    await context.device?.close();
    context.device = await context.sdk.join(context.at(crypto.randomUUID()), code);
    context.devices.push(context.device);
  };
  await joiner.run(join, await founder.run(found, { relays: [relay.url], schema, user: "Ada" }));
  await syncBoth();
}

/** The first round sends each one's writes, and the second fetches the other's. */
async function syncBoth() {
  for (let round = 0; round < 2; round++) await onBoth(({ device }) => device.sync());
}

const migrate = async ({ device }, ddl) => {
  try {
    return (await device.verdict(await device.migrate(ddl))).error ?? "applied";
  } catch (error) {
    return error.name;
  }
};

test("a migration that one build accepts applies in the other, and one that it refuses is refused", async () => {
  const definitions = async ({ device }) => {
    await device.sync();
    const names = await device.query("SELECT name FROM sqlite_schema WHERE name NOT LIKE 'circlestore%'");
    return names.map(({ name }) => name).sort();
  };
  const [differences, outcomes] = [[], []];
  await shareStore(BASE, [node, tab]);
  for (const ddl of migrations()) {
    const [author, other] = outcomes.length % 2 ? [node, tab] : [tab, node];
    const outcome = await author.run(migrate, ddl);
    outcomes.push(outcome);
    const [here, there] =
      outcome === "applied" ? await onBoth(definitions) : [outcome, await other.run(migrate, ddl)];
    const differs = String(here) !== String(there);
    if (differs) differences.push(ddl.slice(0, 120));
    // Every later migration would compile a large definition again.
    if (differs || (outcome === "applied" && ddl.length > 500)) await shareStore(BASE, [node, tab]);
  }
  assert.deepEqual(differences, []);
  const applied = outcomes.filter((outcome) => outcome === "applied").length;
  assert.ok(applied > 30 && outcomes.length - applied > 30, `${applied} of ${outcomes.length} applied`);
});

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
