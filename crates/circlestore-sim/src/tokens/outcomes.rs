//! Once all is decided: nothing was dropped silently, and no ordinary write was beaten without a cause.

use circlestore::{ItemState, OutboxItem};

use super::{Made, Story, intent::Intent, returns, rows::token_in};
use crate::violation::{Checked, ensure};

pub fn check(story: &Story) -> Checked {
    for made in &story.writes {
        // A retry has taken its place.
        let Some(item) = story.stage.device(made.player).outbox_item(made.id)? else {
            continue;
        };
        let is_decided = matches!(item.state, ItemState::Applied | ItemState::Lost);
        ensure!(
            is_decided
                || item.state == ItemState::Rejected
                || item.error.as_deref() == Some(OutboxItem::NO_VERDICT),
            Outcome,
            "{} of r{} ends as {item:?}",
            made.id,
            made.player
        );
        let intent = &story.intents[&Some(made.id)];
        if is_decided {
            check_verdict(story, made, &item)?;
        }
        if let Some(delete) = intent.repairs.filter(|_| intent.is_an_undo) {
            returns::check(story, made.id, delete)?;
        }
        if is_decided && intent.repairs.is_none() && made.position >= story.history.known_from {
            check_nothing_is_dropped(story, made, intent, &item)?;
            if intent.is_plain && !intent.needs.iter().any(|it| story.shifted.contains(&it.0)) {
                check_it_had_its_way(story, made, intent)?;
            }
        }
    }
    Ok(())
}

/// An author confirms her own write where it is, and the admin's device folds it in full.
fn check_verdict(story: &Story, made: &Made, item: &OutboxItem) -> Checked {
    let (history, id) = (&story.history, made.id);
    let mut errors = history.kept.get(&id).into_iter().flat_map(|it| &it.errors);
    let agrees = match item.state {
        ItemState::Lost => !history.applied.contains_key(&id),
        // A restore lists the conflicts that it leaves out as its own.
        _ => story.intents[&Some(id)].repairs.is_some() || errors.all(|it| it.ends_with("Deleted")),
    };
    ensure!(
        agrees,
        Agreement,
        "its author has {id} as {item:?}, and a reader has not"
    );
    Ok(())
}

fn check_nothing_is_dropped(
    story: &Story,
    made: &Made,
    intent: &Intent,
    item: &OutboxItem,
) -> Checked {
    let (history, id) = (&story.history, made.id);
    let after = history.applied.get(&id).map(|it| history.at(*it));
    // A write that builds on a move which lost goes out empty, and only its author's outbox keeps it,
    // until she is taken out of its circle.
    let is_kept = |text: &str| {
        history.kept.get(&id).is_some_and(|it| it.has(text))
            || item.state == ItemState::Lost
                && !story.shifted.is_empty()
                && (item.content.contains(text) || story.taken_out.contains(&made.player))
    };
    for stamp in &intent.edits {
        let row = after.and_then(|it| it.0.get(token_in(stamp)));
        let is_in_its_row = row.is_some_and(|it| it.edits.contains(stamp));
        ensure!(
            is_in_its_row || is_kept(stamp),
            Saved,
            "the edit {stamp} of {id} is nowhere"
        );
        story.stage.diary.count(match is_in_its_row {
            true => "tokens: edit that reaches its row",
            false => "tokens: edit kept as a conflict",
        });
    }
    for token in intent
        .inserts
        .iter()
        .filter(|it| story.former.iter().any(|row| row.token == **it))
    {
        ensure!(
            after.is_some_and(|it| it.has(token)) || is_kept(token),
            Saved,
            "the row {token} of {id} is nowhere"
        );
    }
    Ok(())
}

/// Only a row that was gone or a key that was taken may stop one insert, edit or delete.
fn check_it_had_its_way(story: &Story, made: &Made, intent: &Intent) -> Checked {
    let (history, id) = (&story.history, made.id);
    let excuses = ["DependsOnLostWrite", "SchemaChanged", "ParentDeleted"];
    let was_in_vain = match (history.applied.get(&id), history.kept.get(&id)) {
        (Some(&position), _) => {
            let (before, after) = (history.at(position - 1), history.at(position));
            let keeps_a_parent = |token| after.0.get(token).is_some_and(|it| it.parent().is_some());
            let names_a_parent = intent.deletes.is_empty() && !intent.needs.is_empty();
            intent.fits(before)
                && (intent.deletes.iter().any(|it| after.has(it))
                    || names_a_parent
                        && !intent
                            .inserts
                            .iter()
                            .chain(&intent.links)
                            .all(keeps_a_parent))
        }
        (None, Some(kept)) => {
            !kept.errors.iter().any(|it| excuses.contains(&it.as_str()))
                && intent.fits(history.at(kept.position - 1))
        }
        // Its position is not known.
        (None, None) => history.since(made.position).all(|it| intent.fits(it)),
    };
    ensure!(
        !was_in_vain,
        Outcome,
        "nothing was in the way of {id}, which meant {intent:?}, but it left {:?}",
        history.kept.get(&id)
    );
    Ok(())
}
