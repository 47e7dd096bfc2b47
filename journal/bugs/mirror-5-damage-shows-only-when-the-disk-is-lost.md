# A damaged full copy is noticed only once the relay's disk is lost

Status: fixed. The relay reads its copy, packs and batches back after each start and then daily, and makes a new copy if one is missing or spoiled.

**How it showed.**

1. Stop a relay, and change one bit of a file in the mirror's `pieces/`.
2. Start it on its own folder. It logs no warning, passes `/readyz`, and saves writes.
3. Kill it, and start one on an empty folder: `MirrorDamaged: pieces/… fails its hash`. No store can be had from the mirror.

**Cause.** A relay checks its copy only when it starts, and only by the pieces' sizes. It never reads back what it has stored. A quiet store keeps one copy until it has grown by 4 MiB or an eighth.
By reading, objects that are deleted under a running relay go unnoticed as long.

**Proposed fix.** Let the copier read the copy, packs and batches back against their hashes, slowly, after each start and then daily. On a failure it makes a new copy, and counts it in `failures_total`.
