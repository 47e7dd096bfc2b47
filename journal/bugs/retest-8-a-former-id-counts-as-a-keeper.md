# retest-8: a restored phone's former id counted as keeping a circle

Status: fixed.

**Who found it.** Independent testing of [the rule for a circle's last keys](../last-keys.md).

**How it showed.** A user's only phone was restored, and took a new id. A plain revocation of that id erased her circle.

**Cause.** The former id stays enrolled, since another copy may be using it. It had been sent the keys.

**Fix.** For a revocation, an id that has a live copy does not count, unless it is the author.

**Test.** `a_restored_phones_former_id_keeps_no_circle_alive`, in `attacks/last_keys.rs`.

**Cost.** Revoking the copy of a phone that is still in use may only suspend it.
