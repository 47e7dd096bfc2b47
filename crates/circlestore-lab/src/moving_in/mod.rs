//! What it costs an existing app to move in: the time to import its database, and the size of a
//! synced file. Each figure stands beside plain SQLite's.

pub mod import;
pub mod sizes;

use std::{fs, path::Path};

use anyhow::Result;
use circlestore::{Device, Invitation, NewStore, Options};
use tempfile::TempDir;

use crate::relay_process::RelayProcess;

/// A relay, and a folder for the databases.
struct ImportSite {
    relay: RelayProcess,
    folder: TempDir,
}

impl ImportSite {
    fn new(scratch: &Path) -> Result<Self> {
        let folder = TempDir::with_prefix_in(".lab-", scratch)?;
        let relay = RelayProcess::start(&folder.path().join("relay"), &[])?;
        Ok(Self { relay, folder })
    }

    fn path(&self, name: &str) -> std::path::PathBuf {
        self.folder.path().join(name)
    }

    /// Another device of the same user.
    fn link(&self, device: &Device, name: &str, options: Options) -> Result<Device> {
        let link = device.link(Invitation::WEEK)?;
        device.sync(None)?;
        let options = Options {
            expect: circlestore::ExpectedCode::Link,
            ..options
        };
        Ok(Device::join(&self.path(name), &link.code, options)?)
    }
}

fn new_store(relay: &str, schema: &str) -> NewStore {
    NewStore {
        relays: vec![relay.into()],
        schema: schema.into(),
        user: "Ada".into(),
        token: None,
    }
}

fn options(encrypt: bool) -> Options {
    Options {
        key: encrypt.then(|| [7; 32].into()),
        ..Options::default()
    }
}

/// Of a file, or of all the files in a folder.
fn megabytes(path: &Path) -> Result<f64> {
    if path.is_file() {
        return Ok(path.metadata()?.len() as f64 / 1e6);
    }
    let sizes = fs::read_dir(path)?.map(|entry| Ok(entry?.metadata()?.len() as f64 / 1e6));
    sizes.sum()
}
