//! On one device, a statement does what it does in plain SQLite with foreign keys on.

use circlestore_rows::Value;
use fastrand::Rng;
use rusqlite::Connection;

use crate::{
    device::{Device, Entry},
    histories::random_value,
    model::{COLUMNS, TABLES, schema},
};

const STORE_TABLES: usize = 3;

fn random_statement(rng: &mut Rng) -> String {
    let table = TABLES[rng.usize(..STORE_TABLES)].0;
    let literal = |value: Value| value.to_json().to_string().replace('"', "'");
    let mut row: Vec<String> = (0..COLUMNS)
        .map(|column| literal(random_value(rng, column)))
        .collect();
    if table == "patient" {
        // SQLite ignores the collation when a row references itself, and so refuses what it should
        // accept.
        row.iter_mut()
            .for_each(|value| value.make_ascii_lowercase());
    }
    let insert = format!("INSERT INTO {table} VALUES ({})", row.join(", "));
    match rng.u8(..10) {
        0 => format!(
            "DELETE FROM {table} WHERE id = {} OR n < {} / 4",
            row[0], row[4]
        ),
        1 => format!(
            "UPDATE {table} SET first = {}, n = n - 1 WHERE id >= {}",
            row[2], row[0]
        ),
        2 => format!(
            "UPDATE {table} SET second = {} WHERE id = {}",
            row[3], row[0]
        ),
        3 => format!("{insert} ON CONFLICT DO UPDATE SET n = excluded.n, first = excluded.first"),
        _ => insert,
    }
}

#[test]
fn random_statements_succeed_fail_and_cascade_as_in_sqlite() {
    let (mut rng, schema) = (Rng::with_seed(1), schema(STORE_TABLES));
    let (mut device, plain) = (
        Device::new(&schema, &[]),
        Connection::open_in_memory().unwrap(),
    );
    plain
        .execute_batch(&format!("PRAGMA foreign_keys = ON; {schema}"))
        .unwrap();
    let mut succeeded = 0;
    for _ in 0..10_000 {
        let sql = random_statement(&mut rng);
        let applied = device
            .draft(&sql)
            .is_ok_and(|draft| device.fold(&Entry::new(draft.parts)).applied());
        assert_eq!(applied, plain.execute(&sql, []).is_ok(), "{sql}");
        succeeded += usize::from(applied);
        for (table, ..) in &TABLES[..STORE_TABLES] {
            let dump = format!(
                "SELECT json_group_array(json_array(id, claim, first, second, n) ORDER BY id) FROM {table}"
            );
            assert_eq!(
                device.read(&dump),
                [plain
                    .query_row(&dump, [], |row| row.get::<_, String>(0))
                    .unwrap()],
                "{sql}"
            );
        }
    }
    assert!((2_000..8_000).contains(&succeeded));
}

/// Runs random transactions, each of fewer than `statements` statements, here and in plain SQLite.
/// The query `everything` must show the same after each statement, and on a device that folds the writes.
pub fn assert_transactions_agree(
    schema: &str,
    everything: &str,
    (transactions, statements): (usize, u8),
    statement: fn(&mut Rng) -> String,
) {
    for seed in 0..40 {
        let (mut rng, plain) = (Rng::with_seed(seed), Connection::open_in_memory().unwrap());
        plain
            .execute_batch(&format!("PRAGMA foreign_keys = ON; {schema}"))
            .unwrap();
        let expected = || -> Vec<String> {
            let mut select = plain.prepare(everything).unwrap();
            let rows = select.query_map([], |row| row.get(0)).unwrap();
            rows.map(Result::unwrap).collect()
        };
        let (mut writer, mut reader) = (Device::new(schema, &[]), Device::new(schema, &[]));
        for _ in 0..transactions {
            writer.rows.start_capture().unwrap();
            for _ in 0..rng.u8(1..statements) {
                let sql = statement(&mut rng);
                plain.execute_batch(&sql).unwrap();
                writer.rows.execute(&sql, &[]).unwrap();
                assert_eq!(writer.read(everything), expected(), "seed {seed}: {sql}");
            }
            let entry = Entry::new(writer.rows.finish_capture().unwrap().parts);
            assert_eq!(
                [writer.loss(&entry), reader.loss(&entry)],
                [None, None],
                "seed {seed}"
            );
            assert_eq!(reader.read(everything), expected(), "seed {seed}");
        }
    }
}
