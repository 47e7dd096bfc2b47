# Writes that wait for a backlog

**The problem.** In `burst` the longest single write took 16 s. In `reconnect`, 1,649 apps that were opened together took 39 s at the median, where one alone took 28 ms.

## The trace

Both workloads were run with `--history` on a busy machine, and devices were grouped by what had happened to them. Each figure is a device's longest wait to be saved, in `burst`.

| the device had | devices | median | longest |
| --- | --- | --- | --- |
| a write to reject | 3 | 19.8 s | 23.3 s |
| a failed guard | 9 | 14.5 s | 17.5 s |
| a write under a closed epoch | 9 | 3.1 s | 7.9 s |
| none of these | 774 | 1.6 s | 6.1 s |

So guards were not the only cause. All three wait until the device has read on, and that was slow for one reason. Backlogs took turns at one shared rate, of 16 to 64 MB a second.
Every device was therefore current only when the last one was. In `reconnect`, 1,324 apps that were opened together took 6.5 s at the median and 6.8 s at most, and the relay used 0.85 of a core during the load.
The 39 s fit the same cause: 1,649 backlogs of 19,500 writes are several gigabytes. That run was not repeated. It is partly the lab's doing, since a busy generator delays live devices, and the rate then falls.

## What was changed

1. **The order of backlogs.** A device says when its outbox waits for a long backlog, and goes first until it sends again. Then comes whoever has least left to read. A quarter of the turns go to the longest waiter,
   since a device can lie about both.
2. **The remover opens the circle's next epoch,** just behind her removal. After a departure or a revocation she cannot, so the writers of a circle with 256 devices or more take a reservation.
3. **A failed guard advances on its own circle.** The device fetches and opens the circle's missed writes. If none could beat its own, whatever its verdict, the guard starts after them.
4. **A device greets again** if a roster change that it needs is over 1,024 entries ahead.

## Measured

86f42071 against all four together, three runs each, in turn, on 32 cores with an embedded relay. The three workloads ran side by side, for 25 s of load, at their one-machine sizes (`churn` with 12 full devices).
No run had a violation. The host took up to 219 processor seconds from a run, so the ranges are wide. **The changes were not timed one by one.**

| median and range | before | after |
| --- | --- | --- |
| `reconnect`: longest save on a device that had stayed | 5.7 s (5.5–8.4) | **2.0** (1.8–2.4) |
| saved p99 in all open apps | 7.6 s (6.3–10.3) | **5.0** (4.2–5.5) |
| opened until current, median | 7.5 s (7.2–10.4) | 6.4 (4.2–10.2) |
| the same, longest | 10.2 s (9.3–13.3) | 8.2 (7.0–11.0) |
| visible p99 of store writes | 259 ms (155–479) | 332 (236–2,230) |
| `burst`: longest single write | 1.8 s (0.5–2.2) | 1.1 (0.5–1.7) |
| visible in open apps, median | 5.7 s (5.4–7.8) | 4.6 (4.3–5.6) |
| the same, longest | 12.2 s (10.8–13.9) | 10.9 (9.4–12.6) |
| `churn`: visible p99 of circle writes | 391 ms (320–424) | 381 (202–391) |
| saved p99 | 188 ms (151–286) | 212 (73–248) |
| epochs opened | 49 | 59 |

Only the two figures in bold have ranges that do not overlap. The shorter `burst` had 1 to 3 failed guards, and did not show the 16 s on either commit.
`churn` gained nothing that these runs can show, and misses its 100 ms. Its store writes were as slow as its circle writes, so openings are not its tail at this size. That was not traced.
Live devices in `reconnect` may have lost a little: more devices are live sooner, and count towards that figure.

## Not built

- **Withdrawing a write at once if a missed one claims the same value.** That rival may itself have lost in the store, and the verdict would then be false. So a true collision still waits for the backlog.
- **Letting later writes pass the one that waits.** A device's writes are promised to appear in order.
- **Advancing a guard over the store's deletes.** A relay would have to serve the deleting writes apart from the rest.
- **Fewer bytes.** The order shortens the average wait, but the last device still needs all the bytes divided by the rate. That rate also falls when the delay comes from processors, and not from the link.
