# storage-1: commits were not durable on Apple's systems

Status: fixed.

**How it showed.** It was found by reading. On those systems `fsync` leaves data in the drive's cache, so a power cut could take commits of a folder
without a key.

**Cause.** The device never set `PRAGMA fullfsync`. The page file was not affected, since Rust's own syncs are full ones.

**Fix.** Every connection to a plain database sets it, and it covers checkpoints too.

**Test.** `a_sync_of_a_plain_database_asks_the_drive_to_empty_its_cache`, in `native/files.rs`, checks the setting. Nothing was run on an Apple
system.

**Cost.** A durable commit there now waits for the drive. That was not measured.

**Attacked.** By reading only. Every connection to a plain folder comes from `connect` in `native/files.rs`, and an export is synced by Rust.
