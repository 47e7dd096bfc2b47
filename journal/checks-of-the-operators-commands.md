# Checks of the operator's commands

**Kills.** A preloaded library kills a command before its Nth sync, rename, deletion or write to a socket, for each N. That needs no crash points in the product.
`backup` and `restore` between folders pass. `move` does not: see [archive-3](bugs/archive-3-a-killed-move-fails-when-repeated.md).

The same test of a deletion is unfinished, and is not in the suite. In both of its runs, one row of `chunks` outlived the erasure, and it was not the other store's. Three tries by hand, with no kill, left none.
The cause is not known. One guess is two simultaneous puts of one chunk, since the second gives the upload a new row and leaves the first.

**The upgrade.** `compatibility/fleet`, which `./run upgrade` starts, ran twice from 81ace2fc on a busy machine.

| to | writes | pending at devices' updates | violations |
| --- | --- | --- | --- |
| ddc8706e | 6,554 | 1,483 | none |
| a debug build with the fixes of manual-2 to manual-12 that concern servers | 6,882 | 1,488 | none |
