# The PostgreSQL copy trusts nothing between transactions

The copy kept its cursor, its layout, its lock and its settings for as long as a connection lasted. Testing showed two things that outlive or undercut a
connection: a logical restore changes the tables under it, and a pooler lends its session to others.

## Where the cursor comes from

- **Compare the cursor in the final `UPDATE`.** That notices a whole restore, but only after statements have run against a stale layout. It misses an idle feed and the restore of one table.
- **Read everything in each transaction.** Chosen. The row is locked until the commit, so a restore waits or is seen. Tables are known by their OIDs.

`pg_restore` without `--single-transaction` drops, creates, fills and adds keys in separate steps. A feed that started again at once would race it. So the
copy must have been unchanged for 3 s, and have all its primary keys.

The session's lock also made a second device wait as a standby. With a lock for each transaction, two devices would copy all rows in turns for ever. A lease with
the keeper's id would need a new column and a clock. Instead an idle feed updates `updated_at` every second, and the same rule of 3 s keeps the other waiting.

## When it commits

It used to commit after each page. Two bugs showed states that the device never had: dropped columns as NULL, and a moved row twice. Each had a remedy of its own,
but a write that is recorded for one audience while another is stale would have been a third. Only the end of the feed is certain to be a state of the device,
so that is the one rule. A backlog is now one transaction, as a first copy always was.
