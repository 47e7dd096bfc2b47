//! Making a backup, or bringing one up to date.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use circlestore_cluster::Clustered;
use circlestore_protocol::StoreId;
use circlestore_relay::{
    TransferError::{self, Destination, Source},
    engine::{Embedded, Engine, OperatedFolder, Restriction},
    is_partly_copied, read_back,
    record::Tip,
};

use super::{
    LogLocation,
    contents::Contents,
    copying::{Outcomes, live_stores, transfer_while_there},
};
use crate::{CommandFailure, Result};

/// A file in a backup that has never been finished. It has the id of the store, if only one was asked for.
const UNFINISHED: &str = "unfinished";

struct Making<'a> {
    backup: &'a Embedded,
    folder: &'a Path,
    only: Option<StoreId>,
}

pub(super) async fn back_up(logs: &LogLocation, folder: &Path) -> Result<Vec<(StoreId, Tip)>> {
    let asked_for = logs.store.map(|it| it.to_string()).unwrap_or_default();
    mark_if_new(folder, &asked_for)
        .map_err(CommandFailure::system("create the backup's folder"))?;
    let (backup, only) = (&Embedded::open(folder)?, logs.store);
    let copied = Making {
        backup,
        folder,
        only,
    }
    .run(logs)
    .await;
    backup.close().await;
    let copied = copied?;
    mark_as_finished(folder, &asked_for).map_err(unwritable)?;
    Ok(copied)
}

impl Making<'_> {
    async fn run(&self, logs: &LogLocation) -> Result<Vec<(StoreId, Tip)>> {
        // First, so that no relay takes even half a backup for its own folder.
        self.backup.mark_as_a_copy()?;
        // Beside the backup, where there is room for a copy of the log. A run that was killed has left its own.
        let scratch = self.folder.join("copy-of-the-source");
        unless_absent(fs::remove_dir_all(&scratch)).map_err(unwritable)?;
        let copied = match &logs.data {
            Some(data) => self.copy_folder(data, &scratch).await,
            None => {
                self.copy_cluster(&Clustered::connect_checked(&logs.storage).await?)
                    .await
            }
        };
        let tidied = unless_absent(fs::remove_dir_all(&scratch));
        copied.and_then(|it| tidied.map(|_| it).map_err(unwritable))
    }

    async fn copy_folder(&self, data: &Path, scratch: &Path) -> Result<Vec<(StoreId, Tip)>> {
        let is_served = Embedded::is_in_use(data);
        let source = Embedded::open_copy(data, scratch)?;
        // A relay may stop or start during the copy. And the source may be a backup itself.
        let is_served = is_served? || Embedded::is_in_use(data)?;
        let inherited = Embedded::stores_copied_in_use(data)?;
        let is_in_use = |store, restriction: Restriction| {
            inherited.contains(&store) || (is_served && !restriction.is_suspended)
        };
        let copied = self.copy_stores(&source, Vec::new(), is_in_use).await;
        source.close().await;
        copied
    }

    async fn copy_cluster(&self, cluster: &Clustered) -> Result<Vec<(StoreId, Tip)>> {
        // Asked first, since a store is archived only once etcd has it.
        let archived = cluster.archived_stores().await.map_err(Source)?;
        let is_served = cluster.may_have_relays().await.map_err(Source)?;
        let is_in_use = |_, restriction: Restriction| is_served && !restriction.is_suspended;
        self.copy_stores(cluster, archived, is_in_use).await
    }

    /// `known` are stores that the source has had, whether or not it lists them.
    async fn copy_stores(
        &self,
        source: &dyn Engine,
        mut known: Vec<StoreId>,
        is_in_use: impl Fn(StoreId, Restriction) -> bool,
    ) -> Result<Vec<(StoreId, Tip)>> {
        let stores = live_stores(source, self.only).await?;
        let restrictions = source.restrictions().await.map_err(Source)?;
        let mut contents = match Contents::read(self.folder) {
            // A run for all stores lists them anew.
            Err(CommandFailure::UnlistedBackup) if self.only.is_none() => Contents::default(),
            read => read?,
        };
        known.retain(|it| {
            self.only.is_none()
                && stores.binary_search(it).is_err()
                && !restrictions.of(*it).is_deleted
        });
        contents.expect(&[&stores[..], &known].concat());
        contents.write(self.folder).map_err(unwritable)?;
        // A store is marked before its copy and unmarked after it, so a run that is cut short errs on the safe side.
        let (in_use, mut at_rest): (Vec<_>, Vec<_>) =
            (stores.iter()).partition(|it| is_in_use(**it, restrictions.of(**it)));
        (self.backup.note_copied_in_use(&in_use, true)).map_err(unwritable)?;

        let (mut outcomes, mut deleted) = (Outcomes::default(), restrictions.deleted());
        for store in known {
            outcomes.add(store, Err(CommandFailure::OnlyInArchive(store)));
        }
        for store in stores {
            let copied = self
                .copy_store(store, source, restrictions.of(store), &mut contents)
                .await;
            if copied.is_err() {
                at_rest.retain(|it| *it != store);
            }
            let is_deleted = async || {
                source
                    .restrictions()
                    .await
                    .is_ok_and(|it| it.of(store).is_deleted)
            };
            if copied.is_err() && self.only.is_none() && is_deleted().await {
                deleted.push(store);
            } else {
                outcomes
                    .add_unless_down(store, copied, &[source, self.backup])
                    .await?;
            }
        }
        for store in deleted {
            self.drop_if_never_copied(store, &mut contents).await?;
        }
        let listed = (contents.write(self.folder))
            .and_then(|()| self.backup.note_copied_in_use(&at_rest, false))
            .map_err(unwritable);
        outcomes.finish().and_then(|ends| listed.map(|()| ends))
    }

    async fn copy_store(
        &self,
        store: StoreId,
        source: &dyn Engine,
        mut restriction: Restriction,
        contents: &mut Contents,
    ) -> Result<Tip> {
        let noted = (self.backup.restrictions().await.map_err(Destination)?).of(store);
        // A store is suspended in order to be exported, and is to take writes wherever it goes.
        restriction.is_suspended &= self.only.is_none() || noted.is_suspended;
        if restriction != noted {
            OperatedFolder::open(self.folder)?.restrict(store, |it| *it = restriction)?;
        }
        let is_an_update = self.backup.head(store).await.map_err(Destination)? != Tip::default();
        let end = transfer_while_there(store, source, self.backup).await?;
        if is_an_update {
            read_back(store, source, self.backup).await?;
        }
        (contents.note_copy(store, self.backup).await).map_err(Destination)?;
        Ok(end)
    }

    /// No later run could finish the copy of a deleted store, so every restore would fail for it.
    async fn drop_if_never_copied(
        &self,
        store: StoreId,
        contents: &mut Contents,
    ) -> Result<(), TransferError> {
        if contents.was_never_copied(store) {
            if is_partly_copied(store, self.backup)
                .await
                .map_err(Destination)?
            {
                self.backup.forget(store).await.map_err(Destination)?;
            }
            contents.strike(store);
        }
        Ok(())
    }
}

fn mark_if_new(backup: &Path, asked_for: &str) -> io::Result<()> {
    fs::create_dir_all(backup)?;
    if fs::read_dir(backup)?.all(|it| it.is_ok_and(|it| it.file_name() != "log.sqlite")) {
        fs::write(backup.join(UNFINISHED), asked_for)?;
        sync_names(backup)?;
    }
    Ok(())
}

/// A run for one store does not finish a backup that was begun for more.
fn mark_as_finished(backup: &Path, asked_for: &str) -> io::Result<()> {
    let begun_for = unless_absent(fs::read(backup.join(UNFINISHED)))?;
    if begun_for.is_some_and(|it| asked_for.is_empty() || it == asked_for.as_bytes()) {
        fs::remove_file(backup.join(UNFINISHED))?;
    }
    sync_names(backup)
}

pub(super) fn is_unfinished(backup: &Path) -> Result<bool> {
    (backup.join(UNFINISHED).try_exists())
        .map_err(CommandFailure::system("read the backup's folder"))
}

fn unwritable(error: io::Error) -> CommandFailure {
    CommandFailure::system("write to the backup's folder")(error)
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

pub(super) fn sync_names(folder: &Path) -> io::Result<()> {
    if cfg!(unix) {
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}
