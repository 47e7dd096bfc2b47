# admitted-4: ARM and x86 rounded one date to different days

Status: fixed.

**How it showed.** `date(1798847999.9994843, 'unixepoch')` was 2 January on x86 and 1 January on ARM, so a unique generated column gave two verdicts.

**Cause.** On ARM the C compiler fuses a multiplication and an addition in SQLite's `date.c`, and rounds once instead of twice.

**Fix.** `.cargo/config.toml` sets `-ffp-contract=off` for the targets that have such an instruction. `require_supported` evaluates that date, so any other build that fuses refuses to open a device, as `UnsupportedSqlite`.

**Test.** `a_build_whose_differences_cannot_be_undone_is_refused` in `dialect.rs`. It only pretends that a build fuses. No test of the project's runs on ARM.

**Cost.** An app that builds the library for ARM in its own workspace must set `CFLAGS`.

**Attacked.** The command line was built for 64-bit ARM, with SQLite fully optimised, and run under qemu beside an x86 device. They agree on that date, and on 20,000 others with their roundings. A second ARM build, with fusing on, refused to join as `UnsupportedSqlite`.
