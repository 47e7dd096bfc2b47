//! Asking a relay when each device last had a session.

use circlestore_protocol::{
    Audience, FlowReceiver, Rejection, Sighting,
    message::{ToDevice, ToRelay},
};

use super::side_session::SideSession;
use crate::{Device, Result, Tampering};

/// One such question, over one connection. The relay speaks first.
pub(crate) struct SightingsQuery {
    side_session: SideSession,
    flow: FlowReceiver,
    pub answer: Option<Vec<Sighting>>,
}

impl SightingsQuery {
    pub fn new(device: &Device, relay: &str) -> Result<Self> {
        device.lock().read(|database| {
            Ok(Self {
                side_session: SideSession::new(device, database, relay),
                flow: FlowReceiver::default(),
                answer: None,
            })
        })
    }

    /// Takes in a message, and returns the one to send next, if any.
    pub fn handle(&mut self, message: ToDevice) -> Result<Option<ToRelay>> {
        match self.flow.receive(message).or(Err(Tampering::Nonsense))? {
            None => Ok(self.flow.acknowledgement(0)),
            Some(ToDevice::Welcome { .. }) => Ok(Some(ToRelay::AskSightings)),
            Some(ToDevice::Sightings(answer)) => {
                self.answer = Some(answer.ok_or(Rejection::NotPermitted)?);
                Ok(None)
            }
            Some(other) => self.side_session.hear(&other, Audience::Store),
        }
    }
}
