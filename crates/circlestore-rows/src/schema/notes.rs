//! Where an accepted schema behaves otherwise than in plain SQLite.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use circlestore_protocol::Position;
use serde::Serialize;
use sqlite3_parser::ast::RefAct;

use super::{
    Affinity, Collation, ColumnId, KeyColumn, Rowid, Schema,
    draft::{DeclaredSchema, DraftTable, ForeignKey, Trigger},
    dump,
    parse::{reader::StatementReader, source::SchemaSource},
    report::printable,
    rowids::{RowidUses, names_a_rowid},
    search::{feeds, writes},
};

/// The ways in which a schema can behave otherwise than in plain SQLite.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Difference {
    RisingKeys,
    HiddenKey,
    HiddenKeyColumn,
    LocalRowid,
    KeyUpdateIsStrict,
    KeyIsNotNull,
    KeyIsNotNulled,
    ReferencesCheckedAtCommit,
    ActionsAfterStatement,
    ReferencedValueIsFixed,
    RetypedReference,
    UncheckedReference,
    DefaultSetByWriter,
    ConflictClause,
    TriggersRunOnWriter,
    FedSearch,
    TriggerDoesNotWriteSearch,
    SearchWithOwnRows,
    UnknownTokenizer,
    ReplacedCollation,
    IgnoredPragma,
    RulesAndDeletedParents,
    TriggerMisusesRowid,
    KeyCannotBeRespelled,
}

impl Difference {
    fn message(self) -> &'static str {
        match self {
            Self::RisingKeys => {
                "A key that is left out or NULL gets a number below 2^53 that rises with time and that no other \
                 device makes. The numbers are large and have gaps, and there is no sqlite_sequence."
            }
            Self::HiddenKey => {
                "The table has no primary key, so its rowid is its key. That is a large number that rises with \
                 time, is the same on every device and never changes."
            }
            Self::HiddenKeyColumn => {
                "The table has no primary key, so it gets the column circlestore__key. Results leave that out, \
                 but `*` counts it in a compound query, in a view's list of columns and in INSERT … SELECT."
            }
            Self::LocalRowid => {
                "The table has a key that is not its rowid, so each device numbers its rowids by itself, and may \
                 do so again when it loads a checkpoint. Do not store a rowid, or sort by it."
            }
            Self::TriggerMisusesRowid => {
                "The trigger stores one of a device's own rowids, or matches it with a synced value. A write that \
                 fires it fails with SqlNotAllowed. Have it use the row's primary key."
            }
            Self::KeyUpdateIsStrict => {
                "A write that updates the primary key of an existing row is strict, and other devices see a delete \
                 and an insert. It loses if another device has changed those rows meanwhile, or added a child, \
                 except that such a child is nulled under ON DELETE SET NULL. ON UPDATE actions run when the \
                 statement ends."
            }
            Self::KeyCannotBeRespelled => {
                "The key's collation, or its lack of a type, makes different spellings equal, such as 'a' and 'A' or \
                 1 and 1.0. A write that only changes the spelling fails with KeyIsImmutable. Give the key another \
                 value in one write, and the new spelling in the next."
            }
            Self::KeyIsNotNull => "The column is part of a primary key, so it refuses NULL.",
            Self::KeyIsNotNulled => {
                "ON DELETE SET NULL would null a part of the primary key, so it acts as RESTRICT."
            }
            Self::ReferencesCheckedAtCommit => {
                "References always hold, whatever PRAGMA foreign_keys says. A missing parent, or a child that \
                 RESTRICT protects, fails the commit and not the statement."
            }
            Self::ActionsAfterStatement => {
                "The delete action runs when the statement ends, after the parent's triggers, and a failure in it \
                 ends the transaction. It fires no trigger for a child in another audience, or for one that the \
                 deleting device does not have."
            }
            Self::ReferencedValueIsFixed => {
                "The column references something other than a primary key, or references the store from a circle. \
                 A write that updates the referenced value fails with KeyIsImmutable, whatever ON UPDATE says."
            }
            Self::RetypedReference => {
                "The column has another type than the one that it references, and takes that one's type: it \
                 may return 1 where SQLite would return '1', or the reverse."
            }
            Self::UncheckedReference => {
                "The reference does not name a whole key of a table, of a matching type. It is not checked and \
                 has no delete action, as with PRAGMA foreign_keys = OFF."
            }
            Self::DefaultSetByWriter => {
                "ON DELETE SET DEFAULT changes the children that the deleting device has. If another device adds \
                 one meanwhile, the delete loses with RowStillReferenced."
            }
            Self::ConflictClause => {
                "An ON CONFLICT clause resolves conflicts with the rows that the writing device has. Between \
                 devices the first claim wins, and the later write loses."
            }
            Self::TriggersRunOnWriter => {
                "A trigger runs once, on the device that writes, and what it changes is part of that write. A \
                 count that it keeps needs /* merge: sum */ to add up across devices."
            }
            Self::FedSearch => {
                "The FTS table is a search index on each device. It follows the \
                 content table or the trigger that is named here, whoever writes the rows. Statements that write \
                 to it do nothing, and views and triggers cannot read it."
            }
            Self::TriggerDoesNotWriteSearch => {
                "What the trigger writes to an FTS table is left out. An entry is always what the index's own \
                 trigger would insert for the row as it is now."
            }
            Self::SearchWithOwnRows => {
                "No table feeds the FTS table, so what the app writes to it is synced in the table named here, \
                 and indexed on each device. An UPDATE or a DELETE can use MATCH only in a subquery."
            }
            Self::UnknownTokenizer => {
                "No device has the FTS table's tokenizer, so it uses the default one, and no other option."
            }
            Self::ReplacedCollation => {
                "Android's collations depend on the device's language. NOCASE takes the place of LOCALIZED, and \
                 BINARY that of UNICODE. A query cannot name them."
            }
            Self::RulesAndDeletedParents => {
                "The table's write rules cannot refuse a delete in the store, since an outsider could not know of \
                 them. Whoever may delete a parent there can null this reference, or have the row set aside. Only \
                 a manager, or someone who may delete the row, can then dismiss it. Give the parent a delete rule."
            }
            Self::IgnoredPragma => "The PRAGMA is ignored. The library sets up its own connection.",
        }
    }
}

/// One way in which an accepted schema behaves otherwise than in plain SQLite.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct SchemaNote {
    /// Which way.
    #[serde(rename = "note")]
    pub difference: Difference,
    /// What happens.
    pub message: &'static str,
    /// The tables, `table.column`s, triggers or PRAGMAs concerned.
    pub subjects: Vec<String>,
}

impl fmt::Display for SchemaNote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 6;
        let shown = self.subjects.get(..SHOWN).unwrap_or(&self.subjects);
        write!(f, "note: {}", shown.join(", "))?;
        if self.subjects.len() > SHOWN {
            write!(f, " and {} more", self.subjects.len() - SHOWN)?;
        }
        write!(f, "\n  {}", self.message)
    }
}

pub(super) fn of(sql: &str) -> Vec<SchemaNote> {
    let mut reader = StatementReader::new();
    let flat = dump::cleaned(&Schema::flatten(sql));
    reader.read(&SchemaSource::new(&flat), Position::START);
    let mut found = differences(&reader.draft);
    let pragmas = dump::ignored_pragmas(sql).into_iter();
    found.extend(pragmas.map(|name| (Difference::IgnoredPragma, name)));

    let collations = dump::replaced_collations(sql).into_iter();
    found.extend(collations.map(|name| (Difference::ReplacedCollation, name)));

    if let Some(Ok(schema)) = names_a_rowid(&flat).then(|| Schema::check(&flat)) {
        let uses = RowidUses::default();
        let refused = uses.refused_triggers(&schema).keys();
        found.extend(refused.map(|name| (Difference::TriggerMisusesRowid, name.clone())));
    }

    let mut by_kind = BTreeMap::<_, BTreeSet<_>>::new();
    for (difference, subject) in found {
        let subjects = by_kind.entry(difference).or_default();
        subjects.insert(printable(subject.chars()));
    }
    let note = |(difference, subjects): (Difference, BTreeSet<String>)| SchemaNote {
        difference,
        message: difference.message(),
        subjects: subjects.into_iter().collect(),
    };
    by_kind.into_iter().map(note).collect()
}

fn differences(draft: &DeclaredSchema) -> Vec<(Difference, String)> {
    let mut found = Vec::new();
    for table in &draft.tables {
        let (name, columns) = (&table.table.name, &table.table.columns);
        let subject = |column: Option<ColumnId>| {
            column.map_or(name.clone(), |id| format!("{name}.{}", columns[id].name))
        };
        if table.table.past.dropped.is_none() {
            let keys = table.foreign_keys.iter();
            let fixed = keys.filter(|key| fixes_its_parent(draft, table, key));
            let fixed = fixed.map(|key| {
                (
                    Difference::ReferencedValueIsFixed,
                    key.columns.last().copied(),
                )
            });
            let own = of_table(table).into_iter().chain(fixed);
            found.extend(own.map(|(difference, column)| (difference, subject(column))));
        }
    }
    let (plans, mut feeding) = (feeds::plans(draft), Vec::new());
    for search in &draft.searches {
        let triggers = feeds::from_triggers(draft, search).into_iter();
        let triggers: Vec<_> = triggers.map(|(it, _)| it.name.clone()).collect();
        let (difference, source) = match search.content() {
            _ if !triggers.is_empty() => (Difference::FedSearch, triggers.join(", ")),
            Some(content) => (Difference::FedSearch, content.to_owned()),
            None => (Difference::SearchWithOwnRows, search.own_rows()),
        };
        found.push((difference, format!("{} ({source})", search.name)));
        if search.has_unknown_tokenizer() {
            found.push((Difference::UnknownTokenizer, search.name.clone()));
        }
        feeding.extend(triggers);
    }
    let fed: Vec<_> = plans
        .into_iter()
        .filter(|it| it.own_rows.is_none())
        .collect();
    for Trigger { name, sql, .. } in &draft.triggers {
        let left = writes::in_trigger(sql, &fed);
        if left.as_ref() != Some(sql) && !feeding.contains(name) {
            found.push((Difference::TriggerDoesNotWriteSearch, name.clone()));
        }
        found.extend(left.map(|_| (Difference::TriggersRunOnWriter, name.clone())));
    }
    found
}

/// Whether no write may update the value that this reference names.
fn fixes_its_parent(draft: &DeclaredSchema, child: &DraftTable, key: &ForeignKey) -> bool {
    let Some(parent) = draft.position_of(&key.parent).map(|it| &draft.tables[it]) else {
        return false;
    };
    let mut own_audience = child.audience_keys.iter().flat_map(|it| &it.columns);
    let is_within_an_audience = match parent.is_in_circles() {
        true => own_audience.any(|id| key.columns.contains(id)),
        false => !child.is_in_circles(),
    };
    let is_key = |name: &String| {
        parent
            .table
            .column_named(name)
            .is_some_and(|id| parent.table.is_key(id))
    };
    !is_within_an_audience || !key.parent_columns.iter().flatten().all(is_key)
}

fn of_table(draft: &DraftTable) -> Vec<(Difference, Option<ColumnId>)> {
    let (table, mut found) = (&draft.table, draft.notes.clone());
    found.extend(match table.rowid {
        Rowid::Key => (table.is_numbered()).then(|| (Difference::RisingKeys, table.rowid_column())),
        Rowid::Hidden => Some((Difference::HiddenKey, None)),
        Rowid::Local => Some((Difference::LocalRowid, None)),
        Rowid::Without => None,
    });
    match (table.hidden_key(), table.rowid) {
        (None, _) => found.push((Difference::KeyUpdateIsStrict, None)),
        (Some(_), Rowid::Hidden) => {}
        (Some(_), _) => found.push((Difference::HiddenKeyColumn, None)),
    }
    let has_spellings = |it: &&KeyColumn| {
        it.collation != Collation::Binary || table.columns[it.column].affinity == Affinity::Blob
    };
    let keys = table
        .primary_key
        .iter()
        .filter(|it| table.hidden_key() != Some(it.column))
        .filter(has_spellings);
    found.extend(keys.map(|it| (Difference::KeyCannotBeRespelled, Some(it.column))));
    for key in &draft.foreign_keys {
        let column = key.columns.last().copied();
        found.push((Difference::ReferencesCheckedAtCommit, column));
        if !matches!(key.on_delete, RefAct::NoAction | RefAct::Restrict) {
            found.push((Difference::ActionsAfterStatement, column));
        }
        let has_action = matches!(key.on_delete, RefAct::Cascade | RefAct::SetNull);
        if has_action && draft.is_in_circles() && table.rules().restricts() {
            found.push((Difference::RulesAndDeletedParents, column));
        }
        if key.on_delete == RefAct::SetDefault {
            found.push((Difference::DefaultSetByWriter, column));
        }
    }
    found
}
