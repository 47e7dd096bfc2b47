//! Following every change to confirmed rows, for the consumers. Without any, it runs no statement.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};
use rusqlite::Connection;

use super::{
    FeedKind,
    consumer::Consumer,
    description::{Description, KeptValues},
};
use crate::{
    Result,
    state::{self, conflicts::Origin, edit::RowEdit, tables::Tables},
};

/// A write that changes more is stored as several records.
const RECORD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct FeedRecorder {
    mode: Mode,
    schema: Option<DescribedSchema>,
    unsaved: Option<Unsaved>,
    /// While a staging copy folds writes that the original has recorded: the audiences that the original lacks.
    pub(crate) only_replaced: Option<BTreeSet<Audience>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Mode {
    #[default]
    NoConsumer,
    Recording,
    /// In a staging copy. Consumers come and go in the original meanwhile, so this only lists the
    /// audiences that it changes. It holds the one that the open transaction has listed last.
    Staging(Option<Audience>),
}

struct DescribedSchema {
    /// The hash of its history, and its latest migration.
    version: ([u8; 32], Position),
    description: Description,
    kept: KeptValues,
}

/// The changes of one write in one audience, in the terms of the recorder's `schema`.
struct Unsaved {
    audience: Audience,
    origin: Origin,
    body: Vec<u8>,
}

impl FeedRecorder {
    pub(crate) fn has_consumers(&self) -> bool {
        self.mode == Mode::Recording
    }

    /// Whoever adds or removes a consumer moves SQLite's schema counter, so that every process comes here.
    pub(crate) fn look_for_consumers(&mut self, connection: &Connection) -> Result<()> {
        if !matches!(self.mode, Mode::Staging(_)) {
            let mut any = connection.prepare("SELECT 1 FROM circlestore__consumers")?;
            self.mode = if any.exists([])? {
                Mode::Recording
            } else {
                Mode::NoConsumer
            };
        }
        Ok(())
    }

    pub(crate) fn begin_staging(&mut self) {
        self.mode = Mode::Staging(None);
    }

    /// Follows the carrying over of the consumers from the original.
    pub(crate) fn end_staging(&mut self, connection: &Connection) -> Result<()> {
        connection.execute_batch(
            "INSERT OR IGNORE INTO circlestore__feed_stale SELECT id, audience FROM circlestore__consumers, circlestore__feed_staged;
             DELETE FROM circlestore__feed_staged",
        )?;
        self.mode = Mode::NoConsumer;
        self.look_for_consumers(connection)
    }

    /// Follows edits that the fold has made in step with the store. `tables` has the latest catalog.
    pub(crate) fn note_edits(
        &mut self,
        tables: Tables<'_>,
        (audience, origin): (Audience, Origin),
        edits: &[RowEdit],
        is_retired: impl Fn(&RowEdit) -> bool,
    ) -> Result<()> {
        if self.mode != Mode::Recording {
            return self.note_unrecorded(tables.connection(), audience);
        }
        self.describe(tables)?;
        for edit in edits {
            let is_finished = |it: &Unsaved| {
                (it.audience, it.origin.position) != (audience, origin.position)
                    || it.body.len() >= RECORD_BYTES
            };
            if self.unsaved.as_ref().is_some_and(is_finished) {
                self.save(tables.connection())?;
            }
            let unsaved = self.unsaved.get_or_insert(Unsaved {
                audience,
                origin,
                body: Vec::new(),
            });
            if let Some(DescribedSchema { description, .. }) = &self.schema {
                let rows = [edit.old.as_ref(), edit.new.as_ref()];
                description.add_change(&mut unsaved.body, edit.table, rows, is_retired(edit));
            }
        }
        Ok(())
    }

    /// Follows any other change to an audience's confirmed rows: a load, a late replay or a purge.
    pub(crate) fn note_unrecorded(
        &mut self,
        connection: &Connection,
        audience: Audience,
    ) -> Result<()> {
        if let Mode::Staging(last) = &mut self.mode
            && (self.only_replaced.as_ref()).is_none_or(|it| it.contains(&audience))
            && last.replace(audience) != Some(audience)
        {
            let insert = "INSERT OR IGNORE INTO circlestore__feed_staged VALUES (?)";
            connection
                .prepare_cached(insert)?
                .execute([audience.to_string()])?;
        }
        (self.consumers(connection)?.iter()).try_for_each(|it| it.set_stale(audience, true))
    }

    /// Comes before every audience is purged.
    pub(crate) fn note_all_unrecorded(&mut self, connection: &Connection) -> Result<()> {
        if let Mode::Staging(_) = self.mode {
            let insert = "INSERT OR IGNORE INTO circlestore__feed_staged SELECT 'store' UNION SELECT audience FROM circlestore__digests";
            state::run(connection, insert)?;
        }
        (self.consumers(connection)?.iter()).try_for_each(Consumer::make_all_stale)
    }

    /// Erases the recorded values of an audience that the device has lost, or of all if that is the
    /// store. The records stay, since consumers may hold their cursors.
    pub(crate) fn note_access_lost(
        &mut self,
        connection: &Connection,
        audience: Audience,
    ) -> Result<()> {
        if self.has_consumers() {
            self.note_unrecorded(connection, audience)?;
            let erase = "UPDATE circlestore__feed_records SET body = NULL WHERE audience NOT NULL AND ? IN (audience, 'store')";
            connection.execute(erase, [audience.to_string()])?;
        }
        Ok(())
    }

    /// Part of each commit that writes, and comes before each migration.
    pub(crate) fn flush(&mut self, tables: Tables<'_>) -> Result<()> {
        for mut consumer in self.consumers(tables.connection())? {
            let catalog = tables.catalog();
            if catalog.installed() && !consumer.knows_schema(catalog.history_hash()) {
                self.describe(tables)?;
                self.tell_schema(&mut consumer)?;
                consumer.save()?;
            } else if consumer.has_stale()? {
                // Any commit may be the one that makes a stale audience ready to be replaced.
                consumer.save()?;
            }
        }
        Ok(())
    }

    /// Forgets what belonged to a transaction or a savepoint that has ended.
    pub(crate) fn discard(&mut self) {
        self.unsaved = None;
        if let Mode::Staging(last) = &mut self.mode {
            *last = None;
        }
    }

    /// Each has all that has been noted so far.
    fn consumers<'a>(&mut self, connection: &'a Connection) -> Result<Vec<Consumer<'a>>> {
        if !self.has_consumers() {
            return Ok(Vec::new());
        }
        self.save(connection)?;
        Consumer::load(connection, None)
    }

    fn describe(&mut self, tables: Tables<'_>) -> Result<()> {
        let catalog = tables.catalog();
        let version = (catalog.history_hash(), catalog.schema().latest_position());
        if self.schema.as_ref().is_none_or(|it| it.version != version) {
            self.save(tables.connection())?;
            let description = Description::of(tables)?;
            self.schema = Some(DescribedSchema {
                version,
                description,
                kept: KeptValues::of(catalog.schema()),
            });
        }
        Ok(())
    }

    fn tell_schema(&self, consumer: &mut Consumer<'_>) -> Result<()> {
        match &self.schema {
            Some(it) if !consumer.knows_schema(it.version.0) => {
                consumer.append_schema(it.version, &it.description, &it.kept)
            }
            Some(_) | None => Ok(()),
        }
    }

    fn save(&mut self, connection: &Connection) -> Result<()> {
        let Some(Unsaved {
            audience,
            origin,
            body,
        }) = self.unsaved.take()
        else {
            return Ok(());
        };
        let kind = FeedKind::Write {
            id: origin.write,
            author: origin.author,
        };
        for mut consumer in Consumer::load(connection, None)? {
            if !body.is_empty() && !consumer.is_stale(audience)? {
                self.tell_schema(&mut consumer)?;
                consumer.append((kind, origin.position), Some(audience), &body, true)?;
                consumer.keep_within_bound()?;
                consumer.save()?;
            }
        }
        Ok(())
    }
}
