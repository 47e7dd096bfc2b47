/**
 * Circlestore for browsers. A device is a named, encrypted database in the origin's private file system, and any
 * number of tabs can have it open. It needs a secure context: HTTPS, or localhost.
 */

import { CirclestoreError } from "../error.js";
import { waysOn } from "../opening.js";
import { openCallers } from "./caller.js";
import { forgetKey } from "./key.js";
import { callerLock, directoryOf, ownerLock } from "./names.js";
import { takeStep } from "./sign-in.js";
import { openHost } from "./tab.js";

export * from "../api.js";
export const { create, join, open, beginSignIn, signIn } = waysOn(openHost, takeStep);

/** How long a tab that is closing or reloading may take to let go of its lock and its files. */
const CLOSING_MS = 5000;

/** Deletes a device that no tab has open, with its keys and any pending writes. It does not revoke it. */
export async function erase(name: string): Promise<void> {
  const signal = AbortSignal.timeout(CLOSING_MS);
  try {
    await navigator.locks.request(ownerLock(name), { signal }, async () => {
      // A frozen tab has given up the owner's lock, and still has the device open.
      for (const caller of await openCallers(name))
        await navigator.locks.request(callerLock(name, caller), { signal }, () => {});
      await removeDirectory(directoryOf(name), signal);
      await forgetKey(name);
    });
  } catch (error) {
    if (!signal.aborted)
      throw new CirclestoreError("StorageFailed", `cannot erase ${name} (${error}); try again`);
    throw new CirclestoreError("Busy", `the device ${name} is open; close it in every tab first`);
  }
}

async function removeDirectory(directory: string, signal: AbortSignal): Promise<void> {
  const root = await navigator.storage.getDirectory();
  for (;;) {
    try {
      return await root.removeEntry(directory, { recursive: true });
    } catch (error) {
      if ((error as DOMException).name === "NotFoundError") return;
      if ((error as DOMException).name !== "NoModificationAllowedError" || signal.aborted) throw error;
      await new Promise((resolve) => setTimeout(resolve, 20));
    }
  }
}
