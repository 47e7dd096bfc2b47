//! Broken schema rules, and how they are shown.

use std::fmt;

use serde::Serialize;

use super::{problem::Problem, report::ProblemReport};

/// The kinds of broken rule.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum SchemaRule {
    /// A key of a table with an audience column leaves that column out.
    KeySpansAudiences,
    /// A store row would reference a circle's row.
    StoreReferencesCircle,
    /// A circle's row could reference another circle's.
    ReferenceAcrossCircles,
    /// A row that an outsider cannot see could make her delete fail.
    HiddenVeto,
    /// Two devices could evaluate a rule differently.
    NonDeterministicRule,
    /// A table has no primary key, and cannot get a hidden one.
    MissingPrimaryKey,
    /// The text is not SQL, or asks for something that cannot hold across devices.
    UnsupportedSchema,
    /// A migration's unique index finds duplicates among the store's rows.
    UniqueTaken,
    /// A migration gives two of the store's rows one primary key.
    DuplicateKey,
    /// One of the store's rows breaks a migration's CHECK or NOT NULL, or an expression fails on it.
    CheckFailed,
    /// After a migration, one of the store's rows would reference a row that does not exist.
    ParentMissing,
    /// A migration deletes a row that one of the store's references without CASCADE or SET NULL.
    RowStillReferenced,
    /// A migration drops data in circles, or could set their rows aside, and its author has not allowed that.
    WouldDestroy,
    /// A migration, or a rule for each row, would be too much work for its readers.
    TooCostly,
    /// A migration gives a row's key to another row, which would get its children.
    CannotReplace,
}

/// Where in a schema file a rule is broken.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct SourceLocation {
    /// The line, from 1.
    pub line: usize,
    /// The character in that line, from 1.
    pub column: usize,
    /// The line's text; of a very long line, the part around the place.
    pub excerpt: String,
    /// How many characters of `excerpt` come before the place.
    pub caret: usize,
    /// The table concerned.
    pub table_name: Option<String>,
    /// The column concerned.
    pub column_name: Option<String>,
}

/// One broken rule.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
pub struct SchemaError {
    /// Which rule.
    #[serde(rename = "error")]
    pub rule: SchemaRule,
    /// What is wrong.
    pub message: String,
    /// Where.
    pub place: SourceLocation,
    /// Why devices could not agree on it.
    pub why: String,
    /// What to change.
    pub fix: String,
}

impl SchemaRule {
    pub(crate) const ALL: [Self; 15] = [
        Self::KeySpansAudiences,
        Self::StoreReferencesCircle,
        Self::ReferenceAcrossCircles,
        Self::HiddenVeto,
        Self::NonDeterministicRule,
        Self::MissingPrimaryKey,
        Self::UnsupportedSchema,
        Self::UniqueTaken,
        Self::DuplicateKey,
        Self::CheckFailed,
        Self::ParentMissing,
        Self::RowStillReferenced,
        Self::WouldDestroy,
        Self::TooCostly,
        Self::CannotReplace,
    ];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::KeySpansAudiences => "KeySpansAudiences",
            Self::StoreReferencesCircle => "StoreReferencesCircle",
            Self::ReferenceAcrossCircles => "ReferenceAcrossCircles",
            Self::HiddenVeto => "HiddenVeto",
            Self::NonDeterministicRule => "NonDeterministicRule",
            Self::MissingPrimaryKey => "MissingPrimaryKey",
            Self::UnsupportedSchema => "UnsupportedSchema",
            Self::UniqueTaken => "UniqueTaken",
            Self::DuplicateKey => "DuplicateKey",
            Self::CheckFailed => "CheckFailed",
            Self::ParentMissing => "ParentMissing",
            Self::RowStillReferenced => "RowStillReferenced",
            Self::WouldDestroy => "WouldDestroy",
            Self::TooCostly => "TooCostly",
            Self::CannotReplace => "CannotReplace",
        }
    }
}

impl SchemaError {
    /// The error's name, the same in Rust, JSON and the SDKs.
    pub fn name(&self) -> &'static str {
        self.rule.name()
    }
}

impl fmt::Display for SchemaError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SourceLocation {
            line,
            column,
            excerpt,
            caret,
            ..
        } = &self.place;
        let gutter = " ".repeat(line.to_string().len());
        writeln!(f, "{}: {}", self.name(), self.message)?;
        writeln!(f, "{gutter}--> line {line}, column {column}")?;
        writeln!(f, "{line} | {excerpt}")?;
        writeln!(f, "{gutter} | {}^", " ".repeat(*caret))?;
        writeln!(f, "{gutter} = why: {}", self.why)?;
        write!(f, "{gutter} = fix: {}", self.fix)
    }
}

/// Every rule that a schema or a migration breaks, in the order of the text. Never empty.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
pub struct SchemaErrors(pub Vec<SchemaError>);

impl SchemaErrors {
    /// The verdict on a migration that fails on the store's rows.
    pub(crate) fn broken_by_rows(ddl: &str, failure: crate::LossDetail) -> Self {
        let mut report = ProblemReport::default();
        report.add(0, Problem::BrokenByRows(failure));
        report.into_errors(ddl)
    }

    /// The name of the first error.
    pub fn name(&self) -> &'static str {
        self.0
            .first()
            .map_or("UnsupportedSchema", SchemaError::name)
    }
}

impl fmt::Display for SchemaErrors {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let errors: Vec<_> = self.0.iter().map(SchemaError::to_string).collect();
        f.write_str(&errors.join("\n\n"))
    }
}
