//! A round in which a queue of offline writes to several tables meets a run of migrations.
//!
//! Every write must apply. The rows must be those of
//! plain SQLite with the applied writes first, where no `DELETE` or backfill sees them. Each write also adds to a log, so
//! all of them share a table.

use circlestore::{ItemState, OutboxItem};
use fastrand::Rng;

use super::{Story, WRITER, once::Once, plain_rows};
use crate::{
    mix::pick,
    violation::{Checked, ensure},
};

const TABLES: [&str; 3] = ["visit", "bed", "log"];
const ROWS: i64 = 4;

pub fn play(story: &mut Story) -> Checked {
    let schema = String::from_iter(TABLES.map(|table| {
        let rows = Vec::from_iter((1..=ROWS).map(|id| format!("({id}, {id}, {})", id * 7)));
        format!(
            "CREATE TABLE {table} (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER); INSERT INTO {table} VALUES {};",
            rows.join(", ")
        )
    }));
    story.migrate(&schema)?;

    story.stage.set_online(WRITER, false);
    let mut queue = Vec::new();
    for number in 100..story.stage.rng.i64(101..107) {
        let sql = draw_write(&mut story.stage.rng, number);
        queue.push((story.write(WRITER, &sql)?, sql));
    }
    // A device that loads a checkpoint has not seen the rows that the migrations have met.
    let may_combine = !story.stage.publishes;
    let mut statements = Vec::new();
    for _ in 0..story.stage.rng.usize(1..6) {
        let first = statements.len();
        for number in first..first + story.stage.rng.usize(1..3) {
            statements.push(draw_statement(&mut story.stage.rng, number, may_combine));
        }
        let migration = statements[first..].concat();
        story.migrate(&migration)?;
    }
    story.reconnect_the_writer()?;

    let mut writes = String::new();
    for (id, sql) in queue {
        let OutboxItem { state, error, .. } = story.outcome(WRITER, id)?;
        ensure!(
            state == ItemState::Applied,
            Outcome,
            "the queued write {id} is {state:?} {error:?} with no cause"
        );
        writes += &sql;
    }
    let (mut once, without, with) = (Once::default(), story.plain()?, story.plain()?);
    for (plain, writes) in [(&without, ""), (&with, &writes)] {
        plain.execute_batch(&format!("{schema}{writes}"))?;
        for (index, sql) in statements.iter().enumerate() {
            once.run(plain, (0, index), sql)?;
        }
    }
    for table in TABLES {
        let select = format!("SELECT * FROM {table} ORDER BY id");
        let (rows, expected) = (story.agreed(&select)?, plain_rows(&with, &select)?);
        ensure!(
            rows == expected,
            Agreement,
            "after a queue of late writes {table} has {rows:?}, and plain SQLite has {expected:?}"
        );
    }
    (story.stage.diary).count("converting: a queue passes several migrations");
    Ok(())
}

/// No two writes have the same `number`. It may edit the row that the one before has inserted.
fn draw_write(rng: &mut Rng, number: i64) -> String {
    let (table, column) = (pick(rng, &TABLES[..2]), pick(rng, &["a", "b"]));
    let id = pick(rng, &[1, 2, number - 1]);
    let change = match rng.u8(..6) {
        0 => format!("DELETE FROM {table} WHERE id = {id}"),
        1 | 2 => format!("INSERT INTO {table} VALUES ({number}, {number}, -{number})"),
        _ => format!("UPDATE {table} SET {column} = {number} WHERE id = {id}"),
    };
    format!("{change}; INSERT INTO log VALUES ({number}, {number}, 0);")
}

/// It deletes no row that the writes update, though a condition may hold for one that they insert.
fn draw_statement(rng: &mut Rng, number: usize, may_combine: bool) -> String {
    let table = pick(rng, &TABLES);
    let (p, q) = pick(rng, &[("a", "b"), ("b", "a")]);
    let add = |value: String| {
        format!(
            "ALTER TABLE {table} ADD c{number} INTEGER; UPDATE {table} SET c{number} = {value};"
        )
    };
    match rng.u8(..if may_combine { 8 } else { 6 }) {
        0 => format!("DELETE FROM {table} WHERE id > 2 AND {p} % 2 = 0;"),
        1 => format!("DELETE FROM {table} WHERE id > 2 AND id NOT IN (SELECT {p} FROM bed);"),
        2 => add("id * (SELECT factor FROM rate)".into()),
        3..6 => format!("UPDATE {table} SET {p} = {p} * 10 + 1;"),
        6 => add(format!("{p} - {q}")),
        _ => format!("UPDATE {table} SET {p} = {p} + {q};"),
    }
}
