# stress-6: an admin on a slow link cannot restart the store

Status: fixed.

**Found by** independent testing at size.

**How it showed.** At 384 kbit/s each sync failed as `RelayUnreachable`.

**Cause.** A report of 512 KiB had to arrive within 10 s.

**Fix.** A known user has ten minutes, and hears from the relay meanwhile. A report returns 64 KiB of changes.

**Test.** `a_known_device_may_take_minutes_to_send_its_report`.

**Cost.** More round trips.
