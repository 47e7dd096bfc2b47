//! The rare orders of devices that this story has found, each staged by hand.

use circlestore::{Audience, CircleId, ItemState, WriteId};
use circlestore_protocol::WriteKind;
use fastrand::Rng;

use super::{ADMIN, MANAGER, Story, ledger};
use crate::{diary::Diary, stage::Stage, violation::Checked};

const AUTHOR: usize = 2;
const OUTSIDER: usize = 3;

/// Runs `act` in a store with no checkpoints, where the author is in no circle, with one that has only its manager.
fn stage(act: impl FnOnce(&mut Story, CircleId) -> Checked) {
    let diary = Diary::new(true);
    let play = || {
        let mut stage = Stage::new(Rng::with_seed(1), diary.clone());
        stage.publishes = false;
        let mut story = Story::begin(stage, circlestore_protocol::StoreFormat::NEWEST)?;
        story.bring_everyone_back()?;
        let manager = story.stage.device(MANAGER);
        for &earlier in story.circles.keys() {
            manager.remove_members(earlier, &[story.users[AUTHOR].0])?;
        }
        let circle = manager.create_circle("Own")?;
        manager.execute(&ledger::first_rows(circle.into()), &[])?;
        story.stage.settle()?;
        act(&mut story, circle)
    };
    if let Err(violation) = play() {
        panic!("{}\n{violation}", diary.trace().join("\n"));
    }
}

impl Story {
    fn add_author(&mut self, circle: CircleId) -> Checked {
        let manager = self.stage.device(MANAGER);
        manager.add_members(circle, &[self.users[AUTHOR].0], false)?;
        self.stage.settle()
    }

    /// One write, which inserts a note with this number in each of the audiences.
    fn note(&mut self, player: usize, number: i64, audiences: &[Audience]) -> Checked<WriteId> {
        let user = self.users[player].0;
        let insert = |it| format!("INSERT INTO note VALUES ('{it}', {number}, '{user}');");
        let sql = String::from_iter(audiences.iter().map(insert));
        Ok(self.stage.device(player).execute(&sql, &[])?.write.unwrap())
    }

    fn audiences_with_note(&self, player: usize, number: i64) -> Checked<usize> {
        let sql = "SELECT audience FROM note WHERE id = ?";
        let found = self.stage.device(player).query(sql, &[number.into()])?;
        Ok(found.rows.len())
    }

    /// Leaves no device room for the earlier writes that do not concern it, as in a busy store.
    fn crowd_out_context(&mut self) -> Checked {
        for &circle in self.circles.keys() {
            (self.stage.device(MANAGER)).remove_members(circle, &[self.users[OUTSIDER].0])?;
        }
        self.stage.settle()?;
        let sql = "INSERT INTO latest VALUES (?, 0)";
        let id = String::from_iter((0..600_000).map(|_| self.stage.rng.alphanumeric()));
        self.stage.device(OUTSIDER).execute(sql, &[id.into()])?;
        self.stage.settle()?;
        self.stage.set_online(OUTSIDER, false);
        Ok(())
    }

    fn restart(&mut self) -> Checked {
        self.stage.set_online(ADMIN, true);
        self.stage.device(ADMIN).restart_store()?;
        Ok(())
    }
}

#[test]
fn a_lost_phones_spanning_write_comes_back_although_no_admin_had_read_its_write_before_that() {
    stage(|story, circle| {
        story.add_author(circle)?;
        let backup = story.stage.backup();
        story.stage.set_online(ADMIN, false);
        story.note(AUTHOR, 1000, &[Audience::Store])?;
        story.crowd_out_context()?;
        story.note(AUTHOR, 1001, &[Audience::Store, circle.into()])?;
        story.stage.settle()?;
        story.stage.set_online(AUTHOR, false);

        story.stage.put_back(&backup);
        story.restart()?;
        story.stage.settle()?;
        assert_eq!(story.audiences_with_note(MANAGER, 1000)?, 1);
        assert_eq!(story.audiences_with_note(MANAGER, 1001)?, 2);
        Ok(())
    });
}

#[test]
fn in_a_quiet_store_a_spanning_write_comes_back_behind_one_from_before_its_author_was_a_member() {
    stage(|story, circle| {
        let backup = story.stage.backup();
        story.stage.set_online(ADMIN, false);
        story.note(AUTHOR, 1000, &[Audience::Store])?;
        story.stage.settle()?;
        story.add_author(circle)?;
        story.note(AUTHOR, 1001, &[Audience::Store, circle.into()])?;
        story.stage.settle()?;
        story.stage.set_online(AUTHOR, false);

        story.stage.put_back(&backup);
        story.restart()?;
        story.stage.settle()?;
        assert_eq!(story.audiences_with_note(MANAGER, 1001)?, 2);
        Ok(())
    });
}

#[test]
fn a_member_who_stays_connected_gives_back_a_circles_part_once_the_stores_has_come_back() {
    stage(|story, circle| {
        let backup = story.stage.backup();
        story.stage.set_online(ADMIN, false);
        story.note(AUTHOR, 1000, &[Audience::Store])?;
        story.crowd_out_context()?;
        story.add_author(circle)?;
        story.note(AUTHOR, 1001, &[Audience::Store, circle.into()])?;
        story.stage.settle()?;
        let manager = story.stage.device(MANAGER);
        manager.remove_members(circle, &[story.users[AUTHOR].0])?;
        story.stage.settle()?;
        story.stage.set_online(AUTHOR, false);

        story.stage.put_back(&backup);
        story.restart()?;
        story.stage.settle()?;
        story.bring_everyone_back()?;
        assert_eq!(story.audiences_with_note(MANAGER, 1001)?, 2);
        Ok(())
    });
}

#[test]
fn a_write_is_not_sent_again_onto_restated_rows_that_hold_it() {
    stage(|story, _| {
        let (backup, length) = (story.stage.backup(), story.stage.log().len());
        // Its author hears nothing of it, and so has read no further than the backup.
        let write = story.note(AUTHOR, 1000, &[Audience::Store])?;
        while story.stage.log().len() == length {
            story.stage.let_pass(1)?;
        }
        story.stage.set_online(AUTHOR, false);
        story.stage.settle()?;
        story.stage.skip_a_fortnight();
        story.note(ADMIN, 1001, &[Audience::Store])?;
        story.stage.settle()?;

        story.stage.put_back(&backup);
        story.restart()?;
        let has_restated = |story: &Story| {
            let log = story.stage.log();
            let mut writes = log.iter().filter_map(|it| it.record.entry.write());
            writes.any(|it| matches!(it.kind, WriteKind::Restated(_)))
        };
        while !has_restated(story) {
            story.stage.let_pass(1)?;
        }
        story.stage.set_online(ADMIN, false);
        story.stage.set_online(AUTHOR, true);
        story.stage.let_pass(40)?;
        story.bring_everyone_back()?;
        let item = story.stage.device(AUTHOR).outbox_item(write)?.unwrap();
        assert_eq!(item.state, ItemState::Saved);
        assert_eq!(story.audiences_with_note(AUTHOR, 1000)?, 1);
        Ok(())
    });
}

#[test]
fn an_admin_whose_write_waits_for_a_lost_restarting_device_can_restart_the_store_again() {
    stage(|story, _| {
        let admin = story.stage.device(ADMIN);
        admin.set_admin(story.users[AUTHOR].0, true)?;
        story.stage.settle()?;
        let (backup, length) = (story.stage.backup(), story.stage.log().len());
        // She hears nothing of it, and so has nothing to give back.
        let write = story.note(AUTHOR, 1000, &[Audience::Store])?;
        while story.stage.log().len() == length {
            story.stage.let_pass(1)?;
        }
        story.stage.set_online(AUTHOR, false);
        story.stage.settle()?;

        story.stage.put_back(&backup);
        story.restart()?;
        while story.stage.log().len() == length {
            story.stage.let_pass(1)?;
        }
        story.stage.set_online(ADMIN, false);
        story.stage.set_online(AUTHOR, true);
        story.stage.let_pass(40)?;
        let state = |story: &Story| -> Checked<_> {
            Ok(story
                .stage
                .device(AUTHOR)
                .outbox_item(write)?
                .unwrap()
                .state)
        };
        assert_eq!(state(story)?, ItemState::Pending);
        story.stage.device(AUTHOR).restart_store()?;
        story.stage.settle()?;
        assert_ne!(state(story)?, ItemState::Pending);
        assert_eq!(story.audiences_with_note(MANAGER, 1000)?, 1);
        Ok(())
    });
}
