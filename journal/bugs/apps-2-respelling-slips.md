# apps-2: two slips in the respelling of quoted names

Status: fixed.

**How it showed.** After a vertical tab, a name in double quotes could again be taken for a string. And if any name in a query had a quote or a backtick in
it, `count("id")` gave a column whose name had backticks.

**Cause.** SQLite allows a vertical tab after other white space, and the library's tokenizer stopped there, as did the check of a statement's depth. The app's
spelling was looked up at the same offset, so only if the text had kept its length.

**Fix.** The tokenizer passes over a vertical tab. Each respelled name remembers where it was.

**Test.** `test_no_white_space_lets_a_missing_column_pass_for_a_string` and `test_a_column_is_named_as_the_app_spelled_it`, in `sdk/python/tests/test_names.py`.

**Cost.** None.

**Attacked.** A quoted name was put after a byte order mark, odd comments, brackets, blobs, numbers and parameters with a quote in them. None passed for a string.
