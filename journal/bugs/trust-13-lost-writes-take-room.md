# trust-13: a malformed write took 30 times its size on every reader

Status: partly fixed. What is left costs only space, and is a limit ([format 7](../format-7.md)).

**How it showed.** A write of 2 MB, made of changes of three bytes, left 63 MB of conflicts.

**Cause.** Each change of a lost write becomes a conflict of about 90 bytes.

**Fix.** From format 6, of a lost part's changes that name no known table or no key, only the first is kept, whichever rule the part lost by. No honest write has such a change.

Still open: a lost write of well-formed deletes takes five or six bytes a change, and each is still a conflict. Those must be kept, so the remedy is to charge a writer by her changes, which a relay cannot count.
Any other rule about which conflicts are kept would change the digest of logs that exist, and a mark on new writes would not bind her, so it needs a new store format.

Denser storage needs no new format. It was tried, and taken out again: one table for what a write's conflicts share, one for their contents, and a view in the place of `circlestore_conflicts`.
A small delete then took 26 bytes on disk instead of 97. But a conflict's content names each column, so an insert of twenty NULLs, with a byte for each in the log, took 512 bytes instead of 585.
A writer would send those instead, and lose nothing. The content is hashed and apps read it as text, so it would have to be rebuilt for each query. The sandbox also refused apps the view, which reads private tables.

**Test.** `from_format_6_a_malformed_write_takes_little_more_room_than_it_had_in_the_log` in `crates/circlestore-rows/tests/fold/peers_bytes.rs`. The test after it shows what is open.

**Cost.** A rule of format 6.

**Attacked.** Through a relay, 100,000 deletes with no key took under ten times their size on a reader. No remedy was found for the rest. Dropping the deletes of absent rows would leave inserts of four bytes, whose content must be kept. Padding every change would cut the rows in an honest write several times over.
