/** Node has five ways to treat a rejection that nothing handles. Electron chooses `warn-with-error-code`. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { create, open } from "circlestore";

import { Relay, scratch } from "../../conformance/relay.mjs";
import { PACKAGE } from "./rig/platforms.js";
import { newStore } from "./rig/store.js";

const folder = join(scratch(), "ada");
let relay;

before(async () => {
  relay = await new Relay().start();
  // Its schema has the gloves already.
  await (await create(folder, newStore(relay))).close();
});
after(() => relay.kill());

const app = (start) => `
  import { open } from "circlestore";
  ${start};
  const device = await open(${JSON.stringify(folder)});
  const restock = device.transaction(async (transaction) => {
    const add = async (name) => void (await transaction.execute("INSERT INTO supply VALUES (?, 1)", [name]));
    add("gloves");
    await add("masks");
  });
  process.stdout.write(await restock.then(() => "committed", (error) => error.name));
  await device.close();`;

const LOGS = `process.on("uncaughtException", () => {})`;

for (const [mode, start, printed, code] of [
  ["throw", "", "", 1],
  ["strict", "", "", 1],
  ["throw", LOGS, "DuplicateKey", 0],
  ["strict", LOGS, "DuplicateKey", 0],
  ["warn-with-error-code", "", "DuplicateKey", 1],
  ["warn", "", "DuplicateKey", 0],
  ["none", "", "DuplicateKey", 0],
]) {
  test(`in the mode ${mode}${start && " with a handler"}, half a transaction does not commit`, async () => {
    const words = [`--unhandled-rejections=${mode}`, "--input-type=module", "-e", app(start)];
    const { stdout, status } = spawnSync(process.execPath, words, { cwd: PACKAGE, encoding: "utf8" });
    assert.deepEqual([stdout, status], [printed, code]);
    const ada = await open(folder);
    assert.deepEqual(await ada.query("SELECT name FROM supply").finally(() => ada.close()), [
      { name: "gloves" },
    ]);
  });
}
