//! Bounds the rows that a write makes its readers look at without carrying them.
//!
//! A relay limits a user by her bytes, and a delete of a few bytes can cascade to a whole audience.
//! If it applies, that work has been paid for: each row was inserted or
//! [restored](super::restored) by a write that had bytes for it, and is deleted only once. If it
//! loses, the rows stay and it could be sent again and again.
//!
//! So a part that loses after it has reached many rows is recorded as `TooCostly`. A device that has
//! a few such records in an audience may reach only few rows there, until they are forgotten.

use std::cell::Cell;

use circlestore_protocol::{Audience, Position};

use super::Fold;
use crate::{Error, Loss, LossDetail, OpenedPart, Result, schema::LATEST};

/// Any part may reach so many rows, and as many more for each change that it carries as
/// [`ROWS_FOR_A_CHANGE`] says.
const FREE_ROWS: usize = 256;
const ROWS_FOR_A_CHANGE: usize = 4;
/// How many costly losses a device may have in an audience's loss window.
const COSTLY_LOSSES: usize = 3;

/// What one attempt to merge a part has reached so far.
pub(super) struct Reach {
    /// How many more rows are free. `None` once it has gone beyond them.
    left: Cell<Option<usize>>,
}

impl Reach {
    pub(super) fn of(part: &OpenedPart) -> Self {
        // An empty part is how a circle follows the store's deletes, which it may not refuse.
        let purpose = &part.terms.purpose;
        let rows = part.changes.len() + part.conflicts_named() + purpose.undone_rows();
        let rows = match purpose.archive_step() {
            Some(crate::ArchiveStep::Retire { rows: offered, .. }) => {
                rows.saturating_add(*offered as usize)
            }
            _ => rows,
        };
        let is_empty = rows == 0 && purpose.resolved().is_empty();
        let free = match is_empty {
            true => usize::MAX,
            false => FREE_ROWS.saturating_add(rows.saturating_mul(ROWS_FOR_A_CHANGE)),
        };
        Self {
            left: Cell::new(Some(free)),
        }
    }

    /// All that `first` has to give, unless that is more than the writer may reach. It takes the
    /// most that it should return.
    pub(super) fn read<T>(
        &self,
        fold: &Fold<'_>,
        audience: Audience,
        first: impl Fn(usize) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        if let Some(left) = self.left.get() {
            let found = first(left.saturating_add(1))?;
            self.left.set(left.checked_sub(found.len()));
            if found.len() <= left {
                return Ok(found);
            } else if fold.has_lost_at_great_cost(audience)? {
                return Err(Loss::TooCostly.because(format!(
                    "it reaches over {FREE_ROWS} rows that it does not name, \
                     and {COSTLY_LOSSES} such writes of its device have lost"
                )));
            }
        }
        first(usize::MAX)
    }

    /// The loss to record for a part that has failed. On its own device it has cost nobody anything
    /// yet, and keeps the name of the rule.
    pub(super) fn blame(&self, fold: &Fold<'_>, failure: LossDetail) -> Error {
        match self.left.get() {
            None if fold.position != LATEST => Loss::TooCostly.because(failure.detail),
            None | Some(_) => failure.into(),
        }
    }
}

impl Fold<'_> {
    /// Whether the writer's device has used up its costly losses in the audience.
    pub(super) fn has_lost_at_great_cost(&self, audience: Audience) -> Result<bool> {
        let (lost, before) = (self.lost(), Position(self.position.0.saturating_sub(1)));
        let Some(earliest) =
            lost.nth_last_costly(audience, self.writer.device, before, COSTLY_LOSSES)?
        else {
            return Ok(false);
        };
        let window = self.tables.catalog().schema().loss_window();
        Ok(earliest > lost.last_forgotten(audience, before, window)?.position)
    }
}
