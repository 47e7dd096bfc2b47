//! The bugs that were found with checkpoints, and a lie too slow for an ordinary run.

use circlestore::{
    Audience::{self, Store},
    CheckpointRules, Invitation, SyncStatus,
};

use super::{
    LIAR, NURSE,
    scene::{FOUNDER, NEVER, SOON, play_freely, stage_with_checkpoints, with_checkpoints},
};
use crate::{
    actions::{
        Misleader, faults,
        membership::{join_with, link_from},
        recovery::name_custodian,
    },
    catalog::select,
    story::conclude,
    violation::Checked,
    world::World,
};

impl World {
    /// The founder writes until the audience has a checkpoint of several chunks, and has had time
    /// to be trimmed.
    pub(super) fn fill(&mut self, audience: Audience) -> Checked {
        (0..6).try_for_each(|_| self.insert(FOUNDER, &[audience]))?;
        self.settle()?;
        self.let_pass(1_000)
    }

    /// A new device of the same user sets out to join.
    pub(super) fn link_to(&mut self, phone: usize) -> Checked<usize> {
        link_from(self, phone, Invitation::WEEK)?;
        self.settle()?;
        let code = self.codes.remove(0);
        join_with(self, &code).map(|()| self.phones.len() - 1)
    }

    fn rot_all_chunks(&mut self) {
        self.relays.rotten = self.relays.chunks(self.store);
        self.relays
            .engine
            .damage_chunks(self.store, |_, bytes| Some(bytes.slice(1..)));
    }

    pub(super) fn set_rules(&mut self, phone: usize, edit: impl FnOnce(&mut CheckpointRules)) {
        edit(&mut self.phones[phone].rules);
        self.hang_up(phone);
    }

    pub(super) fn has_counted(&self, kind: &str) -> bool {
        self.diary.counts().contains_key(kind)
    }
}

#[test]
fn a_checkpoint_does_not_make_the_next_one_due() {
    stage_with_checkpoints(1, NEVER, |world, _| {
        world.set_rules(FOUNDER, |rules| {
            *rules = CheckpointRules {
                keeper: true,
                ..CheckpointRules::default()
            }
        });
        world.insert(FOUNDER, &[Store])?;
        world.let_pass(5_000)?;
        assert_eq!(world.checker.published.manifests.len(), 1);
        Ok(())
    });
}

#[test]
fn a_backlog_ends_in_a_full_checkpoint_and_in_no_delta_as_large() {
    stage_with_checkpoints(1, NEVER, |world, _| {
        let mut publish_after = |writes| {
            world.set_rules(FOUNDER, |rules| rules.keeper = false);
            (0..writes).try_for_each(|_| world.insert(FOUNDER, &[Store]))?;
            world.settle()?;
            world.set_rules(FOUNDER, |rules| rules.keeper = true);
            world.let_pass(10_000)
        };
        publish_after(6)?;
        publish_after(200)?;
        let starts = world
            .checker
            .published
            .manifests
            .values()
            .map(|it| (it.manifest.from.is_some(), it.manifest.level));
        assert_eq!(starts.collect::<Vec<_>>(), [(false, 0), (false, 0)]);
        Ok(())
    });
}

#[test]
fn a_read_only_member_who_is_made_a_writer_while_connected_publishes_what_is_due() {
    stage_with_checkpoints(2, NEVER, |world, circle| {
        let nurse = world.user(NURSE);
        world.set_rules(FOUNDER, |rules| {
            (rules.keeper, rules.first_weight) = (false, u64::MAX)
        });
        world.change(FOUNDER, |device| device.add_read_only(circle, &[nurse]))?;
        world.fill(circle.into())?;
        let is_published = |world: &mut World| {
            world
                .checker
                .published
                .manifests
                .values()
                .any(|it| it.audience == circle.into())
        };
        assert!(!is_published(world));
        world.change(FOUNDER, |device| {
            device.add_members(circle, &[nurse], false)
        })?;
        world.until(is_published)
    });
}

#[test]
fn the_outbox_can_be_read_while_the_store_is_installed() {
    stage_with_checkpoints(1, NEVER, |world, _| {
        world.fill(Store)?;
        let new = world.link_to(FOUNDER)?;
        let patients = |world: &World| {
            world.phones[new]
                .device()
                .query("SELECT * FROM patient", &[])
        };
        world
            .until(|world| patients(world).is_err_and(|error| error.name() == "StoreReloading"))?;
        world.look_at(new)
    });
}

#[test]
fn a_load_does_not_wait_for_a_chunk_of_a_checkpoint_that_it_gave_up() {
    for whole_chunks in 0..4 {
        stage_with_checkpoints(1, NEVER, |world, circle| {
            (0..3).try_for_each(|_| world.fill(circle.into()))?;
            world.relays.garbles_after = Some(whole_chunks);
            world.link_to(FOUNDER)?;
            world.settle()?;
            assert!(world.has_counted("trouble: BadCheckpoint"));
            Ok(())
        });
    }
}

#[test]
fn a_device_that_prefers_replay_says_which_checkpoints_it_has_refused() {
    stage_with_checkpoints(1, SOON, |world, _| {
        world.fill(Store)?;
        world.rot_all_chunks();
        let new = world.link_to(FOUNDER)?;
        world.phones[new].rules.load = false;
        world.until(|world| world.phones[new].standing() == SyncStatus::BadCheckpoint(Store))
    });
}

#[test]
fn a_device_with_no_route_seldom_downloads_the_broken_ones_again() {
    stage_with_checkpoints(1, SOON, |world, _| {
        world.fill(Store)?;
        world.rot_all_chunks();
        let new = world.link_to(FOUNDER)?;
        world.until(|world| world.phones[new].standing() == SyncStatus::BadCheckpoint(Store))?;
        let failures = |world: &World| world.diary.counts()["trouble: BadCheckpoint"];
        let each_try = failures(world);
        world.let_pass(60_000)?;
        assert!((4 * each_try..=8 * each_try).contains(&failures(world)));
        Ok(())
    });
}

#[test]
fn a_store_with_no_route_says_so_although_a_circle_is_waiting_to_load() {
    stage_with_checkpoints(2, SOON, |world, _| {
        world.take_offline(NURSE);
        let (circle, nurse) = (
            world.phones[FOUNDER].device().create_circle("Ward")?,
            world.user(NURSE),
        );
        world.change(FOUNDER, |device| {
            device.add_members(circle, &[nurse], false)
        })?;
        world.fill(Store)?;
        world.rot_all_chunks();
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.phones[NURSE].standing() == SyncStatus::BadCheckpoint(Store))
    });
}

#[test]
fn a_loader_asks_again_for_as_long_as_each_new_full_checkpoint_is_false() {
    stage_with_checkpoints(1, SOON, |world, _| {
        world.misleader = Some(Misleader::of_chunk_keys(FOUNDER));
        world.fill(Store)?;
        world.link_to(FOUNDER)?;
        world.until(|world| world.diary.counts().get("request for a full checkpoint") >= Some(&3))
    });
}

/// It cannot read its requests back, so it repeats them, and pauses after each refusal.
#[test]
fn a_device_with_no_route_goes_on_saying_so_although_its_requests_are_refused() {
    stage_with_checkpoints(1, SOON, |world, _| {
        world.misleader = Some(Misleader::of_chunk_keys(FOUNDER));
        world.fill(Store)?;
        let new = world.link_to(FOUNDER)?;
        world
            .until(|world| world.diary.counts().get("request for a full checkpoint") >= Some(&3))?;
        world.take_offline(FOUNDER);
        world.let_pass(10_000)?;
        world.until(|world| world.phones[new].standing() == SyncStatus::BadCheckpoint(Store))
    });
}

/// The publisher passes an old full checkpoint off as a new one. Rows, digest and chunks agree, so
/// only a witness can tell.
#[test]
fn a_stale_checkpoint_misleads_no_loader_whether_or_not_a_witness_is_online() {
    for (in_store, has_witness) in [(true, true), (true, false), (false, true), (false, false)] {
        stage_with_checkpoints(2, NEVER, |world, circle| {
            let audience = if in_store { Store } else { circle.into() };
            for keeper in [world.user(FOUNDER), world.user(NURSE)] {
                world.change(FOUNDER, |device| device.trust_keeper(keeper, true))?;
            }
            world.set_rules(NURSE, |rules| {
                (rules.load, rules.keeper, rules.first_weight) = (false, false, u64::MAX)
            });
            world.set_rules(FOUNDER, |rules| rules.delta_weight = u64::MAX);
            world.fill(audience)?;
            if !has_witness {
                world.take_offline(NURSE);
            }
            link_from(world, FOUNDER, Invitation::WEEK)?;
            world.misleader = Some(Misleader::of_stale_full_checkpoints(FOUNDER));
            (0..12).try_for_each(|_| world.insert(FOUNDER, &[audience]))?;
            world.until(|world| {
                world
                    .checker
                    .published
                    .manifests
                    .values()
                    .any(|it| it.is_false)
            })?;
            world.take_offline(FOUNDER);
            let (code, loader) = (world.codes.remove(0), world.phones.len());
            join_with(world, &code)?;
            world.settle()?;
            assert!(
                world.has_counted("offer: on a vouch")
                    && !world.has_counted("trouble: BadCheckpoint")
            );
            // The loader has come by an earlier checkpoint, and so is a witness itself.
            assert!(world.has_counted("trouble: Diverged"));
            world.look_at(loader)
        });
    }
}

#[test]
fn of_many_followers_one_vouches_and_few_try() {
    stage_with_checkpoints(8, NEVER, |world, circle| {
        for phone in 1..8 {
            world.set_rules(phone, |rules| {
                (rules.first_weight, rules.spread_ms) = (u64::MAX, 10_000)
            });
        }
        world.settle()?;
        for _ in 0..10 {
            (0..4).try_for_each(|_| world.insert(FOUNDER, &[circle.into()]))?;
            world.let_pass(10_000)?;
        }
        let manifests = world
            .checker
            .published
            .manifests
            .values()
            .filter(|it| it.audience == circle.into());
        let (vouched, counts) = (
            manifests.filter(|it| it.is_vouched).count() as u64,
            world.diary.counts(),
        );
        let refused: u64 = counts
            .iter()
            .filter(|(kind, _)| kind.contains("Redundant"))
            .map(|(_, count)| count)
            .sum();
        assert!(
            vouched >= 10 && counts["vouch: for a circle"] == vouched && refused <= 3,
            "{counts:?}"
        );
        Ok(())
    });
}

/// Only a loader can see through them, and none comes within the retention. Then no device with the
/// rows is online.
#[test]
fn a_members_false_checkpoints_do_not_cost_a_circle_its_history() {
    for nurse_publishes in [false, true] {
        stage_with_checkpoints(3, SOON, |world, circle| {
            world.take_offline(FOUNDER);
            world.take_offline(NURSE);
            world.misleader = Some(Misleader::of_chunk_keys(LIAR));
            for _ in 0..3 {
                (0..6).try_for_each(|_| world.insert(LIAR, &[circle.into()]))?;
                world.let_pass(500)?;
                if nurse_publishes {
                    world.take_offline(LIAR);
                    (
                        world.phones[NURSE].offline_until,
                        world.phones[NURSE].rules.load,
                    ) = (0, false);
                    (0..12).try_for_each(|_| world.insert(NURSE, &[circle.into()]))?;
                    world.let_pass(500)?;
                    world.take_offline(NURSE);
                    world.phones[LIAR].offline_until = 0;
                }
            }
            world.misleader = None;
            world.set_rules(FOUNDER, |rules| rules.first_weight = u64::MAX);
            world.phones[FOUNDER].offline_until = 0;
            world.fill(Store)?;
            let (new, gone) = (world.link_to(FOUNDER)?, [FOUNDER, NURSE, LIAR]);
            gone.into_iter().for_each(|phone| world.take_offline(phone));
            world.await_routes(|_, _, _| false)?;
            world.checker.check_healed(new, world.phones[new].device())
        });
    }
}

/// She can publish no checkpoint, so the circle is beyond repair. The checker must still hold the device that has
/// its rows to keeping them, and the other to showing none.
#[test]
fn the_custodian_keeps_the_rows_of_a_circle_that_her_new_device_cannot_load() {
    play_freely(with_checkpoints(SOON), |world| {
        name_custodian(world)?;
        world.settle()?;
        let (code, custodian) = (world.codes.remove(0), world.phones.len());
        join_with(world, &code)?;
        world.settle()?;
        let founder = world.user(FOUNDER);
        let circle = world.phones[FOUNDER].device().create_circle("Own")?;
        world.change(FOUNDER, |it| it.add_members(circle, &[founder], true))?;
        world.misleader = Some(Misleader::of_chunk_keys(FOUNDER));
        world.fill(circle.into())?;
        world.misleader = None;
        world.set_rules(FOUNDER, |rules| rules.keeper = true);
        world.change(FOUNDER, |it| {
            it.remove_members_with(circle, &[founder], circlestore::Allow::DESTROY)
        })?;
        (0..3).try_for_each(|_| world.fill(Store))?;
        let new = world.link_to(custodian)?;
        world.heal()?;
        assert_eq!(world.checker.beyond_repair, [circle.into()].into());
        conclude(world)?;

        let holders = std::mem::take(&mut world.checker.last_holders);
        assert_eq!(holders, [(custodian, circle.into())].into());
        world.checker.last_holders.insert((new, circle.into()));
        for phone in [custodian, new] {
            let device = world.phones[phone].device();
            assert!(world.checker.check_healed(phone, device).is_err());
        }
        Ok(())
    });
}

#[test]
fn a_backups_new_write_is_not_given_up_although_its_circle_was_trimmed_for_a_false_checkpoint() {
    play_freely(with_checkpoints(SOON), |world| {
        let circle = world.phones[FOUNDER].device().create_circle("Own")?;
        world.insert(FOUNDER, &[circle.into()])?;
        world.settle()?;
        world.back_up(FOUNDER);
        world.misleader = Some(Misleader::of_chunk_keys(FOUNDER));
        world.fill(circle.into())?;
        world.misleader = None;
        world.set_rules(FOUNDER, |rules| rules.keeper = true);
        (0..3).try_for_each(|_| world.fill(Store))?;
        // A relay that has been running could still have the trimmed writes in memory.
        world.restart_relays(world.relays.limits.clone());

        faults::restore(world)?;
        world.insert(FOUNDER, &[Store, circle.into()])?;
        world.heal()?;
        conclude(world)
    });
}

#[test]
fn a_checkpoint_with_a_false_chain_is_refused_and_not_taken_for_tampering() {
    stage_with_checkpoints(1, SOON, |world, circle| {
        world.misleader = Some(Misleader::of_chains(FOUNDER));
        world.fill(circle.into())?;
        world.insert(FOUNDER, &[circle.into()])?;
        world.link_to(FOUNDER)?;
        world.until(|world| {
            world.has_counted("member: false chain")
                && world.has_counted("request for a full checkpoint")
        })?;
        world.misleader = None;
        Ok(())
    });
}

#[test]
fn an_admin_who_cannot_load_the_store_names_a_keeper_ahead_of_a_write_that_waits_for_it() {
    stage_with_checkpoints(2, SOON, |world, circle| {
        world.phones[FOUNDER].backup = Some(world.phones[FOUNDER].disk.image());
        world.misleader = Some(Misleader::of_chunk_keys(FOUNDER));
        world.fill(Store)?;
        world.misleader = None;
        world.take_offline(FOUNDER);
        faults::restore(world)?;
        world.insert(FOUNDER, &[Store, circle.into()])
    });
}

#[test]
fn newcomers_load_a_circle_that_was_trimmed_for_its_only_members_false_checkpoint() {
    stage_with_checkpoints(1, SOON, |world, circle| {
        world.misleader = Some(Misleader::of_chunk_keys(FOUNDER));
        world.fill(circle.into())?;
        world.misleader = None;
        // From here on she publishes for the circle only when she is asked to.
        world.set_rules(FOUNDER, |rules| rules.delta_weight = u64::MAX);
        (0..3).try_for_each(|_| world.fill(Store))?;
        let newcomer = world.hire()?;
        let user = world.user(newcomer);
        world.change(FOUNDER, |device| device.add_members(circle, &[user], false))?;
        world.let_pass(5_000)?;
        world.settle()?;
        assert_eq!(world.phones[newcomer].standing(), SyncStatus::Current);
        assert!(world.has_counted("offer: on the last resort"));
        Ok(())
    });
}

#[test]
fn a_reader_gets_a_circle_back_from_its_lying_only_writer_by_being_removed_and_added_again() {
    stage_with_checkpoints(2, SOON, |world, circle| {
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| device.add_read_only(circle, &[nurse]))?;
        world.settle()?;
        world.phones[NURSE].backup = Some(world.phones[NURSE].disk.image());
        world.misleader = Some(Misleader::of_chunk_keys(FOUNDER));
        world.fill(circle.into())?;
        world.misleader = None;
        world.set_rules(FOUNDER, |rules| rules.delta_weight = u64::MAX);
        (0..3).try_for_each(|_| world.fill(Store))?;
        // A relay would still have the trimmed writes in memory.
        world.restart_relays(world.relays.limits.clone());
        faults::restore(world)?;
        world.heal()?;
        assert!(world.has_counted("others removed and added again"));
        Ok(())
    });
}

#[test]
fn a_device_that_jumps_past_its_lost_spanning_write_names_the_rule_that_it_broke() {
    stage_with_checkpoints(2, NEVER, |world, circle| {
        const CLAIM: &str = "INSERT INTO patient (claim) VALUES (1);";
        world.take_offline(NURSE);
        let note = format!("INSERT INTO note (audience) VALUES ('{circle}')");
        world.execute(NURSE, &format!("{CLAIM} {note}"))?;
        world.execute(FOUNDER, CLAIM)?;
        world.settle()?;
        let nurse = world.phones[NURSE].device().id();
        world.phones[NURSE].offline_until = 0;
        world.until(|world| {
            let mut entries = world.checker.entries();
            entries
                .any(|(_, it)| it.author == nurse && it.write().is_some_and(|it| it.has_changes()))
        })?;
        world.take_offline(NURSE);
        for _ in 0..12 {
            world.insert(FOUNDER, &[Audience::Store])?;
            world.let_pass(200)?;
        }
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let sql = "SELECT state, error FROM circlestore_outbox WHERE kind = 'write'";
        let outcome = select::<2>(world.phones[NURSE].device(), sql, &[])?;
        assert_eq!(outcome, [["lost", "UniqueTaken"]]);
        Ok(())
    });
}

#[test]
fn a_circle_that_has_been_silent_for_many_retentions_keeps_its_rows() {
    stage_with_checkpoints(2, SOON, |world, _| {
        let circle = world.phones[NURSE].device().create_circle("Own")?;
        world.settle()?;
        world.insert(FOUNDER, &[Store])?;
        (0..4).try_for_each(|_| world.insert(NURSE, &[circle.into()]))?;
        world.settle()?;
        world.take_offline(NURSE);
        for _ in 0..12 {
            (0..6).try_for_each(|_| world.insert(FOUNDER, &[Store]))?;
            world.execute(FOUNDER, "DELETE FROM patient")?;
            world.let_pass(1_000)?;
        }
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        let sql = format!("SELECT count(*) || '' FROM note WHERE audience = '{circle}'");
        let notes = select::<1>(world.phones[NURSE].device(), &sql, &[]);
        assert_eq!(notes.unwrap().concat(), ["4"]);
        Ok(())
    });
}
