//! A story in which two admins change keys, referenced columns, types and merge rules, often at once,
//! while others write offline.
//!
//! The main story's oracle follows each migration statement by statement, which limits what those may do. This
//! one's knows only what the rows mean. The first two devices are the admins', and the third manages every circle.
//! Every run ends with newcomers, one of whom replays each circle from its start.

mod judge;
mod model;
mod shape;

use std::collections::BTreeMap;

use circlestore::{
    Allow, Audience, AudienceState, CircleId, Device, Invitation, ItemState, NewStore, Value,
    WriteId,
};
use fastrand::Rng;

use self::{
    judge::{Content, Item, Judge},
    model::{Action, Change, Key},
    shape::{Shape, Table},
};
use crate::{
    diary::Diary,
    mix::pick,
    stage::{Stage, circles_of},
    violation::{Checked, ensure, violation},
};

const ADMINS: [usize; 2] = [0, 1];
const MANAGER: usize = 2;
/// Keys are few, so that writers meet, and deleted ones are used again.
const KEYS: i64 = 5;
/// What a restore or an undo may fail with.
const REFUSALS: [&str; 5] = [
    "CannotRestore",
    "NothingToUndo",
    "DuplicateKey",
    "ParentMissing",
    "UniqueTaken",
];

struct Story {
    stage: Stage,
    /// Each at the place that its number says.
    shapes: Vec<Shape>,
    circles: Vec<CircleId>,
    items: Vec<Item>,
    changes: i64,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of migrations begins".into());
    let stage = Stage::new(Rng::with_seed(!seed).fork(), diary.clone());
    let mut story = Story::begin(stage.with_consumers_of(seed))?;
    story.stage.accident_odds = 80;
    for _ in 0..story.stage.rng.usize(20..60) {
        story.act()?;
    }
    story.end()
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        let shape = Shape::draw(&mut stage.rng);
        stage.diary.note(|| shape.schema());
        let store = NewStore {
            relays: Vec::new(),
            schema: shape.schema(),
            user: "Admin".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        stage.device(ADMINS[0]).limit_circle_creators(false)?;
        stage.device(ADMINS[0]).found_without_consent()?;
        stage.settle()?;
        let (circles, items, changes) = Default::default();
        let mut story = Self {
            stage,
            shapes: vec![shape],
            circles,
            items,
            changes,
        };
        for is_admin in [true, false, false] {
            let replays = story.stage.rng.bool();
            story.hire(is_admin, replays)?;
        }
        for _ in 0..2 {
            story
                .circles
                .push(story.stage.device(MANAGER).create_circle("Team")?);
        }
        story.add_to_circles(MANAGER + 1, 1)?;
        story.stage.settle()?;
        (0..8).try_for_each(|_| story.write(MANAGER))?;
        story.stage.settle()?;
        Ok(story)
    }

    fn act(&mut self) -> Checked {
        let player = self.stage.rng.usize(..self.stage.players.len());
        match self.stage.rng.u8(..40) {
            0..4 => self.migrate(ADMINS[player % 2])?,
            4..6 => ADMINS.into_iter().try_for_each(|it| self.migrate(it))?,
            6..12 => self
                .stage
                .set_online(player, !self.stage.players[player].is_online),
            12 if player != MANAGER => self.add_to_circles(player, 2)?,
            _ => self.write(player)?,
        }
        let steps = self.stage.rng.usize(..8);
        self.stage.let_pass(steps)
    }

    fn hire(&mut self, is_admin: bool, replays: bool) -> Checked<usize> {
        let code = self
            .stage
            .device(ADMINS[0])
            .invite("Nurse", is_admin, Invitation::WEEK)?
            .code;
        self.stage.settle()?;
        let player = self
            .stage
            .add(|storage, entropy| Device::join_in(storage, entropy, &code))?;
        if replays {
            self.stage.prefer_replay(player);
        }
        self.stage.settle()?;
        Ok(player)
    }

    /// Adds someone to the first `count` circles, unless she is in them.
    fn add_to_circles(&mut self, player: usize, count: usize) -> Checked {
        let user = self.stage.device(player).user()?;
        for &circle in &self.circles[..count] {
            self.stage
                .device(MANAGER)
                .add_members(circle, &[user], false)?;
        }
        Ok(())
    }

    /// The shape that a device shows, unless it shows no rows just now.
    fn shape_on(&self, device: &Device) -> Checked<Option<Shape>> {
        let store = device.status()?.audiences.remove(&Audience::Store);
        if store.is_some_and(|it| it.state == AudienceState::Reloading) {
            return Ok(None);
        }
        match device.query("SELECT number FROM shape", &[])?.rows.concat()[..] {
            [Value::Integer(number)] => Ok(Some(self.shapes[number as usize])),
            ref other => Err(violation!(Agreement, "a device has the shape {other:?}")),
        }
    }

    /// Queues a migration behind those that the admin has queued already.
    fn migrate(&mut self, admin: usize) -> Checked {
        let device = self.stage.device(admin);
        let Some(mut shape) = self.shape_on(&device)? else {
            return Ok(());
        };
        for item in self.items.iter().filter(|it| it.player == admin) {
            let Content::Migration(queued) = &item.content else {
                continue;
            };
            let state = device.outbox_item(item.id)?.map(|it| it.state);
            if matches!(state, Some(ItemState::Pending | ItemState::Saved)) {
                // She has seen another's migration, and waits to hear that her own has lost.
                if item.shape != shape {
                    return Ok(());
                }
                shape = queued.to;
            }
        }
        let migration = shape.draw_migration(&mut self.stage.rng, self.shapes.len());
        let queued = device.migrate_with(&migration.sql, Allow::DESTROY);
        self.stage.diary.note(|| {
            format!(
                "r{admin} migrates shape {}: {queued:?}\n{}",
                shape.number, migration.sql
            )
        });
        self.shapes.push(migration.to);
        self.queue(queued?, admin, shape, Content::Migration(migration))
    }

    fn write(&mut self, player: usize) -> Checked {
        let device = self.stage.device(player);
        let Some(shape) = self.shape_on(&device)? else {
            return Ok(());
        };
        let audiences = audiences_of(&device)?;
        let mut changes: Vec<Change> = Vec::new();
        for _ in 0..pick(&mut self.stage.rng, &[1, 1, 2, 3]) {
            let change = self.draw_change(&device, &shape, &audiences)?;
            // A write is a net effect, which is just its statements if they leave each other alone.
            let deletes_a_client =
                |it: &Change| matches!((it.key, it.action), (Key::Client(_), Action::Delete));
            let meets = |it: &Change| {
                it.key == change.key || deletes_a_client(it) || deletes_a_client(&change)
            };
            if !changes.iter().any(meets) {
                changes.push(change);
            }
        }
        let sql: String = changes.iter().map(|it| it.sql(&shape)).collect();
        let written = device.execute(&sql, &[]).map(|it| it.write);
        self.stage
            .diary
            .note(|| format!("r{player} writes {sql} {written:?}"));
        let id = written?.ok_or_else(|| violation!(Saved, "r{player} makes no write of {sql}"))?;
        self.queue(id, player, shape, Content::Write(changes))
    }

    /// A change that holds on the rows that a device shows.
    fn draw_change(
        &mut self,
        device: &Device,
        shape: &Shape,
        audiences: &[Audience],
    ) -> Checked<Change> {
        let rng = &mut self.stage.rng;
        let (id, client) = (rng.i64(1..=KEYS), rng.i64(1..=KEYS));
        let key = match rng.u8(..5) {
            0..2 => Key::Client(id),
            _ => Key::Visit(pick(rng, audiences), 1 + id % 3),
        };
        let has = |key: Key, condition: &str| {
            let sql = format!(
                "SELECT 1 FROM {} WHERE {}{condition}",
                key.table().name(),
                key.filter(shape)
            );
            device.query(&sql, &[]).map(|it| !it.rows.is_empty())
        };
        let is_new_parent = key.table() == Table::Visit
            && has(Key::Client(client), "")?
            && !has(
                key,
                &format!(" AND client = {}", shape.reference().literal(client)),
            )?;
        let action = match rng.u8(..10) {
            _ if !has(key, "")? => Action::Insert(is_new_parent.then_some(client)),
            0 | 1 => Action::Delete,
            2 => Action::SetNote,
            3..6 if is_new_parent => Action::SetClient(client),
            _ => Action::ChangeAmount,
        };
        // No earlier number or sum of them is the same, so it always changes its column.
        self.changes += 1;
        Ok(Change {
            key,
            action,
            number: 1_000 * self.changes + 1,
        })
    }

    fn queue(&mut self, id: WriteId, player: usize, shape: Shape, content: Content) -> Checked {
        let read = self.stage.device(player).status()?.position.0;
        self.items.push(Item {
            id,
            player,
            read,
            shape,
            content,
        });
        Ok(())
    }

    fn end(&mut self) -> Checked {
        (0..self.stage.players.len()).for_each(|it| self.stage.set_online(it, true));
        self.stage.settle()?;
        let mut judge = self.judge()?;
        self.check_devices(&judge)?;
        self.take_back(&mut judge)?;
        // They have the store before they are added, so each circle is folded behind all its migrations.
        for replays in [true, false] {
            let newcomer = self.hire(false, replays)?;
            self.add_to_circles(newcomer, self.circles.len())?;
            self.stage.settle()?;
            let has_all = circles_of(&self.stage.device(newcomer))?.len() == self.circles.len();
            ensure!(
                has_all,
                Liveness,
                "after migrations, r{newcomer} lacks a circle"
            );
        }
        self.stage
            .diary
            .count("migrating: a newcomer replays each circle");
        self.check_devices(&judge)
    }

    /// A member of every circle restores lost writes and undoes deletes, whatever shapes they were made for.
    /// Each call must give converted values, or fail by name and change nothing.
    fn take_back(&mut self, judge: &mut Judge) -> Checked {
        let device = self.stage.device(MANAGER);
        for item in &self.items {
            let Content::Write(changes) = &item.content else {
                continue;
            };
            let state = self
                .stage
                .device(item.player)
                .outbox_item(item.id)?
                .map(|it| it.state);
            let is_lost = state == Some(ItemState::Lost);
            let deletes = changes.iter().any(|it| matches!(it.action, Action::Delete));
            let (kind, outcome) = match is_lost {
                true => ("restore", device.restore_conflicts(item.id, None).map(drop)),
                false if deletes => ("undo", device.undo_delete(item.id, None).map(drop)),
                false => continue,
            };
            self.stage
                .diary
                .note(|| format!("{kind} of {}: {outcome:?}", item.id));
            match outcome {
                Ok(()) if is_lost => {
                    for change in changes {
                        let restored = self.as_restored(&device, &judge.shape, change)?;
                        judge.model.apply(&restored, &item.shape);
                    }
                }
                Ok(()) => {
                    for audience in audiences_of(&device)? {
                        let rows = model::shown(&device, &judge.shape, audience)?;
                        judge.model.bring_back(&judge.shape, audience, &rows);
                    }
                }
                Err(error) if !REFUSALS.contains(&error.name()) => return Err(error.into()),
                Err(_) if is_lost => {
                    check_kept(&device, item.id, changes)?;
                    continue;
                }
                Err(_) => continue,
            }
            if item.shape != judge.shape {
                self.stage
                    .diary
                    .count(format!("migrating: {kind} across a migration"));
            }
            check_rows(MANAGER, &device, judge)?;
        }
        self.stage.settle()
    }

    /// A restore nulls a reference whose parent's key another row has. Where a key has had several rows, the story of tokens checks which.
    fn as_restored(&self, device: &Device, shape: &Shape, change: &Change) -> Checked<Change> {
        let writes = self.items.iter().filter_map(|it| match &it.content {
            Content::Write(changes) => Some(changes),
            Content::Migration(_) => None,
        });
        let inserts_its_parent = |it: &&Change| {
            matches!(it.action, Action::Insert(_))
                && Some(it.key) == change.parent().map(Key::Client)
        };
        if writes.flatten().filter(inserts_its_parent).count() < 2 {
            return Ok(*change);
        }
        let sql = format!(
            "SELECT 1 FROM visit WHERE {} AND client IS NULL",
            change.key.filter(shape)
        );
        Ok(match device.query(&sql, &[])?.rows.is_empty() {
            true => *change,
            false => change.without_its_parent(),
        })
    }

    fn judge(&self) -> Checked<Judge> {
        let log = self.stage.log();
        let positions = log
            .iter()
            .map(|it| (it.record.entry.first_id(), it.record.position().0));
        let positions: BTreeMap<_, _> = positions.collect();
        let mut items: Vec<_> = self
            .items
            .iter()
            .map(|it| (positions.get(&it.id).copied(), it))
            .collect();
        items.sort_by_key(|(position, _)| *position);
        let mut judge = Judge::new(self.shapes[0], self.stage.diary.clone());
        for (position, item) in items {
            let device = self.stage.device(item.player);
            let outcome = device.outbox_item(item.id)?;
            let (Some(position), Some(outcome)) = (position, &outcome) else {
                return Err(violation!(
                    Saved,
                    "among migrations, {} is at {position:?}, and is {outcome:?}",
                    item.id
                ));
            };
            judge.follow(position, item, outcome)?;
            if let (ItemState::Lost, Content::Write(changes)) = (outcome.state, &item.content) {
                check_kept(&device, item.id, changes)?;
            }
        }
        Ok(judge)
    }

    /// Every reader of an audience must have the model's rows, and the same conflicts and digest.
    fn check_devices(&self, judge: &Judge) -> Checked {
        let mut firsts = BTreeMap::new();
        for player in 0..self.stage.players.len() {
            let device = self.stage.device(player);
            check_rows(player, &device, judge)?;
            for audience in audiences_of(&device)? {
                let sql = "SELECT * FROM circlestore_conflicts WHERE audience = ? ORDER BY position, ordinal";
                let conflicts = device.query(sql, &[audience.to_string().into()])?.rows;
                let state = (conflicts, device.status()?.audiences[&audience].digest);
                let first = firsts.entry(audience).or_insert_with(|| state.clone());
                ensure!(
                    *first == state,
                    Agreement,
                    "after migrations, r{player} has {state:?} in {audience}, and others have {first:?}"
                );
            }
        }
        Ok(())
    }
}

fn audiences_of(device: &Device) -> Checked<Vec<Audience>> {
    let circles = circles_of(device)?.into_iter().map(Audience::from);
    Ok(circles.chain([Audience::Store]).collect())
}

fn check_rows(player: usize, device: &Device, judge: &Judge) -> Checked {
    for audience in audiences_of(device)? {
        let rows = model::shown(device, &judge.shape, audience)?;
        let expected = judge.model.expected(&judge.shape, audience);
        ensure!(
            rows == expected,
            Agreement,
            "after migrations, r{player} has {rows:?} in {audience}, and not {expected:?}"
        );
    }
    Ok(())
}

/// Each change of a write that lost must be among its audience's conflicts.
fn check_kept(device: &Device, write: WriteId, changes: &[Change]) -> Checked {
    let sql = "SELECT audience FROM circlestore_conflicts WHERE write = ?";
    let kept = device
        .query(sql, &[write.to_string().into()])?
        .rows
        .concat();
    for audience in changes.iter().map(|it| it.key.audience()) {
        let made = changes
            .iter()
            .filter(|it| it.key.audience() == audience)
            .count();
        let kept = kept
            .iter()
            .filter(|it| **it == audience.to_string().into())
            .count();
        ensure!(
            kept == made,
            Saved,
            "{write} lost with {made} changes in {audience}, and {kept} are kept"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `MIGRATING_SEEDS=FIRST..END` plays this story alone on other seeds, and prints the trace of a single one.
    #[test]
    fn migrations_keep_what_the_rows_mean_whatever_the_seed() {
        let seeds = std::env::var("MIGRATING_SEEDS").map_or(0..12, |it| {
            let (first, end) = it.split_once("..").expect("MIGRATING_SEEDS is FIRST..END");
            first.parse().unwrap()..end.parse().unwrap()
        });
        crate::side_by_side::each_seed_holds(seeds, play);
    }
}
