//! Merges that are interrupted, given up, or lied to by the disk.

use circlestore_pages::{
    Error, PageFile, Settings,
    disk::{Fault, SimulatedDisk},
};

use crate::{bodies, insert, insert_random, is_recoverable, key, open, start};

fn saving_often(disk: &SimulatedDisk) -> PageFile {
    let settings = Settings {
        map_interval: 0,
        buffered_pages: 16,
        ..Settings::default()
    };
    PageFile::open(disk.clone(), key(), settings).unwrap()
}

#[test]
fn a_merge_that_only_ever_gets_a_few_steps_between_power_cuts_finishes() {
    let (disk, _, connection) = start(key());
    insert_random(&connection, 5000, 500);
    let (mut rows, before) = (bodies(&connection).unwrap(), disk.bytes_written());
    drop(connection);
    let visits = (1..60).find(|&visit| {
        let file = saving_often(&disk);
        insert(&file.connect(0).unwrap(), "between visits");
        rows.push("between visits".into());
        let mut merge = file.resume_or_start_merge(visit).unwrap();
        assert_eq!(merge.label(), 1);
        let has_finished = (0..10).any(|_| merge.advance().unwrap());
        disk.fail_after(0, Fault::Stop);
        drop(merge);
        disk.lose_power();
        has_finished
    });
    assert!(visits > Some(3), "{visits:?}");
    let file = open(&disk, key());
    assert!(bodies(&file.connect(0).unwrap()).unwrap() == rows);
    assert!(disk.bytes_written() - before < 2 * file.sizes().unwrap().base);
}

#[test]
fn a_read_that_fails_once_while_a_merge_ends_loses_no_commit() {
    for reads in 0.. {
        let (disk, file, connection) = start(key());
        let mut merge = file.resume_or_start_merge(0).unwrap();
        // It plans a pass, copies, plans the last pass and copies again. The switch is next.
        (0..2).for_each(|_| assert!(!merge.advance().unwrap()));
        insert(&connection, "first");
        insert(&connection, "second");
        disk.misread_after(Some(reads));
        while !merge.advance().unwrap_or(false) {}
        if disk.misread_after(None) {
            assert!(reads > 5);
            break;
        }
        let connection = open(&disk, key()).connect(0).unwrap();
        assert_eq!(bodies(&connection).unwrap(), ["first", "second"], "{reads}");
    }
}

#[test]
fn a_merge_that_was_stopped_at_any_point_leaves_nothing_that_a_later_purge_misses() {
    let (original, _, connection) = start(key());
    insert(&connection, "purged row");
    insert_random(&connection, 200, 500);
    for (operations, is_killed) in (0..80).flat_map(|count| [(count, false), (count, true)]) {
        let disk = original.duplicate();
        let mut merge = saving_often(&disk).resume_or_start_merge(0).unwrap();
        disk.fail_after(
            operations,
            if is_killed { Fault::Stop } else { Fault::Once },
        );
        while let Ok(false) = merge.advance() {}
        merge.abandon();
        disk.restart();

        let file = open(&disk, key());
        let purge = "PRAGMA secure_delete = ON; DELETE FROM t";
        file.connect(0).unwrap().execute_batch(purge).unwrap();
        assert!(is_recoverable(&disk, "purged row"));
        file.merge().unwrap();
        assert!(!is_recoverable(&disk, "purged row"), "{operations}");
    }
}

#[test]
fn a_merge_keeps_writers_out_only_once_few_pages_are_left() {
    let (disk, file, connection) = start(key());
    let mut merge = file.resume_or_start_merge(0).unwrap();
    (0..2).for_each(|_| assert!(!merge.advance().unwrap()));
    insert_random(&connection, 4000, 2000);
    loop {
        let before = disk.bytes_written();
        if merge.advance().unwrap() {
            break;
        }
        assert!(disk.bytes_written() - before < 2 << 20);
    }
    connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    drop(merge);
    assert!(matches!(file.merge(), Err(Error::Busy)));
}

#[test]
fn a_first_load_makes_no_merge_due_and_changing_its_rows_does() {
    let disk = SimulatedDisk::new(1);
    let settings = Settings {
        least_log: 100_000,
        ..Settings::default()
    };
    let file = PageFile::open(disk, key(), settings).unwrap();
    let connection = file.connect(0).unwrap();
    connection.execute_batch(crate::SCHEMA).unwrap();
    insert_random(&connection, 5000, 500);
    let need = || {
        file.sizes()
            .map(|it| (it.is_merge_due(), it.is_merge_overdue()))
            .unwrap()
    };
    assert_eq!(need(), (false, false));
    let sizes = file.sizes().unwrap();
    assert!(
        sizes.log < sizes.database * 2 / 3,
        "its pages are compressed: {sizes:?}"
    );
    let change = "UPDATE t SET body = hex(randomblob(250)) WHERE id % 2;";
    connection.execute_batch(&change.repeat(3)).unwrap();
    assert_eq!(need(), (true, true));
    file.merge().unwrap();
    assert_eq!(need(), (false, false));
}
