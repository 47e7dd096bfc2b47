//! A story in which old rows are retired and restored, while others are edited late, deleted, undone and moved. Meanwhile members
//! are removed, the schema changes, disks fill up, processes crash, and the relay trims its log or goes back to a backup.
//!
//! `whereabouts` judges the end.

mod whereabouts;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use circlestore::{
    ArchiveJob, Audience, CircleId, Device, Entropy, Invitation, JobStep, NewStore, Retiring,
    Value, WriteId,
};
use fastrand::Rng;

use crate::{
    diary::Diary,
    stage::{Stage, circles_of},
    violation::{Checked, violation},
    world::entropy::DAWN_UNIX_MS,
};

/// She manages both circles, and is never removed.
const ADMIN: usize = 0;
const PLAYERS: usize = 4;
/// No two rows have the same id, in any table.
const SCHEMA: &str = "
CREATE TABLE shift (id INTEGER PRIMARY KEY, tag TEXT, at) /* keep: 40 days by at */;
CREATE TABLE item (id INTEGER PRIMARY KEY, tag TEXT, at, shift INTEGER REFERENCES shift ON DELETE CASCADE);
CREATE TABLE bill (id INTEGER PRIMARY KEY, tag TEXT, at, shift INTEGER REFERENCES shift ON DELETE SET NULL);
CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, tag TEXT, at,
  shift INTEGER REFERENCES shift ON DELETE CASCADE, PRIMARY KEY (circle, id)) /* keep: 30 days by at */;
CREATE TABLE memo (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, tag TEXT, at,
  shift INTEGER REFERENCES shift ON DELETE SET NULL, PRIMARY KEY (circle, id)) /* keep: 50 days by at */;";
const TABLES: [&str; 5] = ["shift", "item", "bill", "note", "memo"];
const LONGEST_PAUSE: usize = 6;

/// A write, and the player who has made it.
type Made = (usize, WriteId);

struct Row {
    table: &'static str,
    insert: Made,
    parent: Option<usize>,
    /// Whether its time is far enough in the past for any `keep`. If not, it is in the future or is no time.
    is_old: bool,
    /// A row is edited once at most, so nothing overwrites that.
    edit: Option<Made>,
    is_moved: bool,
}

struct Story {
    stage: Stage,
    circles: Vec<CircleId>,
    /// By their ids.
    rows: Vec<Row>,
    /// The rows that somebody has asked to delete.
    deletes: BTreeMap<usize, Made>,
    /// The rounds that are under way, each with how often its player had crashed.
    rounds: BTreeMap<usize, (Retiring, u32)>,
    /// Those who have ever been in each circle.
    insiders: BTreeSet<(usize, CircleId)>,
    columns: usize,
    has_lost_the_relay: bool,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of archives begins".into());
    let mut rng = Rng::with_seed(seed.rotate_left(17)).fork();
    let mut story = Story::begin(Stage::new(rng.fork(), diary.clone()).with_consumers_of(seed))?;
    story.stage.accident_odds = [0, 100, 25][rng.usize(..3)];
    (0..rng.usize(30..90)).try_for_each(|_| story.step())?;
    match rng.u8(..3) {
        0 => story.lose_the_relay()?,
        1 => story.let_the_retention_pass()?,
        _ => {}
    }
    (0..rng.usize(..40)).try_for_each(|_| story.step())?;
    story.rounds.clear();
    story.come_together()?;
    story.check(false)?;
    for _ in 0..4 {
        let mut round = story
            .stage
            .device(ADMIN)
            .start_retiring(false, Default::default())?;
        story.finish(&mut round)??;
        story.stage.settle()?;
        // An offer whose file never comes is withdrawn after a day.
        let open = "SELECT 1 FROM circlestore_archives WHERE state = 'offered'";
        if !story.stage.device(ADMIN).query(open, &[])?.rows.is_empty() {
            story.stage.skip(Duration::from_secs(25 * 3_600));
            story.come_together()?;
        }
    }
    // A newcomer loads or replays all that has happened.
    let user = story.stage.device(PLAYERS - 1).user()?;
    story
        .stage
        .device(ADMIN)
        .add_members(story.circles[0], &[user], false)?;
    story.insiders.insert((PLAYERS - 1, story.circles[0]));
    story.stage.settle()?;
    // A clock that is behind only delays retiring.
    story.check(story.stage.players[ADMIN].dice.unix_ms() + 5 * 86_400_000 > DAWN_UNIX_MS)
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        if stage.rng.bool() {
            stage.trim_soon();
        }
        let store = NewStore {
            relays: Vec::new(),
            schema: SCHEMA.into(),
            user: "Ada".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        let (admin, mut users) = (stage.device(ADMIN), Vec::new());
        for player in 1..PLAYERS {
            let invite = admin.invite(&format!("r{player}"), false, Invitation::WEEK)?;
            stage.settle()?;
            stage.add(|storage, entropy| Device::join_in(storage, entropy, &invite.code))?;
            stage.settle()?;
            users.push(stage.device(player).user()?);
        }
        let (mut circles, mut insiders) = (Vec::new(), BTreeSet::new());
        for (place, members) in users.windows(2).enumerate() {
            let circle = admin.create_circle(&format!("team {place}"))?;
            admin.add_members(circle, members, stage.rng.bool())?;
            insiders.extend([ADMIN, place + 1, place + 2].map(|it| (it, circle)));
            circles.push(circle);
        }
        // With two keepers, the store's archives need a second user too.
        if stage.rng.u8(..3) == 0 {
            users[..2]
                .iter()
                .try_for_each(|it| admin.trust_keeper(*it, true).map(drop))?;
        }
        stage.settle()?;
        let (rows, deletes, rounds, columns) = Default::default();
        Ok(Self {
            stage,
            circles,
            rows,
            deletes,
            rounds,
            insiders,
            columns,
            has_lost_the_relay: false,
        })
    }

    fn step(&mut self) -> Checked {
        let player = self.stage.rng.usize(..PLAYERS);
        match self.stage.rng.u8(..40) {
            0..16 => self.insert(player)?,
            16..23 => self.use_a_row(player)?,
            23..28 => {
                let player = if self.stage.rng.bool() { ADMIN } else { player };
                let round = self
                    .stage
                    .device(player)
                    .start_retiring(false, Default::default())?;
                self.rounds
                    .insert(player, (round, self.stage.players[player].crashes));
            }
            28 | 29 => self.restore()?,
            30 if let Some(&(_, write)) = self.stage.rng.choice(self.deletes.values()) => {
                drop(self.stage.device(player).undo_delete(write, None))
            }
            action @ (31 | 32) if player != ADMIN => self.change_members(player, action == 31)?,
            33 => {
                self.columns += 1;
                let (table, number) = (TABLES[self.stage.rng.usize(..TABLES.len())], self.columns);
                let mut ddl = format!("ALTER TABLE {table} ADD COLUMN c{number};");
                if self.stage.rng.bool() && !matches!(table, "note" | "memo") {
                    ddl += &format!("UPDATE {table} SET c{number} = id;");
                }
                self.stage.device(ADMIN).migrate(&ddl)?;
            }
            34 => self.stage.restart_relay(),
            35 => self.stage.fill_disk(player),
            _ => (self.stage).set_online(player, !self.stage.players[player].is_online),
        }
        for _ in 0..self.stage.rng.usize(..=LONGEST_PAUSE) {
            self.advance_rounds()?;
            self.stage.let_pass(1)?;
        }
        Ok(())
    }

    fn advance_rounds(&mut self) -> Checked {
        for (player, (mut round, crashes)) in std::mem::take(&mut self.rounds) {
            if self.stage.players[player].crashes != crashes {
                continue;
            }
            let mut step = Ok(JobStep::Worked);
            for _ in 0..self.stage.rng.u8(..6) {
                if matches!(step, Ok(JobStep::Worked)) {
                    step = round.step();
                }
            }
            match step {
                Ok(JobStep::Worked | JobStep::Waits) => {
                    drop(self.rounds.insert(player, (round, crashes)))
                }
                Ok(JobStep::Done(_)) => {}
                Err(error) if matches!(error.name(), "StoreReloading" | "RelayUnreachable") => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// The rows that a player has in a table, each with its audience.
    fn live(&self, player: usize, table: &str) -> Vec<(usize, Audience)> {
        let audience = if matches!(table, "note" | "memo") {
            "circle"
        } else {
            "'store'"
        };
        let found = (self.stage.device(player))
            .query(&format!("SELECT id || '', {audience} FROM {table}"), &[]);
        let read = |row: &Vec<Value>| {
            Some((
                row[0].as_text()?.parse().ok()?,
                row[1].as_text()?.parse().ok()?,
            ))
        };
        found
            .iter()
            .flat_map(|it| &it.rows)
            .filter_map(read)
            .collect()
    }

    fn insert(&mut self, player: usize) -> Checked {
        let (device, shifts, id) = (
            self.stage.device(player),
            self.live(player, "shift"),
            self.rows.len(),
        );
        let rng = &mut self.stage.rng;
        let parent = rng
            .choice(shifts)
            .map(|it| it.0)
            .filter(|_| rng.u8(..5) > 1);
        let table = parent.map_or("shift", |_| TABLES[rng.usize(1..TABLES.len())]);
        let (is_old, long_ago) = (
            rng.u8(..5) > 0,
            DAWN_UNIX_MS / 1000 - rng.u64(60..90) * 86_400,
        );
        let at = match (is_old, rng.usize(..4)) {
            (true, 0 | 1) => long_ago.to_string(),
            (true, _) => format!("datetime({long_ago}, 'unixepoch')"),
            (false, kind) => ["'2999-01-01'", "NULL", "'now'", "x'00'"][kind].into(),
        };
        let (mut columns, mut values) = ("id, at".to_owned(), format!("{id}, {at}"));
        if let Some(parent) = parent {
            (columns, values) = (columns + ", shift", format!("{values}, {parent}"));
        }
        if matches!(table, "note" | "memo") {
            let Some(circle) = rng.choice(circles_of(&device)?) else {
                return Ok(());
            };
            (columns, values) = (columns + ", circle", format!("{values}, '{circle}'"));
        }
        let write = device
            .execute(
                &format!("INSERT INTO {table} ({columns}) VALUES ({values})"),
                &[],
            )?
            .write;
        self.rows.extend(write.map(|write| Row {
            table,
            insert: (player, write),
            parent,
            is_old,
            edit: None,
            is_moved: false,
        }));
        Ok(())
    }

    fn use_a_row(&mut self, player: usize) -> Checked {
        let table = TABLES[self.stage.rng.usize(..TABLES.len() + 2) % TABLES.len()];
        let (device, live) = (self.stage.device(player), self.live(player, table));
        let Some((id, audience)) = self.stage.rng.choice(live) else {
            return Ok(());
        };
        let made = |sql: String| {
            Ok::<_, circlestore::Error>(device.execute(&sql, &[])?.write.map(|it| (player, it)))
        };
        match self.stage.rng.u8(..6) {
            0 => self
                .deletes
                .extend(made(format!("DELETE FROM {table} WHERE id = {id}"))?.map(|it| (id, it))),
            1 | 2 if audience != Audience::Store => {
                if let Some(to) = circles_of(&device)?
                    .into_iter()
                    .find(|it| audience != (*it).into())
                {
                    device.move_row(table, &[Value::Integer(id as i64)], audience, to.into())?;
                    self.rows[id].is_moved = true;
                }
            }
            _ if self.rows[id].edit.is_none() => {
                self.rows[id].edit = made(format!(
                    "UPDATE {table} SET tag = 'edit {id}.' WHERE id = {id}"
                ))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn restore(&mut self) -> Checked {
        let admin = self.stage.device(ADMIN);
        let ids = admin
            .query(
                "SELECT id FROM circlestore_archives WHERE state = 'retired' ORDER BY id",
                &[],
            )?
            .rows
            .concat();
        let id = self
            .stage
            .rng
            .choice(ids)
            .and_then(|it| it.as_text()?.parse().ok());
        let Some(Ok(mut restore)) = id.map(|it| admin.start_archive_restore(it)) else {
            return Ok(());
        };
        self.stage.set_online(ADMIN, true);
        match self.finish(&mut restore)? {
            Ok(_) => self.stage.diary.count("archives: one is restored"),
            Err(error)
                if matches!(
                    error.name(),
                    "ParentMissing" | "AlreadyResolved" | "DuplicateKey" | "FileNotUploaded"
                ) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Runs a job to its end, with no accident meanwhile.
    fn finish<J: ArchiveJob>(&mut self, job: &mut J) -> Checked<circlestore::Result<J::Outcome>> {
        let odds = std::mem::take(&mut self.stage.accident_odds);
        for _ in 0..4_000 {
            let outcome = match job.step() {
                Ok(JobStep::Worked) => continue,
                Ok(JobStep::Waits) => {
                    self.stage.let_pass(1)?;
                    continue;
                }
                Ok(JobStep::Done(outcome)) => Ok(outcome),
                Err(error) => Err(error),
            };
            self.stage.accident_odds = odds;
            return Ok(outcome);
        }
        Err(violation!(Liveness, "a job on archives does not end"))
    }

    fn change_members(&mut self, player: usize, adds: bool) -> Checked {
        let (admin, user) = (self.stage.device(ADMIN), self.stage.device(player).user()?);
        let circle = self.circles[self.stage.rng.usize(..self.circles.len())];
        if adds {
            admin.add_members(circle, &[user], false)?;
            self.insiders.insert((player, circle));
        } else {
            drop(admin.remove_members(circle, &[user]));
        }
        Ok(())
    }

    fn come_together(&mut self) -> Checked {
        self.stage.accident_odds = 0;
        (0..PLAYERS).for_each(|it| self.stage.set_online(it, true));
        (0..2).try_for_each(|_| self.stage.settle())
    }

    /// Deleted rows are then forgotten, and retired ones must not be.
    fn let_the_retention_pass(&mut self) -> Checked {
        self.stage.skip(Duration::from_secs(8 * 86_400));
        self.stage.let_pass(60)
    }

    fn lose_the_relay(&mut self) -> Checked {
        let backup = self.stage.backup();
        (0..10).try_for_each(|_| self.step())?;
        self.rounds.clear();
        self.stage.restore(&backup)?;
        self.has_lost_the_relay = true;
        let odds = std::mem::take(&mut self.stage.accident_odds);
        (0..PLAYERS).for_each(|it| self.stage.set_online(it, true));
        self.stage.let_pass(100)?;
        self.stage.device(ADMIN).restart(Audience::Store, None)?;
        self.stage.let_pass(200)?;
        self.stage.device(ADMIN).end_restart()?;
        self.stage.settle()?;
        self.stage.accident_odds = odds;
        self.stage
            .diary
            .count("archives: the relay goes back to a backup");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `RETIRING_SEEDS=FIRST..END` plays this story alone on other seeds, and prints the trace of a single one.
    #[test]
    fn each_row_is_live_a_conflict_or_in_one_archive_whatever_the_seed() {
        let range = std::env::var("RETIRING_SEEDS").unwrap_or("0..8".into());
        let ends = Vec::from_iter(range.split("..").map(|it| it.parse::<u64>().unwrap()));
        crate::side_by_side::each_seed_holds(ends[0]..ends[1], play);
    }
}
