//! Reading one consumer's feed, and bringing its stale audiences up to date.

use std::collections::{BTreeMap, btree_map::Entry};

use circlestore_protocol::{Audience, Position};

use super::{
    DAMAGED, FeedBatch, FeedChange, FeedCursor, FeedKind, FeedPage,
    consumer::{Consumer, Head},
    description::{Description, KeptValues, has_erased_changes},
    unpack,
};
use crate::{Result, state::tables::Tables};

/// A replacement is cut into batches of about this size.
const REPLACEMENT_BYTES: usize = 256 << 10;
/// A page ends with the batch that takes it past this size.
const PAGE_BYTES: usize = 1 << 20;

/// One consumer's change feed, within one transaction.
pub struct Feed<'a> {
    tables: Tables<'a>,
    consumer: Consumer<'a>,
}

impl<'a> Feed<'a> {
    pub(crate) fn find(tables: Tables<'a>, name: &str) -> Result<Option<Self>> {
        let found = Consumer::load(tables.connection(), Some(name))?.pop();
        Ok(found.map(|consumer| Self { tables, consumer }))
    }

    pub(crate) fn create(tables: Tables<'a>, name: &str, random: u32) -> Result<Self> {
        let consumer = Consumer::create(tables.connection(), name, random)?;
        Ok(Self { tables, consumer })
    }

    pub(crate) fn remove(self) -> Result<()> {
        self.consumer.remove()
    }

    /// Whether any consumer gets the store's writes one by one.
    pub(crate) fn any_follows_the_store(tables: Tables<'_>) -> Result<bool> {
        let consumers = Consumer::load(tables.connection(), None)?;
        (consumers.iter()).try_fold(false, |any, it| Ok(any || !it.is_stale(Audience::Store)?))
    }

    /// Deletes the records up to the cursor.
    pub fn acknowledge(&mut self, cursor: FeedCursor) -> Result<()> {
        self.consumer.acknowledge(cursor)
    }

    /// Sets how many bytes of changes are kept before the consumer has to start again.
    pub fn set_bound(&mut self, bytes: u64) -> Result<()> {
        self.consumer.bound = i64::try_from(bytes).unwrap_or(i64::MAX);
        self.consumer.save()
    }

    /// Whether every record has been through a durable commit.
    pub fn is_durable(&self) -> bool {
        self.consumer.marks.durable == self.consumer.marks.recorded.number
    }

    /// Says that the open transaction will be committed durably.
    pub fn note_durable(&mut self) -> Result<()> {
        self.consumer.marks.durable = self.consumer.marks.recorded.number;
        self.consumer.save()
    }

    /// At most `limit` of the audiences whose changes are not being recorded, the store first. Each meets
    /// `condition`, which is SQL about its `audience`.
    pub fn stale_where(&self, condition: &str, limit: u32) -> Result<Vec<Audience>> {
        // A circle's id is hexadecimal, so it sorts before 'store'.
        let mut select = self.tables.connection().prepare_cached(&format!(
            "SELECT audience FROM circlestore__feed_stale WHERE consumer = ? AND {condition} ORDER BY audience DESC LIMIT ?"
        ))?;
        let stale = select.query_and_then((self.consumer.id, limit), |row| {
            row.get::<_, String>(0)?.parse().or(Err(DAMAGED))
        })?;
        stale.collect()
    }

    /// Records that a stale audience is one that the device has lost.
    pub fn hide(&mut self, audience: Audience, position: Position) -> Result<()> {
        let head = (FeedKind::Hidden(audience), position);
        self.consumer.append(head, Some(audience), &[], true)?;
        self.consumer.set_stale(audience, false)?;
        self.consumer.save()
    }

    /// Records that the device hides every audience for now. Each is replaced once it no longer does.
    pub fn hide_all(&mut self, position: Position) -> Result<()> {
        self.consumer.hide_all(position)
    }

    /// Records all the rows of the first of these stale audiences, and of as many more as fill a page.
    /// Their changes are recorded from then on. Tentative writes must be undone.
    pub fn replace(&mut self, audiences: &[Audience], position: Position) -> Result<()> {
        let (catalog, description) = (self.tables.catalog(), Description::of(self.tables)?);
        if !self.consumer.knows_schema(catalog.history_hash()) {
            let version = (catalog.history_hash(), catalog.schema().latest_position());
            self.consumer.append_schema(
                version,
                &description,
                &KeptValues::of(catalog.schema()),
            )?;
        }
        let mut bytes = 0;
        for &audience in audiences {
            bytes += self.replace_one(&description, audience, position)?;
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        self.consumer.save()
    }

    /// Returns how many bytes that took.
    fn replace_one(
        &mut self,
        description: &Description,
        audience: Audience,
        position: Position,
    ) -> Result<usize> {
        let (tables, consumer) = (self.tables, &mut self.consumer);
        // One copy of the rows must fit, however many they are.
        let counts_against_bound = consumer.has_replacement_of(audience)?;
        let (mut body, mut bytes) = (Vec::new(), 0);
        let mut append = |body: Vec<u8>, is_partial| {
            let kind = match bytes {
                0 => FeedKind::Replace {
                    audience,
                    is_partial,
                },
                _ => FeedKind::Continued {
                    audience,
                    is_partial,
                },
            };
            bytes += body.len();
            consumer.append(
                (kind, position),
                Some(audience),
                &body,
                counts_against_bound,
            )
        };
        let all = tables.catalog().schema().tables.iter();
        for table in all.filter(|it| it.past.dropped.is_none() && it.can_hold(audience)) {
            tables.scan_in_order(table, audience, None, |row| {
                if body.len() >= REPLACEMENT_BYTES {
                    append(std::mem::take(&mut body), true)?;
                }
                description.add_change(&mut body, table.id, [None, Some(row)], false);
                Ok(true)
            })?;
        }
        append(body, false)?;
        consumer.set_stale(audience, false).map(|()| bytes)
    }

    /// At most `limit` batches after a cursor, or else after the last that was acknowledged.
    pub fn page(&self, after: Option<FeedCursor>, limit: usize) -> Result<FeedPage> {
        let after = after.unwrap_or(self.consumer.marks.acknowledged);
        self.consumer.check(after)?;
        let mut select = self.tables.connection().prepare_cached(
            "SELECT number, head, audience, body FROM circlestore__feed_records
             WHERE consumer = ? AND number > ? ORDER BY number",
        )?;
        let mut records = select.query((self.consumer.id, after.number))?;
        let (mut page, mut schemas, mut bytes) = (FeedPage::default(), BTreeMap::new(), 0);
        while let Some(record) = records.next()? {
            let head: Head = unpack(&record.get::<_, Vec<u8>>(1)?)?;
            let (audience, body): (Option<String>, Option<Vec<u8>>) =
                (record.get(2)?, record.get(3)?);
            let is_a_write = head.kind.write().is_some();
            // A purge may have erased all that it held.
            let Some(body) = body.filter(|it| !(it.is_empty() && is_a_write)) else {
                continue;
            };
            // A write's records are in a row, and so are a migration's after its schema.
            let joins = |last: &mut FeedBatch| {
                is_a_write && last.position == head.position && last.kind.audience().is_none()
            };
            let begun = page.batches.pop_if(joins);
            if begun.is_none() && (page.batches.len() >= limit || bytes >= PAGE_BYTES) {
                page.more = true;
                break;
            }
            let cursor = FeedCursor {
                number: record.get(0)?,
                check: head.check,
                ..after
            };
            let mut batch = begun.unwrap_or(FeedBatch {
                cursor,
                kind: head.kind,
                position: head.position,
                tables: Vec::new(),
                changes: Vec::new(),
                has_erased_changes: false,
            });
            batch.cursor = cursor;
            if !body.is_empty() {
                let description = match schemas.entry(head.schema) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => {
                        let stored = self.consumer.description(head.schema)?;
                        new.insert(stored.with_predecessors(self.tables.catalog().schema()))
                    }
                };
                add_body(&mut batch, description, audience, &body)?;
            }
            bytes += body.len();
            page.batches.push(batch);
        }
        Ok(page)
    }
}

/// Only a `schema` record has no audience.
fn add_body(
    batch: &mut FeedBatch,
    description: &Description,
    audience: Option<String>,
    body: &[u8],
) -> Result<()> {
    let Some(audience) = audience else {
        batch.tables = description.0.clone();
        return Ok(());
    };
    let audience = audience.parse().or(Err(DAMAGED))?;
    batch.has_erased_changes |= has_erased_changes(body);
    for (place, before, after) in description.changes_in(body)? {
        batch.changes.push(FeedChange {
            audience,
            table: description.0[place].clone(),
            before,
            is_retired: after.as_ref().is_some_and(Vec::is_empty),
            after: after.filter(|it| !it.is_empty()),
        });
    }
    Ok(())
}
