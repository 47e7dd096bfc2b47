//! Deciding a write that holds a migration.

use circlestore_protocol::{
    Anchor, Audience, Migration, Position, Rejection, VerifiedEntry, Write, WriteKind,
};
use circlestore_rows::{Loss, RowsRead};

use crate::{
    Result,
    storage::late_writes,
    sync::{batch::Batch, body::PartBody, state::SyncState},
};

pub(in crate::sync) fn may_migrate(
    sync_state: &SyncState,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    migration: &Migration,
) -> bool {
    // Another signer might be known only to the readers whose rosters are further on.
    let store = sync_state.rosters.store();
    // A revoked device counts for nothing, although its user may still be an admin.
    let is_admins = |device| {
        (store.acting_user(device, position)).is_ok_and(|user| store.is_admin_at(user, position))
    };
    // After a restart an admin can also give back, or restate, the migration of one who has since left.
    let is_restated = matches!(write.kind, WriteKind::Restated(_))
        && store
            .principal(migration.author)
            .is_some_and(|it| it.span.from < position);
    let by_admin = (migration.author == entry.actor() || is_restated)
        && (is_admins(entry.author) || is_admins(entry.actor()))
        && migration.is_signed_by_an_admin(&sync_state.rosters);
    // A library that reads only format 5 cannot parse the terms of format 6.
    let is_readable =
        migration.terms.follows().is_none() || store.takes_terms(migration.terms, position);
    by_admin && is_readable && !write.is_spanning() && !write.is_withdrawn()
}

/// Returns the name of the reason why it has lost, if it has.
pub(super) fn migrate(
    batch: &mut Batch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    migration: &Migration,
    read: Option<&RowsRead>,
) -> Result<Option<&'static str>> {
    let error = match batch.migrated.take_if(|it| it.position == position) {
        Some(verdict) => {
            late_writes::note_rows_met_by(batch.database, position);
            verdict.loss
        }
        None => {
            late_writes::prepare_for_migration(batch.database, batch.identity.id(), position)?;
            batch.take_writes_off()?;
            run(batch, position, write, migration, read)?
        }
    };
    if let Some(error) = error {
        let malformed = vec![(Audience::Store, PartBody::Malformed)];
        let write = batch.sync_state.for_fold(
            &batch.database.progress().chain,
            position,
            entry,
            write,
            &malformed,
        );
        batch.database.rows_mut().fold(position, &write)?;
        if migration.terms.is_revised() {
            batch
                .database
                .rows()
                .losses()
                .name_lost_migration(position, error)?;
        }
    } else {
        batch.database.rows().originals().keep_original(migration)?;
    }
    Ok(error)
}

/// Decides it on the confirmed rows, and changes only those and the schema. Returns as [`migrate`] does.
pub(in crate::sync) fn run(
    batch: &mut Batch<'_>,
    position: Position,
    write: &Write,
    migration: &Migration,
    read: Option<&RowsRead>,
) -> Result<Option<&'static str>> {
    let (terms, rows) = (migration.terms, batch.database.rows_mut());
    let head = || {
        let anchors = rows.originals().anchors();
        anchors.map(|it| it.last().map(Anchor::head).unwrap_or_default())
    };
    let fits = match terms.follows() {
        Some(follows) => follows == head()?,
        None => batch
            .sync_state
            .rosters
            .store()
            .takes_terms(terms, position),
    };
    let is_given_back = matches!(write.kind, WriteKind::Returned(_) | WriteKind::Restated(_));
    let store = batch.sync_state.rosters.store();
    let admin = batch
        .sync_state
        .user_of(migration.author)
        .unwrap_or_default();
    let error = if !fits {
        Some(Loss::SchemaChanged.name())
    } else if terms.destroys() && store.forbids_destroying(admin, position, is_given_back) {
        Some(Rejection::NeedsConsent.name())
    } else if let Some(read) = read
        && !rows.still_has(read)?
    {
        Some(Loss::ChangedSinceRead.name())
    } else {
        let outcome = rows.migrate_among(position, &migration.ddl, terms, &|it| {
            store
                .user(it)
                .is_some_and(|it| it.first_joined() <= position)
        })?;
        outcome.err().map(|errors| errors.name())
    };
    Ok(error)
}
