# Independent testing of format 8

Each tester was a model with no part in the code. It had the brief, the promises and the list of known bugs, and showed each find on the real programs.
The counts are here so that it shows whether they fall.

| code | part | new bugs | of rank 1 | caused by a fix | ids |
| --- | --- | --- | --- | --- | --- |
| 81ace2fc | the core, with a record of clients under faults | 6 | 3 | | history |
| 81ace2fc | clients and connectors | 19 | 10 | | bindings |
| 81ace2fc | the operator's tools | 13 | 6 | | operator |
| 63ed160d | the fixes to keys and files | 8 | 6 | 6 | retest |
| c7d20cb9 | the fixes to resuming and the SDKs | 11 | 8 | 4 | recheck |
| b065cddf | the fixes to rows, servers and connectors | 8 | 5 | 6 | relook |

Rank 1 is a loss of confirmed data, a wrong answer or a leak. The record of clients had 8,100 applied items and 41,000 reads on one relay. Its checker judged 17 promises, and found none broken.

**Not attacked yet:** whatever came after those three commits in its part, such as the second batch of fixes to search, the mirror by default, and the fixes of these finds.
Nor were the example app, the browser's fixes, the histories of a cluster, React Native or Swift.

**Changed tests.** The three later testers also read every change to an existing test or checker up to their commits. They found 13 looser than before, and most were then tightened.
Nobody has read those tightenings. `is_masked`, in the story of converting, still excuses any assignment that changes nothing.

**A gap in the evidence.** Each bug's script failed at 81ace2fc. Most of the project's new tests were not run against that code.

**A change of promise.** P12 said that a late write goes through a migration as if just before it or just after. In known-16 both orders would be worse for the nurse than what happens.
P12 now states the guide's rule. That is no fix, and its script still fails.
