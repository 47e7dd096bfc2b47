/** What belongs to one caller stays its own: its bytes, its last rowid, its device, and the end of its wait. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createReadStream, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";

import * as inThisProcess from "circlestore";

import { Relay, scratch } from "../../conformance/relay.mjs";
import { standingAfter } from "../dist/overview.js";
import { Browser, inBrowser, inNode } from "./rig/platforms.js";
import { adaAndBo, newStore } from "./rig/store.js";

let relay;
before(async () => (relay = await new Relay().start()));
after(() => relay.kill());

test("a file has all the bytes that its stream or its buffer had at the call", async (t) => {
  const [folder, bytes] = [scratch(), randomBytes(300_000)];
  const device = await inThisProcess.create(join(folder, "ada"), newStore(relay));
  t.after(() => device.close());
  writeFileSync(join(folder, "photo"), bytes);
  const slow = "WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1e6) SELECT count(*) FROM n";
  const [busy, buffer] = [device.execute(slow), Buffer.from(bytes)];
  const flowing = createReadStream(join(folder, "photo")).on("data", () => {});
  const files = [device.putFile(flowing), device.putFile(buffer)];
  buffer.fill(0);
  await assert.rejects(device.putFile(createReadStream(join(folder, "missing"))), { code: "ENOENT" });
  for (const file of files) assert.ok(bytes.equals(await device.readFile(await file)));
  await busy;
});

test("a device that falls behind on one connection is not current until it has caught up", () => {
  const current = { connection: "connected", error: null, isCurrent: true, lastSyncedAt: 1 };
  const at = (position) => ({ type: "progress", audience: "store", position, head: 603 });
  for (const event of [at(31), { type: "loading", audience: "store" }]) {
    const behind = standingAfter(current, event);
    assert.deepEqual([behind.isCurrent, standingAfter(behind, at(603)).isCurrent], [false, true]);
  }
});

for (const [name, start] of Object.entries({ Node: inNode, Chromium: inBrowser })) {
  describe(`in ${name}`, () => {
    let place;
    before(async () => (place = await start()));
    beforeEach(() => place.run(adaAndBo, newStore(relay)));
    after(() => place.close());

    test("live queries go on after a burst of writes whose last value is refused", async () => {
      const outcome = await place.run(async ({ bo, nameOf }) => {
        let shown;
        bo.watch("SELECT qty FROM supply", [], ([{ qty }]) => (shown = qty));
        const writes = [7, NaN].map((qty) => nameOf(bo.execute("UPDATE supply SET qty = ?", [qty])));
        return [...(await Promise.all(writes)), shown];
      });
      assert.deepEqual(outcome, ["no error", "BadArgument", 7]);
    });

    test("a transaction goes on after a failure that it has handled", async () => {
      const rows = await place.run(async ({ bo }) => {
        await bo.transaction(async (transaction) => {
          await transaction.query("UPDATE supply SET qty = NULL").catch(() => {});
          await transaction.execute("UPDATE supply SET qty = 7");
        });
        return bo.query("SELECT qty FROM supply");
      });
      assert.deepEqual(rows, [{ qty: 7 }]);
    });
  });
}

describe("in two tabs", () => {
  const schema = "CREATE TABLE patient (id INTEGER PRIMARY KEY, name TEXT NOT NULL)";
  let browser, first, second;
  afterEach(() => browser.close());
  beforeEach(async () => {
    browser = await Browser.start();
    [first, second] = [await browser.openTab(), await browser.openTab()];
    await first.run(create, { ...newStore(relay), schema });
    await second.run(async (context) => void (context.device = await context.sdk.open("ada")));
  });

  async function create(context, store) {
    context.device = await context.sdk.create("ada", store);
  }
  const signal = (_, name) => void document.dispatchEvent(new Event(name));
  async function clear(storageTypes) {
    const session = await browser.context.newCDPSession(first.page);
    await session.send("Storage.clearDataForOrigin", { origin: browser.origin, storageTypes });
  }

  test("each has its own last rowid, before and after a hand-over", async () => {
    const add = async ({ device }, id) =>
      void (await device.execute("INSERT INTO patient VALUES (?, '')", [id]));
    const last = ({ device }) => device.query("SELECT last_insert_rowid() AS id, total_changes() AS total");
    await second.run(add, 2);
    await first.run(add, 1);
    assert.deepEqual(await second.run(last), [{ id: 2, total: 1 }]);
    await first.page.close();
    assert.deepEqual(await second.run(last), [{ id: 2, total: 1 }]);
  });

  test("a transaction does not commit without a statement that failed unnoticed", async () => {
    first.page.removeAllListeners("pageerror");
    const outcome = await first.run(async ({ device }) => {
      const writing = device.transaction(async (transaction) => {
        void transaction.execute("INSERT INTO patient VALUES (1, NULL)");
        await transaction.execute("INSERT INTO patient VALUES (2, 'Rosa')");
      });
      return [await writing.catch((error) => error.name), await device.query("SELECT * FROM patient")];
    });
    assert.deepEqual(outcome, ["CheckFailed", []]);
  });

  test("a frozen tab keeps its device from being erased, and never wakes as another", async () => {
    await second.run(signal, "freeze");
    const erasing = ({ device, sdk }) => device.close().then(() => sdk.erase("ada").catch((it) => it.name));
    assert.equal(await first.run(erasing), "Busy");
    await clear("all");
    await first.run(create, { ...newStore(relay), schema });
    await second.run(signal, "resume");
    const reading = ({ device }) => device.query("SELECT * FROM patient").catch((error) => error.name);
    assert.equal(await second.run(reading), "NoDevice");
  });

  test("a pending write and its file outlast their tab although the key has been cleared", async () => {
    const [write, file] = await first.run(async ({ device }) => {
      await device.setOnline(false);
      const file = await device.putFile(new Uint8Array([7]));
      return [(await device.execute("INSERT INTO patient VALUES (1, ?)", [file])).write, file];
    });
    await clear("indexeddb");
    await first.page.close();
    const rescue = async ({ device }, [write, file]) => {
      const [byte] = await device.readFile(file);
      await device.setOnline(true);
      return [byte, (await device.verdict(write)).state];
    };
    assert.deepEqual(await second.run(rescue, [write, file]), [7, "applied"]);
  });
});
