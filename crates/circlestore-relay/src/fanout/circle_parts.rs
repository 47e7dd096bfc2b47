//! Which circles' parts of some writes a reader is shown.

use std::borrow::Cow;

use circlestore_protocol::{Audience, DeviceId, Period, Position, Rosters};

use super::messages::EncodedMessage;
use crate::{log::EncodedWrites, record::Record};

/// One device's access. It asks the rosters once for each run of writes to one circle.
pub(super) struct Access<'a> {
    rosters: &'a Rosters,
    reader: DeviceId,
    latest: Option<(Audience, Period)>,
}

impl<'a> Access<'a> {
    pub fn of(reader: DeviceId, rosters: &'a Rosters) -> Self {
        Self {
            rosters,
            reader,
            latest: None,
        }
    }

    pub fn reads(&mut self, audience: Audience, position: Position) -> bool {
        let is_known = (self.latest).is_some_and(|(of, it)| of == audience && it.holds(position));
        if !is_known {
            let period = self.rosters.access(self.reader, audience, position);
            self.latest = period.map(|it| (audience, it));
        }
        self.latest.is_some()
    }

    /// The message with those of the writes in which the device reads a circle's part, unless there are none. Each
    /// write comes with its encoding for a reader of all its parts, if that is kept.
    pub fn message<'r>(
        mut self,
        writes: impl Iterator<Item = (&'r Record, Option<&'r EncodedWrites>)>,
    ) -> Option<EncodedMessage> {
        let shown = writes.filter_map(|(record, whole)| {
            let (position, mut reads_any, mut reads_all) = (record.position(), false, true);
            for circle in record.circles_written() {
                let reads = self.reads(circle.into(), position);
                reads_any |= reads;
                reads_all &= reads;
            }
            let reads = |it| reads_all || self.rosters.access(self.reader, it, position).is_some();
            reads_any.then(|| match whole.filter(|_| reads_all) {
                Some(whole) => Cow::Borrowed(whole),
                None => Cow::Owned(EncodedWrites::showing([record], reads)),
            })
        });
        let shown = Vec::from_iter(shown);
        (!shown.is_empty()).then(|| EncodedMessage::private(&shown))
    }
}
