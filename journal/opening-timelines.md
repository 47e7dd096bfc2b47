# Where the time goes when an app opens

These are single traces of e96bb40f on a busy machine, with `workloads/realistic.toml` and the lab's `--under`. Their counts hold. Their times only show the order of things.

## After 12 minutes

At 50,000 rows the phone downloads 23 kB of writes, and no checkpoint. That takes five round trips: TCP, TLS, the WebSocket's upgrade, the greeting, and one more because TCP's first window holds only 14 kB.
A bare download needs none of the middle three, which cost 0.21 s at 70 ms. That is nearly all of the [timed gap](figures-after-format-7s-speed-work.md#every-run) of 0.21 to 0.24 s.

The system's root certificates, 292 files here, were read before the first packet left.

| way to save a round trip | why it was not built |
| --- | --- |
| Send the greeting with the upgrade. | It signs the relay's challenge, which comes with the upgrade's answer. A challenge from the last connection could be replayed, unless relays remember the used ones. |
| Put the upgrade in TLS early data. | The ticket must outlast the process, and so be kept in the folder. |
| A larger first window. | That is a setting of the relay's host. |

## A supervisor's install

It opens four connections, of four round trips each. The first only learns that the relay does not know the device. The second reads about 8 MB of rosters as the code, the third sends the join, and the fourth fetches the circles.
Curve arithmetic takes over a third of the processor's time, and looking up users and devices 9%. The bare download alone takes 5.6 s, so 3 s needs smaller rosters.

Next steps, none of them tried: greet as the code first when the device's keys are new, send the join and the next greeting on that connection, and check a user's chain of devices only once something of hers is read.
