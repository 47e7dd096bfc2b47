//! Making again the changes that a reset or a restore has taken away.

use circlestore_protocol::{Audience, Position, WriteId};
use circlestore_rows::{DeletedKeys, Loss, MissingWrites, Prospect, PuttingBack};
use serde_json::json;

use super::transaction;
use crate::{
    Device, Error, Result, Undone,
    storage::{
        Database, held_over,
        lost_changes::{self, Listed},
        missing_authors, returned_sums,
    },
};

/// The device cannot tell what the lost writes did from what later ones have done.
const UNCOMPARED: &str = "CannotRestore";
/// An author could still send her write, which would then apply twice.
const AUTHOR_MAY_RETURN: &str = "AuthorMayReturn";

impl Device {
    /// Makes an audience's changes in `circlestore_voided_rows` again, as this device's own strict writes. That takes one
    /// write or several, and none if there is nothing to put back.
    ///
    /// It overwrites nothing that has changed since. What cannot be restored stays listed with an `obstacle`, and is
    /// counted in `left`. Unless all changes are inserts with no `sum` column, they wait until their authors have returned or been removed.
    pub fn restore_voided_rows(&self, audience: Audience) -> Result<Undone> {
        self.enqueue(|database, first| {
            database.rows().schema().ok_or(Error::NotJoined)?;
            transaction::check_circles(database, audience.circle())?;
            if held_over::awaited(database)?.contains_key(&audience) {
                return Err(circlestore_rows::Error::StoreReloading.into());
            }
            let open = open_changes(database, audience)?;
            let changes = || open.iter().map(|it| &it.change);
            let steps = database.rows().lost_changes().plan(changes())?;
            let missing = missing_authors::writes_of_others(database, audience, self.id())?;
            let Queued { writes, refused } = self.queue_steps(database, first, steps, &missing)?;

            let steps = refused.iter().map(|(step, _)| step);
            let places = database.rows().lost_changes().steps_of(steps, changes())?;
            for (listed, place) in open.iter().zip(places) {
                if let Some(place) = place {
                    lost_changes::note_obstacle(database, listed.id, refused[place].1)?;
                } else {
                    lost_changes::remove(database, listed.id)?;
                }
            }
            // If one of these writes loses or is rejected, the conflicts or the outbox have its rows.
            lost_changes::drop_those_back(database, audience)?;
            let left = lost_changes::listed(database, audience)?.len();
            let ids = || Vec::from_iter(writes.iter().map(ToString::to_string));
            self.note_in_receipt(|| json!({ "writes": ids(), "left": left }).to_string());
            Ok(Undone {
                writes,
                left: Some(left),
            })
        })
    }

    fn queue_steps(
        &self,
        database: &mut Database,
        first: WriteId,
        mut steps: Vec<PuttingBack>,
        missing: &[MissingWrites],
    ) -> Result<Queued> {
        steps.reverse();
        // A row may be refused for a unique value that a later step gives up. So those that were refused
        // are tried again, for as long as others come back.
        let (mut writes, mut refused, mut writes_before) = (Vec::new(), Vec::new(), 0);
        loop {
            if steps.is_empty() && writes.len() > writes_before {
                steps.extend(refused.drain(..).rev().map(|(step, _)| step));
                writes_before = writes.len();
            }
            let Some(step) = steps.pop() else {
                return Ok(Queued { writes, refused });
            };
            let draft = database
                .rows()
                .lost_changes()
                .draft(&step, missing)
                .transpose();
            let id = match writes.is_empty() {
                true => first,
                false => self.next_id(database),
            };
            let queued =
                draft.map(|draft| transaction::queue_draft(database, self.id(), id, draft?));
            let obstacle = match queued {
                Some(Ok(())) => {
                    writes.push(id);
                    continue;
                }
                Some(Err(
                    error @ (Error::Rows(
                        circlestore_rows::Error::Rule(_)
                        | circlestore_rows::Error::ReferenceOutsideAudience { .. },
                    )
                    | Error::WriteTooLarge(_)),
                )) => error.name(),
                Some(Err(other)) => return Err(other),
                None => Loss::ChangedSinceRead.name(),
            };
            // One row that cannot come back must not keep the others out.
            match step.halves() {
                Ok(halves) => steps.extend(halves.into_iter().rev()),
                Err(whole) => refused.push((whole, obstacle)),
            }
        }
    }
}

struct Queued {
    writes: Vec<WriteId>,
    /// Each with its obstacle.
    refused: Vec<(PuttingBack, &'static str)>,
}

/// The listed changes that may be made now. Each of the others is given its obstacle.
fn open_changes(database: &Database, audience: Audience) -> Result<Vec<Listed>> {
    lost_changes::drop_those_back(database, audience)?;
    let (changes, mut deleted) = (database.rows().lost_changes(), DeletedKeys::default());
    lost_changes::for_each_deleted(database, (audience, Position::START), |_, row| {
        Ok(changes.note_deleted(&mut deleted, &row)?)
    })?;
    let (mut open, mut may_apply_twice) = (Vec::new(), false);
    let has_retired = lost_changes::may_have_lost_a_retiring(database, audience)?;
    for listed in lost_changes::listed(database, audience)? {
        let (change, prospect) = (&listed.change, listed.prospect(database)?);
        let adds_up = changes.adds_up(change)?;
        // An author who finds her insert restored withdraws her write. The other changes in it would be missing.
        may_apply_twice |= prospect != Prospect::Back && (adds_up || change.before.is_some());
        let obstacle = match (prospect, listed.compared_at) {
            (Prospect::Back, _) => continue,
            (Prospect::Unfit, _) => Loss::SchemaChanged.name(),
            (_, None) => UNCOMPARED,
            // To make that again would remove the row with no archive.
            _ if has_retired && database.rows().archives().could_have_made(change)? => UNCOMPARED,
            // The amount may be in a write that has come back, and another may have made up for it.
            (Prospect::Open, Some(at))
                if adds_up
                    && change.before.is_some()
                    && !returned_sums::are_all_known(database, audience, at)? =>
            {
                UNCOMPARED
            }
            (Prospect::Open, Some(at)) if !changes.is_deleted_after(&deleted, change, at)? => {
                open.push(listed);
                continue;
            }
            (Prospect::Open | Prospect::Overtaken, Some(_)) => Loss::ChangedSinceRead.name(),
        };
        lost_changes::note_obstacle(database, listed.id, obstacle)?;
    }
    // Restoring the inserts alone would make the author's write lose as a whole.
    if may_apply_twice && missing_authors::may_return(database, audience)? {
        for listed in open.drain(..) {
            lost_changes::note_obstacle(database, listed.id, AUTHOR_MAY_RETURN)?;
        }
    }
    Ok(open)
}
