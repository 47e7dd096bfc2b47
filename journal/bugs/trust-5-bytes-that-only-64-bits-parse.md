# trust-5: a part applied on 64-bit devices and lost in browsers

Status: fixed.

**How it showed.** A part with a length that was padded to six bytes, or with the column number 2^32, parsed with 64 bits and not with 32. trust-5 and sdks-3 are this one bug.

**Cause.** postcard reads lengths and column numbers as `usize`, and accepts padding up to the machine's width.

**Fix.** A part, a migration, a manifest, a returned part, a chunk's envelope, a row's version and a page of the reference history must be their value's own encoding. A checkpoint's block may have no padded number. Column numbers must fit 32 bits.
This holds in every format, because readers of format 5 already disagreed.

**Test.** `a_part_that_a_32_bit_machine_cannot_parse_parses_on_none` in `crates/circlestore-rows/tests/fold/peers_bytes.rs`, and a test in `checkpoint/block.rs`. Both run natively.

**Cost.** Each part is encoded once more as it is read. No honest library's bytes change. A part that a modified library spelled in a longer way, and that every reader of version 5 applied, now loses when it is replayed.

**Attacked.** A part that reads column 2^32 went through a relay to Chromium and to a native device, and lost as `Malformed` on both. One with a padded length lost on a native device. A format-5 log with such a part cannot replay as all its old readers had it, since they differed.
