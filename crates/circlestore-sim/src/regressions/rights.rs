//! A user gains or loses a right while her device has a roster change under way.

use circlestore::{Device, Invitation, ItemState, UserId, WriteId};
use circlestore_protocol::Identity;

use super::{
    NURSE,
    scene::{FOUNDER, play_freely, stage},
};
use crate::{
    actions::{membership::join_with, recovery::name_custodian},
    mix::Mix,
    story::conclude,
    violation::Checked,
    world::World,
};

impl World {
    fn queue(
        &mut self,
        phone: usize,
        change: impl FnOnce(&Device) -> circlestore::Result<WriteId>,
    ) -> Checked<WriteId> {
        let id = change(self.phones[phone].device())?;
        self.change(phone, |_| Ok(id)).map(|()| id)
    }

    fn state_of(&self, phone: usize, id: WriteId) -> ItemState {
        let item = self.phones[phone].device().outbox_item(id);
        item.unwrap().unwrap().state
    }
}

#[test]
fn an_outside_admins_removal_ends_as_applied_although_she_is_stood_down_before_she_reads_it() {
    stage(3, |world, circle| {
        let (nurse, other) = (world.user(NURSE), world.user(2));
        world.change(FOUNDER, |device| device.set_admin(nurse, true))?;
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.settle()?;
        let head = world.checker.head();
        let removal = world.queue(NURSE, |device| device.remove_members(circle, &[other]))?;
        world.connection_of(NURSE).unwrap().down.stalled_until = u64::MAX;
        world.until(|world| world.checker.head() > head)?;
        world.take_offline(NURSE);
        world.change(FOUNDER, |device| device.set_admin(nurse, false))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert_eq!(world.state_of(NURSE, removal), ItemState::Applied);
        Ok(())
    });
}

#[test]
fn a_returning_managers_add_applies_if_she_was_confirmed_just_before_she_heard_of_it() {
    stage(2, |world, circle| {
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| device.add_members(circle, &[nurse], true))?;
        let hired = world.hire()?;
        let hired = world.user(hired);
        let invitation =
            (world.phones[FOUNDER].device()).invite_replacement(nurse, Invitation::WEEK)?;
        world.checker.knows_code(FOUNDER, &invitation.code);
        world.change(FOUNDER, |_| Ok(invitation.id))?;
        world.settle()?;
        join_with(world, &invitation.code)?;
        world.settle()?;
        let returned = world.phones.len() - 1;

        world.take_offline(returned);
        world.change(FOUNDER, |device| {
            Ok(device.confirm_user_unverified(nurse)?[0].id)
        })?;
        world.settle()?;
        let add = world.queue(returned, |device| {
            device.add_members(circle, &[hired], false)
        })?;
        world.phones[returned].offline_until = 0;
        world.settle()?;
        assert_eq!(world.state_of(returned, add), ItemState::Applied);
        Ok(())
    });
}

/// Whoever she adds takes the circle over, so she loses her right although nobody leaves.
#[test]
fn a_custodians_add_is_rejected_if_it_is_queued_behind_another() {
    play_freely(Mix::calm(), |world| {
        name_custodian(world)?;
        world.settle()?;
        let (code, custodian) = (world.codes.remove(0), world.phones.len());
        join_with(world, &code)?;
        world.settle()?;
        let founder = [world.user(FOUNDER)];
        let circle = world.phones[FOUNDER].device().create_circle("Own")?;
        world.change(FOUNDER, |it| {
            it.remove_members_with(circle, &founder, circlestore::Allow::DESTROY)
        })?;
        world.settle()?;

        world.take_offline(custodian);
        let add = world.queue(custodian, |it| it.add_members(circle, &founder, false))?;
        let second = world.queue(custodian, |it| it.add_members(circle, &founder, true))?;
        world.heal()?;
        assert_eq!(
            [add, second].map(|id| world.state_of(custodian, id)),
            [ItemState::Applied, ItemState::Rejected]
        );
        conclude(world)
    });
}

/// She is alone in two circles, and her other device adds a member to one of them.
#[test]
fn company_is_a_cause_to_reject_only_the_custodians_earlier_changes_to_that_circle() {
    play_freely(Mix::calm(), |world| {
        name_custodian(world)?;
        world.settle()?;
        let (code, custodian) = (world.codes.remove(0), world.phones.len());
        join_with(world, &code)?;
        world.settle()?;
        let other_device = world.link_to(custodian)?;
        world.settle()?;
        let hired = world.hire()?;
        let (founder, nurse) = ([world.user(FOUNDER)], [world.user(hired)]);
        let mut abandon = |name| -> Checked<_> {
            let circle = world.phones[FOUNDER].device().create_circle(name)?;
            world.change(FOUNDER, |it| {
                it.remove_members_with(circle, &founder, circlestore::Allow::DESTROY)
            })?;
            world.settle().map(|()| circle)
        };
        let (refilled, empty) = (abandon("Refilled")?, abandon("Empty")?);

        world.take_offline(custodian);
        let items = [
            world.queue(custodian, |it| it.remove_members(refilled, &founder))?,
            world.queue(custodian, |it| it.add_members(refilled, &nurse, false))?,
            world.queue(custodian, |it| it.add_members(empty, &nurse, false))?,
        ];
        let causes = |world: &World| items.map(|it| world.checker.causes_to_reject(custodian, it));
        assert_eq!(causes(world), [[""; 0]; 3]);

        world.change(other_device, |it| it.add_members(refilled, &founder, false))?;
        world.settle()?;
        let lost_right = &["NotPermitted"][..];
        assert_eq!(causes(world), [lost_right, lost_right, &[]]);
        let heirs = world.queue(FOUNDER, |it| it.add_members(refilled, &nurse, false))?;
        assert_eq!(world.checker.causes_to_reject(FOUNDER, heirs), [""; 0]);
        world.take_offline(FOUNDER);
        world.phones[custodian].offline_until = 0;
        world.settle()?;
        assert_eq!(
            items.map(|id| world.state_of(custodian, id)),
            [ItemState::Rejected, ItemState::Rejected, ItemState::Applied]
        );
        world.heal()?;
        conclude(world)
    });
}

/// A debug build checks that each id's time is later than the one before. Random ones would pass that
/// check in one of 720 runs at most.
#[test]
fn a_pass_for_several_circles_queues_each_entry_under_an_id_that_follows_the_last() {
    stage(2, |world, _| {
        let code = world.code()?;
        let invited = UserId(Identity::from_seed(code.seed).id().0);
        for _ in 0..6 {
            let circle = world.phones[NURSE].device().create_circle("Team")?;
            world.change(NURSE, |it| it.add_members(circle, &[invited], false))?;
        }
        world.settle()?;
        join_with(world, &code)?;
        world.settle()?;
        let (newcomer, pass) = (2, world.phones[NURSE].device().pass_for(invited));
        let entered = world.phones[newcomer].device().enter_with(&pass)?;
        assert_eq!(entered.len(), 6);
        for &(_, id) in &entered {
            world.change(newcomer, |_| Ok(id))?;
        }
        world.settle()?;
        for (_, id) in entered {
            assert_eq!(world.state_of(newcomer, id), ItemState::Applied);
        }
        Ok(())
    });
}

#[test]
fn someone_who_is_added_together_with_her_inviter_still_needs_her_pass() {
    stage(2, |world, _| {
        let (founder, code) = (world.user(FOUNDER), world.code()?);
        let invited = UserId(Identity::from_seed(code.seed).id().0);
        let circle = world.phones[NURSE].device().create_circle("Own")?;
        world.change(NURSE, |device| {
            device.add_members(circle, &[founder, invited], false)
        })?;
        world.settle()?;
        join_with(world, &code)?;
        world.settle()?;
        let newcomer = world.phones.len() - 1;
        let is_in = |world: &World| {
            let status = world.phones[newcomer].device().status().unwrap();
            status.audiences.contains_key(&circle.into())
        };
        assert!(!is_in(world));

        let pass = world.phones[NURSE].device().pass_for(invited);
        world.change(newcomer, |device| Ok(device.enter_with(&pass)?[0].1))?;
        world.settle()?;
        assert!(is_in(world));
        Ok(())
    });
}

#[test]
fn each_removal_passes_writes_and_changes_while_a_migration_waits_for_a_second_witness() {
    stage(4, |world, _| {
        let circle = world.team(NURSE)?;
        let (third, fourth) = (world.user(2), world.user(3));
        let length = world.log_length();
        (2..4).for_each(|phone| world.take_offline(phone));
        world.change(FOUNDER, |device| {
            device.migrate("ALTER TABLE patient ADD COLUMN extra0 INTEGER")
        })?;
        world.until(|world| world.log_length() > length)?;
        world.take_offline(FOUNDER);
        world.let_pass(500)?;
        world.insert(NURSE, &[circle.into()])?;
        world.let_pass(500)?;
        world.change(NURSE, |it| it.remove_members(circle, &[fourth]))?;
        world.change(NURSE, |it| it.add_members(circle, &[fourth], true))?;
        world.change(NURSE, |it| it.remove_members(circle, &[third]))?;
        world.let_pass(500)?;
        let reads = |phone: usize| {
            let device = world.phones[phone].device().id();
            world.checker.members.reads(device, circle.into())
        };
        assert_eq!((reads(2), reads(3)), (false, false));
        Ok(())
    });
}

#[test]
fn a_keeper_publishes_while_a_migration_waits_for_a_second_witness() {
    super::scene::stage_with_checkpoints(2, super::scene::NEVER, |world, _| {
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| device.trust_keeper(nurse, true))?;
        world.settle()?;
        world.set_rules(NURSE, |rules| rules.keeper = true);
        let length = world.log_length();
        world.change(FOUNDER, |device| {
            device.migrate("ALTER TABLE patient ADD COLUMN extra0 INTEGER")
        })?;
        world.until(|world| world.log_length() > length)?;
        world.take_offline(FOUNDER);
        world.let_pass(500)?;
        let published = world.checker.published.manifests.len();
        (0..8).try_for_each(|_| world.insert(NURSE, &[circlestore::Audience::Store]))?;
        world.let_pass(2_000)?;
        assert!(world.checker.published.manifests.len() > published);
        Ok(())
    });
}

#[test]
fn a_newcomer_witnesses_a_migration_while_a_keepers_write_waits_for_that() {
    for retention in [super::scene::SOON, super::scene::NEVER] {
        super::scene::stage_with_checkpoints(2, retention, |world, circle| {
            let nurse = world.user(NURSE);
            world.change(FOUNDER, |device| device.trust_keeper(nurse, true))?;
            let code = world.code()?;
            let length = world.log_length();
            world.change(FOUNDER, |device| {
                device.migrate("ALTER TABLE patient ADD COLUMN extra0 INTEGER")
            })?;
            world.until(|world| world.log_length() > length)?;
            world.take_offline(FOUNDER);
            world.let_pass(500)?;
            (0..8).try_for_each(|_| world.insert(NURSE, &[circlestore::Audience::Store]))?;
            world.insert(NURSE, &[circle.into()])?;
            world.let_pass(2_000)?;
            let is_waiting =
                |world: &mut World| world.states_of_writes(NURSE).contains(&"pending".into());
            assert!(is_waiting(world));

            let published = world.checker.published.manifests.len();
            world.set_rules(NURSE, |rules| rules.keeper = true);
            world.until(|world| world.checker.published.manifests.len() > published)?;
            world.let_pass(2_000)?;
            assert!(is_waiting(world));
            crate::actions::membership::join_with(world, &code)?;
            world.until(|world| !is_waiting(world))
        });
    }
}

/// The founder inherits the nurse's circle, and writes to it offline. Then someone joins whom the nurse
/// had added.
#[test]
fn an_heirs_write_is_rejected_only_if_a_newcomer_leaves_her_read_only_again() {
    for (was_read_only, newcomer_writes) in [(true, true), (true, false), (false, true)] {
        stage(2, |world, _| {
            let (founder, nurse) = (world.user(FOUNDER), world.user(NURSE));
            let (circle, code) = (world.team(NURSE)?, world.code()?);
            let invited = [UserId(Identity::from_seed(code.seed).id().0)];
            if was_read_only {
                world.change(NURSE, |it| it.add_read_only(circle, &[founder]))?;
            }
            world.change(NURSE, |it| match newcomer_writes {
                true => it.add_members(circle, &invited, !was_read_only),
                false => it.add_read_only(circle, &invited),
            })?;
            world.settle()?;
            world.change(NURSE, |it| it.revoke(&[nurse], &[]))?;
            world.settle()?;
            world.take_offline(FOUNDER);
            let sql = format!("INSERT INTO note (audience) VALUES ('{circle}')");
            let write = world.phones[FOUNDER].device().execute(&sql, &[])?.write;
            world.commit(FOUNDER, |_| Ok(write))?;
            let write = write.unwrap();
            assert_eq!(world.checker.causes_to_reject(FOUNDER, write), [""; 0]);

            let length = world.log_length();
            join_with(world, &code)?;
            world.until(|world| world.log_length() > length)?;
            world.phones[FOUNDER].offline_until = 0;
            world.settle()?;
            let (causes, state) = match was_read_only && newcomer_writes {
                true => (&["NotPermitted"][..], ItemState::Rejected),
                false => (&[][..], ItemState::Applied),
            };
            assert_eq!(world.checker.causes_to_reject(FOUNDER, write), causes);
            assert_eq!(world.state_of(FOUNDER, write), state);
            Ok(())
        });
    }
}
