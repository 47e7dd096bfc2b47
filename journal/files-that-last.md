# Files that last, and reach only their readers

Independent tests found 25 bugs in [files](files.md). Most had one of three causes. A claim did not depend on its write. Each place that erased a copy had a rule of its own. And deleting needed room.
[The guide](../docs/guide/files.md) has the rules that replaced them. The options below were weighed by reasoning, and only the chosen ones were built. None was timed.

## When a claim is made

A claim is for good, so it must not be made for a write that fails. But it must also not depend on a device that may be lost or removed a moment after its write.

| option | why not, or why |
| --- | --- |
| At the commit, as before | A rejected move shared its photos. |
| Ahead of each write that is sent | The relay can still refuse the write, by a guard or a removal. A connection can end between the two. |
| After the verdict | A live reader would get `NotAMember` for a round trip. A writer who is removed in that time shares nothing. |
| Ahead, and taken back on failure | Two writers share one claim, and a device that never returns takes nothing back. |
| **Announced ahead, made by the relay when it saves the write, and repeated after the verdict** | A refused write claims nothing, and the repeat covers a relay's crash and reports failure. |

A relay cannot see a verdict. So a write that shares an existing file waits until its device is current, and announces only if it holds there. It can still lose to a write of the same instant.
Its audience has then been sent the reference, and gets the file too.

An announcement has at most 384 claims, about 20 kB, so that it does not keep a write from a slow link. The rest travel in the write's upload, which resumes.

## After a restore

The first design refused to let readers claim, because an outsider with a leaked reference could then have a member's device share the file. A source must, or rows come back without their files.
The first attempt had the relay note each claim that it ignores, and let a source claim any other file that it can fetch or that has no claim at all.
Testing broke it both ways. The backup can be older than the note, and the source then shared an unshared file. Or the backup has the old circle's claim and not that of a move, and the source was refused.

Both guessed, for want of evidence. Now every device notes who wrote each reference and at which position, and the relay asks the rosters whether that user could share the file then.
Asking a relay about each new reference would also be evidence, but would cost a request from every reader of every such row.
A row from a checkpoint has no known writer. Its file is claimed only if relays would otherwise delete it, and its uploader has been in that audience.

The writer is the source's word. A source with an altered program, who has a file's reference, can therefore get the file.

## Keys and chunks go separately

A purge must remove the key at once, and must not destroy a last copy. Sealed chunks without their key do both, and can still be uploaded. The same state serves a dropped column.

## Room

Freeing in small steps is not enough. Once the write-ahead log holds more than the disk has free, it cannot be moved into the database, and no transaction fits at all. So files must stop early, and the log's content counts as spent.
Freed pages must also be given back before a purge's scrub, which rewrites all free pages in one transaction.

With those, eviction and purges worked with 1 MB free, freed nothing with 0.3 MB, and failed with none. So a device with files also keeps a spare file of 1 MiB, which it deletes when the disk is full.

## A reader's upload

A device that cannot fetch a file earns the right to claim it by sending all of it. The relay remembered that for one session, so on a link that kept breaking it never ended. It now keeps a note for each chunk that such a device has sent.

## Rot

A relay reads a file back when a device that has a copy asks, and remembers that for a day. At first that was all, on the guess that nobody could mend other damage. But a backup can, until it is replaced. So each relay now also reads all files once in each retention.
