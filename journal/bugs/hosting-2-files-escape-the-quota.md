# hosting-2: Files escaped a store's quota

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** A store with a quota of 1 MB took 36 MB of files, and more.

**Cause.** A store was measured again only if its log had grown.

**Fix.** A file's chunks count as growth, and an open store with a quota is measured every five minutes in any case.

**Test.** `files_alone_fill_a_store`.

**Cost.** Quiet stores that are open and have a quota are measured too.
