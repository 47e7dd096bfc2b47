//! Who may upload, claim and fetch a file.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Chunk, DeviceId, Hash, Position, Rosters, UserId,
    file::{self, CheckPurpose, CheckedFile, Claims, FileCheck, FileId, NoChunk, short_hash},
    message::{Budget, Refusal},
};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{
    engine::EngineError,
    log::{FileNotes, Note, StoreLog},
    rates::{UserRate, Work},
};

/// What a note counts as in its user's budget, and a chunk at least. That bounds their number too.
const LEAST_CHARGE: usize = 16 << 10;
/// While others write, files may be uploaded at so many times a user's sustained rate. Unlike a write, a file is not
/// passed on to every reader.
const RATE_SHARES: usize = 16;
/// The longest that a write's receipt, or a reader, waits for that write's claims.
pub(super) const LONGEST_WAIT_FOR_CLAIMS: Duration = Duration::from_secs(1);
const NOTES_AT_ONCE: usize = 8;
const ENGINE_RETRY_MS: u32 = 1_000;

/// The device that a session serves.
#[derive(Clone)]
pub(super) struct Caller {
    pub log: Arc<StoreLog>,
    pub device: DeviceId,
    pub rate: Arc<UserRate>,
}

/// An audience through which a device may fetch files.
#[derive(Clone, Copy)]
pub(super) struct Access {
    audience: Audience,
    /// If the device is on hold there, the position since which it may be given nothing new.
    held_since: Option<Position>,
}

impl Caller {
    /// The audiences that the device is in now.
    pub fn audiences(&self) -> Vec<Access> {
        let view = self.log.view();
        let (rosters, user) = (view.state.rosters(), self.rate.user());
        let circles = (user.into_iter()).flat_map(|user| rosters.circles_of(user, Rosters::NOW));
        let access = |audience| {
            let is_held = rosters.is_on_hold(self.device, audience, Rosters::NOW);
            let held_since = is_held.then(|| {
                user.and_then(|it| first_hold(rosters, it))
                    .unwrap_or_default()
            });
            Access {
                audience,
                held_since,
            }
        };
        std::iter::once(Audience::Store)
            .chain(circles.map(Audience::from))
            .filter(|it| rosters.may_fetch(self.device, *it))
            .map(access)
            .collect()
    }

    /// `own` are the device's [audiences](Self::audiences) as of its request.
    pub async fn check(&self, check: FileCheck, own: &[Access]) -> Result<CheckedFile, Refusal> {
        let FileCheck {
            file: id,
            claims: mut new,
            purpose,
        } = check;
        let (file, failed) = (self.log.file(id), |error| self.failed(error));
        let mut notes = file.notes().await.map_err(failed)?;
        let names_some = !new.is_empty();
        // The device need not be in these audiences: it may have been removed since its write was saved.
        new.retain(|audience| !notes.is_claimed_for(*audience));
        let mut is_entitled =
            (names_some && new.is_empty()) || self.may_fetch(id, &notes, own).await;
        if let CheckPurpose::Reclaim(writers) = &purpose {
            match new[..] {
                [audience]
                    if self
                        .may_reclaim((id, &notes), audience, writers, is_entitled)
                        .await? =>
                {
                    is_entitled = true
                }
                [] if !names_some && !own.is_empty() && self.is_orphan(id, &notes).await? => {
                    self.add_notes(id, vec![Note::Kept]).await?;
                    file.hold_chunks().await.map_err(failed)?;
                }
                _ => new.clear(),
            }
        }
        if !is_entitled {
            let shown = self.chunks_shown(id, &notes).await?;
            if own.is_empty() || !self.is_whole(id, &shown).await? {
                return Ok(CheckedFile {
                    claims: Claims::Ignored,
                    chunks: shown.into_iter().map(short_hash).collect(),
                    is_claimed: false,
                    audiences: Vec::new(),
                });
            }
        }
        let mut claims = Claims::Known;
        if !new.is_empty() {
            self.add_notes(id, new.into_iter().map(Note::Claim).collect())
                .await?;
            notes = file.notes().await.map_err(failed)?;
            claims = Claims::Added;
        }
        let chunks = match notes.is_claimed() {
            true => file.hold_chunks().await.map_err(failed)?,
            false => file.chunks().await.map_err(failed)?,
        };
        let sound = file.without_lost(chunks, &notes, purpose == CheckPurpose::ReadBack);
        let sound = sound.await.map_err(failed)?.into_iter().take(file::CHUNKS);
        Ok(CheckedFile {
            claims,
            chunks: sound.map(|it| short_hash(it.chunk.hash)).collect(),
            is_claimed: notes.is_claimed(),
            audiences: self.claiming(&notes, own).await,
        })
    }

    /// Anyone may send a chunk that the file's index lists, since that cannot change the file. `index` is that index, if it
    /// has come in this session.
    pub async fn keep(
        &self,
        id: FileId,
        bytes: Bytes,
        index: Option<Bytes>,
    ) -> Result<(), Refusal> {
        let (log, context) = (&self.log, self.log.context());
        let shown = (!self.is_uploader_of(id)).then(|| Chunk::of(&bytes).hash);
        let is_in_the_store = (log.view().state.rosters()).may_fetch(self.device, Audience::Store);
        let is_allowed = match shown {
            Some(hash) => is_in_the_store && self.is_listed(id, hash, index).await?,
            None => is_in_the_store,
        };
        if !is_allowed {
            return Err(circlestore_protocol::Denial::Invalid.into());
        }
        (context.restricted().refusal(log.id(), context.host().now())).map_or(Ok(()), Err)?;
        let charge = bytes.len().max(LEAST_CHARGE);
        self.spend(charge, 1)?;
        let work = Work::of_bytes(charge / RATE_SHARES, context.limits());
        (log.rates().pace_upload(&self.rate, work, context, log.id())).await;
        let (file, failed) = (log.file(id), |error| self.failed(error));
        file.put_chunk(bytes).await.map_err(failed)?;
        context.metrics().kept_chunks.inc();
        match shown {
            Some(hash) => file
                .note(Note::shown(self.device, hash))
                .await
                .map_err(failed),
            None => Ok(()),
        }
    }

    pub async fn get(&self, id: FileId, hash: Hash) -> Result<(Bytes, Vec<Audience>), NoChunk> {
        let (file, host) = (self.log.file(id), self.log.context().host());
        host.within(
            LONGEST_WAIT_FOR_CLAIMS,
            self.log.file_activity.until_claimed(id),
        )
        .await;
        let notes = file.notes().await.or(Err(NoChunk::Unavailable))?;
        let absent = match notes.was_deleted() && !notes.is_claimed() {
            true => NoChunk::Gone,
            false => NoChunk::NotUploaded,
        };
        let own = self.audiences();
        if !self.may_fetch(id, &notes, &own).await {
            return Err(match notes.is_claimed() {
                true => NoChunk::NotClaimed,
                false => absent,
            });
        }
        let chunk = file.chunk(hash).await.or(Err(NoChunk::Unavailable))?;
        let sent = &self.log.context().metrics().sent_chunks;
        sent.inc_by(chunk.is_some().into());
        Ok((chunk.ok_or(absent)?, self.claiming(&notes, &own).await))
    }

    pub fn is_uploader_of(&self, file: FileId) -> bool {
        self.rate.user() == Some(file.uploader)
    }

    async fn may_fetch(&self, file: FileId, notes: &FileNotes, own: &[Access]) -> bool {
        (self.is_uploader_of(file) && !own.is_empty())
            || !self.claiming(notes, own).await.is_empty()
    }

    /// Those of the audiences that claim a file, but for claims that are later than a hold.
    async fn claiming(&self, notes: &FileNotes, own: &[Access]) -> Vec<Audience> {
        let mut claiming = Vec::new();
        for access in own {
            let counts = match (notes.claimed_at_ms(access.audience), access.held_since) {
                (None, _) => false,
                (Some(_), None) => true,
                (Some(at_ms), Some(position)) => {
                    matches!(self.log.record_at(position).await, Ok(Some(it)) if at_ms / 1000 < it.saved_at)
                }
            };
            claiming.extend(counts.then_some(access.audience));
        }
        claiming.truncate(file::NAMED_AUDIENCES);
        claiming
    }

    /// Whether the device may make a claim again that a restore may have lost. A row can name a file that its writer could
    /// not share, and a restore must not share that. Who wrote it is believed only of the audience's source, and of a device
    /// that `is_entitled` to share the file itself.
    async fn may_reclaim(
        &self,
        (id, notes): (FileId, &FileNotes),
        audience: Audience,
        writers: &[(UserId, Position)],
        is_entitled: bool,
    ) -> Result<bool, Refusal> {
        let had_the_uploader = {
            let view = self.log.view();
            let rosters = view.state.rosters();
            let is_a_member = rosters.may_fetch(self.device, audience);
            let Some(latest) = rosters.latest_resume(audience).filter(|_| is_a_member) else {
                return Ok(false);
            };
            let is_believed = is_entitled || latest.resume.source == Some(self.device);
            let could_share = |&(user, position): &(UserId, Position)| {
                user == id.uploader
                    || notes.is_claimed_for(Audience::Store)
                    || rosters
                        .circles_between(user, position, position)
                        .any(|it| notes.is_claimed_for(it.into()))
            };
            if !writers.is_empty() {
                return Ok(is_believed && writers.iter().take(file::NAMED_WRITERS).any(could_share));
            }
            let mut uploaders = rosters.circles_between(id.uploader, Position::START, Rosters::NOW);
            audience
                .circle()
                .is_none_or(|circle| uploaders.any(|it| it == circle))
        };
        // The row came in a checkpoint, which does not say who wrote it, or its write may have lost. A file that some audience
        // claims is in no danger, so it is not shared on a guess.
        Ok(had_the_uploader && self.is_orphan(id, notes).await?)
    }

    /// Whether a restore may have lost all of the file's claims. It notes that, for other audiences.
    async fn is_orphan(&self, id: FileId, notes: &FileNotes) -> Result<bool, Refusal> {
        match self.log.orphans_note() {
            Some(note) if notes.has(note) => Ok(true),
            Some(note) if !notes.is_claimed() => {
                self.add_notes(id, vec![note]).await.map(|()| true)
            }
            Some(_) | None => Ok(false),
        }
    }

    /// The chunks that the device has sent, in order of their hashes. One that has sent them all may claim the file
    /// although it cannot fetch it, since a relay can give it nothing that it lacks.
    async fn chunks_shown(&self, id: FileId, notes: &FileNotes) -> Result<Vec<Hash>, Refusal> {
        let (file, failed) = (self.log.file(id), |error| self.failed(error));
        let mut chunks = file.chunks().await.map_err(failed)?;
        chunks.retain(|it| notes.has(Note::shown(self.device, it.chunk.hash)));
        let sound = file
            .without_lost(chunks, notes, false)
            .await
            .map_err(failed)?;
        Ok(sound.iter().map(|it| it.chunk.hash).collect())
    }

    async fn is_whole(&self, id: FileId, chunks: &[Hash]) -> Result<bool, Refusal> {
        let has = |hash| chunks.binary_search(&hash).is_ok();
        Ok(chunks.len() > 1
            && has(id.index)
            && (self.index_of(id).await?).is_some_and(|index| file::hashes_in(&index).all(has)))
    }

    async fn is_listed(
        &self,
        id: FileId,
        hash: Hash,
        index: Option<Bytes>,
    ) -> Result<bool, Refusal> {
        let index = match index {
            Some(_) if hash == id.index => return Ok(true),
            None => self.index_of(id).await?,
            given => given,
        };
        Ok(index.is_some_and(|index| file::hashes_in(&index).any(|it| it == hash)))
    }

    async fn index_of(&self, id: FileId) -> Result<Option<Bytes>, Refusal> {
        let index = self.log.file(id).chunk(id.index).await;
        index.map_err(|error| self.failed(error))
    }

    async fn add_notes(&self, id: FileId, notes: Vec<Note>) -> Result<(), Refusal> {
        if notes.is_empty() {
            return Ok(());
        }
        self.spend(notes.len() * LEAST_CHARGE, 2)?;
        let puts = stream::iter(notes).map(|note| self.log.file(id).note(note));
        let puts = puts.buffered(NOTES_AT_ONCE).try_collect::<()>();
        puts.await.map_err(|error| self.failed(error))
    }

    /// Charges the user's budget for files. Claims may run further ahead than chunks, so that a user who has spent it
    /// on uploads can still share what she has uploaded.
    fn spend(&self, bytes: usize, days_ahead: u32) -> Result<(), Refusal> {
        let context = self.log.context();
        let now = context.host().now();
        match (self.rate).charge_file(bytes, days_ahead, context.limits(), now) {
            true => Ok(()),
            false => Err(Refusal::OverBudget(Budget::WriteBytes)),
        }
    }

    fn failed(&self, error: EngineError) -> Refusal {
        tracing::warn!(store = %self.log.id(), %error, "a request about a file has failed");
        let retry_ms = ENGINE_RETRY_MS;
        Refusal::Busy { retry_ms }
    }
}

/// The earliest revocation that has put a user on hold.
fn first_hold(rosters: &Rosters, user: UserId) -> Option<Position> {
    let store = rosters.store();
    let ends =
        (store.user(user)?.principals.iter()).filter_map(|it| store.principal(*it)?.span.until);
    ends.filter(|it| store.is_on_hold(user, *it)).min()
}
