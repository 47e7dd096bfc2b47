//! Running an [`Audit`] against the device's relays.

use std::time::Duration;

use tokio::time::timeout;
use url::Url;

use super::{
    blocking::{block_on, on_another_thread},
    link::{Dialer, silent},
};
use crate::{Audit, Device, Error, Log, LogQuery, Result};

/// A relay that sends no byte for this long is given up.
const SILENCE: Duration = Duration::from_secs(10);

async fn ask_in_turn(
    device: &Device,
    dialer: &Dialer,
    query: &LogQuery,
    is_forwards: bool,
) -> Result<Log> {
    let mut answer = Err(Error::BadRelayUrl(String::new()));
    for url in &dialer.relays {
        answer = ask(
            dialer,
            url,
            Audit::new(device, url.as_str(), query)?.forwards(is_forwards),
        )
        .await;
        if !matches!(answer, Err(Error::RelayUnreachable(_))) {
            break;
        }
    }
    answer
}

async fn ask(dialer: &Dialer, url: &Url, mut audit: Audit) -> Result<Log> {
    let mut link = dialer.dial(url, SILENCE).await?;
    while !audit.is_done() {
        let Ok(messages) = timeout(SILENCE, link.exchange()).await else {
            if link.heard_at().elapsed() < SILENCE {
                continue;
            }
            return Err(silent(url));
        };
        for message in messages? {
            link.queue(audit.handle(message)?.into_iter().collect());
        }
    }
    audit.finish()
}

/// Does the work of [`Device::log`].
pub(super) fn log(device: &Device, query: &LogQuery, is_forwards: bool) -> Result<Log> {
    let folder = device.folder()?;
    let dialer = Dialer::new(&device.relays()?, &folder.options)?;
    on_another_thread(|| block_on(folder, ask_in_turn(device, &dialer, query, is_forwards)))
}
