//! What a syncer keeps in memory between connections. Nearly all of it is on disk too.
//!
//! These types answer questions and keep their own rules. The steps that change several of them take a `Batch`.

pub(super) mod circle;
pub(super) mod gaps;
pub(super) mod later_deletes;
pub(super) mod questions;
pub(super) mod recovery;
pub(super) mod rereading;
mod retry_state;
pub(super) mod tally;
pub(super) mod transfer;

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, Chain, CircleId, DeviceId, Entry, Epoch, Identity, Keyring, OfferTerms, Part,
    Position, Rosters, StoreFormat, StoreId, Subject, Tag, UserId, VerifiedEntry, Write,
    codec::{decode, decode_start},
};
use circlestore_rows::schema::{Schema, TrueSummary};
use serde::de::DeserializeOwned;

use self::{
    circle::{CircleLoad, CircleState},
    recovery::Recovery,
    rereading::Rereading,
    retry_state::RetryState,
    tally::Tally,
    transfer::{Applied, Transfer},
};
use super::{
    body::{self, OpenedWrite, PartBody},
    scope::Scope,
};
use crate::{
    Event, Result, Tampering,
    storage::{Database, Sql, parsed, staging},
};

pub(super) const OWED_TO_CODES: &str = "keys owed to codes";
/// The record that is there from when a reload begins until the device is current again.
pub(super) const REPLAYING: &str = "replaying";
/// The name of a load's record: in the database in use as it began, and in the staging copy as far as it has come
/// there. It starts with the load's audiences.
pub(super) const STAGED_LOAD: &str = "load";
/// Stands for the manifest of a checkpoint that is in no log.
pub(super) const UNPUBLISHED: Position = Position::START;

pub(super) struct SyncState {
    pub rosters: Rosters,
    pub keyring: Keyring,
    pub held: BTreeMap<CircleId, CircleState>,
    /// The latest roster change that the data cursor may not have passed yet: it can start or end a
    /// membership period.
    pub unsettled: Option<Position>,
    /// The circles that those changes can concern.
    pub unsettled_scope: Scope,
    /// The rosters that have had a snapshot since they were last complete. It is not on disk.
    pub freshly_pruned: BTreeSet<Audience>,
    /// As in [`crate::storage::ReadProgress`].
    pub store_missing: Option<Epoch>,
    /// The key of [`Database::withheld`].
    pub withheld: Option<Epoch>,
    /// As in [`crate::storage::ReadProgress`].
    pub revoked: bool,
    /// For handing writes over: the `seq` of the last queued write to change each target, and that of the last that was read.
    pub later_targets: (BTreeMap<circlestore_rows::Target, i64>, i64),
    /// The device is a copy, and has yet to take its new id.
    pub is_changing_identity: bool,
    /// The circles of `held` that are loading.
    pub loading: BTreeSet<CircleId>,
    pub transfers: BTreeMap<Audience, Transfer>,
    /// This is not on disk: a new run tries every route again.
    pub retry_states: BTreeMap<Audience, RetryState>,
    /// If a load has a staging copy, the audiences whose downloads it uses.
    pub staged: Option<BTreeSet<Audience>>,
    /// Whether that copy follows the log. If not, the rows in view must stay as they are.
    pub is_followed: bool,
    /// How many copies that only scrubbed have been given up for a purge, since the last switch. It is not on disk.
    pub scrubs_cut_short: u8,
    /// For telling the app of progress. It is not on disk either.
    pub applied: BTreeMap<Audience, Applied>,
    /// For the circles that cannot be loaded. They are brought up to date again in each run.
    pub tallies: BTreeMap<CircleId, Tally>,

    pub recovery: Recovery,
    pub rereading: Option<Rereading>,
    /// It is reading the log again at its user's wish, and takes no checkpoint that it can do without.
    pub is_replaying: bool,
    /// The circles' keys that this device was given on asking, and that its user's unused codes lack.
    pub owed_to_codes: BTreeSet<(Audience, Epoch)>,
}

impl SyncState {
    pub fn load(database: &Database, store: StoreId) -> Result<Self> {
        // A connection that was cut short leaves changes beyond the roster cursor, which are not
        // read again.
        let rosters = database.keys().load_rosters(store)?;
        let audiences = rosters
            .circles()
            .map(|(circle, _)| circle.into())
            .chain([Audience::Store]);
        let unsettled = audiences
            .filter_map(|audience| Some(rosters.chain(audience)?.last()))
            .max();
        let held: BTreeMap<CircleId, CircleState> =
            read_map(database, "SELECT circle, held FROM circlestore__held")?;
        Ok(Self {
            transfers: read_map(
                database,
                "SELECT audience, transfer FROM circlestore__transfers",
            )?,
            retry_states: BTreeMap::new(),
            staged: staged_audiences(database)?,
            is_followed: staging::is_following(database)?,
            scrubs_cut_short: 0,
            applied: BTreeMap::new(),
            tallies: BTreeMap::new(),
            later_targets: Default::default(),

            recovery: Recovery::load(database)?,
            rereading: Rereading::load(database)?,
            is_replaying: database.get::<()>(REPLAYING)?.is_some(),
            owed_to_codes: database.get(OWED_TO_CODES)?.unwrap_or_default(),
            rosters,
            keyring: database.keys().load_keyring()?,
            loading: held
                .iter()
                .filter(|(_, held)| held.load.is_some())
                .map(|(circle, _)| *circle)
                .collect(),
            held,
            unsettled,
            unsettled_scope: Scope::All,
            freshly_pruned: BTreeSet::new(),
            store_missing: database.progress().missing,
            withheld: database.withheld()?.map(|(_, epoch)| epoch),
            revoked: database.progress().revoked,
            is_changing_identity: database.progress().identity.successor().is_some(),
        })
    }

    /// How far a circle has come, if it is loading.
    pub fn load_of(&self, circle: CircleId) -> Option<&CircleLoad> {
        self.held.get(&circle)?.load.as_ref()
    }

    pub fn loads(&self) -> impl Iterator<Item = (CircleId, &CircleState, &CircleLoad)> {
        self.loading.iter().filter_map(|circle| {
            let held = self.held.get(circle)?;
            Some((*circle, held, held.load.as_ref()?))
        })
    }

    pub fn has_begun_rereading(&self) -> bool {
        self.rereading.is_some_and(Rereading::has_begun)
    }

    /// Whether a circle is loading that can go on.
    pub fn is_loading(&self) -> bool {
        self.store_missing.is_none()
            && !self.is_stuck(Audience::Store)
            && self
                .loads()
                .any(|(circle, _, load)| load.missing.is_none() && !self.is_stuck(circle.into()))
    }

    /// Whether the relay has neither good checkpoints of an audience nor the writes to replay.
    pub fn is_stuck(&self, audience: Audience) -> bool {
        self.retry_states
            .get(&audience)
            .is_some_and(|retry_state| retry_state.is_stuck())
    }

    pub fn user_of(&self, device: DeviceId) -> Option<UserId> {
        self.rosters
            .store()
            .principal(device)
            .map(|principal| principal.user)
    }

    /// Whether the store requires consent, and has another admin who could give it to a device's user.
    pub fn is_bound_to_consent(&self, device: DeviceId) -> bool {
        (self.user_of(device)).is_some_and(|user| self.rosters.store().binds_to_consent(user))
    }

    /// Whether the store's roster, as far as it is known, has a device suspended.
    pub fn is_suspended(&self, device: DeviceId) -> bool {
        self.rosters.store().is_suspended(device, Rosters::NOW)
    }

    /// The keys that audiences are waiting for.
    pub fn missing_keys(&self) -> impl Iterator<Item = (Audience, Epoch)> {
        let circles = self
            .loads()
            .filter_map(|(circle, _, load)| Some((circle.into(), load.missing?)));
        self.store_missing
            .or(self.withheld)
            .map(|epoch| (Audience::Store, epoch))
            .into_iter()
            .chain(circles)
    }

    /// Whether a circle waits for a key that will come as soon as another member syncs. One that was sent to this
    /// device and did not open may never come.
    pub fn is_owed_a_key(&self, me: DeviceId, circle: CircleId) -> bool {
        let missing = self.load_of(circle).and_then(|it| it.missing);
        (self.rosters.circle(circle).zip(missing))
            .is_some_and(|(it, epoch)| it.owes_key(self.rosters.store(), me, epoch))
    }

    /// Notes a change after which the circles that the device holds may have to follow the rosters.
    pub fn unsettle(&mut self, position: Position, scope: Scope) {
        self.unsettled = self.unsettled.max(Some(position));
        self.unsettled_scope.add(scope);
    }

    /// Whether an epoch's parts can be decided: its key is here, or a reset has given it up.
    pub fn can_decide(&self, audience: Audience, epoch: Epoch) -> bool {
        self.keyring.get(audience, epoch).is_some() || self.is_void(audience, epoch)
    }

    pub fn is_void(&self, audience: Audience, epoch: Epoch) -> bool {
        self.rosters
            .epochs(audience)
            .and_then(|epochs| epochs.get(epoch))
            .is_some_and(|it| it.voided_at.is_some())
    }

    /// Whether a reset of the audience or the store has come since a manifest, and made its
    /// checkpoint wrong through no fault of its publisher.
    pub fn is_voided(&self, audience: Audience, manifest: Position) -> bool {
        let mut epochs = [audience, Audience::Store]
            .into_iter()
            .filter_map(|it| self.rosters.epochs(it));
        epochs.any(|epochs| epochs.was_rewritten(manifest))
    }

    /// The entry with its signature unchecked.
    pub fn trusting(&self, position: Position, entry: Entry) -> Result<VerifiedEntry, Tampering> {
        let signer = self
            .rosters
            .signer(&entry)
            .map_err(|denial| Tampering::Entry(position, denial))?;
        Ok(entry.trust(self.rosters.id(), signer))
    }

    /// Checks a part against the roster.
    pub fn check_part(
        &self,
        position: Position,
        entry: &VerifiedEntry,
        part: &Part,
    ) -> Result<(), Tampering> {
        self.rosters
            .check_part(entry, part, position)
            .map_err(|denial| Tampering::Entry(position, denial))
    }

    /// Checks an [unsealed](Self::unseal) part against the roster and its audience's chain. Its key must be
    /// here, or void.
    pub fn check_unsealed(
        &self,
        position: Position,
        entry: &VerifiedEntry,
        (part, body): (&Part, PartBody),
        chain: &Chain,
        schema: Option<&Schema>,
    ) -> Result<PartBody, Tampering> {
        self.check_part(position, entry, part)?;
        chain
            .check_part(part)
            .map_err(|denial| Tampering::Entry(position, denial))?;
        Ok(self.interpret(position, entry, (part, body), schema))
    }

    /// What a part that has passed those checks counts as.
    pub fn interpret(
        &self,
        position: Position,
        entry: &VerifiedEntry,
        (part, body): (&Part, PartBody),
        schema: Option<&Schema>,
    ) -> PartBody {
        let mut body = body.under(schema, position);
        if let PartBody::Changes(changes) = &mut body {
            let restarts = self.rosters.restarts();
            (changes.terms.restated_by).retain(|it| restarts.may_be_a_restating(*it, position));
        }
        let format = entry.write().map_or(StoreFormat::FIRST, |it| it.format);
        let is_false = self.has_false_summary((position, format), part, &body, schema);
        if is_false { PartBody::Malformed } else { body }
    }

    /// Guards rely on summaries. A part that could apply under a false one could make another member's
    /// spanning write apply in part.
    fn has_false_summary(
        &self,
        (position, format): (Position, StoreFormat),
        part: &Part,
        body: &PartBody,
        schema: Option<&Schema>,
    ) -> bool {
        let Some(summary) = &part.summary else {
            return false;
        };
        let key = self.keyring.get(part.audience, part.epoch);
        let (Some(changes), Some(schema), Some(key)) = (body.changes(), schema, key) else {
            return true;
        };
        match schema.true_summary(
            (part.audience, position),
            changes,
            summary.keys_since,
            format.rules(),
        ) {
            TrueSummary::Is(mut true_summary) => {
                // Logs have undos from before this tag, so it may be absent.
                if summary.tags.contains(&Tag::UNDO)
                    && body::may_be_tagged_as_an_undo((part.audience, changes), format)
                {
                    true_summary.tags.push(Subject::Undo);
                }
                true_summary.tagged(key) != *summary
            }
            TrueSummary::Impossible => true,
            TrueSummary::Unknown => false,
        }
    }

    pub fn unseal(&self, entry: &VerifiedEntry, part: &Part) -> PartBody {
        let key = self
            .keyring
            .get(part.audience, part.epoch)
            .filter(|_| !self.is_void(part.audience, part.epoch));
        let opened = key.and_then(|key| entry.open(part, key)).zip(entry.write());
        opened.map_or(PartBody::Malformed, |(bytes, write)| {
            PartBody::open(&bytes, self.rosters.id(), part.audience, write)
        })
    }

    /// The write as the fold takes it. The chains of the audiences that are `opened` must end with
    /// it.
    pub fn for_fold<'a>(
        &'a self,
        store_chain: &Chain,
        position: Position,
        entry: &VerifiedEntry,
        write: &Write,
        opened: &'a OpenedWrite,
    ) -> circlestore_rows::FoldInput<'a> {
        let author = self.user_of(entry.actor()).unwrap_or_default();
        let length = |audience: Audience| {
            audience
                .circle()
                .map_or(store_chain, |circle| &self.held[&circle].chain)
                .head()
                .length
        };
        circlestore_rows::FoldInput {
            id: entry.first_id(),
            device: entry.actor(),
            author,
            by_admin: self.rosters.store().is_admin_at(author, position),
            rosters: &self.rosters,
            withdrawn: write.is_withdrawn(),
            part_count: write.slots.len(),
            parts: opened
                .iter()
                .map(|(audience, body)| (*audience, body.changes()))
                .collect(),
            lengths: opened
                .iter()
                .map(|(audience, _)| (*audience, length(*audience)))
                .collect(),
        }
    }

    /// The switch to a staging copy does not carry downloads over, so other loads' wait for it.
    pub fn may_download(&self, audience: Audience) -> bool {
        self.staged.as_ref().is_none_or(|it| it.contains(&audience))
    }

    /// The circles in view that this device's user has been removed from by `position`.
    pub fn circles_left_by(
        &self,
        device: circlestore_protocol::DeviceId,
        position: Position,
    ) -> Vec<CircleId> {
        // A revocation takes the store with it, and leaves nothing to keep a copy of.
        if self
            .rosters
            .access(device, Audience::Store, Rosters::NOW)
            .is_none()
        {
            return Vec::new();
        }
        let mut left = self.unsettled_scope.among(&self.held);
        left.retain(|circle| {
            let held = &self.held[circle];
            let period = self.rosters.access(device, (*circle).into(), held.since);
            held.load.is_none() && period.is_none_or(|it| !it.holds(position.max(held.since)))
        });
        left
    }

    /// Downloading a byte counts for half, and applying it for the other half.
    /// A circle's shortcut counts towards the store's load.
    pub fn progress(&self, audience: Audience) -> Event {
        let audience = self
            .shortcut_of(audience)
            .map_or(audience, |_| Audience::Store);
        let shortcuts = (audience == Audience::Store).then(|| self.shortcuts());
        let circles = shortcuts.into_iter().flatten().map(|it| it.0.into());
        let (mut bytes, mut total_bytes, mut applied) = (0, 0_u64, Applied::default());
        for part in circles.chain([audience]) {
            if let Some(transfer) = self.transfers.get(&part) {
                bytes += transfer.downloaded_bytes();
                total_bytes += transfer.bytes();
            }
            let done = self.applied.get(&part).copied().unwrap_or_default();
            applied.bytes += done.bytes;
            applied.rows += done.rows;
        }
        if let Some(load) = audience.circle().and_then(|circle| self.load_of(circle)) {
            bytes += load.tail.bytes;
            total_bytes = (total_bytes + load.tail.bytes).saturating_add(load.bytes_to_come);
        }
        Event::Loading {
            audience,
            bytes,
            total_bytes,
            rows: applied.rows,
            share: (bytes + applied.bytes) as f64 / 2.0 / total_bytes.max(1) as f64,
        }
    }

    pub fn terms(
        &self,
        audience: Audience,
        chain: &Chain,
        reference_history_after: Position,
    ) -> OfferTerms {
        let untried = RetryState::default();
        let retry_state = self.retry_states.get(&audience).unwrap_or(&untried);
        let mut terms = retry_state.terms(chain, reference_history_after);
        // Listed rows are compared with the audience as it resumed.
        if self.recovery.misses_authors_in(audience)
            && terms.length == 0
            && terms.refused.is_empty()
        {
            terms.refused.push(OfferTerms::PAST_THE_RESUME);
        }
        terms
    }

    pub fn in_need_of_a_full_checkpoint(&self) -> Option<Audience> {
        self.retry_states
            .iter()
            .find(|(_, retry_state)| retry_state.needs_full_checkpoint())
            .map(|(audience, _)| *audience)
    }

    /// The request is sent once. If it is lost and there is no other route, the next failure
    /// repeats it.
    pub fn note_full_checkpoint_asked(&mut self, audience: Audience) {
        if let Some(retry_state) = self.retry_states.get_mut(&audience) {
            retry_state.note_full_checkpoint_asked();
        }
    }

    /// Whether the membership period in which this device holds a circle covers `position`.
    pub fn holds_at(&self, identity: &Identity, circle: CircleId, position: Position) -> bool {
        let period = |held: &CircleState| {
            self.rosters
                .access(identity.id(), circle.into(), held.since)
        };
        self.held
            .get(&circle)
            .and_then(period)
            .is_some_and(|period| period.holds(position))
    }

    /// Whether the circle is in view, in a membership period that lasts at least to `position`.
    pub fn shows_past(&self, identity: &Identity, circle: CircleId, position: Position) -> bool {
        let held = self.held.get(&circle).filter(|held| held.load.is_none());
        held.is_some_and(|held| self.holds_at(identity, circle, position.max(held.since)))
    }

    /// Whether the verified roster has this device revoked at or before `position`.
    pub fn is_revoked_by(&self, identity: &Identity, position: Position) -> bool {
        let principal = self.rosters.store().principal(identity.id());
        principal
            .and_then(|principal| principal.span.until)
            .is_some_and(|revoked_at| revoked_at <= position)
    }

    /// Whether the roster has the keys that this device is about to take, and has not revoked them.
    pub fn has_enrolled_successor(&self, database: &Database) -> bool {
        let (roster, history) = (self.rosters.store(), &database.progress().identity);
        (history.successor()).is_some_and(|it| roster.is_live_and_lasting(it.id()))
    }

    /// Whether a queued write waits for a circle whose numbers cannot be had. It holds up other items only for a
    /// while, since a member who withholds the circle's key must not stop those.
    pub fn outbox_waits_for_a_tally(&self, database: &Database) -> bool {
        (self.tallies.iter()).any(|(circle, it)| it.holds_up_the_outbox(database, *circle))
    }

    /// The chain of an audience's writes, if its rows are those of that chain.
    pub fn chain_in_view<'a>(
        &'a self,
        database: &'a Database,
        audience: Audience,
    ) -> Option<&'a Chain> {
        let progress = database.progress();
        if self.rereading.is_some() || progress.data.position == Position::START {
            return None;
        }
        match audience {
            Audience::Store => Some(&progress.chain),
            Audience::Circle(circle) => {
                let held = self.held.get(&circle)?;
                held.load.is_none().then_some(&held.chain)
            }
        }
    }

    /// The same, or else that of a circle which is being carried back into view.
    pub fn chain_of_copy<'a>(
        &'a self,
        database: &'a Database,
        audience: Audience,
    ) -> Option<&'a Chain> {
        self.chain_in_view(database, audience)
            .or(self.carried_chain(audience))
    }

    /// The chain of writes of a circle that has been carried over, until it is back in view.
    pub fn carried_chain(&self, audience: Audience) -> Option<&Chain> {
        let transfer = self.transfers.get(&audience)?;
        (transfer.runs.first()?.manifest == UNPUBLISHED).then_some(&transfer.chain)
    }

    /// The shortcuts that the store's load has. Any other load plan of a circle starts from nothing.
    pub fn shortcuts(&self) -> impl Iterator<Item = (CircleId, &Transfer)> {
        let transfers = self.transfers.iter();
        let onward = transfers.filter(|(_, it)| !it.is_from_nothing());
        onward.filter_map(|(audience, it)| Some((audience.circle()?, it)))
    }

    /// The same, for one audience.
    pub fn shortcut_of(&self, audience: Audience) -> Option<&Transfer> {
        let transfer = self.transfers.get(&audience);
        transfer.filter(|it| audience != Audience::Store && !it.is_from_nothing())
    }

    /// Dropping a transfer ends any load that uses it.
    pub fn transfer_of(&self, audience: Audience) -> Result<&Transfer> {
        let transfer = self.transfers.get(&audience);
        Ok(transfer.ok_or(circlestore_rows::Error::Damaged("record of a load"))?)
    }

    /// The transfers that a load of the store uses: its own, and its circles' shortcuts.
    pub fn transfers_of_store_load(&self) -> impl Iterator<Item = &Transfer> {
        let store = self.transfers.get(&Audience::Store);
        (store.into_iter()).chain(self.shortcuts().map(|(_, it)| it))
    }

    /// As [`Transfer::size`], for all of them.
    pub fn size_of_store_load(&self) -> u64 {
        (self.transfers_of_store_load().map(Transfer::size)).fold(0, u64::saturating_add)
    }

    /// Whether all their chunks and tails are here.
    pub fn is_store_load_downloaded(&self) -> bool {
        self.transfers_of_store_load()
            .all(|it| it.is_downloaded() && it.gaps.are_filled())
    }
}

fn read_map<K, V>(database: &Database, sql: &str) -> Result<BTreeMap<K, V>>
where
    K: Ord + std::str::FromStr<Err = circlestore_protocol::BadId>,
    V: DeserializeOwned,
{
    let rows = database.select(sql, [], |row| {
        Ok((parsed(row, 0)?, decode(row.get_ref(1)?.as_blob()?)))
    })?;
    rows.into_iter()
        .map(|(key, value)| Ok((key, value?)))
        .collect()
}

/// The audiences of the load that has a staging copy, if one has.
fn staged_audiences(database: &Database) -> Result<Option<BTreeSet<Audience>>> {
    let select = "SELECT value FROM circlestore__meta WHERE name = ?";
    let record: Option<Vec<u8>> = database
        .select(select, [STAGED_LOAD], |row| row.get(0))?
        .pop();
    Ok(record.map(|it| decode_start(&it)).transpose()?)
}
