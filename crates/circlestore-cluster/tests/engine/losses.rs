//! Telling lost data from a copy or an erasure that was cut short.

use bytes::Bytes;
use circlestore_cluster::Clustered;
use circlestore_protocol::Position;
use circlestore_relay::engine::{Engine, EngineError, Trimming};

use crate::{
    log::{Log, STORE},
    nodes::Nodes,
};

/// A store whose log is in the archive alone.
async fn archived_store(nodes: &Nodes) -> Clustered {
    let (engine, mut log) = (
        Clustered::connect(&nodes.storage()).await.unwrap(),
        Log::default(),
    );
    let records = [(); 3].map(|()| log.write(10)).concat();
    engine.import(STORE, records).await.unwrap();
    engine
}

#[tokio::test]
async fn an_erasure_ends_whatever_the_archive_lacks_and_never_touches_a_store_that_is_not_deleted()
{
    let nodes = Nodes::start();
    let engine = archived_store(&nodes).await;
    assert!(engine.forget(STORE).await.is_err());
    assert_eq!(engine.size(STORE).await.unwrap().records, 3);

    engine
        .restrict(STORE, |it| it.is_deleted = true)
        .await
        .unwrap();
    nodes.sql(&nodes.leader("postgres"), "TRUNCATE archived, records");
    engine.forget(STORE).await.unwrap();
    assert_eq!(engine.stores().await.unwrap(), []);
    assert_eq!(
        nodes.sql(&nodes.leader("postgres"), "SELECT count(*) FROM streams"),
        "0"
    );
}

#[tokio::test]
async fn a_primary_that_has_lost_a_change_stops_its_store_and_hides_no_other() {
    let nodes = Nodes::start();
    let engine = archived_store(&nodes).await;
    let kept = engine.keep_snapshot(STORE, Position(3), Bytes::from("state"));
    kept.await.unwrap();
    nodes.sql(&nodes.leader("postgres"), "TRUNCATE editions");
    while (nodes.each("postgres", "name").iter())
        .any(|it| nodes.sql(it, "SELECT count(*) FROM editions") != "0")
    {}
    assert!(matches!(
        engine.snapshot(STORE).await,
        Err(EngineError::Corrupt(_))
    ));
    assert_eq!(engine.sizes().await.unwrap()[&STORE].records, 3);
}

#[tokio::test]
async fn commits_wait_for_a_standby_whatever_the_database_says() {
    let nodes = Nodes::start();
    let sql = |sql| nodes.sql(&nodes.leader("postgres"), sql);
    sql("ALTER DATABASE circlestore SET synchronous_commit = off");
    let engine = archived_store(&nodes).await;
    sql("ALTER TABLE editions ADD CHECK (current_setting('synchronous_commit') = 'on') NOT VALID");
    engine
        .raise_trim_points(STORE, 0, Bytes::new(), None)
        .await
        .unwrap();
}
