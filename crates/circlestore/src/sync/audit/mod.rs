//! Who did what, read again from a relay. A device keeps no history of its own, so an audit costs
//! nothing until it is asked for, and reaches writes that came before the device did.
//!
//! Like the [`crate::Syncer`], an [`Audit`] has no socket. It has a connection of its own, and
//! changes nothing.

mod entries;
mod side_session;
#[cfg(feature = "native")]
pub(crate) mod sightings;

use std::collections::{BTreeMap, VecDeque};

use circlestore_protocol::{
    Audience, Chain, FlowReceiver, Position, VerifiedEntry,
    message::{AuditPage, PositionedEntry, ToDevice, ToRelay, Trail},
};
use circlestore_rows::{RowFilter, Value};

use self::side_session::SideSession;
use super::{body::PartBody, state::SyncState};
use crate::{Device, Error, Result, Tampering, storage::Database};

pub use self::entries::{AuditAction, LogEntry};

/// What an audit is about, in one audience.
#[derive(Debug, Clone)]
pub enum Subject {
    /// Its members, devices and keys.
    Roster,
    /// All its rows, and for the store its schema.
    Writes,
    /// One table's rows.
    Rows {
        /// The table.
        table: String,
        /// Empty for all of them, or one row's primary key, less the audience column.
        key: Vec<Value>,
    },
}

/// What to read of the log.
#[derive(Debug, Clone)]
pub struct LogQuery {
    /// The store, or a circle.
    pub audience: Audience,
    /// What about it.
    pub subject: Subject,
    /// Reads only what came after this position.
    pub after: Position,
    /// Keeps only so many entries: the latest, unless it reads forwards.
    pub limit: usize,
}

/// What an audit found. Every entry's signature has been checked.
#[derive(Debug, Clone, Default)]
pub struct Log {
    /// Oldest first.
    pub entries: VecDeque<LogEntry>,
    /// How many older ones the limit left out. Reading forwards, it is above 0 if later ones follow.
    pub left_out: u64,
    /// It covers what came after this position: the one asked for, or the last that the relay has
    /// trimmed, or whose verdict or author this device has forgotten.
    pub after: Position,
    /// Whether it is certain that the relay left nothing out. That can be checked only from the
    /// log's start, and for one row only if no migration may have changed its table's keys.
    pub is_proven_whole: bool,
    /// A relay has lost some of the writes up to this position, which are therefore not listed. Their rows came
    /// back from a device.
    pub lost_through: Option<Position>,
}

/// One reading of the log, as far as this device has synced, over one connection.
pub struct Audit {
    device: Device,
    side_session: SideSession,
    flow: FlowReceiver,
    sync_state: SyncState,
    trail: Trail,
    filter: RowFilter,
    /// Whether writes to the rows that are asked for may be under other keys, or in another audience.
    may_miss_rows: bool,
    /// Whether the write at a position has a delete that passes the filter. One that has been read and is
    /// not here has none.
    deletes: BTreeMap<Position, bool>,
    /// Entries that are not yet in the log, each with the position that it undoes. If that is before the
    /// audit's start, the entry waits here until that write has been asked for.
    waiting: VecDeque<(LogEntry, Option<Position>)>,
    /// The device can check only what came after this position.
    earliest: Position,
    limit: usize,
    is_forwards: bool,
    /// The trail's hash chain as this device has it, and as the pages so far make it.
    expected: Chain,
    chain: Chain,
    reached: Position,
    log: Log,
}

impl Audit {
    /// Fails if the device may not read what is asked for. `relay` is the URL that is dialled, and
    /// the relay speaks first.
    pub fn new(device: &Device, relay: &str, query: &LogQuery) -> Result<Self> {
        device.lock().read(|database| {
            let sync_state = SyncState::load(database, device.store())?;
            let (trail, filter) = match &query.subject {
                Subject::Roster => (Trail::Roster(query.audience), RowFilter::default()),
                Subject::Writes => (Trail::Writes(query.audience), RowFilter::default()),
                Subject::Rows { table, key } => (
                    Trail::Writes(query.audience),
                    database.rows().log_describer().row_filter(table, key)?,
                ),
            };
            let may_miss_rows = filter.may_mistake_rows()
                || database
                    .rows()
                    .log_describer()
                    .are_elsewhere(&filter, query.audience);
            let earliest = match trail {
                Trail::Roster(_) => Position::START,
                Trail::Writes(audience) => database.rows().losses().verdicts_start(audience)?,
            };
            let earliest = earliest.max(sync_state.rosters.horizon(query.audience));
            let after = query.after.max(earliest);
            Ok(Self {
                device: device.clone(),
                side_session: SideSession::new(device, database, relay),
                flow: FlowReceiver::default(),
                expected: chain_of(trail, database, &sync_state)?,
                sync_state,
                trail,
                filter,
                may_miss_rows,
                deletes: BTreeMap::new(),
                waiting: VecDeque::new(),
                earliest,
                limit: query.limit,
                is_forwards: false,
                chain: Chain::default(),
                reached: after,
                log: Log {
                    after,
                    ..Log::default()
                },
            })
        })
    }

    /// Has it keep the earliest entries in place of the latest, and stop once it has passed its limit.
    pub fn forwards(self, is_forwards: bool) -> Self {
        Self {
            is_forwards,
            ..self
        }
    }

    /// Takes in a message, and returns the one to send next, if any.
    pub fn handle(&mut self, message: ToDevice) -> Result<Option<ToRelay>> {
        let Some(message) = self.flow.receive(message).or(Err(Tampering::Nonsense))? else {
            return Ok(self.flow.acknowledgement(0));
        };
        if let Some(hello) = self.side_session.hear(&message, self.trail.audience())? {
            return Ok(Some(hello));
        }
        match message {
            ToDevice::Welcome { .. } => {}
            ToDevice::Audit(page) => match self.sought() {
                Some(position) => self.read_undone(position, page)?,
                None => self.read(page)?,
            },
            _ => return Ok(None),
        }
        self.list_waiting();
        let (after, through) = match self.sought() {
            Some(position) => (Position(position.0 - 1), position),
            None => (self.reached, self.expected.last()),
        };
        Ok((!self.is_done()).then_some(ToRelay::Audit {
            trail: self.trail,
            after,
            through,
        }))
    }

    /// Whether there is nothing more to ask for.
    pub fn is_done(&self) -> bool {
        let has_read_all = self.reached >= self.expected.last() && self.waiting.is_empty();
        has_read_all || self.is_forwards && self.log.left_out > 0
    }

    /// The result, once it is done.
    pub fn finish(self) -> Result<Log> {
        let has_stopped_early = self.is_forwards && self.reached < self.expected.last();
        let resumes = match self.trail {
            Trail::Writes(audience) => self.sync_state.rosters.resumes(audience),
            Trail::Roster(_) => &[],
        };
        let cuts = resumes
            .iter()
            .filter_map(|it| it.resume.source.and(Some(it.resume.cut)));
        let lost_through = cuts.max().filter(|it| *it > self.log.after);
        let is_proven_whole =
            self.log.after == Position::START && !has_stopped_early && lost_through.is_none();
        if is_proven_whole && !self.chain.ends_like(&self.expected) {
            return Err(Tampering::Fork.into());
        }
        Ok(Log {
            is_proven_whole: is_proven_whole && !self.may_miss_rows,
            lost_through,
            ..self.log
        })
    }

    fn read(
        &mut self,
        AuditPage {
            after,
            through,
            entries,
        }: AuditPage,
    ) -> Result<()> {
        if through <= self.reached {
            return Err(Error::NotAMember(self.trail.audience()));
        } else if after > self.reached {
            self.log = Log {
                after,
                ..Log::default()
            };
            self.reached = after;
        }
        for (saved_at, PositionedEntry { position, entry }) in entries {
            if position <= self.reached || position > through.min(self.expected.last()) {
                return Err(Tampering::Disorder(self.reached).into());
            }
            self.reached = position;
            let entry = self.sync_state.trusting(position, entry)?;
            match entry
                .write()
                .and_then(|write| write.part(self.trail.audience()))
            {
                Some(part) => self.chain.extend_with_part(&entry, part, position),
                None => self.chain.extend(&entry, position),
            }
            let found = self.describe(position, saved_at, entry)?;
            self.waiting.extend(found);
        }
        self.reached = through;
        Ok(())
    }

    /// The position of the write that the first waiting entry undoes, if that has yet to be read.
    fn sought(&self) -> Option<Position> {
        let (_, undone) = self.waiting.front()?;
        undone.filter(|it| {
            self.earliest < *it && *it <= self.log.after && !self.deletes.contains_key(it)
        })
    }

    fn read_undone(&mut self, position: Position, page: AuditPage) -> Result<()> {
        let mut entries = page.entries.into_iter();
        let may_have_deleted = match entries.find(|(_, it)| it.position == position) {
            Some((saved_at, PositionedEntry { entry, .. })) => {
                let entry = self.sync_state.trusting(position, entry)?;
                let found = self.describe(position, saved_at, entry)?;
                found.is_some_and(|(it, _)| has_a_delete(&it))
            }
            None => true,
        };
        self.deletes.insert(position, may_have_deleted);
        Ok(())
    }

    fn list_waiting(&mut self) {
        while self.sought().is_none()
            && let Some((mut entry, undone)) = self.waiting.pop_front()
        {
            // An undo of a write that can no longer be read may be about any row.
            let may_have_deleted =
                |at| self.deletes.get(&at).map_or(at <= self.log.after, |it| *it);
            if let AuditAction::Rows(changes) = &mut entry.audit_action
                && !undone.is_none_or(may_have_deleted)
            {
                changes.retain(|it| it.table != "circlestore_deletions");
                if changes.is_empty() {
                    continue;
                }
            }
            if has_a_delete(&entry) {
                self.deletes.insert(entry.position, true);
            }
            self.log.entries.push_back(entry);
            if self.log.entries.len() > self.limit {
                match self.is_forwards {
                    true => self.log.entries.pop_back(),
                    false => self.log.entries.pop_front(),
                };
                self.log.left_out += 1;
            }
        }
    }

    /// `None` for an entry that the audit is not about. Only the others' signatures are worth their
    /// time. Under a filter, an undo comes with the position of the write that it undoes.
    fn describe(
        &self,
        position: Position,
        saved_at: u64,
        entry: VerifiedEntry,
    ) -> Result<Option<(LogEntry, Option<Position>)>> {
        let mut undone = None;
        let misplaced = Tampering::Disorder(position);
        let (audit_action, error) = match self.trail {
            Trail::Roster(audience) => {
                let roster = entry
                    .roster()
                    .filter(|roster| roster.audience == audience)
                    .ok_or(misplaced)?;
                (
                    entries::roster_audit_action(&self.sync_state, audience, &roster.change),
                    None,
                )
            }
            Trail::Writes(audience) => {
                self.write_audit_action(audience, position, &entry, &mut undone)?
            }
        };
        let Some(audit_action) = audit_action else {
            return Ok(None);
        };
        let (rosters, device, id) = (&self.sync_state.rosters, entry.actor(), entry.first_id());
        // An enrolment names the keys that signed it, and only the roster says whose those are.
        let author = rosters.store().principal(entry.author);
        let keys = author.ok_or(misplaced)?.keys;
        (entry.into_entry().verify(rosters.id(), keys))
            .map_err(|denial| Tampering::Entry(position, denial))?;
        let user = rosters.store().principal(device).ok_or(misplaced)?.user;
        let found = LogEntry {
            position,
            saved_at,
            id,
            device,
            user,
            user_name: entries::name_of(&self.sync_state, user),
            audit_action,
            error,
        };
        Ok(Some((found, undone.filter(|_| !self.filter.passes_all()))))
    }

    fn write_audit_action(
        &self,
        audience: Audience,
        position: Position,
        entry: &VerifiedEntry,
        undone: &mut Option<Position>,
    ) -> Result<(Option<AuditAction>, Option<&'static str>)> {
        let write = entry.write().ok_or(Tampering::Disorder(position))?;
        let part = write.part(audience).ok_or(Tampering::Disorder(position))?;
        self.sync_state.check_part(position, entry, part)?;
        if !write.has_changes() {
            return Ok((None, None));
        }
        let body = self.sync_state.unseal(entry, part);
        let database = self.device.lock();
        let rows = database.rows();
        let audit_action = match body.under(rows.schema(), position) {
            PartBody::Changes(part) => {
                // Whether an undo stays is decided when it is listed.
                let has_deleted = |at| {
                    *undone = Some(at);
                    true
                };
                let describer = rows.log_describer();
                let changes = describer.logged_changes(position, &part, &self.filter, has_deleted);
                (!changes.is_empty() || self.filter.passes_all())
                    .then_some(AuditAction::Rows(changes))
            }
            PartBody::Migration(it, _) => rows
                .log_describer()
                .lists_migration(position, &self.filter)
                .then_some(AuditAction::Migration(it.ddl)),
            _ => Some(AuditAction::Unreadable),
        };
        let Some(audit_action) = audit_action else {
            return Ok((None, None));
        };
        Ok((
            Some(audit_action),
            rows.losses()
                .name_of_verdict(audience, entry.actor(), entry.first_id(), position)?,
        ))
    }
}

fn has_a_delete(entry: &LogEntry) -> bool {
    matches!(&entry.audit_action, AuditAction::Rows(changes) if changes.iter().any(|it| it.change == "delete"))
}

fn chain_of(trail: Trail, database: &Database, sync_state: &SyncState) -> Result<Chain> {
    let (user, rosters) = (database.user()?, &sync_state.rosters);
    let chain = match (trail, trail.audience().circle()) {
        _ if sync_state.revoked => None,
        (Trail::Roster(_), Some(circle))
            if !rosters.sees_roster(user, circle, circlestore_protocol::Rosters::NOW) =>
        {
            None
        }
        (Trail::Roster(audience), _) => rosters.chain(audience),
        (Trail::Writes(_), None) => Some(&database.progress().chain),
        (Trail::Writes(_), Some(circle)) if sync_state.loading.contains(&circle) => {
            return Err(Error::CircleReloading(circle));
        }
        (Trail::Writes(_), Some(circle)) => sync_state.held.get(&circle).map(|held| &held.chain),
    };
    chain.cloned().ok_or(Error::NotAMember(trail.audience()))
}
