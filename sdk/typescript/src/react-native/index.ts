/** Circlestore for React Native. A device is an encrypted folder, which follows the app on and off the screen. */

import type { OpenHost } from "../host.js";
import { eraseWith, NativeHost, stepsWith } from "../native-host.js";
import { waysOn } from "../opening.js";
import { followAppState } from "./app-state.js";
import { folderOf, withPlatformKey } from "./folder.js";
import { library } from "./library.js";

export * from "../api.js";

const openHost: OpenHost = async (name, opening, hear) => {
  const folder = await folderOf(name);
  return NativeHost.open(library, folder, await withPlatformKey(folder, opening), hear);
};

export const { create, join, open, beginSignIn, signIn } = waysOn(
  openHost,
  stepsWith(library),
  followAppState,
);

/** Deletes a closed device, with its keys and any pending writes, and no other file. It does not revoke it. */
export async function erase(name: string): Promise<void> {
  await eraseWith(library, await folderOf(name));
}
