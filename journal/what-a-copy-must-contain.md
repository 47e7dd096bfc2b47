# What a copy must contain

**Problem.** A backup and a cluster's mirror were whole unless something in them was damaged. Removing each object of a small mirror in turn lost data silently for 6 of 14.

**Options for the mirror.**

- *One list for the whole mirror.* No relay is fenced, so one that was paused would overwrite it with an old list, which names chunks that have rightly been deleted. Rejected for ends and chunks.
  It is kept for the names of stores alone (`catalogue`), where an old list is harmless: a deleted store has a mark, and a missing name is added in the next round.
- *A list inside the full copy.* A copy is made only after much growth, so the list would miss most of what is at risk.
- *A list that belongs to a copy, and that each filing replaces.* Chosen. Only the next copy deletes anything, so no list of the latest copy can name what has rightly gone, however old it is.
  The copy says in its first piece that it has a list, so the list's own loss shows, and a copy of format 7 still reads.

Recent objects are deleted in any order, so they cannot form a chain. Each store's last record is instead repeated in the relay's next object, which is put even if nothing else is new. The loss of one object then leaves a gap, or no loss.

**Backups** have one writer, so one file lists their stores, ends and numbers of chunks. It is written before the first store is copied, and again after the last.

**Still unseen.** A chunk that is lost within the seconds before its filing. The loss of a relay's last two recent objects together.
