//! Whether the app is too old for a database, by the numbers that migrations state as `PRAGMA user_version`.

use std::{borrow::Cow, cell::Cell};

use circlestore_protocol::{Audience, Epoch, SealPurpose};
use circlestore_rows::schema::SchemaVersions;

use crate::{
    Error, Result,
    storage::{Database, Enrolment},
};

/// The versions of the schema whose history has this hash.
pub(super) type Cache = Cell<Option<([u8; 32], SchemaVersions)>>;

/// Those that the migrations state. Call it in a transaction.
pub(super) fn of(database: &Database) -> Result<SchemaVersions> {
    if database.rows.schema().is_none() {
        return Ok(SchemaVersions::default());
    }
    if let Some(known) = cached(database) {
        return Ok(known);
    }
    let migrations = database.rows.originals().migrations()?.into_iter();
    let versions = migrations.fold(SchemaVersions::default(), |it, next| it.after(&next.ddl));
    let known = (database.rows.history_hash(), versions);
    database.old_app.versions.set(Some(known));
    Ok(versions)
}

fn cached(database: &Database) -> Option<SchemaVersions> {
    let (hash, versions) = database.old_app.versions.get()?;
    (hash == database.rows.history_hash()).then_some(versions)
}

/// Whether the app suits the schema that this handle has last seen. It reads nothing, and so may not know.
pub(super) fn is_known_to_suit(database: &Database) -> bool {
    let suits = |app| cached(database).is_some_and(|it| it.oldest_app <= app);
    database.old_app.schema.is_none_or(suits)
}

/// Fails as `UpdateNeeded` if this handle's app is too old for the database in use.
pub(crate) fn require_current_app(database: &Database) -> Result<()> {
    outdated(database)?.map_or(Ok(()), Err)
}

/// The error for an app that is too old for the database in use, if this handle's is.
pub(crate) fn outdated(database: &Database) -> Result<Option<Error>> {
    let Some(app) = database.old_app.schema else {
        return Ok(None);
    };
    let needed = of(database)?.oldest_app;
    Ok((app < needed).then_some(Error::AppOutdated { app, needed }))
}

/// A migration that follows those that are queued, with a number that warns the apps that it would mislead.
pub(crate) fn numbered<'a>(
    database: &Database,
    queued: &[String],
    ddl: &'a str,
) -> Result<Cow<'a, str>> {
    let stated = |ddl: &String| SchemaVersions::default().after(ddl).current;
    let current = match queued.iter().rev().find_map(stated) {
        Some(current) => current,
        None => user_version(database, database)?,
    };
    Ok(SchemaVersions::numbered(current, ddl)?)
}

/// What `PRAGMA user_version` gives an app whose statements run in `shown`.
pub(super) fn user_version(database: &Database, shown: &Database) -> Result<u32> {
    if let Some(stated) = of(shown)?.current {
        return Ok(stated);
    }
    let first = match database.keys().first_schema()? {
        Some(first) => (database.keys().load_keyring()?).text(
            Audience::Store,
            Epoch(0),
            SealPurpose::Schema,
            &first.sealed,
        ),
        None => match database.settings()?.and_then(|it| it.enrolment) {
            Some(Enrolment::Found { schema, .. }) => Some(schema),
            Some(Enrolment::Join { .. }) | None => None,
        },
    };
    let stated = first.and_then(|it| SchemaVersions::default().after(&it).current);
    Ok(stated.unwrap_or(0))
}

/// Whether the app may use the old copy. If a relay has lost one of its migrations, its writes would be misread.
pub(super) fn may_use(database: &Database, copy: &Database) -> Result<bool> {
    let (Some(old), Some(new)) = (copy.rows.schema(), database.rows.schema()) else {
        return Ok(false);
    };
    let is_earlier = old
        .migrations()
        .eq(new.migrations().take(old.migrations().count()));
    let versions = of(copy)?;
    // An app that has been updated, though not far enough, is too new for it.
    let is_too_new = |app| {
        let later = database.rows.originals().migrations()?.into_iter();
        let mut later = later
            .skip(old.migrations().count())
            .scan(versions, |it, next| {
                *it = it.after(&next.ddl);
                Some(it.oldest_app)
            });
        Ok::<_, Error>(later.any(|it| versions.oldest_app < it && it <= app))
    };
    match database.old_app.schema {
        Some(app) if is_earlier && versions.oldest_app <= app => {
            Ok(Some(app) <= versions.current || !is_too_new(app)?)
        }
        Some(_) | None => Ok(false),
    }
}
