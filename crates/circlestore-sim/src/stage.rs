//! The stage of the smaller stories: one relay, which can be put back to a backup, and the devices around it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use circlestore::{
    CheckpointRules, CircleId, Device, Entropy, Error, Position, Storage, StoreId, SyncStatus,
    Syncer,
};
use circlestore_protocol::codec::{decode, encode};
use circlestore_relay::{
    Limits,
    engine::Batch,
    record::FullRecord,
    testing::{ConnectionId, Memory, Stepped},
};
use fastrand::Rng;
use futures_util::FutureExt;

use crate::{
    diary::Diary,
    feeding::Consumers,
    trace::{describe_reply, describe_request},
    violation::{Checked, ensure, violation},
    world::{
        disk::{Disk, DiskFailure, Image},
        entropy::{Clock, DAWN_UNIX_MS, Dice},
    },
};

const STEP_MS: u64 = 20;
/// How long devices may take to become current, in steps.
const PATIENCE: usize = 4_000;

pub struct Player {
    pub device: Device,
    pub is_online: bool,
    /// It never connects again.
    pub is_gone: bool,
    /// It has followed the log that the relay has now.
    pub is_welcome: bool,
    /// The relay has sent it away as suspended, since it was last asked to become current.
    is_refused: bool,
    /// How often its process has ended.
    pub crashes: u32,
    /// Its disk has been put back to an older image.
    was_restored: bool,
    /// One of the next writes of its syncer finds the disk full.
    is_short_of_room: bool,
    disk: Disk,
    pub dice: Arc<Dice>,
    rules: CheckpointRules,
    /// What its app says whenever it opens the device.
    app_schema: Option<u32>,
    syncer: Syncer,
    connection: Option<ConnectionId>,
    dial_at: u64,
}

impl Player {
    /// The error with which a sync would fail now.
    pub fn obstacle(&self) -> Option<&'static str> {
        self.syncer.obstacle().map(|it| it.name())
    }

    pub fn call_for_a_sync(&mut self) {
        self.syncer.confirm();
    }

    pub fn is_current(&self) -> bool {
        self.connection.is_some() && self.syncer.standing() == SyncStatus::Current
    }
}

pub struct Stage {
    pub rng: Rng,
    pub diary: Diary,
    pub players: Vec<Player>,
    /// Whether a device may find that the relay lacks what it has read.
    pub is_restored: bool,
    /// One in so many steps of a device ends in an accident. None do with 0.
    pub accident_odds: u32,
    /// Whether an admin may suspend devices.
    pub suspends: bool,
    /// Whether a device may be given a code that does not work.
    pub tries_dead_codes: bool,
    pub publishes: bool,
    /// The key of the devices that are added from now on.
    pub key: Option<[u8; 32]>,
    /// Whether the retention is so short that the relay trims its log and its rosters.
    pub trims: bool,
    /// If they are kept: the log's last position, and the records that have not been taken.
    appended: Option<(Position, Vec<Arc<FullRecord>>)>,
    consumers: Option<Consumers>,
    engine: Memory,
    relay: Stepped,
    now: u64,

    clock: Clock,
}

impl Stage {
    pub fn new(mut rng: Rng, diary: Diary) -> Self {
        let engine = Memory::default();
        Self {
            relay: relay_on(&engine, &mut rng, 0, false),
            trims: false,
            key: None,
            suspends: false,
            tries_dead_codes: false,
            appended: None,
            consumers: None,
            publishes: rng.bool(),
            rng,
            diary,
            players: Vec::new(),
            is_restored: false,
            accident_odds: 0,
            engine,
            now: 0,

            clock: Clock::default(),
        }
    }

    /// Gives its devices consumers of the change feed, if the seed has them.
    pub fn with_consumers_of(mut self, seed: u64) -> Self {
        self.consumers = Consumers::of_seed(seed, &self.diary);
        self
    }

    pub fn add(
        &mut self,
        make: impl FnOnce(Storage, Arc<dyn Entropy>) -> circlestore::Result<Device>,
    ) -> Checked<usize> {
        let disk = Disk::holding(Image::blank(self.key));
        let dice = Arc::new(Dice::new(&mut self.rng, self.clock.clone()));
        let device = make(disk.storage(), dice.clone())?;
        let index = self.players.len();
        self.diary.name(device.id(), format!("r{index}"));
        let rules = match self.publishes {
            true => CheckpointRules {
                first_weight: 4,
                delta_weight: 4,
                spread_ms: 1,
                keeper: index == 0,
                ..Default::default()
            },
            false => CheckpointRules {
                first_weight: u64::MAX,
                ..Default::default()
            },
        };
        self.players.push(Player {
            syncer: Syncer::new(&device)?,
            device,
            is_online: true,
            is_gone: false,
            is_welcome: false,
            is_refused: false,
            crashes: 0,
            was_restored: false,
            is_short_of_room: false,
            disk,
            dice,
            rules,
            app_schema: None,
            connection: None,
            dial_at: 0,
        });
        Ok(index)
    }

    /// Has a device that is yet to connect load no checkpoint unless it must.
    pub fn prefer_replay(&mut self, player: usize) {
        self.players[player].rules.load = false;
    }

    pub fn device(&self, player: usize) -> Device {
        self.players[player].device.clone()
    }

    pub fn disk(&self, player: usize) -> &Disk {
        &self.players[player].disk
    }

    /// Starts the device again, with an app that was written for this schema.
    pub fn set_app_schema(&mut self, player: usize, schema: u32) -> Checked {
        self.players[player].app_schema = Some(schema);
        self.crash(player, None).map(drop)
    }

    pub fn store(&self) -> StoreId {
        self.players[0].device.store()
    }

    pub fn log(&self) -> Batch {
        self.engine.full_records(self.store())
    }

    pub fn backup(&self) -> Memory {
        self.engine.backup()
    }

    /// Replaces all that the relay has.
    pub fn put_back(&mut self, backup: &Memory) {
        self.serve(backup.backup());
    }

    /// The same by the `restore` command, so that the relay knows.
    pub fn restore(&mut self, backup: &Memory) -> Checked {
        let engine = Memory::default();
        let restored = circlestore_relay::restore(self.store(), backup, &engine).now_or_never();
        ensure!(
            matches!(restored, Some(Ok(_))),
            Saved,
            "a backup is not restored: {restored:?}"
        );
        self.serve(engine);
        Ok(())
    }

    fn serve(&mut self, engine: Memory) {
        self.engine = engine;
        self.restart_relay();
        self.is_restored = true;
        self.players.iter_mut().for_each(|it| it.is_welcome = false);
        let end = self.log().last().map(|it| it.record.position());
        self.appended = end.map(|it| (it, Vec::new()));
    }

    pub fn restart_relay(&mut self) {
        (0..self.players.len()).for_each(|player| self.hang_up(player));
        self.relay = relay_on(&self.engine, &mut self.rng, self.now, self.trims);
    }

    /// Every device is away for so long.
    pub fn skip(&mut self, duration: Duration) {
        (0..self.players.len()).for_each(|player| self.hang_up(player));
        self.now += duration.as_millis() as u64;
        self.relay.advance(duration);
    }

    pub fn trim_soon(&mut self) {
        (self.trims, self.publishes) = (true, true);
        self.restart_relay();
    }

    /// Keeps each record that is appended from now on, even if it is trimmed.
    pub fn keep_appended(&mut self) {
        self.appended = Some(Default::default());
    }

    pub fn take_appended(&mut self) -> Vec<Arc<FullRecord>> {
        (self.appended.as_mut()).map_or_else(Vec::new, |it| std::mem::take(&mut it.1))
    }

    fn note_appended(&mut self) {
        let store = self.store();
        if let Some((end, appended)) = &mut self.appended {
            let log = self.engine.full_records(store).into_iter();
            appended.extend(log.filter(|it| it.record.position() > *end));
            *end = appended.last().map_or(*end, |it| it.record.position());
        }
    }

    pub fn set_online(&mut self, player: usize, is_online: bool) {
        self.players[player].is_online = is_online;
        if !is_online {
            self.hang_up(player);
        }
    }

    pub fn fill_disk(&mut self, player: usize) {
        self.players[player].is_short_of_room = true;
    }

    pub fn let_pass(&mut self, steps: usize) -> Checked {
        (0..steps).try_for_each(|_| self.step())
    }

    /// Runs until every device that is online is current, twice over, since one may have sent
    /// something after another had looked.
    pub fn settle(&mut self) -> Checked {
        let odds = std::mem::take(&mut self.accident_odds);
        let end_of = |it: &Self| it.log().last().map(|it| it.record.position());
        let mut end = Some(Position(u64::MAX));
        while std::mem::replace(&mut end, end_of(self)) != end {
            // A refusal that is still on its way may be older than a reinstatement.
            for index in 0..self.players.len() {
                if self.players[index].is_refused {
                    self.hang_up(index);
                }
            }
            for player in &mut self.players {
                player.syncer.confirm();
                player.is_refused = false;
            }
            self.wait_until_current()?;
        }
        self.accident_odds = odds;
        Ok(())
    }

    fn wait_until_current(&mut self) -> Checked {
        let is_behind =
            |it: &Player| it.is_online && !it.is_gone && !it.is_refused && !it.is_current();
        for _ in 0..PATIENCE {
            self.step()?;
            if !self.players.iter().any(is_behind) {
                return Ok(());
            }
        }
        let behind = self
            .players
            .iter()
            .enumerate()
            .filter(|(_, it)| is_behind(it));
        let behind: Vec<_> = behind
            .map(|(index, it)| (index, it.syncer.standing(), it.obstacle()))
            .collect();
        Err(violation!(
            Liveness,
            "these devices are stranded: {behind:?}"
        ))
    }

    fn step(&mut self) -> Checked {
        self.now += STEP_MS;
        self.clock.set(self.now);
        self.diary.set_time(self.now);
        self.relay.advance(Duration::from_millis(STEP_MS));
        for index in 0..self.players.len() {
            let player = &self.players[index];
            // A device that sits a step out lets others get ahead of it.
            if player.is_online
                && !player.is_gone
                && player.dial_at <= self.now
                && self.rng.u8(..4) > 0
            {
                self.drive(index)?;
            }
        }
        self.note_appended();
        self.consume_a_feed()
    }

    fn consume_a_feed(&mut self) -> Checked {
        let Some(consumers) = &mut self.consumers else {
            return Ok(());
        };
        let Some(index) = consumers.pick(self.players.len(), 8) else {
            return Ok(());
        };
        let player = &self.players[index];
        match consumers.consume(index, &player.device, player.was_restored) {
            Err(Error::Suspended) => Ok(()),
            outcome => outcome?,
        }
    }

    fn drive(&mut self, index: usize) -> Checked {
        if self.accident_odds > 0 && self.rng.u32(..self.accident_odds) == 0 {
            return self.have_an_accident(index);
        }
        if self.players[index].is_short_of_room {
            (self.players[index].disk).set_fuse(Some((DiskFailure::Full, self.rng.u32(..30))));
        }
        let outcome = self.exchange(index);
        let player = &mut self.players[index];
        let was_full = player.is_short_of_room && player.disk.take_failure().is_some();
        player.disk.set_fuse(None);
        player.is_short_of_room &= !was_full;
        match outcome {
            Err(error) if was_full && error.name() == "DiskFull" => {
                self.diary.count("files: a sync finds the disk full");
                self.hang_up(index);
            }
            Ok(SyncStatus::Reconnect) | Err(Error::RelayUnreachable(_)) => self.hang_up(index),
            Ok(SyncStatus::Revoked) => {
                self.hang_up(index);
                self.players[index].is_gone = true;
            }
            Ok(SyncStatus::Greeting) => {}
            Err(Error::Suspended) if self.suspends => {
                self.hang_up(index);
                self.players[index].is_refused = true;
            }
            // Its code was suspended, or never logged.
            Err(error)
                if self.tries_dead_codes
                    && error.name() == "InviteEnded"
                    && !self.players[index].is_welcome =>
            {
                self.hang_up(index);
                self.players[index].is_gone = true;
            }
            Ok(_) => self.players[index].is_welcome = true,
            Err(Error::RelayRolledBack | Error::RelayRestored) if self.is_restored => {
                self.hang_up(index);

                self.players[index].dial_at = self.now + 10 * STEP_MS;
            }
            Err(error) => {
                let is_accusation =
                    matches!(error, Error::RelayTampered(_) | Error::RelayRolledBack);
                ensure!(
                    !is_accusation,
                    Detection,
                    "r{index} accuses an honest relay: {error}"
                );
                return Err(violation!(
                    Soundness,
                    "r{index} cannot sync: {}: {error}",
                    error.name()
                ));
            }
        }
        Ok(())
    }

    fn exchange(&mut self, index: usize) -> circlestore::Result<SyncStatus> {
        let player = &mut self.players[index];
        if player.connection.is_none() {
            player.syncer.set_checkpoint_rules(player.rules);
            player.syncer.connected("")?;
        }
        let connection = *player
            .connection
            .get_or_insert_with(|| self.relay.connect());
        let frames: Vec<_> = std::iter::from_fn(|| self.relay.receive(connection)).collect();
        frames.iter().for_each(|frame| self.diary.witness(frame));
        let messages: Vec<_> = frames
            .iter()
            .map(|frame| decode(frame))
            .collect::<Result<_, _>>()?;
        for message in &messages {
            self.diary
                .note(|| format!("r{index} gets {}", describe_reply(message)));
        }
        player.syncer.handle(self.now, messages)?;
        for message in player.syncer.poll(self.now)? {
            self.diary
                .note(|| format!("r{index} sends {}", describe_request(&message)));
            self.relay.send(connection, encode(&message));
        }
        let is_dropped = frames.is_empty() && !self.relay.is_open(connection);
        Ok(if is_dropped {
            SyncStatus::Reconnect
        } else {
            player.syncer.standing()
        })
    }

    fn have_an_accident(&mut self, index: usize) -> Checked {
        self.hang_up(index);
        if self.rng.bool() {
            self.crash(index, None)?;
        }
        Ok(())
    }

    /// Ends a device's process, and starts it on its disk or on an `older` image of that. Returns what the disk held.
    pub fn crash(&mut self, index: usize, older: Option<Image>) -> Checked<Image> {
        self.hang_up(index);
        self.diary.note(|| format!("r{index} crashes"));
        let player = &mut self.players[index];
        let image = player.disk.halt();
        player.crashes += 1;
        player.was_restored |= older.is_some();
        player.disk = Disk::holding(older.unwrap_or_else(|| image.clone()));
        player.device = Device::open_in(player.disk.storage(), player.dice.clone())?;
        if let Some(schema) = player.app_schema {
            player.device.set_app_schema(schema)?;
        }
        player.syncer = Syncer::new(&player.device)?;
        Ok(image)
    }

    fn hang_up(&mut self, index: usize) {
        if let Some(connection) = self.players[index].connection.take() {
            self.relay.disconnect(connection);
            self.players[index].syncer.disconnected();
        }
    }
}

/// The circles that a device has in view.
pub fn circles_of(device: &Device) -> Checked<BTreeSet<CircleId>> {
    let rows = device
        .query(
            "SELECT id FROM circlestore_circles WHERE state = 'ready'",
            &[],
        )?
        .rows
        .concat();
    Ok(rows
        .iter()
        .filter_map(|it| it.as_text()?.parse().ok())
        .collect())
}

fn relay_on(engine: &Memory, rng: &mut Rng, now: u64, trims: bool) -> Stepped {
    // Any checkpoint is worth loading, so that devices come to lack some of the writes that they hold.
    let limits = Limits {
        write_cost_bytes: 1 << 20,
        least_saving_bytes: 0,
        ..Limits::default()
    };
    let limits = match trims {
        true => Limits {
            retention: Duration::from_millis(1_500),
            roster_snapshot_changes: 4,
            ..limits
        },
        false => limits,
    };
    let mut relay = Stepped::new(engine.clone(), limits, rng.u64(..));
    relay.set_unix_ms(DAWN_UNIX_MS + now);
    relay
}
