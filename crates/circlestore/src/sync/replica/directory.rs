//! Saving the rosters, and showing the app who is in them.

use circlestore_protocol::Audience;

use crate::{
    Result,
    storage::{outbox, rebase},
    sync::batch::Batch,
};

pub(super) fn save_rosters(batch: &mut Batch<'_>) -> Result<()> {
    let (rosters, keyring) = (&batch.sync_state.rosters, &batch.sync_state.keyring);
    batch
        .database
        .keys()
        .keep_roster_rows(rosters, std::mem::take(&mut batch.unsaved.rosters))?;
    if batch.database.progress().revoked {
        return Ok(());
    }
    let circles = batch.unsaved.members.iter().chain(&batch.unsaved.held);
    let changed = circles.map(|it| (*it).into()).chain([Audience::Store]);
    let latest = changed
        .filter_map(|it| Some(rosters.chain(it)?.last()))
        .max();
    outbox::note_change_shown(batch.database, latest.unwrap_or_default())?;
    // The user's roles decide whether her undecided writes hold, and are in no footprint.
    let own_user = batch.database.progress().user;
    if own_user.is_some_and(|user| batch.unsaved.users.contains(&user))
        || rebase::has_ruled_writes_in(batch.database, &batch.unsaved.members)
    {
        rebase::take_writes_off(batch.database)?;
    }
    batch.unsaved.users.iter().try_for_each(|user| {
        batch
            .database
            .directory()
            .show_user(rosters, keyring, *user, batch.identity.id())
    })?;
    for code in &batch.unsaved.codes {
        batch
            .database
            .directory()
            .show_code(rosters, keyring, *code)?;
    }
    if batch.unsaved.has_settings {
        batch.database.directory().show_settings(rosters)?;
    }
    let Some(me) = rosters.store().principal(batch.identity.id()) else {
        return Ok(());
    };
    if batch.database.progress().device_number.0 != me.span.from {
        batch.database.progress_mut().device_number = (me.span.from, me.ordinal as u16);
        (batch.database.rows_mut()).set_device_number(me.ordinal as u16);
    }
    for circle in batch.unsaved.members.union(&batch.unsaved.removals) {
        let has_keys = (rosters.epochs((*circle).into()).and_then(|it| it.newest()))
            .is_some_and(|it| keyring.get((*circle).into(), it).is_some());
        (batch.database.directory()).show_removals(rosters, (me.user, has_keys), *circle)?;
    }
    batch.unsaved.members.iter().try_for_each(|circle| {
        batch
            .database
            .directory()
            .show_members(rosters, me.user, *circle)
    })
}
