//! How much a page file writes, reads and keeps.

use circlestore_pages::{
    Error, PageFile, Settings,
    disk::{Fault, SimulatedDisk},
    recover_pages,
};

use crate::{SCHEMA, bodies, insert, insert_random, integrity, is_recoverable, key, open, start};

/// Each commit also fills the rest of the sync mark's block with parity. The disk writes that block whole in any case.
const BESIDE_THE_MARK: u64 = 4032;

#[test]
fn an_insert_with_its_share_of_page_splits_writes_under_a_seventh_of_a_page() {
    let in_one_file = || {
        let (disk, _, connection) = start(key());
        insert_random(&connection, 20_000, 40);
        let before = disk.bytes_written();
        (0..4000).for_each(|_| insert_random(&connection, 1, 40));
        (disk.bytes_written() - before) / 4000 - BESIDE_THE_MARK
    };
    // The keys are random, so one file's figure strays from the mean by about 9 bytes.
    let each = (0..12).map(|_| in_one_file()).sum::<u64>() / 12;
    assert!(each < 4096 / 7, "{each}");
}

#[test]
fn a_copy_writes_no_page_and_a_merge_keeps_the_pages_shared() {
    let (disk, file, main) = start(key());
    insert_random(&main, 5000, 500);
    let before = disk.bytes_written();
    file.copy(0, 1).unwrap();
    assert!(disk.bytes_written() - before - BESIDE_THE_MARK < 200);

    // Both are written at once, as when a load switches from one to the other.
    let copy = file.connect(1).unwrap();
    main.execute_batch("BEGIN IMMEDIATE; DELETE FROM t WHERE id = 1")
        .unwrap();
    insert(&copy, "only in the copy");
    main.execute_batch("COMMIT").unwrap();
    file.merge().unwrap();
    assert!(file.sizes().unwrap().base < before * 11 / 10);
    let counts = [&main, &copy].map(|it| bodies(it).unwrap().len());
    assert_eq!(counts, [4999, 5001]);
    file.remove(0).unwrap();
    assert!(matches!(file.connect(0), Err(Error::NoDatabase(0))));
}

#[test]
fn a_merge_ends_a_purge_even_beside_a_reader_that_still_sees_the_rows() {
    let (disk, file, writer) = start(key());
    writer.pragma_update(None, "secure_delete", true).unwrap();
    insert(&writer, "purged row");
    file.copy(0, 1).unwrap();
    insert(&file.connect(1).unwrap(), "row of a removed copy");
    file.remove(1).unwrap();
    let reader = file.connect(0).unwrap();
    reader.execute_batch("BEGIN; PRAGMA user_version").unwrap();
    writer.execute("DELETE FROM t", []).unwrap();
    let traces = || ["purged row", "removed copy"].map(|it| is_recoverable(&disk, it));
    assert_eq!(traces(), [true; 2]);
    file.merge().unwrap();
    disk.lose_power();
    assert_eq!(traces(), [false; 2]);
    assert_eq!(bodies(&reader).unwrap(), ["purged row"]);
}

#[test]
fn after_a_merge_the_key_no_longer_opens_the_blocks_of_the_old_file() {
    let (disk, file, connection) = start(key());
    insert(&connection, "purged row");
    let salt = disk.current_bytes()[16..48].to_vec();
    file.merge().unwrap();
    disk.lose_power();
    for bytes in disk.all_bytes() {
        assert!(memchr::memmem::find(&bytes, &salt).is_none());
    }
}

#[test]
fn a_rolled_back_transaction_gives_its_space_back() {
    let (disk, _, connection) = start(key());
    insert_random(&connection, 2000, 2000);
    let (size, rows) = (disk.current_bytes().len(), bodies(&connection).unwrap());
    connection
        .execute_batch("PRAGMA cache_size = 10; BEGIN; UPDATE t SET body = hex(randomblob(1000))")
        .unwrap();
    assert!(disk.current_bytes().len() > size * 3 / 2);
    connection.execute_batch("ROLLBACK").unwrap();
    assert_eq!(disk.current_bytes().len(), size);
    assert!(bodies(&connection).unwrap() == rows);
}

#[test]
fn a_power_cut_while_a_large_transaction_is_rolled_back_loses_no_commit() {
    let (disk, _, connection) = start(key());
    insert(&connection, "committed");
    let size = disk.current_bytes().len();
    connection
        .execute_batch("PRAGMA cache_size = 10; BEGIN")
        .unwrap();
    insert_random(&connection, 4000, 2000);
    // To cut a file short, ext4 zeroes the rest of its new last block before it commits the length.
    let mut bytes = disk.current_bytes();
    bytes[size..(size + 1).next_multiple_of(4096)].fill(0);
    let connection = open(&SimulatedDisk::holding(2, bytes), key())
        .connect(0)
        .unwrap();
    insert(&connection, "later");
    assert_eq!(bodies(&connection).unwrap(), ["committed", "later"]);
}

#[test]
fn a_page_needs_no_record_that_is_further_back_than_its_chain_allows() {
    let disk = SimulatedDisk::new(1);
    let settings = Settings {
        longest_chain: 4,
        map_interval: 0,
        ..Settings::default()
    };
    let file = PageFile::open(disk.clone(), key(), settings).unwrap();
    let connection = file.connect(0).unwrap();
    connection.execute_batch(SCHEMA).unwrap();
    insert(&connection, "first");
    let change = |number: u32| connection.execute("UPDATE t SET body = 'v' || ?", [number]);
    let from = disk.current_bytes().len();
    (100..140).for_each(|number| assert_eq!(change(number), Ok(1)));
    let to = disk.current_bytes().len();
    (140..150).for_each(|number| assert_eq!(change(number), Ok(1)));
    let mut bytes = disk.current_bytes();
    bytes[from..to].fill(0);
    let connection = open(&SimulatedDisk::holding(2, bytes), key()).connect(0);
    assert_eq!(bodies(&connection.unwrap()).unwrap(), ["v149"]);
}

#[test]
fn a_commit_after_a_merge_that_was_killed_at_any_point_survives_a_power_cut() {
    for (seed, operations) in (0..100).zip((0..20).cycle()) {
        let disk = SimulatedDisk::holding(seed, start(key()).0.current_bytes());
        let file = open(&disk, key());
        disk.fail_after(operations, Fault::Stop);
        let _ = file.merge();
        disk.restart();
        insert(&file.connect(0).unwrap(), "kept");
        disk.lose_power();
        let connection = open(&disk, key()).connect(0).unwrap();
        assert_eq!(bodies(&connection).unwrap(), ["kept"]);
    }
}

#[test]
fn damage_to_a_copys_own_page_leaves_the_original_and_its_later_commits() {
    let (disk, file, main) = start(key());
    file.copy(0, 1).unwrap();
    insert(&file.connect(1).unwrap(), "in the copy");
    insert(&main, "later");
    for page in recover_pages(disk.current_bytes(), &key()).unwrap() {
        if page.database == 1 {
            disk.damage(page.record);
        }
    }
    disk.damage_tail_parity();
    let file = open(&disk, key());
    assert!(matches!(file.check(1), Err(Error::Damaged { .. })));
    assert_eq!(bodies(&file.connect(0).unwrap()).unwrap(), ["later"]);
    file.remove(1).unwrap();
    file.merge().unwrap();
}

#[test]
fn damage_to_a_copys_page_and_then_a_power_cut_lose_no_later_commit_of_the_original() {
    let (disk, file, main) = start(key());
    file.copy(0, 1).unwrap();
    let copy = file.connect(1).unwrap();
    copy.execute_batch("PRAGMA synchronous = NORMAL").unwrap();
    insert(&copy, "in the copy");
    insert(&main, "later");
    for page in recover_pages(disk.current_bytes(), &key()).unwrap() {
        if page.database == 1 {
            disk.damage(page.record);
        }
    }
    disk.damage_tail_parity();
    // The sync mark that followed the last commit never reaches the disk.
    disk.lose_all_unsynced();
    let file = open(&disk, key());
    assert_eq!(bodies(&file.connect(0).unwrap()).unwrap(), ["later"]);
}

#[test]
fn a_damaged_page_of_statistics_does_not_roll_a_transaction_back_unannounced() {
    let (disk, _, connection) = start(key());
    insert(&connection, "first");
    connection
        .execute_batch("ANALYZE; UPDATE sqlite_stat1 SET stat = '1 1 statistics'")
        .unwrap();
    for page in recover_pages(disk.current_bytes(), &key()).unwrap() {
        if crate::contains(&page.bytes, "statistics") {
            disk.damage(page.record);
        }
    }
    disk.damage_tail_parity();
    let connection = open(&disk, key()).connect(0).unwrap();
    // The query is the first statement to need the schema, and so loads the statistics.
    connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(bodies(&connection).unwrap(), ["first"]);
    assert!(!connection.is_autocommit());
}

#[test]
fn a_plain_file_comes_back_from_a_page_file_as_it_went_in() {
    for length in [0, 1024, 1 << 20, (1 << 20) + 5000] {
        let plain: Vec<u8> = (0..length).map(|at: u32| (at / 5000 % 3) as u8).collect();
        let file = PageFile::open_or_import(
            SimulatedDisk::new(1),
            key(),
            Settings::default(),
            &plain[..],
        );
        let mut exported = Vec::new();
        file.unwrap().export(0, &mut exported).unwrap();
        assert!(exported == plain);
    }
}

#[test]
fn sql_cannot_switch_to_a_mode_that_the_file_does_not_support() {
    let (_, _, connection) = start(key());
    let mode = connection.query_one("PRAGMA journal_mode = WAL", [], |row| row.get(0));
    assert_eq!(mode, Ok("delete".to_owned()));
    for sql in ["PRAGMA locking_mode = EXCLUSIVE", "ATTACH 'other' AS other"] {
        assert!(connection.execute_batch(sql).is_err(), "{sql}");
    }
    assert_eq!(integrity(&connection).unwrap(), "ok");
}

#[test]
fn a_durable_commit_that_a_reader_has_seen_survives_though_its_writer_died_before_syncing() {
    for seed in 0..20 {
        let disk = SimulatedDisk::holding(seed, start(key()).0.current_bytes());
        let [writer, reader] = [(); 2].map(|()| open(&disk, key()).connect(0).unwrap());
        assert!(bodies(&writer).unwrap().is_empty());
        disk.fail_after(1, Fault::Stop);
        let unsynced = writer.execute("INSERT INTO t (body) VALUES ('seen')", []);
        assert!(unsynced.is_err());
        disk.restart();
        assert_eq!(bodies(&reader).unwrap(), ["seen"]);
        drop((writer, reader));
        disk.lose_power();
        let connection = open(&disk, key()).connect(0).unwrap();
        assert_eq!(bodies(&connection).unwrap(), ["seen"]);
    }
}
