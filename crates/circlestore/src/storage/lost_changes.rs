//! Turning [held rows](super::held_over) into a list of what the lost writes changed.
//!
//! The copy is compared once with the audience, as that is read again: just before the first write that the copy
//! cannot have had. Comparing with any later rows would take those writes for part of the loss. So the device asks for
//! no later checkpoint. If the log has been trimmed past that point, the copy stays *uncompared*. Its rows are then
//! listed, and cannot be restored.

use std::ops::Range;

use circlestore_protocol::{Audience, AuthorSequences, Position, WriteId};
use circlestore_rows::{Counterpart, LooseRow, LostChange, Prospect};
use serde::{Deserialize, Serialize};

use super::{
    Database, Sql, held_over,
    lost_migrations::{self, LostMigrations},
    missing_authors, returned_sums,
};
use crate::Result;

/// How many rows are in memory at once while they are compared.
const PAGE: i64 = 1024;
/// No held row has this id.
const NO_ROW: i64 = 0;
const REMOVE: &str = "DELETE FROM circlestore__held_over WHERE id = ?";

/// An audience's held rows, until they have been compared.
#[derive(Serialize, Deserialize)]
struct HeldCopy {
    ids: Range<i64>,
    /// It has none of the log's writes after this position.
    bound: Position,
    numbers: AuthorSequences,
    /// The last that the log has too.
    last_migration: Option<Position>,
    lost_migrations: LostMigrations,
}

/// One row of the list.
pub(crate) struct Listed {
    pub id: i64,
    pub change: LostChange,
    /// Where the audience stood when it was compared. If it was not, an update looks like an insert.
    pub compared_at: Option<Position>,
    /// Its values mean nothing until some [lost migrations](lost_migrations) are back.
    needs_migrations: bool,
}

impl Listed {
    pub fn prospect(&self, database: &Database) -> Result<Prospect> {
        if self.needs_migrations {
            return Ok(Prospect::Unfit);
        }
        let (changes, change) = (database.rows().lost_changes(), &self.change);
        let by_values = changes.prospect(change)?;
        if matches!(by_values, Prospect::Back | Prospect::Unfit) {
            return Ok(by_values);
        }
        // A sum's `compared_at` moves on as amounts come back, and the position of a held row may be in the lost log.
        let rows = change.before.iter().chain(&change.after);
        let since = rows.map(|it| it.position).chain(self.compared_at).min();
        let by_marks = changes.prospect_if_restored(change, since.unwrap_or_default())?;
        Ok(by_marks.unwrap_or(by_values))
    }
}

fn record(audience: Audience) -> String {
    format!("held copy of {audience}")
}

pub(super) fn next_id(database: &Database) -> Result<i64> {
    let sql = "SELECT coalesce(max(id), 0) + 1 FROM circlestore__held_over";
    Ok(database.connection().query_row(sql, [], |row| row.get(0))?)
}

/// Follows the copying of an audience's rows. The deletes that it remembers are added, in case it stays uncompared.
pub(super) fn note_copy(
    database: &Database,
    audience: Audience,
    position: Position,
    first_id: i64,
) -> Result<()> {
    if database.get::<HeldCopy>(&record(audience))?.is_some() {
        return Ok(());
    }
    let insert = "INSERT INTO circlestore__held_over (audience, position, is_voided, table_name, content, change)
                  VALUES (?, ?, FALSE, ?, ?, 'delete')";
    let changes = database.rows().lost_changes();
    for_each_deleted(database, (audience, Position::START), |_, row| {
        if changes.prospect(&LostChange {
            before: Some(row.clone()),
            after: None,
            identity: None,
            earlier_identity: None,
        })? == Prospect::Back
        {
            let at = row.position.0.cast_signed();
            database.run(insert, (audience.to_string(), at, row.table, row.content))?;
        }
        Ok(())
    })?;
    let sure = database.get(&loss_record(audience))?.unwrap_or_default();
    let has_retired = database
        .rows()
        .archives()
        .has_retired_after(audience, sure)?;
    // Rows of an earlier copy may still be listed.
    let had_retired = first_id > 1 && may_have_lost_a_retiring(database, audience)?;
    database.put(&retiring_record(audience), &(has_retired || had_retired))?;
    let lost = LostMigrations::find(database)?;
    let copy = HeldCopy {
        ids: first_id..next_id(database)?,
        bound: position,
        numbers: database.rows().sequences().author_sequences(audience)?,
        last_migration: last_migration(database, lost.as_ref().map_or(position, |it| it.kept)),
        lost_migrations: lost.unwrap_or_default(),
    };
    database.put(&record(audience), &copy)
}

fn retiring_record(audience: Audience) -> String {
    format!("retiring in the loss in {audience}")
}

/// Whether some of the listed deletes may be of rows that were retired, in the audience or with the store's.
pub(crate) fn may_have_lost_a_retiring(database: &Database, audience: Audience) -> Result<bool> {
    let noted = |it| Ok::<_, crate::Error>(database.get(&retiring_record(it))?.unwrap_or(false));
    Ok(noted(audience)? || noted(Audience::Store)?)
}

pub(super) fn forget_copy(database: &Database, audience: Audience) -> Result<()> {
    database.forget(&record(audience))
}

/// The log has other entries after `shared` than the copies had.
pub(crate) fn note_parting(database: &Database, shared: Position) -> Result<()> {
    for audience in held_over::awaited(database)?.into_keys() {
        if let Some(mut copy) = database.get::<HeldCopy>(&record(audience))? {
            copy.bound = copy.bound.min(shared);
            database.put(&record(audience), &copy)?;
        }
    }
    Ok(())
}

/// The position after which no write of the audience may be folded before [`compare`], if there is one.
pub(crate) fn bound(database: &Database, audience: Audience) -> Result<Option<Position>> {
    match database.get::<HeldCopy>(&record(audience))? {
        Some(copy) if held_over::has_rows(database, audience, true)? => Ok(Some(copy.bound)),
        Some(_) | None => Ok(None),
    }
}

/// Compares the copy with the audience, which stands at `position`. Tentative writes must be undone.
pub(crate) fn compare(database: &Database, audience: Audience, position: Position) -> Result<()> {
    let Some(copy) = database.get::<HeldCopy>(&record(audience))? else {
        return Ok(());
    };
    forget_copy(database, audience)?;
    let (name, ids) = (audience.to_string(), copy.ids.clone());
    let in_copy = "audience = ?1 AND id >= ?2 AND id < ?3";
    let place = (&name, ids.start, ids.end);
    // Only a whole copy shows what is missing from it.
    let sql = format!(
        "SELECT iif(count(*) = ?3 - ?2, max(is_voided), NULL) FROM circlestore__held_over WHERE {in_copy}"
    );
    let kind =
        (database.connection()).query_row(&sql, place, |row| row.get::<_, Option<i64>>(0))?;
    if kind.unwrap_or_default() == 0 || !has_all_in_view(database, audience, position, &copy)? {
        return Ok(());
    }
    database.run(
        &format!("DELETE FROM circlestore__held_over WHERE {in_copy} AND change NOT NULL"),
        place,
    )?;

    returned_sums::begin(database, (audience, position), copy.numbers)?;
    let (mut comparison, at) = (
        database
            .rows()
            .lost_changes()
            .comparison(copy.lost_migrations.tables),
        position.0.cast_signed(),
    );
    let mut held = database.connection().prepare(&format!(
        "SELECT iif(earlier_form IS NULL, position, ?4), coalesce(earlier_table, table_name),
           coalesce(earlier_form, content), id
         FROM circlestore__held_over WHERE {in_copy} AND error IS NULL AND (needs IS NULL OR earlier_table NOT NULL)"
    ))?;
    let kept = copy.last_migration.unwrap_or_default().0.cast_signed();
    let mut rows = held.query((&name, ids.start, ids.end, kept))?;
    while let Some(row) = rows.next()? {
        comparison.note(row.get(3)?, &loose_row(audience, row)?)?;
    }
    let sql = format!(
        "UPDATE circlestore__held_over SET change = 'insert', compared_at = ?4, earlier_form = NULL
         WHERE {in_copy} AND error IS NULL AND earlier_form IS NOT ''"
    );
    database.run(&sql, (&name, ids.start, ids.end, at))?;
    // A row that was a conflict in the copy was not deleted there, if its write has won since. A conflict that is still
    // in view says nothing of the row that has its key.
    let sql = format!(
        "SELECT position, table_name, content FROM circlestore__held_over
         WHERE {in_copy} AND error <> 'ParentDeleted' AND (table_name, content) NOT IN
           (SELECT table_name, content FROM circlestore_conflicts
            WHERE audience = ?1 AND table_name NOT NULL AND content NOT NULL)"
    );
    for conflict in database.select(&sql, place, |row| loose_row(audience, row))? {
        comparison.note(NO_ROW, &conflict)?;
    }
    // Only a part of a row that needs a migration has been compared.
    let remove = "DELETE FROM circlestore__held_over WHERE id = ? AND needs IS NULL";
    let update = "UPDATE circlestore__held_over SET change = 'update', earlier_table = ?, before = ?, earlier_identity = ? WHERE id = ?";
    let insert = "INSERT INTO circlestore__held_over (audience, position, is_voided, table_name, content, change, compared_at, needs, earlier_identity)
                  VALUES (?1, ?2, ?3, ?4, ?5, 'delete', ?2, ?6, ?7)";
    let prepared = |sql| database.connection().prepare_cached(sql);
    let visit = |table: &str, content: &str, identity: Option<Vec<u8>>| {
        let row = LooseRow {
            audience,
            position,
            table: table.into(),
            content: content.into(),
        };
        let list_as_deleted =
            |needs| prepared(insert)?.execute((&name, at, kind, table, content, needs, &identity));
        match comparison.counterpart(&row)? {
            Counterpart::Equal(id) if prepared(remove)?.execute([id])? > 0 => 0,
            Counterpart::Equal(id) | Counterpart::Different(id) => {
                prepared(update)?.execute((table, content, &identity, id))?
            }
            Counterpart::Missing => list_as_deleted(None)?,
            Counterpart::Migrated => list_as_deleted(Some(&copy.lost_migrations.needs))?,
            Counterpart::Unknown => 0,
        };
        Ok(())
    };
    Ok(database
        .rows()
        .loose_rows()
        .copy(audience, position, visit)?)
}

/// Whether the copy had every write that the rows in view have. A migration can change the store's rows in any way, and a
/// circle's only as it does the copy's.
fn has_all_in_view(
    database: &Database,
    audience: Audience,
    position: Position,
    copy: &HeldCopy,
) -> Result<bool> {
    let in_view = database.rows().sequences().author_sequences(audience)?;
    let has_each =
        (in_view.iter()).all(|(author, it)| it.write_count <= copy.numbers.of(author).write_count);
    let has_its_migrations = last_migration(database, position) == copy.last_migration;
    Ok(has_each && (has_its_migrations || audience != Audience::Store))
}

fn last_migration(database: &Database, through: Position) -> Option<Position> {
    let migrations = database.rows().schema()?.migrations();
    migrations
        .map(|(position, _)| position)
        .filter(|it| *it <= through)
        .max()
}

/// Notes that the log has an audience's writes up to here, and may lack later ones.
pub(crate) fn note_loss_after(
    database: &Database,
    audience: Audience,
    position: Position,
) -> Result<()> {
    let name = loss_record(audience);
    let earlier = match missing_authors::count(database, audience)? {
        0 => position,
        _ => database.get(&name)?.unwrap_or_default(),
    };
    database.put(&name, &position.min(earlier))
}

fn loss_record(audience: Audience) -> String {
    format!("start of the loss in {audience}")
}

/// Marks the rows of a new copy that no lost write can have changed. The device may lose the audience before the copy is
/// compared, and then erases those. Only the rows in view can tell.
pub(super) fn mark_untouched(database: &Database, audience: Audience) -> Result<()> {
    let copy = database.get::<HeldCopy>(&record(audience))?;
    let Some((copy, sure)) = copy.zip(database.get::<Position>(&loss_record(audience))?) else {
        return Ok(());
    };
    // An earlier copy is not of the rows in view.
    if copy.ids.end != next_id(database)? {
        return Ok(());
    }
    let sql = "UPDATE circlestore__held_over SET is_untouched = TRUE WHERE audience = ?1 AND id >= ?2
               AND (change = 'delete' AND position <= ?3 OR error NOT NULL AND (table_name, content) NOT IN
                 (SELECT table_name, content FROM circlestore_conflicts
                  WHERE audience = ?1 AND position > ?3 AND table_name NOT NULL))";
    database.run(
        sql,
        (audience.to_string(), copy.ids.start, sure.0.cast_signed()),
    )?;
    let changed = database.rows().changed_after(audience, sure)?;
    // A migration can give the noted keys other values.
    let Some(changed) = changed.filter(|_| copy.last_migration <= Some(sure)) else {
        return Ok(());
    };
    let mut rows = database.connection().prepare(
        "SELECT position, table_name, content, id FROM circlestore__held_over
         WHERE audience = ? AND id >= ? AND error IS NULL AND change IS NULL",
    )?;
    let mut rows = rows.query((audience.to_string(), copy.ids.start))?;
    let mut untouched = Vec::<i64>::new();
    while let Some(row) = rows.next()? {
        if changed.lack(&loose_row(audience, row)?)? {
            untouched.push(row.get(3)?);
        }
    }
    let mark = "UPDATE circlestore__held_over SET is_untouched = TRUE WHERE id = ?";
    (untouched.into_iter()).try_for_each(|id| database.run(mark, [id]).map(drop))
}

/// Comes with each loss, which may reach further back than the one for which rows were marked.
pub(crate) fn forget_marks(database: &Database) -> Result<()> {
    let sql = "UPDATE circlestore__held_over SET is_untouched = FALSE WHERE is_untouched";
    database.run(sql, []).map(drop)
}

/// Drops the listed changes that the rows in view have.
pub(crate) fn drop_those_back(database: &Database, audience: Audience) -> Result<()> {
    // A row that is missing from a copy when that is compared counts as deleted.
    if database.get::<HeldCopy>(&record(audience))?.is_some() {
        return Ok(());
    }
    lost_migrations::note_those_back(database, audience)?;
    let (changes, now) = (
        database.rows().lost_changes(),
        database.progress().data.position,
    );
    let amounts = returned_sums::take(database, audience)?;
    for_each_listed(database, audience, 0..i64::MAX, |mut it| {
        if let LostChange {
            before: Some(before),
            after: Some(_),
            ..
        } = &mut it.change
            && let Some(raised) = changes.add_amounts(&amounts, before, now)?
        {
            let sql = "UPDATE circlestore__held_over SET earlier_table = ?, before = ?, compared_at = ? WHERE id = ?";
            database.run(
                sql,
                (&raised.table, &raised.content, now.0.cast_signed(), it.id),
            )?;
            *before = raised;
        }
        match it.prospect(database)? {
            Prospect::Back => remove(database, it.id),
            Prospect::Open | Prospect::Overtaken | Prospect::Unfit => Ok(()),
        }
    })
}

pub(crate) fn remove(database: &Database, id: i64) -> Result<()> {
    database.run(REMOVE, [id]).map(drop)
}

/// Tells the app why a change has not been restored.
pub(crate) fn note_obstacle(database: &Database, id: i64, name: &str) -> Result<()> {
    let sql = "UPDATE circlestore__held_over SET obstacle = ? WHERE id = ?";
    database.run(sql, (name, id)).map(drop)
}

/// An audience's list, oldest first, without the conflicts.
pub(crate) fn listed(database: &Database, audience: Audience) -> Result<Vec<Listed>> {
    read_listed(database, audience, &(0..i64::MAX), i64::MAX)
}

/// Visits the deleted rows that the audience remembers from after a position, each with the write that deleted it.
pub(crate) fn for_each_deleted(
    database: &Database,
    (audience, after): (Audience, Position),
    mut visit: impl FnMut(WriteId, LooseRow) -> Result<()>,
) -> Result<()> {
    let sql = "SELECT position, table_name, content, write FROM circlestore_deletions
               WHERE audience = ? AND position > ? AND change = 'delete' AND content NOT NULL";
    let mut select = database.connection().prepare(sql)?;
    let mut rows = select.query((audience.to_string(), after.0.cast_signed()))?;
    while let Some(row) = rows.next()? {
        visit(super::parsed(row, 3)?, loose_row(audience, row)?)?;
    }
    Ok(())
}

fn for_each_listed(
    database: &Database,
    audience: Audience,
    mut ids: Range<i64>,
    mut visit: impl FnMut(Listed) -> Result<()>,
) -> Result<()> {
    loop {
        let page = read_listed(database, audience, &ids, PAGE)?;
        let Some(last) = page.last() else {
            return Ok(());
        };
        ids.start = last.id + 1;
        page.into_iter().try_for_each(&mut visit)?;
    }
}

fn read_listed(
    database: &Database,
    audience: Audience,
    ids: &Range<i64>,
    most: i64,
) -> Result<Vec<Listed>> {
    let sql = "SELECT position, table_name, content, id, change IS 'delete', before, compared_at,
                 coalesce(earlier_table, table_name), needs NOT NULL, identity, earlier_identity
               FROM circlestore__held_over
               WHERE audience = ? AND id >= ? AND id < ? AND is_voided AND error IS NULL ORDER BY id LIMIT ?";
    database.select(
        sql,
        (audience.to_string(), ids.start, ids.end, most),
        |row| {
            let listed = loose_row(audience, row)?;
            let compared_at =
                (row.get::<_, Option<i64>>(6)?).map(|it| Position(it.cast_unsigned()));
            let before = row.get::<_, Option<String>>(5)?.zip(compared_at);
            let table = row.get(7)?;
            let before = before.map(|(content, position)| LooseRow {
                audience,
                position,
                table,
                content,
            });
            let (before, after) = match row.get(4)? {
                true => (Some(listed), None),
                false => (before, Some(listed)),
            };
            Ok(Listed {
                id: row.get(3)?,
                change: LostChange {
                    before,
                    after,
                    identity: row.get(9)?,
                    earlier_identity: row.get(10)?,
                },
                compared_at,
                needs_migrations: row.get(8)?,
            })
        },
    )
}

/// From a result that begins with a position, a table and a content.
pub(super) fn loose_row(audience: Audience, row: &rusqlite::Row<'_>) -> rusqlite::Result<LooseRow> {
    Ok(LooseRow {
        audience,
        position: Position(row.get::<_, i64>(0)?.cast_unsigned()),
        table: row.get(1)?,
        content: row.get(2)?,
    })
}
