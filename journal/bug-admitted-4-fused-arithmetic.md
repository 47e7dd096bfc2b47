# admitted-4: ARM and x86 rounded one date to different days

Status: fixed.

**How it showed.** `date(1798847999.9994843, 'unixepoch')` was 2 January on x86 and 1 January on ARM, so a unique generated column gave two verdicts.

**Cause.** On ARM the C compiler fuses a multiplication and an addition in SQLite's `date.c`, and rounds once instead of twice.

**Fix.** `.cargo/config.toml` sets `-ffp-contract=off` for the targets that have such an instruction. `require_supported` evaluates that date, so any other build that fuses refuses to open a device, as `UnsupportedSqlite`.

**Test.** `a_build_whose_differences_cannot_be_undone_is_refused` in `dialect.rs`. It only pretends that a build fuses. The fix has not been run on ARM, and no test of the project's runs there.

**Cost.** An app that builds the library for ARM in its own workspace must set `CFLAGS`.
