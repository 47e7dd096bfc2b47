# Saving while others catch up

**The problem.** [On 90 machines](ninety-machines.md) the fleet missed most of its targets. A relay read its engine in order of arrival, so one write
from a pocket waited behind thousands of returning devices. A sequencer made one append at a time. And the lab's light devices held back spanning
writes that the library would have sent. [The full-size run](earlier-measurements.md#the-fleet-on-separate-machines) has the figures after, and [earlier measurements](earlier-measurements.md#before-on-63-machines) those before.

## Decisions

- **Reads wait in four lanes**: urgent ones, greetings, chunks and backlogs. Sessions that want the same old page share one read. In a mass reconnect
  10,000 devices then caused 2,385 reads.
- **A device that wakes only to send says so.** It is greeted from the relay's memory, and its receipt goes before its backlog.
- **A sequencer's appends overlap.** An append that overtakes the one before it fails its condition, and is made again. Nothing counts as saved any earlier.
- **A device bears a longer silence while it is sent a backlog**, and its delay no longer slows the pace for the others.
- **The relay's memory for recent writes goes to the stores that have sessions.** Before, idle stores took equal shares.

Overlapping was switched on and off every five seconds within one run, because two runs on shared hosts differ by more than the effect.

| time to be saved, ms: p50, p90, p99 | one at a time | overlapping |
| --- | --- | --- |
| a round trip of about 1 ms | 13.4, 20.6, 36.7 | 12.5, 20.4, 38.6 |
| 3 ms more on the engines' machines | 26.7, 34.1, 55.4 | 22.0, 30.2, 53.0 |
| 42% of the processor time taken from etcd's leader | 27.1, 46.9, 75 | 26.2, 50.6, 78 |

So it helps the median on a slow network, and does little for the p99.

## What changed in the lab

These changes affect the figures, so runs before and after them do not compare exactly.

- Light devices ask the library's own code whether a spanning write may go before they are current.
- A finished visit's note now refers to that visit, so that the write may go early more often.
- The target of 30 s behind slow links counts from when a write was saved. From its commit, it also counted the author's wait, which has its own target.
- Light devices verify signatures on another thread, and a forgery fails the run. The generator's p99 lateness fell from 176 to 11 ms in a reconnect, and
  from 278 to 44 in a burst.
- Writes that were queued offline are spread over half of the absence.
- Each slow write is reported by what it waited for, and each lost connection by its reason.

## Wrong guesses

- **That each overtaking append could be repeated alone.** The repeats then overtook one another: 1,609 of 1,630 appends were made twice, and the median went
  from 36 to 83 ms. They now go again as one batch, and about 2% are repeated.
- **That the path was why saving took 184 ms at p99.** With the same code, a third of the fleet took 31 ms on healthy hosts and 101 ms with a starved etcd leader.
- **That the engine's reads were why the others waited in a reconnect.** With the reads out of the way they still wait seconds, while 116 GB is sent.

## Not built

[Summaries](summaries.md) have since solved this in another way.

A spanning write that needs a guard waits for a current device, and holds up that device's later writes. That is the miss in a burst and behind slow
links. The device could look ahead at the circle's unfolded writes, and move its guard past those that cannot conflict. That would lengthen the time in which a row can
be orphaned, and by estimate still take 5 to 10 s on such a link.
