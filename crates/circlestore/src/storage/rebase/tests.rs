//! The incremental rebase is held against the simple one, which takes every undecided write off for
//! each entry of the log.

use std::{collections::VecDeque, sync::Arc};

use circlestore_protocol::{CircleId, UserId};
use circlestore_rows::{OpenedPart, Restored, Value, WritePurpose};
use rusqlite::Connection;

use super::*;
use crate::{
    ItemState, SystemEntropy,
    api::transaction,
    storage::{Durability, Sql, outbox, rebase},
};

const ME: DeviceId = DeviceId([1; 8]);
const OTHER: DeviceId = DeviceId([2; 8]);
const CIRCLES: [CircleId; 2] = [CircleId([0xaa; 12]), CircleId([0xbb; 12])];

/// Every kind of rule by which one write can affect another.
const SCHEMA: &str = "
    CREATE TABLE ward (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, name TEXT);
    CREATE UNIQUE INDEX ward_by_name ON ward (lower(name));
    CREATE TABLE bed (
        id INTEGER PRIMARY KEY,
        ward INTEGER REFERENCES ward ON DELETE CASCADE,
        spare INTEGER REFERENCES ward (code) ON DELETE SET NULL,
        taken INTEGER /* merge: first */,
        sheets INTEGER DEFAULT 2 CHECK (sheets BETWEEN 0 AND 4) /* merge: sum */,
        slot INTEGER,
        UNIQUE (ward, slot));
    CREATE TABLE cart (id INTEGER PRIMARY KEY, home INTEGER REFERENCES cart, weight INTEGER);
    CREATE TABLE note (
        circle TEXT NOT NULL REFERENCES circlestore_circles,
        id INTEGER NOT NULL,
        bed INTEGER REFERENCES bed ON DELETE CASCADE,
        ward INTEGER REFERENCES ward ON DELETE SET NULL,
        rank INTEGER,
        PRIMARY KEY (circle, id),
        UNIQUE (circle, rank));
    CREATE TABLE reply (
        circle TEXT NOT NULL REFERENCES circlestore_circles,
        id INTEGER NOT NULL,
        note INTEGER,
        PRIMARY KEY (circle, id),
        FOREIGN KEY (circle, note) REFERENCES note ON DELETE CASCADE);";

/// Each `#` stands for a small number, and `@` for a circle.
const STATEMENTS: &[&str] = &[
    "INSERT INTO ward VALUES (#, #, 'n#')",
    "INSERT INTO ward VALUES (#, NULL, NULL)",
    "UPDATE ward SET name = 'N#' WHERE id = #",
    "DELETE FROM ward WHERE id = #",
    "INSERT INTO bed (id, ward, slot) VALUES (#, #, #)",
    "INSERT INTO bed (id, spare) VALUES (#, #)",
    "INSERT INTO bed (id) VALUES (#)",
    "UPDATE bed SET ward = # WHERE id = #",
    "UPDATE bed SET spare = # WHERE id = #",
    "UPDATE bed SET slot = # WHERE id = #",
    "UPDATE bed SET taken = # WHERE id = #",
    "UPDATE bed SET sheets = sheets - 1 WHERE id = #",
    "UPDATE bed SET sheets = sheets + 2 WHERE id = #",
    "DELETE FROM bed WHERE id = #",
    "INSERT INTO cart VALUES (#, NULL, 0)",
    "INSERT INTO cart VALUES (#, #, 0)",
    "UPDATE cart SET home = nullif(#, 0) WHERE id = #",
    "UPDATE cart SET weight = # WHERE id = #",
    "DELETE FROM cart WHERE id = #",
    "INSERT INTO note VALUES (@, #, #, NULL, #)",
    "INSERT INTO note VALUES (@, #, NULL, #, NULL)",
    "UPDATE note SET rank = # WHERE circle = @ AND id = #",
    "UPDATE note SET rank = -1 - rank; UPDATE note SET rank = (-rank) % 4",
    "UPDATE note SET bed = # WHERE circle = @ AND id = #",
    "DELETE FROM note WHERE circle = @ AND id = #",
    "INSERT INTO reply VALUES (@, #, #)",
    "DELETE FROM reply WHERE circle = @ AND id = #",
];

struct Entry {
    device: DeviceId,
    id: WriteId,
    withdrawn: bool,
    parts: Vec<(Audience, OpenedPart)>,
}

impl Entry {
    fn at(&self, position: Position) -> FoldInput<'_> {
        let audiences = self.parts.iter().map(|(audience, _)| *audience);
        FoldInput {
            id: self.id,
            device: self.device,
            author: UserId(self.device.0),
            by_admin: false,
            rosters: &circlestore_rows::NoRosters,
            withdrawn: self.withdrawn,
            part_count: self.parts.len(),
            parts: (self.parts.iter().map(|(of, part)| (*of, Some(part)))).collect(),
            lengths: audiences.map(|it| (it, position.0)).collect(),
        }
    }
}

struct Phone {
    database: Database,
    id: DeviceId,
    /// Whether it takes all its writes off for each entry.
    is_simple: bool,
    position: Position,
}

impl Phone {
    fn new(id: DeviceId, is_simple: bool) -> Self {
        let connection = Connection::open_in_memory().unwrap();
        let mut database = Database::open(connection.into(), Arc::new(SystemEntropy)).unwrap();
        let install = |database: &mut Database| {
            database.progress.user = Some(UserId(id.0));
            database.rows.install(SCHEMA)?;
            let show = |circle| {
                database
                    .directory()
                    .show_circle(circle, None, AudienceState::Ready, None)
            };
            CIRCLES.into_iter().try_for_each(show)
        };
        database.write(Durability::Recomputable, install).unwrap();
        Self {
            database,
            id,
            is_simple,
            position: Position::START,
        }
    }

    /// Returns whether a write was queued.
    fn commit(&mut self, id: WriteId, sql: &str, is_strict: bool) -> bool {
        let committed = self.database.write(Durability::Recomputable, |database| {
            transaction::commit_write(database, self.id, id, |transaction| {
                if is_strict {
                    transaction.strict()?;
                }
                transaction.execute(sql, &[])
            })
        });
        committed.is_ok_and(|it| it.write.is_some())
    }

    /// Dismisses the oldest conflicts, which writes to the table of conflicts.
    fn dismiss(&mut self, id: WriteId) -> bool {
        let oldest = "SELECT audience, position FROM circlestore_conflicts ORDER BY 2, 1 LIMIT 1";
        let committed = self.database.write(Durability::Recomputable, |database| {
            let read = |row: &rusqlite::Row<'_>| {
                Ok((crate::storage::parsed(row, 0)?, row.get::<_, i64>(1)?))
            };
            let Some((audience, position)) = database.select(oldest, [], read)?.pop() else {
                return Ok(false);
            };
            let mut draft = Draft::default();
            draft.parts.entry(audience).or_default().terms.purpose =
                WritePurpose::Dismiss(vec![Position(position.cast_unsigned())]);
            transaction::queue_draft(database, self.id, id, draft).map(|()| true)
        });
        committed.unwrap()
    }

    fn entry_for(&self, item: &Item, withdrawn: bool) -> Entry {
        let draft = outbox::draft_of(&self.database, item).unwrap();
        let is_doomed = matches!(&item.task, Task::Write(write) if write.is_doomed());
        Entry {
            device: self.id,
            id: item.id,
            withdrawn: withdrawn || is_doomed,
            parts: draft.parts.into_iter().collect(),
        }
    }

    /// Folds the entries in one transaction, and returns their verdicts.
    fn read<'e>(&mut self, entries: impl IntoIterator<Item = &'e Entry>) -> Vec<Option<Loss>> {
        let fold = |database: &mut Database| {
            let mut losses = Vec::new();
            for entry in entries {
                self.position = self.position.next();
                let write = entry.at(self.position);
                if self.is_simple {
                    rebase::take_writes_off(database)?;
                }
                let is_own = entry.device == self.id;
                let loss = rebase::fold(database, self.position, &write, is_own)?.loss();
                if is_own {
                    let state = loss.map_or(ItemState::Applied, |_| ItemState::Lost);
                    outbox::finish_item(database, entry.id, state, loss.map(Loss::name))?;
                }
                losses.push(loss);
            }
            rebase::put_writes_back(database, self.id).map(|()| losses)
        };
        self.database.write(Durability::Recomputable, fold).unwrap()
    }

    fn reject(&mut self, id: WriteId) {
        let reject = |database: &mut Database| {
            if self.is_simple {
                rebase::take_writes_off(database)?;
            }
            outbox::finish_item(database, id, ItemState::Rejected, Some("AccessLost"))?;
            for dependent in database.outbox.dependents(|earlier| earlier == id) {
                outbox::doom_write(database, dependent, |_| {})?;
            }
            rebase::put_writes_back(database, self.id)
        };
        self.database
            .write(Durability::Recomputable, reject)
            .unwrap()
    }

    /// All that the fold keeps, and what the outbox would send.
    fn state(&self) -> impl PartialEq + std::fmt::Debug + use<> {
        let database = &self.database;
        let tables = ["ward", "bed", "cart", "note", "reply"].map(String::from);
        let own = ["_conflicts", "__versions", "__lost"].map(|it| format!("circlestore{it}"));
        let rows_of = |table: &String| {
            let read = |row: &rusqlite::Row<'_>| {
                let columns = 0..row.as_ref().column_count();
                columns.map(|index| row.get(index)).collect()
            };
            let sql = format!("SELECT * FROM {table} ORDER BY 1, 2, 3");
            database.select(&sql, [], read).unwrap()
        };
        let rows: Vec<Vec<Vec<rusqlite::types::Value>>> =
            tables.iter().chain(&own).map(rows_of).collect();
        let audiences = [Audience::Store, CIRCLES[0].into(), CIRCLES[1].into()];
        let items = database.outbox.items().iter();
        let drafts: Vec<_> = items
            .map(|it| outbox::draft_of(database, it).unwrap())
            .collect();
        let digests = audiences.map(|it| database.rows.digest(it).unwrap());
        (rows, digests, rebase::outcomes(database).unwrap(), drafts)
    }

    fn rows_changed(&self) -> u64 {
        self.database.rows.connection().total_changes()
    }
}

fn random_sql(random: &mut fastrand::Rng, values: u8) -> String {
    let mut sql = String::new();
    for _ in 0..random.choice([1, 1, 1, 2, 3]).unwrap() {
        for character in random.choice(STATEMENTS).unwrap().chars().chain([';']) {
            match character {
                '#' => sql += &random.u8(..values).to_string(),
                '@' => sql += &format!("'{}'", random.choice(CIRCLES).unwrap()),
                other => sql.push(other),
            }
        }
    }
    sql
}

fn id_of(number: u64) -> WriteId {
    WriteId(number.to_le_bytes())
}

fn run_history(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let values = random.u8(2..6);
    let mut phones = [Phone::new(ME, false), Phone::new(ME, true)];
    // Another device, which is always level with the log.
    let mut other = Phone::new(OTHER, true);
    let (mut unread, mut sent) = (VecDeque::new(), 0);
    for step in 1..=300 {
        let (id, sql, is_strict) = (
            id_of(step),
            random_sql(&mut random, values),
            random.u8(..8) == 0,
        );
        let unsent = |phone: &Phone| {
            let mut items = phone.database.outbox.items().iter();
            items.find(|item| item.seq > sent).cloned()
        };
        match random.u8(..100) {
            0..45 => {
                let queued = phones.each_mut().map(|it| it.commit(id, &sql, is_strict));
                assert_eq!(queued[0], queued[1], "seed {seed}, step {step}");
            }
            45..47 => drop(phones.each_mut().map(|it| it.dismiss(id))),
            47..78 => {
                let is_dismissal = random.u8(..20) == 0;
                if is_dismissal && other.dismiss(id) || other.commit(id, &sql, is_strict) {
                    let entry = other.entry_for(&other.database.outbox.items()[0], false);
                    other.read([&entry]);
                    unread.push_back(entry);
                }
            }
            78..88 => {
                if let Some(item) = unsent(&phones[0]) {
                    let entry = phones[0].entry_for(&item, random.u8(..10) == 0);
                    other.read([&entry]);
                    unread.push_back(entry);
                    sent = item.seq;
                }
            }
            88 => {
                if let Some(item) = unsent(&phones[0]) {
                    phones.iter_mut().for_each(|it| it.reject(item.id));
                }
            }
            // Another process has committed, so all that is in memory is read again.
            89 => phones[0].database.version = None,
            _ => {
                let batch: Vec<_> = unread.drain(..random.usize(..=unread.len())).collect();
                let verdicts = phones.each_mut().map(|it| it.read(&batch));
                assert_eq!(verdicts[0], verdicts[1], "seed {seed}, step {step}");
                assert_eq!(
                    phones[0].state(),
                    phones[1].state(),
                    "seed {seed}, step {step}"
                );
            }
        }
    }
}

#[test]
fn random_histories_end_as_they_do_with_a_full_rebase_for_every_entry() {
    let seeds = std::env::var("REBASE_SEEDS").map_or(150, |it| it.parse().unwrap());
    (0..seeds).for_each(run_history);
}

#[test]
fn a_hidden_write_is_tried_again_when_another_claims_what_its_store_part_did() {
    let mut phones = [Phone::new(ME, false), Phone::new(ME, true)];
    let mut other = Phone::new(OTHER, true);
    let note = format!("INSERT INTO note (circle, id) VALUES ('{}', 1)", CIRCLES[0]);
    for phone in &mut phones {
        let spanning = format!("INSERT INTO ward (id, code) VALUES (1, 7); {note}");
        assert!(phone.commit(id_of(1), &spanning, false));
    }
    for (id, sql) in [
        (2, &*note),
        (3, "INSERT INTO ward (id, code) VALUES (2, 7)"),
    ] {
        assert!(other.commit(id_of(id), sql, false));
        let entry = other.entry_for(&other.database.outbox.items()[0], false);
        for phone in phones.iter_mut().chain([&mut other]) {
            phone.read([&entry]);
        }
        assert_eq!(phones[0].state(), phones[1].state());
    }
}

#[test]
fn a_write_keeps_its_reason_when_the_log_confirms_that_a_hidden_one_beneath_it_has_lost() {
    let mut phones = [Phone::new(ME, false), Phone::new(ME, true)];
    let mut other = Phone::new(OTHER, true);
    assert!(other.commit(id_of(9), "INSERT INTO cart VALUES (1, NULL, 9)", false));
    let winner = other.entry_for(&other.database.outbox.items()[0], false);
    for phone in &mut phones {
        assert!(phone.commit(id_of(1), "INSERT INTO cart VALUES (1, NULL, 1)", false));
        // It builds on the first write, and also restores conflicts that are not there.
        let queue = |database: &mut Database| {
            let mut draft = Draft::default();
            let part = draft.parts.entry(Audience::Store).or_default();
            part.after = vec![id_of(1)];
            part.terms.purpose = WritePurpose::Restore(Some(Restored {
                position: Position(100),
                named: Vec::new(),
                padding: Vec::new(),
                repeats: Vec::new(),
            }));
            let write = rebase::tentative(database, ME, id_of(2), &draft)?;
            let applied = database.rows.apply_tentative(&write, &|_| false, None)?;
            let content = database.rows.describe(&draft);
            outbox::push_applied(database, id_of(2), &draft, &applied, content)
        };
        phone
            .database
            .write(Durability::Recomputable, queue)
            .unwrap();
        phone.read([&winner]);
        let loser = phone.entry_for(&phone.database.outbox.items()[0], false);
        assert_eq!(phone.read([&loser]), [Some(Loss::DuplicateKey)]);
    }
    assert_eq!(phones[0].state(), phones[1].state());
}

/// How many rows SQLite changes while a queue of these writes is confirmed one by one, each after a
/// write of another device. `$` stands for the write's number.
fn cost_of_draining(length: u64, own: &str, others: &str) -> u64 {
    let (mut phone, mut other) = (Phone::new(ME, false), Phone::new(OTHER, true));
    let mut by_other = |id, sql: &str| {
        assert!(other.commit(id, sql, false));
        let entry = other.entry_for(&other.database.outbox.items()[0], false);
        other.read([&entry]);
        entry
    };
    let first = "INSERT INTO ward (id) VALUES (0); INSERT INTO bed (id, ward) VALUES (0, 0);
                 INSERT INTO cart VALUES (0, NULL, 0)";
    phone.read([&by_other(id_of(0), first)]);
    let numbered = |sql: &str, number: u64| {
        sql.replace('$', &number.to_string())
            .replace('@', &format!("'{}'", CIRCLES[0]))
    };
    for number in 1..=length {
        assert!(phone.commit(id_of(number), &numbered(own, number), false));
    }
    let before = phone.rows_changed();
    for number in 1..=length {
        phone.read([&by_other(id_of(length + number), &numbered(others, number))]);
        let item = &phone.database.outbox.items()[0];
        let entry = phone.entry_for(item, !item.showing.is_shown());
        phone.read([&entry]);
    }
    assert_eq!(
        phone
            .database
            .rows
            .query(
                "SELECT count(*) FROM circlestore_outbox WHERE state = 'pending'",
                &[]
            )
            .unwrap()
            .rows,
        [[Value::Integer(0)]]
    );
    phone.rows_changed() - before
}

#[test]
fn draining_a_queue_four_times_as_long_changes_four_times_as_many_rows() {
    let unrelated = "INSERT INTO ward (id, code, name) VALUES (-$, -$, 'other $')";
    for (own, others) in [
        // Independent writes, whose parent another device keeps updating and adding to.
        (
            "INSERT INTO note (circle, id, bed, rank) VALUES (@, $, 0, $)",
            "UPDATE bed SET slot = $ WHERE id = 0; INSERT INTO note VALUES (@, -$, 0, 0, -$)",
        ),
        // Writes that all change one row.
        ("UPDATE cart SET weight = $ WHERE id = 0", unrelated),
        // Writes that each build on the one before.
        ("INSERT INTO cart VALUES ($, $ - 1, 0)", unrelated),
        // Claims of unique values beside the other device's, also under an index on an expression.
        ("INSERT INTO ward VALUES ($, $, 'own $')", unrelated),
        // Spanning writes.
        (
            "UPDATE bed SET taken = $ WHERE id = 0; INSERT INTO note (circle, id, bed) VALUES (@, $, 0)",
            unrelated,
        ),
        // Writes that each lose to the other device's.
        (
            "INSERT INTO cart VALUES ($, 0, 1)",
            "INSERT INTO cart VALUES ($, 0, 2)",
        ),
        // A chain that loses whole, because its first write does.
        (
            "INSERT INTO cart VALUES ($, $ - 1, 1)",
            "INSERT INTO cart VALUES (iif($ = 1, 1, -$), 0, 2)",
        ),
    ] {
        let [short, long] = [25, 100].map(|length| cost_of_draining(length, own, others));
        assert!(long <= short * 9 / 2, "{own}: {short}, then {long}");
    }
}

/// Counts what a fold asks to have cleared, which is about what it has read.
struct Counted<'a>(&'a dyn LaterWrites, std::cell::Cell<usize>);

impl LaterWrites for Counted<'_> {
    fn make_way(
        &self,
        rows: circlestore_rows::ShownRows<'_>,
        accesses: &[Access],
    ) -> circlestore_rows::Result<bool> {
        self.1.set(self.1.get() + accesses.len());
        self.0.make_way(rows, accesses)
    }
}

#[test]
fn a_large_write_that_beats_many_queued_ones_is_not_folded_again_for_each() {
    const BEDS: u64 = 400;
    let (mut phone, mut other) = (Phone::new(ME, false), Phone::new(OTHER, true));
    let beds = format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {BEDS})
         INSERT INTO bed (id) SELECT i FROM n"
    );
    let [beds, claims] = [(0, &*beds), (BEDS + 1, "UPDATE bed SET taken = 2")].map(|(id, sql)| {
        assert!(other.commit(id_of(id), sql, false));
        let entry = other.entry_for(&other.database.outbox.items()[0], false);
        other.read([&entry]);
        entry
    });
    phone.read([&beds]);
    for bed in 1..=BEDS {
        let claim = format!("UPDATE bed SET taken = 1 WHERE id = {bed}");
        assert!(phone.commit(id_of(bed), &claim, false));
    }
    let fold = |database: &mut Database| {
        let later = database.overlay.writes_after(&database.outbox, BEFORE_ALL);
        let later = later.unwrap();
        let counted = Counted(&later, 0.into());
        let (position, write) = (Position(2), claims.at(Position(2)));
        let verdicts = (database.rows).fold_beneath(position, &write, Some(&counted))?;
        assert!(verdicts.applied());
        let count = counted.1.get();
        rebase::put_writes_back(database, ME).map(|()| count)
    };
    let count = phone.database.write(Durability::Recomputable, fold);
    assert!(count.unwrap() < 10 * BEDS as usize);
    let items = phone.database.outbox.items();
    assert!(items.iter().all(|item| !item.showing.is_shown()));
}

#[test]
fn two_queued_deletes_with_large_undos_are_taken_off_and_put_back_like_any_others() {
    let (mut phone, mut other) = (Phone::new(ME, false), Phone::new(OTHER, true));
    let mut by_other = |id, sql: &str| {
        assert!(other.commit(id_of(id), sql, false));
        let entry = other.entry_for(&other.database.outbox.items()[0], false);
        other.read([&entry]);
        entry
    };
    let add_note = |id: u64| {
        let (circle, bed, text) = (CIRCLES[0], 1 + id % 2, "hex(zeroblob(300000))");
        format!("INSERT INTO note VALUES ('{circle}', {id}, {bed}, NULL, 'n{id}' || {text})")
    };
    let pieces = |phone: &Phone| -> i64 {
        let count = "SELECT count(DISTINCT seq) FROM circlestore__undo_pieces";
        (phone
            .database
            .connection()
            .query_one(count, [], |it| it.get(0)))
        .unwrap()
    };
    phone.read([&by_other(1, "INSERT INTO bed (id) VALUES (1), (2)")]);
    for bed in [1, 2] {
        let delete = format!("DELETE FROM bed WHERE id = {bed}");
        assert!(phone.commit(id_of(1 + bed), &delete, false));
    }
    (10..16).for_each(|id| drop(phone.read([&by_other(id, &add_note(id))])));
    assert_eq!(pieces(&phone), 2);
    let changed = rebase::rehearse_full_rebase(&mut phone.database, ME, |_| Ok(()));
    assert_eq!(changed.unwrap(), []);

    // The first undo shrinks to fit its column again.
    phone.read([&by_other(20, "DELETE FROM note WHERE bed = 1")]);
    assert_eq!(pieces(&phone), 1);
    for _ in 0..2 {
        let delete = phone.entry_for(&phone.database.outbox.items()[0], false);
        assert_eq!([phone.read([&delete]), other.read([&delete])], [[None]; 2]);
    }
    assert_eq!(pieces(&phone), 0);
    assert!(phone.state() == other.state());
}

/// SQLite's limit on a row is lowered, so that megabytes stand for gigabytes.
#[test]
fn a_queued_delete_may_reach_more_than_fits_in_one_row() {
    let (mut phone, mut other) = (Phone::new(ME, false), Phone::new(OTHER, true));
    let connection = phone.database.rows.connection();
    let length = rusqlite::limits::Limit::SQLITE_LIMIT_LENGTH;
    connection.set_limit(length, 2 << 20).unwrap();
    let mut by_other = |id, sql: &str| {
        assert!(other.commit(id_of(id), sql, false));
        let entry = other.entry_for(&other.database.outbox.items()[0], false);
        other.read([&entry]);
        entry
    };
    let add_note = |id: u64| {
        let (circle, text) = (CIRCLES[0], "hex(zeroblob(150000))");
        format!("INSERT INTO note VALUES ('{circle}', {id}, 1, NULL, 'n{id}' || {text})")
    };
    phone.read([&by_other(1, "INSERT INTO bed (id) VALUES (1)")]);
    // The notes come under the first delete, and are there before the second.
    assert!(phone.commit(id_of(2), "DELETE FROM bed", false));
    (10..22).for_each(|id| drop(phone.read([&by_other(id, &add_note(id))])));
    let notes = |phone: &Phone| {
        let rows = phone.database.rows.query("SELECT id FROM note", &[]);
        rows.unwrap().rows.len()
    };
    assert_eq!(notes(&phone), 0);
    phone.reject(id_of(2));
    assert_eq!(notes(&phone), 12);
    assert!(phone.commit(id_of(3), "DELETE FROM bed", false));
    let delete = phone.entry_for(&phone.database.outbox.items()[0], false);
    for phone in [&mut phone, &mut other] {
        assert_eq!(phone.read([&delete]), [None]);
    }
    assert!(phone.state() == other.state());
}
