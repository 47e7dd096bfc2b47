//! Making a device: its keys are on disk before any relay hears of them, so a crash at any step can go on.

use std::sync::Arc;

use circlestore_protocol::{Code, Identity, limits};
use circlestore_rows::{Entropy, schema::Schema};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::{
    Device, Error, Result,
    database::{Database, Durability, Settings},
    entropy::Random,
    membership::check_name,
};

/// What it takes to create a store.
#[derive(Debug, Clone)]
pub struct NewStore {
    /// The relays' URLs.
    pub relays: Vec<String>,
    /// SQLite DDL. Any INSERT statements in it become the store's first write.
    pub schema: String,
    /// The name of the first admin.
    pub user: String,
    /// The operator's token for creating stores, where the relay asks for one.
    pub token: Option<String>,
}

/// What a device that is in no roster yet must do to get in.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Enrolment {
    Found { name: String, schema: String, token: Option<String> },
    Join { code_seed: [u8; 32] },
}

impl Device {
    /// Makes the first device of a new store in an empty database. The store exists once the device has synced.
    pub fn create_in(connection: Connection, entropy: Arc<dyn Entropy>, new: &NewStore) -> Result<Self> {
        check_name(&new.user)?;
        Schema::check(&new.schema)?;
        let (schema, first_rows) = Schema::split(&new.schema);
        if schema.len() > limits::WRITE_BYTES {
            return Err(Error::WriteTooLarge(schema.len()));
        }
        let identity = Identity::generate(&mut Random(&*entropy));
        let found =
            Enrolment::Found { name: new.user.clone(), schema: schema.clone(), token: new.token.clone() };
        let (store, seed) = (identity.keys().store(), *identity.seed());
        let settings = Settings { store, seed, relays: new.relays.clone(), enrolment: Some(found) };

        let device = Self::new(vacant(connection, &entropy)?, &settings, entropy);
        device.enqueue(|database, id| {
            database.start_afresh(&settings)?;
            database.progress.user = Some(circlestore_protocol::UserId::enrolled_by(identity.id()));
            database.rows.install(&schema)?;
            database.commit_write(identity.id(), id, |transaction| transaction.execute(&first_rows, &[]))
        })?;
        Ok(device)
    }

    /// Makes a device that will use `code` when it syncs, or goes on with one that was cut short in doing so.
    pub fn join_in(connection: Connection, entropy: Arc<dyn Entropy>, code: &Code) -> Result<Self> {
        let mut database = vacant(connection, &entropy)?;
        let unfinished = database.settings()?.filter(|settings| settings.store == code.store);
        let settings = Settings {
            store: code.store,
            seed: unfinished.map_or_else(|| Random(&*entropy).bytes(), |settings| settings.seed),
            relays: code.relays.clone(),
            enrolment: Some(Enrolment::Join { code_seed: code.seed }),
        };
        database.write(Durability::Durable, |database| database.start_afresh(&settings))?;
        Ok(Self::new(database, &settings, entropy))
    }
}

/// Opens a database that holds no device, or only one that no relay has welcomed.
fn vacant(connection: Connection, entropy: &Arc<dyn Entropy>) -> Result<Database> {
    let database = Database::open(connection, entropy.clone())?;
    match database.settings()? {
        Some(Settings { enrolment: None, .. }) => Err(Error::DeviceExists),
        _ => Ok(database),
    }
}
