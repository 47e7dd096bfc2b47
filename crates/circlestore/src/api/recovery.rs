//! Getting back in after losing every device: replacement codes, paper keys and the custodian.

use std::{collections::BTreeSet, time::Duration};

use circlestore_protocol::{CircleId, Intent, Position, Rejection, Rosters, UserId, WriteId};

use super::{
    destruction,
    membership::{self, check_name},
};
use crate::{
    Allow, Device, DraftCode, Error, Invitation, Result,
    storage::{CodeHolder, Sql, parsed},
};

/// A manager's word that a user's new keys are her own, queued for one circle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Confirmation {
    /// The circle that takes her back.
    pub circle: CircleId,
    /// The outbox item.
    pub id: WriteId,
}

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
            let mut emptied =
                destruction::would_empty(database, self.id(), &effect, Some(&rosters))?;
            let relies_on_her = |circle: &CircleId| {
                (rosters.circle(*circle)).is_some_and(|it| it.relies_on(rosters.store(), &[user]))
            };
            // A queued change may be about to give the circle another member.
            if database.outbox().items().is_empty() {
                emptied.extend(rosters.circles_of(user, Rosters::NOW).filter(relies_on_her));
            }
            Ok(BTreeSet::from_iter(emptied))
        })?;
        if !emptied.is_empty() {
            return Err(Error::ReplacementWouldDestroy(Vec::from_iter(emptied)));
        }
        self.make_code(valid_for, CodeHolder::SafeReplacement(user))
    }

    /// Takes a user whose keys have changed back into every circle that this user manages and that
    /// is waiting for her, in the role that she had. There is one outbox item for each circle.
    ///
    /// Ask her first, in person or by a call. Pass the safety number that she reads out: the
    /// call fails unless it is that of the keys that this device has for her. A confirmation is for
    /// those keys only, and is rejected if they change again before it is saved.
    pub fn confirm_user(
        &self,
        user: UserId,
        safety_number: Option<&str>,
    ) -> Result<Vec<Confirmation>> {
        self.confirm(user, Some(safety_number.ok_or(Error::NoSafetyNumber)?))
    }

    /// As [`Self::confirm_user`], with no safety number. If an admin has used the user's replacement
    /// code herself, this lets her read those circles.
    pub fn confirm_user_unverified(&self, user: UserId) -> Result<Vec<Confirmation>> {
        self.confirm(user, None)
    }

    fn confirm(&self, user: UserId, safety_number: Option<&str>) -> Result<Vec<Confirmation>> {
        let sql = "SELECT waiting.circle, keys_changed, safety_number
                   FROM circlestore_waiting AS waiting
                   JOIN circlestore_users ON id = waiting.user
                   JOIN circlestore__members AS own ON own.circle = waiting.circle AND own.user = ?2
                   WHERE waiting.user = ?1 AND waiting.reason = 'keys-changed' AND own.waiting IS NULL
                     AND (own.role = 'manager' OR own.role = 'custodian' AND NOT EXISTS
                           (SELECT 1 FROM circlestore_members WHERE audience = own.circle AND user != ?2))
                   ORDER BY waiting.circle";
        let digits = |text: &str| text.replace(|it: char| !it.is_ascii_digit(), "");
        self.enqueue(|database, _| {
            let users = [user.to_string(), database.user()?.to_string()];
            let circles: Vec<(CircleId, i64, String)> = database.select(sql, users, |row| {
                Ok((parsed(row, 0)?, row.get(1)?, row.get(2)?))
            })?;
            let (_, _, known) = circles.last().ok_or(Error::NothingToConfirm(user))?;
            if safety_number.is_some_and(|told| digits(told) != digits(known)) {
                return Err(Error::WrongSafetyNumber);
            }
            let mut confirmations = Vec::new();
            for &(circle, keys_changed, _) in &circles {
                let id = self.next_id(database);
                let intent = Intent::Confirm {
                    circle,
                    user,
                    keys_changed: Position(keys_changed.cast_unsigned()),
                    decided_at: database.directory().members_seen_at(circle)?,
                };
                membership::push_change(database, id, intent)?;
                confirmations.push(Confirmation { circle, id });
            }
            Ok(confirmations)
        })
    }

    /// Makes a code to print and keep. It enrols one device of this user, in all her circles, at
    /// any later time, even if all her other devices have been revoked.
    ///
    /// Whoever finds it can act as her. [`Self::revoke`] ends it, by its id in `circlestore_codes`.
    ///
    /// It counts as a way into her circles, whether or not anyone has it. So if showing it can fail,
    /// use [`Self::draft_paper_key`].
    pub fn paper_key(&self) -> Result<Invitation> {
        self.queue_code(self.draft_paper_key()?)
    }

    /// As [`Self::paper_key`], but nothing changes until [`Self::queue_code`]. Show the code in between.
    pub fn draft_paper_key(&self) -> Result<DraftCode> {
        self.draft_code(Duration::MAX, CodeHolder::PaperKey)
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
