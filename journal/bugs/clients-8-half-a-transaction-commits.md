# clients-8: a transaction committed without a statement that had failed

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** An order reached other devices with two of its three lines.

**Cause.** A failure counted only if the callback had returned by then.

**Fix.** A statement's promise notes whether anything has asked for its result. If nothing has, its failure rolls the transaction back. An `async` callback of `forEach` does ask, and cannot be told from one that handles the error.

**Test.** "a transaction does not commit without a statement that failed unnoticed", in `sdk/typescript/tests/callers.test.js`.

**Cost.** None measured.
