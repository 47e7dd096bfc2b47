# The histories of a cluster

**Problem.** The gates compare logs by term and offset. After `found --etcd`, or a rebuild from one disk, terms and timelines are used again. One old etcd disk then overwrote two healthy ones.
And relays could not see a loss that etcd and PostgreSQL had suffered alike.

**Telling histories apart.**

- *A new cluster token for each founding.* etcd would then refuse the old member by itself. But an empty member needs the token to join, it does nothing after two lost disks, and PostgreSQL has no such thing.
- *Comparing PostgreSQL's history files.* Two timelines that fork at one place have equal files.
- *A number on each disk, kept by the gate.* Chosen, since one rule serves both engines. It is the time of the order, because three empty disks remember no count.
  A disk is also abandoned if both others run with another number, so a wrong clock does not defeat the usual case.

An abandoned disk is set aside only after the other two have committed without it, like any other. `override` is refused for it, so a mistaken `found` can be undone by putting all three old disks back.

**Telling relays.** The surviving etcd member cannot commit alone. So it and the newcomer both note the loss on disk, and refuse clients until the key is committed.
The first design let each of them simply put the key. A slow one could then have put it again after the operator's restore, so it is put once for each history.

A relay that sees the key stops every store until it restarts, because what it remembers of them lacks their stops. `/readyz` stays 200, as for any stopped store: the alarm is `circlestore_stopped_stores`.
Having relays finish the restore themselves was rejected, since a slow one could stop a store again after its resume.

**Not covered.** A node of the old history that was only paused or cut off, and never restarts, does not pass its gate.
