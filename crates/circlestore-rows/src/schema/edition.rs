//! Telling definitions that are wrong from those that are too new for this library.
//!
//! Wrong ones lose on every device. If newer ones lost here and applied elsewhere, readers would
//! disagree. So definitions that an older library would refuse start with
//! `PRAGMA circlestore_edition = N;`, which stays in the schema's history. The app does not write
//! that line: [`marked`] adds it before the definitions are signed.
//!
//! Any admin or publisher could write that line, so it stops no reader. A later edition needs a later
//! store format, which relays check. Without that, the line is simply wrong.

use super::parse::{annotation::Annotation, source::SchemaSource};
use crate::schema::{MergeRule, problem::Problem};

/// The edition of definitions that name none.
const FIRST: u32 = 1;
/// The edition of `keep: N days by COLUMN`.
const WITH_KEEPS: u32 = 2;
const LINE_START: &str = "PRAGMA circlestore_edition = ";

/// The edition of the schema rules that this library has.
fn latest() -> u32 {
    MergeRule::all()
        .map(MergeRule::edition)
        .fold(WITH_KEEPS, u32::max)
}

/// Whether the text names an edition in which a table can be kept for some days.
pub(super) fn has_keeps(sql: &str) -> bool {
    split_line(sql).is_some_and(|(edition, _)| edition >= WITH_KEEPS)
}

/// The edition that definitions name, and the text after that line. Only this exact spelling at the
/// very start counts, so that a library can read it without parsing the rest.
fn split_line(definitions: &str) -> Option<(u32, &str)> {
    let (number, rest) = definitions.strip_prefix(LINE_START)?.split_once(';')?;
    Some((number.parse().ok()?, rest))
}

/// How many bytes the line takes, if the text starts with one.
pub(super) fn line_length(definitions: &str) -> usize {
    split_line(definitions).map_or(0, |(_, rest)| definitions.len() - rest.len())
}

/// Whether the text starts with the line of an edition that this library has.
pub(super) fn has_known_line(sql: &str) -> bool {
    split_line(sql).is_some_and(|(edition, _)| (FIRST..=latest()).contains(&edition))
}

/// Whether the text lacks a line that it needs. An older library would find such a migration wrong,
/// so this one must too.
pub(super) fn lacks_line(sql: &str, source: &SchemaSource) -> bool {
    split_line(sql).map_or(FIRST, |(edition, _)| edition) < needed_by(source)
}

/// The text, with the line that it needs. That goes on its first line, so no line number changes.
pub(super) fn marked(sql: &str) -> String {
    with_line(sql, needed_by(&SchemaSource::new(sql)))
}

fn needed_by(source: &SchemaSource) -> u32 {
    let edition = |(_, annotation)| match annotation {
        Annotation::Merge(rule) => rule.edition(),
        Annotation::MergeInserts | Annotation::Write(_) | Annotation::KeepVersions => FIRST,
        Annotation::KeepDays(..) | Annotation::KeepForever => WITH_KEEPS,
    };
    // Without the line, a misspelt one would pass for prose.
    let is_misspelt = (source.problems.iter()).any(|it| matches!(it.1, Problem::BadKeep(_)));
    source
        .whole()
        .annotations()
        .map(edition)
        .fold(if is_misspelt { WITH_KEEPS } else { FIRST }, u32::max)
}

fn with_line(sql: &str, needed: u32) -> String {
    match split_line(sql).unwrap_or((FIRST, sql)) {
        (named, _) if named >= needed => sql.to_owned(),
        (_, rest) => format!("{LINE_START}{needed};{rest}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::Schema;

    const TABLE: &str = "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER /* merge: sum */);";

    #[test]
    fn a_text_that_needs_a_later_edition_gets_its_line_once() {
        let edition = latest() + 1;
        let newer = with_line(TABLE, edition);
        assert_eq!(
            newer,
            format!("PRAGMA circlestore_edition = {edition};{TABLE}")
        );
        assert_eq!(with_line(&newer, edition), newer);
        assert_eq!(with_line(&format!("{LINE_START}1;{TABLE}"), edition), newer);
    }

    #[test]
    fn each_merge_rule_is_accepted_in_a_marked_text_and_its_line_is_kept() {
        for rule in MergeRule::all().filter_map(MergeRule::name) {
            let text = marked(&TABLE.replace("sum", rule));
            let text = if has_known_line(&text) {
                text
            } else {
                format!("{LINE_START}{FIRST};{text}")
            };
            let schema = Schema::check(&text).unwrap();
            assert!(has_known_line(&schema.history()[0].1), "{rule}");
        }
    }

    #[test]
    fn the_line_counts_only_at_the_very_start() {
        for text in [
            format!(" {LINE_START}1;{TABLE}"),
            format!("{TABLE}{LINE_START}1;"),
        ] {
            assert_eq!(
                Schema::check(&text).unwrap_err().name(),
                "UnsupportedSchema"
            );
        }
    }
}
