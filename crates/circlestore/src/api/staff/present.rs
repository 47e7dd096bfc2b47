//! What the rosters already have of a directory's people and circles.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, CircleId, CircleRoster, Invitee, Keyring, PrincipalKind, Role, Rosters, UserId,
};

use crate::{Error, Result};

/// A user or an invited person whom a directory has enrolled.
pub(super) struct Enrolled {
    pub user: UserId,
    pub id: String,
    pub name: String,
    /// Who invited her, until she has joined.
    pub inviter: Option<UserId>,
}

/// A circle that the operator is in, and that a directory could mean.
pub(super) struct KnownCircle<'a> {
    pub id: CircleId,
    pub roster: &'a CircleRoster,
    pub is_managed: bool,
    /// A directory has made or adopted it.
    pub is_marked: bool,
}

/// Users and then invited people, in the log's order. If two admins have enrolled one id at once, only the first counts.
pub(super) fn people(rosters: &Rosters, keyring: &Keyring) -> Result<Vec<Enrolled>> {
    let store = rosters.store();
    let users = store.users().map(|(id, it)| {
        let rank = (it.span.until.is_some(), false, it.span.from);
        (rank, id, None, it.name.0, &it.name.1)
    });
    let invited = store.unused_invites().filter_map(|(_, code)| {
        if let PrincipalKind::Invite { invitee, .. } = &code.kind
            && let Invitee::NewUser { epoch, name, .. } = &**invitee
        {
            let rank = (false, true, code.span.from);
            return Some((rank, code.user, store.maker_of(code), *epoch, name));
        }
        None
    });
    let mut all = Vec::from_iter(users.chain(invited));
    all.sort_by_key(|(rank, ..)| *rank);
    let (mut people, mut ids) = (Vec::new(), BTreeSet::new());
    for (_, user, inviter, epoch, sealed) in all {
        let Some(key) = keyring.get(Audience::Store, epoch) else {
            // Unless a reset has given the key up, it is still to come, and she would be invited twice.
            let audience = Audience::Store;
            let given_up = rosters
                .epochs(audience)
                .and_then(|it| it.get(epoch)?.voided_at);
            given_up.ok_or(Error::BadKey { audience, epoch })?;
            continue;
        };
        if let Some((name, Some(id))) = key.open_label(sealed).map(|it| (it.name, it.directory_id))
            && ids.insert(id.clone())
        {
            people.push(Enrolled {
                user,
                id,
                name,
                inviter,
            });
        }
    }
    Ok(people)
}

/// Under their names in lower case. Only circles that the operator or an admin has created count. Otherwise anyone who may create
/// one could give it a team's name, and be sent that team's staff.
pub(super) fn circles<'a>(
    rosters: &'a Rosters,
    keyring: &Keyring,
    operator: UserId,
) -> BTreeMap<String, Vec<KnownCircle<'a>>> {
    let mut circles = BTreeMap::<_, Vec<_>>::new();
    let is_trusted = |it: &UserId| *it == operator || rosters.store().was_ever_admin(*it);
    for id in rosters.circles_of(operator, Rosters::NOW) {
        if let Some(roster) = rosters.circle(id)
            && let Some((epoch, sealed)) = roster.name()
            && let Some(label) = keyring
                .get(id.into(), *epoch)
                .and_then(|it| it.open_label(sealed))
        {
            // A roster forgets a creator who has long left, and who can then read nothing of it.
            let mut creators = (roster.named())
                .filter(|it| roster.began_with(*it) && rosters.store().custodian() != Some(*it));
            if creators.all(|it| is_trusted(&it)) {
                circles
                    .entry(label.name.to_lowercase())
                    .or_default()
                    .push(KnownCircle {
                        id,
                        roster,
                        is_managed: rosters.role(operator, id.into(), Rosters::NOW)
                            == Some(Role::Manager),
                        is_marked: label.directory_id.is_some(),
                    });
            }
        }
    }
    circles
}
