//! The files that queued writes name. A claim is for good, so it shares the fate of its write.
//!
//! A commit only notes a **mention**. The mentions are announced with the write, and a relay makes them claims if it saves
//! that. When the write leaves the queue they are dropped, or become claims that the device owes. A [check](super::checks)
//! then makes sure of those, and reports any that fails.
//!
//! A lost write's content is listed among its audience's conflicts. If it is the first to name a file, the claim
//! **survives the loss**, or relays would delete that file before someone makes the write again.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, Intent, WriteId,
    codec::decode,
    file::{Claim, FileId, FileReference},
};
use circlestore_rows::{Draft, WritePurpose};

use super::{
    Slot, cache,
    checks::{self, HAS_OWN_CLAIMS, SOON},
    find, find_or_add, is, naming_rows, note_news, slots,
};
use crate::{
    FileError, ItemState, Result,
    storage::{Database, Item, Lane, Sql, Task, parsed},
};

/// A condition on `file`, a row of `circlestore__files`.
pub(crate) const IS_MENTIONED: &str =
    "EXISTS (SELECT 1 FROM circlestore__file_mentions WHERE slot = file.slot)";

/// Notes the files that the write at `seq` names, each for the audience of the part that does.
pub(in crate::storage) fn note_write(
    database: &Database,
    seq: i64,
    task: &Task,
    draft: &Draft,
) -> Result<()> {
    for (audience, part) in draft.parts.iter().chain(&draft.spelled_out) {
        for file in naming_rows::references_written(part) {
            let slot = keep_reference(database, &file)?;
            let survives_loss = !task.copies_rows() && is_unnamed_before(database, slot, seq)?;
            add(database, (seq, slot), *audience, survives_loss)?;
        }
    }
    Ok(())
}

/// The files that a write names.
pub(crate) fn files_named_by(draft: &Draft) -> impl Iterator<Item = FileId> {
    (draft
        .parts
        .values()
        .flat_map(naming_rows::references_written))
    .map(|it| it.id())
}

/// Has each part of a write that is about to be queued say which of this user's files are not new. Its readers may be
/// in none of the audiences that have them, and could not tell.
pub(crate) fn name_copied_files(database: &Database, draft: &mut Draft) -> Result<()> {
    for part in draft.parts.values_mut() {
        let named = BTreeSet::from_iter(naming_rows::references_written(part).map(|it| it.id()));
        if named.is_empty()
            || part.terms.purpose != WritePurpose::Edit
            || !(database.rows().rules_at(database.rows_position()?)?).parts_tell_of_lost_writes
        {
            continue;
        }
        let (user, mut copied) = (database.progress().user, Vec::new());
        for file in named.into_iter().filter(|it| Some(it.uploader) == user) {
            let slot = find(database, file)?;
            if !slot.map_or(Ok(false), |it| is_unnamed_before(database, it, i64::MAX))? {
                copied.push(file);
            }
        }
        part.terms.additions.after_loss.copied_files = copied;
    }
    Ok(())
}

/// Notes the files of the migration that is queued next. Everyone in the store reads its text, so it may name only new
/// files of this device's, and those that the store's rows name already.
pub(crate) fn note_migration(database: &Database, ddl: &str) -> Result<()> {
    let files = naming_rows::references_in_sql(ddl);
    let mut audiences = BTreeMap::from_iter(files.iter().map(|it| (it.id(), Vec::new())));
    if audiences.is_empty() {
        return Ok(());
    }
    naming_rows::for_each(database, None, |file, audience| {
        audiences
            .entry(file.id())
            .and_modify(|it| it.push(audience));
        Ok(())
    })?;
    let seq = database.outbox().last_seq() + 1;
    let is_the_stores = "slot IN (SELECT slot FROM circlestore__file_audiences WHERE audience = 'store'
                         UNION ALL SELECT slot FROM circlestore__file_mentions WHERE audience = 'store')";
    for file in files {
        let (slot, named_in) = (keep_reference(database, &file)?, &audiences[&file.id()]);
        if named_in.is_empty() && is_unnamed_before(database, slot, seq)? {
            add(database, (seq, slot), Audience::Store, false)?;
        } else if named_in.contains(&Audience::Store) || is(database, slot, is_the_stores)? {
            cache::forget_if_unused(database, slot)?;
        } else {
            return Err(FileError::InMigration.into());
        }
    }
    Ok(())
}

/// Owes a claim for each file that imported rows name. One that is of another store is then reported as unshared.
#[cfg(feature = "native")]
pub(crate) fn note_import(database: &Database) -> Result<()> {
    naming_rows::for_each(database, None, |file, audience| {
        checks::owe_claim(database, keep_reference(database, &file)?, audience)
    })?;
    // No restore has lost these claims, so asking once a day is enough.
    database
        .run("UPDATE circlestore__files SET kept_until = 0", [])
        .map(drop)
}

fn keep_reference(database: &Database, file: &FileReference) -> Result<Slot> {
    let slot = find_or_add(database, file.id())?;
    let sql = "UPDATE circlestore__files SET reference = ?, unsent = NULL WHERE slot = ? AND reference IS NULL";
    database.run(sql, (file.to_string(), slot)).map(|_| slot)
}

/// Whether a file was stored here, and no write but the one at `seq` names it.
pub(super) fn is_unnamed_before(database: &Database, slot: Slot, seq: i64) -> Result<bool> {
    let condition = format!(
        "slot = ? AND state <> 'cached' AND NOT {}
         AND NOT EXISTS (SELECT 1 FROM circlestore__file_mentions WHERE slot = file.slot AND seq < ?)",
        cache::HAS_AUDIENCES
    );
    Ok(!slots(database, &condition, [slot, seq])?.is_empty())
}

fn add(
    database: &Database,
    (seq, slot): (i64, Slot),
    audience: Audience,
    survives_loss: bool,
) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO circlestore__file_mentions VALUES (?, ?, ?, ?)";
    database.run(sql, (seq, slot, audience.to_string(), survives_loss))?;
    note_news(database)
}

/// The claims to announce with a write that is going out. One that does not hold on the rows here is about to lose.
pub(crate) fn to_announce(
    database: &Database,
    write: WriteId,
    is_withdrawn: bool,
) -> Result<Vec<Claim>> {
    let Some(item) = database.outbox().item(write) else {
        return Ok(Vec::new());
    };
    let sql = "SELECT id, audience FROM circlestore__file_mentions CROSS JOIN circlestore__files USING (slot)
               WHERE seq = ? AND (survives_loss OR ?) ORDER BY slot, audience";
    let holds = item.task.is_write() && item.showing.is_shown() && !is_withdrawn;
    let rows = database.select(sql, (item.seq, holds), |row| {
        Ok((row.get::<_, Vec<u8>>(0)?, parsed(row, 1)?))
    })?;
    rows.into_iter()
        .map(|(id, audience)| Ok((decode(&id)?, audience)))
        .collect()
}

/// Ends the mentions of an item that is leaving the queue.
pub(in crate::storage) fn settle(database: &Database, item: &Item, state: ItemState) -> Result<()> {
    let sql = "SELECT slot, audience, survives_loss FROM circlestore__file_mentions WHERE seq = ?";
    let mentions: Vec<(Slot, Audience, bool)> = database.select(sql, [item.seq], |row| {
        Ok((row.get(0)?, parsed(row, 1)?, row.get(2)?))
    })?;
    if mentions.is_empty() {
        return Ok(());
    }
    database.run(
        "DELETE FROM circlestore__file_mentions WHERE seq = ?",
        [item.seq],
    )?;
    for &(slot, audience, survives_loss) in &mentions {
        let is_owed = match state {
            ItemState::Applied => true,
            // No verdict may ever come. Unless it is a move, its audience has been sent the reference either way.
            ItemState::Saved => !item.task.copies_rows(),
            ItemState::Lost => survives_loss,
            _ => false,
        };
        if is_owed {
            checks::owe_claim(database, slot, audience)?;
        } else if survives_loss {
            make_next_write_first(database, slot)?;
        }
    }
    (mentions.iter()).try_for_each(|(slot, ..)| cache::forget_if_unused(database, *slot))
}

/// Follows the rejection of the first write that named a file.
fn make_next_write_first(database: &Database, slot: Slot) -> Result<()> {
    let sql = "SELECT seq FROM circlestore__file_mentions WHERE slot = ? ORDER BY seq";
    let seqs = database.select(sql, [slot], |row| row.get(0))?;
    let mut items = seqs
        .into_iter()
        .filter_map(|it| database.outbox().item_at(it));
    let next = items.find(|it| it.task.is_write() && !it.task.copies_rows());
    let sql =
        "UPDATE circlestore__file_mentions SET survives_loss = TRUE WHERE seq = ? AND slot = ?";
    database.run(sql, (next.map(|it| it.seq), slot)).map(drop)
}

/// Whether a revocation of this device ends another too. That one may have been stolen.
fn revokes_others(database: &Database, task: &Task) -> Result<bool> {
    let Task::Change(intent) = task else {
        return Ok(false);
    };
    let (users, devices) = intent.revocation().unwrap_or_default();
    let sql = "SELECT 1 FROM circlestore_devices WHERE user = ?";
    let own = database.select(sql, [database.user()?.to_string()], |_| Ok(()))?;
    Ok(users.len() + devices.len() > 1 || (!users.is_empty() && own.len() > 1))
}

/// Whether an item must wait for the sake of files. The device `is_current` if it has read all the log that it knows of.
pub(crate) fn holds_back(database: &Database, item: &Item, is_current: bool) -> Result<bool> {
    let any = |condition: &str| -> Result<bool> {
        let sql = format!("SELECT 1 FROM circlestore__file_mentions WHERE {condition} LIMIT 1");
        Ok(!database.select(&sql, [item.seq], |_| Ok(()))?.is_empty())
    };
    let any_file = |condition: &str| {
        slots(database, &format!("{condition} LIMIT 1"), []).map(|it| !it.is_empty())
    };
    match &item.task {
        // Only current rows tell whether the write will apply, and so whether it may share a file further.
        Task::Write(_) => Ok(!is_current && any("seq = ? AND NOT survives_loss")?),
        // What is urgent shuts out only others.
        _ if item.turn.lane == Lane::Urgent => Ok(false),
        task if task.shuts_out_of() == Some(Audience::Store)
            && checks::is_refused(database)?
            && revokes_others(database, task)? =>
        {
            Ok(false)
        }
        // A device that has signed out can neither claim nor upload.
        task if task.shuts_out_of() == Some(Audience::Store) => Ok(any("seq < ?")?
            || any_file(&format!("check_at <= {SOON} AND {}", cache::HAS_AUDIENCES))?),
        // These can end the access on which a claim rests.
        Task::Change(Intent::Remove { .. } | Intent::Custodian { .. } | Intent::Consent { .. }) => {
            let owes = format!("check_at <= {SOON} AND state = 'cached' AND {HAS_OWN_CLAIMS}");
            Ok(any("seq < ? AND NOT survives_loss")? || any_file(&owes)?)
        }
        Task::Change(_) | Task::Migrate(_) | Task::Code(_) => Ok(false),
    }
}

#[cfg(test)]
mod tests {
    use rusqlite::Connection;

    use crate::storage::Sql;

    #[test]
    fn a_queued_writes_new_file_keeps_its_claim_through_the_conversion_and_a_loss() {
        let connection = Connection::open_in_memory().unwrap();
        let run_those_about_files = |conversion: &str| {
            let statements = conversion
                .split_inclusive(";\n")
                .filter(|it| it.contains("circlestore__file"));
            connection
                .execute_batch(&String::from_iter(statements))
                .unwrap();
        };
        run_those_about_files(include_str!("../conversions/to_7.sql"));
        let queued = "CREATE TABLE circlestore__queue (seq, kind, content);
            INSERT INTO circlestore__queue VALUES (1, 'write', 'team new copied'), (2, 'write', 'other new');
            INSERT INTO circlestore__files (slot, state, reference) VALUES (1, 'pending', 'new'), (2, 'cached', 'copied');
            INSERT INTO circlestore__file_audiences VALUES (1, 'team', 'owed'), (1, 'other', 'owed'), (2, 'team', 'owed');";
        connection.execute_batch(queued).unwrap();
        run_those_about_files(include_str!("../conversions/to_8.sql"));
        let sql = "SELECT seq, slot, survives_loss FROM circlestore__file_mentions ORDER BY 1, 2";
        let mentions: Vec<(u8, u8, bool)> =
            connection.select(sql, [], |row| row.try_into()).unwrap();
        assert_eq!(mentions, [(1, 1, true), (1, 2, false), (2, 1, false)]);
    }
}
