//! Deciding about the writes that others have handed over.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, DeviceId, UserId, WriteId, handover};
use circlestore_rows::{Draft, HandedWrite, Loss, LossDetail, Target};

use super::{membership, transaction};
use crate::{
    Device, Error, Result,
    storage::{
        Database, Sql,
        handovers::{self, Prohibitions},
        outbox, parsed,
    },
};

impl Device {
    /// Makes a write that `circlestore_handovers` lists, in its author's name and with a plain member's rights. It takes a
    /// manager of the circle, or an admin for the store. Returns the queued write.
    ///
    /// A change to a value that has been changed since its author saw it is left out, and kept as a conflict. The write
    /// applies once: if another has settled the hand-over first, this one loses as `AlreadyResolved`. If it loses for any
    /// other reason, the hand-over is listed again. Accept one author's writes oldest first.
    pub fn accept_handover(&self, id: WriteId) -> Result<WriteId> {
        self.settle_handover(id, |database, _, handed| {
            require_unsent(database, handed)?;
            let undecided = undecided_edits(database)?;
            let drafted = database.rows().retrier().draft_acceptance(handed, &undecided);
            let earlier = || handovers::open_before(database, handed);
            match drafted {
                Ok((draft, false)) => Ok(draft),
                // It may build on the earlier one.
                _ if let Some(earlier) = earlier()? => Err(Error::CannotAccept(format!(
                    "it may build on {earlier}, which its author made before it; accept or dismiss that one first"
                ))),
                Ok((draft, true)) => Ok(draft),
                Err(circlestore_rows::Error::CannotRetry(why)) => Err(Error::CannotAccept(why.into())),
                Err(error) => Err(error.into()),
            }
        })
    }

    /// Turns a hand-over down for all who have it. It takes the same role as accepting. Returns the queued write.
    pub fn dismiss_handover(&self, id: WriteId) -> Result<WriteId> {
        self.settle_handover(id, |database, audience, handed| {
            Ok(database
                .rows()
                .retrier()
                .draft_dismissal(audience, handed.id))
        })
    }

    /// Fails if a write is yet to be handed over. A sync ends with this, since whoever is shut out has no other cause to sync again.
    pub fn require_handovers_delivered(&self) -> Result<()> {
        match self.lock().read(|it| handovers::has_due(it)) {
            Ok(true) => Err(Error::RelayUnreachable(
                "one has put off a hand-over".into(),
            )),
            // A device that has erased itself has nothing left to read.
            Ok(false) | Err(_) => Ok(()),
        }
    }

    /// Has relays refuse hand-overs from these devices and from these users' present devices, for as long as they are
    /// revoked or suspended, and withdraw those that wait. Call it before revoking a stolen phone. It goes out with the
    /// next sync. Only an admin may name other people.
    pub fn forbid_handovers(&self, users: &[UserId], devices: &[DeviceId]) -> Result<()> {
        self.write(|database| {
            let (me, mut owners) = (database.user()?, users.to_vec());
            for device in devices {
                let sql = "SELECT user FROM circlestore_devices WHERE id = ?";
                let owner =
                    database.select(sql, [device.to_string()], |row| parsed::<UserId>(row, 0))?;
                owners.extend(owner);
            }
            if owners.iter().any(|it| *it != me) {
                membership::require_admin(database)?;
            }
            let mut prohibitions = Prohibitions::load(database)?;
            let users = users
                .chunks(handover::NAMED)
                .map(|it| (it.to_vec(), Vec::new()));
            let devices = devices
                .chunks(handover::NAMED)
                .map(|it| (Vec::new(), it.to_vec()));
            prohibitions.all.extend(users.chain(devices));
            prohibitions.save(database)
        })?;
        self.0.host.get().inspect(|host| host.wake_syncer());
        Ok(())
    }

    fn settle_handover(
        &self,
        id: WriteId,
        draft: impl FnOnce(&Database, Audience, &HandedWrite) -> Result<Draft>,
    ) -> Result<WriteId> {
        self.enqueue(|database, write| {
            transaction::check_circles(database, [])?;
            let (audience, handed) =
                handovers::find(database, id)?.ok_or(Error::NoSuchHandover(id))?;
            database.rows().schema().ok_or(Error::NotJoined)?;
            if database.is_reading_again()? {
                return Err(circlestore_rows::Error::StoreReloading.into());
            }
            transaction::check_circles(database, audience.circle())?;
            if database
                .rows()
                .retrier()
                .settled(audience, handed.id)?
                .is_some()
            {
                return Err(already_settled());
            }
            let draft = draft(database, audience, &handed)?;
            transaction::queue_draft(database, self.id(), write, draft).map(|()| write)
        })
    }
}

/// What the writes in the outbox change. Acceptances are left out, since an author's next write may build on one.
fn undecided_edits(database: &Database) -> Result<BTreeSet<Target>> {
    let mut targets = BTreeSet::new();
    for item in database.outbox().items() {
        if item.task.is_write() && !item.task.copies_rows() {
            let draft = outbox::draft_of(database, item)?;
            targets.extend(database.rows().retrier().targets_of(&draft, item.made_at));
        }
    }
    Ok(targets)
}

fn require_unsent(database: &Database, handed: &HandedWrite) -> Result<()> {
    let Some((device, suspended_at)) = handed.suspended else {
        return Ok(());
    };
    if database.rows_position()? < suspended_at {
        let why = "this device has yet to read all that its author has sent; sync first";
        return Err(Error::CannotAccept(why.into()));
    }
    let sequences = database.rows().sequences();
    for audience in handed.audiences() {
        if sequences.sequence_numbers(audience, device)?.write >= handed.sequence {
            let why = "its device, or a copy of that, may have sent it after all; look at the rows";
            return Err(Error::CannotAccept(why.into()));
        }
    }
    Ok(())
}

pub(super) fn already_settled() -> Error {
    let failure = LossDetail {
        loss: Loss::AlreadyResolved,
        detail: "the hand-over has been accepted, dismissed or retried already".into(),
    };
    circlestore_rows::Error::from(failure).into()
}
