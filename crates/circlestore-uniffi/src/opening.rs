//! The ways to get a device.

use std::sync::Arc;

use circlestore::{ExpectedCode, NewStore};
use circlestore_bindings::{DeviceOrigin, Failure, LogLevel, OpenRequest};

use crate::{device::Core, error::Result, events::Events};

/// The kind of code that joining accepts. Ask for a link only where the user says that she made it
/// herself: its maker's device reads all that she reads.
#[uniffi::remote(Enum)]
pub enum ExpectedCode {
    Invite,
    Link,
    Paper,
    Replacement,
    Any,
}

/// How much a line of the diagnostic log matters. Asking for one level also gives those before it.
#[uniffi::remote(Enum)]
pub enum LogLevel {
    Warn,
    Info,
    Debug,
    Trace,
}

/// How to open a device.
#[derive(uniffi::Record)]
pub struct Options {
    /// False leaves it offline. Creating and joining connect until they are done.
    #[uniffi(default = true)]
    pub online: bool,
    /// 32 bytes that encrypt the database.
    #[uniffi(default = None)]
    pub key: Option<Vec<u8>>,
    /// Allows `ws://` to another machine.
    #[uniffi(default = false)]
    pub allow_plain: bool,
    /// A PEM file of root certificates to trust beside the system's.
    #[uniffi(default = None)]
    pub root_certificates: Option<String>,
    /// Asks for the diagnostic log, which then comes among the events.
    #[uniffi(default = None)]
    pub log_level: Option<LogLevel>,
    /// Hears events from the start, such as the progress of a join.
    #[uniffi(default = None)]
    pub events: Option<Arc<Events>>,
    /// For an encrypted folder that has failed as `DatabaseDamaged`: cuts it back to its last whole
    /// commit first. Later writes are lost, unless a relay has them.
    #[uniffi(default = false)]
    pub salvage: bool,
    /// The `PRAGMA user_version` that the app was written for. It then goes on working after a later migration.
    #[uniffi(default = None)]
    pub schema: Option<u32>,
}

impl Options {
    pub(crate) fn opening(&self, enrolment: DeviceOrigin) -> Result<OpenRequest> {
        let key = self.key.as_deref().map(<[u8; 32]>::try_from).transpose();
        Ok(OpenRequest {
            enrolment,
            key: key.map_err(|_| Failure::bad_argument("a key must have 32 bytes"))?,
            salvage: self.salvage,
            allow_plain: self.allow_plain,
            root_certificates: self.root_certificates.clone().map(Into::into),
            log_level: self.log_level,
            schema: self.schema,
        })
    }
}

#[uniffi::export]
impl Core {
    /// Creates a store on the relays, with a new device of `user` as its first admin. `token` is
    /// the operator's, where the relay asks for one.
    #[uniffi::constructor(default(token = None, options))]
    pub async fn create(
        folder: String,
        relays: Vec<String>,
        schema: String,
        user: String,
        token: Option<String>,
        options: Options,
    ) -> Result<Self> {
        Self::start(
            folder,
            DeviceOrigin::Create(NewStore {
                relays,
                schema,
                user,
                token,
            }),
            options,
        )
        .await
    }

    /// Creates a store with the rows of the SQLite file `database`, which is only read. The store has
    /// the file's schema, unless `schema` gives another. If that is cut short, call it again.
    #[uniffi::constructor(default(schema = None, token = None, options))]
    pub async fn create_from(
        folder: String,
        relays: Vec<String>,
        database: String,
        user: String,
        schema: Option<String>,
        token: Option<String>,
        options: Options,
    ) -> Result<Self> {
        let store = NewStore {
            relays,
            schema: schema.unwrap_or_default(),
            user,
            token,
        };
        let from = database.into();
        Self::start(folder, DeviceOrigin::Import { store, from }, options).await
    }

    /// Enrols a new device with a code, and loads what it may read. If that is cut short, call it
    /// again. `relays` replaces those that the code names. It refuses a link, unless `expecting`
    /// allows one.
    #[uniffi::constructor(default(relays = None, expecting = None, options))]
    pub async fn join(
        folder: String,
        code: String,
        relays: Option<Vec<String>>,
        expecting: Option<ExpectedCode>,
        options: Options,
    ) -> Result<Self> {
        Self::start(
            folder,
            DeviceOrigin::Join {
                code,
                relays,
                expect: expecting.unwrap_or_default(),
            },
            options,
        )
        .await
    }

    /// Opens a device that was created or joined before. It needs no network.
    #[uniffi::constructor(default(options))]
    pub async fn open(folder: String, options: Options) -> Result<Self> {
        Self::start(folder, DeviceOrigin::Open, options).await
    }
}
