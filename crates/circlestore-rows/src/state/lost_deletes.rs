//! The store's deletes that restated rows stand for.
//!
//! Restated rows show only how the lost part of the log had ended. A parent that was deleted there, and whose key
//! another row then got, looks as if it had been updated. So the restarting device first tells of those deletes, and
//! a member who had not read them takes her [former circles](crate::FormerCircle) through them.
//!
//! Each telling is a list of pages, and goes into the reference history. An empty list ends the restating.

use std::collections::BTreeSet;

use circlestore_protocol::{Position, WriteId};
use serde::{Deserialize, Serialize};

use super::{
    conflicts::Origin,
    deleted_parents::DeletedParents,
    former_circle::{self, Shelf},
    former_deaths::Link,
    former_state::DAMAGED,
    reference_history::{HistoryPage, ReferenceHistory},
    tables::Tables,
};
use crate::{ReadThrough, Result, key::Key, schema::LATEST, value::pack};

/// The name that the pages are filed under. They outlast the store's former rows, for a second restore.
const NAME: &str = "deletes";

/// A page of the reference history of a log that has been lost.
#[derive(Serialize, Deserialize)]
struct LostPage {
    at: ReadThrough,
    ordinal: u32,
    page: Vec<u8>,
}

impl LostPage {
    /// Pages are filed in this order.
    fn key(&self) -> Vec<u8> {
        let (restarts, position) = (self.at.restarts, self.at.position.0);
        let (restarts, ordinal) = (restarts.to_be_bytes(), self.ordinal.to_be_bytes());
        [&restarts[..], &position.to_be_bytes(), &ordinal].concat()
    }
}

/// One of those deletes.
pub(super) struct LostDelete {
    /// Where its last page stood in the lost log.
    pub(super) through: (ReadThrough, u32),
    /// Its position is the one at which it is told of.
    pub(super) origin: Origin,
    pub(super) links: Vec<Link>,
    pub(super) remains: DeletedParents,
}

/// What the restarting device keeps and tells of them.
pub struct LostDeletes<'a> {
    tables: Tables<'a>,
}

impl<'a> LostDeletes<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Copies the deletes of a log that has had so many restarts, just before the device leaves it.
    pub fn keep(&self, restarts: u32) -> Result<()> {
        let mut outcome = Ok(());
        let history = ReferenceHistory(self.tables.connection());
        history.scan(Position::START, LATEST, |(position, ordinal), page| {
            if outcome.is_ok()
                && matches!(page, HistoryPage::Died { .. } | HistoryPage::Remains(..))
            {
                let (at, page) = (ReadThrough { restarts, position }, pack(Vec::new(), &page));
                let lost = LostPage { at, ordinal, page };
                outcome = former_circle::put(self.tables, (NAME, Shelf::Pages, &lost.key()), &lost);
            }
        })?;
        outcome
    }

    /// Erases that copy.
    pub fn forget(&self) -> Result<()> {
        let delete = "DELETE FROM circlestore__former_rows WHERE audience = ?";
        Ok(self.tables.connection().execute(delete, [NAME]).map(drop)?)
    }

    /// The telling that ends a restating.
    pub fn ending() -> Vec<u8> {
        pack(Vec::new(), &Vec::<LostPage>::new())
    }

    /// The next telling of those that the present log lacks, in at most about so many bytes, if any are untold.
    pub fn next_telling(&self, most_bytes: usize) -> Result<Option<Vec<u8>>> {
        let (mut logged, mut told) = (BTreeSet::<WriteId>::new(), None);
        let history = ReferenceHistory(self.tables.connection());
        history.scan(Position::START, LATEST, |_, page| match page {
            HistoryPage::Died { write, .. } => drop(logged.insert(write)),
            HistoryPage::Told(it) => {
                told = pages_in(&it).last().map(LostPage::key).max(told.take())
            }
            HistoryPage::Born(_) | HistoryPage::Remains(..) => {}
        })?;
        let select = "SELECT row FROM circlestore__former_rows WHERE audience = ? AND table_id = ? AND key > ? ORDER BY key";
        let mut select = self.tables.connection().prepare(select)?;
        let mut rows = select.query((NAME, Shelf::Pages as i64, told.unwrap_or_default()))?;
        let (mut pages, mut bytes, mut is_lacking) = (Vec::new(), 0, false);
        while let Some(row) = rows.next()? {
            let row: Vec<u8> = row.get(0)?;
            let lost: LostPage = postcard::from_bytes(&row).or(Err(DAMAGED))?;
            // The deleted rows follow their write's deaths.
            if let Ok(HistoryPage::Died { write, .. }) = postcard::from_bytes(&lost.page) {
                is_lacking = !logged.contains(&write);
            }
            if is_lacking && row.len() <= most_bytes {
                bytes += row.len();
                if bytes > most_bytes {
                    break;
                }
                pages.push(lost);
            }
        }
        Ok((!pages.is_empty()).then(|| pack(Vec::new(), &pages)))
    }
}

fn pages_in(telling: &[u8]) -> Vec<LostPage> {
    postcard::from_bytes(telling).unwrap_or_default()
}

impl LostDelete {
    /// Those that the write at `position` tells of, as far as they fit the schema.
    pub(super) fn all_in(tables: Tables<'_>, position: Position, telling: &[u8]) -> Vec<Self> {
        let pages = pages_in(telling);
        let by_write = pages.chunk_by(|a, b| a.at == b.at);
        Vec::from_iter(by_write.filter_map(|it| Self::read(tables, position, it)))
    }

    fn read(tables: Tables<'_>, position: Position, pages: &[LostPage]) -> Option<Self> {
        let catalog = tables.catalog();
        let (mut origin, mut links, mut remains) = (None, Vec::new(), DeletedParents::default());
        for page in (pages.iter()).filter_map(|it| HistoryPage::checked(catalog, &it.page)) {
            match page {
                HistoryPage::Died {
                    write,
                    author,
                    gone,
                } => {
                    origin = Some(Origin {
                        position,
                        write,
                        author,
                    });
                    links.extend(gone.into_iter().map(|it| {
                        let key = Key::referenced(catalog.reference(it.reference), &it.values);
                        (it.reference, key)
                    }));
                }
                HistoryPage::Remains(table, row) => remains.add(tables, table, row),
                HistoryPage::Born(_) | HistoryPage::Told(_) => {}
            }
        }
        Some(Self {
            through: pages.last().map(|it| (it.at, it.ordinal))?,
            origin: origin?,
            links,
            remains,
        })
    }
}
