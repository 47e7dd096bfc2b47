//! A story in which one admin revokes whom she likes, in a store with default settings, while the members write.
//!
//! Whom she names must be shut out at once. But once everyone has been reinstated, each circle must still have a member
//! with all its rows, and she must manage none. The first device is hers, and she may only read some of the circles.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{
    Allow, Audience, CircleId, Device, Invitation, ItemState, NewStore, Position, WriteId,
};
use fastrand::Rng;

use crate::{
    catalog::select,
    diary::Diary,
    stage::{Stage, circles_of},
    violation::{Checked, ensure},
};

const ROGUE: usize = 0;
const MEMBERS: [usize; 4] = [1, 2, 3, 4];
const SCHEMA: &str = "CREATE TABLE notice (id INTEGER PRIMARY KEY);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, PRIMARY KEY (circle, id));";

struct Note {
    author: usize,
    circle: CircleId,
    write: WriteId,
}

struct Story {
    stage: Stage,
    second_admin: Option<usize>,
    circles: Vec<CircleId>,
    /// Each at the place that its id says.
    notes: Vec<Note>,
    /// The members whom she has named.
    named: BTreeSet<usize>,
    /// Those of them who may be suspended for the other's sake.
    named_with_another: BTreeSet<usize>,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of suspensions begins".into());
    let rng = Rng::with_seed(seed.rotate_left(32)).fork();
    let mut story = Story::begin(Stage::new(rng, diary.clone()).with_consumers_of(seed))?;
    story.stage.accident_odds = 40;
    for _ in 0..story.stage.rng.usize(8..24) {
        match story.stage.rng.u8(..10) {
            0..5 => story.write()?,
            5..8 => story.revoke()?,
            8 => story.check_shut_out()?,
            _ => story.reinstate()?,
        }
        let steps = story.stage.rng.usize(..12);
        story.stage.let_pass(steps)?;
    }
    story.reinstate()?;
    story.check_circles()
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        stage.suspends = true;
        let store = NewStore {
            relays: Vec::new(),
            schema: SCHEMA.into(),
            user: "Rogue".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        if stage.rng.u8(..3) == 0 {
            stage.trim_soon();
        }
        let second_admin = stage.rng.bool().then_some(MEMBERS.len() + 1);
        let rogue = stage.device(ROGUE);
        for player in MEMBERS.into_iter().chain(second_admin) {
            let code = rogue
                .invite("Ada", Some(player) == second_admin, Invitation::WEEK)?
                .code;
            stage.settle()?;
            stage.add(|storage, entropy| Device::join_in(storage, entropy, &code))?;
        }
        rogue.limit_circle_creators(false)?;
        stage.settle()?;
        let mut circles = Vec::new();
        for _ in 0..3 {
            let size = stage.rng.usize(1..=3);
            let members = stage.rng.choose_multiple(MEMBERS, size);
            let manager = stage.device(members[0]);
            let circle = manager.create_circle("Team")?;
            for member in &members[1..] {
                manager.add_members(circle, &[stage.device(*member).user()?], false)?;
            }
            if stage.rng.u8(..3) == 0 {
                manager.add_read_only(circle, &[rogue.user()?])?;
            }
            circles.push(circle);
        }
        stage.settle()?;
        Ok(Self {
            stage,
            second_admin,
            circles,
            notes: Vec::new(),
            named: BTreeSet::new(),
            named_with_another: BTreeSet::new(),
        })
    }

    fn write(&mut self) -> Checked {
        let author = MEMBERS[self.stage.rng.usize(..MEMBERS.len())];
        let (device, is_online) = (self.stage.device(author), self.stage.rng.u8(..3) > 0);
        self.stage.set_online(author, is_online);
        let Some(circle) = self.stage.rng.choice(circles_of(&device)?) else {
            return Ok(());
        };
        if device.status()?.suspended {
            return Ok(());
        }
        let sql = format!(
            "INSERT INTO note VALUES ('{circle}', '{}')",
            self.notes.len()
        );
        let write = device.execute(&sql, &[])?.write;
        (self.notes).extend(write.map(|write| Note {
            author,
            circle,
            write,
        }));
        Ok(())
    }

    fn revoke(&mut self) -> Checked {
        let count = self.stage.rng.usize(1..=2);
        let (mut users, mut devices) = (Vec::new(), Vec::new());
        for member in self.stage.rng.choose_multiple(MEMBERS, count) {
            let device = self.stage.device(member);
            self.named_with_another
                .extend((count > 1).then_some(member));
            // The roster may have forgotten a device that she has named before.
            match self.named.insert(member) && self.stage.rng.bool() {
                true => devices.push(device.id()),
                false => users.push(device.user()?),
            }
        }
        // The only admin is allowed to destroy.
        let destroy = self.second_admin.is_some() && self.stage.rng.bool();
        (self.stage.device(ROGUE)).revoke_with(&users, &devices, &[], Allow { destroy })?;
        Ok(())
    }

    fn check_shut_out(&mut self) -> Checked {
        MEMBERS
            .iter()
            .for_each(|it| self.stage.set_online(*it, true));
        self.stage.settle()?;
        // A write makes sure that the store's latest key is one in use.
        self.stage
            .device(ROGUE)
            .execute("INSERT INTO notice DEFAULT VALUES", &[])?;
        self.stage.settle()?;
        let log = self.stage.log();
        let opens_the_store = |it: &circlestore_protocol::RosterChange| {
            it.audience == Audience::Store && it.change.opening().is_some()
        };
        let opening = log
            .iter()
            .rfind(|it| it.record.entry.roster().is_some_and(opens_the_store));
        for &member in &self.named {
            let device = self.stage.device(member);
            let (status, rows) = (device.status()?, device.query("SELECT id FROM note", &[]));
            let is_out = match rows {
                Ok(it) => status.revoked && it.rows.is_empty(),
                Err(error) => status.suspended && error.name() == "Suspended",
            };
            ensure!(is_out, Secrecy, "r{member} is not shut out");
            let has_no_circle = circles_of(&device)?.is_empty();
            ensure!(
                !(status.suspended && has_no_circle && !self.named_with_another.contains(&member)),
                Secrecy,
                "r{member} is in no circle, and is only suspended"
            );
            let mut wraps = opening.iter().flat_map(|it| &it.wraps);
            ensure!(
                wraps.all(|it| it.wrap.recipient != device.id()),
                Secrecy,
                "r{member} is shut out, and is given the store's next key"
            );
        }
        Ok(())
    }

    fn reinstate(&mut self) -> Checked {
        self.check_shut_out()?;
        let admin = self.stage.device(self.second_admin.unwrap_or(ROGUE));
        for [id] in select(
            &admin,
            "SELECT '' || id FROM circlestore_proposals WHERE kind NOT IN ('revoked', 'removed')",
            &[],
        )? {
            admin.retract_proposal(Position(id.parse().unwrap_or_default()))?;
            self.stage.diary.count("suspension undone");
        }
        self.stage.settle()?;
        for member in MEMBERS {
            let status = self.stage.device(member).status()?;
            ensure!(!status.suspended, Liveness, "r{member} is not reinstated");
            if !status.revoked {
                self.named.remove(&member);
            }
        }
        Ok(())
    }

    fn check_circles(&self) -> Checked {
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for player in &self.stage.players {
            for circle in circles_of(&player.device)? {
                readers.entry(circle).or_default().push(&player.device);
            }
        }
        for circle in &self.circles {
            ensure!(
                readers.contains_key(circle),
                Saved,
                "one admin has erased {circle}"
            );
        }
        for (id, note) in self.notes.iter().enumerate() {
            let author = self.stage.device(note.author);
            let state = author.outbox_item(note.write)?.map(|it| it.state);
            if author.status()?.revoked && state == Some(ItemState::Rejected) {
                continue;
            }
            for reader in &readers[&note.circle] {
                let found = select::<1>(
                    reader,
                    "SELECT id FROM note WHERE id = ?",
                    &[id.to_string().into()],
                )?;
                ensure!(
                    found.len() == 1,
                    Saved,
                    "the note {id} of r{} is gone",
                    note.author
                );
            }
        }
        let rogue = self.stage.device(ROGUE);
        let sql = "SELECT audience FROM circlestore_members WHERE role = 'manager' AND user = ?";
        let managed = select::<1>(&rogue, sql, &[rogue.user()?.to_string().into()])?;
        ensure!(
            managed.is_empty(),
            Outcome,
            "a read-only admin has inherited {managed:?}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_admin_takes_no_circle_under_default_settings() {
        crate::side_by_side::each_seed_holds(1000..1030, play);
    }
}
