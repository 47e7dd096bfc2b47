# The promise check and keys that pass to other rows

The check's model landed a late write on whichever row had its key. Once the product [stopped doing that](passed-keys.md), each run reported 16 to 20 broken promises, and a real bug could hide among them.

## How the model knows which row was meant

| option | why not |
| --- | --- |
| Follow the protocol's holders and the writes that a part names. | The log does not show them, and the model would agree with any mistake in that design. The simulation's model does this. |
| Give every table a column that names its inserting write. | It changes the workload, and cannot tell when a row that has been moved away and back counts as another. |
| Note the label of each row and parent that a transaction saw. | Chosen. Each label is set by one write, so it names one row. A conflict or a deleted row keeps what it meant, for its restore or undo. |

The log does not show when a departed row is forgotten. If one is moved back after the retention, the judge tries both answers, and one must explain the whole record.

## What the failures were

Each was traced in its record.

| seed | what differed | whose fault |
| --- | --- | --- |
| 9812 | A migration deleted a row and a restore brought it back. A late edit missed it, and another circle's rows cannot be restored to it. | The product's: checks-1, and checks-3 for a key's second row. |
| 9816 | After the retention, an undo set a circle's nulled reference to another row of its key. | The product's: checks-2. |
| 9821, 9822, 9832 | A restore reached a key's new row. The old row was forgotten, and the new one had left and come back. | The product's: checks-4. |
| 9822 | A late child missed a row that had been deleted twice, and restored after the retention. | The product's: checks-5. Taking that for a row that may have been forgotten did not explain the record. |
| 9831, 9832 | A store row's delete built on a lost write to a circle. A reference was set and nulled again. A restored row stayed out for its parent's key. | The model's. All three are documented. |
| 9811 | A spanning write's conflicts were named `DependsOnLostWrite`. A converted reference to a deleted parent lost as `SchemaChanged`. | The model's. Both rules are documented. |
| 9812, 9816 | A row was moved back after the retention. One delete missed it, and one that came later did not. | The model's. |
| 9813 | A write that built on a lost move went out empty. | The model's. It now requires the content in the author's outbox. |
| `--scenes` | Three scenes gave children to a different row under the old key. | The scenes'. They now type the old row in again, and expect the same outcomes. |
| 9703 | A plain `restart` left the store stopped. | The recorder's. The status asked for `restart --from`, which it now runs. |
| 9803 | The cluster did not start: Patroni exited just after `found`, having read etcd's version as 3.0.0. | The manual says to repeat `found`, and the recorder now does. |

## Runs

All have `--strict`. P26 is the orphan rule, and P45 a write that ends `NoVerdict` or `unknown`. The documents allow both. Retentions are as short as 8 s.

| programs | run | writes in the log | broken |
| --- | --- | --- | --- |
| 4a58309b | `2 --scenes` | 81 | none |
| | `9811 90 --embedded` | 1,469 | P26 |
| | `9812 90 --embedded --storm` | 970 | all that rest on rows, by checks-1 |
| | `9814 90 --embedded --keys` | 1,153 | none |
| | `9815 90 --embedded --storm` | 1,325 | P26, P45 |
| | `9817 70 --mirror --keys` | 921 | P26 |
| | `9702 40 --behind` | 547 | P26 |
| | `9703 50 --trimmed` | 765 | P45 |
| | `9813 90`, on the cluster | 1,151 | P45 |
| | `9816 120 --storm`, on the cluster | 1,039 | P10, by checks-2 |
| fc0f2068, a debug build | `3 --scenes` | 81 | none |
| | `9821 120 --storm`, on the cluster | 1,842 | P22, P64 and P65 by checks-4, and P45 |
| | `9822 100 --embedded --storm` | 1,455 | all that rest on rows, by checks-4 and checks-5, and P45 |
| 6c5e8160, a debug build | `4 --scenes` | 82 | none |
| | `9831 120`, on the cluster | 2,303 | P26 |
| | `9832 120 --storm`, on the cluster | 1,636 | all that rest on rows, by checks-4, and P45 |
| be34a723, a debug build | `9841 120`, on the cluster | 1,690 | P45 |
| | `9842 120 --storm`, on the cluster | 1,244 | P45 |
| e7e48de7, a debug build | `9843 120 --storm`, on the cluster | 1,938 | P45 |

The model was mended between these runs, and each row is its record's last judgement.
