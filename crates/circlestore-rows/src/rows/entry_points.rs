//! The ways in to the other folders. Each lends one of them the state that it needs, and no more.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore_protocol::{Audience, CircleId, Hash, Position, StoreFormat, UserId, WriteId};
use rusqlite::Connection;

use crate::{
    ConflictResolver, Draft, Error, FirstRows, FoldInput, GuardRules, LaterWrites, LogDescriber,
    Losses, NewConflicts, Originals, RestorePlanner, Result, ResultSet, Rows, Sequences, ShownRows,
    TableSet, Tentative, Undo, UndoPlanner, Value, Verdicts,
    capture::{
        authorizer::StatementOrigin,
        dependencies, draft, moving, plain_copy, reads,
        recorder::{self, WriteStage},
        splitting,
        sql::{self, SHORT_QUERY_ROUNDS},
    },
    fold::{Folding, tentative},
    local::{Searches, edits},
    schema::Schema,
    state::{
        catalog::Catalog,
        changes::{self, Bookmark},
        deletions::{
            Filing,
            forgetting::{self, Expired},
        },
        digest::{self, Digests},
        formats,
        index_edits::UnsortedEdits,
        recent_changes::RecentChanges,
        reference_history,
        tables::Tables,
    },
};

// Views that borrow only the tables or the schema.
impl Rows {
    /// What this device remembers of the writes that lost.
    pub fn losses(&self) -> Losses<'_> {
        Losses::new(self.tables())
    }

    /// Each author's latest sequence numbers and count of writes, in each audience.
    pub fn sequences(&self) -> Sequences<'_> {
        Sequences::new(&self.connection, &self.counts)
    }

    /// Each migration as its admin signed it.
    pub fn originals(&self) -> Originals<'_> {
        Originals::new(self.tables())
    }

    /// Compares copies of rows with the tables, and plans the writes that put them back.
    pub fn lost_changes(&self) -> crate::LostChanges<'_> {
        crate::LostChanges::new(self.tables())
    }

    /// Tells whether a write would repeat what a restore of voided rows has done.
    pub fn repeated_changes(&self) -> crate::RepeatedChanges<'_> {
        crate::RepeatedChanges(self.tables())
    }

    /// Gives an audience's conflicts from after `kept` the names that held there, since the log has lost the later
    /// migrations. That changes the digest alike on every device that had read them. Tentative writes must be undone.
    pub fn take_back_names(&mut self, audience: Audience, kept: Position) -> Result<()> {
        let tables = crate::state::tables::Tables::new(&self.connection, &self.catalog);
        crate::state::conflicts::take_back_names(tables, audience, kept, self.digests.of(audience))
    }

    /// Copies rows out of their tables.
    pub fn loose_rows(&self) -> crate::LooseRows<'_> {
        crate::LooseRows::new(self.tables())
    }

    /// How long deleted rows are kept for an undo, in milliseconds.
    pub fn retention_ms(&self) -> Result<i64> {
        forgetting::retention_ms(&self.connection)
    }

    /// Says how long the store's relays keep every write.
    pub fn set_retention(&self, seconds: u32) -> Result<()> {
        forgetting::set_retention(&self.connection, seconds)
    }

    /// The store's format at a position, as [`set_formats`](Self::set_formats) gave it. Until that
    /// is called, it is the newest.
    pub fn format_at(&self, position: Position) -> Result<StoreFormat> {
        self.tables().format_at(position)
    }

    /// The rules by which the entry at a position is judged.
    pub fn rules_at(&self, position: Position) -> Result<circlestore_protocol::Rules> {
        self.tables().rules_at(position)
    }

    /// What [`set_formats`](Self::set_formats) was last given.
    pub fn formats(&self) -> Result<Vec<(Position, StoreFormat)>> {
        formats::recorded(&self.connection)
    }

    /// Says which format the store has from each position on, in order, beginning at
    /// [`Position::START`]. Tentative writes must be undone, since they go by the last.
    pub fn set_formats(&self, formats: &[(Position, StoreFormat)]) -> Result<()> {
        self.fold.formats.forget();
        formats::record(&self.connection, formats)
    }

    /// The write whose conflicts an audience has at a position.
    pub fn write_with_conflicts_at(
        &self,
        audience: Audience,
        position: Position,
    ) -> Result<Option<circlestore_protocol::WriteId>> {
        crate::state::conflicts::write_at(&self.connection, audience, position)
    }

    /// Where an audience has the conflicts of a write.
    pub fn position_of_conflicts(
        &self,
        audience: Audience,
        write: circlestore_protocol::WriteId,
    ) -> Result<Option<Position>> {
        crate::state::conflicts::position_of(&self.connection, audience, write)
    }

    /// Tells from the schema alone whether a write's part for a circle can lose.
    pub fn guard_rules(&self) -> GuardRules<'_> {
        GuardRules::new(&self.catalog)
    }

    /// Brings undecided writes to the present schema.
    pub fn late_writes(&self) -> crate::LateWrites<'_> {
        crate::LateWrites::new(self.tables())
    }

    /// Describes the changes of logged writes by the names in the schema.
    pub fn log_describer(&self) -> LogDescriber<'_> {
        LogDescriber::new(&self.catalog)
    }

    /// Drafts the writes that dismiss or restore conflicts.
    pub fn resolver(&self) -> ConflictResolver<'_> {
        ConflictResolver::new(self.tables())
    }

    /// Plans and drafts the steps of a restore that is too large for one write.
    pub fn restore_planner(&self) -> RestorePlanner<'_> {
        RestorePlanner::new(self.tables())
    }

    /// Lists archives, and drafts the writes that retire rows or bring them back.
    pub fn archives(&self) -> crate::Archives<'_> {
        crate::Archives::new(self.tables())
    }

    /// Plans the writes that bring back what a write deleted.
    pub fn undo_planner(&self) -> UndoPlanner<'_> {
        UndoPlanner::new(self.tables())
    }
}

// The app's SQL, and the writes that it makes.
impl Rows {
    /// Sets `losses_seen` in each part that names earlier writes. Those must still be undecided
    /// here.
    pub fn note_losses_seen(&self, draft: &mut Draft) -> Result<()> {
        dependencies::note_losses_seen(self.tables(), draft)
    }

    /// The draft's changes for a person, as JSON: `[{"audience", "table", "change", "content"}]`.
    /// Resolving a write's conflicts is listed as a delete from `circlestore_conflicts`.
    pub fn describe(&self, draft: &Draft) -> String {
        draft::describe(
            &self.catalog,
            draft,
            crate::schema::LATEST,
            draft::Listing::AsSent,
        )
    }

    /// Drafts the writes that make rejected ones again.
    pub fn retrier(&self) -> crate::Retrier<'_> {
        crate::Retrier(self.tables())
    }

    /// Says whether the rows are older than some that the app has been shown. Its queries then fail as they do
    /// while the store is being installed.
    pub fn set_outdated(&mut self, is_outdated: bool) {
        self.sandbox.set_outdated(is_outdated)
    }

    /// What [`set_outdated`](Self::set_outdated) has said.
    pub fn is_outdated(&self) -> bool {
        self.sandbox.is_outdated()
    }

    /// Says whose device this is, for the SQL function `circlestore_user()`.
    pub fn set_user(&mut self, user: Option<UserId>) {
        self.sandbox.set_user(user)
    }

    /// A write that moves the row of `table` in `from` whose primary key, without the audience, is
    /// `key`.
    pub fn draft_move(
        &self,
        table: &str,
        key: &[Value],
        from: Audience,
        to: Audience,
    ) -> Result<Draft> {
        moving::draft_move(self.tables(), table, key, from, to)
    }

    /// Copies the synced tables, the local ones, these system tables and the schema's views into an
    /// empty database, inside a transaction. Keys and types are kept, and no rule, default or
    /// trigger.
    pub fn copy_plainly(&self, system_tables: &[&str], to: &Connection) -> Result<()> {
        plain_copy::copy_plainly(self.tables(), system_tables, to)
    }

    /// The tables behind one query, through any views.
    ///
    /// They are taken from its compiled program, because SQLite's authorizer is not told of a table
    /// that is only joined with `USING`. A virtual table may read anything.
    pub fn tables_read_by(&self, sql: &str) -> Result<TableSet> {
        reads::tables_read_by(&self.connection, &self.sandbox, sql)
    }

    /// The tables that have changed since the last call, or may have. Until the first call, and
    /// after [`ignore_changes`](Self::ignore_changes), nothing is noted and the answer is all of
    /// them.
    pub fn take_changed_tables(&self) -> TableSet {
        self.sandbox.take_changed_tables()
    }

    /// Stops noting which tables change. It also stands for a change that the hook cannot see:
    /// another process's, or one that visits no row.
    pub fn ignore_changes(&self) {
        self.sandbox.ignore_changes()
    }

    /// Begins one write, inside a transaction. Its statements go through
    /// [`execute`](Self::execute).
    pub fn start_capture(&mut self) -> Result<()> {
        self.replace_refused_triggers()?;
        recorder::start_capture(
            &self.connection,
            &self.catalog,
            &self.sandbox,
            &self.local_tables,
            self.is_transaction_empty(),
        )
    }

    /// Sets the number that goes into each integer key that this device makes. It must differ from
    /// every other device's. Until this is called, a random one is used.
    pub fn set_device_number(&mut self, number: u16) {
        self.sandbox.set_device_number(number)
    }

    /// Makes the write in progress strict: it loses unless every row that it updates or removes is,
    /// at its place in the log, just as this device has it now.
    pub fn make_strict(&mut self) -> Result<()> {
        self.sandbox.make_strict()
    }

    /// The circles in which the open capture has touched a row, even one that was then rolled back.
    /// Delete actions do not count.
    pub fn captured_circles(&self) -> BTreeSet<CircleId> {
        recorder::captured_circles(&self.catalog, &self.sandbox)
    }

    /// Ends the write and returns its net changes. Whatever the outcome, the synced tables are left
    /// as they were before the capture: [`apply_tentative`](Self::apply_tentative) puts the changes
    /// in.
    pub fn finish_capture(&mut self) -> Result<Draft> {
        recorder::finish_capture(self.tables(), &self.sandbox, &self.local_tables)
    }

    /// Takes back the statements of the capture in progress, if there is one. The transaction goes
    /// on.
    pub fn abandon_capture(&mut self) -> Result<()> {
        recorder::abandon_capture(&self.connection, &self.sandbox)
    }

    /// As [`finish_capture`](Self::finish_capture), for a store that had no rows before and may now
    /// have any number. The result is to be queued in this order.
    pub fn finish_first_capture(&mut self) -> Result<Vec<FirstRows>> {
        splitting::finish_first_capture(self.tables(), &self.sandbox, &self.local_tables)
    }

    /// The write that inserts them. Those before them must be shown already.
    pub fn draft_first_rows(&self, edits: FirstRows) -> Result<Draft> {
        splitting::draft_first_rows(self.tables(), edits)
    }

    /// Replaces what the app's `last_insert_rowid()`, `changes()` and `total_changes()` give, and returns what they gave.
    pub fn replace_counters(&self, counters: crate::AppCounters) -> crate::AppCounters {
        self.sandbox.replace_counters(counters)
    }

    /// Runs statements that only read, on one snapshot. It needs no transaction, and takes no write
    /// lock. Each statement takes as many of `params`, in order, as it has placeholders.
    pub fn query(&self, sql: &str, params: &[Value]) -> Result<ResultSet> {
        let query = || sql::query(self.tables(), &self.sandbox, sql, params);
        if !self.searches.may_be_read_by(sql) {
            return query();
        }
        sql::on_one_snapshot(&self.connection, || {
            self.searches.require_whole(&self.connection, sql)?;
            query()
        })
    }

    /// Whether every statement compiles and only reads, so that [`query`](Self::query) can run
    /// them.
    pub fn is_read_only(&self, sql: &str) -> bool {
        sql::is_read_only(self.tables(), &self.sandbox, sql)
    }

    /// Passes if this is one query, which compiles and takes these parameters. It is not run. While
    /// the store is being installed there is no telling, and anything passes.
    pub fn check_query(&self, sql: &str, params: &[Value]) -> Result<()> {
        sql::check_query(self.tables(), &self.sandbox, sql, params)
    }

    /// Runs the statements by which a schema file writes its seed rows, as the write in progress.
    /// SQLite numbers these rows itself, so this is only for a store that no other device has yet.
    pub fn execute_seeds(&mut self, schema_file: &str) -> Result<()> {
        let stages = [WriteStage::SeedsBeforeTriggers, WriteStage::Seeds];
        for (stage, seeds) in stages
            .into_iter()
            .zip(Schema::seeds_around_first_trigger(schema_file))
        {
            self.sandbox.set_stage(stage)?;
            self.execute(&seeds, &[])?;
        }
        Ok(())
    }

    /// As [`query`](Self::query), but it fails as soon as the statements turn out not to be short.
    pub fn short_query(&mut self, sql: &str, params: &[Value]) -> Result<ResultSet> {
        let mut rounds = 0;
        let is_too_long = move || {
            rounds += 1;
            rounds == SHORT_QUERY_ROUNDS
        };
        (self.sandbox.progress()).watch(is_too_long, || self.query(sql, params))
    }

    /// Runs statements as part of the write that [`start_capture`](Self::start_capture) began.
    ///
    /// After an error the write can go on, as in SQLite, unless
    /// [`in_transaction`](Self::in_transaction) has become false.
    pub fn execute(&mut self, sql: &str, params: &[Value]) -> Result<ResultSet> {
        if !recorder::is_capturing(&self.connection, &self.sandbox) {
            return Err(Error::RolledBack);
        }
        sql::check_rowids(self.tables(), &self.sandbox, sql)?;
        let sql = self.catalog.schema().rewrite(sql);
        self.level_searches_for(&sql)?;
        self.complete_searches_for(&sql)?;
        sql::run_app_sql(
            self.tables(),
            &self.sandbox,
            StatementOrigin::AppWrite,
            &sql,
            params,
        )
    }
}

// The fold.
impl Rows {
    pub(super) fn folding(&mut self) -> Folding<'_> {
        Folding::new(
            Tables::new(&self.connection, &self.catalog),
            &*self.entropy,
            &mut self.digests,
            &mut self.changes,
            &mut self.fold,
        )
    }

    /// Decides the write at `position`, the next in the log. Tentative writes must be undone.
    ///
    /// The store's part is decided first, alone. Then each circle, alone, whether it has a part or
    /// only rows that the store's deletes reach.
    pub fn fold(&mut self, position: Position, write: &FoldInput<'_>) -> Result<Verdicts> {
        self.folding().fold(position, write)
    }

    /// As [`fold`](Self::fold), while the `later` tentative writes are in the tables.
    pub fn fold_beneath(
        &mut self,
        position: Position,
        write: &FoldInput<'_>,
        later: Option<&dyn LaterWrites>,
    ) -> Result<Verdicts> {
        self.folding().fold_beneath(position, write, later)
    }

    /// Decides a write that is the first of the tentative ones in the tables, by recording what it
    /// has done there. Its rows are not touched, so neither are the writes on top of it.
    ///
    /// That is sound because the write has read nothing that has changed since, and because the
    /// tentative fold is the stricter one: the orphan rule only spares parts that would lose.
    /// Returns `None`, having done nothing, if the log has another variant of the write, or if it
    /// loses for a reason that only its position can give. It must then be undone and folded.
    pub fn confirm_in_place(
        &mut self,
        position: Position,
        write: &FoldInput<'_>,
        undo: Undo,
    ) -> Result<Option<Verdicts>> {
        // An earlier library sent it. The tentative fold has gone by the newest rules.
        if self.format_at(position)? < StoreFormat::NEWEST {
            return Ok(None);
        }
        self.folding().confirm_in_place(position, write, undo)
    }

    /// How far a lagging circle has come, or [`Position::START`].
    pub fn lagging_position(&self, circle: CircleId) -> Result<Position> {
        self.fold
            .replays()
            .lagging_position(&self.connection, circle)
    }

    /// Notes that a circle is still at `position`, after a load of the store. [`fold_lagging`] and
    /// [`end_lag`] must bring it level before any database but a staging copy can commit.
    ///
    /// [`fold_lagging`]: Self::fold_lagging
    /// [`end_lag`]: Self::end_lag
    pub fn lag(&mut self, circle: CircleId, position: Position) -> Result<()> {
        self.folding().lag(circle, position)
    }

    /// Reads the reference history for a replay from `position`, which its first write would
    /// otherwise do under the write lock. A transaction that only reads is enough.
    pub fn prepare_replay(&mut self, position: Position) -> Result<()> {
        self.folding().prepare_replay(position)
    }

    /// Decides the circle's part of the write at `position`, as its readers did then. Other parts
    /// are ignored.
    ///
    /// The store must have been folded to `position` or beyond. **Tentative writes must be
    /// undone**, because a store value of which the reference history has no later news is looked
    /// up in the store's tables.
    pub fn fold_lagging(
        &mut self,
        circle: CircleId,
        position: Position,
        write: &FoldInput<'_>,
    ) -> Result<Verdicts> {
        self.folding()
            .fold_lagging(circle, position, write, false)
            .map_err(|error| error.in_audience(circle.into()))
    }

    /// The same, straight after another write of this circle's, in the same transaction. It spares
    /// looking whether the store's reference history has changed.
    pub fn fold_next_lagging(
        &mut self,
        circle: CircleId,
        position: Position,
        write: &FoldInput<'_>,
    ) -> Result<Verdicts> {
        self.folding()
            .fold_lagging(circle, position, write, true)
            .map_err(|error| error.in_audience(circle.into()))
    }

    /// Takes a lagging circle, whose writes up to `position` have all been folded, through the
    /// store's deletes up to there. Its [`digest`](Self::digest) is then the one that it had at
    /// `position`. Tentative writes must be undone.
    pub fn advance_lagging(&mut self, circle: CircleId, position: Position) -> Result<()> {
        self.folding()
            .advance_lagging(circle, position)
            .map_err(|error| error.in_audience(circle.into()))
    }

    /// The same, where `position` is the store's. The circle is then level, and lags no more.
    pub fn end_lag(&mut self, circle: CircleId, position: Position) -> Result<()> {
        self.folding()
            .end_lag(circle, position)
            .map_err(|error| error.in_audience(circle.into()))
    }

    /// Applies one of this device's undecided writes, beneath the `later` ones.
    ///
    /// It is the same fold, without the orphan rule, and it adds nothing to conflicts, the
    /// reference history or digests. `lost_before` says which of the device's earlier writes do not
    /// hold, beyond those lost in the log.
    pub fn apply_tentative(
        &mut self,
        write: &FoldInput<'_>,
        lost_before: &dyn Fn(WriteId) -> bool,
        later: Option<&dyn LaterWrites>,
    ) -> Result<Tentative> {
        tentative::apply_tentative(self.tables(), write, lost_before, later)
    }

    /// Whether a write would hold if it were the next in the log: all its parts, or none. It changes nothing.
    /// Tentative writes must be undone.
    pub fn try_out(&self, write: &FoldInput<'_>) -> Result<Verdicts> {
        tentative::try_out(self.tables(), write)
    }

    /// The tables in which the tentative writes are.
    pub fn shown(&self) -> ShownRows<'_> {
        tentative::shown(self.tables())
    }

    /// Frees the index of the reference history that replays have built in memory.
    pub fn release_replay_memory(&mut self) {
        self.fold.release_replay_memory();
    }
}

// Digests, tracked changes and the other records beside the rows.
impl Rows {
    /// Starts noting which rows change after `from`, the audience's position now, unless that is
    /// being done. Only a tracked audience can be exported. A purge ends it, and an import moves
    /// its start.
    pub fn track(&mut self, audience: Audience, from: Position) -> Result<()> {
        self.changes.track(&self.connection, audience, from)
    }

    /// Stops noting which rows change, on a device that is to publish no more checkpoints of the
    /// audience for now.
    pub fn stop_tracking(&mut self, audience: Audience) -> Result<()> {
        self.changes.stop_tracking(&self.connection, audience)
    }

    /// The earliest position from which the audience's changes are known. A delta checkpoint of the
    /// store also needs the reference history from there: see
    /// [`reference_history_start`](Self::reference_history_start).
    pub fn tracked_since(&self, audience: Audience) -> Result<Option<Position>> {
        changes::since(&self.connection, audience)
    }

    /// Forgets which rows changed up to `through`, and which of a circle's parts lost long before
    /// that. The audience must have reached `through`.
    pub fn forget_changes(&mut self, audience: Audience, through: Position) -> Result<()> {
        self.changes.forget_changes(
            Tables::new(&self.connection, &self.catalog),
            audience,
            through,
        )
    }

    /// At least those rows that have changed after a position, if the audience has been tracked for so long.
    pub fn changed_after(
        &self,
        audience: Audience,
        position: Position,
    ) -> Result<Option<crate::ChangedRows<'_>>> {
        if self.tracked_since(audience)?.is_none_or(|it| it > position) {
            let recent = crate::state::recent_changes::after(&self.connection, audience, position)?;
            return Ok(recent.map(|keys| crate::ChangedRows::new(self.tables(), keys)));
        }
        let (mut changed, mut bookmark) = (
            crate::ChangedRows::new(self.tables(), Default::default()),
            Bookmark::after(position),
        );
        loop {
            let (keys, is_last) = self.next_changes(audience, &mut bookmark)?;
            changed.extend(keys);
            if is_last {
                return Ok(Some(changed));
            }
        }
    }

    /// The next batch of changed keys, and whether it is the last.
    pub(crate) fn next_changes(
        &self,
        audience: Audience,
        bookmark: &mut Bookmark,
    ) -> Result<(Vec<changes::Change>, bool)> {
        self.changes
            .next_changes(&self.connection, audience, bookmark)
    }

    /// Each audience that has records of deleted rows, with those that are older than the retention by this
    /// device's clock.
    pub fn expired_deletions(&self) -> Result<BTreeMap<Audience, Option<Expired>>> {
        let mut all = forgetting::expired(&self.connection, self.entropy.unix_ms())?;
        for (&audience, expired) in &mut all {
            if let Some(Expired { through, .. }) = *expired
                && !self.tables().has_records_to_forget(audience, through)?
            {
                *expired = None;
            }
        }
        Ok(all)
    }

    /// A circle whose checkpoints end before this position holds back reference history that is past the retention.
    pub fn last_forgotten_history(&self) -> Result<Position> {
        self.tables().last_forgotten_history()
    }

    /// Whether [`forget_deletions`](Self::forget_deletions) would have anything to do.
    pub fn has_deletions_from(&self, audience: Audience, through: Position) -> Result<bool> {
        self.tables().has_records_from(audience, through)
    }

    /// Follows the write at `position`, which forgets the audience's deleted rows up to `through`. The audience
    /// must have reached `position`, and tentative writes must be undone.
    pub fn forget_deletions(
        &mut self,
        audience: Audience,
        position: Position,
        through: Position,
    ) -> Result<()> {
        self.folding().forget_deletions(audience, position, through)
    }

    /// The digest of an audience's confirmed state. For a loading circle, of its state so far.
    pub fn digest(&self, audience: Audience) -> Result<Hash> {
        self.digests.digest(self.tables(), audience)
    }

    /// The same digest, from a scan of every row. Tentative writes must be undone.
    pub fn recompute_digest(&self, audience: Audience) -> Result<Hash> {
        digest::recompute_digest(self.tables(), audience)
    }

    /// Declares an imposter for the table or index called `original`, unless there is one. Its
    /// `definition` is what follows the name in CREATE TABLE, and must describe the same b-tree.
    pub(crate) fn declare_imposter(
        &mut self,
        name: &str,
        original: &str,
        definition: &str,
        key: Option<&crate::state::imposters::KeyIndex>,
    ) -> Result<()> {
        // Moving a row back to its rowid would edit indexes that are out of date.
        self.sandbox.state().forget_rowids(original);
        self.imposters
            .declare_imposter(&self.connection, name, original, definition, key)
    }

    /// No statement may be running.
    pub(crate) fn forget_imposters(&mut self) {
        self.imposters.forget_imposters(&self.connection)
    }

    /// Whether a circle's state needs a write of the store after `cut`. Tentative writes must be undone.
    pub fn is_tied_to_store_after(&self, circle: CircleId, cut: Position) -> Result<bool> {
        crate::fold::ties::is_tied_after(self.tables(), circle, cut)
    }

    /// A circle can be replayed from this position or any later one.
    pub fn reference_history_start(&self) -> Result<Position> {
        reference_history::reference_history_start(self.tables())
    }

    /// What the open transaction's folds have added to the conflicts that the app sees, since the
    /// last call.
    pub fn take_new_conflicts(&mut self) -> Vec<NewConflicts> {
        self.fold.take_new_conflicts()
    }
}

// Local tables.
impl Rows {
    /// Notes, from the next transaction on, which rows change in the local tables and in `tables`.
    pub fn start_noting_edits(&mut self, tables: &[String]) -> Result<()> {
        edits::start_noting_edits(&self.connection, &self.local_tables, tables)
    }

    /// Ends what [`start_noting_edits`](Self::start_noting_edits) began, if it did.
    pub fn stop_noting_edits(&mut self) -> Result<()> {
        edits::stop_noting_edits(&self.connection)
    }

    /// Deletes the local rows that reference a circle which the device has lost.
    pub fn purge_local(&mut self, circle: CircleId) -> Result<()> {
        self.local_tables.purge_local(&self.connection, circle)
    }
}

// What a checkpoint or a copy of an existing database needs.
impl Rows {
    pub(crate) fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    pub(crate) fn unix_ms(&self) -> u64 {
        self.entropy.unix_ms()
    }

    pub(crate) fn searches(&self) -> &Searches {
        &self.searches
    }

    pub(crate) fn load_target(&mut self) -> LoadTarget<'_> {
        LoadTarget {
            tables: Tables::new(&self.connection, &self.catalog),
            digests: &mut self.digests,
            index_edits: &mut self.index_edits,
            recent: &mut self.changes.recent,
        }
    }

    /// Notes that a circle which is being loaded will stand at `position`, behind the store.
    pub(crate) fn start_replay(&mut self, circle: CircleId, position: Position) {
        self.fold.start_replay(circle, position);
    }

    /// Notes that the open transaction changes SQLite's schema.
    pub(crate) fn note_schema_change(&mut self) {
        self.schema_version = None;
    }
}

/// What a load writes to. It bypasses the fold, so it keeps the digests up itself.
pub(crate) struct LoadTarget<'a> {
    tables: Tables<'a>,
    digests: &'a mut Digests,
    index_edits: &'a mut UnsortedEdits,
    recent: &'a mut RecentChanges,
}

impl<'a> LoadTarget<'a> {
    pub(crate) fn digest(&mut self, audience: Audience) -> &mut digest::Sum {
        self.digests.of(audience)
    }

    /// For the audience's records of deleted rows, as they are at `at`.
    pub(crate) fn filing(&mut self, audience: Audience, at: Position) -> Filing<'_> {
        Filing {
            tables: self.tables,
            audience,
            digest: self.digests.of(audience),
            at,
        }
    }

    pub(crate) fn recent_changes(&mut self) -> &mut RecentChanges {
        self.recent
    }

    pub(crate) fn index_edits(&mut self) -> &mut UnsortedEdits {
        self.index_edits
    }

    pub(crate) fn tables(&self) -> Tables<'a> {
        self.tables
    }
}
