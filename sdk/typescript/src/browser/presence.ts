/**
 * Whether the browser still has a device's files and key.
 *
 * Clearing a site's data leaves open files working, so SQLite goes on committing to files that nobody can open again.
 * Only a look at the directory and at the stored key shows it.
 */

import type { Failure } from "../host.js";
import { keyStamp } from "./key.js";
import { directoryOf } from "./names.js";

export const CLEARED: Failure = {
  name: "StorageCleared",
  message:
    "the browser has cleared this device's files or key, so it takes no more writes; " +
    "before closing it, sync or read its outbox, and then erase it and join again",
};

/** Resolves to the reason why nothing may be committed, if there is one. */
export type PresenceCheck = () => Promise<Failure | undefined>;

/** Notes what an open device consists of. A later device of the same name has other file names and another key. */
export async function presenceCheck(name: string, usesStoredKey: boolean): Promise<PresenceCheck> {
  const root = await navigator.storage.getDirectory();
  const file = await anyFile(await root.getDirectoryHandle(directoryOf(name)));
  const currentKey = async () => (usesStoredKey ? keyStamp(name) : "the app's");
  const originalKey = await currentKey();
  return async () => {
    if (!file || !originalKey) return CLEARED;
    try {
      // No script can delete a file that is open, and the browser deletes all or none. So one stands for all.
      const [key] = await Promise.all([currentKey(), file.directory.getFileHandle(file.name)]);
      return key === originalKey ? undefined : CLEARED;
    } catch (error) {
      if ((error as DOMException | null)?.name === "NotFoundError") return CLEARED;
      return { name: "StorageFailed", message: `cannot reach the browser's storage (${error}); try again` };
    }
  };
}

async function anyFile(
  directory: FileSystemDirectoryHandle,
): Promise<{ directory: FileSystemDirectoryHandle; name: string } | undefined> {
  for await (const [name, { kind }] of directory) {
    const found =
      kind === "file" ? { directory, name } : await anyFile(await directory.getDirectoryHandle(name));
    if (found) return found;
  }
}
