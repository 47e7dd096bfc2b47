//! The store's deletes that restated rows stand for.
//!
//! Restated rows show only how the lost part of the log had ended. A parent that was deleted there, and whose key
//! another row then got, looks as if it had been updated. So the restarting device first tells of those deletes, and
//! a member who had not read them takes her [former circles](crate::FormerCircle) through them.
//!
//! None of this is state.

use std::collections::BTreeSet;

use circlestore_protocol::{Position, WriteId};
use serde::{Deserialize, Serialize};

use super::{
    conflicts::Origin,
    deleted_parents::DeletedParents,
    former_circle::{self, FormerCircle, Shelf},
    former_deaths::{Link, deaths_in},
    former_state::{DAMAGED, FormerState},
    reference_history::{HistoryPage, ReferenceHistory},
    tables::Tables,
};
use crate::{ReadThrough, Result, key::Key, schema::LATEST, value::pack};

/// The name that the pages are filed under. They outlast the store's former rows, for a second restore.
const NAME: &str = "deletes";

/// A page of the reference history of a log that has been lost.
#[derive(Serialize, Deserialize)]
pub struct LostPage {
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
    pub(super) at: ReadThrough,
    /// Its position is the one at which it is told of.
    pub(super) origin: Origin,
    pub(super) links: Vec<Link>,
    pub(super) remains: DeletedParents,
}

/// What the restarting device keeps and tells of them, and what the others make of that.
pub struct LostDeletes<'a> {
    tables: Tables<'a>,
}

impl<'a> LostDeletes<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Copies the deletes of a log that has had so many restarts, just before the device leaves it.
    pub fn keep(&self, restarts: u32) -> Result<()> {
        let mut outcome =
            former_circle::put(self.tables, (NAME, Shelf::Told, &[]), &Vec::<u8>::new());
        let history = ReferenceHistory(self.tables.connection());
        history.scan(Position::START, LATEST, |(position, ordinal), page| {
            if outcome.is_ok() && !matches!(page, HistoryPage::Born(_)) {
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

    /// The next pages that the present log lacks and has not been told of, in at most about so many bytes.
    pub fn untold(&self, most_bytes: usize) -> Result<Vec<LostPage>> {
        let told: Option<Vec<u8>> = former_circle::get(self.tables, (NAME, Shelf::Told, &[]))?;
        let logged = deaths_in(self.tables, Position::START, LATEST)?;
        let logged: BTreeSet<WriteId> = logged.into_iter().map(|it| it.0.write).collect();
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
        Ok(pages)
    }

    /// Follows this device's own telling of these pages.
    pub fn note_told(&self, pages: &[LostPage]) -> Result<()> {
        let put =
            |it: &LostPage| former_circle::put(self.tables, (NAME, Shelf::Told, &[]), &it.key());
        pages.last().map_or(Ok(()), put)
    }

    /// Takes the former circles through the deletes that a write at `now` tells of, unless they have had them.
    pub fn follow(&self, pages: &[LostPage], now: Position) -> Result<()> {
        let circles = self.circles()?;
        if circles.is_empty() {
            return Ok(());
        }
        let mut had = FormerCircle::deaths(self.tables)?;
        let mut deletes = Vec::new();
        for pages in pages.chunk_by(|a, b| a.at == b.at) {
            let Some(mut delete) = self.read(pages, now) else {
                continue;
            };
            had.add_unless_had(delete.origin.write, delete.at.position, &mut delete.links);
            deletes.extend((!delete.links.is_empty()).then_some(delete));
        }
        (circles.iter()).try_for_each(|it| it.follow_lost(&deletes, now))?;
        FormerCircle::set_deaths(self.tables, &had)
    }

    /// Follows the write at `now` that ends a restating of the store.
    pub fn note_restated(&self, now: Position) -> Result<()> {
        if self.circles()?.is_empty() {
            return Ok(());
        }
        let mut had = FormerCircle::deaths(self.tables)?;
        had.restated_at = Some(now);
        FormerCircle::set_deaths(self.tables, &had)
    }

    fn circles(&self) -> Result<Vec<FormerCircle<'a>>> {
        let audiences = FormerState::new(self.tables).audiences()?.into_iter();
        let circles = audiences.filter(|it| it.circle().is_some());
        Ok(Vec::from_iter(
            circles.map(|it| FormerCircle::new(self.tables, it)),
        ))
    }

    /// The pages of one position, as far as they fit the schema.
    fn read(&self, pages: &[LostPage], now: Position) -> Option<LostDelete> {
        let catalog = self.tables.catalog();
        let (mut origin, mut links, mut remains) = (None, Vec::new(), DeletedParents::default());
        for page in pages
            .iter()
            .filter_map(|it| HistoryPage::checked(catalog, &it.page))
        {
            match page {
                HistoryPage::Died {
                    write,
                    author,
                    gone,
                } => {
                    origin = Some(Origin {
                        position: now,
                        write,
                        author,
                    });
                    links.extend(gone.into_iter().map(|it| {
                        let key = Key::referenced(catalog.reference(it.reference), &it.values);
                        (it.reference, key)
                    }));
                }
                HistoryPage::Remains(table, row) => remains.add(self.tables, table, row),
                HistoryPage::Born(_) => {}
            }
        }
        Some(LostDelete {
            at: pages.first()?.at,
            origin: origin?,
            links,
            remains,
        })
    }
}
