//! A device erases no write that the log lacks.
//!
//! When it learns of a loss, it notes the authors whose writes in its rows may be lost. If such rows then leave the
//! view, those that are not back are listed in `circlestore_voided_rows`. The list clears itself once every author
//! is struck out: the log has kept her writes in their places, or her hash shows that those very writes are back.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position, Resumption, Rosters, SequenceNumbers};

use crate::{
    Event, Result,
    storage::{
        Database, held_over, lost_changes,
        missing_authors::{self, MissingAuthor},
    },
    sync::{audiences::circles, batch::Batch, state::SyncState},
};

/// Notes the authors who have written after `sure` to the audience's rows in view. The log has other entries after
/// `shared`.
pub(super) fn note_authors(
    batch: &mut Batch<'_>,
    audience: Audience,
    (sure, shared): (Position, Position),
) -> Result<()> {
    let sequences = batch.database.rows().sequences();
    let authors = sequences.authors_after(audience, sure)?;
    if authors.is_empty() {
        return Ok(());
    }
    // A position in a loaded state is that of the checkpoint, which may be later than the audience's last write.
    let last = batch
        .sync_state
        .chain_in_view(batch.database, audience)
        .map(|it| it.last());
    if last.is_some_and(|it| it <= sure) {
        return Ok(());
    }
    lost_changes::note_loss_after(batch.database, audience, sure)?;
    let principals = batch.sync_state.rosters.store().principals();
    let devices = principals.filter(|(_, it)| it.is_device());
    let names = BTreeMap::from_iter(devices.map(|(id, it)| (it.span.from, (id, it.user))));
    for (author, position) in authors {
        let position = last.map_or(position, |last| last.min(position));
        let missing = MissingAuthor {
            author,
            position,
            is_gone: position > shared,
            is_listed: false,
        };
        let numbers = sequences.sequence_numbers(audience, author)?;
        let names = names.get(&author).copied().unzip();
        missing_authors::note(batch.database, audience, &missing, numbers, names)?;
    }
    let count = missing_authors::count(batch.database, audience)?;
    batch.sync_state.recovery.listed.insert(audience, count);
    Ok(())
}

/// Lists the rows of a circle that had left the view at `left_at`, before the loss. Their authors are not known.
pub(super) fn note_held_over(
    batch: &mut Batch<'_>,
    audience: Audience,
    (left_at, shared): (Position, Position),
) -> Result<()> {
    if !held_over::has_rows(batch.database, audience, false)? {
        return Ok(());
    }
    let missing = MissingAuthor {
        author: Position::START,
        position: left_at,
        is_gone: left_at > shared,
        is_listed: false,
    };
    let unmatched = SequenceNumbers {
        write_count: left_at.0,
        ..Default::default()
    };
    missing_authors::note(batch.database, audience, &missing, unmatched, (None, None))?;
    held_over::list(batch.database, audience)?;
    let count = missing_authors::count(batch.database, audience)?;
    batch.sync_state.recovery.listed.insert(audience, count);
    Ok(())
}

/// Comes before and after a write is counted, since an author's hash is that of her lost writes only until her next.
pub(in crate::sync) fn note_write(
    database: &Database,
    sync_state: &SyncState,
    audience: Audience,
    author: Position,
) -> Result<()> {
    // A staging copy may change only what a load changes. A carried circle's writes have not come from the log.
    if sync_state.recovery.listed.contains_key(&audience)
        && sync_state.staged.is_none()
        && sync_state.carried_chain(audience).is_none()
    {
        missing_authors::strike_if_back(database, audience, author)?;
    }
    Ok(())
}

/// Comes before a load of the store whose reference history starts at `horizon`. That load would drop the circles
/// which are further behind, and keep no copy.
pub(in crate::sync) fn list_circles_before(batch: &mut Batch<'_>, horizon: Position) -> Result<()> {
    if batch.database.progress().data.position >= horizon {
        return Ok(());
    }
    for audience in batch.sync_state.recovery.listed.clone().into_keys() {
        if let Some(circle) = audience.circle()
            && missing_authors::are_in_view(batch.database, audience)?
        {
            circles::reload(batch, circle, None)?;
        }
    }
    Ok(())
}

/// Comes before a revoked device erases its rows. Tentative writes must be undone.
pub(in crate::sync) fn list_before_the_end(batch: &mut Batch<'_>) -> Result<()> {
    for audience in batch.sync_state.recovery.listed.clone().into_keys() {
        strike_authors(batch, audience)?;
    }
    if missing_authors::are_in_view(batch.database, Audience::Store)? {
        let position = batch.database.rows_position()?;
        held_over::keep(batch.database, Audience::Store, position)?;
    }
    Ok(())
}

/// Clears the lists that are no longer the last copy of anything.
pub(super) fn review(batch: &mut Batch<'_>) -> Result<()> {
    if batch.sync_state.recovery.listed.is_empty() {
        return Ok(());
    }
    let is_news = |it: &Event| {
        matches!(
            it,
            Event::Connected | Event::Loaded { .. } | Event::Circle { .. }
        )
    };
    let has_news = batch.events.iter().any(is_news) || batch.unsaved.has_resumes;
    for (audience, before) in batch.sync_state.recovery.listed.clone() {
        // A device that has ended has forgotten which sources were awaited.
        if has_news && !batch.database.progress().revoked {
            strike_authors(batch, audience)?;
        }
        let count = missing_authors::count(batch.database, audience)?;
        batch.sync_state.recovery.listed.insert(audience, count);
        if batch.sync_state.recovery.is_in_doubt(audience) {
            continue;
        }
        if count == 0 {
            batch.unsaved.has_strays |= held_over::clear_list(batch.database, audience)?;
            batch.sync_state.recovery.listed.remove(&audience);
        } else if (has_news || count < before)
            && batch
                .sync_state
                .chain_in_view(batch.database, audience)
                .is_some()
            && !missing_authors::are_in_view(batch.database, audience)?
        {
            batch.take_writes_off()?;
            lost_changes::drop_those_back(batch.database, audience)?;
            if !held_over::has_rows(batch.database, audience, true)? {
                missing_authors::strike_the_unknown(batch.database, audience)?;
            }
        }
    }
    Ok(())
}

fn strike_authors(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    let (database, rosters) = (&*batch.database, &batch.sync_state.rosters);
    let chain = batch.sync_state.chain_in_view(database, audience);
    let is_out = (rosters.access(batch.identity.id(), audience, Rosters::NOW)).is_none();
    // A source may yet fail to publish. So its word counts only once a relay no longer waits for it, and these rows
    // have its writes, or cannot get them.
    let is_published = !batch.sync_state.recovery.waits(audience);
    let is_settled = |it: &Resumption| {
        let has_its_writes = chain.is_some_and(|chain| chain.last() >= it.resume.cut);
        match it.resume.source {
            Some(source) if source == batch.identity.id() => is_published && !is_out,
            Some(_) => is_published && (is_out || has_its_writes),
            None => is_out || has_its_writes,
        }
    };
    let settled = (rosters.latest_resume(audience))
        .filter(|it| !rosters.awaits_resume(audience) && is_settled(it));
    let is_kept = |position| match &batch.session.kept_writes {
        Some(kept) => (kept.iter()).any(|it| it.audience == audience && it.include(position)),
        None => {
            settled.is_some_and(|it| it.position > position)
                && !rosters.has_dropped(audience, position)
        }
    };
    for missing in missing_authors::of(database, audience)? {
        if !missing.is_gone && is_kept(missing.position) {
            missing_authors::strike(database, audience, &missing)?;
        } else if chain.is_some() && missing.is_listed {
            missing_authors::strike_if_back(database, audience, missing.author)?;
        }
    }
    Ok(())
}
