//! The device's folder, and the ways of connecting that it remembers, each as one file that a
//! person can delete.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use circlestore::{Device, Error, FolderKey, Options};

use crate::{CommandFailure, Result, input};

const ALLOW_PLAIN: &str = "allow-plain";
const AUTHORITY: &str = "ca.pem";

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct FolderArguments {
    /// The device's folder
    #[arg(short = 'C', value_name = "DIR", default_value = ".", global = true)]
    #[arg(help_heading = "Options of every command")]
    pub path: PathBuf,
    /// Allow ws:// to a relay on another machine; init, join and relays remember it
    #[arg(long, global = true, help_heading = "Options of every command")]
    allow_plain: bool,
    /// Also trust these PEM root certificates; init, join and relays remember them
    #[arg(
        long,
        value_name = "FILE",
        global = true,
        help_heading = "Options of every command"
    )]
    ca: Option<PathBuf>,
    /// The folder's key, which init and join encrypt it with: 32 random bytes, or 64 hexadecimal
    /// digits. The digits may instead be in CIRCLESTORE_KEY
    #[arg(long, value_name = "FILE", env = "CIRCLESTORE_KEY_FILE", global = true)]
    #[arg(help_heading = "Options of every command")]
    key_file: Option<PathBuf>,
    #[arg(skip)]
    key: Option<FolderKey>,
    /// See [`crate::app_schema`].
    #[arg(skip)]
    pub app_schema: Option<u32>,
}

impl FolderArguments {
    /// Reads the key once, since its file may be a pipe.
    pub fn with_key(self) -> Result<Self> {
        let key = match (&self.key_file, std::env::var_os("CIRCLESTORE_KEY")) {
            (Some(file), _) => Some(read_key(file)?),
            (None, digits) => digits
                .map(|digits| digits.to_string_lossy().parse())
                .transpose()?,
        };
        Ok(Self { key, ..self })
    }

    pub fn open(&self) -> Result<Device> {
        Ok(Device::open(&self.path, self.options()?)?.noting_names())
    }

    /// This command's flags, or else those that were remembered.
    pub fn options(&self) -> circlestore::Result<Options> {
        Ok(Options {
            key: self.key.clone(),
            allow_plain: self.allow_plain || self.remembered(ALLOW_PLAIN)?.is_some(),
            root_certificates: self.ca.clone().or(self.remembered(AUTHORITY)?),
            schema: self.app_schema,
            ..Options::default()
        })
    }

    fn remembered(&self, name: &str) -> circlestore::Result<Option<PathBuf>> {
        let path = self.path.join(name);
        match path.try_exists() {
            Ok(exists) => Ok(exists.then_some(path)),
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(None),
            Err(source) => Err(Error::Io { path, source }),
        }
    }

    /// Keeps this command's flags for later ones. The certificates are copied, so that the folder
    /// can move.
    pub fn remember(&self) -> Result<()> {
        let failed = |source| Error::Io {
            path: self.path.clone(),
            source,
        };
        if self.allow_plain {
            self.keep(
                ALLOW_PLAIN,
                b"Delete this file to refuse ws:// to other machines.\n",
            )
            .map_err(failed)?;
        }
        if let Some(file) = &self.ca {
            self.keep(AUTHORITY, input::file(file)?.as_bytes())
                .map_err(failed)?;
        }
        Ok(())
    }

    /// Writes a file that only this user can read, whole or not at all.
    pub fn keep(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(&self.path)?;
        draft.write_all(content)?;
        draft.persist(self.path.join(name))?.sync_all()?;
        std::fs::File::open(&self.path)?.sync_all()
    }
}

pub fn read_key(file: &Path) -> Result<FolderKey> {
    let bytes = std::fs::read(file).map_err(|source| CommandFailure::Unreadable {
        path: file.into(),
        source,
    })?;
    match <[u8; 32]>::try_from(bytes) {
        // 32 digits are half a key, or a password.
        Ok(raw) if !raw.is_ascii() => Ok(raw.into()),
        Ok(_) => Err(Error::from(circlestore::KeyProblem::Malformed).into()),
        Err(text) => Ok(String::from_utf8_lossy(&text).parse()?),
    }
}
