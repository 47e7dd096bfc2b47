# What a roster change costs

## The problem

A supervisor's install in 1,000 circles took 138 s over the mobile link, where its download takes 5.8. And 100 adds took over ten times longer in a store of 8,000 circles than in one of 200.
Each change waited a round trip for the one before. After each, a device decoded the store's whole roster, and it and its relay went through all its circles.

## Runs

A change is built on its own roster, so changes to different circles can be in flight together. They now go in runs of up to 128, or 128 kB.
The sender still waits until it has read a whole run. A sliding window would save those waits, but every rule that says "nothing is in flight behind a roster change" would have to be proved again.

Invites all change the store's roster, where a change must have seen its author's last. That rule stops a relay from replaying a change that has been undone. An invite's keys are new only once, so it is exempt.

## Looking only at what has changed

| what went through everything | now |
| --- | --- |
| finding the code with which this device joined, among all devices | not needed: only a copy has used none |
| due keys, and circles to load or purge, among all of a device's circles | only the circles in a `Scope` |
| expired codes | a member looks at her own, and an admin at no more than 256 a second |
| replacement codes, for each removal, among all unused codes | an index |
| namesakes, for each change that names someone | indexes on the names |
| on a relay, the rosters that a reader lacks | those that the tail shows to have changed |
| on a relay, due snapshots | no more than 256 circles a second for a session |

Revocations, appointments and the store's openings still make a device look at all its circles. Opening a folder still reads all its rosters.

## Measured

Three runs each, on 32 idle cores. The first row is one earlier run.

| the supervisor's install | seconds | processor seconds | MB up |
| --- | --- | --- | --- |
| before | 138 | | |
| with runs | 18.8, 19.8, 19.8 | 13.3 to 15.1 | 5.6 |
| and looking only at what has changed | 18.9, 19.1, 20.1 | 14.1 to 14.6 | 5.6 |

**A wrong guess.** I expected the second step to halve what was left. With 35 runs in place of 1,000 changes, the scans no longer mattered there.

With both steps, an admin who is in every circle syncs 100 adds on the command line in 0.53 to 0.82 s with 8,000 circles, and 0.10 to 0.12 s with 200.
A sync of nothing takes 0.41 to 0.61 s and 0.03 to 0.04 s. So the adds themselves take 0.05 to 0.21 s against 0.07 to 0.09, and the rest is opening the folder.

## A join that closes its circles

What was left of the install was the work itself: about 56,000 wraps, to end the epochs that [the used link still opens](bugs/admitted-bb-a-used-code-opens-kept-wraps.md).

| option | outcome |
| --- | --- |
| Wrap on all cores. | Not built. The upload alone takes 2.5 s, and a phone has few cores. |
| Let `sync` return first, and open the epochs afterwards. | Not built. The used link would open later writes for longer. |
| The join closes the epochs, and each circle's next writer opens one. | Built, for over 128 circles. |

The link then opens nothing that is written after the join, and a quiet circle costs nothing. The price is a round trip on each circle's next write, as after a revocation. A user with fewer circles still opens them herself, which spares her colleagues that.
The simulation has no user with so many circles, so only `attacks/shutting_out.rs` covers this rule.

With 3,000 devices the install then uploaded 0.16 MB. Each circle also takes two questions, so 32 at a time made 63 round trips, or 4.4 s at 70 ms. A device now asks for 128 circles at a time. With both steps and the other speed changes, the install [takes 9.0 s](figures-after-format-7s-speed-work.md#every-run). Neither was timed by itself.

The install still downloads 11.9 MB. The rosters in that are mostly public keys and signatures, which do not compress. Shrinking them was not tried.
