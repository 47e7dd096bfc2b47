//! The deleted rows and nulled references that an undo names. Every reader takes them from its own
//! [records](crate::state::deletions), which are the same on all, and the undo uses those up.

use circlestore_protocol::Audience;

use super::{Fold, permission::Source};
use crate::{
    Error, Identity, Loss, OpenedPart, Read, Result, RowChange, Undone, WritePurpose,
    key::Key,
    named_rows::NamedRows,
    schema::LATEST,
    state::deletions::{Kind, Record},
};

/// A change that a part names, and what its author counts as having read of its row.
pub(super) struct Reversed {
    pub(super) change: RowChange,
    pub(super) identity: Identity,
    pub(super) source: Source,
    pub(super) read: Read,
}

fn already_undone() -> Error {
    Loss::AlreadyResolved
        .because("another undo has brought back what it names, or the retention has passed")
}

impl Fold<'_> {
    /// The changes that reverse the records which the part names.
    pub(super) fn undone_changes(
        &self,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<Vec<Reversed>> {
        let WritePurpose::Undo(Undone {
            position,
            named,
            padding,
        }) = &part.terms.purpose
        else {
            return Ok(Vec::new());
        };
        self.note_conflicts(audience, *position);
        self.check_spelled_out(audience, part)?;
        let (mut changes, mut next) = (Vec::new(), 0);
        let mut meant = NamedRows::new(self.tables, (audience, self.position), padding)?;
        for ordinals in named {
            // Each record is read once at most, so the work is bounded by what the audience holds.
            if ordinals.start < next || ordinals.is_empty() {
                return Err(Loss::Malformed.because("an undo names records out of order"));
            }
            next = ordinals.end;
            let mut found = 0;
            for record in self.tables.free_records(audience, *position, ordinals) {
                changes.extend(self.reversed_if(&record?, |it| meant.check_next(it))?);
                found += 1;
            }
            if found < ordinals.len() {
                return Err(already_undone());
            }
        }
        Ok(changes)
    }

    /// Refuses the undo of a delete from before format 7, if one of its rows or references has been back since.
    fn check_spelled_out(&self, audience: Audience, part: &OpenedPart) -> Result<()> {
        let Some(position) = self.tables.legacy_delete_undone_by(part)? else {
            return Ok(());
        };
        if self.tables.has_forgotten(audience, position)? {
            return Err(already_undone());
        }
        let back = self.tables.brought_back(audience, self.position)?;
        for change in &part.changes {
            let Some((table, row)) = self.tables.row_changed_by(audience, self.position, change)
            else {
                continue;
            };
            let key = Key::primary(table, &row);
            self.note_row(&key);
            if back.has(&key, change) {
                return Err(already_undone());
            }
        }
        Ok(())
    }

    /// `None` if there is nothing left to do for the record.
    pub(super) fn reversed(&self, record: &Record) -> Result<Option<Reversed>> {
        self.reversed_if(record, |_| Ok(()))
    }

    /// The same, unless `check` refuses the change that the record stands for.
    fn reversed_if(
        &self,
        record: &Record,
        check: impl FnOnce(Option<&RowChange>) -> Result<()>,
    ) -> Result<Option<Reversed>> {
        if !matches!(record.kind, Kind::Delete | Kind::Update | Kind::Erased) {
            return Err(Loss::Malformed.because("an undo names a record that holds no row"));
        }
        // Others can read it, so a loss would be this device's alone.
        if record.is_damaged(self.tables.catalog().schema()) {
            return Err(Error::UNREADABLE_RECORD);
        }
        let unfit = |_| Loss::SchemaChanged.because("a migration has left no place for its rows");
        let change = (record.reversal(self.tables, self.position)?).map_err(unfit)?;
        check(change.as_ref())?;
        let Some(mut change) = change else {
            return Ok(None);
        };
        let is_anyones = record
            .is_beyond_its_writers(&self.tables.catalog().schema()[change.table()])
            && self.rules()?.anyone_relinks_appended_rows;
        let source = match is_anyones || record.origin.author == self.writer.user {
            true => Source::Deleter,
            false => Source::Writer,
        };
        let mut read = Read::new();
        if matches!(change, RowChange::Update { .. }) {
            let (table, like) = self.check_shape(record.audience, &change)?;
            self.note_row(&Key::primary(table, &like));
            if let (Some(row), RowChange::Update { values, .. }) =
                (self.tables.row(table, &like)?, &mut change)
            {
                let relinked = match self.position {
                    LATEST => record.relinked_as_shown(self.tables, (table, &row), values)?,
                    _ => record.relinked(self.tables, (table, &row), values)?,
                };
                if relinked == row {
                    return Ok(None);
                }
                values.retain(|(id, value)| relinked[*id] == *value);
                let version = self.tables.version(record.audience, table, &row)?;
                for &(id, _) in &*values {
                    let merge = table.columns[id].merge;
                    read.push((id, merge.read(&row[id], || Ok(version.of_column(id)))?));
                }
            }
        }
        Ok(Some(Reversed {
            identity: record.identity(self.tables, self.position, &change)?,
            change,
            source,
            read,
        }))
    }
}
