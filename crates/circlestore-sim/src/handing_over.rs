//! A story in which nurses write offline while they are removed, suspended and revoked, and hand that work over. Two managers
//! accept and dismiss it at once, its authors retry it, the schema changes, processes crash, and the relay trims its log or
//! goes back to a backup.
//!
//! Each write adds its own power of two to a sum in the store and to one in the circle. So the sums show how often each has
//! applied, and whether it has applied whole. At the end every write must have applied once, unless a manager has dismissed it.

use std::collections::BTreeSet;

use circlestore::{Audience, CircleId, Device, Invitation, NewStore, Position, WriteId};
use fastrand::Rng;

use crate::{
    catalog::select,
    diary::Diary,
    stage::{Stage, circles_of},
    violation::{Checked, ensure},
};

/// Both are admins. The first has founded the store.
const MANAGERS: [usize; 2] = [0, 1];
const OUTSIDER: usize = 2;
const NURSES: [usize; 3] = [3, 4, 5];
/// Each write has two bits of a sum, so that a second application does not pass for another write.
const MOST_WRITES: usize = 30;
const SCHEMA: &str = "
    CREATE TABLE total (id INTEGER PRIMARY KEY, bits INTEGER /* merge: sum */);
    CREATE TABLE share (circle TEXT NOT NULL PRIMARY KEY REFERENCES circlestore_circles, bits INTEGER /* merge: sum */);
    CREATE TABLE note ( /* write: author(author) */
        circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, author TEXT REFERENCES circlestore_users,
        PRIMARY KEY (circle, id));
    INSERT INTO total VALUES (1, 0);";

struct Visit {
    nurse: usize,
    write: WriteId,
    /// Without one, nothing but its hand-over's mark keeps it from applying twice.
    has_a_note: bool,
}

struct Story {
    stage: Stage,
    circle: CircleId,
    visits: Vec<Visit>,
    dismissed: BTreeSet<WriteId>,
    /// The nurses whose revocation has been asked for.
    shut_out: BTreeSet<usize>,
    columns: usize,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of hand-overs begins".into());
    let mut rng = Rng::with_seed(seed.rotate_left(24)).fork();
    let mut story = Story::begin(Stage::new(rng.fork(), diary.clone()))?;
    story.stage.accident_odds = [0, 100, 25][rng.usize(..3)];
    (0..rng.usize(20..60)).try_for_each(|_| story.step(true))?;
    if rng.bool() {
        story.lose_the_relay()?;
    }
    (0..rng.usize(..30)).try_for_each(|_| story.step(true))?;
    story.finish()?;
    story.check()
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        stage.suspends = true;
        let store = NewStore {
            relays: Vec::new(),
            schema: SCHEMA.into(),
            user: "Ada".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        if stage.rng.u8(..3) == 0 {
            stage.trim_soon();
        }
        let founder = stage.device(0);
        let circle = founder.create_circle("Team")?;
        for player in 1..=NURSES[2] {
            let invite = founder.invite(&format!("r{player}"), false, Invitation::WEEK)?;
            stage.settle()?;
            stage.add(|storage, entropy| Device::join_in(storage, entropy, &invite.code))?;
            stage.settle()?;
            if player != OUTSIDER {
                founder.add_members(circle, &[stage.device(player).user()?], player == 1)?;
            }
        }
        founder.limit_circle_creators(false)?;
        stage.settle()?;
        for nurse in NURSES {
            if stage.rng.bool() {
                stage.device(nurse).create_circle("Her own")?;
            }
        }
        founder.set_admin(stage.device(1).user()?, true)?;
        founder.execute(&format!("INSERT INTO share VALUES ('{circle}', 0)"), &[])?;
        stage.settle()?;
        Ok(Self {
            stage,
            circle,
            visits: Vec::new(),
            dismissed: BTreeSet::new(),
            shut_out: BTreeSet::new(),
            columns: 0,
        })
    }

    /// A revoked device does not send its hand-overs again, so none is revoked where a restore is going to lose them.
    fn step(&mut self, may_revoke: bool) -> Checked {
        let nurse = NURSES[self.stage.rng.usize(..NURSES.len())];
        let manager = MANAGERS[self.stage.rng.usize(..MANAGERS.len())];
        match self.stage.rng.u8(..24) {
            0..6 => self.visit(nurse)?,
            6..10 => self.change_members(nurse)?,
            10..14 => self.decide(manager)?,
            14 | 15 => self.retry(nurse)?,
            16 if may_revoke => self.revoke(nurse)?,
            17 if may_revoke => self.answer_proposals()?,
            18 => {
                self.columns += 1;
                let ddl = format!("ALTER TABLE note ADD COLUMN c{} DEFAULT 1", self.columns);
                allow_refusal(self.stage.device(0).migrate(&ddl))?;
            }
            19 => self.stage.restart_relay(),
            20 => self.stage.set_online(1, !self.stage.players[1].is_online),
            _ => self.stage.set_online(nurse, true),
        }
        self.count_handovers_of(nurse)?;
        let steps = self.stage.rng.usize(..12);
        self.stage.let_pass(steps)
    }

    fn count_handovers_of(&self, nurse: usize) -> Checked {
        let device = self.stage.device(nurse);
        let sql = "SELECT state FROM circlestore_outbox WHERE handover = 'saved'";
        for [state] in select(&device, sql, &[])? {
            if state == "pending" {
                self.stage.diary.count("hand-over: from a suspended device");
            } else if device.status()?.revoked {
                self.stage.diary.count("hand-over: from a revoked device");
            }
        }
        Ok(())
    }

    fn visit(&mut self, nurse: usize) -> Checked {
        let (device, number) = (self.stage.device(nurse), self.visits.len());
        let (bit, has_a_note) = (1_u64 << (2 * number), self.stage.rng.bool());
        let is_online = self.stage.rng.u8(..4) == 0;
        self.stage.set_online(nurse, is_online);
        if number == MOST_WRITES - 1 || !circles_of(&device)?.contains(&self.circle) {
            return Ok(());
        }
        let mut sql =
            format!("UPDATE total SET bits = bits + {bit}; UPDATE share SET bits = bits + {bit};");
        if has_a_note {
            let (circle, user) = (self.circle, device.user()?);
            sql += &format!(
                "INSERT INTO note (circle, id, author) VALUES ('{circle}', '{number}', '{user}')"
            );
        }
        let write = allow_refusal(device.execute(&sql, &[]))?.and_then(|it| it.write);
        (self.visits).extend(write.map(|write| Visit {
            nurse,
            write,
            has_a_note,
        }));
        Ok(())
    }

    fn change_members(&mut self, nurse: usize) -> Checked {
        if self.shut_out.contains(&nurse) {
            return Ok(());
        }
        let (manager, users) = (self.stage.device(0), [self.stage.device(nurse).user()?]);
        let sql = "SELECT role FROM circlestore_members WHERE audience <> 'store' AND user = ?";
        allow_refusal(
            match select::<1>(&manager, sql, &[users[0].to_string().into()])?.is_empty() {
                true => manager.add_members(self.circle, &users, false),
                false => manager.remove_members(self.circle, &users),
            },
        )
        .map(drop)
    }

    /// If she has a circle of her own, this only suspends her.
    fn revoke(&mut self, nurse: usize) -> Checked {
        if self.shut_out.insert(nurse) {
            self.stage
                .device(0)
                .revoke(&[self.stage.device(nurse).user()?], &[])?;
        }
        Ok(())
    }

    fn answer_proposals(&mut self) -> Checked {
        let admin = self.stage.device(1);
        let sql =
            "SELECT '' || id FROM circlestore_proposals WHERE kind NOT IN ('revoked', 'removed')";
        for [id] in select(&admin, sql, &[])? {
            let proposal = Position(id.parse().unwrap_or_default());
            allow_refusal(match self.stage.rng.bool() {
                true => admin.retract_proposal(proposal),
                false => admin.consent_to(proposal),
            })?;
        }
        Ok(())
    }

    fn listed(&self, player: usize) -> Checked<Vec<WriteId>> {
        let ids = select(
            &self.stage.device(player),
            "SELECT id FROM circlestore_handovers",
            &[],
        )?;
        Ok(ids.into_iter().filter_map(|[id]| id.parse().ok()).collect())
    }

    fn decide(&mut self, manager: usize) -> Checked {
        let (device, listed) = (self.stage.device(manager), self.listed(manager)?);
        let Some(id) = self.stage.rng.choice(listed) else {
            return Ok(());
        };
        if self.stage.rng.u8(..5) > 0 {
            return allow_refusal(device.accept_handover(id)).map(drop);
        }
        if allow_refusal(device.dismiss_handover(id))?.is_some() {
            self.stage.diary.count("hand-over: dismissed");
            self.dismissed.insert(id);
        }
        Ok(())
    }

    fn retry(&mut self, nurse: usize) -> Checked {
        let device = self.stage.device(nurse);
        let sql =
            "SELECT id FROM circlestore_outbox WHERE state = 'rejected' AND kind = 'write' LIMIT 1";
        for [id] in select(&device, sql, &[])? {
            if let Ok(id) = id.parse()
                && allow_refusal(device.retry(id))?.is_some()
            {
                self.stage.diary.count("hand-over: retried");
            }
        }
        Ok(())
    }

    fn all_online(&mut self) -> Checked {
        (0..=NURSES[2]).for_each(|it| self.stage.set_online(it, true));
        self.stage.settle()
    }

    fn lose_the_relay(&mut self) -> Checked {
        self.all_online()?;
        let backup = self.stage.backup();
        (0..10).try_for_each(|_| self.step(false))?;
        self.stage.restore(&backup)?;
        let odds = std::mem::take(&mut self.stage.accident_odds);
        (0..=NURSES[2]).for_each(|it| self.stage.set_online(it, true));
        self.stage.let_pass(100)?;
        self.stage.device(0).restart(Audience::Store, None)?;
        self.stage.let_pass(200)?;
        self.stage.device(0).end_restart()?;
        self.stage.settle()?;
        self.stage.accident_odds = odds;
        (self.stage.diary).count("hand-over: the relay goes back to a backup");
        Ok(())
    }

    /// A manager accepts all that is left.
    fn finish(&mut self) -> Checked {
        self.all_online()?;
        self.stage.settle()?;
        (NURSES.into_iter()).try_for_each(|it| self.count_handovers_of(it))?;
        for id in self.listed(0)? {
            self.stage.device(0).accept_handover(id)?;
            self.stage.diary.count("hand-over: accepted");
        }
        self.stage.settle()
    }

    fn check(&self) -> Checked {
        let bits = |player, table| -> Checked<u64> {
            let sql = format!("SELECT '' || bits FROM {table}");
            let found = select::<1>(&self.stage.device(player), &sql, &[])?;
            Ok(found
                .first()
                .and_then(|[it]| it.parse().ok())
                .unwrap_or(u64::MAX))
        };
        let sums = [
            bits(0, "total")?,
            bits(OUTSIDER, "total")?,
            bits(0, "share")?,
            bits(1, "share")?,
        ];
        ensure!(
            sums == [sums[0]; 4],
            Agreement,
            "a write has applied in part: the sums are {sums:x?}"
        );
        for player in MANAGERS.into_iter().chain([OUTSIDER]) {
            let device = self.stage.device(player);
            ensure!(
                self.listed(player)?.is_empty(),
                Outcome,
                "r{player} lists a settled hand-over"
            );
            ensure!(
                device.damaged_audiences()?.is_empty(),
                Agreement,
                "r{player} has a wrong digest"
            );
            let sql = "SELECT id FROM circlestore_outbox WHERE error = 'AlreadyResolved'";
            if !select::<1>(&device, sql, &[])?.is_empty() {
                self.stage.diary.count("hand-over: a repeat loses");
            }
        }
        let seen = select::<1>(
            &self.stage.device(OUTSIDER),
            "SELECT id FROM circlestore__handovers",
            &[],
        )?;
        ensure!(
            seen.is_empty(),
            Secrecy,
            "an outsider has been given a hand-over"
        );
        (self.visits.iter().enumerate()).try_for_each(|(number, visit)| {
            self.check_visit(number, visit, sums[0] >> (2 * number) & 3)
        })
    }

    fn check_visit(&self, number: usize, visit: &Visit, times: u64) -> Checked {
        let device = self.stage.device(visit.nurse);
        let sql =
            "SELECT state || ' ' || coalesce(handover, '') FROM circlestore_outbox WHERE id = ?";
        let state = select::<1>(&device, sql, &[visit.write.to_string().into()])?.pop();
        let (state, status) = (state.map(|[it]| it).unwrap_or_default(), device.status()?);
        ensure!(
            times < 2,
            Outcome,
            "visit {number} has applied {times} times"
        );
        // A suspended device keeps what it has tried to send, and a relay takes nothing after the retention.
        let may_be_missing = self.dismissed.contains(&visit.write)
            || status.suspended && !state.ends_with("saved")
            || self.stage.trims && (state.ends_with("refused") || state == "rejected ")
            || self.stage.is_restored && (state.starts_with("unknown") || status.revoked);
        ensure!(
            times == 1 || may_be_missing,
            Saved,
            "visit {number} of r{} is stranded as `{state}`",
            visit.nurse
        );
        let sql = "SELECT author FROM note WHERE id = ?";
        let authors = select::<1>(&self.stage.device(1), sql, &[number.to_string().into()])?;
        let expected = Vec::from_iter(
            (times == 1 && visit.has_a_note).then_some([device.user()?.to_string()]),
        );
        ensure!(
            authors == expected,
            Outcome,
            "the note of visit {number} is by {authors:?}"
        );
        Ok(())
    }
}

/// The story acts without asking whether it can, so these refusals are part of it.
fn allow_refusal<T>(outcome: circlestore::Result<T>) -> Checked<Option<T>> {
    const EXPECTED: [&str; 9] = [
        "NotAMember",
        "CircleReloading",
        "StoreReloading",
        "Suspended",
        "AlreadyResolved",
        "CannotRetry",
        "UnknownUser",
        "UnknownProposal",
        "Superseded",
    ];
    match outcome {
        Err(error) if EXPECTED.contains(&error.name()) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_is_handed_over_applies_once_and_is_never_stranded() {
        crate::side_by_side::each_seed_holds(1000..1040, play);
    }
}
