# files-14: a killed fetch left its key after a removal

Status: fixed.

**Found by** independent testing of files.

**How it showed.** The reference of a read whose process was killed outlived the purge. Later syncs also downloaded such files.

**Cause.** Only its reader removed a want, and a purge passed over files with no known audience.

**Fix.** A purge decides every file. A session drops the wants of other processes, and a reader that is alive asks again. `file get` makes its temporary file only once all has come. [The design](../files-that-last.md) has the rule.

**Test.** `a_read_ends_with_its_process`.

**Cost.** `file get` decrypts a file twice.
