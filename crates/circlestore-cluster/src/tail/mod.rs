//! The order of each log, and its latest batches, in etcd.

mod batches;
mod combining;
mod coverage;
mod halts;
mod keys;
mod watch;

use std::{collections::BTreeMap, sync::Arc};

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::{engine::Batch, record::Tip};
use etcd_client::{Compare, CompareOp, DeleteOptions, GetOptions, KeyValue, Txn, TxnOp};
use futures_util::future::try_join_all;

use self::{combining::Combiner, watch::SharedWatch};
pub(crate) use self::{coverage::Interest, watch::Subscription};
use crate::{
    archive::Edition,
    etcd::{Etcd, HEADS, LOSS_KEY, TransactionOutcome, loss_key, pack, restore_mark, unpack},
    fault::Fault,
    metrics::ClusterMetrics,
};

const PAGE_BATCHES: i64 = 2048;
/// etcd counts every key in a range, whatever the limit. No batch has this many records.
const PAGE_POSITIONS: u64 = 1 << 16;

pub(crate) struct EtcdTail {
    etcd: Arc<Etcd>,
    pub watch: SharedWatch,
    /// Apart from the changes, since a transaction that only reads waits for no disk.
    reads: Combiner,
    appends: Combiner,
    /// Apart from the appends, since an etcd that is over its quota refuses a transaction that puts anything.
    trims: Combiner,
}

/// What the tail holds after some position.
pub(crate) enum Sequel {
    /// The very next records, and whether they are all.
    Records { batch: Batch, is_all: bool },
    /// Nothing: the log ends here.
    End(Tip),
    /// The next record has been trimmed, and so has every one up to this position.
    Trimmed(Position),
}

impl EtcdTail {
    pub fn new(etcd: Arc<Etcd>, metrics: &ClusterMetrics) -> Self {
        Self {
            watch: SharedWatch::new(etcd.clone(), metrics.ended_watches.clone()),
            reads: Combiner::start(etcd.clone()),
            appends: Combiner::start(etcd.clone()),
            trims: Combiner::start(etcd.clone()),
            etcd,
        }
    }

    /// Makes some reads, of about so many `bytes`, at one revision.
    async fn read<T>(
        &self,
        reads: impl Into<Vec<TxnOp>>,
        bytes: usize,
        interpret: impl Fn(TransactionOutcome) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        self.reads.run(None, reads.into(), bytes, interpret).await
    }

    pub async fn head(&self, store: StoreId) -> Result<Tip, Fault> {
        let head = [TxnOp::get(keys::head(store), None)];
        self.read(head, 0, |outcome| tip_in(outcome.read(0))).await
    }

    pub async fn stores(&self) -> Result<Vec<StoreId>, Fault> {
        Ok(self.heads().await?.into_keys().collect())
    }

    /// Where every log ends.
    pub async fn heads(&self) -> Result<BTreeMap<StoreId, Position>, Fault> {
        let tips = self.tips(HEADS).await?.into_iter();
        Ok(tips.map(|(store, tip)| (store, tip.position)).collect())
    }

    /// The stores that have any batch here, and their heads.
    pub async fn recent(&self) -> Result<Vec<(StoreId, Tip)>, Fault> {
        self.tips(keys::RECENT).await
    }

    /// The same for the shards that this relay has an [`Interest`] in. A list of thousands of stores holds up all of etcd
    /// for a tenth of a second, and every relay asks for one just when etcd is in trouble.
    pub async fn recent_of_interest(&self) -> Result<Vec<(StoreId, Tip)>, Fault> {
        let Some(shards) = self.watch.few_wanted() else {
            let mut all = self.recent().await?;
            all.retain(|(store, _)| self.watch.is_wanted(*store));
            return Ok(all);
        };
        let list = |shard| {
            let prefix = Some(GetOptions::new().with_prefix());
            let tips = |found: TransactionOutcome| -> Result<Vec<_>, _> {
                found.read(0).iter().map(tip_of).collect()
            };
            self.read([TxnOp::get(keys::recent_in(shard), prefix)], 0, tips)
        };
        Ok(try_join_all(shards.into_iter().map(list)).await?.concat())
    }

    async fn tips(&self, prefix: &str) -> Result<Vec<(StoreId, Tip)>, Fault> {
        let txn = Txn::new().and_then([TxnOp::get(prefix, Some(GetOptions::new().with_prefix()))]);
        self.etcd
            .run(txn, 0, |outcome| {
                outcome.read(0).iter().map(tip_of).collect()
            })
            .await
    }

    /// Returns whether the batch is in the log. If not, the log has moved on without it, or has more than
    /// `known_halts`.
    ///
    /// A hedged append may find that its duplicate has moved the head, so a failed condition reads the
    /// batch back.
    pub async fn append(
        &self,
        store: StoreId,
        batch: &Batch,
        known_halts: u64,
    ) -> Result<bool, Fault> {
        let (Some(first), Some(last)) = (batch.first(), batch.last()) else {
            return Ok(true);
        };
        let format = self.etcd.format.in_use();
        let (value, tip) = (batches::pack_batch(batch, format), last.record.tip());
        let key = keys::batch(store, tip.position, value.len());
        let mut puts = vec![
            TxnOp::put(key, value.clone(), None),
            TxnOp::put(keys::head(store), pack(&tip), None),
            TxnOp::put(keys::recent(store), pack(&tip), None),
        ];
        // If etcd has been wiped under this relay, a new store with no mark would pass for an old
        // one.
        let is_first = first.record.previous == Tip::default();
        puts.extend(is_first.then(|| restore_mark(&self.etcd.format)));
        // An earlier try may have written the batch in the previous format, with another length in its key.
        let ending_here = TxnOp::get(
            keys::boundary(store, last.record.previous.position),
            Some(GetOptions::new().with_range(keys::boundary(store, tip.position))),
        );
        let txn = Txn::new()
            .when([
                head_is(store, first.record.previous),
                halts::are_at_most(store, known_halts),
                Compare::version(LOSS_KEY, CompareOp::Equal, 0),
            ])
            .and_then(puts)
            .or_else([TxnOp::get(keys::head(store), None), ending_here]);
        let is_in_log =
            |outcome: TransactionOutcome| {
                // A member whose copy of the head is damaged fails the condition that the others find
                // to hold.
                tip_in(outcome.read(0))?;
                let kept = outcome
                    .read(1)
                    .first()
                    .map(batches::unpack_batch)
                    .transpose()?;
                Ok(outcome.held
                    || kept.is_some_and(|kept| batches::pack_batch(&kept, format) == value))
            };
        let (append, bytes) = (vec![TxnOp::txn(txn)], value.len());
        match is_first {
            // Two of these would both put the mark, which etcd refuses.
            true => self.appends.run_alone(append, bytes, is_in_log).await,
            false => {
                self.appends
                    .run(Some(store), append, bytes, is_in_log)
                    .await
            }
        }
    }

    /// At most about `page_bytes` of records, unless one batch is more.
    pub async fn after(
        &self,
        store: StoreId,
        after: Position,
        page_bytes: usize,
    ) -> Result<Sequel, Fault> {
        let start = keys::boundary(store, after);
        let near = Position(after.0.saturating_add(PAGE_POSITIONS));
        let names = |through, most| self.page_names(store, (after, through), most, page_bytes);
        let (mut head, mut page) = names(near, PAGE_BATCHES).await?;
        // Positions skip where records have been lost, so the next batch may end much further on.
        if page.is_none() && head.position > near {
            (head, page) = names(head.position, 1).await?;
        }
        if head.position <= after {
            return Ok(Sequel::End(head));
        }
        if let Some((end, bytes)) = page {
            let page = [TxnOp::get(start, Some(GetOptions::new().with_range(end)))];
            let batch = self
                .read(page, bytes, |found| {
                    full_records_after(after, found.read(0))
                })
                .await?;
            if let Some(last) = batch.last() {
                let is_all = last.record.tip() == head;
                return Ok(Sequel::Records { batch, is_all });
            }
        }
        Ok(Sequel::Trimmed(self.start(store).await?))
    }

    /// The head, and the [end of a page](page_end) of the batches that end between two positions.
    async fn page_names(
        &self,
        store: StoreId,
        (after, through): (Position, Position),
        most: i64,
        page_bytes: usize,
    ) -> Result<(Tip, Option<(Vec<u8>, usize)>), Fault> {
        let names = GetOptions::new()
            .with_range(keys::boundary(store, through))
            .with_keys_only()
            .with_limit(most);
        let reads = [
            TxnOp::get(keys::head(store), None),
            TxnOp::get(keys::boundary(store, after), Some(names)),
        ];
        let measure = |found: TransactionOutcome| {
            Ok((tip_in(found.read(0))?, page_end(found.read(1), page_bytes)?))
        };
        self.read(reads, 0, measure).await
    }

    /// The position after which the tail holds every record.
    pub async fn start(&self, store: StoreId) -> Result<Position, Fault> {
        let oldest = GetOptions::new().with_prefix().with_limit(1);
        let txn = Txn::new().and_then([
            TxnOp::get(keys::head(store), None),
            TxnOp::get(keys::batches(store), Some(oldest)),
        ]);
        let start = |found: TransactionOutcome| {
            let (head, oldest) = (
                tip_in(found.read(0))?,
                found
                    .read(1)
                    .first()
                    .map(batches::unpack_batch)
                    .transpose()?,
            );
            Ok(oldest
                .and_then(|batch| Some(batch.first()?.record.previous))
                .unwrap_or(head)
                .position)
        };
        self.etcd.run(txn, 0, start).await
    }

    /// Deletes the batches that end by `through`. It puts nothing, so it works even when etcd is
    /// over its quota.
    pub async fn trim(&self, store: StoreId, through: Tip) -> Result<(), Fault> {
        let range = DeleteOptions::new().with_range(keys::boundary(store, through.position));
        let batches = TxnOp::delete(keys::batches(store), Some(range));
        let txn = Txn::new()
            .when([head_is(store, through)])
            .and_then([batches.clone(), TxnOp::delete(keys::recent(store), None)])
            .or_else([batches]);
        self.trims
            .run(Some(store), vec![TxnOp::txn(txn)], 0, |_| Ok(()))
            .await
    }

    /// Makes a log that has no batch here end at `to`, if it ends at `from`. Returns whether it
    /// then ends at `to`.
    pub async fn move_head(&self, store: StoreId, from: Tip, to: Tip) -> Result<bool, Fault> {
        let txn = Txn::new()
            .when([head_is(store, from)])
            .and_then([
                TxnOp::put(keys::head(store), pack(&to), None),
                TxnOp::put(keys::MOVED, pack(&store), None),
            ])
            .or_else([TxnOp::get(keys::head(store), None)]);
        self.etcd
            .run(txn, 0, |outcome| {
                Ok(outcome.held || tip_in(outcome.read(0))? == to)
            })
            .await
    }

    /// Deletes all of a deleted store's batches.
    pub async fn forget_batches(&self, store: StoreId, is_deleted: Compare) -> Result<(), Fault> {
        let deletes = vec![
            TxnOp::delete(
                keys::batches(store),
                Some(DeleteOptions::new().with_prefix()),
            ),
            TxnOp::delete(keys::recent(store), None),
        ];
        self.delete_if(is_deleted, deletes).await
    }

    /// Deletes the head of a deleted store that has no batch here.
    pub async fn forget_head(&self, store: StoreId, is_deleted: Compare) -> Result<(), Fault> {
        let deletes = vec![
            TxnOp::delete(keys::head(store), None),
            TxnOp::delete(keys::recent(store), None),
            TxnOp::delete(loss_key(store), None),
            halts::forget(store),
        ];
        self.delete_if(is_deleted, deletes).await
    }

    async fn delete_if(&self, is_deleted: Compare, deletes: Vec<TxnOp>) -> Result<(), Fault> {
        let txn = Txn::new().when([is_deleted]).and_then(deletes);
        let held = self.etcd.run(txn, 0, |outcome| Ok(outcome.held)).await?;
        held.then_some(()).ok_or(Fault::NotDeleted)
    }

    /// The latest edition of the archive that has been announced.
    pub async fn edition(&self, store: StoreId) -> Result<Edition, Fault> {
        Ok(self.announced(store).await?.0)
    }

    /// Has no effect if a later edition is known.
    pub async fn announce(&self, store: StoreId, edition: Edition) -> Result<(), Fault> {
        while let (known, revision) = self.announced(store).await?
            && known < edition
        {
            let txn = Txn::new()
                .when([Compare::mod_revision(
                    keys::edition(store),
                    CompareOp::Equal,
                    revision,
                )])
                .and_then([TxnOp::put(keys::edition(store), pack(&edition), None)]);
            self.etcd.run(txn, 0, |_| Ok(())).await?;
        }
        Ok(())
    }

    /// Takes effect even if a later edition is known, which the archive has lost.
    pub async fn reset_edition(&self, store: StoreId, edition: Edition) -> Result<(), Fault> {
        self.etcd
            .run(
                Txn::new().and_then([TxnOp::put(keys::edition(store), pack(&edition), None)]),
                0,
                |_| Ok(()),
            )
            .await
    }

    async fn announced(&self, store: StoreId) -> Result<(Edition, i64), Fault> {
        let read = |found: TransactionOutcome| match found.read(0).first() {
            Some(kept) => Ok((unpack(kept)?, kept.mod_revision())),
            None => Ok(Default::default()),
        };
        self.read([TxnOp::get(keys::edition(store), None)], 0, read)
            .await
    }
}

fn head_is(store: StoreId, tip: Tip) -> Compare {
    if tip == Tip::default() {
        Compare::version(keys::head(store), CompareOp::Equal, 0)
    } else {
        Compare::value(keys::head(store), CompareOp::Equal, pack(&tip))
    }
}

fn tip_in(head: &[KeyValue]) -> Result<Tip, Fault> {
    head.first().map_or(Ok(Tip::default()), unpack)
}

fn tip_of(kept: &KeyValue) -> Result<(StoreId, Tip), Fault> {
    Ok((keys::store_of(kept)?, unpack(kept)?))
}

/// The key just after the batches that make up a page, and their size.
fn page_end(names: &[KeyValue], page_bytes: usize) -> Result<Option<(Vec<u8>, usize)>, Fault> {
    let (mut last, mut bytes) = (None, 0);
    for name in names {
        (last, bytes) = (Some(name), bytes + keys::bytes_of(name)?);
        if bytes >= page_bytes {
            break;
        }
    }
    Ok(last.map(|name| ([name.key(), &[0]].concat(), bytes)))
}

/// The records that follow `after` without a gap.
fn full_records_after<'a>(
    after: Position,
    batches: impl IntoIterator<Item = &'a KeyValue>,
) -> Result<Batch, Fault> {
    let mut full_records = Batch::new();
    for batch in batches {
        for full_record in batches::unpack_batch(batch)? {
            let reached = full_records.last().map_or(after, |it| it.record.position());
            let record = &full_record.record;
            if (record.previous.position..record.position()).contains(&reached) {
                full_records.push(full_record);
            }
        }
    }
    Ok(full_records)
}
