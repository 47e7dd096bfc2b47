//! The statements that change what is already declared: added columns, renames, drops, and
//! statements that change rows.
//!
//! A migration is read one statement at a time, as SQLite would run it. `row_statement` takes an
//! INSERT, an UPDATE or a DELETE apart, and `data` decides how devices will run it. Meanwhile
//! `lineage` follows where each table's values come from. At the end, `succession` finds the new
//! tables that are copies of dropped ones, and gives each the identity of the table that it replaces.
//! What is left for the fold to do is a list of `rewrite`s, and of the `side_effects` that a late write
//! must not ignore. `continuity` refuses what the fold could not follow, `skipped_triggers` what would
//! pass over a trigger, and `reseeding` what may count on a deleted row's key.

pub(super) mod added_column;
pub(super) mod app_versions;
pub(crate) mod clock;
mod column_order;
mod continuity;
mod data;
pub(super) mod drops;
mod earlier_copies;
mod extent;
mod implied_rebuilds;
pub(super) mod lengths;
pub(super) mod lineage;
mod never_null;
mod new_constraints;
pub(super) mod places;
pub(super) mod price;
pub(super) mod renames;
pub(super) mod replaced_views;
mod reseeding;
pub(super) mod rewrite;
mod row_statement;
mod rule_changes;
pub(super) mod side_effects;
mod skipped_triggers;
mod spelling;
mod succession;

/// Whether a migration has these words in a comment. `source` is that of its text.
pub(super) fn has_comment(
    ddl: &str,
    source: &super::parse::source::SchemaSource,
    words: &str,
) -> bool {
    // The source has its comments blanked.
    let is_blank = |at| source.whole().source.as_bytes().get(at) == Some(&b' ');
    ddl.match_indices(words).any(|(at, _)| is_blank(at))
}
mod drawing;
mod lost_merge_rules;
