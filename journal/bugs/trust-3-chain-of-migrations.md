# trust-3: a checkpoint's publisher chose the schema, and so read circles

Status: fixed.

**How it showed.** A checkpoint had a circle table's migration with a trigger that was never logged, or lacked a `DROP TRIGGER`, or had two `ADD COLUMN`s in the other order. A device that loaded it published a circle's rows at its next write.

**The cause.** A loader checked only that an admin had signed each migration. It could not tell which were the log's. A first defence put a hash in codes and refused writes while in doubt. It left newcomers exposed, and refused honest writes after some resets.

**The fix.** [The chain of migrations](../../docs/internals/security/admins.md#the-chain-of-migrations), in store format 6. The first defence is deleted. A code's seed now names the roster's chain, which is checked once, at the join.

The hard part is that a migration can lose on the store's rows, and neither a relay nor a loader can tell whether it did.

| option | why not, or why |
| --- | --- |
| Announce each migration in the roster before it is logged, and let the next say whether it lost. | An admin can say so falsely, months later. To make that harmless, no migration could both change circle tables and be able to lose. Ordinary ones do: they create a table and insert a row in their tool's own. |
| Only admins anchor, after the migration has applied. | A dishonest one never does. If members' writes waited for her, an honest one's flat battery would stop the store. |
| Anyone anchors, and the first word stands. | One member could anchor a migration that lost, and no checkpoint would ever load again. |
| **Anyone anchors, before she sends a write. Two users' word stands for ever, and one user's until her device is revoked.** | Chosen. The rows that need protecting cannot exist before their writer has anchored their schema. |

**The tests.** `circlestore/tests/attacks/migration_chain.rs` has each form of the attack, also across a snapshot, a restore and a raise from format 5. The attacks succeeded with the checks turned off.
The simulation checks every anchor against its oracle's schema. No test shows a code refusing a second history.

**The cost.**

- Two roster changes for each migration, and about 70 bytes of the store's roster for ever. Relays learn when a migration has applied.
- Until two users have anchored a migration, a device's first write after it takes one more round trip.
- A device whose migrations contradict the roster's sends no write, and its sync fails with `SchemaUnconfirmed`. An admin can cause that until her device is revoked. With a second user of her own she can cause it for good, short of a restore. That was judged better than the leak.
- A member who anchors a lost migration holds up migrations and the store's checkpoints until she is revoked.
- A store of format 5 is not protected until it is raised, and no longer has the first defence.

**Attacked.** By revoking a sole witness and replacing the link. That leaked a circle's row: see [migrations-4](migrations-4-revoking-the-only-witness.md). Five migrations that were queued offline among writes, a raise of the format among queued ones, and an admin who is alone all worked.
