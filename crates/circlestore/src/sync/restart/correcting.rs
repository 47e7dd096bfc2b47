//! Correcting a circle, once the log has again all the writes to it that this device had read.
//!
//! Any member who may write does it, as far as the write rules let her. A manager is under none. Whoever had
//! read furthest has the last word on each row that she gives back or corrects.

use std::collections::{BTreeSet, VecDeque};

use circlestore_protocol::{Audience, Guard, Rosters, StoreFormat, WriteId, WriteKind, limits};
use circlestore_rows::OpenedPart;

use super::{
    giving::{self, GivingStep, UnsealedWrite},
    unreturned::{self, Missing},
    waiting,
};
use crate::{
    Result, Syncer,
    storage::{Database, Sql},
    sync::{
        body::PartBody,
        receive::batch::ReceiveBatch,
        send::{outbound, sender::Basis},
    },
};

/// The record of a restart's id, with the circles that another member had yet to correct when this device was done.
const LEFT_TO_OTHERS: &str = "corrections left to others";

enum Round {
    File,
    /// With the most rows in one write. A row that is refused makes its whole write lose.
    Edit(usize),
    Dismiss,
}

/// Each goes by a new comparison. The first two are repeated for a delete that the store has had meanwhile.
const ROUNDS: [Round; 8] = [
    Round::File,
    Round::Edit(1 << 16),
    Round::File,
    Round::Edit(1 << 16),
    Round::Edit(1 << 8),
    Round::Edit(1 << 4),
    Round::Edit(1),
    Round::Dismiss,
];

pub(super) struct Correcting {
    audience: Audience,
    /// How many rounds have been planned.
    rounds: usize,
    /// What is left of the latest.
    parts: VecDeque<OpenedPart>,
    /// How many writes the circle has if all that were sent are in, and no others.
    length: u64,
    /// The number of this device's last entry then. Another's write can make up the length for one that was refused.
    number: u64,
}

impl Correcting {
    pub fn new(audience: Audience) -> Self {
        Self {
            audience,
            rounds: 0,
            parts: VecDeque::new(),
            length: 0,
            number: 0,
        }
    }

    pub fn give(&mut self, syncer: &mut Syncer, basis: Basis) -> Result<GivingStep> {
        if self.audience == Audience::Store
            || !syncer.sync_state.recovery.has_former_rows(self.audience)
        {
            return Ok(GivingStep::Nothing);
        }
        let mut writes = Vec::new();
        syncer.transact(|batch| self.plan(batch, basis.last.number).map(|it| writes = it))?;
        if writes.is_empty() {
            return Ok(GivingStep::Nothing);
        }
        let (sender, mut context) = outbound::sender_of(syncer);
        let sent = giving::send(sender, &mut context, basis, writes);
        self.parts.drain(..sent);
        self.length += sent as u64;
        self.number += sent as u64;
        Ok(GivingStep::UnderWay)
    }

    fn plan(&mut self, batch: &mut ReceiveBatch<'_>, number: u64) -> Result<Vec<UnsealedWrite>> {
        let audience = self.audience;
        let chain = giving::chain_of(batch, audience)
            .filter(|_| giving::is_ready(batch.sync_state, audience));
        let Some((length, last)) = chain.map(|it| (it.head().length, it.last())) else {
            return Ok(Vec::new());
        };
        if !Missing::of(batch, audience)?.is_empty() {
            return Ok(Vec::new());
        }
        if !is_possible(batch, audience)? {
            return unreturned::give_up(batch, audience).map(|()| Vec::new());
        }
        // Rows that a manager is restating would look like the order's doing.
        if waiting::is_being_restated(batch, audience)? {
            return Ok(Vec::new());
        }
        // Something was refused, or another write has come between, so the round does not count.
        let was_refused = std::mem::replace(&mut self.number, number) > number;
        if std::mem::replace(&mut self.length, length) != length || was_refused {
            (self.rounds, self.parts) = (self.rounds.saturating_sub(1), VecDeque::new());
        }
        if self.parts.is_empty() {
            self.parts = self.next_round(batch)?.into();
        }
        // A lost write to the store may yet come back, and bring a parent or take one away.
        if self.parts.is_empty() && Missing::of(batch, Audience::Store)?.is_empty() {
            unreturned::give_up(batch, audience)?;
        }
        let (mut writes, mut bytes) = (Vec::new(), 0);
        let (schema, rosters) = (batch.database.rows().schema(), &batch.sync_state.rosters);
        for part in &self.parts {
            let body = PartBody::of_logged_changes((audience, part), schema, rosters);
            let mut part = giving::part(batch, audience, body);
            // No other member's write may come between a comparison and what follows from it.
            part.guard = writes.is_empty().then(|| Guard::against_any_write(last));
            bytes += part.body.len();
            writes.push(UnsealedWrite {
                kind: WriteKind::Restated(Vec::new()),
                parts: vec![part],
            });
            if bytes >= limits::IN_FLIGHT_BYTES {
                break;
            }
        }
        Ok(writes)
    }

    /// The parts of the next round that has any.
    fn next_round(&mut self, batch: &mut ReceiveBatch<'_>) -> Result<Vec<OpenedPart>> {
        batch.take_writes_off()?;
        let now = batch.database.progress().data.position;
        let Some(mut corrector) = batch.database.rows().corrector(self.audience, now)? else {
            return Ok(Vec::new());
        };
        while let Some(round) = ROUNDS.get(self.rounds) {
            self.rounds += 1;
            let parts = match round {
                Round::File => corrector.filings()?,
                Round::Edit(most_rows) => corrector.edits(*most_rows)?,
                Round::Dismiss => corrector.dismissals(),
            };
            if !parts.is_empty() {
                return Ok(parts);
            }
        }
        Ok(Vec::new())
    }
}

/// Whether this device may correct a circle, and its former state has followed all that it must.
pub(super) fn is_possible(batch: &ReceiveBatch<'_>, audience: Audience) -> Result<bool> {
    let (rosters, rows) = (&batch.sync_state.rosters, batch.database.rows());
    let restart = rosters.restarts().open_at(Rosters::NOW);
    let Some((restart, rewind)) = restart.zip(batch.sync_state.recovery.latest()) else {
        return Ok(false);
    };
    let present = rows.originals().migrations()?;
    let mut pairs = present.iter().zip(&rewind.schema.migrations);
    Ok(rosters.store().format() >= StoreFormat::SIX
        && rows.former_circle(audience).is_known()?
        && giving::may_write(batch, audience)
        && present.len() >= rewind.schema.migrations.len()
        && pairs.all(|(is, was)| is.ddl == was.ddl)
        && rows.originals().rewrites() == rewind.schema.rewrites
        && rows.reference_history_start()? <= restart.position
        && !unreturned::have_fallen_behind(batch, audience)?)
}

fn left_to_others(
    database: &Database,
    rosters: &Rosters,
) -> Result<Option<(WriteId, BTreeSet<Audience>)>> {
    let Some(restart) = rosters.restarts().open_at(Rosters::NOW) else {
        return Ok(None);
    };
    let noted: Option<(WriteId, _)> = database.get(LEFT_TO_OTHERS)?;
    let circles = noted.filter(|it| it.0 == restart.id).map(|it| it.1);
    Ok(Some((restart.id, circles.unwrap_or_default())))
}

/// Follows a write whose giver expects to correct its circle, of which this device has no former rows.
pub(super) fn note_left_to_another(
    database: &Database,
    rosters: &Rosters,
    audience: Audience,
) -> Result<()> {
    if let Some(mut left) = left_to_others(database, rosters)?
        && left.1.insert(audience)
    {
        database.put(LEFT_TO_OTHERS, &left)?;
    }
    Ok(())
}

/// Follows the keeping of former rows from the log that has these rosters. Nothing there says that a correction is over.
pub(super) fn note_rewind(database: &Database, rosters: &Rosters) -> Result<()> {
    for audience in left_to_others(database, rosters)?
        .into_iter()
        .flat_map(|it| it.1)
    {
        database.rows().former_circle(audience).note_unfinished()?;
    }
    database.forget(LEFT_TO_OTHERS)
}
