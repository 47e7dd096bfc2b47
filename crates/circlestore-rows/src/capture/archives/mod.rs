//! A device's side of [retiring](crate::archive): what it reads of archives, and the writes that it drafts.
//!
//! | module | what it knows |
//! | --- | --- |
//! | `due_rows` | which rows go into which archive |
//! | `content` | an archive's file |
//! | `converting` | what later migrations make of its rows |
//! | `query` | SQL on many archives |

mod content;
mod converting;
mod due_rows;
mod query;

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position, WriteId};

pub use self::{
    content::ArchiveContent,
    converting::NamedRow,
    due_rows::{Batch, DueRows},
    query::{ArchiveQuery, TimeRange},
};
use super::{Draft, LooseRow, LostChange};
use crate::{
    Archive, ArchiveStep, ArchivedRow, Error, OpenedPart, PartConditions, Result, RowChange,
    WritePurpose,
    archive::ArchiveHash,
    fold::archiving,
    schema::{LATEST, Schema},
    state::{
        deletions::{Deleted, Kind, Record},
        tables::Tables,
    },
};

/// The archives of the audiences in view.
#[derive(Clone, Copy)]
pub struct Archives<'a> {
    tables: Tables<'a>,
}

impl<'a> Archives<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    fn schema(self) -> &'a Schema {
        self.tables.catalog().schema()
    }

    /// Those whose rows have been retired, oldest first.
    pub fn of(self, audience: Audience) -> Result<Vec<Archive>> {
        self.tables.archives(audience, Kind::Archive)
    }

    /// Those whose rows are still in their tables, oldest first.
    pub fn offers(self, audience: Audience) -> Result<Vec<Archive>> {
        self.tables.archives(audience, Kind::Offer)
    }

    /// The audiences that have any of the latter.
    pub fn audiences_with_offers(self) -> Result<Vec<Audience>> {
        self.tables.audiences_with(Kind::Offer)
    }

    /// The audiences that may have retired rows.
    pub fn audiences_with_rows(self) -> Result<Vec<Audience>> {
        let mut all = self.tables.audiences_with(Kind::Archive)?;
        all.extend(self.tables.audiences_with(Kind::Retired)?);
        all.sort();
        all.dedup();
        Ok(all)
    }

    /// The audiences that have a copy of any archive's file.
    pub fn audiences_with_copies(self) -> Result<Vec<Audience>> {
        self.tables.audiences_with(Kind::Copy)
    }

    /// The archives and offers whose files were copied into the log by a position, and are not forgotten yet.
    pub fn copied(self, audience: Audience, through: Position) -> Result<Vec<Archive>> {
        let ids = self.tables.copied_through(audience, through)?.into_iter();
        ids.filter_map(|id| self.get(audience, id).transpose())
            .collect()
    }

    /// How far the audience has forgotten them, along with its deleted rows. That is about a retention ago.
    pub fn copies_forgotten_through(self, audience: Audience) -> Result<Position> {
        self.tables.forgotten_through(audience)
    }

    /// The sealed chunks of such a file from the first on, if all of them are here.
    pub fn copy_of(self, archive: &Archive) -> Result<Option<Vec<Vec<u8>>>> {
        self.tables.copy_of(archive)
    }

    /// An archive or an offer.
    pub fn get(self, audience: Audience, id: WriteId) -> Result<Option<Archive>> {
        self.tables.archive(audience, id)
    }

    /// The archive with this id, in whichever audience has it.
    pub fn find(self, id: WriteId) -> Result<Archive> {
        for audience in self.tables.audiences_with(Kind::Archive)? {
            if let Some(archive) = self.get(audience, id)?.filter(|it| it.retired.is_some()) {
                return Ok(archive);
            }
        }
        Err(Error::UnknownArchive(id))
    }

    /// Whether rows have been retired after a position, from the audience or from the store.
    pub fn has_retired_after(self, audience: Audience, position: Position) -> Result<bool> {
        let all = [self.of(audience)?, self.of(Audience::Store)?].concat();
        let waiting = self.tables.records_of_kind(audience, Kind::Retired, None)?;
        let mut positions = (all.iter().flat_map(|it| &it.retired).map(|it| it.position))
            .chain(waiting.iter().map(|it| it.origin.position));
        Ok(positions.any(|it| it > position))
    }

    /// Whether a retiring could have deleted this row, or nulled this reference.
    pub fn could_have_made(self, change: &LostChange) -> Result<bool> {
        let read =
            |row: &Option<LooseRow>| row.as_ref().map_or(Ok(None), |it| it.read(self.tables));
        let Some((table, before)) = read(&change.before)? else {
            return Ok(false);
        };
        let reached = self.schema().reached_by_retiring();
        Ok(match read(&change.after)? {
            None => reached.contains(&table.id),
            Some((_, after)) => table.references.iter().any(|it| {
                reached.contains(&it.parent)
                    && it.values(&before).is_some()
                    && it.values(&after).is_none()
            }),
        })
    }

    /// A circle's rows that have gone with retired rows of the store, and are in no archive yet.
    fn waiting_records(self, audience: Audience) -> Result<Vec<(Record, Deleted)>> {
        let records = self
            .tables
            .records_of_kind(audience, Kind::Retired, None)?
            .into_iter();
        Ok(records
            .filter_map(|it| it.deleted(self.schema()).map(|row| (it, row)))
            .collect())
    }

    /// Those rows, as the archives that they would make. There is one for each schema that they were retired under.
    pub fn unarchived(self, audience: Audience) -> Result<Vec<ArchiveContent>> {
        let mut all = BTreeMap::new();
        for (record, deleted) in self.waiting_records(audience)? {
            let migrations = self.schema().migrations_through(deleted.as_of);
            let content = all
                .entry(migrations)
                .or_insert_with(|| ArchiveContent::new(audience, migrations));
            content.add_record(self.schema(), &record, deleted);
        }
        Ok(all.into_values().collect())
    }

    /// The write that takes an offer off the list.
    pub fn draft_withdrawal(self, offer: &Archive) -> Draft {
        draft_of(
            offer.audience(),
            self.part(offer.audience(), ArchiveStep::Withdraw(offer.id())),
        )
    }

    /// The write that gives every reader one sealed chunk of an offer's file.
    pub fn draft_copy(self, offer: &Archive, number: u32, sealed: Vec<u8>) -> Draft {
        let step = ArchiveStep::Copy {
            archive: offer.id(),
            number,
            sealed,
        };
        draft_of(offer.audience(), self.part(offer.audience(), step))
    }

    /// The write that retires an offer's rows. `None` unless the rows in view are just those that its file has.
    pub fn draft_retiring(
        self,
        archive: &Archive,
        content: &ArchiveContent,
    ) -> Result<Option<Draft>> {
        let (audience, schema) = (archive.audience(), self.schema());
        let mut waiting = BTreeMap::<_, Vec<_>>::new();
        for (record, deleted) in self.waiting_records(audience)? {
            if schema.migrations_through(deleted.as_of) == content.migrations {
                let places = waiting
                    .entry(ArchivedRow::from(deleted).hash())
                    .or_default();
                places.push((record.origin.position, record.ordinal));
            }
        }
        let (mut records, mut changes) = (Vec::new(), Vec::new());
        for (row, _) in content.rows.iter().filter(|it| !it.0.is_nulled) {
            let table = &schema[row.table];
            match waiting.get_mut(&row.hash()).and_then(Vec::pop) {
                Some(place) => records.push(place),
                None if table.keep_at(LATEST).is_none() => {}
                None => changes.push(RowChange::Delete {
                    table: table.id,
                    key: table.sent_key().map(|id| row.value(id).clone()).collect(),
                }),
            }
        }
        records.sort_unstable();
        let (file, rows) = (archive.offer.file.clone(), archive.offer.rows);
        let step = ArchiveStep::Retire {
            archive: archive.id(),
            file,
            rows,
            records,
        };
        let (part, mut hashes) = (
            OpenedPart {
                changes,
                ..self.part(audience, step)
            },
            Vec::new(),
        );
        let rehearsed =
            archiving::rehearse(self.tables, (audience, &part), &archive.offer, |it, _| {
                hashes.push(it.hash());
                Ok(())
            });
        match rehearsed {
            Err(Error::Rule(_)) => Ok(None),
            outcome => outcome.map(|()| {
                (ArchiveHash::from_iter(hashes) == archive.offer.hash)
                    .then(|| draft_of(audience, part))
            }),
        }
    }

    /// The write that brings an archive's rows back. It fails rather than give a row another value than the migrations
    /// since would have.
    pub fn draft_restore(self, archive: &Archive, content: ArchiveContent) -> Result<Draft> {
        let migrations = self.schema().migrations_through(LATEST);
        let rows = Vec::from_iter(content.rows.into_iter().map(|it| it.0));
        for row in rows
            .iter()
            .filter(|it| !it.is_nulled && migrations != content.migrations)
        {
            self.check_converts(archive, row)?;
        }
        let step = ArchiveStep::Restore {
            archive: archive.id(),
            migrations,
            rows,
        };
        Ok(draft_of(
            archive.audience(),
            self.part(archive.audience(), step),
        ))
    }

    fn check_converts(self, archive: &Archive, row: &ArchivedRow) -> Result<()> {
        let (tables, schema, audience) = (self.tables, self.schema(), archive.audience());
        let (record, deleted) = archive
            .record_of(tables, row)
            .ok_or(Error::BadArchive(archive.id()))?;
        let name = schema[row.table].name_at(deleted.as_of);
        let refusal =
            |what| Error::CannotRestoreArchive(format!("a migration has since {what} {name}"));
        let change = match record.reversal(tables, LATEST)? {
            Ok(Some(change)) => change,
            Ok(None) => return Err(refusal("dropped the table")),
            Err(_) => {
                return Err(refusal(
                    "converted, in a way that cannot be repeated for one row, the rows of",
                ));
            }
        };
        let (table, converted) = (tables.row_changed_by(audience, LATEST, &change))
            .ok_or(Error::BadArchive(archive.id()))?;
        let missed = tables.missed_since(audience, deleted.as_of, LATEST, table)?;
        match missed.passed_over(&converted).next().is_some() || missed.has_copied_without(&change)
        {
            true => Err(refusal(
                "filled in or copied, by a statement that cannot be repeated for one row, values of",
            )),
            false => Ok(()),
        }
    }

    fn part(self, audience: Audience, step: ArchiveStep) -> OpenedPart {
        let terms = PartConditions {
            purpose: WritePurpose::Archive(step.into()),
            rewrites_seen: self.schema().rewrites_seen_in(audience),
            ..PartConditions::default()
        };
        OpenedPart {
            terms,
            ..OpenedPart::default()
        }
    }
}

fn draft_of(audience: Audience, part: OpenedPart) -> Draft {
    Draft::of_parts([(audience, part)], [])
}
