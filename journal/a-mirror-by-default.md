# A relay for real users needs a mirror

**Problem.** "Saved" did not survive a lost disk unless the operator had thought of `--mirror`.

**Chosen.** The command refuses to start without `--mirror` or `--no-mirror` if it listens beyond loopback, has a name beyond loopback, or limits who creates stores.
At first any name counted. That refused a relay behind a proxy on a developer's own machine, as the cases front-door and shared-address showed.
Going by the address alone would miss a relay behind a proxy. Asking every relay would break the quick start. A default mirror on the same disk would protect nothing.

**Cost.** One flag at the upgrade. A relay behind a proxy that has none of those settings is not noticed, and neither is a program that embeds the relay's library.
