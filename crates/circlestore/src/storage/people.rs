//! Showing people under the ids that a staff directory has for them, from their first invite on.

use circlestore_protocol::{
    Audience, DeviceId, Keyring, Label, Position, Rosters, StoreId, StoreRoster, UserId,
};
use rusqlite::Connection;

use super::{Access, Database, Durability, Sql, parsed};
use crate::Result;

/// Her name and her external id, if this device has the key that sealed them.
pub(crate) fn label_of(store: &StoreRoster, keyring: &Keyring, user: UserId) -> Option<Label> {
    let (epoch, sealed) = store.name_of(user)?;
    keyring.get(Audience::Store, epoch)?.open_label(sealed)
}

/// Lists someone who has not joined, or takes her out once she has. It follows her row as a user.
pub(super) fn show_invitee(
    connection: &Connection,
    store: &StoreRoster,
    id: UserId,
    label: Option<&Label>,
) -> Result<()> {
    let external_id = label.and_then(|it| it.directory_id.as_deref());
    let invites = store
        .first_invite(id)
        .zip(store.invite_at(id, Rosters::NOW));
    match invites.filter(|_| store.user(id).is_none()) {
        Some((first, latest)) => {
            let number = |it: Position| it.0.cast_signed();
            let (since, until) = (number(first.span.from), latest.span.until.map(number));
            let row = (
                id.to_string(),
                label.map(|it| &it.name),
                external_id,
                since,
                until,
            );
            connection.run(
                "REPLACE INTO circlestore__invitees VALUES (?1, ?2, ?3, ?3, ?4, ?5)",
                row,
            )?
        }
        None => connection.run(
            "DELETE FROM circlestore__invitees WHERE id = ?",
            [id.to_string()],
        )?,
    };
    external_id.map_or(Ok(()), |it| keep_one_bearer(connection, it))
}

/// Several invites can have one external id: two admins' that crossed, or one that went to someone else after another
/// had ended. The id is shown for a user, or else for an unused invite. Of two invites that overlapped the first has it, and
/// otherwise the later.
fn keep_one_bearer(connection: &Connection, external_id: &str) -> Result<()> {
    let sql = "UPDATE circlestore__invitees AS own SET external_id = iif(
          EXISTS (SELECT 1 FROM circlestore_users WHERE external_id = ?1)
          OR EXISTS (SELECT 1 FROM circlestore_former_users WHERE external_id = ?1)
          OR EXISTS (SELECT 1 FROM circlestore__invitees AS other WHERE sealed_id = ?1 AND CASE
               WHEN (other.until IS NULL) != (own.until IS NULL) THEN other.until IS NULL
               WHEN other.since < own.since THEN coalesce(other.until > own.since, TRUE)
               ELSE other.since > own.until END),
          NULL, ?1)
        WHERE sealed_id = ?1";
    connection.run(sql, [external_id]).map(drop)
}

/// Who has an external id.
pub(crate) struct Bearer {
    pub user: UserId,
    pub name: String,
    /// Her invites have all ended unused.
    pub has_lapsed: bool,
}

pub(crate) fn bearer_of(connection: &Connection, external_id: &str) -> Result<Option<Bearer>> {
    let sql = "SELECT id, name, state = 'lapsed' FROM circlestore_people WHERE external_id = ?";
    let bearers = connection.select(sql, [external_id], |row| {
        Ok(Bearer {
            user: parsed(row, 0)?,
            name: row.get(1)?,
            has_lapsed: row.get(2)?,
        })
    })?;
    Ok(bearers.into_iter().next())
}

/// Finishes the conversion of a folder from format 8.
pub(crate) fn show_external_ids(
    database: &mut Database,
    store: StoreId,
    viewer: DeviceId,
) -> Result<()> {
    const LEFT_BY_THE_CONVERSION: &str = "people shown without external ids";
    let is_due = database
        .read(|it| it.get::<bool>(LEFT_BY_THE_CONVERSION))?
        .is_some();
    if !is_due || database.access != Access::ReadAndWrite {
        return Ok(());
    }
    database.write(Durability::Recomputable, |database| {
        if !database.progress.revoked {
            let (keys, directory) = (database.keys(), database.directory());
            let (rosters, keyring) = (keys.load_rosters(store)?, keys.load_keyring()?);
            for user in rosters.store().people() {
                directory.show_user(&rosters, &keyring, user, viewer)?;
            }
        }
        database.forget(LEFT_BY_THE_CONVERSION)
    })
}
