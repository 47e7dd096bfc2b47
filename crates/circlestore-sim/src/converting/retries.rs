//! A round in which a strict write loses to a rival's, and is retried. The rows must end as if its statement had been run
//! again then.

use circlestore::{ItemState, Transaction, WriteId};

use super::{ADMIN, RIVAL, Story, WRITER, plain_rows};
use crate::{
    mix::pick,
    violation::{Checked, ensure, violation},
};

const TABLES: &str = "
    CREATE TABLE supply# (id TEXT PRIMARY KEY, qty INTEGER /* merge: sum */, remark TEXT, price INTEGER);
    CREATE TABLE batch# (id TEXT PRIMARY KEY, supply TEXT REFERENCES supply# ON DELETE CASCADE ON UPDATE CASCADE, remark TEXT);
    CREATE TABLE shelf# (supply TEXT NOT NULL REFERENCES supply# ON DELETE CASCADE ON UPDATE CASCADE, place TEXT NOT NULL,
      remark TEXT, PRIMARY KEY (supply, place));
    CREATE TABLE hint# (id TEXT PRIMARY KEY, supply TEXT REFERENCES supply# ON DELETE SET NULL ON UPDATE SET NULL);";
const ROWS: &str = "
    INSERT INTO supply# VALUES ('a', 10, NULL, 1), ('b', 20, NULL, 2), ('c', 30, NULL, 3);
    INSERT INTO batch# VALUES ('1', 'a', NULL), ('2', 'a', NULL), ('3', 'b', NULL);
    INSERT INTO shelf# VALUES ('a', 'top', NULL), ('b', 'top', NULL); INSERT INTO hint# VALUES ('h', 'a');";
/// Each insists on the supply `a`.
const WRITES: [&str; 6] = [
    "UPDATE supply# SET id = 'z' WHERE id = 'a'",
    "UPDATE supply# SET id = 'z', qty = qty + 5, remark = 'hers' WHERE id = 'a'",
    "UPDATE supply# SET id = 'z' WHERE id = 'a'; UPDATE batch# SET remark = 'hers' WHERE id = '1'",
    "UPDATE supply# SET id = 'z' WHERE id = 'a'; INSERT INTO supply# VALUES ('a', 0, 'new', NULL)",
    "UPDATE supply# SET id = 'z' WHERE id = 'a'; UPDATE supply# SET id = 'a' WHERE id = 'b';
     UPDATE supply# SET id = 'b' WHERE id = 'z'",
    "DELETE FROM supply# WHERE id = 'a'",
];
const BEATS_THEM: &str = "UPDATE supply# SET qty = qty + 100 WHERE id = 'a'";
const RIVALS: [&str; 8] = [
    "UPDATE supply# SET remark = 'theirs' WHERE id = 'a'",
    "INSERT INTO batch# VALUES ('4', 'a', 'theirs')",
    "UPDATE batch# SET supply = 'c' WHERE id = '2'",
    "UPDATE batch# SET remark = 'theirs' WHERE id = '2'",
    "INSERT INTO shelf# VALUES ('a', 'low', 'theirs')",
    "UPDATE shelf# SET remark = 'theirs' WHERE supply = 'a'",
    "DELETE FROM shelf# WHERE supply = 'b'",
    "UPDATE hint# SET supply = 'c'",
];
const MIGRATION: &str = "UPDATE supply# SET price = price * 100";

pub fn play(story: &mut Story, round: usize) -> Checked {
    let own = |sql: &str| sql.replace('#', &round.to_string());
    let mut done = vec![own(TABLES), own(ROWS)];
    story.migrate(&done[0])?;
    story.write_and_settle(ADMIN, &done[1])?;

    story.stage.set_online(WRITER, false);
    let sql = own(pick(&mut story.stage.rng, &WRITES));
    story
        .stage
        .diary
        .note(|| format!("r{WRITER} insists: {sql}"));
    let strictly = |it: &mut Transaction<'_>| it.strict().and_then(|()| it.execute(&sql, &[]));
    let id = story.stage.device(WRITER).transaction(strictly)?.write;
    let id = id.ok_or_else(|| violation!(Agreement, "{sql} changes nothing"))?;

    let mut rivals = RIVALS.to_vec();
    story.stage.rng.shuffle(&mut rivals);
    rivals.truncate(4);
    rivals.insert(0, BEATS_THEM);
    let (returns_at, migrates_at) = (story.stage.rng.usize(..5), story.stage.rng.usize(..10));
    for (index, rival) in rivals.into_iter().map(own).enumerate() {
        story.write_and_settle(RIVAL, &rival)?;
        done.push(rival);
        if index == migrates_at {
            story.migrate(&own(MIGRATION))?;
            done.push(own(MIGRATION));
        }
        if index == returns_at {
            story.reconnect_the_writer()?;
        }
    }
    let item = story.outcome(WRITER, id)?;
    ensure!(
        item.state == ItemState::Lost,
        Outcome,
        "the strict write {id} is {:?} on a row that has changed",
        item.state
    );
    // A migration has come before it was sent, and it was no longer shown on the rows that it would need.
    if item.error.as_deref() == Some("SchemaChanged") && migrates_at <= returns_at {
        return Ok(());
    }
    let player = pick(&mut story.stage.rng, &[RIVAL, WRITER]);
    let retry = story.stage.device(player).restore_conflicts(id, None)?;
    story.require_applied(player, retry)?;
    story
        .stage
        .diary
        .count("converting: a strict write is retried");

    let plain = story.plain()?;
    plain.execute_batch(&format!(
        "PRAGMA foreign_keys = ON; {}; {sql}",
        done.join("; ")
    ))?;
    for table in ["supply#", "batch#", "shelf#", "hint#"].map(own) {
        let select = format!("SELECT * FROM {table} ORDER BY 1, 2");
        let (rows, expected) = (story.agreed(&select)?, plain_rows(&plain, &select)?);
        ensure!(
            rows == expected,
            Agreement,
            "after a retry of {sql}, {table} has {rows:?}, and plain SQLite has {expected:?}"
        );
    }
    if sql.starts_with("DELETE") {
        return undo_after_a_clearing(story, retry, &own("hint#"));
    }
    let listed = format!("SELECT content FROM circlestore_deletions WHERE write = '{retry}'");
    let listed = story.agreed(&listed)?;
    ensure!(
        listed.is_empty(),
        Outcome,
        "an undo of {sql} would bring back {listed:?}"
    );
    Ok(())
}

/// The hint's reference is set and cleared on purpose, so an undo of the delete must leave it.
fn undo_after_a_clearing(story: &mut Story, delete: WriteId, hint: &str) -> Checked {
    for value in ["'b'", "NULL"] {
        story.write_and_settle(RIVAL, &format!("UPDATE {hint} SET supply = {value}"))?;
    }
    for write in story.stage.device(WRITER).undo_delete(delete, None)?.writes {
        story.require_applied(WRITER, write)?;
    }
    let set = story.agreed(&format!("SELECT * FROM {hint} WHERE supply NOT NULL"))?;
    ensure!(
        set.is_empty(),
        Outcome,
        "an undo has set the cleared reference of {set:?}"
    );
    Ok(())
}
