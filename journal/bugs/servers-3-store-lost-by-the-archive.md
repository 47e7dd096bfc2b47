# `restore --from-archive` passed over a store that the archive had lost altogether

Status: fixed.

**How it showed.** It was found by reading. Every read of such a store failed as stale.

**Cause.** Only stores with archived records were visited, so that store's edition in etcd stayed too high.

**Fix.** The stores in etcd are visited too.

**Tests.** `a_store_that_the_archive_has_lost_altogether_goes_on_from_etcd` failed before.

**Cost.** None.

**Attacked.** The other commands that list stores from one engine alone were checked. `backup` passed over the stores that etcd had lost: see [servers-5](servers-5-a-backup-without-some-stores.md).
