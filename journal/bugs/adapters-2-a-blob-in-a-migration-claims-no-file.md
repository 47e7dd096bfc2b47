# adapters-2: a reference in a migration's blob claimed no file

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** Readers had the row, and `file get` failed as `FileNotUploaded`.

**Cause.** Only the migration's plain text was searched, and a blob is spelled in hexadecimal.

**Fix.** Quoted hexadecimal is decoded and searched too, which also refuses a circle's file there.

**Test.** `a_migration_names_a_file_in_a_blob_too`, in `end_to_end/file_claims.rs`. Only the tester's script was seen to fail.

**Cost.** None.
