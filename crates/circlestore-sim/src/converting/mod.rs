//! A story in which generated migrations meet an offline writer and a rival, and lost writes are retried.
//!
//! It has short rounds, each on new tables. What the devices end with is compared with what plain SQLite makes of the
//! same statements, one after another.

mod late_writes;
mod once;
mod queues;
mod retries;
mod statements;

use circlestore::{
    Allow, CircleId, Device, Invitation, ItemState, NewStore, OutboxItem, Value, WriteId,
};
use fastrand::Rng;
use rusqlite::{Connection, types::ValueRef};

use crate::{
    diary::Diary,
    stage::Stage,
    violation::{Checked, ensure, violation},
};

const ADMIN: usize = 0;
const RIVAL: usize = 1;
const WRITER: usize = 2;
const ROUNDS: usize = 8;
const RATES: &str = "CREATE TABLE rate (factor INTEGER PRIMARY KEY); INSERT INTO rate VALUES (3);";

struct Story {
    stage: Stage,
    circle: CircleId,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of late writes begins".into());
    let stage = Stage::new(Rng::with_seed(!seed).fork(), diary.clone());
    let mut story = Story::begin(stage.with_consumers_of(seed))?;
    for round in 0..ROUNDS {
        match story.stage.rng.u8(..4) {
            0 => retries::play(&mut story, round)?,
            _ => late_writes::play(&mut story, round)?,
        }
    }
    queues::play(&mut story)
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        let store = NewStore {
            relays: Vec::new(),
            schema: RATES.into(),
            user: "Admin".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        stage.settle()?;
        let circle = stage.device(ADMIN).create_circle("Team")?;
        for _ in [RIVAL, WRITER] {
            let invitation = stage
                .device(ADMIN)
                .invite("Nurse", false, Invitation::WEEK)?;
            stage.settle()?;
            let player = stage
                .add(|storage, entropy| Device::join_in(storage, entropy, &invitation.code))?;
            stage.settle()?;
            let user = stage.device(player).user()?;
            stage.device(ADMIN).add_members(circle, &[user], false)?;
        }
        stage.settle()?;
        Ok(Self { stage, circle })
    }

    fn migrate(&mut self, sql: &str) -> Checked {
        self.stage
            .diary
            .note(|| format!("r{ADMIN} migrates: {sql}"));
        let id = self.stage.device(ADMIN).migrate_with(sql, Allow::DESTROY)?;
        self.require_applied(ADMIN, id)
    }

    fn write(&mut self, player: usize, sql: &str) -> Checked<WriteId> {
        self.stage.diary.note(|| format!("r{player} writes: {sql}"));
        let write = self.stage.device(player).execute(sql, &[])?.write;
        write.ok_or_else(|| violation!(Agreement, "{sql} changes nothing on r{player}"))
    }

    /// For a device that is current.
    fn write_and_settle(&mut self, player: usize, sql: &str) -> Checked {
        let id = self.write(player, sql)?;
        self.require_applied(player, id)
    }

    fn require_applied(&mut self, player: usize, id: WriteId) -> Checked {
        self.stage.settle()?;
        let OutboxItem { state, error, .. } = self.outcome(player, id)?;
        ensure!(
            state == ItemState::Applied,
            Outcome,
            "{id} of r{player}, who is current, is {state:?} {error:?}"
        );
        Ok(())
    }

    fn outcome(&self, player: usize, id: WriteId) -> Checked<OutboxItem> {
        let item = self.stage.device(player).outbox_item(id)?;
        item.ok_or_else(|| violation!(Outcome, "r{player} has forgotten {id}"))
    }

    /// The writer comes back, over a link that may fail.
    fn reconnect_the_writer(&mut self) -> Checked {
        self.stage.set_online(WRITER, true);
        self.stage.accident_odds = 12;
        self.stage.let_pass(30)?;
        self.stage.accident_odds = 0;
        self.stage.settle()
    }

    /// The rows that a query finds on every device, each as text.
    fn agreed(&self, sql: &str) -> Checked<Vec<String>> {
        let rows_on = |player| -> Checked<Vec<String>> {
            let rows = self.stage.device(player).query(sql, &[])?.rows;
            Ok(rows.iter().map(|row| format!("{row:?}")).collect())
        };
        let rows = rows_on(ADMIN)?;
        for player in [RIVAL, WRITER] {
            let own = rows_on(player)?;
            ensure!(
                own == rows,
                Agreement,
                "{sql} finds {own:?} on r{player}, and {rows:?} on r{ADMIN}"
            );
        }
        Ok(rows)
    }

    fn conflicts_of(&self, id: WriteId) -> Checked<Vec<String>> {
        self.agreed(&format!(
            "SELECT error FROM circlestore_conflicts WHERE write = '{id}' ORDER BY audience, ordinal"
        ))
    }

    /// What plain SQLite starts from.
    fn plain(&self) -> Checked<Connection> {
        let plain = Connection::open_in_memory()?;
        plain.execute_batch(&format!(
            "{RATES} CREATE TABLE circlestore_circles (id PRIMARY KEY); INSERT INTO circlestore_circles VALUES ('{}')",
            self.circle
        ))?;
        Ok(plain)
    }
}

/// As [`Story::agreed`] has them.
fn plain_rows(plain: &Connection, sql: &str) -> rusqlite::Result<Vec<String>> {
    let mut select = plain.prepare(sql)?;
    let width = select.column_count();
    let rows = select.query_map([], |row| {
        let value = |index| {
            Ok(match row.get_ref(index)? {
                ValueRef::Integer(integer) => Value::Integer(integer),
                ValueRef::Null => Value::Null,
                other => other.as_str()?.into(),
            })
        };
        let values: rusqlite::Result<Vec<Value>> = (0..width).map(value).collect();
        Ok(format!("{:?}", values?))
    })?;
    rows.collect()
}
