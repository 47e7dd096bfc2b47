//! The outbox items that an app is waiting for.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use circlestore::{AwaitedItem, Device, Event, Milestone, OutboxItem, Result, WriteId};

type Waits = HashMap<(WriteId, Milestone), AwaitedItem>;

#[derive(Clone, Default)]
pub(crate) struct AwaitedItems(Arc<Mutex<Waits>>);

impl AwaitedItems {
    pub fn hear(&self, event: &Event) {
        if let Event::Outbox { id, .. } = event {
            for milestone in [Milestone::Saved, Milestone::Verdict] {
                if let Some(awaited) = self.waits().get(&(*id, milestone)) {
                    awaited.hear(event);
                }
            }
        }
    }

    /// The item, if it has come so far. Otherwise its events are followed until the next call.
    pub fn look_up(
        &self,
        device: &Device,
        id: WriteId,
        milestone: Milestone,
    ) -> Result<Option<OutboxItem>> {
        let awaited = self.waits().entry((id, milestone)).or_default().clone();
        let found = (awaited.look_up(device, id))
            .and_then(|item| Ok(milestone.is_reached_by(id, &item)?.then_some(item)));
        // Another wait for the same item may have yet to ask.
        let is_needed = |it: &Option<_>| it.is_none() || awaited.has_left_the_outbox();
        if !found.as_ref().is_ok_and(is_needed) {
            self.waits().remove(&(id, milestone));
        }
        found
    }

    fn waits(&self) -> MutexGuard<'_, Waits> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
