# clients-2: `putFile` stored a stream without its first bytes

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** 2,934,464 of 3,000,000 bytes, or none, with no error.

**Cause.** It awaited the core before it began to read, and the stream flowed meanwhile.

**Fix.** It starts reading before its first `await`, and copies a buffer at the call.

**Test.** "a file has all the bytes that its stream or its buffer had at the call", in `sdk/typescript/tests/callers.test.js`.

**Cost.** A second copy of a buffer in memory, while it is stored.
