//! The checker. It sees the durable log, what relays say, and what each app is shown, and it holds
//! every key.
//!
//! From the system it takes only the formats and the ciphers. Who is a member comes from `members`,
//! and what the rows must be from plain SQLite, in `oracle` and `expected`.

mod checkpoints;
mod codes;
mod consent;
mod directory;
mod expected;
mod goals;
mod holds;
mod identities;
mod kept_keys;
mod key_holders;
mod lanes;
mod last_copies;
pub mod log;
mod losses;
pub mod members;
mod new_keys;
mod new_parents;
mod numbering;
mod oracle;
mod outbox;
pub mod permissions;
mod ranks;
mod readers;
mod rejections;
mod replacements;
mod resolutions;
mod returns;
mod revoked;
mod rewrites;
mod routes;
mod rules;
mod secrecy;
mod snapshots;
mod trimming;
mod undos;
mod versions;
mod wire;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use circlestore::{Audience, Code, Device, DeviceId, Epoch, UserId, WriteId};
use circlestore_protocol::{AudienceKey, Entry};
use circlestore_relay::record::FullRecord;

pub use self::outbox::Made;
use self::{expected::Expected, members::Members};
use crate::{
    diary::Diary,
    violation::{Checked, ensure},
    world::entropy::Dice,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Restart {
    Crash,
    FromBackup,
}

/// What the checker knows of one device.
#[derive(Clone)]
struct Watched {
    /// The id that it has now.
    id: DeviceId,
    /// Every id that any copy of it has enrolled, oldest first. A restored backup goes back to an earlier one.
    ids: Vec<DeviceId>,
    /// The ids that had been revoked by the time that it took the next.
    cut_short: BTreeSet<DeviceId>,
    /// The new id whose enrolment it last sent, since its disk was last replaced.
    enrolling: Option<DeviceId>,
    /// The same, when its backup was made.
    enrolling_in_backup: Option<DeviceId>,
    was_restored: bool,
    /// The restarts since its outbox could last be read.
    unchecked_restarts: Vec<Restart>,
    /// Its folder has been copied to another phone, or from one, and both stay in use.
    has_copy_in_use: bool,
    /// It has been restored to before a write of its id that is in the log, and has yet to take a
    /// new id.
    must_change_id: bool,
    /// No relay has welcomed it since it took a new id, or started with one. Until then it cannot
    /// know what another copy has sent under that id.
    is_unlisted: bool,
    /// A relay has sent it rosters since its revocation, and so may have left keys out.
    was_served_while_revoked: bool,
    /// Set once it is in the log.
    user: Option<UserId>,
    dice: Arc<Dice>,
    is_honest: bool,
    /// The seeds of the codes that it made or used.
    codes: Vec<[u8; 32]>,
    held: Vec<secrecy::HeldKey>,
    items: BTreeMap<WriteId, outbox::ObservedItem>,
    sight: readers::Sight,
    held_rows: Vec<last_copies::HeldRow>,
    routes: routes::Routes,
    /// It has been refused for the only budget that can hold back an item which has yet to be sent.
    was_short_of_closing_wraps: bool,
    /// The position of the latest snapshot of each roster that it has been sent to start from.
    snapshots_sent: BTreeMap<Audience, u64>,
}

#[derive(Default)]
pub struct Checker {
    /// Where the store's format was raised.
    pub raised_at: Option<u64>,
    /// Where the store got format 6, by its founding or by a raise.
    format_6_from: Option<u64>,
    /// How many receipts of each device the relays keep, if that is so few that some are forgotten.
    pub receipts_kept: Option<u64>,
    diary: Diary,
    /// Once a relay has begun to deceive, there is no one log to check against.
    pub is_watching: bool,
    watched: Vec<Watched>,
    /// That of each device's latest write.
    write_sequences: BTreeMap<DeviceId, u64>,
    /// How long each code's maker asked for it to last, in milliseconds.
    lifetimes: BTreeMap<DeviceId, u64>,
    pub members: Members,
    /// The same after each change to it, with that change's position.
    past_members: Vec<(u64, Members)>,
    /// The audiences for which a liar has spoiled a wrap or a back chain.
    pub spoiled_keys: BTreeSet<Audience>,
    unconfirmed_keys: new_keys::UnconfirmedKeys,
    key_holders: key_holders::KeyHolders,
    pub log: Vec<Arc<FullRecord>>,
    pub keys: BTreeMap<(Audience, Epoch), AudienceKey>,
    /// The audiences in whose parts each write's marker has been.
    pub markers: BTreeMap<u32, BTreeSet<Audience>>,
    /// The user on whose device the library made each integer key, by its table and its text.
    pub made_keys: BTreeMap<(String, String), UserId>,
    wrapped: BTreeSet<(DeviceId, Audience, Epoch)>,
    positions: BTreeMap<(DeviceId, WriteId), u64>,
    schema: String,
    /// SQL that inserts the rows that the store starts with, if it is imported.
    pub first_rows: Option<String>,
    expected: Option<Expected>,
    /// Whether a part at a position applied. Only a reset or a dishonest writer gives a position
    /// both.
    verdicts: BTreeSet<(u64, bool)>,
    /// The same, since the latest reset rewrote history.
    standing_verdicts: BTreeSet<(u64, bool)>,
    void: BTreeSet<(Audience, Epoch)>,
    pub last_reset: u64,
    agreed: readers::Agreed,
    /// Each device that has set out to resolve the conflicts at a position.
    pub resolving: BTreeSet<(usize, u64)>,
    /// The table and content of each place's conflicts, when an app last set out to restore them.
    restoring: BTreeMap<(u64, Audience), Vec<resolutions::ShownConflict>>,
    /// The records of deleted rows that apps were shown before they undid or restored.
    undoing: undos::ShownRecords,
    /// The audiences that each write's author managed at its position.
    managed: BTreeMap<u64, BTreeSet<Audience>>,
    pub published: checkpoints::PublishedCheckpoints,
    trimmed: trimming::Trimmed,
    /// The audiences whose rows are on no device that could publish them, and cannot be had from the engine.
    /// Only they need not load.
    pub beyond_repair: BTreeSet<Audience>,
    /// The custodian's devices that had the rows of such a circle when it was written off. They must keep them.
    pub last_holders: BTreeSet<(usize, Audience)>,
}

impl Checker {
    pub fn new(diary: Diary, retention: Duration) -> Self {
        let mut checker = Self {
            diary,
            is_watching: true,
            ..Self::default()
        };
        checker.trimmed.retention_ms = retention.as_millis() as u64;
        checker
    }

    pub fn add_device(&mut self, id: DeviceId, dice: Arc<Dice>) {
        self.diary.name(id, format!("d{}", self.watched.len()));
        let (user, codes, held, items, sight, routes) = Default::default();
        self.watched.push(Watched {
            id,
            ids: vec![id],
            cut_short: BTreeSet::new(),
            enrolling: None,
            enrolling_in_backup: None,
            was_restored: false,
            unchecked_restarts: Vec::new(),
            has_copy_in_use: false,
            must_change_id: false,
            is_unlisted: false,
            was_served_while_revoked: false,
            user,
            dice,
            is_honest: true,
            codes,
            held,
            items,
            sight,
            held_rows: Vec::new(),
            routes,
            was_short_of_closing_wraps: false,
            snapshots_sent: BTreeMap::new(),
        });
    }

    /// Adds a phone that starts from a copy of another's disk. The two share their ids from now on.
    pub fn add_copy(&mut self, of: usize) {
        let original = &mut self.watched[of];
        original.has_copy_in_use = true;
        original.was_restored = true;
        original.must_change_id = false;
        original
            .items
            .values_mut()
            .for_each(outbox::ObservedItem::share);
        let copy = Watched {
            sight: Default::default(),
            held_rows: Vec::new(),
            ..original.clone()
        };
        let resolving = self.resolving.iter().filter(|(phone, _)| *phone == of);
        let resolving = Vec::from_iter(resolving.map(|(_, at)| (self.watched.len(), *at)));
        self.resolving.extend(resolving);
        self.watched.push(copy);
    }

    pub fn knows_code(&mut self, phone: usize, code: &Code) {
        self.watched[phone].codes.push(code.seed);
    }

    /// The seed of a code, even if its maker crashed before it could hand the code over.
    pub fn seed_of(&self, code: DeviceId, maker: DeviceId) -> Option<[u8; 32]> {
        Some(
            *self.watched[self.index_of(maker)?]
                .dice
                .identity(code)
                .seed(),
        )
    }

    pub fn turned_dishonest(&mut self, phone: usize) {
        self.watched[phone].is_honest = false;
    }

    pub fn found_on_disk(&mut self, phone: usize, keys: Vec<(Audience, Epoch, AudienceKey)>) {
        let head = self.head();
        self.watched[phone]
            .held
            .extend(keys.into_iter().map(|(.., key)| (head, key)));
    }

    pub fn code_failed(&mut self, phone: usize, device: &Device) -> Checked {
        self.diary.count("code refused");
        // The store has forgotten a join that this disk never learned of.
        if device.user().is_err() && self.has_forgotten(self.watched[phone].id) {
            self.watched[phone].user = None;
        }
        ensure!(
            self.watched[phone].user.is_none(),
            Outcome,
            "d{phone} has joined, and reports that its code failed"
        );
        Ok(())
    }

    pub fn restarted(&mut self, phone: usize, device: &Device, restart: Restart) -> Checked {
        self.watched[phone].sight = readers::Sight::default();
        // Its disk may have gone back to before it had them.
        self.watched[phone].held_rows.clear();
        self.note_id(phone, device.id());
        self.watched[phone].unchecked_restarts.push(restart);
        // A suspended device answers no query, so its outbox is checked once it has been reinstated.
        if device.status()?.suspended {
            return Ok(());
        }
        self.look_at(phone, device)
    }

    /// The last checks of a device that has had every chance to sync.
    pub fn check_healed(&mut self, phone: usize, device: &Device) -> Checked {
        self.watched[phone].sight = readers::Sight::default();
        self.look_at(phone, device)?;
        self.check_content_kept(phone, device)?;
        if self.beyond_repair.contains(&Audience::Store) {
            return Ok(());
        }
        let Watched {
            id, must_change_id, ..
        } = self.watched[phone];
        let is_enrolled = self.members.devices.contains_key(&id);
        ensure!(
            !(must_change_id && is_enrolled),
            Liveness,
            "d{phone} is a copy, and keeps its id"
        );
        self.check_drained(phone, device)?;
        self.check_standing_verdicts(phone, device)?;
        self.watched[phone]
            .user
            .map_or(Ok(()), |_| self.check_arrived(phone, device))
    }

    pub fn check_secrets(&self) -> Checked {
        (0..self.watched.len()).try_for_each(|phone| self.check_secrecy(phone))
    }

    pub fn head(&self) -> u64 {
        self.log.len() as u64
    }

    pub fn entries(&self) -> impl Iterator<Item = (u64, &Entry)> {
        (1..).zip(self.log.iter().map(|full_record| &full_record.record.entry))
    }

    pub fn ids_of(&self, phone: usize) -> &[DeviceId] {
        &self.watched[phone].ids
    }

    pub fn was_restored(&self, phone: usize) -> bool {
        self.watched[phone].was_restored
    }

    /// Whether a device was revoked after a position that it had read. Only a copy can have read
    /// beyond its revocation, under the id that it had before.
    fn is_revoked_since(&self, phone: usize, position: u64) -> bool {
        let Watched { id, ids, .. } = &self.watched[phone];
        let position = if *id == ids[0] { position } else { 0 };
        self.members.lost_since(*id, Audience::Store, position)
    }

    /// The id that a phone has enrolled and has yet to take, unless that has been revoked.
    fn enrolled_successor(&self, phone: usize) -> Option<DeviceId> {
        let watched = &self.watched[phone];
        let is_heir = |id: &DeviceId| {
            self.members.originals.get(id) == Some(&watched.id)
                && self.members.devices.contains_key(id)
        };
        watched.enrolling.filter(is_heir)
    }

    pub fn note_backup(&mut self, phone: usize) {
        self.watched[phone].enrolling_in_backup = self.watched[phone].enrolling;
    }

    pub fn note_id(&mut self, phone: usize, id: DeviceId) {
        let is_cut_short = self.is_revoked_since(phone, 0);
        let watched = &mut self.watched[phone];
        if is_cut_short && self.members.originals.get(&id) == Some(&watched.id) {
            self.diary
                .count("device: new id after the old one's revocation");
            watched.cut_short.insert(watched.id);
            watched.sight.has_taken_id_early = true;
        }
        watched.must_change_id &= watched.id == id;
        watched.id = id;
        watched.is_unlisted = watched.ids[0] != id;
    }

    /// Among honest members, only someone who was put in a circle before she joined starts without
    /// its key. She may then add others.
    fn may_lack_key(&self, audience: Audience) -> bool {
        self.members.consent.withheld.contains(&audience) || self.may_never_get_key(audience)
    }

    fn may_never_get_key(&self, audience: Audience) -> bool {
        self.spoiled_keys.contains(&audience)
            || self.members.may_await_key(audience)
            || self.key_holders.has_gone_on_without_a_key(audience)
    }

    /// Whether a key or a checkpoint that an audience needs has been withheld or false. Nothing else may cost
    /// it its rows.
    pub fn may_be_ruined(&self, audience: Audience) -> bool {
        let mut manifests = self.published.manifests.values();
        self.may_never_get_key(audience)
            || self.may_never_get_key(Audience::Store)
            || manifests.any(|it| it.is_false && [audience, Audience::Store].contains(&it.audience))
    }

    /// The first of the [`Self::phones_of`] an id. They all have its user, its keys and its honesty.
    fn index_of(&self, device: DeviceId) -> Option<usize> {
        self.phones_of(device).next()
    }

    /// The phones that have or had an id, and the other copies of them.
    fn phones_of(&self, device: DeviceId) -> impl Iterator<Item = usize> {
        (0..self.watched.len()).filter(move |it| self.watched[*it].ids.contains(&device))
    }

    /// Those of them whose apps made an item, or were copied with it.
    fn holders_of(&self, device: DeviceId, id: WriteId) -> impl Iterator<Item = usize> {
        self.phones_of(device)
            .filter(move |it| self.watched[*it].items.contains_key(&id))
    }

    pub fn are_copies(&self, phone: usize, other: usize) -> bool {
        self.watched[phone].ids[0] == self.watched[other].ids[0]
    }

    /// Where an item is, as its device must show it: a write under the device's id or one that led
    /// to it, and a roster change under any of its ids.
    fn position_of(&self, phone: usize, id: WriteId) -> Option<u64> {
        let mut line = std::iter::successors(Some(self.watched[phone].id), |it| {
            self.members.originals.get(it).copied()
        });
        let is_change = |at: &u64| self.log[*at as usize - 1].record.entry.roster().is_some();
        let own = line.find_map(|device| self.positions.get(&(device, id)).copied());
        own.or_else(|| self.positions_of(phone, id).find(is_change))
    }

    /// Where an item is under each id that its device has enrolled.
    fn positions_of(&self, phone: usize, id: WriteId) -> impl Iterator<Item = u64> {
        self.watched[phone]
            .ids
            .iter()
            .filter_map(move |device| self.positions.get(&(*device, id)).copied())
    }
}
