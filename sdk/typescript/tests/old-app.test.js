/** An app that names its schema goes on in it after a migration. */

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Relay } from "../../conformance/relay.mjs";
import { inBrowser, inNode } from "./rig/platforms.js";
import { adaAndBo, newStore } from "./rig/store.js";

for (const [platform, start] of Object.entries({ Node: inNode, Chromium: inBrowser })) {
  describe(`in ${platform}`, () => {
    let relay, place;

    before(async () => {
      place = await start();
      relay = await new Relay().start();
      await place.run(adaAndBo, newStore(relay));
    });
    after(async () => {
      await relay.kill();
      await place.run(({ devices }) => Promise.all(devices.splice(0).map((device) => device.close())));
      await place.close();
    });

    test("last month's app writes miles, and the office gets metres", async () => {
      const seen = await place.run(async ({ sdk, ada, bo, names, devices, nameOf }) => {
        const migrate = async (ddl) => ada.verdict(await ada.migrate(ddl));
        await migrate("CREATE TABLE trip (id TEXT PRIMARY KEY, length INTEGER); PRAGMA user_version = 7");
        await bo.sync();
        await bo.close();
        const old = await sdk.open(names.bo, { schema: 7 });
        await migrate("UPDATE trip SET length = length * 1609; PRAGMA user_version = 8");
        const sync = await nameOf(old.sync());
        await old.verdict((await old.execute("INSERT INTO trip VALUES ('first', 7)")).write);
        await ada.sync();
        const lengthOn = async (device) => (await device.query("SELECT length FROM trip"))[0].length;
        const before = [sync, (await old.status()).audiences.store.error, await lengthOn(old)];
        await old.close();
        const updated = await sdk.open(names.bo, { schema: 8 });
        devices.splice(1, 1, updated);
        await updated.sync();
        return [...before, await lengthOn(ada), await lengthOn(updated)];
      });
      assert.deepEqual(seen, ["UpdateNeeded", "UpdateNeeded", 7, 11263, 11263]);
    });

    test("a schema that is no whole number is refused", async () => {
      const open = ({ sdk, names, nameOf }) => nameOf(sdk.open(names.bo, { schema: "7" }));
      assert.equal(await place.run(open), "BadArgument");
    });
  });
}
