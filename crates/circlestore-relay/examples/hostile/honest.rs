//! The members who write on a schedule, and the admin.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use circlestore_protocol::{
    Audience, Composer, FlowReceiver, Intent, Rosters, WriteId,
    codec::{decode, encode},
    message::{Fragment, ToDevice, ToRelay},
};
use futures_util::{SinkExt, StreamExt, future::join_all};
use tokio::time::{Instant, sleep_until};
use tokio_websockets::Message;

use crate::{
    Socket, Target, WRITERS,
    fleet::{Fleet, Member},
};

const WRITES_A_SECOND: u32 = 400;

pub async fn connect(target: &Target, members: &[Member]) -> Vec<(Member, Socket)> {
    join_all(
        members
            .iter()
            .map(async |member| (member.clone(), target.connect(&member.identity).await)),
    )
    .await
}

/// Returns how long each write took to be saved, and when it was due, in order of length. Waits
/// count from the schedule.
pub async fn write(
    fleet: &Arc<Fleet>,
    writers: Vec<(Member, Socket)>,
    length: Duration,
) -> Vec<(Duration, Duration)> {
    let (start, gap) = (Instant::now(), Duration::from_secs(1) / WRITES_A_SECOND);
    let tasks = writers.into_iter().zip(0..).map(|((mut member, mut socket), place)| {
        let fleet = fleet.clone();
        tokio::spawn(async move {
            let (mut due, mut unanswered, mut waits) = (start + gap * place, VecDeque::new(), Vec::new());
            let mut flow = FlowReceiver::default();
            while due < start + length || !unanswered.is_empty() {
                tokio::select! {
                    () = sleep_until(due), if due < start + length => {
                        socket.send(Message::binary(fleet.write(&mut member, rand::random()))).await.unwrap();
                        unanswered.push_back(due);
                        due += gap * WRITERS as u32;
                    }
                    frame = socket.next() => {
                        if is_saved(frame.unwrap().unwrap(), &mut flow) {
                            let due: Instant = unanswered.pop_front().unwrap();
                            waits.push((due.elapsed(), due - start));
                        }
                        // Without this the relay would soon stop sending it the others' writes.
                        if let Some(acknowledgement) = flow.acknowledgement(0) {
                            socket.send(Message::binary(encode(&acknowledgement))).await.unwrap();
                        }
                    }
                }
            }
            waits
        })
    });
    let mut waits: Vec<_> = join_all(tasks)
        .await
        .into_iter()
        .flat_map(Result::unwrap)
        .collect();
    waits.sort();
    waits
}

/// How long the admin takes to have a revocation saved. As a real device does, she first wraps the
/// store's next key for everyone else. That part, which no attacker can lengthen, is returned
/// second.
pub async fn revoke(target: &Target, attacker: &Member) -> (Duration, Duration) {
    let (
        Fleet {
            rosters,
            keyring,
            admin,
        },
        started,
    ) = (&*target.fleet, Instant::now());
    let (identity, stamp) = (&admin.0, admin.1.followed_by(WriteId(rand::random())));
    let mut socket = target.connect(identity).await;
    let connected = Instant::now();
    let user = rosters
        .store()
        .acting_user(attacker.identity.id(), Rosters::NOW)
        .unwrap();
    let revoke = Intent::Revoke {
        users: vec![user],
        devices: Vec::new(),
    };
    let revocation = Composer {
        identity,
        rosters,
        keyring,
    }
    .change(stamp, &revoke, &mut rand::rng())
    .unwrap();
    let rosters = &rosters
        .assuming(identity.id(), revocation.entry.roster().unwrap())
        .unwrap();
    let (open, stamp) = (
        Intent::Open {
            audience: Audience::Store,
            void: Vec::new(),
        },
        stamp.followed_by(WriteId(rand::random())),
    );
    let opening = Composer {
        identity,
        rosters,
        keyring,
    }
    .change(stamp, &open, &mut rand::rng())
    .unwrap();
    let wrapping = connected.elapsed();
    for submission in [revocation, opening] {
        let request = ToRelay::Submit {
            folded: None,
            attempt: 0,
            queued: false,
            submission,
        };
        socket
            .send(Message::binary(encode(&request)))
            .await
            .unwrap();
    }
    let mut flow = FlowReceiver::default();
    while !is_saved(socket.next().await.unwrap().unwrap(), &mut flow) {}
    (started.elapsed(), wrapping)
}

fn is_saved(frame: Message, flow: &mut FlowReceiver) -> bool {
    // A hundred members share four threads here. If each put a large write together, as a device does
    // on a processor of its own, they would mostly measure their wait for each other.
    let fragment = encode(&ToDevice::Fragment(Fragment {
        is_first: true,
        is_last: true,
        bytes: Default::default(),
    }));
    if frame.as_payload().first() == fragment.first() {
        return false;
    }
    match flow.receive(decode(frame.as_payload()).unwrap()).unwrap() {
        Some(answer @ (ToDevice::Refused { .. } | ToDevice::Bye(_))) => {
            panic!("an honest device was told {answer:?}")
        }
        answer => matches!(answer, Some(ToDevice::Saved(_))),
    }
}
