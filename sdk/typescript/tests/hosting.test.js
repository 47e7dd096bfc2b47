/** The browser's half starts wherever an app's scripts are served from. */

import assert from "node:assert/strict";
import { cpSync, mkdirSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import * as vite from "vite";

import { Relay, scratch } from "../../conformance/relay.mjs";
import { Browser, PACKAGE } from "./rig/platforms.js";
import { newStore } from "./rig/store.js";

let relay, browser;
before(async () => ([relay, browser] = await Promise.all([new Relay().start(), Browser.start()])));
after(() => Promise.all([browser.close(), relay.kill()]));

const appThatImports = (sdk) => `import { create } from "${sdk}";
  create("ada", ${JSON.stringify(newStore(relay))})
    .then((device) => device.query("SELECT qty FROM supply"))
    .catch(String)
    .then((result) => (globalThis.result = result));`;

async function assertStarts(url) {
  const page = await browser.context.newPage();
  await page.goto(url, { timeout: 0 });
  const result = await page.waitForFunction(() => globalThis.result, null, { timeout: 0 });
  assert.deepEqual(await result.jsonValue(), [{ qty: 100 }]);
  await page.close();
}

test("with its scripts on another origin", async (t) => {
  const html = `<script type="module">${appThatImports(`${browser.origin}/dist/browser/index.js`)}</script>`;
  const server = createServer((_, response) => response.setHeader("content-type", "text/html").end(html));
  await new Promise((listening) => server.listen(0, "127.0.0.1", listening));
  t.after(() => (server.close(), server.closeAllConnections()));
  await assertStarts(`http://127.0.0.1:${server.address().port}`);
});

test("under Vite's development server and in its build, from a workspace's packages and under a prefix", async (t) => {
  const workspace = scratch();
  const root = join(workspace, "app");
  mkdirSync(root);
  for (const part of ["dist", "package.json"])
    cpSync(join(PACKAGE, part), join(workspace, "node_modules/circlestore", part), { recursive: true });
  writeFileSync(join(workspace, "package.json"), '{ "workspaces": ["app"] }');
  writeFileSync(join(root, "package.json"), '{ "type": "module" }');
  writeFileSync(join(root, "index.html"), '<script type="module" src="/main.js"></script>');
  writeFileSync(join(root, "main.js"), appThatImports("circlestore"));
  const address = { host: browser.server.address().address };
  const settings = { root, base: "/care/", logLevel: "error", server: address, preview: address };

  const development = await (await vite.createServer(settings)).listen();
  t.after(() => development.close());
  await assertStarts(`http://${address.host}:${development.httpServer.address().port}/care/`);

  await vite.build(settings);
  const built = await vite.preview(settings);
  t.after(() => built.close());
  await assertStarts(`http://${address.host}:${built.httpServer.address().port}/care/`);
});
