//! Taking what the app has committed in the old copy to the database in use.
//!
//! A write goes into the outbox as it was drafted, with the rows that it was shown on. From there on it is a late write like one
//! that was made offline before the migration. Local tables are copied too, so the old copy has nothing that cannot be given up.

use circlestore_rows::EarlierEdits;
use serde::{Deserialize, Serialize};

use super::{RECORD, Record};
use crate::{
    Result,
    storage::{Database, Sql, outbox, rebase, stored_undo},
};

/// In the old copy: how many of the app's transactions it has committed.
const COMMITS: &str = "commits of the old app";
const RECEIPTS: &str = "name GLOB 'receipt for *'";

/// How much of the old copy's work the database in use has.
#[derive(Serialize, Deserialize)]
pub(super) struct Forwarded {
    commits: u64,
    /// The last of the writes, by its `seq` in the old copy.
    seq: i64,
    local_tables: Vec<String>,
}

impl Forwarded {
    /// A switch has carried everything over.
    pub fn all_of(replaced: &Database, last_seq: i64) -> Self {
        Self {
            commits: 0,
            seq: last_seq,
            local_tables: replaced.rows.local_table_names(),
        }
    }

    pub fn last_seq(&self) -> i64 {
        self.seq
    }
}

/// Whether a crash or a full disk has come between the two commits of a transaction.
pub(super) fn is_due(copy: &Database, record: &Record) -> Result<bool> {
    Ok(copy.get(COMMITS)?.unwrap_or(0_u64) > record.forwarded.commits)
}

/// Queues the writes that the outbox lacks.
pub(super) fn forward_writes(
    database: &mut Database,
    copy: &mut Database,
    record: &mut Record,
) -> Result<()> {
    let items = copy.outbox.items().iter().rev();
    let new = items.take_while(|it| it.seq > record.forwarded.seq);
    for item in Vec::from_iter(new.cloned()).into_iter().rev() {
        record.forwarded.seq = item.seq;
        let device = super::following::device_of(database)?;
        let draft = outbox::draft_of(copy, &item)?;
        // Only an exact conversion takes values from earlier writes.
        let mut earlier = EarlierEdits::default();
        if record.met_by.is_some() && database.rows.late_writes().is_late(&draft) {
            let shown = copy
                .outbox
                .items()
                .iter()
                .filter(|it| it.showing.is_shown());
            for other in shown.take_while(|it| it.seq < item.seq) {
                let undo = stored_undo::load(copy.connection(), other.seq)?;
                (copy.rows.late_writes()).note_earlier(&undo, (other.id, &mut earlier));
            }
        }
        let (content, shown) = (
            copy.rows.describe(&draft),
            stored_undo::load(copy.connection(), item.seq)?,
        );
        outbox::push_late(database, item.id, &draft, &shown, content)?;
        (database.overlay.met_by, database.overlay.earlier_edits) = (record.met_by, earlier);
        rebase::put_writes_back(database, device)?;
    }
    Ok(())
}

/// Part of each of the app's commits in the old copy.
pub(super) fn note_commit(database: &Database, copy: &Database) -> Result<()> {
    copy.put(COMMITS, &(copy.get(COMMITS)?.unwrap_or(0_u64) + 1))?;
    // A caller that repeats its request after a crash must find that it has been carried out.
    copy.run(
        &format!("DELETE FROM circlestore__meta WHERE {RECEIPTS}"),
        [],
    )?;
    copy_receipts(database, copy)
}

/// Follows [`forward_writes`], once the old copy has committed.
pub(super) fn forward_the_rest(
    database: &mut Database,
    copy: &Database,
    mut record: Record,
) -> Result<()> {
    (database.rows).repeat_local_edits_of(&copy.rows, &record.forwarded.local_tables)?;
    copy_receipts(copy, database)?;
    record.forwarded.local_tables = copy.rows.local_table_names();
    record.forwarded.commits = copy.get(COMMITS)?.unwrap_or(0);
    database.put(RECORD, &record)
}

fn copy_receipts(from: &Database, to: &Database) -> Result<()> {
    let select = format!("SELECT name, value FROM circlestore__meta WHERE {RECEIPTS}");
    let receipts: Vec<(String, Vec<u8>)> = from.select(&select, [], |row| row.try_into())?;
    let replace = "REPLACE INTO circlestore__meta VALUES (?, ?)";
    (receipts.into_iter()).try_for_each(|it| to.run(replace, it).map(drop))
}
