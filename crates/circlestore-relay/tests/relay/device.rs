//! A device with keys and rosters but no rows, which checks all that a relay promises it about a
//! session.

use std::collections::{BTreeMap, VecDeque};

use circlestore_protocol::{message::*, *};

#[derive(Clone)]
pub struct Device {
    pub identity: Identity,
    pub rosters: Rosters,
    pub keyring: Keyring,
    pub roster: Mark,
    pub data: Mark,
    /// The last entry that it built.
    pub stamp: Stamp,
    pub rosters_only: bool,
    pub terms: Option<OfferTerms>,
    /// Every write that came in a block.
    pub writes: BTreeMap<Position, Entry>,
    /// Every message but rosters and blocks.
    pub inbox: VecDeque<ToDevice>,
    pub blocks: usize,
    pub log_terms: LogTerms,
    /// Every roster change that it has read.
    pub changes: Vec<StampedChange>,
    /// What it says that its circles' rows rest on.
    pub needs: Position,
    private: Vec<PositionedEntry>,
}

impl Device {
    pub fn new(identity: Identity, store: StoreId) -> Self {
        let (keyring, roster, data, stamp, rosters_only, terms, writes, inbox, blocks, private) =
            Default::default();
        let rosters = Rosters::new(store);
        Self {
            identity,
            rosters,
            keyring,
            roster,
            data,
            stamp,
            rosters_only,
            terms,
            writes,
            inbox,
            blocks,
            log_terms: LogTerms::default(),
            changes: Vec::new(),
            needs: Position::START,
            private,
        }
    }

    pub fn founder() -> (Self, Submission) {
        let identity = Identity::generate(&mut rand::rng());
        let mut device = Self::new(identity.clone(), identity.keys().store());
        let found = device.change(Intent::Found {
            name: "Ada".into(),
            schema: String::new(),
            start: circlestore_protocol::Start::new(
                circlestore_protocol::StoreFormat::NEWEST,
                false,
            ),
        });
        (device, found)
    }

    /// The device that takes the place of this code, and its entry.
    pub fn successor(&self) -> (Self, Submission) {
        let identity = Identity::generate(&mut rand::rng());
        let proof = self
            .identity
            .sign(Change::join_proof(self.store(), &identity.keys()));
        let mut device = Self {
            identity,
            inbox: VecDeque::new(),
            ..self.clone()
        };
        let join = device.change(Intent::Join {
            invite: self.id(),
            proof,
        });
        (device, join)
    }

    pub fn id(&self) -> DeviceId {
        self.identity.id()
    }

    pub fn store(&self) -> StoreId {
        self.rosters.id()
    }

    pub fn user(&self) -> UserId {
        self.rosters.store().principal(self.id()).unwrap().user
    }

    pub fn hello(&self, nonce: &[u8; 16]) -> ToRelay {
        let Self {
            roster,
            data,
            rosters_only,
            ..
        } = *self;
        let relay = "ws://localhost".to_owned();
        let signature = self
            .identity
            .sign(Hello::proof(self.store(), &relay, nonce));
        ToRelay::Hello(
            Hello {
                store: self.store(),
                relay,
                keys: self.identity.keys(),
                signature,
                roster,
                data,
                rosters_only,
                terms: self.terms.clone(),
                own_after: None,
                woke_to_send: false,
                versions: Default::default(),
                circles: None,
            }
            .into(),
        )
    }

    pub fn change(&mut self, intent: Intent) -> Submission {
        self.try_change(intent).unwrap()
    }

    pub fn try_change(&mut self, intent: Intent) -> Result<Submission, Unready> {
        self.build(|composer, stamp| composer.change(stamp, &intent, &mut rand::rng()))
    }

    pub fn write(&mut self, audiences: &[Audience]) -> Submission {
        self.try_write(audiences, None, 20).unwrap()
    }

    /// A write to the store and a circle, which holds only if the circle is as this device has seen
    /// it.
    pub fn guarded(&mut self, circle: CircleId) -> Submission {
        self.try_write(
            &[Audience::Store, circle.into()],
            Some(self.data.position),
            20,
        )
        .unwrap()
    }

    pub fn try_write(
        &mut self,
        audiences: &[Audience],
        guard: Option<Position>,
        bytes: usize,
    ) -> Result<Submission, Unready> {
        let plain = |&audience: &Audience| UnsealedPart {
            audience,
            guard: (audience.circle().and(guard))
                .map(circlestore_protocol::Guard::against_any_write),
            summary: None,
            other_copies: None,
            seen: Head::default(),
            body: vec![1; bytes],
        };
        let parts: Vec<_> = audiences.iter().map(plain).collect();
        self.build(|composer, stamp| composer.write(stamp, stamp.number, false, &parts))
    }

    pub fn write_as(&mut self, kind: WriteKind, audience: Audience) -> Submission {
        let part = [UnsealedPart {
            audience,
            guard: None,
            summary: None,
            other_copies: None,
            seen: Head::default(),
            body: vec![1; 20],
        }];
        self.build(|composer, stamp| composer.write_as(stamp, kind, &part))
            .unwrap()
    }

    /// Signs an entry again, after changing it as no honest device would.
    pub fn forge(&self, mut submission: Submission, change: impl FnOnce(&mut Entry)) -> Submission {
        change(&mut submission.entry);
        let Entry { stamp, body, .. } = submission.entry;
        Submission {
            entry: Entry::sign(self.store(), &self.identity, stamp, body),
            ..submission
        }
    }

    pub fn build(
        &mut self,
        build: impl FnOnce(Composer, Stamp) -> Result<Submission, Unready>,
    ) -> Result<Submission, Unready> {
        let composer = Composer {
            identity: &self.identity,
            rosters: &self.rosters,
            keyring: &self.keyring,
        };
        let submission = build(composer, self.stamp.followed_by(WriteId(rand::random())))?;
        self.stamp = submission.entry.stamp;
        Ok(submission)
    }

    pub fn reconnecting(&mut self) {
        self.inbox.clear();
        self.private.clear();
    }

    pub fn handle(&mut self, message: ToDevice) {
        match message {
            ToDevice::Rosters {
                entries,
                wraps,
                stamps,
            } => {
                assert_eq!(stamps.changes.len(), entries.len());
                self.changes.extend(stamps.attach(&entries));
                if let Some(terms) = stamps.terms {
                    self.log_terms = terms;
                }
                entries
                    .into_iter()
                    .for_each(|positioned| self.take_change(positioned));
                for wrap in wraps {
                    assert_eq!(wrap.recipient, self.id());
                    assert!(
                        self.rosters
                            .epochs(wrap.audience)
                            .unwrap()
                            .get(wrap.epoch)
                            .is_some()
                    );
                    self.keyring.accept(&self.identity, &self.rosters, &wrap);
                }
            }
            ToDevice::Private(private) => {
                assert!(std::mem::replace(&mut self.private, private).is_empty())
            }
            ToDevice::Block(block) => self.take_block(block),
            ToDevice::Wait
            | ToDevice::SnapshotsDue(_)
            | ToDevice::KeepKeys(_)
            | ToDevice::ChangesDue(_) => {}
            other => {
                if let ToDevice::Welcome { head, .. } = other {
                    self.roster = head;
                    if self.rosters_only || matches!(self.inbox.back(), Some(ToDevice::Offer(_))) {
                        self.data = head;
                    }
                }
                self.inbox.push_back(other);
            }
        }
    }

    fn take_change(&mut self, PositionedEntry { position, entry }: PositionedEntry) {
        let known = self
            .rosters
            .chain(entry.roster().unwrap().audience)
            .map(Chain::last);
        if known.is_none_or(|known| known < position) {
            self.rosters
                .apply(&self.rosters.verify(entry).unwrap(), position)
                .unwrap();
        }
    }

    fn take_block(
        &mut self,
        Block {
            after,
            through,
            entries,
        }: Block,
    ) {
        assert_eq!(after, self.data.position);
        assert!(after <= through.position && entries.is_sorted_by(|a, b| a.position < b.position));
        for private in self
            .private
            .iter()
            .filter(|it| it.entry.write().unwrap().in_store)
        {
            let is_in_block = entries.iter().any(|it| it.position == private.position);
            assert!(is_in_block, "a block has every write with a store part");
        }
        for PositionedEntry { position, entry } in
            entries.into_iter().chain(std::mem::take(&mut self.private))
        {
            assert!(after < position && position <= through.position);
            let entry = self.rosters.verify(entry).unwrap();
            for part in entry.write().unwrap().parts() {
                self.rosters.check_part(&entry, part, position).unwrap();
                assert!(
                    entry
                        .open(part, self.keyring.get(part.audience, part.epoch).unwrap())
                        .is_some()
                );
            }
            self.writes.insert(position, entry.into_entry());
        }
        self.data = through;
        if through.position > self.roster.position {
            self.roster = through;
        }
        self.blocks += 1;
    }

    /// The audiences that it was shown of the write at a position.
    pub fn shown(&self, position: Position) -> Vec<Audience> {
        let parts = self
            .writes
            .get(&position)
            .into_iter()
            .flat_map(|entry| entry.write().unwrap().parts());
        parts.map(|part| part.audience).collect()
    }
}
