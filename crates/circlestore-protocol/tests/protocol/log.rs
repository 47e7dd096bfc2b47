//! A log with an honest relay, in which every device knows all rosters but only its own keys.

use std::collections::BTreeMap;

use std::convert::Infallible;

use circlestore_protocol::{rand_core::*, *};

pub const STORE: Audience = Audience::Store;
/// The founder.
pub const ADA: usize = 0;

/// Bytes that depend on no library's choice of generator, as golden vectors must.
#[derive(Clone)]
pub struct Fixed(blake3::OutputReader);

impl TryRng for Fixed {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Fixed {}

#[derive(Clone)]
pub struct Party {
    pub identity: Identity,
    pub keyring: Keyring,
    stamp: Stamp,
}

#[derive(Clone)]
pub struct Log {
    pub rosters: Rosters,
    pub archive: SnapshotArchive,
    pub parties: Vec<Party>,
    pub entries: Vec<Submission>,
    pub rng: Fixed,
    /// The rosters as a device would have stored them, change by change.
    pub rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pub rows_written: usize,
}

impl Log {
    pub fn new() -> Self {
        let (rosters, rng) = (
            Rosters::new(StoreId::default()),
            Fixed(blake3::Hasher::new().finalize_xof()),
        );
        let mut log = Self {
            rosters,
            archive: SnapshotArchive::default(),
            parties: Vec::new(),
            entries: Vec::new(),
            rng,
            rows: BTreeMap::new(),
            rows_written: 0,
        };
        log.party();
        log.rosters = Rosters::new(log.keys(ADA).store());
        log.change(
            ADA,
            Intent::Found {
                name: "Ada".into(),
                schema: "CREATE TABLE t (id PRIMARY KEY)".into(),
                start: circlestore_protocol::Start::Empty,
            },
        )
        .unwrap();
        log
    }

    /// Bob manages a circle with Cy in it. Ada, the admin, and Dee are outside.
    pub fn with_circle() -> (Self, [usize; 3], CircleId) {
        Self::new().adding_a_circle()
    }

    /// The same in a store of format 6.
    pub fn with_circle_in_format_6() -> (Self, [usize; 3], CircleId) {
        let mut log = Self::new();
        log.change(ADA, Intent::Set(Setting::Format(StoreFormat::SIX)))
            .unwrap();
        log.adding_a_circle()
    }

    fn adding_a_circle(self) -> (Self, [usize; 3], CircleId) {
        let mut log = self;
        let [bob, cy, dee] = [(); 3].map(|()| log.enrol(false));
        log.change(
            bob,
            Intent::Create {
                name: "Ward".into(),
            },
        )
        .unwrap();
        let circle = log.rosters.circles().next().unwrap().0;
        log.change(bob, log.add(circle, cy, false)).unwrap();
        (log, [bob, cy, dee], circle)
    }

    pub fn head(&self) -> Position {
        Position(self.entries.len() as u64)
    }

    pub fn keys(&self, who: usize) -> PublicKeys {
        self.parties[who].identity.keys()
    }

    pub fn id(&self, who: usize) -> DeviceId {
        self.keys(who).id()
    }

    pub fn user(&self, who: usize) -> UserId {
        self.rosters.store().principal(self.id(who)).unwrap().user
    }

    pub fn role(&self, who: usize, audience: impl Into<Audience>) -> Option<Role> {
        self.rosters
            .role(self.user(who), audience.into(), Rosters::NOW)
    }

    pub fn epoch(&self, audience: impl Into<Audience>) -> Option<Epoch> {
        self.rosters.open_epoch(audience.into(), Rosters::NOW)
    }

    pub fn holds(&self, who: usize, audience: impl Into<Audience>, epoch: u32) -> bool {
        self.parties[who]
            .keyring
            .get(audience.into(), Epoch(epoch))
            .is_some()
    }

    pub fn party(&mut self) -> usize {
        let identity = Identity::generate(&mut self.rng);
        self.parties.push(Party {
            identity,
            keyring: Keyring::default(),
            stamp: Stamp::default(),
        });
        self.parties.len() - 1
    }

    fn composing(&mut self, who: usize) -> (Composer<'_>, Stamp, &mut Fixed) {
        let Party {
            identity,
            keyring,
            stamp,
        } = &mut self.parties[who];
        *stamp = stamp.followed_by(WriteId(self.rng.next_u64().to_le_bytes()));
        (
            Composer {
                identity,
                rosters: &self.rosters,
                keyring,
            },
            *stamp,
            &mut self.rng,
        )
    }

    pub fn compose(&mut self, who: usize, intent: Intent) -> Result<Submission, Denial> {
        let (composer, stamp, rng) = self.composing(who);
        composer
            .change(stamp, &intent, rng)
            .map_err(|unready| match unready {
                Unready::Denied(denial) => denial,
                Unready::NeedsEpoch(_) => Denial::Stale,
            })
    }

    pub fn write(&mut self, who: usize, audiences: &[Audience]) -> Entry {
        let plain = |&audience| UnsealedPart {
            audience,
            guard: None,
            summary: None,
            other_copies: None,
            seen: Head::default(),
            body: b"a row".into(),
        };
        let (composer, stamp, _) = self.composing(who);
        composer
            .write(
                stamp,
                stamp.number,
                false,
                &audiences.iter().map(plain).collect::<Vec<_>>(),
            )
            .unwrap()
            .entry
    }

    /// The same change, altered and signed by `who`.
    pub fn forge(
        &mut self,
        who: usize,
        of: &Submission,
        alter: impl FnOnce(&mut RosterChange),
    ) -> Submission {
        let mut roster = of.entry.roster().unwrap().clone();
        alter(&mut roster);
        let (composer, stamp, _) = self.composing(who);
        let entry = Entry::sign(
            composer.rosters.id(),
            composer.identity,
            stamp,
            Body::Roster(roster.into()),
        );
        Submission {
            entry,
            wraps: of.wraps.clone(),
        }
    }

    pub fn admit(&mut self, submission: Submission) -> Result<(), Denial> {
        self.admit_as(self.rosters.verify(submission.entry.clone())?, submission)
    }

    /// What a dishonest relay does with an entry that bears another device's name.
    pub fn admit_unsigned(&mut self, submission: Submission) -> Result<(), Denial> {
        let keys = self.rosters.signer(&submission.entry)?;
        self.admit_as(
            submission.entry.clone().trust(self.rosters.id(), keys),
            submission,
        )
    }

    fn admit_as(&mut self, entry: VerifiedEntry, submission: Submission) -> Result<(), Denial> {
        let position = self.head().next();
        self.rosters.check_change(&entry, position)?;
        self.rosters
            .check_wraps(entry.author, entry.roster().unwrap(), &submission.wraps)?;
        self.archive
            .apply(&mut self.rosters.clone(), &entry, position)?;
        let rows = self.rosters.apply_to_rows(&entry, position)?;
        self.store(rows);
        // Everyone tries every wrap, as a party could with a dishonest relay's help.
        for Party {
            identity, keyring, ..
        } in &mut self.parties
        {
            submission
                .wraps
                .iter()
                .for_each(|wrap| _ = keyring.accept(identity, &self.rosters, wrap));
        }
        self.entries.push(submission);
        Ok(())
    }

    /// Every change of every test thus shows that the rows which it names are all that it alters.
    fn store(&mut self, keys: Vec<RowKey>) {
        self.rows_written += keys.len();
        for key in keys {
            match self.rosters.row(key) {
                Some(value) => self.rows.insert(key.to_bytes(), value),
                None => self.rows.remove(&key.to_bytes()),
            };
        }
        let mut loader = RosterLoader::new(self.rosters.id());
        self.rows
            .iter()
            .for_each(|(key, value)| loader.add(key, value).unwrap());
        assert_eq!(loader.finish(), self.rosters);
        let all = self
            .rosters
            .row_keys()
            .into_iter()
            .map(|key| (key.to_bytes(), self.rosters.row(key).unwrap()));
        assert_eq!(all.collect::<BTreeMap<_, _>>(), self.rows);
    }

    pub fn change(&mut self, who: usize, intent: Intent) -> Result<(), Denial> {
        self.compose(who, intent)
            .and_then(|submission| self.admit(submission))
    }

    /// The most that can be forgotten with this horizon, in a log with no writes.
    pub fn terms(&self, audience: Audience, horizon: Position) -> SnapshotTerms {
        let forgets = (audience == STORE).then(|| {
            self.archive
                .forgettable(&self.rosters, horizon, |_| Position::START)
        });
        SnapshotTerms {
            horizon,
            forgets: forgets.unwrap_or_default(),
        }
    }

    /// Logs a snapshot that forgets all that it can.
    pub fn snapshot(&mut self, who: usize, audience: impl Into<Audience>) -> Result<(), Denial> {
        let audience = audience.into();
        let terms = self.terms(audience, self.head());
        self.change(who, Intent::Snapshot { audience, terms })
    }

    /// Brings a device's rosters up to date as a relay would: by the latest snapshots where there are
    /// any, and by the changes after them.
    pub fn catch_up(&self, reader: usize, rosters: &mut Rosters) -> Result<(), Denial> {
        let circles = self.rosters.circles().map(|(circle, _)| circle.into());
        for audience in [STORE].into_iter().chain(circles) {
            if let Some(copy) = self.archive.copy(audience) {
                rosters.adopt(&copy, self.id(reader), Position::START)?;
            }
            for (at, Submission { entry, .. }) in (1..).map(Position).zip(&self.entries) {
                let is_new = rosters
                    .chain(audience)
                    .is_none_or(|chain| chain.last() < at);
                if is_new && entry.roster().unwrap().audience == audience {
                    rosters.apply(&rosters.verify(entry.clone())?, at)?;
                }
            }
        }
        Ok(())
    }

    pub fn newcomer(&self, reader: usize) -> Result<Rosters, Denial> {
        let mut rosters = Rosters::new(self.rosters.id());
        self.catch_up(reader, &mut rosters).map(|()| rosters)
    }

    pub fn invite(&mut self, who: usize, admin: bool) -> Result<usize, Denial> {
        let code = self.party();
        self.change(
            who,
            Intent::Invite {
                keys: self.keys(code),
                expires: 9,
                name: "Bo".into(),
                admin,
            },
        )
        .map(|()| code)
    }

    pub fn link(&mut self, who: usize) -> usize {
        let code = self.party();
        self.change(
            who,
            Intent::Link {
                keys: self.keys(code),
                expires: 9,
            },
        )
        .unwrap();
        code
    }

    /// Makes a code of any kind.
    pub fn code(
        &mut self,
        who: usize,
        intent: impl FnOnce(PublicKeys) -> Intent,
    ) -> Result<usize, Denial> {
        let code = self.party();
        self.change(who, intent(self.keys(code))).map(|()| code)
    }

    pub fn replacement(&mut self, admin: usize, whom: usize) -> Result<usize, Denial> {
        let user = self.user(whom);
        self.code(admin, |keys| Intent::Replace {
            keys,
            expires: 9,
            user,
        })
    }

    pub fn set_admin(&self, whom: usize, granted: bool) -> Intent {
        Intent::Grant {
            user: self.user(whom),
            right: Right::Admin,
            granted,
        }
    }

    pub fn joining(&mut self, code: usize) -> Result<(usize, Submission), Denial> {
        let device = self.party();
        let proof = self.parties[code]
            .identity
            .sign(Change::join_proof(self.rosters.id(), &self.keys(device)));
        self.parties[device].keyring = self.parties[code].keyring.clone();
        let join = self.compose(
            device,
            Intent::Join {
                invite: self.id(code),
                proof,
            },
        );
        self.parties[device].keyring = Keyring::default();
        Ok((device, join?))
    }

    pub fn join(&mut self, code: usize) -> Result<usize, Denial> {
        let (device, join) = self.joining(code)?;
        self.admit(join).map(|()| device)
    }

    pub fn enrol(&mut self, admin: bool) -> usize {
        self.invite(ADA, admin)
            .and_then(|code| self.join(code))
            .unwrap()
    }

    pub fn add(&self, circle: CircleId, who: usize, manager: bool) -> Intent {
        self.add_as(
            circle,
            who,
            if manager { Role::Manager } else { Role::Member },
        )
    }

    pub fn add_as(&self, circle: CircleId, who: usize, role: Role) -> Intent {
        Intent::Add {
            circle,
            users: vec![self.user(who)],
            role,
            decided_at: self.head(),
            invited: Vec::new(),
        }
    }

    pub fn remove(&self, circle: CircleId, who: usize) -> Intent {
        Intent::Remove {
            circle,
            users: vec![self.user(who)],
            decided_at: self.head(),
            destroy: false,
        }
    }

    pub fn revoke(&self, who: usize) -> Intent {
        Intent::Revoke {
            users: vec![self.user(who)],
            devices: Vec::new(),
        }
    }

    pub fn revoke_device(&self, who: usize) -> Intent {
        Intent::Revoke {
            users: Vec::new(),
            devices: vec![self.id(who)],
        }
    }
}

pub fn open(audience: impl Into<Audience>) -> Intent {
    Intent::Open {
        audience: audience.into(),
        void: Vec::new(),
    }
}

pub fn rejected<T>(rejection: Rejection) -> Result<T, Denial> {
    Err(rejection.into())
}
