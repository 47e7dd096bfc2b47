//! A reader's rows with no device around them, under a schema that has one of everything.

use circlestore_protocol::{Audience, CircleId, DeviceId, Position, UserId, WriteId};
use circlestore_rows::{Draft, Error, FoldInput, OpenedPart, Rows, Verdicts};
use rusqlite::Connection;

use crate::history::Dice;

pub const SCHEMA: &str = "
CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT UNIQUE COLLATE NOCASE, real REAL CHECK (real > 0),
  n NUMERIC, size AS (abs(n)), parent INTEGER REFERENCES t ON DELETE CASCADE);
CREATE TABLE list (audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences, id TEXT COLLATE RTRIM,
  t INTEGER REFERENCES t ON DELETE SET NULL, PRIMARY KEY (audience, id));
CREATE TABLE item (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT DEFAULT (uuid7()), place TEXT,
  list TEXT, code TEXT REFERENCES t (code) ON DELETE CASCADE, PRIMARY KEY (circle, id), UNIQUE (circle, code),
  FOREIGN KEY (place, list) REFERENCES list ON DELETE CASCADE);
CREATE TABLE typed (id BLOB PRIMARY KEY, doc TEXT, free ANY, other BLOB REFERENCES typed) STRICT;
CREATE TABLE stock (audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences, id TEXT,
  holder TEXT /* merge: first */, count INTEGER CHECK (count >= 0) /* merge: sum */, weight REAL /* merge: sum */,
  PRIMARY KEY (audience, id));
CREATE TABLE price (/* write: admins */ t INTEGER PRIMARY KEY REFERENCES t ON DELETE CASCADE, cents);
CREATE UNIQUE INDEX by_field ON typed (json_extract(doc, '$.a')) WHERE free NOT NULL;
CREATE VIEW coded AS SELECT t.id, item.list FROM t JOIN item USING (code);
CREATE TRIGGER noted AFTER DELETE ON typed BEGIN UPDATE t SET n = n + 1; END;";

pub const CIRCLE: Audience = Audience::Circle(CircleId([0xaa; 12]));

/// In SQL, `$C` stands for the circle's id.
const FIRST_ROWS: &str = "
    INSERT INTO t (id, code, n, parent) VALUES (1, 'a', 5, NULL), (2, 'b', -1.5, 1);
    INSERT INTO list VALUES ('store', 'l', 2), ($C, 'm', 1);
    INSERT INTO item VALUES ($C, 'i', 'store', 'l', 'b'), ($C, 'j', $C, 'm', NULL);
    INSERT INTO stock VALUES ('store', 's', NULL, 5, 0.5), ($C, 's', 'Ada', 1, NULL),
      ('store', '01900000-0000-7000-8000-000000000001', NULL, 1, NULL);
    INSERT INTO typed VALUES (x'01', '{\"a\":1}', 1, NULL), (x'02', NULL, 'x', x'01');";

pub fn empty() -> Rows {
    let mut rows = Rows::open(Connection::open_in_memory().unwrap(), Dice::new(4)).unwrap();
    rows.begin().unwrap();
    rows
}

/// A member of the circle or an outsider, with the first rows at position 1, and no transaction
/// open.
pub fn reader(is_member: bool) -> Rows {
    let mut rows = empty();
    rows.install(SCHEMA).unwrap();
    rows.declare_local("CREATE VIRTUAL TABLE search__item USING fts5(list, code, content = item)")
        .unwrap();
    let first = first_write(&mut rows);
    assert!(fold(&mut rows, is_member, Position(1), false, parts_of(&first)).applied());
    rows.commit().unwrap();
    rows
}

/// The write at position 1, from tables that are still empty.
pub fn first_write(rows: &mut Rows) -> Draft {
    draft(rows, FIRST_ROWS)
}

pub fn parts_of(draft: &Draft) -> Vec<(Audience, Option<&OpenedPart>)> {
    draft
        .parts
        .iter()
        .map(|(audience, part)| (*audience, Some(part)))
        .collect()
}

pub fn draft(rows: &mut Rows, sql: &str) -> Draft {
    rows.start_capture().unwrap();
    rows.execute(&sql.replace("$C", &format!("'{CIRCLE}'")), &[])
        .unwrap();
    rows.finish_capture().unwrap()
}

/// Folds what this reader is shown of a write. Whatever that holds, the fold must reach a verdict.
pub fn fold(
    rows: &mut Rows,
    is_member: bool,
    position: Position,
    withdrawn: bool,
    parts: Vec<(Audience, Option<&OpenedPart>)>,
) -> Verdicts {
    let mut write = write(position, withdrawn, parts);
    write
        .parts
        .retain(|(audience, _)| is_member || *audience == Audience::Store);
    rows.fold(position, &write).unwrap()
}

pub fn write(
    position: Position,
    withdrawn: bool,
    parts: Vec<(Audience, Option<&OpenedPart>)>,
) -> FoldInput<'_> {
    let (id, part_count) = (WriteId(position.0.to_le_bytes()), parts.len());
    let (device, author) = (DeviceId([1; 8]), UserId([2; 8]));
    FoldInput {
        id,
        device,
        author,
        by_admin: false,
        rosters: &circlestore_rows::NoRosters,
        withdrawn,
        part_count,
        parts,
        lengths: Vec::new(),
    }
}

pub fn assert_digests_are_true(rows: &Rows) {
    for audience in [Audience::Store, CIRCLE] {
        assert_eq!(
            rows.digest(audience).unwrap(),
            rows.recompute_digest(audience).unwrap(),
            "{audience}"
        );
    }
}

/// Whether the device failed, and did not merely refuse something.
pub fn is_failure(error: &Error) -> bool {
    matches!(error, Error::Damaged(_) | Error::Storage(_))
}
