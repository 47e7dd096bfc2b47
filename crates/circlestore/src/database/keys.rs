//! The rosters and epoch keys that a device keeps between runs.

use circlestore_protocol::{
    Audience, AudienceKey, Epoch, Keyring, Rosters, Sealed, StoreId, codec::encode, message::Placed,
};

use super::{Database, parsed};
use crate::{Result, Tampering};

/// Opening the app replays at most this many roster changes.
const CHANGES_BETWEEN_SNAPSHOTS: i64 = 256;

const FIRST_SCHEMA: &str = "first schema";

impl Database {
    pub fn load_rosters(&self, store: StoreId) -> Result<Rosters> {
        let snapshot = self.decode_all("SELECT snapshot FROM circlestore__rosters", [])?.pop();
        let mut rosters = snapshot.unwrap_or_else(|| Rosters::new(store));
        for placed in self.decode_all("SELECT placed FROM circlestore__roster_changes ORDER BY rowid", [])? {
            let Placed { position, entry } = placed;
            let applied =
                rosters.signer(&entry).and_then(|keys| rosters.apply(&entry.trust(store, keys), position));
            applied.map_err(|denial| Tampering::Entry(position, denial))?;
        }
        Ok(rosters)
    }

    pub fn keep_roster_change(&self, placed: &Placed) -> Result<()> {
        self.run("INSERT INTO circlestore__roster_changes VALUES (?)", [encode(placed)]).map(drop)
    }

    /// Replaces the kept changes with `rosters`, which must hold them all, once there are enough of them.
    pub fn compact_rosters(&self, rosters: &Rosters) -> Result<()> {
        let sql = "SELECT coalesce(max(rowid), 0) FROM circlestore__roster_changes";
        if self.select(sql, [], |row| row.get(0))?.pop() > Some(CHANGES_BETWEEN_SNAPSHOTS) {
            self.keep_rosters(rosters)?;
        }
        Ok(())
    }

    pub fn keep_rosters(&self, rosters: &Rosters) -> Result<()> {
        self.clear(&["_rosters", "_roster_changes"])?;
        self.run("INSERT INTO circlestore__rosters VALUES (?)", [encode(rosters)]).map(drop)
    }

    /// As the store's first roster change has it.
    pub fn first_schema(&self) -> Result<Option<Sealed>> {
        self.get(FIRST_SCHEMA)
    }

    pub fn keep_first_schema(&self, schema: &Sealed) -> Result<()> {
        self.put(FIRST_SCHEMA, schema)
    }

    pub fn load_keyring(&self) -> Result<Keyring> {
        let mut keyring = Keyring::default();
        self.select("SELECT audience, epoch, key FROM circlestore__keys", [], |row| {
            // A damaged key is a missing one, which another member can give again.
            if let Some(key) = AudienceKey::from_slice(row.get_ref(2)?.as_blob()?) {
                keyring.restore(parsed(row, 0)?, Epoch(row.get(1)?), key);
            }
            Ok(())
        })?;
        Ok(keyring)
    }

    pub fn keep_key(&self, audience: Audience, epoch: Epoch, key: &AudienceKey) -> Result<()> {
        let row = (audience.to_string(), epoch.0, key.as_bytes());
        self.run("INSERT OR REPLACE INTO circlestore__keys VALUES (?, ?, ?)", row).map(drop)
    }

    pub fn drop_keys(&self, audience: Audience) -> Result<()> {
        self.run("DELETE FROM circlestore__keys WHERE audience = ?", [audience.to_string()]).map(drop)
    }

    pub fn latest_epoch(&self, audience: Audience) -> Result<Option<Epoch>> {
        let sql = "SELECT epoch FROM circlestore__keys WHERE audience = ? ORDER BY epoch DESC LIMIT 1";
        Ok(self.select(sql, [audience.to_string()], |row| row.get(0).map(Epoch))?.pop())
    }

    /// The audience's epochs that this device has no key for.
    pub fn missing_epochs(&self, store: StoreId, audience: Audience) -> Result<Vec<Epoch>> {
        let keyring = self.load_keyring()?;
        let next = self.load_rosters(store)?.epochs(audience).map(|epochs| epochs.next()).unwrap_or_default();
        Ok((0..next.0).map(Epoch).filter(|epoch| keyring.get(audience, *epoch).is_none()).collect())
    }
}
