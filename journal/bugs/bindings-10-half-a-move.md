# bindings-10: the copy showed a moved row twice

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** While a consumer started again, readers counted a moved row in both its audiences.

**Cause.** Each audience's replacement could be committed by itself.

**Fix.** That of [feed-15](feed-15-nulls-that-no-row-had.md).

**Test.** That one's test shows that no page is committed before the last.

**Cost.** The same.
