/**
 * The two places where the SDK runs, behind one way to run a function there.
 *
 * `place.run(work, argument)` calls `work(context, argument)`. In a browser that happens in the page, so `work` can use
 * nothing else of the test. The context has `sdk`, `at(name)` for a device's name, and whatever `work` leaves on it.
 */

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { fileURLToPath } from "node:url";

import { chromium } from "playwright-core";

import { ownAddress, scratch } from "../../../conformance/relay.mjs";

export const PACKAGE = fileURLToPath(new URL("../..", import.meta.url));
const TYPES = { ".js": "text/javascript", ".wasm": "application/wasm", ".html": "text/html" };

export async function inNode(folder = scratch()) {
  const context = { sdk: await import("circlestore"), at: (name) => join(folder, name), devices: [] };
  return {
    folder,
    run: async (work, argument) => work(context, argument),
    close: () => Promise.all(context.devices.map((device) => device.close())),
  };
}

export async function inBrowser(folder = scratch()) {
  const browser = await Browser.start(folder);
  const tab = await browser.openTab();
  return { folder, run: tab.run, close: () => browser.close() };
}

/** Serves a folder, and an empty page at `/blank`. */
async function serve(root, address) {
  const [host, port] = address.split(":");
  const server = createServer(async ({ url }, response) => {
    const path = new URL(url, "http://localhost").pathname;
    if (path === "/blank") return response.setHeader("content-type", "text/html").end("<!doctype html>");
    if (path === "/favicon.ico") return response.writeHead(204).end();
    const file = await readFile(join(root, path)).catch(() => null);
    response.setHeader("access-control-allow-origin", "*");
    response.writeHead(file ? 200 : 404, { "content-type": TYPES[extname(path)] ?? "text/plain" }).end(file);
  });
  await new Promise((resolve, reject) => server.on("error", reject).listen(Number(port), host, resolve));
  return server.unref();
}

/** Headless Chromium with a profile on disk. Its storage belongs to an origin, so a restart keeps the address. */
export class Browser {
  static async start(profile = scratch(), address = ownAddress(), root = PACKAGE) {
    const browser = Object.assign(new this(), { profile, server: await serve(root, address) });
    browser.origin = `http://${browser.server.address().address}:${browser.server.address().port}`;
    await browser.launch();
    return browser;
  }

  async launch() {
    const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
    // Chromium does not read SSL_CERT_FILE, and so cannot check the certificates of somebody's own cluster.
    const args = process.env.CIRCLESTORE_RELAYS ? ["--ignore-certificate-errors"] : [];
    this.context = await chromium.launchPersistentContext(this.profile, { executablePath, args });
    this.context.on("weberror", (failure) => console.error(failure.error()));
    this.context.on("console", (message) => message.type() === "error" && console.error(message.text()));
  }

  async openTab() {
    const page = await this.context.newPage();
    await page.goto(`${this.origin}/blank`);
    await page.evaluate(async () => {
      globalThis.context = { sdk: await import("/dist/browser/index.js"), at: (name) => name, devices: [] };
    });
    const run = async (work, argument) => {
      const call = ([source, argument]) => (0, eval)(`(${source})`)(globalThis.context, argument);
      return page.evaluate(call, [String(work), argument]);
    };
    return { page, run };
  }

  async close() {
    await this.context.close();
    this.server.close();
    this.server.closeAllConnections();
  }
}
