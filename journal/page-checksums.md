# Checksums in a plain folder

**Problem.** One flipped bit turned 10 mg into 90 mg. A query showed it, and an ordinary edit sent it to every reader. Only `doctor` compared rows with their digests.

| option | why not |
| --- | --- |
| Check each row against the digest when it is read | The digest covers a whole audience, so that takes a hash for each row, and misses indexes. |
| Use the page file without a key | Its warm queries are 3.6 to 6.4 times slower. |
| SQLite's `cksumvfs` | It is not in the bundled source, and refuses the pages that another SQLite's checkpoint has moved. |
| A VFS that stamps only the database's file | Built first. A page that another SQLite had moved from the log had no checksum, so a page with zeros there had to pass. Zeros over a page's end then passed too, and so did all damage in the log. |
| Stamp the log's pages too, and rewrite each frame's header | SQLite sums a frame before a VFS sees it. The sums on disk would no longer be those in the log's index. |
| A stamp that leaves SQLite's sum as it was | Chosen. That sum is linear, so eight more bytes cancel any eight. Every page has a stamp wherever it lies, and no rule excuses one. |

**A log that a killed process has left.** SQLite's recovery takes a damaged frame for a torn one, and drops the later commits, with the app's unsent writes. A mark beside the log now says how many frames were synced.
It is written as the write lock is let go, and not at the sync, because a commit that is killed in between is [written over](killed-commits.md). A mark inside the last frame's stamp was considered: damage to that frame takes it along.

**A log that is gone.** The mark said nothing of a log that had been emptied or deleted, since any SQLite does that to a log that it has moved. Its synced commits vanished with no error. The evidence has to be in the database.

| option | why not |
| --- | --- |
| Fail whenever a mark has no log | Reading the file with another SQLite, which is allowed, leaves just that. |
| Keep the hash of the last commit's page in the mark | The mark is not synced, and a later commit changes the page. So a difference proves nothing. |
| Keep that page's hash from before the commit | A page can return to its old bytes, as the outbox's does once it is empty. |
| A counter that each durable commit raises | A local commit writes its rows' pages and one more. This would add another. |
| The outbox's latest `seq`, with a counter for the durable commits that queue nothing | Chosen. An app's write costs no further page and no sync: one lookup, and a read and a write of 48 cached bytes. A commit to a local table alone can cost one more page. |

The mark keeps the count from before the log's first durable commit too. A database that is older than that is a backup which someone has put back, and it opens.
Two cases remain. If the mark is deleted with the log, the folder equals a backup of the database's file. And if the process was killed amid the writes that move the log, the count's page may have been moved while others have not.

Three ways to close them were weighed, and none was built. Each could call a sound folder damaged, to catch a person who deletes its files.

| option | why not |
| --- | --- |
| Write the counts into the 20 unused bytes of the database's header, in place | Every commit would dirty the first page outside the log, where a torn write costs the whole file. Staging copies and old copies would inherit counts that are not theirs. |
| Keep them in an extended attribute of the database's file | Copies and some file systems lack those, so the mark would have to stay beside it. |
| Mark a checkpoint as under way until it is synced | Another SQLite that finishes it, and deletes the log, leaves the same mark. |

**Older folders.** Only a new file can reserve the bytes. `VACUUM` renumbers the rows of tables with no index, which had ruled it out, but `VACUUM INTO` does not. The synced rows are checked against their digests first, or the new checksums would vouch for old damage.

A folder that cannot be converted yet goes on as in format 8, and each opening tries again. Three other ways were considered.

| option | why not |
| --- | --- |
| Refuse to open it | A full phone could then neither show its rows nor send its outbox after an update. |
| Convert into the next numbered file while another SQLite has this one open | That reader would go on showing the old file's rows, with no error. It does nothing for a full disk. |
| Keep the pages' hashes in a second file | No commit could change both files at once, and another SQLite's checkpoint would outdate the hashes. So a difference would prove nothing. |

**Mending.** `mend` first hides the rows, in a durable commit, and only then gives the damaged pages new checksums. The rows stay on disk until a reload has downloaded their replacements, since they may be the last copy.
It refuses unless every damaged page belongs to a synced table that SQLite can still empty.

**What a first version missed.** SQLite reads the middle of a long value straight from the file, past a check of whole pages, unless the VFS denies that it can. And SQLite's backup changes four fields of the first page, which are now left out of the sum.

**Not covered.** Damage to an older folder's outbox or local tables that came before its conversion, since nothing can show it. Damage to commits that were never synced takes them back, as a power cut does. Those hold only what the log gives again.
