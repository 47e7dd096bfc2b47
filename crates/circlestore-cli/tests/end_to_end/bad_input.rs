//! A wrong flag, schema, statement, code or frame gets a named error, and changes nothing.

use std::{
    io::Write,
    net::{TcpListener, TcpStream},
};

use circlestore_protocol::{
    codec::{decode, encode},
    limits,
    message::{CloseReason, ToDevice},
};
use tungstenite::Message;

use crate::{
    NOTES, item, many_items,
    rig::{LARKSPUR, PATIENCE, Ran, Site, assert_agree, circlestore},
};

#[test]
fn a_wrong_command_line_is_bad_usage() {
    for line in [
        "",
        "frobnicate",
        "status --frobnicate",
        "sql --frobnicate",
        "sync --timeout soon",
        "sync --timeout=-1",
        "sync --timeout 1e99",
        "init --user ada",
        "revoke",
        "revoke --device nonsense",
        "circle add team",
        "relay --data d --listen nowhere",
    ] {
        let ran = Ran::of(circlestore(&["--json"]).args(line.split_whitespace()));
        assert_eq!(
            (ran.error().as_str(), ran.status.code()),
            ("BadUsage", Some(2)),
            "{line}"
        );
    }
}

#[test]
fn a_folder_without_a_device_is_left_as_it_was() {
    let site = Site::new();
    let nobody = site.device("nobody");
    for words in [
        &["status"][..],
        &["sync"],
        &["sql", "SELECT 1"],
        &["link"],
        &["circle", "list"],
    ] {
        assert_eq!(nobody.error(words), "NoDevice");
    }
    assert_eq!(nobody.error(&["join", "cs1_nonsense"]), "BadCode");
    assert!(!nobody.folder.exists());
}

#[test]
fn a_schema_gets_every_error_with_its_place_reason_and_fix() {
    let site = Site::new();
    let file = site.file(
        "schema.sql",
        "CREATE TABLE visit (id TEXT PRIMARY KEY);
         CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, code TEXT UNIQUE,
             visit TEXT REFERENCES visit, PRIMARY KEY (circle, id));
         CREATE TABLE loose (text TEXT) WITHOUT ROWID;",
    );
    let ran = Ran::of(&mut circlestore(&["schema", "check", &file, "--json"]));
    assert_eq!(ran.error(), "KeySpansAudiences");
    let errors = ran.json()["errors"].as_array().unwrap().clone();
    let found: Vec<_> = errors
        .iter()
        .map(|error| format!("{} {}", error["error"], error["place"]["line"]))
        .collect();
    assert_eq!(
        found,
        [
            "\"KeySpansAudiences\" 2",
            "\"HiddenVeto\" 3",
            "\"MissingPrimaryKey\" 4"
        ]
    );

    let shown = Ran::of(&mut circlestore(&["schema", "check", &file])).stderr;
    for text in errors
        .iter()
        .flat_map(|error| [&error["why"], &error["fix"]])
    {
        assert!(shown.contains(text.as_str().unwrap()), "{shown}");
    }
    let init = |file| {
        site.device("ada").error(&[
            "init",
            "--relay",
            "ws://localhost:1",
            "--schema",
            file,
            "--user",
            "a",
        ])
    };
    let (binary, cut) = (
        site.file("binary", [0xff, 0xfe, 0]),
        site.file("cut", &LARKSPUR[..500]),
    );
    let errors = [&file, "absent.sql", &binary, &cut].map(init);
    assert_eq!(
        errors,
        [
            "KeySpansAudiences",
            "UnreadableFile",
            "UnreadableFile",
            "UnsupportedSchema"
        ]
    );
    assert!(!site.path("ada").exists());
}

#[test]
fn a_statement_that_fails_takes_its_whole_script_with_it() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, LARKSPUR);
    ada.write("INSERT INTO patient (id, mrn, name) VALUES ('p', '1', 'Rosa')");
    let medication = |circle| {
        format!("INSERT INTO medication (circle, patient, drug) VALUES ('{circle}', 'p', 'x')")
    };
    for (sql, error) in [
        ("SELEKT 1", "InvalidSql"),
        ("SELECT 'unfinished", "InvalidSql"),
        ("SELECT * FROM absent", "InvalidSql"),
        ("SELECT ?", "InvalidSql"),
        ("BEGIN; SELECT 1", "InvalidSql"),
        ("COMMIT", "InvalidSql"),
        (
            "UPDATE patient SET name = CAST(x'ff' AS TEXT)",
            "InvalidText",
        ),
        (
            "INSERT INTO patient (id, mrn, name) VALUES ('p', '2', 'x')",
            "DuplicateKey",
        ),
        (
            "INSERT OR ROLLBACK INTO patient (mrn, name) VALUES ('1', 'x')",
            "UniqueTaken",
        ),
        (
            "INSERT INTO visit (patient, starts_at) VALUES ('absent', '9')",
            "ParentMissing",
        ),
        ("UPDATE supply SET quantity = -1", "CheckFailed"),
        ("UPDATE patient SET id = 'q'", "KeyIsImmutable"),
        (
            "UPDATE patient SET name = hex(randomblob(2000000))",
            "WriteTooLarge",
        ),
        (&medication("store"), "NotAMember"),
        (&medication("0123456789abcdef01234567"), "NotAMember"),
    ] {
        assert_eq!(
            ada.error(&[
                "sql",
                &format!("INSERT INTO supply (name) VALUES ('gauze');\n{sql}")
            ]),
            error,
            "{sql}"
        );
    }
    assert_eq!(
        ada.run_with_input(&["sql"], b"SELECT '\xff'").error(),
        "UnreadableFile"
    );
    assert_eq!(
        ada.run_with_input(&["sql"], b"DELETE FROM patient\0 WHERE 0")
            .error(),
        "InvalidSql"
    );
    assert!(
        ada.run(&["sql", "SELECT 1;\n\nSELEKT 2"])
            .stdout
            .contains("at line 3")
    );
    assert_eq!(
        (
            ada.count("supply"),
            ada.count("patient"),
            ada.count("circlestore_outbox")
        ),
        (0, 1, 1)
    );
}

#[test]
fn no_statement_gets_around_the_rules() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("kept"));
    let (before, outside) = (ada.status(), site.path("outside.db"));
    for sql in [
        "PRAGMA foreign_keys = OFF",
        "PRAGMA writable_schema = ON",
        "PRAGMA synchronous = OFF",
        "PRAGMA ignore_check_constraints = ON",
        &format!("ATTACH '{}' AS other", outside.display()),
        &format!("VACUUM INTO '{}'", outside.display()),
        "CREATE TABLE more (id PRIMARY KEY)",
        "CREATE TEMP TRIGGER spy AFTER INSERT ON item BEGIN SELECT 1; END",
        "DROP TABLE item",
        "ALTER TABLE item ADD COLUMN more",
        "ANALYZE",
        "SELECT * FROM circlestore__keys",
        "SELECT (SELECT value FROM main.CIRCLESTORE__META)",
        "SELECT load_extension('x')",
        "DELETE FROM circlestore__queue",
        "DELETE FROM circlestore_outbox",
        "DELETE FROM circlestore_conflicts",
        "INSERT INTO circlestore_circles (id, state) VALUES ('0123456789abcdef01234567', 'ready')",
        "UPDATE circlestore_users SET admin = 1",
        "UPDATE sqlite_schema SET sql = ''",
        "RELEASE circlestore_capture",
    ] {
        for script in [sql, &format!("DELETE FROM item; {sql}")] {
            let error = ada.error(&["sql", script]);
            assert!(
                error == "SqlNotAllowed" || error == "InvalidSql",
                "{script}: {error}"
            );
        }
    }
    assert_eq!(
        (ada.status(), ada.count("item"), outside.exists()),
        (before, 1, false)
    );
}

#[test]
fn wrong_names_and_codes_are_refused_by_name() {
    let site = Site::new();
    let relay = site.relay();
    let (ada, ben) = (site.store(&relay.url, NOTES), site.device("ben"));
    ada.circle("team", &[]);
    assert_eq!(
        ada.error(&["circle", "add", "team", "nobody"]),
        "UnknownUser"
    );
    assert_eq!(ada.error(&["circle", "leave", "absent"]), "UnknownCircle");
    assert_eq!(ada.error(&["circle", "create", ""]), "BadName");
    assert_eq!(ada.error(&["invite", &"x".repeat(1000)]), "BadName");
    assert_eq!(
        ada.change(&["circle", "add", "team", "0123456789abcdef"]),
        "rejected UnknownUser"
    );
    ada.circle("team", &[]);
    assert_eq!(ada.error(&["circle", "leave", "team"]), "AmbiguousName");

    let code = ada.field(&["invite", "ben"], "code");
    let altered = format!(
        "{}{}{}",
        &code[..20],
        if &code[20..21] == "A" { "B" } else { "A" },
        &code[21..]
    );
    for wrong in ["", "hello", &code[..code.len() - 3], &altered] {
        assert_eq!(ben.error(&["join", wrong]), "BadCode");
    }
    assert_eq!(ada.error(&["join", &code]), "DeviceExists");
    let other_site = Site::new();
    let other_relay = other_site.relay();
    assert_eq!(
        ben.error(&["join", &code, "--relay", &other_relay.url]),
        "UnknownStore"
    );
    ben.run_with_input(&["join", "-"], format!("{code}\n")).ok();
}

#[test]
fn a_relay_outlives_any_frame() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let mut random = fastrand::Rng::with_seed(1);
    let mut noise = |length| {
        std::iter::repeat_with(|| random.u8(..))
            .take(length)
            .collect::<Vec<_>>()
    };
    let connect = || {
        let stream = TcpStream::connect(relay.address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream
    };
    // The relay may hang up before it has been sent everything.
    for bytes in [
        noise(1),
        noise(100_000),
        b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n".into(),
    ] {
        let _ = connect().write_all(&bytes);
    }
    for message in [
        Message::text("hello"),
        Message::binary(vec![0; limits::MESSAGE_BYTES + 1]),
    ] {
        let (mut socket, _) = tungstenite::client(&relay.url, connect()).unwrap();
        let _ = socket.send(message);
        while socket.read().is_ok() {}
    }
    for length in 0..200 {
        let (mut socket, _) = tungstenite::client(&relay.url, connect()).unwrap();
        socket.send(Message::binary(noise(length))).unwrap();
        let replies =
            [(); 2].map(|()| decode::<ToDevice>(&socket.read().unwrap().into_data()).unwrap());
        assert_eq!(replies[1], ToDevice::Bye(CloseReason::BadMessage));
    }
    ada.write(&many_items("after", 10, 10));
    assert_agree(&[&ada, &ada.invite("ben")]);
    relay.stop();
}

#[test]
fn a_device_names_a_relay_that_talks_nonsense_and_keeps_its_writes() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let write = ada.write(&item("kept"));
    let from_the_past = encode(&ToDevice::Challenge {
        version: 4,
        nonce: [0; 16],
        unix_ms: 0,
    });
    let out_of_turn = encode(&ToDevice::Pong {
        token: 1,
        head: circlestore::Position(9),
        unix_ms: 0,
    });
    for (frame, error) in [
        (vec![0xff; 40], "RelayTampered"),
        (out_of_turn, "RelayTampered"),
        (from_the_past, "UnsupportedVersion"),
    ] {
        let impostor = TcpListener::bind("127.0.0.1:0").unwrap();
        ada.ok(&[
            "relays",
            &format!("ws://{}", impostor.local_addr().unwrap()),
        ]);
        std::thread::spawn(move || {
            for mut socket in impostor
                .incoming()
                .filter_map(|stream| tungstenite::accept(stream.ok()?).ok())
            {
                let _ = socket.send(Message::binary(frame.clone()));
                while socket.read().is_ok() {}
            }
        });
        assert_eq!(ada.error(&["sync"]), error);
    }
    ada.ok(&["relays", &relay.url]);
    ada.sync();
    assert_eq!(ada.outcome(&write), "applied");
}

#[test]
fn a_script_whose_comment_hides_its_next_lines_is_refused() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, "CREATE TABLE plot (id TEXT PRIMARY KEY)");
    let harmless = "-- plots\r\nINSERT INTO plot /* \r */ VALUES ('-- \rnorth');\r-- the end\r";
    ada.run_with_input(&["sql"], harmless).ok();
    for script in [
        "-- plots\rINSERT INTO plot VALUES ('south');\r",
        "INSERT INTO plot VALUES ('east');\r-- more\rINSERT INTO plot VALUES ('west');\r",
        "DELETE FROM plot -- only one\rWHERE id = 'south'",
    ] {
        let ran = ada.run_with_input(&["sql"], script);
        assert_eq!(ran.error(), "InvalidSql", "{script:?}");
        assert!(ran.stdout.contains("carriage return"), "{}", ran.stdout);
    }
    assert_eq!(ada.count("plot"), 1);
}

#[test]
fn a_file_that_sqlite_would_misread_is_refused_with_the_cause() {
    let site = Site::new();
    let relay = site.relay();
    let (ada, file) = (site.device("ada"), site.path("file.sql"));
    let init = ["init", "--relay", &relay.url, "--user", "ada"];
    ada.ok(&[&init[..], &["--no-tables"]].concat());
    let path = file.to_str().unwrap();
    for (text, cause) in [
        ("", "no statement"),
        ("\u{feff}-- to do\r\n;", "no statement"),
        ("-- notes\rCREATE TABLE a (b);\r", "carriage return"),
        (
            "CREATE TABLE a (b);\r-- more\rCREATE TABLE c (d);",
            "carriage return",
        ),
        (
            "CREATE TABLE a (b\u{a0}TEXT\u{a0}PRIMARY KEY)",
            "no-break space",
        ),
    ] {
        std::fs::write(&file, text).unwrap();
        for ran in [
            ada.run(&["migrate", path]),
            ada.run(&["schema", "check", path]),
            (site.device("ben")).run(&[&init[..], &["--schema", path]].concat()),
        ] {
            assert_eq!(ran.error(), "UnsupportedSchema", "{text:?}");
            assert!(ran.stdout.contains(cause), "{text:?}: {}", ran.stdout);
        }
    }
    let unusual = "/* -- \r */ CREATE TABLE a (\"b\u{a0}c\" DEFAULT '\u{a0}');\r-- the end\r";
    std::fs::write(&file, unusual).unwrap();
    ada.change(&["migrate", path]);
}
