//! The verdict on each [step](ArchiveStep) of retiring rows, and what it does to the list of archives.
//!
//! A part that retires is merged like any delete. In place of the write rules, each row must be due at the offer's instant,
//! and all that the part removes and nulls must have the offer's hash. So it loses if a row has changed or gained a child.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, WriteId, file::FileReference};

use super::{
    Fold, FoldInput,
    confirmed::Confirmed,
    merge::{Merged, RowMerge},
    permission::{Source, Writer},
    reach::Reach,
    undone::Reversed,
};
use crate::{
    ArchiveStep, ArchivedRow, Error, Identity, Loss, Offer, OpenedPart, Read, Result, RowChange,
    archive::ArchiveHash,
    schema::{LATEST, OnDelete, Table},
    state::{
        deletions::{
            Deleted, Kind,
            archives::{Archive, Retirement},
        },
        reference_history::{HistoryPage, ReferenceHistory},
        tables::Tables,
    },
    value::Row,
};

fn malformed(fault: &str) -> Error {
    Loss::Malformed.because(format!("a write about an archive {fault}"))
}

fn has_changed() -> Error {
    Loss::ChangedSinceRead.because("the rows are no longer those that the archive has")
}

/// Gives what an archive must hold for this part to retire it now. Each comes with its row, if that is in a table. Nothing is written.
pub(crate) fn rehearse<'a>(
    tables: Tables<'a>,
    (audience, part): (Audience, &OpenedPart),
    offer: &Offer,
    visit: impl FnMut(ArchivedRow, Option<(&'a Table, &Row)>) -> Result<()>,
) -> Result<()> {
    let fold = Fold {
        tables,
        position: LATEST,
        orphan_rule: false,
        writer: Writer::NOBODY,
        later: None,
        footprint: None,
        retired_at: None,
    };
    let reach = Reach::of(&OpenedPart::default());
    let mut merge = RowMerge::new(fold, audience, part, &reach)?;
    for change in &part.changes {
        merge.apply((change, &Identity::default()), Source::Writer, &Read::new())?;
    }
    merge.settle_references(&[])?;
    fold.visit_retired((audience, part), offer, &fold.finish(merge, part)?, visit)
}

impl<'a> Fold<'a> {
    /// Refuses a step that its author may not take, or that another has come before.
    pub(super) fn admit_archiving(
        &self,
        write: &FoldInput<'_>,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<()> {
        let Some(step) = part.terms.purpose.archive_step() else {
            return Ok(());
        };
        let is_a_delete = |it| matches!(it, &RowChange::Delete { .. });
        let may_have_changes =
            matches!(step, ArchiveStep::Retire { .. }) && part.changes.iter().all(is_a_delete);
        let moves_rows = part.has_handovers() || !part.terms.additions.rekeyed.is_empty();
        if write.is_spanning() || moves_rows || !(may_have_changes || part.changes.is_empty()) {
            return Err(malformed("does something else too"));
        }
        let rights = || (write.rosters).archive_rights(write.author, audience, self.position);
        let is_permitted = match step {
            ArchiveStep::Offer(offer) => {
                self.check_offer((audience, write.id), offer)?;
                rights().offers
            }
            ArchiveStep::Withdraw(id) => {
                self.archive_in_state(audience, *id, false)?;
                rights().vouches
            }
            ArchiveStep::Retire {
                archive,
                file,
                rows,
                ..
            } => {
                let archive = self.archive_in_state(audience, *archive, false)?;
                if (file, rows) != (&archive.offer.file, &archive.offer.rows) {
                    return Err(malformed("differs from its offer"));
                }
                // An undecided write leaves no copy, so only the log can tell.
                if self.position != LATEST && self.tables.copy_of(&archive)?.is_none() {
                    return Err(
                        Loss::ChangedSinceRead.because("readers have no copy of the archive")
                    );
                }
                rights().vouches && (archive.author() != write.author || rights().is_alone)
            }
            ArchiveStep::Copy {
                archive,
                number,
                sealed,
            } => {
                let file = self.archive_in_state(audience, *archive, false)?.file()?;
                if file.open_chunk(*number, sealed).is_none() {
                    return Err(malformed("has what is no chunk of its file"));
                }
                rights().vouches
            }
            ArchiveStep::Restore { archive, .. } => {
                self.archive_in_state(audience, *archive, true)?;
                rights().offers
            }
        };
        // A device has gone by its rosters before it queued the write.
        match is_permitted || self.position == LATEST {
            true => Ok(()),
            false => Err(Loss::NotPermitted.because(
                "only a keeper, an admin or a circle's manager makes and restores archives, and another user must check one wherever there is any",
            )),
        }
    }

    fn check_offer(&self, (audience, id): (Audience, WriteId), offer: &Offer) -> Result<()> {
        let schema = self.tables.catalog().schema();
        let is_known = |it| schema.table(it).is_some_and(|it| it.since <= self.position);
        let is_sound = (offer.file.parse::<FileReference>())
            .is_ok_and(|it| it.to_string() == offer.file)
            && offer.migrations <= schema.migrations_through(self.position)
            && offer.tables.is_sorted_by(|a, b| a < b)
            && offer.tables.iter().copied().all(is_known)
            && self.tables.record_of_archive(audience, id)?.is_none();
        is_sound
            .then_some(())
            .ok_or_else(|| malformed("offers what cannot be one"))
    }

    fn archive_in_state(
        &self,
        audience: Audience,
        id: WriteId,
        is_retired: bool,
    ) -> Result<Archive> {
        let found = self.tables.archive(audience, id)?;
        match &found {
            Some(archive) => self.note_conflicts(audience, archive.position()),
            None => self.note_all_conflicts(),
        }
        let gone = || Loss::AlreadyResolved.because("another write has dealt with the archive");
        found
            .filter(|it| it.retired.is_some() == is_retired)
            .ok_or_else(gone)
    }

    /// Refuses a part that retires anything but what its archive has.
    pub(super) fn check_retired(
        &self,
        audience: Audience,
        part: &OpenedPart,
        merged: &Merged,
    ) -> Result<()> {
        let Some(ArchiveStep::Retire { archive, .. }) = part.terms.purpose.archive_step() else {
            return Ok(());
        };
        let (offer, mut hashes) = (
            self.archive_in_state(audience, *archive, false)?.offer,
            Vec::new(),
        );
        self.visit_retired((audience, part), &offer, merged, |it, _| {
            hashes.push(it.hash());
            Ok(())
        })?;
        match ArchiveHash::from_iter(hashes) == offer.hash && merged.conflicts.is_empty() {
            true => Ok(()),
            false => Err(has_changed()),
        }
    }

    /// Gives all that a part removes and nulls, unless some of it may not go.
    fn visit_retired(
        &self,
        (audience, part): (Audience, &OpenedPart),
        offer: &Offer,
        merged: &Merged,
        mut visit: impl FnMut(ArchivedRow, Option<(&'a Table, &Row)>) -> Result<()>,
    ) -> Result<()> {
        let (schema, at) = (self.tables.catalog().schema(), self.position);
        let too_new = |table: &Table| {
            Loss::ChangedSinceRead.because(format!("a row of {} is not due", table.name_at(at)))
        };
        if !part.changes.is_empty() && offer.migrations != schema.migrations_through(at) {
            return Err(
                Loss::SchemaChanged.because("a migration has come since the archive was made")
            );
        }
        // Only a cascade can take a row from a table that has no `keep`.
        let mut named = part
            .changes
            .iter()
            .filter_map(|it| schema.table(it.table()));
        if let Some(table) = named.find(|it| it.keep_at(at).is_none()) {
            return Err(too_new(table));
        }
        let mut visit_edit = |table: &'a Table, old: &Row, new: Option<&Row>| {
            if let Some(new) = new {
                let cut = Deleted::references(table, at, old, new).ok_or_else(has_changed)?;
                return visit(
                    ArchivedRow::new(table.id, true, cut.values),
                    Some((table, old)),
                );
            } else if table.keep_at(at).is_some()
                && table.time_if_due(old, offer.instant, at).is_none()
            {
                return Err(too_new(table));
            }
            // A circle's record of a nulled reference lasts only as long as its row.
            if audience != Audience::Store
                && table
                    .references
                    .iter()
                    .any(|it| it.on_delete == OnDelete::SetNull)
            {
                self.note_all_conflicts();
                (self
                    .tables
                    .nulled_in((audience, at), table, old)?
                    .into_iter())
                .try_for_each(|it| visit(it, None))?;
            }
            let values = table.archived_columns(at).map(|id| (id, old[id].clone()));
            visit(
                ArchivedRow::new(table.id, false, values),
                Some((table, old)),
            )
        };
        for edit in &merged.edits {
            visit_edit(
                &schema[edit.table],
                edit.old.as_ref().ok_or_else(has_changed)?,
                edit.new.as_ref(),
            )?;
        }
        for key in &merged.removed_keys {
            let (table, row) = self.tables.row_with(key)?;
            visit_edit(table, &row.ok_or_else(has_changed)?, None)?;
        }

        let Some(ArchiveStep::Retire { records, .. }) = part.terms.purpose.archive_step() else {
            return Ok(());
        };
        if !records.is_sorted_by(|a, b| a < b) {
            return Err(malformed("names records out of order"));
        }
        for &(position, ordinal) in records {
            self.note_conflicts(audience, position);
            let record = self
                .tables
                .records(audience, position, &(ordinal..ordinal.saturating_add(1)))
                .next();
            let deleted = (record.transpose()?.filter(|it| it.kind == Kind::Retired))
                .and_then(|it| it.deleted(schema));
            let deleted =
                deleted.filter(|it| schema.migrations_through(it.as_of) == offer.migrations);
            visit(deleted.ok_or_else(has_changed)?.into(), None)?;
        }
        Ok(())
    }

    /// Whether a circle's row that this entry's deaths in the store take along is retired with them.
    pub(super) fn retires_in_a_circle(&self, table: &Table, row: &Row) -> bool {
        (self.retired_at).is_some_and(|it| table.time_if_due(row, it, self.position).is_some())
    }

    /// The changes that bring back the archive which the part restores.
    pub(super) fn unarchived_changes(
        &self,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<Vec<Reversed>> {
        let Some(ArchiveStep::Restore {
            archive,
            migrations,
            rows,
        }) = part.terms.purpose.archive_step()
        else {
            return Ok(Vec::new());
        };
        let archive = self.archive_in_state(audience, *archive, true)?;
        if ArchiveHash::from_iter(rows.iter().map(ArchivedRow::hash)) != archive.offer.hash {
            return Err(malformed("restores other rows than it has"));
        } else if *migrations
            != self
                .tables
                .catalog()
                .schema()
                .migrations_through(self.position)
        {
            return Err(
                Loss::SchemaChanged.because("a migration has come since the restore was made")
            );
        }
        let mut changes = Vec::new();
        for row in self.split_restored(rows).0 {
            let (record, _) = (archive.record_of(self.tables, row))
                .ok_or_else(|| malformed("has a misshapen row"))?;
            match self.reversed(&record)? {
                // The hash shows that the row was in its table, where the write rules have judged it.
                Some(reversed) => changes.push(Reversed {
                    source: Source::Deleter,
                    ..reversed
                }),
                None if row.is_nulled => {}
                None => {
                    return Err(Loss::SchemaChanged
                        .because("a migration has dropped the table of an archive's rows"));
                }
            }
        }
        Ok(changes)
    }

    /// What a restore makes changes of, and the references that had been nulled in those very rows. These stay NULL.
    fn split_restored<'r>(
        &self,
        rows: &'r [ArchivedRow],
    ) -> (Vec<&'r ArchivedRow>, Vec<&'r ArchivedRow>) {
        let key = |row: &ArchivedRow| {
            let columns = self
                .tables
                .catalog()
                .schema()
                .table(row.table)
                .into_iter()
                .flat_map(Table::sent_key);
            crate::value::pack(
                Vec::new(),
                &(row.table, Vec::from_iter(columns.map(|id| row.value(id)))),
            )
        };
        let whole = BTreeSet::from_iter(rows.iter().filter(|it| !it.is_nulled).map(key));
        rows.iter()
            .partition(|it| !it.is_nulled || !whole.contains(&key(it)))
    }
}

impl Confirmed<'_> {
    /// Brings the list of archives level with a part that has applied, before its edits are recorded.
    pub(super) fn follow_archive_step(
        &mut self,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<()> {
        let (fold, origin, unix_ms) = (self.fold, self.origin, self.clock.unix_ms());
        match part.terms.purpose.archive_step() {
            None => Ok(()),
            Some(ArchiveStep::Offer(offer)) => {
                fold.note_conflicts(audience, origin.position);
                fold.make_way()?;
                self.filing(audience).file_offer(origin, unix_ms, offer)
            }
            Some(ArchiveStep::Copy {
                archive,
                number,
                sealed,
            }) => {
                fold.note_conflicts(audience, origin.position);
                fold.make_way()?;
                (self.filing(audience)).file_copy((origin, unix_ms), *archive, (*number, sealed))
            }
            Some(ArchiveStep::Withdraw(id)) => self
                .filing(audience)
                .end_archive(&fold.archive_in_state(audience, *id, false)?),
            Some(ArchiveStep::Retire {
                archive, records, ..
            }) => {
                let archive = fold.archive_in_state(audience, *archive, false)?;
                (self.retires_in, self.fold.retired_at) =
                    (Some(audience), Some(archive.offer.instant));
                let mut filing = self.filing(audience);
                let spend =
                    |&(at, ordinal): &(Position, u32)| filing.spend(at, &(ordinal..ordinal + 1));
                records.iter().try_for_each(spend)?;
                let Writer { device, user, .. } = fold.writer;
                filing.file_retirement(
                    &archive,
                    &Retirement {
                        position: origin.position,
                        device,
                        user,
                    },
                )
            }
            Some(ArchiveStep::Restore { archive, rows, .. }) => {
                let archive = fold.archive_in_state(audience, *archive, true)?;
                let nulled = fold.split_restored(rows).1.into_iter();
                let nulled = nulled
                    .filter_map(|it| Some((Kind::Update, archive.record_of(fold.tables, it)?.1)));
                self.file(audience, nulled)?;
                self.filing(audience).end_archive(&archive)
            }
        }
    }

    /// Leaves the instant in the reference history, for the circles that are folded later.
    pub(super) fn tell_circles_of_retiring(&self, merged: &Merged) -> Result<()> {
        let Some(instant) = self.fold.retired_at.filter(|_| !merged.deaths.is_empty()) else {
            return Ok(());
        };
        let history = ReferenceHistory(self.fold.tables.connection());
        history.append_all(
            self.origin.position,
            [HistoryPage::Retired(instant)].into_iter(),
        )
    }
}
