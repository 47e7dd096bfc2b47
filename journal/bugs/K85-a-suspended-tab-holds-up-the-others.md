# K85: a tab that is suspended with no `freeze` event holds up the others

Status: open.

**Found by** reading [the design](../tabs-and-live-queries.md). Safari itself cannot be run here.

**How it showed.** While the owner's worker is stopped, another tab's write waits. It applies once the owner goes on, and nothing is lost.

**Cause.** The owner's worker has the only handles on the device's files, and only its own tab can end it.

**Fix.** None of these was built.

| option | why not |
| --- | --- |
| Take the owner's lock by force | The suspended worker keeps the files, so the new owner cannot open them. |
| Stand down when the tab is hidden, if another waits | This should work unless the second tab opens after the suspension. But each change of tab would then roll back an open transaction and reconnect, in a browser that no test covers. |

**Test.** "a tab writes while the owner is suspended with no event", in `sdk/typescript/tests/tabs.test.js`, is an expected failure.

**Cost.** None.
