//! Copying many stores, so that what is wrong with one leaves no other without its copy.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use circlestore_cluster::Clustered;
use circlestore_protocol::{Position, StoreId};
use circlestore_relay::{
    TransferError, end_copying,
    engine::{Embedded, Engine, EngineError, OperatedFolder, Restriction},
    is_partly_copied, prepare_transfer, read_back,
    record::Tip,
    restore, transfer,
};

use super::{LogLocation, contents::Contents, making::is_unfinished};
use crate::{CommandFailure, Result};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What became of each store that a command has tried.
#[derive(Default)]
pub(super) struct Outcomes(BTreeMap<StoreId, Result<Tip>>);

impl Outcomes {
    /// A store's first failure is the one that counts.
    pub fn add(&mut self, store: StoreId, outcome: Result<Tip>) {
        if self.0.get(&store).is_none_or(Result::is_ok) {
            self.0.insert(store, outcome);
        }
    }

    /// As [`Self::add`], but fails if the trouble is with a whole engine. Every further store would wait for it in vain.
    pub async fn add_unless_down(
        &mut self,
        store: StoreId,
        outcome: Result<Tip>,
        engines: &[&dyn Engine],
    ) -> Result<()> {
        for engine in engines {
            if outcome.is_err() && engine.uploads(StoreId::default(), None).await.is_err() {
                return outcome.map(drop);
            }
        }
        self.add(store, outcome);
        Ok(())
    }

    /// Where each store ends, or else all that failed.
    pub fn finish(self) -> Result<Vec<(StoreId, Tip)>> {
        let (mut ends, mut failures) = (Vec::new(), Vec::new());
        for (store, outcome) in self.0 {
            match outcome {
                Ok(end) => ends.push((store, end)),
                Err(failure) => failures.push((store, failure)),
            }
        }
        match failures.is_empty() {
            true => Ok(ends),
            false => Err(CommandFailure::SomeStores(failures, ends.len())),
        }
    }
}

/// The logs that a restore or a move goes to.
pub(super) enum Destination {
    Folder(Embedded, PathBuf),
    Cluster(Clustered),
}

impl Destination {
    /// Opens it for as long as `work` takes.
    pub async fn with<T>(
        logs: &LogLocation,
        work: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let Some(folder) = &logs.data else {
            let cluster = Clustered::connect_as_destination(&logs.storage).await?;
            return work(&Self::Cluster(cluster)).await;
        };
        let embedded = Embedded::open(folder)?;
        let outcome = work(&Self::Folder(embedded.clone(), folder.clone())).await;
        embedded.close().await;
        outcome
    }

    pub fn engine(&self) -> &dyn Engine {
        match self {
            Self::Folder(embedded, _) => embedded,
            Self::Cluster(cluster) => cluster,
        }
    }

    /// Copies a folder's stores here, and then fails if the folder is a backup that lacks anything. What it has whole
    /// may be all that the operator has left.
    pub async fn take_folder(
        &self,
        source: &Embedded,
        folder: &Path,
        only: Option<StoreId>,
        is_gated: impl Fn(StoreId) -> bool,
    ) -> Result<Vec<(StoreId, Tip)>> {
        let take =
            async |store, restriction| self.take(store, source, restriction, is_gated(store)).await;
        let taken = self.each_store(source, folder, only, take).await?;
        self.end_copying(&taken, &is_gated).await?;
        Ok(taken)
    }

    /// As [`Self::take_folder`], for a folder whose relay would go on after a failure. No store may be served from both
    /// places, so none is served here until all have been copied, and from then on no relay opens the folder.
    pub async fn take_over_folder(
        &self,
        source: &Embedded,
        folder: &Path,
        is_gated: impl Fn(StoreId) -> bool,
    ) -> Result<Vec<(StoreId, Tip)>> {
        if !source.is_moving()? {
            let prepare = async |store, restriction| {
                let copy = prepare_transfer(store, source, self.engine());
                self.receive(store, source, restriction, copy).await
            };
            let prepared = self.each_store(source, folder, None, prepare).await;
            prepared.inspect_err(|_| {
                tracing::warn!("no store has moved, and the old relay may be started again")
            })?;
            source.begin_moving()?;
        }
        let finish = async |store, restriction| {
            let end = source.head(store).await.map_err(TransferError::Source)?;
            let here = (self.engine().head(store).await).map_err(TransferError::Destination)?;
            // An earlier try has finished this store, and its devices have gone on.
            if here.position > end.position {
                return Ok(end);
            }
            self.finish(store, source, restriction, is_gated(store))
                .await
        };
        let taken = self.each_store(source, folder, None, finish).await?;
        self.end_copying(&taken, &is_gated).await?;
        Ok(taken)
    }

    async fn each_store(
        &self,
        source: &Embedded,
        folder: &Path,
        only: Option<StoreId>,
        copy: impl AsyncFn(StoreId, Restriction) -> Result<Tip>,
    ) -> Result<Vec<(StoreId, Tip)>> {
        let restrictions = source.restrictions().await.map_err(TransferError::Source)?;
        let (mut outcomes, engines) = (Outcomes::default(), [self.engine(), source]);
        for store in live_stores(source, only).await? {
            let taken = copy(store, restrictions.of(store)).await;
            outcomes.add_unless_down(store, taken, &engines).await?;
        }
        for store in Contents::read(folder)?.lacking_in(source, only).await? {
            outcomes.add(store, Err(TransferError::Incomplete(store).into()));
        }
        let taken = outcomes.finish()?;
        if only.is_none() && is_unfinished(folder)? {
            return Err(CommandFailure::UnfinishedBackup(taken.len()));
        }
        Ok(taken)
    }

    /// Only once all have succeeded, since another try may follow a failure. A stopped store grows by its resume.
    async fn end_copying(
        &self,
        taken: &[(StoreId, Tip)],
        is_gated: impl Fn(StoreId) -> bool,
    ) -> Result<()> {
        for (store, _) in taken.iter().filter(|(store, _)| !is_gated(*store)) {
            end_copying(*store, self.engine())
                .await
                .map_err(TransferError::Destination)?;
        }
        Ok(())
    }

    /// Copies a store here, with its suspension and its quota. If it `is_gated`, it is left stopped.
    pub async fn take(
        &self,
        store: StoreId,
        source: &dyn Engine,
        restriction: Restriction,
        is_gated: bool,
    ) -> Result<Tip> {
        let copy = self.finish(store, source, restriction, is_gated);
        self.receive(store, source, restriction, copy).await
    }

    /// Runs a store's `copy`. That skips the chunks which are here already, so they are read back and mended.
    async fn receive<E: Into<CommandFailure>>(
        &self,
        store: StoreId,
        source: &dyn Engine,
        restriction: Restriction,
        copy: impl Future<Output = Result<Tip, E>>,
    ) -> Result<Tip> {
        let (engine, failed) = (self.engine(), TransferError::Destination);
        let is_new = engine.head(store).await.map_err(failed)? == Tip::default();
        let is_an_update = !is_new || is_partly_copied(store, engine).await.map_err(failed)?;
        // A new store is restricted before any relay can serve it. One that is here already may turn out to have
        // gone on by itself, and must then be left alone.
        if is_new {
            self.add_restriction(store, restriction).await?;
        }
        let end = copy.await.map_err(Into::into)?;
        if is_an_update {
            read_back(store, source, engine).await?;
        }
        Ok(end)
    }

    /// Copies what is not here yet, and lets relays open the store.
    async fn finish(
        &self,
        store: StoreId,
        source: &dyn Engine,
        restriction: Restriction,
        is_gated: bool,
    ) -> Result<Tip> {
        let end = match is_gated {
            true => restore(store, source, self.engine()).await?,
            false => transfer(store, source, self.engine()).await?,
        };
        if self.add_restriction(store, restriction).await? != restriction {
            tracing::warn!(%store, "the store keeps the suspension or quota that it already had here");
        }
        Ok(end)
    }

    /// It lifts no suspension and changes no quota. Returns what then holds.
    pub async fn add_restriction(&self, store: StoreId, added: Restriction) -> Result<Restriction> {
        let add = |it: &mut Restriction| {
            it.is_suspended |= added.is_suspended;
            it.quota_bytes = it.quota_bytes.or(added.quota_bytes);
        };
        Ok(match self {
            _ if added == Restriction::default() => {
                let all = self.engine().restrictions().await;
                all.map_err(TransferError::Destination)?.of(store)
            }
            Self::Folder(_, path) => OperatedFolder::open(path)?.restrict(store, add)?,
            Self::Cluster(cluster) => cluster.restrict(store, add).await?,
        })
    }
}

/// The stores that have not been deleted, or only one of them.
pub(super) async fn live_stores(
    source: &dyn Engine,
    only: Option<StoreId>,
) -> Result<Vec<StoreId>> {
    let mut all = source.stores().await.map_err(TransferError::Source)?;
    let restrictions = source.restrictions().await.map_err(TransferError::Source)?;
    all.retain(|store| !restrictions.of(*store).is_deleted);
    match only {
        Some(store) if all.contains(&store) => Ok(vec![store]),
        Some(store) => Err(CommandFailure::UnknownStore(store)),
        None => Ok(all),
    }
}

/// As [`transfer`], from relays that are running. A log that is erased or rolled back meanwhile would never reach the
/// end that it had.
pub(super) async fn transfer_while_there(
    store: StoreId,
    source: &dyn Engine,
    destination: &dyn Engine,
) -> Result<Tip, TransferError> {
    let is_gone = async {
        let mut furthest = Position::START.next();
        loop {
            match source.head(store).await {
                Ok(head) if head.position < furthest => break,
                head => furthest = head.map_or(furthest, |it| it.position),
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        () = is_gone => Err(TransferError::Source(EngineError::unavailable("its log has become shorter"))),
        end = transfer(store, source, destination) => end,
    }
}
