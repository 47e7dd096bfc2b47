# A restart gives up nothing unasked

**Problem.** A plain `restart` took the best device of an admin or a keeper, whatever the others had reported. It kept 1 of 301 visits in one test, and 0 of 11 notes in another.

**The rule.** The relay compares each reported copy with what the resume keeps. A write counts as kept if the source has it, or if its author has reported that she still holds it.
If any copy has more, a plain restart waits, and `restart --status` names the device (`sequencer/recovery/losses.rs`).

| option | why not, or why |
| --- | --- |
| Take the furthest device by default. | Any member could replace the store's rows by claiming to be furthest. |
| Reject the restart. | Reports come in pieces, so the answer would depend on the moment. The usual cure is that the author connects a minute later. |
| Wait whenever any device is further. | In a busy store one always is, by its own last writes. |
| **Wait, and let a person end the wait.** | Chosen. `--from` names a source, and `--destroy` gives the writes up. |

`restart --end` already meant "stop waiting, and take the best device so far" for circles. It now means that for a waiting store too, but only for a device that the admin's device has been shown.
A program that queues both calls together therefore trusts nobody new.

**A circle whose members are away** used to make the whole store fall back to the backup, so that the circle could be read from the log. Now that circle waits, and the store goes on.
If none of its members ever returns, it stays closed.

**Silence gives nothing up either.** A circle used to forget a copy whose device had been silent for ten minutes. It now waits for that device or for a person. A plain `restart` does not replace the store's silent source with one that has less.

**What it does not cover.** A device on a history that the log has left cannot be a source under any choice. It is shown as `history`, and holds up nothing, since the log has saved writes of its own.
The relay takes a circle's copy to rest on all the store's writes that its device had read, so it can wait needlessly. Only a device's latest 256 writes in an audience count as held.

## Only a person ends a stop

A stop used to end once every known device had reported and none was further. The relay cannot know of a newcomer, and reports had no receipts. Each gap shut a device out for good.
Adding receipts and counting unused codes would have been a second and a third special case, so the rule was deleted. Each restored store now needs a `restart`.

## No sequencer misses a halt

| option | why not, or why |
| --- | --- |
| A record in the log. | It takes a position, and no device's history then extends the log. |
| Reading the halts at each takeover. | Two sequencers can overlap, and a takeover would need PostgreSQL. |
| Reading them before each append. | One more round trip for every write. |
| **A count beside the log's head, on which appends are conditional.** | Chosen. It is one more comparison in the same etcd transaction. |

A count is not a set. A sequencer that knows one halt which is not durable yet, and lacks another, passes until its own is stored.
