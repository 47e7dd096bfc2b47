//! What a device demands of roster changes and snapshots, beside what the rosters decide.

use circlestore_protocol::{
    Audience, Change, Denial, Entry, Position, Rejection, Rosters, SnapshotCopy, StoreChange,
    StoreFormat, VerifiedEntry, message::ToDevice,
};

use crate::{Error, Result, Tampering, storage::FirstSchema};

/// Whether a roster is already past this change, as after a connection that was cut short.
pub(in crate::sync) fn is_known(rosters: &Rosters, position: Position, entry: &Entry) -> bool {
    entry
        .roster()
        .and_then(|roster| rosters.chain(roster.audience))
        .is_some_and(|chain| position <= chain.last())
}

/// Whether a message has a change that a circle's roster is already past.
pub(in crate::sync) fn repeats_a_circles_change(rosters: &Rosters, message: &ToDevice) -> bool {
    let ToDevice::Rosters { entries, .. } = message else {
        return false;
    };
    entries.iter().any(|it| {
        (it.entry.roster()).is_some_and(|change| change.audience != Audience::Store)
            && is_known(rosters, it.position, &it.entry)
    })
}

/// Holds the changes of one message to the order in which a relay must send them.
///
/// A circle's change is decided by the store's roster as it is known then. A change of the store's
/// that came later and claimed an earlier position would be part of a history that nobody has checked:
/// a revocation could seem to precede an epoch whose key the revoked device has.
#[derive(Default)]
pub(in crate::sync) struct RosterOrder {
    /// The latest change of any circle, once it has been needed.
    latest_in_circles: Option<Position>,
}

impl RosterOrder {
    /// Comes before each change that is applied.
    pub fn check(&mut self, rosters: &Rosters, position: Position, entry: &Entry) -> Result<()> {
        if (entry.roster()).is_some_and(|it| it.audience != Audience::Store) {
            self.latest_in_circles = self.latest_in_circles.map(|it| it.max(position));
            return Ok(());
        }
        let latest = self.latest_in_circles.get_or_insert_with(|| {
            let chains = (rosters.circles()).filter_map(|(it, _)| rosters.chain(it.into()));
            chains.map(|it| it.last()).max().unwrap_or_default()
        });
        if position <= *latest {
            return Err(Tampering::Disorder(position).into());
        }
        Ok(())
    }
}

/// Fails if an admin has raised the store to a format that this library does not read. The
/// transaction is then undone, so nothing after the raise is ever judged by the old rules.
pub(in crate::sync) fn require_readable(rosters: &Rosters) -> Result<()> {
    if rosters.store().format() > StoreFormat::NEWEST {
        return Err(Error::UpdateNeeded);
    }
    Ok(())
}

/// The error for a change that could not be applied. One that only the device's code rules out is no proof of a lie.
pub(in crate::sync) fn refusal_of(
    rosters: &Rosters,
    entry: &VerifiedEntry,
    position: Position,
    denial: Denial,
) -> Error {
    match denial == Denial::Forked && rosters.contradicts_code(entry, position) {
        true => Rejection::InviteEnded.into(),
        false => Tampering::Entry(position, denial).into(),
    }
}

/// What the founder signed, which is the first entry in the line of the store's snapshot. The
/// caller has adopted that snapshot.
pub(in crate::sync) fn first_schema_in(
    rosters: &Rosters,
    copy: &SnapshotCopy,
) -> Option<FirstSchema> {
    let entry = rosters.verify(copy.line.first()?.entry.clone()).ok()?;
    let Change::Store(StoreChange::Found {
        keys,
        schema,
        start,
        ..
    }) = &entry.roster()?.change
    else {
        return None;
    };
    (keys.store() == rosters.id()).then(|| FirstSchema {
        sealed: schema.clone(),
        has_rows: start.has_rows(),
    })
}

/// The error for a snapshot that could not be adopted.
pub(in crate::sync) fn refusal(position: Position, denial: Denial) -> Error {
    match denial {
        // The device's code cannot vouch for the signer, which is no proof of a lie.
        Denial::Rejected(ended @ Rejection::InviteEnded) => ended.into(),
        _ => Tampering::Entry(position, denial).into(),
    }
}
