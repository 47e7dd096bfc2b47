# sdks-11: a device followed its process to another directory

Status: fixed.

**How it showed.** After `os.chdir`, a device that had been opened as `"ada"` failed, or used another device's files.

**Cause.** The folder's path was kept as given, and files are opened by it later.

**Fix.** `Folder::open` makes it absolute, and the path of the root certificates too.

**Test.** `test_a_device_keeps_its_folder_when_the_process_changes_directory`.

**Cost.** None.

**Attacked.** Importing, joining and loading a circle held across a change of directory. A SQLAlchemy engine kept its relative URL for later connections, and now
makes it absolute (`UrlTest`).
