//! People undo deletes, often two of them the same at once.

use std::{collections::BTreeSet, rc::Rc};

use circlestore::Audience;

use super::writes::{RULES, catalog_of};
use crate::{
    catalog::{ModelRow, select},
    check::Made,
    violation::{Checked, ensure},
    world::World,
};

const KNOWN: &str = "SELECT write, position, audience, 'noted' FROM circlestore_deletions
    UNION SELECT write, position, audience, 'set aside' FROM circlestore_conflicts WHERE error = 'ParentDeleted'";

const DELETED_AFTER: &str = "SELECT audience, table_name, content FROM circlestore_deletions WHERE position > ? AND change = 'delete'";

const LISTED: &str =
    "SELECT audience, table_name, content FROM circlestore_deletions WHERE position = ?";

const ONLY_NULLED: &str =
    "SELECT audience FROM circlestore_deletions WHERE position = ? AND audience <> 'store'
    GROUP BY audience HAVING min(change = 'update')";

/// Each column that an undecided write updates, with its row.
const UNDECIDED: &str = "SELECT change.value ->> 'audience', change.value ->> 'table', change.value -> 'content', cell.key
    FROM circlestore_outbox AS item, json_each(item.content) AS change, json_each(change.value -> 'content') AS cell
    WHERE item.kind = 'write' AND item.state IN ('pending', 'saved') AND change.value ->> 'change' = 'update'";

pub fn undo(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let known = known_to(world, phone)?;
    let Some([write, ..]) = world.rng.choice(known) else {
        return Ok(());
    };
    undo_on(world, phone, &write)?;
    world
        .any_usable_phone()
        .map_or(Ok(()), |other| undo_on(world, other, &write))
}

fn known_to(world: &World, phone: usize) -> Checked<Vec<[String; 4]>> {
    catalog_of(world, phone)?.map_or(Ok(Vec::new()), |_| {
        select(world.phones[phone].device(), KNOWN, &[])
    })
}

fn undo_on(world: &mut World, phone: usize, write: &str) -> Checked {
    let known = known_to(world, phone)?;
    let known = known.iter().filter(|[it, ..]| it == write);
    let places = known.filter_map(|[_, at, audience, how]| {
        Some((
            at.parse::<u64>().ok()?,
            audience.parse::<Audience>().ok()?,
            how == "noted",
        ))
    });
    let places = BTreeSet::from_iter(places);
    let (Some(&(position, ..)), Ok(id), Some(catalog)) =
        (places.first(), write.parse(), catalog_of(world, phone)?)
    else {
        return Ok(());
    };
    let places = places.iter().filter(|(at, ..)| *at == position);
    let audiences: Vec<_> = places.clone().map(|(_, it, _)| *it).collect();
    let audiences_where = |is_noted| {
        let places = places.clone().filter(|it| it.2 == is_noted);
        Vec::from_iter(places.map(|(_, it, _)| *it))
    };
    let (noted, with_conflicts) = (audiences_where(true), audiences_where(false));
    // A restore may bring back parents too.
    let is_first = !(world.checker.resolving.iter()).any(|it| it.1 == position);
    let listed: Vec<[String; 3]> = select(
        world.phones[phone].device(),
        LISTED,
        &[position.cast_signed().into()],
    )?;
    world.checker.resolving.insert((phone, position));
    world
        .checker
        .app_restores(world.phones[phone].device(), position)?;

    let undecided: Vec<[String; 4]> = select(world.phones[phone].device(), UNDECIDED, &[])?;
    let shown_before = catalog.rows_of(world.phones[phone].device())?;
    match world.use_app(phone, |device| device.undo_delete(id, None))? {
        Some(Ok(undone)) => {
            world
                .diary
                .note(|| format!("d{phone} undoes {write}: {undone:?}"));
            world.diary.count(if undone.left == Some(0) {
                "undo"
            } else {
                "undo that leaves rows"
            });
            for id in undone.writes {
                let made = Made::Repair {
                    audiences: audiences.clone(),
                };
                world
                    .checker
                    .app_made(phone, world.phones[phone].device(), id, made)?;
            }
            let expected = world.checker.expecting()?;
            let (before, after) = (expected.at(position - 1), expected.at(position));
            if undone.left == Some(0) && Rc::ptr_eq(&before.catalog, &catalog) {
                let shown = catalog.rows_of(world.phones[phone].device())?;
                // A write that has deleted such a row since keeps it in its own record.
                let later = select(
                    world.phones[phone].device(),
                    DELETED_AFTER,
                    &[position.cast_signed().into()],
                )?;
                let is_deleted_since = |row: &ModelRow| {
                    later.iter().any(|[audience, table, content]| {
                        *audience == row.audience.to_string()
                            && *table == row.table
                            && row.has_key_of(content)
                    })
                };
                // Only its conflict keeps a row that was set aside. Once that has been restored or
                // dismissed, the delete has no more to do with the row, which may be gone for good.
                let was_resolved = |row: &ModelRow| {
                    (!with_conflicts.contains(&row.audience) || is_deleted_since(row))
                        && world.checker.was_shown_as_set_aside(position, row)
                };
                // A circle's record of a nulled reference outlasts the retention, and those of its deleted rows do not.
                let only_nulled = select::<1>(
                    world.phones[phone].device(),
                    ONLY_NULLED,
                    &[position.cast_signed().into()],
                )?;
                let has_expired = |row: &ModelRow| {
                    world.checker.is_old(position)
                        && only_nulled.contains(&[row.audience.to_string()])
                        && find(&after.rows, row).is_none()
                        && !world.checker.was_shown_as_set_aside(position, row)
                };
                // A row that an earlier undo has brought back is no longer listed, and may have gone again.
                let is_listed = |row: &ModelRow| {
                    listed.iter().any(|[audience, table, content]| {
                        *audience == row.audience.to_string()
                            && *table == row.table
                            && row.has_key_of(content)
                    })
                };
                let was_back = |row: &ModelRow| !is_first && !is_listed(row);
                let taken = before.rows.difference(&after.rows).filter(|it| {
                    noted.contains(&it.audience)
                        && !was_resolved(it)
                        && !has_expired(it)
                        && !was_back(it)
                });
                let taken = taken.map(|row| (row.clone(), find(&after.rows, row).cloned()));
                for (row, remainder) in taken.collect::<Vec<_>>() {
                    let (was, is) = (find(&shown_before, &row), find(&shown, &row));
                    let references = catalog
                        .tables
                        .iter()
                        .filter(|it| it.name == row.table)
                        .flat_map(|table| table.columns.iter().map(move |it| (table, it)));
                    // An undo leaves a reference that has been set since. The log lacks those that the device itself has set.
                    let is_set_since = |column: &str| {
                        expected.is_assigned_after(position, &row, column)
                            || undecided.iter().any(|[audience, table, content, name]| {
                                (audience, table, &**name)
                                    == (&row.audience.to_string(), &row.table, column)
                                    && row.has_key_of(content)
                            })
                    };
                    let references = references.map(|(table, it)| {
                        table.is_in_a_reference(it)
                            && !(remainder.is_some() && is_set_since(&it.name))
                    });
                    let is_back = match &remainder {
                        None => {
                            is.is_some_and(|is| was.is_some() || is_as_it_was(is, &row, references))
                        }
                        Some(remainder) => {
                            let later = position + 1..=world.checker.log.len() as u64;
                            let since =
                                Vec::from_iter(later.map(|it| find(&expected.at(it).rows, &row)));
                            is.is_none_or(|is| {
                                is_relinked(is, &row, (remainder, &since), references)
                            })
                        }
                    };
                    ensure!(
                        is_back,
                        Outcome,
                        "d{phone} undoes {write} with nothing left, and shows {is:?} for {row:?}"
                    );
                    world.diary.count(match remainder {
                        None => "undo: a row is back",
                        Some(_) => "undo: a changed row is checked",
                    });
                }
            }
        }
        Some(Err(error)) => {
            world.diary.note(|| format!("d{phone} is refused: {error}"));
            let is_named = RULES.contains(&error.name()) || error.name() == "NothingToUndo";
            ensure!(
                is_named,
                Outcome,
                "d{phone} refuses to undo {write} with {}: {error}",
                error.name()
            );
        }
        None => {}
    }
    world.go_on(phone, Ok(()))
}

fn find<'a>(rows: &'a BTreeSet<ModelRow>, like: &ModelRow) -> Option<&'a ModelRow> {
    rows.iter().find(|it| it.key() == like.key())
}

fn cells(row: &ModelRow) -> Vec<serde_json::Value> {
    serde_json::from_str(&row.values).unwrap_or_default()
}

/// Only a reference may differ, and then it is NULL, since its parent may have gone meanwhile. A row that
/// was set aside may also have been changed by the write that did that.
fn is_as_it_was(row: &ModelRow, then: &ModelRow, references: impl Iterator<Item = bool>) -> bool {
    let mut pairs = cells(row).into_iter().zip(cells(then)).zip(references);
    row.audience != Audience::Store
        || pairs.all(|((now, then), is_reference)| now == then || is_reference && now.is_null())
}

/// Whether the references that the delete alone took from the row hold something again. Where the write
/// changed other columns too, it may have nulled them on purpose. So may a later one, if the reference has not been NULL
/// in each of the row's states `since`.
fn is_relinked(
    row: &ModelRow,
    then: &ModelRow,
    (nulled, since): (&ModelRow, &[Option<&ModelRow>]),
    references: impl Iterator<Item = bool>,
) -> bool {
    let has_stayed_null = |index: usize| {
        (since.iter())
            .all(|it| it.is_some_and(|row| cells(row).get(index).is_none_or(|it| it.is_null())))
    };
    let is_missing = cells(row)
        .into_iter()
        .enumerate()
        .map(|(index, now)| now.is_null() && has_stayed_null(index));
    let cells = is_missing
        .zip(cells(then))
        .zip(cells(nulled))
        .zip(references);
    let changed: Vec<_> = cells
        .filter(|(((_, then), nulled), _)| then != nulled)
        .collect();
    let is_by_the_delete = changed
        .iter()
        .all(|((_, nulled), is_reference)| *is_reference && nulled.is_null());
    !is_by_the_delete || changed.iter().all(|(((is_missing, _), _), _)| !is_missing)
}
