//! When a relay that has no store may take an empty place for its mirror.
//!
//! A first start looks exactly like one on a new disk with the wrong place, and only the operator knows which it is.

use super::{
    MirrorError, Place,
    layout::{CLUSTER, CREATED, Survey, UNASKED},
};
use crate::engine::{Embedded, Engine};

/// Whether a relay knows that its place is the one that its operator means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Certainty {
    /// The folder has stores, by which the claim judges the place, or the operator has said so.
    Known,
    /// The relay's stores may be in a mirror elsewhere, so it must not call any unknown.
    Assumed,
}

impl Place {
    /// Records the operator's word that a relay with no store may keep its mirror here.
    pub async fn create_mirror(&self) -> Result<(), MirrorError> {
        self.check_may_be_founded().await?;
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
        if self.get(CREATED).await?.is_some() {
            return Ok(Certainty::Known);
        }
        // A store that has been created here since does not show that there were none before.
        if !is_for_real_users && self.get(UNASKED).await?.is_some() {
            return Ok(Certainty::Assumed);
        }
        // A mirror that has only lost its floor is no empty place.
        if has_stores || self.is_a_relays().await? || Survey::take(self).await?.end().is_some() {
            return Ok(Certainty::Known);
        }
        if is_for_real_users {
            return Err(MirrorError::NotCreated(self.name()));
        }
        self.check_is_not_misspelt(local.path()).await?;
        self.check_may_be_founded().await?;
        self.replace(UNASKED, "circlestore".into()).await?;
        Ok(Certainty::Assumed)
    }

    async fn check_may_be_founded(&self) -> Result<(), MirrorError> {
        match self.get(CLUSTER).await? {
            Some(_) => Err(MirrorError::Foreign(self.name())),
            None => self.check().await,
        }
    }
}
