# fold-5: a relay could choose format 5 for a new store

Status: fixed.

**How it showed.** A relay that claimed wire version 5, or answered `RelaysOutdated`, had the founder start her store in format 5 with no word to her. That format lacks the defences of format 6, some of which are against the relay. After `RelaysOutdated` the relay also held two signed first entries.

**Cause.** The founder fell back by herself, so that a store could be made in the middle of an upgrade.

**Fix.** She does not. Her sync fails with `UnsupportedVersion`, and her writes stay pending. `circlestore init --old-format` asks for format 5.

**Test.** `a_relay_that_says_it_is_old_cannot_choose_a_new_stores_format_and_its_founder_can` in `crates/circlestore/tests/attacks/versions.rs`. It replaces a test that required the fallback.

**Cost.** A new app cannot create a store until every relay is new. The SDKs have no such option. Existing stores are not affected.

**Attacked.** The attack ran only `init` with and without `--old-format`, which gave 5 and 6. No old or lying relay was tried.
