# K86: a kill during a put to a folder left a file for ever

Status: fixed. Found by a reading of the journal.

**How it showed.** No listing showed the file, so nothing deleted it.

**Cause.** The library hides its staging files.

**Fix.** A relay that writes to a folder deletes those that are over an hour old, at its first put and then daily.

**Test.** `only_old_files_of_unfinished_puts_are_swept`.

**Cost.** One walk of the folder a day.
