# stress-8: `paper-key --json` printed a dead key and then an error

Status: fixed.

**Who found it.** Independent testing at size.

**How it showed.** At 100 devices, stdout had two JSON values.

**Cause.** A paper key is printed before it is queued, on purpose.

**Fix.** The command first checks the device's own roster. A failure that still comes after the key goes to stderr, in `init --custodian` too.

**Test.** `a_paper_key_that_is_rejected_leaves_one_json_value`, in `end_to_end/membership.rs`.

**Cost.** None.
