# Local tables and search indexes

**The problem.** FTS5's usual triggers do not fit. A large circle is shown and purged by exchanging b-trees, which fires
none. A trigger runs inside the fold, where a failure on one device would be a verdict there. And SQLite refuses to
rename or drop a column that a trigger names, which would stall a migration on that device alone.

**Chosen:** nothing is attached to a synced table. The preupdate hook notes touched keys, and just before the commit each
is compared with the index. After anything that the hook cannot see, every key is. A rebase touches rows and leaves them
as they were, and then writes nothing to the index. The index keeps its own copy of the text, since FTS5 needs the old
text to delete a row and an exchange leaves none.

100,000 notes of 14 words. One run each of a development build on an overloaded machine, in CPU seconds:

| | |
| --- | --- |
| filling the index | 1.0 |
| comparing all of it, as after a migration | 0.7 |
| a declaration that changes nothing, as at each start | 0.01 |
| the file | 112 MB before, 144 MB after this and a purge |

A schema's FTS5 table with external content has [since done without that copy](importing.md#an-index-without-a-copy).

**The miss:** those seconds are spent under the write lock, so an index on a large circle lengthens the otherwise short
step that shows it.

**Local tables** could have been an attached database, but in WAL mode two files do not commit together. In the same file
they need names that no migration can want. `local_` was the first thought, and would have refused a table
`local_authority`: hence two underscores.
