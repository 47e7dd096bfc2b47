//! For a log of format 8: the keys that rows have left, and whether a row that comes to such a key is the same one.
//!
//! The fold files a record for each key that a row leaves, however it does so: by a delete, a move, a new key, a migration
//! or by being set aside. A row that then comes to the key is the same row if an undo or a restore of that write brings it,
//! if it has just the values and the parents that it left with, or if it comes back from the keys that it went to. Any other makes the key
//! [pass](crate::state::legacy::holders).
//!
//! A write can wait for longer than the retention. So when a record is forgotten, its key gets a [holder](Holder::of_forgotten)
//! with none of the row's values. A row's own UUID gets none, since no other row takes that by chance.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, WriteId};

use crate::state::deletions::{Filing, Kind, Record, table_for};
use crate::{
    OpenedPart, Result, Value, WritePurpose,
    key::{Key, ShortHash},
    schema::{Reference, Table},
    state::{
        catalog::{Catalog, ReferencedKey},
        conflicts::Origin,
        edit::RowEdit,
        legacy::holders::{Holder, KeySource},
        reference_history::{EVENTS_IN_A_PAGE, HistoryPage, ReferenceHistory},
        tables::Tables,
    },
    value::{Row, pack},
};

/// With how many of a key's former rows a new one is compared.
const COMPARED: usize = 8;
/// Through how many of its departures a late write is traced back.
const TRACED: usize = 64;
/// Through how many other keys a row is followed.
const FOLLOWED: usize = 16;

/// One row's leaving one key.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Vacated {
    pub(crate) at: Position,
    /// As [`Holder::since`].
    pub(crate) since: Position,
    /// The row's values, or its new primary key.
    trace: ShortHash,
    /// The holder's two writes, or zeros if the key had never passed.
    came_by: [WriteId; 2],
    /// `None` if the key is the row's own UUID.
    source: Option<KeySource>,
    /// Whether the write that deleted the row has inserted another under its primary key.
    pub(crate) is_replaced: bool,
}

impl Vacated {
    /// They sort by key, and then by position.
    fn encode(&self, key: ShortHash) -> Vec<u8> {
        let [at, since] = [self.at, self.since].map(|it| it.0.to_be_bytes());
        let mut bytes = [
            key.0,
            at,
            since,
            self.trace.0,
            self.came_by[0].0,
            self.came_by[1].0,
        ]
        .concat();
        bytes.extend(self.source.into_iter().flat_map(|it| it.0));
        bytes.extend(self.is_replaced.then_some(1));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<(ShortHash, Self)> {
        let (&[key, at, since, trace, passed_by, arrived_by], rest) = bytes.as_chunks() else {
            return None;
        };
        let vacated = Self {
            at: Position(u64::from_be_bytes(at)),
            since: Position(u64::from_be_bytes(since)),
            trace: ShortHash(trace),
            came_by: [passed_by, arrived_by].map(WriteId),
            source: rest.first_chunk().copied().map(KeySource),
            is_replaced: rest.len() % size_of::<KeySource>() == 1,
        };
        Some((ShortHash(key), vacated))
    }
}

/// A row's coming to one key.
#[derive(Debug, Clone, PartialEq, Eq)]
struct Arrival {
    key: ShortHash,
    values: ShortHash,
    /// What it references, and in which audiences.
    parents: Vec<(Audience, ShortHash)>,
    /// Its former primary key and its new one, if it was there before.
    rekeyed: Option<(ShortHash, ShortHash)>,
    /// Whether it is a store value that circles may reference.
    crosses: bool,
    /// Whether it is inserted into a table that merges inserts. Writes there mean whichever row has the key.
    merges: bool,
}

/// The keys that one entry's rows leave and come to, in one audience.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct KeyMoves {
    /// Each with its [trace](Vacated::trace), its [source](Vacated::source), and whether it [is replaced](Vacated::is_replaced).
    left: Vec<(ShortHash, ShortHash, Option<KeySource>, bool)>,
    arrivals: Vec<Arrival>,
    /// The position of the write whose rows it brings back.
    returns_from: Option<Position>,
    /// Whether it brings back rows whose records may have been forgotten.
    spells_out: bool,
    /// The writes that its author has [seen](crate::Additions::seen) bring rows to their keys.
    seen: BTreeSet<WriteId>,
}

/// The row's values at a position. A column that has since been added makes no difference while it has its default.
pub(crate) fn values_of(catalog: &Catalog, table: &Table, at: Position, row: &Row) -> ShortHash {
    let set = (table
        .changeable_columns(at)
        .filter_map(|id| Some((id, row.get(id)?))))
    .filter(|(id, value)| **value != catalog.defaults(table.id)[*id]);
    let key = Key::primary(table, row).as_bytes().to_vec();
    ShortHash::of(&set.fold(key, |bytes, it| pack(bytes, &it)))
}

/// The row's primary key and its referenced values, each with whether circles may reference it in the store.
pub(crate) fn keys_of(
    catalog: &Catalog,
    table: &Table,
    at: Position,
    row: &Row,
) -> BTreeMap<ShortHash, bool> {
    // A circle that is replayed has a catalog with later references too.
    let holds = |it: &&ReferencedKey| {
        it.references
            .iter()
            .any(|&id| catalog.reference(id).holds_at(at))
    };
    let referenced = catalog.referenced_keys(table.id).iter().filter(holds);
    let referenced = (referenced.filter(|it| it.values(row).is_some()))
        .map(|it| (Key::of(table.id, &it.columns, row), it.in_reference_history));
    let all = [(Key::primary(table, row), false)]
        .into_iter()
        .chain(referenced);
    all.map(|(key, crosses)| ((&key).into(), crosses)).collect()
}

/// The [source](Vacated::source) of one of a row's keys.
fn source_of(catalog: &Catalog, table: &Table, row: &Row, key: ShortHash) -> Option<KeySource> {
    let referenced = catalog
        .referenced_keys(table.id)
        .iter()
        .map(|it| &it.columns);
    let columns = referenced
        .filter(|it| **it != table.primary_key)
        .find(|it| key == (&Key::of(table.id, it, row)).into())
        .or((!has_its_own_uuid(table, row)).then_some(&table.primary_key))?;
    Some(KeySource::new(table.id, columns.last()?.column))
}

/// Whether the row's primary key is a UUID that it does not have from a parent.
pub(crate) fn has_its_own_uuid(table: &Table, row: &Row) -> bool {
    table.sent_key().any(|id| {
        let is_a_reference = |it: &Reference| it.since == table.since && it.columns.contains(&id);
        row[id].as_uuid().is_some() && !table.references.iter().any(is_a_reference)
    }) && table.sent_key().count() == 1
}

fn parents_of(table: &Table, at: Position, row: &Row) -> Vec<(Audience, ShortHash)> {
    let parent = |reference: &Reference| {
        let home = reference.parent_audience(row, table.audience_of(row)?)?;
        Some((
            home,
            (&Key::referenced(reference, &reference.values(row)?)).into(),
        ))
    };
    table
        .references
        .iter()
        .filter(|it| it.holds_at(at))
        .filter_map(parent)
        .collect()
}

impl KeyMoves {
    pub(crate) fn for_part(part: &OpenedPart) -> Self {
        let purpose = &part.terms.purpose;
        Self {
            returns_from: match purpose {
                WritePurpose::Undo(undone) => Some(undone.position),
                other => other.restored().first().copied(),
            },
            spells_out: *purpose == WritePurpose::Restore(None),
            seen: part.writes_seen(),
            ..Self::default()
        }
    }

    /// Adds what these edits do. `new_keys` has the new primary key of each row that has one, by its old one. The tables
    /// are as the edits have left them.
    pub(crate) fn add(
        &mut self,
        tables: Tables<'_>,
        at: Position,
        edits: &[RowEdit],
        new_keys: &BTreeMap<Key, Key>,
    ) -> Result<()> {
        let catalog = tables.catalog();
        let old_keys = BTreeMap::from_iter(new_keys.iter().map(|(old, new)| (new, old)));
        let mut unedited = BTreeSet::from_iter(new_keys.keys().chain(new_keys.values()));
        let mut add = |table: &Table, key: &Key, old: Option<&Row>, new: Option<&Row>| {
            let is_replaced = new_keys.get(key) == Some(key);
            if let Some(row) = old {
                let trace = (new_keys.get(key).filter(|_| !is_replaced))
                    .map_or_else(|| values_of(catalog, table, at, row), ShortHash::from);
                let keys = keys_of(catalog, table, at, row).into_keys();
                self.left.extend(
                    keys.map(|it| (it, trace, source_of(catalog, table, row, it), is_replaced)),
                );
            }
            if let Some(row) = new {
                let rekeyed = (old_keys.get(key).filter(|_| !is_replaced))
                    .map(|&old| (old.into(), key.into()));
                let values = values_of(catalog, table, at, row);
                let arrival = |(key, crosses)| Arrival {
                    key,
                    values,
                    parents: parents_of(table, at, row),
                    rekeyed,
                    crosses: crosses && table.audience_of(row) == Some(Audience::Store),
                    merges: table.merges_inserts && rekeyed.is_none(),
                };
                (self.arrivals).extend(keys_of(catalog, table, at, row).into_iter().map(arrival));
            }
        };
        for edit in edits {
            let table = &catalog.schema()[edit.table];
            let Some(key) = edit.row().map(|it| Key::primary(table, it)) else {
                continue;
            };
            if unedited.remove(&key) || edit.old.is_none() || edit.new.is_none() {
                add(table, &key, edit.old.as_ref(), edit.new.as_ref());
            }
        }
        // A key that has passed to an equal row has no edit.
        for key in unedited {
            let (table, row) = tables.row_with(key)?;
            add(table, key, row.as_ref(), row.as_ref());
        }
        Ok(())
    }

    /// Adds a slice of a [large delete](crate::state::removed).
    pub(crate) fn add_removed(
        &mut self,
        tables: Tables<'_>,
        at: Position,
        edits: &[RowEdit],
        new_keys: &BTreeMap<Key, Key>,
    ) -> Result<()> {
        let schema = tables.catalog().schema();
        let keys = (edits.iter()).filter_map(|it| Some(Key::primary(&schema[it.table], it.row()?)));
        let own = keys.filter_map(|old| Some((old.clone(), new_keys.get(&old)?.clone())));
        self.add(tables, at, edits, &own.collect())
    }

    /// For a migration, given also the rows that it has `replaced`. Any other row that leaves a key and comes to it has only
    /// changed that key's type. Nothing is kept of the values that it deletes, since they are meant to be gone.
    pub(crate) fn of_migration(mut self, replaced: Self) -> Self {
        let left = BTreeSet::from_iter(self.left.iter().map(|it| it.0));
        let retyped = self.arrivals.extract_if(.., |it| left.contains(&it.key));
        let retyped = BTreeSet::from_iter(retyped.map(|it| it.key));
        self.left.retain(|it| !retyped.contains(&it.0));
        self.left.extend(replaced.left);
        self.arrivals.extend(replaced.arrivals);
        (self.left.iter_mut()).for_each(|it| it.1 = ShortHash::default());
        self
    }
}

/// What an audience knows of its keys, with what some more entries would add.
pub(crate) struct KeyHistory<'a> {
    tables: Tables<'a>,
    audience: Audience,
    /// For each of those entries, in the order of the keys.
    vacated: Vec<Vec<(ShortHash, Vacated)>>,
    pub(crate) holders: BTreeMap<ShortHash, Holder>,
}

impl<'a> KeyHistory<'a> {
    pub(crate) fn new(tables: Tables<'a>, audience: Audience) -> Self {
        Self {
            tables,
            audience,
            vacated: Vec::new(),
            holders: BTreeMap::new(),
        }
    }

    pub(crate) fn holder(&self, key: ShortHash) -> Result<Option<Holder>> {
        match self.holders.get(&key) {
            Some(holder) => Ok(Some(*holder)),
            None => self.tables.holder(self.audience, key),
        }
    }

    fn unfiled(&self, key: ShortHash) -> impl DoubleEndedIterator<Item = Vacated> {
        let entries = self.vacated.iter();
        entries.filter_map(move |it| Some(it[it.binary_search_by_key(&key, |it| it.0).ok()?].1))
    }

    /// Some of the key's records from a position on. `order` ends an `ORDER BY` clause.
    fn filed(&self, key: ShortHash, from: Position, order: &str) -> Result<Vec<Vacated>> {
        // With bare parameters SQLite would compile it again for each value, because of the partial indexes.
        let mut select = self.tables.connection().prepare_cached(&format!(
            "SELECT content FROM {} WHERE audience = +? AND change = 'vacated' AND content BETWEEN +? AND +? \
             ORDER BY content {order}",
            table_for(self.audience)
        ))?;
        let [first, last] = [from.0, u64::MAX].map(|at| [key.0, at.to_be_bytes()].concat());
        let read = |row: &rusqlite::Row<'_>| {
            Ok(Vacated::decode(&row.get::<_, Vec<u8>>(0)?).map(|it| it.1))
        };
        let found = select.query_map((self.audience.to_string(), first, last), read)?;
        Ok(found
            .filter_map(Result::transpose)
            .collect::<Result<_, _>>()?)
    }

    /// The first time that a row left the key, at this position or later.
    pub(crate) fn first_vacated(&self, key: ShortHash, from: Position) -> Result<Option<Vacated>> {
        let filed = self.filed(key, from, "LIMIT 1")?.pop();
        Ok(filed.or_else(|| self.unfiled(key).find(|it| it.at >= from)))
    }

    /// The last few times, the latest first.
    fn last_vacated(&self, key: ShortHash) -> Result<Vec<Vacated>> {
        let filed = self.filed(key, Position::START, &format!("DESC LIMIT {COMPARED}"))?;
        Ok(self.unfiled(key).rev().chain(filed).collect())
    }

    /// When the row left that an author saw under the key, by the writes that she had `seen`. `None` if no record tells.
    pub(crate) fn departure_seen(
        &self,
        key: ShortHash,
        seen: &BTreeSet<WriteId>,
    ) -> Result<Option<Vacated>> {
        let is_hers = |it: &Vacated| {
            it.came_by == [WriteId::default(); 2] || it.came_by.iter().any(|it| seen.contains(it))
        };
        let latest = self.filed(key, Position::START, &format!("DESC LIMIT {TRACED}"))?;
        Ok(latest.into_iter().find(is_hers))
    }

    /// Adds one entry.
    pub(crate) fn follow(&mut self, origin: Origin, moves: &KeyMoves) -> Result<()> {
        let (at, mut vacated) = (origin.position, Vec::with_capacity(moves.left.len()));
        for &(key, trace, source, is_replaced) in &moves.left {
            let holder = self.holder(key)?.unwrap_or_default();
            let came_by = (holder.has_passed()).then_some([holder.passed_by, holder.arrived_by]);
            vacated.push((
                key,
                Vacated {
                    at,
                    since: holder.since,
                    came_by: came_by.unwrap_or_default(),
                    trace,
                    source,
                    is_replaced,
                },
            ));
        }
        vacated.sort_unstable_by_key(|it| (it.0, it.1.trace));
        self.vacated.push(vacated);
        // A row that turns out to be another makes other rows of its children, so those are judged again.
        let (mut holders, mut due) = (BTreeMap::new(), Vec::from_iter(&moves.arrivals));
        let mut waiting = BTreeMap::<_, Vec<_>>::new();
        while let Some(arrival) = due.pop() {
            let is_new =
                |key: &ShortHash| holders.get(key).is_some_and(|it: &Holder| it.since == at);
            let has_a_new_parent = arrival.parents.iter().any(|it| is_new(&it.1));
            let holder = self.holder_after(origin, moves, (arrival, has_a_new_parent))?;
            holders.extend(holder.map(|it| (arrival.key, it)));
            if holder.is_some_and(|it| it.since == at) {
                due.extend(waiting.remove(&arrival.key).into_iter().flatten());
            } else if !has_a_new_parent {
                (arrival.parents.iter())
                    .for_each(|it| waiting.entry(it.1).or_default().push(arrival));
            }
        }
        self.holders.extend(holders);
        Ok(())
    }

    /// `None` if the key needs none.
    fn holder_after(
        &self,
        origin: Origin,
        moves: &KeyMoves,
        (arrival, has_a_new_parent): (&Arrival, bool),
    ) -> Result<Option<Holder>> {
        let (former, vacated) = (self.holder(arrival.key)?, self.last_vacated(arrival.key)?);
        let own = self.own_departure(
            origin.position,
            moves,
            (arrival, has_a_new_parent),
            &vacated,
        )?;
        let forgotten = former.and_then(|it| it.forgotten_departure());
        let is_another = match (vacated.first(), forgotten) {
            (Some(last), _) => own.is_none_or(|it| it.at != last.at),
            (None, Some(left_at)) => !moves.spells_out && moves.returns_from != Some(left_at),
            (None, None) => former.is_some(),
        };
        // A circle's conflicts outlast the retention, and must then still tell their parent from another row.
        let returns_to_circles = arrival.crosses && (own.is_some() || moves.spells_out);
        let mut holder = Holder {
            arrived_at: origin.position,
            arrived_by: origin.write,
            arrived_as: own.map_or(arrival.values, |it| it.trace),
            ..former.filter(|_| forgotten.is_none()).unwrap_or_default()
        };
        if is_another && vacated.is_empty() && forgotten.is_some() {
            holder.since = Holder::UNCOMPARED;
        } else if is_another {
            holder.since = own.map_or(origin.position, |it| it.since);
        }
        if is_another && !arrival.merges {
            holder.passed_at = origin.position;
            holder.passed_by = origin.write;
        }
        Ok((is_another || returns_to_circles || former.is_some()).then_some(holder))
    }

    /// Follows a row that has `left` one key for another, and returns the primary key that it leaves `now`, if it does.
    fn key_left_at(&self, mut left: Vacated, now: Position) -> Result<Option<ShortHash>> {
        for _ in 0..FOLLOWED {
            match self.first_vacated(left.trace, left.at.next())? {
                Some(next) if next.at == now => return Ok(Some(left.trace)),
                Some(next) => left = next,
                None => break,
            }
        }
        Ok(None)
    }

    /// When this very row left the key to which it comes, if it has had it before.
    fn own_departure(
        &self,
        now: Position,
        moves: &KeyMoves,
        (arrival, has_a_new_parent): (&Arrival, bool),
        vacated: &[Vacated],
    ) -> Result<Option<Vacated>> {
        if let Some((old, new)) = arrival.rekeyed {
            for it in vacated {
                // A row whose primary key changes keeps its other keys.
                let stays = it.at == now && it.trace == new;
                if stays || self.key_left_at(*it, now)? == Some(old) {
                    return Ok(Some(*it));
                }
            }
            return Ok(None);
        }
        if let Some(at) = moves.returns_from
            && let Some(undone) = self.first_vacated(arrival.key, at)?
            && undone.at == at
        {
            return Ok(Some(undone));
        }
        // A migration leaves no trace to compare. A restore names the write that had brought its row, unless the key has had no other.
        let is_named = |it: &Vacated| match it.came_by[0] == WriteId::default() {
            true => vacated.len() == 1,
            false => moves.seen.contains(&it.came_by[0]),
        };
        let by_a_migration =
            (vacated.iter()).find(|it| it.trace == ShortHash::default() && is_named(it));
        if let Some(it) = by_a_migration.filter(|_| moves.spells_out) {
            return Ok(Some(*it));
        }
        let is_equal = |it: &&Vacated| it.at < now && it.trace == arrival.values;
        let Some(&equal) = vacated.iter().find(is_equal).filter(|_| !has_a_new_parent) else {
            return Ok(None);
        };
        for &(home, key) in &arrival.parents {
            let parent = match home == self.audience {
                true => self.holder(key)?,
                false => self.tables.holder_in_store(key, now)?,
            };
            if parent.is_some_and(|it| it.since >= equal.at) {
                return Ok(None);
            }
        }
        Ok(Some(equal))
    }
}

impl Filing<'_> {
    /// Keeps what later writes need of a record that is being forgotten.
    pub(in crate::state::deletions) fn remember_key(&mut self, record: &Record) -> Result<()> {
        if let (Kind::Vacated, Value::Blob(bytes)) = (record.kind, &record.content)
            && let Some((key, vacated)) = Vacated::decode(bytes)
            && let Some(source) = vacated.source
            && !self.tables.rules_at(self.at)?.rows_have_identities
            && (self.tables.holder(self.audience, key)?)
                .is_none_or(|it| it.forgotten_departure().is_some())
        {
            let holder = Holder::of_forgotten(source, vacated.at, self.at);
            let revision = self.tables.set_holder(self.audience, key, Some(&holder))?;
            self.digest.follow_version(&revision);
        }
        Ok(())
    }

    /// Erases that again, for the keys whose table or column was dropped after one position and `through` another.
    pub(in crate::state::deletions) fn forget_dropped_keys(
        &mut self,
        after: Position,
        through: Position,
    ) -> Result<()> {
        let schema = self.tables.catalog().installed_schema();
        let mut dropped = BTreeSet::new();
        for table in schema.into_iter().flat_map(|it| &it.tables) {
            for (id, column) in table.columns.iter().enumerate() {
                let mut drops = table.past.dropped.into_iter().chain(column.past.dropped);
                if drops.any(|at| after < at && at <= through) {
                    dropped.insert(KeySource::new(table.id, id));
                }
            }
        }
        let mut keys = Vec::new();
        self.tables.scan_holders(self.audience, |key, holder| {
            if holder.forgotten_departure().is_some() && dropped.contains(&holder.source()) {
                keys.push(key);
            }
            !dropped.is_empty()
        })?;
        for key in keys {
            let revision = self.tables.set_holder(self.audience, key, None)?;
            self.digest.follow_version(&revision);
        }
        Ok(())
    }

    /// Follows the entry at this position. Its other pages of the reference history must be there.
    pub(crate) fn follow_keys(
        &mut self,
        origin: Origin,
        unix_ms: u64,
        moves: KeyMoves,
    ) -> Result<()> {
        let (tables, audience) = (self.tables, self.audience);
        if moves.left.is_empty() && moves.arrivals.is_empty()
            || !tables.rules_at(origin.position)?.keys_have_holders
        {
            return Ok(());
        }
        let mut history = KeyHistory::new(tables, audience);
        history.follow(origin, &moves)?;

        let crossing = moves.arrivals.iter().filter(|it| it.crosses);
        let (crossing, mut former) = (BTreeSet::from_iter(crossing.map(|it| it.key)), Vec::new());
        for (key, holder) in &history.holders {
            let revision = tables.set_holder(audience, *key, Some(holder))?;
            self.digest.follow_version(&revision);
            let old = revision.old.filter(|_| crossing.contains(key));
            former.extend(old.map(|it| (*key, Holder::of(&it))));
        }
        if !former.is_empty() {
            let pages = former.chunks(EVENTS_IN_A_PAGE);
            let pages = pages.map(|it| HistoryPage::Succeeded(it.to_vec()));
            ReferenceHistory(tables.connection()).append_all(origin.position, pages)?;
        }

        let like = self.blank_record(origin, unix_ms)?;
        let ordinals = self.next_ordinal(origin.position)?..u32::MAX;
        for (ordinal, (key, vacated)) in ordinals.zip(history.vacated.into_iter().flatten()) {
            self.insert(&Record {
                ordinal,
                content: vacated.encode(key).into(),
                ..like.emptied(Kind::Vacated)
            })?;
        }
        Ok(())
    }
}
