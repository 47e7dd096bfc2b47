//! The latest few hundred wraps of other users' devices that an admin's device has been sent. It cannot open them,
//! and gives them back with their adds after a restore.
//!
//! They are spread over small records, so that keeping one writes little.

use circlestore_protocol::{Audience, DeviceId, Wrap};

use super::{Database, Sql};
use crate::Result;

const RECORDS: u8 = 64;
const WRAPS_A_RECORD: usize = 8;

fn record(number: u8) -> String {
    format!("spare wraps {}", number % RECORDS)
}

fn record_of(audience: Audience, recipient: DeviceId) -> String {
    record(audience.circle().map_or(0, |it| it.0[0]) ^ recipient.0[0])
}

/// Keeps a wrap in the place of the oldest. One of a later epoch stays, since a restored log is read from its start.
pub(crate) fn keep(database: &Database, wrap: &Wrap) -> Result<()> {
    let name = record_of(wrap.audience, wrap.recipient);
    let mut kept: Vec<Wrap> = database.get(&name)?.unwrap_or_default();
    let is_alike = |it: &Wrap| (it.audience, it.recipient) == (wrap.audience, wrap.recipient);
    if kept.iter().any(|it| is_alike(it) && it.epoch > wrap.epoch) {
        return Ok(());
    }
    kept.retain(|it| !is_alike(it));
    kept.insert(0, wrap.clone());
    kept.truncate(WRAPS_A_RECORD);
    database.put(&name, &kept)
}

/// Puts kept wraps in the place of empty ones.
pub(crate) fn fill_in(database: &Database, wraps: &mut [Wrap]) -> Result<()> {
    let mut room = Wrap::SPARES;
    for wrap in wraps.iter_mut().filter(|it| it.bytes.is_empty()) {
        let kept: Option<Vec<Wrap>> = database.get(&record_of(wrap.audience, wrap.recipient))?;
        let mut kept = kept.into_iter().flatten();
        let spare = kept.find(|it| (it.audience, it.recipient) == (wrap.audience, wrap.recipient));
        if let Some(spare) = spare.filter(|_| room > 0) {
            wrap.bytes = spare.bytes;
            room -= 1;
        }
    }
    Ok(())
}

pub(crate) fn forget_all(database: &Database) -> Result<()> {
    (0..RECORDS).try_for_each(|number| database.forget(&record(number)))
}
