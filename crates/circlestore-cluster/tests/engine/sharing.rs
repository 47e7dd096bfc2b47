//! Stores share transactions and a watch, and must not notice.

use std::time::Duration;

use circlestore_cluster::Clustered;
use circlestore_protocol::{Position, StoreId};
use circlestore_relay::engine::{Engine, EngineError, Following, Trimming};
use futures_util::{StreamExt, future::join_all};
use tokio::time::timeout;

use crate::{
    log::{Log, STORE},
    nodes::Nodes,
    outages::eventually,
};

const PATIENCE: Duration = Duration::from_secs(180);

/// More than fit in one transaction.
fn stores() -> impl Iterator<Item = (usize, StoreId)> {
    (1..=250).map(|byte| (usize::from(byte), StoreId([byte; 16])))
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_rival_appends_to_each_of_many_stores_exactly_one_is_in_its_log() {
    let nodes = Nodes::start();
    let engine = &Clustered::connect(&nodes.storage()).await.unwrap();
    let race = async |(bytes, store): (usize, StoreId)| {
        let mut log = Log::default();
        // Stores are out of step, so a transaction has first appends, later ones and losers.
        for _ in 0..bytes % 3 {
            engine.head(store).await.unwrap();
        }
        for _ in 0..4 {
            let mut rival = log.clone();
            let batches = [log.write(bytes), rival.write(bytes + 1)];
            match join_all(batches.map(|batch| engine.append(store, batch))).await[..] {
                [Ok(()), Err(EngineError::Conflict)] => {}
                [Err(EngineError::Conflict), Ok(())] => log = rival,
                ref outcomes => panic!("{outcomes:?}"),
            }
            assert_eq!(engine.head(store).await.unwrap(), log.tip);
        }
    };
    join_all(stores().map(race)).await;
}

/// Polls a stream that has nothing to yield, until the engine says so.
async fn become_level(following: &mut Following) {
    tokio::select! {
        batch = following.batches.next() => panic!("{batch:?}"),
        level = timeout(PATIENCE, following.is_level.wait_for(|it| *it)) => drop(level.unwrap().unwrap()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_get_their_own_stores_records_although_the_watched_member_dies() {
    let nodes = Nodes::start();
    let engine = &Clustered::connect(&nodes.storage()).await.unwrap();
    let follow = |(_, store)| {
        (
            Log::default(),
            engine.follow_checked(store, Position::START),
        )
    };
    let mut followers = Vec::from_iter(stores().map(follow));
    for kills_the_leader in [false, true, false] {
        join_all(followers.iter_mut().map(|it| become_level(&mut it.1))).await;
        if kills_the_leader {
            nodes.tell("kill", &[nodes.leader("etcd")]);
        }
        let rounds =
            stores()
                .zip(&mut followers)
                .map(async |((bytes, store), (log, following))| {
                    let batch = log.write(bytes);
                    eventually(async || engine.append(store, batch.clone()).await).await;
                    let heard = timeout(PATIENCE, following.batches.next()).await.unwrap();
                    assert_eq!(heard.unwrap().unwrap(), batch);
                });
        join_all(rounds).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gets_records_that_are_imported_past_the_tail() {
    let nodes = Nodes::start();
    let engine = Clustered::connect(&nodes.storage()).await.unwrap();
    let mut following = engine.follow_checked(STORE, Position::START);
    become_level(&mut following).await;
    let batch = Log::default().write(10);
    engine.import(STORE, batch.clone()).await.unwrap();
    let heard = timeout(PATIENCE, following.batches.next()).await.unwrap();
    assert_eq!(heard.unwrap().unwrap(), batch);
}
