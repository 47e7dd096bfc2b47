//! A deleted store row is kept only for the retention, however far behind a circle is.

use circlestore_protocol::Position;

use crate::{
    device::{A, Device, Entry},
    late_circles::fold_lagging,
};

const SCHEMA: &str = "CREATE TABLE patient (id TEXT PRIMARY KEY, name TEXT);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
      patient TEXT REFERENCES patient ON DELETE CASCADE, PRIMARY KEY (circle, id))";
const DELETE: &str = "DELETE FROM patient";

/// A member, and an outsider who has followed only the store, after a write or a migration has deleted the patient.
fn after_the_delete(is_by_a_migration: bool) -> (Device, Device, Entry) {
    let (mut member, mut outsider) = (Device::new(SCHEMA, &[A]), Device::new(SCHEMA, &[]));
    let first = member.write(
        "INSERT INTO patient VALUES ('p', 'Zebulon'); INSERT INTO note VALUES ($A, 'n', 'p')",
    );
    outsider.fold(&first);
    if is_by_a_migration {
        member.migrate(DELETE);
        outsider.migrate(DELETE);
    } else {
        outsider.fold(&member.write(DELETE));
    }
    (member, outsider, first)
}

fn join(outsider: &mut Device, first: &Entry) {
    fold_lagging(outsider, 1, first);
    outsider.rows.end_lag(A, outsider.position).unwrap();
}

#[test]
fn a_circle_that_is_replayed_within_the_retention_has_its_rows_parents() {
    for is_by_a_migration in [false, true] {
        let (member, mut outsider, first) = after_the_delete(is_by_a_migration);
        join(&mut outsider, &first);
        outsider.assert_agrees(&member, A);
        let name = "SELECT parents ->> '$[0].content.name' FROM circlestore_parents";
        assert_eq!(outsider.read(name), ["Zebulon"]);
    }
}

#[test]
fn a_forgotten_row_is_nowhere_in_the_store_and_a_circle_still_replays_to_the_same_state() {
    for is_by_a_migration in [false, true] {
        let (member, mut outsider, first) = after_the_delete(is_by_a_migration);
        outsider.forget_all();
        assert_eq!(
            outsider.rows.reference_history_start().unwrap(),
            Position::START
        );
        let select = "SELECT count(*) FROM (SELECT body FROM circlestore__reference_history
            UNION ALL SELECT content FROM circlestore__store_deletions) WHERE instr(body, CAST('Zebulon' AS BLOB))";
        let copies: u32 = (outsider
            .rows
            .connection()
            .query_one(select, [], |it| it.get(0)))
        .unwrap();
        assert_eq!(copies, 0);

        join(&mut outsider, &first);
        outsider.assert_agrees(&member, A);
    }
}
