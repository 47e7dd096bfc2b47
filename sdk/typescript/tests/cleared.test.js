/** A browser's storage is cleared while a device is open. */

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { Relay } from "../../conformance/relay.mjs";
import { Browser } from "./rig/platforms.js";

const SCHEMA = "CREATE TABLE note (body TEXT PRIMARY KEY)";
let relay, browser;

before(async () => (relay = await new Relay().start()));
after(() => relay.kill());
beforeEach(async () => (browser = await Browser.start()));
afterEach(() => browser.close());

/** A tab with the device "ada", which it opens unless it is given a store to create. */
async function tabWithDevice({ store, hasOwnKey } = {}) {
  const tab = await browser.openTab();
  await tab.run(
    async (context, { store, hasOwnKey }) => {
      const { sdk } = context;
      const options = hasOwnKey ? { key: new Uint8Array(32).fill(7) } : {};
      context.device = await (store ? sdk.create("ada", store, options) : sdk.open("ada", options));
      context.nameOf = (promise) =>
        promise.then(
          () => "no error",
          (error) => error.name,
        );
      context.trouble = new Promise((resolve) =>
        context.device.subscribe((event) => event.type === "trouble" && resolve(event.error.name)),
      );
    },
    { store, hasOwnKey },
  );
  return tab;
}

async function tabWithPendingWrite(hasOwnKey = false) {
  const tab = await tabWithDevice({ store: { relays: [relay.url], schema: SCHEMA, user: "Ada" }, hasOwnKey });
  await tab.run(async ({ device }) => {
    await device.setOnline(false);
    await device.declareLocal("CREATE TABLE local__draft (body TEXT PRIMARY KEY)");
    await device.execute("INSERT INTO note VALUES ('before')");
  });
  return tab;
}

const clearing = (storageTypes) => async (tab) => {
  const session = await browser.context.newCDPSession(tab.page);
  await session.send("Storage.clearDataForOrigin", { origin: browser.origin, storageTypes });
};

// Known issue L31.
test("expected failure: a write that was committed without persistent storage outlasts an eviction", async () => {
  const tab = await tabWithPendingWrite();
  assert.equal(await tab.run(() => navigator.storage.persisted()), false);
  await tab.run(({ device }) => device.close());
  await clearing("all")(tab);
  const found = await tab.run(({ sdk }) =>
    sdk.open("ada").then(
      (device) => device.query("SELECT body FROM note"),
      () => [],
    ),
  );
  assert.throws(
    () => assert.deepEqual(found, [{ body: "before" }], "the write is lost"),
    /the write is lost/,
  );
});

const deleteDatabases = (tab) =>
  tab.run(async () => {
    for (const { name } of await indexedDB.databases())
      await new Promise((done) => (indexedDB.deleteDatabase(name).onsuccess = done));
  });

const emptyDatabases = (tab) =>
  tab.run(async () => {
    for (const { name } of await indexedDB.databases()) {
      const { target } = await new Promise((done) => (indexedDB.open(name).onsuccess = done));
      const transaction = target.result.transaction(target.result.objectStoreNames, "readwrite");
      for (const store of target.result.objectStoreNames) transaction.objectStore(store).clear();
      await new Promise((done) => (transaction.oncomplete = done));
    }
  });

const everyKindOfCommit = ({ device, nameOf }) =>
  Promise.all(
    [
      device.execute("INSERT INTO note VALUES ('alone')"),
      device.execute("INSERT INTO note VALUES ('returned') RETURNING body"),
      device.execute("SELECT 1; INSERT INTO note VALUES ('behind a read')"),
      device.transaction((transaction) => transaction.execute("INSERT INTO note VALUES ('inside')")),
      device.execute("INSERT INTO local__draft VALUES ('draft')"),
      device.migrate("ALTER TABLE note ADD COLUMN title TEXT"),
      device.createCircle("Nights"),
      device.invite("Bo"),
    ].map(nameOf),
  );

for (const [how, clear, hasOwnKey] of [
  ["the site's data is cleared", clearing("all"), false],
  ["the site's data is cleared under the app's own key", clearing("all"), true],
  ["only the files are cleared", clearing("file_systems"), false],
  ["only IndexedDB is cleared", clearing("indexeddb"), false],
  ["a script deletes every IndexedDB database", deleteDatabases, false],
  ["a script empties every IndexedDB database", emptyDatabases, false],
]) {
  test(`once ${how}, no tab commits, and what was pending is still read and sent`, async () => {
    const owner = await tabWithPendingWrite(hasOwnKey);
    const other = await tabWithDevice({ hasOwnKey });
    await clear(other);
    for (const tab of [other, owner]) {
      assert.deepEqual(await tab.run(everyKindOfCommit), Array(8).fill("StorageCleared"));
      assert.equal(await tab.run(({ trouble }) => trouble), "StorageCleared");
    }
    const { pending, rows, state } = await other.run(async ({ device }) => {
      const pending = (await device.outbox()).filter((item) => item.state === "pending");
      await device.exportBytes();
      await device.setOnline(true);
      const { state } = await device.verdict(pending[0].id);
      const { rows } = await device.execute("SELECT body FROM note UNION ALL SELECT body FROM local__draft");
      return { pending, rows, state };
    });
    assert.deepEqual([pending.length, rows, state], [1, [{ body: "before" }], "applied"]);
    assert.match(pending[0].content, /before/);
  });
}

test("a tab that does not write hears of a clearing, and the name can be used again", async () => {
  const tab = await tabWithPendingWrite();
  await deleteDatabases(tab);
  assert.equal(await tab.run(({ trouble }) => trouble), "StorageCleared");
  await tab.run(({ device, sdk }) => device.close().then(() => sdk.erase("ada")));
  await tabWithPendingWrite();
});

test("a transaction that was open during a clearing is rolled back", async () => {
  const tab = await tabWithPendingWrite();
  await tab.page.exposeFunction("clearSite", () => clearing("all")(tab));
  const outcome = await tab.run(async ({ device, nameOf }) => {
    const writing = device.transaction(async (transaction) => {
      await transaction.execute("INSERT INTO note VALUES ('inside')");
      let isCleared = false;
      void clearSite().then(() => (isCleared = true));
      // An idle transaction would be rolled back for that reason.
      while (!isCleared) await transaction.query("SELECT 1");
    });
    return [await nameOf(writing), await device.query("SELECT body FROM note")];
  });
  assert.deepEqual(outcome, ["StorageCleared", [{ body: "before" }]]);
});

test("a device with the app's own key does not need IndexedDB", async () => {
  const tab = await tabWithPendingWrite(true);
  await clearing("indexeddb")(tab);
  await tab.run(({ device }) =>
    device.execute("INSERT INTO note VALUES ('later')").then(() => device.close()),
  );
  const reopened = await tabWithDevice({ hasOwnKey: true });
  assert.equal((await reopened.run(({ device }) => device.query("SELECT * FROM note"))).length, 2);
});
