//! The faults stop, and then everything must come right by itself.

use std::time::Duration;

use circlestore::{Audience, Error, SyncStatus};
use circlestore_relay::Limits;

use crate::{
    actions::{faults, holds, membership::queue, pockets, recovery},
    catalog::select,
    violation::{Checked, ensure},
    world::World,
};

/// How long the devices have to drain their outboxes and load their circles.
pub const PATIENCE_MS: u64 = 60_000;
pub const STEP_MS: u64 = 100;
/// As docs/internals/security/devices.md gives it.
const COPYS_WAIT_MS: u64 = 20_000;

impl World {
    pub fn stop_faults(&mut self) {
        for phone in &mut self.phones {
            phone.offline_until = 0;
            phone.disk.set_fuse(None);
        }
        self.mix.strikes_staging_copies = false;
        self.unstall();
        self.relays.drops_next_append = false;
        self.relays.garbles_after = None;
        // A pin that left as something else is never answered, so its publisher starts afresh.
        self.misleader
            .take()
            .into_iter()
            .for_each(|misleader| self.hang_up(misleader.phone));
        self.relays.cut_off_until = self.relays.cut_off_until.map(|_| 0);
    }

    /// Runs until every device has all that is in the log, and nothing of its own to add. Some may
    /// lack a key.
    pub fn settle(&mut self) -> Checked {
        let deadline = self.now() + PATIENCE_MS;
        loop {
            let length = self.log_length();
            for phone in self.present() {
                self.phones[phone].app.syncer.confirm();
                self.go_on(phone, Ok(()))?;
            }
            while let Some(phone) = self
                .present()
                .into_iter()
                .find(|phone| !self.is_at_rest(*phone))
            {
                let standing = self.phones[phone].standing();
                ensure!(
                    self.now() < deadline,
                    Liveness,
                    "d{phone} is still {standing:?}, long after the last fault"
                );
                self.let_pass(STEP_MS)?;
            }
            if self.log_length() == length
                && self.relays.commit_at.is_none()
                && !self.has_old_submissions()
            {
                return Ok(());
            }
            ensure!(
                self.now() < deadline,
                Liveness,
                "the log never stops growing"
            );
            self.let_pass(STEP_MS)?;
        }
    }

    /// The liar mends its ways, or is revoked and never heard of again, with whatever keys only it
    /// had.
    pub fn heal(&mut self) -> Checked {
        self.diary.note(|| "the faults stop".into());
        self.stop_faults();
        pockets::check_and_empty_pockets(self)?;
        self.give_uploads_time();
        if let Some(liar) = &mut self.liar {
            liar.is_lying = false;
            let phone = liar.phone;
            if self.rng.bool() {
                self.banish(phone)?;
            }
        }
        self.settle()?;
        recovery::use_paper_keys(self)?;
        faults::bring_back_an_admin(self)?;
        self.settle()?;
        recovery::reinstate_everyone(self)?;
        holds::end_holds(self)?;
        self.restore_chunks()?;
        self.repair()?;
        self.let_copies_give_up()?;
        self.restart_the_revoked()
    }

    /// A copy that can read nothing of a circle waits a fixed time before it sends a write to it. Meanwhile it seems at rest.
    fn let_copies_give_up(&mut self) -> Checked {
        let ruined = &self.checker.beyond_repair;
        let may_wait = |&phone: &usize| {
            let sql = "SELECT id FROM circlestore_outbox WHERE state = 'pending'";
            self.checker.was_restored(phone)
                && select::<1>(self.phones[phone].device(), sql, &[]).is_ok_and(|it| !it.is_empty())
        };
        if ruined.is_empty()
            || ruined.contains(&Audience::Store)
            || !self.present().iter().any(may_wait)
        {
            return Ok(());
        }
        self.let_pass(COPYS_WAIT_MS)?;
        self.settle()
    }

    /// One that has kept its keys asks again when its app starts, and must then erase those that have been shown.
    fn restart_the_revoked(&mut self) -> Checked {
        for phone in 0..self.phones.len() {
            let id = self.phones[phone].device().id();
            let greeted_at = self.phones[phone].app.greeted_at;
            if self.phones[phone].device().status()?.revoked
                && !self.is_liar(phone)
                && (self.checker).may_keep_keys(id, circlestore::Audience::Store, greeted_at)
            {
                self.diary
                    .count("revoked device: asks whether to keep its keys");
                self.crash(phone, crate::world::disk::DiskFailure::Kill)?;
                self.phones[phone].has_ended = false;
            }
        }
        self.settle()
    }

    /// A grace that is shorter than an upload is a fault too: no publication could ever end.
    pub fn give_uploads_time(&mut self) {
        let grace = Duration::from_millis(PATIENCE_MS);
        let has_uploads = self.mix.checkpoints.is_some() || self.mix.is_imported;
        if has_uploads && self.relays.limits.upload_grace < grace {
            self.restart_relays(Limits {
                upload_grace: grace,
                ..self.relays.limits.clone()
            });
        }
    }

    /// An operator changes the limits.
    pub fn restart_relays(&mut self, limits: Limits) {
        self.relays.limits = limits;
        let now = self.now();
        for relay in 0..self.mix.relays {
            self.sever(relay);
            self.relays.restart(relay, &mut self.rng, now);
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
        let sent = &self.checker.published.chunks;
        self.relays.engine.damage_chunks(self.store, |upload, _| {
            sent.get(&upload.chunk.hash).cloned()
        });
        Ok(())
    }

    fn banish(&mut self, liar: usize) -> Checked {
        self.retire(liar);
        self.settle()?;
        recovery::use_paper_keys(self)?;
        faults::bring_back_an_admin(self)?;
        self.settle()?;
        holds::end_holds(self)?;
        let admin = self.any_phone(|world, it| {
            world
                .checker
                .members
                .is_admin(world.phones[it].device().id())
        });
        // The last admin's id may be one that a copy enrolled on a disk that was then replaced.
        let Some(admin) = admin else { return Ok(()) };
        self.revoke_liar(admin, liar)
    }

    /// The liar, if it has gone for good and is still enrolled.
    pub fn liar_to_revoke(&self) -> Option<usize> {
        let liar = self.liar.as_ref()?.phone;
        let (phone, enrolled) = (&self.phones[liar], &self.checker.members.devices);
        (phone.has_ended && enrolled.contains_key(&phone.device().id())).then_some(liar)
    }

    pub fn revoke_liar(&mut self, admin: usize, liar: usize) -> Checked {
        let id = self.phones[liar].device().id();
        queue(self, admin, "revoke the liar", true, |device| {
            crate::actions::membership::revoke_keeping_last_readers(device, id)
        })
    }

    pub fn present(&self) -> Vec<usize> {
        (0..self.phones.len())
            .filter(|phone| !self.phones[*phone].has_ended)
            .collect()
    }

    fn is_at_rest(&mut self, phone: usize) -> bool {
        let is_done = matches!(
            self.phones[phone].standing(),
            SyncStatus::Current
                | SyncStatus::Resting
                | SyncStatus::BadKey(..)
                | SyncStatus::BadCheckpoint(_)
        );
        let is_done = is_done || self.has_no_second_witness(phone);
        (is_done && self.connection_of(phone).is_some())
            || self.phones[phone].offline_until > self.now()
            || (self.checker.members.consent).is_suspended(self.phones[phone].device().id())
    }

    /// Whether a device's write waits for another user to witness a migration, and none of theirs can
    /// read the store.
    fn has_no_second_witness(&self, phone: usize) -> bool {
        let user_of = |it: usize| self.phones[it].device().user().ok();
        let lacks_the_store = |it: usize| {
            matches!(
                self.phones[it].standing(),
                SyncStatus::BadKey(Audience::Store, _) | SyncStatus::BadCheckpoint(Audience::Store)
            )
        };
        let obstacle = self.phones[phone].app.syncer.obstacle();
        // Only someone who is no admin waits, since an admin could come back and revoke her devices.
        let is_admin = user_of(phone).is_some_and(|it| self.checker.members.admins.contains(&it));
        let is_alone = (self.present().into_iter()).all(|it| user_of(it) == user_of(phone))
            && !self.checker.members.has_an_admin_with_an_id();
        matches!(obstacle, Some(Error::SchemaUnconfirmed))
            && !is_admin
            && !is_alone
            && (self.present().into_iter())
                .all(|it| user_of(it) == user_of(phone) || lacks_the_store(it))
    }

    /// Trimmed entries count too.
    pub fn log_length(&self) -> u64 {
        self.relays
            .engine
            .full_records(self.store)
            .last()
            .map_or(0, |last| last.record.position().0)
    }
}
