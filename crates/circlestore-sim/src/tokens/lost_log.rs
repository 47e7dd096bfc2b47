//! The story's end, on some seeds: the relay loses a writer's last writes, and a reader restores them after others have
//! used their keys again.

use circlestore::{Allow, Audience};

use super::{
    ADMIN, Story, actions,
    rows::{Row, Rows},
};
use crate::{catalog::select, violation::Checked};

/// It makes the lost writes, and never returns.
const AUTHOR: usize = 2;
/// The only other that has read them.
const READER: usize = 1;
/// It writes on in the resumed log.
const SUCCESSOR: usize = 3;

pub fn play(story: &mut Story) -> Checked {
    let (admin, players) = (story.stage.device(ADMIN), 0..story.stage.players.len());
    story.add(SUCCESSOR, story.circles[0])?;
    story.stage.settle()?;
    let (backup, backed_up) = (story.stage.backup(), story.shown_on(READER)?);
    (players.clone()).for_each(|it| story.stage.set_online(it, [AUTHOR, READER].contains(&it)));
    (0..story.stage.rng.usize(4..16)).try_for_each(|_| actions::write(story, AUTHOR))?;
    story.stage.settle()?;
    let lost = story.shown_on(READER)?;

    story.stage.players[AUTHOR].is_gone = true;
    story.stage.restore(&backup)?;
    (players.clone()).for_each(|it| story.stage.set_online(it, ![AUTHOR, READER].contains(&it)));
    story.stage.let_pass(150)?;
    admin.restart(Audience::Store, None)?;
    story.stage.let_pass(300)?;
    admin.end_restart()?;
    let author = story.stage.device(AUTHOR).user()?;
    admin.revoke_with(&[author], &[], &[], Allow::DESTROY)?;
    story.stage.settle()?;
    (0..story.stage.rng.usize(4..16)).try_for_each(|_| actions::write(story, SUCCESSOR))?;
    story.stage.settle()?;
    story.stage.set_online(READER, true);
    story.stage.let_pass(300)?;
    story.stage.settle()?;

    for audience in [Audience::Store, story.circles[0].into()] {
        let restored = story.stage.device(READER).restore_voided_rows(audience)?;
        if !restored.writes.is_empty() {
            story.stage.diary.count("tokens: voided rows restored");
        }
        story.stage.settle()?;
    }
    let stayed = stayed_behind(story, &backed_up, &lost)?;
    for player in [READER, ADMIN] {
        let name = format!("r{player}, after a lost log");
        let result = story.stage.device(player).query(&story.all_rows, &[])?;
        let all = Vec::from_iter(Row::all(&story.tables, &result.rows));
        let is_parent = |row: &Row| all.iter().any(|it| it.parent() == Some(&row.token));
        let (old, others): (Vec<_>, _) = all.iter().cloned().partition(|row| {
            stayed.iter().any(|&it| {
                (&it.token, &it.place) == (&row.token, &row.place) && (it != row || is_parent(row))
            })
        });
        let mut rows = Rows::of(others)?;
        (rows.0).extend(old.into_iter().map(|it| (format!("old {}", it.token), it)));
        rows.check_stamps(&story.tables, &name)?;
    }
    Ok(())
}

/// The rows that the lost writes gave another key or audience, and whose removal the reader lists as overtaken.
///
/// A row is another under its new key, and a restore goes row by row. So the new one comes back beside the old,
/// if that has been edited since or has a child.
fn stayed_behind<'a>(story: &Story, backed_up: &'a Rows, lost: &Rows) -> Checked<Vec<&'a Row>> {
    let sql = "SELECT audience, change, coalesce(before, content) ->> 'token', obstacle, content FROM circlestore_voided_rows";
    let listed = select::<5>(&story.stage.device(READER), sql, &[])?;
    (listed.iter()).for_each(|it| story.stage.diary.note(|| format!("r{READER} lists {it:?}")));
    let has_shifted = |row: &&Row| (lost.0.get(&row.token)).is_some_and(|it| it.place != row.place);
    let is_overtaken = |row: &&Row| {
        listed.iter().any(|[audience, change, token, obstacle, _]| {
            audience.parse().ok() == Some(row.place.audience)
                && change != "insert"
                && *token == row.token
                && obstacle == "ChangedSinceRead"
        })
    };
    let shifted = backed_up.0.values().filter(has_shifted);
    Ok(shifted.filter(is_overtaken).collect())
}
