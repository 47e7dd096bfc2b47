# storage-5: a local table could not be both `STRICT` and `WITHOUT ROWID`

Status: fixed.

**How it showed.** Declaring one failed as `InvalidSql`.

**Cause.** The parser prints the two options without a comma between them.

**Fix.** The comma is put back.

**Test.** `a_local_table_can_be_both_strict_and_without_rowid`, in `crates/circlestore-cli/tests/end_to_end/local.rs`.

**Cost.** None.

**Attacked.** The attack ran both orders of the options and seven other unusual definitions. Each was stored with its meaning.
