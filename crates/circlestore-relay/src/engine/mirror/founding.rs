//! When a relay that has no store may take an empty place for its mirror.
//!
//! A first start looks exactly like one on a new disk with the wrong place, and only the operator knows which it is.

use super::{
    MirrorError, Place,
    layout::{CLUSTER, CREATED, Survey},
};
use crate::engine::{Embedded, Engine};

/// Whether a relay knows that its place is the one that its operator means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Certainty {
    /// The folder has stores, by which the claim judges the place, or the operator has said so.
    Known,
    /// The relay's stores may be in a mirror elsewhere, so while it has none it must not call any unknown.
    Assumed,
}

impl Place {
    /// Records the operator's word that a relay with no store may keep its mirror here.
    pub async fn create_mirror(&self) -> Result<(), MirrorError> {
        if self.get(CLUSTER).await?.is_some() {
            return Err(MirrorError::Foreign(self.name()));
        }
        self.check().await?;
        self.replace(CREATED, "circlestore".into()).await
    }

    /// Fails if a relay must not found a mirror here unasked. Only one that serves no real users may.
    pub(crate) async fn check_is_meant(
        &self,
        local: &Embedded,
        is_for_real_users: bool,
    ) -> Result<Certainty, MirrorError> {
        let stores = local.stores().await;
        let has_stores = !stores.map_err(|error| local.unusable(error))?.is_empty();
        if has_stores || self.get(CREATED).await?.is_some() {
            return Ok(Certainty::Known);
        }
        match (self.is_a_relays().await?, is_for_real_users) {
            (true, true) => Ok(Certainty::Known),
            (true, false) => Ok(Certainty::Assumed),
            (false, false) => self
                .check_is_not_misspelt(local.path())
                .await
                .map(|()| Certainty::Assumed),
            // A mirror that has only lost its floor is no empty place.
            (false, true) if Survey::take(self).await?.end().is_some() => Ok(Certainty::Known),
            (false, true) => Err(MirrorError::NotCreated(self.name())),
        }
    }
}
