//! When the store values that circles may reference were born and died. With that, and with which
//! parts lost, a circle can be replayed without rewinding the store.
//!
//! The reference history is only appended to, and pruned from its start. Its pages form a hash
//! chain whose head is in the store's digest, so devices that have pruned different amounts still
//! agree, and a loader can check any tail.

use circlestore_protocol::{Audience, Position, UserId, WriteId};
use rusqlite::{Connection, OptionalExtension, Params, types::ValueRef};
use serde::{Deserialize, Serialize};

use super::{
    born::Names,
    catalog::{Catalog, can_cross},
    conflicts::Origin,
    legacy::holders::Holder,
    lost::Losses,
    position_at, sql,
    tables::Tables,
};
use crate::{
    Error, Result, Value,
    key::{Key, ShortHash},
    schema::{ReferenceId, TableId},
    value::{Row, pack},
};

/// Few enough for a page to stay inside one of SQLite's. Pages are hashed, so every device uses
/// this number.
pub(crate) const EVENTS_IN_A_PAGE: usize = 32;

/// A value that no row has any more, as one reference to it sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gone {
    pub(crate) reference: ReferenceId,
    pub(crate) values: Vec<Value>,
}

/// Some of what one write did.
#[derive(Serialize, Deserialize)]
pub(crate) enum HistoryPage {
    Born(Vec<Key>),
    Died {
        write: WriteId,
        author: UserId,
        gone: Vec<Gone>,
    },
    /// Before format 9: a deleted row that something could reference.
    Remains(TableId, Row),
    /// What an admin has told of a lost log's deletes. No verdict depends on it. It is here so
    /// that a checkpoint takes no member past it.
    Told(Vec<u8>),
    /// In format 8, the holders that these values had before the write.
    Succeeded(Vec<(ShortHash, Holder)>),
    /// The keys whose [`Names`] the write changes, each with what was [on record](super::born) before.
    Reborn(Vec<(ShortHash, Option<Names>)>),
    /// The write is an undo that has brought back some of a delete's rows. Circles [follow it](crate::fold).
    Undone {
        by: (WriteId, UserId),
        delete: (Position, WriteId, UserId),
    },
    /// The write has [retired](crate::archive) the rows that have died, at this instant. It is the write's last page.
    Retired(i64),
}

impl HistoryPage {
    /// Parses a page from a peer. `None` unless this schema's fold could have written it.
    pub(crate) fn checked(catalog: &Catalog, body: &[u8]) -> Option<Self> {
        let crosses = |Gone {
                           reference: id,
                           values,
                       }: &Gone| {
            let reference = catalog
                .schema()
                .table(id.child)
                .and_then(|table| table.references.get(id.index));
            reference.is_some_and(|it| it.columns.len() == values.len())
                && can_cross(catalog.schema(), *id)
        };
        circlestore_protocol::codec::decode_canonical(body)
            .ok()
            .filter(|page| match page {
                Self::Born(keys) => keys.len() <= EVENTS_IN_A_PAGE,
                Self::Died { gone, .. } => {
                    gone.len() <= EVENTS_IN_A_PAGE && gone.iter().all(crosses)
                }
                Self::Reborn(keys) => keys.len() <= EVENTS_IN_A_PAGE,
                Self::Remains(table, _) => catalog.schema().table(*table).is_some(),
                Self::Succeeded(former) => former.len() <= EVENTS_IN_A_PAGE,
                Self::Told(_) | Self::Undone { .. } | Self::Retired(_) => true,
            })
    }

    pub(crate) fn is_deaths(&self) -> bool {
        matches!(self, Self::Died { .. })
    }

    /// The values that were born, or died.
    pub(crate) fn into_keys(self, catalog: &Catalog) -> Vec<Key> {
        let key = |gone: &Gone| Key::referenced(catalog.reference(gone.reference), &gone.values);
        match self {
            Self::Born(keys) => keys,
            Self::Died { gone, .. } => gone.iter().map(key).collect(),
            Self::Remains(..)
            | Self::Told(_)
            | Self::Undone { .. }
            | Self::Retired(_)
            | Self::Succeeded(_)
            | Self::Reborn(_) => Vec::new(),
        }
    }
}

/// Stands for every page up to the last one at `position`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub(crate) struct PageChain {
    pub(crate) position: Position,
    pub(crate) hash: [u8; 32],
}

impl PageChain {
    fn followed_by(self, place: (Position, i64), body: &[u8]) -> Self {
        let chained = pack(Vec::with_capacity(64), &(self, place));
        let mut hasher = blake3::Hasher::new();
        Self {
            position: place.0,
            hash: *hasher.update(&chained).update(body).finalize().as_bytes(),
        }
    }
}

pub(crate) struct ReferenceHistory<'a>(pub(crate) &'a Connection);

impl ReferenceHistory<'_> {
    pub(crate) fn record(
        &self,
        origin: Origin,
        born: &[Key],
        gone: &[Gone],
        remains: impl Iterator<Item = (TableId, Row)>,
    ) -> Result<()> {
        if born.is_empty() && gone.is_empty() {
            return Ok(());
        }
        let Origin {
            position,
            write,
            author,
        } = origin;
        let births = born
            .chunks(EVENTS_IN_A_PAGE)
            .map(|keys| HistoryPage::Born(keys.to_vec()));
        let deaths = gone.chunks(EVENTS_IN_A_PAGE).map(|gone| HistoryPage::Died {
            write,
            author,
            gone: gone.to_vec(),
        });
        let remains = remains
            .filter(|_| !gone.is_empty())
            .map(|(table, row)| HistoryPage::Remains(table, row));
        self.append_all(position, births.chain(deaths).chain(remains))
    }

    /// Adds pages to those that the write at `position` has.
    pub(crate) fn append_all(
        &self,
        position: Position,
        pages: impl Iterator<Item = HistoryPage>,
    ) -> Result<()> {
        let mut head = self.head()?;
        // A migration records its deletes and its drops one after the other.
        let next = "SELECT coalesce(max(ordinal) + 1, 0) FROM circlestore__reference_history WHERE position = +?";
        let first: i64 = match head.position == position {
            true => (self.0.prepare_cached(next)?).query_one([sql(position)], |row| row.get(0))?,
            false => 0,
        };
        for (ordinal, page) in (first..).zip(pages) {
            head = self.append(head, (position, ordinal), &pack(Vec::new(), &page))?;
        }
        Ok(())
    }

    /// Records what the write at `position` tells of lost deletes. Such a write has no other pages.
    pub(crate) fn record_told(&self, position: Position, told: &[u8]) -> Result<()> {
        let page = pack(Vec::new(), &HistoryPage::Told(told.to_vec()));
        self.append(self.head()?, (position, 0), &page).map(drop)
    }

    /// Returns the new head.
    pub(crate) fn append(
        &self,
        head: PageChain,
        place: (Position, i64),
        body: &[u8],
    ) -> Result<PageChain> {
        let link = head.followed_by(place, body);
        let mut insert = self
            .0
            .prepare_cached("INSERT INTO circlestore__reference_history VALUES (?, ?, ?, ?)")?;
        insert.execute((sql(place.0), place.1, link.hash, body))?;
        Ok(link)
    }

    /// Whether each page has the hash that follows from it and the one before. The head then stands for them all.
    pub(crate) fn is_chained(&self) -> Result<bool> {
        let mut select = self.0.prepare(
            "SELECT position, ordinal, hash, body FROM circlestore__reference_history ORDER BY position, ordinal",
        )?;
        let (mut pages, mut link) = (select.query([])?, self.start()?);
        while let Some(page) = pages.next()? {
            use ValueRef::{Blob, Integer};
            let (Integer(position), Integer(ordinal), Blob(hash), Blob(body)) = (
                page.get_ref(0)?,
                page.get_ref(1)?,
                page.get_ref(2)?,
                page.get_ref(3)?,
            ) else {
                return Ok(false);
            };
            link = link.followed_by((Position(position.cast_unsigned()), ordinal), body);
            if link.hash != hash {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn head(&self) -> Result<PageChain> {
        self.link_at(crate::schema::LATEST)
    }

    /// The link for everything up to `position`, or for what has been pruned if that is more.
    pub(crate) fn link_at(&self, position: Position) -> Result<PageChain> {
        let last_page = "SELECT position, hash FROM circlestore__reference_history WHERE position <= ? \
                         ORDER BY position DESC, ordinal DESC LIMIT 1";
        self.link(last_page, [sql(position)])?
            .map_or_else(|| self.start(), Ok)
    }

    /// The link for what has been pruned.
    pub(crate) fn start(&self) -> Result<PageChain> {
        Ok(self
            .link(
                "SELECT position, hash FROM circlestore__reference_history_start",
                [],
            )?
            .unwrap_or_default())
    }

    /// Drops the pages that the link stands for.
    pub(crate) fn start_at(&self, link: PageChain) -> Result<()> {
        let save = "REPLACE INTO circlestore__reference_history_start (rowid, position, hash) VALUES (1, ?, ?)";
        self.0.execute(save, (sql(link.position), link.hash))?;
        self.0.execute(
            "DELETE FROM circlestore__reference_history WHERE position <= ?",
            [sql(link.position)],
        )?;
        Ok(())
    }

    /// Visits the pages after `after` and up to `through`, in order, each with its position and ordinal.
    pub(crate) fn scan(
        &self,
        after: Position,
        through: Position,
        mut visit: impl FnMut((Position, u32), HistoryPage),
    ) -> Result<()> {
        let mut select = self.0.prepare_cached(
            "SELECT position, body, ordinal FROM circlestore__reference_history WHERE position > ? AND position <= ? \
             ORDER BY position, ordinal",
        )?;
        let mut rows = select.query((sql(after), sql(through)))?;
        while let Some(row) = rows.next()? {
            let page = row
                .get_ref(1)?
                .as_blob()
                .ok()
                .and_then(|body| postcard::from_bytes(body).ok());
            visit(
                (position_at(row, 0)?, row.get(2)?),
                page.ok_or(Error::Damaged("reference_history"))?,
            );
        }
        Ok(())
    }

    /// One page of one write.
    pub(crate) fn page(&self, (position, ordinal): (Position, u32)) -> Result<HistoryPage> {
        let select =
            "SELECT body FROM circlestore__reference_history WHERE position = ? AND ordinal = ?";
        let mut select = self.0.prepare_cached(select)?;
        let body: Vec<u8> = select.query_one((sql(position), ordinal), |row| row.get(0))?;
        postcard::from_bytes(&body).or(Err(Error::Damaged("reference_history")))
    }

    /// Visits the pages of one write.
    pub(crate) fn scan_at(
        &self,
        position: Position,
        mut visit: impl FnMut(HistoryPage),
    ) -> Result<()> {
        self.scan(
            Position(position.0.saturating_sub(1)),
            position,
            |_, page| visit(page),
        )
    }

    /// What died at `position`, and by which write.
    pub(crate) fn deaths_at(&self, position: Position) -> Result<Option<(Origin, Vec<Gone>)>> {
        let mut deaths = None;
        self.scan_at(position, |page| {
            if let HistoryPage::Died {
                write,
                author,
                gone,
            } = page
            {
                deaths
                    .get_or_insert((
                        Origin {
                            position,
                            write,
                            author,
                        },
                        Vec::new(),
                    ))
                    .1
                    .extend(gone);
            }
        })?;
        Ok(deaths)
    }

    /// The instant of the write at `position`, if it has retired rows. It must have pages.
    pub(crate) fn retired_at(&self, position: Position) -> Result<Option<i64>> {
        let last = "SELECT max(ordinal) FROM circlestore__reference_history WHERE position = +?";
        let last = (self.0.prepare_cached(last)?).query_one([sql(position)], |row| row.get(0))?;
        Ok(match self.page((position, last))? {
            HistoryPage::Retired(instant) => Some(instant),
            _ => None,
        })
    }

    /// The undo at `position`, and the delete that it undoes.
    pub(crate) fn undo_at(&self, position: Position) -> Result<Option<(Origin, Origin)>> {
        let origin = |(position, write, author)| Origin {
            position,
            write,
            author,
        };
        let mut found = None;
        self.scan_at(position, |page| {
            if let HistoryPage::Undone { by, delete } = page {
                found = Some((origin((position, by.0, by.1)), origin(delete)));
            }
        })?;
        Ok(found)
    }

    fn link(&self, select: &str, params: impl Params) -> Result<Option<PageChain>> {
        let read = |row: &rusqlite::Row<'_>| {
            Ok(PageChain {
                position: position_at(row, 0)?,
                hash: row.get(1)?,
            })
        };
        Ok(self
            .0
            .prepare_cached(select)?
            .query_row(params, read)
            .optional()?)
    }
}

/// A circle can be replayed from this position or any later one.
pub(crate) fn reference_history_start(tables: Tables<'_>) -> Result<Position> {
    Ok(ReferenceHistory(tables.connection())
        .start()?
        .position
        .max(Losses::new(tables).losses_suffice_from(Audience::Store)?))
}
