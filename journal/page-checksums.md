# Checksums in a plain folder

**Problem.** One flipped bit turned 10 mg into 90 mg. A query showed it, and an ordinary edit sent it to every reader. Only `doctor` compared rows with their digests.

| option | why not |
| --- | --- |
| Check each row against the digest when it is read | The digest covers a whole audience, so that takes a hash for each row, and misses indexes. |
| Use the page file without a key | Its warm queries are 3.6 to 6.4 times slower. |
| SQLite's `cksumvfs` | It is not in the bundled source, and refuses the pages that another SQLite's checkpoint has moved. |
| Put the checksum into the write-ahead log's pages too | SQLite sums a frame before a VFS sees it. Another SQLite's recovery would then drop every commit in the log. |
| A VFS that stamps only the database's file | Chosen. |

**Another SQLite.** One that only reads still moves the log when it closes last. So reads clear the checksum, the log's pages have zeros there, and a page with zeros there passes. A page of nothing but zeros does not, nor a leaf in which zeros have taken the start of a cell. Refusing every leaf whose last sector is zeros was tried, and called a sound `zeroblob` damaged.
A page that another program has edited keeps its old checksum, and fails.

**Mending.** `mend` first hides the rows, in a durable commit, and only then gives the damaged pages new checksums. The rows stay on disk until a reload has downloaded their replacements, since they may be the last copy.
It refuses unless every damaged page belongs to a synced table that SQLite can still empty.

**What a first version missed.** SQLite reads the middle of a long value straight from the file, past a check of whole pages, unless the VFS denies that it can. And SQLite's backup changes four fields of the first page, which are now left out of the sum.

**Not covered.** Zeros over a page's end that stay within one row or one long value, since they take the checksum with them. A page that is damaged in the log while a process has it open. A folder from before format 9: only `VACUUM` reserves the bytes, and it renumbers the rows of tables that have no index. The cost was not measured.
