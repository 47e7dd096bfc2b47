//! A table that merges inserts. One row can have had several, so each insert's token is one bit of a sum.

use super::{Story, intent::Intent};
use crate::{
    catalog::select,
    violation::{Checked, ensure},
};

pub const SCHEMA: &str = "
    CREATE TABLE basket ( /* merge: upsert */ k TEXT PRIMARY KEY, tokens INTEGER /* merge: sum */, edit INTEGER, serial INTEGER);
    CREATE TABLE item (id TEXT PRIMARY KEY DEFAULT (uuid7()), up TEXT REFERENCES basket ON DELETE CASCADE, meant INTEGER);";

/// Nobody deletes the row under this key, so no write to it may lose.
const LASTING: &str = "lasting";

pub fn write(story: &mut Story, player: usize) -> Checked {
    let (device, before) = (story.stage.device(player), story.shown_on(player)?);
    let key = [LASTING, "reused"][story.stage.rng.usize(..2)];
    let found = select::<1>(
        &device,
        "SELECT tokens FROM basket WHERE k = ?",
        &[key.into()],
    )?;
    story.serial += 1;
    let serial = story.serial;
    let sql = match (&found[..], story.stage.rng.u8(..4)) {
        ([], _) => {
            story.baskets += 1;
            format!(
                "INSERT INTO basket (k, tokens) VALUES ('{key}', 1 << {})",
                story.baskets.min(62)
            )
        }
        ([[tokens], ..], 0) => format!("INSERT INTO item (up, meant) VALUES ('{key}', {tokens})"),
        // Here that is an edit. It takes the children that its author sees, which makes it strict.
        ([[tokens], ..], 1)
            if key != LASTING || select::<1>(&device, "SELECT up FROM item", &[])?.is_empty() =>
        {
            format!("REPLACE INTO basket VALUES ('{key}', {tokens}, {tokens}, {serial})")
        }
        (_, 2) if key != LASTING => format!("DELETE FROM basket WHERE k = '{key}'"),
        _ => format!("UPDATE basket SET edit = tokens, serial = {serial} WHERE k = '{key}'"),
    };
    story.stage.diary.note(|| format!("r{player} runs {sql}"));
    story
        .stage
        .diary
        .count("tokens: write to a table that merges inserts");
    let write = device.execute(&sql, &[])?.write;
    story.made(player, &Vec::from_iter(write), Intent::default(), &before)
}

pub fn check(story: &Story, player: usize) -> Checked {
    let sql = format!(
        "SELECT 'an edit of ' || edit || ' has reached ' || tokens FROM basket WHERE edit & tokens = 0
         UNION ALL SELECT 'a child of ' || meant || ' references ' || tokens FROM item JOIN basket ON k = up WHERE meant & tokens = 0
         UNION ALL SELECT error || ' ' || content FROM circlestore_conflicts WHERE content LIKE '%{LASTING}%'"
    );
    let faults = select::<1>(&story.stage.device(player), &sql, &[])?;
    ensure!(
        faults.is_empty(),
        Agreement,
        "in r{player}'s baskets, {faults:?}"
    );
    Ok(())
}
