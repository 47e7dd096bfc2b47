//! The rows that a device had before it rewound, and that nobody gives back.
//!
//! A write's entry may be on no device that returns, and only an admin or a manager can restate its rows.
//! Any device that had read it still has those among its former rows, which may be their last copy. So they
//! are dropped only once the log has as many writes of each author as they held. Otherwise those that
//! differ from the tables are listed in `circlestore_voided_rows`.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, CoveredWrites, DeviceId, Position, Rosters};

use crate::{
    Result,
    storage::{Database, Sql, held_over},
    sync::receive::batch::ReceiveBatch,
};

/// The record of where those devices had enrolled that the restored roster may have forgotten. The log still
/// counts their writes under those positions.
pub(super) const FORGOTTEN_AUTHORS: &str = "forgotten authors";
type Enrolments = BTreeMap<DeviceId, Position>;

/// Notes those devices, as this one leaves `former` for `restored`, whose restart is at `restart`.
pub(super) fn note_rewind(
    database: &Database,
    former: &Rosters,
    restored: &Rosters,
    restart: Position,
) -> Result<()> {
    let mut authors: Enrolments = database.get(FORGOTTEN_AUTHORS)?.unwrap_or_default();
    let devices = former.store().principals().filter(|(_, it)| it.is_device());
    authors.extend(devices.map(|(id, it)| (id, it.span.from)));
    let enrolments = restored.store().principals().map(|(_, it)| it.span.from);
    let taken = BTreeSet::from_iter(enrolments);
    let horizon = restored.horizon(Audience::Store);
    authors.retain(|_, at| *at < restart.min(horizon) && !taken.contains(at));
    database.put(FORGOTTEN_AUTHORS, &authors)
}

/// The writes that an audience's former rows hold, and that the log lacks.
#[derive(Default)]
pub(super) struct Missing {
    /// The authors of whose writes the former rows hold more than the log.
    pub authors: Vec<CoveredWrites>,
    /// How many more those are in all.
    pub count: u64,
    /// Whether there is also an author whose writes cannot be counted. Her enrolment has not come back, or a load
    /// has passed over a write to which a copy of her device has given the number of a lost one.
    pub has_uncounted: bool,
}

impl Missing {
    pub fn of(batch: &ReceiveBatch<'_>, audience: Audience) -> Result<Self> {
        let (rows, mut missing) = (batch.database.rows(), Self::default());
        for former in rows.former_state().authors(audience)?.into_values() {
            let enrolled = batch.sync_state.rosters.enrolment(former.author);
            if enrolled == Position::START && is_counted_though_forgotten(batch, audience, former)?
            {
                continue;
            }
            let logged = rows.sequences().sequence_numbers(audience, enrolled)?;
            let has_passed_a_copy = logged.write <= former.write_sequence
                && has_later_write(batch, audience, former.author)?;
            missing.has_uncounted |= enrolled == Position::START || has_passed_a_copy;
            if enrolled != Position::START && former.count > logged.write_count {
                missing.count += former.count - logged.write_count;
                missing.authors.push(former);
            }
        }
        Ok(missing)
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0 && !self.has_uncounted
    }
}

/// Whether the log has all these writes of a device that its roster has forgotten.
fn is_counted_though_forgotten(
    batch: &ReceiveBatch<'_>,
    audience: Audience,
    former: CoveredWrites,
) -> Result<bool> {
    let authors: Enrolments = (batch.database.get(FORGOTTEN_AUTHORS)?).unwrap_or_default();
    let Some(&enrolled) = authors.get(&former.author) else {
        return Ok(false);
    };
    let logged = (batch.database.rows().sequences()).sequence_numbers(audience, enrolled)?;
    Ok(logged.write >= former.write_sequence && logged.write_count >= former.count)
}

/// Whether the log has writes that an audience's former rows lack, because a load has passed over them.
pub(super) fn have_fallen_behind(batch: &ReceiveBatch<'_>, audience: Audience) -> Result<bool> {
    let (rows, rosters) = (batch.database.rows(), &batch.sync_state.rosters);
    let former = rows.former_state().authors(audience)?;
    for author in former.keys() {
        if has_later_write(batch, audience, *author)? {
            return Ok(true);
        }
    }
    let followed: BTreeMap<_, _> = (former.values())
        .map(|it| (rosters.enrolment(it.author), it.write_sequence))
        .collect();
    let logged = rows.sequences().author_sequences(audience)?;
    let mut logged = logged.iter();
    Ok(logged.any(|(author, it)| it.write > followed.get(&author).copied().unwrap_or(0)))
}

/// Whether the log has a write that an author has made after all of hers in the former rows.
fn has_later_write(batch: &ReceiveBatch<'_>, audience: Audience, author: DeviceId) -> Result<bool> {
    let (rows, enrolled) = (
        batch.database.rows(),
        batch.sync_state.rosters.enrolment(author),
    );
    let logged = rows.sequences().latest_write(audience, enrolled)?;
    Ok((rows.former_state().latest_write(audience, author)?).is_before(logged.time))
}

/// Erases an audience's former rows, having listed those that may have no other copy.
pub(super) fn give_up(batch: &mut ReceiveBatch<'_>, audience: Audience) -> Result<()> {
    if !Missing::of(batch, audience)?.is_empty() {
        tracing::warn!(%audience, "some lost writes have not come back, so their rows are listed as voided");
        batch.take_writes_off()?;
        held_over::keep_unreturned(batch.database, audience)?;
    }
    (batch.sync_state.recovery).forget_former_rows(batch.database, audience)
}
