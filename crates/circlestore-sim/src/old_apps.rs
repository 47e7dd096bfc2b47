//! A story in which a nurse's app stays in the first schema while the store's unit of length changes, again and again.
//!
//! She must always read her own trips as she wrote them, and the office must get each exactly once, in its own unit.
//! Meanwhile her process is killed, her disk fills, she leaves her circle, and the relay trims or loses its log.

use std::{collections::BTreeMap, time::Duration};

use circlestore::{
    Allow, Audience, CircleId, DatabaseFiles, Device, Invitation, ItemState, NewStore, Value,
};
use fastrand::Rng;

use crate::{
    diary::Diary,
    stage::Stage,
    violation::{Checked, ensure},
    world::disk::DiskFailure,
};

const ADMIN: usize = 0;
const COLLEAGUE: usize = 1;
const NURSE: usize = 2;
const STEPS: usize = 40;
const SECRET: &str = "swordfish";
const SCHEMA: &str = "PRAGMA user_version = 1;
    CREATE TABLE trip (id INTEGER PRIMARY KEY, length INTEGER NOT NULL, code TEXT);
    CREATE TABLE tally (id TEXT PRIMARY KEY, count INTEGER NOT NULL /* merge: sum */);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL DEFAULT (uuid7()), body TEXT,
        PRIMARY KEY (circle, id));
    INSERT INTO tally VALUES ('writes', 0);
    INSERT INTO trip VALUES (-1, 0, 'dropped-code');";

type Trips = BTreeMap<i64, i64>;

struct Story {
    stage: Stage,
    circle: CircleId,
    is_member: bool,
    version: u32,
    /// How many of the store's units make one of the nurse's.
    factor: i64,
    /// The nurse's trips, in her unit.
    trips: Trips,
    writes: i64,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of an old app begins".into());
    let mut stage = Stage::new(Rng::with_seed(!seed).fork(), diary.clone());
    stage.key = stage.rng.bool().then_some([7; 32]);
    let trims = stage.rng.u8(..3) == 0;
    let mut story = Story::begin(stage)?;
    if trims {
        story.stage.trim_soon();
    }
    story.stage.accident_odds = 60;
    for step in 0..STEPS {
        match step {
            5 => story.migrate()?,
            20 if !trims && story.stage.rng.bool() => story.lose_the_log()?,
            _ => story.step()?,
        }
        story.check_her_view()?;
    }
    story.end()
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        let store = NewStore {
            relays: Vec::new(),
            schema: SCHEMA.into(),
            user: "Admin".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        stage.settle()?;
        let admin = stage.device(ADMIN);
        let circle = admin.create_circle("Team")?;
        for _ in [COLLEAGUE, NURSE] {
            let code = admin.invite("Nurse", false, Invitation::WEEK)?.code;
            stage.settle()?;
            let player = stage.add(|storage, entropy| Device::join_in(storage, entropy, &code))?;
            stage.settle()?;
            admin.add_members(circle, &[stage.device(player).user()?], false)?;
        }
        let note = "INSERT INTO note (circle, body) VALUES (?, ?)";
        admin.execute(note, &[circle.to_string().into(), SECRET.into()])?;
        stage.settle()?;
        stage.set_app_schema(NURSE, 1)?;
        (stage.device(NURSE)).declare_local("CREATE TABLE local__journal (entry)")?;
        Ok(Self {
            stage,
            circle,
            is_member: true,
            version: 1,
            factor: 1,
            trips: Trips::new(),
            writes: 0,
        })
    }

    fn step(&mut self) -> Checked {
        match self.stage.rng.u8(..16) {
            0..6 => self.write(None)?,
            6..8 => {
                let failure = [DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full];
                let fuse = (failure[self.stage.rng.usize(..3)], self.stage.rng.u32(..40));
                self.write(Some(fuse))?
            }
            8..10 => {
                let is_online = self.stage.rng.bool();
                self.stage.set_online(NURSE, is_online)
            }
            10..12 => {
                let insert = "INSERT INTO trip (id, length) SELECT min(id) - 1, 0 FROM trip";
                for _ in 0..6 {
                    self.stage.device(COLLEAGUE).execute(insert, &[])?;
                    self.stage.let_pass(3)?;
                }
            }
            12 if self.version < 4 => self.migrate()?,
            13 if self.is_member && self.version > 1 => self.leave()?,
            14 => self.stage.skip(Duration::from_secs(60)),
            _ => drop(self.stage.crash(NURSE, None)?),
        }
        let steps = self.stage.rng.usize(..12);
        self.stage.let_pass(steps)
    }

    fn write(&mut self, fuse: Option<(DiskFailure, u32)>) -> Checked {
        let (rng, mut after) = (&mut self.stage.rng, self.trips.clone());
        let (length, old) = (rng.i64(1..100), rng.choice(self.trips.keys().copied()));
        let change = match old.filter(|_| rng.bool()) {
            Some(id) if rng.u8(..4) == 0 => {
                after.remove(&id);
                format!("DELETE FROM trip WHERE id = {id}")
            }
            Some(id) => {
                after.insert(id, length);
                format!("UPDATE trip SET length = {length} WHERE id = {id}")
            }
            None => {
                after.insert(self.writes + 1, length);
                format!(
                    "INSERT INTO trip VALUES ({}, {length}, NULL)",
                    self.writes + 1
                )
            }
        };
        let sql = format!(
            "{change}; UPDATE tally SET count = count + 1; INSERT INTO local__journal VALUES (1)"
        );
        self.stage.diary.note(|| format!("r{NURSE} writes: {sql}"));
        self.stage.disk(NURSE).set_fuse(fuse);
        let outcome = self.stage.device(NURSE).execute(&sql, &[]);
        let failure = self.stage.disk(NURSE).take_failure();
        self.stage.disk(NURSE).set_fuse(None);
        if let Some(failure) = failure.filter(|it| it.ends_the_process()) {
            let mut image = self.stage.disk(NURSE).halt();
            if failure == DiskFailure::PowerLoss {
                image.lose_power(&mut self.stage.rng);
            }
            self.stage.crash(NURSE, Some(image))?;
        }
        let has_committed = match outcome {
            Ok(_) => true,
            Err(error) if failure.is_none() => return Err(error.into()),
            Err(error) if error.name() == "DiskFull" => false,
            Err(_) => self.number(NURSE, "SELECT count FROM tally")? > self.writes,
        };
        if has_committed {
            (self.trips, self.writes) = (after, self.writes + 1);
        }
        if failure.is_some() && self.version > 1 {
            self.stage.diary.count("old app: a commit meets a failure");
        }
        Ok(())
    }

    fn migrate(&mut self) -> Checked {
        (self.version, self.factor) = (self.version + 1, self.factor * 10);
        let mut ddl = format!(
            "PRAGMA user_version = {}; UPDATE trip SET length = length * 10;",
            self.version
        );
        if self.version == 2 {
            ddl += "ALTER TABLE trip DROP COLUMN code";
        }
        self.stage
            .diary
            .note(|| format!("r{ADMIN} migrates: {ddl}"));
        let id = (self.stage.device(ADMIN)).migrate_with(&ddl, Allow::DESTROY)?;
        self.stage.settle()?;
        let state = self.stage.device(ADMIN).outbox_item(id)?.map(|it| it.state);
        ensure!(
            state == Some(ItemState::Applied),
            Outcome,
            "{ddl} is {state:?}"
        );
        Ok(())
    }

    fn leave(&mut self) -> Checked {
        let user = self.stage.device(NURSE).user()?;
        (self.stage.device(ADMIN)).remove_members(self.circle, &[user])?;
        self.is_member = false;
        self.stage.set_online(NURSE, true);
        self.stage.settle()?;
        let is_gone = !self
            .stage
            .disk(NURSE)
            .image()
            .contents()
            .contains(SECRET.as_bytes());
        ensure!(is_gone, Secrecy, "a purge has not reached the old copy");
        self.stage
            .diary
            .count("old app: a purge reaches both copies");
        Ok(())
    }

    /// The relay loses some of her writes, and she gives them back.
    fn lose_the_log(&mut self) -> Checked {
        self.stage.set_online(NURSE, true);
        self.stage.settle()?;
        let (backup, odds) = (
            self.stage.backup(),
            std::mem::take(&mut self.stage.accident_odds),
        );
        (0..3).try_for_each(|_| self.write(None))?;
        self.stage.settle()?;
        self.stage.restore(&backup)?;
        self.write(None)?;
        self.stage.let_pass(100)?;
        self.stage.device(ADMIN).restart(Audience::Store, None)?;
        self.stage.let_pass(200)?;
        self.stage.device(ADMIN).end_restart()?;
        self.stage.settle()?;
        self.stage.accident_odds = odds;
        self.stage
            .diary
            .count("old app: the relay goes back to a backup");
        Ok(())
    }

    fn check_her_view(&mut self) -> Checked {
        let (trips, counts) = (self.trips_on(NURSE)?, self.counts_on(NURSE)?);
        ensure!(
            trips == self.trips && counts == [self.writes; 2],
            Agreement,
            "the old app has written {:?} in {} writes, and reads {trips:?} and {counts:?}",
            self.trips,
            self.writes
        );
        let notes = self.number(NURSE, "SELECT count(*) FROM note")?;
        ensure!(
            notes == i64::from(self.is_member),
            Agreement,
            "the old app has {notes} notes"
        );
        Ok(())
    }

    fn end(mut self) -> Checked {
        self.stage.set_online(NURSE, true);
        self.stage.settle()?;
        let outdated = self.stage.device(NURSE).require_current_app().err();
        let name = outdated.map(|it| it.name());
        ensure!(
            name == Some("UpdateNeeded"),
            Outcome,
            "the old app is told {name:?}"
        );
        self.stage.set_app_schema(NURSE, self.version)?;
        self.stage.settle()?;
        let converted = Trips::from_iter(self.trips.iter().map(|(id, it)| (*id, it * self.factor)));
        for player in [ADMIN, COLLEAGUE, NURSE] {
            let (trips, count) = (
                self.trips_on(player)?,
                self.number(player, "SELECT count FROM tally")?,
            );
            ensure!(
                trips == converted && count == self.writes,
                Agreement,
                "r{player} has {trips:?} and counts {count}, and not {converted:?} and {}",
                self.writes
            );
        }
        let counts = self.counts_on(NURSE)?;
        ensure!(
            counts == [self.writes; 2],
            Saved,
            "the updated app counts {counts:?}"
        );
        let disk = self.stage.disk(NURSE);
        let is_gone =
            disk.numbers()?.len() == 1 && !disk.image().contents().contains(b"dropped-code");
        ensure!(is_gone, Secrecy, "the old copy outlasts the app's update");
        self.stage.diary.count("old app: it is updated");
        Ok(())
    }

    fn trips_on(&self, player: usize) -> Checked<Trips> {
        let select = "SELECT id, length FROM trip WHERE id > 0";
        let rows = self.stage.device(player).query(select, &[])?.rows;
        Ok(rows
            .iter()
            .map(|it| (integer(&it[0]), integer(&it[1])))
            .collect())
    }

    /// Of her writes, in a synced table and in a local one.
    fn counts_on(&self, player: usize) -> Checked<[i64; 2]> {
        Ok([
            self.number(player, "SELECT count FROM tally")?,
            self.number(player, "SELECT count(*) FROM local__journal")?,
        ])
    }

    fn number(&self, player: usize, select: &str) -> Checked<i64> {
        Ok(integer(
            &self.stage.device(player).query(select, &[])?.rows[0][0],
        ))
    }
}

fn integer(value: &Value) -> i64 {
    match value {
        Value::Integer(it) => *it,
        other => panic!("{other:?} is no integer"),
    }
}

#[test]
fn an_old_app_keeps_its_unit_and_loses_no_write() {
    let seeds = std::env::var("OLD_APP_SEEDS").map_or(0..12, |it| 0..it.parse().unwrap());
    crate::side_by_side::side_by_side(seeds, |seed| {
        let diary = Diary::new(true);
        if let Err(violation) = play(seed, &diary) {
            panic!("{}\nseed {seed}: {violation}", diary.trace().join("\n"));
        }
    });
}
