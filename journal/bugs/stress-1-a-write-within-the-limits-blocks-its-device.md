# stress-1: a write within the limits blocked its device for good

Status: fixed.

**Who found it.** Independent testing at size.

**How it showed.** A write of 2 MiB to 256 circles committed. It stayed `pending`, with all behind it.

**Cause.** An entry had 64 KiB beside its changes. The parts' tags alone can take 240 KiB.

**Fix.** The limit follows from the worst case, so a blocked device gets through once it and its relays are updated. An entry that is larger still is rejected as `WriteTooLarge` before it is sent.

**Test.** `a_full_write_with_many_keys_in_every_circle_that_it_may_touch_is_saved`, in `attacks/uploads.rs`.

**Cost.** An entry may have 260 KiB more. There is one more `Rejection`.
