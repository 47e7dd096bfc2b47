//! A story in which the relay is restored from an old backup, and an admin restarts the store.
//!
//! It has a stage and a checker of its own, since those of the main story rest on there being one log. The
//! first device is the admin's, and is in no circle. The second manages every circle.
//!
//! The lost part of the log has writes, joins, new circles, removals, revocations and migrations. The
//! restored relay accepts writes before anyone notices. Devices are offline, have pending writes, crash
//! while they give back, or never return.

mod ledger;
#[cfg(test)]
mod scenes;

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{
    Audience, CircleId, Device, DeviceId, Invitation, ItemState, NewStore, UserId, Value,
};
use circlestore_protocol::{Change, CircleChange, StoreChange, StoreFormat, WriteKind};
use fastrand::Rng;

use self::ledger::{Ledger, LedgerWrite, Removal, lists};
use crate::{
    diary::Diary,
    stage::{Stage, circles_of},
    violation::{Checked, ensure},
};

const ADMIN: usize = 0;
const MANAGER: usize = 1;

struct Story {
    stage: Stage,
    ledger: Ledger,
    /// Each player's user, and her device.
    users: Vec<(UserId, DeviceId)>,
    /// Who has been added to each circle, and not removed.
    circles: BTreeMap<CircleId, BTreeSet<usize>>,
    revoked: BTreeSet<usize>,
    columns: usize,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    play_in_format(seed, diary, StoreFormat::NEWEST)
}

fn play_in_format(seed: u64, diary: &Diary, format: StoreFormat) -> Checked {
    diary.note(|| "the story of a restored relay begins".into());
    let mut story = Story::begin(
        Stage::new(Rng::with_seed(!seed).fork(), diary.clone()),
        format,
    )?;
    story.lose_and_restart()?;
    if story.stage.rng.u8(..4) == 0 {
        diary.count("restart: a second restore");
        story.lose_and_restart()?;
    }
    story.show_an_old_log()
}

impl Story {
    fn begin(mut stage: Stage, format: StoreFormat) -> Checked<Self> {
        let store = NewStore {
            relays: Vec::new(),
            schema: ledger::SCHEMA.into(),
            user: "Admin".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        if format != StoreFormat::NEWEST {
            stage.device(ADMIN).found_in_format(format)?;
        }
        stage.settle()?;
        let admin = stage.device(ADMIN);
        admin.execute(
            &(ledger::first_rows(Audience::Store) + "INSERT INTO latest VALUES ('', NULL)"),
            &[],
        )?;
        let users = vec![(admin.user()?, admin.id())];
        let (ledger, circles, revoked, columns) = Default::default();
        let mut story = Self {
            stage,
            ledger,
            users,
            circles,
            revoked,
            columns,
        };
        (0..story.stage.rng.usize(3..=5)).try_for_each(|_| story.hire())?;
        story.create_circle()?;
        (0..3).try_for_each(|_| story.write(false))?;
        Ok(story)
    }

    fn lose_and_restart(&mut self) -> Checked {
        self.bring_everyone_back()?;
        // Some devices read nothing after the backup, so the restored relay serves them.
        let away: Vec<_> = self
            .others()
            .into_iter()
            .filter(|_| self.stage.rng.u8(..4) == 0)
            .collect();
        away.iter().for_each(|it| self.stage.set_online(*it, false));
        let (backup, restored_at) = (self.stage.backup(), self.stage.log().len());
        // Kept writes then expire, and at times all that could bring a new device or circle back.
        let is_old = self.stage.rng.u8(..4) == 0;
        self.stage.accident_odds = 60;
        for _ in 0..self.stage.rng.usize(5..25) {
            self.act(is_old, &away)?;
        }
        if is_old {
            [ADMIN, MANAGER]
                .into_iter()
                .for_each(|it| self.stage.set_online(it, true));
            self.stage.settle()?;
            if restored_at % 3 == 0 {
                self.crowd_out_old_changes()?;
            }
            self.stage.skip_a_fortnight();
            self.write_on(ADMIN, true)?;
            self.stage.settle()?;
        }
        let latest = self.note_survivors(is_old)?;
        // Half of the time the relay's folder is only copied back.
        let is_told = restored_at % 2 == 0;
        let has_read_further = self.stage.device(ADMIN).status()?.position.0 > restored_at as u64;
        match is_told {
            true => self.stage.restore(&backup)?,
            false => self.stage.put_back(&backup),
        }

        self.stage.accident_odds = 60;
        away.iter().for_each(|it| self.stage.set_online(*it, true));
        // Either of these would tell the relay that it is old, and it would then take no write. So they
        // are mostly away.
        let are_away = !is_told && restored_at % 8 != 7;
        let silent = [ADMIN, MANAGER].into_iter();
        let silent =
            Vec::from_iter(silent.filter(|it| are_away && self.stage.players[*it].is_online));
        silent
            .iter()
            .for_each(|it| self.stage.set_online(*it, false));
        (0..self.stage.rng.usize(..6)).try_for_each(|_| self.write(false))?;
        self.stage.let_pass(15)?;
        silent
            .iter()
            .for_each(|it| self.stage.set_online(*it, true));
        let log = self.stage.log();
        if log[restored_at..]
            .iter()
            .any(|it| it.record.entry.write().is_some_and(|it| it.has_changes()))
        {
            ensure!(
                !(is_told && has_read_further),
                Secrecy,
                "a restored relay takes a write before the admin has given back what it lacks"
            );
            self.stage
                .diary
                .count("restart: a write accepted meanwhile");
        }
        self.stage.set_online(ADMIN, true);
        self.stage.device(ADMIN).restart_store()?;
        if self.stage.rng.bool() {
            self.interrupt_the_restart(restored_at)?;
        }
        for _ in 0..self.stage.rng.usize(..10) {
            self.write(false)?;
            self.toggle_one(&[ADMIN]);
            self.stage.let_pass(5)?;
        }
        self.bring_everyone_back()?;
        self.count_paths(restored_at);
        self.check(restored_at, &latest)
    }

    /// Leaves the admin and the manager no room to keep the roster changes so far beyond the retention.
    fn crowd_out_old_changes(&mut self) -> Checked {
        let manager = self.stage.device(MANAGER);
        for &circle in self.circles.keys().take(1) {
            for number in 0..250 {
                manager.rename_circle(circle, &format!("{number:0256}"))?;
            }
        }
        self.stage.settle()
    }

    /// Takes the admin's device away for a while as soon as the restart is in the log, so that others could
    /// get ahead of it.
    fn interrupt_the_restart(&mut self, restored_at: usize) -> Checked {
        for _ in 0..100 {
            let log = self.stage.log();
            let mut changes = log[restored_at..]
                .iter()
                .filter_map(|it| it.record.entry.roster());
            if changes.any(|it| matches!(it.change, Change::Store(StoreChange::Restart(_)))) {
                break;
            }
            self.stage.let_pass(1)?;
        }
        self.stage.set_online(ADMIN, false);
        self.stage.let_pass(40)?;
        self.stage.set_online(ADMIN, true);
        Ok(())
    }

    /// One thing that happens in the part of the log that will be lost.
    fn act(&mut self, is_old: bool, away: &[usize]) -> Checked {
        let victim = self.stage.rng.choice(self.others());
        match (self.stage.rng.u8(..20), victim) {
            (0, _) if !is_old => self.hire()?,
            (1, _) if !is_old => self.create_circle()?,
            (2, Some(victim)) => self.revoke(victim)?,
            (3 | 4, Some(victim)) => self.remove(victim)?,
            (5, _) => {
                self.columns += 1;
                self.stage.device(ADMIN).migrate(&format!(
                    "ALTER TABLE note ADD COLUMN c{} TEXT",
                    self.columns
                ))?;
            }
            (6..=8, _) => self.toggle_one(away),
            _ => self.write(true)?,
        }
        let steps = self.stage.rng.usize(..8);
        self.stage.let_pass(steps)
    }

    /// The players who are neither the admin nor the manager, and are still there.
    fn others(&self) -> Vec<usize> {
        let players = MANAGER + 1..self.stage.players.len();
        players
            .filter(|it| !self.stage.players[*it].is_gone && !self.revoked.contains(it))
            .collect()
    }

    fn toggle_one(&mut self, but: &[usize]) {
        let player = self.stage.rng.usize(..self.stage.players.len());
        if !but.contains(&player) {
            self.stage
                .set_online(player, !self.stage.players[player].is_online);
        }
    }

    fn bring_everyone_back(&mut self) -> Checked {
        (0..self.stage.players.len()).for_each(|it| self.stage.set_online(it, true));
        self.stage.settle()
    }

    fn hire(&mut self) -> Checked {
        self.stage.set_online(ADMIN, true);
        let code = self
            .stage
            .device(ADMIN)
            .invite("Nurse", false, Invitation::WEEK)?
            .code;
        self.stage.settle()?;
        // At times nobody but the new device reads its join.
        let is_unseen = self.users.len() > MANAGER + 2 && self.stage.rng.bool();
        (0..self.stage.players.len())
            .filter(|_| is_unseen)
            .for_each(|it| self.stage.set_online(it, false));
        let player = self
            .stage
            .add(|storage, entropy| Device::join_in(storage, entropy, &code))?;
        self.stage.settle()?;
        let device = self.stage.device(player);
        self.users.push((device.user()?, device.id()));
        Ok(())
    }

    fn create_circle(&mut self) -> Checked {
        self.stage.set_online(MANAGER, true);
        self.stage.settle()?;
        let manager = self.stage.device(MANAGER);
        let members: BTreeSet<_> = self
            .others()
            .into_iter()
            .filter(|_| self.stage.rng.u8(..4) > 0)
            .collect();
        let circle = manager.create_circle("Team")?;
        manager.execute(&ledger::first_rows(circle.into()), &[])?;
        if !members.is_empty() {
            manager.add_members(
                circle,
                &Vec::from_iter(members.iter().map(|it| self.users[*it].0)),
                false,
            )?;
        }
        self.circles
            .insert(circle, members.into_iter().chain([MANAGER]).collect());
        self.stage.settle()
    }

    fn revoke(&mut self, victim: usize) -> Checked {
        self.stage.set_online(ADMIN, true);
        self.stage.settle()?;
        self.stage
            .device(ADMIN)
            .revoke(&[self.users[victim].0], &[])?;
        self.revoked.insert(victim);
        self.note_removal(victim, Audience::Store)
    }

    fn remove(&mut self, victim: usize) -> Checked {
        let circles = self
            .circles
            .iter_mut()
            .filter(|(_, members)| members.contains(&victim));
        let Some((&circle, members)) = self.stage.rng.choice(circles.collect::<Vec<_>>()) else {
            return Ok(());
        };
        members.remove(&victim);
        self.stage.set_online(MANAGER, true);
        self.stage
            .device(MANAGER)
            .remove_members(circle, &[self.users[victim].0])?;
        self.note_removal(victim, circle.into())
    }

    fn note_removal(&mut self, victim: usize, from: Audience) -> Checked {
        self.stage.settle()?;
        let reads = |index: usize| {
            from.circle()
                .is_none_or(|it| self.circles[&it].contains(&index))
        };
        let players = self.stage.players.iter().enumerate();
        let witnesses = players.filter(|(index, it)| it.is_online && !it.is_gone && reads(*index));
        let witnesses = witnesses.map(|(_, it)| it.device.id()).collect();
        self.ledger.removals.push(Removal {
            user: self.users[victim].0,
            from,
            witnesses,
        });
        Ok(())
    }

    fn write(&mut self, is_ordered: bool) -> Checked {
        let player = self.stage.rng.usize(..self.stage.players.len());
        self.write_on(player, is_ordered)
    }

    /// A write that `is_ordered` also says that it is the store's latest.
    fn write_on(&mut self, player: usize, is_ordered: bool) -> Checked {
        if self.stage.players[player].is_gone {
            return Ok(());
        }
        let (device, user) = (self.stage.device(player), self.users[player].0);
        // A device that is reading a restored log takes no write at first, and then may lack a circle's rows.
        let store = device.status()?.audiences.remove(&Audience::Store);
        if store.is_some_and(|it| it.state == circlestore::AudienceState::Reloading) {
            return Ok(());
        }
        let has_rows = |audience: &Audience| {
            let found = device.query(
                "SELECT 1 FROM counter WHERE audience = ?",
                &[audience.to_string().into()],
            );
            found.is_ok_and(|it| !it.rows.is_empty())
        };
        let circle = self
            .stage
            .rng
            .choice(circles_of(&device)?)
            .map(Audience::from);
        let mut audiences: Vec<_> = [Audience::Store]
            .into_iter()
            .chain(circle)
            .filter(has_rows)
            .collect();
        if audiences.len() == 2 && self.stage.rng.u8(..3) > 0 {
            audiences.remove(self.stage.rng.usize(..2));
        }
        let has_note = self.stage.rng.bool();
        let Some(mut sql) = self
            .ledger
            .next_write(user, &audiences, has_note)
            .filter(|_| !audiences.is_empty())
        else {
            return Ok(());
        };
        if is_ordered && audiences[0] == Audience::Store {
            sql += &format!("UPDATE latest SET write = {}", self.ledger.writes.len());
        }
        if let Some(id) = device.execute(&sql, &[])?.write {
            self.stage
                .diary
                .note(|| format!("r{player} makes write {id} in {audiences:?}"));
            self.ledger.writes.push(LedgerWrite {
                id,
                player,
                user,
                audiences,
                has_note,
            });
        }
        Ok(())
    }

    /// Just before the restore: loses a device, and notes which writes the admin and the manager hold. Returns
    /// the writes that the log has before the latest which the admin's device had read.
    fn note_survivors(&mut self, is_old: bool) -> Checked<BTreeSet<usize>> {
        if let Some(lost) = self
            .stage
            .rng
            .choice(self.others())
            .filter(|_| self.stage.rng.bool())
        {
            self.stage.set_online(lost, false);
            self.stage.players[lost].is_gone = true;
        }
        let log = self.stage.log();
        let position_of = |write: &LedgerWrite| {
            let found = log
                .iter()
                .position(|it| it.record.entry.first_id() == write.id);
            found.map(|index| index as u64 + 1)
        };
        let mut ordered = Vec::new();
        for holder in [ADMIN, MANAGER] {
            let device = self.stage.device(holder);
            let read = device.status()?.position.0;
            let audiences = match holder {
                ADMIN => vec![Audience::Store],
                _ => circles_of(&device)?
                    .into_iter()
                    .map(Audience::from)
                    .collect(),
            };
            for audience in audiences {
                for (index, count) in self
                    .ledger
                    .counts(&device, audience)?
                    .into_iter()
                    .enumerate()
                {
                    let position = position_of(&self.ledger.writes[index])
                        .filter(|it| count == 1 && *it <= read);
                    self.ledger.due.extend(position.map(|_| (index, audience)));
                    ordered.extend(position.filter(|_| holder == ADMIN).map(|it| (it, index)));
                }
            }
        }
        self.stage
            .diary
            .note(|| format!("the relay is restored, from a backup that is old: {is_old}"));
        let latest = self
            .latest(ADMIN)?
            .and_then(|latest| ordered.iter().find(|it| it.1 == latest));
        let earlier = ordered
            .iter()
            .filter(|it| latest.is_some_and(|latest| it.0 < latest.0));
        Ok(earlier.map(|it| it.1).collect())
    }

    fn latest(&self, player: usize) -> Checked<Option<usize>> {
        Ok(
            match self
                .stage
                .device(player)
                .query("SELECT write FROM latest", &[])?
                .rows
                .concat()[..]
            {
                [Value::Integer(index)] => Some(index as usize),
                _ => None,
            },
        )
    }

    fn count_paths(&self, restored_at: usize) {
        let count = |path: &str| self.stage.diary.count(format!("restart: {path}"));
        for entry in self.stage.log()[restored_at..]
            .iter()
            .map(|it| &it.record.entry)
        {
            let is_anothers = entry.actor() != entry.author;
            if let Some(write) = entry.write() {
                match &write.kind {
                    WriteKind::Returned(_) if write.is_spanning() => {
                        count("a write given back whole across audiences")
                    }
                    WriteKind::Returned(_) if is_anothers => {
                        count("a write given back by another device")
                    }
                    WriteKind::Returned(_) => count("a write given back by its author"),
                    WriteKind::Restated(_) if write.in_store => count("the store restated"),
                    WriteKind::Restated(_) => count("a circle restated"),
                    _ => {}
                }
            }
            match entry.roster().map(|it| (it.returned.is_some(), &it.change)) {
                Some((true, _)) if is_anothers => count("a change given back by another device"),
                Some((true, Change::Store(StoreChange::Join { .. }))) => {
                    count("a device enrols again by itself")
                }
                Some((
                    false,
                    Change::Store(StoreChange::Revoke { .. })
                    | Change::Circle(CircleChange::Remove { .. }),
                )) => count("a removal made again"),
                _ => {}
            }
        }
    }

    /// `superseded` are the writes that a later one had replaced as the store's latest.
    fn check(&mut self, restored_at: usize, superseded: &BTreeSet<usize>) -> Checked {
        let admin = self.stage.device(ADMIN);
        let present: Vec<_> = [ADMIN, MANAGER].into_iter().chain(self.others()).collect();
        let is_in = |player: usize, audience: &Audience| {
            audience
                .circle()
                .is_none_or(|it| self.circles[&it].contains(&player))
        };
        for (index, write) in self.ledger.writes.iter().enumerate() {
            if present.contains(&write.player)
                && write.audiences.iter().all(|it| is_in(write.player, it))
            {
                self.ledger
                    .due
                    .extend(write.audiences.iter().map(|it| (index, *it)));
                let state = self
                    .stage
                    .device(write.player)
                    .outbox_item(write.id)?
                    .map(|it| it.state);
                ensure!(
                    matches!(state, Some(ItemState::Applied | ItemState::Saved)),
                    Outcome,
                    "after a restore, write {} of r{} is {state:?}",
                    write.id,
                    write.player
                );
            }
        }
        self.ledger.check_removals(
            &self.stage.log(),
            restored_at,
            &self.users.iter().copied().collect(),
        )?;
        for Removal { user, from, .. } in &self.ledger.removals {
            ensure!(
                !lists(&admin, *from, *user)?,
                Secrecy,
                "after a restore, {user} is back in {from}"
            );
        }
        let mut digests = BTreeMap::new();
        for &player in &present {
            let device = self.stage.device(player);
            let circles = self
                .circles
                .keys()
                .copied()
                .filter(|it| is_in(player, &(*it).into()));
            let (is, ought) = (circles_of(&device)?, circles.collect());
            ensure!(
                is.is_subset(&ought),
                Secrecy,
                "after a restore, r{player} reads {is:?}"
            );
            ensure!(
                is == ought,
                Liveness,
                "after a restore, r{player} reads {is:?}, and not {ought:?}"
            );
            let status = device.status()?;
            for audience in is.into_iter().map(Audience::from).chain([Audience::Store]) {
                self.ledger.check_rows(player, &device, audience)?;
                let digest = &status.audiences[&audience].digest;
                ensure!(
                    digests.entry(audience).or_insert(*digest) == digest,
                    Agreement,
                    "after a restore, r{player} has other rows in {audience}"
                );
            }
        }
        let latest = self.latest(ADMIN)?;
        ensure!(
            latest.is_none_or(|it| !superseded.contains(&it)),
            Order,
            "after a restore, write {latest:?} has come after one that had replaced it"
        );
        if self.columns > 0 {
            let has_all = admin
                .query(&format!("SELECT c{} FROM note", self.columns), &[])
                .is_ok();
            ensure!(has_all, Saved, "after a restore, a migration is missing");
            self.stage.diary.count("restart: a migration given back");
        }
        Ok(())
    }

    /// A dishonest relay goes back to a log that has every restart so far. No device may follow it.
    fn show_an_old_log(&mut self) -> Checked {
        let backup = self.stage.backup();
        let present: Vec<_> = [ADMIN, MANAGER].into_iter().chain(self.others()).collect();
        self.stage
            .device(ADMIN)
            .execute("UPDATE latest SET write = -1", &[])?;
        self.stage.settle()?;
        self.stage.put_back(&backup);
        self.stage.accident_odds = 0;
        self.stage.let_pass(40)?;
        for player in present {
            let rows = self
                .stage
                .device(player)
                .query("SELECT write FROM latest", &[])?
                .rows;
            ensure!(
                self.stage.players[player].is_turned_away && rows == [[Value::Integer(-1)]],
                Detection,
                "r{player} follows a relay back to an old log, with no new restart"
            );
        }
        self.stage
            .diary
            .count("restart: a device is sent to a log that it has left behind");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_store_recovers_whatever_the_seed() {
        play_seeds(StoreFormat::NEWEST, 0..12);
    }

    /// The thousand seeds play only stores in the newest format.
    #[test]
    fn a_restored_store_in_the_first_format_recovers_too() {
        play_seeds(StoreFormat::FIRST, 0..60);
    }

    /// The manager reads the start of the first restating, and a checkpoint takes her past its end.
    #[test]
    fn a_device_does_not_wait_after_a_second_restore_for_a_restating_from_the_first() {
        play_seeds(StoreFormat::NEWEST, 410_346..410_347);
    }

    fn play_seeds(format: StoreFormat, usual: std::ops::Range<u64>) {
        let seeds = std::env::var("RESTORE_SEEDS").map_or(usual, |it| {
            let (first, end) = it.split_once("..").expect("RESTORE_SEEDS is FIRST..END");
            first.parse().unwrap()..end.parse().unwrap()
        });
        let is_one = seeds.end - seeds.start == 1;
        let failed = seeds.filter_map(|seed| {
            let diary = Diary::new(is_one);
            let violation = play_in_format(seed, &diary, format).err()?;
            diary.trace().iter().for_each(|line| println!("{line}"));
            Some(format!(
                "{seed}: {}",
                diary.with_names(&violation.to_string())
            ))
        });
        let failed = failed.collect::<Vec<_>>().join("\n");
        assert!(failed.is_empty(), "{failed}");
    }
}
