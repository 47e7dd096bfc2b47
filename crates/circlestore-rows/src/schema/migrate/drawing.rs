//! Just which values a statement draws on that cannot be repeated for one row, and where those end up.
//!
//! A late write may skip such a statement only while the columns that it has read stay as they are. And a dropped value
//! that lives on in another table stays listed among the deleted rows.

use std::collections::{BTreeMap, BTreeSet};

use sqlite3_parser::lexer::sql::TokenType::TK_WHERE;

use super::{
    lineage::Lineage,
    row_statement::{RowStatement, RowVerb},
    side_effects::SideEffectKind,
};
use crate::schema::{
    ColumnId,
    parse::{reader::StatementReader, statement::Statement},
};

/// Columns of the tables that are older than the migration, by those tables' indexes.
type OlderColumns = BTreeMap<usize, BTreeSet<ColumnId>>;

/// Where one migration's statements have taken values. Tables are known by their indexes.
#[derive(Default)]
pub(super) struct Transfers {
    /// Values that no lineage follows, with the table that they were written to.
    unfollowed: Vec<(OlderColumns, usize)>,
    /// Each table that a statement names, with the one that it writes to.
    routes: BTreeSet<(usize, usize)>,
}

/// Values, and the serial numbers of all the tables that they may have reached.
pub(super) type Reached = (OlderColumns, BTreeSet<usize>);

impl StatementReader {
    /// `texts` are the parts of a statement that its lineage does not repeat.
    pub(super) fn note_draws(&mut self, parts: &RowStatement, target: usize, texts: &[Statement]) {
        // A DELETE takes no value elsewhere.
        if parts.verb == RowVerb::Delete {
            return;
        }
        let tables = self.tables_read(parts, target);
        (self.migration.transfers.routes).extend(tables.iter().map(|&it| (it, target)));
        if texts.is_empty() {
            return;
        }
        for (source, mut columns) in self.older_columns(&tables, texts) {
            // What an UPDATE reads of the one column that it sets goes nowhere else.
            if let ([(name, _)], RowVerb::Update) = (&parts.assigned()[..], parts.verb)
                && source == target
                && let Some(id) = self.draft.tables[target].table.column_named(name)
            {
                columns.remove(&id);
            }
            self.note_side_effect_on(source, SideEffectKind::DrawnOn(columns));
        }
        let without_filter = texts.iter().map(|text| {
            let is_one_query = text.outermost(TK_WHERE).count() == 1 && !text.is_compound();
            let end = text.outermost(TK_WHERE).next().filter(|_| is_one_query);
            text.slice(0..end.unwrap_or(text.tokens.len()))
        });
        let values = self.older_columns(&tables, &Vec::from_iter(without_filter));
        self.migration.transfers.unfollowed.push((values, target));
    }

    /// Notes what a statement has read of the very rows whose values it has replaced.
    pub(super) fn note_steering(&mut self, parts: &RowStatement, target: usize) {
        for (source, columns) in self.older_columns(&[target].into(), &parts.texts_read()) {
            self.note_side_effect_on(source, SideEffectKind::Steered(columns));
        }
    }

    /// Call it before any table takes another's place.
    pub(super) fn trace_transfers(&self) -> Vec<Reached> {
        let Transfers { unfollowed, routes } = &self.migration.transfers;
        let trace = |(values, target): &(OlderColumns, usize)| {
            let (mut serials, mut due) = (BTreeSet::new(), vec![*target]);
            while let Some(index) = due.pop() {
                if serials.insert(self.draft.tables[index].serial) {
                    due.extend(
                        routes
                            .range((index, 0)..=(index, usize::MAX))
                            .map(|it| it.1),
                    );
                }
            }
            (values.clone(), serials)
        };
        unfollowed.iter().map(trace).collect()
    }

    /// Notes those that have reached a table which remains, once every table has its id.
    pub(super) fn note_transfers(&mut self, transfers: Vec<Reached>) {
        for (values, serials) in transfers {
            let remaining = (self.draft.tables.iter())
                .filter(|it| serials.contains(&it.serial) && it.table.past.dropped.is_none());
            let into = BTreeSet::from_iter(remaining.map(|it| it.table.id));
            for (source, columns) in values.into_iter().filter(|_| !into.is_empty()) {
                let into = into.clone();
                self.note_side_effect_on(source, SideEffectKind::Carried { columns, into });
            }
        }
    }

    /// Any of its words counts as a table if there is one of that name.
    fn tables_read(&self, parts: &RowStatement, target: usize) -> BTreeSet<usize> {
        let named = words(&parts.texts_read()).into_iter();
        let named = named.filter_map(|it| self.draft.position_of(&it));
        named
            .chain((!parts.assigned().is_empty()).then_some(target))
            .collect()
    }

    /// The older columns from which those of these tables are made that the texts may read.
    fn older_columns(&self, tables: &BTreeSet<usize>, texts: &[Statement]) -> OlderColumns {
        let (words, mut found) = (words(texts), OlderColumns::new());
        let reads_all = words.contains("natural")
            || texts.iter().any(|it| it.selects_all() || it.has_in_table());
        for &index in tables {
            let Some(Lineage { source, flows, .. }) = self.lineage_of(index, self.draft.position)
            else {
                continue;
            };
            let draft = &self.draft.tables[index];
            let named = words.iter().filter_map(|it| draft.table.column_named(it));
            let columns =
                draft.with_inputs(named.chain(draft.table.shown_columns().filter(|_| reads_all)));
            (found.entry(source).or_default())
                .extend(columns.into_iter().flat_map(|id| &flows[id].inputs));
        }
        found
    }
}

fn words(texts: &[Statement]) -> BTreeSet<String> {
    let names = (texts.iter()).flat_map(|text| (0..text.tokens.len()).map(|at| text.name(at)));
    names.map(|it| it.to_ascii_lowercase()).collect()
}
