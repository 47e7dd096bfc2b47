//! Rosters that are read beside the device's own, and kept only in memory: as its code, or from a log that it may not follow.

use circlestore_protocol::{
    Audience, Change, Identity, Keyring, LogTerms, Position, Rejection, Rosters, SnapshotCopy,
    StoreChange, StoreId,
    message::{Mark, PositionedEntry, ToDevice},
};

use super::{
    messages::{InboundAction, InboundMessage},
    roster_checks::{self, RosterOrder},
    snapshot_pieces::SnapshotPieces,
    verifying,
};
use crate::{Result, Tampering, storage::FirstSchema};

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
    pub fn take_list(&mut self, message: &ToDevice) -> Result<()> {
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
                .map_err(|denial| roster_checks::refusal(position, denial))?;
            if audience == Audience::Store && adopted.is_some() {
                self.signer = copy.line.last().map(|link| link.entry.author);
                (self.last_actor, self.last_restart) = (self.signer, None);
                self.first_schema = (self.first_schema.take())
                    .or(roster_checks::first_schema_in(&self.rosters, &copy));
            }
        }
        Ok(())
    }

    pub fn read(&mut self, entries: Vec<PositionedEntry>) -> Result<()> {
        let steps = verifying::verify(
            vec![InboundMessage {
                action: InboundAction::Rosters(Default::default()),
                entries,
            }],
            &self.rosters,
        )?;
        let mut order = RosterOrder::default();
        for (position, entry) in steps.into_iter().flat_map(|step| step.entries) {
            // Nothing has checked an entry that is passed over, so nothing may be taken from it.
            if roster_checks::is_known(&self.rosters, position, &entry) {
                continue;
            }
            order.check(&self.rosters, position, &entry)?;
            // Nothing that a code is shown is kept before `check_code` has passed.
            if self.rosters.contradicts_code(&entry, position) {
                self.rosters.expect_a_restart();
            }
            let applied = self.rosters.apply(&entry, position);
            applied.map_err(|denial| {
                roster_checks::refusal_of(&self.rosters, &entry, position, denial)
            })?;
            roster_checks::require_readable(&self.rosters)?;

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

    /// Takes in a message of the greeting that a relay gives a code.
    pub fn hear_as_code(&mut self, message: ToDevice) -> Result<()> {
        match message {
            ToDevice::Rosters {
                entries,
                wraps,
                stamps,
            } => {
                self.terms = stamps.terms.or(self.terms.take());
                self.read(entries)?;
                for wrap in &wraps {
                    self.keyring.accept(&self.code, &self.rosters, wrap);
                }
                Ok(())
            }
            ToDevice::SnapshotBytes(bytes) => Ok(self.snapshot_pieces.add(&bytes)?),
            ToDevice::Snapshots(copies) => self.adopt(copies),
            ToDevice::Own(_) | ToDevice::Offer(_) => Ok(()),
            _ => Err(Tampering::Nonsense.into()),
        }
    }
}
