/** A conformance agent: `node agent.js node|browser FOLDER`. */

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";

import { answer } from "./conformance.js";
import { Browser, inNode } from "./platforms.js";

/** The port is part of the origin, which a restarted agent has to have again. */
async function inSameBrowser(folder) {
  const portFile = join(folder, "port");
  const browser = await Browser.start(
    join(folder, "profile"),
    Number(await readFile(portFile).catch(() => 0)),
  );
  await writeFile(portFile, new URL(browser.origin).port);
  return { run: (await browser.openTab()).run, close: () => browser.close() };
}

const [platform, folder] = process.argv.slice(2);
const place = await (platform === "node" ? inNode : inSameBrowser)(folder);
for await (const line of createInterface(process.stdin)) console.log(await place.run(answer, line));
await place.close();
