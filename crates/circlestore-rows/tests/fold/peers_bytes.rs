//! What a dishonest member's bytes mean, on every kind of machine.

use circlestore_protocol::{Audience, Position, StoreFormat};
use circlestore_rows::{Loss, OpenedPart, RowChange, Value, schema::TableId};
use rusqlite::Connection;

use crate::device::{Device, Entry};

fn insert(values: Vec<Value>) -> OpenedPart {
    let table = TableId(0);
    OpenedPart {
        changes: vec![RowChange::Insert { table, values }],
        ..OpenedPart::default()
    }
}

#[test]
fn text_is_malformed_exactly_if_its_column_would_store_it_as_a_number() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, i INTEGER, r REAL, n NUMERIC)";
    let (mut device, plain) = (
        Device::new(schema, &[]),
        Connection::open_in_memory().unwrap(),
    );
    plain.execute(schema, []).unwrap();
    let pieces = [
        "9007199254740993",
        "9223372036854775808",
        "1",
        "0",
        "-",
        "+",
        ".",
        "e",
        "e999",
        " ",
        "\0",
        "x",
    ];
    let mut rng = fastrand::Rng::with_seed(1);
    for id in 0..10_000_i64 {
        let text: String = (0..rng.u8(1..5))
            .map(|_| pieces[rng.usize(..pieces.len())])
            .collect();
        let column = rng.usize(1..4);
        let mut values = vec![id.into(), Value::Null, Value::Null, Value::Null];
        values[column] = text.as_str().into();
        let store =
            "INSERT INTO t VALUES (?, ?, ?, ?) RETURNING typeof(coalesce(i, r, n)) != 'text'";
        let is_converted: bool = plain
            .query_one(store, rusqlite::params_from_iter(&values), |row| row.get(0))
            .unwrap();
        let loss = device.loss(&Entry::new([(Audience::Store, insert(values))]));
        assert_eq!(loss, is_converted.then_some(Loss::Malformed), "{text:?}");
    }
    device.assert_agrees(&device, Audience::Store);
}

#[test]
fn a_part_that_a_32_bit_machine_cannot_parse_parses_on_none() {
    let honest = insert(vec![1.into()]);
    let bytes = honest.encode();
    assert_eq!(OpenedPart::decode(&bytes), Ok(honest.clone()));
    let padded_count = [&[0x81, 0x80, 0x80, 0x80, 0x80, 0], &bytes[1..]].concat();
    assert!(OpenedPart::decode(&padded_count).is_err());

    let (mut reading, mut updating) = (honest.clone(), honest);
    reading.terms.reads = vec![vec![(1 << 32, Value::Null)]];
    updating.changes = vec![RowChange::Update {
        table: TableId(0),
        key: vec![1.into()],
        values: vec![(1 << 32, Value::Null)],
    }];
    for part in [reading, updating] {
        assert!(OpenedPart::decode(&part.encode()).is_err());
    }
}

/// With a search of the reads for each value, this takes hours.
#[test]
fn an_update_that_lists_a_sum_column_a_million_times_loses_like_any_other() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, total INTEGER /* merge: sum */)";
    let mut part = OpenedPart::default();
    part.changes.push(RowChange::Update {
        table: TableId(0),
        key: vec![1.into()],
        values: vec![(1, Value::Null); 1_000_000],
    });
    part.terms.reads = vec![vec![(0, Value::Null); 1_000_000]];
    let write = Entry::new([(Audience::Store, part)]);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(Device::new(schema, &[]).loss(&write)));
    let loss = receiver.recv_timeout(std::time::Duration::from_secs(120));
    assert_eq!(loss, Ok(Some(Loss::Malformed)));
}

#[test]
fn from_format_6_a_row_cannot_grow_beyond_8_mib_and_a_larger_one_can_shrink() {
    let mut device = Device::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a, b, c, d, e, f, g)",
        &[],
    );
    let fill = |column: char| {
        let mut part = OpenedPart::default();
        part.changes.push(RowChange::Update {
            table: TableId(0),
            key: vec![1.into()],
            values: vec![(
                column as usize - 'a' as usize + 1,
                vec![1_u8; 2_000_000].into(),
            )],
        });
        Entry::new([(Audience::Store, part)])
    };
    let formats = [
        (Position::START, StoreFormat::FIRST),
        (Position(8), StoreFormat::SIX),
    ];
    device.rows.set_formats(&formats).unwrap();
    device.write("INSERT INTO t (id) VALUES (1)");
    for column in 'a'..='f' {
        assert_eq!(device.loss(&fill(column)), None);
    }
    assert_eq!(device.loss(&fill('g')), Some(Loss::CheckFailed));
    device.write("UPDATE t SET a = NULL");
    device.write("UPDATE t SET b = NULL, c = NULL");
    assert_eq!(device.loss(&fill('a')), None);
    assert_eq!(device.loss(&fill('b')), Some(Loss::CheckFailed));
}

#[test]
fn from_format_6_a_malformed_write_takes_little_more_room_than_it_had_in_the_log() {
    // A delete with no key takes three bytes.
    let mut part = OpenedPart::default();
    let (table, key) = (TableId(0), Vec::new());
    part.changes = vec![RowChange::Delete { table, key }; 1000];
    let mut behind_a_loser = part.clone();
    behind_a_loser
        .changes
        .insert(0, insert(vec![1.into()]).changes.remove(0));
    for (format, conflicts) in [
        (StoreFormat::FIRST, [1000, 1001, 1000]),
        (StoreFormat::SIX, [1, 2, 1]),
    ] {
        let writes =
            [&part, &behind_a_loser, &part].map(|it| Entry::new([(Audience::Store, it.clone())]));
        for (index, mut write) in writes.into_iter().enumerate() {
            let mut device = Device::new("CREATE TABLE t (id INTEGER PRIMARY KEY)", &[]);
            device
                .rows
                .set_formats(&[(Position::START, format)])
                .unwrap();
            device.write("INSERT INTO t VALUES (1)");
            write.withdrawn = index == 2;
            assert!(device.loss(&write).is_some());
            assert_eq!(device.conflicts().len(), conflicts[index]);
        }
    }
}

// Known issue trust-13.
#[test]
#[should_panic(expected = "many times its size")]
fn a_lost_write_of_small_deletes_takes_little_more_room_than_it_had_in_the_log() {
    let mut device = Device::new("CREATE TABLE t (id INTEGER PRIMARY KEY)", &[]);
    let delete = |id: i64| RowChange::Delete {
        table: TableId(0),
        key: vec![id.into()],
    };
    let part = OpenedPart {
        changes: (0..1000).map(delete).collect(),
        ..OpenedPart::default()
    };
    let sent = part.encode().len();
    let mut write = Entry::new([(Audience::Store, part)]);
    write.withdrawn = true;
    device.fold(&write);
    let kept = device
        .read("SELECT * FROM circlestore_conflicts")
        .concat()
        .len();
    assert!(kept < 5 * sent, "it keeps many times its size");
}
