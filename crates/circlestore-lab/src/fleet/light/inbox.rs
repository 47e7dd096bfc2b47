//! What a light device does with each message. An error here is the relay's fault, and goes into
//! the history.

use std::sync::atomic::Ordering;

use anyhow::{Result, bail, ensure};
use circlestore_protocol::{
    Audience, Change, CircleChange, Denial, Position, Rosters, Wrap,
    codec::decode,
    limits::LONG_BACKLOG,
    message::{CircleHistory, CloseReason, EntryReceipt, Mark, PositionedEntry, ToDevice, ToRelay},
};

use super::{CircleLoad, Light, Waking, blocks::private_entries};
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
    SentAway(Box<circlestore_protocol::message::Directions>),
}

impl Light {
    pub fn hear(&mut self, bytes: &[u8], now: Micros) -> Result<Heard> {
        if self.store_load.is_none() {
            if let Some(entries) = private_entries(bytes) {
                self.read_private(entries, now)?;
                return Ok(Heard::More);
            }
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
                self.check_freshness(head.position)?;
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
            | ToDevice::KeepKeys(_)
            | ToDevice::ChangesDue(_)
            | ToDevice::SnapshotsDue(_) => {}
            ToDevice::Behind => return Ok(Heard::Again),
            ToDevice::Directions(it) => return Ok(Heard::SentAway(it.into())),
            ToDevice::Bye(CloseReason::Unavailable | CloseReason::Stopping) => {
                return Ok(Heard::Bye);
            }
            ToDevice::Bye(CloseReason::Revoked) => return Ok(Heard::Revoked),
            other => bail!("the relay said {other:?}"),
        }
        Ok(Heard::More)
    }

    /// A relay that answered before it had caught up would let a device think itself current.
    fn check_freshness(&self, head: Position) -> Result<()> {
        let (known, rosters) = (self.known_at_hello, self.shared.rosters.borrow());
        // A device that woke to send asks for the head afterwards. A revoked one is told its revocation.
        let is_exempt = self.waking == Waking::Greeting
            || (rosters.access(self.identity.id(), Audience::Store, Rosters::NOW)).is_none();
        ensure!(
            head >= known || is_exempt,
            "a relay said that the log ends at {head}, not {known}"
        );
        Ok(())
    }

    /// Takes in the writes to circles that belong to the next block.
    fn read_private(&mut self, entries: &[u8], at: Micros) -> Result<()> {
        let (count, mut rest) = postcard::take_from_bytes::<u64>(entries)?;
        for _ in 0..count {
            let opened = (self.blocks.borrow_mut()).open(rest, &self.shared, &self.keyring)?;
            rest = &rest[opened.encoded.len()..];
            let position = opened.receipt.position;
            if opened.author == self.identity.id() {
                self.saved(opened.receipt, at);
            }
            for (audience, epoch, key) in &opened.keys {
                let has_key = self.keyring.get(*audience, *epoch) == Some(key);
                ensure!(has_key, "the device has no key for the write at {position}");
                let delivery = self.delivery(position, *audience, false, at);
                self.private.extend(delivery);
            }
        }
        ensure!(rest.is_empty(), "a message goes on after its entries");
        Ok(())
    }

    /// The record of a part that the device has opened, if that is a circle's and within the history.
    fn delivery(
        &self,
        position: Position,
        audience: Audience,
        replayed: bool,
        at: Micros,
    ) -> Option<Delivery> {
        let is_recorded =
            audience.circle().is_some() && position > self.shared.away_at.mark.position;
        is_recorded.then(|| Delivery {
            position: position.0,
            scope: self.shared.directory.scope(audience),
            at,
            replayed,
            loss: None,
        })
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

    /// Takes in writes from the history of a circle.
    pub fn replay(&mut self, entries: Vec<PositionedEntry>, at: Micros) -> Result<()> {
        for positioned in entries {
            self.notice_own(&positioned, at);
            let position = positioned.position;
            for audience in self.shared.open(positioned, &self.keyring)? {
                let delivery = self.delivery(position, audience, true, at);
                self.record.deliveries.extend(delivery);
            }
        }
        Ok(())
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
        self.replay(entries, now)?;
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
