# admitted-v: a relay and someone who was once a circle's only member can give a loader false rows

Status: partly fixed. What a newcomer cannot know is a limit of [the security model](../../docs/internals/security.md#what-no-design-avoids).

**How it shows.** She publishes a false checkpoint while she is alone, when it needs no vouch. Later the relay tells a new member that the log has been trimmed for it. The new member loads it, and has her rows in place of the log's.
It worked on a member of long standing too, once a reset or the relay had made her device load the circle again. A creator was always alone at first, and can sign such a checkpoint at any later time.

**The cause.** Only the relay knows how far the log is trimmed.

**The fix.** A device that loads a circle again remembers how far the log had been trimmed when it first had the rows (`sync/load/first_trim_points.rs`). Its user has been a second member since then, so no later trim point can rest on one user's word.
It refuses an unvouched checkpoint from before that point, or any if the log had not been trimmed, and asks for another route.

**What is left.** A device that is new to the circle, or whose user was removed and added again. The same holds for the store's former only keeper, and a device that reads the store from nothing.

**Why a newcomer cannot tell.** In an honest history she wrote those rows, was alone for the retention, and the log was trimmed. That checkpoint is then the only way in, and the loader must take it. She is shown the same entries in both histories.
A digest in each add would not help, since the only member signs that add herself.

**What was tried.** A loader was made to refuse every unvouched checkpoint of a circle that has a second member. The attack then failed, and so did the honest history: the new member stopped with `RelayTampered`, and nobody was left who could vouch.
To avoid that, relays would have to keep the whole log of every circle of one, and with it [the store's](admitted-l-a-silent-circle-holds-back-trimming.md). That would not help against her either. She managed the circle, so the relay can
[end its roster there](review-10-who-can-sign-a-snapshot.md), and she can add the newcomer and write what she likes. So the change was taken out.

**What a loader does notice.** The next checkpoint by a member who has the true rows makes it report `Diverged`, if the relay shows it that.

**What could be narrowed, and was not.** A vouch does not cover the authors' sequence numbers, so any publisher and a relay can misstate those. That was only read.

**The tests.** They are in `circlestore/tests/attacks/vouching.rs`. `a_member_who_has_read_the_log_does_not_reload_from_a_checkpoint_of_a_former_only_member` fails without the fix, and the test after it is the honest history.
`a_relay_cannot_pass_off_a_checkpoint_from_when_its_publisher_was_alone_as_the_trim_point` is expected to fail.

**The cost.** One small record in a folder. If an add crosses the circle's first trimming, the new member can have replayed a log that is then trimmed on one user's word. Should she have to reload before any checkpoint has a vouch, she waits until a manager removes her and adds her again. That was only read.

**Attacked.** A staged restore left an honest member unable to load her circle: [codes-1](codes-1-a-lost-logs-trim-point.md), now fixed. Removals, copies and the relay's choice of trim points were only read, and showed no other such case.

**The cost's test.** It is known as K41, and the last test in `vouching.rs` shows it as an expected failure. The test supplies the relay's offer, and does not stage the race. A device cannot tell that offer from the attack, so a fix must be the relay's: to order a first trimming against adds. That was not tried.

What is left is known as K48. The attempt above is the only one.
