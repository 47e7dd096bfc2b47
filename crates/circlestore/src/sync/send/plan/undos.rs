//! Sending an undo only if no other has brought its rows back.

use circlestore_protocol::{Audience, Guard, UnsealedPart};
use circlestore_rows::{Loss, OpenedPart};

use super::{Planner, SendPlan};
use crate::{
    Result,
    storage::{Item, Sql, undos},
};

impl Planner<'_> {
    /// Readers cannot tell that another undo has brought a row back before, if it has since been moved or
    /// deleted. So the writer looks for one in all that it has read, and a guard covers the rest of the log.
    pub(super) fn plan_undo(
        &self,
        item: &Item,
        (audience, part): (Audience, &OpenedPart),
        first: bool,
    ) -> Result<Option<SendPlan>> {
        if !(first && self.is_level_with(&[audience])) {
            return Ok(None);
        }
        // The circle cannot be loaded for now, so there is no telling.
        if self.is_reloading(audience) {
            return self.withdrawn(item, &[]).map(Some);
        }
        let planner = self.database.rows().undo_planner();
        let delete = undos::delete_undone_by(self.database.connection(), item.seq)?;
        let delete = delete
            .map(|it| planner.position_of(it))
            .transpose()?
            .flatten();
        if planner.is_overtaken((audience, part), item.made_at, delete)? {
            let losses = [item.showing.losses(), &[(audience, Loss::AlreadyResolved)]].concat();
            return self.withdrawn(item, &losses).map(Some);
        }
        let guarded = UnsealedPart {
            guard: Some(Guard::against_undos(audience, self.last_folded(audience))),
            ..self.summarised(audience, part)
        };
        Ok(Some(SendPlan::as_it_is(item, vec![guarded])))
    }
}
