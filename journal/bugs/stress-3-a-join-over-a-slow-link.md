# stress-3: a member of 8,000 circles could not link a phone over a slow link

Status: fixed.

**Who found it.** Independent testing at size.

**How it showed.** Each join failed as `RelayUnreachable` after 6 s.

**Cause.** The join had a wrap for each circle in one message. Both sides timed the whole message.

**Fix.** The wraps of a join, a copy or a code go in pieces, and the relay answers each. It takes a stranger's pieces only once a live code or device has signed for her.

**Test.** `no_message_of_a_link_or_its_join_grows_with_the_users_circles`, in `attacks/uploads.rs`.

**Cost.** The message `EnrolUploaded`, and a round trip for a user of over 200 circles.

**What is left.** A join is stale if one of its circles gets a new key during the upload, and is then sent again. A new store's schema still goes in one message.
