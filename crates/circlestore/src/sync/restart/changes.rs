//! Giving back roster changes, one at a time and in their first order.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Change, CircleChange, Denial, LostChange, Rejection, Role, Rosters, SealPurpose,
    Unready, UserId, WriteId,
};

use super::{giving::GivingStep, old_adds};
use crate::{
    Result, Syncer,
    storage::{
        kept_entries::{KeptChange, Owed, OwedPlace},
        spare_wraps,
    },
    sync::{
        receive::batch::ReceiveBatch,
        send::{outbound, sender::Basis},
    },
};

/// How many owed changes are read from the disk at once.
const AT_ONCE: usize = 256;

pub(super) struct ChangeGiver {
    /// The log has the changes up to here, or will not take them.
    after: OwedPlace,
    /// The circles in which the changes so far include a removal.
    had_a_removal: BTreeSet<Audience>,
    /// The ids of those removals.
    removals: BTreeSet<WriteId>,
    /// The circles whose next change only a member may give back. The later ones must not pass it.
    left_to_members: BTreeSet<Audience>,
    /// The change that went out last, and the id of the entry that carried it.
    last_sent: Option<(OwedPlace, WriteId)>,
}

impl Default for ChangeGiver {
    fn default() -> Self {
        Self {
            after: OwedPlace::START,
            had_a_removal: BTreeSet::new(),
            removals: BTreeSet::new(),
            left_to_members: BTreeSet::new(),
            last_sent: None,
        }
    }
}

impl ChangeGiver {
    /// Sends the first owed change that the rosters would admit.
    pub fn give(&mut self, syncer: &mut Syncer, basis: Basis) -> Result<GivingStep> {
        while syncer
            .sync_state
            .rosters
            .restarts()
            .open_at(Rosters::NOW)
            .is_some()
        {
            let owed = syncer
                .device
                .lock()
                .read(|it| it.kept_entries().owed_changes(self.after, AT_ONCE))?;
            if owed.is_empty() {
                break;
            }
            for change in owed {
                if !self.left_to_members.contains(&change.audience)
                    && let GivingStep::UnderWay = self.send(syncer, basis, &change)?
                {
                    return Ok(GivingStep::UnderWay);
                }
                self.after = change.place;
                if let Change::Circle(
                    CircleChange::Remove { .. }
                    | CircleChange::Add {
                        role: Role::ReadOnly,
                        ..
                    },
                ) = change.kept.first.change
                {
                    self.had_a_removal.insert(change.audience);
                    self.removals.insert(change.kept.first.stamp.id);
                }
            }
        }
        Ok(GivingStep::Nothing)
    }

    fn send(
        &mut self,
        syncer: &mut Syncer,
        basis: Basis,
        owed: &Owed<KeptChange>,
    ) -> Result<GivingStep> {
        let (audience, first, rosters) =
            (owed.audience, &owed.kept.first, &syncer.sync_state.rosters);
        if first.stamp.number <= rosters.last_number(audience, first.author) {
            return Ok(GivingStep::Nothing);
        }
        // Only the relay could tell. If it put someone out, it is proposed with the other removals that are left.
        let pipeline = &syncer.session.sender.pipeline;
        if (self.last_sent)
            .is_some_and(|(place, id)| place == owed.place && pipeline.lacks_consent(id))
        {
            return Ok(GivingStep::Nothing);
        }
        let is_member = rosters
            .access(syncer.identity.id(), audience, Rosters::NOW)
            .is_some();
        // Of a circle that it is not in, only an admin's device is shown what the log has.
        let user = syncer
            .sync_state
            .user_of(syncer.identity.id())
            .unwrap_or_default();
        let is_own_way_in = syncer.sync_state.user_of(first.author) == Some(user)
            && matches!(
                first.change,
                Change::Circle(CircleChange::Create { .. } | CircleChange::Enter { .. })
            );
        if !is_member && !rosters.store().is_admin(user) && !is_own_way_in {
            return Ok(GivingStep::Nothing);
        }
        let change = (audience, &first.change);
        if (syncer.device.lock())
            .read(|it| old_adds::meets_a_later_removal(it, rosters, change, &self.removals))?
        {
            // A member may have kept more of what stood before it.
            self.left_to_members
                .extend((!is_member).then_some(audience));
            return Ok(GivingStep::Nothing);
        }
        let name = name_of(syncer, owed)?;
        let follows_a_removal = is_member && self.had_a_removal.contains(&audience);
        let lost = LostChange {
            audience,
            first,
            name: name.as_deref(),
            follows_a_removal,
        };
        let takes_spares = syncer.greeting.versions().wire >= 6;
        let (sender, mut context) = outbound::sender_of(syncer);
        let id = context.new_id();
        let stamp = sender.pipeline.next_stamp(basis.last, id);
        match context
            .composer()
            .give_back(stamp, lost, &mut context.random())
        {
            Ok(mut submission) => {
                if takes_spares {
                    let wraps = &mut submission.wraps;
                    (context.device.lock()).read(|it| spare_wraps::fill_in(it, wraps))?;
                }
                self.last_sent = Some((owed.place, id));
                sender.submit(&mut context, basis, submission)
            }
            Err(Unready::NeedsEpoch(audience)) => sender.open_epoch(&mut context, basis, audience),
            Err(Unready::Denied(denial)) => {
                tracing::info!(%audience, %denial, "a roster change is not given back");
                let is_for_members = matches!(
                    denial,
                    Denial::Rejected(
                        Rejection::NotPermitted | Rejection::Superseded | Rejection::AccessLost
                    )
                );
                if is_for_members && !is_member {
                    self.left_to_members.insert(audience);
                }
                return Ok(GivingStep::Nothing);
            }
        }
        Ok(GivingStep::UnderWay)
    }
}

/// Whether the device has read an add of `user` to a circle that the log has not got back.
pub(super) fn lacks_an_add(
    batch: &ReceiveBatch<'_>,
    circle: Audience,
    user: UserId,
) -> Result<bool> {
    let (rosters, mut after) = (&batch.sync_state.rosters, OwedPlace::START);
    let is_lacking = |owed: &Owed<KeptChange>| {
        let first = &owed.kept.first;
        owed.audience == circle
            && matches!(&first.change, Change::Circle(CircleChange::Add { users, .. }) if users.contains(&user))
            && first.stamp.number > rosters.last_number(circle, first.author)
            && rosters.can_tell_if_logged(circle, first)
    };
    loop {
        let owed = batch.database.kept_entries().owed_changes(after, AT_ONCE)?;
        match owed.last() {
            None => return Ok(false),
            Some(_) if owed.iter().any(is_lacking) => return Ok(true),
            Some(last) => after = last.place,
        }
    }
}

/// The name in a change, which a key of the lost history may have sealed.
fn name_of(syncer: &Syncer, owed: &Owed<KeptChange>) -> Result<Option<String>> {
    let Some((epoch, sealed)) = &owed.kept.name else {
        return Ok(None);
    };
    let keys = syncer
        .device
        .lock()
        .read(|it| it.kept_entries().former_keys())?;
    let mut keys = keys
        .iter()
        .filter(|it| (it.0, it.1) == (owed.audience, *epoch));
    Ok(keys.find_map(|(.., key)| key.open_text(SealPurpose::Name, sealed)))
}
