//! No verdict depends on an honest writer.

use circlestore_protocol::Audience;
use circlestore_rows::{Loss, OpenedPart, RowChange, Value, schema::TableId};

use crate::device::{A, B, Device, Entry};

const SCHEMA: &str = "
    CREATE TABLE t (id INTEGER PRIMARY KEY, text TEXT CHECK (text NOT LIKE '{%' OR json(text) <> ''), real REAL,
        n INTEGER, size AS (abs(n)), code TEXT UNIQUE);
    CREATE TABLE list (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT, PRIMARY KEY (audience, id));
    CREATE TABLE item (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, place TEXT, list TEXT,
        code TEXT REFERENCES t (code) ON DELETE SET NULL,
        PRIMARY KEY (circle, id), FOREIGN KEY (place, list) REFERENCES list ON DELETE CASCADE);
    CREATE TABLE typed (id TEXT PRIMARY KEY, n INT, doc TEXT, free ANY) STRICT;
    CREATE INDEX by_field ON typed (json_extract(doc, '$.a'));";
const T: TableId = TableId(0);
const ITEM: TableId = TableId(2);
const TYPED: TableId = TableId(3);

fn device() -> Device {
    let mut device = Device::new(SCHEMA, &[A, B]);
    device.write("INSERT INTO t (id) VALUES (1); INSERT INTO list VALUES ($B, 'l')");
    device
}

fn entry(audience: impl Into<Audience>, changes: Vec<RowChange>) -> Entry {
    Entry::new([(
        audience.into(),
        OpenedPart {
            changes,
            ..OpenedPart::default()
        },
    )])
}

fn insert<const N: usize>(table: TableId, values: [Value; N]) -> RowChange {
    RowChange::Insert {
        table,
        values: values.into(),
    }
}

fn update<const N: usize>(values: [(usize, Value); N]) -> RowChange {
    RowChange::Update {
        table: T,
        key: vec![1.into()],
        values: values.into(),
    }
}

#[test]
fn changes_that_no_honest_writer_makes_are_malformed() {
    use Value::Null;
    let mut device = device();
    for changes in [
        vec![insert(TableId(99), [1.into()])],
        vec![insert(T, [2.into()])],
        vec![insert(T, [2.into(), Null, Null, Null, Null, Null])],
        vec![insert(T, [Null, Null, Null, Null, Null])],
        vec![insert(T, [" 2".into(), Null, Null, Null, Null])],
        vec![insert(ITEM, ["in the store".into(), Null, Null, Null])],
        vec![RowChange::Delete {
            table: T,
            key: vec![],
        }],
        vec![RowChange::Delete {
            table: T,
            key: vec![1.into(), 1.into()],
        }],
        vec![update([])],
        vec![update([(0, 2.into())])],
        vec![update([(1, 5.into())])],
        vec![update([(2, 5.into())])],
        vec![update([(2, f64::NAN.into())])],
        vec![update([(2, (-0.0).into())])],
        vec![update([(3, 5.0.into())])],
        vec![update([(3, "5e0".into())])],
        vec![update([(4, 5.into())])],
        vec![update([(5, "referenced".into())])],
        vec![update([(usize::MAX, Null)])],
        vec![update([(3, 1.into()), (3, 2.into())])],
        vec![
            update([(3, 1.into())]),
            RowChange::Delete {
                table: T,
                key: vec![1.into()],
            },
        ],
    ] {
        let entry = entry(Audience::Store, changes);
        assert_eq!(device.loss(&entry), Some(Loss::Malformed), "{entry:?}");
        let kept = format!(
            "SELECT 1 FROM circlestore_conflicts WHERE write = '{}' AND json_valid(content)",
            entry.id
        );
        assert!(!device.read(&kept).is_empty());
    }
    assert_eq!(
        device.read("SELECT * FROM t"),
        ["1|null|null|null|null|null"]
    );
}

#[test]
fn a_circle_part_cannot_touch_the_store_or_probe_another_circle() {
    let mut device = device();
    let probe = |list: &str| {
        insert(
            ITEM,
            ["i".into(), B.to_string().into(), list.into(), Value::Null],
        )
    };
    for change in [update([(3, 1.into())]), probe("l"), probe("absent")] {
        assert_eq!(device.loss(&entry(A, vec![change])), Some(Loss::Malformed));
    }
}

#[test]
fn an_expression_that_fails_is_a_verdict_and_not_an_error() {
    use Value::Null;
    let mut device = device();
    for change in [
        update([(1, "{not json".into())]),
        update([(3, i64::MIN.into())]),
        insert(TYPED, ["a".into(), "text".into(), Null, Null]),
        insert(TYPED, ["a".into(), Null, "{".into(), Null]),
    ] {
        let harmless = insert(T, [0.into(), Null, Null, Null, Null]);
        assert_eq!(
            device.loss(&entry(Audience::Store, vec![harmless, change])),
            Some(Loss::CheckFailed)
        );
    }
    assert_eq!(device.read("SELECT count(*) FROM t"), ["1"]);
}

#[test]
fn a_part_that_does_not_parse_loses_and_the_log_goes_on() {
    let mut device = device();
    let mut garbage = entry(A, Vec::new());
    garbage.parts[0].1 = None;
    for _ in 0..2 {
        assert_eq!(device.loss(&garbage), Some(Loss::Malformed));
    }
    assert_eq!(device.conflicts(), ["Malformed|null|{}"; 2]);
    assert!(
        OpenedPart::decode(&[1, 0, 0, 1, 3, 1, 0xff]).is_err(),
        "text must be UTF-8"
    );
    assert!(OpenedPart::decode(&[1, 0, 0, 1, 3, 1, b'a']).is_ok());
}

#[test]
fn mutated_parts_never_panic_and_never_falsify_the_digest() {
    let (mut device, mut rng) = (device(), fastrand::Rng::with_seed(1));
    let honest = device.make(
        "UPDATE t SET text = '12', real = 0.5, n = 7; INSERT INTO t (id, n, code) VALUES (2, '1x', 'c');
         INSERT INTO typed VALUES ('a', 1, '{}', '1'); INSERT INTO list VALUES ($A, 'l');
         INSERT INTO item VALUES ($A, 'i', $A, 'l', NULL)",
    );
    let mut applied = 0;
    for _ in 0..20_000 {
        let (audience, part) = &honest.parts[rng.usize(..2)];
        let mut part = part.clone().unwrap();
        part.changes.retain(|_| rng.bool());
        let mut bytes = part.encode();
        for _ in 0..rng.usize(1..4) {
            let at = rng.usize(..bytes.len());
            bytes[at] = if rng.bool() { rng.u8(..8) } else { rng.u8(..) };
        }
        let Ok(part) = OpenedPart::decode(&bytes) else {
            continue;
        };
        applied += usize::from(device.fold(&Entry::new([(*audience, part)])).applied());
    }
    assert!(applied > 100);
    for audience in [Audience::Store, A.into()] {
        device.assert_agrees(&device, audience);
    }
}
