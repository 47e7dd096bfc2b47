# K19: a restored backup sent an item that its original had shown as `rejected`

Status: partly fixed.

**Found by** reading the limits of [admitted-14](admitted-14-rejected-and-sent-later.md).

**How it showed.** An invite was rejected while its author was over her budget for writes. She was made an admin again, her backup was restored, and the invite applied.

**Cause.** The device showed `rejected` in four cases in which no backup would hear of the notice.

**Fix.** It shows `rejected` only once the notice is in the log.

- An item whose notice a budget holds back, or a relay keeps refusing, stays `pending`. No removal may wait for a notice that keeps being refused. So if one is queued, the item ends as `unknown`.
- A receipt for the notice counts only once the rosters before it have been read. They show any copy that has taken the item to another id.
- Relays [keep a notice's receipt for good](../listed-writes.md#receipts-that-are-kept-for-good).

**Test.** `crates/circlestore/tests/attacks/notices.rs`. The cases of a budget, of refusals and of an early receipt each failed without the fix.

**Cost.** A notice now counts against both of its user's daily budgets, and either lets it in. If she has spent both, she hears of the rejection only when they are renewed.

**What is left.** A relay with no mirror can lose the notice with its log. The original could log it again, but a backup is usually restored because its original is gone, and no other device can tell which item a notice was for.
`a_backup_does_not_send_an_item_whose_notice_has_gone_with_the_relays_log` is an expected failure.
