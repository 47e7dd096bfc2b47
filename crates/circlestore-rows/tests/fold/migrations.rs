//! Writes and readers on either side of a migration.

use circlestore_protocol::Audience;
use circlestore_rows::Loss;

use crate::{
    device::{A, Device, LARKSPUR, larkspur},
    late_circles::fold_aside,
};

const MIGRATION: &str = "ALTER TABLE note ADD COLUMN mood TEXT NOT NULL DEFAULT 'calm';
    ALTER TABLE note ADD COLUMN weight REAL DEFAULT 2.0;
    CREATE TABLE flag (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, PRIMARY KEY (circle, id))";

fn note(id: &str) -> String {
    format!("INSERT INTO note (circle, id, visit, body) VALUES ($A, '{id}', 'v', '')")
}

#[test]
fn adding_a_column_changes_no_digest_and_older_writes_take_its_default() {
    let (mut device, _) = larkspur(&[A]);
    device.write(&note("before"));
    let (offline, digest) = (device.make(&note("offline")), device.rows.digest(A.into()).unwrap());
    device.migrate(MIGRATION);
    assert_eq!(device.rows.recompute_digest(A.into()).unwrap(), digest);
    assert_eq!(device.loss(&offline), None);
    assert_eq!(device.read("SELECT count(DISTINCT mood), sum(weight) FROM note"), ["1|4.0"]);
    device.write("UPDATE note SET weight = NULL, body = 'x' WHERE id = 'before'");
    device.write(&note("after"));
    device.assert_agrees(&device, A);
}

#[test]
fn a_late_reader_with_a_newer_schema_judges_each_write_by_the_schema_of_its_time() {
    let (mut member, first) = larkspur(&[A]);
    let (mut from_the_future, _) = larkspur(&[A]);
    from_the_future.migrate(MIGRATION);
    let mut log = vec![first, member.write(&note("old"))];
    for sql in [&note("new"), "INSERT INTO flag VALUES ($A, 'f')"] {
        log.push(from_the_future.make(sql));
        assert_eq!(member.loss(log.last().unwrap()), Some(Loss::Malformed));
    }
    log.push(member.write("DELETE FROM visit"));

    let mut joiner = Device::new(LARKSPUR, &[]);
    log.iter().for_each(|entry| drop(joiner.fold(entry)));
    joiner.migrate(MIGRATION);
    (1..).zip(&log).for_each(|(position, entry)| fold_aside(&mut joiner, position, entry));
    joiner.rows.swap_in(A, joiner.position).unwrap();
    joiner.assert_agrees(&member, A);
    joiner.assert_agrees(&member, Audience::Store);
}
