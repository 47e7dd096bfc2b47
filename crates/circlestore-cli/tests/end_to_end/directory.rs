//! `directory apply` makes a store match a file, and can be repeated or killed.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::rig::{Device, Relay, Site, eventually};

const SCHEMA: &str = "CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, body TEXT NOT NULL, PRIMARY KEY (circle, body));";
pub const PLACES: &str = "SELECT concat_ws(' ', circle.name, place.name, role) FROM circlestore_circles AS circle
    JOIN (SELECT audience, name, role FROM circlestore_members UNION SELECT circle, name, role FROM circlestore_waiting) AS place
      ON audience = id WHERE place.name <> 'ada' ORDER BY 1";

pub struct Agency {
    pub ada: Device,
    _relay: Relay,
    pub site: Site,
}

impl Agency {
    pub fn new() -> Self {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(&relay.url, SCHEMA);
        Self {
            ada,
            _relay: relay,
            site,
        }
    }

    pub fn file(&self, rows: &str) -> String {
        (self.site).file("staff.csv", format!("id,name,circle,role\n{rows}"))
    }

    pub fn apply(&self, rows: &str, flags: &[&str]) -> Value {
        (self.ada).ok(&[&["directory", "apply", &self.file(rows)], flags].concat())
    }

    pub fn join(&self, reply: &Value, id: &str) -> Device {
        let device = self.site.device(id);
        device.ok(&["join", &codes(reply)[id]]);
        device
    }
}

pub fn codes(reply: &Value) -> BTreeMap<String, String> {
    let pair = |it: &Value| {
        ["id", "code"]
            .map(|key| it[key].as_str().unwrap_or_default().to_owned())
            .into()
    };
    reply["invited"]
        .as_array()
        .unwrap()
        .iter()
        .map(pair)
        .collect()
}

/// How many were invited, created, added, changed, removed and revoked.
pub fn counts(reply: &Value) -> Vec<u64> {
    let rest =
        ["created", "added", "changed", "removed", "revoked"].map(|it| reply[it].as_u64().unwrap());
    [&[codes(reply).len() as u64], &rest[..]].concat()
}

pub fn staff(people: usize) -> String {
    String::from_iter((0..people).map(|it| format!("{it},Nurse {it},team {},\n", it / 2)))
}

#[test]
fn members_and_roles_follow_the_file_and_a_repeat_changes_nothing() {
    let agency = Agency::new();
    let ada = &agency.ada;
    let monday = "1,Dan,north,manager\n2,Dan,north,\n3,Fay,north,read-only\n3,Fay,east,\n4,Gus,,\n";
    assert_eq!(
        counts(&agency.apply(monday, &["--dry-run"])),
        [4, 2, 4, 0, 0, 0]
    );
    let first = agency.apply(monday, &[]);
    assert_eq!(counts(&first), [4, 2, 4, 0, 0, 0]);
    ada.write("INSERT INTO note SELECT id, name FROM circlestore_circles");
    ada.sync();
    let [dan, fay] = ["1", "3"].map(|id| agency.join(&first, id));
    assert_eq!(
        fay.rows("SELECT body FROM note ORDER BY 1"),
        ["east", "north"]
    );

    // Another device of hers knows the same ids.
    let tuesday = agency.file("1,Dan,north,member\n2,Dan,south,manager\n4,Gus,north,read-only\n");
    let laptop = ada.link("laptop");
    assert_eq!(
        counts(&laptop.ok(&["directory", "apply", &tuesday])),
        [0, 1, 2, 1, 3, 0]
    );
    assert_eq!(counts(&ada.ok(&["directory", "apply", &tuesday])), [0; 6]);
    assert_eq!(
        ada.rows(PLACES),
        [
            "north Dan member",
            "north Gus read-only",
            "south Dan manager"
        ]
    );
    assert_eq!(
        agency.join(&first, "4").rows("SELECT body FROM note"),
        ["north"]
    );
    assert_eq!(fay.sync()["revoked"], false);
    assert_eq!(fay.count("note"), 0);

    assert_eq!(
        ada.ok(&["directory", "apply", &tuesday, "--revoke", "--grace", "0"])["revoked"],
        1
    );
    assert_eq!(
        [&dan, &fay].map(|it| it.sync()["revoked"] == true),
        [false, true]
    );
}

#[test]
fn a_bad_or_doubtful_file_changes_nothing() {
    let agency = Agency::new();
    agency.apply(&staff(12), &[]);
    let places = agency.ada.rows(PLACES);
    for (rows, error) in [
        (staff(14) + "14,Hal,north,boss\n", "BadDirectory"),
        (String::new(), "DoubtfulDirectory"),
        (staff(12).replace("team", "ward"), "DoubtfulDirectory"),
        (staff(4), "DoubtfulDirectory"),
        (staff(12).replace("Nurse", "Carer"), "DoubtfulDirectory"),
    ] {
        assert_eq!(
            agency
                .ada
                .error(&["directory", "apply", &agency.file(&rows)]),
            error
        );
    }
    let ben = agency.ada.enrol(&["invite", "ben", "--admin"], "ben");
    assert_eq!(
        ben.error(&["directory", "apply", &agency.file(&staff(12))]),
        "DoubtfulDirectory"
    );
    agency.ada.sync();
    assert_eq!(agency.ada.rows(PLACES), places);
    assert_eq!(agency.apply(&staff(4), &["--force"])["removed"], 8);
}

#[test]
fn two_admins_first_runs_at_once_make_each_person_and_circle_once() {
    let agency = Agency::new();
    let ben = agency.ada.enrol(&["invite", "ben", "--admin"], "ben");
    let (admins, file) = ([&agency.ada, &ben], agency.file(&staff(12)));
    let runs = admins.map(|it| it.spawn(&["directory", "apply", &file]));
    let replies = runs.map(|it| serde_json::from_str::<Value>(&it.wait().stdout).unwrap());
    let done = replies
        .iter()
        .filter(|it| it["error"] != "DoubtfulDirectory");
    let all = Vec::from_iter(done.flat_map(codes));
    assert_eq!(all.len(), 12, "{replies:?}");
    let circles = admins.map(|it| it.count("circlestore_circles"));
    assert!(circles == [6, 0] || circles == [0, 6], "{circles:?}");

    let nurse = agency.site.device("nurse");
    let all = BTreeMap::from_iter(all);
    nurse.ok(&["join", &all["7"]]);
    // Exactly those whom the other admin has invited need a pass.
    let maker = &replies[usize::from(circles[0] == 0)];
    let passes = maker["passes"].as_array().unwrap().iter();
    let passes: BTreeMap<_, _> = passes
        .map(|it| (it["id"].as_str().unwrap(), it["pass"].as_str().unwrap()))
        .collect();
    let others = all.keys().filter(|id| !codes(maker).contains_key(*id));
    assert!(others.eq(passes.keys()), "{replies:?}");
    if let Some(pass) = passes.get("7") {
        nurse.change(&["circle", "enter", pass]);
    }
    assert_eq!(
        nurse.rows("SELECT name FROM circlestore_circles"),
        ["team 3"]
    );
    let again = admins[usize::from(circles[0] == 0)].ok(&["directory", "apply", &file]);
    assert_eq!((counts(&again), &again["leavers"]), (vec![0; 6], &0.into()));
}

#[test]
fn a_file_that_is_cut_before_its_last_role_lets_no_reader_write() {
    let agency = Agency::new();
    agency.apply("2,Eve,north,read-only\n1,Dan,north,", &[]);
    let cut = agency.file("1,Dan,north,\n2,Eve,north,");
    assert_eq!(
        agency.ada.error(&["directory", "apply", &cut]),
        "DoubtfulDirectory"
    );
    assert_eq!(
        agency.apply("1,Dan,north,\n2,Eve,north,\n", &[])["changed"],
        1
    );
}

#[test]
fn a_run_that_is_killed_loses_no_code_and_makes_nothing_twice() {
    let agency = Agency::new();
    let (ada, file) = (&agency.ada, agency.file(&staff(400)));
    let mut run = ada.spawn(&["directory", "apply", &file]);
    eventually("the plan is queued", || {
        ada.count("circlestore_circles") > 0 || run.has_ended()
    });
    let printed = serde_json::from_str(&run.kill().stdout);
    let mut all = printed.map_or(BTreeMap::new(), |it| codes(&it));
    all.extend(codes(&ada.ok(&["directory", "apply", &file])));
    let tables = [
        "circlestore_codes",
        "circlestore_circles",
        "circlestore_waiting",
    ];
    assert_eq!(
        (all.len(), tables.map(|it| ada.count(it))),
        (400, [400, 200, 400])
    );
    let last = agency.site.device("last");
    last.ok(&["join", &all["399"]]);
    assert_eq!(
        last.rows("SELECT name FROM circlestore_circles"),
        ["team 199"]
    );
}

#[test]
fn a_branch_manager_applies_her_own_file_and_is_sent_no_staff_for_a_teams_name() {
    let agency = Agency::new();
    let dan = agency.join(&agency.apply("1,Dan,,\n2,Eve,,\n", &[]), "1");
    agency.ada.sync();
    agency.ada.change(&["creators", "add", "Dan"]);
    dan.sync();
    dan.circle("north", &["ada"]);
    dan.change(&["circle", "add", "north", "ada", "--manager"]);
    assert_eq!(
        dan.error(&["directory", "apply", &agency.file("3,Fay,west,\n")]),
        "NotPermitted"
    );
    assert_eq!(agency.apply("2,Eve,north,\n", &[])["created"], 1);
    dan.ok(&["directory", "apply", &agency.file("2,Eve,west,\n")]);
    assert_eq!(
        dan.rows(PLACES),
        ["north Dan manager", "west Dan manager", "west Eve member"]
    );
}

#[test]
fn someone_with_new_keys_is_added_nowhere_and_holds_up_nobody() {
    let agency = Agency::new();
    agency.join(&agency.apply("1,Dan,north,\n", &[]), "1");
    agency.ada.sync();
    agency.ada.enrol(&["invite", "--replace", "Dan"], "new");
    let reply = agency.apply("1,Dan,north,\n1,Dan,south,\n2,Eve,south,\n", &[]);
    assert!(
        reply["warnings"][0]
            .as_str()
            .unwrap()
            .contains("circle confirm")
    );
    assert_eq!(
        agency.ada.rows(PLACES),
        ["north Dan member", "south Eve member"]
    );
}

#[test]
fn an_id_that_has_another_name_gives_its_first_holder_nothing() {
    let agency = Agency::new();
    agency.apply("1,Gus,,\n", &[]);
    let reused = "1,Hanna,north,manager\n";
    assert_eq!(agency.apply(reused, &[])["added"], 0);
    assert_eq!(agency.ada.rows(PLACES), [""; 0]);
    assert_eq!(agency.apply(reused, &["--force"])["added"], 1);
}

#[test]
fn a_new_surname_gains_a_circle_by_a_flag_or_a_former_name_and_not_by_itself() {
    let agency = Agency::new();
    let first = agency.apply("1,Ann Smith,north,\n2,Eve Lee,north,\n", &[]);
    let [ann, eve] = ["1", "2"].map(|id| agency.join(&first, id));
    let circles = |device: &Device| {
        device.sync();
        device.rows("SELECT name FROM circlestore_circles ORDER BY 1")
    };
    let next = "1,Ann Jones,north,\n1,Ann Jones,south,\n2,Eve Lee,north,\n";
    let warnings = agency.apply(next, &[])["warnings"].to_string();
    assert!(warnings.contains("--same-person"), "{warnings}");
    agency.apply(next, &["--same-person", "1", "--dry-run"]);
    agency.apply(next, &[]);
    assert_eq!(circles(&ann), ["north"]);
    let reply = agency.apply(next, &["--same-person", "1"]);
    assert_eq!(reply["warnings"].to_string(), "[]");
    assert_eq!(circles(&ann), ["north", "south"]);

    let text = "id,name,circle,role,Former name\n1,Ann Jones,north,,\n1,Ann Jones,south,,\n\
                2,Eve Park,north,,Eve Lee\n2,Eve Park,south,,\n";
    let file = agency.site.file("staff.csv", text);
    agency.ada.ok(&["directory", "apply", &file]);
    assert_eq!(circles(&eve), ["north", "south"]);
}
