# A lost write does not come back if an admin has given its giver a false migration

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. The rest of this page is about restarts, which are deleted.

**How it showed.** In a staged attack on [fresh-2](fresh-2-a-returned-write-has-no-schema-mark.md). An admin with a modified library published a checkpoint with a twin of a migration that was not settled, and did not anchor the twin.
A member's second device loaded it. It then read his write to a circle table of the first schema, which applied everywhere. The relay was restored, and that device gave the write back.
Another member, who had the true migration and had not read the write before, did not get the row. Before fresh-2 she did.

**Cause.** The giver marks the part for its own schema. The twin had `drop` in its text, so every part rests on it. To a device with the true migration the part is `Malformed`, and its conflict has no content.
The giver's own new writes are marked in the same way. The giver keeps the row. In a variant, the author's first device, which managed the circle and had the true migration, came back later and still had the row too.

**Why it is left.** Nothing was built. The giver cannot tell that its migration is the false one. It could leave the mark out where the author did, but she also does that if her migrations were settled,
and a restore can unsettle them. That would open fresh-2 again, and a row that leaks is worse. A fix needs every circle's part to name its migrations by a hash that covers no positions, which is a change of format.

**Test.** `a_write_to_an_older_table_comes_back_although_its_giver_has_been_given_a_twin`, in `crates/circlestore/tests/attacks/migration_chain.rs`, is expected to fail. The write comes back if the giver's mark is taken out.
