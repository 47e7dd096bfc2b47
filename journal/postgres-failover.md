# Who may become PostgreSQL's primary

**Problem.** The plan was Patroni's own `synchronous_mode: quorum`, strict, behind the start gate. Reading its source, I saw
that when a standby dies it shrinks the synchronous set to the other one, without waiting for that one to catch up.

**Test.** No disk is harmed. Pause standby B and write 24 MB; kill standby A; 3 s later kill the primary and wake B; 30 s later
start the other two. Three trials each:

| | B promoted | acknowledged writes lost |
| --- | --- | --- |
| Patroni 4.1.6, quorum mode, strict, behind the gate | 3 of 3 | 297, 305, 279 |
| **fixed `ANY 1` of the three, and a witness** | 0 of 3 | 0, 0, 0 |

The first row is three lines of `deploy/postgres/config.go`: drop `synchronous_standby_names` and `pre_promote`, and add the mode.

**Chosen.** The synchronous set never changes, so every commit is on two disks. Patroni still elects; its `pre_promote` hook
then waits for one other node that has stopped taking WAL from the old primary and is not ahead. Since standbys are listed by
name, a half-finished `pg_basebackup` cannot count as one, which it did in an earlier experiment. The price is that one
surviving node never promotes itself. It could not have committed anything alone in either design.

Every start is as a standby. Patroni would run crash recovery as a primary, which appends a checkpoint: on an old disk that is
a second history under the same timeline number. I found that by reading, and did not provoke it.

## Failover time

Patroni waits for the leader key to expire, and accepts no less than 20 s. With the witness, safety no longer rests on that
key, so a standby deletes it when both standbys miss the primary and no WAL arrives. The write gap on one busy machine:

| primary | key expires (one trial, d5f94a6) | key deleted (five trials) |
| --- | --- | --- |
| killed | 20.6 s | 0.6 to 1.4 s |
| paused | 25.3 s | 9.1 to 13.2 s |

A pause is slower because four steps in a row each wait 2 s for the paused node, and the test's writers wait 5 s on their old
connections. The archive is off the commit path, so I left that.

## What went wrong on the way

- Patroni dials its own server as `localhost`, whatever it is told to advertise, so every certificate carries that name.
- It uses the system's pyOpenSSL if it finds one, and crashed on a machine where that lacked a dependency. It now runs without
  the system's packages.
- It detaches the server, which would outlive a killed node and its gate. A small warden process adopts it and ends it.
