# A relay could forge an enrolment in an audit

Status: fixed.

**How it showed.** In an audit of a roster that did not start at the log's beginning, a `join` in Ben's name was accepted with a stranger's signature.

**Cause.** An enrolment names the keys that signed it, and the audit took them from the entry.

**Fix.** The audit checks every signature with the keys that the roster has for its author.

**Test.** `an_audit_refuses_an_enrolment_that_its_author_has_not_signed`, in `attacks/access.rs`.

**Cost.** None.

**Attacked.** Only read. The audit takes the author's keys from the roster, and refuses an entry whose author the roster lacks.
