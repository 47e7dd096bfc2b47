/** What the conformance scenario leaves out. The code that runs in Hermes is in app/stories.js. */

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";

import { Agent } from "../../conformance/agent.mjs";
import { Relay } from "../../conformance/relay.mjs";

const relay = new Relay();
before(() => relay.start());
after(() => relay.kill());

/** @param {import("node:test").TestContext} t */
async function newApp(t) {
  const agent = new Agent(fileURLToPath(new URL("../hermes/agent", import.meta.url)));
  t.after(() => agent.stop());
  const store = { relays: relay.urls, schema: "CREATE TABLE item (name TEXT PRIMARY KEY)", user: "Ada" };
  await agent.call("create", store);
  return (name) => agent.call("story", { name, argument: store });
}

test("Drizzle and Kysely read and write", async (t) => {
  const rows = [{ name: "gloves" }, { name: "masks" }];
  const story = await newApp(t);
  assert.deepEqual(await story("drivers"), [rows, rows]);
});

test("a failure inside a function that nothing awaits rolls back, unless something handles it", async (t) => {
  const story = await newApp(t);
  assert.deepEqual(await story("failuresInHelpers"), [
    ["DuplicateKey", "DuplicateKey", "no error", "no error", "no error"],
    ["a2", "a3", "a4", "gloves"],
  ]);
});

test("a component's query follows a write", async (t) => {
  const story = await newApp(t);
  assert.deepEqual(await story("hook"), [{ name: "gloves" }]);
});

test("a device is encrypted with a key from the key store, or is not made", async (t) => {
  const story = await newApp(t);
  assert.deepEqual(await story("keys"), {
    byDefault: "no error",
    withAnotherKey: "WrongKey",
    withItsOwnKey: "no error",
    withoutItsOwnKey: "WrongKey",
    outsideItsHome: "BadArgument",
    afterTheKeyIsLost: "WrongKey",
    whenTheKeyStoreFails: "StorageFailed",
    afterThat: "NoDevice",
  });
});

test("a file that one device stores is fetched by another, whole or in part", async (t) => {
  const story = await newApp(t);
  assert.deepEqual(await story("files"), { range: [250, 0, 1], size: 1_200_000, isSame: true });
});

test("on iOS a device sends its writes and disconnects before the app is suspended, and comes back with it", async (t) => {
  const story = await newApp(t);
  assert.deepEqual(await story("leaveScreenOnIos"), ["applied", "offline"]);
  assert.equal(await story("comeBack"), "applied");
});

test("short queries let timers run, and change no text", async (t) => {
  const story = await newApp(t);
  assert.deepEqual(await story("queryUntilATimerFires"), [[{ é: "a\0🩺" }], "BadArgument"]);
});
