//! A device with no network: tests carry its writes to other devices by hand.

use std::sync::{Arc, Mutex};

use circlestore_protocol::{
    Audience, CircleId, DeviceId, Identity, Migration, MigrationTerms, Position, StoreFormat,
    UserId, WriteId,
};
use circlestore_rows::{
    Draft, Entropy, FoldInput, Loss, OpenedPart, Result, RosterView, Rows, Undo, Value, Verdicts,
    schema::SchemaErrors,
};
use rusqlite::Connection;

pub const LARKSPUR: &str = include_str!("../../../../examples/larkspur/schema.sql");
pub const A: CircleId = CircleId([0xaa; 12]);
pub const B: CircleId = CircleId([0xbb; 12]);

pub const BEN: UserId = UserId([2; 8]);
pub const CLEO: UserId = UserId([3; 8]);
/// She manages every circle.
pub const MAY: UserId = UserId([4; 8]);

struct Staff;

impl RosterView for Staff {
    fn manages(&self, _: &Connection, user: UserId, _: CircleId, _: Position) -> Result<bool> {
        Ok(user == MAY)
    }

    fn can_be_referenced(&self, _: &Connection, user: UserId, _: Position) -> Result<bool> {
        Ok([BEN, CLEO, MAY].contains(&user))
    }
}

pub struct Seeded(Mutex<fastrand::Rng>);

impl Entropy for Seeded {
    fn fill(&self, bytes: &mut [u8]) {
        self.0.lock().unwrap().fill(bytes);
    }

    fn unix_ms(&self) -> u64 {
        1_800_000_000_000
    }
}

/// As a staging copy, so that a test can commit in the middle of a load.
pub fn open(connection: Connection) -> Rows {
    let mut rows = Rows::open(
        connection,
        Arc::new(Seeded(Mutex::new(fastrand::Rng::new()))),
    )
    .unwrap();
    rows.set_staging_copy(true).unwrap();
    rows
}

/// A write as the log holds it. Every test write comes from one device id.
#[derive(Debug, Clone)]
pub struct Entry {
    pub id: WriteId,
    pub author: UserId,
    pub by_admin: bool,
    pub withdrawn: bool,
    pub parts: Vec<(Audience, Option<OpenedPart>)>,
    /// The length of each of its audiences' chains, with it. Only tests of the loss window count
    /// them.
    pub lengths: Vec<(Audience, u64)>,
    /// What it did on its writer's device, which converts it from that.
    pub shown: Undo,
}

impl Entry {
    pub fn new(parts: impl IntoIterator<Item = (Audience, OpenedPart)>) -> Self {
        let over_the_wire = |(audience, part): (_, OpenedPart)| {
            let opened = OpenedPart::decode(&part.encode())
                .ok()
                .map(|it| OpenedPart {
                    retires_keys: audience == Audience::Store && it.may_delete(),
                    ..it
                });
            (audience, opened)
        };
        let id = WriteId(fastrand::u64(..).to_le_bytes());
        Self {
            id,
            author: BEN,
            by_admin: false,
            withdrawn: false,
            parts: parts.into_iter().map(over_the_wire).collect(),
            lengths: Vec::new(),
            shown: Undo::default(),
        }
    }

    /// What a reader of the store and these circles is given.
    pub fn seen_by(&self, circles: &[CircleId]) -> FoldInput<'_> {
        let readable = |audience: &Audience| {
            audience
                .circle()
                .is_none_or(|circle| circles.contains(&circle))
        };
        let parts = self.parts.iter().filter(|(audience, _)| readable(audience));
        FoldInput {
            id: self.id,
            device: DeviceId([1; 8]),
            author: self.author,
            rosters: &Staff,
            by_admin: self.by_admin,
            withdrawn: self.withdrawn,
            part_count: self.parts.len(),
            parts: parts
                .map(|(audience, part)| (*audience, part.as_ref()))
                .collect(),
            lengths: self.lengths.clone(),
        }
    }
}

/// It is always inside a transaction.
pub struct Device {
    pub rows: Rows,
    pub circles: Vec<CircleId>,
    pub position: Position,
}

impl Device {
    pub fn new(schema: &str, circles: &[CircleId]) -> Self {
        Self::on(Connection::open_in_memory().unwrap(), schema, circles)
    }

    pub fn on(connection: Connection, schema: &str, circles: &[CircleId]) -> Self {
        let mut device = Self {
            rows: open(connection),
            circles: circles.to_vec(),
            position: Position::START,
        };
        device.rows.begin().unwrap();
        device
            .rows
            .install(schema)
            .unwrap_or_else(|error| panic!("{error}"));
        device.commit();
        device
    }

    pub fn commit(&mut self) {
        self.rows.commit().unwrap();
        self.rows.begin().unwrap();
    }

    /// In `sql`, `$A` and `$B` stand for the circles' ids.
    pub fn draft(&mut self, sql: &str) -> Result<Draft> {
        self.rows.start_capture()?;
        self.rows
            .execute(&with_circles(sql), &[])
            .inspect_err(|_| self.rows.abandon_capture().unwrap())?;
        self.rows.finish_capture()
    }

    /// A strict write, not yet applied anywhere.
    pub fn make_strict(&mut self, sql: &str) -> Entry {
        self.rows.start_capture().unwrap();
        self.rows.make_strict().unwrap();
        self.rows.execute(&with_circles(sql), &[]).unwrap();
        let entry = Entry::new(self.rows.finish_capture().unwrap().parts);
        let (_, shown) = self.show(&entry);
        self.rows.shown().undo(&shown).unwrap();
        Entry { shown, ..entry }
    }

    /// The name of the error with which a local commit fails.
    pub fn refusal(&mut self, sql: &str) -> &'static str {
        match self.draft(sql) {
            Ok(draft) => self
                .show(&Entry::new(draft.parts))
                .0
                .loss()
                .expect(sql)
                .name(),
            Err(error) => error.name(),
        }
    }

    /// A write that holds here and now, not yet applied anywhere.
    pub fn make(&mut self, sql: &str) -> Entry {
        let entry = Entry::new(self.draft(sql).unwrap().parts);
        let (verdicts, undo) = self.show(&entry);
        assert_eq!(verdicts.failure(), None, "{sql}");
        self.rows.shown().undo(&undo).unwrap();
        Entry {
            shown: undo,
            ..entry
        }
    }

    /// A write as its device sends it once it has this one's schema, but has not read what came between.
    pub fn converted(&self, entry: &Entry) -> Entry {
        self.converted_with(entry, None)
    }

    /// The same, where it knows the migration that has met the rows on which it was shown.
    pub fn converted_with(&self, entry: &Entry, met_by: Option<Position>) -> Entry {
        let parts = entry.parts.iter().cloned();
        let mut draft = Draft::of_parts(parts.filter_map(|(of, part)| Some((of, part?))), []);
        let late_writes = self.rows.late_writes();
        if !late_writes.is_late(&draft) {
            return entry.clone();
        }
        late_writes
            .convert(
                &mut draft,
                &entry.shown,
                met_by,
                (entry.id, &mut Default::default()),
            )
            .unwrap();
        Entry {
            parts: Entry::new(draft.parts).parts,
            ..entry.clone()
        }
    }

    pub fn show(&mut self, entry: &Entry) -> (Verdicts, Undo) {
        let applied = self
            .rows
            .apply_tentative(&entry.seen_by(&self.circles), &|_| false, None)
            .unwrap();
        (applied.verdicts, applied.undo)
    }

    /// The entry as a writer of the format at that position would have sent it.
    pub fn as_logged(&self, entry: &Entry, position: Position) -> Entry {
        let mut entry = entry.clone();
        if !self.rows.rules_at(position).unwrap().rows_have_identities {
            let parts = entry.parts.iter_mut().filter_map(|it| it.1.as_mut());
            parts.for_each(|part| part.identities = Default::default());
        }
        entry
    }

    pub fn fold(&mut self, entry: &Entry) -> Verdicts {
        self.position = self.position.next();
        let entry = self.as_logged(entry, self.position);
        self.rows
            .fold(self.position, &entry.seen_by(&self.circles))
            .unwrap()
    }

    pub fn loss(&mut self, entry: &Entry) -> Option<Loss> {
        self.fold(entry).loss()
    }

    /// Makes a write and folds it.
    pub fn write(&mut self, sql: &str) -> Entry {
        let entry = self.make(sql);
        assert_eq!(self.loss(&entry), None);
        self.as_logged(&entry, self.position)
    }

    pub fn migrate(&mut self, ddl: &str) {
        self.try_migrate(ddl)
            .unwrap_or_else(|errors| panic!("{errors}"));
    }

    /// Makes the log up to the next entry one of format 6, and what follows one of the newest format.
    pub fn raise_after_the_next_entry(&self) {
        let raise = self.position.next().next();
        let formats = [
            (Position::START, StoreFormat::SIX),
            (raise, StoreFormat::NEWEST),
        ];
        self.rows.set_formats(&formats).unwrap();
    }

    /// For what the newest format refuses.
    pub fn migrate_in_format_6(&mut self, ddl: &str) {
        self.raise_after_the_next_entry();
        self.migrate(ddl);
    }

    /// Folds a write that this library's own check may refuse, as an earlier one made it.
    pub fn write_unchecked(&mut self, sql: &str) {
        let entry = Entry::new(self.draft(sql).unwrap().parts);
        assert_eq!(self.loss(&entry), None);
    }

    /// Also keeps its original, with the terms that a new migration has.
    pub fn migrate_as_signed(&mut self, ddl: &str) {
        self.migrate(ddl);
        let terms = MigrationTerms::chained(true, Default::default(), [0; 16]);
        let signed = Migration::sign(
            Default::default(),
            &Identity::from_seed(Default::default()),
            ddl,
            terms,
        );
        self.rows.originals().keep_original(&signed).unwrap();
    }

    pub fn try_migrate(&mut self, ddl: &str) -> Result<(), SchemaErrors> {
        self.position = self.position.next();
        self.rows.migrate_with(self.position, ddl, true).unwrap()
    }

    /// The result's rows, each as its values separated by `|`.
    pub fn read(&self, sql: &str) -> Vec<String> {
        let text = |value: &Value| {
            value
                .as_text()
                .map_or_else(|| value.to_json().to_string(), str::to_owned)
        };
        let result = self.rows.query(&with_circles(sql), &[]).unwrap();
        result
            .rows
            .iter()
            .map(|row| row.iter().map(text).collect::<Vec<_>>().join("|"))
            .collect()
    }

    pub fn conflicts(&self) -> Vec<String> {
        self.read("SELECT error, table_name, content FROM circlestore_conflicts ORDER BY position, audience, ordinal")
    }

    /// Both hold the same confirmed state of the audience, and their digests are true to it.
    pub fn assert_agrees(&self, other: &Self, audience: impl Into<Audience>) {
        let audience = audience.into();
        let conflicts =
            format!("SELECT * FROM circlestore_conflicts WHERE audience = '{audience}'");
        assert_eq!(self.read(&conflicts), other.read(&conflicts));
        let digest = self.rows.digest(audience).unwrap();
        assert_eq!(digest, self.rows.recompute_digest(audience).unwrap());
        assert_eq!(digest, other.rows.recompute_digest(audience).unwrap());
        assert_eq!(digest, other.rows.digest(audience).unwrap());
    }
}

fn with_circles(sql: &str) -> String {
    sql.replace("$A", &format!("'{A}'"))
        .replace("$B", &format!("'{B}'"))
}

/// Larkspur with patient `p` and visit `v`, and the write that made them.
pub fn larkspur(circles: &[CircleId]) -> (Device, Entry) {
    let mut device = Device::new(LARKSPUR, circles);
    let entry = device.write(
        "INSERT INTO patient (id, mrn, name) VALUES ('p', '1', 'Ada');
         INSERT INTO visit (id, patient, starts_at) VALUES ('v', 'p', '09:00')",
    );
    (device, entry)
}
