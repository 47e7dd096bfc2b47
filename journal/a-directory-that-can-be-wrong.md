# A directory that can be wrong

The [first design](directory.md) knew a circle by its name, and made a plan from the file and the rosters alone. Testing showed that a manager's rename took a circle out of the directory, and that a file which was cut short erased nine phones.

## Knowing a circle

| option | outcome |
| --- | --- |
| Refuse to rename a marked circle | Not built. The guide tells operators to rename, and older apps would not refuse. |
| A field in the roster | Not built. It changes snapshots and stored rosters, and shows relays which circles belong together. |
| A list on the operator's device | Not enough alone, since her other devices lack it. |
| A mark in the sealed name, carried over when a rename is sealed | Built, with the list as a second source. Only the list can name a circle that has removed the operator. |

The mark is carried over when the rename is sent, and not when it is queued, so that an offline rename cannot erase a later mark.

Matching by the mark first looked enough, and is wrong when the operator renames `north` and gives that name to a new team: the new team would get the old one's rows. Matching by the name first lets a manager take another team's name, and be sent its staff.
So circles that were not renamed choose first. A renamed one then takes whichever of its two names is listed and free, and of two the one with more of its members.

## Leavers

| option | outcome |
| --- | --- |
| A lower threshold for doubt | Not built. No threshold tells one lost line from one leaver. |
| Doubt a file that lacks the last one's final row | Not built. It misses a filtered export, and refuses an ordinary leaver. |
| Only ever suspend | Not built. No leaver's phone would erase itself, and proposals would pile up. |
| One proposal for each leaver | Not built. An admin with 16 open proposals can propose nothing else. |
| One suspension for each run, made final after a week | Built. To bring one person back, a run suspends the others again and then retracts the first proposal. |

The roster says neither when a suspension began nor whether a run made it. The device records both. Another device therefore only warns, which is safe: reinstating a stolen phone would not be.

Where two admins must consent, no run can make a suspension final. Runs warn after the week, and a second admin has to consent before 16 proposals have piled up.
