/** No call says saved, committed or revoked when it is not so, and every wait ends. */

import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";

import * as inThisProcess from "circlestore";

import { Relay, scratch } from "../../conformance/relay.mjs";
import { inBrowser, inNode } from "./rig/platforms.js";
import { adaAndBo, newStore } from "./rig/store.js";

for (const [platform, start] of Object.entries({ Node: inNode, Chromium: inBrowser })) {
  describe(`in ${platform}`, () => {
    let relay, place;
    const returns = async (expected, work, argument) =>
      assert.deepEqual(await place.run(work, argument), expected);

    before(async () => (place = await start()));
    beforeEach(async () => {
      relay = await new Relay().start("--user-write-bytes-per-day", "2000");
      await place.run(adaAndBo, newStore(relay));
    });
    afterEach(async () => {
      await relay.kill();
      await place.run(({ devices }) => Promise.all(devices.splice(0).map((device) => device.close())));
    });
    after(() => place.close());

    async function spendBudget({ bo }) {
      await bo.verdict((await bo.execute("INSERT INTO supply VALUES (hex(randomblob(2000)), 1)")).write);
      const { write } = await bo.execute("INSERT INTO supply VALUES ('masks', 1)");
      while (!(await bo.status()).overBudget) await new Promise((resolve) => setTimeout(resolve, 20));
      return write;
    }

    test("relays that cannot be used are refused, and the old ones stay", () =>
      returns(["BadRelayUrl", "BadRelayUrl", "InsecureRelay"], async ({ bo, nameOf }) => {
        const names = [];
        for (const relays of [[], ["relay"], ["wss://relay.example", "ws://relay.example"]]) {
          names.push(await nameOf(bo.setRelays(relays)));
        }
        await bo.sync();
        return names;
      }));

    test("a write that a budget holds back is neither saved nor decided", async () =>
      returns(
        ["Closed", "Closed"],
        async ({ bo, nameOf }, write) => {
          const waits = [nameOf(bo.saved(write)), nameOf(bo.verdict(write))];
          await bo.status();
          await bo.close();
          return Promise.all(waits);
        },
        await place.run(spendBudget),
      ));

    test("a sync fails by name when a budget stops all progress", async () => {
      await place.run(spendBudget);
      await returns("OverBudget", ({ bo, nameOf }) => nameOf(bo.sync({ timeoutMs: 60_000 })));
    });

    test("going offline ends a sync that is waiting for a relay", async () => {
      await relay.kill();
      await returns(["RelayUnreachable", true], async ({ bo, nameOf }) => {
        const [began, timeoutMs] = [performance.now(), 100_000];
        const syncing = nameOf(bo.sync({ timeoutMs }));
        await bo.status();
        await Promise.all([bo.setOnline(false), bo.query("SELECT 1")]);
        return [await syncing, performance.now() - began < timeoutMs];
      });
    });

    test("a call with a misspelt or misplaced option is refused", () =>
      returns(Array(9).fill("BadArgument"), async ({ sdk, ada, names, nameOf, devices }) => {
        const calls = [
          () => ada.revoke(["Bo"]),
          () => ada.revoke("Bo"),
          () => ada.revoke({ user: ["Bo"] }),
          () => ada.revoke({ users: [] }),
          () => ada.confirmUser("Bo", { safetynumber: "1" }),
          () => ada.confirmUser("Bo", 1),
          () => ada.transaction(() => {}, { stirct: true }),
          () => ada.requireConsent(),
          async () => devices.push(await sdk.open(names.ada, { Key: new Uint8Array(32) })),
        ];
        return Promise.all(calls.map((call) => nameOf(call())));
      }));

    test("a key, a number or an option that would be ignored is refused", () =>
      returns(
        Array(10).fill("BadArgument"),
        async ({ sdk, at, ada, nameOf, devices }, store) => {
          const key = new Uint8Array(32);
          const create = async (...rest) => devices.push(await sdk.create(at(crypto.randomUUID()), ...rest));
          const { write } = await ada.execute("DELETE FROM supply");
          const calls = [
            create({ ...store, key }),
            create(store, { key: key.buffer }),
            create(store, { key: Promise.resolve(key) }),
            create(store, Promise.resolve({ key })),
            create(store, { online: "false" }),
            ada.requireConsent(NaN),
            ada.sync({ timeout: 1 }),
            ada.sync({ timeoutMs: NaN }),
            ada.saved(write, { timeoutMs: 1 }),
            ada.log({ tabel: "supply" }),
          ];
          return Promise.all(calls.map(nameOf));
        },
        newStore(relay),
      ));

    test("a transaction whose statements are not awaited applies whole or not at all", () =>
      returns(
        [
          ["DuplicateKey", "BadArgument", "RolledBack", "no error"],
          [["a3"], ["b3"], ["gloves"]],
        ],
        async ({ ada, nameOf }) => {
          const add = (on, name) => on.execute("INSERT INTO supply VALUES (?, 1)", [name]);
          const rests = [
            (on) => add(on, "gloves"),
            (on) => add(on, undefined),
            (on) => add(on, "b2").then(() => add(on, "c2")),
            (on) => add(on, "b3"),
          ];
          const outcomes = rests.map((rest, at) =>
            nameOf(ada.transaction((on) => void Promise.allSettled([add(on, `a${at}`), rest(on)]))),
          );
          const names = await Promise.all(outcomes);
          return [names, (await ada.queryArrays("SELECT name FROM supply ORDER BY name")).rows];
        },
      ));

    test("a failure inside a function that nothing awaits rolls back, unless something handles it", () =>
      returns(
        [
          ["DuplicateKey", "DuplicateKey", "no error", "no error"],
          [["a2"], ["a3"], ["gloves"]],
        ],
        async ({ ada, nameOf }) => {
          const add = async (on, name) => await on.execute("INSERT INTO supply VALUES (?, 1)", [name]);
          const wrap = (cause) => Promise.reject(new Error("an ORM's own", { cause }));
          const beginnings = [
            (on) => void add(on, "gloves"),
            (on) => void add(on, "gloves").catch(wrap),
            (on) => void add(on, "gloves").catch(() => {}),
            (on, failing = add(on, "gloves")) => on.query("SELECT 1").then(() => failing.catch(() => {})),
          ];
          // The test runner's own listener would fail the test. A server's only logs.
          const runners = globalThis.process?.listeners("unhandledRejection") ?? [];
          globalThis.process?.removeAllListeners("unhandledRejection").on("unhandledRejection", () => {});
          const names = [];
          for (const [at, begin] of beginnings.entries()) {
            names.push(await nameOf(ada.transaction(async (on) => (await begin(on), add(on, `a${at}`)))));
          }
          globalThis.process?.removeAllListeners("unhandledRejection");
          for (const listener of runners) process.on("unhandledRejection", listener);
          return [names, (await ada.queryArrays("SELECT name FROM supply ORDER BY name")).rows];
        },
      ));

    test("a write that waited behind an idle transaction does not apply without it", () =>
      returns(["RolledBack", [{ name: "gloves" }]], async ({ ada, nameOf }) => {
        const stuck = ada.transaction(async (transaction) => {
          await transaction.execute("INSERT INTO supply VALUES ('debit', -1)");
          await ada.execute("INSERT INTO supply VALUES ('credit', 1)");
        });
        return [await nameOf(stuck), await ada.query("SELECT name FROM supply")];
      }));

    test("a blob and an export of over 8 MiB can be read", () =>
      returns([9_000_000, true], async ({ ada }) => {
        await ada.declareLocal("CREATE TABLE local__photo (bytes BLOB)");
        await ada.execute("INSERT INTO local__photo VALUES (zeroblob(9000000))");
        const [{ bytes }] = await ada.query("SELECT bytes FROM local__photo");
        await ada.setOnline(false);
        await ada.execute("INSERT INTO note (circle, author, body) VALUES (?, 'Ada', zeroblob(900000))", [
          await ada.createCircle("Photos"),
        ]);
        for (let copy = 0; copy < 9; copy++)
          await ada.execute(
            "INSERT INTO note (circle, author, body) SELECT circle, author, body FROM note LIMIT 1",
          );
        return [bytes.length, (await ada.exportBytes()).length > 8 << 20];
      }));

    test("a device joins although one of its circles still waits for a key", () =>
      returns("BadKey", async ({ sdk, at, ada, bo, devices }) => {
        const invitation = await ada.invite("Cy");
        await ada.saved(invitation.id);
        await ada.verdict(await ada.setCircleCreator(bo.user, true));
        await bo.sync();
        const circle = await bo.createCircle("Nights");
        await bo.verdict(await bo.addMembers(circle, ["Cy"]));
        const pass = await bo.passFor("Cy");
        // This replaces the key that the pass carries.
        await bo.verdict(await bo.addMembers(circle, ["Ada"]));
        await bo.verdict(await bo.removeMembers(circle, ["Ada"]));
        await bo.execute("INSERT INTO note (circle, author) VALUES (?, 'Bo')", [circle]);
        await bo.sync();
        await bo.close();
        const cy = await sdk.join(at(crypto.randomUUID()), invitation.code);
        devices.push(cy);
        await cy.verdict(await cy.enterWith(pass));
        const link = await cy.link();
        await cy.saved(link.id);
        const tablet = await sdk.join(at(crypto.randomUUID()), link.code, { expect: "link" });
        devices.push(tablet);
        return (await tablet.status()).audiences[circle].error;
      }));

    test("an open device cannot be erased", () =>
      returns(["Busy", "no error", "NoDevice"], async ({ sdk, bo, names, nameOf }) => [
        await nameOf(sdk.erase(names.bo)),
        await nameOf(bo.close().then(() => sdk.erase(names.bo))),
        await nameOf(sdk.open(names.bo)),
      ]));
  });
}

for (const [kind, key] of Object.entries({ plain: undefined, encrypted: new Uint8Array(32) })) {
  test(`erasing a folder that is ${kind} deletes all of the device's files, and no others`, async (context) => {
    const [relay, folder] = [await new Relay().start(), scratch()];
    context.after(() => relay.kill());
    await (await inThisProcess.create(folder, newStore(relay), { key })).close();
    const others = ["circlestore.db-old", "circlestore.db.backup", "my.listener", "sync.ts", "yarn.lock"];
    others.forEach((name) => writeFileSync(join(folder, name), "the user's own"));
    await inThisProcess.erase(folder);
    assert.deepEqual(readdirSync(folder).sort(), others);
  });
}

test("an app can salvage the whole commits of its damaged encrypted folder", async (context) => {
  const [relay, folder] = [await new Relay().start(), scratch()];
  context.after(() => relay.kill());
  const [options, file] = [{ key: new Uint8Array(32), online: false }, join(folder, "circlestore.db.pages")];
  await (await inThisProcess.create(folder, newStore(relay), options)).close();
  let [lastCommit, commits] = [0, 0];
  // A commit that is followed by a block of parity would be rebuilt, so the last must have none.
  while (commits < 2 || readFileSync(file).length - lastCommit > 4096) {
    const nurse = `nurse ${commits++}`;
    const device = await inThisProcess.open(folder, options);
    lastCommit = readFileSync(file).length;
    await device.execute("INSERT INTO claim (shift, nurse) VALUES (uuid7(), ?)", [nurse]);
    await device.close();
  }
  const bytes = readFileSync(file);
  bytes[lastCommit] ^= 1;
  // The parity of the last blocks starts here.
  bytes[8256] ^= 1;
  writeFileSync(file, bytes);
  await assert.rejects(inThisProcess.open(folder, options), { name: "DatabaseDamaged" });
  const salvaged = await inThisProcess.open(folder, { ...options, salvage: true });
  context.after(() => salvaged.close());
  const whole = Array.from({ length: commits - 1 }, (_, index) => ({ nurse: `nurse ${index}` }));
  assert.deepEqual(await salvaged.query("SELECT nurse FROM claim ORDER BY nurse"), whole);
});
