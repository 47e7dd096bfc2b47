# sdks-6: 8 MiB of bytes crashed every tab

Status: fixed.

**How it showed.** An export or a blob of that size panicked the core. The request went to each later owner in turn, and waits in a crashed tab never ended.

**Cause.** On 32 bits the Base64 and hex encoders take less than 8 MiB at once. The owner left the request unanswered, and a tab that ended told no waiter.

**Fix.** Bytes are encoded in pieces. An owner that crashes answers the request in hand as `Crashed`. A tab that ends fails its waits and live queries.

**Test.** "a blob and an export of over 8 MiB can be read" in `truthful.test.js`, and "waits and live queries fail when their tab's worker has died" in `tabs.test.js`. No test has a core that panics, so the answer to the request in hand is untested.

**Cost.** None.

**Attacked.** Blobs of 9 to 20 MB went through parameters, `RETURNING`, live queries, keys and a second tab. A query for 600 MB did crash the core. It failed as
`Crashed`, was not repeated, and the tab that had asked went on as the owner.
