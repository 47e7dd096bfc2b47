//! The rosters and epoch keys that a device keeps between runs.

use circlestore_protocol::{
    Audience, AudienceKey, Epoch, ExpectedCircles, Hash, Keyring, RosterLoader, Rosters, RowKey,
    Sealed, StoreId, UserId,
};
use rusqlite::Connection;

use super::{Sql, parsed};
use crate::Result;

const FIRST_SCHEMA: &str = "first schema";
const EXPECTED_CIRCLES: &str = "expected circles";
const CODE_USED_AT: &str = "code used at";
const CUSTODIAN: &str = "custodian";
const FORMER_ADMIN: &str = "has a former admin device";
const MIGRATIONS: &str = "firm migrations";

const PAGES_FOR_A_SCAN: i64 = 100;

/// What a store's first roster change says of its tables.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct FirstSchema {
    pub sealed: Sealed,
    /// Whether they started with rows, which only a checkpoint holds.
    pub has_rows: bool,
}

/// The tables of rosters and keys.
pub(crate) struct KeyTables<'a>(&'a Connection);

impl<'a> KeyTables<'a> {
    pub(super) fn of(connection: &'a Connection) -> Self {
        Self(connection)
    }

    pub fn load_rosters(&self, store: StoreId) -> Result<Rosters> {
        let (mut loader, mut outcome) = (RosterLoader::new(store), Ok(()));
        // They are read once, and would otherwise fill the page cache with megabytes of no more use.
        let connection = self.0;
        let cache: i64 = connection.pragma_query_value(None, "cache_size", |row| row.get(0))?;
        connection.pragma_update(None, "cache_size", PAGES_FOR_A_SCAN)?;
        let scanned = self.0.select(
            "SELECT key, value FROM circlestore__rosters ORDER BY key",
            [],
            |row| {
                if outcome.is_ok() {
                    outcome = loader.add(row.get_ref(0)?.as_blob()?, row.get_ref(1)?.as_blob()?);
                }
                Ok(())
            },
        );
        connection.pragma_update(None, "cache_size", cache)?;
        scanned?;
        outcome?;
        let mut rosters = loader.finish();
        rosters.expect(self.expected_circles()?);
        Ok(rosters)
    }

    /// What the link by which this device joined has said of its circles.
    pub fn expected_circles(&self) -> Result<ExpectedCircles> {
        Ok(self.0.get(EXPECTED_CIRCLES)?.unwrap_or_default())
    }

    pub fn keep_expected_circles(&self, expected: &ExpectedCircles) -> Result<()> {
        self.0.put(EXPECTED_CIRCLES, expected)
    }

    /// When this device sent its join, by its own clock.
    pub fn code_used_at(&self) -> Result<Option<u64>> {
        self.0.get(CODE_USED_AT)
    }

    pub fn note_code_used(&self, unix_ms: u64) -> Result<()> {
        self.0.put(CODE_USED_AT, &unix_ms)
    }

    /// Stores these rows as `rosters` now has them.
    pub fn keep_roster_rows(
        &self,
        rosters: &Rosters,
        keys: impl IntoIterator<Item = RowKey>,
    ) -> Result<()> {
        let keys = Vec::from_iter(keys);
        for &key in &keys {
            match rosters.row(key) {
                Some(value) => self.0.run(
                    "INSERT OR REPLACE INTO circlestore__rosters VALUES (?, ?)",
                    [key.to_bytes(), value],
                )?,
                None => self.0.run(
                    "DELETE FROM circlestore__rosters WHERE key = ?",
                    [key.to_bytes()],
                )?,
            };
        }
        let links = rosters.store().firm_migrations();
        let migrations = links.last().map(|it| (links.len(), it.head));
        if migrations != self.firm_migrations()? {
            self.0.put(MIGRATIONS, &migrations)?;
        }
        let custodian = rosters.store().settled_custodian();
        if custodian != self.settled_custodian()? {
            self.0.put(CUSTODIAN, &custodian)?;
        }
        match self.0.get(FORMER_ADMIN)? {
            None => (self.0).put(
                FORMER_ADMIN,
                &rosters.shows_a_former_admin(rosters.row_keys()),
            ),
            Some(false) if rosters.shows_a_former_admin(keys) => self.0.put(FORMER_ADMIN, &true),
            Some(_) => Ok(()),
        }
    }

    /// If not, an invite has nothing to say of the rosters, and is made without loading them.
    pub fn may_have_a_former_admin_device(&self) -> Result<bool> {
        Ok(self.0.get(FORMER_ADMIN)?.unwrap_or(true))
    }

    /// How many migrations the roster has firmly, with their head. This is kept apart from the rosters, which
    /// making a code does not load.
    pub fn firm_migrations(&self) -> Result<Option<(usize, Hash)>> {
        Ok(self.0.get(MIGRATIONS)?.flatten())
    }

    /// The store's custodian or its lack of one, unless it could still name one. Making a code loads no roster either.
    pub fn settled_custodian(&self) -> Result<Option<Option<UserId>>> {
        Ok(self.0.get(CUSTODIAN)?.flatten())
    }

    /// Replaces all the stored rosters.
    pub fn keep_rosters(&self, rosters: &Rosters) -> Result<()> {
        self.0.clear(&["_rosters"])?;
        self.keep_roster_rows(rosters, rosters.row_keys())
    }

    /// As the store's first roster change has it.
    pub fn first_schema(&self) -> Result<Option<FirstSchema>> {
        self.0.get(FIRST_SCHEMA)
    }

    pub fn keep_first_schema(&self, schema: &FirstSchema) -> Result<()> {
        self.0.put(FIRST_SCHEMA, schema)
    }

    pub fn load_keyring(&self) -> Result<Keyring> {
        let mut keyring = Keyring::default();
        self.0.select(
            "SELECT audience, epoch, key FROM circlestore__keys",
            [],
            |row| {
                // A damaged key is a missing one, which another member can give again.
                if let Some(key) = AudienceKey::from_slice(row.get_ref(2)?.as_blob()?) {
                    keyring.restore(parsed(row, 0)?, Epoch(row.get(1)?), key);
                }
                Ok(())
            },
        )?;
        Ok(keyring)
    }

    pub fn keep_key(&self, audience: Audience, epoch: Epoch, key: &AudienceKey) -> Result<()> {
        let row = (audience.to_string(), epoch.0, key.as_bytes());
        self.0
            .run(
                "INSERT OR REPLACE INTO circlestore__keys VALUES (?, ?, ?)",
                row,
            )
            .map(drop)
    }

    pub fn drop_key(&self, audience: Audience, epoch: Epoch) -> Result<()> {
        let sql = "DELETE FROM circlestore__keys WHERE audience = ? AND epoch = ?";
        self.0.run(sql, (audience.to_string(), epoch.0)).map(drop)
    }

    pub fn drop_keys(&self, audience: Audience) -> Result<()> {
        self.0
            .run(
                "DELETE FROM circlestore__keys WHERE audience = ?",
                [audience.to_string()],
            )
            .map(drop)
    }

    pub fn latest_epoch(&self, audience: Audience) -> Result<Option<Epoch>> {
        let sql =
            "SELECT epoch FROM circlestore__keys WHERE audience = ? ORDER BY epoch DESC LIMIT 1";
        Ok(self
            .0
            .select(sql, [audience.to_string()], |row| row.get(0).map(Epoch))?
            .pop())
    }

    /// The audience's epochs that this device has no key for.
    pub fn missing_epochs(&self, store: StoreId, audience: Audience) -> Result<Vec<Epoch>> {
        let keyring = self.load_keyring()?;
        let rosters = self.load_rosters(store)?;
        let epochs = rosters
            .epochs(audience)
            .into_iter()
            .flat_map(|it| it.iter());
        Ok(epochs
            .map(|record| record.epoch)
            .filter(|epoch| keyring.get(audience, *epoch).is_none())
            .collect())
    }
}
