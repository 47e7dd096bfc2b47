//! As in the library, a guard that has failed advances over its circle's writes that cannot beat it.

use circlestore_protocol::{
    CircleId, Position, UnsealedPart,
    message::{CircleHistory, ToRelay},
};
use circlestore_rows::MissedWrites;

use super::Light;
use crate::fleet::sealing;

/// A circle that is being read beyond the data cursor. A light device reads one at a time, for one write.
pub struct CircleAhead {
    circle: CircleId,
    missed: MissedWrites,
    through: Position,
    wanted: Position,
    /// A request is on its way.
    is_asked: bool,
}

impl Light {
    /// Follows the failure of a guard when the log ended at `wanted`.
    pub fn read_ahead(&mut self, circle: CircleId, wanted: Position) {
        if !self.ahead.as_ref().is_some_and(|it| it.is_asked) {
            self.ahead = Some(Box::new(CircleAhead {
                circle,
                missed: MissedWrites::default(),
                through: self.data.position,
                wanted,
                is_asked: false,
            }));
        }
    }

    /// Asks for the next page, unless a load is waiting for one of the same circle.
    pub fn ask_ahead(&mut self) {
        (self.ahead).take_if(|it| !it.is_asked && it.wanted <= self.data.position);
        if let Some(ahead) = &mut self.ahead
            && !ahead.is_asked
            && ahead.through < ahead.wanted
            && !self.loads.contains_key(&ahead.circle)
            && !(self.store_load.as_ref()).is_some_and(|it| it.awaits(ahead.circle))
        {
            ahead.is_asked = true;
            self.outgoing.push(ToRelay::FetchBetween {
                circle: ahead.circle,
                after: ahead.through,
                through: ahead.wanted,
            });
        }
    }

    pub fn has_asked_ahead(&self, circle: CircleId) -> bool {
        (self.ahead.as_ref()).is_some_and(|it| it.is_asked && it.circle == circle)
    }

    /// The writes are checked when they come again in blocks.
    pub fn read_page_ahead(&mut self, page: CircleHistory) {
        let Some(ahead) = &mut self.ahead else {
            return;
        };
        let (audience, rosters) = (page.circle.into(), self.shared.rosters.borrow());
        for positioned in page.entries {
            if positioned.entry.write().is_some_and(|it| it.has_changes()) {
                let opened = rosters.signer(&positioned.entry).ok().and_then(|signer| {
                    let entry = positioned.entry.trust(self.shared.store, signer);
                    let part = entry.write()?.part(audience)?;
                    sealing::changes(&entry.open(part, self.keyring.get(audience, part.epoch)?)?)
                });
                let schema = &self.shared.world.data.schema;
                (ahead.missed).note(schema, (audience, positioned.position), opened.as_ref());
            }
        }
        (ahead.through, ahead.is_asked) = (page.through, page.is_continued);
        if ahead.through >= ahead.wanted {
            self.outbox.spare_reading(ahead.wanted);
        } else if page.through <= page.after {
            self.ahead = None;
        }
    }

    /// Where a part's guard may start, if that is beyond the data cursor.
    pub fn advanced_guard(&self, part: &UnsealedPart) -> Option<Position> {
        let ahead = self.ahead.as_ref().filter(|it| it.through >= it.wanted)?;
        let (schema, guard) = (&self.shared.world.data.schema, part.guard.as_ref()?);
        let is_safe = part.audience == ahead.circle.into()
            && !(ahead.missed).may_beat(schema, &sealing::changes(&part.body)?, guard);
        is_safe.then_some(ahead.through.max(self.data.position))
    }
}
