/** The quick starts, as a new user runs them: from a packed archive, installed into an empty folder. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";

import { Relay, scratch } from "../../conformance/relay.mjs";
import { Browser, PACKAGE } from "./rig/platforms.js";

const EXAMPLES = ["examples/node/main.js", "examples/browser/index.html"];
const [folder, archives, relay] = [scratch(), scratch(), new Relay()];
const run = (command, args, cwd) =>
  promisify(execFile)(command, args, { cwd, env: { ...process.env, RELAY: relay.url } });

before(async () => {
  await relay.start();
  await run("npm", ["pack", "--pack-destination", archives], PACKAGE);
  writeFileSync(join(folder, "package.json"), '{ "type": "module" }');
  await run("npm", ["install", "--offline", "--no-audit", join(archives, "circlestore-0.1.0.tgz")], folder);
  for (const example of EXAMPLES)
    copyFileSync(join(PACKAGE, example), join(folder, example.split("/").at(-1)));
});
after(() => relay.kill());

test("in Node, two devices sync, and the process then ends by itself", async () => {
  assert.equal((await run("node", ["main.js"], folder)).stdout, "[ { body: 'Slept well' } ]\n");
});

test("in a browser, two devices sync", async (t) => {
  const browser = await Browser.start(scratch(), undefined, folder);
  t.after(() => browser.close());
  const page = await browser.context.newPage();
  await page.goto(`${browser.origin}/index.html?relay=${relay.url}`);
  await page.getByText('[{"body":"Slept well"}]').waitFor();
});

test("the guide shows each quick start as it is, in under 20 lines", () => {
  const guide = readFileSync(join(PACKAGE, "../../docs/guide/sdk-typescript.md"), "utf8");
  for (const example of EXAMPLES) {
    const text = readFileSync(join(PACKAGE, example), "utf8");
    assert.ok(text.split("\n").length <= 20 && guide.includes(text), example);
  }
});

test("the manifest for installing from git describes the same package", () => {
  const described = (folder) => {
    const manifest = JSON.parse(readFileSync(join(PACKAGE, folder, "package.json"), "utf8"));
    return { ...manifest, scripts: null, prettier: null, devDependencies: null };
  };
  assert.deepEqual(described("../.."), described("."));
});
