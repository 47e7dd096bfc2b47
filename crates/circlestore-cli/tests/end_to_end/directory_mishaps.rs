//! Neither a damaged file nor what people do between runs leaves the wrong people in a directory's circles.

use serde_json::Value;

use crate::{
    directory::{Agency, PLACES, codes, counts, staff},
    rig::{Device, copy_folder},
};

const TEAMS: &str = "1,Dan,north,manager\n2,Eve,north,\n3,Fay,south,\n";
const CIRCLES: &str = "SELECT name FROM circlestore_circles ORDER BY 1";

#[track_caller]
fn assert_warns(reply: &Value, text: &str) {
    assert!(reply["warnings"].to_string().contains(text), "{reply}");
}

impl Agency {
    #[track_caller]
    fn assert_doubts(&self, file: &str) {
        assert_eq!(
            self.ada.error(&["directory", "apply", file]),
            "DoubtfulDirectory"
        );
    }

    /// Dan, who has joined and may create circles.
    fn branch_manager(&self, rows: &str) -> (Device, Value) {
        let reply = self.apply(rows, &[]);
        let dan = self.join(&reply, "1");
        self.ada.sync();
        self.ada.change(&["creators", "add", "Dan"]);
        dan.sync();
        (dan, reply)
    }
}

#[test]
fn a_circle_that_its_manager_renames_still_follows_the_file_on_any_device() {
    let agency = Agency::new();
    let dan = agency.join(&agency.apply(TEAMS, &[]), "1");
    dan.change(&["circle", "rename", "north", "ours"]);
    let file = agency.file("1,Dan,north,manager\n3,Fay,south,\n");
    let reply = agency.ada.link("laptop").ok(&["directory", "apply", &file]);
    assert_eq!(counts(&reply), [0, 0, 0, 0, 1, 0]);

    dan.change(&["circle", "rename", "ours", "south"]);
    let reply = agency.ada.ok(&["directory", "apply", &file]);
    assert_eq!(counts(&reply), [0; 6]);
    assert_warns(&reply, "shares its name");
    assert_eq!(agency.apply("3,Fay,south,\n", &[])["removed"], 1);
    assert_eq!(agency.ada.rows(PLACES), ["south Fay member"]);
}

#[test]
fn a_renamed_circle_takes_its_new_name_in_any_spelling_and_frees_its_old_one() {
    let agency = Agency::new();
    agency.apply(TEAMS, &[]);
    let name = "E\u{301}quipe\u{a0}:  l’est";
    agency.ada.change(&["circle", "rename", "north", name]);
    let rows = TEAMS.replace("north", &name.replace('’', "'")) + "4,Gus,north,\n";
    assert_eq!(counts(&agency.apply(&rows, &[])), [1, 1, 1, 0, 0, 0]);
    assert_eq!(counts(&agency.apply(&rows, &[])), [0; 6]);
}

#[test]
fn a_circle_that_has_removed_the_operator_is_reported_each_time_and_not_made_again() {
    let agency = Agency::new();
    let dan = agency.join(&agency.apply(TEAMS, &[]), "1");
    dan.change(&["circle", "remove", "north", "ada"]);
    for _ in 0..2 {
        let reply = agency.apply(TEAMS, &[]);
        assert_eq!(counts(&reply), [0; 6]);
        assert_warns(&reply, "no longer manage");
    }
    let dry_run = ["directory", "apply", &agency.file(TEAMS), "--dry-run"];
    assert_warns(&agency.ada.link("laptop").ok(&dry_run), "no longer manage");
}

#[test]
fn a_branchs_file_leaves_head_offices_circle_alone() {
    let agency = Agency::new();
    let (dan, _) = agency.branch_manager(TEAMS);
    let reply = dan.ok(&["directory", "apply", &agency.file("2,Eve,west,\n")]);
    assert_eq!(counts(&reply), [0, 1, 1, 0, 0, 0]);
    assert_eq!(
        dan.error(&["directory", "apply", &agency.file("2,Eve,north,\n")]),
        "DoubtfulDirectory"
    );
    assert_eq!(counts(&agency.apply(TEAMS, &[])), [0; 6]);
}

#[test]
fn an_admin_takes_over_the_circles_that_she_lists_and_is_told_of_the_rest() {
    let agency = Agency::new();
    let ben = agency.ada.enrol(&["invite", "ben", "--admin"], "ben");
    let id = &ben.rows("SELECT id FROM circlestore_users WHERE name = 'ben'")[0];
    agency.apply(
        &format!("{TEAMS}{id},ben,north,manager\n{id},ben,south,manager\n"),
        &[],
    );
    agency.ada.change(&["circle", "leave", "south"]);
    let reply = ben.ok(&["directory", "apply", &agency.file("1,Dan,north,manager\n")]);
    assert_eq!(counts(&reply), [0, 0, 0, 0, 2, 0]);
    assert_warns(&reply, "keeps its members");
}

#[test]
fn a_branchs_new_hire_gets_her_pass() {
    let agency = Agency::new();
    let (dan, first) = agency.branch_manager("1,Dan,,\n2,Eve,,\n");
    let apply = ["directory", "apply", &agency.file("2,Eve,west,\n")];
    let reply = dan.ok(&apply);
    let eve = agency.join(&first, "2");
    assert_warns(&dan.ok(&apply), "her pass");
    eve.change(&[
        "circle",
        "enter",
        reply["passes"][0]["pass"].as_str().unwrap(),
    ]);
    assert_eq!(eve.rows(CIRCLES), ["west"]);
    assert_eq!(dan.ok(&apply)["passes"], serde_json::json!([]));
}

#[test]
fn a_file_is_doubted_for_what_it_lacks_whatever_it_adds() {
    let agency = Agency::new();
    agency.apply(&staff(12), &[]);
    let sorted = (0..12).map(|it| format!("{it},Nurse {it},team {},\n", 5 - it / 2));
    for rows in [
        String::from_iter(sorted),
        staff(12).replace(",\n", ",manager\n"),
        staff(12).replace("11,Nurse", "011,Nurse"),
        staff(12).replace("team 5", "n/a"),
    ] {
        agency.assert_doubts(&agency.file(&rows));
    }
}

#[test]
fn a_file_with_no_circles_is_doubted_once_for_the_people_that_it_lacks() {
    let agency = Agency::new();
    let people =
        |ids: std::ops::Range<u8>| String::from_iter(ids.map(|it| format!("{it},Nurse {it},,\n")));
    agency.apply(&people(0..8), &[]);
    agency.assert_doubts(&agency.file(&people(8..16)));
    agency.apply(&people(8..16), &["--force"]);
    assert_eq!(counts(&agency.apply(&people(8..17), &[]))[0], 1);
}

#[test]
fn a_cut_in_the_last_cell_changes_nothing_in_any_order_of_columns() {
    let agency = Agency::new();
    agency.apply("1,Dan,north,\n22,Eve,north-east,\n", &[]);
    for (whole, lost) in [
        (
            "id,name,role,circle\n1,Dan,,north\n22,Eve,,north-east",
            "-east",
        ),
        (
            "id,name,role,circle\n1,Dan,,north\n22,Eve,,\"north-east\"",
            "-east\"",
        ),
        ("name,circle,role,id\nDan,north,,1\nEve,north-east,,22", "2"),
    ] {
        agency.assert_doubts(
            &agency
                .site
                .file("cut.csv", whole.strip_suffix(lost).unwrap()),
        );
        let reply = agency
            .ada
            .ok(&["directory", "apply", &agency.site.file("whole.csv", whole)]);
        assert_eq!(counts(&reply), [0; 6]);
    }
}

#[test]
fn new_keys_stay_unchecked_once_their_user_has_left_her_only_circle() {
    let agency = Agency::new();
    agency.join(&agency.apply(TEAMS, &[]), "2");
    agency.ada.sync();
    let unchecked = agency.ada.enrol(&["invite", "--replace", "Eve"], "new");
    for _ in 0..2 {
        assert_warns(
            &agency.apply(&TEAMS.replace("Eve,north", "Eve,south"), &[]),
            "new keys",
        );
    }
    unchecked.sync();
    assert_eq!(unchecked.rows(CIRCLES), [""; 0]);
    agency.ada.change(&["circle", "add", "south", "Eve"]);
    assert_eq!(agency.apply(TEAMS, &[])["added"], 1);
}

#[test]
fn a_leaver_with_only_a_replacement_code_loses_it_and_her_place() {
    let agency = Agency::new();
    let eve = agency.join(&agency.apply(TEAMS, &[]), "2");
    let user = &eve.rows("SELECT id FROM circlestore_users WHERE name = 'Eve'")[0];
    agency.ada.sync();
    agency.ada.change(&["revoke", "Eve"]);
    agency.ada.ok(&["invite", "--replace", user]);
    let reply = agency.apply(&TEAMS.replace("2,Eve,north,\n", ""), &["--revoke"]);
    assert_eq!(counts(&reply), [0, 0, 0, 0, 1, 1]);
    assert_eq!(
        agency
            .ada
            .rows("SELECT DISTINCT kind FROM circlestore_codes"),
        ["invite"]
    );
}

#[test]
fn the_whole_file_brings_back_those_whom_a_cut_one_has_shut_out() {
    let agency = Agency::new();
    let first = agency.apply(&staff(12), &[]);
    let [back, gone] = ["10", "11"].map(|id| agency.join(&first, id));
    assert_eq!(agency.apply(&staff(9), &["--revoke"])["revoked"], 3);
    assert_eq!(back.error(&["sync"]), "Suspended");
    assert_eq!(counts(&agency.apply(&staff(9), &["--revoke"])), [0; 6]);

    let mended = agency.apply(&staff(11), &["--revoke"]);
    assert_eq!(
        (counts(&mended), &mended["reinstated"]),
        (vec![1, 0, 2, 0, 0, 0], &1.into())
    );
    back.sync();
    assert_eq!(back.rows(CIRCLES), ["team 5"]);
    assert_eq!(gone.error(&["sync"]), "Suspended");
    agency.apply(&staff(11), &["--revoke", "--grace", "0"]);
    assert_eq!(gone.sync()["revoked"], true);
}

#[test]
fn a_run_takes_back_no_revocation_or_suspension_of_a_persons() {
    let agency = Agency::new();
    let (dan, _) = agency.branch_manager(TEAMS);
    dan.change(&["circle", "create", "own"]);
    agency.ada.sync();
    agency.ada.change(&["revoke", "Dan"]);
    agency.ada.change(&["revoke", "Eve"]);
    let reply = agency.apply(&format!("{TEAMS}1,Dan,south,\n"), &["--revoke"]);
    assert_eq!(counts(&reply), [0; 6]);
    assert_warns(&reply, "Dan (1) is suspended");
    assert_warns(&reply, "Eve (2) gets no code");
    assert_eq!(dan.error(&["sync"]), "Suspended");
    assert!(codes(&agency.apply(TEAMS, &["--force"])).contains_key("2"));
}

#[test]
fn a_run_does_not_reinstate_its_leaver_once_a_person_has_revoked_him_too() {
    let agency = Agency::new();
    let (dan, _) = agency.branch_manager(TEAMS);
    dan.change(&["circle", "create", "own"]);
    agency.ada.sync();
    let others = TEAMS.lines().filter(|it| !it.contains("Dan"));
    let others = Vec::from_iter(others).join("\n") + "\n";
    agency.apply(&others, &["--revoke", "--force"]);
    assert_eq!(dan.error(&["sync"]), "Suspended");
    agency.ada.change(&["revoke", "Dan"]);
    assert_warns(&agency.apply(TEAMS, &[]), "Dan (1) is suspended");
    assert_eq!(dan.error(&["sync"]), "Suspended");
}

#[test]
fn a_restored_folder_does_not_reinstate_a_leaver_whom_its_admin_has_revoked_since_the_backup() {
    for stayers in ["2,Eve,north,\n3,Fay,south,\n", "2,Eve,north,\n"] {
        let agency = Agency::new();
        let (dan, _) = agency.branch_manager(TEAMS);
        dan.change(&["circle", "create", "own"]);
        agency.ada.sync();
        agency.apply(stayers, &["--revoke", "--force"]);
        let backup = agency.ada.folder.with_file_name("backup");
        copy_folder(&agency.ada.folder, &backup);
        agency.ada.change(&["revoke", "Dan"]);
        copy_folder(&backup, &agency.ada.folder);
        agency.ada.sync();
        for _ in 0..2 {
            assert_warns(&agency.apply(TEAMS, &["--force"]), "Dan (1) is suspended");
            assert_eq!(dan.error(&["sync"]), "Suspended");
        }
    }
}

#[test]
fn two_admins_revocations_of_a_runs_leaver_make_it_final_in_either_order() {
    for stayers in ["2,Eve,,\n3,Fay,,\n", "2,Eve,,\n"] {
        for is_runner_first in [true, false] {
            let agency = Agency::new();
            let bo = agency.ada.invite("Bo");
            agency.ada.change(&["admin", "add", "Bo"]);
            let reply = agency.apply("1,Dan,,\n2,Eve,,\n3,Fay,,\n", &[]);
            let [dan, _] = ["1", "3"].map(|id| agency.join(&reply, id));
            agency.apply(stayers, &["--revoke", "--force"]);
            let mut admins = [&bo, &agency.ada];
            admins.rotate_left(is_runner_first.into());
            for admin in admins {
                admin.sync();
                // The first may have been enough, and she then finds no such user.
                admin.run(&["revoke", "--destroy", "Dan"]);
                admin.sync();
            }
            assert_eq!(
                dan.ok(&["sync"])["revoked"],
                true,
                "{stayers} {is_runner_first}"
            );
        }
    }
}

#[test]
fn two_devices_of_one_admin_at_once_make_each_circle_once() {
    let agency = Agency::new();
    let laptop = agency.ada.link("laptop");
    for people in [4, 8] {
        let apply = ["directory", "apply", &agency.file(&staff(people))];
        for run in [&agency.ada, &laptop].map(|it| it.spawn(&apply)) {
            run.wait();
        }
        assert_eq!(counts(&agency.ada.ok(&apply)), [0; 6]);
        assert_eq!(agency.ada.rows(CIRCLES).len(), people / 2);
        assert_eq!(agency.ada.rows(PLACES).len(), people);
    }
}

#[test]
fn a_dry_run_does_not_send_what_a_killed_run_has_queued() {
    let agency = Agency::new();
    {
        let device = circlestore::Device::open(&agency.ada.folder, Default::default()).unwrap();
        let mut listing = circlestore::staff::Listing::default();
        listing.people.insert("9".into(), "Mallory".into());
        let plan = device.plan_directory(&listing, Default::default()).unwrap();
        (device.queue_directory(&plan, circlestore::Invitation::WEEK)).unwrap();
    }
    let dry_run = ["directory", "apply", &agency.file(TEAMS), "--dry-run"];
    assert_eq!(agency.ada.error(&dry_run), "Busy");
    assert_eq!(agency.ada.count("circlestore_codes"), 0);
}

#[test]
fn leavers_who_share_a_circle_of_their_own_stay_suspended_and_hold_up_nobody() {
    let agency = Agency::new();
    let (dan, first) = agency.branch_manager(TEAMS);
    let [eve, fay] = ["2", "3"].map(|id| agency.join(&first, id));
    dan.sync();
    dan.circle("own", &["Eve"]);
    agency.apply("4,Gus,,\n", &["--revoke", "--force"]);
    let reply = agency.apply("4,Gus,,\n", &["--revoke", "--grace", "0"]);
    assert_warns(&reply, "(2) is only suspended");
    assert_eq!([&dan, &eve].map(|it| it.error(&["sync"])), ["Suspended"; 2]);
    assert_eq!(fay.sync()["revoked"], true);
}

#[test]
fn a_manager_who_becomes_a_member_keeps_her_unsent_writes() {
    let agency = Agency::new();
    let dan = agency.join(&agency.apply(TEAMS, &[]), "1");
    dan.write("INSERT INTO note SELECT id, 'offline' FROM circlestore_circles");
    let rows = TEAMS.replace("manager", "member");
    assert_eq!(counts(&agency.apply(&rows, &[])), [0, 0, 0, 1, 0, 0]);
    dan.sync();
    assert_eq!(counts(&agency.apply(&rows, &[])), [0; 6]);
    assert_eq!(agency.ada.rows("SELECT body FROM note"), ["offline"]);
    assert_eq!(dan.rows(PLACES)[0], "north Dan member");
}

#[test]
fn a_run_does_not_reinstate_a_leaver_whom_its_admin_has_revoked_on_another_device() {
    // Alone, his two suspensions are the same motion. With Eve they differ.
    for (others, is_eve_back) in [
        ("2,Eve,north,\n3,Fay,south,\n", false),
        ("3,Fay,south,\n", true),
    ] {
        let agency = Agency::new();
        let (dan, reply) = agency.branch_manager(TEAMS);
        let eve = agency.join(&reply, "2");
        dan.change(&["circle", "create", "own"]);
        let phone = agency.ada.link("phone");
        agency.apply(others, &["--revoke", "--force"]);
        phone.sync();
        phone.change(&["revoke", "Dan"]);
        let reply = agency.apply(TEAMS, &[]);
        assert_warns(&reply, "Dan (1) is suspended");
        assert_eq!(reply["reinstated"], u64::from(is_eve_back));
        assert_eq!(dan.error(&["sync"]), "Suspended");
        eve.sync();
    }
}

#[test]
fn revoking_one_leaver_by_hand_does_not_keep_another_from_coming_back() {
    let agency = Agency::new();
    let (dan, reply) = agency.branch_manager(TEAMS);
    let eve = agency.join(&reply, "2");
    dan.change(&["circle", "create", "own"]);
    agency.apply("3,Fay,south,\n", &["--revoke", "--force"]);
    agency.ada.change(&["revoke", "Dan"]);
    assert_eq!(agency.apply(TEAMS, &[])["reinstated"], 1);
    assert_eq!(dan.error(&["sync"]), "Suspended");
    eve.sync();
}

#[test]
fn someone_who_was_listed_by_her_user_id_is_a_leaver_like_any_other() {
    let agency = Agency::new();
    let zed = agency.ada.invite("Zed");
    let id = &(agency.ada).rows("SELECT id FROM circlestore_users WHERE name = 'Zed'")[0];
    let with_zed = format!("{TEAMS}{id},Zed,north,\n");
    agency.apply(&with_zed, &[]);
    assert_eq!(agency.apply(TEAMS, &[])["leavers"], 1);
    assert_eq!(agency.apply(TEAMS, &["--revoke"])["revoked"], 1);
    assert_eq!(zed.error(&["sync"]), "Suspended");
    assert_eq!(agency.apply(&with_zed, &[])["reinstated"], 1);
    zed.sync();

    let apply = ["directory", "apply", &agency.file(TEAMS), "--revoke"];
    assert_eq!(agency.ada.link("laptop").ok(&apply)["revoked"], 1);
    assert_eq!(zed.error(&["sync"]), "Suspended");
}

#[test]
fn another_admins_device_shuts_out_a_leaver_who_was_listed_by_her_user_id_in_no_circle() {
    let agency = Agency::new();
    let [bo, guest, zed] = ["Bo", "Guest", "Zed"].map(|name| agency.ada.invite(name));
    agency.ada.change(&["admin", "add", "Bo"]);
    let id = &(agency.ada).rows("SELECT id FROM circlestore_users WHERE name = 'Zed'")[0];
    agency.apply(&format!("1,Dan,,\n{id},Zed,,\n"), &[]);
    let apply = ["directory", "apply", &agency.file("1,Dan,,\n"), "--revoke"];
    assert_eq!(bo.ok(&apply)["revoked"], 1);
    assert_eq!(zed.error(&["sync"]), "Suspended");
    guest.sync();
}

#[test]
fn another_device_shuts_out_a_leaver_who_was_listed_by_her_user_id_only_before_she_joined() {
    let agency = Agency::new();
    let code = agency.ada.ok(&["invite", "Zed"]);
    let id = &agency.ada.rows("SELECT user FROM circlestore_codes")[0];
    agency.apply(&format!("1,Dan,,\n{id},Zed,,\n"), &[]);
    (agency.site.device("zed")).ok(&["join", code["code"].as_str().unwrap()]);
    let apply = ["directory", "apply", &agency.file("1,Dan,,\n"), "--revoke"];
    let reply = agency.ada.link("laptop").ok(&apply);
    assert_eq!(reply["revoked"], 1, "the leaver stays in");
}

#[test]
fn a_run_warns_of_someone_who_loses_a_circle_and_whom_no_file_has_listed() {
    let agency = Agency::new();
    let zed = agency.ada.invite("Zed");
    agency.apply(TEAMS, &[]);
    agency.ada.change(&["circle", "add", "north", "Zed"]);
    assert_warns(&agency.apply(TEAMS, &["--revoke"]), "still reads the store");
    zed.sync();
}
