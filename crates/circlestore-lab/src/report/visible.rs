//! How long each write took to reach each device that may read it.
//!
//! Every such pair of a write and a reader is counted, so that a figure can say what share of them
//! it covers. A write that a reader got from a checkpoint arrived when that was loaded. A spanning
//! write counts once on each reader, by its store part.

use std::collections::{BTreeMap, HashMap};

use rayon::prelude::*;

use super::waits::{Author, Series, Standing, standing_of_reader};
use crate::{
    check::{Access, Log, missed_in_circles},
    data::Class,
    history::{Block, Device, History, Micros, Outcome, Position, Scope, Sent},
    latency::Latency,
};

/// The waits, sorted by everything that a figure may choose them by.
#[derive(Default)]
pub struct Visible {
    waits: BTreeMap<Kind, Latency>,
    /// The number of pairs, timed or not, by class and by whether the reader is full.
    pairs: BTreeMap<(Class, bool), u64>,
    /// For the readers behind each class of link, the waits from when each write was saved.
    since_saved: BTreeMap<u8, Latency>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    second: u64,
    pub class: Class,
    pub on_full: bool,
    /// The reader's class of link, or the author's if the reader has none.
    pub link: Option<u8>,
    pub standing: Standing,
}

impl Visible {
    pub fn new(history: &History, log: &Log, access: &Access) -> Self {
        let writes = Writes::new(history, log);
        // There can be hundreds of millions of pairs, so each core takes some.
        let share = |items: usize| items / (4 * rayon::current_num_threads()) + 1;
        let of_blocks = history
            .blocks
            .par_chunks(share(history.blocks.len()))
            .map(|blocks| {
                let mut visible = Self::default();
                blocks
                    .iter()
                    .for_each(|block| visible.add_block(block, &writes));
                visible
            });
        let of_devices = history
            .devices
            .par_chunks(share(history.devices.len()))
            .map(|devices| {
                let mut visible = Self::default();
                for device in devices {
                    visible.add_reader(&Reader::new(device, history, log, access), &writes);
                }
                visible
            });
        of_blocks
            .chain(of_devices)
            .reduce(Self::default, Self::joined)
    }

    pub fn series(&self, is_wanted: impl Fn(&Kind) -> bool) -> Series {
        let mut series = Series::default();
        for (kind, latency) in self.waits.iter().filter(|(kind, _)| is_wanted(kind)) {
            series.absorb(kind.second, latency);
        }
        series
    }

    pub fn pairs(&self, class: Class, on_full: bool) -> u64 {
        self.pairs
            .get(&(class, on_full))
            .copied()
            .unwrap_or_default()
    }

    pub fn furthest_behind(&self, link: Option<u8>) -> Option<&Latency> {
        self.since_saved.get(&link?)
    }

    fn joined(mut self, other: Self) -> Self {
        for (link, latency) in &other.since_saved {
            self.behind(*link).absorb(latency);
        }
        other
            .waits
            .iter()
            .for_each(|(kind, latency)| self.of(*kind).absorb(latency));
        for (key, count) in other.pairs {
            *self.pairs.entry(key).or_default() += count;
        }
        self
    }

    fn of(&mut self, kind: Kind) -> &mut Latency {
        self.waits.entry(kind).or_insert_with(Latency::coarse)
    }

    fn behind(&mut self, link: u8) -> &mut Latency {
        self.since_saved.entry(link).or_insert_with(Latency::coarse)
    }

    /// The store's writes on light devices that were current. Their pairs are counted with each
    /// reader.
    fn add_block(&mut self, block: &Block, writes: &Writes) {
        let awaited = block
            .positions
            .iter()
            .filter_map(|position| writes.at(*position));
        for write in awaited.filter(|write| write.standing > Standing::Closed) {
            for arrivals in block.arrivals.chunk_by(|a, b| a.link == b.link) {
                let latency = self.of(write.kind(false, arrivals[0].link));
                for arrival in arrivals {
                    let wait = arrival.at.saturating_sub(write.left);
                    latency.record_micros(wait, arrival.devices.into());
                }
                if let Some(link) = arrivals[0].link {
                    for arrival in arrivals {
                        let wait = arrival.at.saturating_sub(write.saved);
                        self.behind(link)
                            .record_micros(wait, arrival.devices.into());
                    }
                }
            }
        }
    }

    fn add_reader(&mut self, reader: &Reader, writes: &Writes) {
        let Reader { device, log, .. } = reader;
        let is_full = device.database.is_some();
        for (scope, periods) in reader.access.audiences(device.user) {
            if scope == Scope::STORE && !is_full {
                self.add_store_on_light(reader, writes);
                continue;
            }
            let owed = periods.iter().flat_map(|period| {
                log.changes(
                    scope,
                    period.start.max(device.started),
                    period.end.min(reader.end),
                )
            });
            for (position, write) in owed.filter_map(|it| Some((*it, writes.at(*it)?))) {
                let arrival = reader.arrival(scope, position, write.due);
                // What is missing from a circle is the checker's to say, below.
                let counts = arrival.is_some() || scope == Scope::STORE;
                if counts && write.timed_in == scope && write.author != device.number {
                    *self.pairs.entry((write.class, is_full)).or_default() += 1;
                    self.record(device, write, arrival);
                }
            }
        }
        let missed = missed_in_circles(device, reader.history, log, reader.access);
        let missed = missed
            .iter()
            .filter_map(|(_, position)| writes.at(*position));
        let never_logged = device.sent.iter().filter(|sent| {
            !matches!(sent.ended, Some((_, Outcome::Rejected(_))))
                && log.position_of(device, sent).is_none()
        });
        let author = Author::new(device);
        let never_logged: Vec<_> = never_logged
            .filter_map(|sent| FleetWrite::new(reader.history, &author, sent))
            .collect();
        for write in missed.chain(&never_logged) {
            *self.pairs.entry((write.class, is_full)).or_default() += 1;
            self.record(device, write, None);
        }
    }

    /// All that is not in the history's blocks: what it was sent while it caught up, and what it
    /// never got.
    fn add_store_on_light(&mut self, reader: &Reader, writes: &Writes) {
        let (device, end) = (reader.device, reader.end);
        for class in [Class::Store, Class::Spanning] {
            *self.pairs.entry((class, false)).or_default() +=
                writes.count(class, device.started, end);
        }
        let between = |after, through: Position| {
            let positions = reader.log.changes(Scope::STORE, after, through.min(end));
            positions.iter().filter_map(|position| writes.at(*position))
        };
        // Most devices of a run may be in pockets, and it would take long to find that out for
        // each of their writes.
        if device.share_of_time_open(reader.history) > 0.0 {
            for advance in &device.advances {
                for write in between(advance.after, advance.through) {
                    self.record(device, write, Some((advance.at, Standing::Current)));
                }
            }
        }
        between(device.reached, end).for_each(|write| self.record(device, write, None));
    }

    /// An arrival has its time, and the highest standing that it can have.
    fn record(&mut self, reader: &Device, write: &FleetWrite, arrival: Option<(Micros, Standing)>) {
        let mut kind = write.kind(reader.database.is_some(), reader.link);
        kind.standing = arrival.map_or(Standing::Current, |(at, highest)| {
            standing_of_reader(reader, write.due, at)
                .min(write.standing)
                .min(highest)
        });
        if kind.standing > Standing::Closed {
            let wait = arrival.map(|(at, _)| at.saturating_sub(reader.one_way + write.left));
            self.of(kind).record_wait(wait, 1);
            if let Some(link) = reader.link {
                let wait = arrival.map(|(at, _)| at.saturating_sub(reader.one_way + write.saved));
                self.behind(link).record_wait(wait, 1);
            }
        }
    }
}

/// One of the fleet's writes.
struct FleetWrite {
    class: Class,
    /// The audience whose part stands for the whole.
    timed_in: Scope,
    author: u32,
    link: Option<u8>,
    standing: Standing,
    second: u64,
    due: Micros,
    /// When it would have reached a relay, had nothing but its link held it up.
    left: Micros,
    /// When a relay sent its receipt.
    saved: Micros,
}

impl FleetWrite {
    fn new(history: &History, author: &Author, sent: &Sent) -> Option<Self> {
        Some(Self {
            class: sent.class?,
            timed_in: *sent.scopes.iter().max()?,
            author: author.device.number,
            link: author.device.link,
            standing: author.standing(sent.due, sent.saved.unwrap_or(sent.due)),
            second: history.second(sent.due),
            due: sent.due,
            left: sent.due + author.device.one_way,
            saved: sent
                .saved
                .map_or(sent.due, |at| at.saturating_sub(author.device.one_way)),
        })
    }

    fn kind(&self, on_full: bool, readers_link: Option<u8>) -> Kind {
        Kind {
            second: self.second,
            class: self.class,
            on_full,
            link: readers_link.or(self.link),
            standing: self.standing,
        }
    }
}

/// The fleet's writes that are in the log.
struct Writes {
    by_position: HashMap<Position, FleetWrite>,
    positions: BTreeMap<Class, Vec<Position>>,
}

impl Writes {
    fn new(history: &History, log: &Log) -> Self {
        let (mut by_position, mut positions) = (HashMap::new(), BTreeMap::<_, Vec<_>>::new());
        for device in &history.devices {
            let author = Author::new(device);
            for sent in &device.sent {
                if let Some(position) = log.position_of(device, sent)
                    && let Some(write) = FleetWrite::new(history, &author, sent)
                {
                    positions.entry(write.class).or_default().push(position);
                    by_position.insert(position, write);
                }
            }
        }
        positions
            .values_mut()
            .for_each(|positions| positions.sort_unstable());
        Self {
            by_position,
            positions,
        }
    }

    fn at(&self, position: Position) -> Option<&FleetWrite> {
        self.by_position.get(&position)
    }

    fn count(&self, class: Class, after: Position, through: Position) -> u64 {
        let positions = self.positions.get(&class).map_or(&[][..], Vec::as_slice);
        let up_to = |limit| positions.partition_point(|position| *position <= limit);
        up_to(through).saturating_sub(up_to(after)) as u64
    }
}

/// A device, as the reader of writes.
struct Reader<'a> {
    device: &'a Device,
    history: &'a History,
    log: &'a Log<'a>,
    access: &'a Access,
    /// How far it had to read.
    end: Position,
    /// When each part first came, and whether that was as history.
    deliveries: HashMap<(Scope, Position), (Micros, bool)>,
}

impl<'a> Reader<'a> {
    fn new(device: &'a Device, history: &'a History, log: &'a Log, access: &'a Access) -> Self {
        let mut end = access.limit(device.user, history.end);
        if access.is_revoked(device.user) {
            // One that returns after its revocation is given only what decides its own writes.
            end = end.min(device.reached.max(log.last_write_of(device, None)));
        }
        let latest_first = device.deliveries.iter().rev();
        let deliveries = latest_first.map(|it| ((it.scope, it.position), (it.at, it.replayed)));
        Self {
            device,
            history,
            log,
            access,
            end,
            deliveries: deliveries.collect(),
        }
    }

    /// When a part arrived, and the highest standing that its wait can have: a circle that is being
    /// loaded is not current.
    fn arrival(&self, scope: Scope, position: Position, due: Micros) -> Option<(Micros, Standing)> {
        let device = self.device;
        let reloads = device
            .reloads
            .iter()
            .filter(|it| it.circle == scope && due <= it.ready);
        let reload = reloads.min_by_key(|it| it.ready);
        match self.deliveries.get(&(scope, position)).copied() {
            Some((at, false)) => Some((at, Standing::Current)),
            Some((at, true)) => match reload.filter(|it| it.began <= at) {
                Some(reload) => Some((reload.ready.max(at), Standing::Open)),
                None if device.database.is_some() => Some((at, Standing::Open)),
                None => Some((at, Standing::Current)),
            },
            None if device.was_hidden(scope, position) => Some((reload?.ready, Standing::Open)),
            None if device.has_loaded_past(position) => {
                let mut advances = device.advances.iter();
                let store_load =
                    advances.find(|it| it.after < position && position <= it.through)?;
                Some((store_load.at, Standing::Current))
            }
            None => None,
        }
    }
}
