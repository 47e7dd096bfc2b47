# Measuring a phone

## The problem

The first catch-up benchmark reported 1.3 times plain SQLite, and a reopened app in 0.65 s. It imitated its link above TCP, which hides the handshake and slow
start. Its folder was not encrypted, was always in the cache and often on tmpfs, and its writes were mostly updates of a few hot rows.

## The decisions

| question | chosen | why not the other |
| --- | --- | --- |
| the link | A TUN device that swaps each packet's addresses and returns it late. | `netem` is missing from many kernels of virtual machines. A proxy above TCP was the old fault. |
| the judge of the rows | Plain SQLite, given the same writes. | Another device shares the fold's bugs. |
| the phones that are behind | A device of its own for each absence. | An older copy of one folder is rightly taken for a restored backup. |
| a case that writes | The relay's data is copied afresh afterwards. | Otherwise a case would depend on those before it. |
| the sizes | All follow from the number of the store's rows. | A table of sizes would tie the measure to one workload. |

[The full-size run](earlier-measurements.md#a-phone-at-full-size) has the figures.

## Wrong guesses

- **"Twelve minutes is a matter of round trips."** At 2 million rows the bare download alone takes 0.68 s of the 0.9, and the processor 1.1 s more. Connecting while the
  roster is read was all that was done. The rest needs fewer bytes, changing rows while they arrive, and reading pages ahead.
- **"The full-size store is built in 13 minutes on an idle machine."** It had not finished after 18, when the one attempt on such a machine was stopped, a little short of its end.
  Two devices must fold every one of four million writes and publish their checkpoints.
- **"A smaller store shows the same things."** The first run at full size found a joiner that uploaded the 32 MB which she had just downloaded, and
  [indexes that took most of the time](ordered-indexes.md).
