# Three lanes in the outbox

**Problem.** The outbox was one queue, and six functions let an item jump it: over a budget, after 16 delays, behind a write that
waited for its device, and so on. Each was added for one bug, and eleven bugs came from them (admitted-15, admitted-18, probe-6, seeds-4, seeds-9,
sweep-2, third-3, third-4, undone-2, undone-8, gap-1). None covered the plainest case: a healthy queue that is only long. A stolen phone went on
syncing for 484 s behind 5,300 changes of members.

**Chosen.** [Three lanes](#the-three-lanes). What an item waits for is one number: the `seq` of the latest item in one other
lane. It is worked out from an index of "latest item about this circle, code or right", so queueing stays logarithmic.

| the revocation of a phone, from another process than the one that syncs | queued after | saved after |
| --- | --- | --- |
| behind 15,999 creations and adds | 145 ms | 331 ms |
| behind 364 writes of 2 kB in flight, which the relay reads at 20 kB/s | 23 ms | 436 ms |

One run each of `TEAMS=8000 cargo test --workspace --test end_to_end outbox:: -- --nocapture`, in a test build, on 32 cores at a load of about 50.

## What was decided on the way

| question | chosen | why not the other way |
| --- | --- | --- |
| Store each item's lane? | No. Loading works it out again. | Stored, it needs a conversion of folders, and can disagree with the task. |
| Take the first lane whose head is ready? | Urgent first, and then the *older* of the other two heads. | Writes would starve behind a run of changes that were made after them, and "the last item is saved, so all are" would fail with nothing wrong. |
| Where do a reset of the store and the naming of a keeper go? | In the urgent lane. | They end a write's wait for the store. In the ordered lane, one `close` that waits for that write would block them for good. |
| Does an urgent item really wait for nothing? | It waits for a pending item that makes a circle or a code which it names. | Sent first, it is rejected as unknown, and the code that it was to cancel then works. |
| Cancel an add when the removal is queued? | When it has applied, or may have. | A removal that is rejected would have dropped the add. And a backup from between the two holds the add alone: it learns of the removal only by reading it. |
| Cancel the whole add? | Only the removal's users. | One revoked nurse would cost five others each of her teams. A whole add is also denied if it names a user whose last device has been revoked. |
| How does an add with nobody left end? | As `applied`, with `cancelled` in its content. | It was `rejected` at first. The test that kills a sync of add, remove, add then failed, as would any app that lists what has failed: the members are just as their author meant. |
| Pass entries in flight? | Connect again, after 200 to 700 ms behind over 16 KiB of writes. | Entries are chained, so none can pass on one connection. A smaller window would cost every backlog its speed, and not help with one large write. |
| A removal that the rosters deny, or the relay holds back? | It goes behind those that are yet to be tried. | A rejection needs a device that has caught up, and many held-back ones would take turns for ever. |

## What was deleted

The six functions, the count of failed guards, `let_removals_pass`, and the guess in `copies.rs` at which changes might have jumped (`could_be_logged_again`).
A gap in a backup's receipts can now hold any old change, unless that must follow an item which was logged after the gap.

That has a cost. A backup used to send an old removal if its target had been a member all along, and some earlier write had a receipt. Now it shows the removal
as `unknown`. The removal cannot have applied, but it has its turn before the writes, so the gap may hold the notice of its rejection, and what one copy has rejected no other may send.
This takes a removal that has been pending for half the retention, on a device whose receipts the relay has forgotten. A new one is sent at once.

One rule was overlooked, and seed 691 showed it. After a gap in its receipts, a device gave up every change that was queued before a logged write, even with no copy.
A write can now pass a change, so only one that waits for the change shows that it has had its turn.

## What is left

- A revocation that names both a device and a code that is still pending waits for that code. Make them two calls.
- A revocation is sent together with the store's next key, which takes seconds to wrap for 30,000 devices.
- Roster changes still go one to a round trip.

## The three lanes

The outbox has three **lanes**, so that shutting someone out never waits for routine work.

| lane | holds | an item waits for |
| --- | --- | --- |
| urgent | removals of other users, revocations of other users and devices, a reset of the store, the naming of a keeper | nothing, unless it names a circle or a code that is itself still pending |
| changes | all other changes of members, rights and settings, and codes | all earlier urgent items and changes, and earlier writes to its circle |
| writes | writes and migrations | all earlier urgent items and writes, and earlier changes to its circles |

A change of rights or settings, or the revocation of this very device, concerns every write, so neither passes the other.

An urgent item is sent first, even if that means connecting again to get past the writes in flight. Everything else goes out in the order in which it
was made, unless one lane is held up. The other then goes on.

**A removal takes effect ahead of what you queued before it.** The person may never get your last writes. Once it has applied, she is taken
out of your pending adds, which then apply without her, and list her in their `content` under `cancelled`. An add with nobody left is rejected as `Superseded`, and so is a pending replacement code for a user whom you revoke by name.
A revocation that would change nothing waits for your earlier changes, and takes effect if one of them lets her back in.
To let her read something first, wait until that write is saved before you remove her.
