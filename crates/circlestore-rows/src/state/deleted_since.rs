//! Rows that a delete in the store has set aside, and that a circle's own write has deleted since.
//!
//! Such a write finds no row, and the conflict stays, since conflicts are state. So each reader notes the
//! row among that write's [deletions](super::deletions), and a restore of the conflicts then leaves it out.
//! No verdict depends on this.
//!
//! A small write must not make its readers look through all the conflicts. So where there are many, the fold
//! also notes the bare keys. The search is completed when a restore or an undo needs it, or the keys expire.
//!
//! A delete that finds no row is not judged by all the write rules. So a row under one is noted only if the
//! writer could have deleted it, and is left out only by a device that has judged that itself. A checkpoint can
//! only [claim](CLAIMED) it. A false claim must not discard the row, and a true one must not bring it back, so a
//! device that has only the claim refuses the restore, until its user undoes the claimed delete.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{Audience, Position, UserId, WriteId};
use serde_json::{Value as Json, json};

use super::{
    conflicts::Origin,
    deletions::{
        CLAIMED, DELETE, JUDGED, MISSED, OF_CIRCLES, Record, UNJUDGED, reinsertion,
        reversals_within, text_of,
    },
    in_transaction,
    kept::{Content, Kept, Redoing},
    position_at, sql,
    tables::Tables,
};
use crate::{
    Error, Result, RowChange,
    key::Key,
    schema::{LATEST, OnDelete, Roles, Table},
    value::Row,
};

/// How much of a circle's newest conflicts one write can make its readers look through.
const SEARCHED_BYTES: i64 = 1 << 20;
/// And of its newest deletions, so as not to note a row again. It holds several times what one search can add.
const COMPARED_BYTES: i64 = 4 * SEARCHED_BYTES;
/// What each conflict or record counts for besides its content.
const BYTES_FOR_A_CONFLICT: i64 = 100;

/// The kind of record that keeps a [`Deleter`] beside the bare keys. It is among those that are [`JUDGED`].
const ROLES: &str = "roles";

const IN_DOUBT: Error = Error::CannotRestore(
    "a checkpoint says that one of its rows, which is under a write rule, has been deleted since, and this device \
     cannot check that; restore on a device that has read that delete, or first undo that delete, which \
     circlestore_deletions lists as claimed or missed",
);

/// Who made a delete that found no row.
#[derive(Clone, Copy)]
pub(crate) enum Deleter {
    /// This device has folded the write. One that `restates` rows after a restart is under no write rule.
    Known { roles: Roles, restates: bool },
    /// The keys have come from a checkpoint.
    Claimed,
}

impl Deleter {
    fn may_delete(self, user: UserId, position: Position, table: &Table, row: &Row) -> bool {
        let is_author = |id: usize| row[id].as_text() == Some(&user.to_string());
        match self {
            Self::Known { roles, restates } => {
                restates || table.rules_at(position).let_delete(roles, is_author)
            }
            Self::Claimed => true,
        }
    }

    fn from_json(text: &str) -> Option<Self> {
        let json: Json = serde_json::from_str(text).ok()?;
        let roles = Roles {
            is_admin: json["admin"].as_bool()?,
            is_manager: json["manager"].as_bool()?,
        };
        let restates = json["restates"].as_bool()?;
        Some(Self::Known { roles, restates })
    }
}

/// A row that a conflict keeps.
struct SetAside<'a> {
    at: Position,
    table: &'a Table,
    row: Row,
}

impl SetAside<'_> {
    fn key(&self) -> Key {
        Key::primary(self.table, &self.row)
    }

    /// The values without which it cannot be in its table.
    fn parents(&self) -> impl Iterator<Item = Key> {
        let needed = (self.table.references.iter()).filter(|it| it.on_delete != OnDelete::SetNull);
        needed.filter_map(|it| Some(Key::referenced(it, &it.values(&self.row)?)))
    }
}

/// The newest of a circle's rows that conflicts keep.
#[derive(Default)]
pub(super) struct SetAsideRows<'a> {
    rows: Vec<SetAside<'a>>,
    /// Indexes into `rows`, newest first.
    by_key: BTreeMap<Key, Vec<usize>>,
    /// By the position at which they were set aside, and by a value that they need.
    children: BTreeMap<(Position, Key), Vec<usize>>,
    has_older: bool,
}

/// The last position at which each deleted row was noted: by table, content and whether it [is judged](JUDGED).
type Noted = BTreeMap<(String, String, bool), Position>;

impl<'a> SetAsideRows<'a> {
    fn push(&mut self, it: SetAside<'a>) {
        let index = self.rows.len();
        self.by_key.entry(it.key()).or_default().push(index);
        for parent in it.parents() {
            self.children
                .entry((it.at, parent))
                .or_default()
                .push(index);
        }
        self.rows.push(it);
    }

    fn before(&self, key: &Key, position: Position) -> impl Iterator<Item = usize> {
        let all = self.by_key.get(key).into_iter().flatten().copied();
        all.filter(move |&index| self.rows[index].at < position)
    }

    /// Whether this very row was set aside before `position`.
    pub(super) fn had(&self, table: &Table, row: &Row, position: Position) -> bool {
        (self.before(&Key::primary(table, row), position)).any(|it| self.rows[it].row == *row)
    }

    /// The rows that a delete of these keys at `position` would have taken. No child is found twice.
    fn take(
        &mut self,
        tables: Tables<'_>,
        Origin {
            position, author, ..
        }: Origin,
        keys: &[Key],
        deleter: Deleter,
    ) -> BTreeSet<usize> {
        let newest = keys
            .iter()
            .filter_map(|it| self.before(it, position).next());
        let (mut due, mut taken) = (Vec::from_iter(newest), BTreeSet::new());
        while let Some(index) = due.pop() {
            let SetAside { at, table, row } = &self.rows[index];
            if !deleter.may_delete(author, position, table, row) {
                continue;
            }
            for value in tables.catalog().referenced_values(table.id, row) {
                due.extend(self.children.remove(&(*at, value)).into_iter().flatten());
            }
            taken.insert(index);
        }
        taken
    }

    /// The records of those rows that are not `noted` yet: first those that are not judged, then the others.
    fn records(
        &self,
        taken: BTreeSet<usize>,
        (position, deleter): (Position, Deleter),
        noted: &mut Noted,
    ) -> Result<[Vec<Record>; 2]> {
        let mut records = [Vec::new(), Vec::new()];
        for SetAside { at, table, row } in taken.into_iter().map(|it| &self.rows[it]) {
            let change = reinsertion(table, row, position);
            let Some(text) = text_of(table, position, &change)? else {
                continue;
            };
            let (kind, is_judged) = match (table.rules_at(position).restricts(), deleter) {
                (true, Deleter::Claimed) => (CLAIMED, false),
                (restricts, _) => (DELETE, restricts),
            };
            let name = table.name_at(position).to_string();
            let last = noted.entry((name, text, is_judged)).or_default();
            if *last <= *at {
                *last = position;
                records[usize::from(is_judged)].push((change, kind));
            }
        }
        Ok(records)
    }
}

/// One write's deletes whose search is not complete.
struct Unsearched {
    origin: Origin,
    noted_at: i64,
    keys: Vec<Key>,
    deleter: Deleter,
}

impl<'a> Tables<'a> {
    /// Notes the rows that were set aside under the keys of these deletes, and those that went with them.
    pub(crate) fn note_missed(
        &self,
        audience: Audience,
        origin: Origin,
        deletes: BTreeMap<Key, RowChange>,
        deleter: Deleter,
        unix_ms: impl Fn() -> u64,
    ) -> Result<()> {
        let (position, (keys, deletes)): (_, (Vec<_>, Vec<_>)) =
            (origin.position, deletes.into_iter().unzip());
        let mut rows = self.newest_set_aside(audience, position, SEARCHED_BYTES)?;
        let taken = rows.take(*self, origin, &keys, deleter);
        let mut noted = match taken.is_empty() {
            true => Noted::new(),
            false => self.newest_noted(audience, COMPARED_BYTES)?,
        };
        let [mut free, judged] = rows.records(taken, (position, deleter), &mut noted)?;
        if rows.has_older {
            free.extend(deletes.into_iter().map(|it| (it, MISSED)));
        }
        self.note_found(audience, origin, [free, judged], &unix_ms)?;
        if rows.has_older
            && self.catalog().schema().has_write_rules_at(position)
            && let Deleter::Known { roles, restates } = deleter
        {
            let content = json!({ "admin": roles.is_admin, "manager": roles.is_manager, "restates": restates });
            let insert =
                format!("INSERT INTO {OF_CIRCLES} VALUES (?, ?, ?, ?, ?, '', '{ROLES}', ?, ?)");
            self.connection().prepare_cached(&insert)?.execute((
                audience.to_string(),
                sql(position),
                origin.write.to_string(),
                origin.author.to_string(),
                unix_ms().cast_signed(),
                content.to_string(),
                self.lowest_ordinal(audience, position)? - 1,
            ))?;
        }
        Ok(())
    }

    fn note_found(
        &self,
        audience: Audience,
        origin: Origin,
        [unjudged, judged]: [Vec<Record>; 2],
        unix_ms: impl Fn() -> u64,
    ) -> Result<()> {
        if !judged.is_empty() {
            let first = self.lowest_ordinal(audience, origin.position)? - judged.len() as i64;
            self.note_records(audience, origin, judged, Some(first), &unix_ms)?;
        }
        self.note_records(audience, origin, unjudged, None, &unix_ms)
    }

    /// That of a write's judged records, or else 0.
    fn lowest_ordinal(&self, audience: Audience, position: Position) -> Result<i64> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT coalesce(min(ordinal), 0) FROM {OF_CIRCLES} WHERE audience = ? AND position = ? AND ordinal < 0"
        ))?;
        Ok(select.query_one((audience.to_string(), sql(position)), |row| row.get(0))?)
    }

    /// Notes the rows that the fold did not get to.
    pub(crate) fn complete_searches(&self, audience: Audience) -> Result<()> {
        if audience == Audience::Store || !in_transaction(self.connection()) {
            return Ok(());
        }
        let writes = self.unsearched(audience)?;
        if writes.is_empty() {
            return Ok(());
        }
        let mut noted = self.newest_noted(audience, i64::MAX)?;
        let history = self.catalog().schema().history();
        let schema_of =
            |it: &Unsearched| history.partition_point(|(at, _)| *at <= it.origin.position);
        // The conflicts are read once for all the writes that had the same schema.
        for alike in writes.chunk_by(|a, b| schema_of(a) == schema_of(b)) {
            let last = alike[alike.len() - 1].origin.position;
            let tables = Tables::new(self.connection(), self.catalog().at(last));
            let mut rows = tables.newest_set_aside(audience, last, i64::MAX)?;
            for Unsearched {
                origin,
                noted_at,
                keys,
                deleter,
            } in alike
            {
                let taken = rows.take(tables, *origin, keys, *deleter);
                let found = rows.records(taken, (origin.position, *deleter), &mut noted)?;
                tables.note_found(audience, *origin, found, || noted_at.cast_unsigned())?;
            }
        }
        Ok(())
    }

    /// Forgets what checkpoints claim that this write has deleted in a circle, so that a restore brings those rows
    /// back with the others. Returns how many they are.
    pub(crate) fn waive_claims(&self, circle: Audience, write: WriteId) -> Result<usize> {
        let (connection, place) = (self.connection(), [circle.to_string(), write.to_string()]);
        let claims = format!(
            "FROM {OF_CIRCLES} WHERE audience = ?1 AND write = ?2 AND change = '{CLAIMED}'"
        );
        // The next search would make the same claims of the bare keys.
        let keys = format!(
            "DELETE FROM {OF_CIRCLES} WHERE audience = ?1 AND change = '{MISSED}' AND position IN (SELECT position {claims})"
        );
        connection.execute(&keys, place.clone())?;
        Ok(connection.execute(&format!("DELETE {claims}"), place)?)
    }

    /// In the order of the log. A record from a checkpoint may hold anything, and is then passed over.
    fn unsearched(&self, audience: Audience) -> Result<Vec<Unsearched>> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT position, write, author, noted_at, table_name, content, \
               (SELECT content FROM {OF_CIRCLES} AS r WHERE r.audience = d.audience AND r.position = d.position \
                AND r.ordinal < 0 AND r.change = '{ROLES}') \
             FROM {OF_CIRCLES} AS d WHERE audience = ? AND change = '{MISSED}' ORDER BY position"
        ))?;
        let (mut records, mut writes) = (
            select.query([audience.to_string()])?,
            Vec::<Unsearched>::new(),
        );
        while let Some(record) = records.next()? {
            let (position, text) = (position_at(record, 0)?, |at: usize| {
                record.get::<_, String>(at)
            });
            let (Ok(write), Ok(author), Ok(columns)) = (
                text(1)?.parse(),
                text(2)?.parse(),
                serde_json::from_str(&text(5)?),
            ) else {
                continue;
            };
            let tables = Tables::new(self.connection(), self.catalog().at(position));
            let content = Content {
                audience,
                position,
                table: &text(4)?,
                columns: &columns,
                is_a_whole_row: false,
            };
            let by = Redoing::Folding(position, self.format_at(position)?);
            let redo = content.redo("delete", tables, by)?.ok().flatten();
            let key = redo.and_then(|it| tables.key_named_by(audience, &it.change));
            match writes
                .last_mut()
                .filter(|it| it.origin.position == position)
            {
                Some(same) => same.keys.extend(key),
                None => writes.push(Unsearched {
                    origin: Origin {
                        position,
                        write,
                        author,
                    },
                    noted_at: record.get(3)?,
                    keys: Vec::from_iter(key),
                    deleter: (record.get::<_, Option<String>>(6)?)
                        .and_then(|it| Deleter::from_json(&it))
                        .unwrap_or(Deleter::Claimed),
                }),
            }
        }
        Ok(writes)
    }

    fn newest_noted(&self, audience: Audience, mut room: i64) -> Result<Noted> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT position, ordinal < 0, table_name, content, change IN ('{DELETE}', '{CLAIMED}') FROM {OF_CIRCLES} \
             WHERE audience = ? ORDER BY position DESC, ordinal DESC"
        ))?;
        let (mut records, mut noted) = (select.query([audience.to_string()])?, Noted::new());
        while room > 0
            && let Some(record) = records.next()?
        {
            let content: String = record.get(3)?;
            room -= BYTES_FOR_A_CONFLICT + content.len() as i64;
            if record.get(4)? {
                let row = (record.get(2)?, content, record.get(1)?);
                noted.entry(row).or_insert(position_at(record, 0)?);
            }
        }
        Ok(noted)
    }

    /// Takes the rows that have been deleted since out of one write's conflicts, unless another needs them.
    /// It fails if only a checkpoint's claim would take one out.
    pub(crate) fn leave_out_deleted_since(&self, kept: &mut Vec<Kept>) -> Result<()> {
        let mut later = BTreeMap::new();
        let (mut left_out, mut needed, mut by_value) =
            (BTreeMap::new(), Vec::new(), BTreeMap::new());
        for (index, conflict) in kept.iter().enumerate() {
            let Some(it) = self.as_set_aside(conflict, LATEST, Redoing::Drafting)? else {
                // A lost change may be to a row that the same write set aside.
                return Ok(());
            };
            let later = match later.entry(conflict.audience) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(self.deleted_after(conflict.audience, it.at)?),
            };
            let same =
                (later.get(&it.key()).into_iter().flatten()).filter(|(row, _)| *row == it.row);
            let is_certain = match same.map(|(_, is_certain)| *is_certain).max() {
                // A restore passes over a row that is there again.
                Some(false) if self.row(it.table, &it.row)?.is_some() => None,
                found => found,
            };
            if let Some(is_certain) = is_certain {
                let values = self.catalog().referenced_values(it.table.id, &it.row);
                by_value.extend(values.map(|value| (value, index)));
                left_out.insert(index, (it, is_certain));
            } else {
                needed.extend(it.parents());
            }
        }
        while let Some(value) = needed.pop() {
            if let Some((it, _)) = by_value
                .get(&value)
                .and_then(|index| left_out.remove(index))
            {
                needed.extend(it.parents());
            }
        }
        if left_out.values().any(|(_, is_certain)| !is_certain) {
            return Err(IN_DOUBT);
        }
        let mut indexes = 0..;
        kept.retain(|_| {
            indexes
                .next()
                .is_some_and(|index| !left_out.contains_key(&index))
        });
        Ok(())
    }

    /// Those of the conflicts before a position that fit in `room` bytes, as they would be there.
    pub(super) fn newest_set_aside(
        &self,
        audience: Audience,
        before: Position,
        mut room: i64,
    ) -> Result<SetAsideRows<'a>> {
        let mut select = self.connection().prepare_cached(
            "SELECT position, ordinal, error = 'ParentDeleted', octet_length(content) FROM circlestore_conflicts \
             WHERE audience = ? AND position < ? ORDER BY position DESC, ordinal DESC",
        )?;
        let mut conflicts = select.query((audience.to_string(), sql(before)))?;
        let mut found = SetAsideRows::default();
        let by = match before {
            LATEST => Redoing::Drafting,
            _ => Redoing::Folding(before, self.format_at(before)?),
        };
        while let Some(conflict) = conflicts.next()? {
            let (ordinal, is_set_aside): (u32, bool) = (conflict.get(1)?, conflict.get(2)?);
            room -= BYTES_FOR_A_CONFLICT + conflict.get::<_, i64>(3)?;
            if room < 0 {
                found.has_older = true;
                break;
            } else if is_set_aside {
                for kept in
                    self.kept(audience, position_at(conflict, 0)?, &(ordinal..ordinal + 1))?
                {
                    if let Some(it) = self.as_set_aside(&kept, before, by)? {
                        found.push(it);
                    }
                }
            }
        }
        Ok(found)
    }

    /// The row as it would be at `position`, if the conflict keeps one that can come back.
    fn as_set_aside(
        &self,
        conflict: &Kept,
        position: Position,
        by: Redoing,
    ) -> Result<Option<SetAside<'a>>> {
        if !conflict.is_set_aside() {
            return Ok(None);
        }
        let redo = conflict.redo(*self, by)?.ok().flatten();
        let inserted = redo.and_then(|it| self.inserted(conflict.audience, position, it.change));
        Ok(inserted.map(|(table, row)| SetAside {
            at: conflict.position,
            table,
            row,
        }))
    }

    /// By key, each content with which a circle's rows were deleted, and whether that is more than a claim.
    fn deleted_after(
        &self,
        audience: Audience,
        position: Position,
    ) -> Result<BTreeMap<Key, Vec<(Row, bool)>>> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT DISTINCT position FROM {OF_CIRCLES} WHERE audience = ? AND position > ?"
        ))?;
        let mut deleted = BTreeMap::<_, Vec<_>>::new();
        for later in select.query_map((audience.to_string(), sql(position)), |row| {
            position_at(row, 0)
        })? {
            let later = later?;
            for (ordinals, kind) in [(JUDGED, DELETE), (UNJUDGED, DELETE), (UNJUDGED, CLAIMED)] {
                let is_judged = ordinals == JUDGED;
                let changes = reversals_within(*self, audience, later, ordinals, &[kind])?
                    .into_iter()
                    .flatten();
                for (table, row) in changes.filter_map(|it| self.inserted(audience, LATEST, it)) {
                    let is_certain = is_judged || !table.rules().restricts();
                    if is_certain || kind == CLAIMED {
                        let rows = deleted.entry(Key::primary(table, &row)).or_default();
                        rows.push((row, is_certain));
                    }
                }
            }
        }
        Ok(deleted)
    }

    pub(super) fn inserted(
        &self,
        audience: Audience,
        position: Position,
        change: RowChange,
    ) -> Option<(&'a Table, Row)> {
        let RowChange::Insert { table, values } = change else {
            return None;
        };
        let table = self.catalog().schema().table(table)?;
        let mut row = self.catalog().blank_row(table, audience);
        table
            .sent_columns(position)
            .zip(values)
            .for_each(|(id, value)| row[id] = value);
        Some((table, row))
    }
}
