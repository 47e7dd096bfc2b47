//! What a connection knows of its publications: which are due, how far each has come, and
//! what was sent. Several audiences' go on side by side, so that they share their round trips.
//!
//! None of it is on disk. A publication that is cut short is simply made again, by this device or
//! another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use circlestore_protocol::{
    Audience, AudienceKey, Chain, Chunk, Epoch, Hash, Manifest, OfferTerms, Position, Role,
    Rosters, SealPurpose, WriteKind, codec::encode, limits::IN_FLIGHT_UPLOADS, message::ToRelay,
};
use circlestore_rows::Export;

use super::{
    context::{ExportContext, PublishContext},
    full_checkpoint_requests::FullCheckpointRequests,
    rounds::Rounds,
};
use crate::{
    Error, Event, Result,
    entropy::Random,
    storage::{Due, Schedule, SealedManifest, rebase},
    sync::{audiences::unvouched, body::PartBody},
};

/// How often an entry is sent before its refusals are taken as final.
const TRIES: u32 = 3;
/// How many spreads an audience is left alone for, after another device's pin or a failure.
const SPREADS_OF_REST: u64 = 6;
/// How often in a row others' pins and manifests may start that rest again. Relays trim only under two
/// users' checkpoints, so a device that keeps publishing must not keep all the others resting for ever.
const MOST_YIELDS: u32 = 8;
/// Someone is waiting for an import, and compressing is half the work of publishing its rows.
const THREADS_OF_AN_IMPORT: usize = 3;

#[derive(Default)]
pub(in crate::sync) struct Publisher {
    /// The audiences that have changed since they were last looked at.
    changed: BTreeSet<Audience>,
    /// Those with a checkpoint due, and when this device will start it if no other has.
    start_at: BTreeMap<Audience, u64>,
    resting: BTreeSet<Audience>,
    /// How often each start has been put off for another device.
    yields: BTreeMap<Audience, u32>,
    publications: BTreeMap<Audience, Publication>,
    rounds: Rounds,
    /// The chunks on their way up, an abandoned publication's too.
    unanswered: BTreeSet<Hash>,
    full_checkpoint_requests: FullCheckpointRequests,
}

struct Publication {
    due: Due,
    tells_spanning: bool,
    key: AudienceKey,
    stage: PublicationPhase,
    runs: Vec<Vec<Chunk>>,
    /// Sealed chunks that wait for one of the unanswered to be answered.
    unsent: VecDeque<(Hash, Vec<u8>)>,
    reference_history_after: Position,
}

enum PublicationPhase {
    AskingHorizon,
    Starting,
    Exporting(Export),
    Pinning(Export, Sending),
    Closed(Box<(Manifest, SealedManifest)>, Sending),
}

/// An entry that is in no outbox. It is sent again when the pipeline has started again.
#[derive(Default)]
pub(in crate::sync) struct Sending {
    attempt: Option<u32>,
    tries: u32,
}

impl Sending {
    pub fn is_due(&self, attempt: u32) -> bool {
        self.attempt != Some(attempt)
    }

    pub fn is_given_up(&self) -> bool {
        self.tries >= TRIES
    }

    pub fn note(&mut self, attempt: u32) {
        self.attempt = Some(attempt);
        self.tries += 1;
    }
}

impl Publisher {
    pub fn consider(&mut self, audiences: impl IntoIterator<Item = Audience>) {
        self.changed.extend(audiences);
    }

    pub fn is_busy(&self) -> bool {
        !self.publications.is_empty() || !self.changed.is_empty()
    }

    pub fn yield_to_another(&mut self, audience: Audience) {
        if self.start_at.contains_key(&audience) {
            let yields = self.yields.entry(audience).or_default();
            if *yields < MOST_YIELDS {
                *yields += 1;
                self.resting.insert(audience);
            }
        }
    }

    /// Gives up a publication that has failed, and waits before trying again.
    pub fn calm_down(&mut self, audience: Audience) {
        self.abandon(audience);
        self.resting.insert(audience);
    }

    pub fn abandon(&mut self, audience: Audience) {
        self.publications.remove(&audience);
    }

    /// A migration has come in the middle of the export.
    fn start_again(&mut self, audience: Audience) {
        self.abandon(audience);
        self.consider([audience]);
    }

    pub fn published(&mut self, audience: Audience) {
        self.publications
            .retain(|of, it| *of != audience || !matches!(it.stage, PublicationPhase::Closed(..)));
        self.consider([audience]);
    }

    pub fn horizon(&mut self, horizon: Position) {
        if let Some(it) = self
            .publications
            .get_mut(&Audience::Store)
            .filter(|it| matches!(it.stage, PublicationPhase::AskingHorizon))
        {
            (it.reference_history_after, it.stage) = (horizon, PublicationPhase::Starting);
        }
    }

    /// The audience to export some more of, if there is room to upload it.
    pub fn next_to_export(&self) -> Option<Audience> {
        let exports = |(_, it): &(&Audience, &Publication)| {
            matches!(
                it.stage,
                PublicationPhase::Starting | PublicationPhase::Exporting(_)
            )
        };
        // The store sorts first and takes the longest, so the search starts at the other end.
        let (audience, _) = self.publications.iter().rfind(exports)?;
        (self.unanswered.len() < IN_FLIGHT_UPLOADS).then_some(*audience)
    }

    /// Whether the audience's publication has yet to read its first rows.
    pub fn is_starting(&self, audience: Audience) -> bool {
        let stage = self.publications.get(&audience).map(|it| &it.stage);
        matches!(stage, Some(PublicationPhase::Starting))
    }

    /// Whether the relay has all the chunks that the publication has so far.
    fn has_uploaded(&self, publication: &Publication) -> bool {
        publication.unsent.is_empty()
            && !self.unanswered.iter().any(|it| publication.has_chunk(*it))
    }

    /// The chunks that can go now. One more would hold up this device's writes for as long as the
    /// archive is away.
    pub fn uploads(&mut self) -> Vec<ToRelay> {
        let room = IN_FLIGHT_UPLOADS - self.unanswered.len();
        let unsent = (self.publications.values_mut())
            .flat_map(|it| std::iter::from_fn(|| it.unsent.pop_front()));
        let upload = |(hash, sealed): (Hash, Vec<u8>)| {
            self.unanswered.insert(hash);
            ToRelay::PutChunk(sealed.into())
        };
        unsent.take(room).map(upload).collect()
    }

    pub fn chunk_kept(&mut self, hash: Hash, kept: bool) {
        if self.unanswered.remove(&hash)
            && !kept
            && let Some((&spoiled, _)) = self.publications.iter().find(|it| it.1.has_chunk(hash))
        {
            self.calm_down(spoiled);
        }
    }

    pub(super) fn start_what_is_due(
        &mut self,
        context: &mut PublishContext<'_>,
        now_ms: u64,
    ) -> Result<()> {
        let (spread_ms, hurried) = (context.rules.spread_ms, context.is_hurried);
        let answerable = self.full_checkpoint_requests.end_pauses(now_ms);
        self.consider(answerable);
        if let Some(end) = self.full_checkpoint_requests.next_end() {
            context.outgoing.wake_by(end);
        }

        // One that is being published is looked at again afterwards.
        let changed: Vec<_> = self
            .changed
            .extract_if(.., |it| !self.publications.contains_key(it))
            .collect();
        for audience in changed {
            if !self.start_at.contains_key(&audience) && self.due(context, audience)?.is_some() {
                // Keepers are few, and the store's tail grows fast.
                let spread_ms = if audience == Audience::Store {
                    spread_ms / 20
                } else {
                    spread_ms
                };
                let wait = if hurried {
                    0
                } else {
                    context.device.random().below(spread_ms)
                };
                self.start_at.insert(audience, now_ms + wait);
            }
        }

        for audience in std::mem::take(&mut self.resting) {
            self.start_at
                .insert(audience, now_ms + SPREADS_OF_REST * spread_ms);
        }
        self.rounds.end_pause_if_due(now_ms);
        while let Some((audience, at)) = self.next_to_start() {
            if at > now_ms {
                context.outgoing.wake_by(at);
                break;
            }
            self.start_at.remove(&audience);
            self.yields.remove(&audience);
            if let Some((due, is_answer)) = self.due(context, audience)? {
                if is_answer {
                    let requests = &mut self.full_checkpoint_requests;
                    requests.note_answer(audience, now_ms, SPREADS_OF_REST * spread_ms);
                }
                self.start(context, audience, due);
            }
        }

        if self.publications.keys().all(|it| *it == Audience::Store)
            && let Some(next_round) = self.rounds.finish(now_ms, spread_ms)
        {
            context.outgoing.wake_by(next_round);
        }
        Ok(())
    }

    /// The audience whose checkpoint is to start first, and when.
    fn next_to_start(&self) -> Option<(Audience, u64)> {
        let may_start = |(audience, _): &(Audience, u64)| {
            self.rounds.has_room_for(*audience) && !self.publications.contains_key(audience)
        };
        let times = self.start_at.iter().map(|(it, at)| (*it, *at));
        times.filter(may_start).min_by_key(|(_, at)| *at)
    }

    /// The checkpoint that this device should publish, and whether that is because a loader has
    /// asked.
    fn due(&self, context: &PublishContext<'_>, audience: Audience) -> Result<Option<(Due, bool)>> {
        let (rules, rosters) = (context.rules, &context.sync_state.rosters);
        let user = rosters
            .store()
            .acting_user(context.device.id(), Rosters::NOW)
            .ok();
        let may_keep = |user| {
            rosters
                .store()
                .user(user)
                .is_some_and(|user| user.may_keep(Rosters::NOW))
        };
        let held = audience
            .circle()
            .and_then(|circle| context.sync_state.held.get(&circle));
        let may_publish = match audience {
            Audience::Store => rules.keeper && user.is_some_and(may_keep),
            Audience::Circle(_) => {
                held.is_some_and(|held| held.load.is_none()) && rules.first_weight < u64::MAX
            }
        };
        let may_write = !rosters.is_read_only(context.device.id(), audience)
            && !rosters.is_on_hold(context.device.id(), audience, Rosters::NOW)
            && context.sync_state.recovery.is_open(rosters, audience);
        if !may_publish
            || !may_write
            || rosters
                .access(context.device.id(), audience, Rosters::NOW)
                .is_none()
        {
            return Ok(None);
        }
        context.device.lock().read(|database| {
            // That user could vouch for her own rows in this device's checkpoint.
            if held.is_none() && unvouched::believed_user(database)?.is_some_and(may_keep) {
                return Ok(None);
            }
            let checkpoint_state = held.map_or(&database.progress().checkpoint_state, |held| {
                &held.checkpoint_state
            });
            if checkpoint_state.full_checkpoint_asked_at.is_some()
                && self.full_checkpoint_requests.may_answer(audience)
            {
                return Ok(Some((Due::FULL_CHECKPOINT, true)));
            }
            let now = database.progress().data.position;
            let tracked = database.rows().tracked_since(audience)?.unwrap_or(now);
            let due = match held {
                Some(_) => {
                    checkpoint_state
                        .schedule
                        .due(&rules, rules.first_weight, user, now, tracked)
                }
                None => checkpoint_state.schedule.due(
                    &rules,
                    1,
                    user,
                    now,
                    tracked.max(database.rows().reference_history_start()?),
                ),
            };
            let has_other_writer = || {
                let circle = audience.circle().and_then(|it| rosters.circle(it));
                let mut roles = circle
                    .into_iter()
                    .flat_map(|it| it.roles(rosters.store(), Rosters::NOW));
                roles.any(|(it, role)| {
                    Some(it) != user && !matches!(role, Role::ReadOnly | Role::Custodian)
                })
            };
            let is_left_to_others = |due: &Due| {
                due.from.is_none()
                    && checkpoint_state
                        .schedule
                        .would_put_off_seconding(&rules, user, now)
                    && has_other_writer()
            };
            let mut due = due.filter(|it| !is_left_to_others(it));
            if due.is_none() && held.is_some() {
                let first_epoch = rosters.epochs(audience).and_then(|it| it.get(Epoch(0)));
                let began = first_epoch.map_or(Position::START, |it| it.span.from);
                let span = (began, database.rows().last_forgotten_history()?);
                let publisher = (user, || !has_other_writer());
                due = (checkpoint_state
                    .schedule
                    .holds_history_back(&rules, span, publisher))
                .then_some(Due::FULL_CHECKPOINT);
            } else if due.is_none()
                && database
                    .rows()
                    .schema()
                    .is_some_and(|it| it.may_have_archives())
            {
                // Retiring weighs little, and only a full checkpoint lets phones and relays drop what it leaves behind.
                let span = (
                    Position::START,
                    database
                        .rows()
                        .archives()
                        .copies_forgotten_through(audience)?,
                );
                let publisher = (user, || !rosters.has_two_keepers());
                due = (checkpoint_state
                    .schedule
                    .holds_history_back(&rules, span, publisher))
                .then_some(Due::FULL_CHECKPOINT);
            }
            Ok(due.map(|due| (due, false)))
        })
    }

    fn start(&mut self, context: &mut PublishContext<'_>, audience: Audience, due: Due) {
        let asks_horizon = audience == Audience::Store && due.from.is_none();
        if asks_horizon {
            context.outgoing.push(ToRelay::Survey {
                audience,
                terms: OfferTerms::default(),
            });
        }
        self.rounds.add(audience);
        let publication = Publication {
            due,
            tells_spanning: context.sync_state.rosters.store().rules().logs_have_terms,
            key: AudienceKey::generate(&mut context.device.random()),
            stage: if asks_horizon {
                PublicationPhase::AskingHorizon
            } else {
                PublicationPhase::Starting
            },
            runs: vec![Vec::new()],
            unsent: VecDeque::new(),
            reference_history_after: due.from.unwrap_or_default(),
        };
        self.publications.insert(audience, publication);
    }

    /// The next pin or manifest to send, with its body.
    pub fn next_entry(&mut self, attempt: u32) -> Option<(Audience, WriteKind, Vec<u8>)> {
        let mut uploaded = (self.publications.iter()).filter(|it| self.has_uploaded(it.1));
        let (audience, sending, kind, body) =
            uploaded.find_map(|(&audience, publication)| match &publication.stage {
                PublicationPhase::Pinning(_, sending) if sending.is_due(attempt) => {
                    Some((audience, sending, WriteKind::Pin, Vec::new()))
                }
                PublicationPhase::Closed(closed, sending) if sending.is_due(attempt) => Some((
                    audience,
                    sending,
                    WriteKind::Manifest(closed.0.clone().into()),
                    PartBody::of_contents(&closed.1),
                )),
                _ => None,
            })?;
        if sending.is_given_up() {
            self.calm_down(audience);
            return self.next_entry(attempt);
        }
        Some((audience, kind, body))
    }

    /// Notes that what [`Self::next_entry`] gave has been sent, or never can be.
    pub fn note_sent(&mut self, audience: Audience, attempt: u32, sent: bool) {
        match self.publications.get_mut(&audience).map(|it| &mut it.stage) {
            Some(PublicationPhase::Pinning(_, sending) | PublicationPhase::Closed(_, sending))
                if sent =>
            {
                sending.note(attempt)
            }
            _ => self.abandon(audience),
        }
    }

    /// Starts a full checkpoint of the store, unless one is under way. Returns false if one has
    /// failed in this session.
    pub(super) fn start_first_rows(&mut self, context: &mut PublishContext<'_>) -> bool {
        if self.resting.contains(&Audience::Store) {
            return false;
        }
        if !self.publications.contains_key(&Audience::Store) {
            self.start(context, Audience::Store, Due::FULL_CHECKPOINT);
        }
        true
    }

    /// Starts a full checkpoint, and returns true, unless one is under way.
    pub(super) fn start_full(
        &mut self,
        context: &mut PublishContext<'_>,
        audience: Audience,
    ) -> bool {
        let is_idle = !self.publications.contains_key(&audience);
        if is_idle {
            self.start(context, audience, Due::FULL_CHECKPOINT);
        }
        is_idle
    }

    pub(super) fn export_slice(
        &mut self,
        context: ExportContext<'_, '_>,
        audience: Audience,
        records: usize,
    ) -> Result<()> {
        rebase::take_writes_off(context.database)?;
        let progress = context.database.progress();
        let (now, unpublished_rows) = (progress.data.position, progress.unpublished_rows);
        let rows = context.database.rows_mut();
        let Some(publication) = self.publications.get_mut(&audience) else {
            return Ok(());
        };
        let from = publication.due.from;
        let mut export = match std::mem::replace(&mut publication.stage, PublicationPhase::Starting)
        {
            PublicationPhase::Exporting(export) => export,
            _ => {
                rows.track(audience, now)?;
                if audience == Audience::Store && from.is_none() {
                    publication.reference_history_after = publication
                        .reference_history_after
                        .max(rows.reference_history_start()?)
                        .min(now);
                }
                Export::new(audience, from, now, publication.reference_history_after)
                    .with_slices_of(records)
                    .telling_spanning(publication.tells_spanning)
                    .with_threads(unpublished_rows.map_or(0, |_| THREADS_OF_AN_IMPORT))
            }
        };
        let slice = match export.next_slice(rows) {
            Err(error) => return self.give_up_export(context.events, audience, error),
            Ok(slice) => slice,
        };
        if let Some(total_rows) = unpublished_rows {
            let rows = export.rows();
            context.events.push(Event::Uploading { rows, total_rows });
        }
        publication.stage = match slice {
            // A slice that only sorted keys has nothing to send.
            Some(plain) if plain.is_empty() => PublicationPhase::Exporting(export),
            Some(plain) => {
                publication.add_chunk(&plain, context.random);
                PublicationPhase::Exporting(export)
            }
            None => PublicationPhase::Pinning(export, Sending::default()),
        };
        context.outgoing.extend(self.uploads());
        Ok(())
    }

    /// Any writer can make a row too large for a checkpoint. That stops the audience's checkpoints,
    /// and nothing else.
    fn give_up_export(
        &mut self,
        events: &mut Vec<Event>,
        audience: Audience,
        error: circlestore_rows::Error,
    ) -> Result<()> {
        match error {
            circlestore_rows::Error::ExportOvertaken => self.start_again(audience),
            circlestore_rows::Error::BadCheckpoint(_) => {
                self.calm_down(audience);
                events.push(Event::Trouble(Error::from(error).into()));
            }
            _ => return Err(error.into()),
        }
        Ok(())
    }

    /// At this device's own pin: adds what has changed since the export began, and words the
    /// manifest.
    pub(super) fn close(
        &mut self,
        context: ExportContext<'_, '_>,
        audience: Audience,
        through: Position,
        digest: Hash,
        schedule: Schedule,
        chain: Chain,
    ) -> Result<()> {
        let Some(publication) = self.publications.get_mut(&audience) else {
            return Ok(());
        };
        let PublicationPhase::Pinning(
            export,
            Sending {
                attempt: Some(_), ..
            },
        ) = &publication.stage
        else {
            return Ok(());
        };
        rebase::take_writes_off(context.database)?;
        let (patch, rows) = match export.patch(context.database.rows(), through) {
            Err(error) => return self.give_up_export(context.events, audience, error),
            Ok(patch) => (patch, export.rows()),
        };
        // Relays trim for a full checkpoint, and no loader accepts one whose rows are not those of its
        // digest. An import has only just hashed its rows.
        let is_import = context.database.progress().unpublished_rows.is_some();
        if publication.due.from.is_none()
            && !is_import
            && context.database.rows().recompute_digest(audience)? != digest
        {
            let error = circlestore_rows::Error::BadCheckpoint(
                "this device's rows do not match their digest",
            );
            return self.give_up_export(context.events, audience, error);
        }
        publication.runs.push(Vec::new());
        for plain in patch {
            publication.add_chunk(&plain, context.random);
        }
        let Publication {
            due: Due { from, level },
            reference_history_after,
            ..
        } = *publication;
        let runs = std::mem::take(&mut publication.runs);
        let manifest = Manifest {
            from,
            through,
            length: chain.head().length,
            level,
            reference_history_after,
            runs,
        };
        let contents = SealedManifest {
            key: *publication.key.as_bytes(),
            digest,
            chain,
            rows,
            schedule,
        };
        publication.stage =
            PublicationPhase::Closed((manifest, contents).into(), Sending::default());
        context.outgoing.extend(self.uploads());
        Ok(())
    }
}

impl Publication {
    fn add_chunk(&mut self, plain: &[u8], random: &mut Random<'_>) {
        let sealed = encode(&self.key.seal(SealPurpose::Chunk, plain, random));
        let chunk = Chunk::of(&sealed);
        self.runs
            .last_mut()
            .into_iter()
            .for_each(|run| run.push(chunk));
        self.unsent.push_back((chunk.hash, sealed));
    }

    fn has_chunk(&self, hash: Hash) -> bool {
        let runs = if let PublicationPhase::Closed(closed, _) = &self.stage {
            &closed.0.runs
        } else {
            &self.runs
        };
        runs.iter().flatten().any(|chunk| chunk.hash == hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SystemEntropy;

    fn begin(publisher: &mut Publisher, chunks: usize) {
        let mut random = Random(&SystemEntropy);
        let mut publication = Publication {
            tells_spanning: false,
            due: Due {
                from: None,
                level: 0,
            },
            key: AudienceKey::generate(&mut random),
            stage: PublicationPhase::Starting,
            runs: vec![Vec::new()],
            unsent: VecDeque::new(),
            reference_history_after: Position::START,
        };
        (0..chunks).for_each(|_| publication.add_chunk(b"rows", &mut random));
        publisher.publications.insert(Audience::Store, publication);
    }

    fn answer_one(publisher: &mut Publisher, kept: bool) -> Vec<ToRelay> {
        publisher.chunk_kept(*publisher.unanswered.first().unwrap(), kept);
        publisher.uploads()
    }

    #[test]
    fn a_device_that_keeps_publishing_does_not_put_off_anothers_start_for_ever() {
        let mut publisher = Publisher::default();
        publisher.start_at.insert(Audience::Store, 0);
        let is_put_off = |_: &u32| {
            publisher.yield_to_another(Audience::Store);
            publisher.resting.remove(&Audience::Store)
        };
        assert!((1..=10).contains(&(0..100).filter(is_put_off).count()));
    }

    #[test]
    fn a_long_patch_goes_up_only_as_fast_as_the_relay_answers() {
        let mut publisher = Publisher::default();
        begin(&mut publisher, IN_FLIGHT_UPLOADS + 2);
        assert_eq!(
            [publisher.uploads().len(), publisher.uploads().len()],
            [IN_FLIGHT_UPLOADS, 0]
        );
        assert_eq!(
            [(); 3].map(|()| answer_one(&mut publisher, true).len()),
            [1, 1, 0]
        );
        answer_one(&mut publisher, false);
        assert!(publisher.publications.is_empty());
    }

    #[test]
    fn an_abandoned_publications_uploads_still_count_and_their_refusal_spoils_no_other() {
        let mut publisher = Publisher::default();
        begin(&mut publisher, IN_FLIGHT_UPLOADS);
        publisher.uploads();
        publisher.abandon(Audience::Store);
        begin(&mut publisher, 1);
        assert!(publisher.uploads().is_empty() && publisher.next_to_export().is_none());
        assert_eq!(answer_one(&mut publisher, false).len(), 1);
    }
}
