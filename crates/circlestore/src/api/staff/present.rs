//! What the rosters already have of a directory's people and circles.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, CircleId, CircleRoster, Keyring, PrincipalKind, Role, Rosters, UserId,
};

use super::{history::DirectoryHistory, names::Mark};
use crate::{Error, Result, storage::people::label_of};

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
    pub name: String,
    /// The mark that is sealed with its name.
    pub mark: Option<Mark>,
    /// The hash of the name under which a directory last listed it, or else of its own.
    pub listed_as: String,
    pub owner: Owner,
    pub is_managed: bool,
}

/// Whose directory a circle belongs to. Of two circles with one name, the earlier variant is the one that is meant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Owner {
    Operator,
    /// Another's, which the operator takes over by listing it: she is an admin, or its owner has left it.
    Predecessor,
    /// It was made by hand.
    Nobody,
    /// Another's, which may only happen to have the name of one of the operator's teams.
    Other,
}

/// Users and then invited people, in the log's order. If two admins have enrolled one id at once, only the first counts.
pub(super) fn people(rosters: &Rosters, keyring: &Keyring) -> Result<Vec<Enrolled>> {
    let store = rosters.store();
    let users = store.users().map(|(id, it)| {
        let rank = (it.span.until.is_some(), false, it.span.from);
        (rank, id, None, it.name.0, &it.name.1)
    });
    let invited = store.unused_invites().filter_map(|(_, code)| {
        let first = store
            .first_invite(code.user)
            .filter(|_| store.user(code.user).is_none())?;
        let (epoch, name) = store.name_of(code.user)?;
        Some((
            (false, true, first.span.from),
            code.user,
            store.maker_of(code),
            epoch,
            name,
        ))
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

/// The users whom some admin's listing has had by their user ids, with their names in the store once they have joined.
pub(super) fn adopted(rosters: &Rosters, keyring: &Keyring) -> Vec<(UserId, String)> {
    let store = rosters.store();
    let name = |user| Some(store.user(user).and(label_of(store, keyring, user))?.name);
    let named = |user| (user, name(user).unwrap_or_else(|| user.to_string()));
    store.listed_users().map(named).collect()
}

/// An invite of a directory's that has ended unused.
pub(super) struct EndedInvite {
    /// The id that she would have had.
    pub user: UserId,
    pub is_revoked: bool,
}

/// Each person's latest, by her id. `revoked` has the revocations that the roster is too old to show.
pub(super) fn ended_invites(
    rosters: &Rosters,
    keyring: &Keyring,
    revoked: &BTreeSet<UserId>,
    now_ms: u64,
) -> BTreeMap<String, EndedInvite> {
    let store = rosters.store();
    let mut codes = Vec::from_iter(store.principals().map(|(_, it)| it));
    codes.retain(|it| it.span.until.is_some() && store.user(it.user).is_none());
    codes.sort_by_key(|it| it.span.from);
    let mut people = BTreeMap::new();
    for code in codes {
        if let PrincipalKind::Invite { maker, .. } = &code.kind
            && let Some(id) = label_of(store, keyring, code.user).and_then(|it| it.directory_id)
            && let Some(end) = code.span.until
        {
            // An invite also ends with the device that made it, and with its maker's time as an admin.
            let ended_with_maker = (store.principal(*maker))
                .is_some_and(|it| it.span.until == Some(end) || !store.is_admin_at(it.user, end));
            let user = code.user;
            let is_revoked = match store.rules_at(end).invites_are_marked {
                true => store.invite_marks(user).is_revoked,
                false => revoked.contains(&user) || !(ended_with_maker || code.has_expired(now_ms)),
            };
            people.insert(id, EndedInvite { user, is_revoked });
        }
    }
    people
}

/// The operator's circles, in the order of their owners and then of the log.
pub(super) fn circles<'a>(
    rosters: &'a Rosters,
    keyring: &Keyring,
    operator: UserId,
    history: &DirectoryHistory,
) -> Vec<KnownCircle<'a>> {
    let store = rosters.store();
    let known = rosters.circles_of(operator, Rosters::NOW).filter_map(|id| {
        let roster = rosters.circle(id)?;
        let (epoch, sealed) = roster.name()?;
        let label = keyring.get(id.into(), *epoch)?.open_label(sealed)?;
        let mark = label.directory_id.map(Mark);
        let remembered = history.circles.get(&id).cloned().map(Mark);
        // A roster forgets a creator who has long left, and who can then read nothing of it.
        let creator =
            (roster.named()).find(|it| roster.began_with(*it) && store.custodian() != Some(*it));
        // Otherwise anyone who may create a circle could give it a team's name, and be sent that team's staff.
        let is_trusted = remembered.is_some()
            || creator.is_none_or(|it| it == operator || store.was_ever_admin(it));
        // An app from before format 8 drops the mark when it renames a circle.
        let lasting = mark.as_ref().or(remembered.as_ref());
        let owner = match lasting {
            None if is_trusted => Owner::Nobody,
            None => return None,
            Some(_) if !is_trusted => Owner::Other,
            Some(mark) => {
                // An empty mark names nobody. It is its creator's while she is in the circle.
                let is_empty = mark.listed_as().is_none();
                let owns = |it: &UserId| mark.is_of(*it) || is_empty && creator == Some(*it);
                match roster.members(store, Rosters::NOW).find(owns) {
                    Some(user) if user == operator => Owner::Operator,
                    None if is_empty => Owner::Operator,
                    Some(_) if !store.is_admin(operator) => Owner::Other,
                    Some(_) | None => Owner::Predecessor,
                }
            }
        };
        let listed_as = (lasting.and_then(Mark::listed_as))
            .map_or_else(|| Mark::hash_of_name(&label.name), str::to_owned);
        Some(KnownCircle {
            id,
            roster,
            name: label.name,
            mark,
            listed_as,
            owner,
            is_managed: rosters.role(operator, id.into(), Rosters::NOW) == Some(Role::Manager),
        })
    });
    let mut known = Vec::from_iter(known);
    known.sort_by_cached_key(|it| (it.owner, rosters.created_at(it.id.into())));
    known
}
