# sdkhunt-5: a salvage cut commits from a folder that could be read whole

Status: fixed.

**How it showed.** One bit was changed in a recent commit whose pages had all been replaced since. The device opened and showed every row. Opened with the option
`salvage`, it lost that commit and all later ones, unsent writes included.

**Cause.** The file was cut at its first bad record, whether or not any page depended on that. Only `doctor` looked first whether the device could be read.

**Fix.** Before it cuts at a bad record, `salvage` reads every page, and changes nothing if it can.

**Test.** `a_salvage_drops_no_commit_for_damage_that_no_page_depends_on`, in `crates/circlestore-pages/tests/pages/decay.rs`.

**Cost.** A salvage that finds a bad record reads up to the whole file once more.

**Attacked.** Only read. Nothing was found.
