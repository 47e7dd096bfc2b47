//! Checking a text on top of a schema's history, without reading that history again for each
//! migration.
//!
//! Only accepted definitions, as the history holds them, leave anything in the checker. A new text
//! is tried in a transaction that is rolled back. So a verdict is the same whether or not the
//! checker has been used before.

use circlestore_protocol::{Position, StoreFormat};

use super::{
    actions, confinement::Confinement, expansion, keys, references, rehearsal::Rehearsal, row_costs,
};
use crate::schema::{
    Schema, SchemaErrors,
    draft::{DeclaredSchema, IndexOrigin},
    edition,
    install::{self, InstallStep},
    keep, loss_window,
    parse::{annotation, reader::StatementReader, source::SchemaSource},
    problem::Problem,
    report::ProblemReport,
    search::feeds,
    stars::Stars,
};

/// The rules under which a text is read.
#[derive(Clone, Copy)]
pub(crate) struct TextRules {
    /// The store's, at the text's position.
    pub format: StoreFormat,
    /// Whether it is a migration that [is revised twice](circlestore_protocol::MigrationTerms::is_revised_twice).
    /// Only the SQL of its statements on rows depends on that.
    pub is_revised_twice: bool,
    /// The same, for [the third revision](circlestore_protocol::MigrationTerms::is_revised_thrice).
    pub is_revised_thrice: bool,
    /// Whether it is [revised four times](circlestore_protocol::MigrationTerms::is_revised_four_times). Only the fold asks.
    pub is_revised_four_times: bool,
    /// Whether it may write to a search index that nothing feeds. That came with the third revision.
    pub writes_searches: bool,
}

impl TextRules {
    /// Those of a migration that is made now.
    pub const NEWEST: Self = Self {
        format: StoreFormat::NEWEST,
        is_revised_twice: true,
        is_revised_thrice: true,
        is_revised_four_times: true,
        writes_searches: true,
    };

    /// Those of a text whose statements on rows are not to be run.
    pub fn of(format: StoreFormat) -> Self {
        Self {
            format,
            is_revised_twice: false,
            is_revised_thrice: false,
            is_revised_four_times: false,
            writes_searches: format.rules().migrations_are_chained,
        }
    }
}

/// What is worth keeping between one migration and the next.
#[derive(Default)]
pub(crate) struct SchemaChecker(Option<Box<CheckedHistory>>);

struct CheckedHistory {
    /// What the reader has read.
    history: Vec<(Position, String)>,
    reader: StatementReader,
    rehearsal: Rehearsal,
}

impl SchemaChecker {
    /// The schema after the text at `position`, under these rules, and how many of its
    /// steps the history has taken.
    pub(in crate::schema) fn extend(
        &mut self,
        schema: &Schema,
        sql: &str,
        position: Position,
        rules: TextRules,
    ) -> Result<(Schema, usize), SchemaErrors> {
        let mut progress = self.take_progress(schema);
        let source = SchemaSource::as_signed(sql);
        let settled = progress.reader.draft.storage.len();
        let (mut draft, mut report) = progress.reader.try_out(&source, position, rules);
        if edition::lacks_line(sql, &source) {
            report.add(0, Problem::NoEditionLine);
        }
        // A first schema with that line is only signed for a store of the newest format.
        if edition::has_keeps(sql)
            && position != Position::START
            && !rules.format.rules().rows_retire
        {
            report.add(0, Problem::KeepNeedsNewerFormat);
        }

        draft
            .tables
            .iter_mut()
            .for_each(|table| keys::check(table, &mut report));
        let links = references::resolve(&mut draft, schema, &mut report);
        actions::check(&draft, &links, &mut report);
        draft
            .tables
            .iter()
            .for_each(|table| annotation::check(table, &mut report));
        keep::check(&draft, &mut report);
        expansion::check_views_and_triggers(&draft, &mut report);
        if report.is_clean() {
            row_costs::check(&draft, &mut report);
        }
        let (mut steps, mut taken) = (Vec::<InstallStep>::new(), 0);
        let mut confinement = Confinement::default();
        let mut format = rules.format;
        if report.is_clean() {
            steps = install::steps(&draft, Stars::Kept);
            taken = install::storage_steps(&draft, &draft.storage[..settled]).count();
            let mut footprints =
                (progress.rehearsal).run(&draft, &steps, (taken, format), &mut report);
            // A first schema does not say which format's system tables it was written for.
            if position == Position::START && !report.is_clean() {
                report = ProblemReport::default();
                format = StoreFormat::NEWEST;
                footprints = (progress.rehearsal).run(&draft, &steps, (taken, format), &mut report);
            }
            confinement =
                schema
                    .confinement
                    .check(&draft, footprints, (position, rules.format), &mut report);
        }
        // A refused text may have declared functions, which no rollback takes back.
        report.conclude(sql)?;
        // A definition may compile only while its `*` counts a hidden column. Then they all stay as they are.
        let listed = install::steps(&draft, Stars::Listed);
        if listed.iter().zip(&steps).any(|(a, b)| a.sql != b.sql) {
            let mut report = ProblemReport::default();
            progress
                .rehearsal
                .run(&draft, &listed, (taken, format), &mut report);
            if report.is_clean() {
                steps = listed;
            }
        }
        self.0 = Some(progress);

        let history = [
            &schema.history[..],
            &[(position, as_recorded(sql, &source, position))],
        ]
        .concat();
        let loss_window = if position == Position::START {
            loss_window::of(&source)
        } else {
            schema.loss_window
        };
        let mut read_closely = schema.read_closely.clone();
        read_closely.extend(
            rules
                .format
                .rules()
                .reads_migrations_closely
                .then_some(position),
        );
        let mut next = Schema {
            read_closely,
            confinement,
            history,
            loss_window,
            ..checked(draft, steps)
        };
        next.key_history = schema.key_history.followed_by(&next, position);
        Ok((next, taken))
    }

    /// The plans of a schema's search indexes, worked out again from its history.
    pub(in crate::schema) fn search_plans_of(
        &mut self,
        schema: &Schema,
    ) -> Vec<crate::schema::SearchPlan> {
        feeds::plans(&self.take_progress(schema).reader.draft)
    }

    /// The names of a schema's triggers, worked out again from its history.
    pub(in crate::schema) fn triggers_of(&mut self, schema: &Schema) -> Vec<String> {
        let triggers = self.take_progress(schema).reader.draft.triggers;
        triggers.into_iter().map(|it| it.name).collect()
    }

    /// Looks at what the first `texts` of a schema's history declare, and at SQLite's copy of that.
    pub(in crate::schema) fn with_definitions<T>(
        &mut self,
        schema: &Schema,
        texts: usize,
        look: impl FnOnce(&DeclaredSchema, &crate::schema::scratch::Scratch) -> T,
    ) -> T {
        let progress = self.take_progress_through(schema, texts);
        let reader = &self.0.insert(progress).reader;
        look(&reader.draft, &reader.scratch)
    }

    fn take_progress(&mut self, schema: &Schema) -> Box<CheckedHistory> {
        self.take_progress_through(schema, schema.history.len())
    }

    fn take_progress_through(&mut self, schema: &Schema, texts: usize) -> Box<CheckedHistory> {
        let history = &schema.history[..texts];
        let afresh = || CheckedHistory {
            history: Vec::new(),
            reader: StatementReader::new(),
            rehearsal: Rehearsal::new(),
        };
        let kept = self
            .0
            .take()
            .filter(|progress| history.starts_with(&progress.history));
        let mut progress = kept.unwrap_or_else(|| afresh().into());
        for (position, definitions) in &history[progress.history.len()..] {
            progress.reader.reads_closely = schema.has_read_closely(*position);
            progress
                .reader
                .read(&SchemaSource::new(definitions), *position);
            progress.history.push((*position, definitions.clone()));
        }
        progress
    }
}

/// A text's definitions, as a schema's history holds them.
pub(in crate::schema) fn as_recorded(
    sql: &str,
    source: &SchemaSource,
    position: Position,
) -> String {
    source
        .definitions(position)
        .iter()
        .flat_map(|it| [it.annotated_text(), ";".to_owned()])
        .chain(crate::schema::protected_rows::consent_in(sql, source))
        .collect()
}

fn checked(draft: DeclaredSchema, steps: Vec<InstallStep>) -> Schema {
    let (install, installs) = steps.into_iter().map(|step| (step.sql, step.kind)).unzip();
    let uniques = draft
        .tables
        .iter()
        .flat_map(|table| &table.indexes)
        .filter(|index| index.unique);
    let unique_indexes = uniques.filter_map(|index| match &index.origin {
        IndexOrigin::Statement(name) => Some(name.clone()),
        _ => None,
    });
    let constraints = draft.tables.iter().flat_map(|table| {
        (0..table.unique_constraints.len()).map(|number| table.unique_constraint_name(number))
    });
    Schema {
        search_plans: feeds::plans(&draft),
        unique_indexes: unique_indexes.chain(constraints).collect(),
        rewrites: draft.rewrites,
        side_effects: draft.side_effects,
        tables: draft.tables.into_iter().map(|draft| draft.table).collect(),
        install,
        installs,
        ..Schema::default()
    }
}
