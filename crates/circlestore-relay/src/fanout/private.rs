//! The message with a page's writes to a reader's circles. The readers of a large circle share it.

use std::collections::VecDeque;

use bytes::Bytes;
use circlestore_protocol::{
    Audience, DeviceId, Period, Position, Rosters, codec::encode, message::ToDevice,
};
use parking_lot::RwLock;

use crate::record::Record;

/// Sessions that are served together mostly need the same message, so a few of the latest are enough.
const SHARED_MESSAGES: usize = 16;
/// A single write is encoded as quickly as it is looked up.
const LEAST_SHARED_WRITES: usize = 2;

/// Those of some records in which a device could read a circle's part at their position.
pub(super) struct PrivateWrites<'a> {
    access: Access<'a>,
    records: Vec<&'a Record>,
    /// It reads every part of them all, so their positions decide the message's bytes.
    are_whole: bool,
}

/// Asks the rosters once for each run of writes to one circle.
struct Access<'a> {
    rosters: &'a Rosters,
    reader: DeviceId,
    latest: Option<(Audience, Period)>,
}

/// The latest messages that hide no part, with the positions of their writes.
#[derive(Default)]
pub(super) struct SharedMessages(RwLock<VecDeque<(Vec<Position>, Bytes)>>);

impl Access<'_> {
    fn reads(&mut self, audience: Audience, position: Position) -> bool {
        let is_known = (self.latest).is_some_and(|(of, it)| of == audience && it.holds(position));
        if !is_known {
            let period = self.rosters.access(self.reader, audience, position);
            self.latest = period.map(|it| (audience, it));
        }
        self.latest.is_some()
    }
}

impl<'a> PrivateWrites<'a> {
    pub fn among(
        records: impl IntoIterator<Item = &'a Record>,
        rosters: &'a Rosters,
        reader: DeviceId,
    ) -> Self {
        let mut access = Access {
            rosters,
            reader,
            latest: None,
        };
        let mut are_whole = true;
        let is_shown = |record: &&Record| {
            let (mut reads_any, mut reads_all) = (false, true);
            let parts = record.entry.write().into_iter().flat_map(|it| it.parts());
            for part in parts.filter(|it| it.audience != Audience::Store) {
                let reads = access.reads(part.audience, record.position());
                reads_any |= reads;
                reads_all &= reads;
            }
            are_whole &= reads_all || !reads_any;
            reads_any
        };
        let records = records.into_iter().filter(is_shown).collect();
        Self {
            access,
            records,
            are_whole,
        }
    }

    /// An encoded [`ToDevice::Private`], unless there are none.
    pub fn encode(&self) -> Option<Bytes> {
        self.records.first()?;
        let Access {
            rosters, reader, ..
        } = self.access;
        // The entries come last, as their count and then each in turn.
        let mut message = encode(&ToDevice::Private(Vec::new()));
        message.pop();
        message.extend(encode(&self.records.len()));
        for record in &self.records {
            let position = record.position();
            let reads =
                |it| it == Audience::Store || rosters.access(reader, it, position).is_some();
            let extended = match self.are_whole {
                true => postcard::to_extend(&(position, &record.entry), message),
                false => postcard::to_extend(&record.showing(reads), message),
            };
            message = extended.expect("every sequence has a known length");
        }
        Some(message.into())
    }

    pub fn encode_or_share(&self, shared: &SharedMessages) -> Option<Bytes> {
        if !self.are_whole || self.records.len() < LEAST_SHARED_WRITES {
            return self.encode();
        }
        let positions = Vec::from_iter(self.records.iter().map(|it| it.position()));
        if let Some((_, message)) = shared.0.read().iter().find(|(of, _)| *of == positions) {
            return Some(message.clone());
        }
        let message = self.encode()?;
        if message.len() <= super::LIVE_PAGE_BYTES {
            let mut latest = shared.0.write();
            latest.truncate(SHARED_MESSAGES - 1);
            latest.push_front((positions, message.clone()));
        }
        Some(message)
    }
}
