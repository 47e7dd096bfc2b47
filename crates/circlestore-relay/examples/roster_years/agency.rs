//! The people who make the changes, and the log as a relay would keep it.

use std::collections::{BTreeMap, VecDeque};

use circlestore_protocol::{codec::encode, message::PositionedEntry, *};
use circlestore_relay::Limits;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    followers::{Follower, Step},
    joining,
};

const USERS: usize = 12_000;
const CIRCLES: usize = 8_000;
const MEMBERS: usize = 10;
/// Each is a removal, an opening and an add.
const REPLACEMENTS_A_DAY: usize = 500 * 24 / 2;
/// Between two changes, so that positions are as long as they would be.
const WRITES: u64 = 55;
const DAYS_TO_THE_HORIZON: usize = 9;
const ADMIN: usize = 0;

/// An encoded entry, at its position.
type KeptChange = (Position, Box<[u8]>);

struct Person {
    id: UserId,
    devices: Vec<(Identity, Stamp)>,
}

pub struct Agency {
    rosters: Rosters,
    archive: SnapshotArchive,
    /// Each roster's changes that a relay would not have deleted.
    log: BTreeMap<Audience, VecDeque<KeptChange>>,
    /// The first `CIRCLES` each manage one circle.
    people: Vec<Person>,
    /// Each circle's members. The first is its manager.
    circles: Vec<(CircleId, Vec<usize>)>,
    position: Position,
    /// Where each day began.
    days: Vec<Position>,
    /// The day of each roster's latest snapshot.
    signed_on: BTreeMap<Audience, usize>,
    rng: StdRng,
    followers: [Follower; 2],
    changes: u64,
    snapshots: u64,
}

fn sealed(bytes: usize) -> Sealed {
    Sealed {
        nonce: [0; 12],
        bytes: vec![0; bytes].into(),
    }
}

impl Agency {
    pub fn found() -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let founder = Identity::generate(&mut rng);
        let keys = founder.keys();
        let mut agency = Self {
            rosters: Rosters::new(keys.store()),
            archive: SnapshotArchive::default(),
            log: BTreeMap::new(),
            people: vec![Person {
                id: UserId::enrolled_by(keys.id()),
                devices: vec![(founder, Stamp::default())],
            }],
            circles: Vec::new(),
            position: Position::START,
            days: Vec::new(),
            signed_on: BTreeMap::new(),
            rng,
            followers: ["relay", "admin"].map(|role| Follower::start(role, keys)),
            changes: 0,
            snapshots: 0,
        };
        let found = StoreChange::Found {
            keys,
            commitment: Hash::default(),
            name: sealed(30),
            schema: sealed(4000),
            start: circlestore_protocol::Start::new(
                circlestore_protocol::StoreFormat::NEWEST,
                false,
            ),
        };
        agency.change((ADMIN, 0), Audience::Store, Change::Store(found));
        (1..USERS).for_each(|person| agency.hire(person));
        (0..USERS * 3 / 2).for_each(|device| agency.link(device % USERS));
        (0..CIRCLES).for_each(|manager| agency.create(manager));
        agency
    }

    pub fn live_a_day(&mut self, phones: usize, hires: usize) {
        self.days.push(self.position);
        for _ in 0..REPLACEMENTS_A_DAY {
            let (circle, place) = (
                self.rng.random_range(0..CIRCLES),
                self.rng.random_range(1..MEMBERS),
            );
            self.replace_member(circle, place);
        }
        (0..phones).for_each(|_| self.replace_a_phone());
        (0..hires).for_each(|_| self.replace_a_nurse());
        self.sign_if_due(ADMIN, Audience::Store);
        self.tell(&Step::EndOfDay);
    }

    pub fn report(&mut self) {
        let kept = self.log.values().flatten();
        let (count, bytes) =
            kept.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.1.len()));
        println!(
            "  log:   {} changes and {} snapshots so far, of which {count} entries of {:.1} MB are kept",
            self.changes,
            self.snapshots,
            bytes as f64 / 1e6,
        );
        for follower in &mut self.followers {
            follower.report();
        }
        for (name, person) in [("a nurse", USERS - 1), ("an admin", ADMIN)] {
            let user = self.people[person].id;
            let circles = self.rosters.circles().map(|(circle, _)| circle);
            let circles = circles.filter(|it| self.rosters.sees_roster(user, *it, Rosters::NOW));
            let audiences = [Audience::Store]
                .into_iter()
                .chain(circles.map(Audience::from));
            let sent: Vec<_> = audiences.map(|it| self.sent_to_a_newcomer(it)).collect();
            joining::report(name, self.rosters.id(), &sent);
        }
    }

    pub fn finish(self) {
        self.followers.into_iter().for_each(Follower::finish);
    }

    fn sent_to_a_newcomer(&self, audience: Audience) -> joining::Sent {
        let snapshot = self.rosters.latest_snapshot(audience);
        let later = self.log[&audience]
            .iter()
            .filter(|(at, _)| Some(*at) > snapshot);
        let entry = |(position, bytes): &KeptChange| PositionedEntry {
            position: *position,
            entry: codec::decode(bytes).expect("it was encoded here"),
        };
        (self.archive.copy(audience), later.map(entry).collect())
    }

    fn hire(&mut self, person: usize) {
        let epoch = self.rosters.open_epoch(Audience::Store, Rosters::NOW);
        let invitee = Invitee::NewUser {
            admin: false,
            epoch: epoch.expect("every revocation is followed by an opening"),
            name: sealed(30),
        };
        let code = self.make_code((ADMIN, 0), invitee);
        let hired = Person {
            id: UserId::enrolled_by(code.id()),
            devices: Vec::new(),
        };
        match self.people.get_mut(person) {
            Some(leaver) => *leaver = hired,
            None => self.people.push(hired),
        }
        self.join(person, &code);
    }

    fn link(&mut self, person: usize) {
        let maker = self.rng.random_range(0..self.people[person].devices.len());
        let code = self.make_code((person, maker), Invitee::OwnDevice);
        self.join(person, &code);
    }

    fn make_code(&mut self, maker: (usize, usize), invitee: Invitee) -> Identity {
        let code = Identity::generate(&mut self.rng);
        let (keys, expires) = (code.keys(), 1_800_000_000_000);
        let invite = StoreChange::Invite {
            keys,
            expires,
            invitee,
        };
        self.change(maker, Audience::Store, Change::Store(invite));
        code
    }

    fn join(&mut self, person: usize, code: &Identity) {
        let device = Identity::generate(&mut self.rng);
        let (invite, keys) = (code.id(), device.keys());
        let proof = code.sign(Change::join_proof(self.rosters.id(), &keys));
        let index = self.people[person].devices.len();
        self.people[person].devices.push((device, Stamp::default()));
        let join = StoreChange::Join {
            invite,
            keys,
            proof,
        };
        self.change((person, index), Audience::Store, Change::Store(join));
    }

    /// She links the new one from a device that she still has.
    fn replace_a_phone(&mut self) {
        let person = self.rng.random_range(1..USERS);
        let lost = self.rng.random_range(0..self.people[person].devices.len());
        let devices = vec![self.people[person].devices.swap_remove(lost).0.id()];
        self.link(person);
        self.revoke(Vec::new(), devices);
        let circles = self
            .rosters
            .circles_of(self.people[person].id, Rosters::NOW);
        for circle in circles.collect::<Vec<_>>() {
            self.open(person, circle.into());
        }
    }

    fn replace_a_nurse(&mut self) {
        let person = self.rng.random_range(CIRCLES..USERS);
        let place_in = |agency: &Self, circle: usize| {
            agency.circles[circle].1.iter().position(|it| *it == person)
        };
        for circle in 0..CIRCLES {
            while let Some(place) = place_in(self, circle) {
                self.replace_member(circle, place);
            }
        }
        let (user, devices) = (self.people[person].id, self.people[person].devices.len());
        self.revoke(vec![user], Vec::new());
        self.hire(person);
        (1..devices).for_each(|_| self.link(person));
    }

    fn revoke(&mut self, users: Vec<UserId>, devices: Vec<DeviceId>) {
        let revocation = Change::Store(StoreChange::Revoke { users, devices });
        self.change((ADMIN, 0), Audience::Store, revocation);
        self.open(ADMIN, Audience::Store);
    }

    fn create(&mut self, manager: usize) {
        let person = &self.people[manager];
        let id = CircleId::created_by(person.devices[0].0.id(), self.next_id());
        let create = CircleChange::Create {
            commitment: Hash::default(),
            name: sealed(30),
            recipients: self
                .rosters
                .newcomers_digest(id, &[person.id], Rosters::NOW),
        };
        self.change((manager, 0), id.into(), Change::Circle(create));
        self.circles.push((id, vec![manager]));
        (1..MEMBERS).for_each(|_| self.add_someone(manager));
    }

    fn add_someone(&mut self, index: usize) {
        let (circle, members) = &mut self.circles[index];
        let mut candidates = std::iter::repeat_with(|| self.rng.random_range(0..USERS));
        let person = candidates
            .find(|it| !members.contains(it))
            .expect("it does not end");
        members.push(person);
        let (circle, users) = (*circle, vec![self.people[person].id]);
        let add = CircleChange::Add {
            recipients: self.rosters.newcomers_digest(circle, &users, Rosters::NOW),
            users,
            role: Role::Member,
            passes: Vec::new(),
            decided_at: self.position,
        };
        self.change((index, 0), circle.into(), Change::Circle(add));
    }

    fn replace_member(&mut self, index: usize, place: usize) {
        let (circle, members) = &mut self.circles[index];
        let (audience, leaver) = ((*circle).into(), members.swap_remove(place));
        let opener = members[1];
        let remove = CircleChange::Remove {
            users: vec![self.people[leaver].id],
            decided_at: self.position,
            destroy: false,
        };
        self.change((index, 0), audience, Change::Circle(remove));
        self.open(opener, audience);
        self.add_someone(index);
        self.sign_if_due(index, audience);
    }

    fn open(&mut self, person: usize, audience: Audience) {
        let epoch = self
            .rosters
            .epochs(audience)
            .expect("it was created")
            .next();
        let opening = Opening {
            epoch,
            commitment: Hash::default(),
            back: vec![(Epoch(epoch.0 - 1), sealed(48))],
            recipients: self.rosters.recipients_digest(audience, Rosters::NOW),
            void: Vec::new(),
        };
        self.change((person, 0), audience, Change::Key(KeyChange::Open(opening)));
    }

    /// By a relay's default rule.
    fn sign_if_due(&mut self, person: usize, audience: Audience) {
        let (today, least) = (self.days.len(), Limits::default().roster_snapshot_changes);
        if !self.rosters.has_changed_enough(audience, least)
            || self.signed_on.insert(audience, today) == Some(today)
        {
            return;
        }
        let day = today.checked_sub(DAYS_TO_THE_HORIZON + 1);
        let horizon = day.map_or(Position::START, |day| self.days[day]);
        // Every circle is taken to be written to all the time, which lets the fewest devices go.
        let forgets = match audience {
            Audience::Store => self
                .archive
                .forgettable(&self.rosters, horizon, |_| self.position),
            Audience::Circle(_) => Vec::new(),
        };
        let intent = Intent::Snapshot {
            audience,
            terms: SnapshotTerms { horizon, forgets },
        };
        let id = self.next_id();
        let (identity, stamp) = &mut self.people[person].devices[0];
        *stamp = stamp.followed_by(id);
        let composer = Composer {
            identity,
            rosters: &self.rosters,
            keyring: &Keyring::default(),
        };
        let submission = composer.change(*stamp, &intent, &mut self.rng);
        self.append(submission.expect("she may sign it").entry, audience);
        self.snapshots += 1;

        let oldest = self
            .rosters
            .epochs(audience)
            .and_then(|it| it.opening_before(horizon));
        let store = self.rosters.store();
        let enrols_a_live_device = |bytes: &[u8]| {
            let entry: Entry = codec::decode(bytes).expect("it was encoded here");
            let keys = entry.roster().and_then(|it| it.change.enrolling_keys());
            keys.is_some_and(|it| store.acting_user(it.id(), Rosters::NOW).is_ok())
        };
        self.log.entry(audience).or_default().retain(|(at, bytes)| {
            Some(*at) >= oldest || audience == Audience::Store && enrols_a_live_device(bytes)
        });
    }

    fn next_id(&self) -> WriteId {
        WriteId(self.position.0.to_le_bytes())
    }

    fn change(&mut self, (person, device): (usize, usize), audience: Audience, change: Change) {
        let id = self.next_id();
        let (identity, stamp) = &mut self.people[person].devices[device];
        let roster = RosterChange {
            audience,
            seen: self
                .rosters
                .chain(audience)
                .map(Chain::head)
                .unwrap_or_default(),
            store_seen: self.position,
            first_keys: self
                .rosters
                .first_keys(identity.id(), audience, &change, Rosters::NOW),
            change,
            returned: None,
        };
        *stamp = stamp.followed_by(id);
        let entry = Entry::sign(
            self.rosters.id(),
            identity,
            *stamp,
            Body::Roster(roster.into()),
        );
        self.append(entry, audience);
        self.changes += 1;
    }

    fn append(&mut self, entry: Entry, audience: Audience) {
        self.position = Position(self.position.0 + WRITES);
        let kept = (self.position, encode(&entry).into());
        self.log.entry(audience).or_default().push_back(kept);
        let signer = self.rosters.signer(&entry).expect("its author has joined");
        let entry = entry.trust(self.rosters.id(), signer);
        let applied = self.archive.apply(&mut self.rosters, &entry, self.position);
        applied.expect("the change is allowed");
        self.tell(&Step::Change(self.position, entry.into_entry().into()));
    }

    fn tell(&mut self, step: &Step) {
        let bytes = encode(step);
        self.followers.iter_mut().for_each(|it| it.send(&bytes));
    }
}
