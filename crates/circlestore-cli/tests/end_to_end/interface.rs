//! What scripts rely on: names, JSON shapes, exit codes and streams.

use std::process::Stdio;

use serde_json::{Value, json};

use crate::{
    NOTES, item,
    rig::{LARKSPUR, Ran, Site, circlestore},
};

fn keys(value: &Value) -> Vec<&str> {
    value
        .as_object()
        .unwrap()
        .keys()
        .map(String::as_str)
        .collect()
}

#[test]
fn each_command_prints_its_documented_shape() {
    let site = Site::new();
    let (relay, ada, ben) = (site.relay(), site.device("ada"), site.device("ben"));
    let schema = site.file("schema.sql", NOTES);
    assert_eq!(
        keys(&ada.ok(&[
            "init", "--relay", &relay.url, "--schema", &schema, "--user", "ada"
        ])),
        ["store"]
    );
    assert_eq!(keys(&ada.ok(&["link"])), ["code"]);
    let joined = ben.ok(&["join", &ada.field(&["invite", "ben"], "code")]);
    assert_eq!(
        keys(&joined),
        [
            "user",
            "device",
            "kind",
            "other_devices",
            "safety_number",
            "unconfirmed",
            "custodian"
        ]
    );
    ada.sync();

    let circle = ada.field(&["circle", "create", "team"], "id");
    assert_eq!(
        ada.rows("SELECT id, name, state FROM circlestore_circles"),
        [format!("{circle}|team|ready")]
    );
    let migration = site.file("migration.sql", "ALTER TABLE item ADD COLUMN colour TEXT");
    for words in [
        &[
            "circle",
            "add",
            &circle,
            joined["user"].as_str().unwrap(),
            "--manager",
        ][..],
        &["circle", "remove", "team", "ben"],
        &["revoke", "--device", joined["device"].as_str().unwrap()],
        &["revoke", "ben"],
        &["migrate", &migration],
        &["reset", "team"],
    ] {
        assert_eq!(ada.outcome(&ada.field(words, "id")), "pending", "{words:?}");
    }
    assert_eq!(ada.status()["pending"], 7);
    assert_eq!(
        keys(&ada.ok(&["outbox"])["items"][0]),
        ["id", "kind", "state", "error", "handover", "content"]
    );
    ada.sync();

    let status = ada.status();
    assert_eq!(keys(&status)[..3], ["position", "pending", "audiences"]);
    assert_eq!(
        (&status["pending"], keys(&status["audiences"])),
        (&json!(0), vec!["store", &circle])
    );
    assert_eq!(
        keys(&status["audiences"][&circle])[..3],
        ["state", "epoch", "digest"]
    );
    assert_eq!(
        ada.ok(&["sql", "SELECT 1 AS one"]),
        json!({ "rows": [{ "one": 1 }], "write": null })
    );
    assert_eq!(ada.ok(&["relays"]), json!({ "relays": [relay.url] }));
    let listed = json!([{ "id": circle, "name": "team", "state": "ready", "role": "manager", "members": 1 }]);
    assert_eq!(ada.ok(&["circle", "list"])["circles"], listed);
    assert_eq!(
        keys(&ada.ok(&["circle", "members", "team"])["members"][0]),
        ["user", "name", "role", "waiting"]
    );
    assert_eq!(ada.ok(&["users"])["users"][0]["devices"], status["device"]);
}

#[test]
fn json_is_taken_anywhere_on_the_line() {
    let site = Site::new();
    let relay = site.relay();
    let folder = site.store(&relay.url, NOTES).folder;
    let words = ["-C", folder.to_str().unwrap(), "circle", "create", "team"];
    for place in [0, 2, 3, 4, 5] {
        let words = [&words[..place], &["--json"], &words[place..]].concat();
        assert_eq!(keys(&Ran::of(&mut circlestore(&words)).ok()), ["id"]);
    }
    let commented = ["sql", "--json", "-- first\nSELECT 2 AS n", "-C", words[1]];
    assert_eq!(
        Ran::of(&mut circlestore(&commented)).ok()["rows"],
        json!([{ "n": 2 }])
    );
    assert!(Ran::of(&mut circlestore(&["--help", "--json"])).ok()["help"].is_string());
}

#[test]
fn values_reach_another_device_and_its_json_without_loss() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(
        "INSERT INTO item (id, body) VALUES ('a', 9223372036854775807), ('b', -9223372036854775808), ('c', x'00ff'),
         ('d', 0.1 + 0.2), ('e', 1.0), ('f', 9e999), ('g', 'é' || char(0, 27, 128512)), ('h', NULL), ('i', x'')",
    );
    let printed = ada
        .invite("ben")
        .run(&["sql", "SELECT body AS v FROM item ORDER BY id"])
        .stdout;
    let values = r#"9223372036854775807 -9223372036854775808 {"blob":"00ff"} 0.30000000000000004 1.0 {"real":"inf"} "é\u0000\u001b😀" null {"blob":""}"#;
    let rows: Vec<_> = values
        .split(' ')
        .map(|value| format!(r#"{{"v":{value}}}"#))
        .collect();
    assert_eq!(
        printed,
        format!("{{\"rows\":[{}],\"write\":null}}\n", rows.join(","))
    );
    assert_eq!(
        ada.ok(&["sql", "SELECT 1 AS a, 2 AS a"])["rows"],
        json!([{ "a": 1, "a:1": 2 }])
    );
}

#[test]
fn no_form_of_a_row_loses_a_column() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let sql = "SELECT 1 AS a, 2 AS a, 3 AS 'a:1'";
    for command in [
        &["sql", sql][..],
        &["watch", "--offline", "--count", "1", sql],
    ] {
        assert_eq!(
            ada.ok(command)["rows"],
            json!([{ "a": 1, "a:2": 2, "a:1": 3 }])
        );
        let arrays = ada.ok(&[command, &["--arrays"]].concat());
        assert_eq!(
            (&arrays["columns"], &arrays["rows"]),
            (&json!(["a", "a", "a:1"]), &json!([[1, 2, 3]]))
        );
    }
}

#[test]
fn a_row_cannot_drive_its_readers_terminal() {
    let site = Site::new();
    let relay = site.relay();
    let table = site
        .store(&relay.url, NOTES)
        .text(&["sql", "SELECT char(27) || '[2J' AS body"]);
    assert!(
        table.contains("\\u{1b}[2J") && !table.contains('\u{1b}'),
        "{table}"
    );
}

#[test]
fn a_row_that_a_live_querys_error_quotes_cannot_drive_the_terminal() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.ok(&["sql", "INSERT INTO item (id) VALUES (char(27) || '[2J')"]);
    let error = ada.text(&[
        "watch",
        "--offline",
        "--count",
        "1",
        "SELECT json_extract('{}', id) FROM item",
    ]);
    assert!(
        error.contains("[2J") && !error.contains('\u{1b}'),
        "{error}"
    );
}

#[test]
fn sync_tells_what_lost_and_the_outbox_keeps_it_until_dismissed() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let claim = |id| format!("INSERT INTO item (id, code) VALUES ('{id}', 'X')");
    let (_, lost, _) = (
        ada.write(&claim("a")),
        ben.write(&claim("b")),
        cleo.write(&claim("c")),
    );
    ada.sync();

    assert_eq!(
        ben.sync()["lost"],
        json!([{ "id": lost, "kind": "write", "error": "UniqueTaken" }])
    );
    assert!(
        cleo.text(&["sync"])
            .contains("UniqueTaken: choose another value")
    );
    assert_eq!(ben.sync()["lost"], json!([]));
    assert_eq!(ben.ok(&["conflicts"])["conflicts"][0]["content"]["id"], "b");
    assert_eq!(
        ben.ok(&["outbox"])["items"][0]["content"][0]["content"]["code"],
        "X"
    );

    assert_eq!(
        ben.error(&["dismiss", &ben.write(&item("pending"))]),
        "UnknownItem"
    );
    ben.ok(&["dismiss", &lost]);
    assert_eq!(ben.outcome(&lost), "");
    assert_eq!(cleo.ok(&["dismiss", "--all"])["dismissed"], 1);
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, LARKSPUR);
    for words in [
        &["sql", "SELECT 1"][..],
        &["status", "--json"],
        &["sync", "--follow"],
        &["--help"],
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let ran = ada
            .plain(words)
            .stdout(writer)
            .stderr(Stdio::piped())
            .output()
            .unwrap();
        assert!(
            ran.status.success() && ran.stderr.is_empty(),
            "{words:?}: {ran:?}"
        );
    }
}

#[test]
#[cfg(target_os = "linux")]
fn output_that_cannot_be_written_is_a_failure() {
    let site = Site::new();
    let mut check = circlestore(&[
        "schema",
        "check",
        &site.file("schema.sql", LARKSPUR),
        "--json",
    ]);
    let ran = check
        .stdout(std::fs::File::create("/dev/full").unwrap())
        .output()
        .unwrap();
    assert_eq!(ran.status.code(), Some(1));
    assert!(
        String::from_utf8_lossy(&ran.stderr).starts_with("SystemFailed"),
        "{ran:?}"
    );
}
