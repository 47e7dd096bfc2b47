//! What a relay keeps so that it can delete the changes before a snapshot: the roster as the
//! snapshot states it, and the line of signers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{NO_KEYS, adds_managers, lets_any_member_sign, passes_in, users_named};
use crate::{
    Audience, Change, CircleChange, CircleId, CodeKind, Denial, DeviceId, Entry, FirstSigned,
    Invitee, MemberTag, Period, Position, Principal, PrincipalKind, PublicKeys, RosterChange,
    Rosters, SignerLink, SnapshotCopy, StoreChange, UserId, VerifiedEntry,
    codec::{decode, encode},
    limits,
};

/// The latest snapshot of each roster. It follows from the log alone.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SnapshotArchive {
    /// A clone shares each one until either changes it.
    audiences: BTreeMap<Audience, Arc<Archived>>,
    /// The devices that the store's roster has forgotten. One that is switched on again must still
    /// be told that it was revoked.
    forgotten: BTreeSet<DeviceId>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Archived {
    /// The line up to the latest snapshot, and then the entries since that have named a signer.
    links: Vec<KeptLink>,
    roster: Option<Bytes>,
}

/// A [`SignerLink`], whose entry takes less room as bytes.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct KeptLink {
    position: Position,
    since: Position,
    /// With the user whom it was made for.
    pass: Option<Box<(UserId, PublicKeys)>>,
    author: DeviceId,
    is_snapshot: bool,
    entry: Box<[u8]>,
}

impl SnapshotArchive {
    /// Applies a change to the rosters, and keeps what later devices will need of it.
    pub fn apply(
        &mut self,
        rosters: &mut Rosters,
        entry: &VerifiedEntry,
        position: Position,
    ) -> Result<(), Denial> {
        let roster = entry.roster().ok_or(Denial::Invalid)?;
        let audience = roster.audience;
        let link = KeptLink::of(rosters, entry, roster, position);
        let Change::Snapshot(snapshot) = &roster.change else {
            let link = link.filter(|link| {
                let archived = self.of_appointments(audience);
                archived.is_none_or(|it| it.takes_appointment(rosters, roster, link))
            });
            rosters.apply(entry, position)?;
            if let Some(link) = link {
                let links = &mut self.archived_mut(audience).links;
                links.reserve_exact(1);
                links.push(link);
            }
            return Ok(());
        };
        let stated = rosters
            .roster_stated_by(audience, snapshot, position)?
            .encode();
        let is_device =
            |id: &&DeviceId| (rosters.store.principal(**id)).is_some_and(Principal::is_device);
        let devices: Vec<_> = snapshot.terms.forgets.iter().filter(is_device).collect();
        rosters.apply(entry, position)?;

        self.forgotten.extend(devices);
        let has_appointments = self.of_appointments(audience).is_some();
        let archived = self.archived_mut(audience);
        archived.roster = Some(stated.into_boxed_slice().into());
        if audience == Audience::Store {
            archived.links.retain(|link| !link.is_snapshot);
            archived.links.extend(link);
        } else if has_appointments {
            archived.keep_only_lines_to_managers(rosters, audience);
            archived.links.extend(link);
        } else {
            archived.links.extend(link);
            archived.keep_only_lines_to_signers(rosters, audience);
        }
        archived.links.shrink_to_fit();
        Ok(())
    }

    /// Whether a user may sign an audience's snapshot now, and a line would show that to a new device.
    ///
    /// No entry appoints an heir. So she signs none, and nor do the managers whom she appoints.
    pub fn has_line_to(&self, rosters: &Rosters, user: UserId, audience: Audience) -> bool {
        rosters.may_sign_snapshot(user, audience, Rosters::NOW)
            && !(audience == Audience::Store && rosters.store.may_be_left_out_of_a_code(user))
            && (self.of_appointments(audience))
                .is_none_or(|it| it.present_appointment(rosters, audience, user).is_some())
    }

    /// What it has of a circle whose snapshots only appointed managers sign.
    fn of_appointments(&self, audience: Audience) -> Option<&Archived> {
        let archived = self.audiences.get(&audience)?;
        let first = archived
            .links
            .first()
            .filter(|_| audience != Audience::Store)?;
        (!lets_any_member_sign(&first.change()?)).then_some(archived)
    }

    /// Lets go of its own copy of an audience's roster and snapshot, and shares that of another
    /// follower of the same log. It does so only if both have had the same changes, and says whether
    /// they have. No answer of either is any different afterwards.
    pub fn share(
        &mut self,
        rosters: &mut Rosters,
        (other, other_rosters): (&Self, &Rosters),
        audience: Audience,
    ) -> bool {
        // Its hash covers every change, with its position.
        if rosters.chain(audience) != other_rosters.chain(audience) {
            return false;
        }
        if let Some(archived) = other.audiences.get(&audience) {
            self.audiences.insert(audience, archived.clone());
        }
        let (store, other_store) = (&mut rosters.store, &other_rosters.store);
        if let Some(id) = audience.circle() {
            let circle = other_rosters.circles.get(&id);
            rosters.circles.extend(circle.map(|it| (id, it.clone())));
        } else {
            store.users.share(&other_store.users);
            store.principals.share(&other_store.principals);
        }
        true
    }

    fn archived_mut(&mut self, audience: Audience) -> &mut Archived {
        Arc::make_mut(self.audiences.entry(audience).or_default())
    }

    /// An audience's latest snapshot, with its roster.
    pub fn copy(&self, audience: Audience) -> Option<SnapshotCopy> {
        let archived = self.audiences.get(&audience)?;
        let end = archived.links.iter().rposition(|link| link.is_snapshot)?;
        let link = |kept: &KeptLink| {
            Some(SignerLink {
                position: kept.position,
                since: kept.since,
                pass: kept.pass.as_ref().map(|pass| pass.1.into()),
                entry: decode(&kept.entry).ok()?,
            })
        };
        let line = match audience == Audience::Store || self.of_appointments(audience).is_some() {
            true => (0..=end).collect(),
            false => archived.lines_to([end], audience),
        };
        Some(SnapshotCopy {
            line: (line.into_iter())
                .map(|index| link(&archived.links[index]))
                .collect::<Option<_>>()?,
            roster: archived.roster.clone(),
        })
    }

    /// Whether a device was once in the store, whose roster no longer says so.
    pub fn is_forgotten(&self, device: DeviceId) -> bool {
        self.forgotten.contains(&device)
    }

    /// The devices and codes that the store's roster can forget with this horizon, because no
    /// circle's history needs them. `last_write` gives the position of a circle's latest write.
    ///
    /// A circle whose managers never sign keeps only the devices that its members had while
    /// something happened in it, and so holds up nothing else.
    pub fn forgettable(
        &self,
        rosters: &Rosters,
        horizon: Position,
        last_write: impl Fn(CircleId) -> Position,
    ) -> Vec<DeviceId> {
        let links = self.audiences.values().flat_map(|archived| &archived.links);
        let signers: BTreeSet<_> = links.map(|link| link.author).collect();
        let is_needed_by = |circle: CircleId, span: Period| {
            let record = &rosters.circles[&circle].record;
            let oldest = record.horizon.max(record.first_entry.0);
            let latest = record.chain.last().max(last_write(circle));
            span.from <= latest && span.until.is_none_or(|until| until > oldest)
        };
        // A write that several copies of a device hold must name what each of them has written.
        let live = (rosters.store.principals()).filter(|(_, it)| it.span.until.is_none());
        let first_id = |it: &Principal| Some(it.origin.as_ref()?.first_id);
        let copied: BTreeSet<_> = live.filter_map(|(_, it)| first_id(it)).collect();
        let is_needed = |id: DeviceId, principal: &Principal| {
            let mut circles = rosters
                .circles_of
                .get(&principal.user)
                .into_iter()
                .flat_map(|circles| circles.iter());
            signers.contains(&id)
                || first_id(principal).is_some_and(|it| copied.contains(&it))
                || circles.any(|circle| {
                    is_needed_by(circle, principal.span)
                        || (principal.code_kind() == Some(CodeKind::Invite)
                            && rosters.circles[&circle].remembers_a_pass_of(principal.user))
                })
        };
        (rosters.store).forgettable(horizon, limits::FORGOTTEN, is_needed)
    }
}

impl Archived {
    /// Whether a link makes a manager, by a right that the earlier links show. The rosters are from before it.
    fn takes_appointment(&self, rosters: &Rosters, roster: &RosterChange, link: &KeptLink) -> bool {
        let audience = roster.audience;
        match (&link.pass, rosters.store.principal(link.author)) {
            (Some(pass), _) => {
                let tag = MemberTag::of_pass(audience, pass.0, &pass.1);
                let circle = audience.circle().and_then(|it| rosters.circle(it));
                // As with any appointment, one from before she was last stood down would not do.
                let since = circle.and_then(|it| it.managing_since(pass.0, Rosters::NOW));
                let is_made =
                    |since| (self.links.iter()).any(|it| it.position >= since && it.makes(tag));
                since.is_some_and(is_made)
            }
            (None, author) => {
                let appointment =
                    author.and_then(|it| self.present_appointment(rosters, audience, it.user));
                adds_managers(&roster.change) && appointment.is_some()
            }
        }
    }

    /// The index of the link by which a user is a manager now. An earlier one would not do, since a device
    /// that has seen her stood down counts no entry from before that.
    fn present_appointment(
        &self,
        rosters: &Rosters,
        audience: Audience,
        user: UserId,
    ) -> Option<usize> {
        let circle = rosters.circle(audience.circle()?)?;
        let since = circle.managing_since(user, Rosters::NOW)?;
        (self.links.iter()).rposition(|it| it.position >= since && it.appoints(rosters, user))
    }

    /// Keeps the circle's first entry, its managers' appointments, those of their authors, and so on.
    fn keep_only_lines_to_managers(&mut self, rosters: &Rosters, audience: Audience) {
        let making_of =
            |pass: MemberTag, end: usize| self.links[..end].iter().rposition(|it| it.makes(pass));
        let mut needed = vec![0];
        if let Some(circle) = audience.circle().and_then(|it| rosters.circle(it)) {
            for user in circle.listed(Rosters::NOW) {
                needed.extend(self.present_appointment(rosters, audience, user));
                needed.extend(
                    circle
                        .pass_tag(audience, user)
                        .and_then(|it| making_of(it, self.links.len())),
                );
            }
        }
        let mut kept = BTreeSet::new();
        while let Some(index) = needed.pop() {
            let link = &self.links[index];
            if !kept.insert(link.position) {
                continue;
            }
            needed.extend(match &link.pass {
                Some(pass) => making_of(MemberTag::of_pass(audience, pass.0, &pass.1), index),
                None => rosters.store.principal(link.author).and_then(|author| {
                    (self.links[..index].iter()).rposition(|it| it.appoints(rosters, author.user))
                }),
            });
        }
        self.links.retain(|link| kept.contains(&link.position));
    }

    /// In a circle that lets any member sign: keeps the line to the last link, and to each add that has let in a
    /// present manager as one. A link that was made before such an add needs it, if she signs the next snapshot.
    fn keep_only_lines_to_signers(&mut self, rosters: &Rosters, audience: Audience) {
        let mut ends = Vec::from_iter(self.links.len().checked_sub(1));
        if rosters.store.rules().managers_sign_snapshots
            && let Some(circle) = audience.circle().and_then(|it| rosters.circle(it))
        {
            for user in circle.listed(Rosters::NOW) {
                let since = circle.period_at(user, Rosters::NOW).map(|it| it.from);
                if circle.managing_since(user, Rosters::NOW) == since {
                    ends.extend(self.links.iter().position(|it| Some(it.position) == since));
                }
            }
        }
        let kept = self.lines_to(ends, audience).into_iter();
        self.links = kept.map(|index| self.links[index].clone()).collect();
    }

    /// The indexes of the links in the shortest line to each of these.
    ///
    /// Each signer in it is named by an entry of the same membership period as the one in which she
    /// signed. So a device that has followed the roster up to any position finds one of the members
    /// that it knows there.
    fn lines_to(
        &self,
        ends: impl IntoIterator<Item = usize>,
        audience: Audience,
    ) -> BTreeSet<usize> {
        let (mut needed, mut found) = (Vec::from_iter(ends), BTreeSet::new());
        while let Some(index) = needed.pop() {
            if !found.insert(index) {
                continue;
            }
            let (link, mut before) = (&self.links[index], self.links[..index].iter());
            let names_its_author = |earlier: &KeptLink| {
                earlier.position == link.since
                    || earlier.is_snapshot && earlier.position > link.since
            };
            needed.extend(match &link.pass {
                None => before.position(names_its_author),
                Some(pass) => {
                    let tag = MemberTag::of_pass(audience, pass.0, &pass.1);
                    before.rposition(|earlier| earlier.names(tag))
                }
            });
        }
        found
    }
}

impl KeptLink {
    /// The link that an entry would be, if it can be in a line. The rosters are from before it.
    fn of(
        rosters: &Rosters,
        entry: &Entry,
        roster: &RosterChange,
        position: Position,
    ) -> Option<Self> {
        let store = &rosters.store;
        let makes_an_admin = |invitee: &Invitee| match invitee {
            Invitee::NewUser { admin, .. } => *admin,
            Invitee::Replacement { user } | Invitee::SafeReplacement { user } => {
                store.is_admin(*user)
            }
            Invitee::OwnDevice
            | Invitee::PaperKey
            | Invitee::Custodian { .. }
            | Invitee::Renewal { .. } => false,
        };
        let change = &roster.change;
        let is_snapshot = matches!(change, Change::Snapshot(_));
        let is_entering = matches!(change, Change::Circle(CircleChange::Enter { .. }));
        let names_a_signer = if let Change::Store(StoreChange::Invite { invitee, .. }) = change {
            makes_an_admin(invitee)
        } else if let Change::Store(StoreChange::Join { invite, .. }) = change {
            let code = &store.principal(*invite)?.kind;
            matches!(code, PrincipalKind::Invite { invitee, .. } if makes_an_admin(invitee))
        } else {
            is_entering
                || !users_named(change).is_empty()
                || matches!(
                    change,
                    Change::Store(StoreChange::Found { .. })
                        | Change::Circle(CircleChange::Create { .. })
                )
        };
        if !is_snapshot && !names_a_signer {
            return None;
        }
        let (author, audience) = (entry.actor(), roster.audience);
        let circle = audience.circle().and_then(|circle| rosters.circle(circle));
        let member = circle.zip(store.principal(author).map(|it| it.user));
        let period = member.and_then(|(circle, user)| circle.period_at(user, position));
        let pass = member.and_then(|(circle, user)| Some((user, circle.awaited_pass(user)?.keys)));
        let first_signed = FirstSigned::of(entry)?.entry(audience);
        Some(Self {
            position,
            since: period.map_or(Position::START, |period| period.from),
            pass: pass.filter(|_| is_entering).map(Box::new),
            author,
            is_snapshot,
            entry: encode(&first_signed).into(),
        })
    }

    fn change(&self) -> Option<RosterChange> {
        decode::<Entry>(&self.entry).ok()?.roster().cloned()
    }

    /// Whether it lists a pass.
    fn names(&self, pass: MemberTag) -> bool {
        self.change().is_some_and(|roster| {
            matches!(&roster.change, Change::Snapshot(it) if it.members.contains(&pass))
                || passes_in(&roster).any(|tag| tag == pass)
        })
    }

    /// In a line of appointments: whether it makes a pass. A snapshot lists plain members' passes too, so
    /// a reader takes none from it.
    fn makes(&self, pass: MemberTag) -> bool {
        !self.is_snapshot && self.names(pass)
    }

    /// In a line of appointments: whether it makes a user a manager. A circle's first entry does that for its
    /// author, and so does the showing of a pass.
    fn appoints(&self, rosters: &Rosters, user: UserId) -> bool {
        let Some(roster) = self.change().filter(|_| !self.is_snapshot) else {
            return false;
        };
        if !adds_managers(&roster.change) {
            return (rosters.store.principal(self.author)).is_some_and(|it| it.user == user);
        }
        let mut named = users_named(&roster.change).iter().zip(&roster.first_keys);
        named.any(|(named, keys)| *named == user && *keys != Some(NO_KEYS))
    }
}
