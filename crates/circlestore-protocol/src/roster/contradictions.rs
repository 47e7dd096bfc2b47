//! Telling from the rosters alone that a removal or a revocation is not in the log. Its entry, and its receipt, may
//! have been trimmed.

use std::ops::RangeInclusive;

use super::{Period, Rosters};
use crate::{DeviceId, Intent, Position, UserId};

impl Rosters {
    /// Whether someone whom it would have shut out has been in from the start of a range, and was not suspended in it.
    pub fn contradict(&self, intent: &Intent, range: RangeInclusive<Position>) -> bool {
        let (store, since) = (&self.store, *range.start());
        let lasts = |span: &Period| span.from <= since && span.until.is_none();
        if let Intent::Remove { circle, users, .. } = intent {
            let periods = |user: &UserId| self.circle(*circle).map(|it| it.periods(*user));
            return users.iter().filter_map(periods).flatten().any(lasts);
        }
        intent.revocation().is_some_and(|(users, devices)| {
            let was_acting = |id: &DeviceId| {
                !store.is_suspended(*id, since)
                    && !store
                        .suspension_changes(*id)
                        .any(|at| at > since && range.contains(&at))
            };
            // It may have been logged as a suspension of the rest.
            let may_be_spared = |id: DeviceId| {
                users.len() + devices.len() > 1 && store.was_early_paper_key(id, since)
            };
            let users = users.iter().filter_map(|it| store.user(*it));
            let users = users.filter(|it| it.principals.iter().all(was_acting));
            let devices = devices
                .iter()
                .filter(|id| was_acting(id) && !may_be_spared(**id));
            let devices = devices.filter_map(|it| Some(&store.principal(*it)?.span));
            users.map(|it| &it.span).chain(devices).any(lasts)
        })
    }
}
