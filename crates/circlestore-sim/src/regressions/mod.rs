//! The bugs that the simulation has found, each staged by hand so that it stays covered when the
//! seeds change.

mod backups;
mod checkpoints;
mod clock_ins;
mod conversions;
mod copies;
mod imports;
mod lanes;
mod loads;
mod long_work;
mod migrations;
mod overtaken_writes;
mod pockets;
mod purges;
mod rereading;
mod returns;
mod rights;
mod scene;
mod shortcuts;
mod snapshots;
mod suspensions;
mod withheld_keys;

use circlestore::{Audience::Store, Device, Invitation, NewStore};
use circlestore_protocol::message::ToDevice;

use self::scene::{FOUNDER, stage};
use crate::{
    actions::{
        liar,
        membership::{join_with, link, queue},
    },
    side_by_side::side_by_side,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

const NURSE: usize = 1;
const LIAR: usize = 2;

#[test]
fn a_commit_that_fails_does_not_move_the_cursor() {
    stage(2, |world, _| {
        world.connection_of(NURSE).unwrap().down.stalled_until = u64::MAX;
        link(world)?;
        world.let_pass(100)?;
        // The change and its block arrive together, in a transaction that touches no row.
        let now = world.now();
        world.connection_of(NURSE).unwrap().down.stalled_until = 0;
        world.collect_from_relays()?;
        world.connection_of(NURSE).unwrap().down.stalled_until = now + 50;
        world.phones[NURSE]
            .disk
            .set_fuse(Some((DiskFailure::Full, 0)));
        world.settle()?;
        let code = world.codes.remove(0);
        join_with(world, &code)
    });
}

#[test]
fn a_removal_read_just_before_a_crash_still_purges() {
    stage(2, |world, circle| {
        let nurse = world.user(NURSE);
        world.connection_of(NURSE).unwrap().down.stalled_until = u64::MAX;
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.let_pass(100)?;
        world.deliver_only(NURSE, |message| matches!(message, ToDevice::Rosters { .. }))?;
        world.crash(NURSE, DiskFailure::Kill)
    });
}

#[test]
fn a_new_device_lists_the_members_of_circles_older_than_itself() {
    stage(1, |world, _| {
        link(world)?;
        world.settle()?;
        let code = world.codes.remove(0);
        join_with(world, &code)?;
        world.until(|world| world.checker.members.devices.len() == 2)?;
        world.hang_up(1);
        world.until(|world| {
            world
                .connection_of(1)
                .is_some_and(|it| it.up.next_arrival().is_some())
        })?;
        world.connection_of(1).unwrap().down.stalled_until = u64::MAX;
        world.let_pass(100)?;
        world.deliver_only(1, |message| matches!(message, ToDevice::Welcome { .. }))
    });
}

#[test]
fn a_join_that_lands_from_an_old_connection_is_not_reported_as_a_dead_code() {
    // The old connection delivers at each moment of the next try in turn.
    side_by_side((0..300).step_by(10), |delay| {
        stage(1, |world, _| {
            let code = world.code()?;
            join_with(world, &code)?;
            for _ in 0..3 {
                world.until(|world| {
                    world
                        .connection_of(1)
                        .is_none_or(|it| it.up.next_arrival().is_none())
                })?;
                world.until(|world| {
                    world
                        .connection_of(1)
                        .is_some_and(|it| it.up.next_arrival().is_some())
                })?;
            }
            world.connection_of(1).unwrap().up.stalled_until = world.now() + delay;
            world.hang_up(1);
            world.let_pass(1_000)
        });
    });
}

#[test]
fn an_add_waits_to_hear_of_a_user_who_has_only_just_joined() {
    stage(1, |world, circle| {
        let code = world.code()?;
        world.connection_of(FOUNDER).unwrap().down.stalled_until = u64::MAX;
        join_with(world, &code)?;
        world.until(|world| world.phones[NURSE].is_usable())?;
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| {
            device.add_members(circle, &[nurse], false)
        })
    });
}

#[test]
fn a_founder_is_an_admin_before_the_first_sync() {
    stage(1, |world, _| {
        let store = NewStore {
            relays: vec![],
            schema: world.mix.schema.into(),
            user: "Ada".into(),
            token: None,
        };
        let connection = rusqlite::Connection::open_in_memory()?;
        let device = Device::create_in(connection, world.phones[FOUNDER].dice.clone(), &store)?;
        Ok(device.invite("Grace", false, Invitation::WEEK).map(drop)?)
    });
}

/// The liar opens an epoch of an audience whose last one is closed, writes in it, and is never seen
/// again.
fn write_with_a_withheld_key(world: &mut World, audience: circlestore::Audience) -> Checked {
    liar::make_liar(world, LIAR, 0, 4);
    let head = world.checker.head();
    world.insert(LIAR, &[audience])?;
    world.until(|world| {
        world
            .checker
            .entries()
            .any(|(at, entry)| at > head && entry.write().is_some())
    })?;
    world.phones[LIAR].has_ended = true;
    world.hang_up(LIAR);
    Ok(())
}

#[test]
fn a_reset_passes_a_spanning_write_that_waits_for_the_stores_key() {
    stage(3, |world, circle| {
        let nurse = world.user(NURSE);
        world.change(NURSE, |device| device.revoke(&[nurse], &[]))?;
        world.settle()?;
        write_with_a_withheld_key(world, Store)?;
        world.settle()?;
        world.insert(FOUNDER, &[Store, circle.into()])
    });
}

#[test]
fn a_write_whose_circle_is_lost_while_it_lacks_a_key_says_why_it_has_no_verdict() {
    stage(3, |world, circle| {
        world.take_offline(NURSE);
        // He is the only member who is there to open the next epoch.
        liar::make_liar(world, LIAR, 0, 4);
        world.change(FOUNDER, |device| device.leave_circle(circle))?;
        world.settle()?;
        world.insert(NURSE, &[circle.into()])?;
        write_with_a_withheld_key(world, circle.into())?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        world.change(NURSE, |device| device.leave_circle(circle))
    });
}

#[test]
fn a_replay_of_the_store_keeps_the_verdicts_of_writes_to_a_circle_that_was_left() {
    stage(3, |world, circle| {
        let nurse = world.user(NURSE);
        world.insert(LIAR, &[circle.into()])?;
        world.change(LIAR, |device| device.leave_circle(circle))?;
        world.change(NURSE, |device| device.revoke(&[nurse], &[]))?;
        world.settle()?;
        write_with_a_withheld_key(world, Store)?;
        world.settle()?;
        world.change(FOUNDER, |device| {
            device.reset_with(Store, circlestore::Allow::DESTROY)
        })?;
        world.settle()?;
        // It holds the key that was given up, and so is the one device that must replay.
        (world.liar, world.phones[LIAR].has_ended) = (None, false);
        Ok(())
    });
}

#[test]
fn a_new_device_keeps_the_keys_of_its_code_that_no_back_chain_leads_to() {
    stage(3, |world, _| {
        let (code, nurse) = (world.code()?, world.user(NURSE));
        world.change(NURSE, |device| device.revoke(&[nurse], &[]))?;
        world.settle()?;
        world.take_offline(FOUNDER);
        write_with_a_withheld_key(world, Store)?;
        join_with(world, &code)?;
        world.settle()?;
        let keys = world.phones[3].keys_on_disk()?;
        assert!(
            keys.iter()
                .any(|(audience, epoch, _)| (*audience, epoch.0) == (Store, 0))
        );
        Ok(())
    });
}

#[test]
fn an_invite_mends_a_broken_back_chain_so_that_the_stores_first_key_outlives_its_principals() {
    stage(3, |world, _| {
        let nurse = world.user(NURSE);
        world.change(NURSE, |device| device.revoke(&[nurse], &[]))?;
        world.settle()?;
        liar::make_liar(world, LIAR, 0, 8);
        world.insert(LIAR, &[Store])?;
        world.until(|world| world.diary.counts().contains_key("member: bad back chain"))?;
        world.liar = None;
        world.settle()?;

        let code = world.code()?;
        [FOUNDER, LIAR]
            .into_iter()
            .for_each(|phone| world.take_offline(phone));
        join_with(world, &code)?;
        world.settle()?;
        world.checker.check_healed(3, world.phones[3].device())
    });
}

#[test]
fn a_write_that_reappears_after_a_kill_survives_a_power_cut() {
    for step in 0..16 {
        stage(1, |world, _| {
            world.take_offline(FOUNDER);
            world.phones[FOUNDER]
                .disk
                .set_fuse(Some((DiskFailure::Kill, step)));
            world.change(FOUNDER, |device| {
                device.link(Invitation::WEEK).map(|link| link.id)
            })?;
            world.cut_power(FOUNDER)
        });
    }
}

#[test]
fn a_rejection_survives_a_power_cut() {
    stage(2, |world, circle| {
        let (founder, nurse) = (world.user(FOUNDER), world.user(NURSE));
        queue(world, NURSE, "no right", false, |device| {
            device.remove_members(circle, &[founder])
        })?;
        world.settle()?;
        world.cut_power(NURSE)?;
        world.change(FOUNDER, |device| device.add_members(circle, &[nurse], true))?;
        world.settle()
    });
}

#[test]
fn a_circle_that_has_appeared_is_still_there_after_a_power_cut() {
    stage(2, |world, _| {
        let circle = world.team(FOUNDER)?;
        world.cut_power(NURSE)?;
        world.insert(NURSE, &[circle.into()])
    });
}

#[test]
fn a_code_that_expires_while_its_join_is_being_saved_is_not_reported_as_dead() {
    stage(1, |world, _| {
        let code = world.code()?;
        join_with(world, &code)?;
        world.until(|world| world.relays.engine.has_held_append())?;
        world.relays.commit_at = Some(world.now() + 900);
        world
            .relays
            .running
            .iter_mut()
            .for_each(|relay| relay.set_unix_ms(u64::MAX / 2));
        world.hang_up(1);
        world.let_pass(3_000)
    });
}

#[test]
fn a_late_insert_loses_if_it_would_be_merged_with_a_sum_that_a_migration_has_converted() {
    let rebuild = "PRAGMA legacy_alter_table = ON;
CREATE TABLE fresh (audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT, total INTEGER,
  sale INTEGER REFERENCES sale ON DELETE CASCADE, PRIMARY KEY (audience, id));
INSERT INTO fresh (audience, id, origin, text, total, sale) \
SELECT audience, id, origin, text, total + 1, sale FROM upsert_basket;
DROP TABLE upsert_basket;
ALTER TABLE fresh RENAME TO upsert_basket";
    scene::stage_with_schema(
        2,
        include_str!("../../schemas/shop.sql"),
        |world, circle| {
            let insert = |id| {
                format!(
                    "INSERT INTO upsert_basket (audience, id, total) VALUES ('{circle}', '{id}', 5)"
                )
            };
            world.take_offline(NURSE);
            world.execute(NURSE, &insert("taken"))?;
            world.execute(NURSE, &insert("free"))?;
            world.execute(FOUNDER, &insert("taken"))?;
            world.change(FOUNDER, |it| {
                it.migrate_with(rebuild, circlestore::Allow::DESTROY)
            })?;
            world.settle()?;
            world.phones[NURSE].offline_until = 0;
            world.settle()?;
            assert_eq!(
                world.states_of_writes(NURSE),
                ["lost".into(), "applied".into()]
            );
            Ok(())
        },
    );
}
