//! Putting an [`Audit`], or another question, to the device's relays.

use std::time::Duration;

use circlestore_protocol::message::{ToDevice, ToRelay};
use tokio::time::timeout;
use url::Url;

use super::{
    blocking::{block_on, on_another_thread},
    link::{Dialer, silent},
};
use crate::{Audit, Device, Error, Log, LogQuery, Result, Sighting, sync::SightingsQuery};

/// A relay that sends no byte for this long is given up.
const SILENCE: Duration = Duration::from_secs(10);

/// What is asked over a connection of its own.
trait Question: Send {
    fn handle(&mut self, message: ToDevice) -> Result<Option<ToRelay>>;

    fn is_done(&self) -> bool;
}

impl Question for Audit {
    fn handle(&mut self, message: ToDevice) -> Result<Option<ToRelay>> {
        Audit::handle(self, message)
    }

    fn is_done(&self) -> bool {
        Audit::is_done(self)
    }
}

impl Question for SightingsQuery {
    fn handle(&mut self, message: ToDevice) -> Result<Option<ToRelay>> {
        SightingsQuery::handle(self, message)
    }

    fn is_done(&self) -> bool {
        self.answer.is_some()
    }
}

/// Returns the question once some relay has answered it. `pose` makes it for a relay's URL.
fn ask_in_turn<Q: Question>(device: &Device, pose: impl Fn(&str) -> Result<Q> + Sync) -> Result<Q> {
    let folder = device.folder()?;
    let dialer = Dialer::new(&device.relays()?, &folder.options)?;
    let in_turn = async || {
        let mut answer = Err(Error::BadRelayUrl(String::new()));
        for url in &dialer.relays {
            answer = ask(&dialer, url, pose(url.as_str())?).await;
            if !matches!(answer, Err(Error::RelayUnreachable(_))) {
                break;
            }
        }
        answer
    };
    on_another_thread(|| block_on(folder, in_turn()))
}

async fn ask<Q: Question>(dialer: &Dialer, url: &Url, mut question: Q) -> Result<Q> {
    let mut link = dialer.dial(url, SILENCE).await?;
    while !question.is_done() {
        let Ok(messages) = timeout(SILENCE, link.exchange()).await else {
            if link.heard_at().elapsed() < SILENCE {
                continue;
            }
            return Err(silent(url));
        };
        for message in messages? {
            link.queue(question.handle(message)?.into_iter().collect());
        }
    }
    Ok(question)
}

/// Does the work of [`Device::log`].
pub(super) fn log(device: &Device, query: &LogQuery, is_forwards: bool) -> Result<Log> {
    let pose = |relay: &str| Ok(Audit::new(device, relay, query)?.forwards(is_forwards));
    ask_in_turn(device, pose)?.finish()
}

/// Does the work of [`Device::sightings`].
pub(super) fn sightings(device: &Device) -> Result<Vec<Sighting>> {
    let query = ask_in_turn(device, |relay| SightingsQuery::new(device, relay))?;
    Ok(query.answer.unwrap_or_default())
}
