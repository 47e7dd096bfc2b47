//! What a device knows of its store's recoveries, and what may be sent meanwhile. Only `losses` and `recovery` change it.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, CircleId, DeviceId, Intent, Position, Resumption, Rosters, Wait, WriteKind,
};
use serde::{Deserialize, Serialize};

use super::{
    later_deletes::{self, Forerunners, LaterDeletes},
    questions::{ForgottenWrites, HashesAtLosses, LostTables, Questions},
};
use crate::{
    Result,
    storage::{
        Database, Item, Lane, Sql, missing_authors,
        restart_records::{self, KnownMembers},
    },
};

const RECORD: &str = "resumes followed";

#[derive(Default, Serialize, Deserialize)]
pub(in crate::sync) struct Record {
    /// The rows have followed every resume up to here, of any audience.
    pub followed: Position,
    /// The store's resumes in the histories that the device has left. None of them can make it go back.
    pub left: Vec<Resumption>,
    /// Present until the device knows which of its own writes the log lacks.
    pub questions: Option<Questions>,
    /// Those that were answered last. They say which migrations some writes need, which a later loss can take again.
    pub answered: Option<Questions>,
    pub lost_tables: LostTables,
    pub forgotten: ForgottenWrites,
}

/// What a device knows of its store's recoveries. In a store that has had none, all of it is empty.
#[derive(Default)]
pub(in crate::sync) struct Recovery {
    pub record: Record,
    pub waiting: Vec<(Audience, Wait)>,
    pub doubts: Vec<KnownMembers>,
    /// The doubts have been judged by complete rosters, since those last changed.
    pub are_doubts_judged: bool,
    /// The audiences that have missing authors, or rows that were listed for them, with how many those are.
    pub listed: BTreeMap<Audience, usize>,
    /// The nonce of a resume that the device has left and a relay still serves, until that relay has stopped the store.
    pub refused: Option<[u8; 8]>,
    pub later_deletes: LaterDeletes,
    pub forerunners: Forerunners,
}

impl Recovery {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(Self {
            record: database.get(RECORD)?.unwrap_or_default(),
            waiting: restart_records::waiting(database)?,
            doubts: restart_records::doubts(database)?,
            listed: missing_authors::counts(database)?,
            refused: None,
            later_deletes: later_deletes::LaterDeletes::load(database)?,
            forerunners: Default::default(),
            are_doubts_judged: false,
        })
    }

    /// Whether the device may seal anything for an audience, as far as recovery is concerned.
    pub fn is_open(&self, rosters: &Rosters, audience: Audience) -> bool {
        !rosters.awaits_resume(audience) && !self.is_in_doubt(audience) && !self.waits(audience)
    }

    /// The same for an entry about a checkpoint. A source publishes while others wait, and a second user vouches.
    pub fn may_send(
        &self,
        rosters: &Rosters,
        me: DeviceId,
        audience: Audience,
        kind: &WriteKind,
    ) -> bool {
        let is_step = matches!(kind, WriteKind::Pin | WriteKind::Manifest(_));
        let is_a_readers = matches!(kind, WriteKind::Vouch(_) | WriteKind::AskFullCheckpoint);
        let is_source = self.is_source(me, audience);
        !rosters.awaits_resume(audience)
            && !self.is_in_doubt(audience)
            && (is_a_readers || (is_step && is_source) || !self.waits(audience))
    }

    /// Whether a relay has said that an audience waits for this device's checkpoint.
    pub fn is_source(&self, me: DeviceId, audience: Audience) -> bool {
        self.waiting.contains(&(audience, Wait::Checkpoint(me)))
    }

    /// Whether a roster change that is in no outbox must be left unsent.
    pub fn holds_change(&self, rosters: &Rosters, intent: &Intent) -> bool {
        let audience = match intent {
            Intent::Open { audience, .. }
            | Intent::Rewrap { audience, .. }
            | Intent::Snapshot { audience, .. } => *audience,
            Intent::AskKey { audience, .. } => return rosters.awaits_resume(*audience),
            _ => return false,
        };
        rosters.awaits_resume(audience) || self.is_in_doubt(audience)
    }

    /// Whether an item of the outbox must wait. The reporter carries out the requests.
    pub fn holds(&self, rosters: &Rosters, me: DeviceId, item: &Item) -> bool {
        if restart_records::is_request(item) {
            return true;
        }
        if !self.is_under_way(rosters) {
            return false;
        }
        // A user who has left a circle is never shown its resume, and her items there are rejected.
        let has_left =
            |it| rosters.chain(it).is_some() && rosters.access(me, it, Rosters::NOW).is_none();
        let Some(audience) = item.task.roster_changed(CircleId::default()) else {
            let audiences = item.task.written();
            let is_closed = audiences.iter().any(|it| !self.is_open(rosters, *it));
            return self.is_in_question(item)
                || self.record.lost_tables.replaced.is_some()
                || (is_closed && !audiences.into_iter().any(has_left));
        };
        if has_left(audience) && !rosters.may_countersign(me, audience, Rosters::NOW) {
            return false;
        }
        match item.task.shuts_out_of() {
            None => !self.is_open(rosters, audience),
            Some(Audience::Store) if item.turn.lane == Lane::Urgent => false,
            // The device's own revocation would erase the rows that others are waiting for.
            Some(Audience::Store) => {
                (self.waiting.iter()).any(|(_, wait)| *wait == Wait::Checkpoint(me))
            }
            // It may be the remedy for a doubt. Before the circle has resumed, it could erase the best copy.
            Some(circle) => {
                let is_resuming = |(of, wait): &(_, Wait)| {
                    *of == circle && !matches!(wait, Wait::Confirmation { .. })
                };
                rosters.awaits_resume(circle) || self.waiting.iter().any(is_resuming)
            }
        }
    }

    /// Whether the device has forgotten the receipts of some items, so that an old one is news.
    pub fn has_questions(&self) -> bool {
        self.record.questions.is_some()
    }

    /// Whether a write to an audience can be one that a list of rows is waiting for.
    pub fn misses_authors_in(&self, audience: Audience) -> bool {
        self.listed.contains_key(&audience)
    }

    /// Whether a relay has said that an audience takes no writes.
    pub fn waits(&self, audience: Audience) -> bool {
        (self.waiting.iter()).any(|(of, _)| *of == audience || *of == Audience::Store)
    }

    /// Whether [`Self::holds`] can be true of anything but a request.
    pub fn is_under_way(&self, rosters: &Rosters) -> bool {
        !rosters.resumes(Audience::Store).is_empty()
            || !self.doubts.is_empty()
            || self.has_questions()
            || self.record.lost_tables.replaced.is_some()
    }

    /// Whether a source's rows may hold a queued write, for all that the device has found out so far.
    pub fn may_have_kept(&self, item: &Item) -> bool {
        item.write_sequence.is_some() && item.may_be_signed && self.is_in_question(item)
    }

    fn is_in_question(&self, item: &Item) -> bool {
        (self.record.questions.as_ref()).is_some_and(|it| it.holds(item))
    }

    /// Doubt about the store extends to all its circles.
    pub fn is_in_doubt(&self, audience: Audience) -> bool {
        (self.doubts.iter()).any(|it| it.audience == audience || it.audience == Audience::Store)
    }

    pub fn save(&self, database: &Database) -> Result<()> {
        database.put(RECORD, &self.record)
    }

    pub fn set_waiting(
        &mut self,
        database: &Database,
        waiting: Vec<(Audience, Wait)>,
    ) -> Result<()> {
        self.waiting = waiting;
        restart_records::keep_waiting(database, &self.waiting)
    }

    /// The guesses that were noted for the latest questions, open or answered.
    pub fn hashes_at_losses(&self) -> HashesAtLosses {
        let questions = (self.record.questions.as_ref()).or(self.record.answered.as_ref());
        questions.map(|it| it.hashes.clone()).unwrap_or_default()
    }

    /// Whether any write that the device folds could be a lost one that has come back.
    pub fn awaits_writes(&self) -> bool {
        !self.listed.is_empty() || self.has_questions()
    }

    /// Whether any item of the outbox may have to wait, or to go out otherwise, because of a loss.
    pub fn bears_on_sending(&self, rosters: &Rosters) -> bool {
        self.is_under_way(rosters) || !self.listed.is_empty() || self.later_deletes.bear_on_any()
    }
}
