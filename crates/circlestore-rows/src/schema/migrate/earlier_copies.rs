//! Refusing to replace a parent table by way of an earlier migration's copy, if a deleted row's key could come to
//! be another row's.
//!
//! References follow a table's name, so a late one would reach that row. A table's
//! [retired keys](crate::state::retired_keys) pass to the copy that takes its name, but only from then on, and only
//! if the copy has its rows at first hand. The admin's device refuses the other cases before the migration is
//! queued. It goes by the text alone, since a delete may get to the log first. This is no rule of the fold.

use super::{
    reseeding::{leaves_out_a_key, names_with_copies, statements_on},
    row_statement::RowVerb,
};
use crate::schema::{
    Rowid, Schema, SchemaErrors, Table, parse::source::SchemaSource, problem::Problem,
    report::ProblemReport,
};

impl Schema {
    /// Checks the latest migration, whose text is `ddl` and which was made on top of `before`.
    pub(crate) fn check_copies_keep_keys_retired(
        &self,
        before: &Self,
        ddl: &str,
    ) -> Result<(), SchemaErrors> {
        let (position, mut report) = (self.latest_position(), ProblemReport::default());
        for old in (before.tables.iter()).filter(|it| it.audience.is_none()) {
            let is_heir = |it: &&Table| {
                it.has_taken_the_name_of(&self[old.id], position)
                    && it.rowid == Rowid::Key
                    && it.is_numbered()
            };
            if let Some(heir) = self.tables.iter().find(is_heir)
                && before.children(old).next().is_some()
                && match self.may_have_copied(old, heir) {
                    true => heir.since < position && before.has_numbered_rows_of(heir),
                    false => self.copies_of(old).iter().any(|it| it.id == heir.id),
                }
            {
                report.add(0, Problem::ReplacedByEarlierCopy(old.name.clone()));
            }
        }
        report.conclude(ddl)
    }

    fn may_have_copied(&self, from: &Table, into: &Table) -> bool {
        (self.side_effects().iter()).any(|it| it.table == from.id && it.may_have_filled(into))
    }

    /// Whether any migration has an insert that leaves out the table's key. The table may be of a later schema.
    fn has_numbered_rows_of(&self, table: &Table) -> bool {
        let mut migrations = self.history().iter().filter(|it| it.0 >= table.since);
        migrations.any(|(position, text)| {
            let source = SchemaSource::new(text);
            let names = names_with_copies(&self[table.id], *position, &source);
            statements_on(&names, &source).iter().any(|(_, it)| {
                it.verb == RowVerb::Insert && leaves_out_a_key(it, [&self[table.id], table])
            })
        })
    }

    /// The table, and the later ones that may have its rows, by way of any number of others.
    fn copies_of<'a>(&'a self, table: &'a Table) -> Vec<&'a Table> {
        let mut found = vec![table];
        let mut later = Vec::from_iter(self.tables.iter().filter(|it| it.since > table.since));
        while let Some(at) = (later.iter())
            .position(|into| found.iter().any(|from| self.may_have_copied(from, into)))
        {
            found.push(later.swap_remove(at));
        }
        found
    }
}
