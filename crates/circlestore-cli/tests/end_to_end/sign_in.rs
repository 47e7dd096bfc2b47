//! Joining with an OpenID Connect login.

use std::{io::Write, net::TcpStream};

use circlestore::{
    Code, Options, SystemEntropy,
    sign_in::{
        Approval, SignIn,
        wire::{Answer, Nonce, Request},
    },
};
use data_encoding::BASE64URL_NOPAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};

use crate::{
    NOTES, note,
    rig::{
        Device, LARKSPUR, Ran, Relay, Site, assert_agree, circlestore,
        sign_in::{CLIENT, Provider, Service, the_guide_is_true},
    },
};

const STAFF: &str = "id,name,circle,role\n101,Dan,north,\n102,Eve,north,\n103,Fay,north,\n";

const NO_CODES: &str = r#"{"invited": []}"#;

/// Dan, Eve and Fay are invited to a circle with one note, and the service holds their invites.
struct Agency {
    service: Service,
    provider: Provider,
    ada: Device,
    gate: Device,
    relay: Relay,
    site: Site,
}

impl Agency {
    fn new(flags: &[&str]) -> Self {
        let (site, provider) = (Site::new(), Provider::start());
        let relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        let gate = ada.enrol(&["invite", "gate"], "gate");
        let codes = ada.text(&[
            "directory",
            "apply",
            "--json",
            &site.file("staff.csv", STAFF),
        ]);
        let held = gate.run_with_input(&["sign-in", "hold", "-"], codes).ok();
        assert_eq!(
            held,
            json!({ "held": 3, "skipped": 0, "lacking": 0, "withheld": 0 })
        );
        ada.write(&note(
            &ada.rows("SELECT id FROM circlestore_circles")[0],
            "private",
        ));
        ada.sync();
        let service = Service::start(&gate, &provider, flags);
        Self {
            service,
            provider,
            ada,
            gate,
            relay,
            site,
        }
    }

    fn sign_in(&self, staff_id: &str, folder: &str) -> Ran {
        let device = self.site.device(folder);
        (self.service).join(&device, &self.provider.log_in(staff_id, &device))
    }

    fn joined(&self, staff_id: &str, folder: &str) -> Device {
        self.sign_in(staff_id, folder).ok();
        self.site.device(folder)
    }

    fn approve(&self, device: &Device, folder: &str, flags: &[&str]) -> Ran {
        let code = (self.site.device(folder)).field(&["sign-in", "nonce"], "approval_code");
        device.run(&[&["sign-in", "approve", &self.service.url, &code], flags].concat())
    }

    fn kill_and_start_the_service(self) -> Self {
        drop(self.service);
        let service = Service::start(&self.gate, &self.provider, &[]);
        Self { service, ..self }
    }

    fn post(&self, body: String) -> Vec<u8> {
        let answer =
            circlestore::fetch_for_sign_in(&self.service.url, Some(body), &Options::default());
        answer.unwrap().into()
    }

    /// The name of the service's refusal.
    fn refusal(&self, token: &str, nonce: &str) -> &'static str {
        let (token, nonce, lost) = (token.into(), nonce.into(), false);
        let answer = self.post(Request::Join { token, nonce, lost }.to_json());
        Answer::read(&answer).map_or_else(|it| it.name(), |_| "none")
    }
}

#[test]
fn the_guide_to_signing_in_is_true() {
    let site = Site::new();
    let relay = site.relay();
    the_guide_is_true(&site.store(&relay.url, LARKSPUR));
}

#[test]
fn each_bad_token_is_refused_by_name_and_the_invite_still_works() {
    let agency = Agency::new(&[]);
    let (provider, nonce) = (&agency.provider, SignIn::begin().nonce());
    let good = provider.claims("101", &nonce);
    let with = |claim: &str, value: Value| {
        let mut claims = good.clone();
        claims[claim] = value;
        claims
            .as_object_mut()
            .unwrap()
            .retain(|_, it| !it.is_null());
        provider.sign(&claims)
    };
    let encode = |it: &Value| BASE64URL_NOPAD.encode(it.to_string().as_bytes());
    let with_secret = |id: &str, secret: &[u8]| {
        let mut header = Header::new(Algorithm::HS256);
        header.kid = Some(id.into());
        jsonwebtoken::encode(&header, &good, &EncodingKey::from_secret(secret).unwrap()).unwrap()
    };
    let public_key = BASE64URL_NOPAD
        .decode(provider.public_key().as_bytes())
        .unwrap();
    let (now, other) = (get_current_timestamp(), Provider::start());
    let eves = provider.token("102", &nonce);
    let altered = eves.replace(eves.split('.').nth(1).unwrap(), &encode(&good));
    let cases = [
        (with("exp", json!(now - 600)), "TokenExpired"),
        (with("iat", json!(now - 7200)), "TokenExpired"),
        (with("iat", json!(now + 2000)), "TokenExpired"),
        (with("nbf", json!(now + 2000)), "TokenExpired"),
        (with("exp", Value::Null), "BadToken"),
        (with("iat", Value::Null), "BadToken"),
        (with("aud", Value::Null), "BadToken"),
        (with("iss", json!([provider.issuer()])), "BadToken"),
        (other.token("101", &nonce), "ForeignToken"),
        (with("aud", json!("payroll")), "ForeignToken"),
        (with("aud", json!([CLIENT, "payroll"])), "ForeignToken"),
        (with("aud", json!([])), "ForeignToken"),
        (with("azp", json!("payroll")), "ForeignToken"),
        (with("nonce", json!(SignIn::begin().nonce())), "WrongNonce"),
        (with("nonce", Value::Null), "WrongNonce"),
        (other.sign(&good), "BadToken"),
        (altered, "BadToken"),
        (
            format!("{}.{}.", encode(&json!({ "alg": "none" })), encode(&good)),
            "BadToken",
        ),
        (with_secret(&provider.public_key(), &public_key), "BadToken"),
        (with_secret("shared", b"shared"), "BadToken"),
        (with("groups", json!("g".repeat(20_000))), "BadToken"),
        (String::new(), "BadToken"),
        (with("sub", json!("999")), "UnknownUser"),
        (with("sub", json!("101' OR '1")), "UnknownUser"),
    ];
    for (index, (token, name)) in cases.iter().enumerate() {
        assert_eq!(agency.refusal(token, &nonce), *name, "case {index}");
    }
    assert_eq!(
        agency.refusal(&with("nonce", json!("short")), "short"),
        "WrongNonce"
    );
    assert_eq!(
        Answer::read(&agency.post("[".into())).unwrap_err().name(),
        "BadToken"
    );
    let phone = agency.site.device("phone");
    phone.ok(&["sign-in", "nonce"]);
    assert_eq!(
        agency.service.join(&phone, &"x".repeat(1 << 20)).error(),
        "BadToken"
    );
    assert_eq!(phone.error(&["status"]), "NoDevice");

    // A client that sends half a request holds nobody up.
    let mut idle = TcpStream::connect(agency.service.url.trim_start_matches("http://")).unwrap();
    idle.write_all(b"POST / HTTP/1.1\r\nContent-Length: 100\r\n\r\n{")
        .unwrap();
    provider.change_key();
    assert_eq!(agency.joined("101", "phone").count("note"), 1);
    assert_eq!(
        agency.refusal(&eves, &nonce),
        "BadToken",
        "the old key is withdrawn"
    );
}

#[test]
fn a_token_serves_one_device_once_even_if_the_service_is_killed() {
    let agency = Agency::new(&[]);
    let (sign_in, thief) = (SignIn::begin(), SignIn::begin());
    let token = agency.provider.token("101", &sign_in.nonce());
    assert_eq!(agency.refusal(&token, &thief.nonce()), "WrongNonce");
    // The same request again is a device whose answer was lost, or a thief who cannot open it.
    let answer = agency.post(sign_in.request(&token, false).unwrap());
    assert_eq!(
        thief.open(&answer, false).unwrap_err().name(),
        "SignInUnavailable"
    );

    let agency = agency.kill_and_start_the_service();
    let resumed = sign_in.secret().parse().unwrap();
    let folder = agency.site.path("phone");
    let phone = circlestore::Device::sign_in(
        &folder,
        &agency.service.url,
        &resumed,
        &token,
        Options::default(),
    );
    assert_eq!(
        phone
            .unwrap()
            .query("SELECT * FROM note", &[])
            .unwrap()
            .rows
            .len(),
        1
    );
    assert_eq!(agency.refusal(&token, &sign_in.nonce()), "TokenReplayed");

    let agency = agency.kill_and_start_the_service();
    assert_eq!(agency.refusal(&token, &sign_in.nonce()), "TokenReplayed");
    let again = agency
        .gate
        .run_with_input(&["sign-in", "hold", "-"], NO_CODES)
        .ok();
    assert_eq!(again["lacking"], 0);
    assert_eq!(
        agency.gate.count("local__held_invite"),
        2,
        "a used invite is deleted"
    );
}

#[test]
fn a_further_device_needs_her_approval_and_revokes_nothing() {
    let agency = Agency::new(&[]);
    let (phone, eve) = (agency.joined("101", "phone"), agency.joined("102", "eve"));
    assert_eq!(
        agency.approve(&phone, "tablet", &[]).error(),
        "BadCode",
        "it has not logged in"
    );
    assert_eq!(agency.sign_in("101", "tablet").error(), "ApprovalNeeded");
    assert_eq!(
        agency.approve(&eve, "tablet", &[]).error(),
        "BadCode",
        "it is not hers"
    );
    let mistyped = [
        "sign-in",
        "approve",
        &agency.service.url,
        "0000-0000-0000-0000-0000-000",
    ];
    assert_eq!(phone.error(&mistyped), "BadCode");
    assert_eq!(phone.count("circlestore_codes WHERE kind = 'link'"), 0);

    let agency = agency.kill_and_start_the_service();
    agency.approve(&phone, "tablet", &[]).ok();
    let agency = agency.kill_and_start_the_service();
    assert_eq!(agency.sign_in("101", "stranger").error(), "ApprovalNeeded");
    let tablet = agency.site.device("tablet");
    let nonce = tablet.field(&["sign-in", "nonce"], "nonce");
    let token = agency.provider.token("101", &nonce);
    let joined = agency.service.join(&tablet, &token).ok();
    assert_eq!(joined["other_devices"], json!([phone.status()["device"]]));
    assert_eq!(agency.refusal(&token, &nonce), "TokenReplayed");
    assert_eq!(agency.service.join(&tablet, &token).error(), "DeviceExists");
    assert_agree(&[&phone, &tablet, &agency.ada]);
    assert_eq!(
        [
            phone.count("note"),
            tablet.count("note"),
            agency.gate.count("note")
        ],
        [1, 1, 0]
    );
}

#[test]
fn someone_who_has_lost_her_devices_needs_an_admin_and_then_her_manager() {
    let agency = Agency::new(&[]);
    agency.joined("101", "lost");
    let (ada, new) = (&agency.ada, agency.site.device("new"));
    let token = agency.provider.log_in("101", &new);
    let join = || new.run_with_input(&["sign-in", "join", "--lost", &agency.service.url], &token);
    assert_eq!(join().error(), "ApprovalNeeded");
    let eve = agency.joined("102", "eve");
    assert_eq!(
        agency.approve(&eve, "new", &["--replace", "Dan"]).error(),
        "NotPermitted"
    );
    agency.approve(ada, "new", &["--replace", "Dan"]).ok();
    let joined = join().ok();
    assert_eq!(new.count("note"), 0);
    ada.sync();
    let number = joined["safety_number"].as_str().unwrap();
    ada.ok(&["circle", "confirm", "Dan", "--safety-number", number]);
    ada.sync();
    new.sync();
    assert_eq!(new.count("note"), 1);
}

#[test]
fn a_new_device_takes_no_link_from_the_service_or_from_an_admin_whom_she_asked_for_a_replacement() {
    let agency = Agency::new(&[]);
    let sign_in = SignIn::begin();
    let link: Code = agency.gate.field(&["link"], "code").parse().unwrap();
    let sealed = sign_in
        .nonce()
        .parse::<Nonce>()
        .unwrap()
        .seal(&link, &SystemEntropy);
    let open = |answer: Answer, lost| {
        let opened = sign_in.open(json!(answer).to_string().as_bytes(), lost);
        opened.map_or_else(|it| it.name(), |it| it.kind.name())
    };
    assert_eq!(
        open(Answer::Invite(sealed.clone()), false),
        "WrongKindOfCode"
    );
    assert_eq!(open(Answer::Approved(sealed), false), "SignInUnavailable");

    let ada = circlestore::Device::open(&agency.ada.folder, Options::default()).unwrap();
    let link_for = |sign_in: &SignIn| {
        let approval = Approval {
            device: &ada,
            code: &sign_in.approval_code(),
            replaces: None,
        };
        let request: Value = serde_json::from_str(&approval.queue().unwrap().1).unwrap();
        Answer::Approved(
            request["approve"]["code"]["sealed"]
                .as_str()
                .unwrap()
                .into(),
        )
    };
    assert_eq!(open(link_for(&sign_in), true), "WrongKindOfCode");
    assert_eq!(open(link_for(&SignIn::begin()), false), "SignInUnavailable");
    assert_eq!(open(link_for(&sign_in), false), "link");
}

#[test]
fn a_leaver_is_refused_by_name_and_a_new_hire_gets_in_once_her_invite_is_held() {
    let agency = Agency::new(&[]);
    agency.joined("101", "dan");
    let apply = |staff: &str, flags: &[&str]| {
        let file = agency.site.file("staff.csv", staff);
        (agency.ada).text(
            &[
                &["directory", "apply", &file, "--json", "--revoke", "--force"],
                flags,
            ]
            .concat(),
        )
    };
    let staff = "id,name,circle,role\n103,Fay,north,\n104,Gus,north,\n";
    let codes = apply(staff, &[]);
    assert_eq!(agency.sign_in("101", "dan2").error(), "Suspended");
    assert_eq!(agency.sign_in("102", "eve").error(), "InviteEnded");
    assert_eq!(agency.sign_in("104", "gus").error(), "InviteEnded");
    apply(staff, &["--grace", "0"]);
    assert_eq!(agency.sign_in("101", "dan2").error(), "AccessLost");

    let hold = |printed: &str| (agency.gate).run_with_input(&["sign-in", "hold", "-"], printed);
    assert_eq!(hold("id,name,code\n").error(), "BadUsage");
    let admins = agency.ada.text(&["invite", "Hal", "--admin", "--json"]);
    assert_eq!(hold(&admins).ok()["skipped"], 1);
    assert_eq!(hold(&codes).ok()["held"], 1);
    assert_eq!(agency.joined("104", "gus").count("note"), 1);
}

#[test]
fn an_unused_invite_is_withheld_while_its_id_has_another_name_or_is_not_listed() {
    let agency = Agency::new(&[]);
    let apply = |staff: &str, flags: &[&str]| {
        let file = agency.site.file("staff.csv", staff);
        agency
            .ada
            .ok(&[&["directory", "apply", &file], flags].concat())
    };
    let withheld_after = |printed: &Value| {
        let held = (agency.gate).run_with_input(&["sign-in", "hold", "-"], printed.to_string());
        held.ok()["withheld"].take()
    };
    let earlier = apply(STAFF, &[]);
    for staff in [
        STAFF.replace("Dan", "Zed"),
        STAFF.replace("101,Dan,north,\n", ""),
    ] {
        assert_eq!(withheld_after(&apply(&staff, &[])), 1);
        assert_eq!(withheld_after(&earlier), 1);
        assert_eq!(withheld_after(&apply(STAFF, &["--dry-run"])), 1);
        assert_eq!(agency.sign_in("101", "zed").error(), "InviteEnded");
    }
    agency.joined("102", "eve");
    assert_eq!(withheld_after(&apply(STAFF, &[])), 0);
    agency.joined("101", "dan");
}

#[test]
fn a_device_whose_invite_went_to_her_other_one_logs_in_again_and_is_approved() {
    let agency = Agency::new(&[]);
    let tablet = agency.site.device("tablet");
    let nonce = tablet.field(&["sign-in", "nonce"], "nonce");
    let token = agency.provider.token("101", &nonce);
    assert_eq!(agency.refusal(&token, &nonce), "none");
    let phone = agency.joined("101", "phone");
    assert_eq!(
        agency.service.join(&tablet, &token).error(),
        "TokenReplayed"
    );
    assert_eq!(agency.sign_in("101", "tablet").error(), "ApprovalNeeded");
    agency.approve(&phone, "tablet", &[]).ok();
    assert_eq!(agency.joined("101", "tablet").count("note"), 1);
}

#[test]
fn the_service_ends_when_it_is_put_in_a_circle() {
    let agency = Agency::new(&[]);
    agency.ada.change(&["circle", "add", "north", "gate"]);
    let ended = agency.service.process.wait();
    assert!(ended.stderr.contains("NotPermitted"), "{ended:#?}");
}

#[test]
fn held_invites_outlast_the_suspension_of_the_device_that_made_them() {
    let agency = Agency::new(&[]);
    let bea = agency.ada.enrol(&["invite", "bea", "--admin"], "bea");
    bea.change(&[
        "revoke",
        "--device",
        &agency.ada.field(&["status"], "device"),
    ]);
    let agency = agency.kill_and_start_the_service();
    (agency
        .gate
        .run_with_input(&["sign-in", "hold", "-"], NO_CODES))
    .ok();
    bea.change(&[
        "reinstate",
        &bea.rows("SELECT id FROM circlestore_proposals")[0],
    ]);
    agency.ada.sync();
    assert_eq!(agency.joined("101", "dan").count("note"), 1);
}

#[test]
fn a_claim_that_says_it_is_unverified_names_nobody() {
    let agency = Agency::new(&["--claim", "email"]);
    let nonce = SignIn::begin().nonce();
    let refusal = |email: Value, verified: Value| {
        let mut claims = agency.provider.claims("101", &nonce);
        (claims["email"], claims["email_verified"]) = (email, verified);
        claims
            .as_object_mut()
            .unwrap()
            .retain(|_, it| !it.is_null());
        agency.refusal(&agency.provider.sign(&claims), &nonce)
    };
    assert_eq!(refusal(Value::Null, json!(true)), "BadToken");
    assert_eq!(refusal(json!("102"), Value::Null), "BadToken");
    assert_eq!(refusal(json!("102"), json!(false)), "BadToken");
    assert_eq!(refusal(json!(102), json!(true)), "none");
}

#[test]
fn the_service_runs_only_without_rights_and_ends_when_it_is_revoked() {
    let agency = Agency::new(&[]);
    let start = |device: &Device, issuer: &str| {
        device.error(&[
            "sign-in",
            "--listen",
            "127.0.0.1:0",
            "--client-id",
            CLIENT,
            "--issuer",
            issuer,
        ])
    };
    let issuer = agency.provider.issuer();
    assert_eq!(start(&agency.ada, &issuer), "NotPermitted");
    assert_eq!(start(&agency.joined("101", "dan"), &issuer), "NotPermitted");
    assert_eq!(
        start(&agency.gate, &format!("{issuer}/other")),
        "SignInUnavailable"
    );
    agency.ada.change(&["revoke", "gate"]);
    let ended = agency.service.process.wait();
    assert!(ended.stderr.contains("AccessLost"), "{ended:#?}");
    let held = agency
        .gate
        .run(&["sql", "SELECT * FROM local__held_invite"]);
    assert!(held.stdout.contains("no such table"), "{held:#?}");
}

#[test]
fn after_a_relay_is_restored_those_who_had_signed_in_go_on_and_the_others_can() {
    let mut agency = Agency::new(&[]);
    let (backup, restored) = (agency.site.path("backup"), agency.site.path("restored"));
    let copy = |verb: &str, data: &std::path::Path| {
        Ran::of(
            circlestore(&[verb, "--json"])
                .arg(&backup)
                .arg("--data")
                .arg(data),
        )
        .ok()
    };
    copy("backup", &agency.relay.data);
    let dan = agency.joined("101", "dan");
    agency.joined("103", "fay");
    agency.ada.sync();
    agency.ada.change(&["revoke", "Fay"]);
    agency.relay.kill();
    copy("restore", &restored);
    agency.relay.data = restored;
    agency.relay.start();
    assert_eq!(agency.sign_in("102", "eve").error(), "SignInUnavailable");

    let everyone = [&agency.ada, &dan, &agency.gate];
    everyone.iter().for_each(|it| drop(it.run(&["sync"])));
    agency.ada.ok(&["restart"]);
    crate::rig::eventually("all have resumed", || {
        everyone.map(|it| it.run(&["sync"]).status.success()) == [true; 3]
    });
    assert_eq!(agency.sign_in("103", "fay2").error(), "AccessLost");
    assert_eq!(agency.sign_in("101", "dan2").error(), "ApprovalNeeded");
    let eve = agency.joined("102", "eve");
    assert_agree(&[&agency.ada, &dan, &eve]);
    assert_eq!(eve.count("note"), 1);
}
