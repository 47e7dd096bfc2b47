# A new store starts in the newest format

Every store used to start in format 5 and stay there until an admin raised it. A rule that is corrected in format 6 would then not reach a store that is made today.

The store's first entry now names its format, in the byte that said whether it has imported rows. The founder signs that entry, and every later roster change names its hash, so a relay cannot show a joining device another.
A raise as the second entry would have needed no new bytes. But the first schema, and an import's first checkpoint, would have been in the old format.

An old relay cannot read the new entry. A founder who meets one, or whom a cluster tells `RelaysOutdated`, is refused by name unless she has asked for format 5.

The fold asks `Tables::format_at`. That reads a small table which the syncer copies from the roster, also into a staging copy, so steps that have no roster at hand can ask too.

It costs this: an app of version 5 cannot join a store that this version has made on new relays.

**Attacked.** At first she fell back by herself, so a dishonest relay could choose the format: [fold-5](bugs/fold-5-relay-chooses-the-format.md).
