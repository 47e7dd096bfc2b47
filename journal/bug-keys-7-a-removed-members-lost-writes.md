# keys-7: a lost write is erased if only a member who has since been removed has it

Status: open.

**How it shows.** The lost part of a log has Cleo's write to a circle, and then her removal or her leave. No other member had read the write. Her device had not read the removal, and so still has the write.
After the restart it erases the circle, and the write is nowhere. That breaks P81. Random commands around a restore found it.

**Cause.** Roster changes come back before writes. By the time her device could give the write back, she is out.

**What was considered.** None of this was built.

- She could give back after her removal. Nothing tells a lost write from a new one, so every removed member could then write during a restart, and would need the circle's key to do so.
- Her removal could wait for her device. That may never connect, and she would stay in meanwhile.
- Her device could [list its rows as voided](bug-heirs-1-a-restart-takes-the-last-member.md). It is sent none of the circle's writes that come back, so it cannot tell whether any is missing. Every removed member who had read further would then keep the circle's rows.
- It could keep only her own writes from the lost part, as it keeps a rejected one. That seems sound, and is the one to try. It needs the position at which the two logs part, which no device knows, or else keeps all her writes of the retention.

**Test.** `a_lost_write_outlasts_the_lost_removal_of_the_only_member_who_has_it`, in `attacks/restart_gaps.rs`, is expected to fail.
