//! Restating an audience's rows, where the device lacks some of the writes that the log has lost.
//!
//! It sends the difference between its former rows and the present ones, reads the outcome, and looks
//! again. At the end it says which writes those rows cover, so that nobody gives them back as well.

use std::collections::{BTreeSet, VecDeque};

use circlestore_protocol::{
    Audience, CoveredWrites, Guard, Role, Rosters, StoreFormat, WriteKind, limits,
};
use circlestore_rows::{LostDeletes, OpenedPart};

use super::{
    giving::{self, GivingStep, UnsealedWrite},
    unreturned::{self, Missing},
    writes,
};
use crate::{
    Result, Syncer,
    sync::{
        body::PartBody,
        receive::batch::ReceiveBatch,
        send::{outbound, sender::Basis},
    },
};

/// The most rows in one write, round by round. A row that no longer fits makes its whole write lose, so
/// each round tries what is left in smaller ones. The last keeps such rows as conflicts.
const ROUNDS: [usize; 5] = [1 << 16, 1 << 16, 1 << 8, 1 << 4, 1];

pub(super) struct Restating {
    audience: Audience,
    /// How many rounds have been planned. `None` until it has been found necessary.
    rounds: Option<usize>,
    /// What is left of the latest round.
    parts: VecDeque<OpenedPart>,
    /// How many migrations the schema had when one was last sent.
    migrated_from: Option<usize>,
    /// The pipeline's attempt when something was last sent. It changes with a refusal.
    attempt: u32,
    /// Whether the latest write that was planned says which writes the rows cover.
    is_closing: bool,
}

/// What becomes of an audience's former rows.
#[derive(PartialEq)]
enum Need {
    /// The log has all their writes.
    None,
    /// This device has the missing writes themselves, may not restate rows, or can no longer compare them.
    NotNow,
    Restating,
    /// The log has all their writes, but some may have landed beside restated rows that held them too.
    Comparing,
}

impl Restating {
    pub fn new(audience: Audience) -> Self {
        Self {
            audience,
            rounds: None,
            parts: VecDeque::new(),
            migrated_from: None,
            attempt: 0,
            is_closing: false,
        }
    }

    pub fn give(&mut self, syncer: &mut Syncer, basis: Basis) -> Result<GivingStep> {
        if !syncer.sync_state.recovery.has_former_rows(self.audience) {
            return Ok(GivingStep::Nothing);
        }
        let attempt = syncer.session.sender.pipeline.attempt();
        if std::mem::replace(&mut self.attempt, attempt) != attempt && self.rounds.is_some() {
            // Something was refused, so the rows may have changed, and its round does not count.
            self.rounds = self.rounds.map(|it| it.saturating_sub(1));
            (self.parts, self.migrated_from) = (VecDeque::new(), None);
            self.is_closing = false;
        }
        let mut writes = Vec::new();
        syncer.transact(|batch| self.plan(batch).map(|it| writes = it))?;
        if writes.is_empty() {
            return Ok(GivingStep::Nothing);
        }
        let (sender, mut context) = outbound::sender_of(syncer);
        match giving::send(sender, &mut context, basis, writes) {
            0 => self.migrated_from = None,
            sent => drop(self.parts.drain(..sent.min(self.parts.len()))),
        }
        Ok(GivingStep::UnderWay)
    }

    fn plan(&mut self, batch: &mut ReceiveBatch<'_>) -> Result<Vec<UnsealedWrite>> {
        let audience = self.audience;
        if self.parts.is_empty() {
            match need(batch, audience, self.rounds.is_some())? {
                Need::Comparing if self.is_closing => return forget(batch, audience),
                Need::Restating | Need::Comparing => {}
                Need::NotNow => return Ok(Vec::new()),
                Need::None => return forget(batch, audience),
            }
            let round = *self.rounds.get_or_insert(0);
            if let Some(writes) = self.plan_schema(batch)? {
                return Ok(writes);
            }
            if let Some(write) = tell_of_deletes(batch, audience)? {
                return Ok(vec![write]);
            }
            batch.take_writes_off()?;
            let now = batch.database.progress().data.position;
            (batch.database.rows().former_circle(audience)).follow_deaths(now)?;
            if let Some(&most_rows) = ROUNDS.get(round) {
                self.parts = batch
                    .database
                    .rows()
                    .restater()
                    .plan(audience, most_rows)?
                    .into();
            }
            self.rounds = Some(round + 1);
        }
        // No other member's write may come between a comparison and what follows from it.
        let guard = audience
            .circle()
            .and(giving::chain_of(batch, audience))
            .map(|it| Guard::against_any_write(it.last()));
        self.is_closing = self.parts.is_empty();
        if self.is_closing {
            let missing = Missing::of(batch, audience)?.authors;
            if missing.is_empty() {
                return forget(batch, audience);
            }
            let mut body = match takes_tellings(batch, audience) {
                true => PartBody::of_lost_deletes(&LostDeletes::ending()),
                false => PartBody::of_changes(
                    (audience, &OpenedPart::default()),
                    batch.sync_state.rosters.store().format(),
                ),
            };
            // A copy of a device may have given one of those numbers to another write.
            if batch.sync_state.rosters.store().format() >= StoreFormat::SIX {
                let former = batch.database.rows().former_state();
                let times =
                    (missing.iter()).map(|it| Ok(former.latest_write(audience, it.author)?.time));
                body = PartBody::covering(&times.collect::<Result<Vec<_>>>()?, &body);
            }
            let mut write = restated(batch, audience, missing, body);
            write.parts[0].guard = guard;
            return Ok(vec![write]);
        }
        let mut room = limits::IN_FLIGHT_BYTES;
        let (schema, rosters) = (batch.database.rows().schema(), &batch.sync_state.rosters);
        let bodies = self
            .parts
            .iter()
            .map(|part| PartBody::of_logged_changes((audience, part), schema, rosters))
            .take_while(|body| {
                let has_room = room > 0;
                room = room.saturating_sub(body.len());
                has_room
            });
        let mut writes: Vec<_> = bodies
            .map(|body| restated(batch, audience, Vec::new(), body))
            .collect();
        writes[0].parts[0].guard = guard;
        Ok(writes)
    }

    /// `None` if the schema is one that the former rows fit. Otherwise the next of the migrations that they
    /// have had, or nothing if this device cannot get it there.
    fn plan_schema(&mut self, batch: &ReceiveBatch<'_>) -> Result<Option<Vec<UnsealedWrite>>> {
        let Some(former) = batch.sync_state.recovery.latest().map(|it| &it.schema) else {
            return Ok(Some(Vec::new()));
        };
        let originals = batch.database.rows().originals();
        let present = originals.migrations()?;
        let has_same_start = present
            .iter()
            .zip(&former.migrations)
            .all(|(a, b)| a.ddl == b.ddl);
        let is_new_try = self.migrated_from.replace(present.len()) != Some(present.len());
        match former.migrations.get(present.len()) {
            None if has_same_start && originals.rewrites() == former.rewrites => Ok(None),
            Some(next) if has_same_start && is_new_try && self.audience == Audience::Store => {
                Ok(Some(vec![restated(
                    batch,
                    Audience::Store,
                    Vec::new(),
                    PartBody::of_migration(next),
                )]))
            }
            None | Some(_) => {
                tracing::warn!(audience = %self.audience, "rows cannot be restated, since the schema has changed in another way");
                Ok(Some(Vec::new()))
            }
        }
    }
}

/// The circles whose rows this device will restate, so that it need not give back their writes.
pub(super) fn circles_to_restate(syncer: &mut Syncer) -> Result<BTreeSet<Audience>> {
    let mut circles = BTreeSet::new();
    let former = syncer.sync_state.recovery.with_former_rows();
    syncer.transact(|batch| {
        for audience in former.into_iter().filter(|it| *it != Audience::Store) {
            let fits = |batch: &_| {
                Ok::<_, crate::Error>(Restating::new(audience).plan_schema(batch)?.is_none())
            };
            if need(batch, audience, false)? == Need::Restating && fits(batch)? {
                circles.insert(audience);
            }
        }
        Ok(())
    })?;
    Ok(circles)
}

/// The next write that tells of the [deletes](circlestore_rows::LostDeletes) that the store's rows will stand for.
fn tell_of_deletes(batch: &ReceiveBatch<'_>, audience: Audience) -> Result<Option<UnsealedWrite>> {
    if !takes_tellings(batch, audience) {
        return Ok(None);
    }
    let telling = (batch.database.rows().lost_deletes()).next_telling(limits::WRITE_BYTES / 2)?;
    Ok(telling.map(|it| restated(batch, audience, Vec::new(), PartBody::of_lost_deletes(&it))))
}

fn takes_tellings(batch: &ReceiveBatch<'_>, audience: Audience) -> bool {
    audience == Audience::Store && batch.sync_state.rosters.store().format() >= StoreFormat::SIX
}

/// A circle's former rows stay until it has been corrected.
fn forget(batch: &mut ReceiveBatch<'_>, audience: Audience) -> Result<Vec<UnsealedWrite>> {
    if audience == Audience::Store {
        unreturned::give_up(batch, audience)?;
    }
    Ok(Vec::new())
}

fn restated(
    batch: &ReceiveBatch<'_>,
    audience: Audience,
    covered: Vec<CoveredWrites>,
    body: Vec<u8>,
) -> UnsealedWrite {
    UnsealedWrite {
        kind: WriteKind::Restated(covered),
        parts: vec![giving::part(batch, audience, body)],
    }
}

fn need(batch: &ReceiveBatch<'_>, audience: Audience, has_begun: bool) -> Result<Need> {
    if !giving::is_ready(batch.sync_state, audience) {
        return Ok(Need::NotNow);
    }
    let (rosters, user) = (&batch.sync_state.rosters, batch.database.user()?);
    let missing = Missing::of(batch, audience)?;
    let runs_it = matches!(
        rosters.role(user, audience, Rosters::NOW),
        Some(Role::Admin | Role::Manager)
    );
    // No guard keeps two devices from restating the store at once, so only the restarting one does.
    let is_its_turn = (rosters.restarts().open_at(Rosters::NOW))
        .is_some_and(|it| audience != Audience::Store || it.author == batch.identity.id());
    let may = runs_it
        && is_its_turn
        && giving::may_write(batch, audience)
        && !unreturned::have_fallen_behind(batch, audience)?;
    Ok(match missing.count {
        0 if may && has_begun => Need::Comparing,
        _ if missing.is_empty() => Need::None,
        count if may && (has_begun || writes::count_lacking(batch, audience)? < count) => {
            Need::Restating
        }
        _ => Need::NotNow,
    })
}
