# The staff directory

## The problem

An agency with 12,000 staff and 8,000 teams had to script every invite and add. That took 20 minutes, and the script had to remember which user was which employee.

## Where the agency's ids are kept

| option | outcome |
| --- | --- |
| A local table on the operator's device | Not built. If that device is lost, the next run invites everyone again. |
| A synced table that only admins write | Not built. It needs a migration of the app's schema, and an invite and its row are two entries, so a kill can part them. |
| Sealed with the name, in the invite | Built. It is signed by an admin, never changes, and needs no new entry. Every user can read it. |

A plan is therefore a function of the file and the rosters. Nothing records how far a run has got: it is queued in one transaction, and the outbox sends it.
Only the codes need more, since they are secrets that the rosters lack. They are stored in that transaction, and deleted once they have been printed.
Deriving them from the device's seed would need no storage, but a stolen laptop would then reveal every code that was ever used.

## Guesses that it refuses to make

A spreadsheet can drop leading zeros, renumber rows, or save only a filtered view. Each of those is a valid file that would move thousands of people, or give one person another's teams.
So a file is refused if over a quarter of the people, circles or memberships go, or over a quarter of the ids have other names. The first two do not count, so that a small store can change.

A circle is matched by name only if the operator or an admin created it. Otherwise any creator could name a circle after a team, add the operator, and be sent that team.

Of 53 variants of a sample file, as people and spreadsheets save them, the first reader took two at face value: an id saved as `1007.0`, and a no-break space. Both are now normalised, and so are accents.
The 14 that it rejected had control characters, a changed role, a missing column, stray text or no rows.

An attack on the first version found three files that passed those limits: a leaver's id given to a newcomer, a quote left open in a column that is not read, and a last line cut short to another circle's name.
The first now gains nobody anything, and the others are refused. [Two admins' first runs](bugs/directory-1-two-first-runs.md) at the same moment are settled by the log's order.

## Measured

`workloads/directory.sh`, three runs on 32 idle cores over loopback: 12,000 people, and 8,000 teams of six.

| | seconds | target |
| --- | --- | --- |
| the first run | 29, 32, 38 | 60 |
| the same file again | 0.8, 0.8, 1.0 | |
| a day: 50 invited, 50 revoked, 424 added and 424 removed | 2.0, 2.5, 2.8 | 5 |

In a profile, about half of the first run was one thread making a pass and two wraps for each of 48,000 memberships. Building [a run](roster-changes.md) on all cores would be the next step.

## Invites in the roster

Only a folder recorded that an invite had been revoked, or that its holder had been listed by her user id. A new laptop therefore renewed a revoked invite, and left a leaver in.
From format 9 the store's roster keeps both marks. A snapshot also keeps the epoch that seals the name of each invite that was never used, since a mark is of no use without the directory's id in that name.
The folder's record stays for what happened in earlier formats, and for an operator who is no admin.

A renewed invite changed its holder's user id, until [staff ids](staff-ids.md), and a run said so. The id is a hash of the invite's keys, which is what stops an admin who has not seen the code from claiming the circles that wait for its holder.
A second invite under the same id would give that up, and renewing the same keys would revive a code that may have leaked.
