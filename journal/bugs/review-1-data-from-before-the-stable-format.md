# Data from before version 5 was stable was converted, and then nothing could open it

Status: fixed.

**How it showed.** A device's folder that 7ae252bc had written, plain or encrypted, failed with `StorageFailed`. The old program then said `NewerFormat`, so its outbox was out of reach. A relay's folder and a backup were
converted too, after which the new program called the log damaged and the old one refused it.

**Cause.** Version 5 changed its tables and its signed bytes before it was declared stable, and kept its number. The conversions trusted the number.

**Fix.** Such data is refused before anything is changed.

- A device looks for a table that the stable version has, and otherwise says `OlderFormat`.
- A relay looks at a store's first record, in a folder, a backup or a cluster's archive. One that has the right hash and does not decode is of the earlier kind, and gives `UnknownFormat`. A damaged one has the wrong hash.

Live connections needed no change. An old device says `UnsupportedVersion` at a new relay. A new device says `RelayUnreachable` at an old one, and the code that it tried still works with the old program. Neither accuses the relay.

**Tests.** The three in `upgrades.rs` of the command line and of the cluster whose names have `from_before_version_5_was_stable`, with the data in `compatibility/before-version-5`. The cluster's was not run without the fix.

**Cost.** One more query when data of format 5 is opened. A cluster whose archive has no record yet is not recognised, and nor is data that has been converted already.

**Attacked.** `export`, `outbox`, `sql`, `reload`, `backup` and `restore` all refused such data, as the source or as the target, and changed no byte. `rekey` does encrypt such a folder. It converts no table, and whether the old program reads the result was not tried.
