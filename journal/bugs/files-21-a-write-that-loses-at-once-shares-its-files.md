# files-21: a write that another overtakes on its way to the relay still shares its files

Status: open.

**Found by** a reading of [the design](../files-that-last.md).

**How it showed.** Ben copies a circle's file into a row of the store. The write holds on his device, which is current. Another takes its key on the way, so it loses. The store's members can fetch the file.

**Cause.** A relay claims when it saves a write, and cannot read verdicts. Up to that moment it has seen the same as if the write had applied.

**Fix.** None keeps both promises. Each way to learn the verdict was weighed.

- To wait for the author's word leaves an applied row without its file for good, if her phone is lost first. That is far likelier.
- To take a reader's word gives the file to anyone who has its reference.
- To take the claim back afterwards only shortens the time. A live reader has the reference, in the conflict, as soon as the author has the verdict.
- A guard has the relay refuse an overtaken write, and [moves have one](known-11-a-lost-move-is-published.md). Any other write can lose to changes that summaries do not show, so its guard would fail at every write to a busy store.

The file reaches only the audience that its writer chose, who see the lost write among their conflicts.

**Test.** `a_write_that_another_overtakes_on_its_way_to_the_relay_shares_no_file` is expected to fail.

**Cost.** None.
