//! What an app says when it asks for a device.

use std::path::PathBuf;

use circlestore::{Code, Error, ExpectedCode, NewStore};
use data_encoding::BASE64;
use serde::{Deserialize, Deserializer, de::Error as _};

use crate::{Diagnostics, Failure, LogLevel, Tell};

/// Which device, and how it is to connect. Opening uses no network: a new device enrols at its
/// first sync.
#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OpenRequest {
    /// Where the device comes from.
    pub enrolment: DeviceOrigin,
    /// Encrypts the database. Base64 in JSON.
    #[serde(default, deserialize_with = "read_key")]
    pub key: Option<[u8; 32]>,
    /// Cuts a damaged encrypted folder back to its last whole commit first, as `Device::salvage` does. For a plain
    /// one it is `Device::mend`.
    #[serde(default)]
    pub salvage: bool,
    /// Allows `ws://` to another machine.
    #[serde(default)]
    pub allow_plain: bool,
    /// A PEM file of root certificates to trust beside the system's.
    pub root_certificates: Option<PathBuf>,
    /// Asks for the diagnostic log.
    pub log_level: Option<LogLevel>,
    /// The schema that the app was written for, as `Device::set_app_schema` takes it.
    pub schema: Option<u32>,
}

impl OpenRequest {
    /// Starts the diagnostic log, if it was asked for.
    pub fn start_diagnostics(&self, tell: &Tell) -> Option<Diagnostics> {
        Some(Diagnostics::start(self.log_level?, tell.clone()))
    }
}

/// Where a device comes from.
#[derive(Clone, Deserialize)]
#[serde(tag = "how", rename_all = "camelCase")]
pub enum DeviceOrigin {
    /// It is there already.
    Open,
    /// It is the first of a new store.
    Create(#[serde(with = "StoreFields")] NewStore),
    /// It is the first of a new store, which starts with the rows of a SQLite file.
    Import {
        /// If its schema is empty, the store has the file's.
        #[serde(with = "StoreFields")]
        store: NewStore,
        /// The file, which is only read.
        from: PathBuf,
    },
    /// It joins with a code.
    Join {
        /// The code.
        code: String,
        /// Replaces the relays that the code names.
        relays: Option<Vec<String>>,
        /// The kind of code to accept.
        #[serde(default)]
        expect: ExpectedCode,
    },
}

#[derive(Deserialize)]
#[serde(remote = "NewStore")]
struct StoreFields {
    relays: Vec<String>,
    schema: String,
    user: String,
    token: Option<String>,
}

impl DeviceOrigin {
    /// The code of [`Self::Join`].
    pub fn code(text: &str, relays: Option<&[String]>) -> Result<Code, Failure> {
        let code: Code = text.parse().map_err(Error::from)?;
        Ok(Code {
            relays: relays.map_or(code.relays, <[_]>::to_vec),
            ..code
        })
    }
}

fn read_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<[u8; 32]>, D::Error> {
    let Some(text) = Option::<String>::deserialize(deserializer)? else {
        return Ok(None);
    };
    let key = BASE64
        .decode(text.as_bytes())
        .ok()
        .and_then(|bytes| bytes.try_into().ok());
    key.map(Some)
        .ok_or_else(|| D::Error::custom("a key must have 32 bytes"))
}
