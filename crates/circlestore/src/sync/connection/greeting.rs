//! The start and the end of a connection, and the connections by which a new device enrols.
//!
//! A new device first says hello as itself, in case an earlier try got through. Only if it is
//! unknown does it found the store, or read the rosters and keys as its code and then join. Each of
//! these takes a connection.

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Change, CircleClaim, Identity, Keyring, LogTerms, OfferTerms, Position, Rejection,
    Rosters, SnapshotCopy, StoreChange, StoreId, UploadId, UploadedWrite, Versions,
    message::{Hello, Mark, PositionedEntry, Refusal, ToDevice, ToRelay},
};

use super::{phase::EndReason, session::Session, snapshot_pieces::SnapshotPieces};
use crate::{
    Error, Result, Tampering,
    storage::FirstSchema,
    sync::{
        legacy_restarts::Unchecked,
        receive::{
            inbound::{InboundAction, InboundMessage, verify},
            rosters::{RosterOrder, is_known, refusal_of, require_readable},
            snapshots::{first_schema_in, refusal},
        },
        relay_clock::RelayClock,
    },
};

/// The relay answers each piece of an enrolment's wraps. So on any usable link, neither side is silent for long.
const PIECE_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(in crate::sync) struct Greeting {
    role: ConnectionPurpose,
    /// The URL that this connection was dialled at.
    relay: String,
    challenge: Option<[u8; 16]>,
    /// What this connection has agreed.
    versions: Versions,
    pub clock: RelayClock,
    /// The device has said hello again, and what arrives is still of the session before.
    awaits_again: bool,
    /// The relay has said so. What used the code up may be this device's own earlier try.
    code_has_ended: bool,
    /// A relay has asked for the device's circles, when its roster cursor was here.
    circles_asked_at: Option<Position>,
    /// The wraps of this connection's enrolment, until the relay asks for them.
    upload: Option<(UploadId, Bytes)>,
    pub unchecked: Unchecked,
}

/// What a `Hello` says of how far its sender has read.
#[derive(Clone, Default, PartialEq)]
pub(in crate::sync) struct Cursors {
    pub roster: Mark,
    pub data: Mark,
    pub terms: Option<OfferTerms>,
    pub own_after: Option<Position>,
    pub circles: Option<Vec<CircleClaim>>,
}

/// What this connection is for.
#[derive(Default)]
pub(in crate::sync) enum ConnectionPurpose {
    #[default]
    Device,
    Code(Box<Invited>),
    /// To read the rosters of a log that is not the one which the device has followed. The device's own
    /// keys stand in the place of a code.
    RestoredLog(Box<Invited>),

    /// With what the code was shown, which the device goes on from once it has joined.
    Enrol(Box<ToRelay>, Option<Box<Invited>>),
}

/// What a code is shown.
pub(in crate::sync) struct Invited {
    pub code: Identity,
    pub rosters: Rosters,
    pub keyring: Keyring,
    /// The rosters are complete up to here.
    pub head: Mark,
    pub terms: Option<LogTerms>,
    pub first_schema: Option<FirstSchema>,
    /// The device that made the latest change to the store's roster.
    pub last_actor: Option<circlestore_protocol::DeviceId>,
    /// The device that signed the snapshot which the store's roster started from.
    pub signer: Option<circlestore_protocol::DeviceId>,
    /// The latest restart whose own entry has been read.
    pub last_restart: Option<circlestore_protocol::WriteId>,

    pub snapshot_pieces: SnapshotPieces,
}

/// What is left to do about a message.
pub(super) enum GreetingStep {
    Nothing,
    /// It is for the session.
    PassOn(ToDevice),
    /// The challenge is to be answered under the device's own keys.
    SayHello,
    Send(ToRelay),
    Upload(Vec<ToRelay>),
    /// The code has been shown the rosters up to this mark, so the join can be built.
    Join(Box<Invited>, Mark),
    /// The device's first entry is in the log.
    Enrolled(Option<Box<Invited>>),
    Refused(Refusal, Option<Box<Invited>>),
    /// The device has been shown the rosters of a restored log, up to this mark.
    Restored(Box<Invited>, Mark),
}

impl Greeting {
    pub fn connected(&mut self, relay: &str) {
        relay.clone_into(&mut self.relay);
        self.awaits_again = false;
        if self.challenge.take().is_some() {
            self.role = ConnectionPurpose::Device;
        }
    }

    pub fn await_again(&mut self) {
        self.awaits_again = true;
    }

    /// The time of day by the clock of the relay that has sent the challenge.
    pub fn relay_unix_ms(&self, now_ms: u64) -> u64 {
        self.clock.unix_ms(now_ms)
    }

    pub fn hello(
        &self,
        store: StoreId,
        identity: &Identity,
        Cursors {
            roster,
            data,
            terms,
            own_after,
            circles,
        }: Cursors,
    ) -> Box<Hello> {
        let keys = identity.keys();
        let relay = self.relay.clone();
        let signature = identity.sign(Hello::proof(
            store,
            &relay,
            &self.challenge.unwrap_or_default(),
        ));
        Box::new(Hello {
            versions: self.versions,
            store,
            relay,
            keys,
            signature,
            roster,
            data,
            rosters_only: false,
            terms,
            own_after,
            woke_to_send: false,
            circles,
        })
    }

    /// The URL that this connection was dialled at.
    pub fn relay(&self) -> &str {
        &self.relay
    }

    /// Whether this connection is the device's own, and not a step of an enrolment.
    pub fn is_for_device(&self) -> bool {
        matches!(self.role, ConnectionPurpose::Device)
    }

    pub fn is_for_a_restored_log(&self) -> bool {
        matches!(self.role, ConnectionPurpose::RestoredLog(_))
    }

    pub fn note_circles_asked(&mut self, cursor: Position) {
        self.circles_asked_at = Some(cursor);
    }

    /// It stays so until the cursor has moved.
    pub fn must_name_circles(&self, cursor: Position) -> bool {
        self.circles_asked_at == Some(cursor)
    }

    pub fn note_code_ended(&mut self) {
        self.code_has_ended = true;
    }

    pub fn take_code_ended(&mut self) -> bool {
        std::mem::take(&mut self.code_has_ended)
    }

    /// Whether the message is still of the session before the latest `Hello`, or ends that one.
    pub fn is_left_over(&mut self, message: &ToDevice) -> bool {
        let is_left_over = self.awaits_again && !matches!(message, ToDevice::Bye(_));
        if is_left_over {
            self.awaits_again = *message != ToDevice::Again;
        }
        is_left_over
    }

    /// Takes in a message, and says what is left to do about it.
    pub(super) fn receive(
        &mut self,
        now_ms: u64,
        store: StoreId,
        message: ToDevice,
    ) -> Result<GreetingStep> {
        Ok(match (message, &mut self.role, self.challenge.is_some()) {
            (message @ ToDevice::Bye(_), ..) | (message, ConnectionPurpose::Device, true) => {
                GreetingStep::PassOn(message)
            }
            (
                ToDevice::Challenge {
                    version,
                    nonce,
                    unix_ms,
                },
                _,
                false,
            ) => {
                let agreed = Versions::for_a_relay_of(version);
                self.versions = agreed.ok_or(Error::UnsupportedVersion(version))?;
                self.clock = RelayClock::new(unix_ms, now_ms);
                self.challenge = Some(nonce);
                self.answer(store)
            }
            // A stopped store takes no join.
            (ToDevice::Parted, _, true) => return Err(Error::RelayRestored),
            (message, ConnectionPurpose::Code(invited), true)
                if invited.rosters.expected().awaits_its_list() =>
            {
                invited.take_list(&message)?;
                GreetingStep::Nothing
            }
            (
                ToDevice::Rosters {
                    entries,
                    wraps,
                    stamps,
                },
                ConnectionPurpose::Code(invited),
                true,
            ) => {
                invited.terms = stamps.terms.or(invited.terms.take());
                invited.read(entries)?;
                for wrap in &wraps {
                    invited
                        .keyring
                        .accept(&invited.code, &invited.rosters, wrap);
                }
                GreetingStep::Nothing
            }
            (ToDevice::Rosters { entries, .. }, ConnectionPurpose::RestoredLog(shown), true) => {
                shown.read(entries)?;
                GreetingStep::Nothing
            }

            (
                ToDevice::Own(_)
                | ToDevice::OwnProofs(_)
                | ToDevice::OwnWrites(..)
                | ToDevice::KeepKeys(_)
                | ToDevice::ChangesDue(_)
                | ToDevice::Offer(_)
                | ToDevice::Probe(_),
                ConnectionPurpose::RestoredLog(_),
                true,
            ) => GreetingStep::Nothing,

            (
                ToDevice::SnapshotBytes(bytes),
                ConnectionPurpose::Code(invited) | ConnectionPurpose::RestoredLog(invited),
                true,
            ) => {
                invited.snapshot_pieces.add(&bytes)?;
                GreetingStep::Nothing
            }
            (
                ToDevice::Snapshots(copies),
                ConnectionPurpose::Code(invited) | ConnectionPurpose::RestoredLog(invited),
                true,
            ) => {
                invited.adopt(copies)?;
                GreetingStep::Nothing
            }
            (ToDevice::Own(_) | ToDevice::Offer(_), ConnectionPurpose::Code(_), true) => {
                GreetingStep::Nothing
            }
            (
                ToDevice::Welcome { head, .. },
                ConnectionPurpose::Code(_) | ConnectionPurpose::RestoredLog(_),
                true,
            ) => match std::mem::take(&mut self.role) {
                ConnectionPurpose::Code(invited) => GreetingStep::Join(invited, head),
                ConnectionPurpose::RestoredLog(shown) => GreetingStep::Restored(shown, head),
                ConnectionPurpose::Device | ConnectionPurpose::Enrol(..) => GreetingStep::Nothing,
            },
            (ToDevice::Received { .. }, ConnectionPurpose::Enrol(..), true) => {
                GreetingStep::Upload(self.upload.take().map(pieces_of).unwrap_or_default())
            }
            (ToDevice::Saved(_), ConnectionPurpose::Enrol(_, invited), true) => {
                GreetingStep::Enrolled(invited.take())
            }
            (ToDevice::Refused { refusal, .. }, ConnectionPurpose::Enrol(_, invited), true) => {
                GreetingStep::Refused(refusal, invited.take())
            }
            _ => return Err(Tampering::Nonsense.into()),
        })
    }

    /// Ends the session, so that the next connection is made for this purpose.
    pub fn reconnect_as(&mut self, session: &mut Session, role: ConnectionPurpose) {
        self.role = role;
        self.challenge = None;
        session.end(EndReason::NextStepOfEnrolment);
    }

    fn answer(&mut self, store: StoreId) -> GreetingStep {
        match &self.role {
            ConnectionPurpose::Device => GreetingStep::SayHello,
            ConnectionPurpose::Code(invited) => GreetingStep::Send(ToRelay::Hello(self.hello(
                store,
                &invited.code,
                Cursors {
                    roster: invited.head,
                    data: invited.head,
                    ..Cursors::default()
                },
            ))),
            ConnectionPurpose::RestoredLog(shown) => {
                let mut hello = self.hello(store, &shown.code, Cursors::default());
                hello.rosters_only = true;
                GreetingStep::Send(ToRelay::Hello(hello))
            }
            ConnectionPurpose::Enrol(message, _) => GreetingStep::Send(match (**message).clone() {
                ToRelay::Enrol { submission, .. } if UploadedWrite::is_due_for(&submission) => {
                    let (change, wraps) = UploadedWrite::split(submission, &[]);
                    self.upload = Some((change.upload, wraps));
                    ToRelay::EnrolUploaded { store, change }
                }
                whole => whole,
            }),
        }
    }
}

fn pieces_of((upload, bytes): (UploadId, Bytes)) -> Vec<ToRelay> {
    let piece = |offset: usize| ToRelay::Piece {
        upload,
        offset: offset as u32,
        bytes: bytes.slice(offset..bytes.len().min(offset + PIECE_BYTES)),
    };
    (0..bytes.len()).step_by(PIECE_BYTES).map(piece).collect()
}

/// The error for a relay that does not answer to the URL which the device dialled.
pub(in crate::sync) fn wrong_relay(url: &str) -> Error {
    Error::RelayUnreachable(format!(
        "the relay that answered does not go by the name in {url}; if that is its address or its proxy's, start it \
         with --name, and otherwise someone there is passing greetings on to another relay"
    ))
}

impl Invited {
    /// Before it has been shown anything.
    pub fn new(store: StoreId, code: Identity) -> Box<Self> {
        Box::new(Self {
            code,
            rosters: Rosters::new(store),
            keyring: Keyring::default(),
            head: Mark::default(),
            terms: None,
            first_schema: None,
            last_actor: None,
            signer: None,
            last_restart: None,

            snapshot_pieces: SnapshotPieces::default(),
        })
    }

    /// Takes the code's list, which comes first. An honest relay can have lost it with the end of its log.
    fn take_list(&mut self, message: &ToDevice) -> Result<()> {
        let ToDevice::Rosters { wraps, .. } = message else {
            return Err(Rejection::InviteEnded.into());
        };
        let whole = (wraps.first()).and_then(|it| self.rosters.expected().with_list(&it.bytes));
        self.rosters.expect(whole.ok_or(Rejection::InviteEnded)?);
        Ok(())
    }

    pub fn adopt(&mut self, copies: Vec<SnapshotCopy>) -> Result<()> {
        for copy in self.snapshot_pieces.complete(copies) {
            let (audience, position) = copy.place().ok_or(Tampering::Nonsense)?;
            let adopted = (self.rosters.adopt(&copy, self.code.id(), Position::START))
                .map_err(|denial| refusal(position, denial))?;
            if audience == Audience::Store && adopted.is_some() {
                self.signer = copy.line.last().map(|link| link.entry.author);
                (self.last_actor, self.last_restart) = (self.signer, None);
                self.first_schema =
                    (self.first_schema.take()).or(first_schema_in(&self.rosters, &copy));
            }
        }
        Ok(())
    }

    pub fn read(&mut self, entries: Vec<PositionedEntry>) -> Result<()> {
        let steps = verify(
            vec![InboundMessage {
                action: InboundAction::Rosters(Default::default()),
                entries,
            }],
            &self.rosters,
        )?;
        let mut order = RosterOrder::default();
        for (position, entry) in steps.into_iter().flat_map(|step| step.entries) {
            // Nothing has checked an entry that is passed over, so nothing may be taken from it.
            if is_known(&self.rosters, position, &entry) {
                continue;
            }
            order.check(&self.rosters, position, &entry)?;
            // Nothing that a code is shown is kept before `check_code` has passed.
            if self.rosters.contradicts_code(&entry, position) {
                self.rosters.expect_a_restart();
            }
            let applied = self.rosters.apply(&entry, position);
            applied.map_err(|denial| refusal_of(&self.rosters, &entry, position, denial))?;
            require_readable(&self.rosters)?;

            let Some(roster) = entry.roster().filter(|it| it.audience == Audience::Store) else {
                continue;
            };
            self.last_actor = Some(entry.actor());
            if let Change::Store(StoreChange::Found { schema, start, .. }) = &roster.change {
                self.first_schema = Some(FirstSchema {
                    sealed: schema.clone(),
                    has_rows: start.has_rows(),
                });
            } else if roster.change.begins_a_restart() {
                self.last_restart = Some(entry.stamp.id);
            }
        }
        Ok(())
    }
}
