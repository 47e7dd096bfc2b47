# files-19: a reader's upload started over with each connection

Status: fixed.

**Found by** reading the journal's open items.

**How it showed.** A device that could not fetch a file had to send all of it in one session, which a breaking link never allows.

**Cause.** The relay remembered what it had been shown only in the session.

**Fix.** It keeps a note for each such chunk, and a check lists them.

**Test.** `an_outsider_can_add_only_a_files_own_chunks_and_can_claim_it_once_she_has_sent_them_all`.

**Cost.** One small row on the relay for each chunk that a reader uploads.
