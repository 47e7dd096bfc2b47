//! The list of an audience's [archives](crate::archive), and a circle's retired rows that are in none yet.
//!
//! Each archive is the only record of the write that has offered it. It is never forgotten: one that is withdrawn or
//! restored stays without its content, or a delta checkpoint could not tell of that.

use circlestore_protocol::{Audience, DeviceId, Position, UserId, WriteId, file::FileReference};
use serde::{Deserialize, Serialize};

use super::{COLUMNS, DAMAGED, Deleted, Filing, Kind, OF_CIRCLES, Record, audience_at, table_for};
use crate::{
    ArchivedRow, Offer, Result, RowChange, Value,
    schema::{Schema, Table},
    state::{conflicts::Origin, tables::Tables},
    value::Row,
};

/// One entry of the list.
#[derive(Debug, Clone)]
pub struct Archive {
    /// What its author has said of it.
    pub offer: Offer,
    /// `None` while it is only offered.
    pub retired: Option<Retirement>,
    record: Record,
}

/// The write that has removed an archive's rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    /// Its place in the log.
    pub position: Position,
    /// The device that has checked the file.
    pub device: DeviceId,
    /// That device's user.
    pub user: UserId,
}

impl Archive {
    /// `None` if the record is no such entry.
    fn of(record: Record) -> Option<Self> {
        let Value::Blob(json) = &record.content else {
            return None;
        };
        let json: serde_json::Value = serde_json::from_slice(json).ok()?;
        let packed = data_encoding::BASE64_NOPAD.decode(json["entry"].as_str()?.as_bytes());
        let (mut offer, retired): (Offer, _) = postcard::from_bytes(&packed.ok()?).ok()?;
        offer.file = json["file"].as_str()?.into();
        Some(Self {
            offer,
            retired,
            record,
        })
    }

    /// A record's content. It is JSON, so that the view `circlestore_archives` needs no function.
    fn encode(offer: &Offer, retired: Option<&Retirement>) -> Value {
        let Offer {
            file,
            rows,
            times: (from, to),
            ..
        } = offer;
        let entry = (
            Offer {
                file: String::new(),
                ..offer.clone()
            },
            retired,
        );
        let entry = data_encoding::BASE64_NOPAD.encode(&crate::value::pack(Vec::new(), &entry));
        let checked_by = retired.map_or("null".into(), |it| format!(r#""{}""#, it.user));
        format!(r#"{{"file":"{file}","rows":{rows},"from":{from},"to":{to},"checked_by":{checked_by},"entry":"{entry}"}}"#)
            .into_bytes()
            .into()
    }

    /// The write that has offered it.
    pub fn id(&self) -> WriteId {
        self.record.origin.write
    }

    /// Whose rows it has.
    pub fn audience(&self) -> Audience {
        self.record.audience
    }

    /// Who has offered it.
    pub fn author(&self) -> UserId {
        self.record.origin.author
    }

    /// When this device, or a checkpoint's publisher, read the offer, in Unix milliseconds.
    pub fn noted_at(&self) -> i64 {
        self.record.noted_at
    }

    /// Its file.
    pub fn file(&self) -> Result<FileReference> {
        self.offer.file.parse().or(Err(DAMAGED))
    }

    pub(crate) fn position(&self) -> Position {
        self.record.origin.position
    }

    /// The record that a delete would have filed for one of its rows. `None` if that does not fit its schema.
    pub(crate) fn record_of(
        &self,
        tables: Tables<'_>,
        row: &ArchivedRow,
    ) -> Option<(Record, Deleted)> {
        let schema = tables.catalog().schema();
        let (table, as_of) = (
            schema.table(row.table)?,
            schema.position_after(self.offer.migrations)?,
        );
        let columns: Vec<_> = match row.is_nulled {
            true => {
                let others = row.values.iter().map(|it| it.0 as usize);
                table
                    .sent_key()
                    .chain(others.filter(|&id| !table.is_key(id)))
                    .collect()
            }
            false => table.archived_columns(as_of).collect(),
        };
        columns
            .iter()
            .all(|&id| id < table.columns.len())
            .then_some(())?;
        let deleted = Deleted {
            table: table.id,
            values: columns
                .into_iter()
                .map(|id| (id, row.value(id).clone()))
                .collect(),
            defaults: Vec::new(),
            roles: None,
            as_of,
            identity: row.identity.clone(),
        };
        let kind = if row.is_nulled {
            Kind::Update
        } else {
            Kind::Delete
        };
        Some((self.record.holding(tables, kind, &deleted), deleted))
    }
}

impl Schema {
    /// How many migrations have applied up to a position.
    pub(crate) fn migrations_through(&self, position: Position) -> u32 {
        self.migrations().take_while(|it| it.0 <= position).count() as u32
    }

    /// A position at which so many had.
    pub(crate) fn position_after(&self, migrations: u32) -> Option<Position> {
        self.history().get(migrations as usize).map(|it| it.0)
    }
}

impl Table {
    /// The columns that an archive has of it.
    pub(crate) fn archived_columns(&self, at: Position) -> impl Iterator<Item = usize> {
        self.sent_columns(at).filter(move |&id| self.keeps(id, at))
    }
}

impl From<Deleted> for ArchivedRow {
    fn from(deleted: Deleted) -> Self {
        Self {
            identity: deleted.identity,
            ..Self::new(deleted.table, false, deleted.values)
        }
    }
}

impl Tables<'_> {
    /// The entry with this id, unless it has been withdrawn or restored.
    pub(crate) fn archive(&self, audience: Audience, id: WriteId) -> Result<Option<Archive>> {
        Ok(self.record_of_archive(audience, id)?.and_then(Archive::of))
    }

    /// Also that of an archive which is gone.
    pub(crate) fn record_of_archive(
        &self,
        audience: Audience,
        id: WriteId,
    ) -> Result<Option<Record>> {
        let mut found = None;
        for kind in [Kind::Offer, Kind::Archive] {
            found = found.or(self.records_of_kind(audience, kind, Some(id))?.pop());
        }
        Ok(found)
    }

    /// The audience's archives, or its offers, oldest first.
    pub(crate) fn archives(&self, audience: Audience, kind: Kind) -> Result<Vec<Archive>> {
        let records = self.records_of_kind(audience, kind, None)?;
        Ok(records.into_iter().filter_map(Archive::of).collect())
    }

    pub(crate) fn records_of_kind(
        &self,
        audience: Audience,
        kind: Kind,
        write: Option<WriteId>,
    ) -> Result<Vec<Record>> {
        let (table, kind) = (table_for(audience), kind.name());
        let of_write = if write.is_some() {
            "write = +?2"
        } else {
            "?2 IS NULL"
        };
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT {COLUMNS} FROM {table} INDEXED BY {table}_for_archives WHERE change = '{kind}' AND audience = +?1 AND {of_write}"
        ))?;
        let bound = (audience.to_string(), write.map(|it| it.to_string()));
        let mut records: Vec<_> = select
            .query_and_then(bound, |row| Record::read(audience, row))?
            .collect::<Result<_>>()?;
        records.sort_by_key(|it| (it.origin.position, it.ordinal));
        Ok(records)
    }

    /// The audiences that have a record of this kind.
    pub(crate) fn audiences_with(&self, kind: Kind) -> Result<Vec<Audience>> {
        let (store, kind) = (table_for(Audience::Store), kind.name());
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT 'store' WHERE EXISTS (SELECT 1 FROM {store} WHERE change = '{kind}')
             UNION ALL SELECT DISTINCT audience FROM {OF_CIRCLES} WHERE change = '{kind}'"
        ))?;
        select
            .query_and_then([], |row| audience_at(row, 0))?
            .collect()
    }

    /// The references that deletes before `at` have nulled in a row, as the schema at `at` has them.
    pub(crate) fn nulled_in(
        &self,
        (audience, at): (Audience, Position),
        table: &Table,
        row: &Row,
    ) -> Result<Vec<ArchivedRow>> {
        let mut nulled = Vec::new();
        for start in Deleted::starts_of_updates(table, row) {
            for record in self.updates_starting((audience, at), start, usize::MAX)? {
                if let Ok(Some(RowChange::Update {
                    table: id,
                    key,
                    values,
                })) = record.reversal(*self, at)?
                    && id == table.id
                {
                    let identity =
                        (record.deleted(self.catalog().schema())).and_then(|it| it.identity);
                    nulled.push(ArchivedRow {
                        identity,
                        ..ArchivedRow::new(id, true, table.sent_key().zip(key).chain(values))
                    });
                }
            }
        }
        Ok(nulled)
    }
}

impl Filing<'_> {
    /// Lists what the write at this position offers.
    pub(crate) fn file_offer(&mut self, origin: Origin, unix_ms: u64, offer: &Offer) -> Result<()> {
        let blank = self.blank_record(origin, unix_ms)?;
        self.insert(&Record {
            kind: Kind::Offer,
            content: Archive::encode(offer, None),
            ..blank
        })
    }

    /// Notes that an offer's rows have gone.
    pub(crate) fn file_retirement(
        &mut self,
        archive: &Archive,
        retired: &Retirement,
    ) -> Result<()> {
        let content = Archive::encode(&archive.offer, Some(retired));
        self.replace(
            &archive.record,
            &Record {
                content,
                ..archive.record.emptied(Kind::Archive)
            },
        )
    }

    /// Takes an entry off the list.
    pub(crate) fn end_archive(&mut self, archive: &Archive) -> Result<()> {
        self.replace(&archive.record, &archive.record.emptied(Kind::Archive))
    }
}
