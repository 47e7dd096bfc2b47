//! The store's deletes that a device's [former rows](crate::FormerState) have had already.
//!
//! A circle's former rows must follow every other delete, and none of these a second time: they may since
//! have been given a new parent with the same key.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Position, WriteId};
use serde::{Deserialize, Serialize};

use super::{
    conflicts::Origin,
    lost_deletes::LostDeletes,
    reference_history::{HistoryPage, PageChain, ReferenceHistory},
    tables::Tables,
};
use crate::{
    Result,
    key::Key,
    schema::{LATEST, ReferenceId},
};

/// A reference, and the parent's key that it names.
pub(crate) type Link = (ReferenceId, Key);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FormerDeaths {
    /// The link for what had been pruned from the reference history.
    pruned: (Position, [u8; 32]),
    /// Where the restored log ended when the device left its own.
    head: Position,
    /// Each delete's position in the log that was left, and the values that died by it.
    by_write: BTreeMap<WriteId, (Position, BTreeSet<Key>)>,
}

impl FormerDeaths {
    /// Adds the deaths in the reference history, just before the device leaves it for a log that ends at `head`.
    pub(crate) fn extend(&mut self, tables: Tables<'_>, head: Position) -> Result<()> {
        for (origin, links) in deaths_in(tables, Position::START, LATEST)? {
            let keys = links.into_iter().map(|it| it.1).collect();
            self.by_write.insert(origin.write, (origin.position, keys));
        }
        let PageChain { position, hash } = ReferenceHistory(tables.connection()).start()?;
        (self.pruned, self.head) = ((position, hash), head);
        Ok(())
    }

    /// Whether this write's deletes are listed.
    pub(super) fn has(&self, write: WriteId) -> bool {
        self.by_write.contains_key(&write)
    }

    /// Tells the deaths in the present log from those that are listed here.
    pub(crate) fn in_present_log(&self, tables: Tables<'_>) -> Result<NewDeaths<'_>> {
        let history = ReferenceHistory(tables.connection());
        let (mut returned, mut first_returned) = (BTreeSet::new(), None);
        let (mut restated_at, ending) = (None, LostDeletes::ending());
        history.scan(Position::START, LATEST, |(position, _), page| {
            if let HistoryPage::Told(telling) = &page {
                restated_at = (*telling == ending).then_some(position);
            }
            if let HistoryPage::Died { write, .. } = page
                && self.by_write.contains_key(&write)
            {
                returned.insert(write);
                first_returned.get_or_insert(position);
            }
        })?;
        let (position, hash) = self.pruned;
        let is_complete = position == Position::START
            || history.link_at(position)? == PageChain { position, hash };
        // Deletes come back in their first order, so the pruned ones come before any that is listed.
        let pruned_through = match is_complete {
            true => position,
            false => first_returned.unwrap_or(self.head),
        };
        let start = history.start()?.position;
        let unreturned = (self.by_write.iter())
            .filter(|(write, (at, _))| *at > start && !returned.contains(write))
            .flat_map(|(write, (_, keys))| keys.iter().map(move |key| (key, *write)));
        Ok(NewDeaths {
            former: self,
            pruned_through,
            restated_at,
            unreturned: unreturned.collect(),
        })
    }
}

pub(crate) struct NewDeaths<'a> {
    former: &'a FormerDeaths,
    pruned_through: Position,
    /// Where restated rows have come to stand for the deletes that the log lacks.
    restated_at: Option<Position>,
    /// The values whose former deletes the log lacks, each with that write.
    pub(crate) unreturned: BTreeMap<&'a Key, WriteId>,
}

impl NewDeaths<'_> {
    /// Another write can stand for a delete that the log lacks, as when an admin restates the store's rows.
    /// Once she has, a delete of the same key is that of a later row.
    pub(crate) fn is_new(&self, origin: Origin, key: &Key) -> bool {
        origin.position > self.pruned_through
            && !self.former.by_write.contains_key(&origin.write)
            && (!self.unreturned.contains_key(key)
                || self.restated_at.is_some_and(|it| it < origin.position))
    }
}

/// The writes after `after` and up to `through` by which values died, each with the links that it broke.
pub(crate) fn deaths_in(
    tables: Tables<'_>,
    after: Position,
    through: Position,
) -> Result<Vec<(Origin, Vec<Link>)>> {
    let mut deaths = Vec::<(Origin, Vec<Link>)>::new();
    ReferenceHistory(tables.connection()).scan(after, through, |(position, _), page| {
        let HistoryPage::Died {
            write,
            author,
            gone,
        } = page
        else {
            return;
        };
        let links = gone.iter().map(|it| {
            let reference = tables.catalog().reference(it.reference);
            (it.reference, Key::referenced(reference, &it.values))
        });
        match deaths.last_mut().filter(|it| it.0.position == position) {
            Some(last) => last.1.extend(links),
            None => {
                let origin = Origin {
                    position,
                    write,
                    author,
                };
                deaths.push((origin, links.collect()));
            }
        }
    })?;
    Ok(deaths)
}
