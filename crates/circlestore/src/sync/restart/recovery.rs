//! What a device remembers of restarts.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, Entry, Hash, Migration, Position, Rosters, SignerLink, WriteId,
};
use circlestore_rows::schema::TableId;
use serde::{Deserialize, Serialize};

use super::{absent::Absent, lapses::Lapses, waiting};
use crate::{
    Result, Tampering,
    storage::{Database, Item, Sql},
};

const RECORD: &str = "recovery";
/// The record of the deletes in the log that the device last left.
pub(super) const FORMER_DELETES: &str = "former deletes";
const NO_ADMIN: &str = "rewound as no admin";
/// The record of [`Absent::kept_out`].
const KEPT_OUT: &str = "kept out";
/// The record of [`Absent::former_managers`].
const FORMER_MANAGERS: &str = "former managers";

/// It is stored by each method that changes it, in the caller's transaction.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::sync) struct Recovery {
    /// The restarts in every log that the device has followed. None of them can make it rewind.
    seen: BTreeSet<WriteId>,
    rewinds: u32,
    /// Present from a rewind until the retention has passed.
    latest: Option<Rewind>,
    /// The audiences that have former rows.
    #[serde(skip)]
    former: BTreeSet<Audience>,
    /// Whether its user was no admin when it last rewound. This has a record of its own.
    #[serde(skip)]
    was_no_admin: bool,
    /// So has this.
    #[serde(skip)]
    lapses: Lapses,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Rewind {
    /// When the device rewound, by its own clock.
    pub unix_ms: u64,
    /// The outbox waits until the device has once given back all that it could.
    pub has_given: bool,
    pub absent: Absent,
    pub schema: FormerSchema,
    /// The hash of the statements that had created each table that can hold circles' rows.
    pub circle_tables: BTreeMap<TableId, Hash>,
}

impl Rewind {
    /// Whether the restored log has created another table in the place of one that had circles' rows. Those
    /// rows would land in it, and its triggers could pass them on.
    pub fn has_another_circle_table(&self, database: &Database) -> bool {
        let mut present = database.rows().originals().of_circle_tables().into_iter();
        present.any(|(table, is)| self.circle_tables.get(&table).is_some_and(|was| *was != is))
    }
}

/// The schema that former rows are in.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FormerSchema {
    pub migrations: Vec<Migration>,
    pub rewrites: u32,
}

impl Recovery {
    pub fn load(database: &Database) -> Result<Self> {
        let mut recovery: Self = database.get(RECORD)?.unwrap_or_default();
        recovery.was_no_admin = database.get(NO_ADMIN)?.unwrap_or_default();
        recovery.lapses = Lapses::load(database)?;
        if let Some(rewind) = &mut recovery.latest {
            rewind.absent.kept_out = database.get(KEPT_OUT)?.unwrap_or_default();
            rewind.absent.former_managers = database.get(FORMER_MANAGERS)?.unwrap_or_default();
        }
        recovery.list_former_rows(database)?;
        Ok(recovery)
    }

    pub fn has_former_rows(&self, audience: Audience) -> bool {
        self.former.contains(&audience)
    }

    /// Whether the device has former rows of the store that it might be asked to restate.
    pub fn may_restate_store(&self) -> bool {
        self.has_former_rows(Audience::Store) && !self.was_no_admin
    }

    /// Where the latest change to a circle is that an item had seen in a lost log. No lapse up to there rejects it.
    pub fn seen_by(&self, item: &Item, audience: Audience) -> Position {
        self.lapses.seen_by(item, audience)
    }

    /// Whether an item was queued before the device last rewound. Its `made_at` is then past writes that it may
    /// never have seen.
    pub fn predates_a_rewind(&self, item: &Item) -> bool {
        self.lapses.predates_a_rewind(item)
    }

    pub(super) fn with_former_rows(&self) -> Vec<Audience> {
        self.former.iter().copied().collect()
    }

    pub(super) fn rewinds(&self) -> u32 {
        self.rewinds
    }

    pub(super) fn has_seen(&self, restart: WriteId) -> bool {
        self.seen.contains(&restart)
    }

    pub(super) fn latest(&self) -> Option<&Rewind> {
        self.latest.as_ref()
    }

    /// Notes the restarts of a log that the device is known to be following.
    pub fn note_restarts(&mut self, database: &Database, rosters: &Rosters) -> Result<()> {
        let restarts = rosters.restarts();
        if restarts.latest().is_none_or(|it| self.has_seen(it.id)) {
            return Ok(());
        }
        super::covered::note_lost_log(database)?;
        self.seen.extend(restarts.all().iter().map(|it| it.id));
        database.put(RECORD, self)
    }

    /// Follows a change that the rosters have just taken.
    pub fn follow_change(
        &mut self,
        database: &Database,
        rosters: &Rosters,
        (position, entry): (Position, &Entry),
    ) -> Result<()> {
        (self.lapses).follow(database, rosters, position, entry)?;
        if self.latest.is_some() {
            super::old_adds::follow_change(database, rosters, (position, entry))?;
        }
        self.follow(database, rosters, |it| it.follow_change(rosters, entry))
    }

    /// Follows a snapshot that the rosters have just started from.
    pub fn follow_snapshot(
        &mut self,
        database: &Database,
        rosters: &Rosters,
        audience: Audience,
        line: &[SignerLink],
    ) -> Result<()> {
        self.follow(database, rosters, |absent| {
            absent.follow_snapshot(rosters, audience, line);
            true
        })
    }

    fn follow(
        &mut self,
        database: &Database,
        rosters: &Rosters,
        changes: impl FnOnce(&mut Absent) -> bool,
    ) -> Result<()> {
        let Some(Rewind { absent, .. }) = &mut self.latest else {
            return Ok(());
        };
        if !absent.allows_custodian(rosters) {
            return Err(Tampering::Fork.into());
        }
        match changes(absent) {
            true => database.put(RECORD, self),
            false => Ok(()),
        }
    }

    /// Returns how many there have been.
    pub(super) fn note_rewind(
        &mut self,
        database: &Database,
        rewind: Rewind,
        is_admin: bool,
    ) -> Result<u32> {
        self.was_no_admin = !is_admin;
        database.put(NO_ADMIN, &self.was_no_admin)?;
        // Those restatings were in the log that it leaves. It may never read that they have ended.
        waiting::forget(database, |_| true)?;
        super::displaced::forget(database, |_| true)?;
        self.rewinds += 1;
        self.lapses.note_rewind(database, self.rewinds)?;
        database.put(KEPT_OUT, &rewind.absent.kept_out)?;
        database.put(FORMER_MANAGERS, &rewind.absent.former_managers)?;
        self.latest = Some(rewind);
        self.list_former_rows(database)?;
        database.put(RECORD, self).map(|()| self.rewinds)
    }

    pub(super) fn note_given(&mut self, database: &Database) -> Result<()> {
        if let Some(rewind) = self.latest.as_mut().filter(|it| !it.has_given) {
            rewind.has_given = true;
            database.put(RECORD, self)?;
        }
        Ok(())
    }

    pub(super) fn forget_former_rows(
        &mut self,
        database: &Database,
        audience: Audience,
    ) -> Result<()> {
        if self.former.remove(&audience) {
            database.rows().former_state().forget(audience)?;
        }
        super::claims::forget(database, audience)
    }

    /// Erases all that is left of the latest rewind.
    pub(super) fn forget_rewind(&mut self, database: &Database) -> Result<()> {
        for audience in self.with_former_rows() {
            self.forget_former_rows(database, audience)?;
        }
        database.kept_entries().forget_owed()?;
        waiting::forget(database, |_| true)?;
        super::displaced::forget(database, |_| true)?;
        database.forget(FORMER_DELETES)?;
        database.forget(super::reordering::FIRST_ORDER)?;
        database.forget(KEPT_OUT)?;
        database.forget(FORMER_MANAGERS)?;
        super::old_adds::forget(database)?;
        database.forget(super::last_copy::OUTLIVED)?;
        database.forget(super::handover::READERS)?;
        database.forget(super::unreturned::FORGOTTEN_AUTHORS)?;
        database.forget(super::own_writes::LOST_FROM)?;
        database.forget(super::own_writes::OWN_LOST_FROM)?;
        database.forget(super::own_writes::BACK_WHOLE)?;
        database.rows().lost_deletes().forget()?;
        self.latest = None;
        database.put(RECORD, self)
    }

    fn list_former_rows(&mut self, database: &Database) -> Result<()> {
        if self.latest.is_some() {
            self.former = database
                .rows()
                .former_state()
                .audiences()?
                .into_iter()
                .collect();
        }
        Ok(())
    }
}
