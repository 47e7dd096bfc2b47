//! The queued items that a change to a roster has overtaken, and that must never be sent.
//!
//! The roster does not say afterwards that consent was once required, or who stood a user down. So a device
//! notes it as it reads the change. Every copy of the device that holds the item reads that change too.

use std::collections::BTreeSet;

use circlestore_protocol::{Position, WriteId};

use super::{Database, Item, Sql, Task};
use crate::Result;

/// Their numbers in the outbox.
const OVERTAKEN: &str = "overtaken items";

fn read(database: &Database) -> Result<BTreeSet<i64>> {
    Ok(database.get(OVERTAKEN)?.unwrap_or_default())
}

pub(crate) fn has(database: &Database, item: &Item) -> Result<bool> {
    Ok(read(database)?.contains(&item.seq))
}

/// Notes the unsaved items that were made before `position`, and that the change there `overtakes`.
/// If that change was queued here, as `id`, those behind it were made in the knowledge of it.
pub(crate) fn note(
    database: &Database,
    place: (Position, Option<WriteId>),
    overtakes: impl Fn(&Task) -> bool,
) -> Result<()> {
    note_items(database, place, |item| overtakes(&item.task))
}

pub(crate) fn note_items(
    database: &Database,
    place: (Position, Option<WriteId>),
    overtakes: impl Fn(&Item) -> bool,
) -> Result<()> {
    keep(
        database,
        unaware(database, place).filter(|it| overtakes(it)),
    )
}

/// The unsaved items that were made without knowing of the change at `position`.
pub(super) fn unaware(
    database: &Database,
    (position, id): (Position, Option<WriteId>),
) -> impl Iterator<Item = &Item> {
    let items = database.outbox().items().iter();
    let earlier = items.take_while(move |it| Some(it.id) != id);
    earlier.filter(move |it| it.saved.is_none() && it.rights_needed_after() < position)
}

fn keep<'a>(database: &Database, items: impl Iterator<Item = &'a Item>) -> Result<()> {
    let mut noted = BTreeSet::from_iter(items.map(|it| it.seq));
    if noted.is_empty() {
        return Ok(());
    }
    let is_queued = |seq: &i64| database.outbox().item_at(*seq).is_some();
    noted.extend(read(database)?.into_iter().filter(is_queued));
    database.put(OVERTAKEN, &noted)
}
