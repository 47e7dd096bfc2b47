# Resuming, on a device

**Problem.** After a relay had lost the end of its log, every device gave back what it had read, and the old design merged those histories. Its state
was spread through the sender, the fold and the outbox, and most of the known bugs were in it. [Resume](resume.md) merges nothing: each audience continues from one device's rows.
This page has the device's half.

**Chosen.** All of it is in `sync/recovery/`, with private state. An ordinary write asks one question, `Recovery::holds`, which is false at once in a store that has never resumed.

## What was decided on the way

| question | chosen | why not the other way |
| --- | --- | --- |
| Wait on the connection while the store is stopped? | No. The device reports, fails with `RelayRolledBack` or `RelayRestored`, and tries again like one that is offline. | A command has to end, and apps already know these two errors. |
| How does it learn what the log has kept of its rosters? | It reads them from nothing, beside its own, and compares chains. Then it reads the same messages again in the ordinary way. | The relay's word about what is shared cannot be checked. A second way of applying roster changes would drift from the first. |
| Undo the changes that a roster has lost? | No. It empties all its rosters and reads everything again, while the old rows stay in view. | Keys, circles and rows all rest on the rosters. A reset already has this path. |
| Which own writes are missing? | Each audience's sequence numbers say, once it has resumed and loaded. Writes are settled in order, and only the missing parts go again. | A position means another entry after the cut. A receipt may be lost with the log. |
| Keep own writes sealed? | As drafts, for the retention. | They must be sealed again for a new epoch, perhaps converted for a migration, and perhaps split. |
| Keep all of them? | Yes. | A limit of 1 MiB came first, and [lost saved writes](own-writes-after-a-resume.md). |
| Which entry number comes next? | The next multiple of 2^32, plus one. | The device cannot know which of its numbers the log has. Every copy of it reaches the same one. |
| When may a list clear itself? | When the count and the hash of each missing author's writes are what they were. | Comparing rows cannot tell a lost write from one that came back and was overwritten. Rows that are back only thin the list. |
| What does a doubt compare? | Members by the position of their add, and their rights. | By name, someone who was removed and added again by a thief would pass. |
| Who ends a doubt? | A manager in both histories, or the device's own user. | With only the first, a circle whose managers are all new could never be written again. |
| A lost circle table's name is used again. | The device sends no write until its user accepts that. | The old design remembered only table numbers, and only for the retention. An app writes by name. |
| How does `restart` reach the process that syncs? | As an item in the outbox. A resume of the store goes first, then confirmations. | In their own order, `--end` waited for a source whose replacement stood behind it. |

## Wrong guesses

The simulation's story `restores` found all of these but the last.

- **A write is in question once.** A source can be replaced before it has published, and the circle then resumes at a lower cut. So every resume puts the writes that it drops in question.
- **A device that is reading again can go on sending roster changes.** The schema in view is the former one, and it anchored a migration that the log had lost. No checkpoint of the source could then be loaded.
- **A resume's word is enough to erase a copy.** Its source was removed before it had published, and erased the only one.
- **A write waits for its circle's resume.** A member whose removal has come back is never shown that.
- **Any device whose store roster is whole can be the store's source.** One that has lost a circle's roster change reads everything again too, and has nothing to publish. The fixture of a gated store from version 6 showed it.

## Limits

- A device that is ahead in the store reloads its circles too, so it can be the source of none. The model allows it. Its rows are listed, and its own writes go again.
- Readers no longer check the order of an author's writes across audiences once a store has resumed, since a circle's missing part follows her later writes elsewhere.
- Rows that a folder of version 6 had kept have no hash. They leave the list only as they are found in their tables.
- A copy of a device learns of its original's writes inside a source's checkpoint only by their numbers. Its writes with those numbers end `unknown`.
- Nothing has been timed at scale.
