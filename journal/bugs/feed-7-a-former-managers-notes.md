# feed-7: a manager who becomes a member loses his offline notes

Status: fixed. Found by independent testing of the connectors.

**How it showed.** The staff file changed Dan from `manager` to `member`. His three unsent notes were rejected as `NotPermitted`.

**Cause.** No change took only the right to manage. So the plan made him read-only and added him again, and that moment rejects every unsent write.

**Fix.** Format 8 has `CircleChange::Demote`, which closes no epoch. Letting a plain add demote would have been smaller, but an app that adds a whole team again would then demote its managers.

**Tests.** `a_manager_who_becomes_a_member_keeps_her_unsent_writes`, in `end_to_end/directory_mishaps.rs`, and `protocol/demotions.rs`.

**Cost.** A new kind of roster change. Only the directory makes it so far. The simulation can judge it, and does not make it.
