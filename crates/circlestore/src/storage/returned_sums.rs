//! Taking the lost writes that have come back out of the listed changes to `sum` columns.
//!
//! A sum's value does not show whose amounts are in it. So the device notes the amounts of each lost write as it folds
//! that again, and adds them to what the list has as the row `before`. The rest of the difference is still missing.

use circlestore_protocol::{Audience, AuthorSequences, Position};
use circlestore_rows::{Amounts, OpenedPart};
use serde::{Deserialize, Serialize};

use super::{Database, Sql, lost_changes::loose_row, missing_authors};
use crate::Result;

/// What is known of the writes that a comparison has found missing.
#[derive(Serialize, Deserialize)]
struct Missing {
    /// Where the audience stood at the comparison.
    since: Position,
    /// The authors' numbers with those writes.
    numbers: AuthorSequences,
    /// How many of them the list still counts.
    count: u64,
}

fn record(audience: Audience) -> String {
    format!("lost writes of {audience}")
}

/// Follows the comparison of a copy that had these `numbers`.
pub(super) fn begin(
    database: &Database,
    (audience, since): (Audience, Position),
    numbers: AuthorSequences,
) -> Result<()> {
    forget(database, audience)?;
    let count = missing_authors::count_writes(database, audience)?;
    database.put(
        &record(audience),
        &Missing {
            since,
            numbers,
            count,
        },
    )
}

pub(super) fn forget(database: &Database, audience: Audience) -> Result<()> {
    let sql = "DELETE FROM circlestore__returned_sums WHERE audience = ?";
    database.run(sql, [audience.to_string()])?;
    database.forget(&record(audience))
}

/// Follows a part that has applied. Its author enrolled at `author`, and gave its write this sequence number.
pub(crate) fn note_applied(
    database: &Database,
    place @ (audience, position): (Audience, Position),
    (author, sequence): (Position, u64),
    part: &OpenedPart,
) -> Result<()> {
    let Some(mut missing) = database.get::<Missing>(&record(audience))? else {
        return Ok(());
    };
    // A write that the list has taken in can be read again, and is then not counted again.
    let is_news = missing.count == missing_authors::count_writes(database, audience)? + 1;
    if is_news
        && position > missing.since
        && sequence <= missing.numbers.of(author).write
        && let Some(sums) = database.rows().lost_changes().sums_in(place, part)
    {
        for it in sums {
            let row = (
                audience.to_string(),
                position.0.cast_signed(),
                it.table,
                it.content,
            );
            database.run(
                "INSERT INTO circlestore__returned_sums VALUES (?, ?, ?, ?)",
                row,
            )?;
        }
        missing.count -= 1;
        database.put(&record(audience), &missing)?;
    }
    Ok(())
}

/// The amounts that have been noted since the last call.
pub(super) fn take(database: &Database, audience: Audience) -> Result<Amounts> {
    let sql = "DELETE FROM circlestore__returned_sums WHERE audience = ? RETURNING position, table_name, content";
    let (changes, mut amounts) = (database.rows().lost_changes(), Amounts::default());
    for update in database.select(sql, [audience.to_string()], |row| loose_row(audience, row))? {
        if !changes.note_amounts(&mut amounts, &update)? {
            database.forget(&record(audience))?;
        }
    }
    Ok(amounts)
}

/// Whether a sum that was compared at this position has had the amounts of all the writes that have come back.
pub(crate) fn are_all_known(database: &Database, audience: Audience, at: Position) -> Result<bool> {
    let count = missing_authors::count_writes(database, audience)?;
    let missing = database.get::<Missing>(&record(audience))?;
    Ok(missing.is_some_and(|it| it.since <= at && it.count == count))
}
