# feed-3: a file that lacks every membership applies

Status: fixed. Found by independent testing of the connectors.

**How it showed.** With the `circle` column sorted by itself, 40 carers were moved to other teams without a warning.

**Cause.** The check subtracted adds from removals. It also counted a missing person only if she lost a circle.

**Fix.** It counts what the file lacks: memberships, roles, and the people of the last file.

**Test.** `a_file_is_doubted_for_what_it_lacks_whatever_it_adds`, in `end_to_end/directory_mishaps.rs`.

**Cost.** A real reorganisation of over a quarter needs `--force`.
