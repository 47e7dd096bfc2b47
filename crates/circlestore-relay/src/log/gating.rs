//! Keeping a store's [`RestoreGate`] up to date with what devices say of the log that they followed.

use circlestore_protocol::{DeviceId, Versions};

use super::StoreLog;
use crate::{
    Unserved,
    engine::EngineError,
    state::{LogState, RestoreGate, TrimPoints},
};

type GateStep = fn(Option<&RestoreGate>, &LogState, DeviceId) -> Option<RestoreGate>;

impl StoreLog {
    pub fn is_gated(&self) -> bool {
        let view = self.view();
        (view.trim_points.gate.as_ref()).is_some_and(|it| it.is_closed(view.state.rosters()))
    }

    /// Follows a greeting whose marks are on this log.
    pub async fn note_agreement(&self, device: DeviceId, versions: Versions) {
        // A device of version 5 says no more than this.
        let step = match versions.wire >= 6 {
            true => RestoreGate::after_agreement,
            false => RestoreGate::after_giving_back,
        };
        self.note_greeting(step, device).await
    }

    /// Follows a device's word that it has no roster change left to give back. It says that once in a session, so
    /// a failure must end the session.
    pub async fn note_changes_given_back(&self, device: DeviceId) -> Result<(), Unserved> {
        // Another relay may have noted that the device is awaited.
        self.refresh_trim_points().await?;
        self.change_gate(RestoreGate::after_giving_back, device)
            .await
    }

    /// Follows an enrolled device's greeting whose marks are not.
    pub async fn note_disagreement(&self, device: DeviceId) {
        self.note_greeting(RestoreGate::after_disagreement, device)
            .await
    }

    /// A failure is made up for by the device's next greeting.
    async fn note_greeting(&self, step: GateStep, device: DeviceId) {
        if let Err(error) = self.change_gate(step, device).await {
            tracing::warn!(store = %self.id, %device, %error, "a greeting was not noted");
        }
    }

    async fn change_gate(&self, step: GateStep, device: DeviceId) -> Result<(), Unserved> {
        if self.next_trim_points(step, device).is_none() {
            return Ok(());
        }
        let _turn = self.gate_changes.lock().await;
        loop {
            match self.try_to_change_gate(step, device).await {
                Err(Unserved::Engine(EngineError::Conflict)) => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_to_change_gate(&self, step: GateStep, device: DeviceId) -> Result<(), Unserved> {
        self.refresh_trim_points().await?;
        let Some(mut next) = self.next_trim_points(step, device) else {
            return Ok(());
        };
        (self.context.engine())
            .raise_trim_points(self.id, next.version, next.encode(), None)
            .await?;
        next.version += 1;
        self.adopt_trim_points(next.into());
        tracing::info!(store = %self.id, %device, is_closed = self.is_gated(), "a greeting has changed the restore gate");
        Ok(())
    }

    fn next_trim_points(&self, step: GateStep, device: DeviceId) -> Option<TrimPoints> {
        let view = self.view();
        let gate = step(view.trim_points.gate.as_ref(), &view.state, device)?;
        let mut next = TrimPoints::clone(&view.trim_points);
        next.gate = Some(gate).filter(|it| it.is_needed(view.state.rosters()));
        Some(next)
    }
}
