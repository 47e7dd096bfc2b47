//! The rules that SQLite has no words for. They are comments, so that a schema stays valid SQLite.

use std::borrow::Cow;

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::{TK_ADD, TK_CREATE, TK_TABLE};

use super::{
    head::StatementHead,
    statement::{Statement, unquote},
    table::TableReader,
};
use crate::schema::{
    Keep, LATEST, MergeRule, USER_FUNCTION, WriteRules, draft::DraftTable, problem::Problem,
    report::ProblemReport,
};

/// What a comment declares.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::schema) enum Annotation {
    /// A rule that has a name.
    Merge(MergeRule),
    MergeInserts,
    Write(WriteRule),
    KeepVersions,
    /// So many days, with the index of the column's name in [`Statement::author_columns`].
    KeepDays(u16, u32),
    KeepForever,
}

/// One of the comments that say who may write a table.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::schema) enum WriteRule {
    Anyone,
    Admins,
    Append,
    /// With the index of the column's name in [`Statement::author_columns`].
    Author(u32),
    AdminsDelete,
    ManagersDelete,
}

/// The column that `author(COLUMN)` names, as it is spelt there.
fn author_column(rule: &str) -> Option<&str> {
    let (word, rest) = rule.split_once('(')?;
    let name = rest.trim_end().strip_suffix(')')?.trim();
    // The name is written into a comment again, in the schema's history.
    (word.trim().eq_ignore_ascii_case("author") && !name.is_empty() && !name.contains("*/"))
        .then_some(name)
}

/// Whether the words start as a write rule does, and go on as a list of rules would.
fn lists_rules(rule: &str) -> bool {
    let mut words = rule.split(|it: char| !it.is_ascii_alphabetic());
    let first = words.find(|it| !it.is_empty()).unwrap_or_default();
    ["admins", "append", "author", "managers"].contains(&first) && rule.contains([',', ':', '('])
}

/// The number and the column of `N days by COLUMN`.
fn kept_days(rule: &str) -> Option<(u16, &str)> {
    let (days, rest) = rule.trim().split_once(char::is_whitespace)?;
    let (unit, rest) = rest.trim_start().split_once(char::is_whitespace)?;
    let (by, name) = rest.trim_start().split_once(char::is_whitespace)?;
    let is_well_formed = ["day", "days"]
        .iter()
        .any(|it| unit.eq_ignore_ascii_case(it))
        && by.eq_ignore_ascii_case("by")
        && !name.contains("*/");
    Some((days.parse().ok()?, name.trim())).filter(|_| is_well_formed)
}

impl Annotation {
    /// `None` for prose. One word after `merge:`, `write:`, `delete:` or `keep:` is meant as a rule,
    /// and must not pass for prose when it is misspelt. Nor must two rules in one comment.
    /// Before the second [edition](crate::schema::edition), which `has_keeps`, a number of days was prose.
    pub fn of(
        comment: &str,
        author_columns: &mut Vec<String>,
        has_keeps: bool,
    ) -> Option<Result<Self, Problem>> {
        let words = comment.trim_matches(|c: char| c.is_whitespace() || "/*-".contains(c));
        let (label, spelt) = words.split_once(':')?;
        let (label, rule) = (label.trim(), spelt.trim().to_ascii_lowercase());
        let is_one_word = rule.split_whitespace().count() == 1;
        let unknown = || Some(Err(Problem::UnknownRule(words.to_owned())));
        Some(Ok(match (&*label.to_ascii_lowercase(), &*rule) {
            ("merge", name)
                if let Some(rule) = MergeRule::all().find(|it| it.name() == Some(name)) =>
            {
                Self::Merge(rule)
            }
            ("merge", "upsert") => Self::MergeInserts,
            ("write", "anyone") => Self::Write(WriteRule::Anyone),
            ("write", "admins") => Self::Write(WriteRule::Admins),
            ("write", "append") => Self::Write(WriteRule::Append),
            ("write", _) if let Some(name) = author_column(spelt) => {
                author_columns.push(name.to_owned());
                Self::Write(WriteRule::Author(author_columns.len() as u32 - 1))
            }
            ("delete", "admins") => Self::Write(WriteRule::AdminsDelete),
            ("delete", "managers") => Self::Write(WriteRule::ManagersDelete),
            ("keep", "versions") => Self::KeepVersions,
            ("keep", "forever") if has_keeps => Self::KeepForever,
            ("keep", _)
                if has_keeps
                    && rule
                        .trim_start_matches('-')
                        .starts_with(|it: char| it.is_ascii_digit()) =>
            {
                let Some((days, name)) = kept_days(spelt) else {
                    return Some(Err(Problem::BadKeep(words.to_owned())));
                };
                author_columns.push(name.to_owned());
                Self::KeepDays(days, author_columns.len() as u32 - 1)
            }
            ("merge" | "write" | "delete" | "keep", _) if is_one_word => return unknown(),
            ("write" | "delete", _) if lists_rules(&rule) => return unknown(),
            _ => return None,
        }))
    }

    pub fn comment(self, author_columns: &[String]) -> Cow<'static, str> {
        match self {
            Self::Merge(rule) => format!("/* merge: {} */", rule.name().unwrap_or_default()).into(),
            Self::MergeInserts => "/* merge: upsert */".into(),
            Self::Write(WriteRule::Anyone) => "/* write: anyone */".into(),
            Self::Write(WriteRule::Admins) => "/* write: admins */".into(),
            Self::Write(WriteRule::Append) => "/* write: append */".into(),
            Self::Write(WriteRule::Author(index)) => {
                format!("/* write: author({}) */", author_columns[index as usize]).into()
            }
            Self::Write(WriteRule::AdminsDelete) => "/* delete: admins */".into(),
            Self::Write(WriteRule::ManagersDelete) => "/* delete: managers */".into(),
            Self::KeepVersions => "/* keep: versions */".into(),
            Self::KeepDays(days, index) => format!(
                "/* keep: {days} days by {} */",
                author_columns[index as usize]
            )
            .into(),
            Self::KeepForever => "/* keep: forever */".into(),
        }
    }

    pub fn write_rule(self) -> Option<WriteRule> {
        match self {
            Self::Write(rule) => Some(rule),
            Self::Merge(_)
            | Self::MergeInserts
            | Self::KeepVersions
            | Self::KeepDays(..)
            | Self::KeepForever => None,
        }
    }

    /// Whether it says for how long rows are kept.
    pub fn is_a_keep(self) -> bool {
        matches!(self, Self::KeepDays(..) | Self::KeepForever)
    }

    /// `None` for the rules of a whole table.
    pub fn merge_rule(self) -> Option<MergeRule> {
        match self {
            Self::Merge(rule) => Some(rule),
            Self::MergeInserts
            | Self::Write(_)
            | Self::KeepVersions
            | Self::KeepDays(..)
            | Self::KeepForever => None,
        }
    }

    fn needs_versions(self) -> bool {
        match self {
            Self::Merge(rule) => rule.insists_on_version(),
            Self::KeepVersions => true,
            Self::MergeInserts | Self::Write(_) | Self::KeepDays(..) | Self::KeepForever => false,
        }
    }
}

/// Refuses the annotations of a statement that defines no column.
pub(in crate::schema) fn check_place(
    statement: Statement,
    head: Option<&StatementHead>,
    report: &mut ProblemReport,
) {
    if !statement.sets_rules()
        && !head.is_some_and(|head| {
            head.object == TK_TABLE
                && (head.verb == TK_CREATE || statement.is(head.name_index + 1, TK_ADD))
        })
    {
        statement
            .annotations()
            .for_each(|(at, _)| report.add(at, Problem::MisplacedRule));
    }
}

impl TableReader<'_> {
    /// Gives the statement's annotations to its table, and to the columns from `first` on, which
    /// these define.
    pub fn annotate(&mut self, statement: Statement, first: usize, definitions: &[Statement]) {
        for (at, annotation) in statement.annotations() {
            let column = definitions
                .iter()
                .position(|definition| definition.span().contains(&at));
            let table = &mut self.draft.table;
            if annotation.needs_versions() {
                table.versioned_since.get_or_insert(self.position);
            }
            match (
                annotation.merge_rule(),
                column.and_then(|index| table.columns.get_mut(first + index)),
            ) {
                (Some(rule), Some(column)) if column.merge.name().is_none() => column.merge = rule,
                (None, _) if statement.is(0, TK_CREATE) => {
                    table.merges_inserts |= annotation == Annotation::MergeInserts;
                }
                _ => self.refuse(at, None, Problem::MisplacedRule),
            }
        }
        if statement.is(0, TK_CREATE)
            && let Err(problem) = self.draft.state_rules(statement, self.position)
        {
            self.refuse(statement.at(), None, problem);
        }
    }
}

impl DraftTable {
    /// Gives it the statement's `keep` and its write rules, each in the place of any that it had. The text at
    /// `position` must have created it.
    pub fn state_rules(&mut self, statement: Statement, position: Position) -> Result<(), Problem> {
        self.state_keep(statement, position)?;
        if (statement.annotations()).all(|(_, it)| it.write_rule().is_none()) {
            return Ok(());
        }
        let (mut rules, mut is_for_anyone) = (WriteRules::default(), false);
        for rule in statement.annotations().filter_map(|it| it.1.write_rule()) {
            match rule {
                WriteRule::Anyone => is_for_anyone = true,
                WriteRule::Admins => rules.admins_write = true,
                WriteRule::Append => rules.append = true,
                WriteRule::Author(index) => {
                    let name = unquote(&statement.author_columns[index as usize]);
                    let column = self.table.column_named(&name);
                    let column = column.ok_or(Problem::BadAuthorColumn("does not exist"))?;
                    if rules.author.replace(column).is_some_and(|it| it != column) {
                        return Err(Problem::BadAuthorColumn("is not its only one"));
                    }
                }
                WriteRule::AdminsDelete => rules.admins_delete = true,
                WriteRule::ManagersDelete => rules.managers_delete = true,
            }
        }
        if is_for_anyone && rules.restricts_updates() {
            return Err(Problem::RulesContradict);
        }
        self.table.permissions.edit(position).rules = rules;
        self.states_rules = true;
        Ok(())
    }

    fn state_keep(&mut self, statement: Statement, position: Position) -> Result<(), Problem> {
        let mut stated = statement.annotations().filter(|it| it.1.is_a_keep());
        let keep = match (stated.next(), stated.next()) {
            (None, _) => return Ok(()),
            (_, Some(_)) => return Err(Problem::BadKeepColumn("is not its only one")),
            (Some((_, Annotation::KeepDays(days, index))), None) => {
                let column =
                    (self.table).column_named(&unquote(&statement.author_columns[index as usize]));
                let column = column.ok_or(Problem::BadKeepColumn("does not exist"))?;
                Some(Keep { days, column })
            }
            (Some(_), None) => None,
        };
        self.table.permissions.edit(position).keep = keep;
        self.states_keep = true;
        Ok(())
    }

    /// Makes the writer's id the default of its author column, unless that has one. No device may have
    /// created the table yet.
    pub fn default_to_the_writer(&mut self) {
        let Some(id) = self.table.rules().author else {
            return;
        };
        let column = &mut self.table.columns[id];
        let place = column.place.filter(|&it| it < self.created_columns);
        if let Some(place) = place.filter(|_| column.default.is_none()) {
            self.items[place] += &format!(" DEFAULT ({USER_FUNCTION}())");
            column.default = Some(format!("{USER_FUNCTION}()"));
        }
    }
}

/// Refuses the rules that cannot hold. It needs the table's keys and references to be resolved.
pub(in crate::schema) fn check(draft: &DraftTable, report: &mut ProblemReport) {
    let table = &draft.table;
    let permissions = table.permissions.at(LATEST);
    if permissions.rules.admins_write && table.audience.is_some() {
        report.add_in(draft.at, table, None, Problem::AdminsInCircles);
    }
    if let Some(id) = (permissions.rules.author).filter(|_| table.past.dropped.is_none()) {
        let obstacle = if !table.keeps(id, LATEST) {
            Some("is dropped")
        } else {
            (!permissions.user_columns.contains(&id))
                .then_some("does not reference `circlestore_users`")
        };
        if let Some(obstacle) = obstacle {
            report.add_in(draft.at, table, None, Problem::BadAuthorColumn(obstacle));
        }
    }
    for (id, column) in table.columns.iter().enumerate() {
        let is_in_a_reference = draft
            .foreign_keys
            .iter()
            .any(|it| it.ended.is_none() && it.columns.contains(&id));
        if let Some(obstacle) = column.merge.obstacle(column, is_in_a_reference) {
            report.add_in(draft.at, table, Some(id), Problem::BadMergeRule(obstacle));
        }
    }
}
