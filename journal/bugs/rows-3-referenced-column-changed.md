# A newcomer lost rows after a referenced column changed its type or stopped being unique

Status: fixed.

**How it showed.** A circle referenced a unique column of the store's. After one of these migrations and a later write, a device that joined the circle found no parent for an old write, which lost there. It could also find one for a write that had lost.

**Cause.** A replay takes a value to have existed if its next event in the reference history is a death, and asks today's table if there is none. The history tells `'1'` from `1`, and SQLite's lookup does not, so a change of type recorded no death.
And once a column was not unique, a second row with a value recorded its birth.

**Fix.** The migration and the replay compare the value that SQLite finds with the one that they looked for. When a key that circles have referenced stops being unique, each of its values dies in the history, so no later event is asked about.

**Tests.** The two in `crates/circlestore-rows/tests/fold/kept_rows.rs` that start with `a_replay_finds_the_parents_of_their_time`, and the one after them.

**Cost.** The reference history changes in format 6, and such a migration holds the key's values in memory. In format 5 the admin's device refuses both migrations. A store that has applied one is not mended.

**Attacked.** Over 2,500 random histories changed the types, collations, uniqueness and values of referenced columns, and added and dropped references and keys, among late writes, undos and restores.
Each was replayed by a newcomer, and loaded from full and delta checkpoints. All devices agreed, and no row lacked its parent.
