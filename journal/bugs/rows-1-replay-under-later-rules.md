# A replayed circle was judged by later rules

Status: fixed.

**How it showed.** A device that joined a circle after a migration had other rows than the older members, and `doctor` found nothing. Three rules reached back
in time: a `merge: upsert` that a rebuild added, a NOT NULL whose column was later dropped, and whether a column was referenced.

**Cause.** A replay used the latest schema with a few fields put back. Any field that nobody had thought of stayed as it is today.

**Fix.** `Catalog::at` now gives the rules as they were. `Table::stored_in` and `Column::stored_in` list every field, as constant, as dated, or as taken from the earlier
definition, so a new field does not compile until that is decided. Which columns are immutable is worked out for the position. A migration's own step checks NOT NULL
itself, as a write does.

**Tests.** The first three in `crates/circlestore-rows/tests/fold/replays.rs`.

**Cost.** No format changes, and no verdict changes for a device that followed the log. A rebuild that is replayed goes row by row if a NOT NULL column has been dropped since.

**Attacked.** After each of 40 migrations that met a late write, a new device joined the circle and had the same rows and conflicts. Most of those rewrote only the store's tables.
