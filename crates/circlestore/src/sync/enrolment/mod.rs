//! The connections by which a new device, or a copy's new id, enrols.
//!
//! A new device first says hello as itself, in case an earlier try got through. Only if it is unknown does it found the store, or
//! read the rosters and keys as its code and then join. Each of these takes a connection.

pub(super) mod copy;
mod first_entries;

use bytes::Bytes;
use circlestore_protocol::{
    Denial, Identity, Rejection, StoreId, Submission, UploadId, UploadedWrite,
    message::{Mark, Refusal, ToDevice, ToRelay},
};

use super::{
    connection::greeting::{Cursors, Greeting},
    inbound::shown_rosters::Invited,
    receive::welcome::SENT_JOIN,
    replica::Replica,
};
use crate::{
    Error, Result, Tampering,
    storage::{Enrolment, Sql},
};

/// The relay answers each piece of an enrolment's wraps. So on any usable link, neither side is silent for long.
const PIECE_BYTES: usize = 8 << 10;

/// A connection that is a step of an enrolment.
pub(in crate::sync) struct Enrolling(EnrolmentStep);

enum EnrolmentStep {
    /// It reads the rosters and keys as its code.
    Reading(Box<Invited>),
    /// It sends a first entry.
    Sending {
        message: Box<ToRelay>,
        /// What the code was shown, which the device goes on from once it has joined.
        invited: Option<Box<Invited>>,
        /// The entry's wraps, until the relay asks for them.
        upload: Option<(UploadId, Bytes)>,
    },
}

/// What follows a message of such a connection.
pub(in crate::sync) enum EnrolmentEvent {
    GoesOn(Enrolling),
    /// The next connection takes this step.
    NextStep(Enrolling),
    /// The next connection is the device's own. It finds out whether the device is enrolled.
    Ended,
    /// The same for a copy whose user is over a budget.
    OverBudget,
}

impl Enrolling {
    /// The step that sends this message.
    pub fn sending(message: ToRelay) -> Self {
        Self(EnrolmentStep::Sending {
            message: message.into(),
            invited: None,
            upload: None,
        })
    }

    /// The step that sends this first entry.
    pub fn with_entry(store: StoreId, token: Option<String>, submission: Submission) -> Self {
        Self::sending(ToRelay::Enrol {
            store,
            token,
            submission,
        })
    }

    /// The first step for a device that the relay does not know.
    pub fn begin(replica: &Replica, greeting: &mut Greeting, enrolment: Enrolment) -> Result<Self> {
        let store = replica.device.store();
        match enrolment {
            Enrolment::Found {
                name,
                schema,
                token,
                has_rows,
                first_key,
            } => {
                let found = first_entries::founding(replica, (name, schema), has_rows, &first_key)?;
                Ok(Self::with_entry(store, token, found))
            }
            Enrolment::Join { .. } if greeting.take_code_ended() => {
                Err(Rejection::InviteEnded.into())
            }
            Enrolment::Join { code_seed, .. } => {
                let mut invited = Invited::new(store, Identity::from_seed(code_seed));
                let expected = (replica.device.lock()).read(|it| it.keys().expected_circles())?;
                invited.rosters.expect(expected);
                Ok(Self(EnrolmentStep::Reading(invited)))
            }
        }
    }

    /// Follows a relay's word that the code has ended. An earlier join may be on its way into the log, and the sequencer
    /// answers a repeat only after that one.
    pub fn after_code_ended(replica: &Replica, greeting: &mut Greeting) -> Result<Option<Self>> {
        greeting.note_code_ended();
        let sent = replica.device.lock().get::<Submission>(SENT_JOIN)?;
        Ok(sent.map(|join| Self::with_entry(replica.device.store(), None, join)))
    }

    /// The answer to the relay's challenge.
    pub fn answer(&mut self, store: StoreId, greeting: &Greeting) -> ToRelay {
        match &mut self.0 {
            EnrolmentStep::Reading(invited) => {
                let cursors = Cursors {
                    roster: invited.head,
                    data: invited.head,
                    ..Cursors::default()
                };
                ToRelay::Hello(greeting.hello(store, &invited.code, cursors))
            }
            EnrolmentStep::Sending {
                message, upload, ..
            } => match (**message).clone() {
                ToRelay::Enrol { submission, .. } if UploadedWrite::is_due_for(&submission) => {
                    let (change, wraps) = UploadedWrite::split(submission, &[]);
                    *upload = Some((change.upload, wraps));
                    ToRelay::EnrolUploaded { store, change }
                }
                whole => whole,
            },
        }
    }

    /// Takes in a message that follows the challenge.
    pub fn hear(self, replica: &mut Replica, message: ToDevice) -> Result<EnrolmentEvent> {
        let step = match (self.0, message) {
            // A stopped store takes no join.
            (_, ToDevice::Parted) => return Err(Error::RelayRestored),
            (EnrolmentStep::Reading(mut invited), message)
                if invited.rosters.expected().awaits_its_list() =>
            {
                invited.take_list(&message)?;
                EnrolmentStep::Reading(invited)
            }
            (EnrolmentStep::Reading(invited), ToDevice::Welcome { head, .. }) => {
                return join(replica, invited, head);
            }
            (EnrolmentStep::Reading(mut invited), message) => {
                invited.hear_as_code(message)?;
                EnrolmentStep::Reading(invited)
            }
            (
                EnrolmentStep::Sending {
                    message,
                    invited,
                    upload,
                },
                ToDevice::Received { .. },
            ) => {
                replica
                    .session
                    .outgoing
                    .extend(upload.into_iter().flat_map(pieces_of));
                EnrolmentStep::Sending {
                    message,
                    invited,
                    upload: None,
                }
            }
            (EnrolmentStep::Sending { invited, .. }, ToDevice::Saved(_)) => {
                invited.map_or(Ok(()), |it| first_entries::adopt(replica, *it))?;
                return Ok(EnrolmentEvent::Ended);
            }
            (EnrolmentStep::Sending { invited, .. }, ToDevice::Refused { refusal, .. }) => {
                return follow_refusal(replica, refusal, invited);
            }
            (EnrolmentStep::Sending { .. }, _) => return Err(Tampering::Nonsense.into()),
        };
        Ok(EnrolmentEvent::GoesOn(Self(step)))
    }
}

/// The code has been shown the rosters up to `head`.
fn join(replica: &mut Replica, mut invited: Box<Invited>, head: Mark) -> Result<EnrolmentEvent> {
    let Some(submission) = first_entries::join(replica, &invited)? else {
        return Ok(EnrolmentEvent::Ended);
    };
    invited.head = head;
    let (store, token) = (replica.device.store(), None);
    Ok(EnrolmentEvent::NextStep(Enrolling(
        EnrolmentStep::Sending {
            message: ToRelay::Enrol {
                store,
                token,
                submission,
            }
            .into(),
            invited: Some(invited),
            upload: None,
        },
    )))
}

fn follow_refusal(
    replica: &Replica,
    refusal: Refusal,
    invited: Option<Box<Invited>>,
) -> Result<EnrolmentEvent> {
    match (refusal, invited) {
        // A key has changed. Reading all the rosters again could take longer than until the next does.
        (Refusal::Denied(Denial::Stale), Some(invited)) => Ok(EnrolmentEvent::NextStep(Enrolling(
            EnrolmentStep::Reading(invited),
        ))),
        (Refusal::MayNotCreate, _) => Err(Error::MayNotCreate),
        (Refusal::Restored, _) => Err(Error::RelayRestored),
        (Refusal::Denied(Denial::Rejected(Rejection::WouldDestroy)), _) => {
            Err(Error::JoinWouldDestroy)
        }
        // The keys moved on, or an earlier try got there first. Starting again finds out which.
        (Refusal::Denied(Denial::Stale | Denial::OutOfOrder | Denial::Rejected(_)), _) => {
            Ok(EnrolmentEvent::Ended)
        }
        (Refusal::OverBudget(_), _) if replica.sync_state.is_changing_identity => {
            Ok(EnrolmentEvent::OverBudget)
        }
        _ => Err(Error::RelayUnreachable(format!(
            "the relay said {refusal:?}"
        ))),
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
