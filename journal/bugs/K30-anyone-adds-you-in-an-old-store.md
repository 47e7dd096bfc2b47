# K30: in a store from before format 7, anyone can create a circle and add you

Status: fixed.

**Found by.** Reading the limits that the journal states.

**How it showed.** Any user could put a colleague in a new circle, whose app might then send rows there.

**Cause.** Only a store that was founded in format 7 started with its creators limited.

**Fix.** From format 8, until an admin has chosen, someone who is no named creator adds nobody to a circle that she creates. `creators everyone` or `creators add` allows it.
Setting the limit at the raise would have been simpler. But it would reject the circles that members had created offline, with every write to them.

**Test.** `tests/protocol/creators.rs`.

**Cost.** The admin of an old store whose members share circles of their own must run one of those commands. Circles from before the raise go on as they were, as under `creators limit`.
