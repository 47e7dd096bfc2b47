# bindings-16: a statement that was refused for its parameters took effect

Status: fixed. Found by independent testing of the clients and connectors.

**How it showed.** An insert with a parameter too many, and many semicolons in a string, was committed.

**Cause.** Only a cached statement was known to be the last, so the parameters were counted after it had run.

**Fix.** `run_statements` counts the text's statements when parameters are left over.

**Test.** `test_a_statement_with_a_parameter_too_many_does_not_run`, in `test_dbapi.py`.

**Cost.** None measured.
