//! Moving a loaded circle into the app's sight, and a lost one out of it, without holding the lock for long.
//!
//! In each table only the smaller side is copied. A small circle is copied in. For a large one, the rows that
//! are shown are copied to the twin, which then takes the table's place. Where those are many too, a `mirror`
//! copies them beforehand.

use circlestore_protocol::CircleId;

use super::{
    tables::Place,
    twins::{Twins, Whose},
};
use crate::{Result, Rows};

/// So many rows can be copied in about 20 ms.
pub(super) const FEW: i64 = 4096;
/// Copying in so many would hold the lock too long, whatever a mirror costs.
const MANY: i64 = 4 * FEW;
/// Each of these rows may dirty a page of every index.
const MIRROR_STEP: i64 = 512;
/// Short of that, beyond this many shown rows for each of the circle's, a mirror's time and disk space are not worth it.
const MIRRORED_PER_ROW: i64 = 8;

impl Rows {
    /// One bounded step towards a short [`swap_in`](Self::swap_in). True when there is nothing left to prepare.
    /// The log may go on between the steps, and after them. Tentative writes must be undone.
    pub fn prepare_swap(&mut self, circle: CircleId) -> Result<bool> {
        self.replays.save(&self.connection)?;
        for twins in self.all_twins() {
            let Some(table) = twins.table else { continue };
            if self.wants_mirror(&twins, circle)? && !self.extend_mirror(table, MIRROR_STEP)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// One bounded step in letting go of what only loading circles need, once there are none. True when nothing is
    /// left to do.
    pub fn tidy(&mut self) -> Result<bool> {
        if self.earliest_replay()?.is_some() {
            return Ok(true);
        }
        self.lives = Default::default();
        for table in self.all_twins().into_iter().filter_map(|twins| twins.table) {
            if self.is_mirrored(Some(table))? {
                return self.shrink_mirror(table, MIRROR_STEP).map(|()| false);
            }
        }
        Ok(true)
    }

    pub(crate) fn reveal(&mut self, circle: CircleId) -> Result<()> {
        self.stop_loading(circle)?;
        for twins in self.all_twins() {
            let mirrored = self.is_mirrored(twins.table)?;
            let copies = (!mirrored).then_some(Whose::AllBut(circle));
            // Copying in costs an insert and a delete for each of the circle's rows.
            if !self.replacing_is_cheaper(&twins, (Place::Aside, circle), 2, copies)? {
                self.copy(&twins, Place::Aside, Whose::Circle(circle))?;
                if !mirrored {
                    self.delete(&twins, Place::Aside, Whose::Circle(circle))?;
                }
                continue;
            }
            if let Some(table) = twins.table.filter(|_| mirrored) {
                // The old table has just what a mirror has, so it stays as one, and is freed in steps.
                self.extend_mirror(table, i64::MAX)?;
                self.exchange_with_twin(&twins)?;
                self.restart_mirror(table)?;
            } else {
                self.copy(&twins, Place::Shown, Whose::AllBut(circle))?;
                self.replace_by_twin(&twins)?;
            }
        }
        Ok(())
    }

    /// Deletes the circle's rows and conflicts, shown or aside.
    pub(super) fn conceal(&mut self, circle: CircleId) -> Result<()> {
        self.replays.save(&self.connection)?;
        let (own, others) = (Whose::Circle(circle), Whose::AllBut(circle));
        for twins in self.all_twins() {
            if self.count(&twins, Place::Aside, own, FEW)? == FEW
                && self.count(&twins, Place::Aside, others, 1)? == 0
            {
                self.empty_twin(&twins)?;
            }
            self.delete(&twins, Place::Aside, own)?;
            if !self.is_mirrored(twins.table)?
                && self.replacing_is_cheaper(&twins, (Place::Shown, circle), 1, Some(others))?
            {
                self.copy(&twins, Place::Shown, others)?;
                self.replace_by_twin(&twins)?;
            }
            self.delete(&twins, Place::Shown, own)?;
        }
        self.restore_indexes(Some(circle))
    }

    fn stop_loading(&mut self, circle: CircleId) -> Result<()> {
        self.replays.save(&self.connection)?;
        let mut delete = self.connection.prepare_cached("DELETE FROM circlestore__aside WHERE circle = ?")?;
        Ok(delete.execute([circle.to_string()]).map(drop)?)
    }

    fn wants_mirror(&mut self, twins: &Twins, circle: CircleId) -> Result<bool> {
        let own = self.count(twins, Place::Aside, Whose::Circle(circle), FEW)?;
        if own < FEW || self.is_mirrored(twins.table)? {
            return Ok(own == FEW);
        }
        let shown = |limit| self.count(twins, Place::Shown, Whose::AllBut(circle), limit);
        if shown(FEW)? < FEW {
            return Ok(false);
        }
        let own = self.count(twins, Place::Aside, Whose::Circle(circle), MANY)?;
        Ok(own == MANY || shown(MIRRORED_PER_ROW * own)? < MIRRORED_PER_ROW * own)
    }

    /// Whether it takes fewer writes to replace the table by its twin, after copying `copies` there, than to
    /// make `writes` for each of the circle's rows. Other loading circles must be moved back to the twin.
    fn replacing_is_cheaper(
        &self,
        twins: &Twins,
        (place, circle): (Place, CircleId),
        writes: i64,
        copies: Option<Whose>,
    ) -> Result<bool> {
        let own = |limit| self.count(twins, place, Whose::Circle(circle), limit);
        // Each side is counted only as far as it takes to tell which is smaller.
        let mut limit = FEW;
        while own(limit)? == limit {
            let copied =
                copies.map_or(Ok(0), |whose| self.count(twins, Place::Shown, whose, limit * writes))?;
            if copied + 2 * self.count(twins, Place::Aside, Whose::Loading, limit * writes)? < limit * writes
            {
                return Ok(true);
            }
            limit *= 2;
        }
        Ok(false)
    }
}
