//! A pending write across several migrations that its device reads at once.

use circlestore::Value;

use crate::{
    backups::outcome,
    stage::{Stage, column, run},
};

#[test]
fn a_write_is_converted_only_if_each_migration_has_read_the_values_that_its_device_had() {
    for (between, verdict, row) in [
        ("remark = 'x'", "applied", "10000 mg 1"),
        ("unit = 'ml'", "lost SchemaChanged", "5000 mg 0"),
    ] {
        let mut stage = Stage::with_schema(
            "CREATE TABLE dose (id TEXT PRIMARY KEY, amount INTEGER, unit TEXT, remark TEXT);
             INSERT INTO dose VALUES ('d', 5, 'MG', NULL)",
        );
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        stage.sync(&[&ada, &ben]);
        let write = ben
            .execute("UPDATE dose SET amount = 10", &[])
            .unwrap()
            .write;
        for (ddl, set) in [
            (
                "UPDATE dose SET amount = amount * 1000, unit = lower(unit)",
                between,
            ),
            (
                "ALTER TABLE dose ADD is_large; UPDATE dose SET is_large = amount > 9000 AND unit = 'mg'",
                "unit = 'mg', remark = 'y'",
            ),
        ] {
            ada.migrate(ddl).unwrap();
            stage.sync(&[&ada]);
            run(&ada, &format!("UPDATE dose SET {set}"));
            stage.sync(&[&ada]);
        }
        stage.sync(&[&ben, &ada]);
        assert_eq!(outcome(&ben, write.unwrap()), verdict);
        let sql = "SELECT amount || ' ' || unit || ' ' || is_large FROM dose";
        assert_eq!(column(&ada, sql), [Value::from(row)]);
    }
}
