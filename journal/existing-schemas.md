# Accepting the schemas of existing apps

**The problem.** The docs said that a schema is plain SQLite, but most real ones were refused. I collected the schemas of 47 open-source
apps, from Debian, PyPI, npm and their repositories. Some are the apps' own files. The others are the `.schema` and the `.dump` of a database
that Django, SQLAlchemy, Rails, Drizzle, Prisma, Room or the app itself made. An app counts only if all its files pass. I did not look at a third of
them until the work was done. They are others' files, so they are not in this repository.

| apps | accepted before | accepted now | of those, usable |
| --- | --- | --- | --- |
| 31 that I worked with | 7 | 29 | 29 |
| 16 that I had not seen | 4 | 16 | 16 |

*Usable* means that a script inserted, updated and deleted rows on two devices, and that every statement which plain SQLite took was taken
here. Both devices then had SQLite's count of rows in each table, and equal digests. The script's values fitted 1,474 of 1,563 tables.
Calibre is refused for functions that it registers, and PROJ for a trigger of more than 10,000 tokens. Most of the apps are servers: only two
are from Rails, and one each from Room and Prisma.

## Integer keys

They had been random, which broke `ORDER BY id`, and `AUTOINCREMENT` was refused. A key has 53 bits to work with.

| option | collisions | why not, or why |
| --- | --- | --- |
| 31 bits of seconds, 22 random bits | At 400 inserts a second, 80,000 pairs share each second: about one collision a minute. | A finer clock only moves bits from one half to the other. |
| blocks of numbers that a relay hands out | none | A device that is offline can run out, and the keys are not in the order of time. |
| **37 bits of ticks, 16 bits for the device** | none among the first 65,536 devices | Chosen. The number is the device's place in the store's roster, so nothing is handed out. |

These are calculations, not measurements. The price is 64 ticks a second. A device that inserts a million rows is then 4.3 hours ahead,
and others follow it once they have seen those rows. A clock that is decades ahead moves a table's keys for good, so a tick follows
neither a clock nor a chosen key into the last 3% of the range.

## Getting a key into a row

Every table had been `WITHOUT ROWID`, because only there can an integer key have a default. That left no `rowid`, and a NULL key worked
only under the default conflict clause.

| option | why not, or why |
| --- | --- |
| a column named `rowid` | `SELECT *` shows it, and `INSERT … VALUES` needs a value for it. |
| real rowids, and set `sqlite_sequence` before each statement | It counts by one, so it cannot keep the device's number. It does nothing for a table with no key. |
| a trigger that renumbers the row | Other triggers, `RETURNING` and `last_insert_rowid()` have already seen the first number. |
| **real rowids, and rewrite each INSERT** | Chosen. It adds `coalesce(key, next)` to the statement, by tokens. It runs only on the writer, so a mistake in it cannot split readers. |

A table with a text key also has a rowid in SQLite, and Room's and most FTS triggers use it. To sync it would add nine bytes to each
insert, and a load in key order would fill the table's b-tree at random. So each device numbers those itself, and the commit puts back
the numbers that the fold has disturbed (`local/rowids.rs`). Tables with an audience column or a `uuid7()` key at first
stayed `WITHOUT ROWID`, and [now have one too](importing.md#the-size-of-a-file).

**A wrong guess.** The code that rebuilds indexes after a load names each column of an entry. For the rowid it wrote `"_rowid_"`, which
`CREATE INDEX` silently takes for a string. The integrity checks in the tests of loads caught the damaged index.

## Delete actions

SQLite's own foreign keys cannot be switched on for the app alone without expiring every prepared statement. Triggers do not recurse,
and miss `REPLACE`. So the library runs the actions after each statement, from what the preupdate hook saw.

Sending their effects would have made an insider's delete differ from an outsider's, and a large cascade too large to send. They are
left out, and each reader derives them as before. Only when the parent is there again at the commit are they sent, since readers see an
update. Rows that the writer cannot see then stay. To remove those too, the reference history would need a death and a birth at one
position.

`REPLACE` used to keep a row's children. It now removes those in the same audience, as SQLite does. It leaves a circle's children of a
store row, so that it means the same for insiders and outsiders.

## FTS

| option | why not, or why |
| --- | --- |
| sync what the triggers write | It puts a circle's text in the store, and sends all text twice. |
| fire the triggers in the fold | A failure would be a verdict on one device, and loads and purges fire none. |
| **turn the INSERT trigger into a query by key** | Chosen. The index is then a function of the rows, and [the existing comparison at each commit](search-indexes.md) keeps it. |

The checker never creates an FTS table, since builds differ in their modules. It uses plain tables in its place. A device that cannot
create the declared table tries simpler forms, and at worst goes on without. For [confinement](confinement.md) an index counts as a
view of what its query reads.

## A file of migrations

Joining an app's migrations into one file gave a store for none of 14 apps, because a first schema's rows are written after all its definitions.
The creating device now runs such a file in plain SQLite and takes a dump of the result. That gives a store for 13.

## Updating a key

It used to fail, and Prisma writes `ON UPDATE CASCADE` on every relation.

| option | why not, or why |
| --- | --- |
| a new kind of change, from which readers derive the action | It would follow children that its author had not seen. But the reference history, versions, footprints and the conversion of late writes all know a row by its key. |
| a plain delete and insert | The insert would put back values that another device had changed, and the delete would take its new children. |
| **a strict delete and insert, with the children's changes spelt out** | Chosen. It is how a row already moves between audiences, so the fold and the formats are unchanged. |

A key of the store that circles may reference stays fixed. An outsider could not update their rows, and they would be set aside.

## Not done

A referenced column outside the primary key cannot be updated. Functions and collations that an app registers are still refused, since other devices would not have them.
