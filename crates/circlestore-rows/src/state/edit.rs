//! Writing decided rows to SQLite, which checks what is left to check: CHECK, NOT NULL and UNIQUE.

use circlestore_protocol::Audience;
use serde::{Deserialize, Serialize};

use super::{
    statements::Statements,
    tables::{Tables, in_audience, primary_key, stored_values},
};
use crate::{
    Error, Loss, LossDetail, Result, Value,
    schema::{ColumnId, Rewrite, Rowid, Table, TableId, quote},
    value::Row,
};

/// One row before and after. `None` means that it does not exist.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowEdit {
    pub(crate) table: TableId,
    pub(crate) old: Option<Row>,
    pub(crate) new: Option<Row>,
}

/// One statement's effect. Taking steps back in reverse order passes only through states that
/// SQLite has already accepted, so it cannot break a constraint, and needs no savepoint.
#[derive(Clone, Copy)]
struct AppliedStatement<'e> {
    table: TableId,
    from: Option<&'e Row>,
    to: Option<&'e Row>,
}

impl RowEdit {
    /// The row as it ends up, or as it was if it is deleted.
    pub(crate) fn row(&self) -> Option<&Row> {
        self.new.as_ref().or(self.old.as_ref())
    }

    /// The row that it deletes, if it does.
    pub(crate) fn deleted(&self) -> Option<&Row> {
        self.old.as_ref().filter(|_| self.new.is_none())
    }

    /// Whether it inserts or deletes the row, or changes one of these columns.
    pub(crate) fn changes_any(&self, columns: &[ColumnId]) -> bool {
        match (&self.old, &self.new) {
            (Some(old), Some(new)) => columns.iter().any(|&id| old[id] != new[id]),
            _ => true,
        }
    }

    fn step(&self) -> AppliedStatement<'_> {
        AppliedStatement {
            table: self.table,
            from: self.old.as_ref(),
            to: self.new.as_ref(),
        }
    }
}

impl AppliedStatement<'_> {
    fn back(self) -> Self {
        Self {
            from: self.to,
            to: self.from,
            ..self
        }
    }
}

impl Tables<'_> {
    /// Makes all the edits, or none and says which rule the result would break.
    pub(crate) fn write(&self, edits: &[RowEdit]) -> Result<()> {
        let mut taken = Vec::with_capacity(edits.len());
        match self.take_all(edits.iter().map(RowEdit::step), &mut taken) {
            Err(Error::Rule(failure)) => self.take_back(taken.into_iter()).and(Err(failure.into())),
            other => other,
        }
    }

    /// Reverses edits that have been made. An inserted row needs only its key.
    pub(crate) fn write_back(&self, edits: &[RowEdit]) -> Result<()> {
        self.take_all(edits.iter().map(|edit| edit.step().back()), &mut Vec::new())
            .map_err(cannot_be_undone)
    }

    /// Makes one edit, which must keep every rule by itself.
    pub(crate) fn write_one(&self, edit: &RowEdit) -> Result<()> {
        self.take(edit.step())
    }

    /// Moves all of an audience's rows as they are into a rebuilt table, from the one that `before` has in
    /// its place. Returns false, having done nothing, if one of them breaks a rule.
    pub(crate) fn move_whole(
        &self,
        before: Self,
        rewrite: &Rewrite,
        audience: Audience,
    ) -> Result<bool> {
        let (old, new) = (
            &before.catalog().schema()[rewrite.table],
            &self.catalog().schema()[rewrite.table],
        );
        let (mut names, mut values, mut parameters) = (Vec::new(), Vec::new(), Vec::new());
        for (id, column) in new
            .columns
            .iter()
            .enumerate()
            .filter(|(_, it)| it.is_stored())
        {
            names.push(quote(&column.name));
            if column.since < rewrite.position {
                values.push(quote(&old.columns[id].name));
            } else {
                values.push("?".into());
                parameters.push(self.catalog().defaults(new.id)[id].clone());
            }
        }
        let (audience, rows) = (
            audience.to_string(),
            format!("FROM {} WHERE {}", quote(&old.name), in_audience(old)),
        );
        parameters.push(audience.as_str().into());
        let (name, names, values) = (quote(&new.name), names.join(", "), values.join(", "));
        let copy = format!("INSERT OR ABORT INTO {name} ({names}) SELECT {values} {rows}");
        match self
            .execute(&copy, parameters.iter())
            .map_err(|error| refusal(&new.name, error))
        {
            Ok(_) => self.execute(&format!("DELETE {rows}"), [audience].iter())?,
            Err(Error::Rule(_)) => return Ok(false),
            Err(error) => return Err(error),
        };
        Ok(true)
    }

    /// The same through an imposter, by its statements. Without a rowid, an update is made as a delete
    /// and an insert: SQLite does not know that an imposter's key holds no NULL, and would leave the
    /// old row there.
    pub(crate) fn write_one_by(&self, statements: &Statements, edit: &RowEdit) -> Result<()> {
        let step = edit.step();
        if self.catalog().schema()[edit.table].rowid != Rowid::Without {
            return self.take_by(statements, step);
        }
        self.take_by(statements, AppliedStatement { to: None, ..step })?;
        self.take_by(statements, AppliedStatement { from: None, ..step })
    }

    /// Whether an edit that was stored is of a table of this schema, with all its columns.
    pub(crate) fn fits(&self, edit: &RowEdit) -> bool {
        self.catalog()
            .schema()
            .table(edit.table)
            .is_some_and(|table| {
                let mut rows = edit.old.iter().chain(&edit.new);
                rows.all(|row| row.len() == table.columns.len())
            })
    }

    /// Deletes, then updates, then inserts. SQLite checks UNIQUE row by row, and a write is judged
    /// only on its result, so an update that meets a taken value is lifted out and put back last:
    /// rows can swap.
    fn take_all<'e>(
        &self,
        steps: impl Iterator<Item = AppliedStatement<'e>> + Clone,
        taken: &mut Vec<AppliedStatement<'e>>,
    ) -> Result<()> {
        let mut take = |step| self.take(step).map(|()| taken.push(step));
        let steps = || steps.clone();
        steps()
            .filter(|step| step.to.is_none())
            .try_for_each(&mut take)?;
        let mut lifted = Vec::new();
        for step in steps().filter(|step| step.from.is_some() && step.to.is_some()) {
            match take(step) {
                Err(Error::Rule(LossDetail {
                    loss: Loss::UniqueTaken,
                    ..
                })) => {
                    take(AppliedStatement { to: None, ..step })?;
                    lifted.push(AppliedStatement { from: None, ..step });
                }
                other => other?,
            }
        }
        steps()
            .filter(|step| step.from.is_none())
            .chain(lifted)
            .try_for_each(take)
    }

    fn take_back<'e>(
        &self,
        steps: impl DoubleEndedIterator<Item = AppliedStatement<'e>>,
    ) -> Result<()> {
        steps
            .rev()
            .try_for_each(|step| self.take(step.back()))
            .map_err(cannot_be_undone)
    }

    fn take(&self, step: AppliedStatement<'_>) -> Result<()> {
        self.take_by(self.catalog().statements(step.table), step)
    }

    fn take_by(&self, statements: &Statements, step: AppliedStatement<'_>) -> Result<()> {
        let table = &self.catalog().schema()[step.table];
        match (step.from, step.to) {
            (None, None) => Ok(()),
            (Some(row), None) => self.run(table, &statements.delete, primary_key(table, row)),
            (None, Some(row)) => self.run(table, &statements.insert, stored_values(table, row)),
            (Some(from), Some(to)) => {
                let changed: Vec<ColumnId> =
                    (0..to.len()).filter(|&id| from[id] != to[id]).collect();
                let params = changed
                    .iter()
                    .map(|&id| &to[id])
                    .chain(primary_key(table, to));
                self.run(table, &statements.update(&changed), params)
            }
        }
    }

    fn run<'v>(
        &self,
        table: &Table,
        sql: &str,
        params: impl Iterator<Item = &'v Value> + Clone,
    ) -> Result<()> {
        match self.execute(sql, params) {
            Ok(1) => Ok(()),
            Ok(_) => Err(Error::Damaged("record of its own writes")),
            Err(error) => Err(refusal(&table.name, error)),
        }
    }
}

/// Going back to rows that SQLite has accepted before can break no rule.
fn cannot_be_undone(error: Error) -> Error {
    match error {
        Error::Rule(_) => Error::Damaged("record of its own writes"),
        other => other,
    }
}

/// The rule that SQLite found broken in a table or an index, or else the failure of the database.
pub(crate) fn refusal(of: &str, error: rusqlite::Error) -> Error {
    match Error::broken_rule(&error) {
        Some(loss) => loss.because(error.to_string()),
        None if Error::is_the_statements_fault(&error) => {
            Loss::CheckFailed.because(format!("an expression of {of} failed: {error}"))
        }
        None => error.into(),
    }
}
