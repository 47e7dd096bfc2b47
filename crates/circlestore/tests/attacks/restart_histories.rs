//! Generated histories, each played twice. One relay is restored from a backup in the middle of its history,
//! and the other never is. Once the store has been restarted, both must have the same rows and conflicts.

use circlestore::{Audience, CheckpointRules, CircleId, Device, Value, WriteId};
use circlestore_relay::testing::Memory;
use fastrand::Rng;

use crate::{
    restart_gaps::let_the_retention_pass,
    restarts::restore,
    restore_gate::restore_by_command,
    stage::{Stage, column, eager, run},
};

const SCHEMA: &str = "
    CREATE TABLE stock (id TEXT PRIMARY KEY, name TEXT);
    CREATE TABLE bed (id TEXT PRIMARY KEY, label INTEGER);
    CREATE TABLE visit (id TEXT PRIMARY KEY, bed TEXT NOT NULL REFERENCES bed ON DELETE CASCADE);
    CREATE TABLE med (
        aud TEXT NOT NULL REFERENCES circlestore_circles,
        id TEXT NOT NULL,
        bed TEXT REFERENCES bed ON DELETE CASCADE,
        visit TEXT REFERENCES visit ON DELETE SET NULL,
        slot INTEGER,
        carer INTEGER /* merge: first */,
        given INTEGER NOT NULL DEFAULT 0 /* merge: sum */,
        PRIMARY KEY (aud, id), UNIQUE (aud, slot));
    CREATE TABLE intake (
        aud TEXT NOT NULL REFERENCES circlestore_circles,
        id TEXT NOT NULL,
        med TEXT NOT NULL,
        visit TEXT REFERENCES visit ON DELETE CASCADE,
        PRIMARY KEY (aud, id),
        FOREIGN KEY (aud, med) REFERENCES med ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE task (
        aud TEXT NOT NULL REFERENCES circlestore_circles,
        id TEXT NOT NULL,
        med TEXT,
        bed TEXT REFERENCES bed ON DELETE SET NULL,
        PRIMARY KEY (aud, id),
        FOREIGN KEY (aud, med) REFERENCES med ON DELETE CASCADE ON UPDATE CASCADE);";

/// Ada, the admin, is in neither circle. Ben manages both, and Cleo and Eve are in both.
struct Ward {
    stage: Stage,
    people: [Device; 4],
    circles: [CircleId; 2],
    dice: Rng,
    /// The accidents have dice of their own, since only one of the two plays has them.
    accidents: Rng,
    deletes: Vec<WriteId>,
}

impl Ward {
    fn new(seed: u64) -> Self {
        let mut stage = Stage::with_schema(SCHEMA);
        let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
        let eve = stage.hire("Eve");
        run(
            &ada,
            "INSERT INTO stock VALUES ('gloves', 'Gloves'); INSERT INTO bed VALUES ('0', 0), ('1', 0), ('2', 0);
             INSERT INTO visit VALUES ('0', '0'), ('1', '1')",
        );
        stage.sync(&[&ada, &ben]);
        let circles = [(); 2].map(|()| stage.circle(&ben, &[&cleo, &eve]));
        stage.sync(&[&cleo, &eve, &ada]);
        Self {
            stage,
            people: [ada, ben, cleo, eve],
            circles,
            dice: Rng::with_seed(seed),
            accidents: Rng::with_seed(!seed),
            deletes: Vec::new(),
        }
    }

    fn sync(&mut self, people: &[usize]) {
        (people.iter()).for_each(|&it| self.stage.sync(&[&self.people[it]]));
    }

    /// These people connect at the same time. Their devices crash, the relay does, and messages are cut off.
    fn sync_with_accidents(&mut self, people: &[usize]) {
        let (devices, dice) = (&self.people, &mut self.accidents);
        for _ in 0..dice.usize(..10) {
            let (who, steps) = (people[dice.usize(..people.len())], dice.u64(3..60));
            let mut is_cut_off = false;
            (self.stage).crash_after(&devices[who], steps, |stage, sent| {
                let other = people[dice.usize(..people.len())];
                if !sent.is_empty() && other != who && dice.u8(..4) == 0 {
                    stage.crash_after(&devices[other], dice.u64(3..30), |_, _| {});
                }
                if is_cut_off || (!sent.is_empty() && dice.u8(..30) == 0) {
                    sent.truncate(if is_cut_off { 0 } else { sent.len() / 2 });
                    is_cut_off = true;
                }
            });
            if dice.u8(..4) == 0 {
                self.stage.restart_relay();
            }
        }
    }

    fn restore_and_restart(&mut self, backup: &Memory, story: Story) {
        match story.has_accidents && self.accidents.bool() {
            true => restore_by_command(&mut self.stage, backup),
            false => restore(&mut self.stage, backup),
        }
        let everyone = [&[0], story.back].concat();
        if story.has_accidents && !story.has_news {
            self.sync_with_accidents(&everyone);
        }
        self.people[0].restart_store().unwrap();
        if story.has_accidents {
            self.sync_with_accidents(if story.has_news { &[0] } else { &everyone });
        }
        self.sync(&[0]);
    }

    /// One of these people makes a write, if it fits her rows. Now and then she has not read the latest.
    fn write(&mut self, people: &[usize]) {
        let who = people[self.dice.usize(..people.len())];
        if self.dice.u8(..6) > 0 {
            self.sync(&[who]);
        }
        match who {
            0 => self.write_to_store(who),
            _ if self.dice.u8(..8) == 0 => self.write_to_store(who),
            _ => self.write_to_circle(who),
        }
        self.sync(&[who]);
    }

    fn write_to_store(&mut self, who: usize) {
        let (a, b, label) = (self.dice.u8(..3), self.dice.u8(..3), self.dice.u16(..));
        let sql = match self.dice.u8(..8) {
            0 | 1 => format!("DELETE FROM bed WHERE id = '{a}'"),
            2 => format!("DELETE FROM visit WHERE id = '{a}'"),
            3..6 => format!("INSERT OR IGNORE INTO bed VALUES ('{a}', {label}), ('{b}', {label})"),
            _ => format!("INSERT INTO visit VALUES ('{a}', '{b}')"),
        };
        let write = self.people[who].execute(&sql, &[]).ok();
        let delete = write.filter(|_| sql.starts_with("DELETE"));
        self.deletes.extend(delete.and_then(|it| it.write));
    }

    fn write_to_circle(&mut self, who: usize) {
        let (device, dice) = (&self.people[who], &mut self.dice);
        let first = usize::from(dice.u8(..4) == 0);
        let (aud, other) = (self.circles[first], self.circles[1 - first]);
        let [a, b, parent, number] = [4, 4, 3, 100].map(|most| dice.u8(..most));
        let bed = format!("(SELECT id FROM bed WHERE id = '{parent}')");
        let visit = format!("(SELECT id FROM visit WHERE id = '{}')", dice.u8(..3));
        let row = format!("WHERE aud = '{aud}' AND id = '{a}'");
        let filed = format!(
            "SELECT write FROM circlestore_conflicts WHERE audience = '{aud}' ORDER BY position DESC LIMIT 1"
        );
        let filed = column(device, &filed).pop();
        let filed = filed.map(|it| it.as_text().unwrap().parse::<WriteId>().unwrap());
        let sql = match dice.u8(..21) {
            0..4 => format!(
                "INSERT INTO med (aud, id, bed, visit, slot) VALUES ('{aud}', '{a}', {bed}, {visit}, {number} % 6)"
            ),
            4 | 5 => format!("INSERT INTO intake VALUES ('{aud}', '{b}', '{a}', {visit})"),
            6 => format!("INSERT INTO task VALUES ('{aud}', '{a}', NULL, {bed})"),
            7 => format!("UPDATE task SET med = '{b}', bed = {bed} {row}"),
            8 | 9 => format!("UPDATE med SET bed = {bed} {row}"),
            10 => format!("UPDATE med SET visit = {visit}, slot = {number} % 6 {row}"),
            11 => format!("UPDATE med SET carer = {number}, given = given + 1 WHERE aud = '{aud}'"),
            12 => format!("UPDATE med SET id = '{b}' {row}"),
            13 => format!("DELETE FROM med {row}"),
            14 => format!("UPDATE intake SET visit = {visit} {row}"),
            15 => {
                format!("UPDATE med SET given = given + 1 {row}; UPDATE bed SET label = {number}")
            }
            16 => {
                let key = [Value::from(a.to_string())];
                return drop(device.move_row("med", &key, aud.into(), other.into()));
            }
            17 => return drop(self.deletes.last().map(|it| device.undo_delete(*it, None))),
            18 => {
                return drop(
                    filed.map(|it| device.dismiss_conflicts(it, Some(Audience::from(aud)))),
                );
            }
            _ => return drop(filed.map(|it| device.restore_conflicts(it, None))),
        };
        drop(device.execute(&sql, &[]));
    }

    /// Eve writes to rows that nobody else knows of, so that she does the same in both plays.
    fn write_own_rows(&mut self) {
        self.sync(&[3]);
        let (aud, [id, parent]) = (self.circles[0], [2, 3].map(|most| self.dice.u8(..most)));
        let bed = format!("(SELECT id FROM bed WHERE id = '{parent}')");
        let visit = format!("(SELECT id FROM visit WHERE id = '{parent}')");
        let sql = match self.dice.u8(..6) {
            0..3 => format!(
                "INSERT INTO med (aud, id, bed, visit) VALUES ('{aud}', 'eve{id}', {bed}, {visit})"
            ),
            3 => format!("INSERT INTO intake VALUES ('{aud}', 'eve{parent}', 'eve{id}', {visit})"),
            4 => format!("UPDATE med SET bed = {bed}, given = given + 1 WHERE id = 'eve{id}'"),
            _ => format!("DELETE FROM med WHERE id = 'eve{id}'"),
        };
        drop(self.people[3].execute(&sql, &[]));
        self.sync(&[3]);
    }

    /// A person's rows, her conflicts write by write, and how many of her writes have lost.
    fn view(&self, who: usize) -> Vec<String> {
        let lines = |sql: &str| {
            let rows = self.people[who].query(sql, &[]).unwrap().rows;
            Vec::from_iter(rows.iter().map(|row| {
                let names = self.circles.iter().zip(["A", "B"]);
                // A row that is set aside again has the default of a column that came back ahead of it.
                let line = format!("{row:?}").replace(r#",\"dose\":1"#, "");
                names.fold(line, |line, (id, name)| line.replace(&id.to_string(), name))
            }))
        };
        let mut view = lines(
            "SELECT audience, group_concat(error || ' ' || ifnull(table_name, '') || content ORDER BY error, table_name, content),
                    group_concat(parents)
             FROM circlestore_conflicts GROUP BY audience, write",
        );
        for table in ["bed", "visit", "med", "intake", "task"] {
            view.extend(lines(&format!("SELECT '{table}', * FROM {table}")));
        }
        view.extend(lines(
            "SELECT 'lost', count(*) FROM circlestore_outbox WHERE state = 'lost'",
        ));
        view.sort();
        view
    }
}

#[derive(Debug, Clone, Copy, Default)]
struct Story {
    /// Who reads the last part of the lost log, if not all do. Only these write it.
    read_on: Option<&'static [usize]>,
    /// The admin lacks the store's entries, and restates its rows.
    is_restated: bool,
    /// So it is with Ben and the circles.
    are_circles_restated: bool,
    /// The admin and Eve, who had not read the lost part, write after the restart and before the others are back.
    has_news: bool,
    /// The restored relay is lost in its turn, and restored from the same backup.
    is_restored_twice: bool,
    /// That second backup is made while the first restart is under way.
    has_later_backup: bool,
    /// The lost part has a migration that adds columns.
    has_migration: bool,
    /// Devices and the relay crash during the restart, and half of the restores close the gate.
    has_accidents: bool,
    /// From the restore on, devices publish a checkpoint after every write.
    has_checkpoints: bool,
    /// In this order the members come back.
    back: &'static [usize],
}

fn play(seed: u64, story: Story, is_restored: bool) -> Vec<Vec<String>> {
    let mut ward = Ward::new(seed);
    (0..15).for_each(|_| ward.write(&[0, 1, 1, 2, 2]));
    ward.sync(&[0, 1, 2]);
    let backup = ward.stage.engine.backup();
    let rules = ward.stage.rules;
    run(&ward.people[0], "UPDATE stock SET name = 'Lost'");
    ward.sync(&[0]);
    (0..20).for_each(|_| ward.write(&[0, 1, 2]));
    if story.has_migration {
        let ddl = "ALTER TABLE med ADD dose DEFAULT 1; ALTER TABLE stock ADD shelf";
        ward.people[0].migrate(ddl).unwrap();
        ward.sync(&[0, 1, 2, 1]);
        run(&ward.people[1], "UPDATE med SET dose = 2");
        ward.sync(&[1]);
    }
    (0..20).for_each(|_| ward.write(&[0, 1, 2]));
    ward.sync(&[0, 1, 2]);
    if let Some(people) = story.read_on {
        (0..20).for_each(|_| ward.write(people));
        ward.sync(people);
    }
    if story.is_restated {
        let_the_retention_pass(&mut ward.stage, &ward.people[0]);
    }
    if story.are_circles_restated {
        let_the_retention_pass(&mut ward.stage, &ward.people[1]);
        ward.sync(&[0]);
    }
    if is_restored && story.has_checkpoints {
        ward.stage.rules = CheckpointRules {
            keeper: true,
            ..eager()
        };
    }
    if is_restored {
        ward.restore_and_restart(&backup, story);
    }
    if story.has_news {
        ward.sync(&[0]);
        for _ in 0..8 {
            ward.write_own_rows();
            ward.write(&[0]);
        }
    }
    if is_restored && story.is_restored_twice {
        let later = story.has_later_backup.then(|| ward.stage.engine.backup());
        match story.has_accidents {
            true => ward.sync_with_accidents(story.back),
            false => ward.sync(&story.back[..1]),
        }
        ward.restore_and_restart(later.as_ref().unwrap_or(&backup), story);
    }
    if is_restored && story.has_accidents {
        ward.sync_with_accidents(story.back);
        // One of them may be waiting for another.
        for &who in story.back.iter().chain(&[3]) {
            ward.stage.crash_after(&ward.people[who], 200, |_, _| {});
        }
    }
    (0..3).for_each(|_| ward.sync(story.back));
    ward.stage.rules = rules;
    // Where rows are restated, the conflicts of the writes that had lost do not come back.
    let is_compared = |line: &String| match line.split('"').nth(1) {
        Some("store") => !story.is_restated,
        Some("A" | "B") => !story.are_circles_restated || line.contains("Deleted"),
        _ => true,
    };
    let mut views = Vec::from_iter(story.back.iter().map(|&it| ward.view(it)));
    if story.back.contains(&1) {
        // Dan replays the circles behind the store.
        let dan = ward.stage.hire("Dan");
        ward.sync(&[1]);
        for circle in ward.circles {
            (ward.people[1].add_members(circle, &[dan.user().unwrap()], false)).unwrap();
        }
        ward.people[2] = dan;
        ward.sync(&[1, 2]);
        views.push(ward.view(2));
    }
    views.iter_mut().for_each(|it| it.retain(is_compared));
    views
}

fn check(story: Story) {
    check_each(|_| story);
}

fn check_each(story_of: impl Fn(u64) -> Story) {
    let seeds = std::env::var("RESTART_SEEDS").map_or(0..8, |it| {
        let (first, end) = it.split_once("..").unwrap_or(("0", &it));
        first.parse().unwrap()..end.parse().unwrap()
    });
    check_seeds(seeds, story_of);
}

fn check_seeds(seeds: impl IntoIterator<Item = u64>, story_of: impl Fn(u64) -> Story) {
    let mut faults = Vec::new();
    for seed in seeds {
        let story = story_of(seed);
        println!("seed {seed}: {story:?}");
        let (wanted, got) = (play(seed, story, false), play(seed, story, true));
        if let Some((wanted, got)) = wanted.iter().zip(&got).find(|(a, b)| a != b) {
            let only = |of: &[String], other: &[String]| {
                Vec::from_iter(of.iter().filter(|it| !other.contains(it)).cloned()).join("\n  ")
            };
            faults.push(format!(
                "seed {seed} lacks\n  {}\nand has\n  {}",
                only(wanted, got),
                only(got, wanted)
            ));
        }
    }
    assert!(
        faults.is_empty(),
        "{} differ:\n{}",
        faults.len(),
        faults.join("\n")
    );
}

#[test]
fn circles_are_as_they_were_once_their_manager_is_back() {
    check(Story {
        back: &[1, 2],
        ..Story::default()
    });
}

#[test]
fn circles_are_as_they_were_although_their_manager_never_returns() {
    check(Story {
        back: &[2],
        ..Story::default()
    });
}

#[test]
fn circles_follow_the_member_who_had_read_furthest_if_she_returns_last() {
    check(Story {
        read_on: Some(&[0, 2]),
        back: &[1, 2],
        ..Story::default()
    });
}

#[test]
fn circles_follow_the_member_who_had_read_furthest_if_she_returns_first() {
    check(Story {
        read_on: Some(&[0, 2]),
        back: &[2, 1],
        ..Story::default()
    });
}

#[test]
fn circles_follow_the_deletes_that_no_member_had_read() {
    check(Story {
        read_on: Some(&[0]),
        back: &[2, 1],
        ..Story::default()
    });
}

#[test]
fn circles_are_as_they_were_although_the_admin_had_read_less() {
    check(Story {
        read_on: Some(&[1, 2]),
        back: &[1, 2],
        ..Story::default()
    });
}

#[test]
fn circles_follow_what_is_written_before_a_member_is_back() {
    check(Story {
        has_news: true,
        back: &[1, 2],
        ..Story::default()
    });
}

#[test]
fn circles_are_as_they_were_although_the_stores_rows_are_restated() {
    check(Story {
        is_restated: true,
        back: &[1, 2],
        ..Story::default()
    });
}

#[test]
fn circles_are_as_they_were_after_a_second_restore() {
    check(Story {
        is_restored_twice: true,
        back: &[1, 2],
        ..Story::default()
    });
}

#[test]
fn circles_are_as_they_were_although_the_admin_restates_less_than_members_had_read() {
    check(Story {
        is_restated: true,
        read_on: Some(&[1, 2]),
        back: &[1, 2],
        ..Story::default()
    });
}

#[test]
fn circles_follow_what_is_written_between_two_restores() {
    check(Story {
        has_news: true,
        is_restored_twice: true,
        back: &[1, 2],
        ..Story::default()
    });
}

#[test]
fn circles_are_as_they_were_although_their_manager_restates_them() {
    check(Story {
        are_circles_restated: true,
        back: &[1],
        ..Story::default()
    });
}

#[test]
fn circles_are_as_they_were_whatever_crashes_during_the_restart() {
    check_each(with_accidents);
}

#[test]
fn a_dismissal_is_made_again_if_another_members_write_has_taken_its_place() {
    check_seeds([2188], with_accidents);
}

#[test]
fn a_correction_that_a_second_restore_has_interrupted_is_finished_and_not_undone() {
    check_seeds([1092, 2063, 4218, 5131, 7694], with_accidents);
}

#[test]
fn the_conflicts_of_a_row_that_was_written_between_two_restores_are_as_they_were() {
    check_seeds([7773, 9194], with_accidents);
}

#[test]
fn a_lost_move_applies_although_a_new_write_has_reached_a_child_of_another_row() {
    check_seeds([30189], with_accidents);
}

#[test]
fn a_member_who_had_read_only_an_uncorrected_log_does_not_undo_a_correction() {
    check_seeds([20866, 30137, 30363], with_accidents);
}

// Known issue restart-7.
#[test]
#[should_panic(expected = "differ:")]
fn a_member_whose_rows_are_from_an_uncorrected_log_sets_aside_no_row_that_is_right() {
    // It shows in about every second run, since ids are random.
    (0..40).for_each(|_| check_seeds([20514], with_accidents));
}

fn with_accidents(seed: u64) -> Story {
    let mut dice = Rng::with_seed(seed).fork();
    let read_on: [&[usize]; 6] = [&[0], &[1], &[2], &[0, 1], &[0, 2], &[1, 2]];
    let back: [&[usize]; 2] = [&[1, 2], &[2, 1]];
    let read_on = read_on.get(dice.usize(..7)).copied();
    Story {
        read_on,
        is_restated: dice.u8(..4) == 0,
        are_circles_restated: false,
        has_news: dice.u8(..3) == 0 && read_on.is_none_or(|it| it.contains(&0)),
        is_restored_twice: dice.u8(..3) == 0,
        has_later_backup: dice.bool(),
        has_migration: dice.u8(..3) == 0,
        has_accidents: true,
        back: back[dice.usize(..2)],
        has_checkpoints: dice.bool(),
    }
}
