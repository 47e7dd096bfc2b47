# known-17: a lost phone counted as a circle's safe copy

Status: fixed.

**Who found it.** Independent testing of the limits that the docs and the journal state.

**How it showed.** Cleo's phone had been silent for twice the retention. A plain revocation of the only other member erased the circle.

**Cause.** The roster has no times, so any enrolled device counted.

**Fix.** The relay that is sent a removal or a revocation leaves out the devices that have neither logged anything nor connected to it within the retention. See [who keeps a circle's keys](../last-keys.md).

**Test.** The last two in `attacks/last_keys.rs`.

**Cost.** A member who only reads passes for silent at another relay of a cluster, or after a restart. A revocation then suspends needlessly, and a removal needs `--destroy` or her next sync.

**What is left.** A phone that was lost less than a retention ago still counts. See [L25](L25-a-lost-key-counts-as-a-safe-copy.md).
