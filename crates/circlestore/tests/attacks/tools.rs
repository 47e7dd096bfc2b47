//! Migrations just as the usual tools write them.

use circlestore::Value;

use crate::stage::{Stage, column, run};

/// What `alembic upgrade --sql` prints for one revision.
fn revision(from: &str, to: &str) -> String {
    format!(
        "-- Running upgrade {from} -> {to}

         ALTER TABLE account ADD COLUMN added_by_{to} TEXT;

         UPDATE alembic_version SET version_num='{to}' WHERE alembic_version.version_num = '{from}';\n"
    )
}

const SCHEMA: &str = "
    CREATE TABLE alembic_version (version_num VARCHAR(32) NOT NULL, CONSTRAINT pkc PRIMARY KEY (version_num));
    CREATE TABLE account (id TEXT PRIMARY KEY);";

#[test]
fn a_migration_that_ends_by_updating_the_revision_applies() {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    run(
        &ada,
        "INSERT INTO alembic_version VALUES ('a1'), ('branch')",
    );
    stage.sync(&[&ada, &ben]);
    run(&ben, "INSERT INTO account VALUES ('late')");

    ada.migrate(&revision("a1", "b2")).unwrap();
    ada.migrate(&(revision("b2", "c3") + &revision("c3", "d4")))
        .unwrap();
    stage.sync(&[&ada, &ben, &ada]);
    let cleo = stage.hire("Cleo");
    for device in [&ada, &ben, &cleo] {
        let revisions = column(device, "SELECT * FROM alembic_version ORDER BY 1");
        assert_eq!(revisions, ["branch".into(), Value::from("d4")]);
        let late = column(device, "SELECT id FROM account WHERE added_by_d4 IS NULL");
        assert_eq!(late, [Value::from("late")]);
    }
}
