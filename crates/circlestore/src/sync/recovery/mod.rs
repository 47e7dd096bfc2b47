//! Going on after a relay has lost the end of its log.
//!
//! The relay stops the store, and devices report what they have. Each audience then *resumes* from the rows of one
//! device, its *source*. A device that holds more sends its own writes again, and lists the other rows. Two histories
//! are never merged, and no device changes a roster by itself.
//!
//! | module | what it does |
//! | --- | --- |
//! | `reports` | words what the device has, and returns roster changes |
//! | `founding` | returns the first entry of a store that is newer than the backup |
//! | `parted` | talks to a relay that will not welcome the device: it reports, and reads the resumed log's rosters |
//! | `stopped_writes` | meanwhile shows the writes that the log lacks as pending |
//! | `trust` | decides whether the device may leave its history for that log |
//! | `following` | keeps or reloads each audience when it resumes |
//! | `carrying` | keeps the circles of a device that reads the store again |
//! | `own_parts` | finds out which of the device's own writes a resumed audience has |
//! | `own_writes` | queues the others again |
//! | `forgotten_writes` | takes back the verdicts on those that it no longer keeps |
//! | `lost_columns` | tells whether a circle's copy is whole without the columns of lost migrations |
//! | `later_deletes` | keeps those that it sends again from bringing deleted rows back |
//! | `restored_writes` | keeps a lost change from being made both by its author and by a restore, or by two restores |
//! | `lists` | keeps the rows that the log lacks, until their writes are back |
//! | `doubts` | stops sealing where the log has lost a removal |
//! | `lost_tables` | stops writing where another table has the name of a lost one |
//! | `live` | in an ordinary session: resumes circles, publishes as a source, and confirms members |
//! | `conversion` | takes over what a folder of format 6 kept for restarts |

mod carrying;
mod conversion;
mod doubts;
mod following;
mod forgotten_writes;
mod founding;
mod later_deletes;
mod lists;
mod live;
mod lost_columns;
mod lost_tables;
mod own_parts;
mod own_writes;
mod parted;
mod reports;
pub(super) mod restored_writes;
mod stopped_writes;
mod trust;

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, ChangeStamp, CircleId, DeviceId, Intent, Position, Resumption, Rosters, Stamp,
    StampedChange, VerifiedEntry, Wait, WriteId, WriteKind,
};
use serde::{Deserialize, Serialize};

pub(super) use self::{
    carrying::note_loaded,
    conversion::convert,
    following::{follow_resumes, leave_for_restarted_log},
    founding::return_founding,
    lists::{list_before_the_end, list_circles_before, note_write},
    live::{Reporter, poll},
    own_parts::OwnParts,
    parted::{Parted, intercept, note_hello},
    trust::{is_a_known_admins, is_revoked_in, keeps_the_custodian},
};
use super::receive::batch::ReceiveBatch;
use crate::{
    Result,
    storage::{
        Database, Item, Lane, Sql, missing_authors,
        restart_records::{self, KnownMembers},
        sent_writes, stamped_changes,
    },
};

const RECORD: &str = "resumes followed";

/// What a device knows of its store's recoveries. In a store that has had none, all of it is empty.
#[derive(Default)]
pub(super) struct Recovery {
    record: Record,
    waiting: Vec<(Audience, Wait)>,
    doubts: Vec<KnownMembers>,
    /// The doubts have been judged by complete rosters, since those last changed.
    are_doubts_judged: bool,
    /// The audiences that have missing authors, or rows that were listed for them, with how many those are.
    listed: BTreeMap<Audience, usize>,
    /// The nonce of a resume that the device has left and a relay still serves, until that relay has stopped the store.
    refused: Option<[u8; 8]>,
    pub later_deletes: later_deletes::LaterDeletes,
    pub forerunners: restored_writes::Forerunners,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// The rows have followed every resume up to here, of any audience.
    followed: Position,
    /// The store's resumes in the histories that the device has left. None of them can make it go back.
    left: Vec<Resumption>,
    /// Present until the device knows which of its own writes the log lacks.
    questions: Option<own_writes::Questions>,
    /// Those that were answered last. They say which migrations some writes need, which a later loss can take again.
    answered: Option<own_writes::Questions>,
    lost_tables: lost_tables::LostTables,
    forgotten: forgotten_writes::ForgottenWrites,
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

    /// Whether an item of the outbox must wait. [`poll`] carries out the requests.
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

    /// Whether a write to an audience can be one that [`note_write`] is waiting for.
    pub fn misses_authors_in(&self, audience: Audience) -> bool {
        self.listed.contains_key(&audience)
    }

    /// Whether a relay has said that an audience takes no writes.
    pub fn waits(&self, audience: Audience) -> bool {
        (self.waiting.iter()).any(|(of, _)| *of == audience || *of == Audience::Store)
    }

    /// Whether [`Self::holds`] can be true of anything but a request.
    fn is_under_way(&self, rosters: &Rosters) -> bool {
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
    fn is_in_doubt(&self, audience: Audience) -> bool {
        (self.doubts.iter()).any(|it| it.audience == audience || it.audience == Audience::Store)
    }

    fn save(&self, database: &Database) -> Result<()> {
        database.put(RECORD, &self.record)
    }

    fn set_waiting(&mut self, database: &Database, waiting: Vec<(Audience, Wait)>) -> Result<()> {
        self.waiting = waiting;
        restart_records::keep_waiting(database, &self.waiting)
    }
}

/// Keeps a roster change that has just been read.
pub(super) fn keep_change(
    database: &Database,
    stamps: &BTreeMap<Position, ChangeStamp>,
    position: Position,
    entry: &VerifiedEntry,
) -> Result<()> {
    let Some((&stamp, roster)) = stamps.get(&position).zip(entry.roster()) else {
        return Ok(());
    };
    let change = StampedChange {
        position,
        entry: entry.clone().into_entry(),
        stamp,
    };
    stamped_changes::keep(database, roster.audience, &change)
}

/// Follows a `Welcome`, which has told the retention.
pub(super) fn note_welcome(batch: &mut ReceiveBatch<'_>, head: Position) -> Result<()> {
    following::note_if_recovered(batch, head)?;
    stopped_writes::show(batch, |_| Ok(()))?;
    batch.database.forget(restart_records::TOKEN)?;
    stamped_changes::forget_old(batch.database)?;
    sent_writes::forget_old(batch.database)
}

/// Draws the conclusions from a transaction, before its undecided writes are put back.
pub(super) fn conclude(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    doubts::review(batch)?;
    lost_tables::review(batch)?;
    own_writes::settle(batch)?;
    // Until the rosters have a resume, they cannot show which places it has dropped.
    let is_resumed = batch
        .sync_state
        .rosters
        .latest_resume(Audience::Store)
        .is_some_and(|it| it.position <= batch.sync_state.recovery.record.followed);
    if is_resumed && !batch.session.are_rosters_incomplete() {
        forgotten_writes::settle(batch)?;
    }
    lists::review(batch)
}

/// Part of a revoked device's end. Only the lists stay, which may be the last copy of some writes.
pub(super) fn forget_everything(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    forgotten_writes::give_up(batch)?;
    own_writes::give_up(batch)?;
    stamped_changes::forget_all(batch.database)?;
    batch.sync_state.recovery.doubts.clear();
    restart_records::keep_doubts(batch.database, &Vec::new())?;
    (batch.sync_state.recovery).set_waiting(batch.database, Vec::new())
}

/// The stamp that a device's entries follow once the store has resumed. It is past all that the device can have
/// signed, and the same for every copy of the device.
fn numbered_anew(last: Stamp) -> Stamp {
    Stamp {
        number: (last.number | u64::from(u32::MAX)).saturating_add(1),
        id: WriteId::default(),
        ..last
    }
}
