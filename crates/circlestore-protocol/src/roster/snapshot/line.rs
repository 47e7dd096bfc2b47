//! Checking a snapshot's line of signers.
//!
//! A device that has not followed a roster cannot check what its snapshot says. It checks instead
//! that the signer was made an admin or a manager by someone who had been made one, and so on back to
//! someone whom it knows. A newcomer knows only the founder or the circle's creator. A device that has had
//! the roster starts from those who had that right when it last looked, and counts no entry that it has already
//! passed. So someone whose removal it has seen can never sign for it again.
//!
//! A circle that [lets any member sign](lets_any_member_sign) has lines that show only who was let in.
//!
//! People are named by [tags](MemberTag), which cover the keys of their first devices. An admin
//! therefore gains nothing by what she says of them in the store's snapshot.

use std::collections::{BTreeMap, BTreeSet};

use super::{adds_managers, lets_any_member_sign, passes_in, users_named};
use crate::{
    Audience, Change, CircleChange, CircleId, Denial, DeviceId, Fingerprint, Invitee, MemberTag,
    Pass, Position, PrincipalKind, PublicKeys, Rejection, RosterChange, Rosters, SignerLink,
    StoreChange, StoreId, StoreRoster, UserId, VerifiedEntry, denial::require, roster::RosterCore,
};

/// Whose entries count, at some point in a line.
pub(super) struct Signers<'a> {
    id: StoreId,
    audience: Audience,
    /// Where authors' devices are looked up. Its users' chains of devices have been checked.
    store: &'a StoreRoster,
    /// The roster as this device has had it, and the position up to which it knows that to be whole.
    known: Option<(&'a RosterCore, Position)>,
    /// Whether it is enough for a signer to have been a member.
    is_for_any_member: bool,
    tags: BTreeSet<MemberTag>,
    admins: BTreeSet<UserId>,
    /// The devices and codes that admins' appointments have named, each with how many changes its appointment had seen.
    appointed: BTreeMap<Fingerprint, u64>,
    /// Devices whose entries count, whoever their users are.
    devices: BTreeSet<DeviceId>,
    /// The codes whose holders become admins, with the users that they enrol.
    codes: BTreeMap<DeviceId, (PublicKeys, UserId)>,
}

impl Rosters {
    /// The admins' devices and unused codes that are in good standing, and the unused codes that will make an admin.
    pub(in crate::roster) fn devices_of_admins(&self) -> Vec<DeviceId> {
        let store = &self.store;
        let signers = Signers::new(self, store, Audience::Store, Position::START, false);
        let held = store
            .current_admins()
            .flat_map(|it| store.principals_of(it));
        let held = held
            .map(|(id, _)| id)
            .filter(|it| store.is_in_good_standing(*it));
        held.chain(signers.codes.into_keys()).collect()
    }

    /// Whether the store's snapshot is signed by a device that `is_named` as an admin's, or by someone who has had her
    /// right from such a device after the roster had `length` changes.
    pub(in crate::roster) fn line_leads_from(
        &self,
        is_named: impl Fn(DeviceId) -> bool,
        length: u64,
        store: &StoreRoster,
        line: &[SignerLink],
    ) -> bool {
        let empty = Self::new(self.id);
        let mut signers = Signers::new(&empty, store, Audience::Store, Position::START, false);
        let authors = line.iter().map(|it| it.entry.author);
        signers.devices = authors.filter(|it| is_named(*it)).collect();
        let admins = store
            .admins
            .iter()
            .filter_map(|it| Some((*it, store.user(*it)?)));
        let named = admins.filter(|(_, user)| user.principals.iter().any(|it| is_named(*it)));
        signers.admins = named.map(|(id, _)| id).collect();
        let Some((last, earlier)) = line.split_last() else {
            return false;
        };
        for (link, roster) in earlier
            .iter()
            .filter_map(|it| Some((it, it.entry.roster()?)))
        {
            if let Change::Store(StoreChange::Invite { keys, invitee, .. }) = &roster.change
                && is_named(keys.id())
            {
                signers.note_code(*keys, invitee);
            } else if let Change::Store(StoreChange::Found { .. }) = roster.change {
                // The founder can sign another that has seen any number of changes.
            } else if roster.seen.length >= length {
                let _ = signers.take(link);
            }
        }
        signers.take(last).is_ok()
    }
}

impl<'a> Signers<'a> {
    /// Starts from what `rosters` know of an audience, which they have followed up to `followed`.
    fn new(
        rosters: &'a Rosters,
        store: &'a StoreRoster,
        audience: Audience,
        followed: Position,
        is_for_any_member: bool,
    ) -> Self {
        let record = rosters.record(audience);
        let known = record.filter(|record| record.chain.head().length > 0);
        let mut signers = Self {
            id: rosters.id,
            audience,
            store,
            known: known.map(|record| (record, record.chain.last().max(followed))),
            is_for_any_member,
            tags: BTreeSet::new(),
            admins: BTreeSet::new(),
            appointed: BTreeMap::new(),
            devices: BTreeSet::new(),
            codes: BTreeMap::new(),
        };
        match (audience.circle(), signers.known) {
            (_, None) => {}
            (None, Some(_)) => signers.start_from_admins(&rosters.store),
            (Some(circle), Some((_, at))) => {
                let roster = &rosters.circles[&circle];
                let is_in = |user: &UserId| {
                    roster.has_member(store, *user, at)
                        || store.user(*user).is_some_and(|it| it.first_joined() > at)
                };
                let may_sign =
                    |user: &UserId| is_for_any_member || roster.managing_since(*user, at).is_some();
                for user in roster.listed(at).filter(may_sign) {
                    signers.tags.extend(roster.pass_tag(audience, user));
                    if let Some(period) = roster.period_at(user, at).filter(|_| is_in(&user)) {
                        signers.name(user, roster.first_keys_of(store, user, at), period.from);
                    }
                }
            }
        }
        signers
    }

    fn start_from_admins(&mut self, known: &StoreRoster) {
        for admin in known.current_admins() {
            let first_keys = known
                .user(admin)
                .and_then(|it| it.first_keys_at(Rosters::NOW));
            self.name(admin, first_keys, Position::START);
        }
        for (_, code) in known.unused_invites() {
            if let PrincipalKind::Invite { invitee, .. } = &code.kind {
                self.note_code(code.keys, invitee);
            }
        }
    }

    /// Returns the line's last entry, if its author had her right from the others, or from someone whom
    /// `rosters` know to have had it at `followed`.
    pub fn follow(
        rosters: &'a Rosters,
        store: &'a StoreRoster,
        audience: Audience,
        followed: Position,
        line: &[SignerLink],
    ) -> Result<VerifiedEntry, Denial> {
        let is_for_any_member = line.first().is_some_and(|first| {
            let mut newcomer = Self::new(rosters, store, audience, followed, true);
            newcomer.known = None;
            // Its creator can sign a second first entry at any time. Of one that was given back after a
            // restart, a roster has only the digest of the entry that carried it.
            let is_the_known_one = |entry: VerifiedEntry| {
                let known = rosters.record(audience).map(|it| it.first_entry);
                known.is_none_or(|(position, digest)| {
                    digest == entry.digest() || rosters.restarts().open_at(position).is_some()
                })
            };
            first.entry.roster().is_some_and(lets_any_member_sign)
                && newcomer.take(first).is_ok_and(is_the_known_one)
        });
        let mut signers = Self::new(rosters, store, audience, followed, is_for_any_member);
        require(
            line.is_sorted_by(|a, b| a.position < b.position),
            Denial::OutOfOrder,
        )?;
        let (last, earlier) = line.split_last().ok_or(Denial::Invalid)?;
        for link in earlier {
            // A line has many appointments, and not only those that lead to this signer.
            // One that cannot be followed names nobody.
            let _ = signers.take(link);
        }
        signers.take(last)
    }

    fn take(&mut self, link: &SignerLink) -> Result<VerifiedEntry, Denial> {
        let roster = link.entry.roster().ok_or(Denial::Invalid)?;
        require(
            roster.audience == self.audience && roster.returned.is_none(),
            Denial::Invalid,
        )?;
        require(self.is_news(link, roster), Denial::OutOfOrder)?;
        let author = link.entry.author;
        let keys = roster.change.enrolling_keys();
        let keys = keys.or_else(|| Some(self.store.principal(author)?.keys));
        let entry = (link.entry.clone()).verify(self.id, keys.ok_or(Denial::BadSignature)?)?;

        if let Change::Store(StoreChange::Found { keys, .. }) = &roster.change {
            require(
                self.known.is_none() && keys.store() == self.id,
                Denial::Invalid,
            )?;
            let founder = UserId::enrolled_by(keys.id());
            self.name(founder, Some(keys.fingerprint()), Position::START);
        } else if let Change::Store(StoreChange::Join { invite, keys, .. }) = &roster.change {
            let (code, user) = self.codes.remove(invite).ok_or(Rejection::InviteEnded)?;
            require(entry.is_vouched_for(self.id, &code), Denial::BadSignature)?;
            self.name(user, Some(keys.fingerprint()), Position::START);
        } else if let Change::Circle(CircleChange::Create { .. }) = &roster.change {
            let id = CircleId::created_by(self.store.first_id(author), entry.stamp.id);
            require(
                self.known.is_none() && self.audience == id.into(),
                Denial::Invalid,
            )?;
            let creator = self.store.acting_user(author, link.position)?;
            let users = match self.is_for_any_member {
                true => self.store.first_members(creator, link.position),
                false => vec![creator],
            };
            self.name_all(&users, roster, link.position);
        } else if let Change::Circle(CircleChange::Enter { proof, .. }) = &roster.change {
            let user = self.store.acting_user(author, link.position)?;
            let (pass, circle) = (link.pass.as_deref())
                .zip(self.audience.circle())
                .ok_or(Denial::Invalid)?;
            require(
                self.tags
                    .contains(&MemberTag::of_pass(self.audience, user, pass))
                    && pass.signed(Pass::proof(self.id, circle, author), *proof),
                Rejection::NotPermitted,
            )?;
            self.name_all(&[user], roster, link.position);
        } else {
            self.check_author(link)?;
            let is_in_a_circle = self.audience != Audience::Store;
            if is_in_a_circle && !self.is_for_any_member && !adds_managers(&roster.change) {
                return Ok(entry);
            }
            if let ([admin], [_, devices @ ..]) =
                (users_named(&roster.change), &roster.first_keys[..])
                && !is_in_a_circle
                && !devices.is_empty()
            {
                self.admins.insert(*admin);
                let named = devices.iter().flatten();
                self.appointed
                    .extend(named.map(|it| (*it, roster.seen.length)));
                return Ok(entry);
            }
            self.tags.extend(passes_in(roster));
            self.name_all(users_named(&roster.change), roster, link.position);
            if let Change::Store(StoreChange::Invite { keys, invitee, .. }) = &roster.change {
                self.note_code(*keys, invitee);
            } else if let Change::Snapshot(snapshot) = &roster.change {
                self.tags.extend(&snapshot.members);
            }
        }
        Ok(entry)
    }

    /// Whether the known roster could take this entry as one of its next. Its position is only a
    /// relay's word, but its sequence number and what it has seen are signed.
    fn is_news(&self, link: &SignerLink, roster: &RosterChange) -> bool {
        self.known.is_none_or(|(record, followed)| {
            let last = record.numbers.get(&link.entry.author);
            link.position > followed
                && roster.seen.length >= record.numbered_since
                && last.is_none_or(|last| last.number < link.entry.stamp.number)
        })
    }

    fn check_author(&self, link: &SignerLink) -> Result<(), Denial> {
        if self.devices.contains(&link.entry.author) {
            return Ok(());
        }
        let id = self.store.acting_user(link.entry.author, link.position)?;
        let user = self.store.user(id).ok_or(Rejection::UnknownUser)?;
        require(
            !self.store.is_on_hold(id, link.position),
            Rejection::Unconfirmed,
        )?;
        let is_named = |first_keys| self.tags.contains(&self.tag(id, first_keys, link.since));
        // Whoever lets in an invited person without a pass cannot name her keys. That holds only for
        // the keys with which she then joins by that invite, and not for those of a replacement code.
        let has_joined_once =
            (user.span_at(link.position)).is_some_and(|it| it.from == user.first_joined());
        let was_invited = self.audience != Audience::Store
            && has_joined_once
            && is_named(self.store.renewal_keys(id, Rosters::NOW));
        let first_keys = user.first_keys_at(link.position);
        require(
            first_keys.is_some() && is_named(first_keys)
                || was_invited
                || self.is_appointed(link.entry.author),
            Rejection::NotPermitted,
        )
    }

    /// Whether an appointment names a device, or one from which it has been linked or copied since.
    fn is_appointed(&self, device: DeviceId) -> bool {
        let seen_by_appointment = |id| {
            self.appointed
                .get(&self.store.principal(id)?.keys.fingerprint())
        };
        self.store.sponsors_since(device, 0).any(|named| {
            seen_by_appointment(named).is_some_and(|seen| {
                self.store
                    .sponsors_since(device, *seen)
                    .any(|it| it == named)
            })
        })
    }

    fn name_all(&mut self, users: &[UserId], roster: &RosterChange, position: Position) {
        for (user, first_keys) in users.iter().zip(&roster.first_keys) {
            self.name(*user, *first_keys, position);
        }
    }

    /// Only where snapshots name signers must a tag say which membership period it stands for.
    fn tag(&self, user: UserId, first_keys: Option<Fingerprint>, since: Position) -> MemberTag {
        let since = Some(since).filter(|_| self.is_for_any_member);
        MemberTag::new(self.audience, user, first_keys, since.unwrap_or_default())
    }

    fn name(&mut self, user: UserId, first_keys: Option<Fingerprint>, since: Position) {
        self.tags.insert(self.tag(user, first_keys, since));
        if self.audience == Audience::Store {
            self.admins.insert(user);
        }
    }

    fn note_code(&mut self, keys: PublicKeys, invitee: &Invitee) {
        let user = match invitee {
            Invitee::NewUser { admin: true, .. } => UserId::enrolled_by(keys.id()),
            Invitee::Replacement { user } | Invitee::SafeReplacement { user }
                if self.admins.contains(user) =>
            {
                *user
            }
            Invitee::NewUser { .. }
            | Invitee::Renewal { .. }
            | Invitee::Replacement { .. }
            | Invitee::SafeReplacement { .. }
            | Invitee::OwnDevice
            | Invitee::PaperKey
            | Invitee::Custodian { .. } => return,
        };
        self.codes.insert(keys.id(), (keys, user));
    }
}
