//! Finding a value in the reference history, for circles that are behind the store.
//!
//! The index is in memory, eight bytes an event, and covers only the range that such a circle has
//! asked about. It holds short hashes, so it only says where to look: every answer is read from the
//! reference history.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use circlestore_protocol::Position;

use super::{
    born::{Names, name_in_history},
    reference_history::{HistoryPage, PageChain, ReferenceHistory},
    tables::Tables,
};
use crate::{Result, key::Key};

/// A segment is sorted again when it grows, so it stops growing at this size.
const EVENTS_IN_A_SEGMENT: usize = 1 << 17;

/// The birth or the death of one value.
#[derive(Clone, Copy)]
pub(crate) struct ValueEvent {
    pub(crate) position: Position,
    pub(crate) died: bool,
}

/// An index of the reference history after `after`, up to `head`.
#[derive(Default)]
pub(crate) struct ValueLifetimes {
    after: Position,
    head: PageChain,
    /// Oldest first.
    segments: Vec<Segment>,
    /// One for each value that died, in order.
    deaths: Vec<Position>,
    /// Those of the undos that circles follow.
    undos: BTreeSet<Position>,
}

/// The events of a range of positions, sorted.
struct Segment {
    first: Position,
    last: Position,
    /// A value's hash, its event's distance from `first`, and the ordinal of its page.
    events: Vec<(u32, u32, u32)>,
}

impl ValueLifetimes {
    /// Makes the index hold every event after `after`.
    pub(crate) fn load_plan(&mut self, tables: Tables<'_>, after: Position) -> Result<()> {
        let reference_history = ReferenceHistory(tables.connection());
        let head = reference_history.head()?;
        // A rollback, or another process, may have replaced the pages that were indexed.
        if head != self.head && reference_history.link_at(self.head.position)? != self.head {
            *self = Self::default();
        }
        let mut lives = std::mem::take(self);
        if lives.head == PageChain::default() {
            (lives.after, lives.head) = (head.position, head);
        }
        if lives.head != head {
            lives.read(tables, lives.head.position, head.position)?;
        }
        let after = if after < lives.after {
            after.max(reference_history.start()?.position)
        } else {
            after
        };
        if after < lives.after {
            let (segments, deaths) = (
                std::mem::take(&mut lives.segments),
                std::mem::take(&mut lives.deaths),
            );
            lives.read(tables, after, lives.after)?;
            lives.segments.extend(segments);
            lives.deaths.extend(deaths);
        }
        *self = Self {
            after: after.min(lives.after),
            head,
            ..lives
        };
        Ok(())
    }

    /// The first thing that happened to the value after `after`.
    pub(crate) fn next_event(
        &self,
        tables: Tables<'_>,
        key: &Key,
        after: Position,
    ) -> Result<Option<ValueEvent>> {
        let mut found: Option<ValueEvent> = None;
        for (position, ordinal) in self.places(short_hash(key), after) {
            // Of a migration's several events at one position, the last counts.
            if found.is_some_and(|it| it.position < position) {
                break;
            }
            let page = ReferenceHistory(tables.connection()).page((position, ordinal))?;
            let died = page.is_deaths();
            if page.into_keys(tables.catalog()).contains(key) {
                found = Some(ValueEvent { position, died });
            }
        }
        Ok(found)
    }

    /// What was on record as the value's [`Names`] after `after`, if that has changed since.
    pub(crate) fn before_next_rebirth(
        &self,
        tables: Tables<'_>,
        key: &Key,
        after: Position,
    ) -> Result<Option<Option<Names>>> {
        let name = name_in_history(key);
        for place in self.places(short_hash(&name.0), after) {
            if let HistoryPage::Reborn(keys) = ReferenceHistory(tables.connection()).page(place)?
                && let Some((_, former)) = keys.into_iter().find(|it| it.0 == name)
            {
                return Ok(Some(former));
            }
        }
        Ok(None)
    }

    /// The pages after `after` that may tell of what has this hash, in order.
    fn places(&self, hash: u32, after: Position) -> impl Iterator<Item = (Position, u32)> {
        let first = (self.segments).partition_point(|segment| segment.last <= after);
        let places = (self.segments[first..].iter()).flat_map(move |it| it.places(hash));
        places.filter(move |&(at, _)| at > after)
    }

    /// The position of each value's death after `after`, in order.
    pub(crate) fn deaths_after(&self, after: Position) -> &[Position] {
        &self.deaths[self.deaths.partition_point(|&position| position <= after)..]
    }

    /// The first undo after `after` that circles follow.
    pub(crate) fn next_undo(&self, after: Position) -> Option<Position> {
        self.undos.range(after.next()..).next().copied()
    }

    pub(crate) fn head(&self) -> PageChain {
        self.head
    }

    fn read(&mut self, tables: Tables<'_>, after: Position, through: Position) -> Result<()> {
        let unchanged = self.segments.len().saturating_sub(1);
        ReferenceHistory(tables.connection()).scan(
            after,
            through,
            |(position, ordinal), page| {
                if let HistoryPage::Reborn(keys) = &page {
                    (keys.iter()).for_each(|it| self.push(short_hash(&it.0.0), position, ordinal));
                }
                if let HistoryPage::Undone { .. } = page {
                    self.undos.insert(position);
                }
                let died = page.is_deaths();
                for key in page.into_keys(tables.catalog()) {
                    self.push(short_hash(&key), position, ordinal);
                    self.deaths.extend(died.then_some(position));
                }
            },
        )?;
        self.segments[unchanged..]
            .iter_mut()
            .for_each(|segment| segment.events.sort());
        Ok(())
    }

    fn push(&mut self, hash: u32, position: Position, ordinal: u32) {
        let open = self
            .segments
            .last_mut()
            .filter(|segment| segment.events.len() < EVENTS_IN_A_SEGMENT);
        match open
            .and_then(|segment| Some((u32::try_from(position.0 - segment.first.0).ok()?, segment)))
        {
            Some((distance, segment)) => {
                segment.last = position;
                segment.events.push((hash, distance, ordinal));
            }
            None => self.segments.push(Segment {
                first: position,
                last: position,
                events: vec![(hash, 0, ordinal)],
            }),
        }
    }
}

impl Segment {
    fn places(&self, hash: u32) -> impl Iterator<Item = (Position, u32)> {
        let from = self.events.partition_point(|&(other, ..)| other < hash);
        let same = self.events[from..]
            .iter()
            .take_while(move |&&(other, ..)| other == hash);
        same.map(|&(_, distance, ordinal)| (Position(self.first.0 + u64::from(distance)), ordinal))
    }
}

fn short_hash(key: &impl std::hash::Hash) -> u32 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(key) as u32
}
