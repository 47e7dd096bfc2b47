//! A link so slow that a piece of a file looks like silence.

use std::time::Duration;

use circlestore::{Rotation, Syncer};
use circlestore_protocol::{
    codec::{decode, encode},
    message::ToRelay,
};

use crate::stage::{Stage, column, run};

#[test]
fn the_wait_for_a_download_grows_with_each_connection_that_it_has_outlasted() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let (tablet, file) = (stage.link(&ada), ada.put_file(&b"photo"[..]).unwrap());
    stage.sync(&[&ada, &tablet]);
    let _fetch = tablet.fetch_file(&file, ..).unwrap();
    let (mut syncer, mut rotation) = (
        Syncer::new(&tablet).unwrap(),
        Rotation::new(&tablet, &["wss://relay.test".into()]).unwrap(),
    );
    let first_wait = rotation.greeting_patience();
    for _ in 0..3 {
        let connection = stage.relay.connect();
        syncer.connected("").unwrap();
        for now in 0..20 {
            stage.relay.advance(Duration::from_millis(10));
            let frames = std::iter::from_fn(|| stage.relay.receive(connection));
            syncer
                .handle(now, frames.map(|it| decode(&it).unwrap()).collect())
                .unwrap();
            let mut requests = syncer.poll(now).unwrap();
            requests.retain(|it| !matches!(it, ToRelay::File(_)));
            requests
                .iter()
                .for_each(|it| stage.relay.send(connection, encode(it)));
            rotation.observe(&syncer);
        }
        assert!(syncer.is_level());
        stage.relay.disconnect(connection);
        rotation.move_on();
    }
    assert_eq!(rotation.greeting_patience(), 8 * first_wait);
}

/// See `journal/bugs/K78-a-large-download-starts-over.md`.
#[test]
#[should_panic(expected = "the download starts over")]
fn a_large_write_reaches_a_reader_whose_link_keeps_breaking() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    run(
        &ada,
        "INSERT INTO note (audience, body) VALUES ('store', randomblob(600000))",
    );
    stage.sync(&[&ada]);
    let mut arrives_with = |mut bytes_left: usize| {
        let (mut syncer, connection) = (Syncer::new(&ben).unwrap(), stage.relay.connect());
        for now in 0..20 {
            stage.relay.advance(Duration::from_millis(10));
            let frames = std::iter::from_fn(|| stage.relay.receive(connection)).filter(|it| {
                bytes_left = bytes_left.saturating_sub(it.len());
                bytes_left > 0
            });
            let messages = frames.map(|it| decode(&it).unwrap()).collect();
            syncer.handle(now, messages).unwrap();
            for request in syncer.poll(now).unwrap() {
                stage.relay.send(connection, encode(&request));
            }
        }
        stage.relay.disconnect(connection);
        !column(&ben, "SELECT 1 FROM note").is_empty()
    };
    let arrives_in_pieces = (0..20).any(|_| arrives_with(150_000));
    assert!(arrives_with(usize::MAX));
    assert!(arrives_in_pieces, "the download starts over");
}
