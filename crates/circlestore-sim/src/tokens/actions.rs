//! What the story's people do. Each write is noted with its intent.

use circlestore::{Allow, Audience, Device, ItemState, WriteId};

use super::{
    ADMIN, Made, Story, WRITERS, baskets,
    intent::Intent,
    rows::Rows,
    statements::Author,
    tables::{KeyType, WARD},
};
use crate::{
    catalog::select,
    stage::circles_of,
    violation::{Checked, ensure, violation},
};

/// How a repair or a move may fail on rows that do not allow it.
const REFUSALS: [&str; 12] = [
    "CannotMove",
    "CannotRestore",
    "CannotRetry",
    "ChangedSinceRead",
    "CircleReloading",
    "DuplicateKey",
    "NoSuchConflict",
    "NotAMember",
    "NothingToUndo",
    "ParentMissing",
    "ReferenceOutsideAudience",
    "UniqueTaken",
];

pub fn act(story: &mut Story) -> Checked {
    let player = story.stage.rng.usize(WRITERS);
    match story.stage.rng.u8(..100) {
        0..46 => write(story, player),
        46..52 => baskets::write(story, player),
        52..64 => undo(story, player),
        64..73 => resolve(story, player),
        73..76 => move_a_row(story, player),
        76..79 => retry(story, player),
        79..82 => migrate(story),
        82..84 => take_out_and_add_again(story, player),
        84 => story.stage.crash(player, None).map(drop),
        _ => {
            let is_online = story.stage.players[player].is_online;
            story.stage.set_online(player, !is_online);
            Ok(())
        }
    }
}

fn audiences_of(device: &Device) -> Checked<Vec<Audience>> {
    let circles = circles_of(device)?.into_iter().map(Audience::Circle);
    Ok(circles.chain([Audience::Store]).collect())
}

fn author<'a>(
    story: &'a mut Story,
    player: usize,
    (rows, audiences): (&'a Rows, &'a [Audience]),
    intent: &'a mut Intent,
) -> Author<'a> {
    Author {
        rng: &mut story.stage.rng,
        tables: &story.tables,
        former: &story.former,
        serial: &mut story.serial,
        rows,
        audiences,
        player,
        intent,
    }
}

/// One transaction of a few statements, each drawn on the rows that those before it have left.
pub fn write(story: &mut Story, player: usize) -> Checked {
    let (device, mut intent) = (story.stage.device(player), Intent::default());
    let (audiences, before) = (audiences_of(&device)?, story.shown_on(player)?);
    // Rows that one write has inserted must be told apart too.
    let is_first = before.0.is_empty();
    let count = if is_first {
        8
    } else {
        [1, 1, 1, 1, 2, 3][story.stage.rng.usize(..6)]
    };
    let (mut kinds, mut last) = (Vec::new(), before.clone());
    let outcome = device.transaction(|transaction| {
        for _ in 0..count {
            let table = story.family[story.stage.rng.usize(..story.family.len())];
            let mut author = author(story, player, (&last, &audiences), &mut intent);
            let drawn = if is_first {
                author.insert(table)
            } else {
                author.statement(table)
            };
            let Some((kind, sql)) = drawn else { continue };
            story.stage.diary.note(|| format!("r{player} runs {sql}"));
            kinds.push(kind);
            transaction.execute(&sql, &[])?;
            let result = transaction.execute(&story.all_rows, &[])?;
            last = Rows::read(&story.tables, &result.rows).expect("no statement repeats a token");
        }
        Ok(())
    });
    intent.is_compound = kinds.len() > 1;
    intent.is_plain &= !intent.is_compound;
    if intent.is_compound {
        // Its statements can add up to a replacement, which deletes by name the children that its author saw.
        intent.deletes = before.with_descendants(&story.tables, intent.deletes);
        let after = story.shown_on(player)?;
        intent
            .edits
            .retain(|stamp| after.0.values().any(|it| it.edits.contains(stamp)));
    }
    match outcome {
        Ok(committed) => {
            kinds
                .iter()
                .for_each(|it| story.stage.diary.count(format!("tokens: {it}")));
            story.made(player, &Vec::from_iter(committed.write), intent, &before)
        }
        Err(error) if may_be_refused(&before, &last, error.name()) => {
            story.stage.diary.count("tokens: replacement refused");
            story.check_unchanged(player, &before)
        }
        Err(error) => Err(violation!(
            Liveness,
            "r{player} is refused {kinds:?}: {}: {error}",
            error.name()
        )),
    }
}

/// No transaction may replace a row that circles' rows can reference, or put a key's other spelling in its place.
fn may_be_refused(before: &Rows, after: &Rows, error: &str) -> bool {
    let mut successors = before
        .0
        .values()
        .filter_map(|old| Some((old, after.at(&old.place)?)));
    successors.any(|(old, new)| match error {
        "CannotReplace" => old.place.table == WARD && old.token != new.token,
        "KeyIsImmutable" => old.key != new.key,
        _ => false,
    })
}

/// One of the writes that a query lists, and that the history has come to.
fn any_write(story: &mut Story, player: usize, sql: &str) -> Checked<Option<WriteId>> {
    let history = &story.history;
    let is_known = |id: &WriteId| history.applied.contains_key(id) || history.kept.contains_key(id);
    let listed = select::<1>(&story.stage.device(player), sql, &[])?.concat();
    let known = Vec::from_iter(
        listed
            .iter()
            .filter_map(|it| it.parse().ok())
            .filter(is_known),
    );
    Ok(story.stage.rng.choice(known))
}

fn attempt(
    story: &mut Story,
    (player, kind): (usize, &str),
    intent: Intent,
    call: impl FnOnce(&Device) -> circlestore::Result<Vec<WriteId>>,
) -> Checked {
    let before = story.shown_on(player)?;
    let outcome = call(&story.stage.device(player));
    (story.stage.diary).note(|| format!("r{player} tries a {kind} of {intent:?}: {outcome:?}"));
    match outcome {
        Ok(writes) => {
            story.stage.diary.count(format!("tokens: {kind}"));
            story.made(player, &writes, intent, &before)
        }
        Err(error) => {
            let name = error.name();
            ensure!(
                REFUSALS.contains(&name),
                Soundness,
                "a {kind} on r{player} fails: {name}: {error}"
            );
            story.check_unchanged(player, &before)
        }
    }
}

fn undo(story: &mut Story, player: usize) -> Checked {
    let sql = "SELECT write FROM circlestore_deletions
               UNION SELECT write FROM circlestore_conflicts WHERE error = 'ParentDeleted' ORDER BY 1";
    let Some(write) = any_write(story, player, sql)? else {
        return Ok(());
    };
    // If its new parent was gone, its undo gives a row the parent from before, and leaves the new one's stamp.
    if story
        .intents
        .get(&Some(write))
        .is_some_and(|it| !it.links.is_empty())
    {
        return Ok(());
    }
    let audience = (story.stage.rng.u8(..4) == 0).then_some(Audience::Store);
    let intent = Intent {
        repairs: Some(write),
        is_an_undo: true,
        ..Intent::default()
    };
    attempt(story, (player, "undo"), intent, |it| {
        Ok(it.undo_delete(write, audience)?.writes)
    })
}

/// The intent of a write that makes another's changes again.
fn again(story: &Story, write: WriteId) -> Intent {
    let first = story.intents.get(&Some(write)).cloned();
    Intent {
        is_plain: false,
        is_an_undo: false,
        repairs: Some(write),
        ..first.unwrap_or_default()
    }
}

fn resolve(story: &mut Story, player: usize) -> Checked {
    let sql = "SELECT DISTINCT write FROM circlestore_conflicts ORDER BY 1";
    let Some(write) = any_write(story, player, sql)? else {
        return Ok(());
    };
    if story.stage.rng.u8(..5) == 0 {
        story.dismissed.insert(write);
        let dismiss = |it: &Device| Ok(vec![it.dismiss_conflicts(write, None)?]);
        return attempt(story, (player, "dismissal"), Intent::default(), dismiss);
    }
    let restore = |it: &Device| Ok(vec![it.restore_conflicts(write, None)?]);
    attempt(story, (player, "restore"), again(story, write), restore)
}

fn retry(story: &mut Story, player: usize) -> Checked {
    let device = story.stage.device(player);
    for Made { id, .. } in story
        .writes
        .clone()
        .into_iter()
        .filter(|it| it.player == player)
    {
        if (device.outbox_item(id)?).is_some_and(|it| it.state == ItemState::Rejected) {
            attempt(story, (player, "retry"), again(story, id), |it| {
                Ok(vec![it.retry(id)?])
            })?;
        }
    }
    Ok(())
}

fn move_a_row(story: &mut Story, player: usize) -> Checked {
    let (rows, audiences) = (
        story.shown_on(player)?,
        audiences_of(&story.stage.device(player))?,
    );
    let movable = Vec::from_iter(
        rows.0
            .values()
            .filter(|it| story.tables[it.place.table].has_audience),
    );
    let Some((row, &to)) = story
        .stage
        .rng
        .choice(movable)
        .zip(story.stage.rng.choice(&audiences))
    else {
        return Ok(());
    };
    let (table, from) = (story.tables[row.place.table].name, row.place.audience);
    let intent = Intent {
        shifts: rows.with_descendants(&story.tables, [row.token.clone()].into()),
        ..Intent::default()
    };
    match from == to {
        true => Ok(()),
        false => attempt(story, (player, "move"), intent, |it| {
            Ok(vec![it.move_row(table, &row.key, from, to)?])
        }),
    }
}

/// Its pending writes to the circle are rejected, and it folds the circle again behind the store.
fn take_out_and_add_again(story: &mut Story, player: usize) -> Checked {
    let (admin, user) = (
        story.stage.device(ADMIN),
        story.stage.device(player).user()?,
    );
    let circle = story.circles[story.stage.rng.usize(..story.circles.len())];
    story
        .stage
        .diary
        .note(|| format!("r{player} is taken out of {circle}, and added again"));
    story.stage.settle()?;
    if story.members.contains(&(player, circle)) {
        admin.remove_members(circle, &[user])?;
        story.taken_out.insert(player);
        story.stage.set_online(player, true);
        story.stage.settle()?;
    }
    story.members.insert((player, circle));
    admin.add_members(circle, &[user], false)?;
    story.stage.settle()
}

fn migrate(story: &mut Story) -> Checked {
    let index = story.family[story.stage.rng.usize(..story.family.len())];
    let (rows, mut intent) = (
        story.shown_on(ADMIN)?,
        story.intents.remove(&None).unwrap_or_default(),
    );
    let table = &story.tables[index];
    let (name, definition) = (table.name, table.definition("rebuilt", &story.tables));
    let is_in_the_store = !table.has_audience && table.key_type != KeyType::Unique;
    let is_referenced = story.tables.iter().any(|it| it.parent == Some(index));
    let mut author = author(story, ADMIN, (&rows, &[]), &mut intent);
    let row = author.any_row(|it| is_in_the_store && it.place.table == index);
    let migrations = match (author.rng.u8(..5), row) {
        (0 | 1, Some(row)) => {
            let delete = author.delete(&row);
            let is_in_one = !is_referenced || author.rng.bool();
            // A migration's statements run at its place in the log, on whichever rows have their keys by then.
            let no_parents = Rows::default();
            let insert = Author {
                rows: &no_parents,
                ..author
            }
            .new_row(index, Audience::Store, &row.key);
            match is_in_one {
                true => vec![format!("{delete}; INSERT {insert}")],
                false => vec![delete, format!("INSERT {insert}")],
            }
        }
        (2, Some(row)) if !is_referenced => Vec::from_iter(author.update_key(&row).map(|it| it.1)),
        (3, _) => vec![format!("UPDATE {name} SET spare = coalesce(spare, 0) + 1")],
        _ => vec![format!(
            "{definition} INSERT INTO rebuilt SELECT * FROM {name}; DROP TABLE {name}; ALTER TABLE rebuilt RENAME TO {name}"
        )],
    };
    story.shifted.extend(intent.shifts.iter().cloned());
    story.intents.insert(None, intent);
    for sql in migrations {
        story
            .stage
            .diary
            .note(|| format!("r{ADMIN} migrates: {sql}"));
        story.stage.diary.count("tokens: migration");
        match story.stage.device(ADMIN).migrate_with(&sql, Allow::DESTROY) {
            Err(error) if is_referenced && error.name() == "CannotReplace" => {}
            queued => drop(queued?),
        }
    }
    Ok(())
}
