//! Making a device: its keys are on disk before any relay hears of them, so a crash at any step can
//! go on.

use std::{path::Path, sync::Arc};

use circlestore_protocol::{Code, CodeKind, DeviceId, ExpectedCircles, Identity, limits};
use circlestore_rows::{
    Entropy,
    schema::{Schema, SchemaVersions},
};
use serde::Deserialize;

use super::transaction;
use crate::{
    Device, Error, Result,
    api::membership::check_name,
    entropy::Random,
    storage::{Database, Durability, Enrolment, IdCipher, Seed, Settings, Sql},
};

/// Kept under these names: the id of the code that a device joined with, and how many outbox items
/// a founder had before its app could add any.
const CODE: &str = "code";
const FIRST_ITEMS: &str = "first items";

/// What it takes to create a store.
#[derive(Debug, Clone)]
pub struct NewStore {
    /// The relays' URLs.
    pub relays: Vec<String>,
    /// SQLite DDL. Any INSERT statements in it become the store's first write, or several if they
    /// are large.
    pub schema: String,
    /// The name of the first admin.
    pub user: String,
    /// The operator's token for creating stores, where the relay asks for one.
    pub token: Option<String>,
}

/// Which kind of code the person who joins believes that she has.
///
/// Whoever makes a link has a device that acts for the same user. An admin could use a new user's
/// invite herself, hand over a link in its place, and so read the user's circles. Only the user
/// knows whether she made the link, so an app asks for [`Self::Link`] only where she has said so.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ExpectedCode {
    /// She is new to the store.
    #[default]
    Invite,
    /// She has made the code on another device of hers.
    Link,
    /// She has printed the code, or holds the custodian's.
    Paper,
    /// She has lost her devices, and has asked an admin for the code.
    Replacement,
    /// Any kind will do. [`Code::kind`] says which it is, and [`Device::devices`] who else acts for
    /// her.
    Any,
}

impl ExpectedCode {
    /// Fails with `WrongKindOfCode` if the code says that it is of another kind. Joining checks
    /// that it says the truth.
    pub fn check(self, code: &Code) -> Result<()> {
        match (self, code.kind) {
            (Self::Any, _)
            | (Self::Invite, CodeKind::Invite)
            | (Self::Link, CodeKind::Link)
            | (Self::Paper, CodeKind::PaperKey)
            | (Self::Replacement, CodeKind::Replacement) => Ok(()),
            (Self::Invite | Self::Link | Self::Paper | Self::Replacement, found) => {
                Err(Error::WrongKindOfCode { found })
            }
        }
    }
}

/// Whether anyone else may be syncing the database in which a device is to be made. A syncer holds
/// keys and rosters in memory, so they must not be replaced beneath it.
#[derive(Clone, Copy)]
pub(crate) enum OtherSyncer<'a> {
    /// The caller holds the folder's sync lock, or has a storage of its own.
    Excluded,
    #[cfg_attr(not(feature = "native"), allow(dead_code))]
    InFolder(&'a Path),
}

/// The transaction that makes a store's first device, once the schema is installed.
pub(crate) struct Founding<'a> {
    device: &'a Device,
    pub database: &'a mut Database,
}

impl Founding<'_> {
    /// Runs a schema file's INSERT statements, and queues their rows as writes.
    fn queue_seeds(self, schema_file: &str) -> Result<()> {
        let Self { device, database } = self;
        transaction::start_write(database)?;
        database.rows_mut().execute_seeds(schema_file)?;
        for rows in database.rows_mut().finish_first_capture()? {
            let id = device.next_id(database);
            let draft = database.rows().draft_first_rows(rows)?;
            transaction::queue_draft(database, device.id(), id, draft)?;
        }
        Ok(())
    }
}

impl Device {
    /// Makes the first device of a new store in an empty database. The store exists once the device
    /// has synced.
    pub fn create_in(
        storage: impl Into<crate::Storage>,
        entropy: Arc<dyn Entropy>,
        new: &NewStore,
    ) -> Result<Self> {
        Self::create_beside(OtherSyncer::Excluded, storage, entropy, new)
    }

    pub(crate) fn create_beside(
        syncer: OtherSyncer<'_>,
        storage: impl Into<crate::Storage>,
        entropy: Arc<dyn Entropy>,
        new: &NewStore,
    ) -> Result<Self> {
        Self::found_in(syncer, storage, entropy, new, false, |founding| {
            founding.queue_seeds(&Schema::flatten(&new.schema))
        })
    }

    /// `fill` gives the empty tables their first rows, in the same transaction. With `has_rows` it does
    /// that without a write.
    pub(crate) fn found_in(
        syncer: OtherSyncer<'_>,
        storage: impl Into<crate::Storage>,
        entropy: Arc<dyn Entropy>,
        new: &NewStore,
        has_rows: bool,
        fill: impl FnOnce(Founding<'_>) -> Result<()>,
    ) -> Result<Self> {
        check_name(&new.user)?;
        // An imported schema is as SQLite has read it, and an empty one is for an app that migrates.
        if !has_rows && !new.schema.is_empty() {
            Schema::proofread(&new.schema)?;
        }
        Schema::check_new(&new.schema)?;
        let file = Schema::flatten(&new.schema);
        let (mut schema, _) = Schema::split(&file);
        // The definitions are without pragmas, and this is the one that every device needs.
        if let Some(version) = SchemaVersions::default().after(&new.schema).current {
            schema += &format!("\n;PRAGMA user_version = {version};");
        }
        if schema.len() > limits::WRITE_BYTES {
            return Err(Error::WriteTooLarge(schema.len()));
        }
        let identity = Identity::generate(&mut Random(&*entropy));
        let first_key = circlestore_protocol::AudienceKey::generate(&mut Random(&*entropy));
        let found = Enrolment::Found {
            first_key: *first_key.as_bytes(),
            name: new.user.clone(),
            schema: schema.clone(),
            token: new.token.clone(),
            has_rows,
        };
        let (store, seed) = (identity.keys().store(), Seed::Kept(*identity.seed()));
        let settings = Settings {
            store,
            seed,
            relays: new.relays.clone(),
            enrolment: Some(found),
        };

        let device = Self::new(
            Database::open(storage.into(), entropy.clone())?,
            &settings,
            entropy,
        );
        device.lock().set_loading(has_rows)?;
        let is_alone = has_rows && device.lock().read(|it| require_vacant(it, syncer)).is_ok();
        let had_log = is_alone && device.lock().leave_write_ahead_log()?;
        device.enqueue(|database, _| {
            require_vacant(database, syncer)?;
            database.start_afresh(&settings)?;
            let user = circlestore_protocol::UserId::enrolled_by(identity.id());
            database.set_user(user);
            database.start_timing_ids(IdCipher::of(&first_key, identity.id()));
            database.run(
                "INSERT INTO circlestore_users (id, name, admin) VALUES (?, ?, TRUE)",
                (user.to_string(), &new.user),
            )?;
            database.rows_mut().install(&schema)?;
            fill(Founding {
                device: &device,
                database,
            })?;
            database.put(CODE, &None::<DeviceId>)?;
            database.put(FIRST_ITEMS, &database.outbox().items().len())
        })?;
        if had_log {
            device.lock().use_write_ahead_log()?;
        }
        device.lock().set_loading(false)?;
        Ok(device)
    }

    /// Makes a device that will use `code` when it syncs, or goes on with the one that began to use
    /// it here.
    ///
    /// It takes a code of any kind, provided that [`Code::kind`] is true. Call
    /// [`ExpectedCode::check`] first.
    pub fn join_in(
        storage: impl Into<crate::Storage>,
        entropy: Arc<dyn Entropy>,
        code: &Code,
    ) -> Result<Self> {
        Self::join_beside(OtherSyncer::Excluded, storage, entropy, code)
    }

    pub(crate) fn join_beside(
        syncer: OtherSyncer<'_>,
        storage: impl Into<crate::Storage>,
        entropy: Arc<dyn Entropy>,
        code: &Code,
    ) -> Result<Self> {
        let invite = Some(Identity::from_seed(code.seed).id());
        let mut database = Database::open(storage.into(), entropy.clone())?;
        let settings = database.write(Durability::Durable, |database| {
            let earlier = database
                .settings()?
                .filter(|settings| settings.store == code.store);
            let is_same_code = earlier.is_some() && database.get(CODE)? == Some(invite);
            // An unfinished join starts again if it can, since its first relay may have misled it.
            if let Some(joined) = &earlier
                && (joined.enrolment.is_none() || matches!(syncer, OtherSyncer::InFolder(_)))
                && is_same_code
            {
                let settings = Settings {
                    relays: code.relays.clone(),
                    ..joined.clone()
                };
                return database.put_settings(&settings).map(|()| settings);
            }
            require_vacant(database, syncer)?;
            let seed = earlier.map_or_else(
                || Seed::Kept(Random(&*entropy).bytes()),
                |settings| settings.seed,
            );
            let settings = Settings {
                store: code.store,
                seed,
                relays: code.relays.clone(),
                enrolment: Some(Enrolment::Join {
                    code_seed: code.seed,
                    kind: code.kind,
                }),
            };
            // An earlier try may have fetched the code's list or verified a restart. No relay can make those up.
            let expected = Some(database.keys().expected_circles()?)
                .filter(|it| is_same_code && *it != ExpectedCircles::default())
                .unwrap_or_else(|| code.known.clone().expected_by(&code.seed));
            database.start_afresh(&settings)?;
            database.keys().keep_expected_circles(&expected)?;
            database.put(CODE, &invite).map(|()| settings)
        })?;
        Ok(Self::new(database, &settings, entropy))
    }
}

/// Passes if the database holds no device. Or if it holds one that its app has not used, that nobody is
/// syncing, and that no relay has welcomed or whose import is unfinished.
fn require_vacant(database: &Database, syncer: OtherSyncer<'_>) -> Result<()> {
    let Some(settings) = database.settings()? else {
        return Ok(());
    };
    let is_welcomed = settings.enrolment.is_none();
    let is_used = database.outbox().items().len() > database.get(FIRST_ITEMS)?.unwrap_or(0);
    if (is_welcomed && database.progress().unpublished_rows.is_none()) || is_used {
        return Err(Error::DeviceExists);
    }
    match syncer {
        OtherSyncer::Excluded => Ok(()),
        OtherSyncer::InFolder(path) => Err(Error::FolderInUse(path.into())),
    }
}
