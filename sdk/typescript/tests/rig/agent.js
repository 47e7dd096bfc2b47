/** A conformance agent: `node agent.js node|browser|firefox FOLDER`. */

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";

import { answer } from "./conformance.js";
import { Browser, inNode } from "./platforms.js";

/** The address is the origin, which a restarted agent has to have again. */
async function inSameBrowser(Kind, folder) {
  const addressFile = join(folder, "address");
  const earlier = await readFile(addressFile, "utf8").catch(() => undefined);
  const browser = await Kind.start(join(folder, "profile"), earlier);
  await writeFile(addressFile, new URL(browser.origin).host);
  return { run: (await browser.openTab()).run, close: () => browser.close() };
}

const [platform, folder] = process.argv.slice(2);
const places = {
  node: () => inNode(folder),
  browser: () => inSameBrowser(Browser, folder),
  firefox: async () => inSameBrowser((await import("./firefox.js")).Firefox, folder),
};
const place = await places[platform]();
for await (const line of createInterface(process.stdin)) console.log(await place.run(answer, line));
await place.close();
