//! Exports and imports, one behaviour at a time.

use circlestore_protocol::{Audience, Position, SequenceNumbers};
use circlestore_rows::{Export, ImportMode, ImportStep, LooseRow, MissingWrites, Overlap, Value};

use crate::{
    device::{A, B, Device, LARKSPUR, larkspur},
    load_plan::Publishing,
};

const STORE: Audience = Audience::Store;

/// `count` rows whose `i` counts from 1.
pub fn series(count: usize) -> String {
    format!(
        "WITH RECURSIVE series (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {count})"
    )
}

#[test]
fn a_store_is_closed_to_the_app_until_its_installation_is_complete() {
    let (mut keeper, _) = larkspur(&[]);
    keeper.write(&format!(
        "{} INSERT INTO supply (name) SELECT i FROM series",
        series(20_000)
    ));
    let (load_plan, mut device) = (keeper.publish(STORE, None), Device::blank(&[]));
    let (mut import, mut steps) = (load_plan.import(ImportMode::Install), 0);
    let mut chunks = |_: &_, run: usize, index: usize| Ok(Some(load_plan.runs[run][index].clone()));
    while import.step(&mut device.rows, &mut chunks).unwrap() != ImportStep::Done {
        device.commit();
        assert!(device.rows.schema().is_none());
        assert_eq!(
            device
                .rows
                .query("SELECT * FROM patient", &[])
                .unwrap_err()
                .name(),
            "StoreReloading"
        );
        assert_eq!(
            device
                .rows
                .query("SELECT * FROM circlestore_conflicts", &[])
                .unwrap_err()
                .name(),
            "StoreReloading"
        );
        import = postcard::from_bytes(&postcard::to_stdvec(&import).unwrap()).unwrap();
        steps += 1;
    }
    assert!(steps > 4);
    assert_eq!(import.rows(), 20_002);
    assert_eq!(device.read("SELECT count(*) FROM supply"), ["20000"]);
    device.assert_agrees(&keeper, STORE);
}

#[test]
fn keys_of_every_type_collation_and_direction_survive_slices() {
    let schema =
        "CREATE TABLE t (a, b TEXT COLLATE RTRIM, c REAL, v, PRIMARY KEY (a COLLATE NOCASE, b DESC, c));
                  CREATE TABLE one (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, v, w AS (v + 1))";
    let mut keeper = Device::new(schema, &[A]);
    let mut away = Device::new(schema, &[]);
    away.fold(&keeper.write(
        "WITH k (x) AS (VALUES (1), (2.5), (-9007199254740993), ('a'), ('B '), ('c' || char(0)), (x'00'), (uuid7()))
         INSERT INTO t SELECT a.x, b.x, c.x, c.x FROM k AS a, k AS b, k AS c; INSERT INTO one VALUES ($A, 1)",
    ));
    let from = keeper.position;
    [STORE, A.into()]
        .iter()
        .for_each(|&audience| keeper.rows.track(audience, from).unwrap());
    keeper.write("DELETE FROM t WHERE c = 1 OR a = 'B '; UPDATE t SET v = 1e300 WHERE b = 'B'");
    let publish = |audience, from| {
        let export =
            Export::new(audience, from, keeper.position, Position::START).with_slices_of(1);
        Publishing::new(audience, export).close(&keeper)
    };
    let mut fresh = Device::blank(&[]);
    fresh
        .load(&publish(STORE, None), ImportMode::Install)
        .unwrap();
    fresh
        .load(&publish(A.into(), None), ImportMode::Install)
        .unwrap();
    fresh.rows.end_lag(A, fresh.position).unwrap();
    away.load(&publish(STORE, Some(from)), ImportMode::Advance(from))
        .unwrap();
    assert_eq!(fresh.read("SELECT w FROM one"), ["2"]);
    for device in [fresh, away] {
        assert_eq!(
            device.read("SELECT * FROM t ORDER BY a, b, c"),
            keeper.read("SELECT * FROM t ORDER BY a, b, c")
        );
    }
}

#[test]
fn a_delta_checkpoint_lets_rows_exchange_unique_values() {
    let (mut keeper, mut away) = (Device::new(LARKSPUR, &[]), Device::new(LARKSPUR, &[]));
    away.fold(
        &keeper.write("INSERT INTO supply (id, name) VALUES ('a', 'x'), ('b', 'y'), ('c', 'z')"),
    );
    keeper.rows.track(STORE, away.position).unwrap();
    keeper.write("DELETE FROM supply WHERE id = 'c'; UPDATE supply SET name = 'z' WHERE id = 'b'");
    keeper.write(
        "UPDATE supply SET name = 'y' WHERE id = 'a'; INSERT INTO supply (id, name) VALUES ('0', 'x')",
    );
    away.load(
        &keeper.publish(STORE, Some(away.position)),
        ImportMode::Advance(away.position),
    )
    .unwrap();
    assert_eq!(
        away.read("SELECT id, name FROM supply ORDER BY id"),
        ["0|x", "a|y", "b|z"]
    );
}

#[test]
fn a_row_larger_than_a_chunk_is_carried_in_several() {
    let mut keeper = Device::new("CREATE TABLE t (id TEXT PRIMARY KEY, a, b, c)", &[]);
    keeper.write("INSERT INTO t VALUES ('big', randomblob(2e6), randomblob(2e6), randomblob(2e6))");
    let (load_plan, mut device) = (keeper.publish(STORE, None), Device::blank(&[]));
    assert!(
        load_plan.runs[0].len() >= 3 && load_plan.runs[0].iter().all(|chunk| chunk.len() < 3 << 20)
    );
    device.load(&load_plan, ImportMode::Install).unwrap();
    device.assert_agrees(&keeper, STORE);
}

#[test]
fn an_export_is_overtaken_when_the_changes_or_the_reference_history_that_it_needs_are_gone() {
    let (mut keeper, _) = larkspur(&[]);
    let first_slice = |keeper: &Device, from| {
        let mut export = Export::new(STORE, from, keeper.position, Position::START);
        export
            .next_slice(&keeper.rows)
            .map(drop)
            .map_err(|error| error.name())
    };
    assert_eq!(first_slice(&keeper, None), Err("ExportOvertaken"));
    keeper.rows.track(STORE, Position(1)).unwrap();
    keeper.write("DELETE FROM visit");
    keeper.write("DELETE FROM patient");
    assert_eq!(first_slice(&keeper, Some(Position(1))), Ok(()));
    keeper.rows.forget_changes(STORE, Position(2)).unwrap();
    assert_eq!(
        first_slice(&keeper, Some(Position(1))),
        Err("ExportOvertaken")
    );
    assert_eq!(first_slice(&keeper, Some(Position(2))), Ok(()));
    keeper.rows.prune_reference_history(Position(3)).unwrap();
    assert_eq!(
        first_slice(&keeper, Some(Position(2))),
        Err("ExportOvertaken")
    );
    assert_eq!(first_slice(&keeper, None), Ok(()));
}

#[test]
fn pruning_keeps_the_digest_and_what_a_loading_circle_needs() {
    let (mut member, first) = larkspur(&[A]);
    let note = member.write("INSERT INTO note (circle, visit, body) VALUES ($A, 'v', '')");
    let mut joiner = Device::new(LARKSPUR, &[]);
    for entry in [&first, &note, &member.write("DELETE FROM visit")] {
        joiner.fold(entry);
    }
    joiner
        .rows
        .fold_lagging(A, Position(2), &note.seen_by(&[A]))
        .unwrap();
    joiner.rows.prune_reference_history(Position(3)).unwrap();
    assert_eq!(joiner.rows.reference_history_start().unwrap(), Position(1));
    joiner.rows.end_lag(A, Position(3)).unwrap();
    joiner.rows.prune_reference_history(Position(3)).unwrap();
    assert_eq!(joiner.rows.reference_history_start().unwrap(), Position(3));
    joiner.assert_agrees(&member, A);
    joiner.assert_agrees(&member, STORE);
    assert_eq!(
        joiner.rows.lag(B, Position(2)).unwrap_err().name(),
        "ReferenceHistoryPruned"
    );
}

#[test]
fn only_a_staging_copy_can_commit_while_a_circle_lags() {
    let (mut copy, _) = larkspur(&[A]);
    copy.rows.lag(A, Position::START).unwrap();
    copy.commit();
    assert!(copy.rows.set_staging_copy(false).is_err());

    let (mut device, _) = larkspur(&[A]);
    device.rows.set_staging_copy(false).unwrap();
    device.rows.lag(A, Position::START).unwrap();
    assert!(device.rows.commit().is_err());
    assert_eq!(
        device
            .rows
            .query("SELECT count(*) FROM visit", &[])
            .unwrap()
            .rows,
        [[Value::Integer(0)]]
    );
}

#[test]
fn counted_writes_are_stored_by_a_commit_and_go_with_a_rollback_or_a_purge() {
    let (mut rows, author) = (larkspur(&[]).0.rows, Position(2));
    let count = |rows: &circlestore_rows::Rows, audience, write, time| {
        let numbers = SequenceNumbers {
            entry: write,
            write,
            write_count: 1,
            ..Default::default()
        };
        let made = circlestore_rows::MadeAt {
            time,
            is_not_queued: false,
        };
        (rows
            .sequences()
            .count_write(audience, author, numbers, made, Position(write)))
        .unwrap()
    };
    assert!(count(&rows, STORE, 1, 90) && count(&rows, STORE, 2, 80));
    rows.commit().and_then(|()| rows.begin()).unwrap();
    assert!(!count(&rows, STORE, 2, 99) && count(&rows, STORE, 3, 99));
    rows.rollback().and_then(|()| rows.begin()).unwrap();
    assert_eq!(
        rows.sequences().latest_write_time(STORE, author).unwrap(),
        90
    );
    assert!(count(&rows, STORE, 3, 99) && count(&rows, A.into(), 4, 99));
    rows.purge(A).unwrap();
    assert!(!count(&rows, STORE, 3, 99) && count(&rows, A.into(), 4, 99));
}

#[test]
fn a_delta_carries_only_the_numbers_that_changed_at_a_few_bytes_each() {
    let (mut keeper, mut rng) = (larkspur(&[]).0, fastrand::Rng::with_seed(1));
    let mut everyone: Vec<_> = (1..=30_000).map(|device| Position(2 * device)).collect();
    let mut publish = |keeper: &mut Device, authors: usize, from| {
        rng.shuffle(&mut everyone);
        keeper.position.0 += 100_000;
        for &author in &everyone[..authors] {
            let (last, made) = (
                keeper
                    .rows
                    .sequences()
                    .sequence_numbers(STORE, author)
                    .unwrap(),
                rng.u64(1..10_000),
            );
            let next = SequenceNumbers {
                entry: last.entry + made + rng.u64(..20),
                write: last.write + made,
                write_count: rng.u64(1..=made),
                writes_hash: circlestore_protocol::WritesHash(rng.u64(..).to_le_bytes()),
            };
            // Some time in one day, at four ticks to the millisecond.
            let made_at = circlestore_rows::MadeAt {
                time: (7 << 40) + rng.u64(..345_600_000),
                is_not_queued: true,
            };
            let count = |write| {
                keeper
                    .rows
                    .sequences()
                    .count_write(STORE, author, write, made_at, keeper.position)
                    .unwrap()
            };
            assert!(count(next));
            assert!(!count(SequenceNumbers {
                entry: next.entry + 1,
                ..next
            }));
            assert!(!count(SequenceNumbers {
                write: next.write + 1,
                ..next
            }));
        }
        let load_plan = keeper.publish(STORE, from);
        let bytes: usize = load_plan.runs.iter().flatten().map(Vec::len).sum();
        // Seven bytes for the numbers, eight for the hash, and six for the time.
        assert!(bytes < (7 + 8 + 6) * authors + 1000, "{bytes}");
        load_plan
    };
    let full_checkpoint = publish(&mut keeper, 30_000, None);
    let delta = publish(&mut keeper, 1000, Some(full_checkpoint.through));
    let mut device = Device::blank(&[]);
    device
        .load(&full_checkpoint.then(&delta), ImportMode::Install)
        .unwrap();
    assert_eq!(
        device.rows.sequences().author_sequences(STORE).unwrap(),
        keeper.rows.sequences().author_sequences(STORE).unwrap()
    );
}

#[test]
fn the_name_of_a_migrations_loss_is_in_checkpoints_and_in_no_digest() {
    let (mut keeper, _) = larkspur(&[]);
    let mut migration = crate::device::Entry::new([]);
    migration.parts.push((STORE, None));
    keeper.fold(&migration);
    let (digest, position) = (keeper.rows.digest(STORE).unwrap(), keeper.position);
    (keeper
        .rows
        .losses()
        .name_lost_migration(position, "UnsupportedSchema"))
    .unwrap();

    let mut loader = Device::blank(&[]);
    (loader.load(&keeper.publish(STORE, None), ImportMode::Install)).unwrap();
    loader.assert_agrees(&keeper, STORE);
    assert_eq!(loader.rows.digest(STORE).unwrap(), digest);
    assert_eq!(loader.conflicts(), ["UnsupportedSchema|null|{}"]);
    let write = migration.seen_by(&[]);
    let name = (loader.rows.losses()).name_of_verdict(STORE, write.device, write.id, position);
    assert_eq!(name.unwrap(), Some("UnsupportedSchema"));
}

#[test]
fn a_migration_that_breaks_two_rules_loses_by_the_same_whatever_order_a_device_has_its_rows_in() {
    let rows = ["('a', 1)", "('b', 1)", "('c', -1)"];
    let names = [[0, 1, 2], [2, 1, 0]].map(|order| {
        let mut device = Device::new("CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER)", &[]);
        for index in order {
            device.write(&format!("INSERT INTO t VALUES {}", rows[index]));
        }
        let rebuild = "CREATE TABLE u (id TEXT PRIMARY KEY, n INTEGER UNIQUE CHECK (n > 0));
            INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t";
        device.try_migrate(rebuild).unwrap_err().name()
    });
    assert_eq!(names, ["UniqueTaken"; 2]);
}

#[test]
fn a_delta_checkpoint_loads_across_a_rebuild_that_adds_a_unique_constraint_with_a_conflict_clause()
{
    let unique = "id TEXT PRIMARY KEY, n INTEGER UNIQUE ON CONFLICT IGNORE";
    let rebuild = crate::replays::rebuilt("t", unique, "*");
    for change in [
        "DELETE FROM t WHERE id = 'a'",
        "DELETE FROM t WHERE id = 'b'",
        "UPDATE t SET n = 2 WHERE id = 'a'",
        "UPDATE t SET n = 2 WHERE id = 'b'",
        "DELETE FROM t",
    ] {
        for later in [
            "CREATE TABLE other (id PRIMARY KEY)",
            "ALTER TABLE t ADD m DEFAULT 5",
            "UPDATE t SET n = n + 10",
            "DROP TABLE t; CREATE TABLE other (id PRIMARY KEY)",
            &crate::replays::rebuilt("t", "id TEXT PRIMARY KEY", "id"),
            &rebuild,
        ] {
            let schema = "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER)";
            let (mut keeper, mut away) = (Device::new(schema, &[]), Device::new(schema, &[]));
            away.fold(&keeper.write("INSERT INTO t VALUES ('a', 1), ('b', 1)"));
            keeper.rows.track(STORE, away.position).unwrap();
            keeper.write(change);
            keeper.migrate(&rebuild);
            keeper.migrate(later);
            let plan = keeper.publish(STORE, Some(away.position));
            let loaded = away.load(&plan, ImportMode::Advance(away.position));
            loaded.unwrap_or_else(|error| panic!("{change}; {later}: {error}"));
            away.assert_agrees(&keeper, STORE);
        }
    }
}

#[test]
fn full_and_delta_checkpoints_tell_what_has_been_restored() {
    let mut device = Device::new("CREATE TABLE bed (id TEXT PRIMARY KEY)", &[]);
    let restore = |device: &mut Device, id: &str, author| {
        let mut entry = device.make(&format!("INSERT INTO bed VALUES ('{id}')"));
        let part = entry.parts[0].1.as_mut().unwrap();
        let (author, after, through) = (Position(author), 0, 3);
        part.terms.additions.after_loss.stands_for = Some(vec![MissingWrites {
            author,
            after,
            through,
        }]);
        let part = part.clone();
        assert_eq!(device.loss(&entry), None);
        part
    };
    let first = restore(&mut device, "a", 7);
    let (full, from) = (device.publish(STORE, None), device.position);
    let second = restore(&mut device, "b", 8);
    device.write("DELETE FROM bed");

    let mut loader = Device::blank(&[]);
    loader.load(&full, ImportMode::Install).unwrap();
    (loader.load(
        &device.publish(STORE, Some(from)),
        ImportMode::Advance(from),
    ))
    .unwrap();
    loader.assert_agrees(&device, STORE);
    let changes = loader.rows.repeated_changes();
    for (part, author) in [(first, Position(7)), (second, Position(8))] {
        let overlap = changes.overlap((STORE, Position::START), Default::default(), &part);
        assert_eq!(overlap.unwrap(), Overlap::Whole);
        let covers = |write| changes.covers(STORE, (author, write)).unwrap();
        assert_eq!([3, 4].map(covers), [true, false]);
    }
}

#[test]
fn a_device_that_loads_a_delta_checkpoint_knows_which_rows_it_has_left_alone() {
    let mut device = Device::new("CREATE TABLE bed (id TEXT PRIMARY KEY, patient)", &[]);
    device.write("INSERT INTO bed VALUES ('same', 0), ('changed', 0), ('set back', 0)");
    let (full, from) = (device.publish(STORE, None), device.position);
    device.write("UPDATE bed SET patient = 1 WHERE id <> 'same'");
    device.write(
        "UPDATE bed SET patient = 0 WHERE id = 'set back'; INSERT INTO bed VALUES ('new', 0)",
    );

    let mut loader = Device::blank(&[]);
    loader.load(&full, ImportMode::Install).unwrap();
    (loader.load(
        &device.publish(STORE, Some(from)),
        ImportMode::Advance(from),
    ))
    .unwrap();
    loader.commit();
    assert!(
        loader
            .rows
            .changed_after(STORE, Position::START)
            .unwrap()
            .is_none()
    );
    let changed = loader
        .rows
        .changed_after(STORE, from)
        .unwrap()
        .expect("it is not known");
    let is_left_alone = |id| {
        let row = LooseRow {
            audience: STORE,
            position: from,
            table: "bed".into(),
            content: format!(r#"{{"id": "{id}", "patient": 0}}"#),
        };
        changed.lack(&row).unwrap()
    };
    assert_eq!(
        ["same", "changed", "set back", "new"].map(is_left_alone),
        [true, false, false, false]
    );
}
