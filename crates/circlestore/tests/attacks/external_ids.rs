//! People under the ids of a staff directory, from their first invite on.

use std::sync::Arc;

use circlestore::{
    Device, Invitation, SystemEntropy, UserId,
    staff::{Listing, NameChanges, Role},
};
use rusqlite::Connection;

use crate::stage::{Stage, column, run};

const SCHEMA: &str = "CREATE TABLE shift (id TEXT PRIMARY KEY, nurse TEXT REFERENCES circlestore_users);
    CREATE VIEW rota AS SELECT external_id FROM shift JOIN circlestore_people AS person ON person.id = nurse";

fn bearers(device: &Device) -> Vec<String> {
    let sql =
        "SELECT concat_ws(' ', id, name, state) FROM circlestore_people WHERE external_id = '7'";
    Vec::from_iter(
        column(device, sql)
            .iter()
            .map(|it| it.as_text().unwrap().to_owned()),
    )
}

/// Returns the user id of a new invite for the id 7.
fn invite(stage: &mut Stage, admin: &Device, name: &str) -> (UserId, Invitation) {
    let invitation = admin.invite_with_id(name, "7", Invitation::WEEK).unwrap();
    stage.sync(&[admin]);
    (UserId::enrolled_by(invitation.code.id()), invitation)
}

#[test]
fn a_row_that_names_an_invited_person_is_hers_after_a_renewed_invite() {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (gus, first) = invite(&mut stage, &ada, "Gus Lee");
    assert_eq!(
        ada.invite_with_id("Gus Lee", "7", Invitation::WEEK)
            .unwrap_err()
            .name(),
        "BadName"
    );
    stage.sync(&[&ben]);
    let schedule = |id| {
        format!(
            "INSERT INTO shift SELECT '{id}', id FROM circlestore_people WHERE external_id = '7'"
        )
    };
    run(&ben, &schedule("early"));
    ada.revoke(&[], &[first.code.id()]).unwrap();
    stage.sync(&[&ada, &ben]);
    assert_eq!(bearers(&ben), [format!("{gus} Gus Lee lapsed")]);
    run(&ben, &schedule("late"));

    let (_, second) = invite(&mut stage, &ada, "Gus Lee");
    assert_eq!(bearers(&ada), [format!("{gus} Gus Lee invited")]);
    let database = Connection::open_in_memory().unwrap();
    let joined = Device::join_in(database, Arc::new(SystemEntropy), &second.code).unwrap();
    stage.sync(&[&joined, &ben, &joined, &ada]);
    for device in [&ada, &ben, &joined] {
        assert_eq!(bearers(device), [format!("{gus} Gus Lee joined")]);
        assert_eq!(
            column(device, "SELECT * FROM rota"),
            ["7".into(), "7".into()]
        );
    }
    let own = "SELECT count(*) FROM shift JOIN circlestore_users AS user ON user.id = nurse
               WHERE nurse = circlestore_user() AND external_id = '7'";
    assert_eq!(column(&joined, own), [2.into()]);
    let stranger = ben.execute("INSERT INTO shift VALUES ('none', '0123456789abcdef')", &[]);
    assert_eq!(stranger.unwrap_err().name(), "ParentMissing");
}

#[test]
fn an_id_has_one_bearer_when_invites_cross_or_it_goes_to_someone_else() {
    let mut stage = Stage::with_schema(SCHEMA);
    let ada = stage.ada.clone();
    let phone = stage.link(&ada);
    stage.sync(&[&phone]);
    let twin = phone.invite_with_id("Gus", "7", Invitation::WEEK).unwrap();
    assert_eq!(
        phone
            .invite_with_id("Gus", "7", Invitation::WEEK)
            .unwrap_err()
            .name(),
        "BadName"
    );
    let (gus, first) = invite(&mut stage, &ada, "Gus");
    stage.sync(&[&phone, &ada]);
    assert_eq!(bearers(&ada), [format!("{gus} Gus invited")]);
    ada.revoke(&[], &[first.code.id(), twin.code.id()]).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(bearers(&ada), [format!("{gus} Gus lapsed")]);

    let (hal, other) = invite(&mut stage, &ada, "Hal");
    ada.revoke(&[], &[other.code.id()]).unwrap();
    stage.sync(&[&ada, &phone]);
    for device in [&ada, &phone] {
        assert_eq!(bearers(device), [format!("{hal} Hal lapsed")]);
    }
}

#[test]
fn an_id_under_another_name_gains_a_circle_only_once_she_is_known_to_be_the_same_person() {
    let mut stage = Stage::with_schema(SCHEMA);
    let ada = stage.ada.clone();
    invite(&mut stage, &ada, "Eve Lee");
    let mut added = |name: &str, circle: &str, changes: NameChanges| {
        let listing = Listing {
            people: [("7".into(), name.into())].into(),
            circles: [(circle.into(), [("7".into(), Role::Member)].into())].into(),
        };
        let plan = (ada.plan_directory_with(&listing, Default::default(), &changes)).unwrap();
        ada.queue_directory(&plan, Invitation::WEEK).unwrap();
        stage.sync(&[&ada]);
        plan.summary.added
    };
    let formerly = |name: &str| NameChanges {
        former_names: [("7".into(), name.into())].into(),
        ..NameChanges::default()
    };
    let confirmed = NameChanges {
        confirmed: ["7".into()].into(),
        ..NameChanges::default()
    };
    assert_eq!(added("Eve Park", "North", NameChanges::default()), 0);
    assert_eq!(added("Eve Park", "North", formerly("Eve Kim")), 0);
    assert_eq!(added("Eve Park", "North", confirmed), 1);
    assert_eq!(added("Eve Park", "South", NameChanges::default()), 1);
    assert_eq!(added("Eve Ross", "East", NameChanges::default()), 0);
    assert_eq!(added("Eve Ross", "East", formerly("eve park")), 1);
}

#[test]
fn a_lapsed_invite_is_not_renewed_for_someone_with_another_surname() {
    let mut stage = Stage::with_schema(SCHEMA);
    let ada = stage.ada.clone();
    let (_, first) = invite(&mut stage, &ada, "Wang Wei");
    ada.revoke(&[], &[first.code.id()]).unwrap();
    stage.sync(&[&ada]);
    let (other, _) = invite(&mut stage, &ada, "Wang Fang");
    assert_eq!(bearers(&ada), [format!("{other} Wang Fang invited")]);
}

#[test]
fn an_older_view_in_which_external_id_would_be_ambiguous_does_not_stop_its_store() {
    let stage = Stage::with_schema(
        "CREATE TABLE shift (id TEXT PRIMARY KEY, external_id TEXT, nurse TEXT);
         CREATE VIEW rota AS SELECT external_id FROM shift JOIN circlestore_users AS user ON user.id = nurse",
    );
    run(&stage.ada, "INSERT INTO shift VALUES ('a', 'b', NULL)");
}
