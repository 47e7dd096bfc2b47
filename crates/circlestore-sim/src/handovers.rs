//! A story in which circles change hands under default settings, and nobody ever asks to destroy anything.
//!
//! Members add each other, leave and sign out, on stale rosters. Admins revoke, reinstate and confirm. Paper keys,
//! passes and backups are used. At the end everyone who is left comes back, and some device must read all of each
//! circle's applied notes. So the check is by the keys that devices really have, and asks no roster who should.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{
    CircleId, Code, Device, Invitation, ItemState, NewStore, Position, UserId, WriteId,
};
use fastrand::Rng;

use crate::{
    diary::Diary,
    stage::Stage,
    violation::{Checked, ensure},
    world::disk::Image,
};

const ADMINS: usize = 2;
const MEMBERS: usize = 3;
const MOST_DEVICES: usize = 10;
/// Enough steps for a device to connect, catch up and send.
const A_SYNC: usize = 40;
const SCHEMA: &str = "CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, PRIMARY KEY (circle, id));";

struct Story {
    stage: Stage,
    circles: Vec<CircleId>,
    users: Vec<UserId>,
    paper_keys: Vec<Code>,
    backups: BTreeMap<usize, Image>,
    /// Each note with its author, at the place that its id says.
    notes: Vec<(usize, CircleId, WriteId)>,
    applied: BTreeSet<(CircleId, String)>,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of handovers begins".into());
    let rng = Rng::with_seed(seed.rotate_left(24)).fork();
    let mut story = Story::begin(Stage::new(rng, diary.clone()))?;
    for _ in 0..story.stage.rng.usize(15..40) {
        story.act()?;
        let steps = story.stage.rng.usize(..A_SYNC);
        story.stage.let_pass(steps)?;
        story.note_applied()?;
    }
    story.bring_everyone_back()?;
    story.check_circles()
}

/// A query's first column, or nothing if the device shows no rows.
fn texts(device: &Device, sql: &str) -> Vec<String> {
    let rows = device.query(sql, &[]).map(|it| it.rows).unwrap_or_default();
    (rows.iter())
        .filter_map(|it| Some(it[0].as_text()?.to_owned()))
        .collect()
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        stage.suspends = true;
        stage.tries_dead_codes = true;
        let store = NewStore {
            relays: Vec::new(),
            schema: SCHEMA.into(),
            user: "Ada".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        let (founder, mut users) = (stage.device(0), Vec::new());
        founder.limit_circle_creators(false)?;
        for player in 1..ADMINS + MEMBERS {
            let code = founder
                .invite("Ben", player < ADMINS, Invitation::WEEK)?
                .code;
            users.extend((player >= ADMINS).then(|| UserId::enrolled_by(code.id())));
            stage.settle()?;
            stage.add(|storage, entropy| Device::join_in(storage, entropy, &code))?;
        }
        stage.settle()?;
        let mut story = Self {
            stage,
            circles: Vec::new(),
            users,
            paper_keys: Vec::new(),
            backups: BTreeMap::new(),
            notes: Vec::new(),
            applied: BTreeSet::new(),
        };
        for player in ADMINS..ADMINS + MEMBERS {
            let device = story.stage.device(player);
            if story.stage.rng.bool() {
                story.paper_keys.push(device.paper_key()?.code);
            }
            let circle = device.create_circle("Team")?;
            story.circles.push(circle);
            story.write(player, circle)?;
        }
        story.stage.settle()?;
        story.note_applied().map(|()| story)
    }

    fn act(&mut self) -> Checked {
        let rng = &mut self.stage.rng;
        let (admin, player) = (
            rng.usize(..ADMINS),
            rng.usize(ADMINS..self.stage.players.len()),
        );
        let (user, action) = (self.users[rng.usize(..self.users.len())], rng.u8(..24));
        let is_online = rng.u8(..3) > 0;
        self.stage.set_online(player, is_online);
        let (admin, device) = (self.stage.device(admin), self.stage.device(player));
        let own = self.stage.rng.choice(texts(
            &device,
            "SELECT id FROM circlestore_circles ORDER BY id",
        ));
        let circle = own
            .and_then(|it| it.parse().ok())
            .unwrap_or(self.circles[0]);
        self.stage
            .diary
            .note(|| format!("action {action} with r{player}, {user} and {circle}"));
        // Whatever is refused at once has done no harm.
        let _ = match action {
            0..4 => self.write(player, circle),
            4..8 => device.add_members(circle, &[user], true).map(drop),
            8..11 => device.leave_circle(circle).map(drop),
            11 => device.revoke(&[], &[device.id()]).map(drop),
            12 => admin.remove_members(circle, &[user]).map(drop),
            13..15 => admin.revoke(&[user], &[]).map(drop),
            15..17 => admin.revoke(&[], &[device.id()]).map(drop),
            17 => reinstate_all(&admin),
            18 => return self.take_back_all(&[admin, device]),
            19 => [admin, device]
                .iter()
                .try_for_each(|it| it.confirm_user_unverified(user).map(drop)),
            20 => return self.back_up_or_restore(player),
            _ if self.stage.players.len() >= MOST_DEVICES => Ok(()),
            21 => return self.use_a_paper_key(),
            22 => {
                return device
                    .link(Invitation::WEEK)
                    .map_or(Ok(()), |it| self.join(&it.code).map(drop));
            }
            _ => return self.hire_with_a_pass(&admin, &device, circle),
        };
        Ok(())
    }

    fn write(&mut self, player: usize, circle: CircleId) -> circlestore::Result<()> {
        let sql = format!(
            "INSERT INTO note VALUES ('{circle}', '{}')",
            self.notes.len()
        );
        let write = self.stage.device(player).execute(&sql, &[])?.write;
        self.notes.extend(write.map(|it| (player, circle, it)));
        Ok(())
    }

    fn note_applied(&mut self) -> Checked {
        for (id, &(player, circle, write)) in self.notes.iter().enumerate() {
            let item = self.stage.device(player).outbox_item(write)?;
            if item.is_some_and(|it| it.state == ItemState::Applied) {
                self.applied.insert((circle, id.to_string()));
            }
        }
        Ok(())
    }

    fn back_up_or_restore(&mut self, player: usize) -> Checked {
        let older = self.backups.remove(&player);
        let is_backup = older.is_none();
        let image = self.stage.crash(player, older)?;
        self.backups.extend(is_backup.then_some((player, image)));
        // A backup of a revoked device must learn that too, or its keys would pass for the circle's.
        self.stage.players[player].is_gone = false;
        Ok(())
    }

    /// Takes back the revocations and removals too, and lets the devices that have ended ask whether they have.
    fn take_back_all(&mut self, devices: &[Device]) -> Checked {
        for device in devices {
            for id in texts(device, "SELECT '' || id FROM circlestore_proposals") {
                self.stage.diary.count("departure taken back");
                let _ = id.parse().map(|id| device.retract_proposal(Position(id)));
            }
        }
        self.stage.let_pass(A_SYNC)?;
        self.restart_the_revoked()
    }

    fn restart_the_revoked(&mut self) -> Checked {
        for player in 0..self.stage.players.len() {
            if self.stage.device(player).status()?.revoked {
                self.stage.crash(player, None)?;
                self.stage.players[player].is_gone = false;
            }
        }
        Ok(())
    }

    fn join(&mut self, code: &Code) -> Checked<usize> {
        self.stage.let_pass(A_SYNC)?;
        let player = self
            .stage
            .add(|storage, entropy| Device::join_in(storage, entropy, code))?;
        self.stage.let_pass(A_SYNC).map(|()| player)
    }

    /// One that is suspended stays in its drawer.
    fn use_a_paper_key(&mut self) -> Checked {
        if let Some(code) = self.paper_keys.pop() {
            let player = self.join(&code)?;
            if self.stage.players[player].is_gone {
                self.paper_keys.insert(0, code);
            }
        }
        Ok(())
    }

    fn hire_with_a_pass(&mut self, admin: &Device, manager: &Device, circle: CircleId) -> Checked {
        let code = admin.invite("Eve", false, Invitation::WEEK)?.code;
        let user = UserId::enrolled_by(code.id());
        self.users.push(user);
        self.stage.let_pass(A_SYNC)?;
        let pass = (manager.add_members(circle, &[user], true)).map(|_| manager.pass_for(user));
        let player = self.join(&code)?;
        let _ = pass.and_then(|pass| self.stage.device(player).enter_with(&pass));
        Ok(())
    }

    fn bring_everyone_back(&mut self) -> Checked {
        // What was queued offline can suspend again, and a circle's confirmation follows the store's.
        for round in 0..6 {
            self.restart_the_revoked()?;
            (0..self.stage.players.len()).for_each(|it| self.stage.set_online(it, true));
            self.stage.let_pass(2 * A_SYNC)?;
            while !texts(&self.stage.device(0), PROPOSALS).is_empty() {
                self.stage
                    .diary
                    .count("suspension that spared a circle's keys undone");
                reinstate_all(&self.stage.device(0))?;
                self.stage.let_pass(2 * A_SYNC)?;
            }
            if round == 1 {
                (0..self.paper_keys.len()).try_for_each(|_| self.use_a_paper_key())?;
            }
            for player in &self.stage.players {
                (self.users.iter()).for_each(|it| _ = player.device.confirm_user_unverified(*it));
            }
        }
        self.note_applied()
    }

    fn check_circles(&self) -> Checked {
        for circle in &self.circles {
            let reads_all = |device: &Device| {
                let found = texts(
                    device,
                    &format!("SELECT id FROM note WHERE circle = '{circle}'"),
                );
                (self.applied.iter()).all(|(of, id)| of != circle || found.contains(id))
            };
            let mut left = self.stage.players.iter().filter(|it| !it.is_gone);
            ensure!(
                left.any(|it| reads_all(&it.device)),
                Saved,
                "no device can read all of {circle}, and nobody asked to destroy it"
            );
        }
        Ok(())
    }
}

const PROPOSALS: &str =
    "SELECT '' || id FROM circlestore_proposals WHERE content -> 'suspended' NOT NULL";

fn reinstate_all(admin: &Device) -> circlestore::Result<()> {
    let mut ids = texts(admin, PROPOSALS)
        .into_iter()
        .filter_map(|it| it.parse().ok());
    ids.try_for_each(|id| admin.retract_proposal(Position(id)).map(drop))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_circle_loses_its_last_key_unasked() {
        crate::side_by_side::each_seed_holds(1000..1030, play);
    }
}
