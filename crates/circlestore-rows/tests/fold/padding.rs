//! What a relay and a circle's members see of a migration that goes over the circle's stored rows.

use circlestore_protocol::{Audience, Position};
use circlestore_rows::ImportMode;

use crate::{
    checkpoints::series,
    device::{A, Device},
};

const SCHEMA: &str = "CREATE TABLE note (
    circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL, body BLOB, secret INTEGER, PRIMARY KEY (circle, id))";

const PROBES: [&str; 2] = [
    "ALTER TABLE note ADD COLUMN more; UPDATE note SET more = CASE WHEN secret THEN hex(body) END",
    "CREATE TABLE fresh (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL, body BLOB,
                         secret INTEGER CHECK (NOT secret), PRIMARY KEY (circle, id));
     INSERT INTO fresh SELECT * FROM note; DROP TABLE note; ALTER TABLE fresh RENAME TO note",
];

/// The sizes of the chunks of a full and of a delta checkpoint, after a migration of a circle with so many
/// notes, of which so many are secret. The full one must load.
fn sizes_after(ddl: &str, notes: usize, bytes: usize, secret: usize) -> [Vec<usize>; 2] {
    let mut member = Device::new(SCHEMA, &[A]);
    member.rows.track(A.into(), Position::START).unwrap();
    member.write(&format!(
        "{} INSERT INTO note SELECT $A, i, randomblob({bytes}), i <= {secret} FROM series",
        series(notes)
    ));
    let (from, mut newcomer) = (member.position, Device::new(SCHEMA, &[]));
    newcomer.position = from;
    for device in [&mut member, &mut newcomer] {
        device.migrate(ddl);
    }
    member.commit();
    let (full, delta) = (member.publish(A, None), member.publish(A, Some(from)));
    newcomer.load(&full, ImportMode::Install).unwrap();
    assert_eq!(
        newcomer.rows.digest(Audience::from(A)).unwrap(),
        member.rows.digest(A.into()).unwrap()
    );
    [full, delta].map(|it| {
        it.runs
            .iter()
            .flatten()
            .map(Vec::len)
            .filter(|&it| it > 0)
            .collect()
    })
}

#[test]
fn neither_a_backfill_nor_a_constraint_shows_a_few_secrets_in_the_size_of_a_checkpoint() {
    for ddl in PROBES {
        for (notes, bytes, chunks) in [
            (20, 100, 1),
            (900, 100, 1),
            (2500, 1000, 8),
            (2, 1_500_000, 4),
        ] {
            let plain = sizes_after(ddl, notes, bytes, 0);
            assert!(
                plain[0].len() <= chunks && plain[0].len().is_power_of_two(),
                "{plain:?}"
            );
            assert!(
                plain[0]
                    .iter()
                    .all(|&it| it == plain[0][0] && (it - 1).is_power_of_two())
            );
            if notes > 2 {
                assert_eq!(plain, sizes_after(ddl, notes, bytes, 7), "{notes}: {ddl}");
            }
        }
    }
}

#[test]
fn members_see_each_migration_that_has_gone_over_their_rows() {
    let mut member = Device::new(SCHEMA, &[A]);
    member.migrate(
        "ALTER TABLE note ADD COLUMN plain; CREATE TABLE van (id PRIMARY KEY); DELETE FROM van",
    );
    member.migrate(PROBES[0]);
    member.migrate("CREATE UNIQUE INDEX one ON note (circle, secret)");
    let listed = "SELECT position, table_name, statements LIKE '%secret%' FROM circlestore_circle_migrations";
    assert_eq!(member.read(listed), ["2|note|1", "3|note|1"]);
    let mut newcomer = Device::blank(&[]);
    newcomer
        .load(&member.publish(Audience::Store, None), ImportMode::Install)
        .unwrap();
    assert_eq!(newcomer.read(listed), member.read(listed));
}

// A limit of the security model: see migrations-8.
#[test]
#[should_panic(expected = "the size shows the secret")]
fn one_secret_does_not_decide_the_size_of_a_checkpoint_that_is_just_under_a_power_of_two() {
    let [plain, secret] = [0, 1].map(|secret| sizes_after(PROBES[0], 1, 30_000, secret));
    assert_eq!(plain, secret, "the size shows the secret");
}
