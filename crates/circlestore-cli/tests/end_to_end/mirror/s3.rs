//! A mirror in S3. Every relay here has explicit keys, and an endpoint on loopback.
//!
//! The tests that need a real server are ignored unless `MINIO` names its program, as `./run test s3`
//! arranges.

use std::{
    io::{Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use super::stories;
use crate::{
    NOTES, item,
    rig::{
        Ran, Site, assert_agree, circlestore, eventually, get,
        mirrors::{Mirror, SECRET, at, listen, start_server, with_a_server},
    },
};

/// The name and the message of the error with which a relay does not start.
fn refusal(site: &Site, mirror: &Mirror) -> String {
    let ran = Ran::of(&mut mirror.relay(site, "relay").command());
    assert!(!(ran.stdout.clone() + &ran.stderr).contains(SECRET));
    format!("{}: {}", ran.error(), ran.json()["message"])
}

#[track_caller]
fn assert_refused(site: &Site, mirror: &Mirror, name: &str, cause: &str) {
    let said = refusal(site, mirror);
    assert!(said.starts_with(name) && said.contains(cause), "{said}");
}

#[test]
#[ignore = "needs an S3 server"]
fn an_empty_or_old_disk_heals() {
    with_a_server(stories::an_empty_or_old_disk_heals);
}

#[test]
#[ignore = "needs an S3 server"]
fn kills_and_lost_disks_under_load_lose_nothing() {
    with_a_server(stories::kills_and_lost_disks_under_load_lose_nothing);
}

#[test]
#[ignore = "needs an S3 server"]
fn a_second_relay_stops_the_first() {
    with_a_server(stories::a_second_relay_stops_the_first);
}

#[test]
#[ignore = "needs an S3 server"]
fn a_trimmed_store_has_a_small_mirror() {
    with_a_server(stories::a_trimmed_store_has_a_small_mirror);
}

#[test]
#[ignore = "needs an S3 server"]
fn a_wrong_key_or_bucket_is_named() {
    with_a_server(|site, mirror| {
        let mut wrong = Mirror {
            place: "s3://no-such-bucket".into(),
            environment: mirror.environment.clone(),
            files: Default::default(),
        };
        assert_refused(site, &wrong, "MirrorUnavailable", "NoSuchBucket");
        wrong.place = mirror.place.clone();
        wrong
            .environment
            .push(("AWS_SECRET_ACCESS_KEY", "another".into()));
        assert_refused(site, &wrong, "MirrorUnavailable", "SignatureDoesNotMatch");
    });
}

#[test]
#[ignore = "needs an S3 server"]
fn writes_stay_pending_while_the_server_is_down() {
    let (site, address) = (Site::new(), listen().1);
    let server = start_server(&site, address);
    let mut relay = at(&site, address).relay(&site, "relay").started();
    let ada = site.store(&relay.url, NOTES);
    server.kill();
    let write = ada.write(&item("waits"));
    assert!(!ada.run(&["sync", "--timeout", "3"]).status.success());
    assert_eq!(ada.outcome(&write), "pending");
    eventually("it is not ready", || {
        get(relay.address, "/readyz").contains(" 503 ")
    });

    let _server = start_server(&site, address);
    eventually("it is ready", || {
        get(relay.address, "/readyz").contains(" 200 ")
    });
    ada.sync();
    stories::lose_the_disk(&mut relay);
    assert_eq!(ada.invite("ben").rows("SELECT id FROM item"), ["waits"]);
}

/// What the proxy does to a put.
#[derive(Clone, Copy, PartialEq)]
enum Trap {
    None,
    Swallow,
    SwallowAnswer,
    /// Cuts the connection in place of the answer.
    CutAnswer,
    /// It has swallowed something, and passes nothing more.
    Sprung,
}

/// Forwards to `server`, and applies the trap to the next put. It lasts as long as the test program.
fn proxy(server: SocketAddr, trap: Arc<Mutex<Trap>>) -> SocketAddr {
    let (listener, address) = listen();
    let forward = move |mut client: TcpStream| {
        let mut upstream = TcpStream::connect(server).unwrap();
        let is_a_put = Arc::new(Mutex::new(false));
        let (mut answers, mut back) = (upstream.try_clone().unwrap(), client.try_clone().unwrap());
        let (trapping, was_a_put) = (trap.clone(), is_a_put.clone());
        thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(length @ 1..) = answers.read(&mut buffer) {
                let (mut trap, was_a_put) = (trapping.lock().unwrap(), *was_a_put.lock().unwrap());
                match *trap {
                    Trap::SwallowAnswer if was_a_put => *trap = Trap::Sprung,
                    Trap::CutAnswer if was_a_put => {
                        *trap = Trap::None;
                        break;
                    }
                    Trap::Sprung => {}
                    _ => drop((drop(trap), back.write_all(&buffer[..length]))),
                }
            }
            back.shutdown(Shutdown::Both)
        });
        let trap = trap.clone();
        thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(length @ 1..) = client.read(&mut buffer) {
                let mut trap = trap.lock().unwrap();
                if buffer.starts_with(b"PUT /") || buffer.starts_with(b"GET /") {
                    *is_a_put.lock().unwrap() = buffer[0] == b'P';
                }
                match *trap {
                    Trap::Swallow if buffer.starts_with(b"PUT /") => *trap = Trap::Sprung,
                    Trap::Sprung => {}
                    _ => drop((drop(trap), upstream.write_all(&buffer[..length]))),
                }
            }
            upstream.shutdown(Shutdown::Both)
        });
    };
    thread::spawn(move || listener.incoming().flatten().for_each(forward));
    address
}

#[test]
#[ignore = "needs an S3 server"]
fn a_put_that_is_lost_or_unanswered_gives_no_receipt_and_saves_its_write_once() {
    let (site, address, trap) = (Site::new(), listen().1, Arc::new(Mutex::new(Trap::None)));
    let _server = start_server(&site, address);
    let mut relay = at(&site, proxy(address, trap.clone()))
        .relay(&site, "relay")
        .started();
    let ada = site.store(&relay.url, NOTES);
    let set = |to| *trap.lock().unwrap() = to;
    for (round, kind) in [Trap::Swallow, Trap::SwallowAnswer]
        .repeat(2)
        .into_iter()
        .enumerate()
    {
        ada.write(&item(&format!("saved {round}")));
        ada.sync();
        let write = ada.write(&item(&format!("trapped {round}")));
        set(kind);
        let sync = ada.spawn(&["sync"]);
        eventually("the put is trapped", || {
            *trap.lock().unwrap() == Trap::Sprung
        });
        relay.kill();
        sync.kill();
        assert_eq!(ada.outcome(&write), "pending");
        if round >= 2 {
            std::fs::remove_dir_all(&relay.data).unwrap();
        }
        set(Trap::None);
        relay.start();
        ada.sync();
        assert_eq!(ada.outcome(&write), "applied");
    }
    ada.write(&item("answer cut"));
    set(Trap::CutAnswer);
    ada.sync();
    assert!(*trap.lock().unwrap() == Trap::None);

    stories::lose_the_disk(&mut relay);
    let ben = ada.invite("ben");
    assert_agree(&[&ada, &ben]);
    assert_eq!(ben.count("item"), 9);
}

#[test]
fn a_server_that_is_absent_or_ignores_the_condition_is_refused() {
    let (site, absent) = (Site::new(), listen().1);
    assert_refused(&site, &at(&site, absent), "MirrorUnavailable", "refused");

    let (listener, address) = listen();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let _ = client.read(&mut [0; 1 << 16]);
            let answer =
                "HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";
            let _ = client.write_all(answer.as_bytes());
            let _ = std::io::copy(&mut client, &mut std::io::sink());
        }
    });
    assert_refused(&site, &at(&site, address), "MirrorUnsafe", "If-None-Match");
}

#[test]
fn a_bucket_whose_objects_expire_is_refused() {
    let (site, (listener, address)) = (Site::new(), listen());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut request = [0; 1 << 16];
            let _ = client.read(&mut request);
            let status = match request.starts_with(b"PUT") {
                true => "412 Precondition Failed",
                false => {
                    "200 OK\r\nlast-modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n\
                     x-amz-expiration: expiry-date=\"Sun, 31 Jan 2027 00:00:00 GMT\", rule-id=\"monthly\""
                }
            };
            let rest = "etag: \"1\"\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";
            // Every object but the probe is absent.
            let is_known = String::from_utf8_lossy(&request).contains("/probe ");
            let status = if is_known { status } else { "404 Not Found" };
            let _ = write!(client, "HTTP/1.1 {status}\r\n{rest}");
            let _ = std::io::copy(&mut client, &mut std::io::sink());
        }
    });
    let mut create = circlestore(&["create-mirror", "--json", "s3://bucket/some/prefix"]);
    let refused = Ran::of(create.envs(at(&site, address).environment));
    assert_eq!(refused.error(), "MirrorUnsafe");

    let mut plain = site.relay();
    site.store(&plain.url, NOTES);
    plain.stop();
    assert_refused(&site, &at(&site, address), "MirrorUnsafe", "monthly");
}

#[test]
fn an_address_that_makes_no_sense_is_refused() {
    let site = Site::new();
    let (_listener, address) = listen();
    for place in [
        "s3://",
        "s3:///prefix",
        "s3://a bucket",
        "s3://bucket/a//b",
        "s3://bucket/../b",
    ] {
        let mirror = Mirror {
            place: place.into(),
            ..at(&site, address)
        };
        assert_refused(&site, &mirror, "BadMirror", place);
    }
    let mut mirror = at(&site, address);
    mirror
        .environment
        .push(("AWS_ENDPOINT_URL", address.to_string()));
    assert_refused(&site, &mirror, "BadMirror", "AWS_ENDPOINT_URL");
}

#[test]
#[ignore = "needs an S3 server"]
fn an_empty_relay_takes_no_mistyped_prefix_for_a_new_mirror() {
    with_a_server(|site, mirror| {
        site.store(&mirror.relay(site, "lost").started().url, crate::NOTES);
        let start = |prefix: &str| {
            let mut relay = mirror.relay(site, "new");
            relay.flags = vec![format!("--mirror=s3://bucket/{prefix}")];
            relay.try_start()
        };
        for mistyped in ["some/prefx", "smoe/prefix", "some/Prefix/"] {
            assert_eq!(start(mistyped), Err("BadMirror".into()));
        }
        assert_eq!(start("some/prefix-2"), Ok(()));
    });
}
