//! Bringing back a store that is newer than its relay's backup.
//!
//! The founder's device returns the log's first entry. The relay then has a stopped store, as if from a backup of just
//! that entry, and the recovery goes on as usual. A person must ask for it, since a relay may only be the wrong one.

use circlestore_protocol::{Position, ReturnedFounding, message::ToRelay};

use crate::{
    Result,
    storage::{
        Sql,
        restart_records::{self, STATUS_ASKED, TOKEN},
        stamped_changes,
    },
    sync::replica::Replica,
};

/// Follows a relay's word that it does not know the store. Returns the message that brings it back, if that is due.
pub(in crate::sync) fn return_founding(replica: &Replica) -> Result<Option<ToRelay>> {
    let (identity, first) = (&replica.identity, Position::START.next());
    replica.device.lock().read(|database| {
        let is_asked = database.get::<()>(STATUS_ASKED)?.is_some()
            || !restart_records::requests(database)?.is_empty();
        let entry = stamped_changes::at(database, first)?.map(|it| it.entry);
        let Some(entry) = entry.filter(|it| is_asked && it.author == identity.id()) else {
            return Ok(None);
        };
        let term = (stamped_changes::terms(database)?.through(first).last()).map(|it| it.id);
        let signature = identity.sign(ReturnedFounding::proof(&entry, term));
        Ok(Some(ToRelay::ReturnFounding {
            token: database.get(TOKEN)?,
            founding: Box::new(ReturnedFounding {
                entry,
                term,
                signature,
            }),
        }))
    })
}
