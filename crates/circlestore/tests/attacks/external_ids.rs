//! People under the ids of a staff directory, from their first invite on.

use std::sync::Arc;

use circlestore::{
    Device, Invitation, SystemEntropy, UserId,
    staff::{Listing, Role},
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

    let (_, second) = invite(&mut stage, &ada, "Gus Park");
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
fn a_new_surname_gains_a_circle_and_a_new_given_name_does_not() {
    let mut stage = Stage::with_schema(SCHEMA);
    let ada = stage.ada.clone();
    for (known, id) in [("Eve Lee", "1"), ("Lee, Fay", "2")] {
        ada.invite_with_id(known, id, Invitation::WEEK).unwrap();
    }
    stage.sync(&[&ada]);
    for (id, name, added) in [
        ("1", "Eve Park", 1),
        ("1", "Dan Lee", 0),
        ("2", "Park, Fay", 1),
        ("2", "Lee, Dan", 0),
    ] {
        let listing = Listing {
            people: [(id.into(), name.into())].into(),
            circles: [("North".into(), [(id.into(), Role::Member)].into())].into(),
        };
        let plan = ada.plan_directory(&listing, Default::default()).unwrap();
        assert_eq!(plan.summary.added, added, "{name}");
    }
}

#[test]
fn an_older_view_in_which_external_id_would_be_ambiguous_does_not_stop_its_store() {
    let stage = Stage::with_schema(
        "CREATE TABLE shift (id TEXT PRIMARY KEY, external_id TEXT, nurse TEXT);
         CREATE VIEW rota AS SELECT external_id FROM shift JOIN circlestore_users AS user ON user.id = nurse",
    );
    run(&stage.ada, "INSERT INTO shift VALUES ('a', 'b', NULL)");
}
