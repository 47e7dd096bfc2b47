//! Reaching a relay: TLS, plain connections, tokens, several URLs, and none that answers.

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::{
    NOTES, item,
    rig::{Relay, Site, assert_agree, get},
};

/// Nothing listens on this port.
const NOWHERE: &str = "ws://127.0.0.1:1";

fn authority() -> CertifiedIssuer<'static, KeyPair> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters
        .distinguished_name
        .push(DnType::CommonName, "Larkspur");
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

#[test]
fn a_private_authority_is_trusted_only_when_named_and_is_then_remembered() {
    let site = Site::new();
    let (relay, issuer, key) = (
        Relay::new(site.path("relay")),
        authority(),
        KeyPair::generate().unwrap(),
    );
    let certificate = CertificateParams::new([relay.address.ip().to_string()])
        .unwrap()
        .signed_by(&key, &issuer);
    let (certificate, key) = (
        site.file("cert.pem", certificate.unwrap().pem()),
        site.file("key.pem", key.serialize_pem()),
    );
    let relay = relay
        .with(&["--tls-cert", &certificate, "--tls-key", &key])
        .started();
    assert!(relay.url.starts_with("wss://"));

    let (ada, ben, schema) = (
        site.device("ada"),
        site.device("ben"),
        site.file("schema.sql", NOTES),
    );
    let (right, wrong) = (
        site.file("right.pem", issuer.pem()),
        site.file("wrong.pem", authority().pem()),
    );
    let init = |flags: &[&str]| {
        ada.run(
            &[
                &[
                    "init", "--relay", &relay.url, "--schema", &schema, "--user", "ada",
                ],
                flags,
            ]
            .concat(),
        )
    };
    assert_eq!(init(&["--ca", &schema]).error(), "BadCertificate");
    for untrusting in [init(&[]), init(&["--ca", &wrong])] {
        assert_eq!(untrusting.error(), "RelayUnreachable");
        assert!(untrusting.stdout.contains("certificate"), "{untrusting:?}");
    }
    init(&["--ca", &right]).ok();
    ben.ok(&[
        "join",
        &ada.field(&["invite", "ben"], "code"),
        "--ca",
        &right,
    ]);

    std::fs::remove_file(right).unwrap();
    ada.write(&item("over TLS"));
    assert_agree(&[&ada, &ben]);
    assert_eq!(ben.count("item"), 1);
}

#[test]
#[cfg(target_os = "linux")]
fn a_plain_connection_beyond_loopback_needs_the_flag_once() {
    let site = Site::new();
    let mut relay = Relay::new(site.path("relay"));
    relay.address = "127.0.0.1:0".parse().unwrap();
    relay.start();
    // This address reaches the machine itself, without being a loopback address.
    let url = format!("ws://0.0.0.0:{}", relay.address.port());
    let (ada, ben, schema) = (
        site.device("ada"),
        site.device("ben"),
        site.file("schema.sql", NOTES),
    );
    assert_eq!(
        ada.error(&[
            "init", "--relay", &url, "--schema", &schema, "--user", "ada"
        ]),
        "InsecureRelay"
    );
    ada.ok(&[
        "init",
        "--relay",
        &url,
        "--schema",
        &schema,
        "--user",
        "ada",
        "--allow-plain",
    ]);

    let code = ada.field(&["invite", "ben"], "code");
    assert_eq!(ben.error(&["join", &code]), "InsecureRelay");
    ben.ok(&["join", &code, "--allow-plain"]);
    ben.sync();
    std::fs::remove_file(ben.folder.join("allow-plain")).unwrap();
    assert_eq!(
        [ben.error(&["sync"]), ben.error(&["sync", "--follow"])],
        ["InsecureRelay"; 2]
    );
}

#[test]
fn the_operator_decides_who_creates_stores() {
    let site = Site::new();
    let token = site.file("token", "sesame\n");
    let relay = Relay::new(site.path("relay"))
        .with(&["--create-token-file", &token, "--no-mirror"])
        .started();
    let (ada, schema) = (site.device("ada"), site.file("schema.sql", NOTES));
    let init = [
        "init", "--relay", &relay.url, "--schema", &schema, "--user", "ada", "--token", "sesame",
    ];
    assert_eq!(ada.error(&init[..7]), "MayNotCreate");
    assert_eq!(
        ada.error(&[&init[..8], &["barley"]].concat()),
        "MayNotCreate"
    );
    ada.ok(&init);
    assert_eq!(ada.error(&init), "DeviceExists");
    ada.invite("ben");
}

#[test]
fn a_device_works_offline_and_moves_on_to_a_relay_that_answers() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&format!("{NOWHERE},{}", relay.url), NOTES);
    relay.stop();
    let write = ada.write(&item("offline"));
    assert_eq!(ada.error(&["sync", "--timeout", "0.3"]), "RelayUnreachable");
    assert_eq!(ada.error(&["invite", "ben"]), "RelayUnreachable");
    assert_eq!(
        (
            ada.count("item"),
            ada.count("circlestore_outbox"),
            ada.outcome(&write)
        ),
        (1, 1, "pending".into())
    );
    relay.start();
    assert_eq!(ada.invite("ben").count("item"), 1);
}

#[test]
fn relays_that_could_not_be_dialled_never_replace_good_ones() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    assert_eq!(
        ada.error(&["relays", "http://relay.example"]),
        "BadRelayUrl"
    );
    assert_eq!(
        ada.error(&["relays", "ws://relay.example"]),
        "InsecureRelay"
    );
    ada.sync();
}

#[test]
fn a_second_init_never_wipes_writes_made_after_one_that_failed() {
    let site = Site::new();
    let mut relay = site.relay();
    relay.stop();
    let (ada, schema) = (
        site.device("ada"),
        site.file("schema.sql", format!("{NOTES} {};", item("seed"))),
    );
    let init = [
        "init",
        "--relay",
        &relay.url.clone(),
        "--schema",
        &schema,
        "--user",
        "ada",
    ];
    assert_eq!(ada.error(&init), "RelayUnreachable");
    ada.write(&item("offline"));
    relay.start();
    assert_eq!(ada.error(&init), "DeviceExists");
    assert_eq!(
        ada.invite("ben").rows("SELECT id FROM item ORDER BY id"),
        ["offline", "seed"]
    );
}

#[test]
fn a_relay_serves_health_and_metrics_and_shares_neither_folder_nor_port() {
    let site = Site::new();
    let relay = site.relay();
    for path in ["/healthz", "/metrics"] {
        let reply = get(relay.address, path);
        assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
    }
    assert_eq!(
        Relay::new(relay.data.clone()).try_start().unwrap_err(),
        "FolderInUse"
    );
    let mut rival = Relay {
        address: relay.address,
        ..Relay::new(site.path("rival"))
    };
    assert_eq!(rival.try_start().unwrap_err(), "CannotListen");
    let garbage = site.file("garbage.pem", "garbage");
    let mut keyless =
        Relay::new(site.path("keyless")).with(&["--tls-cert", &garbage, "--tls-key", &garbage]);
    assert_eq!(keyless.try_start().unwrap_err(), "BadCertificate");
}

/// Exiting beside the thread that gathers entropy for TLS would abort about one run in ten.
#[test]
fn a_command_that_fails_before_its_first_handshake_exits_cleanly() {
    let site = Site::new();
    let (ada, schema) = (site.device("ada"), site.file("schema.sql", NOTES));
    let init = [
        "init",
        "--relay",
        "wss://127.0.0.1:1",
        "--schema",
        &schema,
        "--user",
        "ada",
        "--ca",
        &schema,
    ];
    (0..40).for_each(|_| assert_eq!(ada.error(&init), "BadCertificate"));
}
