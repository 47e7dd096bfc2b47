//! Suspensions, quotas and deletions outlast the loss of etcd, by a copy in the archive.

use circlestore_relay::engine::{EngineError, Restrictions};
use etcd_client::{Txn, TxnOp};
use tokio::time::sleep;

use super::{Clustered, operating::KEY};
use crate::{
    etcd::{TransactionOutcome, unpack},
    fault::Fault,
};

impl Clustered {
    /// Brings the archive's copy of the restrictions up to date.
    pub async fn copy_restrictions(&self) -> Result<(), EngineError> {
        Ok(self.copy_restrictions_after(&mut None).await?)
    }

    /// For the changes that were made while PostgreSQL was down, or by an older version.
    pub(crate) async fn keep_copying_restrictions(self) {
        let mut copied = None;
        loop {
            if let Err(fault) = self.copy_restrictions_after(&mut copied).await {
                tracing::debug!(%fault, "cannot copy the restrictions to the archive");
            }
            sleep(self.logs.survey_pause()).await;
        }
    }

    /// Gives an etcd that has lost the restrictions those of the archive.
    pub async fn recover_restrictions(&self) -> Result<(), EngineError> {
        if self.restrictions_in_etcd().await?.is_some() {
            return Ok(());
        }
        let all = self.logs.archive.restrictions().await?;
        let recover = |it: &mut Restrictions| it.redo(&Restrictions::default(), &all);
        Ok(self.logs.etcd.change(KEY, recover).await?)
    }

    /// It reads etcd again after each write, which may have replaced another process's newer one.
    async fn copy_restrictions_after(
        &self,
        copied: &mut Option<Restrictions>,
    ) -> Result<(), Fault> {
        while let Some(all) = self.restrictions_in_etcd().await?
            && copied.as_ref() != Some(&all)
        {
            // A write that fails may have taken effect.
            *copied = None;
            self.logs.archive.keep_restrictions(&all).await?;
            *copied = Some(all);
        }
        Ok(())
    }

    /// None if this etcd has never had any.
    async fn restrictions_in_etcd(&self) -> Result<Option<Restrictions>, Fault> {
        let read = |found: TransactionOutcome| found.read(0).first().map(unpack).transpose();
        self.logs
            .etcd
            .run(Txn::new().and_then([TxnOp::get(KEY, None)]), 0, read)
            .await
    }
}
