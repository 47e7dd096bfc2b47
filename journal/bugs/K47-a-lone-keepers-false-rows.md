# K47: a lone keeper, or a circle's only writer, can publish false rows

Status: open.

**Found by** reading [the design](../lone-keeper.md).

**How it showed.** The store's only keeper changed a dose on her disk and published. A new phone loaded it. By reading, she can also publish false chunks under a true digest until the log is trimmed.

**Cause.** With one keeper, a checkpoint needs a vouch only for trimming, and for those who could vouch. A vouch covers the digest and not the chunks.

**Fix.** None was attempted. Where nobody else reads the audience, none is possible: the honest history in which she wrote those rows looks the same to a newcomer.
Where an admin could vouch, loaders could wait for that, and every phone would replay all that has happened since she last synced. A voucher could also download each full checkpoint before she vouches.

**Test.** `a_phone_takes_no_false_rows_from_a_lone_keeper`, in `attacks/vouching.rs`, is an expected failure. The false chunks have none.

**Cost.** None.
