# draft-1: a device of an earlier build of format 6 kept a row that the others had deleted

Status: fixed.

**How it showed.** A device of 256507fc shared a store of format 6 with newer ones. It listed their delete as `Malformed`, kept the row, and went on syncing with no error.

**The cause.** Version 6 is unreleased, and had changed again: [the fix of schema-4](schema-4-a-migration-uses-a-key-again.md) gave deletes a new tag. Every build called itself 6, so none could tell another from itself.

**The fix.** Each draft has a number, `DRAFT`, which began at 601. It stands for 6 in two places, where earlier builds already refuse a number that they do not know.

- In the greeting. A relay tells a device of an earlier draft `UpdateNeeded`, and a device reports a relay of one as `UnsupportedVersion`. Version 5 is served as before.
- In the mark of a relay's folder and of etcd. An earlier relay would pass new entries on to its own devices, and now exits with `UnknownFormat`. Until a cluster's mark has been raised, its new relays name the earlier draft, so no new device writes.

**The tests.** In `circlestore/tests/attacks/versions.rs`: `a_relay_tells_a_device_that_is_too_old_so_and_its_writes_stay_pending` and `a_device_stops_at_a_relay_of_an_earlier_draft_and_its_writes_stay_pending`.
The marks' are `a_folder_of_an_earlier_draft_opens_and_is_then_marked_as_this_ones` and `a_cluster_of_an_earlier_draft_is_marked_as_this_ones_without_the_long_wait`.
The program of 256507fc was tried as a device, as a single relay, and in a cluster that was upgraded one relay at a time.

**The cost.** Relays and devices of version 6 must be updated together, also for a store of format 5, and a relay cannot go back to an earlier draft. A relay that lies about its version can still serve two drafts.

**Attacked.** Two ways round the marks were found in a cluster: [its archive](draft-2-the-archive-names-no-draft.md), and [a restore into it](draft-3-a-restore-into-an-earlier-draft.md). Both are fixed.
These were staged with the program of 256507fc, and held. Its backup was restored, and was brought up to date from its running relay, whose own mark stayed. It then refused that backup by name.
A relay was killed at forty moments of its start, and each folder had one mark or the other and could be backed up. A device was updated, made a delete that its older relay would not take, and went back. The delete then applied everywhere.

Version 5 was tried only through its fixtures, since its program cannot be built. The rest was only read. A relay that names version 5 gets a device to use fewer messages, as it always could, and chooses neither a store's format nor a verdict.
No script, alert rule, dashboard, SDK test or fuzz target counts on the number 6 in a greeting or a mark.
