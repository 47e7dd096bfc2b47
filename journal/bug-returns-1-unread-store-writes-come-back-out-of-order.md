# returns-1: the store's writes that the admin had not read come back in another order

Status: open.

## How it showed

The generated histories of `tests/attacks/restart_histories.rs` ended with other store rows in 7 of 30 seeds, if the admin had read less than the members and Cleo returned before Ben.
Members of one circle have since come to keep each other's writes to a quiet store. In the case that is left Ben renames a row, and Dan, who shares no circle with him, reads that and renames it again. After the restart it has Ben's name. An insert that comes back ahead of the delete before it loses as `DuplicateKey`.

## The cause

A device that is no admin's or keeper's keeps few of the store's writes beside its user's. It gives those back as soon as the restarting device is done, although an earlier write of another author is still missing.

## What is known of a fix

None was built. Dan's device cannot tell whether Ben will return in a minute or never, so waiting for him would hold up Dan's writes for good. Ben's device could send its write without what Dan's has overwritten, but only if it had read that.
The expected failure `a_write_to_the_store_stays_behind_one_that_its_author_had_read` in `restart_order.rs` shows it. Restarting on the admin's device that had read furthest, or having a keeper connect first, avoids it.
