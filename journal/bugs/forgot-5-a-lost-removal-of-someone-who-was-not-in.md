# forgot-5: a lost removal of someone who was not in did not hold once the add had arrived

Status: fixed.

**How it showed.** It was staged in an attack on [forgot-2](forgot-2-an-old-add-meets-no-removal.md). A manager removes someone who is not in, which supersedes an add in another's outbox.
A restore loses that, and the add applies before the remover returns, after the restart's end. She read his next write, which breaks P83.

**Cause.** One rule put out former members, and she had never been one. The other covered every lost removal, but only while she was not in.

**Fix.** The second holds whether or not she is in (`is_open_to_an_old_add` in `sync/restart/absent.rs`).

**Test.** `a_lost_removal_of_someone_who_was_not_in_holds_although_the_add_arrives_first`, in `crates/circlestore/tests/attacks/restart_pending_adds.rs`, failed without the fix.

**Cost.** She is also put out if she was added on purpose before that removal was back. She must be added again.

**Attacked.** One case was staged, and it got through. The add made her a manager, and someone whom she added stayed in. That is [forgot-10](forgot-10-a-manager-by-an-old-add-lets-another-in.md).
The same test shows that she can be added again afterwards, and is then trusted.
