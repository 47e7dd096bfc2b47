# stress-4: a user of 24,000 circles could not use her paper key

Status: fixed.

**Who found it.** Independent testing at size.

**How it showed.** Each join failed as `RelayUnreachable`.

**Cause.** The join's wraps exceeded the limit of a first message.

**Fix.** That of [stress-3](stress-3-a-join-over-a-slow-link.md). A relay takes up to 8 MiB of wraps from a user who has the circles for them. Beyond that the device fails with `WriteTooLarge`.

**Test.** `no_message_of_a_link_or_its_join_grows_with_the_users_circles`, in `attacks/uploads.rs`.

**Cost.** As there.

**What is left.** Nothing keeps a user from entering more circles than a join can carry. By arithmetic that is over 60,000.
