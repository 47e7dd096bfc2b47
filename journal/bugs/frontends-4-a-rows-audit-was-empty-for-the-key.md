# frontends-4: a row's audit was empty for the key 5.0

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** `log strength 5.0` had no entries, and was `proven_whole`.

**Cause.** A whole real is compared as an integer, and `5.0` did not parse as one.

**Fix.** A real key is compared with text as a real.

**Test.** `a_log_finds_a_whole_real_key_as_it_is_shown`.

**Cost.** None.
