# Checking that a write reaches the row that its author meant

## The problem

Until format 8 the fold inferred which row a key meant, and the simulation's model copied that inference, limits included.
So the thousand seeds passed while an edit could land on another patient's row. A check was needed that knows nothing of how rows are told apart.

## The options

| option | outcome |
| --- | --- |
| Have the oracle follow the `born` that each part names. | Kept, in `check/identities.rs`. It predicts every verdict exactly, but takes the writer's word for what she saw. |
| Record what each app saw, and give that to the oracle. | Not built. Over a dozen actions make writes, and a device converts and retries them on its own. |
| Stamp the rows themselves. | Kept, as the story of tokens. It needs no model of verdicts, and sees undecided writes too. |

The two that were kept cover each other. The oracle catches a wrong verdict, and the tokens a wrong name.

## The story of tokens

Each row has a token, and each edit and reference repeats the token that its author saw. An admin's change feed gives the rows after every write.
Each write's effect must stay within what it meant, and each device's confirmed rows must equal the admin's at the same position.
The admin writes no rows, so she folds in full what an author confirms in place. That is the check of such shortcuts.

On format 8's fold, 54 of 100 seeds failed. In one of the first 40, two devices held different rows at one position.

Before the identity was merged, the checks found these in it:

| fault | found by |
| --- | --- |
| The edit of a merged insert could reach a later row of its key. | reading the fold, to model it |
| The child of a merged insert lost after a migration. | tokens |
| A restored replacement nulled a reference that led to another parent by then. | tokens |
| Once a migration had pointed a reference at another key, late writes and restores nulled it, although the parent lived. | the story of migrations |

## Wrong guesses

- A migration's own `INSERT` was stamped with its admin's view of the parent. A migration runs on the rows at its place in the log, so it now inserts no reference.
- The model reset a replaced row's version. The fold goes on counting, which is harmless, since the `born` differs.
- The model gave a row whose key was updated its own identity even where a table had merged it into another row.

## The other models

The promise check no longer tries two answers for a row that came back after the retention. One answer is now right.
The lab's workloads never reuse a key, so its model ignores `born`, and stops if a deleted key is inserted again. A writer that names a wrong row then differs from it.
