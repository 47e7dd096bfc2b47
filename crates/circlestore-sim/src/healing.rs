//! The faults stop, and then everything must come right by itself.

use std::time::Duration;

use circlestore::{Audience, Epoch, Standing};

use crate::{
    actions::{
        membership::{queue, reset_from},
        writes::ready_audiences,
    },
    violation::{Checked, ensure, violation},
    world::World,
};

/// How long the devices have to drain their outboxes and load their circles.
pub const PATIENCE_MS: u64 = 60_000;
/// How long members have to answer an ask for a key.
const KEY_PATIENCE_MS: u64 = 5_000;
const STEP_MS: u64 = 100;

#[derive(Debug, PartialEq, Eq)]
pub enum Healed {
    Fully,
    /// The log was trimmed on the strength of a checkpoint that is false, with no publisher left to replace it, or
    /// whose key a liar has kept from all who are left.
    BeyondRepair,
}

impl World {
    pub fn stop_faults(&mut self) {
        for phone in &mut self.phones {
            phone.offline_until = 0;
            phone.disk.set_fuse(None);
        }
        self.unstall();
        self.relays.drops_next_append = false;
        self.relays.garbles_after = None;
        // A pin that left as something else is never answered, so its publisher starts afresh.
        self.misleader.take().into_iter().for_each(|misleader| self.hang_up(misleader.phone));
        self.relays.cut_off_until = self.relays.cut_off_until.map(|_| 0);
    }

    /// Runs until every device has all that is in the log, and nothing of its own to add. Some may lack a key.
    pub fn settle(&mut self) -> Checked {
        let deadline = self.now() + PATIENCE_MS;
        loop {
            let length = self.log_length();
            for phone in self.present() {
                self.phones[phone].app.syncer.confirm();
                self.go_on(phone, Ok(()))?;
            }
            while let Some(phone) = self.present().into_iter().find(|phone| !self.is_at_rest(*phone)) {
                let standing = self.phones[phone].standing();
                ensure!(
                    self.now() < deadline,
                    Liveness,
                    "d{phone} is still {standing:?}, long after the last fault"
                );
                self.let_pass(STEP_MS)?;
            }
            if self.log_length() == length && self.relays.commit_at.is_none() && !self.has_old_submissions() {
                return Ok(());
            }
            ensure!(self.now() < deadline, Liveness, "the log never stops growing");
            self.let_pass(STEP_MS)?;
        }
    }

    /// The liar mends its ways, or is revoked and never heard of again, with whatever keys only it had.
    pub fn heal(&mut self) -> Checked<Healed> {
        self.diary.note(|| "the faults stop".into());
        self.stop_faults();
        self.give_uploads_time();
        if let Some(liar) = &mut self.liar {
            liar.is_lying = false;
            let phone = liar.phone;
            if self.rng.bool() {
                self.banish(phone)?;
            }
        }
        self.settle()?;
        self.restore_chunks()?;
        for _ in 0..16 {
            if self.lacking().is_empty() {
                return self.replace_false_checkpoints();
            }
            self.let_pass(KEY_PATIENCE_MS)?;
            self.settle()?;
            if let Some(&(phone, audience, epoch)) = self.lacking().first() {
                self.give_up_key(phone, audience, epoch)?;
                self.settle()?;
            }
        }
        let is_past_cure = |&(_, audience, epoch): &(usize, Audience, Epoch)| {
            self.checker.rested_on_epoch(audience, epoch, self.checker.head())
        };
        ensure!(
            self.lacking().first().is_some_and(is_past_cure),
            Liveness,
            "resets do not cure {:?}",
            self.lacking()
        );
        Ok(Healed::BeyondRepair)
    }

    /// A grace that is shorter than an upload is a fault too: no publication could ever end.
    fn give_uploads_time(&mut self) {
        let (grace, now) = (Duration::from_millis(PATIENCE_MS), self.now());
        if self.mix.checkpoints.is_some() && self.relays.limits.upload_grace < grace {
            self.relays.limits.upload_grace = grace;
            for relay in 0..self.mix.relays {
                self.sever(relay);
                self.relays.restart(relay, &mut self.rng, now);
            }
        }
    }

    /// While chunks are rotten, every device must find another route if there is one.
    fn restore_chunks(&mut self) -> Checked {
        if self.relays.rotten.is_empty() {
            return Ok(());
        }
        self.await_routes(|world, phone, audience| {
            world.checker.may_be_stuck(phone, audience) || !world.lacking().is_empty()
        })?;
        self.diary.note(|| "the rotten chunks are restored".into());
        self.relays.rotten.clear();
        let sent = &self.checker.shelves.chunks;
        self.relays.engine.damage_chunks(self.store, |upload, _| sent.get(&upload.chunk.hash).cloned());
        Ok(())
    }

    /// A false checkpoint that the log was trimmed for is replaced, if any device that may publish still has the rows.
    pub fn replace_false_checkpoints(&mut self) -> Checked<Healed> {
        self.await_routes(|world, phone, audience| {
            world.checker.may_be_stuck(phone, audience) && !world.has_a_publisher(audience)
        })?;
        let is_stuck = |phone: &usize| matches!(self.phones[*phone].standing(), Standing::BadCheckpoint(_));
        Ok(if self.present().iter().any(is_stuck) { Healed::BeyondRepair } else { Healed::Fully })
    }

    fn has_a_publisher(&self, audience: Audience) -> bool {
        self.present().into_iter().any(|index| {
            let phone = &self.phones[index];
            let keeps = phone.rules.keeper && self.checker.members.is_admin(phone.device().id());
            let has_rows =
                phone.is_usable() && ready_audiences(self, index).is_ok_and(|it| it.contains(&audience));
            has_rows
                && phone.standing() != Standing::BadCheckpoint(Audience::Store)
                && (keeps || audience != Audience::Store)
        })
    }

    /// Waits until no device is without a route to an audience, but those that are excused.
    pub fn await_routes(&mut self, is_excused: impl Fn(&Self, usize, Audience) -> bool) -> Checked {
        let deadline = self.now() + PATIENCE_MS;
        let stuck = |world: &Self, phone: usize| match world.phones[phone].standing() {
            Standing::BadCheckpoint(audience) if !is_excused(world, phone, audience) => {
                Some((phone, audience))
            }
            _ => None,
        };
        self.settle()?;
        while let Some((phone, audience)) = self.present().into_iter().find_map(|phone| stuck(self, phone)) {
            ensure!(self.now() < deadline, Liveness, "d{phone} finds no route to {audience}");
            self.let_pass(10 * STEP_MS)?;
            self.settle()?;
        }
        Ok(())
    }

    fn banish(&mut self, liar: usize) -> Checked {
        self.hang_up(liar);
        self.phones[liar].has_ended = true;
        self.settle()?;
        let id = self.phones[liar].device().id();
        let admin =
            self.any_phone(|world, it| world.checker.members.is_admin(world.phones[it].device().id()));
        queue(self, admin.unwrap_or_default(), "revoke the liar", true, |device| device.revoke(&[], &[id]))
    }

    /// A reset is only for a key that no member could have given again.
    fn give_up_key(&mut self, needy: usize, audience: Audience, epoch: Epoch) -> Checked {
        for phone in self.present() {
            let holds = self.phones[phone]
                .keys_on_disk()?
                .iter()
                .any(|(of, which, _)| (*of, *which) == (audience, epoch));
            ensure!(
                !holds,
                Liveness,
                "d{needy} waits for epoch {} of {audience}, which d{phone} holds",
                epoch.0
            );
        }
        let may = |world: &World, phone: usize| {
            let (members, id) = (&world.checker.members, world.phones[phone].device().id());
            audience.circle().map_or(members.is_admin(id), |circle| members.manages(id, circle))
        };
        let manager =
            self.any_phone(may).ok_or_else(|| violation!(Liveness, "{audience} has nobody to reset it"))?;
        reset_from(self, manager, audience)
    }

    /// The devices that are waiting for a key. A device that lacks the store's can do little else, so those come first.
    fn lacking(&self) -> Vec<(usize, Audience, Epoch)> {
        let lacks = |phone: usize| match self.phones[phone].standing() {
            Standing::BadKey(audience, epoch) => Some((phone, audience, epoch)),
            _ => None,
        };
        let mut lacking: Vec<_> = self.present().into_iter().filter_map(lacks).collect();
        lacking.sort_by_key(|(_, audience, _)| *audience);
        lacking
    }

    pub fn present(&self) -> Vec<usize> {
        (0..self.phones.len()).filter(|phone| !self.phones[*phone].has_ended).collect()
    }

    fn is_at_rest(&mut self, phone: usize) -> bool {
        let is_done = matches!(
            self.phones[phone].standing(),
            Standing::Current | Standing::BadKey(..) | Standing::BadCheckpoint(_)
        );
        (is_done && self.connection_of(phone).is_some()) || self.phones[phone].offline_until > self.now()
    }

    /// Trimmed entries count too.
    pub fn log_length(&self) -> u64 {
        self.relays.engine.filings(self.store).last().map_or(0, |last| last.record.position().0)
    }
}
