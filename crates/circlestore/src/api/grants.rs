//! What the devices of a revocation have given to others, and it leaves in force. Any of that may be a thief's doing.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Change, CircleChange, DeviceId, Invitee, Right, RosterChange, Rosters, StoreChange,
    UserId, WriteId,
};
use serde_json::json;

use super::destruction;
use crate::{
    Result,
    storage::{Database, Sql, stamped_changes},
};

/// Records in a revocation's content the users whom its devices have let in, as `invited`, and the rights and places that
/// they have given, as `granted`.
pub(crate) fn note(
    database: &Database,
    rosters: &Rosters,
    revocation: WriteId,
    (users, devices): (&[UserId], &[DeviceId]),
) -> Result<()> {
    let givers = rosters.store().devices_at_hand_to(users, devices);
    let leavers = BTreeSet::from_iter(users);
    let mut invited = rosters.store().users_let_in_by(&givers);
    invited.retain(|it| !leavers.contains(it));
    destruction::note_left_in(database.connection(), revocation, "invited", &invited)?;
    // The rest takes a pass over all changes that are kept. To revoke a user who leaves, or a code, is no sign of a theft.
    if devices.is_empty() || givers.is_empty() {
        return Ok(());
    }
    let (changes, mut listed) = (
        stamped_changes::made_by(database, &givers)?,
        BTreeSet::new(),
    );
    let granted = (changes.iter().filter_map(|it| it.entry.roster()))
        .flat_map(|it| still_in_force(rosters, it))
        .filter(|it| listed.insert(*it))
        .map(|(user, right, audience)| {
            json!({ "user": user.to_string(), "right": right, "audience": audience.to_string() })
        });
    let patch = json!({ "granted": Some(Vec::from_iter(granted)).filter(|it| !it.is_empty()) });
    let sql = "UPDATE circlestore__queue SET content = json_patch(content, ?) WHERE id = ?";
    (database.run(sql, (patch.to_string(), revocation.to_string()))).map(drop)
}

/// Whom a change has given a right or a place that she still has, with the name of that right or of her present role.
fn still_in_force(
    rosters: &Rosters,
    roster: &RosterChange,
) -> Vec<(UserId, &'static str, Audience)> {
    let (store, audience, now) = (rosters.store(), roster.audience, Rosters::NOW);
    let right = |user: UserId, right: Right| {
        (rosters.role(user, audience, now).is_some() && store.user(user)?.has(right, now))
            .then_some((user, right.name(), audience))
    };
    let place = |user: &UserId| {
        let awaited = || {
            let waiting = rosters.circle(audience.circle()?)?.waiting(store);
            waiting
                .into_iter()
                .find_map(|(it, role, _)| (it == *user).then_some(role))
        };
        let role = rosters.role(*user, audience, now).or_else(awaited)?;
        Some((*user, role.name(), audience))
    };
    Vec::from_iter(match &roster.change {
        Change::Circle(CircleChange::Add { users, .. }) => {
            return users.iter().filter_map(place).collect();
        }
        Change::Circle(CircleChange::Confirm { user, .. }) => place(user),
        Change::Store(StoreChange::Confirm(device)) => {
            store.principal(*device).and_then(|it| place(&it.user))
        }
        Change::Store(StoreChange::Grant {
            user,
            right: given,
            granted: true,
        }) if *given != Right::Listed => right(*user, *given),
        Change::Store(StoreChange::Invite {
            keys,
            invitee: Invitee::NewUser { admin: true, .. },
            ..
        }) => right(UserId::enrolled_by(keys.id()), Right::Admin),
        Change::Store(StoreChange::Keeper {
            user,
            trusted: true,
        }) => {
            let keeps = store.user(*user).is_some_and(|it| it.is_keeper(now));
            keeps.then_some((*user, "keeper", audience))
        }
        Change::Store(_)
        | Change::Circle(_)
        | Change::Key(_)
        | Change::Snapshot(_)
        | Change::Recovery(_) => None,
    })
}
