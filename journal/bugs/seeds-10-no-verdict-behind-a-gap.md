# seeds-10: a write behind a gap in the receipts got no verdict

Status: fixed.

**How it showed.** Seeds 17939 and 18569 at 256507fc. The relay had forgotten the receipts of a device's earlier writes, and still had that of a later one. The device passed them all by a checkpoint.
The later write had applied, and stayed `saved` with `NoVerdict`. Every party was honest.

**Cause.** A device calls a write applied after a load only if the state has just the writes of its own that it expects (`sync/receive/expected_writes.rs`). It expected too few, in two ways.

1. It counted a write without a receipt only if this copy had signed it. In 17939 it was a backup that had not.
2. In 18569 it had counted them, and then finished a load that it had begun before they were logged. It went on from that state's count, which lacked them.

**Fix.** It counts them whoever has signed them. And it goes on from no state that is older than the next saved write (`count_without_receipt`). A wrong count can only withhold a verdict, since the hash must agree too.

**Tests.** `a_backup_gets_the_verdict_on_a_write_that_follows_one_whose_receipt_is_forgotten` and `so_does_a_device_that_first_finishes_a_load_from_before_those_writes`, in `crates/circlestore/tests/attacks/outbox.rs`. Each fails without its half of the fix.

**Attacked.** If the original had rejected one of the earlier writes, the backup expected too many, and a later write got no verdict. That is [sweep-3](sweep-3-no-verdict-behind-a-rejected-write.md).
