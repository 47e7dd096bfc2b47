//! The order of sending: an urgent item if one is ready, and otherwise the older of the other two lanes' first items
//! that is. It looks only at the outbox, and at what the relay has held back.

use circlestore_protocol::WriteId;

use crate::storage::{Item, Lane, Outbox};

/// How far the lane of writes has been sent, since the pipeline last started again.
#[derive(Debug, Clone, Copy, Default)]
pub(in crate::sync::send) struct SentWrites {
    through: i64,
    /// The first of the writes, up to that one, that have all gone out withdrawn.
    withdrawn_from: Option<i64>,
}

impl SentWrites {
    pub fn note(&mut self, seq: i64, is_withdrawn: bool) {
        self.through = seq;
        self.withdrawn_from = is_withdrawn.then(|| self.withdrawn_from.unwrap_or(seq));
    }

    /// Whether this write, and each that has been sent since, has gone out withdrawn.
    pub(super) fn has_withdrawn_from(self, seq: i64) -> bool {
        self.withdrawn_from.is_some_and(|first| first <= seq)
    }
}

/// What has come of trying an item, on this connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::sync::send) enum Setback {
    /// It is not to be tried now.
    HeldBack,
    /// The relay has held it back, and its time has come again.
    DueAgain,
    /// The rosters deny it, and it is yet to be rejected.
    Denied,
}

/// Each lane's first item that is neither saved nor in flight.
pub(super) struct Heads<'a> {
    outbox: &'a Outbox,
    heads: [Option<&'a Item>; 3],
}

impl<'a> Heads<'a> {
    /// Nothing is sent while a roster change is in flight, so only writes can be.
    pub fn new(outbox: &'a Outbox, sent: SentWrites) -> Self {
        let lanes = [
            (Lane::Urgent, 0),
            (Lane::Changes, 0),
            (Lane::Writes, sent.through),
        ];
        let heads = lanes.map(|(lane, after)| outbox.pending(lane, after).next());
        Self { outbox, heads }
    }

    /// Whether all that an item waits for has been sent.
    pub fn is_ready(&self, item: &Item) -> bool {
        !self.heads.iter().flatten().any(|head| item.follows(head))
    }

    /// Whether an item is older than all that the other lanes have yet to send.
    pub fn precedes_other_lanes(&self, item: &Item) -> bool {
        let mut heads = self.heads.iter().flatten();
        heads.all(|head| head.turn.lane == item.turn.lane || item.seq < head.seq)
    }

    /// The urgent items that are ready, in the order in which to try them. No number of items that the relay
    /// holds back, or that are on their way to being rejected, delays one that is yet to be tried.
    pub fn urgent(
        &self,
        setback: impl Fn(WriteId) -> Option<Setback> + Copy,
    ) -> impl Iterator<Item = &'a Item> {
        let having = move |wanted| {
            let urgent = self.outbox.pending(Lane::Urgent, 0);
            urgent.filter(move |it| setback(it.id) == wanted && self.is_ready(it))
        };
        having(None)
            .chain(having(Some(Setback::DueAgain)))
            .chain(having(Some(Setback::Denied)).take(1))
    }

    /// The first items of the other two lanes that are ready, oldest first.
    pub fn ordinary(&self) -> impl Iterator<Item = &'a Item> {
        let [_, mut first, mut second] = self.heads;
        if first.map(|it| it.seq) > second.map(|it| it.seq) {
            (first, second) = (second, first);
        }
        let heads = [first, second].into_iter().flatten();
        heads.filter(|it| self.is_ready(it))
    }
}
