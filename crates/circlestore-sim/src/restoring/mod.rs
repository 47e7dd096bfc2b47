//! A story in which the relay loses the end of its log up to three times, and the store resumes.
//!
//! It has a stage and checks of its own, since those of the main story rest on there being one log. A backup may be
//! of any age, also from a history that has lost or from the middle of a recovery. Devices are away, crash, or never
//! return. People write and change members all the while, and are slow to restart the store and to answer doubts.
//!
//! | module | what it does |
//! | --- | --- |
//! | `people` | the steps that the story and the scenes are made of |
//! | `chronicle` | checks each record as it is appended: who may read it, and who asked for it |
//! | `ledger` | reads the fate of each write from a device's tables |
//! | `outboxes` | checks that no lost write shows as applied meanwhile |
//! | `verdict` | checks at the end that all agree, no verdict within the cut has changed, and no write was erased |

mod chronicle;
mod ledger;
mod outboxes;
mod people;

#[cfg(test)]
mod scenes;
mod verdict;

use circlestore::{Audience, CircleId};
use fastrand::Rng;

use self::{
    chronicle::{Chronicle, History},
    ledger::Written,
    people::{Backup, Restore},
    verdict::Loss,
};
use crate::{
    diary::Diary,
    stage::Stage,
    violation::{Checked, ensure},
};

/// The founder. She is never revoked, and always returns.
const ADMIN: usize = 0;
/// How many rows each audience's claims, and the store's parents, compete for.
const KEYS: u8 = 4;

struct Story {
    stage: Stage,
    chronicle: Chronicle,
    /// What every backup has.
    first_history: Option<History>,
    writes: Vec<Written>,
    columns: usize,
    losses: Vec<Loss>,
}

/// How often things happen, in a hundred steps.
#[derive(Clone, Copy)]
struct Odds {
    changes: u8,
    migrations: u8,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of a relay that loses its log begins".into());
    let mut rng = Rng::with_seed(!seed).fork();
    let odds = Odds {
        changes: [2, 8, 18][rng.usize(..3)],
        migrations: [0, 0, 3][rng.usize(..3)],
    };
    let mut stage = Stage::new(rng.fork(), diary.clone()).with_consumers_of(seed);
    if rng.u8(..4) == 0 {
        stage.trim_soon();
    }
    let mut story = Story::found(stage)?;
    story.cast()?;
    let mut backups = vec![story.back_up()?];
    story.first_history = Some(story.chronicle.history.clone());
    story.stage.accident_odds = [0, 200, 60][rng.usize(..3)];
    let losses = [1, 1, 2, 2, 3][rng.usize(..5)];
    for _ in 0..losses {
        (0..rng.usize(10..60)).try_for_each(|_| story.step(odds, &mut backups))?;
        let backup = backups[rng.usize(..backups.len())].clone();
        if losses == 1 && rng.u8(..3) == 0 {
            story.lose_and_heal_patiently(&backup)?;
            continue;
        }
        let how = if rng.u8(..10) < 6 {
            Restore::Declared
        } else {
            Restore::CopiedBack
        };
        story.lose_the_log(&backup, how)?;
        story.scatter();
    }
    (0..rng.usize(..60)).try_for_each(|_| story.step(odds, &mut backups))?;
    story.finish()?;
    story.check_the_end()?;
    if rng.u8(..3) == 0 {
        story.lose_a_removal(odds)?;
    }
    Ok(())
}

impl Story {
    /// Two admins and four others, of whom the first has two devices. Two circles, with three members each.
    fn cast(&mut self) -> Checked {
        let b = self.hire(true)?;
        let [p, q, r, s] = [
            self.hire(false)?,
            self.hire(false)?,
            self.hire(false)?,
            self.hire(false)?,
        ];
        self.link(p)?;
        self.circle(p, &[q], &[r])?;
        self.circle(q, &[], &[s, b]).map(drop)
    }

    fn circle(
        &mut self,
        creator: usize,
        managers: &[usize],
        members: &[usize],
    ) -> Checked<CircleId> {
        let circle = self
            .create_circle(creator)?
            .expect("the creator is in the store");
        for player in managers.iter().chain(members) {
            self.add(
                creator,
                circle,
                self.user(*player)?,
                managers.contains(player),
            )?;
        }
        self.settle()?;
        for &player in managers.iter().chain(members) {
            let is_in = self.view(player)?.ready.contains(&circle.into());
            ensure!(
                is_in,
                Liveness,
                "r{player} has been added to the new circle {circle}, and is not in it"
            );
        }
        Ok(circle)
    }

    /// After a loss some devices are away, and some never return.
    fn scatter(&mut self) {
        for player in 0..self.stage.players.len() {
            let odds = if self.stage.players[player].is_online {
                35
            } else {
                75
            };
            let is_away = self.stage.rng.u8(..100) < odds;
            self.stage.set_online(player, !is_away);
            self.stage.players[player].is_gone |= player != ADMIN && self.stage.rng.u8(..100) < 8;
        }
    }

    fn lose_and_heal_patiently(&mut self, backup: &Backup) -> Checked {
        self.stage.accident_odds = 0;
        let players = 0..self.stage.players.len();
        players
            .clone()
            .for_each(|it| self.stage.set_online(it, it == ADMIN));
        self.settle()?;
        self.lose_the_log(backup, Restore::Declared)?;
        self.losses[0].is_healed_patiently = true;
        players.for_each(|it| self.stage.set_online(it, true));
        self.let_pass(150)?;
        self.restart(ADMIN, Audience::Store, None)?;
        self.let_pass(300)?;
        for player in self.present() {
            let doubts = ledger::doubts(&self.stage.device(player))?;
            ensure!(
                doubts.is_empty(),
                Liveness,
                "every device was heard, but r{player} is in doubt: {doubts:?}"
            );
        }
        self.end_restart(ADMIN)?;
        self.let_pass(100)
    }

    /// Too rare by chance: the store resumes without any device that had read a removal. Those then return.
    fn lose_a_removal(&mut self, odds: Odds) -> Checked {
        let others = Vec::from_iter(self.present().into_iter().filter(|it| *it != ADMIN));
        let [out, remover, witness, newcomer] = self.stage.rng.choose_multiple(others, 4)[..]
        else {
            return Ok(());
        };
        let is_apart =
            [ADMIN, remover, witness].map(|it| self.user(it).ok() != self.user(out).ok());
        if is_apart.contains(&false) {
            return Ok(());
        }
        let circle = self.circle(remover, &[out], &[witness])?;
        let mut backups = vec![self.back_up()?];
        let players = 0..self.stage.players.len();
        let knows = |it| [remover, witness].contains(&it);
        players
            .clone()
            .for_each(|it| self.stage.set_online(it, knows(it)));
        self.put_out(remover, circle.into(), self.user(out)?)?;
        self.settle()?;
        let how = [Restore::Declared, Restore::CopiedBack][self.stage.rng.usize(..2)];
        self.lose_the_log(&backups[0].clone(), how)?;
        players.for_each(|it| self.stage.set_online(it, !knows(it)));
        self.write(witness, &[circle.into()], "")?;
        self.add(out, circle, self.user(newcomer)?, false)?;
        self.let_pass(60)?;
        self.restart(ADMIN, Audience::Store, None)?;
        self.let_pass(60)?;
        self.end_restart(ADMIN)?;
        self.stage.set_online(witness, true);
        self.let_pass(60)?;
        if self.stage.rng.bool() {
            self.confirm_unseen()?;
        }
        (0..15).try_for_each(|_| self.step(odds, &mut backups))?;
        self.finish()?;
        self.check_the_end().map(drop)
    }

    fn step(&mut self, odds: Odds, backups: &mut Vec<Backup>) -> Checked {
        let rng = &mut self.stage.rng;
        let (player, action) = (rng.usize(..self.stage.players.len()), rng.u8(..100));
        let is_recovering = !self.losses.is_empty();
        match action {
            _ if self.stage.players[player].is_gone => {}
            _ if action < odds.migrations => self.migrate(player % 2)?,
            _ if action < odds.migrations + odds.changes => self.change_members(player)?,
            0..62 => self.write_at_random(player)?,
            62..72 => self
                .stage
                .set_online(player, !self.stage.players[player].is_online),
            72..76 => backups.push(self.back_up()?),
            76 => self.stage.restart_relay(),
            77..79 if !is_recovering => self.enrol_at_random(player)?,
            79..92 if is_recovering => self.restart_at_random(player)?,
            92..97 if is_recovering => self.answer_doubts(player, false)?,
            97 if is_recovering => self.confirm_unseen()?,
            _ => {}
        }
        let steps = self.stage.rng.usize(..14);
        self.let_pass(steps)?;
        self.check_outbox(player)
    }

    fn enrol_at_random(&mut self, player: usize) -> Checked {
        [ADMIN, player]
            .into_iter()
            .for_each(|it| self.stage.set_online(it, true));
        self.settle()?;
        match self.stage.rng.bool() && self.present().contains(&player) {
            true => self.link(player).map(drop),
            false => self.hire(false).map(drop),
        }
    }

    fn restart_at_random(&mut self, player: usize) -> Checked {
        let ready = self.view(player)?.ready;
        let rng = &mut self.stage.rng;
        let (admin, from) = (
            rng.usize(..2),
            Some(rng.usize(..self.stage.players.len())).filter(|_| rng.u8(..3) == 0),
        );
        match (rng.u8(..4), rng.choice(ready)) {
            (0, _) => self.end_restart(admin),
            (1, Some(circle @ Audience::Circle(_))) => self.restart(player, circle, from).map(drop),
            _ => self.restart(admin, Audience::Store, from).map(drop),
        }
    }

    fn change_members(&mut self, player: usize) -> Checked {
        let (view, founder) = (self.view(player)?, self.user(ADMIN)?);
        let audiences = std::collections::BTreeSet::from_iter(view.roles.keys().map(|it| it.0));
        let rng = &mut self.stage.rng;
        let Some(audience) = rng.choice(audiences) else {
            return Ok(());
        };
        let (anyone, member) = (
            rng.choice(view.members(Audience::Store)),
            rng.choice(view.members(audience)),
        );
        let is_manager = rng.bool();
        match (rng.u8(..10), audience, anyone.zip(member)) {
            (0, ..) => self.create_circle(player).map(drop),
            (1..5, Audience::Circle(circle), Some((user, _))) => {
                self.add(player, circle, user, is_manager).map(drop)
            }
            (5.., _, Some((_, user))) if (audience, user) != (Audience::Store, founder) => {
                self.put_out(player, audience, user).map(drop)
            }
            _ => Ok(()),
        }
    }

    fn write_at_random(&mut self, player: usize) -> Checked {
        let (ready, number) = (self.view(player)?.ready, self.writes.len());
        let rng = &mut self.stage.rng;
        let count = [1, 1, 1, 2, 3][rng.usize(..5)];
        let audiences = rng.choose_multiple(ready, count);
        let mut more = String::new();
        for &audience in &audiences {
            let key = rng.u8(..KEYS);
            let in_claim = format!("claim WHERE audience = '{audience}' AND id = {key}");
            more += &match (rng.u8(..8), audience) {
                (0..3, _) => format!(
                    "INSERT INTO claim SELECT '{audience}', {key}, {number} WHERE NOT EXISTS (SELECT 1 FROM {in_claim});"
                ),
                (3, _) => format!("DELETE FROM {in_claim};"),
                (4 | 5, Audience::Store) => format!(
                    "INSERT INTO parent SELECT 'p{key}' WHERE 'p{key}' NOT IN (SELECT id FROM parent);"
                ),
                (6, Audience::Store) if audiences.len() == 1 => {
                    format!("DELETE FROM parent WHERE id = 'p{key}';")
                }
                (4..7, Audience::Circle(_)) => format!(
                    "INSERT INTO child SELECT '{audience}', {number}, id FROM parent WHERE id >= 'p{key}' LIMIT 1;"
                ),
                _ => String::new(),
            };
        }
        match audiences.is_empty() {
            true => Ok(()),
            false => self.write(player, &audiences, &more).map(drop),
        }
    }
}
