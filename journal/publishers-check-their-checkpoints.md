# A publisher checks its checkpoint

Relays trim the log for a full checkpoint that has been vouched for, and a vouch compares only digests. If a fault makes every reader's digest untrue of its rows, as [trust-1](bugs/trust-1-number-before-a-nul.md) did, the log
would be trimmed for checkpoints that nobody can load.

So a publisher parses each block that it writes. And at the pin of a full checkpoint it hashes its rows again, and logs no manifest unless that gives the digest. It reports `BadCheckpoint` instead, and the log stays.

The scan is under the write lock, because rows change between an export's slices and only the pin has one state. The app's writes therefore wait for one pass over the audience at each full checkpoint that its device publishes.
An import's first checkpoint is exempt, since its rows have only just been hashed.
