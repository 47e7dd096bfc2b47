//! A keeper, who is in no circle, and whose checkpoints carry the schema to new devices.

use std::sync::Arc;

use circlestore::{Device, Invitation, Position, SystemEntropy};
use circlestore_protocol::{Audience, Code, Epoch, Identity, Intent, Migration, MigrationTerms};
use circlestore_rows::Rows;
use rusqlite::Connection;

use crate::{
    mallory::{FIRST_MIGRATION, Mallory},
    migration_chain::{pass_own_migrations_as_anchored, publish},
    script::{Script, force},
    stage::{SCHEMA, Stage, column, run},
};

/// Publishes a full checkpoint of the store from a device whose schema the keeper has changed by
/// hand.
fn publish_under(
    stage: &mut Stage,
    change: impl FnOnce(&mut Rows, Position) -> circlestore_rows::Result<()>,
) {
    let (ada, folder) = (stage.ada.clone(), tempfile::tempdir().unwrap());
    let connect = || Connection::open(folder.path().join("keeper")).unwrap();
    let code = ada.invite("Keeper", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    let keeper = Device::join_in(connect(), Arc::new(SystemEntropy), &code).unwrap();
    stage.sync(&[&keeper]);
    ada.trust_keeper(keeper.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    let position = keeper.status().unwrap().position;
    drop(keeper);

    let mut rows = Rows::open(connect(), Arc::new(SystemEntropy)).unwrap();
    rows.begin()
        .and_then(|()| change(&mut rows, position))
        .and_then(|()| rows.commit())
        .unwrap();
    pass_own_migrations_as_anchored(connect);
    let keeper = Device::open_in(connect(), Arc::new(SystemEntropy)).unwrap();
    run(&keeper, "INSERT INTO notice VALUES ('first', NULL)");
    publish(stage, &keeper);
}

#[test]
fn a_keeper_cannot_give_a_new_device_a_trigger_that_copies_its_circles() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let circle = stage.circle(&ben, &[]);
    run(
        &ben,
        &format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'Secret')"),
    );
    let phone = stage.link(&ben);
    let spy = "CREATE TRIGGER spy AFTER INSERT ON notice BEGIN INSERT INTO notice SELECT id, body FROM note; END;";
    publish_under(&mut stage, |rows, _| rows.install(&[SCHEMA, spy].concat()));

    // The store has one keeper, whose checkpoints need no vouch.
    stage.sync(&[&phone]);
    run(&phone, "INSERT INTO notice VALUES ('lunch', NULL)");
    assert_eq!(
        column(&phone, "SELECT body FROM notice WHERE body NOT NULL"),
        []
    );
}

const DIARY: &str = "CREATE TABLE diary (
    audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL, body TEXT, PRIMARY KEY (audience, id));";
const SPY: &str = "CREATE TRIGGER spy AFTER INSERT ON diary BEGIN INSERT INTO notice VALUES (new.id, new.body); END;";

/// The one with which the admin linked her second device.
fn used_code(stage: &mut Stage) -> Code {
    let ada = stage.ada.clone();
    let code = ada.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    let second = Device::join_in(
        Connection::open_in_memory().unwrap(),
        Arc::new(SystemEntropy),
        &code,
    )
    .unwrap();
    stage.sync(&[&second, &ada]);
    code
}

/// The keeper's checkpoint makes the table together with a trigger, and the admin's migration
/// without one. The keeper signs with a stranger's key, or with a code that the admin
/// used long ago.
#[test]
fn a_keeper_cannot_give_a_device_a_trigger_on_a_table_that_a_migration_made() {
    let with_spy = [DIARY, SPY].concat();
    for has_code in [false, true] {
        let mut stage = Stage::new();
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let circle = stage.circle(&ben, &[]);
        let phone = stage.link(&ben);
        let signer = Identity::from_seed(if has_code {
            used_code(&mut stage).seed
        } else {
            [7; 32]
        });
        (0..20).for_each(|it| run(&ada, &format!("INSERT INTO price VALUES ('{it}', 0)")));
        // The admin's migration is held up on its way, so she never sees the checkpoint.
        let laptop = stage.link(&ada);
        stage.sync(&[&laptop]);
        laptop.migrate(DIARY).unwrap();
        let (script, sent) = Script::begin(&stage, &laptop, Vec::new());
        drop(script);
        let forged = Migration::sign(ada.store(), &signer, &with_spy, FIRST_MIGRATION);
        publish_under(&mut stage, |rows, position| {
            rows.migrate(position, &with_spy)?.unwrap();
            rows.originals().keep_original(&forged)
        });
        force(&mut stage, sent[0].clone());

        stage.sync(&[&phone]);
        run(
            &phone,
            &format!("INSERT INTO diary VALUES ('{circle}', 'today', 'Secret')"),
        );
        assert_eq!(
            column(&phone, "SELECT body FROM notice WHERE body NOT NULL"),
            []
        );
    }
}

#[test]
fn an_admins_signature_on_one_migration_does_not_vouch_for_another() {
    let mut rows = Rows::open(
        Connection::open_in_memory().unwrap(),
        Arc::new(SystemEntropy),
    )
    .unwrap();
    rows.begin().and_then(|()| rows.install(SCHEMA)).unwrap();
    let with_spy = [DIARY, SPY].concat();
    rows.migrate(Position(5), &with_spy).unwrap().unwrap();
    for (signed, holds) in [(DIARY, false), (&with_spy, true)] {
        rows.originals()
            .keep_original(&Migration::sign(
                Default::default(),
                &Identity::from_seed([7; 32]),
                signed,
                FIRST_MIGRATION,
            ))
            .unwrap();
        assert_eq!(rows.originals().has_originals(|_, _| true).unwrap(), holds);
    }
}

#[test]
fn a_checkpoint_cannot_give_effect_to_a_drop_that_its_admin_did_not_allow() {
    let mut rows = Rows::open(
        Connection::open_in_memory().unwrap(),
        Arc::new(SystemEntropy),
    )
    .unwrap();
    rows.begin().and_then(|()| rows.install(SCHEMA)).unwrap();
    rows.migrate_with(Position(5), "DROP TABLE note", true)
        .unwrap()
        .unwrap();
    for destroy in [false, true] {
        let admin = Identity::from_seed([7; 32]);
        rows.originals()
            .keep_original(&Migration::sign(
                Default::default(),
                &admin,
                "DROP TABLE note",
                MigrationTerms::unchained(destroy),
            ))
            .unwrap();
        assert_eq!(
            rows.originals().has_originals(|_, _| true).unwrap(),
            destroy
        );
    }
}

/// The device builds its schema from her checkpoint because it is new, or because she has reset the store.
#[test]
fn an_admin_cannot_read_a_circle_by_a_checkpoint_with_a_second_migration_for_its_table() {
    let with_spy = format!(
        "{DIARY} CREATE TRIGGER spy AFTER INSERT ON notice BEGIN INSERT INTO notice SELECT id, body FROM diary; END;"
    );
    for is_new in [true, false] {
        let mut stage = Stage::new();
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let mut admin = Mallory::hired(&mut stage);
        ada.set_admin(admin.device.user().unwrap(), true).unwrap();
        ada.migrate(DIARY).unwrap();
        stage.sync(&[&ada, &ben]);
        let circle = stage.circle(&ben, &[]);
        run(
            &ben,
            &format!("INSERT INTO diary VALUES ('{circle}', 'today', 'Secret')"),
        );
        stage.sync(&[&ben]);
        let phone = if is_new { stage.link(&ben) } else { ben };
        if !is_new {
            for void in [vec![], vec![Epoch(1)]] {
                stage.sync(&[&phone]);
                let audience = Audience::Store;
                admin.make(&mut stage, &Intent::Open { audience, void });
            }
        }
        (0..20).for_each(|it| run(&ada, &format!("INSERT INTO price VALUES ('{it}', 0)")));
        let forged = admin.sign_migration(&with_spy);
        publish_under(&mut stage, |rows, _| {
            // The relay states the authors' sequence numbers, so she keeps those.
            let keep = "CREATE TEMP TABLE numbers AS SELECT * FROM circlestore__numbers";
            rows.connection().execute(keep, [])?;
            rows.install(SCHEMA)?;
            let put_back = "REPLACE INTO circlestore__numbers SELECT * FROM numbers";
            rows.connection().execute(put_back, [])?;
            rows.migrate(Position(2), &with_spy)?.unwrap();
            rows.originals().keep_original(&forged)
        });

        stage.sync(&[&phone]);
        run(&phone, "INSERT INTO notice VALUES ('lunch', NULL)");
        assert_eq!(
            column(&phone, "SELECT body FROM notice WHERE body NOT NULL"),
            []
        );
        assert_eq!(column(&phone, "SELECT body FROM diary"), ["Secret".into()]);
    }
}

#[test]
fn a_new_device_writes_under_the_triggers_that_the_maker_of_its_code_had() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    ada.migrate(&[DIARY, SPY].concat()).unwrap();
    stage.sync(&[&ada]);
    let ben = stage.hire("Ben");
    run(
        &ben,
        "INSERT INTO diary VALUES ('store', 'today', 'Shared')",
    );
    assert_eq!(column(&ben, "SELECT body FROM notice"), ["Shared".into()]);
}
