//! What this device remembers of its earlier runs, because the rosters cannot tell it.
//!
//! A device without it still makes a sound plan. It only undoes less: it reinstates nobody, and invites nobody whose
//! invite was cancelled.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{CircleId, DeviceId, Motion, StoreChange, StoreRoster, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    storage::{Database, Sql},
};

const KEY: &str = "history of the directory";

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct DirectoryHistory {
    /// The ids in the last listing.
    pub listed: BTreeSet<String>,
    /// The directory's circles with their marks. The operator cannot read the mark of one that she was removed from.
    pub circles: BTreeMap<CircleId, String>,
    /// The leavers whom a run has suspended, or whose invites it has cancelled, with the time in Unix milliseconds.
    /// A run takes back only that, and never what a person has decided.
    pub shut_out: BTreeMap<UserId, u64>,
    /// The sorted users of each open suspension that a run has made. Any other may be a person's, even on this device.
    pub suspensions: BTreeSet<Vec<UserId>>,
    /// The people whose invites a person has revoked, by their ids. Only from format 9 on can the roster tell.
    pub uninvited: BTreeMap<String, UserId>,
    /// Those whom a revocation of an earlier format has named since the last run, before they had joined.
    pub revoked_invitees: BTreeSet<UserId>,
    /// The users whom no directory has enrolled, and whom a listing has had by their user ids, with their names there.
    /// The roster has them too, unless the operator was no admin or the format was earlier.
    pub adopted: BTreeMap<UserId, String>,
}

impl DirectoryHistory {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(database.get(KEY)?.unwrap_or_default())
    }

    pub fn save(&self, database: &Database) -> Result<()> {
        database.put(KEY, self)
    }
}

/// A person has revoked these users, so no run may reinstate them, even if a run had suspended them first.
///
/// Returns a device of theirs for the revocation to name, if it would otherwise repeat a run's suspension and not be
/// logged. A backup of this folder could then never learn of it. A second admin's revocation still matches the run's.
pub(in crate::api) fn note_revoked_by_a_person(
    database: &Database,
    store: &StoreRoster,
    users: &[UserId],
) -> Result<Vec<DeviceId>> {
    let mut history = DirectoryHistory::load(database)?;
    let before = history.shut_out.len();
    history.shut_out.retain(|user, _| !users.contains(user));
    if history.shut_out.len() == before {
        return Ok(Vec::new());
    }
    history.save(database)?;
    let sorted = Vec::from_iter(BTreeSet::from_iter(users.iter().copied()));
    if !history.suspensions.contains(&sorted) {
        return Ok(Vec::new());
    }
    // Another admin's proposal holds them already, and only the same motion consents to it.
    let motion = Motion::of(&StoreChange::Revoke {
        users: users.to_vec(),
        devices: Vec::new(),
    });
    let (me, mut proposals) = (database.user()?, store.consent().proposals().iter());
    if proposals.any(|it| it.user != me && Some(&it.motion) == motion.as_ref()) {
        return Ok(Vec::new());
    }
    let theirs = users.iter().flat_map(|it| store.principals_of(*it));
    let mut ids = theirs.map(|(id, _)| id);
    Ok(Vec::from_iter(
        ids.find(|it| store.is_live_and_lasting(*it)),
    ))
}

/// Follows a revocation in the log. Before format 9 the roster does not keep whether an invite was revoked or has expired.
pub(crate) fn note_revoked_invites(
    database: &Database,
    store: &StoreRoster,
    users: &[UserId],
) -> Result<()> {
    let invitees = Vec::from_iter(users.iter().filter(|it| store.user(**it).is_none()));
    if store.rules().invites_are_marked
        || invitees.is_empty()
        || !database.user().is_ok_and(|it| store.is_admin(it))
    {
        return Ok(());
    }
    let mut history = DirectoryHistory::load(database)?;
    history.revoked_invitees.extend(invitees);
    history.save(database)
}
