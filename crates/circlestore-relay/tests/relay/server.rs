//! A relay on real sockets: TLS, HTTP, and peers who misbehave.

use std::{path::Path, sync::Arc, time::Duration};

use circlestore_protocol::{limits::*, message::*};
use circlestore_relay::{Config, Limits, Relay};
use futures_util::SinkExt;
use tempfile::tempdir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsConnector, rustls};
use tokio_websockets::Message;

use crate::{device::Device, wire::Wire, world::*};

fn config(folder: &Path) -> Config {
    Config::new(folder, "127.0.0.1:0".parse().unwrap())
}

async fn found(relay: &Relay) -> (Device, Wire) {
    let (mut ada, found) = Device::founder();
    let answer = Wire::connect(relay.local_addr())
        .await
        .enrol(&ada, found)
        .await;
    assert!(matches!(answer, Some(ToDevice::Saved(_))));
    let wire = Wire::connect(relay.local_addr())
        .await
        .greet(&mut ada)
        .await;
    (ada, wire)
}

/// The response, which is empty if the relay hangs up.
async fn http(relay: &Relay, request: &str) -> String {
    let (mut stream, mut response) = (
        TcpStream::connect(relay.local_addr()).await.unwrap(),
        String::new(),
    );
    let _ = stream.write_all(request.as_bytes()).await;
    let _ = stream.read_to_string(&mut response).await;
    response
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_of_every_size_survive_a_restart_and_reach_a_device_that_was_away() {
    let folder = tempdir().unwrap();
    let relay = Relay::start(config(folder.path())).await.unwrap();
    let (mut ada, mut wire) = found(&relay).await;
    let mut away = ada.clone();
    for bytes in [0, 100, 40_000, WRITE_BYTES, 7] {
        let write = ada.try_write(&[STORE], None, bytes).unwrap();
        assert!(matches!(
            wire.submit(&mut ada, write).await,
            Some(ToDevice::Saved(_))
        ));
    }
    let told = async move { wire.answer(&mut ada).await };
    assert_eq!(
        tokio::join!(told, relay.shutdown()).0,
        bye(CloseReason::Stopping)
    );

    let relay = Relay::start(config(folder.path())).await.unwrap();
    Wire::connect(relay.local_addr())
        .await
        .greet(&mut away)
        .await;
    assert_eq!(away.writes.len(), 5);
}

#[tokio::test]
async fn a_second_relay_on_a_folder_or_a_port_is_refused_by_name() {
    let (folder, other) = (tempdir().unwrap(), tempdir().unwrap());
    let relay = Relay::start(config(folder.path())).await.unwrap();
    assert_eq!(
        Relay::start(config(folder.path()))
            .await
            .err()
            .unwrap()
            .name(),
        "FolderInUse"
    );
    assert_eq!(
        Relay::start(Config::new(other.path(), relay.local_addr()))
            .await
            .err()
            .unwrap()
            .name(),
        "CannotListen"
    );
    assert_eq!(
        Relay::start(Config {
            tls_cert: Some("none".into()),
            ..config(other.path())
        })
        .await
        .err()
        .unwrap()
        .name(),
        "BadCertificate"
    );
}

#[tokio::test]
async fn a_relay_that_is_not_on_loopback_lets_nobody_create_stores_unless_told() {
    let folder = tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path(), "0.0.0.0:0".parse().unwrap()))
        .await
        .unwrap();
    let (ada, found) = Device::founder();
    let answer = Wire::connect(([127, 0, 0, 1], relay.local_addr().port()).into())
        .await
        .enrol(&ada, found)
        .await;
    assert!(matches!(
        answer,
        Some(ToDevice::Refused {
            refusal: Refusal::MayNotCreate,
            ..
        })
    ));
}

#[tokio::test]
async fn a_store_is_founded_over_tls_with_a_certificate_that_was_renewed_meanwhile() {
    let folder = tempdir().unwrap();
    let [old, new] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap());
    let (cert, key) = (folder.path().join("cert"), folder.path().join("key"));
    std::fs::write(&cert, old.cert.pem()).unwrap();
    std::fs::write(&key, old.signing_key.serialize_pem()).unwrap();
    let relay = Relay::start(Config {
        tls_cert: Some(cert.clone()),
        tls_key: Some(key.clone()),
        ..config(folder.path())
    })
    .await
    .unwrap();
    let connect = async |trusted: &rcgen::Certificate| {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(trusted.der().clone()).unwrap();
        let client = rustls::ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        );
        let client = client
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let stream = TcpStream::connect(relay.local_addr()).await.unwrap();
        TlsConnector::from(Arc::new(client))
            .connect("localhost".try_into().unwrap(), stream)
            .await
    };
    // A connection makes the relay read the files again, if it has not for a second.
    let a_second = || tokio::time::sleep(std::time::Duration::from_secs(1));

    std::fs::write(&cert, new.cert.pem()).unwrap();
    a_second().await;
    assert!(connect(&old.cert).await.is_ok(), "it took half a renewal");
    std::fs::write(&key, new.signing_key.serialize_pem()).unwrap();
    a_second().await;
    let stream = connect(&new.cert).await.unwrap();
    let (ada, found) = Device::founder();
    assert!(matches!(
        Wire::over(stream).await.enrol(&ada, found).await,
        Some(ToDevice::Saved(_))
    ));
}

#[tokio::test]
async fn health_readiness_and_metrics_share_the_port() {
    let folder = tempdir().unwrap();
    let relay = Relay::start(config(folder.path())).await.unwrap();
    found(&relay).await;
    let get = async |path| {
        http(
            &relay,
            &format!("GET {path} HTTP/1.1\r\nHost: relay\r\n\r\n"),
        )
        .await
    };
    for (path, status) in [
        ("/healthz", 200),
        ("/readyz", 200),
        ("/", 426),
        ("/other", 404),
    ] {
        assert!(
            get(path).await.starts_with(&format!("HTTP/1.1 {status}")),
            "{path}"
        );
    }
    assert!(
        get("/metrics")
            .await
            .contains("\ncirclestore_saved_entries_total 1\n")
    );
    assert!(
        http(&relay, "\0\0\0\r\n\r\n")
            .await
            .starts_with("HTTP/1.1 400")
    );
    relay.hub().drain();
    assert!(get("/readyz").await.starts_with("HTTP/1.1 503"));
}

#[tokio::test]
async fn usual_health_checks_kept_prefixes_and_large_cookies_get_through() {
    let folder = tempdir().unwrap();
    let relay = Relay::start(config(folder.path())).await.unwrap();
    for method in ["HEAD", "OPTIONS"] {
        let answer = http(&relay, &format!("{method} /readyz HTTP/1.0\r\n\r\n")).await;
        assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
    }
    let cookie = "c".repeat(40_000);
    let upgrade = format!(
        "GET /sync/ HTTP/1.1\r\nHost: localhost\r\nCookie: {cookie}\r\nConnection: Upgrade\r\n\
         Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a\r\n\r\n"
    );
    let mut stream = TcpStream::connect(relay.local_addr()).await.unwrap();
    stream.write_all(upgrade.as_bytes()).await.unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 101");
}

#[tokio::test]
async fn text_a_broken_frame_or_an_oversized_one_ends_only_its_own_connection() {
    let folder = tempdir().unwrap();
    let relay = Relay::start(config(folder.path())).await.unwrap();
    let (mut ada, mut wire) = found(&relay).await;

    let mut texting = Wire::connect(relay.local_addr()).await;
    texting.socket.send(Message::text("hello")).await.unwrap();
    assert_eq!(texting.receive().await, bye(CloseReason::BadMessage));

    let header_of =
        |bytes: usize| [&[0x82, 0xff][..], &(bytes as u64).to_be_bytes(), &[0; 4]].concat();
    for frame in [vec![0xff; 20], header_of(2 * ENTRY_BYTES)] {
        let mut stranger = Wire::connect(relay.local_addr()).await;
        stranger.socket.get_mut().write_all(&frame).await.unwrap();
        assert_eq!(stranger.receive().await, None);
    }
    let mut duplicate = ada.clone();
    let mut device = Wire::connect(relay.local_addr())
        .await
        .greet(&mut duplicate)
        .await;
    device
        .socket
        .get_mut()
        .write_all(&header_of(MESSAGE_BYTES + 1))
        .await
        .unwrap();
    assert_eq!(device.answer(&mut duplicate).await, None);

    let write = ada.write(&[STORE]);
    assert!(matches!(
        wire.submit(&mut ada, write).await,
        Some(ToDevice::Saved(_))
    ));
}

#[tokio::test]
async fn strangers_who_stall_in_large_messages_do_not_hold_up_a_devices() {
    let folder = tempdir().unwrap();
    let limits = Limits {
        handshake_ms: 3_600_000,
        ..Limits::default()
    };
    let relay = Relay::start(Config {
        limits,
        ..config(folder.path())
    })
    .await
    .unwrap();
    let (mut ada, mut wire) = found(&relay).await;
    let mut strangers = Vec::new();
    for _ in 0..100 {
        let mut stranger = Wire::connect(relay.local_addr()).await;
        let start = [&[0x82, 0xff][..], &1_000_000u64.to_be_bytes(), &[0; 40_000]].concat();
        stranger.socket.get_mut().write_all(&start).await.unwrap();
        strangers.push(stranger);
    }
    let write = ada.try_write(&[STORE], None, 1_000_000).unwrap();
    assert!(matches!(
        wire.submit(&mut ada, write).await,
        Some(ToDevice::Saved(_))
    ));
}

#[tokio::test]
async fn a_user_who_stalls_in_large_messages_does_not_hold_up_another() {
    let folder = tempdir().unwrap();
    let limits = Limits {
        device_sessions: 100,
        ..Limits::default()
    };
    let relay = Relay::start(Config {
        limits,
        ..config(folder.path())
    })
    .await
    .unwrap();
    let ((mallory, _), (mut ada, mut wire)) = (found(&relay).await, found(&relay).await);
    let mut stalled = Vec::new();
    for _ in 0..70 {
        let mut session = Wire::connect(relay.local_addr())
            .await
            .greet(&mut mallory.clone())
            .await;
        let start = [&[0x82, 0xff][..], &1_000_000u64.to_be_bytes(), &[0; 40_000]].concat();
        session.socket.get_mut().write_all(&start).await.unwrap();
        stalled.push(session);
    }
    let write = ada.try_write(&[STORE], None, 1_000_000).unwrap();
    // A stalled message keeps its place for 120 s.
    let answer = tokio::time::timeout(Duration::from_secs(100), wire.submit(&mut ada, write)).await;
    assert!(matches!(answer, Ok(Some(ToDevice::Saved(_)))));
}

async fn with_places(folder: &Path, max_connections: usize) -> Relay {
    let limits = Limits {
        max_connections,
        ..Limits::default()
    };
    let config = Config {
        limits,
        ..config(folder)
    };
    Relay::start(config).await.unwrap()
}

#[tokio::test]
async fn strangers_who_take_every_place_keep_no_device_out_and_end_no_session() {
    let folder = tempdir().unwrap();
    let relay = with_places(folder.path(), 8).await;
    let (mut ada, mut first) = found(&relay).await;
    let mut strangers = Vec::new();
    for _ in 0..20 {
        let silent = TcpStream::connect(relay.local_addr()).await.unwrap();
        strangers.push((silent, Wire::connect(relay.local_addr()).await));
    }
    let write = ada.try_write(&[STORE], None, 10).unwrap();
    let answer = first.submit(&mut ada, write).await;
    assert!(matches!(answer, Some(ToDevice::Saved(_))), "{answer:?}");
    let second = Wire::connect(relay.local_addr()).await;
    second.greet(&mut ada).await;
    let health = http(&relay, "GET /healthz HTTP/1.1\r\n\r\n").await;
    assert!(health.starts_with("HTTP/1.1 200"));
}

// Known issue K61.
#[tokio::test]
#[should_panic(expected = "the device is turned away")]
async fn nor_do_strangers_who_arrive_during_its_handshake() {
    let folder = tempdir().unwrap();
    let relay = with_places(folder.path(), 8).await;
    let (mut ada, _first) = found(&relay).await;
    let mut second = Wire::connect(relay.local_addr()).await;
    let mut strangers = Vec::new();
    for _ in 0..20 {
        strangers.push(Wire::connect(relay.local_addr()).await);
    }
    ada.reconnecting();
    let hello = ada.hello(&second.nonce);
    assert!(
        second.try_to_send(&hello).await && second.receive().await.is_some(),
        "the device is turned away"
    );
}

#[tokio::test]
async fn a_full_relay_refuses_sessions_but_stays_healthy_and_a_slow_request_is_dropped() {
    let folder = tempdir().unwrap();
    let relay = Relay::start(config(folder.path())).await.unwrap();
    let (mut ada, _) = found(&relay).await;
    relay.shutdown().await;

    let relay = with_places(folder.path(), 1).await;
    let only = Wire::connect(relay.local_addr()).await;
    let only = only.greet(&mut ada).await;
    let upgrade = "GET / HTTP/1.1\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\nsec-websocket-key: k\r\n\r\n";
    assert!(http(&relay, upgrade).await.starts_with("HTTP/1.1 503"));
    let metrics = http(&relay, "GET /metrics HTTP/1.1\r\n\r\n").await;
    assert!(metrics.contains("circlestore_turned_away_total 1\n"));
    let health = http(&relay, "GET /healthz HTTP/1.1\r\n\r\n").await;
    assert!(health.starts_with("HTTP/1.1 200"));
    drop(only);
    relay.shutdown().await;

    let limits = Limits {
        handshake_ms: 50,
        ..Limits::default()
    };
    let relay = Relay::start(Config {
        limits,
        ..config(folder.path())
    })
    .await
    .unwrap();
    assert_eq!(http(&relay, "GET /hea").await, "");
}

/// The places that a full relay keeps for health checks are few, so requests that never come cannot use up its files.
#[tokio::test]
async fn a_connection_beyond_the_spare_places_ends_the_oldest_that_has_made_no_request() {
    let folder = tempdir().unwrap();
    let limits = Limits {
        max_connections: 1,
        // Only the limit can end a connection, then.
        handshake_ms: 3_600_000,
        ..Limits::default()
    };
    let config = Config {
        limits,
        ..config(folder.path())
    };
    let relay = Relay::start(config).await.unwrap();
    let mut silent = Vec::new();
    // One more than the session's place and the eight spare ones.
    for _ in 0..10 {
        silent.push(TcpStream::connect(relay.local_addr()).await.unwrap());
    }
    let end = tokio::time::timeout(Duration::from_secs(100), silent[0].read_u8()).await;
    assert!(matches!(end, Ok(Err(_))), "{end:?}");
}

/// Its memory goes only with the connection, which the relay keeps for a while so that the refusal is read.
#[tokio::test]
async fn a_strangers_large_message_keeps_its_place_until_her_connection_is_closed() {
    let folder = tempdir().unwrap();
    let relay = Relay::start(config(folder.path())).await.unwrap();
    let mut refused = Vec::new();
    for _one_more_than_there_are_places in 0..17 {
        let mut wire = Wire::connect(relay.local_addr()).await;
        let nonsense = Message::binary(vec![0xff; 100_000]);
        wire.socket.send(nonsense).await.unwrap();
        assert_eq!(wire.receive().await, bye(CloseReason::BadMessage));
        refused.push(wire.socket.into_inner().into_std().unwrap());
    }
    let is_closed = |mut stream| std::io::Read::read_to_end(&mut stream, &mut Vec::new()).is_ok();
    assert!(refused.into_iter().any(is_closed));
}
