# sdks-16: `erase` in Node deleted an open device, and other files

Status: fixed.

**How it showed.** The open device went on to report commits into a deleted file. `sync.ts`, `yarn.lock` and `circlestore.db.backup` were deleted too.

**Cause.** It took no lock, and went by a loose pattern.

**Fix.** `Device::erase` takes the folder's sole lock, and deletes exactly the names that the library's modules make.

**Test.** "an open device cannot be erased" and "erasing a folder …", in `truthful.test.js`.

**Cost.** None.

**Attacked.** Races with an opening were looked for, by reading only. The lock is on the folder itself, so none was found.
