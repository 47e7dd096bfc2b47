# record-3: `feed --json` printed something that was not JSON

Status: fixed.

**Found by** independent testing of a record of clients under faults.

**How it showed.** A failure after the first page was printed inside the open list.

**Cause.** The list is printed page by page, and a failure was printed as a value of its own.

**Fix.** The list is closed, and the failure's fields follow it in the same object.

**Test.** `a_failure_after_the_first_page_is_part_of_the_one_json_value`, in `tests/end_to_end/feeds.rs`.

**Cost.** None.
