//! Random honest commands about members, with races, and never `destroy`.
//!
//! Afterwards each circle has a reader unless a revocation took her, nobody who is out has a key in use,
//! and every outbox is empty. Ids and keys are random too, so a seed repeats only the commands.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore::{
    Audience, CircleId, Code, Device, Invitation, ItemState, Position, SyncStatus, SystemEntropy,
    UserId, WriteId,
};
use circlestore_protocol::{Rosters, message::ToRelay};
use fastrand::Rng;
use rusqlite::Connection;

use crate::stage::{Stage, column};

const STEPS: usize = 60;

struct Story {
    stage: Stage,
    rng: Rng,
    /// The first is Ada's, which is never revoked.
    devices: Vec<Device>,
    users: Vec<UserId>,
    codes: Vec<Code>,
    revokes: bool,
    revoked: BTreeSet<UserId>,
    /// Everyone whom a command has put in each circle.
    added: BTreeMap<CircleId, BTreeSet<UserId>>,
    /// The circles that some device has had in its rosters.
    logged: BTreeSet<CircleId>,

    adds: Vec<(usize, WriteId)>,
    /// The removals that no add can have followed.
    removals: BTreeMap<(CircleId, UserId), (usize, WriteId)>,

    diary: Vec<String>,
}

fn texts(device: &Device, sql: &str) -> Vec<String> {
    let rows = device.query(sql, &[]).map(|it| it.rows.concat());
    let values = rows.unwrap_or_default();
    Vec::from_iter(
        values
            .iter()
            .filter_map(|it| Some(it.as_text()?.to_owned())),
    )
}

fn state_of(device: &Device, id: WriteId) -> Option<ItemState> {
    Some(device.outbox_item(id).ok()??.state)
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut stage = Stage::new();
        let mut devices = vec![stage.ada.clone()];
        devices.extend(["Bea", "Cy", "Dan"].map(|it| stage.hire(it)));
        let users = Vec::from_iter(devices.iter().map(|it| it.user().unwrap()));
        devices[0].set_admin(users[1], true).unwrap();
        if seed.is_multiple_of(5) {
            devices[0].require_consent(Some(2)).unwrap();
        }
        stage.sync(&Vec::from_iter(&devices));
        Self {
            stage,
            rng: Rng::with_seed(seed),
            devices,
            users,
            codes: Vec::new(),
            revokes: seed.is_multiple_of(3),
            revoked: BTreeSet::new(),
            added: BTreeMap::new(),
            logged: BTreeSet::new(),

            adds: Vec::new(),
            removals: BTreeMap::new(),

            diary: Vec::new(),
        }
    }

    /// `racer` syncs while the first entry of the other is on its way.
    fn sync(&mut self, who: usize, racer: Option<usize>) -> Result<SyncStatus, &'static str> {
        let device = self.devices[who].clone();
        let mut rival = racer.map(|it| self.devices[it].clone());
        let outcome = self.stage.sync_with(&device, |stage, sent| {
            let submits = sent.iter().any(|it| matches!(it, ToRelay::Submit { .. }));
            if let Some(rival) = rival.take_if(|_| submits) {
                let _ = stage.sync_with(&rival, |_, _| {});
            }
        });
        let outcome = outcome.map_err(|it| it.name());
        if outcome.is_err() || racer.is_some() {
            self.stage.restart_relay();
        }
        let logged = "SELECT DISTINCT audience FROM circlestore_members WHERE audience IN
            (SELECT audience FROM note) AND NOT EXISTS (SELECT 1 FROM circlestore_outbox WHERE state = 'pending')";
        let logged = texts(&device, logged).into_iter();
        (self.logged).extend(logged.filter_map(|it| it.parse::<CircleId>().ok()));
        (self.diary).push(format!("  d{who} syncs against {racer:?}: {outcome:?}"));
        outcome
    }

    fn use_code(&mut self, code: &Code) {
        let database = Connection::open_in_memory().unwrap();
        let device = Device::join_in(database, Arc::new(SystemEntropy), code).unwrap();
        self.devices.push(device);
        let who = self.devices.len() - 1;
        self.diary.push(format!("d{who} joins by {}", code.id()));
        let _ = self.sync(who, None);
    }

    fn command(&mut self, who: usize) -> circlestore::Result<String> {
        let device = self.devices[who].clone();
        let me = device.user()?;
        let index = self.rng.usize(..self.users.len());
        let user = self.users[index];
        let circles = texts(&device, "SELECT audience FROM circlestore_members");
        let circles = Vec::from_iter(circles.iter().filter_map(|it| it.parse::<CircleId>().ok()));
        let circle = self.rng.choice(circles);
        let note = |it| format!("INSERT INTO note (audience, body) VALUES ('{it}', 'text')");
        Ok(match (self.rng.u8(..30), circle) {
            (0, _) | (1..16, None) => {
                let circle = device.create_circle("Team")?;
                device.execute(&note(circle), &[])?;
                self.added.insert(circle, [me, user].into());

                let add = device.add_members(circle, &[user], user == me || self.rng.bool())?;
                self.adds.push((who, add));
                format!("creates {circle} with u{index}")
            }
            (kind @ 1..5, Some(circle)) => {
                let add = match kind {
                    1 => device.add_read_only(circle, &[user])?,
                    _ => device.add_members(circle, &[user], kind == 2)?,
                };
                self.adds.push((who, add));
                self.removals.remove(&(circle, user));
                self.added.entry(circle).or_default().insert(user);
                format!("adds u{index} to {circle} as {kind}")
            }
            (kind @ 5..13, Some(circle)) => {
                let user = if kind < 9 { me } else { user };
                let removal = device.remove_members(circle, &[user])?;

                let is_over = |(who, id): &(usize, WriteId)| {
                    state_of(&self.devices[*who], *id) != Some(ItemState::Pending)
                };
                if self.adds.iter().all(is_over) {
                    self.removals.insert((circle, user), (who, removal));
                }
                format!("removes {user} from {circle}")
            }
            (13..16, Some(circle)) => {
                device.execute(&note(circle), &[])?;
                format!("writes to {circle}")
            }
            (kind @ 16..22, _) => {
                let made = match kind {
                    16 => device.link(Invitation::WEEK)?,
                    17 => device.paper_key()?,
                    18 => device.invite("New", false, Invitation::WEEK)?,
                    _ if index == 0 => return Ok("rests".into()),
                    _ => device.invite_replacement(user, Invitation::WEEK)?,
                };

                if kind == 18 {
                    self.users.push(UserId::enrolled_by(made.code.id()));
                }
                self.codes.push(made.code.clone());
                format!("makes {:?} {} (u{index})", made.code.kind, made.code.id())
            }
            (22..24, _) => {
                self.removals.retain(|(_, it), _| *it != user);
                let confirmations = device.confirm_user_unverified(user)?;
                (self.adds).extend(confirmations.iter().map(|it| (who, it.id)));
                format!("confirms u{index}")
            }
            (24, _) if self.revokes && index > 0 => {
                device.revoke(&[user], &[])?;
                self.revoked.insert(user);
                format!("revokes u{index}")
            }
            (25, _) if self.revokes => {
                let other = self.rng.usize(1..self.devices.len());
                self.revoked.insert(self.devices[other].user()?);
                device.revoke(&[], &[self.devices[other].id()])?;
                format!("revokes d{other}")
            }
            (26, _) => {
                for id in device
                    .query("SELECT id FROM circlestore_proposals", &[])?
                    .rows
                {
                    let circlestore::Value::Integer(id) = id[0] else {
                        continue;
                    };
                    match self.rng.bool() {
                        true => device.consent_to(Position(id.cast_unsigned()))?,
                        false => device.retract_proposal(Position(id.cast_unsigned()))?,
                    };
                }
                "answers the proposals".into()
            }
            _ => {
                if !self.codes.is_empty() {
                    let code = self.codes.remove(self.rng.usize(..self.codes.len()));
                    self.use_code(&code);
                }
                "rests".into()
            }
        })
    }

    fn step(&mut self) {
        let who = self.rng.usize(..self.devices.len());
        let other = self.rng.usize(..self.devices.len());
        let done = self.command(who).map_err(|it| it.name());
        let user = self.devices[who].user().ok();
        let user = self.users.iter().position(|it| Some(*it) == user);
        self.diary.push(format!("d{who} of u{user:?}: {done:?}"));
        let _ = match self.rng.u8(..5) {
            0 => self.sync(other, None),
            1 => return,
            _ => self.sync(who, Some(other).filter(|it| *it != who)),
        };
    }

    fn sync_all(&mut self) -> Vec<Result<SyncStatus, &'static str>> {
        Vec::from_iter((0..self.devices.len()).map(|it| self.sync(it, None)))
    }

    fn play(&mut self) -> Result<(), String> {
        (0..STEPS / 2 + STEPS / 3).for_each(|_| self.step());
        self.sync_all();
        self.sync_all();

        for code in std::mem::take(&mut self.codes) {
            self.use_code(&code);
        }
        self.sync_all();
        self.sync_all();
        self.check_outboxes()?;
        self.check_readers()?;
        self.check_keys()
    }

    fn check_outboxes(&mut self) -> Result<(), String> {
        for (who, outcome) in self.sync_all().into_iter().enumerate() {
            let sql = "SELECT kind FROM circlestore_outbox WHERE state = 'pending'";
            let pending = texts(&self.devices[who], sql);
            let has_joined = self.devices[who].user().is_ok();
            if !pending.is_empty() || has_joined && outcome.is_err() {
                return Err(format!("d{who} is stuck with {pending:?}: {outcome:?}"));
            }
        }
        Ok(())
    }

    fn check_readers(&self) -> Result<(), String> {
        for &circle in &self.logged {
            let sql = format!("SELECT body FROM note WHERE audience = '{circle}'");
            let reads = |it: &&Device| !texts(it, &sql).is_empty();
            let readers = self.devices.iter().filter(reads);
            let readers = Vec::from_iter(readers.map(|it| it.user().unwrap()));
            if readers.is_empty() && self.added[&circle].is_disjoint(&self.revoked) {
                return Err(format!("nobody reads {circle}"));
            }
            for &user in &readers {
                if let Some((who, id)) = self.removals.get(&(circle, user))
                    && state_of(&self.devices[*who], *id) == Some(ItemState::Applied)
                {
                    return Err(format!("{user} reads {circle} after a removal by d{who}"));
                }
            }
        }
        Ok(())
    }

    fn check_keys(&self) -> Result<(), String> {
        let store = self.stage.ada.store();
        let (mut rosters, mut wraps) = (Rosters::new(store), Vec::new());
        let mut readers = BTreeSet::<(Audience, _)>::new();
        for full in self.stage.engine.full_records(store) {
            let (entry, position) = (&full.record.entry, full.record.position());
            if entry.roster().is_some() {
                let signer = rosters.signer(entry).unwrap();
                (rosters.apply(&entry.clone().trust(store, signer), position)).unwrap();
            }
            wraps.extend(full.wraps.iter().map(|it| it.wrap.clone()));
            let is_in = |id, audience| rosters.access(id, audience, Rosters::NOW).is_some();
            let held = wraps.iter().filter(|it| is_in(it.recipient, it.audience));
            readers.extend(held.map(|it| (it.audience, it.recipient)));
            let parts = entry.write().into_iter().flat_map(|it| it.parts());
            for part in parts {
                let leaks = wraps.iter().find(|it| {
                    (it.audience, it.epoch) == (part.audience, part.epoch)
                        && readers.contains(&(it.audience, it.recipient))
                        && rosters.store().principal(it.recipient).unwrap().is_device()
                        && !is_in(it.recipient, it.audience)
                });
                if let Some(wrap) = leaks {
                    return Err(format!("{} can open {position:?}", wrap.recipient));
                }
            }
        }
        Ok(())
    }
}

/// The same commands, among replacements that are taken back.
impl Story {
    /// Returns how many users have their first keys again.
    fn play_with_returns(&mut self) -> Result<usize, String> {
        for _ in 0..4 {
            (0..STEPS / 6).for_each(|_| self.step());
            self.sync_all();
            let user = self.users[self.rng.usize(1..4)];
            self.replace_and_take_back(user, |story| {
                (0..story.rng.usize(..STEPS / 6)).for_each(|_| story.step())
            });
        }
        self.check_returns()
    }

    fn replace_and_take_back(&mut self, user: UserId, between: impl FnOnce(&mut Self)) {
        let ada = self.devices[0].clone();
        self.revoked.insert(user);
        if let Ok(made) = ada.invite_replacement(user, Invitation::WEEK) {
            let _ = self.sync(0, None);
            self.use_code(&made.code);
        }
        between(self);
        let _ = (ada.revoke(&[user], &[]), self.sync(0, None));
        for id in texts(&ada, "SELECT '' || id FROM circlestore_proposals") {
            let _ = ada.retract_proposal(Position(id.parse().unwrap()));
            // A user who returns is in her circles again.
            self.removals.retain(|(_, it), _| *it != user);
        }
        let _ = self.sync(0, None);
        self.diary.push(format!("has taken back {user}"));
    }

    fn check_returns(&mut self) -> Result<usize, String> {
        self.sync_all();
        self.sync_all();
        self.check_outboxes()?;
        self.check_keys()?;
        let rosters = self.check_late_reader()?;
        let users = rosters.store().users();
        Ok((users.filter(|(_, it)| it.keys_changed() == Some(it.first_joined()))).count())
    }

    /// Whoever is added to a circle decides its past changes with a store's roster that has moved on.
    fn check_late_reader(&self) -> Result<Rosters, String> {
        let store = self.stage.ada.store();
        let mut records = self.stage.engine.full_records(store);
        records.retain(|it| it.record.entry.roster().is_some());
        let [in_turn, late] = [false, true].map(|is_late| {
            let is_of_a_circle =
                |it: &circlestore_protocol::Entry| it.roster().unwrap().audience != Audience::Store;
            records.sort_by_key(|it| is_late && is_of_a_circle(&it.record.entry));
            let mut rosters = Rosters::new(store);
            for full in &records {
                let (entry, position) = (&full.record.entry, full.record.position());
                let trusted = entry.clone().trust(store, rosters.signer(entry).unwrap());
                (rosters.apply(&trusted, position))
                    .map_err(|it| format!("{position:?} is denied as {it:?}: {entry:?}"))?;
            }
            Ok::<_, String>(rosters)
        });
        let (in_turn, late) = (in_turn?, late?);
        match in_turn.circles().eq(late.circles()) {
            true => Ok(late),
            false => Err("a late reader has other members".into()),
        }
    }
}

#[test]
fn replacements_that_are_taken_back_leak_nothing_and_change_no_past_verdict() {
    play_seeds("0..6", |story| story.play_with_returns().map(drop));
}

/// The devices' keys are random, and most rounds of the test above end with no return. So here one is made certain.
#[test]
fn so_does_a_replacement_that_is_sure_to_have_been_taken_back() {
    for seed in 0..6 {
        let mut story = Story::new(seed);
        let (cy, dan) = (story.devices[2].clone(), story.devices[3].clone());
        story.stage.circle(&cy, &[&dan]);
        story.sync_all();
        story.replace_and_take_back(story.users[2], |story| {
            if seed < 2 {
                return;
            }
            let (ada, bea) = (story.devices[0].clone(), story.devices[1].clone());
            let circle = story.stage.circle(&ada, &[&bea]);
            let note = format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'text')");
            story.stage.sync(&[&ada, &bea]);
            bea.execute(&note, &[]).unwrap();
            ada.remove_members(circle, &[story.users[1]]).unwrap();
            let _ = story.sync(0, Some(1));
            story.sync(0, None).unwrap();
        });
        assert_eq!(story.check_returns(), Ok(1), "{}", story.diary.join("\n"));
        story.play_with_returns().unwrap();
    }
}

#[test]
#[ignore = "a long check: set SEEDS=FROM..TO"]
fn no_honest_commands_lose_a_circle_or_leak_one_or_stop_an_outbox() {
    play_seeds("0..50", Story::play);
}

fn play_seeds(usual: &str, mut play: impl FnMut(&mut Story) -> Result<(), String>) {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| usual.into());
    let (from, to) = seeds.split_once("..").unwrap();
    let mut failed = Vec::new();
    for seed in from.parse().unwrap()..to.parse::<u64>().unwrap() {
        let mut story = Story::new(seed);
        if let Err(why) = play(&mut story) {
            story.diary.push(format!("users: {:?}", story.users));
            for (who, device) in story.devices.iter().enumerate() {
                let sql = "SELECT concat_ws(' ', kind, state, error, content) FROM circlestore_outbox WHERE kind != 'write' OR state != 'applied'";
                let items = column(device, sql);
                (story.diary).extend(
                    items
                        .iter()
                        .map(|it| format!("d{who}: {}", it.as_text().unwrap())),
                );
            }
            for line in &story.diary {
                println!("[{seed}] {line}");
            }
            println!("seed {seed}: {why}");
            failed.push(seed);
        }
    }
    assert_eq!(failed, [0; 0]);
}
