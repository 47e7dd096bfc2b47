//! Getting back in after losing every device: replacement codes, paper keys and the custodian.

use std::time::Duration;

use circlestore_protocol::{Intent, Rejection, Rosters, UserId, limits};

use super::{
    destruction,
    membership::{self, check_name},
};
use crate::{Allow, Device, DraftCode, Error, Invitation, Result, storage::CodeHolder};

impl Device {
    /// Makes a code for a user who has lost every device. Only an admin may.
    ///
    /// Nothing changes until it is used. Her old devices and paper keys are then revoked, and the
    /// new device has her id and reads the store. It is in none of her circles until their managers
    /// [confirm](Self::confirm_user) her, since the admin could have used the code herself.
    ///
    /// If she is a circle's last member, it fails with `WouldDestroy`: at once if this device can tell, and
    /// otherwise in the outbox. If she becomes one later, joining with the code fails so.
    pub fn invite_replacement(&self, user: UserId, valid_for: Duration) -> Result<Invitation> {
        self.invite_replacement_with(user, valid_for, Allow::default())
    }

    /// As [`Self::invite_replacement`]. With [`Allow::DESTROY`] she may be the last member of circles,
    /// which end for good when the code is used.
    pub fn invite_replacement_with(
        &self,
        user: UserId,
        valid_for: Duration,
        Allow { destroy }: Allow,
    ) -> Result<Invitation> {
        self.lock().read(|it| membership::require_admin(it))?;
        if destroy {
            return self.make_code(valid_for, CodeHolder::Replacement(user));
        }
        let effect = Intent::Revoke {
            users: vec![user],
            devices: Vec::new(),
        };
        let emptied = self.lock().read(|database| {
            self.leave_former_id(database)?;
            let rosters = database.keys().load_rosters(self.store())?;
            // A queued change may be about to give a circle another member.
            let rosters = Some(&rosters).filter(|_| database.outbox().items().is_empty());
            destruction::would_empty(database, self.id(), &effect, rosters)
        })?;
        if !emptied.is_empty() {
            return Err(Error::ReplacementWouldDestroy(emptied));
        }
        self.make_code(valid_for, CodeHolder::SafeReplacement(user))
    }

    /// Makes a code to print and keep. It enrols one device of this user, in all her circles, at
    /// any later time. If all her other devices have been revoked by then, that device gets no new rows and
    /// changes nothing until it is [confirmed](Self::confirm_user). A store's only admin needs no confirmation.
    ///
    /// Whoever finds it can act as her. [`Self::revoke`] ends it, by its id in `circlestore_codes`.
    ///
    /// It keeps her in the store, whether or not anyone has it. So if showing it can fail,
    /// use [`Self::draft_paper_key`].
    pub fn paper_key(&self) -> Result<Invitation> {
        self.queue_code(self.draft_paper_key()?)
    }

    /// As [`Self::paper_key`], but nothing changes until [`Self::queue_code`]. Show the code in between.
    pub fn draft_paper_key(&self) -> Result<DraftCode> {
        self.draft_code(Duration::MAX, CodeHolder::PaperKey)
    }

    /// Fails if a new paper key would be rejected, as far as this device has synced.
    pub fn check_paper_key(&self) -> Result<()> {
        let user = self.user()?;
        let rosters = (self.lock()).read(|database| database.keys().load_rosters(self.store()))?;
        let store = rosters.store();
        if store.is_on_hold(user, Rosters::NOW) {
            Err(Rejection::Unconfirmed.into())
        } else if store.live_principals(user) >= limits::USER_PRINCIPALS
            || store.recipient_count() >= limits::STORE_PRINCIPALS
        {
            Err(Rejection::TooManyDevices.into())
        } else {
            Ok(())
        }
    }

    /// Names the store's custodian, and makes her paper key. She is a read-only member of every
    /// circle, and can add members to one that has lost all its others.
    ///
    /// Whoever has that key can read everything. So only the founder may do this, once, and before
    /// she has invited anyone or created a circle.
    pub fn name_custodian(&self, name: &str) -> Result<Invitation> {
        self.queue_code(self.draft_custodian(name)?)
    }

    /// As [`Self::name_custodian`], but nothing changes until [`Self::queue_code`]. Show the code in between.
    pub fn draft_custodian(&self, name: &str) -> Result<DraftCode> {
        check_name(name)?;
        if !self
            .lock()
            .read(|database| database.directory().shown_circles())?
            .is_empty()
        {
            return Err(Rejection::NotPermitted.into());
        }
        self.draft_code(Duration::MAX, CodeHolder::Custodian(name.to_owned()))
    }
}
