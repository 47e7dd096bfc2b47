//! Room that a device with files sets aside, in case other programs fill the disk.
//!
//! Erasing a file takes a little room before it gives any back. So the folder holds a file with no content, which is deleted
//! once the disk is all but full.

use std::{fs, io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use crate::{Entropy, SystemEntropy};

pub(super) const NAME: &str = "circlestore.spare";
const BYTES: u64 = 1 << 20;

/// Sets the room aside, if the disk has plenty. A failure only leaves the device without it.
pub(super) fn keep(folder: &Path) {
    let path = folder.join(NAME);
    if !path.metadata().is_ok_and(|it| it.len() == BYTES) && free_bytes(folder) >= Some(4 * BYTES) {
        // Some file systems give zeros no room.
        let mut filling = vec![0; BYTES as usize];
        SystemEntropy.fill(&mut filling);
        let file = fs::File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(path);
        let _ = file.and_then(|mut it| it.write_all(&filling));
    }
}

pub(super) fn release_if_needed(folder: &Path) {
    release_at(folder, free_bytes(folder));
}

fn release_at(folder: &Path, free_bytes: Option<u64>) {
    if free_bytes.is_some_and(|it| it < BYTES) {
        let _ = fs::remove_file(folder.join(NAME));
    }
}

/// Some file systems report no size at all.
pub(super) fn free_bytes(folder: &Path) -> Option<u64> {
    let disk = rustix::fs::statvfs(folder)
        .ok()
        .filter(|it| it.f_blocks > 0)?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Device, NewStore};

    #[test]
    fn a_device_with_files_keeps_room_until_its_disk_is_full() {
        let folder = tempfile::tempdir().unwrap();
        let new = NewStore {
            schema: "CREATE TABLE photo (file TEXT PRIMARY KEY)".into(),
            relays: vec!["ws://127.0.0.1:1".into()],
            token: None,
            user: "Ben".into(),
        };
        let device = Device::prepare_create(folder.path(), &new, Default::default()).unwrap();
        let is_kept_with = |free_bytes| {
            release_at(folder.path(), Some(free_bytes));
            folder.path().join(NAME).exists()
        };
        assert!(!is_kept_with(BYTES));
        device.put_file(&b"photo"[..]).unwrap();
        assert_eq!([BYTES, 0].map(is_kept_with), [true, false]);
    }
}
