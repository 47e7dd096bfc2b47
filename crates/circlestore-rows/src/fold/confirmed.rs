//! Folding the log's entries: verdicts that are final, and the state that every reader shares.

use circlestore_protocol::{Audience, Position};

use super::{
    Fold, FoldInput, Folding, LaterWrites, Undo, footprint::WriteFootprint, merge::Merged,
    permission::Writer, undo::Effect, verdict,
};
use crate::{
    Entropy, Error, Loss, LossDetail, OpenedPart, Result, Verdicts,
    key::Key,
    schema::Table,
    state::{
        changes::Changes,
        conflicts::{self, Conflict, NewConflicts, Origin},
        deleted_parents::DeletedParents,
        deletions::{Filing, superseding::cleared_by},
        digest::Digests,
        edit::RowEdit,
        feed::FeedRecorder,
        reference_history::{Gone, ReferenceHistory},
        tables::Tables,
    },
    value::Row,
};

impl Folding<'_> {
    /// Decides the write at `position`, the next in the log. Tentative writes must be undone.
    pub(crate) fn fold(&mut self, position: Position, write: &FoldInput<'_>) -> Result<Verdicts> {
        self.fold_beneath(position, write, None)
    }

    /// As `fold`, while the `later` tentative writes are in the tables.
    pub(crate) fn fold_beneath(
        &mut self,
        position: Position,
        write: &FoldInput<'_>,
        later: Option<&dyn LaterWrites>,
    ) -> Result<Verdicts> {
        let footprint = later.map(|later| WriteFootprint::new(Some(later)));
        let mut confirmed = self.confirmed_in_view(position, write);
        confirmed.fold.footprint = footprint.as_ref();
        let (mut parts, mut verdicts) = (write.by_audience(), Verdicts::default());
        let mut deaths = Vec::new();
        if let Some(part) = parts.remove(&Audience::Store) {
            let decided = confirmed.decide(write, Audience::Store, part, false, &[])?;
            if let Ok(merged) = &decided
                && let Some(delete) = confirmed.fold.delete_undone_by(write, merged)?
            {
                confirmed.return_to_circles(delete)?;
            }
            verdicts.0.insert(
                Audience::Store,
                decided.map(|merged| deaths = merged.deaths).err(),
            );
        }
        let store_part_lost = !verdicts.applied();
        for (&circle, &part) in &parts {
            let decided = confirmed.decide(write, circle, part, store_part_lost, &deaths);
            let decided = decided.map_err(|error| error.in_audience(circle))?;
            verdicts.0.insert(circle, decided.err());
        }
        for circle in confirmed.fold.circles_reached_by(&deaths)? {
            let followed = confirmed.follow(circle, &deaths, Vec::new());
            followed.map_err(|error| error.in_audience(circle))?;
        }
        Ok(verdicts)
    }

    /// Decides a write that is the first of the tentative ones in the tables, by recording what it
    /// has done there. Its rows are not touched, so neither are the writes on top of it.
    pub(crate) fn confirm_in_place(
        &mut self,
        position: Position,
        write: &FoldInput<'_>,
        undo: Undo,
    ) -> Result<Option<Verdicts>> {
        let mut confirmed = self.confirmed_in_view(position, write);
        if write.withdrawn || undo.request != confirmed.fold.request_of(write)? {
            return Ok(None);
        }
        let parts = write.by_audience();
        for (&audience, &part) in &parts {
            let Some(part) = confirmed.fold.if_parsed(part)? else {
                return Ok(None);
            };
            // An update of a row that is gone has left a conflict, and now makes the part lose.
            let may_miss_a_row = |effect: &Effect| {
                effect.audience == audience && !effect.merged.conflicts.is_empty()
            };
            if part.terms.needs_rows && undo.effects.iter().any(may_miss_a_row) {
                return Ok(None);
            }
            // A tentative write leaves no marks, keeps no missed deletes, and changes no list of archives.
            if part.tells_of_a_loss() || part.terms.purpose.archive_step().is_some() {
                return Ok(None);
            }
            // Nor does it check a pedigree.
            if verdict(confirmed.fold.check_settler(write, audience, part))?.is_err() {
                return Ok(None);
            }
            // What it files then depends on conflicts, which it or a later write may be hiding.
            let tables = confirmed.fold.tables;
            if !part.terms.purpose.restored().is_empty() && tables.has_missed_deletes(audience)?
                || !part.terms.additions.carried_over.is_empty()
                || audience != Audience::Store
                    && undo.may_have_missed(&confirmed.fold, audience, part)
            {
                return Ok(None);
            }
            // The device's earlier writes may have lost since this one was shown.
            if confirmed.fold.has_lost_at_great_cost(audience)? {
                return Ok(None);
            }
            if verdict(confirmed.fold.check_all_dependencies(write, audience, part))?.is_err() {
                return Ok(None);
            }
        }
        // A later undo that is on may have set a reference which this write takes out of its record.
        for Effect {
            audience, merged, ..
        } in &undo.effects
        {
            let tables = confirmed.fold.tables;
            if !tables
                .superseded(
                    (*audience, position),
                    cleared_by(tables, &merged.edits, true),
                )?
                .is_empty()
            {
                return Ok(None);
            }
        }
        let verdicts = Verdicts::all_applied(parts.keys().copied());
        let mut unseen = parts;
        for mut effect in undo.effects {
            // A circle's second effect, or its only one if it has no part, follows the store's
            // deletes.
            let (audience, part) = (effect.audience, unseen.remove(&effect.audience).flatten());
            if let Some(part) = part {
                effect.complete(&confirmed.fold, part)?;
                confirmed.follow_applied(effect.audience, part, &mut effect.merged)?;
                confirmed.note_replaced_values(audience, part, &effect.merged.edits);
            }
            confirmed.adopt(effect)?;
            // Its tentative mark has no position.
            part.map_or(Ok(()), |it| confirmed.mark_settled(audience, it))?;
        }
        Ok(Some(verdicts))
    }

    fn confirmed_in_view<'a>(
        &'a mut self,
        position: Position,
        write: &FoldInput<'a>,
    ) -> Confirmed<'a> {
        let origin = write.origin(position);
        let mut confirmed = self.confirmed(origin, write.is_spanning(), false);
        confirmed.fold.writer = write.writer();
        confirmed.retires_keys = (write.parts.iter())
            .any(|(of, part)| *of == Audience::Store && part.is_some_and(|it| it.retires_keys));
        confirmed
    }

    pub(super) fn confirmed(
        &mut self,
        origin: Origin,
        spanning: bool,
        behind: bool,
    ) -> Confirmed<'_> {
        let tables = self.tables.at(origin.position);
        let fold = Fold {
            tables,
            position: origin.position,
            orphan_rule: spanning,
            writer: Writer::NOBODY,
            later: behind.then_some(&*self.lives),
            footprint: None,
            retired_at: None,
        };
        Confirmed {
            fold,
            origin,
            clock: self.entropy,
            digests: self.digests,
            changes: self.changes,
            feed: self.feed,
            latest: self.tables,
            remains: None,
            retires_keys: false,
            retires_in: None,
            new_conflicts: self.new_conflicts,
        }
    }
}

/// The fold of one entry of the log.
pub(super) struct Confirmed<'a> {
    pub(super) fold: Fold<'a>,
    pub(super) origin: Origin,
    /// It dates the records of deleted rows, for this device alone.
    pub(super) clock: &'a dyn Entropy,
    pub(super) digests: &'a mut Digests,
    pub(super) changes: &'a mut Changes,
    feed: &'a mut FeedRecorder,
    /// The tables under the store's present schema, in whose terms the feed is.
    latest: Tables<'a>,
    /// Read when the first circle needs them.
    pub(super) remains: Option<DeletedParents>,
    /// Whether the entry [retires](crate::state::retired_keys) the keys of the rows that it deletes.
    pub(super) retires_keys: bool,
    /// The audience whose rows the entry has [retired to an archive](super::archiving).
    pub(super) retires_in: Option<Audience>,
    new_conflicts: &'a mut Vec<NewConflicts>,
}

impl Confirmed<'_> {
    /// Decides one part and records the outcome.
    pub(super) fn decide(
        &mut self,
        write: &FoldInput<'_>,
        audience: Audience,
        part: Option<&OpenedPart>,
        store_part_lost: bool,
        store_deaths: &[Gone],
    ) -> Result<Result<Merged, LossDetail>> {
        let part = self.fold.if_parsed(part)?;
        if let Some(told) = part.and_then(|it| it.terms.lost_deletes.as_ref()) {
            ReferenceHistory(self.fold.tables.connection())
                .record_told(self.origin.position, told)?;
        }
        let admitted = self.fold.admit(write, audience, part, store_part_lost);
        let is_admitted = admitted.is_ok();
        let applied = admitted.and_then(|part| {
            self.refile(audience, part)?;
            (self.fold).apply_as_far_as_it_can(audience, part, store_deaths)
        });
        match verdict(applied)? {
            Ok((applied, mut merged)) => {
                self.follow_applied(audience, &applied, &mut merged)?;
                let by = (self.origin.position, write.device);
                for revision in self.fold.tables.mark_restored(audience, by, &applied)? {
                    self.digests.of(audience).follow_version(&revision);
                }
                self.mark_settled(audience, &applied)?;
                self.note_replaced_values(audience, &applied, &merged.edits);
                self.resolve(audience, &applied.terms.purpose.resolved())?;
                self.follow_archive_step(audience, &applied)?;
                let merged = self.record(audience, merged)?;
                self.tell_circles_of_retiring(&merged)?;
                Ok(Ok(merged))
            }
            Err(failure) => {
                let kept = part.map(|part| self.fold.as_kept(audience, part, failure.loss));
                let (kept, kept_as) = kept.transpose()?.unzip();
                let (part, mut kept_as) = (kept.as_deref(), kept_as.unwrap_or(failure.loss));
                // The name is all that keeps others from restoring it onto the winner's row. These two bar any restore.
                if !matches!(kept_as, Loss::SchemaChanged | Loss::DeviceCopied)
                    && let Some(part) = part
                    && self.fold.lacks_an_earlier_write(write, audience, part)?
                {
                    kept_as = Loss::DependsOnLostWrite;
                }

                let spared = part.filter(|_| is_admitted);
                if let Some(kept) = spared.and_then(|it| self.fold.spare(audience, it, kept_as)) {
                    self.follow(audience, store_deaths, kept)?;
                    return Ok(Ok(Merged::default()));
                }
                let length = write.length_of(audience);
                self.fold.lost().record(
                    audience,
                    write.device,
                    self.origin,
                    length,
                    failure.loss,
                )?;
                if !part.map_or(Ok(true), |it| self.settle_by_conflicts(audience, it))? {
                    self.follow(audience, store_deaths, Vec::new())?;
                    return Ok(Err(failure));
                }
                // Where the store's part applied, a circle's part is all that is missing of the
                // write.
                let has_lost_whole =
                    write.withdrawn || store_part_lost || audience == Audience::Store;
                let trimmed = part
                    .map(|it| self.fold.without_shapeless_changes(it))
                    .transpose()?;
                let part = trimmed.as_deref();
                let arrivals = (part.filter(|_| !has_lost_whole))
                    .and_then(super::legacy::restarts::arrivals_of_a_move);
                let part = arrivals.as_ref().or(part);
                let lost = Conflict::lost(
                    self.fold.tables.catalog().schema(),
                    self.origin.position,
                    part,
                    kept_as,
                    if has_lost_whole { write.part_count } else { 1 },
                );
                if let Some(part) = part.filter(|_| !lost.is_empty()) {
                    self.file_basis(audience, part)?;
                }
                self.follow(audience, store_deaths, lost)?;
                Ok(Err(failure))
            }
        }
    }

    pub(super) fn filing(&mut self, audience: Audience) -> Filing<'_> {
        Filing {
            tables: self.fold.tables,
            audience,
            digest: self.digests.of(audience),
            at: self.origin.position,
        }
    }

    /// Follows the store's deaths in an audience where the write has no part, or its part lost.
    pub(super) fn follow(
        &mut self,
        audience: Audience,
        store_deaths: &[Gone],
        lost: Vec<Conflict>,
    ) -> Result<()> {
        // The schema rules leave a circle no way to object to a delete in the store.
        let mut merged = verdict(
            self.fold
                .apply(audience, &OpenedPart::default(), store_deaths),
        )?
        .map_err(|_| Error::Damaged("schema"))?;
        merged.conflicts.extend(lost);
        self.record(audience, merged).map(drop)
    }

    /// Records what a tentative write has done in one audience, as this entry's doing.
    fn adopt(&mut self, effect: Effect) -> Result<()> {
        let audience = effect.audience;
        for (position, rows) in &effect.resolved {
            self.note_resolved(audience, *position, rows)?;
        }
        self.account_for_revisions(audience, &effect.revisions)?;
        self.record_revised(audience, effect.merged).map(drop)
    }

    pub(super) fn resolve(&mut self, audience: Audience, positions: &[Position]) -> Result<()> {
        for &position in positions {
            let rows = self.fold.tables.take_conflicts(audience, position)?;
            self.note_resolved(audience, position, &rows)?;
        }
        Ok(())
    }

    /// Follows the removal of the conflicts at `position`, which were these rows.
    fn note_resolved(
        &mut self,
        audience: Audience,
        position: Position,
        rows: &[Row],
    ) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }

        let digest = self.digests.of(audience);
        rows.iter().for_each(|row| digest.remove_conflict(row));
        self.fold
            .tables
            .note_resolved(audience, self.origin.position, position)
    }

    /// The store rows that this write deleted and that these keys lead to, as JSON lists.
    fn deleted_parents(&mut self, audience: Audience, keys: Vec<Key>) -> Result<Vec<String>> {
        let (tables, position) = (self.fold.tables, self.origin.position);
        if self.remains.is_none() && !keys.is_empty() {
            self.remains = Some(DeletedParents::at(tables, position)?);
        }
        let (lists, large) = (self.remains.as_ref())
            .map(|remains| remains.parents(tables, position, keys))
            .unwrap_or_default();
        self.file_parents(audience, large)?;
        Ok(lists)
    }

    /// Brings the digest, the change feed and the journal of changed keys level with edits that have
    /// been written.
    pub(super) fn account_for(&mut self, audience: Audience, edits: &[RowEdit]) -> Result<()> {
        let connection = self.fold.tables.connection();
        let catalog = self.fold.tables.catalog();
        let digest = self.digests.of(audience);
        edits.iter().for_each(|edit| digest.follow(catalog, edit));
        if self.retires_keys {
            let revisions = self.fold.tables.retire_keys(edits)?;
            revisions.iter().for_each(|it| digest.follow_version(it));
        }
        match self.fold.later {
            _ if edits.is_empty() => {}
            None => {
                let (fold, retires_all) = (self.fold, self.retires_in == Some(audience));
                let is_retired = |edit: &RowEdit| {
                    let table = &catalog.schema()[edit.table];
                    (edit.deleted())
                        .is_some_and(|row| retires_all || fold.retires_in_a_circle(table, row))
                };
                (self.feed).note_edits(self.latest, (audience, self.origin), edits, is_retired)?
            }
            // The writes of a circle that is behind would come out of the log's order.
            Some(_) => self.feed.note_unrecorded(connection, audience)?,
        }
        self.changes
            .note(connection, catalog, (audience, self.origin.position), edits)
    }

    /// An accepted hand-over counts as a write of the device that has made it.
    fn note_replaced_values(&mut self, audience: Audience, part: &OpenedPart, edits: &[RowEdit]) {
        let handed_by = (part.settlement()).and_then(|it| it.acceptance()?.pedigree.keys());
        let device = handed_by.map_or(self.fold.writer.device, |it| it.id());
        let (schema, position) = (self.fold.tables.catalog().schema(), self.origin.position);
        (self.changes.recent).note_replaced(schema, (audience, position), device, edits);
    }

    /// Erases a dropped table's retired key. Returns whether it had one.
    pub(super) fn forget_retired_key(&mut self, table: &Table) -> Result<bool> {
        let revision = self.fold.tables.set_retired_key(table, None)?;
        let follow = |it| self.digests.of(Audience::Store).follow_version(it);
        Ok(revision.as_ref().map(follow).is_some())
    }

    pub(super) fn revise(&mut self, audience: Audience, edits: &[RowEdit]) -> Result<()> {
        let Origin {
            position, write, ..
        } = self.origin;
        for revision in self
            .fold
            .tables
            .revise(audience, (position, write), edits)?
        {
            self.digests.of(audience).follow_version(&revision);
        }
        Ok(())
    }

    pub(super) fn record(&mut self, audience: Audience, mut merged: Merged) -> Result<Merged> {
        if !merged.conflicts.is_empty() {
            // While the log is read for a second time, an undecided write can be waiting for these.
            self.fold.note_conflicts(audience, self.origin.position);
            self.fold.make_way()?;
        }
        self.revise(audience, &merged.edits)?;
        let revisions = self.fold.record_borns(audience, &mut merged)?;
        self.account_for_revisions(audience, &revisions)?;
        self.record_revised(audience, merged)
    }

    fn record_revised(&mut self, audience: Audience, mut merged: Merged) -> Result<Merged> {
        let files_more = merged.removed.is_some()
            || !merged.reasserted.is_empty()
            || !merged.displaced.is_empty()
            || !merged.new_keys.is_empty();
        if merged.edits.is_empty() && merged.conflicts.is_empty() && !files_more {
            return Ok(merged);
        }
        let connection = self.fold.tables.connection();
        let catalog = self.fold.tables.catalog();
        let mut parents =
            self.deleted_parents(audience, std::mem::take(&mut merged.wanted_parents))?;
        parents.append(&mut merged.carried_parents);
        // The conflicts of a circle that is catching up are not news, and may be very many.
        if self.fold.later.is_none() && !merged.conflicts.is_empty() {
            let Origin {
                position, write, ..
            } = self.origin;
            self.new_conflicts.push(NewConflicts {
                audience,
                position,
                write,
                rows: merged.conflicts.len(),
            });
        }
        self.account_for(audience, &merged.edits)?;
        let conflicts = (std::mem::take(&mut merged.conflicts), parents);
        let (first, identities) = conflicts::record(
            connection,
            audience,
            self.origin,
            conflicts,
            self.digests.of(audience),
        )?;
        if !identities.is_empty() && self.fold.rules()?.rows_have_identities {
            let at = (self.origin, self.clock.unix_ms());
            (self.filing(audience)).file_identities(at, first, &identities)?;
        }
        let leaves_parents = self.leaves_parents(&merged)?;
        let is_a_lost_parent = |edit: &&RowEdit| {
            leaves_parents && edit.new.is_none() && !catalog.referenced_keys(edit.table).is_empty()
        };
        let remains = merged
            .edits
            .iter()
            .filter(is_a_lost_parent)
            .filter_map(|edit| Some((edit.table, edit.old.clone()?)));
        ReferenceHistory(connection).record(
            self.origin,
            &merged.births,
            &merged.deaths,
            remains,
        )?;
        self.record_removed(audience, &mut merged)?;
        self.file_deletions(audience, &merged)?;
        if merged.identified.is_some() {
            return Ok(merged);
        }
        let mut moves = std::mem::take(&mut merged.moves);
        moves.add(
            self.fold.tables,
            self.origin.position,
            &merged.edits,
            &merged.new_keys,
        )?;
        self.follow_keys(audience, moves)?;
        Ok(merged)
    }
}
