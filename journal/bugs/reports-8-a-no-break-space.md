# reports-8: a circle's name with a no-break space gets a twin

Status: fixed. Found by independent testing of reports.

**How it showed.** The file had the very bytes of a renamed circle, and the run made another.

**Cause.** Only the file's side was normalised.

**Fix.** Both sides go through `name_key`.

**Test.** `a_renamed_circle_takes_its_new_name_in_any_spelling_and_frees_its_old_one`, in `end_to_end/directory_mishaps.rs`.

**Cost.** The library depends on `unicode-normalization`.
