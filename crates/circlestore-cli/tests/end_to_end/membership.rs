//! Invites, links, roles, removal, leaving, revoking and rejoining.

use std::{
    io,
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    thread,
};

use serde_json::json;

use crate::{
    NOTES, item, note,
    rig::{Site, assert_agree},
};

const NOTE_IDS: &str = "SELECT id FROM note ORDER BY id";

#[test]
fn a_code_works_once_expires_and_dies_with_its_maker() {
    let site = Site::new();
    let relay = site.relay();
    let (ada, late) = (site.store(&relay.url, NOTES), site.device("late"));
    let code = ada.field(&["invite", "ben", "--admin"], "code");
    let ben = site.device("ben");
    let joined = ben.ok(&["join", &code]);
    assert_eq!(
        ben.ok(&["join", &code]),
        joined,
        "the same device may run it again"
    );
    assert_eq!(late.error(&["join", &code]), "InviteEnded");
    assert_eq!(
        late.error(&[
            "join",
            &ada.field(&["invite", "cleo", "--expires-in", "0"], "code")
        ]),
        "InviteEnded"
    );

    let orphaned = ben.field(&["invite", "dan"], "code");
    ada.sync();
    assert_eq!(ada.change(&["revoke", "ben"]), "rejected NeedsConsent");
    ben.ok(&["revoke", "ben"]);
    ben.sync();
    assert_eq!(late.error(&["join", &orphaned]), "InviteEnded");
    late.ok(&["join", &ada.field(&["invite", "eve"], "code")]);
    assert_eq!(
        late.rows("SELECT name FROM circlestore_users ORDER BY name"),
        ["ada", "eve"]
    );
}

#[test]
fn a_linked_device_reads_its_users_circles_until_it_alone_is_revoked() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let circle = ben.circle("team", &[]);
    ben.write(&note(&circle, "before"));
    let phone = ben.link("phone");
    assert_eq!(
        (phone.rows(NOTE_IDS), &phone.status()["user"]),
        (vec!["before".into()], &ben.status()["user"])
    );

    let unsent = phone.write(&note(&circle, "unsent"));
    assert_eq!(
        ben.change(&["revoke", "--device", &phone.field(&["status"], "device")]),
        "applied"
    );
    ben.write(&note(&circle, "later"));
    assert_agree(&[&ada, &ben]);
    assert_eq!(phone.sync()["revoked"], true);
    assert_eq!(
        (phone.count("note"), phone.outcome(&unsent)),
        (0, "rejected AccessLost".into())
    );
    assert_eq!(phone.error(&["sql", &item("i")]), "NotAMember");
    assert_eq!(ben.rows(NOTE_IDS), ["before", "later"]);
}

#[test]
fn each_role_may_do_only_its_own_work() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let [ben, cleo, dan] = ["ben", "cleo", "dan"].map(|name| ada.invite(name));
    let circle = ben.circle("team", &["cleo"]);
    assert_agree(&[&ada, &ben, &cleo, &dan]);

    assert_eq!(ben.error(&["invite", "eve"]), "NotPermitted");
    assert_eq!(
        ben.error(&[
            "migrate",
            &site.file("more.sql", "CREATE TABLE t (id TEXT PRIMARY KEY)")
        ]),
        "NotPermitted"
    );
    assert_eq!(ben.change(&["revoke", "dan"]), "rejected NotPermitted");
    assert_eq!(
        cleo.change(&["circle", "add", "team", "dan"]),
        "rejected NotPermitted"
    );
    assert_eq!(
        cleo.change(&["circle", "remove", "team", "ben"]),
        "rejected NotPermitted"
    );
    assert!(
        ada.change(&["circle", "add", &circle, "ada"])
            .starts_with("rejected")
    );
    assert!(
        dan.change(&["circle", "add", &circle, "dan"])
            .starts_with("rejected")
    );
    assert_eq!(ada.change(&["revoke", "ada"]), "rejected LastAdmin");
    assert_eq!(dan.ok(&["circle", "list"])["circles"], json!([]));
    assert_eq!(
        ada.ok(&["circle", "list"])["circles"][0]["state"],
        "outside"
    );

    assert_eq!(
        ben.change(&["circle", "add", "team", "cleo", "--manager"]),
        "applied"
    );
    assert_eq!(cleo.change(&["circle", "add", "team", "dan"]), "applied");
    assert_eq!(ada.change(&["circle", "remove", &circle, "ben"]), "applied");
    assert_eq!(cleo.change(&["circle", "leave", "team"]), "applied");
    assert_eq!(cleo.count("circlestore_circles"), 0);
    dan.sync();
    assert_eq!(
        dan.rows("SELECT name, role FROM circlestore_members WHERE audience != 'store'"),
        ["dan|manager"]
    );
}

#[test]
fn a_removal_hides_rows_and_rejoining_brings_back_the_gap() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let circle = ada.circle("team", &["ben"]);
    assert_eq!(ben.sync()["joined"], json!([circle]));
    ben.write(&note(&circle, "1 his own"));
    assert_agree(&[&ben, &ada]);

    let (unsent, public) = (
        ben.write(&note(&circle, "unsent")),
        ben.write(&item("public")),
    );
    ada.ok(&["circle", "remove", "team", "ben"]);
    ada.write(&note(&circle, "2 in the gap"));
    ada.sync();
    let account = ben.sync();
    assert_eq!(account["hidden"], json!([circle]));
    assert_eq!(
        account["rejected"],
        json!([{ "id": unsent, "kind": "write", "error": "AccessLost" }])
    );
    assert_eq!(
        (ben.count("note"), ben.outcome(&public)),
        (0, "applied".into())
    );
    assert_eq!(
        ben.ok(&["outbox"])["items"][0]["content"][0]["content"]["id"],
        "unsent"
    );
    assert_eq!(ben.error(&["sql", &note(&circle, "refused")]), "NotAMember");

    assert_eq!(ada.change(&["circle", "add", "team", "ben"]), "applied");
    assert_agree(&[&ada, &ben]);
    assert_eq!(ben.rows(NOTE_IDS), ["1 his own", "2 in the gap"]);
}

#[test]
fn an_add_that_was_decided_before_a_removal_is_superseded() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    ada.circle("team", &[]);
    ada.change(&["circle", "add", "team", "ben", "--manager"]);
    ben.sync();
    let stale = ben.field(&["circle", "add", "team", "cleo"], "id");
    ada.change(&["circle", "add", "team", "cleo"]);
    ada.change(&["circle", "remove", "team", "cleo"]);
    assert!(ben.text(&["sync"]).contains("Superseded"));
    assert_eq!(
        (ben.outcome(&stale), &cleo.sync()["joined"]),
        ("rejected Superseded".into(), &json!([]))
    );
}

#[test]
fn revoking_many_users_is_one_change_and_one_new_key() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let names: Vec<_> = (0..12).map(|number| format!("nurse{number}")).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    let nurses: Vec<_> = names.iter().map(|name| ada.invite(name)).collect();
    let circle = ada.circle("team", &names);
    ada.write(&format!("{}; {}", item("before"), note(&circle, "before")));
    assert_agree(&[&ada].into_iter().chain(&nurses).collect::<Vec<_>>());

    let epoch = || {
        ada.status()["audiences"]["store"]["epoch"]
            .as_u64()
            .unwrap()
    };
    let before = epoch();
    assert_eq!(ada.change(&[&["revoke"], &names[1..]].concat()), "applied");
    // Sealed only when it is sent, so with the new keys.
    nurses[0].write(&format!("{}; {}", item("later"), note(&circle, "later")));
    assert_agree(&[&nurses[0], &ada]);
    assert_eq!(
        (epoch(), ada.count("item"), ada.count("note")),
        (before + 1, 2, 2)
    );
    for revoked in &nurses[1..] {
        assert_eq!(revoked.sync()["hidden"], json!(["store", circle]));
        assert_eq!((revoked.count("item"), revoked.count("note")), (0, 0));
    }
}

/// The URL of a proxy that carries one connection to a relay, and hangs up on every later one.
fn proxy_for_one_connection(relay: SocketAddr) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    let carry = |mut from: TcpStream, mut to: TcpStream| {
        thread::spawn(move || {
            let _ = io::copy(&mut from, &mut to);
            let _ = to.shutdown(Shutdown::Write);
        })
    };
    thread::spawn(move || {
        let (near, far) = (
            listener.accept().unwrap().0,
            TcpStream::connect(relay).unwrap(),
        );
        carry(near.try_clone().unwrap(), far.try_clone().unwrap());
        carry(far, near);
        listener.incoming().for_each(drop);
    });
    url
}

#[test]
fn a_paper_key_that_stays_in_the_outbox_is_printed() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.ok(&["relays", &proxy_for_one_connection(relay.address)]);
    let code = ada.field(&["paper-key"], "code");
    let state = "SELECT state FROM circlestore_outbox WHERE kind = 'paper'";
    assert_eq!(ada.rows(state), ["pending"]);

    ada.ok(&["relays", &relay.url]);
    ada.sync();
    site.device("again")
        .ok(&["join", "--expect", "paper", &code, "--relay", &relay.url]);
}

#[test]
fn a_store_whose_init_was_cut_short_can_still_get_its_custodian() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let code = ada.field(&["paper-key", "--custodian", "vault"], "code");
    let vault = site.device("vault");
    assert_eq!(
        vault.field(&["join", "--expect", "paper", &code], "custodian"),
        "vault"
    );
}

#[test]
fn replacement_codes_for_all_of_a_circles_members_need_destroy() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ann, bea) = (ada.invite("ann"), ada.invite("bea"));
    ann.sync();
    ann.circle("team", &["bea"]);
    bea.sync();
    ada.ok(&["invite", "--replace", "ann"]);
    let second = ada.command(&["invite", "--replace", "bea"]).output();
    assert!(
        !second.unwrap().status.success(),
        "the second code needed no --destroy"
    );
}

#[test]
fn a_paper_key_that_is_rejected_leaves_one_json_value() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let paper = ben.field(&["paper-key"], "code");
    ada.change(&["revoke", "--device", &ben.field(&["status"], "device")]);
    let held = site.device("held");
    held.ok(&["join", "--expect", "paper", &paper]);
    // Only the first is known beforehand to fail.
    let attempts = [
        (&held, &["--json", "paper-key"][..], "error"),
        (
            &ada,
            &["--json", "paper-key", "--custodian", "vault"],
            "code",
        ),
    ];
    for (device, words, field) in attempts {
        let printed = device.command(words).output().unwrap();
        let value: serde_json::Value = serde_json::from_slice(&printed.stdout).unwrap();
        assert!(
            !printed.status.success() && value[field].is_string(),
            "{value}"
        );
    }
}

#[test]
fn revoking_someone_who_has_no_device_ends_her_replacement_code() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.change(&[
        "revoke",
        "--device",
        &ada.invite("ben").field(&["status"], "device"),
    ]);
    let code = ada.field(&["invite", "--replace", "ben"], "code");
    assert_eq!(ada.change(&["revoke", "ben"]), "applied");
    let refusal = site
        .device("new")
        .error(&["join", "--expect", "replacement", &code]);
    assert_eq!(refusal, "InviteEnded");
}

#[test]
fn a_paper_key_that_could_not_be_printed_is_not_logged() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let full = std::fs::File::options().write(true).open("/dev/full");
    let printed = ada.command(&["paper-key"]).stdout(full.unwrap()).output();
    assert!(!printed.unwrap().status.success());
    ada.sync();
    let keys = ada.count("circlestore_codes WHERE kind = 'paper'");
    assert_eq!(keys, 0, "a key that nobody has is logged");
}

#[test]
fn a_name_that_has_come_to_fit_two_people_since_the_last_sync_adds_neither() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (sam, ann) = (ada.invite("sam"), ada.invite("ann"));
    ann.circle("team", &[]);
    ada.ok(&["invite", "sam"]);
    ann.run(&["circle", "add", "team", "sam"]);
    ann.run(&["sync"]);
    sam.sync();
    assert_eq!(
        sam.count("circlestore_circles"),
        0,
        "the name was taken for the first Sam"
    );
}

#[test]
fn a_custodian_whose_key_could_not_be_printed_can_be_named_again() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let name = ["paper-key", "--custodian", "vault"];
    let full = std::fs::File::options().write(true).open("/dev/full");
    let printed = ada.command(&name).stdout(full.unwrap()).output();
    assert!(!printed.unwrap().status.success());
    ada.sync();
    assert_eq!(ada.count("circlestore_users WHERE custodian"), 0);
    ada.ok(&name);
}

#[test]
fn a_code_that_could_not_be_printed_is_cancelled() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.invite("ann");
    for command in [
        &["link"][..],
        &["invite", "sam"],
        &["invite", "--replace", "ann"],
    ] {
        let full = std::fs::File::options().write(true).open("/dev/full");
        let printed = ada.command(command).stdout(full.unwrap()).output();
        assert!(!printed.unwrap().status.success());
        ada.sync();
        assert_eq!(ada.count("circlestore_codes"), 0, "{command:?}");
    }
}

#[test]
fn a_revocation_by_a_name_that_has_come_to_fit_two_people_is_rejected_and_one_by_id_is_not() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (sam, bea) = (ada.invite("sam"), ada.invite("bea"));
    ada.ok(&["admin", "add", "bea"]);
    ada.sync();
    bea.ok(&["invite", "sam"]);
    ada.ok(&["revoke", "sam"]);
    ada.run(&["sync"]);
    assert_eq!(
        ada.count("circlestore_outbox WHERE error = 'AmbiguousName'"),
        1
    );
    assert_eq!(ada.count("circlestore_former_users"), 0);

    bea.ok(&["invite", "sam"]);
    ada.ok(&["revoke", &sam.field(&["status"], "user")]);
    ada.sync();
    assert_eq!(ada.count("circlestore_former_users"), 1);
}

#[test]
fn a_circles_name_that_has_come_to_fit_another_circle_adds_nobody() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (sam, ann) = (ada.invite("sam"), ada.invite("ann"));
    ann.circle("team", &[]);
    ada.sync();
    ada.circle("team", &["ann"]);
    ann.ok(&["circle", "add", "team", "sam"]);
    ann.run(&["sync"]);
    sam.sync();
    assert_eq!(sam.count("circlestore_circles"), 0);
    assert_eq!(
        ann.count("circlestore_outbox WHERE error = 'AmbiguousName'"),
        1
    );
}

#[test]
fn a_namesake_that_the_author_makes_later_or_that_its_target_has_made_stops_no_change() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (sam, ann) = (ada.invite("sam"), ada.invite("ann"));
    ann.circle("nights", &[]);
    ann.ok(&["circle", "add", "nights", "sam"]);
    ann.ok(&["circle", "create", "nights"]);
    ann.circle("team", &["sam"]);
    sam.sync();
    assert_eq!(sam.count("circlestore_circles"), 2);

    let decoy = sam.field(&["circle", "create", "team"], "id");
    assert_eq!(sam.change(&["circle", "add", &decoy, "ann"]), "applied");
    ann.ok(&["circle", "remove", "team", "sam"]);
    ann.sync();
    assert_eq!(ann.count("circlestore_outbox WHERE state = 'rejected'"), 0);
}
