//! The connection of a device that is off screen and has asked to be sent no writes.
//!
//! Such a device takes no part in the fan-out, so the store's traffic costs it and the relay
//! nothing. Its task runs only for a slow heartbeat, or when its user loses access to something.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    DeviceId, Position, Rosters, UserId,
    codec::decode,
    message::{CloseReason, Hello, ToDevice, ToRelay},
};
use futures_util::{Stream, StreamExt};

use super::{End, Outlet};
use crate::{host::millis, metrics::Counted, store::Store};

/// More than the probes that can have been on their way when the session ended.
const LATE_ACKNOWLEDGEMENTS: u32 = 256;

/// A relay that is out of touch keeps a resting device for this long at least, and for four times as long at most.
const OUTAGE_BORNE: Duration = Duration::from_secs(10);

pub(super) struct RestingDevice {
    store: Arc<Store>,
    device: DeviceId,
    /// How far it says that it has read the rosters.
    position: Position,
}

impl RestingDevice {
    pub fn new(store: Arc<Store>, device: DeviceId, position: Position) -> Self {
        Self {
            store,
            device,
            position,
        }
    }

    /// Keeps the connection until the device starts another session. Returns its greeting, and the
    /// message that it came in.
    pub async fn await_hello(
        &self,
        mut incoming: impl Stream<Item = Bytes> + Unpin,
        outlet: &mut Outlet<'_>,
    ) -> Result<(Box<Hello>, Bytes), End> {
        let (log, context) = (&self.store.log, &self.store.log.context());
        let user = self.user().ok_or(CloseReason::UnknownDevice)?;
        let mut place = self.store.place_session(self.device);
        let _counted = Counted::new(&context.metrics().resting_devices);
        // This comes before the first look at the rosters, so that no removal falls in between.
        let mut removals = log.removals().watch(user);
        let heartbeat = context.limits().resting_heartbeat();
        let (mut heartbeat_at, mut is_told) = (context.host().now(), false);
        let mut late = LATE_ACKNOWLEDGEMENTS;
        let mut leave_at = None;
        loop {
            let now = context.host().now();
            if log.progress().is_serving {
                leave_at = None;
            } else if !log.has_only_lost_touch()
                || now >= *leave_at.get_or_insert(now + self.patience())
            {
                return Err(CloseReason::Unavailable.into());
            }
            if context.host().now() >= heartbeat_at {
                // A revoked device that will not come and read its revocation is kept no longer.
                if is_told && self.is_revoked() {
                    return Err(CloseReason::Unavailable.into());
                }
                heartbeat_at = context.host().now() + heartbeat;
                let heartbeat_ms = millis(heartbeat);
                outlet.send(&ToDevice::Resting { heartbeat_ms }).await?;
            }
            if !is_told && (self.is_revoked() || self.has_left_a_circle(user)) {
                is_told = true;
                outlet.send(&ToDevice::AccessEnded).await?;
            }
            outlet.flush().await?;
            tokio::select! {
                biased;
                message = incoming.next() => {
                    let message = message.ok_or(End::Silent)?;
                    match decode(&message) {
                        Ok(ToRelay::Hello(hello)) => return Ok((hello, message)),
                        Ok(ToRelay::Acknowledge { .. }) if late > 0 => late -= 1,
                        _ => return Err(CloseReason::BadMessage.into()),
                    }
                }
                () = place.lost() => return Err(CloseReason::Unavailable.into()),
                _ = removals.changed() => {}
                () = context.host().sleep_until(heartbeat_at.min(leave_at.unwrap_or(heartbeat_at))) => {}
            }
        }
    }

    pub fn into_store(self) -> Arc<Store> {
        self.store
    }

    /// How long it stays on a relay that is out of touch.
    ///
    /// When an engine is slow, every relay is out of touch at once. Four devices in five are resting and lose nothing by waiting,
    /// while their handshakes would keep the others from getting back. Each waits for a time of its own.
    fn patience(&self) -> Duration {
        OUTAGE_BORNE + OUTAGE_BORNE * 3 * u32::from(self.device.0[0]) / 255
    }

    fn user(&self) -> Option<UserId> {
        let view = self.store.log.view();
        Some(view.state.rosters().store().principal(self.device)?.user)
    }

    fn is_revoked(&self) -> bool {
        let view = self.store.log.view();
        let roster = view.state.rosters().store();
        roster.acting_user(self.device, Rosters::NOW).is_err()
    }

    /// A user who was removed and added again counts too, since her device must purge and reload.
    fn has_left_a_circle(&self, user: UserId) -> bool {
        let view = self.store.log.view();
        let rosters = view.state.rosters();
        rosters.circles_of(user, self.position).any(|circle| {
            rosters
                .access(self.device, circle.into(), self.position)
                .is_some_and(|period| period.until.is_some())
        })
    }
}
