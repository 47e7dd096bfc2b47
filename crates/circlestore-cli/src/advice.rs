//! What to do about a loss or a rejection, of which the outbox keeps only the name.

use circlestore::OutboxItem;
use circlestore_protocol::Rejection;
use circlestore_rows::Loss;

pub fn advice(name: &str) -> String {
    match (Rejection::named(name), Loss::named(name)) {
        (Some(rejection), _) => rejection.to_string(),
        (None, Some(loss)) => loss.advice().into(),
        _ if name == OutboxItem::NO_VERDICT => {
            "this device can no longer learn the verdict; look at the rows or ask a member, and do not write it again"
                .into()
        }
        _ if name == OutboxItem::INCOMPLETE => {
            "a relay has lost one of its parts, and the others may have applied; look at the rows and the conflicts, and write again only what is missing".into()
        }
        _ if name == OutboxItem::OVER_BUDGET => {
            "this user has spent a budget at the relay; the outbox goes out when it is renewed, by midnight UTC".into()
        }
        _ if name == OutboxItem::NOT_A_SOURCE => {
            "that device has not synced since the loss, or its rows do not continue the relay's log; let it sync, or choose another. After an old backup, a circle needs a member with its rows. To replace a silent source with one that has less, name that, or add --destroy".into()
        }
        _ => "`circlestore outbox` has its content".into(),
    }
}
