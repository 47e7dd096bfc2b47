//! Deleting a device from a folder that may hold other files too.

use std::{fs, io, path::Path};

use super::{commit_signal, folder, layout, tenancy::Tenancy};
use crate::{Error, Result};

/// Does the work of [`Device::erase`](crate::Device::erase).
pub(super) fn erase(path: &Path) -> Result<()> {
    let failed = |source| Error::Io {
        path: path.into(),
        source,
    };
    if !path.try_exists().map_err(failed)? {
        return Ok(());
    }
    let _tenancy = Tenancy::sole(path)?;
    let entries = fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let (own, others): (Vec<_>, Vec<_>) = (entries.map_err(failed)?.into_iter())
        .partition(|entry| entry.file_name().to_str().is_some_and(is_own_name));
    if own.is_empty() && !others.is_empty() {
        return Err(Error::NoDevice(path.into()));
    }
    own.iter()
        .try_for_each(|entry| fs::remove_file(entry.path()))
        .and_then(|()| layout::sync_names(path))
        .map_err(failed)
}

fn is_own_name(name: &str) -> bool {
    layout::is_own_name(name)
        || folder::is_own_name(name)
        || commit_signal::is_own_name(name)
        || name == super::spare_room::NAME
}
