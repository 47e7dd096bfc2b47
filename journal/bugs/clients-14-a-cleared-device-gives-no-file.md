# clients-14: a cleared device could not read a file's only copy

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** `readFile` failed as `StorageCleared`. And if only the key was cleared, the next tab failed as `WrongKey`, with the pending writes.

**Cause.** The calls that read files counted as commits. Only the owner's worker had the key.

**Fix.** Those calls go on. Each tab keeps the key in memory for as long as it has the device open.

**Test.** "a pending write and its file outlast their tab although the key has been cleared", in `sdk/typescript/tests/callers.test.js`.

**Cost.** None measured.
