//! What admins decide about the store itself: who the admins are, who creates circles, and what
//! needs two of them. Each change is queued, and ends in the outbox.

use circlestore_protocol::{Intent, Position, Right, Setting, StoreFormat, UserId, WriteId};

use super::{destruction, membership};
use crate::{
    Device, Error, Result,
    storage::{Sql, WITHOUT_CONSENT, parsed},
};

impl Device {
    /// Appoints a user as an admin, or stands her down. Only an admin may, and the store keeps at
    /// least one. Standing down cancels the unused codes that she made for others.
    pub fn set_admin(&self, user: UserId, admin: bool) -> Result<WriteId> {
        self.queue_change(Intent::Grant {
            user,
            right: Right::Admin,
            granted: admin,
        })
    }

    /// Keeps the creating of circles to admins and the users whom they
    /// [allow](Self::set_circle_creator), as in a new store, or lets everyone create them.
    ///
    /// Whoever may create a circle may add any user to it unasked.
    pub fn limit_circle_creators(&self, limited: bool) -> Result<WriteId> {
        self.queue_change(Intent::Set(Setting::LimitCreators(limited)))
    }

    /// Lets a user create circles while the store limits who may, or stops her.
    pub fn set_circle_creator(&self, user: UserId, allowed: bool) -> Result<WriteId> {
        self.queue_change(Intent::Grant {
            user,
            right: Right::CreateCircles,
            granted: allowed,
        })
    }

    /// Requires a second admin's consent, or with `None` stops requiring it. A store that has chosen neither
    /// requires it once it has two admins, with no number.
    ///
    /// An admin then needs it to appoint or stand down another, to revoke any device of another
    /// admin or of the custodian, to loosen this setting, and to take devices from more than
    /// `above` users since she last had consent for a revocation. Without it her change is rejected
    /// as `NeedsConsent`, and is listed in `circlestore_proposals`. A store's only admin needs none.
    pub fn require_consent(&self, above: Option<u32>) -> Result<WriteId> {
        self.queue_change(Intent::Set(Setting::Consent(above)))
    }

    /// Turns consent off in the store's first entry, so that its log has no time with the default. It has an effect
    /// only on a founder that has yet to sync. Afterwards use [`Self::require_consent`].
    #[doc(hidden)]
    pub fn found_without_consent(&self) -> Result<()> {
        self.write(|database| database.put(WITHOUT_CONSENT, &true))
    }

    /// Makes the change that another admin has proposed. `proposal` is its id in
    /// `circlestore_proposals`. It is rejected as `Superseded` if the proposal ends before it is sent.
    ///
    /// A revocation is then final, and may erase circles: see [`Self::circles_emptied_by`].
    pub fn consent_to(&self, proposal: Position) -> Result<WriteId> {
        let rosters = self
            .lock()
            .read(|database| database.keys().load_rosters(self.store()))?;
        let mut proposals = rosters.store().consent().proposals().iter();
        let found = proposals
            .find(|it| it.position == proposal)
            .ok_or(Error::UnknownProposal(proposal))?;
        let motion = found.motion.clone();
        let emptied =
            rosters.circles_endangered_by(self.id(), &rosters.store().revoked_by(&motion.change()));
        self.enqueue(|database, id| {
            let intent = Intent::Consent { proposal, motion };
            let revokes = intent.revocation().is_some();
            membership::push_change(database, id, intent)?;
            if revokes {
                destruction::note_emptied(database.connection(), id, emptied)?;
            }
            Ok(id)
        })
    }

    /// Takes back one of this user's proposals. It is rejected as `Superseded` if that has ended.
    ///
    /// Any admin may retract a proposal that has [suspended](Self::revoke) devices, which reinstates them.
    /// This also takes back a revocation or a removal that `circlestore_proposals` lists as `revoked` or `removed`.
    pub fn retract_proposal(&self, proposal: Position) -> Result<WriteId> {
        self.enqueue(|database, id| {
            let sql = "SELECT coalesce(content ->> 'circle', 'store') FROM circlestore_proposals
                       WHERE id = ? AND kind IN ('revoked', 'removed')";
            let listed = database.select(sql, [proposal.0.cast_signed()], |row| parsed(row, 0))?;
            let intent = match listed.first() {
                Some(&audience) => Intent::Reinstate {
                    audience,
                    change: proposal,
                },
                None => Intent::Retract(proposal),
            };
            membership::push_change(database, id, intent)
        })
    }

    /// Whether the store has an earlier format than this library's. If so, the device raises it when it next syncs,
    /// as it would without this call, and `circlestore_settings` then has the new `format`.
    pub fn upgrade_store(&self) -> Result<bool> {
        let is_due = self.lock().read(|database| {
            let rosters = database.keys().load_rosters(self.store())?;
            Ok(rosters.store().format() < StoreFormat::NEWEST)
        })?;
        self.0.host.get().inspect(|host| host.wake_syncer());
        Ok(is_due)
    }

    fn queue_change(&self, intent: Intent) -> Result<WriteId> {
        self.enqueue(|database, id| membership::push_change(database, id, intent))
    }
}
