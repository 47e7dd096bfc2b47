//! What people do in the story: they write, change members, lose the log, and answer what the recovery asks.

use std::{collections::BTreeSet, time::Duration};

use circlestore::{
    Audience, CircleId, Device, Error, Invitation, ItemState, NewStore, UserId, WriteId,
};
use circlestore_relay::testing::Memory;

use super::{
    ADMIN, Story,
    chronicle::{Caution, Chronicle, History},
    ledger::{self, View, Written},
    verdict::Loss,
};
use crate::{
    stage::Stage,
    violation::{Checked, ensure},
};

#[derive(Clone)]
pub struct Backup {
    engine: Memory,
    history: History,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Restore {
    /// By the command, so that the relay knows.
    Declared,
    CopiedBack,
}

/// A source that says nothing for this long can be replaced without naming another.
const SILENCE: Duration = Duration::from_secs(601);

/// What a device may refuse at once, as things stand on it.
const REFUSALS: [&str; 7] = [
    "AccessLost",
    "NotPermitted",
    "WouldDestroy",
    "StoreReloading",
    "NotJoined",
    "UnknownUser",
    "LastAdmin",
];

/// `None` if the device has refused for one of the usual reasons.
fn unless_refused<T>(outcome: circlestore::Result<T>) -> Checked<Option<T>> {
    match outcome {
        Err(error) if REFUSALS.contains(&Error::name(&error)) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

impl Story {
    pub fn found(mut stage: Stage) -> Checked<Self> {
        let store = NewStore {
            relays: Vec::new(),
            schema: ledger::SCHEMA.into(),
            user: "Admin".into(),
            token: None,
        };
        stage.keep_appended();
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        stage.device(ADMIN).limit_circle_creators(false)?;
        stage.device(ADMIN).found_without_consent()?;
        stage.settle()?;
        Ok(Self {
            chronicle: Chronicle::new(stage.store(), stage.diary.clone()),
            stage,
            first_history: None,
            writes: Vec::new(),
            columns: 0,
            losses: Vec::new(),
        })
    }

    /// Checks what the relay has appended since the last call.
    pub fn catch_up(&mut self) -> Checked {
        (self.stage.take_appended().into_iter()).try_for_each(|it| self.chronicle.follow(it))
    }

    pub fn let_pass(&mut self, steps: usize) -> Checked {
        self.stage.let_pass(steps)?;
        self.catch_up()
    }

    pub fn settle(&mut self) -> Checked {
        self.stage.settle()?;
        self.catch_up()
    }

    pub fn user(&self, player: usize) -> Checked<UserId> {
        Ok(self.stage.device(player).user()?)
    }

    pub fn view(&self, player: usize) -> Checked<View> {
        View::of(player, &self.stage.device(player), &self.writes)
    }

    /// A new user joins, or else another device of the player's user. Returns the new player.
    pub fn enrol(
        &mut self,
        by: usize,
        how: impl FnOnce(&Device) -> circlestore::Result<Invitation>,
    ) -> Checked<usize> {
        let code = how(&self.stage.device(by))?.code;
        self.settle()?;
        let player =
            (self.stage).add(|storage, entropy| Device::join_in(storage, entropy, &code))?;
        self.settle()?;
        self.stage
            .diary
            .name(self.user(player)?, format!("u{player}"));
        Ok(player)
    }

    pub fn hire(&mut self, is_admin: bool) -> Checked<usize> {
        self.enrol(ADMIN, |it| it.invite("Nurse", is_admin, Invitation::WEEK))
    }

    pub fn link(&mut self, player: usize) -> Checked<usize> {
        self.enrol(player, |it| it.link(Invitation::WEEK))
    }

    pub fn create_circle(&mut self, by: usize) -> Checked<Option<CircleId>> {
        let circle = unless_refused(self.stage.device(by).create_circle("Team"))?;
        if let Some(circle) = circle {
            self.stage
                .diary
                .name(circle, format!("c{}", &circle.to_string()[..3]));
            self.stage.diary.note(|| format!("r{by} creates {circle}"));
        }
        Ok(circle)
    }

    /// Queues a change of members, or a step of the recovery.
    pub fn ask(
        &mut self,
        player: usize,
        what: String,
        call: impl FnOnce(&Device) -> circlestore::Result<WriteId>,
    ) -> Checked<Option<WriteId>> {
        self.catch_up()?;
        let id = unless_refused(call(&self.stage.device(player)))?;
        self.stage
            .diary
            .note(|| format!("r{player} asks to {what}: {id:?}"));
        id.inspect(|it| self.chronicle.note_asked(*it));
        Ok(id)
    }

    pub fn add(
        &mut self,
        by: usize,
        circle: CircleId,
        user: UserId,
        is_manager: bool,
    ) -> Checked<Option<WriteId>> {
        let what = format!("add {user} to {circle}, as a manager: {is_manager}");
        self.ask(by, what, |it| it.add_members(circle, &[user], is_manager))
    }

    pub fn put_out(
        &mut self,
        by: usize,
        audience: Audience,
        user: UserId,
    ) -> Checked<Option<WriteId>> {
        self.ask(
            by,
            format!("put {user} out of {audience}"),
            |it| match audience {
                Audience::Store => it.revoke_with(&[user], &[], &[], circlestore::Allow::DESTROY),
                Audience::Circle(circle) if it.user()? == user => it.leave_circle(circle),
                Audience::Circle(circle) => it.remove_members(circle, &[user]),
            },
        )
    }

    pub fn migrate(&mut self, by: usize) -> Checked {
        self.columns += 1;
        let sql = format!("ALTER TABLE note ADD COLUMN c{} INTEGER", self.columns);
        self.ask(by, sql.clone(), |it| it.migrate(&sql)).map(drop)
    }

    /// Writes a note in each audience, in one transaction with `more`. Returns its number.
    pub fn write(
        &mut self,
        player: usize,
        audiences: &[Audience],
        more: &str,
    ) -> Checked<Option<usize>> {
        let (device, number) = (self.stage.device(player), self.writes.len());
        let Some(shape) = unless_refused(device.query("SELECT * FROM note LIMIT 0", &[]))? else {
            return Ok(None);
        };
        let column = shape.columns[2..].last().cloned();
        let (name, value) = column
            .as_ref()
            .map(|it| (format!(", {it}"), format!(", {number}")))
            .unwrap_or_default();
        let insert =
            |it| format!("INSERT INTO note (audience, id{name}) VALUES ('{it}', {number}{value});");
        let sql = String::from_iter(audiences.iter().map(insert)) + more;
        let Some(id) = unless_refused(device.execute(&sql, &[]))?.and_then(|it| it.write) else {
            return Ok(None);
        };
        self.stage.diary.name(id, format!("w{number}"));
        self.stage
            .diary
            .note(|| format!("r{player} writes {id}: {sql}"));
        self.writes.push(Written {
            id,
            player,
            audiences: audiences.into(),
            column,
            decided_by: Default::default(),
        });
        Ok(Some(number))
    }

    pub fn back_up(&mut self) -> Checked<Backup> {
        self.catch_up()?;
        self.stage.diary.note(|| "a backup is made".into());
        Ok(Backup {
            engine: self.stage.backup(),
            history: self.chronicle.history.clone(),
        })
    }

    /// Notes what each device holds, and puts the backup in the relay's place.
    pub fn lose_the_log(&mut self, backup: &Backup, how: Restore) -> Checked {
        self.catch_up()?;
        let players = 0..self.stage.players.len();
        let views: Vec<_> = players.map(|it| self.view(it)).collect::<Checked<_>>()?;
        self.note_cautions(&views, &backup.history)?;
        let mut had_lost = BTreeSet::new();
        for (number, write) in self.writes.iter().enumerate() {
            let item = self.stage.device(write.player).outbox_item(write.id)?;
            had_lost.extend(
                item.filter(|it| it.state == ItemState::Lost)
                    .map(|_| number),
            );
        }
        let end = backup.history.records.last().map(|it| it.record.position());
        self.stage
            .diary
            .note(|| format!("the log is lost: {how:?}, to {end:?}"));
        self.stage.diary.count(format!("resume: after {how:?}"));
        let mut history = backup.history.clone();
        match how {
            Restore::Declared => {
                history.is_stopped = true;
                self.stage.restore(&backup.engine)?
            }
            Restore::CopiedBack => {
                history.is_unnoticed = true;
                self.stage.put_back(&backup.engine)
            }
        }
        let kept = self.writes.iter().map(|it| history.has(it.id)).collect();
        self.losses.push(Loss {
            views,
            kept,
            had_lost,
            is_healed_patiently: false,
        });
        self.chronicle.go_back_to(history);
        Ok(())
    }

    fn note_cautions(&mut self, views: &[View], restored: &History) -> Checked {
        let chronicle = &mut self.chronicle;
        let removals = chronicle.history.removals();
        for (player, view) in self.stage.players.iter().zip(views) {
            let witness = player.device.id();
            // One that has yet to follow this log knows what it knew at the loss before.
            if !player.is_welcome {
                continue;
            }
            let is_out =
                |from, user| view.ready.contains(&from) && !view.roles.contains_key(&(from, user));
            (chronicle.cautions)
                .retain(|it| it.witness != witness || is_out(it.removal.from, it.removal.user));
            let read = player.device.status()?.position;
            for &(removal, position) in &removals {
                let since = chronicle
                    .history
                    .rosters
                    .access(witness, removal.from, position);
                if position <= read && since.is_some() && is_out(removal.from, removal.user) {
                    let members = view.members(removal.from).into_iter();
                    let trusted = members
                        .filter(|it| view.is_run_by(removal.from, *it))
                        .collect();
                    chronicle.cautions.push(Caution {
                        witness,
                        removal,
                        trusted,
                        has_resumed: false,
                        is_lifted: false,
                    });
                }
            }
        }
        for it in &mut chronicle.cautions {
            (it.has_resumed, it.is_lifted) = (false, restored.has(it.removal.change));
        }
        Ok(())
    }

    pub fn restart(
        &mut self,
        by: usize,
        audience: Audience,
        from: Option<usize>,
    ) -> Checked<Option<WriteId>> {
        let source = from.map(|it| self.stage.device(it).id());
        self.ask(by, format!("restart {audience} from {from:?}"), |it| {
            it.restart(audience, source)
        })
    }

    pub fn end_restart(&mut self, by: usize) -> Checked {
        self.ask(by, "end the restart".into(), Device::end_restart)
            .map(drop)
    }

    pub fn confirm(&mut self, by: usize, audience: Audience) -> Checked {
        let (what, device) = (format!("confirm {audience}"), self.stage.device(by).id());
        if self
            .ask(by, what, |it| it.confirm_members(audience))?
            .is_some()
        {
            (self.chronicle.cautions)
                .retain(|it| (it.witness, it.removal.from) != (device, audience));
        }
        Ok(())
    }

    /// A person whose device is in doubt puts the newcomers out, if she may, and confirms. One who may not accepts
    /// them only if she `has_given_up` waiting for one who may.
    pub fn answer_doubts(&mut self, player: usize, has_given_up: bool) -> Checked {
        let (device, view) = (self.stage.device(player), self.view(player)?);
        for (audience, newcomers) in ledger::doubts(&device)? {
            self.stage.diary.count("resume: a doubt");
            let spared = [self.user(player)?, self.user(ADMIN)?];
            let decides = view.is_run_by(audience, spared[0]);
            for user in newcomers
                .into_iter()
                .filter(|it| decides && !spared.contains(it))
            {
                self.put_out(player, audience, user)?;
            }
            if decides || has_given_up {
                self.confirm(player, audience)?;
            }
        }
        Ok(())
    }

    /// The admin reopens each audience that a doubt holds, without looking at its members.
    pub fn confirm_unseen(&mut self) -> Checked {
        self.stage.device(ADMIN).ask_restart_status()?;
        self.stage.players[ADMIN].call_for_a_sync();
        self.let_pass(20)?;
        for audience in ledger::unconfirmed(&self.stage.device(ADMIN))? {
            ensure!(
                self.chronicle.may_be_held(audience),
                Liveness,
                "{audience} is held, although no resume has lacked a change that took a right away there"
            );
            self.confirm(ADMIN, audience)?;
        }
        Ok(())
    }

    /// The absent return, and people answer what they are asked, until every device that the log knows is current.
    pub fn finish(&mut self) -> Checked {
        self.stage.accident_odds = 0;
        let players = 0..self.stage.players.len();
        players
            .clone()
            .for_each(|it| self.stage.set_online(it, true));
        for turn in 0..8 {
            self.let_pass(80)?;
            let history = &self.chronicle.history;
            let is_known = |it: &Device| history.rosters.store().principal(it.id()).is_some();
            let mut known = self
                .stage
                .players
                .iter()
                .filter(|it| is_known(&it.device) && !it.is_gone);
            let is_calm = !history.is_stopped && known.all(|it| it.is_current());
            let mut doubts = 0;
            for player in self.present() {
                doubts += ledger::doubts(&self.stage.device(player))?.len();
            }
            // The relay may still hold an audience whose doubt has been accepted on every device that had it.
            if is_calm && doubts == 0 && turn > 1 {
                self.confirm_unseen()?;
                break;
            }
            if turn == 5 {
                self.stage.skip(SILENCE);
                self.let_pass(150)?;
            }
            self.restart(ADMIN, Audience::Store, None)?;
            self.let_pass(80)?;
            // Everyone who can has reported by now, so no source will keep what she is told would be lost.
            // After the long silence, neither will a source that has yet to publish.
            if (turn > 1 && self.is_told_of_a_true_loss()?)
                || (turn > 4 && self.is_told_of_a_failed_source()?)
            {
                self.stage.diary.count("resume: a loss is accepted");
                let restart = |it: &Device| it.restart_store_with(circlestore::Allow::DESTROY);
                self.ask(ADMIN, "restart at any cost".into(), restart)?;
                self.let_pass(80)?;
            }
            self.end_restart(ADMIN)?;
            self.let_pass(60)?;
            self.present()
                .into_iter()
                .try_for_each(|it| self.answer_doubts(it, turn > 2))?;
            if turn > 1 {
                self.confirm_unseen()?;
            }
        }
        // A device whose join has not come back must join again.
        for player in players {
            let id = self.stage.device(player).id();
            if self
                .chronicle
                .history
                .rosters
                .store()
                .principal(id)
                .is_none()
            {
                self.stage.set_online(player, false);
            }
        }
        self.settle()
    }

    /// Whether the admin is told of a loss by a device that does hold a write which the log lacks.
    fn is_told_of_a_true_loss(&self) -> Checked<bool> {
        for (audience, player) in self.named_to_the_admin("loss")? {
            let is_lost = |it: &ledger::Note| {
                it.1 == audience
                    && !self
                        .chronicle
                        .history
                        .has_part(self.writes[it.0].id, audience)
            };
            if ledger::notes_held(&self.stage.device(player))?
                .iter()
                .any(is_lost)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether she is told that the store waits for a source which can no longer publish.
    fn is_told_of_a_failed_source(&self) -> Checked<bool> {
        let mut sources = self.named_to_the_admin("checkpoint")?.into_iter();
        Ok(sources
            .any(|(audience, it)| audience == Audience::Store && !self.present().contains(&it)))
    }

    /// The players whose devices the admin's status names for this reason, each with its audience.
    fn named_to_the_admin(&self, reason: &str) -> Checked<Vec<(Audience, usize)>> {
        let player = |id| {
            self.stage
                .players
                .iter()
                .position(|it| it.device.id() == id)
        };
        let named = ledger::named_for(&self.stage.device(ADMIN), reason)?.into_iter();
        Ok(named
            .filter_map(|(audience, id)| Some((audience, player(id)?)))
            .collect())
    }

    /// The players who are still there, and whom the log has in the store.
    pub fn present(&self) -> Vec<usize> {
        let players = self.stage.players.iter().enumerate();
        let present = players.filter(|(_, it)| {
            !it.is_gone
                && self
                    .chronicle
                    .history
                    .reads(it.device.id(), Audience::Store)
        });
        present.map(|(player, _)| player).collect()
    }
}
