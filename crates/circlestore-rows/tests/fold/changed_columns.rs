//! Delta checkpoints that have only changed columns, short keys, and births in their records.

use circlestore_protocol::{Audience, Position};
use circlestore_rows::{Export, ImportMode};
use fastrand::Rng;

use crate::{
    checkpoints::series,
    device::{A, Device, Entry},
    load_plan::{LoadPlan, Publishing},
};

const STORE: Audience = Audience::Store;
const ITEM: &str = "(id TEXT PRIMARY KEY, a INTEGER, b TEXT UNIQUE, c)";

fn schema(options: &str) -> String {
    format!(
        "CREATE TABLE item {ITEM} {options};
         CREATE TABLE shelf (id INTEGER PRIMARY KEY, a);
         CREATE TABLE task (audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences, id TEXT, a, b, c, PRIMARY KEY (audience, id));
         CREATE INDEX by_a ON task (a);
         CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, item TEXT REFERENCES item ON DELETE CASCADE,
           shelf INTEGER REFERENCES shelf ON DELETE CASCADE, PRIMARY KEY (circle, id))"
    )
}

/// Keys often share their first six or eight bytes, and some are only the start of a UUID.
fn any_statement(rng: &mut Rng) -> String {
    let id = format!(
        "01900000-000{}-700{}-8000-00000000000{}",
        rng.u8(..8),
        rng.u8(..2),
        rng.u8(..2)
    );
    let id = &id[..if rng.u8(..12) == 0 {
        rng.usize(14..21)
    } else {
        36
    }];
    let (table, value) = (rng.choice(["item", "item", "task"]).unwrap(), rng.u8(..60));
    let some = format!("id = (SELECT min(id) FROM {table} WHERE id >= '{id}')");
    match rng.u8(..12) {
        0..2 => format!("INSERT OR IGNORE INTO {table} (id, a) VALUES ('{id}', {value})"),
        2 => format!("DELETE FROM {table} WHERE {some}"),
        3 => format!(
            "{} INSERT OR IGNORE INTO shelf SELECT 3 * i - 50, 0 FROM series",
            series(value as usize * 2 + 1)
        ),
        5 => format!(
            "REPLACE INTO task (id, b) SELECT id, {value} FROM task WHERE id >= '{id}' LIMIT 2"
        ),
        4 => format!("DELETE FROM shelf WHERE id > {value}"),
        _ => format!(
            "UPDATE OR IGNORE {table} SET {} = {value} WHERE {some}",
            rng.char('a'..='c')
        ),
    }
}

/// Overlapping checkpoints are written in small slices while the log goes on.
#[test]
fn any_chain_of_checkpoints_takes_a_device_on_from_any_position_in_its_first() {
    for seed in 0..12 {
        let (mut rng, schema) = (
            Rng::with_seed(seed),
            schema(["", "WITHOUT ROWID"][seed as usize % 2]),
        );
        let (mut keeper, mut log) = (Device::new(&schema, &[]), Vec::<Entry>::new());
        keeper.rows.track(STORE, Position::START).unwrap();
        let mut write = |keeper: &mut Device, rng: &mut Rng, most: usize| {
            for _ in 0..rng.usize(..=most) {
                log.push(keeper.write(&any_statement(rng)));
                keeper.commit();
            }
        };
        let mut chain = Vec::<(Option<Position>, LoadPlan)>::new();
        for _ in 0..6 {
            write(&mut keeper, &mut rng, 60);
            let from = chain
                .last()
                .map(|it| Position(it.1.through.0.saturating_sub(rng.u64(..10))));
            let export = Export::new(STORE, from, keeper.position, Position::START);
            let mut publishing = Publishing::new(STORE, export.with_slices_of(rng.usize(3..200)));
            while publishing.slice(&keeper) {
                write(&mut keeper, &mut rng, 1);
            }
            chain.push((from, publishing.close(&keeper)));
        }
        let plan_from = |first: usize| {
            (chain[first + 1..].iter()).fold(chain[first].1.clone(), |plan, it| plan.then(&it.1))
        };

        let mut newcomer = Device::blank(&[]);
        newcomer.load(&plan_from(0), ImportMode::Install).unwrap();
        newcomer.assert_agrees(&keeper, STORE);

        let mut reader = Device::new(&schema, &[]);
        for entry in &log {
            reader.fold(entry);
            let at = reader.position;
            let first = chain
                .iter()
                .position(|(from, it)| from.is_some_and(|from| from <= at) && at < it.through);
            if let Some(first) = first.filter(|_| rng.u8(..25) == 0) {
                reader.commit();
                let loaded = reader.load(&plan_from(first), ImportMode::Advance(at));
                loaded.unwrap_or_else(|error| panic!("seed {seed} at {at}: {error}"));
                reader.assert_agrees(&keeper, STORE);
                assert_eq!(reader.integrity(), "ok");
                reader.rows.rollback().unwrap();
                reader.rows.begin().unwrap();
                reader.position = at;
            }
        }
    }
}

#[test]
fn a_row_that_fits_a_rebuilt_table_only_after_an_earlier_checkpoints_update_keeps_its_other_columns()
 {
    let schema = format!("CREATE TABLE item {ITEM}");
    let [mut keeper, mut reader] = [(); 2].map(|()| Device::new(&schema, &[]));
    reader.fold(
        &keeper.write("INSERT INTO item VALUES (uuid7(), -1, 'x', 1), ('plain', -1, 'y', 2)"),
    );
    let from = keeper.position;
    keeper.rows.track(STORE, from).unwrap();
    keeper.write("UPDATE item SET a = 1");
    keeper.commit();
    let first = keeper.publish(STORE, Some(from));
    keeper.migrate(&format!(
        "CREATE TABLE fresh {}; INSERT INTO fresh SELECT * FROM item; DROP TABLE item; ALTER TABLE fresh RENAME TO item",
        ITEM.replace("INTEGER", "INTEGER CHECK (a > 0)")
    ));
    keeper.migrate("ALTER TABLE item ADD COLUMN d DEFAULT 7");
    let second = keeper.publish(STORE, Some(first.through));
    reader
        .load(&first.then(&second), ImportMode::Advance(from))
        .unwrap();
    assert_eq!(
        reader.read("SELECT a, b, c, d FROM item ORDER BY b"),
        ["1|x|1|7", "1|y|2|7"]
    );
    reader.assert_agrees(&keeper, STORE);
}

fn bytes_of(plan: &LoadPlan) -> usize {
    plan.runs.iter().flatten().map(Vec::len).sum()
}

#[test]
fn a_new_key_is_sent_once_and_an_update_sends_neither_its_random_bytes_nor_other_columns() {
    let [mut keeper, mut reader] = [(); 2].map(|()| Device::new(&schema(""), &[A]));
    let rows = format!(
        "{} SELECT uuid7() AS id, randomblob(20) FROM series",
        series(1000)
    );
    reader.fold(&keeper.write(&format!("INSERT INTO item (id, c) {rows}")));
    reader
        .fold(&keeper.write("INSERT INTO task (audience, id, c) SELECT $A, uuid7(), c FROM item"));
    for (audience, table) in [(A.into(), "task"), (STORE, "item")] {
        assert!(bytes_of(&keeper.publish(audience, None)) < 1000 * (8 + 20 + 2));
        let from = keeper.position;
        keeper.write(&format!("UPDATE {table} SET a = 1"));
        let delta = keeper.publish(audience, Some(from));
        assert!(bytes_of(&delta) < 1000);
        reader.load(&delta, ImportMode::Advance(from)).unwrap();
        reader.assert_agrees(&keeper, audience);
    }
}

#[test]
fn a_key_that_the_app_has_chosen_costs_a_checkpoint_no_more_than_one_that_the_library_has_made() {
    let [chosen, made] = [true, false].map(|is_chosen| {
        let mut keeper = Device::new(&schema(""), &[A]);
        let id = match is_chosen {
            true => "format('01900000-0000-7%03x-8', i) || lower(substr(hex(randomblob(2)), 2) || '-' || hex(randomblob(6)))",
            false => "uuid7()",
        };
        let rows = format!("{} SELECT {id} AS id FROM series", series(1000));
        keeper.write(&format!("INSERT INTO item (id) {rows}"));
        keeper.write(&format!("INSERT INTO task (audience, id) SELECT $A, id FROM ({rows})"));
        let (plans, mut newcomer) = ([STORE, A.into()].map(|it| keeper.publish(it, None)), Device::blank(&[A]));
        for plan in &plans {
            newcomer.load(plan, ImportMode::Install).unwrap();
            newcomer.assert_agrees(&keeper, plan.audience);
        }
        plans.iter().map(bytes_of).sum::<usize>()
    });
    assert!(chosen < made + 2000 / 2, "{chosen} and {made}");
}

#[test]
fn a_load_compiles_no_statement_again_for_each_row() {
    const ROWS: usize = 600;
    let [mut keeper, mut reader] = [(); 2].map(|()| Device::new(&schema(""), &[A]));
    for sql in [
        format!(
            "INSERT INTO item (id) {} SELECT uuid7() FROM series",
            series(ROWS)
        ),
        "INSERT INTO task (audience, id) SELECT $A, id FROM item".into(),
        "INSERT INTO note (circle, id, item) SELECT $A, id, id FROM item".into(),
    ] {
        reader.fold(&keeper.write(&sql));
    }
    let from = keeper.position;
    [STORE, A.into()]
        .into_iter()
        .for_each(|it| keeper.rows.track(it, from).unwrap());
    keeper.write("UPDATE task SET a = 1");
    keeper.write("UPDATE item SET a = 1");
    keeper.write(&format!(
        "INSERT INTO shelf {} SELECT i, 0 FROM series",
        series(ROWS)
    ));
    for audience in [STORE, A.into()] {
        take_recompilations(&keeper);
        let delta = keeper.publish(audience, Some(from));
        assert!(take_recompilations(&keeper) < ROWS / 10);
        take_recompilations(&reader);
        reader.load(&delta, ImportMode::Advance(from)).unwrap();
        let count = take_recompilations(&reader);
        assert!(count < ROWS / 10, "{count}");
    }
}

/// How often the device's prepared statements have been compiled again since the last call.
#[allow(unsafe_code)]
fn take_recompilations(device: &Device) -> usize {
    use rusqlite::ffi;
    let (mut statement, mut count) = (std::ptr::null_mut(), 0);
    loop {
        // SAFETY: the connection is open, and no statement is finalised meanwhile.
        unsafe {
            statement = ffi::sqlite3_next_stmt(device.rows.connection().handle(), statement);
            if statement.is_null() {
                return count;
            }
            count +=
                ffi::sqlite3_stmt_status(statement, ffi::SQLITE_STMTSTATUS_REPREPARE, 1) as usize;
        }
    }
}

/// The independent reader has these bytes too.
#[test]
fn blocks_keep_their_form() {
    let mut keeper = Device::new(&schema(""), &[]);
    // From format 9 a block has a column for its rows' identities.
    let formats = [(Position::START, circlestore_protocol::StoreFormat::EIGHT)];
    keeper.rows.set_formats(&formats).unwrap();
    let id = |start: &str| format!("'01900000-{start}-8000-000000000001'");
    let [one, two, three, four] = ["0001-7000", "0002-7000", "0002-7001", "0003-7abc"].map(id);
    keeper.write(&format!(
        "INSERT INTO item (id) VALUES ({one}), ({two}), ({three})"
    ));
    keeper.rows.track(STORE, keeper.position).unwrap();
    keeper.write(&format!(
        "UPDATE item SET a = -30, c = 1.5 WHERE id = {one}; UPDATE item SET a = 600, c = 1.5 WHERE id = {three};
         INSERT INTO item VALUES ({four}, NULL, '2027-01-31T23:59:58.123Z', x'00ff');
         {} INSERT INTO shelf SELECT i, 'v' || iif(i > 71, 65, min(i, 70)) FROM series",
        series(72)
    ));
    let chunk = keeper
        .publish(STORE, Some(Position(1)))
        .runs
        .remove(0)
        .remove(0);
    let blocks = data_encoding::HEXLOWER.encode(&zstd::decode_all(&chunk[1..]).unwrap());
    assert_eq!(
        blocks,
        include_str!("../../../../compatibility/reader/blocks.txt").trim()
    );
}
