//! A member withholds a key from the others, and publishes checkpoints meanwhile, for which an
//! accomplice vouches.

use std::time::Duration;

use circlestore::{Audience::Store, CircleId, Position, SyncStatus};
use circlestore_protocol::message::ToDevice;

use super::{
    LIAR, NURSE,
    scene::{FOUNDER, NEVER, SOON, stage_with_checkpoints},
};
use crate::{
    actions::{faults, liar},
    violation::Checked,
    world::World,
};

const GUEST: usize = 3;
const ACCOMPLICE: usize = 4;

/// The guest is removed, and the circle is closed and reopened before `act`, so that its next writer opens an epoch.
fn stage_with_a_closed_epoch(
    retention: Duration,
    act: impl FnOnce(&mut World, CircleId) -> Checked,
) {
    stage_with_checkpoints(5, retention, |world, circle| {
        close_an_epoch(world, circle)?;
        act(world, circle)
    });
}

fn close_an_epoch(world: &mut World, circle: CircleId) -> Checked {
    let guest = world.user(GUEST);
    world.change(FOUNDER, |device| device.remove_members(circle, &[guest]))?;
    world.let_pass(500)?;
    // After a leave, an honest member would open the next epoch at once.
    world.change(FOUNDER, |device| device.close_circle(circle))?;
    world.let_pass(500)?;
    world.change(FOUNDER, |device| device.reopen_circle(circle))?;
    world.let_pass(500)
}

impl World {
    fn turn_the_liar(&mut self) {
        liar::make_liar(self, LIAR, 0, 4);
        if let Some(liar) = &mut self.liar {
            liar.accomplice = Some(ACCOMPLICE);
        }
        self.phones[ACCOMPLICE].offline_until = 0;
        self.set_rules(ACCOMPLICE, |rules| rules.first_weight = u64::MAX);
    }

    /// The liar, who gives no honest member a good wrap, writes enough for a checkpoint.
    fn let_the_liar_publish(&mut self, circle: CircleId) -> Checked {
        self.turn_the_liar();
        (0..8).try_for_each(|_| self.insert(LIAR, &[circle.into()]))?;
        self.let_pass(1_000)
    }

    /// The founder adds the guest again, and so opens an epoch that all can read. The liar will
    /// publish only full checkpoints.
    fn open_an_epoch_for_all(&mut self, circle: CircleId) -> Checked {
        self.set_rules(LIAR, |rules| rules.delta_weight = u64::MAX);
        let guest = self.user(GUEST);
        self.change(FOUNDER, |device| {
            device.add_members(circle, &[guest], false)
        })
    }

    /// A full checkpoint in that epoch holds the writes of the withheld one.
    fn let_the_liar_leave_a_full_checkpoint(&mut self, circle: CircleId) -> Checked {
        self.let_pass(500)?;
        (0..2).try_for_each(|_| self.let_the_liar_publish(circle))?;
        self.send_the_liar_away();
        Ok(())
    }

    /// It does so once the key has come.
    fn check_that_the_nurses_last_write_applies(&mut self) -> Checked {
        self.stop_faults();
        self.settle()?;
        let sql = "SELECT state FROM circlestore_outbox ORDER BY seq DESC LIMIT 1";
        let state = crate::catalog::select::<1>(self.phones[NURSE].device(), sql, &[]);
        assert_eq!(state.unwrap().concat().concat(), "applied");
        Ok(())
    }

    /// Both are back, and honest, when the faults stop.
    fn send_the_liar_away(&mut self) {
        self.take_offline(LIAR);
        self.take_offline(ACCOMPLICE);
        self.liar = None;
    }
}

#[test]
fn a_manifest_whose_key_is_missing_is_a_bad_key_and_no_bad_checkpoint() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        let new = world.link_to(NURSE)?;
        world.settle()?;
        assert!(matches!(
            world.phones[new].standing(),
            SyncStatus::BadKey(..)
        ));
        assert!(!world.has_counted("trouble: BadCheckpoint"));
        Ok(())
    });
}

#[test]
fn a_queued_spanning_write_stays_in_the_stores_tables_while_its_circle_reloads() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        [FOUNDER, NURSE]
            .into_iter()
            .for_each(|phone| world.take_offline(phone));
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        // The delete makes it wait for the circle.
        world.execute(NURSE, "INSERT INTO patient (id) VALUES ('gone')")?;
        let write = format!(
            "DELETE FROM patient WHERE id = 'gone'; INSERT INTO patient (id) VALUES ('queued');
             INSERT INTO note (audience, id) VALUES ('{circle}', 'n')"
        );
        world.execute(NURSE, &write)?;
        world.phones[NURSE].offline_until = 0;
        let sql = "SELECT concat_ws(' ', state, (SELECT count(*) FROM patient WHERE id = 'queued'),
                                    (SELECT count(*) FROM note)) FROM circlestore_circles";
        let view = |world: &World| {
            let rows = crate::catalog::select::<1>(world.phones[NURSE].device(), sql, &[]);
            rows.map(|rows| rows.concat().concat()).unwrap_or_default()
        };
        world.until(|world| view(world).starts_with("reloading"))?;
        assert_eq!(view(world), "reloading 1 0");
        Ok(())
    });
}

#[test]
fn a_write_with_no_verdict_gets_one_when_its_circle_comes_back_by_a_checkpoint() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        [FOUNDER, NURSE]
            .into_iter()
            .for_each(|phone| world.take_offline(phone));
        world.insert(NURSE, &[circle.into()])?;
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.change(NURSE, |device| device.leave_circle(circle))?;
        world.settle()?;
        assert!(world.has_counted("saved: NoVerdict"));

        world.stop_faults();
        world.settle()?;
        (0..3).try_for_each(|_| world.fill(circle.into()))?;
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| {
            device.add_members(circle, &[nurse], false)
        })?;
        world.settle()?;
        world
            .checker
            .check_healed(NURSE, world.phones[NURSE].device())
    });
}

#[test]
fn a_device_that_waits_for_a_withheld_key_takes_a_later_checkpoint_that_does_without_it() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.let_the_liar_publish(circle)?;
        assert!(
            world.phones[NURSE].device().status()?.audiences[&circle.into()]
                .error
                .is_some()
        );
        world.open_an_epoch_for_all(circle)?;
        world.let_the_liar_leave_a_full_checkpoint(circle)?;
        world.settle()?;
        world
            .checker
            .check_healed(NURSE, world.phones[NURSE].device())
    });
}

#[test]
fn a_reset_undoes_writes_that_came_by_a_checkpoint_and_blames_no_publisher() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.let_the_liar_publish(circle)?;
        world.set_rules(FOUNDER, |rules| rules.load = false);
        world.open_an_epoch_for_all(circle)?;
        world.take_offline(GUEST);
        world.let_the_liar_leave_a_full_checkpoint(circle)?;
        world.phones[GUEST].offline_until = 0;
        world.settle()?;
        assert!(world.has_counted("route: load of a circle by a full checkpoint"));
        world.change(FOUNDER, |device| {
            device.reset_with(circle.into(), circlestore::Allow::DESTROY)
        })?;
        world.settle()?;
        assert!(world.has_counted("reset"));
        Ok(())
    });
}

/// The outcome of the accomplice's only write.
fn accomplices_outcome(world: &World) -> String {
    let sql = "SELECT state FROM circlestore_outbox WHERE kind = 'write'";
    let rows = crate::catalog::select::<1>(world.phones[ACCOMPLICE].device(), sql, &[]);
    rows.unwrap().concat().concat()
}

/// The accomplice's write loses to one that a reset voids while the accomplice is away.
fn void_a_winner(world: &mut World, circle: CircleId) -> Checked {
    let insert = format!("INSERT INTO note (audience, id) VALUES ('{circle}', 'twice')");
    world.let_the_liar_publish(circle)?;
    world.take_offline(ACCOMPLICE);
    world.execute(ACCOMPLICE, &insert)?;
    world.execute(LIAR, &insert)?;
    world.let_pass(500)?;
    world.open_an_epoch_for_all(circle)?;
    world.let_pass(500)?;
    // The accomplice would give the key to whoever has just asked.
    [FOUNDER, NURSE, GUEST]
        .into_iter()
        .for_each(|phone| world.take_offline(phone));
    world.let_pass(500)?;
    world.phones[ACCOMPLICE].offline_until = 0;
    world.until(|world| accomplices_outcome(world) == "lost")?;
    world.send_the_liar_away();

    world.change(FOUNDER, |device| {
        device.reset_with(circle.into(), circlestore::Allow::DESTROY)
    })?;
    world.phones[FOUNDER].offline_until = 0;
    world.phones[NURSE].offline_until = 0;
    world.let_pass(2_000)?;
    Ok(())
}

#[test]
fn a_write_that_had_lost_to_a_voided_one_ends_applied_although_a_checkpoint_passes_over_it() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        void_a_winner(world, circle)?;
        (0..16).try_for_each(|_| world.insert(FOUNDER, &[circle.into()]))?;
        world.let_pass(2_000)?;
        world.stop_faults();
        world.settle()?;
        assert_eq!(accomplices_outcome(world), "applied");
        Ok(())
    });
}

/// The states and errors of a phone's writes, in order.
fn outcomes(world: &World, phone: usize) -> Vec<String> {
    let sql = "SELECT concat_ws(' ', state, error) FROM circlestore_outbox WHERE kind = 'write' ORDER BY seq";
    let rows = crate::catalog::select::<1>(world.phones[phone].device(), sql, &[]);
    rows.unwrap().concat()
}

#[test]
fn a_verdict_that_a_reset_has_turned_round_does_not_outlast_the_records_of_losses() {
    super::scene::stage_with_a_short_loss_window(5, NEVER, |world, circle| {
        world.insert(LIAR, &[circle.into()])?;
        world.let_pass(500)?;
        close_an_epoch(world, circle)?;
        world.insert(LIAR, &[Store])?;
        world.let_pass(500)?;
        void_a_winner(world, circle)?;
        assert_eq!(outcomes(world, LIAR).last().unwrap(), "applied");
        for round in 0..4 {
            let insert = format!("INSERT INTO note (audience, id) VALUES ('{circle}', 'n{round}')");
            world.execute(FOUNDER, &insert)?;
            world.execute(NURSE, &insert)?;
            (0..8).try_for_each(|_| world.insert(FOUNDER, &[circle.into()]))?;
            world.let_pass(2_000)?;
        }
        world.stop_faults();
        world.settle()?;
        assert_eq!(outcomes(world, ACCOMPLICE), ["saved NoVerdict"]);
        // The reset has reached neither the write before its epoch nor that to the store.
        let mut voided = outcomes(world, LIAR);
        assert_eq!(Vec::from_iter(voided.drain(..2)), ["applied"; 2]);
        assert!(voided.iter().all(|it| it != "applied"), "{voided:?}");
        assert!(
            voided.iter().any(|it| it == "saved NoVerdict"),
            "{voided:?}"
        );
        Ok(())
    });
}

#[test]
fn a_device_refuses_a_checkpoint_that_a_reset_has_spoiled_although_a_relay_offers_it() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.let_the_liar_publish(circle)?;
        world.set_rules(FOUNDER, |rules| rules.load = false);
        world.open_an_epoch_for_all(circle)?;
        world.take_offline(GUEST);
        world.let_the_liar_leave_a_full_checkpoint(circle)?;
        world.phones[GUEST].offline_until = 0;
        let is_offer =
            |it: &ToDevice| matches!(it, ToDevice::Offer(it) if it.audience == circle.into());
        let spoiled = world.intercept(GUEST, is_offer)?;
        assert!(matches!(&spoiled, ToDevice::Offer(offer) if offer.vouch.is_some()));
        world.take_offline(GUEST);
        world.change(FOUNDER, |device| {
            device.reset_with(circle.into(), circlestore::Allow::DESTROY)
        })?;
        world.until(|world| world.has_counted("reset"))?;

        world.phones[GUEST].offline_until = 0;
        world.intercept(GUEST, is_offer)?;
        let result = world.hand_over(GUEST, vec![spoiled]);
        world.go_on(GUEST, result)?;
        world.settle()?;
        world.look_at(GUEST)
    });
}

#[test]
fn a_reset_spares_the_checkpoint_that_the_log_was_trimmed_for() {
    stage_with_a_closed_epoch(SOON, |world, circle| {
        [FOUNDER, NURSE]
            .into_iter()
            .for_each(|phone| world.take_offline(phone));
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        world.phones[FOUNDER].offline_until = 0;
        world.fill(Store)?;
        let new = world.link_to(FOUNDER)?;
        world.settle()?;
        world.change(new, |device| {
            device.reset_with(circle.into(), circlestore::Allow::DESTROY)
        })?;
        world.settle()
    });
}

#[test]
fn a_reset_of_the_store_undoes_its_cascades_in_a_circles_checkpoints() {
    stage_with_checkpoints(5, NEVER, |world, circle| {
        world.execute(FOUNDER, "INSERT INTO visit (id) VALUES ('p')")?;
        world.execute(
            FOUNDER,
            &format!("INSERT INTO note (audience, visit) VALUES ('{circle}', 'p')"),
        )?;
        world.settle()?;
        let guest = world.user(GUEST);
        world.change(GUEST, |device| device.revoke(&[guest], &[]))?;
        [FOUNDER, NURSE]
            .into_iter()
            .for_each(|it| world.set_rules(it, |rules| rules.first_weight = u64::MAX));
        world.settle()?;
        world.turn_the_liar();
        world.execute(LIAR, "DELETE FROM visit")?;
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        world.change(FOUNDER, |device| {
            device.reset_with(Store, circlestore::Allow::DESTROY)
        })?;
        world.settle()?;
        let new = world.link_to(FOUNDER)?;
        world.settle()?;
        world.look_at(new)
    });
}

#[test]
fn a_loader_of_a_trimmed_circle_asks_for_another_route_before_it_waits_for_a_key() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        let is_offer =
            |it: &ToDevice| matches!(it, ToDevice::Offer(it) if it.audience == circle.into());
        let new = world.link_to(NURSE)?;
        let ToDevice::Offer(mut sealed) = world.intercept(new, is_offer)? else {
            unreachable!()
        };
        sealed.trimmed = Position(1);
        [new, GUEST]
            .into_iter()
            .for_each(|phone| world.take_offline(phone));
        world.turn_the_liar();
        world.phones[LIAR].offline_until = 0;
        world.open_an_epoch_for_all(circle)?;
        world.let_the_liar_leave_a_full_checkpoint(circle)?;

        world.phones[GUEST].offline_until = 0;
        world.intercept(GUEST, is_offer)?;
        let result = world.hand_over(GUEST, vec![ToDevice::Offer(sealed)]);
        world.go_on(GUEST, result)?;
        world.settle()?;
        world
            .checker
            .check_healed(GUEST, world.phones[GUEST].device())
    });
}

#[test]
fn a_manager_who_got_past_a_withheld_key_can_still_reset_it_for_a_member_who_did_not() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.set_rules(NURSE, |rules| rules.load = false);
        world.let_the_liar_publish(circle)?;
        world.open_an_epoch_for_all(circle)?;
        world.let_the_liar_leave_a_full_checkpoint(circle)?;
        world.settle()?;
        assert_eq!(world.lacking(), [(NURSE, circle.into())]);
        world.change(FOUNDER, |device| {
            device.reset_with(circle.into(), circlestore::Allow::DESTROY)
        })?;
        world.settle()?;
        world
            .checker
            .check_healed(NURSE, world.phones[NURSE].device())
    });
}

#[test]
fn a_sync_asks_for_a_key_again_although_bad_answers_have_made_the_device_pause() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.take_offline(ACCOMPLICE);
        liar::make_liar(world, LIAR, 0, 4);
        world.insert(LIAR, &[circle.into()])?;
        world.let_pass(15_000)?;
        assert!(world.lacking().contains(&(NURSE, circle.into())));
        world.liar = None;
        world.settle()?;
        world.let_pass(500)?;
        assert_eq!(world.lacking(), []);
        Ok(())
    });
}

#[test]
fn removing_the_only_member_who_has_a_key_is_rejected_and_the_checker_finds_the_cause() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        let (founder, liar) = (world.user(FOUNDER), world.user(LIAR));
        world.take_offline(FOUNDER);
        world.change(FOUNDER, |it| it.remove_members(circle, &[founder, liar]))?;
        liar::make_liar(world, LIAR, 0, 4);
        world.insert(LIAR, &[circle.into()])?;
        world.let_pass(200)?;
        world.take_offline(LIAR);
        world.let_pass(1_000)?;
        world.phones[FOUNDER].offline_until = 0;
        world.let_pass(500)?;
        assert!(world.has_counted("rejected: WouldDestroy"));
        Ok(())
    });
}

#[test]
fn a_member_who_was_given_a_withheld_key_keeps_the_rows_that_its_reset_takes_away() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.turn_the_liar();
        world.set_rules(LIAR, |rules| rules.first_weight = u64::MAX);
        // Nobody asks for the key while the accomplice could answer.
        for phone in [FOUNDER, NURSE] {
            world.take_offline(phone);
        }
        world.insert(LIAR, &[circle.into()])?;
        world.let_pass(1_000)?;
        world.look_at(ACCOMPLICE)?;
        world.take_offline(ACCOMPLICE);
        world.phones[FOUNDER].offline_until = 0;
        world.let_pass(1_000)?;
        world.change(FOUNDER, |device| {
            device.reset_with(circle.into(), circlestore::Allow::DESTROY)
        })?;
        world.until(|world| world.has_counted("reset"))?;
        world.phones[ACCOMPLICE].offline_until = 0;
        world.settle()?;
        world.look_at(ACCOMPLICE)?;
        assert!(world.has_counted("a row is kept through a reset"));
        Ok(())
    });
}

#[test]
fn a_restored_backups_new_write_applies_although_its_circle_waits_for_a_key() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.back_up(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.settle()?;
        world.open_an_epoch_for_all(circle)?;
        let guest = world.user(GUEST);
        world.change(FOUNDER, |device| device.remove_members(circle, &[guest]))?;
        world.settle()?;
        world.take_offline(NURSE);
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        faults::restore(world)?;
        world.insert(NURSE, &[circle.into()])?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.check_that_the_nurses_last_write_applies()
    });
}

#[test]
fn a_restored_backups_new_write_applies_although_the_original_has_written_behind_a_withheld_key() {
    stage_with_a_closed_epoch(NEVER, |world, circle| {
        world.back_up(NURSE);
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.take_offline(NURSE);
        faults::restore(world)?;
        world.insert(NURSE, &[circle.into()])?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.check_that_the_nurses_last_write_applies()
    });
}

#[test]
fn a_restored_backups_new_write_applies_although_the_log_of_its_unreadable_circle_has_been_trimmed()
{
    stage_with_a_closed_epoch(SOON, |world, circle| {
        world.back_up(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        for phone in [FOUNDER, NURSE, LIAR, ACCOMPLICE] {
            world.set_rules(phone, |rules| rules.delta_weight = u64::MAX);
        }
        for _ in 0..8 {
            world.fill(circle.into())?;
            world.fill(Store)?;
        }
        world.open_an_epoch_for_all(circle)?;
        let guest = world.user(GUEST);
        world.change(FOUNDER, |device| device.remove_members(circle, &[guest]))?;
        world.settle()?;
        world.take_offline(NURSE);
        world.let_the_liar_publish(circle)?;
        world.send_the_liar_away();
        faults::restore(world)?;
        world.insert(NURSE, &[circle.into()])?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.check_that_the_nurses_last_write_applies()
    });
}
