/** The way to the native core, which `crates/circlestore-napi` builds. */

import { createRequire } from "node:module";
import { resolve } from "node:path";

import type { OpenHost } from "../host.js";
import { type Callback, type Core, eraseWith, type Library, NativeHost, stepsWith } from "../native-host.js";

const addon: {
  Core: new (request: number, folder: string, opening: string, callback: Callback) => Core;
  erase: Library["erase"];
} = createRequire(import.meta.url)(`./circlestore.${process.platform}-${process.arch}.node`);

const library: Library = {
  open: (...given) => new addon.Core(...given),
  erase: addon.erase,
  afterQueuedMessages: setImmediate,
};

/** Deletes a closed device, with its keys and any pending writes, and no other file. It does not revoke it. */
export async function erase(folder: string): Promise<void> {
  await eraseWith(library, resolve(folder));
}

export const takeStep = stepsWith(library);

export const openHost: OpenHost = (folder, opening, hear) =>
  NativeHost.open(library, resolve(folder), opening, hear);
