/**
 * Circlestore for browsers. A device is a named, encrypted database in the origin's private file system, and any
 * number of tabs can have it open. It needs a secure context: HTTPS, or localhost.
 */

import { CirclestoreError } from "../error.js";
import { waysOn } from "../opening.js";
import { forgetKey } from "./key.js";
import { directoryOf, ownerLock } from "./names.js";
import { openHost } from "./tab.js";

export * from "../api.js";
export const { create, join, open } = waysOn(openHost);

/** Deletes a device that no tab has open, with its keys and any pending writes. It does not revoke it. */
export async function erase(name: string): Promise<void> {
  await navigator.locks.request(ownerLock(name), { ifAvailable: true }, async (lock) => {
    if (!lock) throw new CirclestoreError("Busy", `the device ${name} is open; close it in every tab first`);
    const root = await navigator.storage.getDirectory();
    await root.removeEntry(directoryOf(name), { recursive: true }).catch((error: DOMException) => {
      if (error.name !== "NotFoundError") throw new CirclestoreError("Busy", `${error.message}; try again`);
    });
    await forgetKey(name);
  });
}
