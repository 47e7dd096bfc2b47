# device-5: a second `join` or `init` broke the first

Status: fixed.

**How it showed.** The command was run again while the first run waited for the network. Both reported success, and the device could never send a
write.

**Cause.** The second run cleared the rosters and keys, or replaced the seed, beneath a syncer that had them in memory.

**Fix.** An unfinished device is replaced only under the folder's sync lock. If that is taken, a `join` with the same code goes on with the device
that is there, and anything else fails as `Busy`. A handle whose device was replaced by one of another store before it began to sync fails as
`NoDevice`.

**Test.** `a_join_or_an_init_beside_a_running_one_takes_nothing_from_it` and `a_handle_whose_unfinished_device_has_been_replaced_says_so`, in
`crates/circlestore-cli/tests/end_to_end/folders.rs`.

**Cost.** A second `init` beside a running one is refused. A process reads one more record after another's commit.

**Attacked.** Forty staged races held the first `join` or `init` at each of its connections, killed it or not, and ran a second with the same code, another code or the other command. Some wrote in between. Every folder synced afterwards, and no write was lost.
If a killed `join` had already enrolled, a `join` with another user's invite went on as the first user. That is [retry-1](retry-1-a-join-as-another-user.md).
