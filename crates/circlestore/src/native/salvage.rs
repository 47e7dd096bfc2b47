//! Getting the whole commits out of an encrypted folder that is damaged.

use std::{io::Write, path::Path};

use circlestore_pages::NativeDisk;

use super::{
    folder::create_private,
    layout::{self, PAGE_FILE},
    tenancy::Tenancy,
};
use crate::{FolderKey, Result, encryption::named};

/// Does the work of [`crate::Device::salvage`].
pub(super) fn salvage(folder: &Path, key: &FolderKey) -> Result<bool> {
    if !layout::has_page_file(folder)? {
        return Ok(false);
    }
    let _tenancy = Tenancy::sole(folder)?;
    // These bytes need the page file's salt, so they cannot be read once a merge has ended a purge.
    let keep = |offset, lost: &[u8]| {
        let mut file = create_private(&folder.join(format!("{PAGE_FILE}-lost-{offset}")))?;
        file.write_all(lost)?;
        file.sync_all()?;
        layout::sync_names(folder)
    };
    circlestore_pages::salvage(NativeDisk::new(folder.join(PAGE_FILE)), key.into(), keep)
        .map_err(|error| named(error, folder))
}
