//! What follows a load that has failed: which downloads are to blame, and whether a staging copy is worth another try.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;

use super::{routes, strays};
use crate::{
    Error, Event, Result,
    storage::{Durability, Sql, staging},
    sync::{
        audiences::{circles, transfers},
        replica::Replica,
    },
};

/// What can go wrong with a staging copy that need not go wrong with the next.
pub(super) enum CopyProblem {
    Damaged,
    /// The disk is full, or refuses the file for another reason, such as a limit on its size.
    NoRoom,
}

impl CopyProblem {
    pub fn of(error: &Error) -> Option<Self> {
        // A browser's SQLCipher reports some pages that fail their authentication as a lack of memory.
        if let Error::Rows(circlestore_rows::Error::Storage(error)) = error
            && error.sqlite_error_code() == Some(rusqlite::ErrorCode::OutOfMemory)
        {
            return Some(Self::Damaged);
        }
        match error.name() {
            "DiskFull" | "StorageFailed" => Some(Self::NoRoom),
            // The last three are what a damaged first page looks like.
            "DatabaseDamaged" | "WrongKey" | "OlderFormat" | "NewerFormat" => Some(Self::Damaged),
            _ => None,
        }
    }
}

pub(super) struct LoadFailure {
    pub error: Error,
    /// The audience that was in hand.
    pub importing: Option<Audience>,
}

impl From<Error> for LoadFailure {
    fn from(error: Error) -> Self {
        Self {
            error,
            importing: None,
        }
    }
}

/// Follows a failure of the staging copy, which has been closed.
pub(super) fn give_up_copy(replica: &mut Replica, failure: LoadFailure) -> Result<()> {
    let LoadFailure { error, importing } = failure;
    match CopyProblem::of(&error) {
        Some(CopyProblem::Damaged) => report_damage(replica),
        Some(CopyProblem::NoRoom) => {
            // The app needs the room more. There may be none for a commit until the file is gone.
            staging::remove_staging_copy(replica.device.database())?;
            make_room(replica).and(Err(error))
        }
        None => {
            let audiences = replica.sync_state.staged.clone().unwrap_or_default();
            blame(replica, &audiences, importing, error)
        }
    }
}

/// Follows a load that has failed, and drops the downloads that are at fault, if any are.
pub(super) fn blame(
    replica: &mut Replica,
    audiences: &BTreeSet<Audience>,
    importing: Option<Audience>,
    error: Error,
) -> Result<()> {
    replica.recover()?;
    match (error, importing) {
        (Error::Rows(circlestore_rows::Error::BadCheckpoint(_)), Some(audience)) => {
            replica.transact(|batch| routes::blame_load_plan(batch, audience))
        }
        (error, _) if strays::are_the_cause(&error) => strays::mend(replica),
        // The same load would fail again, so the next waits. A later checkpoint may get past the fault.
        (error @ Error::Rows(circlestore_rows::Error::CircleFailed { circle, .. }), _) => replica
            .transact(|batch| {
                circles::reload_after_failure(batch, circle, error)?;
                routes::wait_for_a_route(batch, circle.into());
                Ok(())
            }),
        // Another relay may have a true tail, so this one's must not be kept.
        (error @ Error::RelayTampered(_), _) => {
            let at_fault = importing.filter(|audience| audiences.contains(audience));
            let mut at_fault = audiences
                .iter()
                .filter(|it| at_fault.is_none_or(|one| one == **it));
            replica.transact(|batch| {
                at_fault.try_for_each(|audience| match *audience {
                    Audience::Circle(circle) if !audiences.contains(&Audience::Store) => {
                        circles::reload(batch, circle, None)
                    }
                    Audience::Store | Audience::Circle(_) => {
                        transfers::drop_transfer(batch, Audience::Store)
                    }
                })?;
                transfers::abandon_staging(batch)
            })?;
            Err(error)
        }
        (error, _) => Err(error),
    }
}

pub(super) fn report_damage(replica: &mut Replica) -> Result<()> {
    abandon_failed_copy(
        replica,
        Some(Event::Trouble(Error::StagingCopyDamaged.into())),
    )
}

/// Gives up a copy that the disk has no room for. In files that overwrite nothing, its pages go only
/// with a merge, and that must come before the next try takes the rest of the disk.
pub(super) fn make_room(replica: &mut Replica) -> Result<()> {
    // The commit may need the room too.
    replica.upkeep.merge_now(&replica.device)?;
    abandon_failed_copy(replica, None)
}

/// The commit is durable, so that no mark of a failed switch can outlast the copy.
fn abandon_failed_copy(replica: &mut Replica, event: Option<Event>) -> Result<()> {
    tracing::warn!("a staging copy has failed");
    replica.transact_with(Durability::Durable, |batch| {
        batch.events.extend(event);
        staging::count_failed_staging_copy(batch.database.connection())?;
        transfers::abandon_staging(batch)
    })
}
