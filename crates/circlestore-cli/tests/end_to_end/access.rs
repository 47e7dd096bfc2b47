//! Who gets to act as a user: links in place of invites, greetings that are passed on, and seeds
//! after a revocation.

use std::{
    fs::File,
    io::Write,
    net::{TcpListener, TcpStream},
    thread,
};

use circlestore_protocol::{
    Identity,
    codec::decode,
    message::{CloseReason, ToDevice},
};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
use serde_json::json;
use tungstenite::client::IntoClientRequest;

use crate::{
    NOTES, note,
    rig::{Device, Relay, Site},
};

#[test]
fn join_says_which_kind_of_code_it_had_and_refuses_the_one_that_was_not_expected() {
    let site = Site::new();
    let relay = site.relay();
    let (ada, ghost, cleo) = (
        site.store(&relay.url, NOTES),
        site.device("ghost"),
        site.device("cleo"),
    );
    let invite = ada.field(&["invite", "cleo"], "code");
    assert_eq!(
        ghost.error(&["join", "--expect", "link", &invite]),
        "WrongKindOfCode"
    );
    let first = ghost.ok(&["join", "--expect", "invite", &invite]);
    assert_eq!(
        (&first["kind"], &first["other_devices"]),
        (&json!("invite"), &json!([]))
    );

    let link = ghost.field(&["link"], "code");
    assert_eq!(
        cleo.error(&["join", "--expect", "invite", &link]),
        "WrongKindOfCode"
    );
    assert_eq!(cleo.error(&["join", &link]), "WrongKindOfCode");
    let second = cleo.ok(&["join", "--expect", "link", &link]);
    assert_eq!(
        (&second["kind"], &second["other_devices"]),
        (&json!("link"), &json!([first["device"]]))
    );
    let ghosts = first["device"].as_str().unwrap();
    let checked = cleo.ok(&["doctor"]);
    assert_eq!(
        (&checked["linked_by"], &checked["other_devices"]),
        (&first["device"], &json!([first["device"]]))
    );
    assert!(cleo.text(&["doctor"]).contains(ghosts));
    assert!(
        cleo.text(&["join", "--expect", "link", &link])
            .contains(first["device"].as_str().unwrap())
    );

    assert_eq!(ghost.sync()["new_devices"], json!([second["device"]]));
    assert_eq!(
        (&ghost.sync()["new_devices"], &ada.sync()["new_devices"]),
        (&json!([]), &json!([]))
    );
    let listed = cleo.ok(&["devices"])["devices"].take();
    assert_eq!(
        (&listed[1]["which"], &listed[1]["linked_by"]),
        (&json!("this"), &first["device"])
    );
}

#[test]
fn at_a_terminal_a_link_is_used_only_by_someone_who_says_that_she_made_it() {
    let site = Site::new();
    let relay = site.relay();
    let link = site.store(&relay.url, NOTES).field(&["link"], "code");
    for (answer, joins) in [("", false), ("y", true)] {
        let screen = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
        grantpt(&screen).and_then(|()| unlockpt(&screen)).unwrap();
        let path = ptsname(&screen, []).unwrap();
        let line = File::options()
            .read(true)
            .write(true)
            .open(path.to_str().unwrap())
            .unwrap();
        let mut screen = File::from(screen);
        writeln!(screen, "{answer}").unwrap();
        let mut echo = screen.try_clone().unwrap();
        thread::spawn(move || std::io::copy(&mut echo, &mut std::io::sink()));
        let mut command = site.device("phone").plain(&["join", &link]);
        let ran = command
            .stdin(line.try_clone().unwrap())
            .stderr(line)
            .output()
            .unwrap();
        assert_eq!(ran.status.success(), joins);
    }
}

/// Whether any of the folder's files holds one of these.
fn has_seed(device: &Device, candidates: &[[u8; 32]]) -> bool {
    let files = std::fs::read_dir(&device.folder)
        .unwrap()
        .filter_map(|it| std::fs::read(it.unwrap().path()).ok());
    files.into_iter().any(|bytes| {
        bytes
            .windows(32)
            .any(|window| candidates.iter().any(|seed| seed == window))
    })
}

#[test]
fn a_revoked_device_erases_its_seed_from_its_files_and_still_knows_who_it_was() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let circle = ada.circle("team", &["ben"]);
    ben.sync();
    let written = ben.write(&note(&circle, "his own"));
    ben.sync();
    let id = ben.field(&["status"], "device");
    let settings: Vec<u8> = rusqlite::Connection::open(ben.folder.join("circlestore.db"))
        .unwrap()
        .query_row(
            "SELECT value FROM circlestore__meta WHERE name = 'settings'",
            [],
            |row| row.get(0),
        )
        .unwrap();
    let windows = settings
        .windows(32)
        .map(|window| window.try_into().unwrap());
    let seeds: Vec<_> = windows
        .filter(|seed| Identity::from_seed(*seed).id().to_string() == id)
        .collect();
    assert!(has_seed(&ben, &seeds));

    assert_eq!(ada.change(&["revoke", "ben"]), "applied");
    assert_eq!(ben.sync()["revoked"], true);
    assert!(!has_seed(&ben, &seeds));
    assert_eq!(
        (ben.field(&["status"], "device"), ben.outcome(&written)),
        (id, "applied".into())
    );
    assert_eq!(ben.sync()["revoked"], true);
}

/// Lets the device dial another party, who hands it the relay's challenge and the relay its answer.
/// That party's request has these headers. Returns whether the relay let it in.
fn is_let_in(
    device: &Device,
    relay: &Relay,
    headers: impl Fn(&str) -> Vec<(&'static str, String)>,
) -> bool {
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = port.local_addr().unwrap().to_string();
    device.ok(&["relays", &format!("ws://{address}")]);
    let mut request = relay.url.as_str().into_client_request().unwrap();
    for (name, value) in headers(&address) {
        request.headers_mut().insert(name, value.parse().unwrap());
    }
    let syncing = device.spawn(&["sync"]);
    let mut near = tungstenite::accept(port.accept().unwrap().0).unwrap();
    let (mut far, _) =
        tungstenite::client(request, TcpStream::connect(relay.address).unwrap()).unwrap();
    near.send(far.read().unwrap()).unwrap();
    far.send(near.read().unwrap()).unwrap();
    let answer = decode(&far.read().unwrap().into_data()).unwrap();
    syncing.kill();
    match answer {
        ToDevice::Bye(CloseReason::WrongRelay) => false,
        ToDevice::Bye(other) => panic!("the relay said {other:?}"),
        _ => true,
    }
}

#[test]
fn a_greeting_that_was_meant_for_another_relay_is_refused_and_one_through_a_proxy_is_not() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    assert!(!is_let_in(&ada, &relay, |_| vec![]));
    assert!(is_let_in(&ada, &relay, |dialled| vec![(
        "Host",
        dialled.into()
    )]));
    for header in ["X-Forwarded-Host", "X-Forwarded-For", "Via"] {
        assert!(!is_let_in(&ada, &relay, |dialled| vec![(
            header,
            dialled.into()
        )]));
    }
}

#[test]
fn a_proxy_makes_no_relay_public_until_it_has_a_name_and_then_strangers_create_no_store() {
    let site = Site::new();
    let mut relay = site.relay();
    let upgrades = |relay: &Relay, host: &str| {
        let mut request = relay.url.as_str().into_client_request().unwrap();
        request.headers_mut().insert("Host", host.parse().unwrap());
        tungstenite::client(request, TcpStream::connect(relay.address).unwrap()).is_ok()
    };
    for host in ["localhost:9", "[::1]", "app.localhost", "10.0.2.2:7420"] {
        assert!(upgrades(&relay, host), "{host}");
    }
    let public = ["relay.example", "192.168.1.5:80", "localhost.example"];
    for host in public {
        assert!(!upgrades(&relay, host), "{host}");
    }
    relay.stop();
    let names = format!("relay.example,{}", relay.address);
    let relay = relay.with(&["--name", &names, "--no-mirror"]).started();
    assert!(upgrades(&relay, public[0]));
    let schema = site.file("schema.sql", NOTES);
    let init = [
        "init", "--relay", &relay.url, "--schema", &schema, "--user", "ada",
    ];
    assert_eq!(site.device("ada").error(&init), "MayNotCreate");
}

#[test]
fn a_relay_that_has_been_told_its_names_believes_no_header() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    relay.stop();
    let names = format!("relay.example,{}", relay.address);
    let relay = relay.with(&["--name", &names, "--no-mirror"]).started();
    ada.sync();
    let forged = |dialled: &str| {
        vec![
            ("Host", dialled.into()),
            ("X-Forwarded-Host", dialled.into()),
        ]
    };
    assert!(!is_let_in(&ada, &relay, forged));
}
