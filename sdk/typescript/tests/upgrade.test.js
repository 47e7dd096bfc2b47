/** A browser's storage as version 7 wrote it, in the hands of this version. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Relay, scratch } from "../../conformance/relay.mjs";
import { Browser, PACKAGE } from "./rig/platforms.js";

test("a device of version 7 opens whole, and sends its pending write and file", async (t) => {
  const [folder, relay] = [scratch(), new Relay()];
  execFileSync("tar", ["-xzf", join(PACKAGE, "../../compatibility/version-7/browser.tar.gz"), "-C", folder]);
  execFileSync(process.env.CIRCLESTORE, [
    "restore",
    join(folder, "backup"),
    "--data",
    relay.data,
    "--nothing-lost",
  ]);
  const [browser] = await Promise.all([Browser.start(), relay.start()]);
  t.after(() => Promise.all([browser.close(), relay.kill()]));
  const facts = JSON.parse(readFileSync(join(folder, "facts.json")));
  const tab = await browser.openTab();
  const found = await tab.run(
    async ({ sdk }, { files, write, photo, url }) => {
      for (const [path, bytes] of Object.entries(files)) {
        const names = path.split("/");
        let directory = await navigator.storage.getDirectory();
        for (const name of names.slice(0, -1))
          directory = await directory.getDirectoryHandle(name, { create: true });
        const file = await (await directory.getFileHandle(names.at(-1), { create: true })).createWritable();
        await file.write(Uint8Array.from(atob(bytes), (it) => it.charCodeAt(0)));
        await file.close();
      }
      const device = await sdk.open("ada", { key: new Uint8Array(32).fill(7), online: false });
      const rows = await device.query("SELECT * FROM task ORDER BY 1, 2");
      const { digest } = (await device.status()).audiences.store;
      await device.setRelays([url]);
      await device.setOnline(true);
      const { code } = await device.link();
      await device.sync();
      const other = await sdk.join("other", code, { expect: "link" });
      return [rows, digest, (await device.verdict(write)).state, [...(await other.readFile(photo))]];
    },
    { ...facts, url: relay.url },
  );
  assert.deepEqual(found, [facts.rows, facts.digest, "applied", [1, 2, 3]]);
});
