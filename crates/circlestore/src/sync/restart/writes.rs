//! Giving back writes, in their first order.
//!
//! A write goes with all the parts that this device has and the log lacks. Another device's part goes only
//! right after that device's previous one, since nothing earlier can come back once it is in.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{
    Audience, DeviceId, Guard, OtherCopies, Position, ReturnedWrite, Rosters, SequenceProof,
    StoreFormat, WriteId, WriteKind, codec::encode, limits,
};
use circlestore_rows::{Loss, OpenedPart, ReplacedParents, Replacements, Undisputed, WritePurpose};

use super::{
    claims, correcting,
    displaced::Displaced,
    giving::{self, GivingStep, UnsealedWrite},
    halves, meanings, new_undos, own_writes,
    recovery::FORMER_DELETES,
    waiting,
};
use crate::{
    Result, Syncer,
    storage::{
        Sql,
        kept_entries::{KeptWrite, Owed, OwedPlace},
    },
    sync::{
        body::{PartBody, ReturnedPart},
        receive::batch::ReceiveBatch,
        send::{outbound, sender::Basis},
    },
};

/// How many owed parts one step looks at. It is more than one write can have.
pub(super) const AT_ONCE: usize = 4 * limits::PARTS;

pub(super) struct WriteGiver {
    /// The log has the writes up to here, or this device cannot give them.
    after: OwedPlace,
    /// The circles whose rows are to be restated instead.
    restated: BTreeSet<Audience>,
    /// Read when a circle's write first needs them.
    undone: Option<Undone>,
    /// Whether the latest plan ends with a migration.
    migrates: bool,
    displaced: Displaced,
}

/// The writes whose conflicts in a circle an owed write has restored.
type Undone = BTreeSet<(Audience, WriteId)>;

/// What has happened since a write was first logged.
pub(super) struct Since<'a> {
    /// The write's position in the lost log.
    position: Position,
    /// What the store has had. Only a write to a circle needs it.
    in_store: Option<(&'a Replacements, &'a Undone)>,
}

/// The sequence numbers that the planned writes bring their authors to.
type Planned = BTreeMap<(Audience, DeviceId), u64>;

impl WriteGiver {
    pub fn new(restated: BTreeSet<Audience>) -> Self {
        Self {
            after: OwedPlace::START,
            restated,
            undone: None,
            migrates: false,
            displaced: Displaced::default(),
        }
    }

    /// Sends the next of the owed writes that the log lacks.
    pub fn give(&mut self, syncer: &mut Syncer, basis: Basis) -> Result<GivingStep> {
        let (mut planned, mut wait_ms) = (None, 0);
        syncer.transact(|batch| {
            planned = self.plan(batch)?;
            if let Some(writes) = planned.as_mut().filter(|it| !it.is_empty()) {
                let parts = writes.iter().flat_map(|it| &it.parts);
                wait_ms = waiting::wait_ms(batch, parts.map(|it| it.audience), self.migrates)?;
                guard_circles(batch, writes);
            }
            Ok(())
        })?;
        let Some(writes) = planned else {
            return Ok(GivingStep::Nothing);
        };
        if wait_ms > 0 {
            giving::open_the_gate(syncer);
        }
        if writes.is_empty() || wait_ms > 0 {
            syncer.session.wake_by(basis.now_ms + wait_ms);
            return Ok(GivingStep::UnderWay);
        }
        let (sender, mut context) = outbound::sender_of(syncer);
        giving::send(sender, &mut context, basis, writes);
        Ok(GivingStep::UnderWay)
    }

    /// `None` once there are no more to look at. The place moves on only as far as the first write that is
    /// planned, so the next step finds out what became of those.
    fn plan(&mut self, batch: &mut ReceiveBatch<'_>) -> Result<Option<Vec<UnsealedWrite>>> {
        let owed = batch
            .database
            .kept_entries()
            .owed_writes(self.after, AT_ONCE)?;
        let (mut writes, mut planned, mut bytes) = (Vec::new(), Planned::new(), 0);
        let (mut replacements, mut will_correct) = (None, BTreeMap::new());
        for parts in owed.chunk_by(|a, b| a.place == b.place) {
            if self.displaced.set_aside(batch, parts)? {
                continue;
            }
            own_writes::revise_verdict(batch, parts)?;
            let lacking = self.lacking(batch, parts, &planned)?;
            if let Some(&(first, proof)) = lacking.first() {
                // It needs the verdicts on those before it.
                let looks_back = lacking.iter().any(|(it, _)| !it.kept.resolves.is_empty());
                let lacking: Vec<_> = lacking
                    .iter()
                    .filter(|it| it.1 == proof)
                    .map(|it| it.0)
                    .collect();
                let parts: Vec<_> = lacking.iter().map(|it| (it.audience, &it.kept)).collect();
                let could_split = halves::could_split(batch, &parts)?;
                let has_a_rival = new_undos::is_repeated(batch, proof, &parts)?.is_some();
                let goes_first = looks_back || could_split || has_a_rival;
                if !writes.is_empty() && (goes_first || bytes >= limits::IN_FLIGHT_BYTES) {
                    break;
                }
                let author = first.kept.signed.entry.author;
                planned.extend(
                    lacking
                        .iter()
                        .map(|it| ((it.audience, author), proof.write_sequence)),
                );
                if replacements.is_none() && parts.iter().any(|it| it.0 != Audience::Store) {
                    replacements = Some(replacements_since_restart(batch)?);
                    if self.undone.is_none() {
                        self.undone = Some(undone_after(batch, self.after)?);
                    }
                }
                let position = first.place.position_at(batch.sync_state.recovery.rewinds());
                let in_store = replacements.as_ref().zip(self.undone.as_ref());
                let since = position.map(|position| Since { position, in_store });
                for &(audience, _) in &parts {
                    if let Entry::Vacant(it) = will_correct.entry(audience) {
                        it.insert(correcting::is_possible(batch, audience)?);
                    }
                }
                let mut write = returning(batch, proof, &parts, since, |it| will_correct[&it])?;
                if position.is_some() {
                    claims::name_restatings(batch, &mut write)?;
                }
                if could_split {
                    halves::keep_whole(batch, &mut write)?;
                }
                bytes += write.parts.iter().map(|it| it.body.len()).sum::<usize>();
                writes.push(write);
                // What the later writes mean depends on its verdict.
                self.migrates = is_a_migration(batch, proof, parts[0]);
                if self.migrates {
                    break;
                }
            } else if writes.is_empty() {
                self.after = parts[0].place;
            }
        }
        Ok((!owed.is_empty()).then_some(writes))
    }

    /// Those of one write's parts that can go now. It forgets those that the log has.
    fn lacking<'o>(
        &self,
        batch: &ReceiveBatch<'_>,
        parts: &'o [Owed<KeptWrite>],
        planned: &Planned,
    ) -> Result<Vec<(&'o Owed<KeptWrite>, SequenceProof)>> {
        let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
        let mut lacking = Vec::new();
        for part in parts
            .iter()
            .filter(|it| giving::is_ready(batch.sync_state, it.audience))
        {
            let (entry, audience) = (&part.kept.signed.entry, part.audience);
            let author = rosters
                .store()
                .principal(entry.author)
                .map(|it| it.span.from);
            let Some((author, proof)) = author.zip(entry.prove_sequence(rosters.id())) else {
                continue;
            };
            let logged = batch
                .database
                .rows()
                .sequences()
                .sequence_numbers(audience, author)?
                .write;
            // A copy of its device may have taken it along to another id, and logged it there since.
            let is_shared =
                OtherCopies::of(rosters, entry.author, proof.write_sequence, Rosters::NOW)
                    .is_some();
            if proof.write_sequence <= logged
                || (is_shared
                    && batch
                        .database
                        .kept_entries()
                        .has_write(audience, proof.id)?)
            {
                batch.database.kept_entries().settle_write(part)?;
                continue;
            }
            let reached = planned
                .get(&(audience, entry.author))
                .copied()
                .unwrap_or(logged);
            let is_next = entry.author == me
                || (part.kept.previous <= reached
                    && rosters.restarts().open_at(Rosters::NOW).is_some());
            if is_next
                && reached < proof.write_sequence
                && giving::may_give_back(batch, audience, entry.author)
                && !self.restated.contains(&audience)
            {
                lacking.push((part, proof));
            }
        }
        lacking.sort_by_key(|(part, _)| part.audience);
        // A circle's part must not apply ahead of the store's, which may yet lose.
        if let Some((first, proof)) = lacking
            .first()
            .filter(|(it, _)| it.audience != Audience::Store)
            && first
                .kept
                .signed
                .entry
                .write()
                .is_some_and(|it| it.in_store)
        {
            let author = rosters.enrolment(first.kept.signed.entry.author);
            if batch
                .database
                .rows()
                .sequences()
                .sequence_numbers(Audience::Store, author)?
                .write
                < proof.write_sequence
            {
                lacking.clear();
            }
        }
        Ok(lacking)
    }
}

fn replacements_since_restart(batch: &ReceiveBatch<'_>) -> Result<Replacements> {
    let restart = batch.sync_state.rosters.restarts().latest();
    Ok(match batch.database.get(FORMER_DELETES)?.zip(restart) {
        Some((former, restart)) => {
            (batch.database.rows()).replacements(&former, restart.position)?
        }
        None => Replacements::default(),
    })
}

/// What the owed restores that had applied have undone.
fn undone_after(batch: &ReceiveBatch<'_>, mut after: OwedPlace) -> Result<Undone> {
    let (store, mut undone) = (batch.sync_state.rosters.id(), Undone::new());
    loop {
        let owed = batch.database.kept_entries().owed_writes(after, AT_ONCE)?;
        let Some(last) = owed.last() else {
            return Ok(undone);
        };
        after = last.place;
        for Owed { audience, kept, .. } in &owed {
            let entry = &kept.signed.entry;
            if let (Some((_, Some(write))), None) = (kept.resolves.first(), kept.loss)
                && let Some(proof) = entry.prove_sequence(store)
            {
                let header = ReturnedWrite {
                    author: entry.author,
                    proof,
                    withdrawn: false,
                };
                let part = first_changes(batch, &header, *audience, kept);
                if part.is_some_and(|it| it.only_names().is_some()) {
                    undone.insert((*audience, *write));
                }
            }
        }
    }
}

fn is_a_migration(
    batch: &ReceiveBatch<'_>,
    proof: SequenceProof,
    (audience, kept): (Audience, &KeptWrite),
) -> bool {
    let header = ReturnedWrite {
        author: kept.signed.entry.author,
        proof,
        withdrawn: false,
    };
    let body = first_body(batch, &header, audience, kept);
    matches!(body, Some(PartBody::Migration(_)))
}

/// The changes in a kept part, as its author made them.
pub(super) fn first_changes(
    batch: &ReceiveBatch<'_>,
    header: &ReturnedWrite,
    audience: Audience,
    kept: &KeptWrite,
) -> Option<OpenedPart> {
    first_body(batch, header, audience, kept)?
        .changes()
        .cloned()
}

fn first_body(
    batch: &ReceiveBatch<'_>,
    header: &ReturnedWrite,
    audience: Audience,
    kept: &KeptWrite,
) -> Option<PartBody> {
    let part = ReturnedPart {
        signed: kept.signed.clone(),
        loss: None,
        resolves: Vec::new(),
        replaced: None,
        renumbered: None,
        undisputed: None,
        restated_by: Vec::new(),
        mark: None,
    };
    let store = batch.sync_state.rosters.id();
    part.open(store, audience, header, StoreFormat::NEWEST)
}

/// Has the relay refuse the first write to each circle, and so all after it, if the circle has a write that
/// this device has not read. That may be a manager's restated rows.
fn guard_circles(batch: &ReceiveBatch<'_>, writes: &mut [UnsealedWrite]) {
    let mut guarded = BTreeSet::new();
    for part in writes.iter_mut().flat_map(|it| &mut it.parts) {
        if part.audience != Audience::Store && guarded.insert(part.audience) {
            let chain = giving::chain_of(batch, part.audience);
            part.guard = chain.map(|it| Guard::against_any_write(it.last()));
        }
    }
}

/// The write that gives back these parts of one write. It is withdrawn if that had lost, if its store part
/// has come back and lost, if it [has lost its meaning](meanings), or if [a new undo](new_undos) has repeated it.
/// `since` is given if its position in the lost log is known. `will_correct` says whether this device expects
/// to correct a circle afterwards.
pub(super) fn returning(
    batch: &ReceiveBatch<'_>,
    proof: SequenceProof,
    parts: &[(Audience, &KeptWrite)],
    since: Option<Since<'_>>,
    will_correct: impl Fn(Audience) -> bool,
) -> Result<UnsealedWrite> {
    let (rows, entry) = (batch.database.rows(), &parts[0].1.signed.entry);
    let folded = Position::START..=batch.database.progress().data.position;
    let withdrawn = entry.write().is_some_and(|it| it.is_withdrawn())
        || parts.iter().all(|(_, it)| it.loss.is_some())
        || rows
            .losses()
            .loss_of(Audience::Store, entry.author, proof.id, folded)?
            .is_some();
    let mut header = ReturnedWrite {
        author: entry.author,
        proof,
        withdrawn,
    };
    let position = since.as_ref().map(|it| it.position);
    let is_meaningless =
        !withdrawn && meanings::has_lost_its_meaning(batch, &header, parts, position)?;
    let is_repeated = !withdrawn && new_undos::is_repeated(batch, proof, parts)? == Some(true);
    let new_loss = (is_meaningless.then_some(Loss::SchemaChanged))
        .or(is_repeated.then_some(Loss::AlreadyResolved));
    header.withdrawn |= new_loss.is_some();
    let (store, format) = (
        batch.sync_state.rosters.id(),
        batch.sync_state.rosters.store().format(),
    );
    // The replaced parents must not make the write too large to be sent.
    let bytes = parts.iter().map(|it| encode(&it.1.signed).len()).sum();
    let mut room = limits::WRITE_BYTES.saturating_sub(bytes);
    let mut unsealed = Vec::new();
    for &(audience, kept) in parts {
        let mut resolves = Vec::new();
        for (_, write) in &kept.resolves {
            let now = write
                .map(|it| rows.position_of_conflicts(audience, it))
                .transpose()?;
            resolves.push(now.flatten().unwrap_or(Position::START));
        }
        let loss = kept.loss.filter(|it| *it != Loss::AnotherPartLost);
        let mut body = ReturnedPart {
            signed: kept.signed.clone(),
            loss: loss.or(new_loss),
            resolves,
            replaced: (audience != Audience::Store && format >= StoreFormat::SIX)
                .then(ReplacedParents::default),
            renumbered: None,
            undisputed: None,
            restated_by: Vec::new(),
            mark: None,
        };
        if body.replaced.is_some()
            && let Some(PartBody::Changes(part)) =
                body.open_as_written(store, audience, &header, format)
        {
            let rosters = &batch.sync_state.rosters;
            body.mark = PartBody::mark_for((audience, &part), rows.schema(), rosters);
        }
        if let Some(Since {
            position,
            in_store: Some((replacements, undone)),
        }) = since
            && body.replaced.is_some()
            && !(replacements.is_empty() && kept.resolves.is_empty())
            && let Some(PartBody::Changes(part)) = body.open(store, audience, &header, format)
        {
            let replaced =
                replacements.after(position, &part, |it| undone.contains(&(audience, it)));
            if let Some(left) = room.checked_sub(encode(&replaced).len()) {
                (body.replaced, room) = (Some(replaced), left);
            }
            // The delete came back ahead of the circle's newer rows, so it has set aside only the older ones.
            if let (Some(&(_, Some(delete))), None) = (kept.resolves.first(), kept.loss)
                && replacements.has_delete(delete)
                && let Some(named) = rows.resolver().renumbering(delete, audience, &part)?
                && let Some(left) = room.checked_sub(encode(&named).len())
            {
                (body.renumbered, room) = (Some(named), left);
            }
        }
        if body.replaced.is_some()
            && !header.withdrawn
            && kept.loss.is_none()
            && let Some(PartBody::Changes(part)) = body.open(store, audience, &header, format)
        {
            if will_correct(audience) {
                body.undisputed = rows.former_circle(audience).undisputed(&part)?;
            }
            if part.terms.purpose == WritePurpose::Move {
                body.undisputed.get_or_insert(Undisputed::Nothing);
            }
        }
        unsealed.push(giving::part(batch, audience, body.encode()));
    }
    Ok(UnsealedWrite {
        kind: WriteKind::Returned(header.into()),
        parts: unsealed,
    })
}

/// How many of an audience's writes that the log lacks are owed.
pub(super) fn count_lacking(batch: &ReceiveBatch<'_>, audience: Audience) -> Result<u64> {
    let (rosters, sequences) = (&batch.sync_state.rosters, batch.database.rows().sequences());
    let (mut after, mut lacking) = (OwedPlace::START, BTreeSet::new());
    loop {
        let owed = batch.database.kept_entries().owed_writes(after, AT_ONCE)?;
        let Some(last) = owed.last() else {
            return Ok(lacking.len() as u64);
        };
        after = last.place;
        for part in owed.iter().filter(|it| it.audience == audience) {
            let entry = &part.kept.signed.entry;
            let author = rosters.enrolment(entry.author);
            let sequence = entry.write().map_or(0, |it| it.write_sequence);
            if author != Position::START
                && sequences.sequence_numbers(audience, author)?.write < sequence
            {
                lacking.insert((author, sequence));
            }
        }
    }
}
