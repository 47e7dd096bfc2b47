/** The guide's example for Swift. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Relay, scratch } from "../conformance/relay.mjs";

const path = (relative) => fileURLToPath(new URL(relative, import.meta.url));

test("in Swift, two devices sync", async (context) => {
  const relay = await new Relay().start();
  context.after(() => relay.kill());
  const options = { cwd: scratch(), env: { ...process.env, RELAY: relay.url }, encoding: "utf8" };
  assert.match(execFileSync(path("with-swift"), ["QuickStart"], options), /Slept well/);
});

test("the guide shows that example as it is", () => {
  const guide = readFileSync(path("../../docs/guide/sdk-kotlin-swift-python.md"), "utf8");
  assert.ok(guide.includes(readFileSync(path("../swift/examples/main.swift"), "utf8")));
});
