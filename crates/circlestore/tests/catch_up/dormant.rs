//! A device whose process may be suspended, and what others may do with its folder meanwhile.

use std::{fs, path::Path, sync::mpsc};

use circlestore::{Device, FolderKey, Options};

use crate::agency::{Agency, eventually, options, run, sync};

fn keys() -> [Option<FolderKey>; 2] {
    [None, Some([7; 32].into())]
}

fn open(folder: &Path, key: Option<FolderKey>) -> Device {
    Device::open(
        folder,
        Options {
            key,
            ..options(false)
        },
    )
    .unwrap()
}

fn dormant(agency: &Agency, key: &Option<FolderKey>) -> Device {
    drop(agency.hire("Ben"));
    let folder = agency.path_of("Ben");
    if key.is_some() {
        Device::change_key(&folder, None, key.as_ref()).unwrap();
    }
    let ben = open(&folder, key.clone());
    ben.set_dormant(true);
    ben
}

fn patients(device: &Device) -> usize {
    device
        .query("SELECT id FROM patient", &[])
        .unwrap()
        .rows
        .len()
}

/// Linux lists each descriptor's locks, of every kind.
fn holds_a_lock_in(folder: &Path) -> bool {
    let folder = folder.canonicalize().unwrap();
    fs::read_dir("/proc/self/fd").unwrap().flatten().any(|it| {
        let is_inside = || {
            it.path()
                .read_link()
                .is_ok_and(|it| it.starts_with(&folder))
        };
        let facts = || fs::read_to_string(Path::new("/proc/self/fdinfo").join(it.file_name()));
        // Another test may get the descriptor's number in between.
        is_inside() && facts().is_ok_and(|it| it.contains("lock:")) && is_inside()
    })
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn it_reads_writes_and_syncs_and_is_left_with_no_lock() {
    for key in keys() {
        let agency = Agency::new();
        let (ben, folder) = (dormant(&agency, &key), agency.path_of("Ben"));
        assert!(!holds_a_lock_in(&folder));
        agency.admit(0..400);
        sync(&ben);
        assert!(!holds_a_lock_in(&folder));
        run(&ben, "DELETE FROM patient WHERE id = 'p7'", &[]);
        assert_eq!(patients(&ben), 399);
        assert!(!holds_a_lock_in(&folder));

        let following = ben.follow();
        agency.admit(400..401);
        eventually(|| patients(&ben) == 400);
        assert_eq!(Device::erase(&folder).unwrap_err().name(), "Busy");
        drop(following);
        eventually(|| !holds_a_lock_in(&folder));
        ben.set_dormant(false);
        sync(&ben);
        agency.assert_agrees(&ben);
    }
}

#[test]
fn its_live_queries_follow_its_own_writes_and_another_handles() {
    for key in keys() {
        let agency = Agency::new();
        agency.admit(0..3);
        let ben = dormant(&agency, &key);
        let (show, shown) = mpsc::channel();
        let watch = ben.watch("SELECT id FROM patient", &[], move |found| {
            let _ = show.send(found.ok().map(|it| it.rows.len()));
        });
        assert_eq!(shown.recv(), Ok(Some(3)));
        run(&ben, "DELETE FROM patient WHERE id = 'p1'", &[]);
        assert_eq!(shown.recv(), Ok(Some(2)));
        let extension = open(&agency.path_of("Ben"), key);
        run(&extension, "DELETE FROM patient WHERE id = 'p2'", &[]);
        assert_eq!(shown.recv(), Ok(Some(1)));
        drop(watch);
    }
}

#[test]
fn it_writes_nothing_to_a_folder_that_has_been_erased_or_given_a_new_key() {
    let new_key = FolderKey::from([8; 32]);
    for key in keys() {
        let agency = Agency::new();
        agency.admit(0..3);
        let (ben, folder) = (dormant(&agency, &key), agency.path_of("Ben"));
        let assert_closed = |device: &Device| {
            let written = device.execute("DELETE FROM patient", &[]);
            assert_eq!(written.err().unwrap().name(), "Closed");
            assert_eq!(device.query("SELECT 1", &[]).unwrap_err().name(), "Closed");
            assert_eq!(device.sync(None).unwrap_err().name(), "Closed");
        };
        Device::change_key(&folder, key.as_ref(), Some(&new_key)).unwrap();
        assert_closed(&ben);

        let again = open(&folder, Some(new_key.clone()));
        assert_eq!(patients(&again), 3);
        again.set_dormant(true);
        assert_closed(&ben);
        Device::erase(&folder).unwrap();
        assert_closed(&again);
    }
}
