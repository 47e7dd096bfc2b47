# K15 to K72: older limits of undos, retries and damaged rows

Status: partly fixed.

**Found by.** A review of what the journal and the docs admit. No new fix was tried for those that are open.

| id | what happens | now | test |
| --- | --- | --- | --- |
| K15 | A value that a migration has moved is erased from deleted rows. | It stays listed, and counts as `left`. | `fold/deleted_rows.rs` |
| K16 | A large parent cannot be restored after new keys and a drop. | Format 8 converts such records. This was only read. | none |
| K17 | A dropped copy leaves deleted values readable. | fixed | `attacks/overtaken_deletes.rs` |
| K26 | A reset during a reload drops a row whose audience is damaged. | [fixed](K26-a-reset-during-a-reload-drops-a-row.md) | `attacks/failed_circles.rs` |
| K27 | `left` is too low after a migration has changed keys. | fixed | `attacks/overtaken_deletes.rs` |
| K28 | `left` misses an audience that has forgotten the whole delete. | [partly fixed](K28-left-misses-a-forgotten-audience.md) | expected failure in `fold/passed_keys.rs` |
| K29 | A rejected update of a key keeps other people's rows. | fixed | `attacks/late_values.rs` |
| K38 | Damage to a store row stops the device. | [partly fixed](K38-a-damaged-store-row-stops-the-device.md) | expected failure in `attacks/failed_circles.rs` |
| K39 | Rows that a delete sets aside are all held in memory. | open | expected failure in `fold/large_deletes.rs` |
| K63 | A late write loses needlessly beside a backfill. | fixed | the story `converting` |
| K70 | A rejected write cannot be retried once a conversion has combined its columns. | open; it fails as `CannotRetry` | expected failure in `attacks/unfixed_rows.rs` |
| K71 | A delete cannot be undone after some migrations. | fixed | `attacks/overtaken_deletes.rs` |
| K72 | After the retention, a long value that a `CHECK` takes only whole cannot come back. | open | expected failure in `fold/large_rows.rs` |
