//! Search indexes: FTS tables that each commit brings level with synced tables. The schema declares
//! some, and an app may add its own on one device.
//!
//! Triggers would not do. A purge or a load may empty a table without visiting its rows,
//! and a trigger that failed on one device would decide a verdict there. So a commit compares the
//! index with the rows whose keys were touched, or with all rows if a table was changed in some
//! other way. An index that [keeps no copy of its text](super::external_content) has its own way.
//!
//! A commit has only so many steps for this. The rows that it leaves go to a [backlog](super::backlog),
//! and an index that has one cannot be searched. Nor can one that has [doubts](super::doubts).

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, OptionalExtension, params_from_iter};
use serde::{Deserialize, Serialize};

use super::{
    CommittedText, Occasion, Touches,
    backlog::{Backlog, FeedRow, read_source},
    doubts::{Doubts, FIRST_MARK, Mark, possible_holders},
    entries::entries_of,
    external_content::ExternalContent,
    touches::KeyShape,
};
use crate::{
    Error, Loss, Result, Value,
    key::canonical,
    schema::{
        Collation, ColumnId, Schema, Table, TableId, quote,
        search::{
            DIRECTORY, Feed, OnTaken, SearchPlan, create_keys_sql, drop_sql, is_mentioned,
            is_named, keys_table,
        },
    },
    state::{
        self,
        catalog::Catalog,
        step_limit::{Progress, StepLimit},
        tables::{Tables, read_row},
    },
    value::{Row, pack},
};

/// A feed is an admin's query, and runs on every reader. In one commit an index may take so many of
/// SQLite's steps, and so many more for each row that it looks up.
const STEPS_A_COMMIT: u64 = 200_000_000;
const STEPS_A_ROW: u64 = 3000;

pub(super) const DAMAGED: Error = Error::Damaged("list of search indexes");

/// What an index that the app added is of. Numbers, unlike names, outlast a migration.
#[derive(Serialize, Deserialize)]
pub(super) struct IndexedColumns {
    pub(super) table: TableId,
    /// One for each of the index's columns.
    pub(super) columns: Vec<ColumnId>,
}

#[derive(Default)]
pub(crate) struct Searches {
    all: Vec<SearchIndex>,
    /// Whether the open transaction has changed rows without visiting them.
    are_stale: bool,
}

struct SearchIndex {
    name: String,
    /// None while the store loads, and once the table is dropped.
    feeds: Vec<Feed>,
    /// For each feed, those of its table's primary key.
    collations: Vec<Vec<Collation>>,
    /// Quoted.
    keys: String,
    content: Option<ExternalContent>,
    steps: StepLimit,
    /// As in its [`SearchPlan`].
    only_on_update: Option<(String, String)>,
}

/// What comes of running a feed for one row.
enum Entries {
    Are(Vec<Row>),
    /// They are too much work for now.
    TooCostly,
    Fail,
}

/// The primary keys of the changed rows, by table name.
type TouchedKeys = BTreeMap<String, Vec<Row>>;

impl Searches {
    pub(crate) fn load(
        connection: &Connection,
        catalog: &Catalog,
        progress: &Progress,
    ) -> Result<Self> {
        let mut all = Vec::new();
        let mut add = |name: &str, feeds: Vec<Feed>, content: Option<ExternalContent>| {
            let key = |feed: &Feed| {
                feed.table
                    .into_iter()
                    .flat_map(|it| &catalog.schema()[it].primary_key)
            };
            all.push(SearchIndex {
                collations: (feeds
                    .iter()
                    .map(|it| key(it).map(|it| it.collation).collect()))
                .collect(),
                name: name.to_owned(),
                feeds: if catalog.installed() {
                    feeds
                } else {
                    Vec::new()
                },
                keys: keys_table(name),
                content: content.filter(|_| catalog.installed()),
                steps: StepLimit::of(0, progress),
                only_on_update: (catalog.schema().search_plans().iter())
                    .find(|it| it.name == name)
                    .and_then(|it| it.only_on_update.clone()),
            });
        };
        let mut select = connection.prepare("SELECT name, source FROM circlestore__searches")?;
        for row in select.query_map([], |row| row.try_into())? {
            let (name, source): (String, Vec<u8>) = row?;
            let source: IndexedColumns = postcard::from_bytes(&source).or(Err(DAMAGED))?;
            let columns = connection.prepare(&format!("SELECT * FROM {}", quote(&name)))?;
            let columns = columns.column_names().map(str::to_owned).collect();
            add(
                &name,
                Vec::from_iter(source.feed(catalog.schema(), columns)),
                None,
            );
        }
        for plan in catalog.schema().search_plans() {
            if connection.table_exists(None, plan.name.as_str())? {
                let content = (plan.content.as_ref())
                    .map(|it| ExternalContent::new(catalog.schema(), plan, it));
                add(&plan.name, plan.feeds.clone(), content);
            }
        }
        Ok(Self {
            all,
            are_stale: false,
        })
    }

    pub(crate) fn touches(&self, schema: &Schema) -> Touches {
        let with_copies = self.all.iter().filter(|it| it.content.is_none());
        let tables = with_copies.flat_map(SearchIndex::tables);
        let directory = DIRECTORY
            .iter()
            .filter(|_| self.all.iter().any(SearchIndex::reads_the_directory));
        let directory = directory.map(|it| (it.to_string(), KeyShape::Columns(vec![0])));
        Touches::of(
            tables
                .map(|id| (schema[id].name.clone(), KeyShape::of(&schema[id])))
                .chain(directory),
        )
    }

    pub(crate) fn committed_text(&self) -> CommittedText {
        CommittedText::of(self.all.iter().flat_map(|it| &it.content))
    }

    /// The indexes of these tables, and those that have lost theirs.
    pub(crate) fn over<'a>(&'a self, tables: &'a [&Table]) -> impl Iterator<Item = String> {
        let is_over = |search: &&SearchIndex| {
            search.feeds.is_empty()
                || search
                    .tables()
                    .any(|id| tables.iter().any(|it| it.id == id))
        };
        self.all
            .iter()
            .filter(is_over)
            .map(|search| search.name.clone())
    }

    /// Whether a commit may read this table.
    pub(crate) fn reads(&self, table: TableId) -> bool {
        let mut tables = self.all.iter().flat_map(SearchIndex::tables);
        tables.any(|id| id == table)
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.all
            .iter()
            .any(|search| search.name.eq_ignore_ascii_case(name))
    }

    /// Without `touched`, every row is compared. Without `committed`, an index with no copy of its text is built again.
    pub(crate) fn level(
        &self,
        db: &Connection,
        schema: &Schema,
        touched: Option<&TouchedKeys>,
        committed: Option<&CommittedText>,
        occasion: Occasion,
    ) -> Result<()> {
        for search in &self.all {
            if let Some(content) = &search.content {
                content.level(
                    db,
                    committed.and_then(|it| it.rows_of(&search.name)),
                    occasion,
                )?;
                continue;
            }
            search.steps.reset(STEPS_A_COMMIT);
            match touched.and_then(|touched| search.touched_sources(schema, touched)) {
                Some(sources) => search.level_sources(db, sources)?,
                None => search.level_all(db, schema)?,
            }
            search.settle_shared_rowids(db)?;
        }
        Ok(())
    }

    /// The indexes that `sql` may read, of those that can have a backlog.
    fn named_in<'a>(&'a self, sql: &'a str) -> impl Iterator<Item = &'a SearchIndex> {
        (self.all.iter()).filter(|it| it.content.is_none() && is_mentioned(&it.name, sql))
    }

    pub(crate) fn may_be_read_by(&self, sql: &str) -> bool {
        self.named_in(sql).next().is_some()
    }

    /// Fails if `sql` may read an index that lacks rows.
    pub(crate) fn require_whole(&self, db: &Connection, sql: &str) -> Result<()> {
        for search in self.named_in(sql) {
            if search.feeds.is_empty() {
                continue;
            } else if let Some((trigger, table)) = &search.only_on_update
                && is_named(&search.name, sql)
            {
                return Err(Loss::CheckFailed.because(format!(
                    "only the UPDATE trigger {trigger} gives the search index {} entries for {table}, and a device cannot tell \
                     which rows have been updated; add a trigger AFTER INSERT ON {table} with the same INSERT, and a WHEN that reads only `new`",
                    search.name
                )));
            } else if !search.backlog(db).is_empty()? && is_named(&search.name, sql) {
                return Err(Error::IndexIncomplete(search.name.clone()));
            } else if !search.doubts(db).is_empty()? && is_named(&search.name, sql) {
                return Err(Loss::CheckFailed.because(format!(
                    "the search index {} lacks a row, since its trigger fails on that or gives it another's rowid",
                    search.name
                )));
            }
        }
        Ok(())
    }

    /// Spends one commit's steps on the backlog of each index that `sql` may read. Returns whether that
    /// has shortened any.
    pub(crate) fn work_off(&self, db: &Connection, schema: &Schema, sql: &str) -> Result<bool> {
        let mut has_advanced = false;
        for search in self.named_in(sql).filter(|it| is_named(&it.name, sql)) {
            search.steps.reset(STEPS_A_COMMIT);
            let backlog = search.backlog(db);
            if !backlog.is_surveyed()? {
                search.level_all(db, schema)?;
                has_advanced = true;
            }
            while let Some(source) = backlog.pop()? {
                if !search.keep_or_remove(db, &source)? && !search.add(db, &source)? {
                    break;
                }
                has_advanced = true;
            }
            has_advanced |= search.settle_shared_rowids(db)?;
        }
        Ok(has_advanced)
    }

    /// Compares each index that `sql` may read with all its rows, however long that takes.
    pub(crate) fn fill(&self, db: &Connection, schema: &Schema, sql: &str) -> Result<()> {
        for search in self.named_in(sql) {
            search.steps.reset(STEPS_A_COMMIT);
            search.level_all(db, schema)?;
        }
        while self.work_off(db, schema, sql)? {}
        self.require_whole(db, sql)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Notes that rows have changed without being listed.
    pub(crate) fn mark_stale(&mut self) {
        self.are_stale = true;
    }

    /// Whether rows have changed without being listed.
    pub(crate) fn are_stale(&self) -> bool {
        self.are_stale
    }

    /// Whether rows have changed without being listed, since this was last asked.
    pub(crate) fn take_stale(&mut self) -> bool {
        std::mem::take(&mut self.are_stale)
    }
}

impl IndexedColumns {
    fn feed(&self, schema: &Schema, names: Vec<String>) -> Option<Feed> {
        let declared = schema.table(self.table)?;
        let table = schema.table_in_place_of(declared)?;
        let value = |&id: &ColumnId| {
            let column = declared.columns.get(id);
            let column = column.and_then(|it| table.column_in_place_of(declared, it));
            column.map_or("NULL".to_owned(), |column| quote(&column.name))
        };
        let values: Vec<_> = self.columns.iter().map(value).collect();
        Some(Feed::of_rows(table, &values, names))
    }
}

impl SearchIndex {
    fn backlog<'a>(&'a self, db: &'a Connection) -> Backlog<'a> {
        Backlog {
            db,
            keys: &self.keys,
        }
    }

    fn doubts<'a>(&'a self, db: &'a Connection) -> Doubts<'a> {
        Doubts {
            db,
            keys: &self.keys,
        }
    }

    /// Names a row by the one spelling of its key, so that it has its entries only once.
    fn source(&self, number: u32, key: &Row) -> FeedRow {
        let values = key.iter().zip(&self.collations[number as usize]);
        (
            number,
            values
                .map(|(it, &by)| canonical(it, by).unwrap_or_else(|| it.clone()))
                .collect(),
        )
    }

    fn tables(&self) -> impl Iterator<Item = TableId> {
        let feeds = self.feeds.iter();
        feeds.flat_map(|feed| feed.table.iter().chain(&feed.also_reads).copied())
    }

    fn reads_the_directory(&self) -> bool {
        self.feeds.iter().any(|it| it.reads_the_directory())
    }

    /// `None` if a change may have altered the entries of any row.
    fn touched_sources(&self, schema: &Schema, touched: &TouchedKeys) -> Option<Vec<FeedRow>> {
        let keys_in = |id: &TableId| touched.get(&schema[*id].name);
        let mut also_read = self.feeds.iter().flat_map(|feed| &feed.also_reads);
        if also_read.any(|id| keys_in(id).is_some())
            || DIRECTORY.iter().any(|it| touched.contains_key(*it)) && self.reads_the_directory()
        {
            return None;
        }
        let mut sources = Vec::new();
        for (number, feed) in (0..).zip(&self.feeds) {
            let keys = feed.table.as_ref().and_then(keys_in).into_iter().flatten();
            sources.extend(keys.map(|key| self.source(number, key)));
        }
        let mut seen = BTreeSet::new();
        sources.retain(|it| seen.insert(pack(Vec::new(), it)));
        Some(sources)
    }

    fn level_sources(&self, db: &Connection, sources: Vec<FeedRow>) -> Result<()> {
        // All stale entries go first, since one row may have taken another's rowid.
        let mut unindexed = Vec::new();
        for source in sources {
            if !self.keep_or_remove(db, &source)? {
                unindexed.push(source);
            }
        }
        unindexed
            .iter()
            .try_for_each(|it| self.add(db, it).map(drop))
    }

    /// Rows that have no entries yet are indexed as they are read, so filling an empty index takes
    /// little memory.
    fn level_all(&self, db: &Connection, schema: &Schema) -> Result<()> {
        self.backlog(db).clear()?;
        for source in self.doubts(db).failed()? {
            self.keep_or_remove(db, &source)?;
        }
        let indexed = format!(
            "SELECT DISTINCT feed, key FROM {} WHERE feed >= 0 AND feed < {FIRST_MARK}",
            self.keys
        );
        let sources =
            (db.prepare(&indexed)?.query_and_then([], read_source)?).collect::<Result<_>>()?;
        self.level_sources(db, sources)?;
        for (number, feed) in (0..).zip(&self.feeds) {
            let add_if_new = |key: Row| {
                let source = self.source(number, &key);
                match self.indexed_hash(db, &source)? {
                    Some(_) => Ok(()),
                    None => self.add(db, &source).map(drop),
                }
            };
            let Some(table) = feed.table.map(|id| &schema[id]) else {
                add_if_new(Row::new())?;
                continue;
            };
            let names = table.primary_key.iter();
            let names: Vec<_> = names
                .map(|it| quote(&table.columns[it.column].name))
                .collect();
            let select = format!("SELECT {} FROM {}", names.join(", "), quote(&table.name));
            (db.prepare(&select)?.query_and_then([], read_row)?)
                .try_for_each(|key| add_if_new(key?))?;
        }
        Ok(())
    }

    /// Whether the source's entries are as they should be. If not, it has none afterwards.
    fn keep_or_remove(&self, db: &Connection, source: &FeedRow) -> Result<bool> {
        let has_failed = self.doubts(db).remove(Mark::Failed(source))?;
        let Some(indexed) = self.indexed_hash(db, source)? else {
            return Ok(false);
        };
        if !has_failed
            && matches!(self.entries(db, source)?, Entries::Are(it) if hash(&it) == indexed)
        {
            return Ok(true);
        }
        let forget = format!(
            "DELETE FROM {} WHERE feed = ? AND key = ? RETURNING id",
            self.keys
        );
        let ids: Vec<i64> = db
            .prepare_cached(&forget)?
            .query_map((source.0, pack(Vec::new(), &source.1)), |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        for id in ids {
            self.delete_entry(db, id)?;
            if self.doubts(db).remove(Mark::Shared(id))? {
                self.doubts(db).add(Mark::Unsettled(id))?;
            }
        }
        Ok(false)
    }

    /// Returns false if the source has gone to the backlog instead. A row that cannot be indexed stops searches and no
    /// commit, since another device may have written it.
    fn add(&self, db: &Connection, source: &FeedRow) -> Result<bool> {
        let (entries, feed) = match (self.entries(db, source)?, self.feed(source)) {
            (Entries::Are(entries), Some(feed)) => (entries, feed),
            (Entries::Are(_), None) => return Ok(true),
            (Entries::TooCostly, _) => return self.backlog(db).push(source).map(|()| false),
            (Entries::Fail, _) => return self.doubts(db).add(Mark::Failed(source)).map(|()| true),
        };
        let note = format!("INSERT OR IGNORE INTO {} VALUES (?, ?, ?, ?)", self.keys);
        let taken = format!("SELECT rowid FROM {} WHERE rowid = ?", quote(&self.name));
        let (key, hash) = (pack(Vec::new(), &source.1), hash(&entries));
        for entry in &entries {
            let rowid = feed.rowid_place().map(|at| &entry[at]);
            let id = if self.insert_entry(db, feed, entry)? {
                db.last_insert_rowid()
            } else if let Some(id) = db
                .prepare_cached(&taken)?
                .query_row([rowid], |row| row.get(0))
                .optional()?
            {
                self.doubts(db).add(Mark::Unsettled(id))?;
                id
            } else {
                self.doubts(db).add(Mark::Failed(source))?;
                continue;
            };
            db.prepare_cached(&note)?
                .execute((source.0, &key, id, hash))?;
        }
        Ok(true)
    }

    /// Gives each rowid whose claimants have changed its entry, if that is sure. Returns whether any was.
    fn settle_shared_rowids(&self, db: &Connection) -> Result<bool> {
        let (doubts, mut has_settled) = (self.doubts(db), false);
        let select = format!(
            "SELECT feed, key FROM {} WHERE id = ? AND +feed >= 0 AND +feed < {FIRST_MARK}",
            self.keys
        );
        for id in doubts.unsettled()? {
            let claimants: Vec<_> = (db
                .prepare_cached(&select)?
                .query_and_then([id], read_source)?)
            .collect::<Result<_>>()?;
            let (mut claims, mut is_sure) = (Vec::new(), true);
            if claimants.len() > 1 {
                doubts.add(Mark::Shared(id))?;
            }
            for source in possible_holders(claimants, |it| {
                self.feed(it).map_or(OnTaken::Fail, Feed::on_taken)
            }) {
                let claim = self.claim_of(db, &source, id)?;
                is_sure &= claim.is_some();
                claims.extend(claim);
            }
            claims.dedup_by(|a, b| (&a.0.columns, &a.1) == (&b.0.columns, &b.1));
            if is_sure && claims.len() < 2 {
                self.delete_entry(db, id)?;
                if claims.pop().map_or(Ok(true), |(feed, entry)| {
                    self.insert_entry(db, feed, &entry)
                })? {
                    has_settled |= doubts.remove(Mark::Unsettled(id))?;
                }
            }
        }
        Ok(has_settled)
    }

    /// The entry with this rowid that a row gives, unless that cannot be told now.
    fn claim_of(&self, db: &Connection, source: &FeedRow, id: i64) -> Result<Option<(&Feed, Row)>> {
        let (Entries::Are(entries), Some(feed)) = (self.entries(db, source)?, self.feed(source))
        else {
            return Ok(None);
        };
        // FTS also takes a rowid that is spelled as text or as a real.
        let is_the_only_one = entries.len() == 1;
        let has_it = |it: &Row| {
            is_the_only_one
                || feed
                    .rowid_place()
                    .is_some_and(|at| it[at] == Value::Integer(id))
        };
        Ok(entries.into_iter().find(has_it).map(|it| (feed, it)))
    }

    /// Returns false if FTS refuses it, as it does if its rowid is taken or is no integer.
    fn insert_entry(&self, db: &Connection, feed: &Feed, entry: &Row) -> Result<bool> {
        let columns: Vec<_> = feed.columns.iter().map(|it| quote(it)).collect();
        let (values, columns) = (vec!["?"; columns.len()].join(", "), columns.join(", "));
        let insert = format!(
            "INSERT INTO {} ({columns}) VALUES ({values})",
            quote(&self.name)
        );
        let insert = || db.prepare_cached(&insert)?.execute(params_from_iter(entry));
        Ok(unless_refused(insert().map_err(Error::from))?.is_some())
    }

    fn delete_entry(&self, db: &Connection, id: i64) -> Result<()> {
        let delete = format!("DELETE FROM {} WHERE rowid = ?", quote(&self.name));
        Ok(db.prepare_cached(&delete)?.execute([id]).map(drop)?)
    }

    fn entries(&self, db: &Connection, source: &FeedRow) -> Result<Entries> {
        // Any other key is of a table that this one has replaced, or is another spelling of a row's.
        let is_a_rows = |_: &&Feed| {
            self.collations[source.0 as usize].len() == source.1.len()
                && self.source(source.0, &source.1) == *source
        };
        let Some(feed) = self.feed(source).filter(is_a_rows) else {
            return Ok(Entries::Are(Vec::new()));
        };
        self.steps.add(STEPS_A_ROW);
        match self.steps.run(|| entries_of(db, feed, &source.1)) {
            Err(error) if error.name() == Loss::TooCostly.name() => Ok(Entries::TooCostly),
            outcome => Ok(unless_refused(outcome)?.map_or(Entries::Fail, Entries::Are)),
        }
    }

    fn indexed_hash(&self, db: &Connection, (number, key): &FeedRow) -> Result<Option<i64>> {
        let select = format!("SELECT hash FROM {} WHERE feed = ? AND key = ?", self.keys);
        Ok(db
            .prepare_cached(&select)?
            .query_row((number, pack(Vec::new(), key)), |row| row.get(0))
            .optional()?)
    }

    fn feed(&self, (number, _): &FeedRow) -> Option<&Feed> {
        self.feeds.get(*number as usize)
    }
}

fn hash(entries: &Vec<Row>) -> i64 {
    let hash = blake3::hash(&pack(Vec::new(), entries));
    i64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// `None` if a statement failed on its own text or values. A failure of the database is passed on.
fn unless_refused<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::InvalidText | Error::Rule(_)) => Ok(None),
        Err(Error::Storage(error))
            if Error::is_the_statements_fault(&error) || Error::broken_rule(&error).is_some() =>
        {
            Ok(None)
        }
        other => other.map(Some),
    }
}

/// Makes a schema's index if it is not there, empty. If this build has no module that takes it, the
/// device goes on without, since it must reach the same verdicts as the others.
pub(crate) fn create_planned(connection: &Connection, plan: &SearchPlan) -> Result<()> {
    connection.execute(&create_keys_sql(&plan.name), [])?;
    for module in &plan.modules {
        let name = quote(&plan.name);
        let create = format!("CREATE VIRTUAL TABLE IF NOT EXISTS {name} USING {module}");
        if unless_refused(connection.execute(&create, []).map_err(Error::from))?.is_some() {
            break;
        }
    }
    Ok(())
}

/// Makes an empty index, which the commit fills.
pub(super) fn create_search(
    connection: &Connection,
    name: &str,
    arguments: &str,
    source: &IndexedColumns,
) -> Result<()> {
    connection.execute(
        &format!(
            "CREATE VIRTUAL TABLE {} USING fts5({arguments})",
            quote(name)
        ),
        [],
    )?;
    state::run(connection, &create_keys_sql(name))?;
    let row = (name, arguments, pack(Vec::new(), source));
    Ok(connection
        .execute("INSERT INTO circlestore__searches VALUES (?, ?, ?)", row)
        .map(drop)?)
}

/// Returns what it takes to make the index again, if there was one.
pub(super) fn drop_search(
    connection: &Connection,
    name: &str,
) -> Result<Option<(String, Vec<u8>)>> {
    let delete = "DELETE FROM circlestore__searches WHERE name = ? RETURNING arguments, source";
    let found = connection
        .query_row(delete, [name], |row| Ok((row.get(0)?, row.get(1)?)))
        .optional()?;
    if found.is_some() {
        connection.execute_batch(&drop_sql(name))?;
    }
    Ok(found)
}

/// FTS keeps the words of deleted rows until it happens to merge them away, so a scrub starts
/// from nothing.
pub(crate) fn rebuild_search(tables: Tables<'_>, name: &str) -> Result<()> {
    let mut plans = tables.catalog().schema().search_plans().iter();
    if let Some(plan) = plans.find(|it| it.name.eq_ignore_ascii_case(name)) {
        tables.connection().execute_batch(&drop_sql(name))?;
        return create_planned(tables.connection(), plan);
    }
    let Some((arguments, source)) = drop_search(tables.connection(), name)? else {
        return Ok(());
    };
    let source = postcard::from_bytes(&source).or(Err(DAMAGED))?;
    create_search(tables.connection(), name, &arguments, &source)
}
