//! What would destroy a circle, or data in circles, needs `--destroy`.

use serde_json::json;

use crate::{
    NOTES, note,
    rig::{Site, eventually},
};

#[test]
fn a_migration_erases_nothing_in_circles_without_destroy() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ben.write(&note(&ben.circle("team", &[]), "private"));
    ben.sync();
    for ddl in [
        "DROP TABLE note",
        "ALTER TABLE note DROP COLUMN body",
        "ALTER TABLE note DROP body; ALTER TABLE note ADD body",
        "ALTER TABLE note RENAME TO scratch; drop table if exists [SCRATCH]",
    ] {
        assert_eq!(
            ada.error(&["migrate", &site.file("m.sql", ddl)]),
            "WouldDestroy",
            "{ddl}"
        );
    }
    for ddl in [
        "ALTER TABLE item DROP body",
        "ALTER TABLE note ADD mood; ALTER TABLE note DROP mood",
    ] {
        assert_eq!(
            ada.change(&["migrate", &site.file("m.sql", ddl)]),
            "applied",
            "{ddl}"
        );
    }
    ben.sync();
    assert_eq!(ben.count("note"), 1);

    assert_eq!(
        ada.change(&[
            "migrate",
            "--destroy",
            &site.file("m.sql", "DROP TABLE note")
        ]),
        "applied"
    );
    ben.sync();
    assert_eq!(ben.error(&["sql", "SELECT * FROM note"]), "InvalidSql");
}

#[test]
fn a_drop_does_not_reach_another_table_that_has_taken_the_name() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let eve = ada.enrol(&["invite", "eve", "--admin"], "eve");
    eve.write(&note(&eve.circle("team", &[]), "private"));
    // Offline, Ada makes a table and drops it again. Meanwhile Eve gives its name to the notes.
    let create = site.file("m.sql", "CREATE TABLE draft (id TEXT PRIMARY KEY)");
    ada.ok(&["migrate", &create]);
    let harmless = ada.field(&["migrate", &site.file("m.sql", "DROP TABLE draft")], "id");
    let rename = site.file("m.sql", "ALTER TABLE note RENAME TO draft");
    assert_eq!(eve.change(&["migrate", &rename]), "applied");
    ada.sync();
    eve.sync();
    assert_eq!(
        (ada.outcome(&harmless), eve.count("draft")),
        ("lost SchemaChanged".into(), 1)
    );
}

#[test]
fn the_last_member_goes_only_with_destroy() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ben.circle("team", &["cleo"]);
    ada.sync();
    assert_eq!(
        ada.error(&["circle", "remove", &team, "ben", "cleo"]),
        "WouldDestroy"
    );
    ada.ok(&["circle", "remove", &team, "cleo"]);
    assert_eq!(
        ada.error(&["circle", "remove", &team, "ben"]),
        "WouldDestroy",
        "the queue counts"
    );
    assert_eq!(
        ada.change(&["circle", "remove", &team, "ben", "--destroy"]),
        "applied"
    );

    cleo.ok(&["circle", "create", "solo"]);
    assert_eq!(cleo.error(&["circle", "leave", "solo"]), "WouldDestroy");
    cleo.ok(&["circle", "add", "solo", "ben"]);
    assert_eq!(
        cleo.change(&["circle", "leave", "solo"]),
        "applied",
        "she may hand it over offline"
    );
    ben.sync();
    assert_eq!(ben.error(&["circle", "leave", "solo"]), "WouldDestroy");
    assert_eq!(
        ben.change(&["circle", "leave", "solo", "--destroy"]),
        "applied"
    );
}

#[test]
fn of_two_members_who_leave_offline_the_later_stays() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ada.write(&note(&ada.circle("team", &["ben"]), "kept"));
    ada.sync();
    ben.sync();
    let leave = ben.field(&["circle", "leave", "team"], "id");
    assert_eq!(ada.change(&["circle", "leave", "team"]), "applied");
    ben.sync();
    assert_eq!(
        (ben.outcome(&leave), ben.count("note")),
        ("rejected WouldDestroy".into(), 1)
    );
}

#[test]
fn a_revocation_succeeds_and_says_which_circles_it_empties() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let solo = ben.circle("solo", &[]);
    let left = ben.circle("left", &["cleo"]);
    ben.circle("shared", &["cleo"]);
    ada.sync();
    cleo.sync();
    assert_eq!(cleo.change(&["circle", "leave", "left"]), "applied");

    // Ada has not heard that Cleo left, and learns the whole answer on syncing.
    let queued = ada.ok(&[
        "revoke",
        "--destroy",
        "--device",
        &ben.field(&["status"], "device"),
    ]);
    assert_eq!(queued["empties"], json!([solo]));
    let mut emptied = [solo, left];
    emptied.sort();
    assert_eq!(ada.sync()["emptied"], json!(emptied));
    assert_eq!(ada.outcome(queued["id"].as_str().unwrap()), "applied");

    // Ben has no device left, and keeps no circle alive.
    cleo.sync();
    assert_eq!(cleo.error(&["circle", "leave", "shared"]), "WouldDestroy");
}

#[test]
fn a_suspended_follower_hides_its_rows_and_goes_on_by_itself_once_it_is_reinstated() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, dan) = (
        ada.invite("ben"),
        ada.enrol(&["invite", "dan", "--admin"], "dan"),
    );
    ben.write(&note(&ben.circle("solo", &[]), "the only copy"));
    ben.sync();
    let _follower = ben.follow();
    ada.ok(&["revoke", "ben", "--destroy"]);
    let account = ada.sync();
    assert_eq!(account["emptied"], json!([]));
    assert_eq!(account["suspended"], json!([ben.status()["device"]]));
    eventually("Ben is suspended", || ben.status()["suspended"] == true);
    assert_eq!(ben.error(&["sql", "SELECT body FROM note"]), "Suspended");

    relay.kill();
    relay.start();
    dan.sync();
    assert_eq!(dan.error(&["reinstate", "1"]), "UnknownProposal");
    let proposal = dan.ok(&["consent", "list"])["proposals"][0]["id"].to_string();
    assert_eq!(dan.change(&["reinstate", &proposal]), "applied");
    eventually("Ben is back", || ben.status()["suspended"] == false);
    assert_eq!(ben.rows("SELECT id FROM note"), ["the only copy"]);

    for admin in [&ada, &dan] {
        admin.sync();
        assert_eq!(admin.change(&["revoke", "ben"]), "applied");
    }
    eventually("Ben is suspended", || ben.status()["suspended"] == true);
    assert_eq!(dan.count("circlestore_proposals"), 2);
    assert_eq!(dan.change(&["revoke", "ben", "--destroy"]), "applied");
    eventually("Ben's rows are erased", || {
        !ben.has_on_disk("the only copy")
    });
}
