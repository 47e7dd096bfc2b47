/** What a screen shows: the newest rows, how syncing stands, and the work that failed. */

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Relay } from "../../conformance/relay.mjs";
import { Notices } from "../dist/notices.js";
import { inBrowser, inNode } from "./rig/platforms.js";
import { adaAndBo, newStore } from "./rig/store.js";

let relay;
before(async () => (relay = await new Relay().start()));
after(() => relay.kill());

test("of a live query's results that have queued up, only the last is passed on, and every event is", () => {
  const [heard, later] = [[], []];
  const notices = new Notices(
    (notice) => heard.push(notice),
    (work) => later.push(work),
  );
  const sent = [
    { type: "rows", watch: "a", rows: 1 },
    { type: "rows", watch: "b", rows: 2 },
    { type: "outbox" },
    { type: "rows", watch: "a", rows: 3 },
    { type: "watchFailed", watch: "b" },
  ];
  sent.forEach((notice) => notices.receive(JSON.stringify(notice)));
  later.forEach((work) => work());
  assert.deepEqual(heard, sent.slice(2));
});

for (const [name, start] of Object.entries({ Node: inNode, Chromium: inBrowser })) {
  describe(`in ${name}`, () => {
    let place;
    before(async () => (place = await start()));
    after(() => place.close());

    test("the status follows a device offline and back, also if nothing has been written meanwhile", async () => {
      await place.run(adaAndBo, newStore(relay));
      const [away, back] = await place.run(async ({ sdk, bo }) => {
        const until = (holds) =>
          new Promise((resolve) => {
            const stop = sdk.watchSyncStatus(bo, (status) => holds(status) && (stop(), resolve(status)));
          });
        await until((it) => it.isCurrent);
        await bo.sync();
        await bo.setOnline(false);
        await until((it) => !it.isCurrent);
        await bo.setOnline(true);
        await until((it) => it.isCurrent);
        await bo.setOnline(false);
        await bo.execute("UPDATE supply SET qty = 1");
        const away = await until((it) => it.unsaved === 1 && it.connection === "offline");
        await bo.setOnline(true);
        return [away, await until((it) => it.unsaved === 0 && it.isCurrent)];
      });
      assert.deepEqual([away.isCurrent, back.connection, back.error], [false, "connected", null]);
      assert.ok(away.lastSyncedAt > 0 && away.lastSyncedAt <= back.lastSyncedAt);
    });

    test("the status says whether the device may be evicted", async () => {
      await place.run(adaAndBo, newStore(relay));
      const said = await place.run(async ({ sdk, bo }) => {
        const { isEvictable } = await new Promise((resolve) => {
          const stop = sdk.watchSyncStatus(bo, (status) => (stop(), resolve(status)));
        });
        return [isEvictable, (await bo.status()).evictable];
      });
      // A new profile's Chromium refuses persistence.
      assert.deepEqual(said, Array(2).fill(name === "Chromium"));
    });

    test("a device that rests off screen is not current, and claims no sync after a write that it lacks", async () => {
      await place.run(adaAndBo, newStore(relay));
      const [status, savedAt, syncedAt] = await place.run(async ({ sdk, ada, bo }) => {
        const until = (holds) =>
          new Promise((resolve) => {
            const stop = sdk.watchSyncStatus(bo, (status) => holds(status) && (stop(), resolve(status)));
          });
        await bo.sync();
        await bo.setOnScreen(false);
        await until((it) => !it.isCurrent);
        await ada.saved((await ada.execute("UPDATE supply SET qty = 1")).write);
        const savedAt = Date.now();
        await bo.setOnline(false);
        return [await until((it) => it.connection === "offline"), savedAt, await bo.syncedAt()];
      });
      assert.ok(0 < status.lastSyncedAt && status.lastSyncedAt <= syncedAt && syncedAt < savedAt);
    });

    test("a live query skips states inside a burst of writes, and shows its end even if the last one fails", async () => {
      await place.run(adaAndBo, newStore(relay));
      const shown = await place.run(async ({ bo }) => {
        const shown = [];
        await bo.setOnline(false);
        bo.watch("SELECT qty FROM supply", [], ([{ qty }]) => shown.push(qty));
        const writes = [...Array(50).fill("UPDATE supply SET qty = qty - 1"), "UPDATE supply SET qty = NULL"];
        await Promise.allSettled(writes.map((sql) => bo.execute(sql)));
        return [...shown];
      });
      assert.deepEqual([shown[0], shown.at(-1)], [100, 50]);
      assert.ok(shown.length <= 27, String(shown));
    });

    test("rows that another's delete or migration has set aside in her circle are her failed work", async () => {
      await place.run(adaAndBo, newStore(relay));
      const listed = await place.run(async ({ sdk, ada, bo }) => {
        const circle = await ada.createCircle("Team");
        await ada.addMembers(circle, [bo.user]);
        const chart = `CREATE TABLE ward (id TEXT PRIMARY KEY); INSERT INTO ward VALUES ('east'), ('west');
          CREATE TABLE chart (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
            ward TEXT NOT NULL REFERENCES ward ON DELETE CASCADE, PRIMARY KEY (circle, id))`;
        await ada.verdict(await ada.migrate(chart));
        await bo.sync();
        const rows = "INSERT INTO chart VALUES (?1, 'a', 'east'), (?1, 'b', 'west'), (?1, 'c', 'west')";
        await bo.verdict((await bo.execute(rows, [circle])).write);
        await ada.sync();
        await ada.migrate("CREATE UNIQUE INDEX one ON chart (circle, ward) /* sets aside: rows */");
        await ada.sync();
        await ada.execute("DELETE FROM ward WHERE id = 'east'");
        await ada.sync();
        await bo.sync();
        return (await sdk.failedWork(bo)).map((it) => `${it.kind} ${it.error} ${it.conflicts}`);
      });
      assert.deepEqual(listed, ["migrate UniqueTaken 1", "write ParentDeleted 1"]);
    });

    test("failed work is listed once, for its author alone, until both its item and its conflicts are gone", async () => {
      await place.run(adaAndBo, newStore(relay));
      const lists = await place.run(async ({ sdk, ada, bo }) => {
        const circle = await ada.createCircle("Team");
        await ada.addMembers(circle, [bo.user]);
        await ada.sync();
        await bo.sync();
        await bo.setOnline(false);
        const claim = "INSERT INTO claim (shift, nurse) VALUES ('day', ''), ('night', '')";
        const { write } = await bo.execute(claim);
        await bo.execute("INSERT INTO note (circle, author) VALUES (?, 'Bo')", [circle]);
        await ada.execute(claim);
        await ada.removeMembers(circle, [bo.user]);
        await ada.sync();
        await bo.setOnline(true);
        for (const device of [bo, ada]) await device.sync();
        const list = async (device) =>
          (await sdk.failedWork(device)).map((it) => `${it.kind} ${it.state} ${it.error} ${it.conflicts}`);
        const lists = [await list(ada), await list(bo)];
        await bo.dismiss(write);
        lists.push(await list(bo));
        await bo.verdict(await bo.dismissConflicts(write));
        return [...lists, await list(bo)];
      });
      const rejected = "write rejected AccessLost 0";
      assert.deepEqual(lists, [
        [],
        ["write lost UniqueTaken 2", rejected],
        ["write null UniqueTaken 2", rejected],
        [rejected],
      ]);
    });
  });
}
