//! What one of a migration's statements on the store's rows is charged, in steps of SQLite's virtual
//! machine. A step may handle a whole value, so long values make steps dearer.

use crate::schema::{
    MigrationStep,
    check::weight::{Linear, Weight},
    parse::source::SchemaSource,
};

/// So many bytes count as one step.
const BYTES_A_STEP: u64 = 2048;

/// What a step of a migration does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Work {
    /// It changes a table or an index.
    Definition,
    /// It puts a table's rows in order, and changes none.
    Sorting,
    /// It visits each row of one table once, and its expressions are light.
    OnePass,
    /// It may join, group or search.
    Query,
}

impl MigrationStep {
    pub(crate) fn changes_rows(&self) -> bool {
        self.work != Work::Definition
    }

    /// What its expressions cost if it goes once over so many rows, which have so many bytes together.
    pub(crate) fn price_of_a_pass(&self, rows: u64, bytes: u64) -> u64 {
        let Linear { fixed, passes } = Linear::work_of(SchemaSource::new(&self.sql).whole());
        let handled = fixed
            .saturating_mul(rows)
            .saturating_add(passes.saturating_mul(bytes));
        handled / BYTES_A_STEP
    }

    /// What each of its steps costs if no value is longer than this.
    pub(crate) fn price_of_a_step(&self, longest: u64) -> u64 {
        let weight = Weight::with_columns_of(longest, SchemaSource::new(&self.sql).whole());
        1 + longest * (1 + weight.needle.min(longest) / 4) / BYTES_A_STEP
    }

    /// Every word of it, in lowercase.
    pub(crate) fn words(&self) -> Vec<String> {
        let source = SchemaSource::new(&self.sql);
        let text = source.whole();
        (0..text.tokens.len())
            .map(|at| text.name(at).to_ascii_lowercase())
            .collect()
    }
}
