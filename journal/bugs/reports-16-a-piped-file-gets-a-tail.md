# reports-16: a piped file got a sentence at its end

Status: fixed.

**Found by** testing for other products' reported bugs.

**How it showed.** `file get --out /dev/stdout` printed its reply after the bytes.

**Cause.** Both went to standard output.

**Fix.** If `--out` is the same file as standard output, there is no reply. [The design](../files-that-last.md) has the rule.

**Test.** `a_file_that_goes_to_standard_output_is_all_that_does`.

**Cost.** None.
