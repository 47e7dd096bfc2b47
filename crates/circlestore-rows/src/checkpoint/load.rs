//! What each record of a checkpoint does to the state.
//!
//! The digest's check comes last, and a dishonest publisher can state any digest. So a record is
//! refused here if holding it could later stop the fold: a wrong type, a position from the future,
//! a broken constraint.

use circlestore_protocol::{Audience, Position};
use serde::{Deserialize, Serialize};

use super::{
    ImportMode, PublishedNumbers,
    births::{self, ReadBirths},
    indexes::DeferredIndexes,
    section::{Section, SectionRecord},
    tally::Tally,
    versions,
};
use crate::{
    Error, Result, Rows, Value,
    key::Key,
    schema::{Schema, TextRules},
    state::{
        catalog::Catalog,
        conflicts,
        deleted_parents::mark_unverified_parents,
        lost::{Ends, LossLink, LossPoint, Lost, name_of_loss},
        reference_history::{HistoryPage, PageChain, ReferenceHistory},
        sql,
    },
};

pub(super) const MISSHAPEN: Error =
    Error::BadCheckpoint("a record does not have its section's shape");

#[derive(Serialize, Deserialize)]
pub(super) struct SectionLoader {
    pub(super) audience: Audience,
    pub(super) mode: ImportMode,
    pub(super) through: Position,
    /// Where the reference history starts, once the load plan has turned out to have a full
    /// checkpoint.
    full_checkpoint: Option<Position>,
    pub(super) indexes: DeferredIndexes,
    #[serde(skip)]
    pub(super) tally: Tally,
}

impl SectionLoader {
    pub(super) fn new(audience: Audience, mode: ImportMode, through: Position) -> Self {
        Self {
            audience,
            mode,
            through,
            full_checkpoint: None,
            indexes: DeferredIndexes::default(),
            tally: Tally::default(),
        }
    }

    pub(super) fn has_full_checkpoint(&self) -> bool {
        self.full_checkpoint.is_some()
    }

    pub(super) fn is_whole_store(&self) -> bool {
        self.audience == Audience::Store && self.full_checkpoint.is_some()
    }

    pub(super) fn is_complete(&self, rows: &Rows) -> bool {
        self.held_through().is_ok() && !rows.catalog().schema().history().is_empty()
    }

    /// Takes a record of any section but a table's.
    pub(super) fn apply(
        &mut self,
        rows: &mut Rows,
        section: Section,
        record: SectionRecord,
    ) -> Result<()> {
        match section {
            _ if !record.shape.is_whole() => Err(MISSHAPEN),
            Section::Versions => {
                self.held_through()?;
                let revision = versions::apply(rows, self.audience, &record)?;
                self.tally.add_revision(revision);
                Ok(())
            }
            _ if record.shape.deleted => Err(MISSHAPEN),
            _ => self.apply_history(rows, section, record.values),
        }
    }

    /// The position up to which the device already has the audience's conflicts and lost parts.
    pub(super) fn held_through(&self) -> Result<Position> {
        match (self.full_checkpoint, self.mode) {
            (Some(_), _) => Ok(Position::START),
            (None, ImportMode::Advance(from)) => Ok(from),
            (None, _) => Err(Error::BadCheckpoint("it has no full checkpoint")),
        }
    }

    fn apply_history(
        &mut self,
        rows: &mut Rows,
        section: Section,
        mut values: Vec<Value>,
    ) -> Result<()> {
        use Value::{Blob, Integer, Null, Text};
        let [Integer(position @ 0..), Integer(ordinal), ref rest @ ..] = values[..] else {
            return Err(MISSHAPEN);
        };
        let (position, is_store) = (
            Position(position.cast_unsigned()),
            self.audience == Audience::Store,
        );
        if position > self.through {
            return Err(Error::BadCheckpoint(
                "a record comes after the checkpoint's position",
            ));
        }
        match (section, rest) {
            (Section::ReferenceHistory, [Null]) if is_store && ordinal == births::TWINS => {
                self.extend_reference_history(rows, (position, ordinal), None)
            }
            _ if ordinal < 0 => Err(MISSHAPEN),
            (
                Section::FullCheckpoint,
                [
                    Blob(hash),
                    Integer(pruned @ 0..),
                    Integer(length @ 0..),
                    Blob(pruned_hash),
                ],
            ) if self.full_checkpoint.is_none() => {
                let last = LossPoint {
                    position: Position(pruned.cast_unsigned()),
                    length: length.cast_unsigned(),
                };
                let reference_history_start = PageChain {
                    position,
                    hash: whole_hash(hash)?,
                };
                self.start_afresh(
                    rows,
                    reference_history_start,
                    LossLink {
                        last,
                        hash: whole_hash(pruned_hash)?,
                    },
                )
            }
            (Section::Schema, [Text(definitions), original @ (Blob(_) | Null)]) if is_store => {
                extend_schema(rows, position, definitions)?;
                rows.originals().load_original(position, original)
            }
            (Section::ReferenceHistory, [Blob(body)]) if is_store => {
                self.extend_reference_history(rows, (position, ordinal), Some(body))
            }
            (Section::Conflicts | Section::Lost, _) if position <= self.held_through()? => Ok(()),
            (Section::Deletions, _) => {
                let (held_through, unix_ms) = (self.held_through()?, rows.unix_ms());
                let mut target = rows.load_target();
                (target.filing(self.audience, self.through)).load(values, held_through, unix_ms)
            }
            (Section::Lost, _)
                if position
                    <= Lost(rows.connection())
                        .ends(self.audience)?
                        .head
                        .last
                        .position =>
            {
                Ok(())
            }
            (
                Section::Conflicts,
                [
                    Text(_),
                    Text(_),
                    Text(_),
                    Text(_) | Null,
                    Text(_) | Null,
                    Text(_),
                    Text(_) | Null,
                    Integer(0..),
                ],
            ) => {
                values.insert(0, self.audience.to_string().into());
                mark_unverified_parents(rows.catalog().schema(), position, &mut values);
                let mut target = rows.load_target();
                conflicts::insert(
                    target.tables().connection(),
                    &values,
                    target.digest(self.audience),
                )
            }
            (Section::Numbers, _) => {
                let PublishedNumbers {
                    numbers,
                    made,
                    spanned,
                    ..
                } = PublishedNumbers::of_record(&values).ok_or(MISSHAPEN)?;
                let spanned = spanned.map_or(self.through, |it| it.min(self.through));
                let times = [made.cast_signed(); 2];
                (rows.sequences()).set_sequence_numbers(
                    self.audience,
                    position,
                    numbers,
                    times,
                    [self.through, spanned],
                )
            }
            (Section::Resolved, []) => {
                let mut target = rows.load_target();
                let tables = target.tables();
                tables
                    .resolve(
                        self.audience,
                        Position(ordinal.cast_unsigned()),
                        target.digest(self.audience),
                    )
                    .map(drop)
            }
            (Section::Lost, [Integer(length @ 0..), Blob(_), Blob(_), Text(loss)])
                if ordinal == 0 && name_of_loss(loss).is_some() =>
            {
                let point = LossPoint {
                    position,
                    length: length.cast_unsigned(),
                };
                values[1] = self.audience.to_string().into();
                values.swap(0, 1);
                Lost(rows.connection()).append(self.audience, point, &values)
            }
            _ => Err(MISSHAPEN),
        }
    }

    fn start_afresh(
        &mut self,
        rows: &mut Rows,
        reference_history_start: PageChain,
        lost_start: LossLink,
    ) -> Result<()> {
        self.full_checkpoint = Some(reference_history_start.position);
        if let ImportMode::Advance(_) = self.mode {
            rows.clear(self.audience)?;
        }
        Lost(rows.connection()).set_ends(
            self.audience,
            Ends {
                start: lost_start,
                head: lost_start,
            },
        )?;
        match self.audience {
            Audience::Store => {
                ReferenceHistory(rows.connection()).start_at(reference_history_start)
            }
            Audience::Circle(_) => Ok(()),
        }
    }

    /// The position up to which the device already has the reference history, or needs none.
    fn history_held_through(&self) -> Result<Position> {
        self.full_checkpoint.map_or_else(|| self.held_through(), Ok)
    }

    fn extend_reference_history(
        &self,
        rows: &mut Rows,
        (position, ordinal): (Position, i64),
        page: Option<&[u8]>,
    ) -> Result<()> {
        if position > self.history_held_through()? {
            if page.is_some_and(|it| HistoryPage::checked(rows.catalog(), it).is_none()) {
                return Err(MISSHAPEN);
            }
            births::set_aside(rows, (sql(position), ordinal), page.unwrap_or_default())?;
        }
        Ok(())
    }

    /// Takes the births that a record has carried.
    pub(super) fn note_births(
        &self,
        rows: &mut Rows,
        read: &mut ReadBirths,
        (key, positions): (Key, Vec<i64>),
    ) -> Result<()> {
        for position in positions {
            if self.audience != Audience::Store || position > sql(self.through) {
                return Err(MISSHAPEN);
            }
            if position > sql(self.history_held_through()?) {
                read.add(rows, position, &key)?;
            }
        }
        Ok(())
    }

    /// The one whose tables are to hold the rows.
    pub(super) fn catalog_in<'c>(&self, latest: &'c Catalog) -> &'c Catalog {
        latest.at(self.through)
    }
}

fn whole_hash(bytes: &[u8]) -> Result<[u8; 32]> {
    bytes.try_into().map_err(|_| MISSHAPEN)
}

/// Checks the definitions as if they had come in the log. Those that the device has must be the
/// same.
fn extend_schema(rows: &mut Rows, position: Position, definitions: &str) -> Result<()> {
    let rules = TextRules::of(rows.format_at(position)?);
    let history = rows.catalog().schema().history();
    let accepted = match history.last() {
        Some((latest, _)) if position <= *latest => history
            .iter()
            .any(|it| it.0 == position && it.1 == definitions),
        Some(_) => match rows.migrated_schema(definitions, position, rules) {
            Ok((schema, steps)) => rows.migrate_ahead_of_rows(&schema, &steps).map(|()| true)?,
            Err(_) => false,
        },
        None => match Schema::check(definitions) {
            Ok(schema) => rows
                .change_schema(&schema, schema.install_sql())
                .map(|()| true)?,
            Err(_) => false,
        },
    };
    if accepted {
        Ok(())
    } else {
        Err(Error::BadCheckpoint(
            "its schema is not this store's, or breaks a rule",
        ))
    }
}

/// A broken rule is the checkpoint's fault. A failure of the database is not.
pub(super) fn blame(error: Error) -> Error {
    match error {
        Error::Rule(_) => Error::BadCheckpoint("a row breaks a rule of the schema"),
        other => other,
    }
}
