//! Devices that come back after the rosters have forgotten all that they last saw.

use circlestore::{
    Allow, Audience::Store, CircleId, Device, Invitation, SyncStatus, UserId, WriteId,
};
use circlestore_protocol::message::ToDevice;
use circlestore_relay::Limits;

use super::{
    NURSE,
    scene::{FOUNDER, SOON, stage_with_checkpoints},
};
use crate::{
    actions::membership::link_from,
    catalog::select,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

const COLLEAGUE: usize = 2;
const LEAVER: usize = 3;

impl World {
    /// Both rosters change, and both audiences are written to, until each has forgotten the present.
    fn pass_both_horizons(&mut self, circle: CircleId) -> Checked {
        let (present, colleague) = (self.checker.head(), self.user(COLLEAGUE));
        for _ in 0..40 {
            let horizons = [Store, circle.into()].map(|it| self.checker.latest_snapshot(it).1);
            if horizons.iter().all(|horizon| *horizon > present + 30) {
                return self.let_pass(1_000);
            }
            self.change(FOUNDER, |it| it.remove_members(circle, &[colleague]))?;
            self.settle()?;
            self.change(FOUNDER, |it| it.add_members(circle, &[colleague], false))?;
            link_from(self, FOUNDER, Invitation::WEEK)?;
            self.settle()?;
            let code = circlestore_protocol::Identity::from_seed(self.codes.remove(0).seed).id();
            self.change(FOUNDER, |it| it.revoke(&[], &[code]))?;
            for writer in [FOUNDER, COLLEAGUE].repeat(3) {
                self.insert(writer, &[Store, circle.into()])?;
                self.settle()?;
            }
            self.let_pass(500)?;
        }
        panic!("the rosters forget nothing");
    }

    /// As relays before format 8 would have, which kept none for good.
    fn keep_two_receipts(&mut self) {
        self.relays.engine.keep_no_receipt_for_good();
        self.keep_two_receipts_of_writes();
    }

    fn keep_two_receipts_of_writes(&mut self) {
        self.relays.engine.keep_fewer_receipts(2);
        self.checker.receipts_kept = Some(2);
    }

    /// The nurse goes away with a write to each audience in her outbox.
    fn go_away(&mut self, circle: CircleId) -> Checked {
        self.take_offline(NURSE);
        self.insert(NURSE, &[Store])?;
        self.insert(NURSE, &[circle.into()])?;
        // Changes are trimmed an epoch at a time, and this closes the store's.
        let leaver = self.user(LEAVER);
        self.change(FOUNDER, |it| it.revoke(&[leaver], &[]))
    }

    /// What has become of her two writes.
    fn come_back(&mut self) -> Checked<Vec<[String; 1]>> {
        self.phones[NURSE].offline_until = 0;
        self.settle()?;
        assert!(self.has_counted("sent a snapshot: of the store, on returning"));
        let sql = "SELECT concat_ws(' ', state, error) FROM circlestore_outbox WHERE kind = 'write' ORDER BY seq";
        select(self.phones[NURSE].device(), sql, &[])
    }
}

#[test]
fn a_member_comes_back_from_behind_both_snapshots_and_her_old_writes_apply() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.go_away(circle)?;
        world.pass_both_horizons(circle)?;
        assert_eq!(world.come_back()?, [["applied"], ["applied"]]);
        Ok(())
    });
}

#[test]
fn a_member_whose_removal_has_been_forgotten_still_purges_the_circle() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.go_away(circle)?;
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        world.pass_both_horizons(circle)?;
        assert_eq!(world.come_back()?, [["applied"], ["rejected AccessLost"]]);
        assert!(world.has_counted("sent a snapshot: as the proof of a removal"));
        let status = world.phones[NURSE].device().status()?;
        assert!(!status.audiences.contains_key(&circle.into()));
        Ok(())
    });
}

#[test]
fn a_write_from_before_a_forgotten_removal_is_rejected_although_its_author_is_back_in() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.go_away(circle)?;
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        world.pass_both_horizons(circle)?;
        world.change(FOUNDER, |it| it.add_members(circle, &[nurse], false))?;
        world.settle()?;
        assert_eq!(world.come_back()?, [["applied"], ["rejected AccessLost"]]);
        Ok(())
    });
}

#[test]
fn a_revoked_device_that_the_store_has_forgotten_still_erases_itself() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.go_away(circle)?;
        let (nurse, device) = (world.user(NURSE), world.phones[NURSE].device().id());
        world.change(FOUNDER, |it| it.revoke(&[nurse], &[]))?;
        world.pass_both_horizons(circle)?;
        // The store's roster forgets a device only after her circle's has.
        world.pass_both_horizons(circle)?;
        assert!(world.checker.has_forgotten(device));
        assert_eq!(
            world.come_back()?,
            [["rejected AccessLost"], ["rejected AccessLost"]]
        );
        assert_eq!(world.phones[NURSE].standing(), SyncStatus::Revoked);
        Ok(())
    });
}

#[test]
fn a_forgotten_device_does_not_show_as_rejected_the_writes_that_were_saved_without_its_knowing() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.go_away(circle)?;
        world.back_up(NURSE);
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.take_offline(NURSE);
        crate::actions::faults::restore(world)?;
        let (nurse, device) = (world.user(NURSE), world.phones[NURSE].device().id());
        world.change(FOUNDER, |it| it.revoke(&[nurse], &[]))?;
        (0..2).try_for_each(|_| world.pass_both_horizons(circle))?;
        assert!(world.checker.has_forgotten(device));
        assert_eq!(world.come_back()?, [["saved NoVerdict"]; 2]);
        Ok(())
    });
}

#[test]
fn a_forgotten_device_with_a_saved_write_that_it_has_not_read_erases_itself() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.settle()?;
        world.insert(NURSE, &[Store])?;
        world.intercept(NURSE, |it| matches!(it, ToDevice::Block(_)))?;
        world.deliver_only(NURSE, |it| matches!(it, ToDevice::Saved(_)))?;
        world.go_away(circle)?;
        let (nurse, device) = (world.user(NURSE), world.phones[NURSE].device().id());
        world.change(FOUNDER, |it| it.revoke(&[nurse], &[]))?;
        (0..2).try_for_each(|_| world.pass_both_horizons(circle))?;
        assert!(world.checker.has_forgotten(device));
        assert_eq!(world.come_back()?[0], ["saved NoVerdict"]);
        assert_eq!(world.phones[NURSE].standing(), SyncStatus::Revoked);
        Ok(())
    });
}

#[test]
fn a_backup_does_not_repeat_a_change_whose_entry_and_receipt_are_both_forgotten() {
    forget_a_change_and_restore(|world, _| world.insert(NURSE, &[Store]));
}

#[test]
fn a_device_with_no_copy_rejects_a_write_that_it_never_sent_although_receipts_are_missing() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.keep_two_receipts();
        world.connection_of(NURSE).unwrap().down.stalled_until = u64::MAX;
        (0..6).try_for_each(|_| world.insert(NURSE, &[Store]))?;
        world.let_pass(100)?;
        world.go_away(circle)?;
        let nurse = world.user(NURSE);
        world.change(NURSE, |it| Ok(it.link(Invitation::WEEK)?.id))?;
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        world.pass_both_horizons(circle)?;
        world.restart_relays(world.relays.limits.clone());
        assert_eq!(world.come_back()?[7], ["rejected AccessLost"]);
        Ok(())
    });
}

#[test]
fn a_revoked_backup_rejects_a_write_that_was_made_after_the_restore_although_receipts_are_missing()
{
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.keep_two_receipts();
        world.back_up(NURSE);
        (0..6).try_for_each(|_| world.insert(NURSE, &[Store]))?;
        world.settle()?;
        world.go_away(circle)?;
        world.pass_both_horizons(circle)?;
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |it| it.revoke(&[nurse], &[]))?;
        world.settle()?;
        world.restart_relays(world.relays.limits.clone());
        crate::actions::faults::restore(world)?;
        world.insert(NURSE, &[Store])?;
        assert_eq!(world.come_back()?, [["rejected AccessLost"]]);
        Ok(())
    });
}

#[test]
fn a_device_with_no_copy_sends_a_code_although_a_power_cut_has_left_a_gap_in_its_receipts() {
    // How much a power cut takes is a matter of chance.
    for cut in 0..8 {
        stage_with_checkpoints(4, SOON, |world, _| {
            world.keep_two_receipts();
            let (nurse, leaver) = (world.user(NURSE), world.user(LEAVER));
            world.hire_a_witness()?;
            world.change(FOUNDER, |it| it.set_admin(nurse, true))?;
            world.settle()?;
            // The founder publishes checkpoints, for which she syncs nothing to her disk.
            for round in 0..12 + cut {
                if round == 8 {
                    // Closes the store's epoch, so that it can be trimmed.
                    world.change(NURSE, |it| it.revoke(&[leaver], &[]))?;
                }
                world.insert(NURSE, &[Store])?;
                world.settle()?;
                world.let_pass(300)?;
            }
            world.rng.seed(cut);
            world.crash(FOUNDER, DiskFailure::PowerLoss)?;
            world.take_offline(FOUNDER);
            world.change(FOUNDER, |it| Ok(it.link(Invitation::WEEK)?.id))?;
            world.let_pass(2_000)?;
            world.restart_relays(world.relays.limits.clone());
            world.phones[FOUNDER].offline_until = 0;
            world.settle()
        });
    }
}

#[test]
fn a_former_admin_enters_a_circle_whose_roster_she_drops_in_the_same_batch_of_messages() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        let nurse = world.user(NURSE);
        world.hire_a_witness()?;
        world.change(FOUNDER, |it| it.set_admin(nurse, true))?;
        world.settle()?;
        let other = world.phones[LEAVER].device().create_circle("Other")?;
        world.settle()?;
        world.pass_both_horizons(circle)?;
        world.change(FOUNDER, |it| it.set_admin(nurse, false))?;
        world.settle()?;

        // Her messages pile up, from the store's next snapshot to her add.
        let snapshot = world.checker.latest_snapshot(Store);
        let until = world.now() + 2_000;
        // A link keeps its order, so all wait behind this one.
        let link = &mut world.connection_of(NURSE).unwrap().down;
        link.push(until, Some(ToDevice::Probe(0)));
        while world.checker.latest_snapshot(Store) == snapshot {
            link_from(world, FOUNDER, Invitation::WEEK)?;
            world.let_pass(30)?;
        }
        world.codes.clear();
        world.change(LEAVER, |it| it.add_members(other, &[nurse], false))?;
        world.let_pass(30)?;
        world.settle()?;
        let status = world.phones[NURSE].device().status()?;
        assert!(status.audiences.contains_key(&other.into()));
        Ok(())
    });
}

#[test]
fn a_backup_does_not_repeat_a_forgotten_change_although_its_original_has_made_no_write_since() {
    forget_a_change_and_restore(|world, number| {
        world.change(NURSE, |it| it.limit_circle_creators(number % 2 == 0))
    });
}

#[test]
fn a_backup_does_not_repeat_a_forgotten_change_that_was_logged_under_a_new_id() {
    forget_a_change_of_a_new_id_and_restore(false);
}

#[test]
fn nor_does_it_call_that_change_rejected_once_its_other_ids_have_been_revoked() {
    forget_a_change_of_a_new_id_and_restore(true);
}

fn forget_a_change_of_a_new_id_and_restore(revokes_other_ids: bool) {
    stage_with_checkpoints(4, SOON, |world, circle| {
        let (nurse, colleague) = (world.user(NURSE), world.user(COLLEAGUE));
        world.hire_a_witness()?;
        world.change(FOUNDER, |it| it.set_admin(nurse, true))?;
        world.settle()?;
        world.back_up(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.settle()?;
        crate::actions::faults::restore(world)?;
        world.take_offline(NURSE);
        world.change(NURSE, |it| it.set_admin(colleague, true))?;
        world.back_up(NURSE);
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.change(FOUNDER, |it| it.set_admin(colleague, false))?;
        if revokes_other_ids {
            world.take_offline(NURSE);
            let new_id = world.phones[NURSE].device().id();
            world.change(FOUNDER, |it| it.revoke(&[], &[new_id]))?;
        }
        let leaver = world.user(LEAVER);
        world.change(FOUNDER, |it| it.revoke(&[leaver], &[]))?;
        for _ in 0..2 {
            world.settle()?;
            world.pass_both_horizons(circle)?;
        }
        world.restart_relays(world.relays.limits.clone());
        crate::actions::faults::restore(world)?;
        world.phones[NURSE].offline_until = 0;
        if revokes_other_ids {
            // The first id goes too, so that no other id of the device is left to send the change.
            world.until(|world| world.checker.ids_of(NURSE).len() == 3)?;
            world.take_offline(NURSE);
            let ids = world.checker.ids_of(NURSE).to_vec();
            world.settle()?;
            world.change(FOUNDER, |it| it.revoke_keeping(&[], &ids[..1], &ids[2..]))?;
            world.settle()?;
            world.phones[NURSE].offline_until = 0;
        }
        // The checker would otherwise look at only some of the steps in which the device catches up.
        for _ in 0..500 {
            world.let_pass(1)?;
            world.look_at(NURSE)?;
        }
        world.settle()?;
        let sql = "SELECT state FROM circlestore_outbox WHERE kind = 'grant'";
        let states = select(world.phones[NURSE].device(), sql, &[])?;
        assert_eq!(states, [["unknown"]]);
        Ok(())
    });
}

#[test]
fn a_backup_shows_as_applied_the_creation_of_a_circle_that_it_gets_a_snapshot_of() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        let [founder, colleague, leaver] = [FOUNDER, COLLEAGUE, LEAVER].map(|it| world.user(it));
        world.back_up(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.settle()?;
        // She takes a new id, and creates the circle under that.
        crate::actions::faults::restore(world)?;
        world.take_offline(NURSE);
        let mut own = circle;
        let creation = "SELECT id, state FROM circlestore_outbox WHERE kind = 'create'";
        world.change(NURSE, |it| {
            own = it.create_circle("Own")?;
            Ok(select::<2>(it, creation, &[]).unwrap()[0][0]
                .parse()
                .unwrap())
        })?;
        world.insert(NURSE, &[own.into()])?;
        world.back_up(NURSE);
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.change(NURSE, |it| it.add_members(own, &[founder, colleague], true))?;
        world.change(FOUNDER, |it| it.revoke(&[leaver], &[]))?;
        for _ in 0..2 {
            world.settle()?;
            world.pass_both_horizons(own)?;
        }
        world.restart_relays(world.relays.limits.clone());
        crate::actions::faults::restore(world)?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let listed = select::<2>(world.phones[NURSE].device(), creation, &[])?;
        assert_eq!(listed[0][1], "applied");
        Ok(())
    });
}

/// The original sends a change that its backup holds, and then makes eight other entries.
fn forget_a_change_and_restore(make_entry: impl Fn(&mut World, usize) -> Checked) {
    forget_a_change_behind_a_write_and_restore(false, make_entry);
}

#[test]
fn nor_does_it_repeat_one_that_was_queued_behind_a_write_which_is_still_in_the_log() {
    forget_a_change_behind_a_write_and_restore(true, |world, number| {
        world.change(NURSE, |it| it.limit_circle_creators(number % 2 == 0))
    });
}

fn forget_a_change_behind_a_write_and_restore(
    has_write: bool,
    make_entry: impl Fn(&mut World, usize) -> Checked,
) {
    restore_long_after_a_change(World::keep_two_receipts, has_write, make_entry, "unknown");
}

/// So it does not have to judge by its clock whether the change is a new one.
#[test]
fn a_backup_of_any_age_gets_the_receipt_of_a_change_that_its_original_has_logged() {
    let write = |world: &mut World, _| world.insert(NURSE, &[Store]);
    restore_long_after_a_change(World::keep_two_receipts_of_writes, false, write, "saved");
}

fn restore_long_after_a_change(
    limit_receipts: fn(&mut World),
    has_write: bool,
    make_entry: impl Fn(&mut World, usize) -> Checked,
    state: &str,
) {
    stage_with_checkpoints(4, SOON, |world, circle| {
        limit_receipts(world);
        let (nurse, colleague) = (world.user(NURSE), world.user(COLLEAGUE));
        world.hire_a_witness()?;
        world.change(FOUNDER, |it| it.set_admin(nurse, true))?;
        world.settle()?;
        // Nobody else writes to this circle, so it is never trimmed.
        let quiet = has_write.then(|| world.team(FOUNDER)).transpose()?;
        world.take_offline(NURSE);
        if let Some(quiet) = quiet {
            world.insert(NURSE, &[Store])?;
            world.insert(NURSE, &[quiet.into()])?;
        }
        world.change(NURSE, |it| it.set_admin(colleague, true))?;
        world.back_up(NURSE);
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.change(FOUNDER, |it| it.set_admin(colleague, false))?;
        let leaver = world.user(LEAVER);
        world.change(FOUNDER, |it| it.revoke(&[leaver], &[]))?;
        // The change is deleted in the first round, and its receipt is pushed out in the second.
        for _ in 0..2 {
            (0..4).try_for_each(|number| make_entry(world, number))?;
            world.settle()?;
            world.pass_both_horizons(circle)?;
        }
        world.restart_relays(world.relays.limits.clone());
        crate::actions::faults::restore(world)?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let sql = "SELECT state FROM circlestore_outbox WHERE kind = 'grant'";
        assert_eq!(select(world.phones[NURSE].device(), sql, &[])?, [[state]]);
        Ok(())
    });
}

/// The original shuts the leaver out ahead of two writes, and the relay keeps only their receipts. Its backup has all
/// three queued, and is restored after what happens `meanwhile`.
fn restore_behind_an_early_change(
    shut_out: fn(&Device, CircleId, UserId) -> circlestore::Result<WriteId>,
    meanwhile: fn(&mut World, CircleId, UserId) -> Checked,
    is_in_the_circle: bool,
) {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.keep_two_receipts();
        let (nurse, leaver) = (world.user(NURSE), world.user(LEAVER));
        world.hire_a_witness()?;
        world.change(FOUNDER, |it| it.set_admin(nurse, true))?;
        let other = world.team(FOUNDER)?;
        world.take_offline(NURSE);
        (0..2).try_for_each(|_| world.insert(NURSE, &[other.into()]))?;
        world.change(NURSE, |it| shut_out(it, circle, leaver))?;
        world.back_up(NURSE);

        // A budget holds the writes back, and the removal passes them.
        let (limits, length) = (world.relays.limits.clone(), world.log_length());
        world.restart_relays(Limits {
            user_write_bytes_per_day: 0,
            ..limits.clone()
        });
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.log_length() > length)?;
        world.restart_relays(limits);
        world.until(|world| !world.states_of_writes(NURSE).contains(&"pending".into()))?;
        world.take_offline(NURSE);
        // An add by someone who has not read the removal would be superseded.
        world.settle()?;
        meanwhile(world, circle, leaver)?;
        // The removal is deleted in the first round, and the writes push its receipt out in the second.
        for circle in [circle, other] {
            world.settle()?;
            world.pass_both_horizons(circle)?;
        }
        world.restart_relays(world.relays.limits.clone());
        crate::actions::faults::restore(world)?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let sql = "SELECT state FROM circlestore_outbox WHERE kind IN ('remove', 'revoke')";
        let states = select(world.phones[NURSE].device(), sql, &[])?;
        assert_eq!(states, [["unknown"]]);
        let members = &world.checker.members;
        assert!(members.has_user(leaver));
        assert_eq!(members.is_member(circle, leaver), is_in_the_circle);
        Ok(())
    });
}

#[test]
fn a_backup_does_not_repeat_a_removal_that_went_ahead_of_the_writes_whose_receipts_are_left() {
    restore_behind_an_early_change(
        |it, circle, leaver| it.remove_members(circle, &[leaver]),
        |world, circle, leaver| {
            world.change(FOUNDER, |it| it.add_members(circle, &[leaver], false))
        },
        true,
    );
}

#[test]
fn nor_does_it_repeat_the_revocation_of_someone_who_has_come_back() {
    let bring_back = |world: &mut World, _, leaver| {
        world.settle()?;
        let founder = world.phones[FOUNDER].device();
        let invitation = founder.invite_replacement(leaver, Invitation::WEEK)?;
        world.checker.knows_code(FOUNDER, &invitation.code);
        world.change(FOUNDER, |_| Ok(invitation.id))?;
        world.settle()?;
        crate::actions::membership::join_with(world, &invitation.code).map(drop)
    };
    restore_behind_an_early_change(|it, _, leaver| it.revoke(&[leaver], &[]), bring_back, false);
}

#[test]
fn nor_the_removal_of_someone_who_is_still_out() {
    restore_behind_an_early_change(
        |it, circle, leaver| it.remove_members(circle, &[leaver]),
        |_, _, _| Ok(()),
        false,
    );
}

/// The gap in its receipts cannot hold that removal, whatever else it holds.
#[test]
fn a_backup_sends_an_old_removal_of_someone_who_has_been_in_all_along() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.keep_two_receipts();
        let [nurse, colleague, leaver] = [NURSE, COLLEAGUE, LEAVER].map(|it| world.user(it));
        world.hire_a_witness()?;
        world.change(FOUNDER, |it| it.set_admin(nurse, true))?;
        let other = world.team(FOUNDER)?;
        world.take_offline(NURSE);
        (0..4).try_for_each(|_| world.insert(NURSE, &[other.into()]))?;
        world.back_up(NURSE);
        world.phones[NURSE].offline_until = 0;
        world.until(|world| !world.states_of_writes(NURSE).contains(&"pending".into()))?;
        world.take_offline(NURSE);
        crate::actions::faults::restore(world)?;
        world.take_offline(NURSE);

        world.change(NURSE, |it| it.remove_members(circle, &[colleague, leaver]))?;
        // These remove the colleague, and add her again.
        for circle in [circle, other] {
            world.settle()?;
            world.pass_both_horizons(circle)?;
        }
        world.restart_relays(world.relays.limits.clone());
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let sql = "SELECT state FROM circlestore_outbox WHERE kind = 'remove'";
        let states = select(world.phones[NURSE].device(), sql, &[])?;
        assert_eq!(states, [["applied"]]);
        assert!(!world.checker.members.is_member(circle, leaver));
        Ok(())
    });
}

#[test]
fn a_removal_that_a_backup_gives_up_still_cancels_the_add_before_it() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.keep_two_receipts();
        let [nurse, leaver] = [NURSE, LEAVER].map(|it| world.user(it));
        let other = world.team(FOUNDER)?;
        world.change(FOUNDER, |it| it.add_members(circle, &[nurse], true))?;
        world.change(FOUNDER, |it| it.remove_members(circle, &[leaver]))?;
        world.settle()?;
        world.take_offline(NURSE);
        (0..4).try_for_each(|_| world.insert(NURSE, &[other.into()]))?;
        world.back_up(NURSE);
        world.phones[NURSE].offline_until = 0;
        world.until(|world| !world.states_of_writes(NURSE).contains(&"pending".into()))?;
        world.take_offline(NURSE);
        crate::actions::faults::restore(world)?;
        world.take_offline(NURSE);

        world.change(NURSE, |it| it.add_members(circle, &[leaver], false))?;
        world.change(NURSE, |it| it.remove_members(circle, &[leaver]))?;
        for circle in [circle, other] {
            world.settle()?;
            world.pass_both_horizons(circle)?;
        }
        world.restart_relays(world.relays.limits.clone());
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let sql = "SELECT state FROM circlestore_outbox WHERE kind = 'remove'";
        let states = select(world.phones[NURSE].device(), sql, &[])?;
        assert_eq!(states, [["unknown"]]);
        assert!(!world.checker.members.is_member(circle, leaver));
        Ok(())
    });
}

impl World {
    /// The nurse, an admin, queues two writes and a change, and is backed up. The colleague withholds the store's
    /// key for a while, so the change passes the writes. Returns the circle that they are to.
    fn send_while_writes_lack_a_key(
        &mut self,
        change: impl FnOnce(&Device) -> circlestore::Result<WriteId>,
    ) -> Checked<CircleId> {
        let [nurse, leaver] = [NURSE, LEAVER].map(|it| self.user(it));
        self.keep_two_receipts();
        self.change(FOUNDER, |it| it.set_admin(nurse, true))?;
        self.insert(FOUNDER, &[Store, Store])?;
        let other = self.team(FOUNDER)?;
        self.change(LEAVER, |it| it.revoke(&[leaver], &[]))?;
        self.settle()?;
        super::write_with_a_withheld_key(self, Store)?;
        self.settle()?;
        self.take_offline(NURSE);
        // A spanning write that deletes in the store waits until its device is current.
        let sql = format!(
            "DELETE FROM patient WHERE id = (SELECT min(id) FROM patient); INSERT INTO note (audience) VALUES ('{other}')"
        );
        (0..2).try_for_each(|_| self.execute(NURSE, &sql))?;
        self.change(NURSE, change)?;
        self.back_up(NURSE);
        self.phones[NURSE].offline_until = 0;
        self.settle()?;
        (self.liar, self.phones[COLLEAGUE].has_ended) = (None, false);
        self.until(|world| !world.states_of_writes(NURSE).contains(&"pending".into()))?;
        self.take_offline(NURSE);
        Ok(other)
    }

    /// Her change is deleted in the first round, and the writes push its receipt out in the second.
    /// Returns the state in which her restored backup then shows the change of this kind.
    fn forget_and_restore(&mut self, rounds: [CircleId; 2], kind: &str) -> Checked<String> {
        for circle in rounds {
            self.settle()?;
            self.pass_both_horizons(circle)?;
        }
        // The writes may have been deleted before the change, and then pushed nothing out.
        self.keep_two_receipts_of_writes();
        self.restart_relays(self.relays.limits.clone());
        crate::actions::faults::restore(self)?;
        self.phones[NURSE].offline_until = 0;
        self.settle()?;
        let sql = format!("SELECT state FROM circlestore_outbox WHERE kind = '{kind}'");
        let states = select::<1>(self.phones[NURSE].device(), &sql, &[])?;
        Ok(states.concat().join(", "))
    }
}

#[test]
fn a_backup_does_not_end_the_trust_in_a_keeper_again_who_has_been_named_since() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        let colleague = world.user(COLLEAGUE);
        world.change(FOUNDER, |it| it.trust_keeper(colleague, true))?;
        let other = world.send_while_writes_lack_a_key(|it| it.trust_keeper(colleague, false))?;
        world.change(FOUNDER, |it| it.trust_keeper(colleague, true))?;
        let state = world.forget_and_restore([circle, other], "keeper")?;
        assert_eq!(state, "unknown");
        Ok(())
    });
}

#[test]
fn nor_does_it_repeat_a_reset_that_went_ahead() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        world.hire_a_witness()?;
        let other =
            world.send_while_writes_lack_a_key(|it| it.reset_with(Store, Allow::DESTROY))?;
        let state = world.forget_and_restore([circle, other], "reset")?;
        assert_eq!(state, "unknown");
        Ok(())
    });
}

#[test]
fn a_backup_does_not_send_a_rejected_write_once_a_snapshot_has_forgotten_why() {
    stage_with_checkpoints(4, SOON, |world, circle| {
        let nurse = world.user(NURSE);
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.back_up(NURSE);
        world.change(FOUNDER, |it| it.add_read_only(circle, &[nurse]))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert_eq!(world.states_of_writes(NURSE), ["rejected".into()]);
        world.change(FOUNDER, |it| it.add_members(circle, &[nurse], false))?;
        world.pass_both_horizons(circle)?;
        crate::actions::faults::restore(world)?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert_eq!(world.states_of_writes(NURSE), ["rejected".into()]);
        Ok(())
    });
}

#[test]
fn an_appointment_that_has_waited_does_not_undo_a_standing_down_behind_a_snapshot() {
    for appoint in [Device::set_admin, Device::trust_keeper] {
        for (is_stood_down, outcome) in [(true, "rejected Superseded"), (false, "applied")] {
            stage_with_checkpoints(4, SOON, |world, circle| {
                let (nurse, colleague) = (world.user(NURSE), world.user(COLLEAGUE));
                world.hire_a_witness()?;
                world.change(FOUNDER, |it| it.set_admin(nurse, true))?;
                world.settle()?;
                world.go_away(circle)?;
                world.change(NURSE, |it| appoint(it, colleague, true))?;
                for is_given in [true, false].into_iter().filter(|_| is_stood_down) {
                    world.change(FOUNDER, |it| appoint(it, colleague, is_given))?;
                }
                world.pass_both_horizons(circle)?;
                world.come_back()?;
                let sql = "SELECT concat_ws(' ', state, error) FROM circlestore_outbox WHERE kind IN ('grant', 'keeper')";
                assert_eq!(select(world.phones[NURSE].device(), sql, &[])?, [[outcome]]);
                Ok(())
            });
        }
    }
}

#[test]
fn a_snapshot_overtakes_no_appointment_that_was_made_in_the_knowledge_of_a_standing_down() {
    for appoint in [Device::set_admin, Device::trust_keeper] {
        for is_her_own in [false, true] {
            stage_with_checkpoints(4, SOON, |world, circle| {
                let (nurse, colleague) = (world.user(NURSE), world.user(COLLEAGUE));
                world.hire_a_witness()?;
                world.change(FOUNDER, |it| it.set_admin(nurse, true))?;
                world.change(FOUNDER, |it| appoint(it, colleague, true))?;
                if !is_her_own {
                    world.change(FOUNDER, |it| appoint(it, colleague, false))?;
                }
                world.settle()?;
                world.go_away(circle)?;
                if is_her_own {
                    world.change(NURSE, |it| appoint(it, colleague, false))?;
                }
                world.change(NURSE, |it| appoint(it, colleague, true))?;
                world.pass_both_horizons(circle)?;
                world.come_back()?;
                let sql = "SELECT DISTINCT state FROM circlestore_outbox WHERE kind IN ('grant', 'keeper')";
                assert_eq!(
                    select(world.phones[NURSE].device(), sql, &[])?,
                    [["applied"]]
                );
                Ok(())
            });
        }
    }
}
