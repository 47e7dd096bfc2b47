# Reading migrations closely

A late write skips statements that cannot be run on one row. That is safe only while the columns which they read keep their meaning. A column computed from itself alone was exempt,
so `SET unit = 'mg' WHERE unit = 'g'` ran on a write that had skipped the multiplication by the unit's factor.

## Why the exemption could not just go

It hid how coarse the record of reads was. A product counted as `SELECT *`, and every statement after a `DELETE` or a backfill as a join. Without it, ordinary rescales and ORM rebuilds would lose writes.
Those records also decide retired keys and older verdicts, so they stay, and migrations of format 8 get exact ones beside them:

| record | says | decides |
| --- | --- | --- |
| `DrawnOn` | what the unrepeatable parts of a statement read | a write loses if such a column is then converted, dropped or renamed |
| `Steered` | what it read of the rows whose older values it replaced | an update of such a column loses |
| `Carried` | which remaining tables the values may have reached | whether a drop erases them from deleted rows |

Judging values would not do: 5 g corrected to 5 mg ends as 5000 mg although no step changes the write.

The checker reads the whole history again for each migration, with no formats at hand. So a schema stores which migrations it has read closely.

## Wrong guesses

- The first version made `SET amount = (SELECT max(amount) …) WHERE amount IS NULL` close `amount` for a rescale. An existing test showed that. What an update reads of its one column goes nowhere else.
- Keeping a moved reference in an `update` record made the whole record unconvertible, so its other references stayed NULL. Only whole rows keep moved values.
- Closing every column that an overwriting statement reads, in all tables, would make each late insert of a visit lose to a recount of visits. Only updates of the overwritten table lose.

## Cost

A backup copy followed by a rescale now makes late writes to that column lose.
