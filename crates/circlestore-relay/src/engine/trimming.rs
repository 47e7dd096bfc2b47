//! Deleting old records, and keeping what stands in for them.

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{DeviceId, Position, StoreId};

use super::{Batch, EngineError, FiledReceipt};
use crate::record::Record;

/// The half of an [`super::Engine`] that lets a log be trimmed. Each change is as durable as the
/// log when its call returns, and every later call sees it.
///
/// A relay decides what goes. It first raises the store's trim points, then keeps the receipts, and
/// only then trims. A reader that asks for the trim points after reading therefore knows whether
/// anything can be missing.
#[async_trait]
pub trait Trimming: Send + Sync + 'static {
    /// A store's trim points and their version, if that is higher than `known`. With none yet, the
    /// version is 0.
    ///
    /// They take up to a few megabytes. Relays ask after most reads, so saying "no change" must be
    /// cheap.
    async fn trim_points(
        &self,
        store: StoreId,
        known: u64,
    ) -> Result<Option<(u64, Bytes)>, EngineError>;

    /// Replaces the trim points of version `known` by version `known + 1`, and the anchor too if
    /// one is given: both or neither. Fails with [`EngineError::Conflict`] if the version is any
    /// other.
    async fn raise_trim_points(
        &self,
        store: StoreId,
        known: u64,
        trim_points: Bytes,
        anchor: Option<Bytes>,
    ) -> Result<(), EngineError>;

    /// A snapshot from after all that has been trimmed. Unlike the latest snapshot, it must not be
    /// lost.
    async fn anchor(&self, store: StoreId) -> Result<Option<Bytes>, EngineError>;

    /// Files receipts under their devices, by [key](FiledReceipt::key). Adding one deletes those whose keys are
    /// positive, and [`super::RECEIPTS`] or more below its number.
    async fn keep_receipts(
        &self,
        store: StoreId,
        receipts: &[(DeviceId, FiledReceipt)],
    ) -> Result<(), EngineError>;

    /// A device's filed receipts with positions after `after` and up to `through`, in order.
    async fn receipts(
        &self,
        store: StoreId,
        device: DeviceId,
        after: Position,
        through: Position,
    ) -> Result<Vec<FiledReceipt>, EngineError>;

    /// Deletes some records with their wraps, at most a megabyte's worth and one more, which `read` and
    /// `follow` then pass over. None is the log's last record. Some may be gone already.
    async fn trim(&self, store: StoreId, records: &[Record]) -> Result<(), EngineError>;

    /// How many bytes of records are best deleted by one call. By default few, since an engine may hold
    /// up appends meanwhile.
    fn bytes_in_a_trim(&self) -> usize {
        128 << 10
    }

    /// Deletes these recipients' wraps from one record, a thousand at most. Some may be gone
    /// already.
    async fn drop_wraps(
        &self,
        store: StoreId,
        position: Position,
        recipients: &[DeviceId],
    ) -> Result<(), EngineError>;

    /// As `append`, for copying a trimmed log that no relay serves yet: there may be gaps before
    /// and between the records. The only condition is that the first is after the head.
    async fn import(&self, store: StoreId, batch: Batch) -> Result<(), EngineError>;
}
