//! An audience's digest: a hash of the set of its confirmed rows, versions, conflicts and deleted rows,
//! kept up row by row, and of the chain of its lost parts. The store's also covers the schema's history and
//! the reference history. Beside that, a checkpoint carries only the authors' sequence numbers.
//!
//! It is LtHash (Lewi, Kim, Maykov and Weis, 2019): each element's hash is expanded to 1,024 lanes
//! of 16 bits, and lanes are added. A plain XOR or sum of 32-byte hashes would let a writer, who
//! chooses rows, craft two states with one digest.

mod lanes;

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Hash, map_batches_on_a_few_cores};
use rusqlite::{Connection, OptionalExtension};

use self::lanes::{ElementHash, LANES, Lanes};
use super::{
    catalog::Catalog,
    conflicts,
    deletions::Record,
    edit::RowEdit,
    lost::{LossLink, Lost},
    lost_migrations::hashed_conflict,
    reference_history::ReferenceHistory,
    tables::Tables,
    versions::{Revision, Versions},
};
use crate::{
    Result,
    schema::{LATEST, TableId},
    value::{Row, pack},
};

/// As many as fit in a page of 4 kB beside the lanes.
const MOST_PENDING: usize = 56;
/// In memory so many gather, which is worth several cores' while.
const MOST_GATHERED: usize = 2_048;
const PENDING_SIZE: usize = 1 + blake3::OUT_LEN;
const STORED_SIZE: usize = size_of::<Lanes>() + MOST_PENDING * PENDING_SIZE;
/// The lanes, the pending elements, and zeros. The size never changes, so that SQLite overwrites it
/// in place.
type Stored = [u8; STORED_SIZE];

/// The table's name, for a scrub.
pub(crate) const DIGESTS: &str = "circlestore__digests";

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Plus = 1,
    Minus = 2,
}

/// The sum of a set's elements, or the difference of two such sums.
///
/// Adding one element changes all 2 kB of the lanes. So the latest few are kept beside the lanes as
/// short hashes, and a small commit changes only a few bytes of what is stored.
#[derive(Default)]
pub(crate) struct Sum {
    lanes: Option<Box<Lanes>>,
    pending: Vec<(Sign, ElementHash)>,
}

impl Sum {
    pub(crate) fn follow(&mut self, catalog: &Catalog, edit: &RowEdit) {
        if let Some(row) = &edit.old {
            self.count(Sign::Minus, &row_element(catalog, edit.table, row));
        }
        if let Some(row) = &edit.new {
            self.add_row(catalog, edit.table, row);
        }
    }

    pub(crate) fn follow_version(&mut self, Revision { row, old, new }: &Revision) {
        let element = |version| pack(vec![b'v'], &(row.table, &row.key, version));
        old.iter()
            .for_each(|old| self.count(Sign::Minus, &element(old)));
        new.iter()
            .for_each(|new| self.count(Sign::Plus, &element(new)));
    }

    /// Takes a row of `circlestore_conflicts`.
    pub(crate) fn add_conflict(&mut self, row: &Row) {
        self.count(Sign::Plus, &conflict_element(row));
    }

    pub(crate) fn remove_conflict(&mut self, row: &Row) {
        self.count(Sign::Minus, &conflict_element(row));
    }

    pub(super) fn add_deleted(&mut self, record: &Record) {
        (record.element()).inspect(|it| self.count(Sign::Plus, it));
    }

    pub(super) fn remove_deleted(&mut self, record: &Record) {
        (record.element()).inspect(|it| self.count(Sign::Minus, it));
    }

    pub(crate) fn add_row(&mut self, catalog: &Catalog, table: TableId, row: &Row) {
        self.count(Sign::Plus, &row_element(catalog, table, row));
    }

    fn count(&mut self, sign: Sign, element: &[u8]) {
        self.pending.push((sign, blake3::hash(element).into()));
        if self.pending.len() >= MOST_GATHERED {
            self.settle();
        }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.pending.extend(&other.pending);
        if other.lanes.is_some() || self.pending.len() > MOST_PENDING {
            let others = other.lanes.iter().flat_map(|lanes| lanes.iter());
            for (lane, other) in self.settle().iter_mut().zip(others) {
                *lane = lane.wrapping_add(*other);
            }
        }
    }

    /// Adds the pending elements to the lanes.
    fn settle(&mut self) -> &mut Lanes {
        let lanes = self.lanes.get_or_insert_with(|| Box::new([0; LANES]));
        let pending = net(std::mem::take(&mut self.pending));
        let shares = match pending.len() < MOST_GATHERED / 4 {
            true => vec![expand(pending)],
            false => map_batches_on_a_few_cores(pending, |share| vec![expand(share)]),
        };
        for share in &shares {
            (lanes.iter_mut().zip(share)).for_each(|(lane, term)| *lane = lane.wrapping_add(*term));
        }
        lanes
    }

    pub(crate) fn hash(mut self, context: &str) -> Hash {
        let lanes = self.settle().map(u16::to_le_bytes);
        Hash(blake3::derive_key(context, lanes.as_flattened()))
    }

    /// It must have been [added to](Self::add) or settled last, so that few elements are pending.
    fn to_stored(&self) -> Stored {
        let mut stored = [0; STORED_SIZE];
        let (lanes, pending) = stored.split_at_mut(size_of::<Lanes>());
        let values = self.lanes.iter().flat_map(|lanes| lanes.iter());
        for (bytes, lane) in lanes.as_chunks_mut().0.iter_mut().zip(values) {
            *bytes = lane.to_le_bytes();
        }
        for (bytes, (sign, hash)) in pending.chunks_exact_mut(PENDING_SIZE).zip(&self.pending) {
            bytes[0] = *sign as u8;
            bytes[1..].copy_from_slice(hash);
        }
        stored
    }

    fn from_stored(stored: &Stored) -> Self {
        let (lanes, pending) = stored.split_at(size_of::<Lanes>());
        let lanes = lanes.as_chunks().0;
        let element = |&[sign, ref hash @ ..]: &[u8; PENDING_SIZE]| {
            let mut signs = [Sign::Plus, Sign::Minus].into_iter();
            Some((signs.find(|it| *it as u8 == sign)?, *hash))
        };
        Self {
            lanes: Some(Box::new(std::array::from_fn(|lane| {
                u16::from_le_bytes(lanes[lane])
            }))),
            pending: pending.as_chunks().0.iter().map_while(element).collect(),
        }
    }
}

/// The lanes of these elements alone.
fn expand(elements: Vec<(Sign, ElementHash)>) -> Lanes {
    let sum = |sign| lanes::sum(elements.iter().filter(|it| it.0 == sign).map(|it| &it.1));
    let (added, taken) = (sum(Sign::Plus), sum(Sign::Minus));
    std::array::from_fn(|lane| added[lane].wrapping_sub(taken[lane]))
}

/// Leaves out each element that is both added and taken away, as a row's is between two of its updates.
fn net(mut elements: Vec<(Sign, ElementHash)>) -> Vec<(Sign, ElementHash)> {
    elements.sort_unstable_by_key(|it| it.1.first_chunk().copied().map(u64::from_le_bytes));
    let mut left = Vec::<(Sign, ElementHash)>::with_capacity(elements.len());
    for (sign, hash) in elements {
        if left
            .pop_if(|last| last.0 != sign && last.1 == hash)
            .is_none()
        {
            left.push((sign, hash));
        }
    }
    left
}

/// Leaves out what equals the column's default, so that adding a column changes no row's element.
fn row_element(catalog: &Catalog, table: TableId, row: &Row) -> Vec<u8> {
    let mut bytes = pack(Vec::with_capacity(256), &(b'r', table));
    for (id, (value, default)) in row.iter().zip(catalog.defaults(table)).enumerate() {
        if value != default {
            bytes = pack(bytes, &(id, value));
        }
    }
    bytes
}

/// What the open transaction has added to each audience's stored sum.
#[derive(Default)]
pub(crate) struct Digests(BTreeMap<Audience, Sum>);

impl Digests {
    pub(crate) fn of(&mut self, audience: Audience) -> &mut Sum {
        self.0.entry(audience).or_default()
    }

    pub(crate) fn forget(&mut self, audience: Audience) {
        self.0.remove(&audience);
    }

    pub(crate) fn flush(&mut self, connection: &Connection) -> Result<()> {
        for &audience in self.0.keys() {
            let sum = self.total(connection, audience)?;
            save(connection, &audience.to_string(), &sum)?;
        }
        self.0.clear();
        Ok(())
    }

    fn total(&self, connection: &Connection, audience: Audience) -> Result<Sum> {
        let mut sum = load(connection, &audience.to_string())?;
        if let Some(added) = self.0.get(&audience) {
            sum.add(added);
        }
        Ok(sum)
    }

    /// The digest of an audience's confirmed state. For a loading circle, of its state so far.
    pub(crate) fn digest(&self, tables: Tables<'_>, audience: Audience) -> Result<Hash> {
        let lost = Lost(tables.connection()).ends(audience)?.head;
        conclude(
            tables,
            audience,
            self.total(tables.connection(), audience)?,
            lost,
        )
    }
}

fn load(connection: &Connection, audience: &str) -> Result<Sum> {
    let stored: Option<Stored> = connection
        .prepare_cached("SELECT sum FROM circlestore__digests WHERE audience = ?")?
        .query_row([audience], |row| row.get(0))
        .optional()?;
    Ok(stored.as_ref().map(Sum::from_stored).unwrap_or_default())
}

fn save(connection: &Connection, audience: &str, sum: &Sum) -> Result<()> {
    let sql = "INSERT INTO circlestore__digests VALUES (?1, ?2) ON CONFLICT DO UPDATE SET sum = ?2";
    connection
        .prepare_cached(sql)?
        .execute((audience, sum.to_stored()))?;
    Ok(())
}

/// Leaves no pending element in any stored sum. One is the hash of a single row, against which
/// guesses at a dropped value could be tested.
pub(crate) fn settle_all(connection: &Connection) -> Result<()> {
    let mut select = connection.prepare("SELECT audience FROM circlestore__digests")?;
    let audiences = select.query_map([], |row| row.get(0))?;
    for audience in audiences.collect::<Result<Vec<String>, _>>()? {
        let mut sum = load(connection, &audience)?;
        sum.settle();
        save(connection, &audience, &sum)?;
    }
    Ok(())
}

/// The same digest, from a scan of every row. Tentative writes must be undone.
pub(crate) fn recompute_digest(tables: Tables<'_>, audience: Audience) -> Result<Hash> {
    let mut sum = Sum::default();
    for table in tables
        .catalog()
        .schema()
        .tables
        .iter()
        .filter(|table| table.can_hold(audience))
    {
        tables.scan(table, audience, |row| {
            sum.add_row(tables.catalog(), table.id, &row)
        })?;
    }
    Versions(tables.connection()).scan(audience, None, |row, version| {
        sum.follow_version(&Revision {
            row,
            old: None,
            new: Some(version),
        });
        true
    })?;
    conflicts::scan(tables.connection(), audience, |row| sum.add_conflict(&row))?;
    for record in tables.records_where(audience, "is_state") {
        sum.add_deleted(&record?);
    }
    conclude(
        tables,
        audience,
        sum,
        Lost(tables.connection()).link_at(audience, LATEST)?,
    )
}

fn conclude(tables: Tables<'_>, audience: Audience, mut sum: Sum, lost: LossLink) -> Result<Hash> {
    let lanes = sum.settle().map(u16::to_le_bytes);
    let mut state = pack(lanes.as_flattened().to_vec(), &lost);
    if audience == Audience::Store {
        state = pack(
            state,
            &(
                tables.catalog().history_hash(),
                ReferenceHistory(tables.connection()).head()?,
            ),
        );
    }
    Ok(Hash(blake3::derive_key(
        "circlestore 2027-01 digest of an audience",
        &state,
    )))
}

fn conflict_element(row: &Row) -> Vec<u8> {
    let row = super::deleted_parents::without_unhashed_list(row);
    pack(vec![b'c'], &hashed_conflict(&row))
}
