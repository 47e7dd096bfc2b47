//! What a purge once left on a disk. The last checks of each scene search it.

use circlestore::{Audience::Store, CircleId, Epoch, Invitation};
use circlestore_protocol::message::ToDevice;

use super::scene::{FOUNDER, stage};
use crate::{
    actions::membership::{join_with, link_from},
    catalog::select,
    check::Made,
    marker,
    side_by_side::side_by_side,
    violation::Checked,
    world::{
        World,
        disk::{Disk, DiskFailure},
    },
};

const NURSE: usize = 2;

impl World {
    /// The founder writes a note, which the nurse reads before she goes offline.
    fn leave_a_secret(&mut self, circle: CircleId) -> Checked {
        let sql = format!(
            "INSERT INTO note (audience, id, text) VALUES ('{circle}', 'n', '{}')",
            marker::of(1)
        );
        self.execute(FOUNDER, &sql)?;
        self.settle()?;
        self.take_offline(NURSE);
        Ok(())
    }

    fn let_the_nurse_move_a_secret(&mut self, circle: CircleId) -> Checked {
        let own = self.team(NURSE)?;
        self.leave_a_secret(circle)?;
        self.let_the_nurse_move_the_note(own)
    }

    /// The nurse moves the only note that she has into another of her circles.
    fn let_the_nurse_move_the_note(&mut self, to: CircleId) -> Checked {
        let device = self.phones[NURSE].device();
        let [from, id] = select(device, "SELECT audience, id FROM note", &[])?.remove(0);
        let audiences = vec![from.parse().unwrap(), to.into()];
        let moved = device.move_row("note", &[id.into()], audiences[0], audiences[1])?;
        self.checker
            .app_made(NURSE, device, moved, Made::Repair { audiences })
    }

    fn remove_the_nurse(&mut self, circle: CircleId) -> Checked {
        let nurse = self.user(NURSE);
        self.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        self.settle()
    }
}

#[test]
fn a_strict_write_that_outlives_a_purge_leaves_nothing_of_what_it_read() {
    stage(3, |world, circle| {
        world.leave_a_secret(circle)?;
        world.commit(NURSE, |device| {
            let strictly = device.transaction(|it| {
                it.strict()
                    .and_then(|()| it.execute("DELETE FROM note", &[]))
            });
            Ok(strictly?.write)
        })?;
        world.remove_the_nurse(circle)
    });
}

#[test]
fn a_move_that_lost_keeps_no_rows_of_a_circle_that_is_purged() {
    stage(3, |world, circle| {
        world.let_the_nurse_move_a_secret(circle)?;
        world.execute(FOUNDER, "UPDATE note SET origin = 'changed'")?;
        world.settle()?;
        world.stop_faults();
        world.settle()?;
        world.remove_the_nurse(circle)
    });
}

#[test]
fn a_move_that_was_rejected_keeps_no_rows_of_a_circle_that_is_purged() {
    stage(3, |world, circle| {
        world.let_the_nurse_move_a_secret(circle)?;
        world.remove_the_nurse(circle)?;
        world.stop_faults();
        world.settle()?;
        assert!(
            !world.phones[NURSE]
                .disk
                .image()
                .contains(marker::of(1).as_bytes())
        );
        Ok(())
    });
}

#[test]
fn a_second_move_that_lost_because_the_first_was_rejected_keeps_no_rows_of_a_purged_circle() {
    stage(3, |world, circle| {
        let own = world.team(NURSE)?;
        world.let_the_nurse_move_a_secret(circle)?;
        world.let_the_nurse_move_the_note(own)?;
        world.remove_the_nurse(circle)
    });
}

/// It ends after the purge, and its delete would keep the row's key under a circle that is not
/// purged.
#[test]
fn a_second_move_that_lost_because_the_first_did_keeps_not_even_the_key_of_a_purged_row() {
    stage(3, |world, circle| {
        let (first, second, nurse) = (world.team(NURSE)?, world.team(NURSE)?, world.user(NURSE));
        let sql = format!(
            "INSERT INTO note (audience, id) VALUES ('{circle}', '{}')",
            marker::of(1)
        );
        world.execute(FOUNDER, &sql)?;
        world.settle()?;
        world.take_offline(NURSE);
        world.let_the_nurse_move_the_note(first)?;
        world.change(NURSE, |device| device.remove_members(circle, &[nurse]))?;
        world.let_the_nurse_move_the_note(second)?;
        world.execute(FOUNDER, "UPDATE note SET origin = 'changed'")?;
        world.settle()?;
        world.stop_faults();
        world.settle()?;
        assert!(
            !world.phones[NURSE]
                .disk
                .image()
                .contains(marker::of(1).as_bytes())
        );
        Ok(())
    });
}

#[test]
fn a_purge_wipes_the_free_pages_that_a_savepoint_had_filled() {
    stage(3, |world, circle| {
        world.leave_a_secret(circle)?;
        let many = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100)";
        let copy = format!(
            "{many} INSERT INTO note (audience, text) SELECT audience, text || hex(zeroblob(200)) FROM note, n"
        );
        let padding =
            format!("{many} INSERT INTO patient (text) SELECT hex(zeroblob(1000)) FROM n");
        world.phones[NURSE].offline_until = 0;
        for sql in [&padding, "DELETE FROM patient"] {
            world.execute(NURSE, sql)?;
            world.settle()?;
        }
        let undone =
            format!("SAVEPOINT s; {copy}; ROLLBACK TO s; INSERT INTO patient DEFAULT VALUES");
        world.execute(NURSE, &undone)?;
        world.remove_the_nurse(circle)
    });
}

#[test]
fn a_device_wipes_the_key_of_a_circle_that_its_user_left_before_it_could_load_it() {
    stage(4, |world, circle| {
        link_from(world, NURSE, Invitation::WEEK)?;
        world.settle()?;
        let code = world.codes.remove(0);
        join_with(world, &code)?;
        let newcomer = world.phones.len() - 1;
        let has_key = |world: &mut World| {
            world.phones[newcomer]
                .keys_on_disk()
                .unwrap()
                .iter()
                .any(|(it, ..)| *it == circle.into())
        };
        world.intercept(newcomer, |message| {
            matches!(message, ToDevice::Welcome { .. })
        })?;
        world.until(has_key)?;
        world.take_offline(newcomer);
        world.remove_the_nurse(circle)?;
        world.stop_faults();
        world.until(|world| !has_key(world))?;
        let key = &world.checker.keys[&(circle.into(), Epoch(0))];
        assert!(!world.phones[newcomer].disk.image().contains(key.as_bytes()));
        Ok(())
    });
}

/// The checker looks at where each block ends.
#[test]
fn a_circles_last_writes_do_not_share_a_block_with_the_readers_removal() {
    // With no tail to speak of, the relay reads the page from its engine.
    for tail_bytes in [1, 1 << 20] {
        stage(3, |world, circle| {
            world.restart_relays(circlestore_relay::Limits {
                page_bytes: 1 << 18,
                tail_bytes,
                ..world.relays.limits.clone()
            });
            world.take_offline(NURSE);
            let length = world.log_length();
            world.insert(FOUNDER, &[circle.into()])?;
            world.until(|world| world.log_length() > length)?;
            world.remove_the_nurse(circle)?;
            world.stop_faults();
            world.settle()?;
            assert!(world.has_counted("block that ends before a removal"));
            Ok(())
        });
    }
}

#[test]
fn a_rejected_write_to_a_lost_circle_leaves_no_trace_once_it_is_dismissed() {
    stage(3, |world, circle| {
        let nurse = world.user(NURSE);
        world.take_offline(NURSE);
        let sql = format!("INSERT INTO note (audience, text) VALUES ('{circle}', 'Marchetti')");
        world.execute(NURSE, &sql)?;
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let sql = "SELECT id FROM circlestore_outbox WHERE state = 'rejected'";
        let [id] = select(world.phones[NURSE].device(), sql, &[])?.remove(0);
        let id = id.parse().unwrap();
        world.checker.app_dismisses(NURSE, id);
        assert!(world.phones[NURSE].device().dismiss(id)?);
        world.insert(FOUNDER, &[circlestore::Audience::Store])?;
        world.settle()?;
        assert!(!world.phones[NURSE].disk.image().contains(b"Marchetti"));
        Ok(())
    });
}

/// The disk refuses each sync of the purge in turn, and each of the merge that follows it.
#[test]
fn one_failed_sync_does_not_put_off_the_merge_that_ends_a_purge() {
    const ENCRYPTED: usize = 1;
    side_by_side(0..16, |syncs| {
        stage(2, |world, circle| {
            // The pause after a failed merge grows with the database.
            let bulk = "INSERT INTO patient (text) VALUES (hex(zeroblob(200000)))";
            world.execute(FOUNDER, bulk)?;
            world.insert(FOUNDER, &[circle.into()])?;
            world.settle()?;
            let (user, fuse) = (world.user(ENCRYPTED), (DiskFailure::Refusal, syncs));
            world.phones[ENCRYPTED].disk.set_fuse(Some(fuse));
            world.change(FOUNDER, |device| device.remove_members(circle, &[user]))?;
            world.let_pass(200)
        });
    });
}

#[test]
fn a_scrub_does_not_wait_for_ever_for_a_write_that_is_stuck_in_the_outbox() {
    stage(3, |world, circle| {
        let nurse = world.user(NURSE);
        world.take_offline(NURSE);
        for audience in [circle.into(), Store, circle.into()] {
            world.insert(NURSE, &[audience])?;
        }
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.states_of_writes(NURSE).contains(&"rejected".into()))?;

        // The store's write does not get through, and the other one to the circle waits behind it.
        world.connection_of(NURSE).unwrap().up.stalled_until = u64::MAX;
        world.let_pass(6_000)?;
        let states = world.states_of_writes(NURSE);
        assert_eq!(
            states.iter().filter(|it| **it == "pending".into()).count(),
            2
        );
        world.check_scrubbed(NURSE)
    });
}

#[test]
fn a_scrub_that_a_full_disk_has_cut_short_is_finished_soon_after_there_is_room() {
    let mut cut_short = 0;
    for steps in (0..400).step_by(2) {
        // How many writes come before the scrub depends on the number of tables.
        if steps >= 60 && cut_short >= 10 {
            break;
        }
        stage(3, |world, circle| {
            let nurse = world.user(NURSE);
            world.leave_a_secret(circle)?;
            world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
            world.settle()?;
            world.phones[NURSE].offline_until = 0;
            // The first failure falls in the purge or in its scrub, and the later ones in the next tries.
            world.phones[NURSE]
                .disk
                .set_fuse(Some((DiskFailure::Full, steps)));
            for _ in 0..300 {
                world.let_pass(1)?;
                if !world.phones[NURSE].disk.has_fuse() {
                    world.phones[NURSE]
                        .disk
                        .set_fuse(Some((DiskFailure::Full, 0)));
                }
            }
            world.phones[NURSE].disk.set_fuse(None);
            let (now, syncer) = (world.now(), &mut world.phones[NURSE].app.syncer);
            let Some(due) = syncer.purges_due_at() else {
                return Ok(());
            };
            cut_short += 1;
            assert!(due <= now + 1_000, "the next try is in {} ms", due - now);
            syncer.finish_purges(due.max(now))?;
            world.check_scrubbed(NURSE)
        });
    }
    assert!(cut_short >= 10);
}

#[test]
fn a_handover_that_is_forbidden_is_scrubbed_without_waiting_for_a_message() {
    stage(3, |world, circle| {
        let has_one = |world: &World| {
            let database = Disk::holding(world.phones[FOUNDER].disk.image()).connect();
            let found = "SELECT 1 FROM circlestore__handovers";
            (database.unwrap().prepare(found).unwrap().exists([])).unwrap()
        };
        world.take_offline(NURSE);
        world.insert(NURSE, &[circle.into()])?;
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.settle()?;
        world.phones[NURSE].offline_until = 0;
        (0..2).try_for_each(|_| world.settle())?;
        assert!(has_one(world));
        let phone = world.phones[NURSE].device().id();
        world.change(FOUNDER, |device| device.revoke(&[], &[phone]))?;
        world.settle()?;
        (world.phones[FOUNDER].device()).forbid_handovers(&[], &[phone])?;
        world.phones[FOUNDER].app.syncer.confirm();
        world.go_on(FOUNDER, Ok(()))?;
        world.until(|world| !has_one(world))?;
        world.let_pass(1)?;
        world.check_scrubbed(FOUNDER)
    });
}
