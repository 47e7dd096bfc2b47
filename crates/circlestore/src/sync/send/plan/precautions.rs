//! The [`Precautions`] of a device that has a copy, or whose relay has lost writes.

use std::ops::ControlFlow;

use circlestore_protocol::{Audience, DeviceId};
use circlestore_rows::Draft;

use super::{
    planner::{Planner, Precautions, SendPlan},
    restored_writes, shared_writes,
};
use crate::{Result, storage::Item, sync::state::SyncState};

/// Chooses those of a device.
pub(super) fn of(sync_state: &SyncState, me: DeviceId) -> &'static dyn Precautions {
    let store = sync_state.rosters.store();
    let is_a_copy = |id: &DeviceId| store.principal(*id).is_some_and(|it| it.origin.is_some());
    match sync_state.recovery.bears_on_sending(&sync_state.rosters)
        || store.ids_of(me).iter().any(is_a_copy)
    {
        true => &AllPrecautions,
        false => &NoPrecautions,
    }
}

struct NoPrecautions;

impl Precautions for NoPrecautions {}

struct AllPrecautions;

impl Precautions for AllPrecautions {
    fn holds(&self, planner: &Planner<'_>, item: &Item) -> bool {
        (planner.sync_state.recovery).holds(
            &planner.sync_state.rosters,
            planner.identity.id(),
            item,
        )
    }

    fn check_write(
        &self,
        planner: &Planner<'_>,
        item: &Item,
        audiences: &[Audience],
        first: bool,
    ) -> Result<ControlFlow<Option<SendPlan>>> {
        restored_writes::check_lost_write(planner, item, audiences, first)
    }

    fn adapt(&self, planner: &Planner<'_>, item: &Item, draft: &mut Draft) -> Result<()> {
        restored_writes::keep_missed_deletes(planner, item, draft)
    }

    fn check_plan(
        &self,
        planner: &Planner<'_>,
        item: &Item,
        plan: SendPlan,
        first: bool,
    ) -> Result<Option<SendPlan>> {
        shared_writes::allow_for_copies(planner, item, plan, first)
    }
}
