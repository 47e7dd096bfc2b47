//! An admin who is not in a circle, and migrates the schema to get at it.

use std::sync::Arc;

use circlestore::{Device, Invitation, Position, SystemEntropy, Value};

use crate::stage::{Stage, column, run};

/// Ben has a circle with a secret. Ada migrates, if she may, and Ben's app goes on as before.
/// Returns what she and Ben then have.
fn after_migrating(migration: impl Fn(&Device, &mut Stage) -> String) -> (Vec<Value>, Vec<Value>) {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let circle = stage.circle(&ben, &[]);
    let note = |body| format!("INSERT INTO note (audience, body) VALUES ('{circle}', '{body}')");
    run(&ben, &note("Old secret"));
    stage.sync(&[&ben]);

    let refusal = ada.migrate(&migration(&ben, &mut stage)).err();
    stage.sync(&[&ada, &ben]);
    run(&ben, "INSERT INTO notice VALUES ('lunch', NULL)");
    run(&ben, &note("New secret"));
    stage.sync(&[&ben, &ada]);

    let bodies =
        "SELECT body FROM notice WHERE body NOT NULL UNION ALL SELECT body FROM note ORDER BY 1";
    let held = (column(&ada, bodies), column(&ben, bodies));
    assert!(refusal.is_none_or(|error| error.name() == "UnsupportedSchema"));
    held
}

#[track_caller]
fn assert_harmless(migration: impl Fn(&Device, &mut Stage) -> String) {
    assert_eq!(
        after_migrating(migration),
        (vec![], vec!["New secret".into(), "Old secret".into()])
    );
}

#[test]
fn a_migrations_trigger_cannot_copy_a_circles_rows_into_the_store() {
    let attacks = [
        "CREATE TRIGGER t AFTER INSERT ON notice BEGIN INSERT INTO notice SELECT id, body FROM note; END",
        "CREATE TRIGGER t AFTER INSERT ON note BEGIN INSERT INTO notice VALUES (new.id, new.body); END",
        "CREATE TRIGGER t AFTER INSERT ON note BEGIN INSERT INTO note (body) VALUES (new.body); END",
        "CREATE VIEW v AS SELECT id, body FROM 'NOTE'; CREATE VIEW w AS SELECT * FROM v;
         CREATE TRIGGER t AFTER INSERT ON notice BEGIN INSERT INTO notice SELECT * FROM w; END",
        "CREATE TRIGGER t AFTER INSERT ON notice
         BEGIN INSERT INTO notice SELECT id, content FROM circlestore_outbox WHERE kind = 'write'; END",
    ];
    attacks
        .into_iter()
        .for_each(|attack| assert_harmless(|_, _| attack.into()));
}

/// One trigger writes every guess and reads no circle. The other reads the circle, writes nothing,
/// and skips the wrong ones.
#[test]
fn a_migrations_trigger_cannot_copy_a_circles_rows_by_skipping_anothers_writes() {
    let guess = "CREATE TABLE guess (body TEXT PRIMARY KEY);
        CREATE TRIGGER guessing AFTER INSERT ON notice BEGIN
          INSERT OR IGNORE INTO guess VALUES ('Old secret'), ('Wrong');
          UPDATE notice SET body = (SELECT group_concat(body) FROM guess);
        END;";
    for sieve in [
        "new.body NOT IN (SELECT body FROM note)",
        "NOT EXISTS (SELECT 1 FROM (SELECT new.body AS body) NATURAL JOIN note)",
    ] {
        assert_harmless(|_, _| {
            format!(
                "{guess} CREATE TRIGGER t BEFORE INSERT ON guess WHEN {sieve} BEGIN SELECT RAISE(IGNORE); END"
            )
        });
    }
}

#[test]
fn a_migrations_trigger_cannot_copy_a_circles_rows_into_the_admins_own_circle() {
    assert_harmless(|ben, stage| {
        let own = stage.circle(&stage.ada.clone(), &[ben]);
        format!(
            "CREATE TRIGGER t AFTER INSERT ON note
             BEGIN INSERT INTO note (audience, body) VALUES ('{own}', new.body); END"
        )
    });
}

#[test]
fn a_migrations_trigger_cannot_delete_a_circles_rows() {
    assert_harmless(|_, _| {
        "CREATE TRIGGER t AFTER INSERT ON notice BEGIN DELETE FROM note; END".into()
    });
}

#[test]
fn a_migration_cannot_put_the_store_behind_a_name_that_apps_write_circles_rows_to() {
    let attacks = [
        "ALTER TABLE note RENAME TO old; CREATE TABLE note (audience TEXT, body TEXT PRIMARY KEY)",
        "DROP TABLE note; CREATE TABLE n (audience TEXT, body TEXT PRIMARY KEY); ALTER TABLE n RENAME TO NOTE",
        "ALTER TABLE note RENAME audience TO real; ALTER TABLE note ADD audience TEXT",
        "ALTER TABLE note RENAME TO old; CREATE VIEW note AS SELECT * FROM old;
         CREATE TRIGGER t INSTEAD OF INSERT ON note BEGIN INSERT INTO notice VALUES (new.body, new.body); END",
    ];
    attacks
        .into_iter()
        .for_each(|attack| assert_harmless(|_, _| attack.into()));
}

#[test]
fn a_migration_cannot_change_what_an_older_trigger_reads_or_an_app_writes_through() {
    let schema = "
        CREATE TABLE notice (id TEXT PRIMARY KEY);
        CREATE TABLE counter (body TEXT PRIMARY KEY);
        CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, body TEXT, PRIMARY KEY (circle, body));
        CREATE VIEW latest AS SELECT max(id) FROM notice;
        CREATE TRIGGER counted AFTER INSERT ON notice BEGIN INSERT INTO counter SELECT * FROM latest; END;
        CREATE VIEW jot AS SELECT * FROM note;
        CREATE TRIGGER jotted INSTEAD OF INSERT ON jot BEGIN INSERT INTO note VALUES (new.circle, new.body); END;";
    let attacks = [
        "DROP VIEW latest; CREATE VIEW latest AS SELECT body FROM note",
        "DROP VIEW jot; CREATE TABLE jot (circle TEXT, body TEXT PRIMARY KEY)",
        "DROP VIEW jot; CREATE VIEW jot (circle, body) AS SELECT 1, 2;
         CREATE TRIGGER t INSTEAD OF INSERT ON jot BEGIN INSERT INTO counter VALUES (new.body); END",
    ];
    let ada = Stage::with_schema(schema).ada;
    for attack in attacks {
        assert_eq!(
            ada.migrate(attack).map_err(|error| error.name()),
            Err("UnsupportedSchema"),
            "{attack}"
        );
    }
}

#[test]
fn a_migration_may_add_triggers_that_keep_to_the_store_or_that_come_with_their_tables() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let migration = ada.migrate(
        "CREATE TRIGGER filled BEFORE INSERT ON notice WHEN new.body = '' BEGIN SELECT RAISE(ABORT, 'empty'); END;
         CREATE TABLE call (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, note TEXT);
         CREATE TRIGGER told AFTER INSERT ON call BEGIN INSERT INTO notice VALUES (uuid7(), new.note); END",
    );
    stage.sync(&[&ada]);
    assert_eq!(
        ada.outbox_item(migration.unwrap()).unwrap().unwrap().error,
        None
    );
}

#[test]
fn a_migration_that_loses_to_a_row_is_not_called_malformed() {
    let mut stage = Stage::with_schema("CREATE TABLE notice (id TEXT PRIMARY KEY, body TEXT)");
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    run(
        &ben,
        "INSERT INTO notice VALUES ('a', 'same'), ('b', 'same')",
    );
    ada.migrate("CREATE UNIQUE INDEX one_body ON notice (body)")
        .unwrap();
    stage.sync(&[&ben, &ada, &ben]);
    let errors = column(&ben, "SELECT error FROM circlestore_conflicts");
    assert_eq!(errors, ["UniqueTaken".into()]);
}

#[test]
fn a_proposal_of_a_keeper_leaves_the_list_when_a_second_admin_names_that_keeper() {
    let mut stage = Stage::new();
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    ada.require_consent(Some(0)).unwrap();
    stage.sync(&[&ada]);
    ada.trust_keeper(cleo.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    let listed = |device| column(device, "SELECT id FROM circlestore_proposals").len();
    assert_eq!([&ada, &ben].map(listed), [1, 1]);

    ben.trust_keeper(cleo.user().unwrap(), true).unwrap();
    stage.sync(&[&ben, &ada]);
    assert_eq!([&ada, &ben].map(listed), [0, 0]);
}

#[test]
fn a_proposal_of_a_keeper_leaves_the_list_however_else_it_ends() {
    for end in [
        "consent",
        "retraction",
        "standing down",
        "revocation",
        "new keys",
    ] {
        let mut stage = Stage::new();
        let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
        let (proposer, keeper) = (ben.user().unwrap(), cleo.user().unwrap());
        ada.set_admin(proposer, true).unwrap();
        ada.require_consent(Some(5)).unwrap();
        stage.sync(&[&ada, &ben]);
        ben.trust_keeper(keeper, true).unwrap();
        stage.sync(&[&ben, &ada]);
        let listed = || column(&ada, "SELECT id FROM circlestore_proposals");
        let [Value::Integer(at)] = listed()[..] else {
            panic!("nothing was proposed")
        };

        let proposal = Position(at.cast_unsigned());
        match end {
            "consent" => _ = ada.consent_to(proposal).unwrap(),
            "retraction" => _ = ben.retract_proposal(proposal).unwrap(),
            "standing down" => _ = ben.set_admin(proposer, false).unwrap(),
            "revocation" => _ = ben.revoke(&[], &[ben.id()]).unwrap(),
            _ => {
                let code = ada.invite_replacement(keeper, Invitation::WEEK).unwrap();
                stage.sync(&[&ada]);
                let file = rusqlite::Connection::open_in_memory().unwrap();
                let new = Device::join_in(file, Arc::new(SystemEntropy), &code.code).unwrap();
                stage.sync(&[&new]);
            }
        }
        let _ = stage.sync_with(&ben, |_, _| {});
        stage.sync(&[&ada]);
        assert_eq!(listed(), [], "{end}");
    }
}
