//! Following a migration that rewrites tables, in one audience.
//!
//! Like an erasure, it is a step in each audience's fold at the migration's position, and its edits
//! reach digests and delta checkpoints as a write's do. It has three stages:
//!
//! 1. Each table gets its new rows. In a table without an audience column SQLite has made them, and
//!    they are compared with the old ones. In the others each row is converted by itself.
//! 2. The rows whose parents have gone meanwhile are dealt with.
//! 3. New and changed references are checked.
//!
//! A rule that a row breaks in a table without an audience column makes the migration lose, since
//! every reader sees that. Any other row that breaks one is set aside.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, CircleId, Position};
use rusqlite::Connection;

use super::{
    Folding, confirmed::Confirmed, erasure::ROWS_IN_A_SLICE, identities::FormerRows, merge::Merged,
    rebirths::Rebirths, row_size::MigrationBound, verdict,
};
use crate::{
    Error, Identity, Loss, Result, Value,
    key::Key,
    schema::{OnDelete, Reference, ReferenceId, Rewrite, SideEffectKind, Table, TableId, quote},
    state::{
        catalog::{Catalog, can_cross},
        conflicts::{Conflict, Origin},
        deleted_parents::DeletedParent,
        deletions::legacy::vacated::KeyMoves,
        deletions::superseding::cleared_by,
        earlier_rows::EarlierRows,
        edit::RowEdit,
        reference_history::{Gone, ReferenceHistory},
        tables::{StoredValue, Tables},
    },
    value::Row,
};

/// A slice of rows also ends at about this many bytes.
const BYTES_IN_A_SLICE: usize = 4 << 20;
/// How many rows are set aside before they are stored. Each slice is sorted by itself, so every
/// device uses this number.
const CONFLICTS_IN_A_SLICE: usize = 256;

/// What a migration's statements leave to be followed in the store.
#[derive(Default)]
pub(crate) struct StoreEffects<'a> {
    /// The rows that they may have changed.
    pub(crate) earlier: &'a [EarlierRows],
    /// The values that the reference history is to follow no further.
    pub(crate) ended: Vec<Gone>,
    /// Whether the keys of the rows that have gone are [retired](crate::state::retired_keys).
    pub(crate) retires_keys: bool,
    /// Whether it may update the primary key of a table that nothing has ever referenced.
    pub(crate) updates_keys: bool,
    /// The bound on its rows' size, if it has one.
    pub(crate) bound: Option<MigrationBound>,
}

impl Folding<'_> {
    /// Follows the migration at `position` in the store, once its statements have run. It fails with the rule
    /// that makes the migration lose.
    pub(crate) fn migrate_store(
        &mut self,
        position: Position,
        effects: StoreEffects<'_>,
    ) -> Result<()> {
        let retires_keys = effects.retires_keys;
        self.rewrite(Audience::Store, position, effects, false)?;
        if retires_keys {
            for revision in self.tables.pass_on_used_keys(position)? {
                self.digests.of(Audience::Store).follow_version(&revision);
            }
        }
        self.erase(Audience::Store, position)
    }

    /// Then follows it in every circle that the device has. No circle can object.
    pub(crate) fn migrate_circles(&mut self, position: Position) -> Result<()> {
        let (catalog, mut circles) = (self.tables.catalog(), BTreeSet::new());
        let before = &catalog.at(Position(position.0 - 1)).schema();
        let rewritten = before.rewrites_at(position).map(|it| &before[it.table]);
        for table in rewritten.chain(before.cut_at(position)) {
            let mut last = String::new();
            while let Some(audience) = next_audience(self.tables.connection(), table, &last)? {
                circles.extend(audience.circle());
                last = audience.to_string();
            }
        }
        if catalog.schema().cut_at(position).next().is_some() {
            let with_records = self.tables.circles_with_records()?;
            circles.extend(with_records.iter().filter_map(|it| it.circle()));
        }
        // A rebuilt table is still empty, and the circles that it will hold have been found above.
        if let Some((origin, deaths)) =
            ReferenceHistory(self.tables.connection()).deaths_at(position)?
        {
            let reached = self
                .confirmed(origin, false, false)
                .fold
                .circles_reached_by(&deaths)?;
            circles.extend(reached.into_iter().filter_map(|it| it.circle()));
        }
        (circles.into_iter()).try_for_each(|circle| {
            self.follow_migration(circle, position, false)
                .map_err(|error| error.in_audience(circle.into()))
        })
    }

    /// Follows it in a circle that has been folded up to there. The store may be ahead of one that
    /// is `behind`.
    pub(super) fn follow_migration(
        &mut self,
        circle: CircleId,
        position: Position,
        behind: bool,
    ) -> Result<()> {
        verdict(self.rewrite(circle.into(), position, StoreEffects::default(), behind))?
            .map_err(|_| Error::Damaged("schema"))?;
        self.erase(circle.into(), position)?;
        match ReferenceHistory(self.tables.connection()).deaths_at(position)? {
            Some((origin, deaths)) => {
                (self.confirmed(origin, false, behind)).follow(circle.into(), &deaths, Vec::new())
            }
            None => Ok(()),
        }
    }

    fn rewrite(
        &mut self,
        audience: Audience,
        position: Position,
        effects: StoreEffects<'_>,
        behind: bool,
    ) -> Result<()> {
        let latest = self.tables.catalog();
        let mut confirmed = self.confirmed(Origin::of_migration(position), false, behind);
        confirmed.retires_keys = effects.retires_keys;
        let mut rewriting = Rewriting::new(confirmed, audience)?;
        (effects.earlier.iter()).try_for_each(|rows| rewriting.compare(rows, &effects))?;
        let rewrites = latest.schema().rewrites().iter().enumerate();
        let mut cut = Vec::new();
        for (index, rewrite) in rewrites.filter(|(_, it)| it.position == position) {
            let table = &latest.schema()[rewrite.table];
            if table.can_hold(audience) {
                rewriting.doubt_new_references(table);
                if table.audience.is_some() && (rewrite.is_rebuilt || rewrite.conversion.is_some())
                {
                    rewriting.convert_all(latest.at(Position(position.0 - 1)), index, rewrite)?;
                }
                let has_lost_a_column = table
                    .columns
                    .iter()
                    .any(|it| it.since < position && it.past.dropped == Some(position));
                cut.extend(
                    [Some(table.id), rewrite.former]
                        .into_iter()
                        .flatten()
                        .filter(|_| has_lost_a_column),
                );
            }
        }
        rewriting.settle_references()?;
        rewriting.end(effects.ended);
        rewriting.finish()?;
        self.erased.extend(cut);
        Ok(())
    }
}

/// The first audience after this text that has rows in the table, if it has an audience column.
fn next_audience(connection: &Connection, table: &Table, after: &str) -> Result<Option<Audience>> {
    let Some(column) = table
        .audience
        .map(|it| quote(&table.columns[it.column].name))
    else {
        return Ok(None);
    };
    let select = format!(
        "SELECT min({column}) FROM {} WHERE {column} > ?",
        quote(&table.name)
    );
    let mut select = connection.prepare_cached(&select)?;
    let next = select.query_row([after], |row| {
        Ok(row
            .get_ref(0)?
            .as_str_or_null()
            .map(|it| it.map(str::parse).transpose()))
    })?;
    next.ok().and_then(Result::ok).ok_or(Error::STRAY_ROW)
}

/// A referenced value that a row no longer has.
struct GivenUp {
    references: Vec<ReferenceId>,
    values: Vec<Value>,
    /// Whether that row is still there, with another value.
    is_changed: bool,
}

struct Rewriting<'a> {
    confirmed: Confirmed<'a>,
    tables: Tables<'a>,
    audience: Audience,
    position: Position,
    /// False under the rules of format 5, by which a migration could spoil rows that it did not name.
    is_careful: bool,
    /// The rows, before and after, that wait for others to give up a unique value.
    lifted: Vec<(Row, Row)>,
    /// Those that have been set aside and are not yet stored.
    conflicts: Vec<Conflict>,
    /// The values whose children have yet to be looked at. Another row may have taken one over.
    given_up: BTreeMap<Key, GivenUp>,
    /// The references whose rows may lack their parents.
    doubtful: BTreeSet<ReferenceId>,
    /// For the reference history: the store's values that rows have taken, those that have died,
    /// and the deleted rows.
    taken: BTreeSet<Key>,
    deaths: Vec<Gone>,
    remains: BTreeMap<Key, DeletedParent>,
    /// `None` before format 9.
    rebirths: Option<Rebirths<'a>>,
    former: FormerRows<'a>,
    /// In format 8, the keys of the rows that it deletes and inserts.
    moves: KeyMoves,
    /// Those under which it does both.
    replaced: KeyMoves,
}

impl<'a> Rewriting<'a> {
    fn new(confirmed: Confirmed<'a>, audience: Audience) -> Result<Self> {
        let (tables, position) = (confirmed.fold.tables, confirmed.fold.position);
        Ok(Self {
            tables,
            position,
            is_careful: tables.rules_at(position)?.history_follows_migrations,
            lifted: Vec::new(),
            rebirths: Rebirths::new(tables, audience, position)?,
            former: FormerRows::new(confirmed.fold, audience),
            confirmed,
            audience,
            conflicts: Vec::new(),
            given_up: BTreeMap::new(),
            doubtful: BTreeSet::new(),
            taken: BTreeSet::new(),
            deaths: Vec::new(),
            remains: BTreeMap::new(),
            moves: KeyMoves::default(),
            replaced: KeyMoves::default(),
        })
    }

    fn table(&self, id: TableId) -> &'a Table {
        &self.tables.catalog().schema()[id]
    }

    fn doubt_new_references(&mut self, table: &Table) {
        for (id, reference) in table.references_with_ids() {
            // Its parents' values may have changed too, and not in the same way.
            let is_converted = self.is_careful && table.audience.is_some() && self.may_rewrite(id);
            if reference.since == self.position || is_converted {
                self.doubtful.insert(id);
            }
        }
    }

    /// Whether the migration may have given a reference's columns new values.
    fn may_rewrite(&self, id: ReferenceId) -> bool {
        let (catalog, table) = (self.tables.catalog(), self.table(id.child));
        let mut rewrites =
            (catalog.schema().rewrites_at(self.position)).filter(|it| it.table == table.id);
        if table.audience.is_none() {
            return rewrites.any(|it| it.may_change_rows);
        }
        let mut outputs = rewrites
            .flat_map(|it| &it.conversion)
            .flat_map(|it| &it.outputs);
        outputs.any(|it| !it.only_fills && catalog.reference(id).columns.contains(&it.column))
    }

    /// Finds the edits that SQLite has made to a table.
    fn compare(&mut self, earlier: &EarlierRows, store: &StoreEffects<'_>) -> Result<()> {
        let (tables, table, position) = (self.tables, self.table(earlier.table), self.position);
        let edit = |old, new| RowEdit {
            table: table.id,
            old,
            new,
        };
        let bounded = |edit: RowEdit| match store.bound {
            Some(bound) => bound.check(table, position, &edit).map(|()| edit),
            None => Ok(edit),
        };
        let has = |kind| self.has_had(table.id, kind);
        let may_change_keys = has(SideEffectKind::KeyAssigned);
        let may_replace_rows = has(SideEffectKind::Refilled)
            || has(SideEffectKind::Seeded) && has(SideEffectKind::Emptied);
        // A rebuild may leave a row out of its copy, and insert another there.
        let may_substitute_rows = has(SideEffectKind::Sifted)
            && (has(SideEffectKind::Seeded) || has(SideEffectKind::Filled));
        // Which row has become which cannot be told, since two may have swapped their keys. Late changes lose
        // for that, but children could not follow.
        let is_free =
            store.updates_keys && tables.catalog().schema().children(table).next().is_none();
        let must_stay =
            self.is_careful && may_change_keys && !is_free && table.past.dropped.is_none();
        earlier.scan(tables, |old| {
            let new = tables.row(table, &old)?;
            if must_stay && new.as_ref() != Some(&old) {
                let detail = format!("it updates the primary key of rows of {}", table.name);
                return Err(Loss::SchemaChanged.because(detail));
            }
            if let Some(new) = &new
                && self.claims_unseen(table, &old, new)?
            {
                (self.confirmed)
                    .revise(self.audience, &[edit(Some(old.clone()), Some(new.clone()))])?;
            }
            let may_be_another = match self.rebirths {
                // As in a write, a row that is put in another's place is an edit where the table merges inserts.
                Some(_) if table.merges_inserts => may_change_keys,
                Some(_) => may_replace_rows || may_change_keys || may_substitute_rows,
                None => may_replace_rows,
            };
            let successor = match &new {
                Some(new) if may_be_another && self.is_another_row(table, &old, new)? => {
                    Some(new.clone())
                }
                _ => None,
            };
            if let Some(new) = successor.as_ref().filter(|_| self.rebirths.is_none()) {
                let replacement = [edit(Some(old.clone()), None), edit(None, Some(new.clone()))];
                self.replaced
                    .add(tables, position, &replacement, &BTreeMap::new())?;
            }
            self.note(bounded(edit(Some(old), new))?)?;
            if let Some((rebirths, new)) = self.rebirths.as_mut().zip(successor) {
                rebirths.note_replacement(table, &new);
                self.refuse_passing_children_on(table, &new)?;
            }
            Ok(())
        })?;
        earlier.scan_newcomers(tables, |new| match table.audience_of(&new) {
            Some(Audience::Store) => {
                self.note(bounded(edit(None, Some(new.clone())))?)?;
                self.refuse_passing_children_on(table, &new)
            }
            _ => Err(Loss::CheckFailed
                .because(format!("a new row of {} is not the store's", table.name))),
        })
    }

    /// Refuses a new row that has a deleted one's referenced value, if that one's children would become its own.
    ///
    /// Nobody can see whether circles have any. In the store, as in a write, children stay by a reference with no delete
    /// action. So do those of a table that the migration fills again too, and those whose references it works out anew.
    fn refuse_passing_children_on(&self, table: &Table, new: &Row) -> Result<()> {
        let (catalog, position) = (self.tables.catalog(), self.position);
        for key in catalog.referenced_keys(table.id) {
            let has_passed =
                |it: &Rebirths| it.has_passed_on(&Key::of(table.id, &key.columns, new));
            let Some(values) = key
                .values(new)
                .filter(|_| self.rebirths.iter().any(has_passed))
            else {
                continue;
            };
            for &id in &key.references {
                let reference = catalog.reference(id);
                let would_be_taken = reference.on_delete != OnDelete::Restrict
                    && !self.has_had(id.child, SideEffectKind::Emptied);
                if (reference.since < position || table.since == position)
                    && self.table(id.child).since < position
                    && !self.assigns_to(id)
                    && reference.holds_at(position)
                    && (can_cross(catalog.schema(), id)
                        || would_be_taken && !self.children(id, &values)?.is_empty())
                {
                    return Err(Loss::CannotReplace.because(format!(
                        "{}, which the migration replaces",
                        catalog.describe_reference(id)
                    )));
                }
            }
        }
        Ok(())
    }

    /// Whether the migration gives new values to a reference's own columns.
    fn assigns_to(&self, id: ReferenceId) -> bool {
        let catalog = self.tables.catalog();
        let (schema, columns) = (catalog.schema(), &catalog.reference(id).columns);
        let rewrites = schema
            .rewrites_at(self.position)
            .filter(|it| it.table == id.child);
        let mut outputs = rewrites
            .flat_map(|it| &it.conversion)
            .flat_map(|it| &it.outputs);
        let effects = schema.side_effects().iter();
        let mut effects = effects.filter(|it| (it.position, it.table) == (self.position, id.child));
        outputs.any(|it| !it.only_fills && columns.contains(&it.column))
            || effects.any(|it| {
                matches!(&it.kind, SideEffectKind::Assigned(_, to) if columns.iter().any(|id| to.contains(id)))
            })
    }

    /// Whether the migration has had this effect on a table.
    fn has_had(&self, table: TableId, kind: SideEffectKind) -> bool {
        let mut effects = self.tables.catalog().schema().side_effects().iter();
        effects.any(|it| (it.position, it.table, &it.kind) == (self.position, table, &kind))
    }

    /// Whether a `first` column has got a value by a statement that late writes do not go through. They
    /// must then lose to it, as they would to a write.
    fn claims_unseen(&self, table: &Table, old: &Row, new: &Row) -> Result<bool> {
        let is_claimed = |&id: &usize| {
            old[id] != new[id]
                && table.columns[id].merge.insists_on_version()
                && table.keeps(id, self.position)
        };
        let claimed = (0..new.len()).filter(is_claimed).collect();
        Ok(self.is_careful && self.is_beyond_conversion(table, (old, new), claimed)?)
    }

    /// Whether a row that a migration has put under a key differs from the one that it has deleted there.
    fn is_another_row(&self, table: &Table, old: &Row, new: &Row) -> Result<bool> {
        let columns = table.changeable_columns(self.position);
        let changed =
            columns.filter(|&id| table.columns[id].since < self.position && old[id] != new[id]);
        self.is_beyond_conversion(table, (old, new), changed.collect())
    }

    /// Whether one of these changed columns has another value than the migration's conversion gives it.
    fn is_beyond_conversion(
        &self,
        table: &Table,
        (old, new): (&Row, &Row),
        mut claimed: Vec<usize>,
    ) -> Result<bool> {
        if claimed.is_empty() {
            return Ok(false);
        }
        let catalog = self.tables.catalog();
        let mut rewrites = catalog.schema().rewrites().iter().enumerate();
        if let Some((index, rewrite)) =
            rewrites.find(|(_, it)| (it.position, it.table) == (self.position, table.id))
            && let Some(conversion) = &rewrite.conversion
            && let Ok(converted) = verdict(catalog.convert(index, conversion, old))?
        {
            for (output, value) in conversion.outputs.iter().zip(converted.values) {
                claimed.retain(|&id| id != output.column || new[id] != value);
            }
        }
        Ok(!claimed.is_empty())
    }

    /// Converts the audience's rows in the order of their keys, so the first to claim a unique value
    /// keeps it. `before` has the tables that they are in.
    fn convert_all(&mut self, before: &Catalog, index: usize, rewrite: &Rewrite) -> Result<()> {
        let source = Tables::new(self.tables.connection(), before);
        // SQLite no longer checks the NOT NULL of a column that has been dropped since.
        let mut columns = self.table(rewrite.table).columns.iter();
        let is_unchecked = columns.any(|it| it.not_null && it.past.dropped > Some(self.position));
        if !rewrite.may_change_rows
            && !is_unchecked
            && self.tables.move_whole(source, rewrite, self.audience)?
        {
            return Ok(());
        }
        let mut last = None;
        loop {
            let (mut rows, mut bytes) = (Vec::new(), 0);
            last = source.scan_in_order(
                &before.schema()[rewrite.table],
                self.audience,
                last.as_ref(),
                |row| {
                    rows.push(row.clone());
                    bytes += row.iter().map(Value::size).sum::<usize>();
                    Ok(rows.len() < ROWS_IN_A_SLICE && bytes < BYTES_IN_A_SLICE)
                },
            )?;
            for row in rows {
                self.convert(source, index, rewrite, row)?;
            }
            if last.is_none() {
                return self.put_back(self.table(rewrite.table));
            }
        }
    }

    /// Tries the lifted rows again, now that every other row has its new values.
    fn put_back(&mut self, table: &Table) -> Result<()> {
        for (old, new) in std::mem::take(&mut self.lifted) {
            let mut edit = RowEdit {
                table: table.id,
                old: None,
                new: Some(new.clone()),
            };
            if let Err(failure) = verdict(self.write(&edit))? {
                self.keep(table, (&old, &new), failure.loss)?;
                edit.new = None;
            }
            edit.old = Some(old);
            self.note(edit)?;
        }
        Ok(())
    }

    fn convert(
        &mut self,
        source: Tables<'_>,
        index: usize,
        rewrite: &Rewrite,
        mut old: Row,
    ) -> Result<()> {
        let (catalog, table) = (self.tables.catalog(), self.table(rewrite.table));
        let edit = |old, new| RowEdit {
            table: table.id,
            old,
            new,
        };
        if rewrite.is_rebuilt {
            source.write_one(&edit(Some(old.clone()), None))?;
            let added = (0..old.len()).filter(|&id| table.columns[id].since >= self.position);
            added.for_each(|id| old[id] = catalog.defaults(table.id)[id].clone());
        }
        let stored = Some(old.clone()).filter(|_| !rewrite.is_rebuilt);
        let converted = rewrite
            .conversion
            .as_ref()
            .map(|it| Ok::<_, Error>((it, catalog.convert(index, it, &old)?)));
        let (mut new, mut is_kept) = (old.clone(), true);
        let mut failure = None;
        match verdict(converted.transpose())? {
            Ok(Some((conversion, converted))) => {
                let outputs = conversion.outputs.iter().zip(converted.values);
                outputs.for_each(|(output, value)| new[output.column] = value);
                is_kept = converted.is_kept;
            }
            Ok(None) => {}
            Err(error) => failure = Some(error.loss),
        }
        if failure.is_none() {
            let left_out = (0..new.len()).filter(|&id| table.columns[id].place.is_none());
            left_out.for_each(|id| new[id] = Value::Null);
            if is_kept && self.comes_to_name_no_user(table, &old, &new) {
                failure = Some(Loss::ParentMissing);
            } else if is_kept && stored.as_ref() != Some(&new) {
                let written = self.write(&edit(stored.clone(), Some(new.clone())));
                failure = verdict(written)?.err().map(|it| it.loss);
            }
        }
        if is_kept && failure.is_none() {
            return self.note(edit(Some(old), Some(new)));
        }
        self.tables.write_one(&edit(stored, None))?;
        // A row that has yet to be converted in place may still give the value up.
        if self.is_careful && !rewrite.is_rebuilt && failure == Some(Loss::UniqueTaken) {
            self.lifted.push((old, new));
            return Ok(());
        }
        failure.map_or(Ok(()), |loss| self.keep(table, (&old, &new), loss))?;
        self.note(edit(Some(old), None))
    }

    /// Whether the migration gives a row a reference to `circlestore_users` that cannot be anybody's id.
    fn comes_to_name_no_user(&self, table: &Table, old: &Row, new: &Row) -> bool {
        let users_at = |position| &table.permissions.at(position).user_columns;
        let is_new = |id: &usize| {
            old[*id] != new[*id] || !users_at(Position(self.position.0 - 1)).contains(id)
        };
        self.tables
            .catalog()
            .schema()
            .has_read_closely(self.position)
            && (users_at(self.position).iter()).any(|id| {
                is_new(id)
                    && table.keeps(*id, self.position)
                    && !new[*id].is_null()
                    && super::user_named_by(&new[*id]).is_none()
            })
    }

    /// Makes one edit, if it keeps the rules that held at the migration's position.
    fn write(&self, edit: &RowEdit) -> Result<()> {
        self.confirmed.fold.check_not_null(edit)?;
        self.tables.write_one(edit)
    }

    /// Follows an edit that has been written.
    fn note(&mut self, edit: RowEdit) -> Result<()> {
        if edit.old == edit.new {
            return Ok(());
        }
        let (table, edits) = (self.table(edit.table), std::slice::from_ref(&edit));
        self.confirmed.account_for(self.audience, edits)?;
        if let Some(rebirths) = &mut self.rebirths {
            rebirths.note(&edit)?;
        } else if table.since < self.position {
            (self.moves).add(self.tables, self.position, edits, &BTreeMap::new())?;
        }
        // A conversion is no change that a write could have minded, since late writes are converted too.
        if edit.new.is_none() {
            self.confirmed.revise(self.audience, edits)?;
        }
        self.supersede_nulled(table, edits)?;
        for (id, reference) in table.references_with_ids() {
            if edit.new.is_some() && edit.changes_any(&reference.columns) {
                self.doubtful.insert(id);
            }
        }
        for key in self.tables.catalog().referenced_keys(table.id) {
            let claim = |row: &Row| Some((Key::of(table.id, &key.columns, row), key.values(row)?));
            let (old, new) = (
                edit.old.as_ref().and_then(claim),
                edit.new.as_ref().and_then(claim),
            );
            if old.as_ref().map(|it| &it.0) == new.as_ref().map(|it| &it.0) {
                continue;
            }
            // No circle can have referenced a row of a new table.
            let is_history = self.audience == Audience::Store
                && key.in_reference_history
                && table.since < self.position;
            self.taken.extend(new.map(|it| it.0).filter(|_| is_history));
            if let Some((value, values)) = old {
                let given_up = GivenUp {
                    references: key.references.clone(),
                    values,
                    is_changed: edit.new.is_some(),
                };
                self.given_up.insert(value, given_up);
                if let Some(row) = edit.deleted().filter(|_| is_history) {
                    let parent = (table.id, row.clone(), self.identity_of(table, row)?);
                    self.remains.insert(Key::primary(table, row), parent);
                }
            }
        }
        Ok(())
    }

    /// Keeps the undo of an earlier delete from setting a reference that has been set since, and that these edits null again.
    fn supersede_nulled(&mut self, table: &Table, edits: &[RowEdit]) -> Result<()> {
        for (id, row, mut columns) in cleared_by(self.tables, edits, false) {
            // What a drop does to a record is the erasure's business.
            columns.retain(|&it| row[it].is_null() && table.keeps(it, self.position));
            if !columns.is_empty() && self.tables.rules_at(self.position)?.migrations_supersede {
                (self.confirmed.filing(self.audience))
                    .supersede([(id, row, columns)].into_iter())?;
            }
        }
        Ok(())
    }

    fn settle_references(&mut self) -> Result<()> {
        self.follow_given_up()?;
        for id in std::mem::take(&mut self.doubtful) {
            if self.tables.catalog().reference(id).holds_at(self.position) {
                self.check(id)?;
            }
        }
        self.follow_given_up()
    }

    /// Does to the children of each value that has died what their references say.
    fn follow_given_up(&mut self) -> Result<()> {
        let catalog = self.tables.catalog();
        while let Some((value, given_up)) = self.given_up.pop_first() {
            let GivenUp {
                references,
                values,
                is_changed,
            } = given_up;
            let is_claimed = self.taken.remove(&value) || self.is_claimed(&references, &values)?;
            if is_changed && self.is_careful {
                (references.iter())
                    .try_for_each(|&id| self.follow_change(id, &values, is_claimed))?;
            }
            if is_claimed {
                continue;
            }
            for id in references {
                let (table, reference) = (self.table(id.child), catalog.reference(id));
                if self.audience == Audience::Store && can_cross(catalog.schema(), id) {
                    self.deaths.push(Gone {
                        reference: id,
                        values: values.clone(),
                    });
                }
                if table.can_hold(self.audience) && reference.holds_at(self.position) {
                    self.children(id, &values)?
                        .into_iter()
                        .try_for_each(|row| self.bereave(id, row))?;
                }
            }
        }
        Ok(())
    }

    /// Deals with the rows that reference a value which their parent has changed for another. Nobody has
    /// deleted that parent, so no delete action is due, and they must not pass to a row that has
    /// [claimed](Self::is_claimed) the value unless the migration has changed them too.
    fn follow_change(&mut self, id: ReferenceId, values: &[Value], is_claimed: bool) -> Result<()> {
        let catalog = self.tables.catalog();
        let (table, reference) = (self.table(id.child), catalog.reference(id));
        if reference.since == self.position || !reference.holds_at(self.position) {
            return Ok(());
        }
        let is_rewritten = self.may_rewrite(id);
        let children = match table.can_hold(self.audience) && !(is_rewritten && is_claimed) {
            true => self.children(id, values)?,
            false => Vec::new(),
        };
        let reaches_circles = self.audience == Audience::Store && can_cross(catalog.schema(), id);
        if reaches_circles && !is_rewritten || table.audience.is_none() && !children.is_empty() {
            return Err(Loss::RowStillReferenced.because(format!(
                "{}, and the migration changes the value on only one side",
                catalog.describe_reference(id)
            )));
        }
        (children.into_iter()).try_for_each(|row| self.set_aside(table, row, Loss::ParentMissing))
    }

    /// Whether some row has a referenced value. One whose column a rebuild has left out has none.
    fn is_claimed(&self, references: &[ReferenceId], values: &[Value]) -> Result<bool> {
        let reference = self.tables.catalog().reference(references[0]);
        let (parent, mut columns) = (
            self.table(reference.parent),
            reference.parent_columns.iter(),
        );
        if !columns.all(|key| parent.columns[key.column].is_stored()) {
            return Ok(false);
        }
        let schema = self.tables.catalog().schema();
        let is_history =
            self.audience == Audience::Store && references.iter().any(|&id| can_cross(schema, id));
        match self.is_careful && is_history {
            true => Ok(self.tables.parent_in_store(references[0], values)? == StoredValue::Same),
            false => self.tables.has_parent(references[0], values),
        }
    }

    /// The audience's rows that reference these values, in the order of their keys.
    fn children(&self, id: ReferenceId, values: &[Value]) -> Result<Vec<Row>> {
        let (table, reference) = (self.table(id.child), self.tables.catalog().reference(id));
        let mut children = self.tables.children(id, values, self.audience)?;
        // SQLite also finds those whose values have only changed their type.
        let key = |values: &[Value]| Key::referenced(reference, values);
        let has_them = |row: &Row| {
            reference
                .values(row)
                .is_some_and(|it| key(&it) == key(values))
        };
        children.retain(|row| !self.is_careful || has_them(row));
        children.sort_by_cached_key(|row| Key::primary(table, row));
        Ok(children)
    }

    /// Deals with a row whose parent has gone. The migration did not name the row, so it is kept.
    fn bereave(&mut self, id: ReferenceId, row: Row) -> Result<()> {
        let (table, reference) = (self.table(id.child), self.tables.catalog().reference(id));
        match reference.on_delete {
            OnDelete::Restrict if table.audience.is_none() => {
                let reference = self.tables.catalog().describe_reference(id);
                Err(Loss::RowStillReferenced
                    .because(format!("{reference}, which the migration deletes")))
            }
            OnDelete::Restrict | OnDelete::Cascade => {
                self.set_aside(table, row, Loss::ParentMissing)
            }
            OnDelete::SetNull => {
                let mut new = row.clone();
                reference
                    .columns
                    .iter()
                    .for_each(|&id| new[id] = Value::Null);
                let edit = RowEdit {
                    table: table.id,
                    old: Some(row.clone()),
                    new: Some(new),
                };
                match verdict(self.write(&edit))? {
                    Ok(()) => {
                        self.confirmed
                            .revise(self.audience, std::slice::from_ref(&edit))?;
                        self.note(edit)
                    }
                    Err(failure) if table.audience.is_none() => Err(failure.into()),
                    Err(failure) => self.set_aside(table, row, failure.loss),
                }
            }
        }
    }

    /// Looks for the parent of each of the audience's rows.
    fn check(&mut self, id: ReferenceId) -> Result<()> {
        let (table, mut last) = (self.table(id.child), None);
        loop {
            let mut orphans = Vec::new();
            last = self
                .tables
                .scan_in_order(table, self.audience, last.as_ref(), |row| {
                    orphans.extend((!self.has_parent(id, row)?).then(|| row.clone()));
                    Ok(orphans.len() < ROWS_IN_A_SLICE)
                })?;
            if table.audience.is_none() && !orphans.is_empty() {
                let reference = self.tables.catalog().describe_reference(id);
                return Err(
                    Loss::ParentMissing.because(format!("{reference}, which does not exist"))
                );
            }
            (orphans.into_iter())
                .try_for_each(|row| self.set_aside(table, row, Loss::ParentMissing))?;
            if last.is_none() {
                return Ok(());
            }
        }
    }

    /// It is true too of a row that references nothing.
    fn has_parent(&self, id: ReferenceId, row: &Row) -> Result<bool> {
        let reference = self.tables.catalog().reference(id);
        let Some(values) = reference.values(row) else {
            return Ok(true);
        };
        match reference.parent_audience(row, self.audience) {
            None => Ok(false),
            Some(audience) if audience == self.audience => self.tables.has_parent(id, &values),
            Some(_) => {
                let link = (id, Key::referenced(reference, &values));
                self.confirmed
                    .fold
                    .finds_in_store(&link, &values, &mut Vec::new())
            }
        }
    }

    fn set_aside(&mut self, table: &Table, row: Row, loss: Loss) -> Result<()> {
        self.keep(table, (&row, &row), loss)?;
        let edit = RowEdit {
            table: table.id,
            old: Some(row),
            new: None,
        };
        self.tables.write_one(&edit)?;
        self.note(edit)
    }

    /// From format 9, what a row was before the migration. A reference that is new has had no parent.
    fn identity_of(&self, table: &Table, row: &Row) -> Result<Option<Identity>> {
        let is_old = |it: &Reference| it.since < self.position;
        let identity = |_| (self.former).identity_of((self.table(table.id), row), is_old);
        self.rebirths.as_ref().map(identity).transpose()
    }

    /// Keeps a row as it would have become.
    fn keep(&mut self, table: &Table, (old, row): (&Row, &Row), loss: Loss) -> Result<()> {
        let schema = &self.tables.catalog().schema();
        let conflict = Conflict::set_aside(schema, table, self.position, row, loss);
        (self.conflicts).push(conflict.meaning(self.identity_of(table, old)?));
        match self.conflicts.len() < CONFLICTS_IN_A_SLICE {
            true => Ok(()),
            false => self.store_conflicts(),
        }
    }

    fn store_conflicts(&mut self) -> Result<()> {
        let merged = Merged {
            conflicts: std::mem::take(&mut self.conflicts),
            ..Merged::default()
        };
        self.confirmed.record(self.audience, merged).map(drop)
    }

    /// Lets these values die in the reference history, whichever rows have them now.
    fn end(&mut self, ended: Vec<Gone>) {
        let catalog = self.tables.catalog();
        let key = |it: &Gone| Key::referenced(catalog.reference(it.reference), &it.values);
        // The order of their rows may be this device's own.
        let mut ended: BTreeMap<_, _> = ended.into_iter().map(|it| (key(&it), it)).collect();
        self.taken.retain(|it| !ended.contains_key(it));
        self.deaths
            .iter()
            .for_each(|it| drop(ended.remove(&key(it))));
        self.deaths.extend(ended.into_values());
    }

    fn finish(mut self) -> Result<()> {
        self.store_conflicts()?;
        let born: Vec<_> = self.taken.into_iter().collect();
        if self.tables.rules_at(self.position)?.history_keeps_no_rows && !self.deaths.is_empty() {
            let parents = std::mem::take(&mut self.remains).into_values().collect();
            self.confirmed.file_parents(Audience::Store, parents)?;
        }
        ReferenceHistory(self.tables.connection()).record(
            self.confirmed.origin,
            &born,
            &self.deaths,
            self.remains.into_values().map(|it| (it.0, it.1)),
        )?;
        match self.rebirths {
            Some(rebirths) => self.confirmed.record_rebirths(rebirths),
            None => {
                (self.confirmed).follow_keys(self.audience, self.moves.of_migration(self.replaced))
            }
        }
    }
}
