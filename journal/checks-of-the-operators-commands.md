# Checks of the operator's commands

**Kills.** A preloaded library kills a command before its Nth sync, rename, deletion or write to a socket, for each N. That needs no crash points in the product.
`backup` and `restore` between folders passed at once. `move` showed [archive-3](bugs/archive-3-a-killed-move-fails-when-repeated.md), and a deletion
[deletion-1](bugs/deletion-1-a-chunk-outlives-its-store.md). All four are in the suite.

**The upgrade.** `compatibility/fleet`, which `./run upgrade` starts, ran twice from 81ace2fc on a busy machine.

| to | writes | pending at devices' updates | violations |
| --- | --- | --- | --- |
| ddc8706e | 6,554 | 1,483 | none |
| a debug build with the fixes of manual-2 to manual-12 that concern servers | 6,882 | 1,488 | none |
