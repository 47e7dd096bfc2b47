//! A roster's snapshot forgets something that a device is still busy with.

use circlestore::{Audience::Store, DeviceId, UserId};
use circlestore_protocol::{
    Denial, Identity, Position,
    message::{ToDevice, ToRelay},
};
use circlestore_relay::Limits;

use super::{
    NURSE,
    scene::{FOUNDER, SOON, stage, stage_with_checkpoints},
};
use crate::{
    actions::{faults, membership::join_with},
    violation::Checked,
    world::World,
};

impl World {
    fn snapshot_after_every_change(&mut self) {
        self.restart_relays(Limits {
            roster_snapshot_changes: 1,
            ..self.relays.limits.clone()
        });
    }

    /// Has the store trimmed and its roster changed, until a snapshot forgets a device or a code.
    fn have_the_store_forget(&mut self, id: DeviceId) -> Checked {
        for _ in 0..10 {
            if self.checker.has_forgotten(id) {
                return Ok(());
            }
            self.fill(Store)?;
            self.code()?;
        }
        panic!("no snapshot forgets {id}");
    }

    /// Lets time pass until a request that `fits` is on its way from a device, and takes it off the link.
    fn intercept_request(&mut self, phone: usize, fits: impl Fn(&ToRelay) -> bool) -> ToRelay {
        let taken = std::cell::Cell::new(None);
        let is_taken = |world: &mut World| {
            let request = world.connection_of(phone).and_then(|it| it.up.take(&fits));
            request.map(|it| taken.set(Some(it))).is_some()
        };
        self.until(is_taken).unwrap();
        taken.into_inner().unwrap()
    }
}

#[test]
fn a_former_member_whom_a_circle_forgets_while_she_fetches_its_last_writes_accuses_nobody() {
    stage_with_checkpoints(2, SOON, |world, circle| {
        world.snapshot_after_every_change();
        world.settle()?;
        let nurse = world.user(NURSE);
        world.take_offline(NURSE);
        world.fill(Store)?;
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        (0..2).try_for_each(|_| world.fill(circle.into()))?;
        (0..2).try_for_each(|_| world.fill(Store))?;
        world.phones[NURSE].offline_until = 0;
        let fetch = world.intercept_request(NURSE, |it| matches!(it, ToRelay::FetchBetween { .. }));

        world.change(FOUNDER, |device| device.rename_circle(circle, "Renamed"))?;
        world.let_pass(500)?;
        world.send(NURSE, fetch);
        world.let_pass(100)
    });
}

#[test]
fn a_former_member_who_names_a_circle_many_times_is_sent_its_snapshot_once() {
    stage_with_checkpoints(2, SOON, |world, circle| {
        world.snapshot_after_every_change();
        world.settle()?;
        let nurse = world.user(NURSE);
        world.take_offline(NURSE);
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        for name in ["One", "Two", "Three"] {
            world.fill(circle.into())?;
            world.fill(Store)?;
            world.change(FOUNDER, |device| device.rename_circle(circle, name))?;
        }
        world.let_pass(500)?;
        world.phones[NURSE].offline_until = 0;
        let names_circles = |it: &ToRelay| matches!(it, ToRelay::Hello(it) if it.circles.is_some());
        let ToRelay::Hello(mut hello) = world.intercept_request(NURSE, names_circles) else {
            unreachable!()
        };
        hello.circles = hello.circles.map(|claims| claims.repeat(100));
        world.send(NURSE, ToRelay::Hello(hello));

        let removals = |message: &ToDevice| match message {
            ToDevice::Snapshots(copies) => copies.iter().filter(|it| it.roster.is_none()).count(),
            _ => 0,
        };
        let message = world.intercept(NURSE, |it| removals(it) > 0)?;
        assert_eq!(removals(&message), 1);
        let result = world.hand_over(NURSE, vec![message]);
        world.go_on(NURSE, result)
    });
}

#[test]
fn a_newcomer_lists_as_a_manager_the_heir_whom_a_key_change_after_the_snapshot_has_confirmed() {
    stage_with_checkpoints(2, SOON, |world, _| {
        world.snapshot_after_every_change();
        let (circle, code) = (world.team(NURSE)?, world.code()?);
        let (nurse, invited) = (
            world.user(NURSE),
            UserId(Identity::from_seed(code.seed).id().0),
        );
        world.change(NURSE, |device| device.add_members(circle, &[invited], true))?;
        world.let_pass(1_000)?;
        assert!(world.checker.latest_snapshot(circle.into()).0 > 0);
        world.restart_relays(Limits {
            roster_snapshot_changes: 1_000,
            ..world.relays.limits.clone()
        });
        world.change(FOUNDER, |device| device.revoke(&[nurse], &[]))?;
        world.settle()?;
        world.insert(FOUNDER, &[circle.into()])?;
        world.settle()?;

        // The newcomer takes each message of its greeting in a transaction of its own.
        let newcomer = world.phones.len();
        join_with(world, &code)?;
        world.until(|world| world.checker.members.has_user(invited))?;
        world.hang_up(newcomer);
        world.until(|world| {
            let connection = world.connection_of(newcomer);
            connection.is_some_and(|it| it.up.next_arrival().is_some())
        })?;
        world.connection_of(newcomer).unwrap().down.stalled_until = u64::MAX;
        world.let_pass(100)?;
        world.deliver_only(newcomer, |it| matches!(it, ToDevice::Welcome { .. }))?;
        let sql = "SELECT role FROM circlestore_members WHERE audience = ?";
        let roles = world.phones[newcomer]
            .device()
            .query(sql, &[circle.to_string().into()])?;
        assert_eq!(roles.rows, [["manager".into()], ["manager".into()]]);
        Ok(())
    });
}

#[test]
fn a_member_whose_earlier_membership_is_forgotten_while_she_fetches_its_writes_accuses_nobody() {
    stage_with_checkpoints(2, SOON, |world, circle| {
        world.snapshot_after_every_change();
        world.settle()?;
        let nurse = world.user(NURSE);
        world.take_offline(NURSE);
        world.fill(Store)?;
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        (0..2).try_for_each(|_| world.fill(circle.into()))?;
        (0..2).try_for_each(|_| world.fill(Store))?;
        world.phones[NURSE].offline_until = 0;
        let fetch = world.intercept_request(NURSE, |it| matches!(it, ToRelay::FetchBetween { .. }));

        world.change(FOUNDER, |it| it.add_members(circle, &[nurse], false))?;
        world.let_pass(500)?;
        world.send(NURSE, fetch);
        world.let_pass(100)
    });
}

/// A relay answers so if another copy of the device has made a roster change, and this one was sent
/// a snapshot in its place.
#[test]
fn a_device_whose_entries_stay_out_of_order_greets_the_relay_again_for_its_receipts() {
    stage(2, |world, _| {
        world.insert(NURSE, &[Store])?;
        let is_awaited = |it: &ToRelay| matches!(it, ToRelay::Submit { .. } | ToRelay::Hello(_));
        for _ in 0..12 {
            let request = world.intercept_request(NURSE, is_awaited);
            let ToRelay::Submit {
                attempt,
                submission,
                ..
            } = request
            else {
                let from_start = Some(Position::START);
                assert!(matches!(&request, ToRelay::Hello(it) if it.own_after == from_start));
                world.send(NURSE, request);
                return Ok(());
            };
            let refusal = ToDevice::Refused {
                attempt,
                id: submission.entry.stamp.id,
                refusal: Denial::OutOfOrder.into(),
                at: Position(world.log_length()),
            };
            let result = world.hand_over(NURSE, vec![refusal]);
            world.go_on(NURSE, result)?;
        }
        panic!("the device never asks for its receipts");
    });
}

#[test]
fn a_revoked_device_whose_user_became_an_admin_while_it_was_away_accuses_nobody() {
    stage_with_checkpoints(3, SOON, |world, circle| {
        world.snapshot_after_every_change();
        world.settle()?;
        let (nurse, phone) = (world.user(NURSE), world.phones[NURSE].device().id());
        let leaver = world.user(2);
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.back_up(NURSE);
        world.hire_a_witness()?;
        world.change(FOUNDER, |device| device.set_admin(nurse, true))?;
        world.change(FOUNDER, |device| device.remove_members(circle, &[leaver]))?;
        world.let_pass(500)?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.change(FOUNDER, |device| device.revoke(&[], &[phone]))?;
        world.settle()?;

        faults::restore(world)?;
        world.settle()?;
        assert!(world.phones[NURSE].device().status()?.revoked);
        Ok(())
    });
}

#[test]
fn a_device_that_is_revoked_and_forgotten_before_it_reads_its_join_accuses_nobody() {
    stage_with_checkpoints(1, SOON, |world, _| {
        world.snapshot_after_every_change();
        let code = world.code()?;
        join_with(world, &code)?;
        world.back_up(NURSE);
        world.settle()?;
        let (nurse, phone) = (world.user(NURSE), world.phones[NURSE].device().id());
        world.change(FOUNDER, |device| device.revoke(&[nurse], &[]))?;
        world.have_the_store_forget(phone)?;

        faults::restore(world)?;
        world.settle()?;
        assert!(world.phones[NURSE].errors.contains("InviteEnded"));
        Ok(())
    });
}

/// Only the invite tells who made it, and so whether the add let her in without her pass.
#[test]
fn a_newcomer_lists_a_member_whose_add_came_long_after_she_had_used_her_invite() {
    stage_with_checkpoints(2, SOON, |world, _| {
        let (founder, spare, code) = (world.user(FOUNDER), world.code()?, world.code()?);
        let invited = UserId(Identity::from_seed(code.seed).id().0);
        world.take_offline(NURSE);
        let circle = world.phones[NURSE].device().create_circle("Own")?;
        for user in [founder, invited] {
            world.change(NURSE, |device| device.add_members(circle, &[user], false))?;
        }
        join_with(world, &code)?;
        join_with(world, &spare)?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        // The circle gets no snapshot while its manager is away.
        world.take_offline(NURSE);
        world.snapshot_after_every_change();
        world.have_the_store_forget(Identity::from_seed(spare.seed).id())?;

        world.link_to(FOUNDER)?;
        world.settle()
    });
}

#[test]
fn a_manager_who_entered_with_a_plain_members_pass_signs_no_snapshot_that_a_newcomer_would_refuse()
{
    stage_with_checkpoints(3, SOON, |world, _| {
        world.snapshot_after_every_change();
        let (outsider, code) = (world.user(2), world.code()?);
        let invited = UserId(Identity::from_seed(code.seed).id().0);
        let circle = world.phones[NURSE].device().create_circle("Own")?;
        world.change(NURSE, |it| it.add_members(circle, &[invited], false))?;
        world.settle()?;
        join_with(world, &code)?;
        world.settle()?;
        world.change(NURSE, |it| it.add_members(circle, &[invited], true))?;
        world.let_pass(1_000)?;
        assert!(world.checker.latest_snapshot(circle.into()).0 > 0);

        world.take_offline(NURSE);
        let (manager, pass) = (3, world.phones[NURSE].device().pass_for(invited));
        world.change(manager, |it| Ok(it.enter_with(&pass)?[0].1))?;
        world.let_pass(1_000)?;
        world.change(manager, |it| it.add_members(circle, &[outsider], false))?;
        world.settle()?;
        let audiences = world.phones[2].device().status()?.audiences;
        assert!(audiences.contains_key(&circle.into()));
        Ok(())
    });
}
