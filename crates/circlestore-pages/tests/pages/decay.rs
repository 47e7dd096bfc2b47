//! What is left when the disk damages one block.

use circlestore_pages::{
    Error, PageFile, Settings,
    disk::{Fault, SimulatedDisk},
};

use crate::{bodies, insert, insert_random, key, start};

const BLOCK: usize = 4096;
/// The header, the pointer and the mark have a block each.
const FIRST_BLOCK_OF_FRAMES: usize = 3;
/// The blocks at the end that are in no group yet: less than a group of 16, and a partial one.
const LONGEST_TAIL: usize = 17;

/// A file with a base, a saved map, small commits and large ones, and its rows.
fn used_file(small_commits: usize) -> (Vec<u8>, Vec<String>) {
    let (disk, file, connection) = start(key());
    insert_random(&connection, 1500, 200);
    file.merge().unwrap();
    insert_random(&connection, 500, 200);
    (0..small_commits).for_each(|number| insert(&connection, &format!("pending write {number}")));
    (disk.current_bytes(), bodies(&connection).unwrap())
}

fn read(disk: &SimulatedDisk) -> Result<Vec<String>, Error> {
    let file = PageFile::open(disk.clone(), key(), Settings::default())?;
    Ok(bodies(&file.connect(0)?)?)
}

#[test]
fn any_one_block_but_the_header_can_be_damaged_and_no_row_is_lost() {
    let (bytes, rows) = used_file(600);
    let blocks = bytes.len().div_ceil(BLOCK);
    assert!(blocks > 100);
    for block in 1..blocks {
        let start = block * BLOCK;
        for damage in [start..start + BLOCK, start + 77..start + 78] {
            let disk = SimulatedDisk::holding(2, bytes.clone());
            disk.damage(damage);
            let found = read(&disk).unwrap_or_else(|error| panic!("block {block}: {error}"));
            assert!(found == rows, "block {block} changed the rows");
        }
    }
}

#[test]
fn the_last_blocks_are_rebuilt_after_every_commit_even_if_another_follows_before_they_are_read() {
    let (disk, _, connection) = start(key());
    for number in 0..60 {
        insert_random(&connection, 1 + number % 7, 400);
        let (bytes, mut rows) = (disk.current_bytes(), bodies(&connection).unwrap());
        rows.push("later".into());
        let blocks = FIRST_BLOCK_OF_FRAMES..bytes.len().div_ceil(BLOCK);
        for block in blocks.rev().take(LONGEST_TAIL + 2) {
            let disk = SimulatedDisk::holding(2, bytes.clone());
            disk.damage(block * BLOCK..(block + 1) * BLOCK);
            insert(&crate::open(&disk, key()).connect(0).unwrap(), "later");
            assert!(
                read(&disk).unwrap() == rows,
                "commit {number}, block {block}"
            );
        }
    }
}

#[test]
fn damage_does_not_take_back_an_unsynced_commit_of_a_file_that_was_closed() {
    let (disk, file, connection) = start(key());
    (connection.execute_batch("PRAGMA synchronous = NORMAL")).unwrap();
    let start = disk.current_bytes().len();
    insert(&connection, "received");
    drop((connection, file));
    disk.damage(start..start + 1);
    assert_eq!(
        read(&disk).unwrap(),
        ["received"],
        "the commit is taken back"
    );
}

// Known issue mended-9.
#[test]
#[should_panic(expected = "the commit is taken back")]
fn damage_does_not_take_back_an_unsynced_commit_of_a_process_that_was_killed() {
    let (disk, _file, connection) = start(key());
    (connection.execute_batch("PRAGMA synchronous = NORMAL")).unwrap();
    let start = disk.current_bytes().len();
    insert(&connection, "received");
    let left = SimulatedDisk::holding(2, disk.current_bytes());
    left.damage(start..start + 1);
    assert_eq!(
        read(&left).unwrap(),
        ["received"],
        "the commit is taken back"
    );
}

#[test]
fn damage_after_a_kill_takes_back_only_whole_unsynced_commits_from_the_end() {
    let (disk, _file, connection) = start(key());
    insert(&connection, "durable");
    (connection.execute_batch("PRAGMA synchronous = NORMAL")).unwrap();
    let start = disk.current_bytes().len();
    let all = ["durable", "received", "received later"];
    all[1..].iter().for_each(|it| insert(&connection, it));
    for at in start..disk.current_bytes().len() {
        let left = SimulatedDisk::holding(2, disk.current_bytes());
        left.damage(at..at + 1);
        let rows = read(&left).unwrap();
        assert!(!rows.is_empty() && rows == all[..rows.len()], "byte {at}");
    }
}

#[test]
fn a_block_that_the_disk_cannot_read_is_rebuilt() {
    let (bytes, rows) = used_file(300);
    for block in FIRST_BLOCK_OF_FRAMES..bytes.len() / BLOCK {
        let disk = SimulatedDisk::holding(2, bytes.clone());
        disk.make_unreadable(block * BLOCK + 500);
        assert!(read(&disk).unwrap() == rows, "block {block}");
    }
}

#[test]
fn the_last_whole_block_is_rebuilt_if_it_cannot_be_read_even_when_it_holds_parity() {
    let (disk, _, connection) = start(key());
    for number in 0..200 {
        insert_random(&connection, 3, 400);
        let (bytes, rows) = (disk.current_bytes(), bodies(&connection).unwrap());
        let end = bytes.len() / BLOCK * BLOCK;
        if end > FIRST_BLOCK_OF_FRAMES * BLOCK {
            let disk = SimulatedDisk::holding(2, bytes);
            disk.make_unreadable(end - 1);
            assert!(read(&disk).is_ok_and(|it| it == rows), "commit {number}");
        }
    }
}

#[test]
fn a_damaged_map_of_a_large_database_is_rebuilt_straight_after_a_merge() {
    let (disk, file, connection) = start(key());
    // Pages of zeros compress well, so the map is a large share of this file.
    let sql = "CREATE TABLE large (body); INSERT INTO large VALUES (zeroblob(150000000))";
    connection.execute_batch(sql).unwrap();
    insert(&connection, "a pending write");
    file.merge().unwrap();
    let (bytes, map) = (disk.current_bytes(), file.sizes().unwrap().base as usize);
    assert!(bytes.len() - map > 2 * LONGEST_TAIL * BLOCK);
    for offset in [map + 3, map + 20 * BLOCK] {
        let disk = SimulatedDisk::holding(2, bytes.clone());
        disk.damage(offset..offset + 1);
        assert_eq!(read(&disk).unwrap(), ["a pending write"]);
        assert!(disk.current_bytes()[map..] == bytes[map..]);
    }
}

#[test]
fn two_damaged_blocks_of_one_group_are_refused_and_left_as_they_are() {
    let (bytes, _) = used_file(600);
    let disk = SimulatedDisk::holding(2, bytes.clone());
    let start = (bytes.len() / BLOCK - 30) * BLOCK;
    // However the groups lie, two of three neighbours are in one.
    disk.damage(start..start + 3 * BLOCK);
    assert!(matches!(read(&disk), Err(Error::Damaged { .. })));
    assert_eq!(disk.current_bytes().len(), bytes.len());
}

#[test]
fn a_power_cut_during_a_repair_spoils_no_byte_that_was_sound() {
    let (bytes, rows) = used_file(600);
    let damaged = (bytes.len() / BLOCK - 30) * BLOCK + 1000;
    for (seed, operations) in (0..40).zip((0..4).cycle()) {
        let disk = SimulatedDisk::holding(seed, bytes.clone());
        disk.damage(damaged..damaged + 500);
        disk.fail_after(operations, Fault::Stop);
        let _ = read(&disk);
        disk.lose_power();
        let left = disk.current_bytes();
        for sound in [3 * BLOCK..damaged, damaged + 500..bytes.len()] {
            assert!(left[sound.clone()] == bytes[sound], "seed {seed}");
        }
        assert!(read(&disk).unwrap() == rows);
    }
}

/// Salvages a file, and returns its rows once it has taken another commit and a merge.
fn salvaged(disk: &SimulatedDisk) -> Vec<String> {
    let before = disk.current_bytes();
    circlestore_pages::salvage(disk.clone(), key(), |offset, lost| {
        assert_eq!(offset as usize + lost.len(), before.len());
        Ok(())
    })
    .unwrap();
    let file = crate::open(disk, key());
    insert(&file.connect(0).unwrap(), "later");
    file.merge().unwrap();
    let mut rows = read(disk).unwrap();
    assert_eq!(rows.pop().unwrap(), "later");
    rows
}

#[test]
fn a_salvage_gives_back_every_commit_before_the_damage() {
    let (disk, file, connection) = start(key());
    insert(&connection, "in the base");
    file.merge().unwrap();
    let mut ends = vec![disk.current_bytes().len()];
    for number in 0..8 {
        insert(&connection, &format!("pending write {number}"));
        ends.push(disk.current_bytes().len());
    }
    let (bytes, rows) = (disk.current_bytes(), bodies(&connection).unwrap());
    for offset in (file.sizes().unwrap().base as usize..bytes.len()).step_by(7) {
        let whole = ends.iter().filter(|end| **end <= offset).count();
        let disk = SimulatedDisk::holding(2, bytes.clone());
        disk.damage(offset..offset + 1);
        disk.damage_tail_parity();
        // The saved map comes first, and no commit needs it.
        let kept = if whole == 0 { rows.len() } else { whole };
        assert_eq!(salvaged(&disk), rows[..kept], "byte {offset}");

        // A copy that took the file's length before a commit ends so, and has the later mark.
        let disk = SimulatedDisk::holding(2, bytes[..offset].to_vec());
        assert_eq!(salvaged(&disk), rows[..whole.max(1)], "{offset} bytes");
    }
}

#[test]
fn a_salvage_drops_no_commit_for_damage_that_no_page_depends_on() {
    let (disk, file, connection) = start(key());
    insert(&connection, "in the base");
    file.merge().unwrap();
    let before = disk.current_bytes().len();
    insert_random(&connection, 1, 30_000);
    let within = (before + disk.current_bytes().len()) / 2;
    let sql = "DELETE FROM t; VACUUM";
    connection.execute_batch(sql).unwrap();
    insert(&connection, "a pending write");
    let disk = SimulatedDisk::holding(2, disk.current_bytes());
    disk.damage(within..within + 1);
    disk.damage_tail_parity();
    assert_eq!(read(&disk).unwrap(), ["a pending write"]);
    assert_eq!(salvaged(&disk), ["a pending write"]);
}

#[test]
fn a_salvage_changes_neither_a_sound_file_nor_one_whose_base_is_cut_short() {
    let (bytes, _) = used_file(10);
    for (length, is_sound) in [(bytes.len(), true), (5 * BLOCK, false)] {
        let disk = SimulatedDisk::holding(2, bytes[..length].to_vec());
        let outcome = circlestore_pages::salvage(disk.clone(), key(), |_, _| Ok(()));
        assert_eq!(outcome.ok(), is_sound.then_some(false));
        assert!(disk.current_bytes() == bytes[..length]);
    }
}
