//! What an operator sees and changes in a folder, whether or not a relay is using it.
//!
//! The restrictions are a file of their own, because only the relay may write to its databases.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use circlestore_protocol::StoreId;
use rusqlite::OptionalExtension;

use super::{
    Embedded, OpenError,
    copying::{require_log, require_not_retired},
    folder::{CHUNK_STORE, DATABASE},
    tables,
};
use crate::{
    checked,
    engine::{Engine, EngineError, Restriction, Restrictions, StoreSize},
};

pub(super) const RESTRICTIONS: &str = "restrictions";
const CONTEXT: &str = "circlestore 7 restrictions";

/// An embedded relay's folder, as its operator sees it.
pub struct OperatedFolder(PathBuf);

impl OperatedFolder {
    /// Fails unless the folder holds logs that this version would serve.
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        require_log(path)?;
        let folder = Self(path.into());
        require_not_retired(path)?;
        match folder.explain(tables::stored_format(&path.join(DATABASE)))? {
            Some((format, false)) => Err(OpenError::UnknownFormat(folder.0, format)),
            Some((_, true)) | None => Ok(folder),
        }
    }

    /// What each store takes, or only the one that is named.
    pub fn sizes(&self, only: Option<StoreId>) -> Result<BTreeMap<StoreId, StoreSize>, OpenError> {
        self.explain(sizes(&self.0, only))
    }

    /// What has been decided so far.
    pub fn restrictions(&self) -> Result<Restrictions, OpenError> {
        self.explain(restrictions(&self.0))
    }

    /// Changes a store's restriction durably, and returns it.
    pub fn restrict(
        &self,
        store: StoreId,
        change: impl Fn(&mut Restriction),
    ) -> Result<Restriction, OpenError> {
        self.explain(change_restrictions(&self.0, |all| {
            all.change(store, change)
        }))
    }

    fn explain<T>(&self, outcome: Result<T, EngineError>) -> Result<T, OpenError> {
        outcome.map_err(|error| OpenError::Unusable(self.0.clone(), error))
    }
}

impl Embedded {
    /// Whether any store has ever been restricted here.
    pub fn has_a_file_of_restrictions(&self) -> bool {
        self.path().join(RESTRICTIONS).exists()
    }

    /// The restrictions as the folder's mirror has them, if it has been given any.
    pub(in crate::engine) async fn mirrored_restrictions(
        &self,
    ) -> Result<Option<Restrictions>, EngineError> {
        let query = "SELECT bytes FROM mirrored_restrictions";
        let kept = self.look(move |it| {
            it.query_one(query, [], |row| row.get::<_, Vec<u8>>(0))
                .optional()
        });
        Ok(kept
            .await?
            .and_then(|bytes| checked::decode(CONTEXT, &bytes)))
    }

    pub(in crate::engine) async fn note_mirrored_restrictions(
        &self,
        all: &Restrictions,
    ) -> Result<(), EngineError> {
        let (note, bytes) = (
            "REPLACE INTO mirrored_restrictions VALUES (1, ?)",
            checked::encode(CONTEXT, all),
        );
        self.change(move |it| Ok(it.execute(note, [&bytes[..]]).map(drop)?))
            .await
    }

    /// See [`Restrictions::redo`].
    pub(in crate::engine) async fn redo_restrictions(
        &self,
        before: Restrictions,
        after: Restrictions,
    ) -> Result<(), EngineError> {
        let redo = move |all: &mut Restrictions| all.redo(&before, &after);
        self.blocking(|shared| change_restrictions(&shared.folder.path, redo))
            .await
    }

    /// For a folder that has healed, and whose own restrictions are therefore old or gone.
    pub(in crate::engine) async fn adopt_mirrored_restrictions(&self) -> Result<(), EngineError> {
        let adopted = match self.mirrored_restrictions().await? {
            Some(mirrored) => mirrored,
            // A mirror of format 7 was told of none, so the folder's stay. But a deletion is of the log that its operator
            // saw, and these logs are the mirror's.
            None => {
                let (mut own, stores) = (self.restrictions().await?, self.stores().await?);
                let mut deleted = own.deleted();
                deleted.retain(|store| stores.contains(store));
                if deleted.is_empty() {
                    return Ok(());
                }
                for store in deleted {
                    tracing::warn!(%store, "this folder has deleted the store, but its mirror has not, so it is served");
                    own.change(store, |it| *it = Restriction::default());
                }
                own
            }
        };
        self.blocking(|shared| change_restrictions(&shared.folder.path, |all| *all = adopted))
            .await
    }
}

fn change_restrictions<T>(
    folder: &Path,
    change: impl FnOnce(&mut Restrictions) -> T,
) -> Result<T, EngineError> {
    let file = folder.join(RESTRICTIONS);
    // The relay may run as another user than its operator, who may have made these files. There is no secret in them.
    let lock = file.with_extension("lock");
    let turn = File::create(&lock).or_else(|error| File::open(&lock).or(Err(error)))?;
    turn.lock()?;
    let mut all = restrictions(folder)?;
    let outcome = change(&mut all);
    let mut draft = File::create(file.with_extension("draft"))?;
    #[cfg(unix)]
    draft.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
    draft.write_all(&checked::encode(CONTEXT, &all))?;
    draft.sync_all()?;
    fs::rename(file.with_extension("draft"), &file)?;
    #[cfg(unix)]
    File::open(folder)?.sync_all()?;
    Ok(outcome)
}

pub(super) fn restrictions(folder: &Path) -> Result<Restrictions, EngineError> {
    let damaged =
        "its file `restrictions` is damaged; delete it, and give the quotas and suspensions again";
    match fs::read(folder.join(RESTRICTIONS)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Restrictions::default()),
        bytes => checked::decode(CONTEXT, &bytes?).ok_or(EngineError::unavailable(damaged)),
    }
}

pub(super) fn sizes(
    folder: &Path,
    only: Option<StoreId>,
) -> Result<BTreeMap<StoreId, StoreSize>, EngineError> {
    let range = only.map_or([[0; 16], [u8::MAX; 16]], |store| [store.0; 2]);
    let mut sizes = tables::log_sizes(&tables::connect_reader(&folder.join(DATABASE))?, range)?;
    let chunks = tables::connect_reader(&folder.join(CHUNK_STORE))?;
    // A copy that was given up may have no record.
    let mut begun = chunks.prepare("SELECT store FROM trim_points WHERE store BETWEEN ? AND ?")?;
    for store in begun.query_map(range, |row| row.get(0))? {
        sizes.entry(StoreId(store?)).or_default();
    }
    let mut sum = chunks.prepare("SELECT coalesce(sum(length), 0) FROM uploads WHERE store = ?")?;
    for (store, size) in &mut sizes {
        size.checkpoint_bytes = sum.query_one([store.0], |row| row.get::<_, i64>(0))? as u64;
    }
    Ok(sizes)
}
