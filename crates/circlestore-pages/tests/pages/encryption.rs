//! What someone who can read and change the file, but has no key, can and cannot do.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_pages::{
    Error, Key, PageFile, Settings,
    disk::{Fault, SimulatedDisk},
};

use crate::{bodies, contains, insert, insert_random, is_recoverable, key, open, start};

const FIRST_FRAME: usize = 12_304;
const SECRET: &str = "Ada takes warfarin";

fn read(bytes: Vec<u8>, key: Key) -> Result<Vec<String>, Error> {
    let file = PageFile::open(SimulatedDisk::holding(9, bytes), key, Settings::default())?;
    Ok(bodies(&file.connect(0)?)?)
}

/// Whether two ciphertexts of nearly the same plaintext, at the same offsets, share a key stream.
fn share_a_key_stream(one: &[u8], other: &[u8]) -> bool {
    assert!(one.len() > 1000 && other.len() > 1000);
    let pairs = one.chunks_exact(32).zip(other.chunks_exact(32));
    pairs.into_iter().any(|(one, other)| one == other)
}

fn nearly_the_same(last: char) -> String {
    format!("{}{last}", SECRET.repeat(100))
}

#[test]
fn no_row_is_in_the_clear_in_a_file_or_in_a_temporary_one() {
    let (disk, file, connection) = start(key());
    insert(&connection, SECRET);
    let files = disk.all_bytes().len();
    let sort = "PRAGMA temp_store = FILE; PRAGMA cache_size = 10;
                WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200000)
                SELECT i * 7 % 1000, body FROM n, t ORDER BY 1, 2";
    connection.execute_batch(sort).unwrap();
    assert!(disk.all_bytes()[files].len() > 1 << 20);
    file.merge().unwrap();
    assert!(is_recoverable(&disk, SECRET));
    for bytes in disk.all_bytes() {
        assert!(!contains(&bytes, SECRET) && !contains(&bytes, "CREATE TABLE"));
    }
}

#[test]
fn a_wrong_key_and_a_file_of_another_kind_are_each_named() {
    let bytes = start(key()).0.current_bytes();
    assert!(matches!(read(bytes, [8; 32].into()), Err(Error::WrongKey)));
    assert!(matches!(
        read(vec![1; 9000], key()),
        Err(Error::NotAPageFile)
    ));
}

#[test]
fn a_copy_of_the_file_does_not_show_where_commits_end_and_its_growth_only_roughly() {
    let (disk, _, connection) = start(key());
    let first = disk.current_bytes().len();
    for length in 1..200 {
        insert_random(&connection, 1, length);
        assert_eq!((disk.current_bytes().len() - first) % 64, 0);
    }
    // A marker, a salt or a length in the clear would be there again and again.
    let mut counts: BTreeMap<_, u32> = BTreeMap::new();
    let bytes = disk.current_bytes();
    bytes[first..]
        .windows(2)
        .for_each(|pair| *counts.entry(pair).or_default() += 1);
    assert!(counts.into_values().max() < Some(25));
}

#[test]
fn two_restores_of_one_backup_share_no_key_stream() {
    let backup = start(key()).0.current_bytes();
    let [one, other] = [(2, 'a'), (3, 'b')].map(|(seed, last)| {
        let disk = SimulatedDisk::holding(seed, backup.clone());
        insert(
            &open(&disk, key()).connect(0).unwrap(),
            &nearly_the_same(last),
        );
        disk.current_bytes().split_off(backup.len())
    });
    assert!(!share_a_key_stream(&one, &other));
}

#[test]
fn a_frame_written_over_a_failed_one_shares_no_key_stream_with_it() {
    let (disk, _, connection) = start(key());
    let end = disk.current_bytes().len();
    // The write works, and then the sync and the taking back both fail.
    disk.fail_after(1, Fault::Stop);
    let failed = connection.execute("INSERT INTO t (body) VALUES (?)", [nearly_the_same('a')]);
    assert!(failed.is_err());
    let first = disk.current_bytes().split_off(end);
    disk.restart();
    let file = circlestore_pages::disk::Disk::open(&disk).unwrap().unwrap();
    file.truncate((end + first.len() - 1) as u64).unwrap();

    // It is the same connection, which has sealed bytes for these offsets before.
    insert(&connection, &nearly_the_same('b'));
    assert_eq!(bodies(&connection).unwrap(), [nearly_the_same('b')]);
    assert!(!share_a_key_stream(&first, &disk.current_bytes()[end..]));
}

#[test]
fn equal_pages_have_unequal_ciphertexts_within_a_file_and_across_a_merge() {
    let (disk, file, connection) = start(key());
    insert(&connection, &"a".repeat(50_000));
    file.merge().unwrap();
    file.merge().unwrap();
    let files = disk.all_bytes();
    let mut seen = BTreeSet::new();
    for window in files
        .iter()
        .flat_map(|bytes| bytes[FIRST_FRAME..].windows(40))
    {
        assert!(seen.insert(window));
    }
}

#[test]
fn any_changed_byte_is_refused_or_changes_no_row() {
    let (disk, file, connection) = start(key());
    insert(&connection, "first");
    file.merge().unwrap();
    insert(&connection, "second");
    insert(&connection, "third");
    disk.damage_tail_parity();
    let (bytes, mut refused) = (disk.current_bytes(), 0);
    let blocks = (0..100).chain(4096..4200).chain(8192..8300);
    for position in blocks.chain(12_288..bytes.len()) {
        let mut changed = bytes.clone();
        changed[position] ^= 1 << (position % 8);
        match read(changed, key()) {
            Err(_) => refused += 1,
            Ok(rows) => assert_eq!(rows, ["first", "second", "third"], "byte {position}"),
        }
    }
    assert!(refused > 500, "{refused}");
}

#[test]
fn losing_the_last_block_with_its_durable_commits_is_damage_and_not_a_torn_write() {
    let (disk, _, connection) = start(key());
    (0..40).for_each(|_| insert(&connection, "durable"));
    disk.damage_tail_parity();
    let bytes = disk.current_bytes();
    let last_block = bytes.len() - 4096;
    let mut zeroed = bytes.clone();
    zeroed[last_block..].fill(0);
    for damaged in [zeroed, bytes[..last_block].to_vec()] {
        assert!(matches!(read(damaged, key()), Err(Error::Damaged { .. })));
    }
}

#[test]
fn frames_cannot_be_reordered_left_out_or_taken_from_another_history() {
    let backup = start(key()).0.current_bytes();
    // Each history has two frames, and all four have one size.
    let [(first, second), (_, foreign)] = [(2, ["a", "b"]), (3, ["c", "d"])].map(|(seed, rows)| {
        let disk = SimulatedDisk::holding(seed, backup.clone());
        let connection = open(&disk, key()).connect(0).unwrap();
        let frames = rows.map(|row| {
            let end = disk.current_bytes().len();
            insert(&connection, row);
            disk.current_bytes().split_off(end)
        });
        frames.into()
    });
    let with = |frames: &[&Vec<u8>]| {
        let frames = frames.iter().flat_map(|frame| frame.iter());
        read(backup.iter().chain(frames).copied().collect(), key()).ok()
    };
    assert_eq!(foreign.len(), second.len());
    assert_eq!(with(&[&first, &second]).unwrap(), ["a", "b"]);
    assert_eq!(with(&[&first, &foreign]).unwrap(), ["a"]);
    assert_eq!(with(&[&first, &first]).unwrap(), ["a"]);
    for frames in [&[&second][..], &[&second, &first]] {
        assert!(with(frames).is_none_or(|rows| rows.is_empty()));
    }
}

#[test]
fn a_record_from_another_history_is_refused_behind_a_saved_map() {
    let backup = start(key()).0.current_bytes();
    let settings = Settings {
        map_interval: 0,
        ..Settings::default()
    };
    let [mut ours, theirs] = [(2, 'a'), (3, 'b')].map(|(seed, last)| {
        let disk = SimulatedDisk::holding(seed, backup.clone());
        let file = PageFile::open(disk.clone(), key(), settings).unwrap();
        insert(&file.connect(0).unwrap(), &nearly_the_same(last));
        disk.damage_tail_parity();
        disk.current_bytes()
    });
    // All of the commit's frame is swapped. Opening starts at the map after it, and so works.
    let without_map = SimulatedDisk::holding(2, backup.clone());
    insert(
        &open(&without_map, key()).connect(0).unwrap(),
        &nearly_the_same('a'),
    );
    let frame = backup.len()..without_map.current_bytes().len();
    assert!(frame.end < ours.len());
    assert!(frame.len() > 1000);
    ours[frame.clone()].copy_from_slice(&theirs[frame]);
    let file = open(&SimulatedDisk::holding(4, ours), key());
    assert!(bodies(&file.connect(0).unwrap()).is_err());
}

#[test]
fn a_file_cut_short_of_its_saved_map_is_refused() {
    let (disk, file, connection) = start(key());
    insert_random(&connection, 1000, 2000);
    file.merge().unwrap();
    let mut bytes = disk.current_bytes();
    bytes.truncate(bytes.len() - 1);
    assert!(matches!(
        read(bytes.clone(), key()),
        Err(Error::Damaged { .. })
    ));
    // Without the pointer, the base's own frames must not pass for whole transactions.
    bytes[4096..4200].fill(0);
    bytes.truncate(bytes.len() * 3 / 4);
    assert!(matches!(read(bytes, key()), Err(Error::Damaged { .. })));
}

#[test]
fn after_a_change_of_key_the_old_key_opens_nothing_that_the_disk_has_kept() {
    let (disk, mut file, connection) = start(key());
    insert(&connection, SECRET);
    file.change_key([8; 32].into()).unwrap();
    assert_eq!(bodies(&file.connect(0).unwrap()).unwrap(), [SECRET]);
    assert!(bodies(&connection).is_err());
    for bytes in disk.all_bytes() {
        assert!(read(bytes, key()).is_err());
    }
}

#[test]
fn a_key_that_has_opened_the_file_after_an_interrupted_change_still_does_after_a_power_cut() {
    for (seed, operations) in (0..100).zip((0..20).cycle()) {
        let disk = SimulatedDisk::holding(seed, start(key()).0.current_bytes());
        let (mut file, new) = (open(&disk, key()), Key::from([8; 32]));
        disk.fail_after(operations, Fault::Stop);
        let _ = file.change_key(new.clone());
        disk.restart();
        let opens = |key| PageFile::open(disk.clone(), key, Settings::default()).is_ok();
        let has_changed = opens(new.clone());
        disk.lose_power();
        assert_eq!((opens(key()), opens(new)), (!has_changed, has_changed));
    }
}

#[test]
fn either_copy_of_the_header_opens_a_file_and_a_later_format_is_named() {
    let (disk, _, connection) = start(key());
    insert(&connection, SECRET);
    let with = |edits: &[(usize, u8)]| {
        let mut bytes = disk.current_bytes();
        edits.iter().for_each(|(at, mask)| bytes[*at] ^= mask);
        read(bytes, key())
    };
    for at in [3, 14, 20, 60] {
        assert!(with(&[(at, 1)]).is_ok() && with(&[(6144 + at, 1)]).is_ok());
    }
    assert!(matches!(with(&[(20, 1), (6164, 1)]), Err(Error::WrongKey)));
    assert!(matches!(
        with(&[(14, 1), (6158, 1)]),
        Err(Error::NewerFormat(3))
    ));
}
