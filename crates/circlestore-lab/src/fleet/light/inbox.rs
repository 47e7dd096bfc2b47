//! What a light device does with each message. An error here is the relay's fault, and goes into
//! the history.

use std::sync::atomic::Ordering;

use anyhow::{Result, bail, ensure};
use circlestore_protocol::{
    Audience, Change, CircleChange, Denial, Position, Wrap,
    codec::decode,
    limits::LONG_BACKLOG,
    message::{CircleHistory, CloseReason, EntryReceipt, Mark, PositionedEntry, ToDevice, ToRelay},
};

use super::{CircleLoad, Light, Waking};
use crate::history::{Advance, Delivery, Micros, Reload};

/// What a message means for the connection.
pub enum Heard {
    More,
    Welcome {
        heartbeat_ms: u32,
    },
    /// The device says hello again: to be offered checkpoints, or to go on from them.
    Again,
    Bye,
    Revoked,
}

impl Light {
    pub fn hear(&mut self, bytes: &[u8], now: Micros) -> Result<Heard> {
        if self.store_load.is_none() {
            let hash = blake3::hash(bytes);
            if !self.blocks.borrow().has(hash) {
                let mut blocks = self.blocks.borrow_mut();
                blocks.add(hash, bytes, &self.shared, &self.keyring)?;
            }
            if self.read_block(hash, now)? {
                return Ok(Heard::More);
            }
        }
        let message = match decode(bytes)? {
            ToDevice::History(page) if self.has_asked_ahead(page.circle) => {
                self.read_page_ahead(page);
                return Ok(Heard::More);
            }
            message => message,
        };
        let message = match self.hear_in_store_load(message, now)? {
            Ok(heard) => return Ok(heard),
            Err(message) => message,
        };
        match message {
            ToDevice::Offer(offer) => self.take_offer(*offer)?,
            ToDevice::Pong { head, .. } => {
                self.welcome = self.welcome.max(Some(head));
                self.waking = Waking::Over;
            }
            ToDevice::Private(entries) => {
                let deliveries = self.open_circle_parts(entries, false, now)?;
                self.private.extend(deliveries);
            }
            ToDevice::Rosters { entries, wraps, .. } => self.read_rosters(entries, &wraps, now)?,
            ToDevice::Own(receipts) => receipts
                .into_iter()
                .for_each(|receipt| self.saved(receipt, now)),
            ToDevice::Saved(receipt) => self.saved(receipt, now),
            ToDevice::Refused {
                attempt,
                id,
                refusal,
                at,
            } => {
                self.refused((attempt, id), refusal, at, now);
                // A greeting brings the rosters first.
                if refusal == Denial::Stale.into()
                    && self.store_load.is_none()
                    && at > self.roster.position
                    && at.0 - self.data.position.0 > LONG_BACKLOG
                {
                    return Ok(Heard::Again);
                }
            }
            ToDevice::Reservation { retry_ms } => self.outbox.reservation(retry_ms, now),
            ToDevice::History(page) => self.read_history(page, now)?,
            ToDevice::Welcome {
                head, heartbeat_ms, ..
            } => {
                ensure!(
                    head.position >= self.roster.position,
                    "the log has gone back to {}",
                    head.position
                );
                (self.welcome, self.has_connected) = (Some(head.position), true);
                self.record.last_welcome = Some(head.position.0);
                self.move_roster(head);
                return Ok(Heard::Welcome { heartbeat_ms });
            }
            ToDevice::Wait
            | ToDevice::EarlierRestart(_)
            | ToDevice::Kept(_)
            | ToDevice::OwnProofs(_)
            | ToDevice::OwnWrites(..)
            | ToDevice::SnapshotsDue(_) => {}
            ToDevice::Behind => return Ok(Heard::Again),
            ToDevice::Bye(CloseReason::Unavailable | CloseReason::Stopping) => {
                return Ok(Heard::Bye);
            }
            ToDevice::Bye(CloseReason::Revoked) => return Ok(Heard::Revoked),
            other => bail!("the relay said {other:?}"),
        }
        Ok(Heard::More)
    }

    /// Returns false if no block with this hash has been checked.
    fn read_block(&mut self, hash: blake3::Hash, now: Micros) -> Result<bool> {
        let is_timed = self.record.is_live() && self.data.position >= self.timed_after;
        let timed = is_timed.then(|| now.saturating_sub(self.record.one_way));
        let Some((after, end, writes)) =
            self.blocks
                .borrow_mut()
                .arrive(hash, timed, self.record.link)
        else {
            return Ok(false);
        };
        let (through, cursor) = (end.position, self.data.position);
        ensure!(
            after == cursor && after <= through,
            "a block from {after} to {through} followed {cursor}"
        );
        if !is_timed && writes > 0 {
            self.record.advances.push(Advance {
                after: after.0,
                through: through.0,
                at: now,
            });
        }
        if self.outbox.awaits_receipts() {
            let own = self.blocks.borrow().receipts(hash, self.identity.id());
            own.into_iter().for_each(|receipt| self.saved(receipt, now));
        }
        (self.data, self.length) = (end, self.length + writes);
        self.move_roster(end);
        self.record
            .deliveries
            .extend(self.private.drain(..).map(|delivery| Delivery {
                at: now,
                ..delivery
            }));
        self.read_own_entries(now);
        self.ask_for_history();
        if self.welcome.is_some_and(|head| head <= through) && !self.record.is_live() {
            self.timed_after = self.shared.latest();
            self.record.became_current(now);
        }
        self.gauge.position.store(through.0, Ordering::Release);
        Ok(true)
    }

    pub fn move_roster(&mut self, mark: Mark) {
        if mark.position > self.roster.position {
            self.roster = mark;
        }
        let (directory, position) = (&self.shared.directory, self.roster.position.0);
        self.record.keys.extend(
            self.gained
                .drain(..)
                .map(|(it, epoch)| (directory.scope(it), epoch.0, position)),
        );
    }

    fn read_rosters(
        &mut self,
        entries: Vec<PositionedEntry>,
        wraps: &[Wrap],
        now: Micros,
    ) -> Result<()> {
        for positioned in entries {
            self.notice_own(&positioned, now);
            if let Some(roster) = positioned
                .entry
                .roster()
                .filter(|_| positioned.position > self.roster.position)
                && let (Audience::Circle(circle), Change::Circle(CircleChange::Add { users, .. })) =
                    (roster.audience, &roster.change)
                && users.contains(&self.user)
            {
                let asked = self.loads.get(&circle).is_some_and(|load| load.asked);
                self.loads.insert(
                    circle,
                    CircleLoad {
                        added: positioned.position,
                        fetched: Position::START,
                        asked,
                        began: now,
                    },
                );
                self.gauge.is_loading.store(true, Ordering::Release);
            }
            self.shared.take_change(positioned)?;
        }
        // An admin is also sent spare wraps, which only a restore would need.
        let is_admin = self.shared.rosters.borrow().store().is_admin(self.user);
        for wrap in wraps.iter().filter(|it| !(is_admin && it.is_spare())) {
            ensure!(
                wrap.recipient == self.identity.id(),
                "another device's wrap came"
            );
            let epochs = self
                .keyring
                .accept(&self.identity, &self.shared.rosters.borrow(), wrap);
            self.gained
                .extend(epochs.into_iter().map(|epoch| (wrap.audience, epoch)));
        }
        Ok(())
    }

    fn notice_own(&mut self, PositionedEntry { position, entry }: &PositionedEntry, now: Micros) {
        if entry.author == self.identity.id() {
            self.saved(
                EntryReceipt {
                    stamp: entry.stamp,
                    position: *position,
                },
                now,
            );
        }
    }

    pub fn open_circle_parts(
        &mut self,
        entries: Vec<PositionedEntry>,
        replayed: bool,
        at: Micros,
    ) -> Result<Vec<Delivery>> {
        let mut deliveries = Vec::new();
        for positioned in entries {
            self.notice_own(&positioned, at);
            let position = positioned.position;
            let circles = self
                .shared
                .open(positioned, &self.keyring)?
                .into_iter()
                .filter(|it| it.circle().is_some());
            let scopes = circles.map(|circle| self.shared.directory.scope(circle));
            let recorded = scopes.filter(|_| position > self.shared.away_at.mark.position);
            deliveries.extend(recorded.map(|scope| Delivery {
                position: position.0,
                scope,
                at,
                replayed,
                loss: None,
            }));
        }
        Ok(deliveries)
    }

    fn ask_for_history(&mut self) {
        if self.loads.is_empty() {
            return;
        }
        let (rosters, me, cursor) = (
            self.shared.rosters.borrow(),
            self.identity.id(),
            self.data.position,
        );
        self.loads.retain(|circle, load| {
            let is_in = rosters.access(me, (*circle).into(), cursor).is_some();
            if is_in && load.added <= cursor && !std::mem::replace(&mut load.asked, true) {
                self.outgoing.push(ToRelay::Fetch {
                    circle: *circle,
                    after: load.fetched,
                });
            }
            is_in || load.asked || load.added > cursor
        });
        self.gauge
            .is_loading
            .store(!self.loads.is_empty(), Ordering::Release);
    }

    fn read_history(
        &mut self,
        CircleHistory {
            circle,
            after,
            through,
            entries,
            is_continued,
        }: CircleHistory,
        now: Micros,
    ) -> Result<()> {
        let deliveries = self.open_circle_parts(entries, true, now)?;
        self.record.deliveries.extend(deliveries);
        let Some(load) = self.loads.get_mut(&circle) else {
            bail!("a history came unasked")
        };
        load.asked = is_continued;
        if load.fetched == after {
            load.fetched = through;
        }
        if load.fetched >= self.data.position && load.added <= self.data.position {
            let scope = self.shared.directory.scope(circle.into());
            self.record.reloads.push(Reload {
                circle: scope,
                began: load.began,
                ready: now,
            });
            self.loads.remove(&circle);
            self.gauge
                .is_loading
                .store(!self.loads.is_empty(), Ordering::Release);
        }
        self.ask_for_history();
        Ok(())
    }
}
