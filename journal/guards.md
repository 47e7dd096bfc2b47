# Guards in a busy circle

**The problem.** At ten times the circle writes, spanning writes should be as quick as any. On 32 quiet cores, `workloads/busy-circles.toml`
at its one-machine size had a visible p99 of 54 ms for them, against 38 for store writes. A guard fails on any write to its circle, and the
busiest has about 220 a second.

A device got a turn at its second failure, so in that circle a guarded write took three appends. Others were told to wait 25 ms,
though their refusal already takes an append to arrive, which is as long as most turns last.

## Options

The real `GuardTurns` under a throwaway model: one circle with 220 writes and 1.1 guarded ones a second, appends of 10 to 30 ms,
3,000 simulated seconds. Times are until saved, in ms.

| | failures for each guarded write | its p50, p99 | the others' p99 |
| --- | --- | --- | --- |
| a turn at the second failure | 1.99 | 60, 117 | 65 |
| at the first | 1.03 | 40, 89 | 66 |
| at the first, and others ask again after half the turn's age (b4298e8) | 1.04 | 40, 83 | 48 |

An early turn holds up only writes that would have failed the second try. The rests that bound a turn's abuse are as they were.
With five guarded writes a second, the guarded p99 went from 180 to 141, and the others' from 95 to 63.

**Not built then** ([it is now](summaries.md))**:** a guard that ignores writes which cannot conflict. Only that gets a guarded write down to one append. It needs a clear flag on each
part, which tells the relay something of the content, and which every reader must check.

## In the fleet

3,000 devices, 12 of them full, 1,840 writes a second for 20 s, an embedded relay with 6 threads. Three alternating runs, with no violation.
The later commit also has other work on the relay, which is most of the gain in saving.

| p99 in ms: median and range | 7b1b87a | 31ba071 |
| --- | --- | --- |
| failed guards on light devices | 84 (83–89) | 56 (50–56) |
| visible on light devices: store | 38 (34–38) | 35 (33–35) |
| spanning | 54 (54–57) | **35** (34–37) |
| visible on full devices: store | 49 (43–51) | 40 (37–40) |
| spanning | 60 (58–62) | **40** (38–41) |
| saved, all classes | 31 (28–33) | 18 (16–18) |
| the longest wait to be saved | 119 (93–126) | 42 (36–44) |

Spanning writes are no longer the tail, and none starved. **With a cluster's slower appends they may be again**: two appends of 20 ms leave
little of 50. An earlier count of 749 failures in 30 s came from a starved machine.
