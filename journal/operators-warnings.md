# Turning an operator's warnings into defaults

**Problem.** The manual had sentences of the form "never do this". Where ignoring one loses data or gives a wrong answer, the program should act on it by itself.
Each was asked one question: what evidence does the program have that the warning is being ignored?

## `--nothing-lost`

The manual said to use it only after a shutdown. The likely misuse is to restore last night's backup with it, in order to skip the restart.

| option | why not, or why |
| --- | --- |
| Require a mark that the relay writes when it shuts down. | A killed relay has lost nothing and leaves no mark, nor does any earlier version. |
| Have `restore` compare with the original folder. | That is gone when it matters. |
| **Have `backup` note which stores a relay could still write to.** | Chosen. It has proof: the folder's lock, or a cluster's leases. |

`restore`, `move` and `relay` refuse the flag for such a store, as `BackupMayBeOld`. A suspended store counts as at rest, since that is how one is exported.

The flag is still the operator's word in these cases:

- A relay was started after the backup, or a suspended store took a change of members.
- The folder was copied by another tool. A copy of a running relay's folder has the same bytes as one of a killed relay's.
- The backup was made by an earlier version.

No design can act on the second of those. In one history a relay is killed, and its folder is copied. In the other the folder is copied while the relay is idle, which then logs a revocation and loses its disk.
The new relay is given the same bytes and the same flag in both, and no device need connect first. To refuse both would end the flag for every relay that was killed, which is when it is needed, and which the released manual allows.
Without the flag both are stopped, so the default is safe.

## Objects that expire

A quiet relay never rewrites its full copy, so a lifecycle rule deletes it. Reading the bucket's rules needs another permission, and a parser for their filters.
S3 also names the rule in the header `x-amz-expiration` of each object that it covers. So a relay fetches its probe when it starts, and again daily.
It misses a rule that spares the probe, such as one for large objects only, and a server that sends no such header. The daily reading back then finds the damage.

## A synchronous standby

A cluster's relay for real users now has the rule of a single one: it needs a second copy, or `--no-mirror`. It reads `synchronous_standby_names` when the primary first answers, since it must be able to start while PostgreSQL is down.
Refusing always would shut out providers that replicate the disk, and trials on one machine. It does not notice a standby that is given up later.

## A mirror that was founded unasked

A relay on loopback founds a mirror in any empty place. It doubted that place only until its first store was created. After that, devices of the true mirror's stores heard `UnknownStore`, which lets a founder start her store anew.
The place now keeps a mark of how it was founded, and the doubt lasts until `create-mirror`. Requiring that command on loopback too would be simpler, but would stop every trial and test that follows the released manual.

## A proxy in front of a relay on loopback

Such a relay needed no mirror, and let anyone create stores. The evidence is the name that a device dials: with no `--name`, a greeting counts only if it was signed for the request's `Host`.
So a relay that is not set up for real users refuses every `Host` that another machine would dial, and no honest device gets through a proxy until the operator gives `--name`. That flag in turn asks for a mirror, and ends the default that anyone may create stores.

Forwarding headers would add nothing, since a proxy that rewrites `Host` already fails every greeting. A stranger who writes `localhost` there, through a TCP proxy, sends the very bytes of a local device. She can create a store, on a relay that no real user can use.

## A folder from before version 7

It has no marker, so an original and an old copy of it can have the same bytes. Files' times do not help: they say "copied" of a folder that was moved whole, and "original" of one that was overwritten with older files.
A relay for real users with no mirror therefore asks, by failing as `BackupMayBeOld`. Stopping the stores would need an admin for every upgrade, and could not be taken back. `move` stops them, as it does for any copy.
A trial on loopback still serves it, since old folders must open there with no flag.
No design serves the original there and refuses its copy: a relay that ends with some log leaves the same bytes as a copy that was taken at that moment from one that went on. The folder gets a marker at its first start, so this can happen only to a copy from before the upgrade.

## Warnings that stay

| warning | why |
| --- | --- |
| Run one relay for each mirror. | The later relay already fences the earlier one, which acknowledges nothing more. Two supervisors cost time, and refusing the second start would also refuse a takeover from a hung machine. |
| Never start from a disk's snapshot. | With a mirror the relay heals, and without one [it cannot tell](what-a-lost-log-must-cost.md). Real users get that risk only by `--no-mirror` or `--mirror-lag`, and neither is a default. |
| Do not restart a second machine. | Its nodes wait at the gate until the third is back, so this costs time and no data. A reboot or a supervisor does not ask the tool, so a refusal would not prevent it. |
| Set quotas and limits on connections. | A full disk leaves writes `pending`, and loses none. Users already have daily budgets, and any default quota would stop some honest store. |
| Keep taking backups. | A mirror covers the loss of a disk, and a backup the operator's own `stores delete --yes` or the loss of both copies. History in the mirror would keep what trimming and deleting promise to erase. |
| A desktop's folder is in the clear. | It is readable only by its owner, and a key must come from outside it, which the quick start has no place for. A key from the system's keyring would do on desktops, and is not done. |
| Never find a circle by its name. | The commands already refuse a name that fits two circles. An app's `WHERE name = ?` is plain SQL, and the library cannot tell it from a search box. |
