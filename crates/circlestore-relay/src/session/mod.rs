//! One connection, from the challenge to the close reason, as [`circlestore_protocol::message`]
//! describes it.
//!
//! A session holds no queue of what it has yet to send, only cursors into the log. A slow reader
//! therefore costs one page of memory, and when the tail has moved on without it, it reads from the
//! engine.
//!
//! A live session has three parts that run side by side: `requests` reads from the device,
//! `answers` sends receipts and refusals, and `feed` sends data as flow control allows.

mod answers;
mod audit;
mod chunks;
mod due_changes;
mod enrolment;
mod feed;
mod file_access;
mod files;
mod forgetting;
mod greeting;
mod handovers;
mod history;
mod offers;
mod outlet;
mod parted;
mod pieces;
mod receipts;
mod replies;
mod requests;
mod resting;
mod revoked;
mod roster_plan;
mod rosters;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use circlestore_protocol::{
    StoreId, UserId,
    codec::decode,
    message::{CloseReason, Hello, ToDevice, ToRelay, VERSION},
};
use futures_util::{Stream, StreamExt, stream::FuturesUnordered};

use self::{
    greeting::{Greeted, Opening},
    outlet::Outlet,
    requests::Sequel,
};
use crate::{
    Unserved,
    fanout::{Line, Reader},
    open_stores::OpenStores,
    scheduler::Class,
};

/// Whose session it is, once that is known. All of a store's revoked devices count as one caller,
/// with no user.
pub(crate) type Caller = OnceLock<(StoreId, Option<UserId>)>;

/// Why a session is over.
#[derive(Debug, Clone, Copy)]
enum End {
    /// There is nothing more to say, or nobody to say it to.
    Silent,
    Bye(CloseReason),
}

impl From<CloseReason> for End {
    fn from(close_reason: CloseReason) -> Self {
        Self::Bye(close_reason)
    }
}

impl From<Unserved> for End {
    fn from(error: Unserved) -> Self {
        tracing::debug!(%error, "a session cannot be served");
        Self::Bye(CloseReason::Unavailable)
    }
}

/// Returns the enrolment or the latest greeting, unless a live device sent it.
pub(crate) async fn serve(
    stores: &OpenStores,
    caller: &Caller,
    is_own_url: impl FnOnce(&str) -> bool,
    incoming: impl Stream<Item = Bytes> + Unpin,
    line: Arc<dyn Line>,
) -> Bytes {
    let context = &stores.context();
    let mut outlet = Outlet::new(line, context);
    let mut first = Bytes::new();
    let end = converse(
        stores,
        caller,
        is_own_url,
        incoming,
        &mut outlet,
        &mut first,
    )
    .await
    .err()
    .unwrap_or(End::Silent);
    let last_words = async {
        if let End::Bye(mut close_reason) = end {
            if close_reason == CloseReason::Unavailable && context.is_draining() {
                close_reason = CloseReason::Stopping;
            }
            context.metrics().count_close_reason(close_reason);
            outlet.send(&ToDevice::Bye(close_reason)).await?;
        }
        outlet.flush().await
    };
    context
        .host()
        .within(context.limits().handshake(), last_words)
        .await;
    first
}

async fn converse(
    stores: &OpenStores,
    caller: &Caller,
    is_own_url: impl FnOnce(&str) -> bool,
    mut incoming: impl Stream<Item = Bytes> + Unpin,
    outlet: &mut Outlet<'_>,
    first: &mut Bytes,
) -> Result<(), End> {
    let context = &stores.context();
    let nonce = context.host().nonce();
    outlet
        .send(&ToDevice::Challenge {
            version: VERSION,
            nonce,
            unix_ms: context.host().unix_ms(),
        })
        .await?;
    outlet.flush().await?;
    let arrived = context
        .host()
        .within(context.limits().handshake(), incoming.next())
        .await;
    // While a large message is kept, so is its place among the few that strangers have. That is what
    // bounds its memory and that of what was decoded from it, so it is kept until its sender is known.
    *first = arrived
        .ok_or(CloseReason::Unavailable)?
        .ok_or(End::Silent)?;
    // The steps before a session is live are boxed, so that a live one does not keep room for them.
    let mut hello = match decode(first).or(Err(CloseReason::BadMessage))? {
        ToRelay::Hello(hello) => hello,
        ToRelay::Handover(store, request) => {
            let serving = handovers::serve_courier(
                stores,
                (caller, first),
                (store, request),
                incoming,
                outlet,
            );
            return Box::pin(serving).await;
        }
        request => {
            let enrolling = enrolment::enrol(stores, caller, request, incoming, outlet);
            let answer = Box::pin(enrolling).await?;
            return outlet.send(&answer).await;
        }
    };
    if hello.versions.wire > VERSION {
        return Err(CloseReason::BadMessage.into());
    }
    context.metrics().count_greeting(hello.versions);
    if hello.versions.wire < VERSION {
        return Err(CloseReason::UpdateNeeded.into());
    }
    // A later `Hello` must bear the same signature, which covers the URL, so one check is enough.
    if !is_own_url(&hello.relay) {
        tracing::debug!(store = %hello.store, "a greeting was signed for another relay");
        return Err(CloseReason::WrongRelay.into());
    }
    let proof = (hello.store, hello.keys, hello.signature, hello.versions);
    let mut opening = Opening::Checked;
    outlet.await_turn().await?;
    let signed = Hello::proof(hello.store, &hello.relay, &nonce);
    if !hello.keys.signed(signed, hello.signature) {
        return Err(CloseReason::UnknownDevice.into());
    }
    loop {
        let greeted = Box::pin(greeting::greet(stores, hello, first, opening, outlet));
        let sequel = match greeted.await? {
            Greeted::Done => return Ok(()),
            Greeted::Live(halves) => {
                let (feed, requests, replies) = *halves;
                caller.get_or_init(|| requests.caller());
                // This gives the receiving half a waker of its own, so that sending does not poll the
                // socket for nothing.
                outlet.downlink().set_reading(true);
                let mut requests = FuturesUnordered::from_iter([requests.run(&mut incoming)]);
                let sequel = tokio::select! {
                    biased;
                    Some(next) = requests.next() => next?,
                    end = feed.run(replies, outlet) => return Err(end),
                };
                outlet.downlink().set_reading(false);
                sequel
            }
            Greeted::Parted(parted) => {
                if parted.user.is_some() {
                    caller.get_or_init(|| (proof.0, parted.user));
                }
                *first = Bytes::new();
                let (hello, message) = Box::pin(parted.serve(&mut incoming, outlet)).await?;
                Sequel::Hello(hello, message)
            }
        };
        // A later greeting keeps its place too, until `greet` has cut it down.
        (hello, *first, opening) = match sequel {
            Sequel::Hello(hello, message) => (hello, message, Opening::Checked),
            Sequel::Rest(resting) => {
                outlet.downlink().note_rest();
                let (hello, message) = Box::pin(resting.await_hello(&mut incoming, outlet)).await?;
                let opening = Opening::after_rest(resting.into_store(), &hello);
                (hello, message, opening)
            }
        };
        if (hello.store, hello.keys, hello.signature, hello.versions) != proof {
            return Err(CloseReason::BadMessage.into());
        }
        outlet.send(&ToDevice::Again).await?;
        outlet.downlink().set_class(match opening {
            // A device that stayed does not join those that are returning just because it needs its rosters sooner.
            Opening::Checked if outlet.downlink().is_live() => Class::Live,
            Opening::Checked => Class::Greeting,
            Opening::ToSend(_) => Class::Live,
        });
        outlet.end_turn();
        outlet.await_turn().await?;
    }
}
