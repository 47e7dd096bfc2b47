# clients-10: a browser got no file on a slow link

Status: fixed.

**Found by** independent testing of the SDKs.

**How it showed.** At 64 kbit/s a browser hung up every two seconds, and `readFile` never ended.

**Cause.** A browser sees only whole messages, so a piece looked like silence. The wait grows with each failure, but failures were forgotten once the log was level.

**Fix.** A download counts as load, and no failure is forgotten while one is under way.

**Test.** `the_wait_for_a_download_grows_with_each_connection_that_it_has_outlasted`.

**Cost.** A dead relay is left later during a download.
