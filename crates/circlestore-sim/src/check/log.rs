//! Following the durable log, with every key that any device made.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use circlestore::{AuditAction, LogEntry};
use circlestore_protocol::{
    Audience, AudienceKey, Change, CircleChange, CodeKind, DeviceId, Entry, Epoch, Hash, KeyChange,
    Migration, RosterChange, SealPurpose, Setting, StoreChange, UserId, Write, WriteKind,
    codec::decode,
};
use circlestore_relay::record::FullRecord;
use circlestore_rows::OpenedPart;

use super::{
    Checker,
    expected::{Expected, ExpectedVerdicts, Opened},
};
use crate::{
    marker,
    trace::describe_entry,
    violation::{Checked, ensure, violation},
};

/// The first byte of a part's body.
pub const CHANGES: u8 = 0;
const RETIRING_CHANGES: u8 = 9;
/// Starts a circle's part that names its schema, in the 16 bytes that follow.
const MARKED: u8 = 16;
pub const MIGRATION: u8 = 1;
/// Where these are in the body of a manifest's part.
pub const CHUNK_KEY: Range<usize> = 1..33;
pub const DIGEST: Range<usize> = 33..65;

/// How many of a body's first bytes only name its schema.
pub fn mark_length(body: &[u8]) -> usize {
    match body {
        [MARKED, rest @ ..] if rest.len() > 16 => 17,
        _ => 0,
    }
}

impl Checker {
    /// Reads what is new in the log. Returns the devices that lost an audience in it.
    pub fn follow(&mut self, log: &[Arc<FullRecord>]) -> Checked<Vec<usize>> {
        let mut losers = Vec::new();
        if self.is_watching {
            self.check_kept(log)?;
            for full_record in &log[log
                .partition_point(|full_record| full_record.record.position().0 <= self.head())..]
            {
                let position = self.head() + 1;
                ensure!(
                    full_record.record.position().0 == position,
                    Saved,
                    "the durable log lacks position {position}"
                );
                self.log.push(full_record.clone());
                self.note_logged();
                losers.extend(self.follow_entry(self.head(), &full_record.record.entry)?);
            }
        }
        Ok(losers
            .into_iter()
            .flat_map(|device| self.phones_of(device))
            .collect())
    }

    fn follow_entry(&mut self, position: u64, entry: &Entry) -> Checked<Vec<DeviceId>> {
        self.diary
            .note(|| format!("LOG {position}: {}", describe_entry(entry)));
        self.diary.count("entry");
        let earlier = self
            .positions
            .insert((entry.author, entry.stamp.id), position);
        ensure!(
            earlier.is_none(),
            Order,
            "{} is in the log twice",
            entry.stamp.id
        );
        self.check_write_sequence(entry)?;
        self.check_sent_once(entry)?;
        self.check_logged(entry)?;
        entry
            .write()
            .map(|write| self.follow_write(position, entry, write))
            .transpose()?;
        entry.roster().map_or(Ok(Vec::new()), |roster| {
            self.follow_change(position, entry.author, roster)
        })
    }

    /// Readers would take a sequence number that does not rise for a relay's tampering.
    fn check_write_sequence(&mut self, entry: &Entry) -> Checked {
        let Some(write) = entry.write().filter(|write| write.has_changes()) else {
            return Ok(());
        };
        let last = self
            .write_sequences
            .insert(entry.author, write.write_sequence)
            .unwrap_or(0);
        ensure!(
            last < write.write_sequence,
            Order,
            "{} has the write_sequence {}, after {last}",
            entry.stamp.id,
            write.write_sequence
        );
        Ok(())
    }

    /// Under all the ids of a device together, a write is in the log once. Only withdrawn, it may
    /// be there again.
    fn check_sent_once(&self, entry: &Entry) -> Checked {
        let Some(phone) = self.index_of(entry.author) else {
            return Ok(());
        };
        let can_apply = |at: &u64| {
            self.log[*at as usize - 1]
                .record
                .entry
                .write()
                .is_some_and(|it| it.kind == WriteKind::Changes)
        };
        let count = self
            .positions_of(phone, entry.stamp.id)
            .filter(can_apply)
            .count();
        ensure!(
            count <= 1,
            Order,
            "{} is in the log under two ids of its device",
            entry.stamp.id
        );
        Ok(())
    }

    fn follow_change(
        &mut self,
        position: u64,
        author: DeviceId,
        roster: &RosterChange,
    ) -> Checked<Vec<DeviceId>> {
        let audience = roster.audience;
        let is_found = matches!(roster.change, Change::Store(StoreChange::Found { .. }));
        ensure!(
            is_found || self.first_rows.is_none() || !self.published.manifests.is_empty(),
            Order,
            "the change at {position} is ahead of the store's first rows"
        );
        let name = format!("{:?}", roster.change);
        self.diary.count(format!(
            "change: {}",
            name.split(['(', ' ', ')']).nth(1).unwrap_or_default()
        ));
        if roster.change.new_format().is_some_and(|it| it.0 >= 6) {
            self.format_6_from = Some(position);
            self.expected
                .iter_mut()
                .for_each(|it| it.format_6_from = Some(position));
        }
        match &roster.change {
            Change::Store(StoreChange::Found {
                commitment, schema, ..
            }) => {
                let key = self.find_key(author, audience, Epoch(0), *commitment)?;
                self.schema = String::from_utf8_lossy(
                    &key.open(SealPurpose::Schema, schema).unwrap_or_default(),
                )
                .into();
                self.start_expecting()?;
            }
            Change::Circle(CircleChange::Create { commitment, .. }) => {
                self.find_key(author, audience, Epoch(0), *commitment)?;
                self.expected
                    .iter()
                    .try_for_each(|expected| expected.add_circle(audience))?;
            }
            Change::Store(StoreChange::Copy { original, .. }) => {
                let phone = self
                    .index_of(*original)
                    .filter(|phone| self.was_restored(*phone));
                let phone = phone.ok_or_else(|| {
                    violation!(Detection, "{original} was never copied, and takes a new id")
                })?;
                for copy in Vec::from_iter(self.phones_of(*original)) {
                    self.watched[copy].ids.push(author);
                }
                self.diary.name(
                    author,
                    format!("d{phone}/{}", self.watched[phone].ids.len()),
                );
            }
            Change::Store(StoreChange::Set(Setting::Format(_))) => {
                self.raised_at = Some(position);
            }
            Change::Key(KeyChange::Open(opening)) => {
                self.find_key(author, audience, opening.epoch, opening.commitment)?;
                self.give_up(position, audience, &opening.void)?;
            }
            Change::Store(StoreChange::Anchor(anchor)) => {
                self.diary.count("migration anchored");
                let heads = self.expected.as_ref().map(|it| &it.heads);
                ensure!(
                    heads.and_then(|it| it.get(&anchor.applied_at.0)) == Some(&anchor.head()),
                    Agreement,
                    "the anchor at {position} names a migration that has not applied"
                );
            }
            Change::Snapshot(snapshot) => self.follow_snapshot(position, audience, snapshot)?,
            _ => {}
        }
        self.note_recovery(author, roster);
        let losers = self.members.follow(position, author, roster)?;
        if !matches!(roster.change, Change::Key(_)) {
            self.past_members.push((position, self.members.clone()));
        }
        if let Some(expected) = &mut self.expected {
            self.members
                .people()
                .try_for_each(|user| expected.add_user(user))?;
        }
        self.unconfirmed_keys.follow(position, &self.members);
        let mut wraps = self.log.last().into_iter().flat_map(|it| &it.wraps);
        let lacks_a_wrap = wraps.any(|filed| filed.wrap.bytes.is_empty());
        (self.key_holders).follow(position, (author, roster), lacks_a_wrap, &self.members);
        self.review_goals();
        self.review_checkpoints(roster);
        self.name_users();
        self.check_wraps(position, roster)?;
        Ok(losers)
    }

    /// Counts the rarer paths, and notes where an invited person is about to enter a circle without
    /// its key. `members` has yet to take the change.
    fn note_recovery(&mut self, author: DeviceId, roster: &RosterChange) {
        let members = &mut self.members;
        let user = members.devices.get(&author).copied();
        if let Change::Store(StoreChange::Invite {
            invitee: circlestore_protocol::Invitee::Renewal { .. },
            ..
        }) = roster.change
        {
            self.diary.count("invite: renewed");
        }
        if let Change::Store(StoreChange::Join { invite, .. }) = roster.change {
            for kind in [CodeKind::PaperKey, CodeKind::Replacement] {
                if let Some((.., user)) = members.unused(kind).find(|(code, ..)| *code == invite) {
                    let has_device = members.devices.values().any(|it| *it == user);
                    self.diary.count(format!(
                        "join: {kind}, {}",
                        if has_device {
                            "beside a device"
                        } else {
                            "with no device left"
                        }
                    ));
                }
            }
            for &(circle, _) in members
                .absent
                .keys()
                .filter(|(_, user)| user.0 == invite.0 && !members.keys_changed.contains_key(user))
            {
                let newest = self
                    .keys
                    .keys()
                    .rfind(|(audience, _)| *audience == circle.into());
                if members.barred.contains(&(circle, UserId(invite.0))) {
                    self.diary
                        .count("join: kept out of a circle until she shows a pass");
                } else if newest.is_some_and(|(audience, epoch)| {
                    self.wrapped.contains(&(invite, *audience, *epoch))
                }) {
                    self.diary.count("join: into a circle, with its key");
                } else {
                    self.diary.count("join: into a circle, without its key");
                    members.awaited_keys.insert(circle);
                }
            }
        }
        if let (Change::Circle(CircleChange::Enter { .. }), Some(circle)) =
            (&roster.change, roster.audience.circle())
        {
            let mut wraps = self.log.last().into_iter().flat_map(|it| &it.wraps);
            // The pass holds the key of its own time, and there may be a newer one.
            if wraps.any(|filed| filed.wrap.bytes.is_empty()) {
                members.awaited_keys.insert(circle);
            }
        }
        if let Change::Store(change) = &roster.change
            && members
                .consent
                .proposals
                .iter()
                .any(|it| Some(it.user) != user && it.motion.change() == *change)
        {
            self.diary.count("consent given");
        }
        if matches!(
            roster.change,
            Change::Circle(CircleChange::Add { .. } | CircleChange::Confirm { .. })
        ) && user == members.custodian
        {
            self.diary.count("the custodian refills a circle");
        }
    }

    /// Every member device has been given its audience's newest key, and among honest members that
    /// is all it needs.
    fn check_wraps(&mut self, position: u64, roster: &RosterChange) -> Checked {
        let wraps = self
            .log
            .last()
            .into_iter()
            .flat_map(|full_record| &full_record.wraps)
            .map(|filed| &filed.wrap);
        self.wrapped
            .extend(wraps.map(|wrap| (wrap.recipient, wrap.audience, wrap.epoch)));
        self.check_withheld_keys(position, roster)?;
        let mut withheld = Vec::new();
        let newest: BTreeMap<_, _> = self.keys.keys().copied().collect();
        for &(device, audience) in self
            .members
            .periods
            .keys()
            .filter(|(device, it)| self.members.reads(*device, *it))
            .filter(|(device, it)| !self.members.is_on_hold(*device, *it))
        {
            // It is owed no key from the time of its suspension, and asks for that if it is reinstated.
            if self.members.consent.is_suspended(device) {
                let is_withheld = self.wrapped.insert((device, audience, newest[&audience]));
                let is_new = roster.audience == audience && roster.change.opening().is_some();
                ensure!(
                    is_withheld || !is_new,
                    Secrecy,
                    "at {position}, {device} is suspended and is given a key of {audience}"
                );
                withheld.extend(is_withheld.then_some(audience));
            }
            let is_given = self
                .wrapped
                .contains(&(device, audience, newest[&audience]));
            ensure!(
                is_given
                    || (self.members.holds).has_lapsed(audience, self.members.devices[&device]),
                Saved,
                "at {position}, {device} is in {audience} and has not been given its key"
            );
        }
        self.members.consent.withheld.extend(withheld);
        let is_asking = matches!(roster.change, Change::Key(KeyChange::AskKey(_)));
        ensure!(
            !is_asking || self.may_lack_key(roster.audience),
            Saved,
            "at {position}, a member lacks a key, and nobody has lied"
        );
        Ok(())
    }

    fn find_key(
        &mut self,
        author: DeviceId,
        audience: Audience,
        epoch: Epoch,
        commitment: Hash,
    ) -> Checked<AudienceKey> {
        let secrets = self
            .index_of(author)
            .map(|index| self.watched[index].dice.secrets())
            .unwrap_or_default();
        let mut keys = secrets
            .iter()
            .rev()
            .filter_map(|secret| AudienceKey::from_slice(secret));
        let key = keys.find(|key| key.commitment(audience, epoch) == commitment);
        let key = key.ok_or_else(|| {
            violation!(
                Secrecy,
                "the key of {audience}, epoch {}, is not random",
                epoch.0
            )
        })?;
        ensure!(
            !self.keys.values().any(|used| *used == key),
            Secrecy,
            "{audience} opens an epoch with a used key"
        );
        self.keys.insert((audience, epoch), key.clone());
        self.watched
            .iter_mut()
            .filter(|it| it.ids.contains(&author))
            .for_each(|it| it.held.push((self.log.len() as u64, key.clone())));
        Ok(key)
    }

    /// A reset rewrites history for every reader, so the oracles start again.
    fn give_up(&mut self, position: u64, audience: Audience, epochs: &[Epoch]) -> Checked {
        if epochs.is_empty() {
            return Ok(());
        }
        self.diary.count("reset");
        self.count_in_mid_load("reset", audience);
        self.void
            .extend(epochs.iter().map(|epoch| (audience, *epoch)));
        self.note_rows_held();
        self.last_reset = position;
        self.agreed = Default::default();
        self.start_expecting()
    }

    fn note_verdicts(&mut self, position: u64, verdicts: &ExpectedVerdicts) {
        for &applied in verdicts.values() {
            self.verdicts.insert((position, applied));
            self.standing_verdicts.insert((position, applied));
        }
    }

    fn start_expecting(&mut self) -> Checked {
        let mut expected =
            Expected::new(&self.schema, self.first_rows.as_deref().unwrap_or_default())?;
        expected.format_6_from = self.format_6_from;
        self.standing_verdicts.clear();
        self.members
            .people()
            .try_for_each(|user| expected.add_user(user))?;
        self.members
            .circles
            .keys()
            .try_for_each(|circle| expected.add_circle((*circle).into()))?;
        for (position, full_record) in (1..).zip(self.log.clone()) {
            let entry = &full_record.record.entry;
            if let Some(write) = entry.write().filter(|write| write.has_changes()) {
                let verdicts = expected.decide(position, &self.open(entry, write))?;
                self.note_verdicts(position, &verdicts);
            } else if let Some(write) = entry.write()
                && let WriteKind::Forget(through) = write.kind
            {
                let forgets = write.parts().map(|it| (position, it.audience, through.0));
                expected.records.forgets.extend(forgets);
            }
        }
        self.expected = Some(expected);
        Ok(())
    }

    fn follow_write(&mut self, position: u64, entry: &Entry, write: &Write) -> Checked {
        for audience in write.parts().map(|part| part.audience) {
            let is_member = self.members.reads(entry.author, audience);
            ensure!(
                is_member,
                Outcome,
                "the write at {position} is by an outsider of {audience}"
            );
            ensure!(
                !self.members.is_on_hold(entry.author, audience),
                Outcome,
                "the write at {position} is by a device that {audience} has not confirmed"
            );
            let may_write = !self.members.is_read_only(entry.author, audience)
                || matches!(
                    write.kind,
                    WriteKind::Vouch(_) | WriteKind::AskFullCheckpoint | WriteKind::RejectionNotice
                );
            ensure!(
                may_write,
                Outcome,
                "the write at {position} is by a read-only member of {audience}"
            );
            ensure!(
                !write.has_changes() || !self.members.is_closed(audience),
                Outcome,
                "the write at {position} is to {audience}, which is closed"
            );
        }
        if !write.has_changes() {
            return self.follow_notice(position, entry, write);
        }
        let manages = |audience: &Audience| match audience.circle() {
            Some(circle) => self.members.manages(entry.author, circle),
            None => self.members.is_admin(entry.author),
        };
        let managed = write
            .parts()
            .map(|part| part.audience)
            .filter(manages)
            .collect();
        self.managed.insert(position, managed);
        let opened = self.open(entry, write);
        for (audience, part) in &opened.parts {
            let bytes = part.as_ref().map(OpenedPart::encode).unwrap_or_default();
            marker::all_in(&bytes)
                .for_each(|marker| _ = self.markers.entry(marker).or_default().insert(*audience));
        }
        let expected = self
            .expected
            .as_mut()
            .ok_or_else(|| violation!(Order, "the log starts with a write"))?;
        let (orphans, merged_inserts) = (expected.orphans, expected.merged_inserts);
        let spared = expected.spared;
        let is_too_old = opened.parts.iter().any(|(audience, part)| {
            !opened.withdrawn
                && part
                    .as_ref()
                    .is_some_and(|part| expected.losses.is_too_old(*audience, part))
        });
        let verdicts = expected.decide(position, &opened)?;
        self.diary.note(|| {
            format!(
                "    {verdicts:?} {:?}",
                opened.parts.values().flatten().collect::<Vec<_>>()
            )
        });
        expected
            .events
            .drain(..)
            .for_each(|it| self.diary.count(it));
        let has_orphans = expected.orphans > orphans;
        let is_spared = expected.spared > spared;
        let in_circles = || write.parts().filter(|it| it.audience.circle().is_some());
        let guards = || in_circles().filter_map(|part| part.guard.as_ref());
        let guards_the_store = (guards().flat_map(|guard| &guard.store))
            .any(|it| *it != circlestore_protocol::StoreGuard::against_migrations(it.after));
        let needs_rows = opened
            .parts
            .values()
            .flatten()
            .any(|it| it.terms.needs_rows);
        let went_early = guards_the_store || needs_rows;
        let passes_writes = in_circles().any(|part| {
            let after = part.guard.as_ref().map_or(position, |it| it.after.0);
            let between = self
                .log
                .iter()
                .take(position as usize - 1)
                .skip(after as usize);
            let mut between = between.filter_map(|it| it.record.entry.write());
            between.any(|it| it.has_changes() && it.part(part.audience).is_some())
        });
        let has_applied = verdicts.values().any(|applied| *applied);
        let kinds = [
            (has_orphans, "orphan rule"),
            (
                expected.merged_inserts > merged_inserts,
                "insert merged into a row",
            ),
            (
                went_early && has_applied,
                "spanning write from behind: applied",
            ),
            (
                went_early && !has_applied,
                "spanning write from behind: lost",
            ),
            (opened.withdrawn, "withdrawn write"),
            (is_too_old, "write that is older than the loss window"),
            (write.is_spanning(), "spanning write"),
            (guards().next().is_some(), "guarded write"),
            (
                (write.parts())
                    .any(|part| part.other_copies.unwrap_or_default() != Default::default()),
                "write that names other copies' writes",
            ),
            (guards_the_store, "guarded write from behind"),
            (passes_writes, "guard that passes other writes"),
            (opened.migration.is_some(), "migration"),
        ];
        kinds
            .iter()
            .filter(|(holds, _)| *holds)
            .for_each(|(_, kind)| self.diary.count(*kind));
        opened
            .migration
            .iter()
            .for_each(|_| self.count_in_mid_load("migration", Audience::Store));
        self.note_verdicts(position, &verdicts);
        if self
            .index_of(entry.author)
            .is_some_and(|author| self.watched[author].is_honest)
        {
            let is_whole = verdicts.values().min() == verdicts.values().max();
            ensure!(
                is_whole,
                Order,
                "the write at {position} applies in part: {verdicts:?}"
            );
            ensure!(
                !is_spared,
                Order,
                "the write at {position} has passed a migration, and a part of it is set aside"
            );
            ensure!(
                !(went_early && has_orphans),
                Order,
                "the write at {position} was sent from behind, and a row of it is never shown"
            );
            let shows_rows = |part: &OpenedPart| {
                part.terms.purpose == circlestore_rows::WritePurpose::Move
                    && !part.changes.is_empty()
            };
            let leaks = opened.withdrawn && opened.parts.values().flatten().any(shows_rows);
            ensure!(
                !leaks,
                Secrecy,
                "the withdrawn move at {position} shows its rows to the new audience"
            );
            if verdicts.values().all(|applied| *applied)
                && opened.named_rows.values().any(|rows| !rows.is_empty())
            {
                self.diary.count("restore that names rows");
            }
            self.check_content(&opened, &verdicts)?;
        }
        Ok(())
    }

    fn open(&self, entry: &Entry, write: &Write) -> Opened {
        let (mut parts, mut migration) = (BTreeMap::new(), None);
        let user = self
            .index_of(entry.author)
            .and_then(|author| self.watched[author].user);
        let is_honest = self
            .index_of(entry.author)
            .is_some_and(|author| self.watched[author].is_honest);
        let position = self.positions[&(entry.author, entry.stamp.id)];
        let by_admin = user.is_some_and(|user| self.members.was_admin_at(user, position));
        for part in write.parts() {
            let epoch = (part.audience, part.epoch);
            let key = self
                .keys
                .get(&epoch)
                .filter(|_| !self.void.contains(&epoch));
            let body =
                key.and_then(|key| key.open_part((entry.author, entry.stamp.id), &part.sealed));
            let body = match body {
                Some(padded) if write.format.0 >= 6 => {
                    self.diary.count("upgrade: a padded part");
                    let zeros = padded.iter().rev().take_while(|byte| **byte == 0).count();
                    padded[..padded.len() - zeros]
                        .strip_suffix(&[0x80])
                        .map(Vec::from)
                }
                plain => plain,
            };
            let mut changes = None;
            let body = body.as_deref().map(|body| match mark_length(body) {
                // Every device here has the log's migrations, so every mark is a true one.
                length @ 1.. if part.audience != Audience::Store && write.format.0 >= 6 => {
                    self.diary.count("write that names its schema");
                    &body[length..]
                }
                _ => body,
            });
            match body {
                Some([CHANGES, bytes @ ..]) => changes = OpenedPart::decode(bytes).ok(),
                Some([RETIRING_CHANGES, bytes @ ..])
                    if part.audience == Audience::Store && write.format.0 >= 6 =>
                {
                    changes = OpenedPart::decode(bytes).ok()
                }
                Some([MIGRATION, bytes @ ..]) if by_admin => {
                    migration = decode::<Migration>(bytes).ok()
                }
                _ => {}
            }
            let changes = changes.filter(|it| is_honest || !self.has_false_summary(part, it));
            parts.insert(part.audience, changes);
        }
        // After a reset the oracle opens every write again, and the members may have changed since.
        let then = (self.states_since(position).first()).map_or(&self.members, |it| &it.1);
        let logged = &self.log[..position as usize];
        let length = |audience| {
            logged
                .iter()
                .filter_map(|it| it.record.entry.write()?.part(audience))
                .count() as u64
        };
        let named = |(audience, part): (&Audience, &Option<OpenedPart>)| {
            Some((*audience, self.named_rows(*audience, part.as_ref()?)))
        };
        let former_rows = |are_named| {
            let opened = parts
                .iter()
                .filter_map(|(of, part)| Some((*of, part.as_ref()?)));
            opened
                .map(|(of, part)| (of, self.former_rows(of, part, are_named)))
                .collect()
        };
        Opened {
            user: user.unwrap_or_default().to_string(),
            manages: self.managed.get(&position).cloned().unwrap_or_default(),
            returned: former_rows(true),
            discarded: former_rows(false),
            carried_over: (parts.iter())
                .filter_map(|(of, part)| Some(self.carried_over(*of, part.as_ref()?)))
                .flatten()
                .collect(),
            undone: (parts.iter())
                .filter_map(|(of, part)| Some((*of, self.undone_by(position, *of, part.as_ref()?))))
                .collect(),
            named_rows: parts.iter().filter_map(named).collect(),
            lengths: parts
                .keys()
                .map(|audience| (*audience, length(*audience)))
                .collect(),
            author: entry.author,
            id: entry.stamp.id,
            by_admin,
            needs_consent: then.consent.covers_migrations && then.admins.len() > 1,
            withdrawn: write.kind == WriteKind::Withdrawn,
            parts,
            migration,
            is_chained: write.format.0 >= 6 || self.raised_at.is_some_and(|it| it < position),
        }
    }

    /// The one lie that members tell here is to list nothing. A part that deletes in the store, or
    /// inserts in a circle, has something to list.
    fn has_false_summary(&self, part: &circlestore_protocol::Part, changes: &OpenedPart) -> bool {
        let is_in_circles =
            |table| (self.expected.iter()).any(|it| it.numbering.is_in_circles(table));
        let must_be_listed = |change: &circlestore_rows::RowChange| match part.audience {
            Audience::Store => change.kind() == "delete" || is_in_circles(change.table()),
            Audience::Circle(_) => change.kind() == "insert",
        };
        part.summary.as_ref().is_some_and(|it| it.tags.is_empty())
            && changes.changes.iter().any(must_be_listed)
    }

    /// An audit must tell of a write's changes and of its verdict as the checker has them.
    pub fn check_told(&self, audience: Audience, told: &LogEntry) -> Checked {
        let (position, entry) = (
            told.position.0,
            &self.log[told.position.0 as usize - 1].record.entry,
        );
        let opened = entry.write().map(|write| self.open(entry, write));
        let part = opened
            .as_ref()
            .and_then(|opened| opened.parts.get(&audience)?.as_ref());
        let (Some(part), AuditAction::Rows(changes)) = (part, &told.audit_action) else {
            return Ok(());
        };
        let is_true = self.verdicts.contains(&(position, told.error.is_none()));
        ensure!(
            is_true,
            Agreement,
            "an audit of {audience} has the wrong verdict in {told:?}"
        );
        // A forged change may name no table, and is then left out.
        let is_honest = self
            .index_of(entry.author)
            .is_some_and(|author| self.watched[author].is_honest);
        // So does an honest one, if a reset has given up the migration that made its table.
        let numbering = &self.expecting()?.numbering;
        let has_table = |change: &&circlestore_rows::RowChange| {
            position > self.last_reset || numbering.has_had(change.table())
        };
        let made = part.changes.iter().filter(has_table).map(|change| {
            let only = OpenedPart {
                changes: vec![change.clone()],
                ..OpenedPart::default()
            };
            (
                change.kind(),
                marker::all_in(&only.encode()).collect::<Vec<_>>(),
            )
        });
        let is_undo = matches!(part.terms.purpose, circlestore_rows::WritePurpose::Undo(_));
        let named = part.terms.purpose.resolved().len() + usize::from(is_undo);
        let made = made.chain((0..named).map(|_| ("delete", Vec::new())));
        let listed = changes
            .iter()
            .map(|it| (it.change, marker::all_in(it.content.as_bytes()).collect()));
        ensure!(
            !is_honest || made.eq(listed),
            Agreement,
            "an audit tells of {part:?} as {changes:?}"
        );
        Ok(())
    }

    fn name_users(&mut self) {
        for watched in self
            .watched
            .iter_mut()
            .filter(|watched| watched.user.is_none())
        {
            watched.user = self.members.devices.get(&watched.id).copied();
        }
        for (index, watched) in self.watched.iter().enumerate() {
            watched
                .user
                .iter()
                .for_each(|user| self.diary.name(user, format!("u{index}")));
        }
    }
}
