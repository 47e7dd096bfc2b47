# trust-1: a number followed by a NUL split or stopped every reader

Status: fixed.

**How it showed.** A modified library wrote the text `9007199254740993` and a NUL to a numeric column. SQLite stored a number, and the fold hashed the text. Digests were then false, and no checkpoint loaded.

**Cause.** The fold asked whether the text equals its own cast. The cast is exact and the column's affinity rounds, so the answer was no.

**Fix.** It now asks whether the text, given numeric affinity, sorts among the numbers. That depends on no rounding. The rule holds in every format, since such a write left a store that nobody could join.
A publisher also checks what it publishes: see [its own page](../publishers-check-their-checkpoints.md).

**Test.** `text_is_malformed_exactly_if_its_column_would_store_it_as_a_number` in `crates/circlestore-rows/tests/fold/peers_bytes.rs` compares 10,000 texts with what SQLite stores.

**Cost.** None for an honest write.

**Attacked.** A modified member logged such text through a relay as a second spelling of a key, in a circle and in the store, as a reference, and before two keepers' checkpoints and a trim. Every device went on, they agreed, and a newcomer joined.
