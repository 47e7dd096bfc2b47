//! When an undo brings a store's row back, what its delete did to circles' rows is undone too, whoever asked.

use circlestore::{Audience, WriteId};

use super::{Story, intent::Intent, rows::Row};
use crate::violation::{Checked, ensure};

pub fn check(story: &Story, undo: WriteId, delete: WriteId) -> Checked {
    let history = &story.history;
    let (Some(&undone_at), Some(&deleted_at)) =
        (history.applied.get(&undo), history.applied.get(&delete))
    else {
        return Ok(());
    };
    let is_resolved = |it: &Intent| it.repairs == Some(delete) && !it.is_an_undo;
    if deleted_at <= history.known_from
        || !story.intents[&Some(delete)].is_plain
        || story.dismissed.contains(&delete)
        || story.intents.values().any(is_resolved)
    {
        return Ok(());
    }
    let (before, after) = (history.at(undone_at - 1), history.at(undone_at));
    let meanwhile = || (deleted_at..undone_at).map(|it| history.at(it));
    let is_named = |row: &Row| {
        let names = |it: &Intent| it.deletes.contains(&row.token) || it.links.contains(&row.token);
        story.intents.values().any(names) || story.shifted.contains(&row.token)
    };
    let in_circles = history.at(deleted_at - 1).0.values();
    for row in in_circles.filter(|it| it.place.audience != Audience::Store && !is_named(it)) {
        let Some(parent) = row.parent().filter(|it| after.has(it) && !before.has(it)) else {
            continue;
        };
        let was_waiting = match story.tables[row.place.table].cascades {
            true => meanwhile().all(|it| !it.has(&row.token)) && before.at(&row.place).is_none(),
            false => {
                meanwhile().all(|it| it.0.get(&row.token).is_some_and(|it| it.parent().is_none()))
            }
        };
        if was_waiting {
            ensure!(
                after.0.get(&row.token).and_then(Row::parent) == Some(parent),
                Saved,
                "{undo} brings {parent} back without {}",
                row.token
            );
            story
                .stage
                .diary
                .count("tokens: circle's row back with its parent");
        }
    }
    Ok(())
}
