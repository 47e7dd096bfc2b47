# forgot-4: a snapshot hid that a removed manager had been back

Status: fixed.

**How it showed.** It was staged in an attack on [siege-4](siege-4-a-snapshot-hides-a-removed-managers-add.md). A restore lost a manager's removal, and he added a stranger. An honest manager then signed a snapshot.
The stranger read the remover's next write, which breaks P83, in each of these cases.

- He left the circle at the very position of his lost removal.
- He left, and the snapshot had forgotten him.
- It was a manager's revoked phone that had added her, and the store's roster had forgotten that phone.
- The remover had welcomed a newcomer after an earlier restore. The removed manager confirmed his own keys for her.

**Cause.** A device distrusted a snapshot only if the restored roster still showed the manager or the phone, and only if his removal seemed to be lost. And it never looked again at someone whom it had welcomed.

**Fix.** A device lists the former managers and the managers' ended devices as it rewinds (`sync/restart/former_managers.rs`). A snapshot speaks for nobody who came in before the last of them had left, whether or not his removal seems lost.
If it may have forgotten one, that is as far as it has forgotten. The same holds for those whom the device had welcomed before.

**Tests.** Those in `crates/circlestore/tests/attacks/restart_removed_managers.rs` that stage the four cases. Each failed without the fix.

**Cost.** A new record in a device's folder. A device that is away for longer than the retention across a restart can put out honest newcomers, if it had known a former manager of their circle, or a manager's revoked device.
They must be added again.

**Attacked.** Staged, and held: a newcomer who is a circle's only member is not put out. Staged, and got through: she becomes that while her removal is under way ([forgot-6](forgot-6-putting-out-a-newcomer-erases-a-circle.md)),
he promotes a member ([forgot-8](forgot-8-a-removed-managers-promotion-stays.md)), and both logs have forgotten him or the phone ([forgot-9](forgot-9-both-logs-have-forgotten-a-manager.md)).
