//! The faults stop, and then everything must come right by itself.

use circlestore::{Audience, Epoch, Standing};

use crate::{
    actions::membership::{queue, reset_from},
    violation::{Checked, ensure, violation},
    world::World,
};

/// How long the devices have to drain their outboxes and load their circles.
const PATIENCE_MS: u64 = 60_000;
/// How long members have to answer an ask for a key.
const KEY_PATIENCE_MS: u64 = 5_000;
const STEP_MS: u64 = 100;

impl World {
    pub fn stop_faults(&mut self) {
        for phone in &mut self.phones {
            phone.offline_until = 0;
            phone.disk.set_fuse(None);
        }
        self.unstall();
        self.relays.drops_next_append = false;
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
    pub fn heal(&mut self) -> Checked {
        self.diary.note(|| "the faults stop".into());
        self.stop_faults();
        if let Some(liar) = &mut self.liar {
            liar.is_lying = false;
            let phone = liar.phone;
            if self.rng.bool() {
                self.banish(phone)?;
            }
        }
        self.settle()?;
        for _ in 0..16 {
            if self.lacking().is_empty() {
                return Ok(());
            }
            self.let_pass(KEY_PATIENCE_MS)?;
            self.settle()?;
            if let Some(&(phone, audience, epoch)) = self.lacking().first() {
                self.give_up_key(phone, audience, epoch)?;
                self.settle()?;
            }
        }
        Err(violation!(Liveness, "resets do not cure {:?}", self.lacking()))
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
        let is_done = matches!(self.phones[phone].standing(), Standing::Current | Standing::BadKey(..));
        (is_done && self.connection_of(phone).is_some()) || self.phones[phone].offline_until > self.now()
    }

    pub fn log_length(&self) -> usize {
        self.relays.engine.filings(self.store).len()
    }
}
