# reports-5: a relay could not heal from 200 MB over 12 Mbit/s

Status: fixed. Found by independent testing that started from other products' bug reports.

**How it showed.** It exited after 94 s, with the link busy all along.

**Cause.** Each of 24 requests had to average 100 kB/s by itself.

**Fix.** A download is given up when it gets no bytes for 10 s, or for 120 s while other downloads move. Uploads share one allowance of 100 kB/s, since the system hides their progress.

**Test.** `a_download_goes_on_while_any_bytes_move_and_ends_soon_after_they_stop` and `uploads_that_share_a_link_get_the_time_of_them_all`.

**Cost.** A request that hangs while a large download runs is given up later.
