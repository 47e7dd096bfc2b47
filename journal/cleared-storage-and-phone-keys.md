# A browser that clears its storage, and a phone's key

## Cleared storage

Chromium leaves a worker's open files working after the site's data is cleared. Later commits succeeded, and vanished with the tab. Deleting only
IndexedDB had the same effect, since the key is there.

| option | outcome |
| --- | --- |
| Look at the storage now and then | Not enough: commits between two looks still vanish. It is kept, every 5 s, only to tell an idle app. |
| Look after each commit | Not built. The device goes on syncing, so a write that was reported as failed would be sent. |
| Put the key back from memory | Not built. Someone may have deleted it on purpose, and it does nothing for the files. |
| End the device | Not built. Its open files are the only copy of what was pending. |
| Look before each commit | Chosen. A clearing that ends before the call begins is seen. One that overlaps the call counts as having come after it. |

The look asks for one of SQLite's files by its random name, and compares the stored key's nonce. Its cost has not been measured on a quiet machine.
What was pending is still lost if the tab closes before the app has synced or read it.

## A phone's key

The key could have been fetched in Rust, once for both platforms. That code could not have been compiled without an NDK and a Mac, while Kotlin and
Swift run on Linux against stand-ins. So each SDK has the same short rule: the app's key, or else the stored one, or else a new one if the folder holds no device.

A file in the folder names the key. Naming it by the folder's path would fail on iOS, where an app's path changes, and a key could outlive its folder.
Each folder has its own Keystore key, since two processes that generate one alias at once would replace each other's.

A folder in the clear is not encrypted when it is opened. That needs as much space again and no other process, so it could make an opening fail.

Android cannot mark a folder as left out of backups. A restored folder would lack its key and never open, so a new device there is refused.
