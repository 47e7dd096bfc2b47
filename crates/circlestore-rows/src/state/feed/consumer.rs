//! One consumer's stored records, its cursors and its stale audiences.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position};
use rusqlite::{Connection, OptionalExtension, Params, types::FromSql};
use serde::{Deserialize, Serialize};

use super::{
    DAMAGED, FeedCursor, FeedKind,
    description::{Description, KeptValues},
    unpack,
};
use crate::{Error, Result, value::pack};

/// How many unacknowledged bytes a new consumer may have.
const DEFAULT_BOUND: i64 = 256 << 20;

/// How many of the cursors that it has given out a consumer still knows after passing its bound.
const CURSORS_KEPT: i64 = 100_000;

/// What a record says besides its audience and its body.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Head {
    pub kind: FeedKind,
    pub position: Position,
    /// The number of the record whose body describes its tables.
    pub schema: i64,
    pub check: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Marks {
    pub recorded: FeedCursor,
    pub acknowledged: FeedCursor,
    /// No power cut can take back the records up to this one.
    pub durable: i64,
    /// The last record of the latest time that every audience was hidden.
    all_hidden: i64,
    /// The latest `schema` record, and the hash of the history that it describes.
    schema: Option<(i64, [u8; 32])>,
}

pub(super) struct Consumer<'a> {
    pub connection: &'a Connection,
    pub id: i64,
    pub marks: Marks,
    pub bound: i64,
    /// The sum of its records' weights.
    bytes: i64,
}

impl<'a> Consumer<'a> {
    /// All of them, or only the one with this name.
    pub fn load(connection: &'a Connection, name: Option<&str>) -> Result<Vec<Self>> {
        let select = "SELECT id, marks, bound, bytes FROM circlestore__consumers WHERE coalesce(name = ?, true)";
        let mut select = connection.prepare_cached(select)?;
        let consumers = select.query_and_then([name], |row| {
            Ok(Self {
                connection,
                id: row.get(0)?,
                marks: unpack(&row.get::<_, Vec<u8>>(1)?)?,
                bound: row.get(2)?,
                bytes: row.get(3)?,
            })
        })?;
        consumers.collect()
    }

    pub fn create(connection: &'a Connection, name: &str, random: u32) -> Result<Self> {
        let start = FeedCursor {
            consumer: random,
            number: 0,
            check: 0,
        };
        let insert =
            "INSERT INTO circlestore__consumers VALUES (NULL, ?, 0, 0, 0, x'') RETURNING id";
        let consumer = Self {
            connection,
            id: connection.query_one(insert, [name], |row| row.get(0))?,
            marks: Marks {
                recorded: start,
                acknowledged: start,
                durable: 0,
                all_hidden: -1,
                schema: None,
            },
            bound: DEFAULT_BOUND,
            bytes: 0,
        };
        consumer.make_all_stale()?;
        consumer.save().map(|()| consumer)
    }

    pub fn remove(self) -> Result<()> {
        [
            "DELETE FROM circlestore__consumers WHERE id = ?",
            "DELETE FROM circlestore__feed_records WHERE consumer = ?",
            "DELETE FROM circlestore__feed_stale WHERE consumer = ?",
        ]
        .iter()
        .try_for_each(|delete| self.run(delete, [self.id]))
    }

    /// Its new revision wakes whoever watches `circlestore_feeds`.
    pub fn save(&self) -> Result<()> {
        self.run(
            "UPDATE circlestore__consumers SET marks = ?, bound = ?, bytes = ?, revision = revision + 1 WHERE id = ?",
            (pack(Vec::new(), &self.marks), self.bound, self.bytes, self.id),
        )
    }

    pub fn is_stale(&self, audience: Audience) -> Result<bool> {
        let select = "SELECT 1 FROM circlestore__feed_stale WHERE consumer = ? AND audience = ?";
        self.exists(select, (self.id, audience.to_string()))
    }

    pub fn has_stale(&self) -> Result<bool> {
        self.exists(
            "SELECT 1 FROM circlestore__feed_stale WHERE consumer = ?",
            [self.id],
        )
    }

    pub fn set_stale(&self, audience: Audience, is_stale: bool) -> Result<()> {
        let statement = match is_stale {
            true => "INSERT OR IGNORE INTO circlestore__feed_stale VALUES (?, ?)",
            false => "DELETE FROM circlestore__feed_stale WHERE consumer = ? AND audience = ?",
        };
        self.run(statement, (self.id, audience.to_string()))
    }

    /// An audience that has ever had a row has a digest. Until the commit it may have only a record.
    pub fn make_all_stale(&self) -> Result<()> {
        self.run(
            "INSERT OR IGNORE INTO circlestore__feed_stale
             SELECT ?1, 'store' UNION SELECT ?1, audience FROM circlestore__digests
             UNION SELECT ?1, audience FROM circlestore__feed_records WHERE consumer = ?1 AND audience NOT NULL",
            [self.id],
        )
    }

    /// Adds a record, which must be [saved](Self::save).
    pub fn append(
        &mut self,
        (kind, position): (FeedKind, Position),
        audience: Option<Audience>,
        body: &[u8],
        counts_against_bound: bool,
    ) -> Result<()> {
        let recorded = &mut self.marks.recorded;
        // It leaves the body out, so that no guess at an erased value can be tested against it.
        let link = pack(Vec::new(), &(*recorded, kind, position, audience));
        recorded.check = u32::from_le_bytes(blake3::hash(&link).as_bytes().as_chunks().0[0]);
        recorded.number += 1;
        let head = Head {
            kind,
            position,
            schema: self.marks.schema.map_or(0, |(number, _)| number),
            check: recorded.check,
        };
        let (head, audience) = (pack(Vec::new(), &head), audience.map(|it| it.to_string()));
        let weight = (head.len() + body.len()) as i64 * i64::from(counts_against_bound);
        self.bytes += weight;
        self.run(
            "INSERT INTO circlestore__feed_records VALUES (?, ?, ?, ?, ?, ?)",
            (
                self.id,
                self.marks.recorded.number,
                audience,
                weight,
                head,
                body,
            ),
        )
    }

    /// Whether it has yet to acknowledge a replacement of the audience.
    pub fn has_replacement_of(&self, audience: Audience) -> Result<bool> {
        let select = "SELECT 1 FROM circlestore__feed_records WHERE consumer = ? AND audience = ? AND weight = 0";
        self.exists(select, (self.id, audience.to_string()))
    }

    /// Beyond its bound it gives its records up, and starts again as a new consumer does.
    pub fn keep_within_bound(&mut self) -> Result<()> {
        if self.bytes <= self.bound {
            return Ok(());
        }
        self.make_all_stale()?;
        self.bytes = 0;
        self.marks.schema = None;
        // Only durable records have been given out. Their heads stay, to tell their cursors from others.
        self.run(
            "DELETE FROM circlestore__feed_records WHERE consumer = ?1 AND number NOT IN (
               SELECT number FROM circlestore__feed_records WHERE consumer = ?1 AND number <= ?2 ORDER BY number DESC LIMIT ?3)",
            (self.id, self.marks.durable, CURSORS_KEPT),
        )?;
        self.run(
            "UPDATE circlestore__feed_records SET audience = NULL, weight = 0, body = NULL WHERE consumer = ?",
            [self.id],
        )
    }

    /// Erases all recorded rows, and says once that every audience is hidden. They all stay stale.
    pub fn hide_all(&mut self, position: Position) -> Result<()> {
        if self.marks.all_hidden == self.marks.recorded.number {
            return Ok(());
        }
        self.make_all_stale()?;
        self.run(
            "UPDATE circlestore__feed_records SET body = NULL WHERE consumer = ? AND audience NOT NULL",
            [self.id],
        )?;
        let select =
            "SELECT audience FROM circlestore__feed_stale WHERE consumer = ? ORDER BY audience";
        let mut select = self.connection.prepare_cached(select)?;
        for audience in select.query_map([self.id], |row| row.get::<_, String>(0))? {
            let audience = audience?.parse().or(Err(DAMAGED))?;
            self.append(
                (FeedKind::Hidden(audience), position),
                Some(audience),
                &[],
                true,
            )?;
        }
        self.marks.all_hidden = self.marks.recorded.number;
        self.save()
    }

    pub fn knows_schema(&self, history: [u8; 32]) -> bool {
        self.marks.schema.is_some_and(|(_, known)| known == history)
    }

    pub fn append_schema(
        &mut self,
        (history, position): ([u8; 32], Position),
        description: &Description,
        kept: &KeptValues,
    ) -> Result<()> {
        if let Some((latest, _)) = self.marks.schema {
            let latest = self.description(latest)?;
            if !kept.cover(&latest) {
                self.erase_all_but(kept)?;
            }
        }
        self.marks.schema = Some((self.marks.recorded.number + 1, history));
        self.append(
            (FeedKind::Schema, position),
            None,
            &description.encode(),
            false,
        )
    }

    /// Erases the values of the tables and columns that have been dropped.
    fn erase_all_but(&self, present: &KeptValues) -> Result<()> {
        let next = "SELECT min(number) FROM circlestore__feed_records WHERE consumer = ? AND number > ? AND body NOT NULL";
        let update =
            "UPDATE circlestore__feed_records SET body = ? WHERE consumer = ? AND number = ?";
        let (mut schemas, mut last) = (BTreeMap::new(), 0);
        while let Some(number) = self.select::<Option<i64>>(next, last)?.flatten() {
            last = number;
            let (head, body) = (self.head(number)?.ok_or(DAMAGED)?, self.body(number)?);
            if head.kind == FeedKind::Schema {
                let whole = Description::decode(&body)?;
                let kept = whole.kept_by(present);
                self.run(update, (kept.encode(), self.id, number))?;
                schemas.insert(number, (whole, kept));
            } else if let Some((whole, kept)) = schemas.get(&head.schema) {
                self.run(
                    update,
                    (whole.narrow(&body, kept, present)?, self.id, number),
                )?;
            }
        }
        Ok(())
    }

    pub fn description(&self, number: i64) -> Result<Description> {
        Description::decode(&self.body(number)?)
    }

    /// Fails unless it has given this cursor out, and still has all that must follow it.
    pub fn check(&self, cursor: FeedCursor) -> Result<()> {
        let acknowledged = self.marks.acknowledged;
        let is_known = if cursor.number <= acknowledged.number {
            cursor == acknowledged
        } else {
            cursor.consumer == acknowledged.consumer
                && (self.head(cursor.number)?).is_some_and(|it| it.check == cursor.check)
        };
        is_known.then_some(()).ok_or(Error::UnknownCursor)
    }

    /// A cursor that it has passed is refused: whoever holds it lacks batches that will not come again.
    pub fn acknowledge(&mut self, cursor: FeedCursor) -> Result<()> {
        self.check(cursor)?;
        if cursor == self.marks.acknowledged {
            return Ok(());
        }
        // Later records still need its schema.
        if let Some(Head { schema, .. }) = self.head(cursor.number)? {
            let delete = "DELETE FROM circlestore__feed_records WHERE consumer = ? AND number <= ? AND number <> ? RETURNING weight";
            let mut delete = self.connection.prepare_cached(delete)?;
            let weights =
                delete.query_map((self.id, cursor.number, schema), |row| row.get::<_, i64>(0))?;
            self.bytes -= weights.sum::<Result<i64, _>>()?;
        }
        self.marks.acknowledged = cursor;
        self.save()
    }

    fn head(&self, number: i64) -> Result<Option<Head>> {
        let select = "SELECT head FROM circlestore__feed_records WHERE consumer = ? AND number = ?";
        let head: Option<Vec<u8>> = self.select(select, number)?;
        head.as_deref().map(unpack).transpose()
    }

    fn body(&self, number: i64) -> Result<Vec<u8>> {
        let select = "SELECT body FROM circlestore__feed_records WHERE consumer = ? AND number = ?";
        self.select(select, number)?.ok_or(DAMAGED)
    }

    fn select<T: FromSql>(&self, sql: &str, number: i64) -> Result<Option<T>> {
        let mut select = self.connection.prepare_cached(sql)?;
        Ok(select
            .query_row((self.id, number), |row| row.get(0))
            .optional()?)
    }

    fn exists(&self, sql: &str, parameters: impl Params) -> Result<bool> {
        Ok(self.connection.prepare_cached(sql)?.exists(parameters)?)
    }

    fn run(&self, sql: &str, parameters: impl Params) -> Result<()> {
        self.connection.prepare_cached(sql)?.execute(parameters)?;
        Ok(())
    }
}
