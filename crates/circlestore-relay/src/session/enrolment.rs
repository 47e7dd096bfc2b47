//! The one request of a device that is in no roster yet: to found a store, or to join one.

use circlestore_protocol::{
    Change, Denial, Position, StoreId, Submission,
    message::{Farewell, Refusal, ToDevice},
};

use super::{End, requests::reply_to};
use crate::{
    Hub,
    sequencer::{Holding, Request},
};

pub(super) async fn enrol(
    hub: &Hub,
    id: StoreId,
    token: Option<String>,
    submission: Submission,
) -> Result<ToDevice, End> {
    let Submission { entry, wraps } = submission;
    let change = &entry.roster().ok_or(Farewell::BadMessage)?.change;
    let signer = change.enrolling_keys().ok_or(Farewell::BadMessage)?;
    let (founds, write) = (matches!(change, Change::Found { .. }), entry.stamp.id);
    let refuse = |refusal| Ok(ToDevice::Refused { attempt: 0, id: write, refusal, at: Position::START });
    let entry = match entry.verify(id, signer) {
        Ok(_) if founds && signer.store() != id => return refuse(Denial::Invalid.into()),
        Ok(entry) => entry.into_entry(),
        Err(denial) => return refuse(denial.into()),
    };
    let store = match hub.find(id).await? {
        Some(store) => store,
        None if !founds => return Err(Farewell::UnknownStore.into()),
        None if hub.creation.allows(token.as_deref()) => hub.open(id).await?,
        None => return refuse(Refusal::MayNotCreate),
    };
    let submission = Submission { entry, wraps }.into();
    let ticket = store
        .sequencer
        .ask(Request::Submit { signer, submission, holding: Holding::Held, load: Default::default() })
        .await;
    Ok(reply_to(ticket.await.or(Err(Farewell::Unavailable))?, 0, write))
}
