# feed-1: a renamed circle keeps its leavers

Status: fixed. Found by independent testing of the connectors, and of reports as reports-6.

**How it showed.** A team's manager renamed its circle. The next run made a second, empty one, and left a leaver in the first.

**Cause.** A rename sealed the bare name, and so erased the directory's mark.

**Fix.** The mark holds the name under which the circle was listed, and a rename carries it over when it is sealed. The device also remembers its circles, for older apps' renames and for a circle that has removed the operator, which each run now reports.

**Test.** `a_circle_that_its_manager_renames_still_follows_the_file_on_any_device`, in `end_to_end/directory_mishaps.rs`.

**Cost.** The mark takes 36 of a name's 256 bytes. A longer rename is rejected as `WriteTooLarge`. The first run after an upgrade marks each circle again.
