//! What a code tells the new device of the store's roster, and a link of its user's circles too.
//!
//! A relay can end a circle's roster before a removal, and a removed manager can go on from there. A device
//! that has read the removal refuses both. So a link says how far its maker had read each roster that has
//! had one, and who managed that circle then. The new device takes only a roster that leads through that point.
//!
//! A former admin, or the holder of an admin's revoked device or cancelled code, can do the same to the store. So its roster is
//! listed like a circle's once it has had one. After a later restart a code says nothing, so that restart must be by a device that it names.
//!
//! A link must stay short, so it holds short hashes. They are salted with its seed, which leaves a forger one guess.
//! If those are too many, the code has only the hash of a **list** of them. Relays keep that beside the code's wraps, and
//! the new device reads no roster before it has the list.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CircleRoster, Rosters, RowKey, StoreRoster, snapshot::appointed_by};
use crate::{
    Audience, Change, CircleId, Denial, DeviceId, Epoch, Hash, Invitee, Position, PrincipalKind,
    Rejection, Right, RosterChange, SignerLink, StoreChange, UserId, VerifiedEntry, Wrap,
    codec::{decode, digest, encode, prefix},
    denial::require,
};

/// With so many, a code still fits a QR code that a phone can scan from another's screen.
const MOST_BYTES_IN_A_CODE: usize = 512;
/// A device counts as an admin's through no more links and copies than this, since the code was made.
const LONGEST_DESCENT: usize = 64;

type ShortHash = [u8; 4];

/// The rosters that a link's maker had. The default says nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownCircles {
    /// After any other restart the log has another history, of which this says nothing.
    restarts: Vec<ShortHash>,
    circles: Vec<KnownCircle>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct KnownCircle {
    /// It is longer than the others, since an admin's device compares it with every circle.
    id: [u8; 6],
    length: u64,
    head: ShortHash,
    /// For the store, these are the admins' devices and codes, since its roster is what says whose a device is.
    managers: Vec<ShortHash>,
}

/// [`KnownCircles`] as the new device keeps them, without the link's seed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedCircles {
    salt: Hash,
    known: KnownCircles,
}

impl Wrap {
    /// A code's list is filed as a wrap of this epoch, which no audience reaches.
    const LIST: Epoch = Epoch(u32::MAX);

    /// What carries a code's list, after the wraps of the change that makes the code.
    pub fn of_list(code: DeviceId, list: Bytes) -> Self {
        Self {
            audience: Audience::Store,
            epoch: Self::LIST,
            recipient: code,
            bytes: list,
        }
    }

    /// Whether it carries a code's list, and no key.
    pub fn is_list(&self) -> bool {
        (self.audience, self.epoch) == (Audience::Store, Self::LIST)
    }
}

impl KnownCircles {
    /// If these are too long for the code with this seed, leaves only their hash, and returns them as its list.
    pub fn move_to_list(&mut self, seed: &[u8; 32]) -> Option<Bytes> {
        let list = Some(encode(&self.circles)).filter(|it| it.len() > MOST_BYTES_IN_A_CODE)?;
        self.circles = vec![Self::default().expected_by(seed).mention_of(&list)];
        Some(list.into())
    }

    /// What the device that uses the code with this seed is to [expect](Rosters::expect).
    pub fn expected_by(self, seed: &[u8; 32]) -> ExpectedCircles {
        ExpectedCircles {
            salt: digest("salt of known circles", seed),
            known: self,
        }
    }
}

impl ExpectedCircles {
    /// Whether the code has a list, which is not here yet.
    pub fn awaits_its_list(&self) -> bool {
        matches!(&self.known.circles[..], [only] if only.id == self.hash(&"list"))
    }

    /// Puts the code's list in the place of its hash. `None` for any other bytes.
    pub fn with_list(&self, list: &[u8]) -> Option<Self> {
        let mut whole = (self.known.circles == [self.mention_of(list)]).then(|| self.clone())?;
        whole.known.circles = decode(list).ok()?;
        Some(whole)
    }

    /// What a code has in the place of a list.
    fn mention_of(&self, list: &[u8]) -> KnownCircle {
        let hash: [u8; 16] = self.hash(&list);
        KnownCircle {
            id: self.hash(&"list"),
            length: 0,
            head: ShortHash::default(),
            managers: hash.as_chunks().0.to_vec(),
        }
    }

    /// Whether [`Rosters::expect_a_restart`] has taken the place of what the code said.
    pub fn awaits_a_restart(&self) -> bool {
        self.known.circles.iter().any(|it| it.length == u64::MAX)
    }

    fn id_of(&self, audience: Audience) -> [u8; 6] {
        match audience {
            Audience::Store => self.hash(&()),
            Audience::Circle(circle) => self.hash(&circle),
        }
    }

    fn knows_restarts_of(&self, store: &StoreRoster) -> bool {
        let mut restarts = store.restarts.all().iter();
        restarts.all(|it| self.known.restarts.contains(&self.hash(&it.id)))
    }

    /// What stands among the store's managers for a device that must not sign.
    fn bar(&self, device: DeviceId) -> ShortHash {
        self.hash(&(device, false))
    }

    fn hash<const N: usize>(&self, value: &impl Serialize) -> [u8; N] {
        prefix(digest("known circle", &(self.salt, value)))
    }
}

impl Rosters {
    /// What a code with this seed is to say. Only a link has a `user` whose circles it names.
    pub fn known_circles(&self, user: Option<UserId>, seed: &[u8; 32]) -> KnownCircles {
        self.knowledge_for_codes(user)(seed)
    }

    /// The same for any number of seeds, with one pass over the store's roster.
    pub fn knowledge_for_codes(&self, user: Option<UserId>) -> impl Fn(&[u8; 32]) -> KnownCircles {
        let admins = (self.shows_a_former_admin(self.row_keys())).then(|| self.devices_of_admins());
        move |seed| self.known_with(admins.as_deref(), user, seed)
    }

    fn known_with(
        &self,
        admins: Option<&[DeviceId]>,
        user: Option<UserId>,
        seed: &[u8; 32],
    ) -> KnownCircles {
        let salted = KnownCircles::default().expected_by(seed);
        let describe = |(id, circle): (CircleId, &CircleRoster)| {
            let manages = |user: &UserId| {
                circle.managing_since(*user, Self::NOW).is_some()
                    || self.may_sign_snapshot(*user, id.into(), Self::NOW)
            };
            let managers = circle.listed(Self::NOW).filter(manages);
            let head = circle.record.chain.head();
            KnownCircle {
                id: salted.id_of(id.into()),
                length: head.length,
                head: salted.hash(&head),
                managers: managers.map(|it| salted.hash(&it)).collect(),
            }
        };
        let own = user
            .into_iter()
            .flat_map(|user| self.circles_of(user, Self::NOW));
        let own = own.map(|id| (id, &*self.circles[&id]));
        let own = own.filter(|(_, it)| it.has_had_a_removal());
        let store = admins.map(|it| self.known_store(it, &salted));
        let circles: Vec<_> = own.map(describe).chain(store).collect();
        if circles.is_empty() {
            return KnownCircles::default();
        }
        let restarts = self.restarts().all().iter();
        KnownCircles {
            restarts: restarts.map(|it| salted.hash(&it.id)).collect(),
            circles,
        }
    }

    /// Whether someone may hold keys that were an admin's, or would have become that, and are so no longer.
    /// Finding every cancelled code takes long in a large store, so only those in `rows` count.
    pub fn shows_a_former_admin(&self, rows: impl IntoIterator<Item = RowKey>) -> bool {
        let mut ids = rows.into_iter().filter_map(RowKey::principal);
        self.store.has_a_former_admin_device()
            || self.store.may_have_an_earlier_key_of_an_admin()
            || ids.any(|it| self.store.is_cancelled_admin_code(it))
    }

    fn known_store(&self, admins: &[DeviceId], salted: &ExpectedCircles) -> KnownCircle {
        let head = self.store.record.chain.head();
        let barred = self.barred_copies(admins).map(|it| salted.bar(it));
        KnownCircle {
            id: salted.id_of(Audience::Store),
            length: head.length,
            head: salted.hash(&head),
            managers: (admins.iter().map(|it| salted.hash(it)).chain(barred)).collect(),
        }
    }

    /// The revoked or suspended copies of these devices. A copy's proof does not say when it was made, so they would
    /// pass for later ones.
    fn barred_copies(&self, named: &[DeviceId]) -> impl Iterator<Item = DeviceId> {
        let all = (self.store.current_admins()).flat_map(|it| self.store.principals_of(it));
        all.filter(|(_, it)| (it.origin.as_ref()).is_some_and(|it| named.contains(&it.original)))
            .map(|(id, _)| id)
            .filter(|it| !named.contains(it))
    }

    /// Whether a change would pass the right to sign snapshots on without having seen all of a roster that codes can name.
    ///
    /// A new device counts only appointments that have seen all that its code's maker had, since any other may be an old
    /// one that has been undone. A relay therefore has such a change built again.
    pub(super) fn appoints_behind_a_code(&self, author: DeviceId, roster: &RosterChange) -> bool {
        let store = &self.store;
        let is_admins = |id| {
            store
                .principal(id)
                .is_some_and(|it| store.is_admin(it.user))
        };
        let enrols_an_admin = |invitee: &Invitee| {
            matches!(invitee, Invitee::NewUser { admin: true, .. })
                || invitee.replaced().is_some_and(|it| store.is_admin(it))
        };
        let appoints = match &roster.change {
            Change::Store(StoreChange::Invite { invitee: Invitee::OwnDevice | Invitee::PaperKey, .. }) => is_admins(author),
            Change::Store(StoreChange::Invite { invitee, .. }) => enrols_an_admin(invitee),
            Change::Store(StoreChange::Join { invite, .. }) => store.principal(*invite).is_some_and(|code| {
                matches!(&code.kind, PrincipalKind::Invite { invitee, .. } if enrols_an_admin(invitee))
            }),
            Change::Store(StoreChange::Grant { right, granted, .. }) => *right == Right::Admin && *granted,
            other @ (Change::Store(_) | Change::Circle(_) | Change::Key(_) | Change::Snapshot(_) | Change::Recovery(_)) => !appointed_by(other).is_empty(),
        };
        let can_be_named = || match roster.audience.circle() {
            Some(circle) => self
                .circle(circle)
                .is_some_and(CircleRoster::has_had_a_removal),
            None => store.last_loss.max(store.record.horizon) > Position::START,
        };
        appoints
            && self
                .chain(roster.audience)
                .is_some_and(|it| it.head() != roster.seen)
            && can_be_named()
    }

    /// From now on these rosters take no history that contradicts the link. That is not in their rows.
    pub fn expect(&mut self, expected: ExpectedCircles) {
        self.expected = expected;
        self.expected.known.circles.sort_by_key(|it| it.id);
    }

    /// What the link has said of the circles whose rosters have yet to reach that point.
    pub fn still_expected_of_circles(&self) -> ExpectedCircles {
        let reached = (self.circles.keys().map(|it| Audience::from(*it))).filter(|it| {
            self.still_expected(*it).is_none() && self.expected.knows_restarts_of(&self.store)
        });
        let reached = BTreeSet::from_iter(
            reached
                .chain([Audience::Store])
                .map(|it| self.expected.id_of(it)),
        );
        let mut left = self.expected.clone();
        left.known.circles.retain(|it| !reached.contains(&it.id));
        left
    }

    /// What they still hold a history to.
    pub fn expected(&self) -> &ExpectedCircles {
        &self.expected
    }

    /// How many changes the link's maker had seen of a circle, if these rosters have never had as many.
    pub(super) fn expected_length(&self, circle: CircleId) -> Option<u64> {
        Some(self.still_expected(circle.into())?.length)
    }

    /// Whether the store's roster ends before the last change that the code's maker had seen.
    pub fn is_store_cut_short(&self) -> bool {
        self.still_expected(Audience::Store).is_some()
    }

    /// Whether the code with which this device joins rules a change out. A restored log can have such a change.
    pub fn contradicts_code(&self, entry: &VerifiedEntry, position: Position) -> bool {
        let check = |audience| self.check_expected_change(audience, entry, position);
        entry.roster().is_some_and(|it| check(it.audience).is_err())
    }

    /// Lets these rosters leave the history that the code's maker had seen, as a restored log can before its restart.
    /// The store then counts as [cut short](Self::is_store_cut_short) until that restart. This is not in their rows.
    pub fn expect_a_restart(&mut self) {
        let id = self.expected.id_of(Audience::Store);
        let circles = &mut self.expected.known.circles;
        let store = circles.drain(..).find(|it| it.id == id);
        circles.push(KnownCircle {
            id,
            length: u64::MAX,
            head: ShortHash::default(),
            managers: store.map_or(Vec::new(), |it| it.managers),
        });
    }

    /// Passes unless a change takes the place of the last that the link's maker had seen, or is a restart
    /// before that by someone who was no longer an admin.
    pub(super) fn check_expected_change(
        &self,
        audience: Audience,
        entry: &VerifiedEntry,
        position: Position,
    ) -> Result<(), Denial> {
        let Some(known) = self.still_expected(audience) else {
            return Ok(());
        };
        let is_news =
            !(self.expected.known.restarts).contains(&self.expected.hash(&entry.stamp.id));
        if let Some(roster) = entry
            .roster()
            .filter(|it| is_news && it.change.begins_a_restart())
        {
            // A code that names no admin knows of no former one.
            let is_admins = known.managers.is_empty()
                || self.leads_from_named(known, &self.store, entry.author);
            // A chain checks only its recent heads, so a true restart could follow a long false history.
            let has_seen_all = roster.seen == self.store.record.chain.head();
            return require(is_admins && has_seen_all, Denial::Forked);
        }
        let mut chain = self.chain(audience).cloned().unwrap_or_default();
        chain.extend(entry, position);
        let head = chain.head();
        let fits = head.length < known.length || self.expected.hash(&head) == known.head;
        require(fits, Denial::Forked)
    }

    /// A snapshot that passes over that change must be by one of the managers whom the link names, or by someone
    /// whom they have appointed since.
    ///
    /// A true line can lack the appointment, in a circle that lets any member sign. So the link is called out of date,
    /// and nobody is accused.
    pub(super) fn check_expected_signer(
        &self,
        circle: CircleId,
        line: &[SignerLink],
    ) -> Result<(), Denial> {
        let audience = circle.into();
        let (Some(known), Some(last)) = (self.still_expected(audience), line.last()) else {
            return Ok(());
        };
        let seen = |link: &SignerLink| link.entry.roster().map_or(0, |it| it.seen.length);
        if seen(last).saturating_add(1) < known.length {
            return Ok(());
        }
        let mut managers = known.managers.clone();
        let is_by_one_of = |managers: &[ShortHash], link: &SignerLink| {
            let author = self.store.acting_user(link.entry.author, link.position);
            author.is_ok_and(|user| managers.contains(&self.expected.hash(&user)))
                && self.verify(link.entry.clone()).is_ok()
        };
        for link in line.iter().filter(|it| seen(it) >= known.length) {
            let roster = link.entry.roster().filter(|it| it.audience == audience);
            if let Some(roster) = roster.filter(|_| is_by_one_of(&managers, link)) {
                let appointed = appointed_by(&roster.change).iter();
                managers.extend(appointed.map(|it| -> ShortHash { self.expected.hash(it) }));
            }
        }
        require(is_by_one_of(&managers, last), Rejection::InviteEnded)
    }

    /// The same for a snapshot that states this roster of the store. One with a new restart passes over the change too.
    pub(super) fn check_expected_admin(
        &self,
        store: &StoreRoster,
        line: &[SignerLink],
    ) -> Result<(), Denial> {
        let Some(known) = self.still_expected(Audience::Store) else {
            return Ok(());
        };
        let is_earlier = store.record.chain.head().length.saturating_add(1) < known.length;
        let is_named = |id| self.leads_from_named(known, store, id);
        require(
            is_earlier && self.expected.knows_restarts_of(store)
                || self.line_leads_from(is_named, known.length, store, line),
            Rejection::InviteEnded,
        )
    }

    /// Whether the code names a device or a code, or one from which that has been linked or copied since.
    fn leads_from_named(&self, known: &KnownCircle, store: &StoreRoster, id: DeviceId) -> bool {
        let mut chain = store
            .sponsors_since(id, known.length)
            .take(LONGEST_DESCENT)
            .take_while(|it| !known.managers.contains(&self.expected.bar(*it)));
        chain.any(|it| known.managers.contains(&self.expected.hash(&it)))
    }

    fn still_expected(&self, audience: Audience) -> Option<&KnownCircle> {
        let expected = Some(&self.expected).filter(|it| !it.known.circles.is_empty())?;
        let id = expected.id_of(audience);
        let circles = &expected.known.circles;
        let found = &circles[circles.binary_search_by_key(&id, |it| it.id).ok()?];
        let has = self.chain(audience).map(|it| it.head().length);
        let owed = audience.circle().and_then(|it| self.owed_changes.get(&it));
        let has_had = has.max(owed.copied());
        (expected.knows_restarts_of(&self.store) && has_had < Some(found.length)).then_some(found)
    }
}
