//! Rounds that seeds have found, with their steps fixed.

use fastrand::Rng;

use super::*;
use crate::{diary::Diary, stage::Stage};

fn update(values: &[(&'static str, i64)]) -> Change {
    let values = values.iter().map(|it| (it.0, it.1.to_string()));
    Change::Update(1, values.collect())
}

fn statement(sql: &str, rescales: &[&'static str]) -> Statement {
    Statement {
        sql: sql.into(),
        reach: Reach::OneRow,
        rescales: rescales.to_vec(),
        swaps: None,
    }
}

fn swap(p: &'static str, q: &'static str) -> Statement {
    Statement {
        swaps: Some([p, q]),
        ..statement(&format!("UPDATE dose0 SET {p} = {q}, {q} = {p};"), &[p, q])
    }
}

/// Judges a round, and returns the state of its late write and what `columns` hold in the end.
fn outcome(late: Change, events: Vec<Event>, columns: &str) -> Checked<(ItemState, String)> {
    let mut story = Story::begin(Stage::new(Rng::with_seed(0), Diary::new(false)))?;
    let first = Table::new(0, None);
    let seeds = "INSERT INTO dose0 VALUES (1, 3, 5, 'g', 6, 7);";
    story.migrate(&first.create(&first.name))?;
    story.write_and_settle(ADMIN, seeds)?;
    story.stage.set_online(WRITER, false);
    let id = story.write(WRITER, &first.spell(&late, &first.columns))?;
    let mut table = first.clone();
    for event in &events {
        match event {
            Event::Rival(it) => story.write_and_settle(RIVAL, &table.spell(it, &table.columns))?,
            Event::Migration(statements, after) => {
                story.migrate(&String::from_iter(statements.iter().map(|it| &*it.sql)))?;
                table.clone_from(after);
            }
        }
    }
    story.reconnect_the_writer()?;
    let round = Round {
        story: &mut story,
        first,
        seeds: seeds.into(),
        events,
        numbers: 0,
    };
    round.judge(&table, &[(id, vec![late])])?;
    let rows = story.agreed(&format!("SELECT {columns} FROM dose0"))?;
    Ok((story.outcome(WRITER, id)?.state, rows.concat()))
}

#[test]
fn a_late_value_meets_a_rivals_in_the_column_to_which_a_swap_has_taken_it() {
    let table = Table::new(0, None);
    let rebuild = table.create("fresh")
        + "INSERT INTO fresh SELECT id, a + 1, b, unit, remark, total FROM dose0;
           DROP TABLE dose0; ALTER TABLE fresh RENAME TO dose0;";
    for (rivals, state, row) in [
        ("a", ItemState::Lost, "[Integer(-19), Integer(3)]"),
        ("b", ItemState::Applied, "[Integer(-15), Integer(-19)]"),
    ] {
        let statements = vec![swap("a", "b"), statement(&rebuild, &["a"])];
        let events = vec![
            Event::Migration(statements, table.clone()),
            Event::Rival(update(&[(rivals, -19)])),
        ];
        let outcome = outcome(update(&[("b", -16)]), events, "a, b").unwrap();
        assert_eq!(outcome, (state, row.into()));
    }
}
