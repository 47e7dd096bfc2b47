//! Many stores' small requests in one etcd transaction.
//!
//! A transaction costs etcd far more than a key does. So requests that arrive while others are on their way
//! go together in the next, and a lone request waits for nothing. Each keeps its own condition and its own
//! outcome, and its transaction begins only after it was made, so a read is as fresh as if it had gone alone.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::StoreId;
use etcd_client::{Txn, TxnOp, TxnOpResponse};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    etcd::{Etcd, PACE, TransactionOutcome, revision_of},
    fault::Fault,
};

/// A stock etcd takes 128, and counts those of a nested transaction on top.
const MOST_OPERATIONS: usize = 120;
const MOST_BYTES: usize = 512 << 10;
/// A larger request goes alone, so that no small one waits for its bytes.
const LARGEST_PART_BYTES: usize = 64 << 10;
const TRANSACTIONS_AT_ONCE: usize = 4;
/// Transactions that overlap start at least this far apart, unless they are full.
const GAP: Duration = Duration::from_millis(2);

pub(super) struct Combiner {
    etcd: Arc<Etcd>,
    parts: mpsc::UnboundedSender<Part>,
    _task: AbortOnDropHandle<()>,
}

struct Part {
    /// The store that it changes. etcd refuses a transaction that changes a key twice.
    changed: Option<StoreId>,
    operations: Vec<TxnOp>,
    bytes: usize,
    outcome: oneshot::Sender<Result<TransactionOutcome, Arc<Fault>>>,
}

impl Combiner {
    pub fn start(etcd: Arc<Etcd>) -> Self {
        let (parts, queue) = mpsc::unbounded_channel();
        let task = tokio::spawn(combine(etcd.clone(), queue));
        Self {
            etcd,
            parts,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// As [`Etcd::run`], for some reads or for one nested transaction.
    pub async fn run<T>(
        &self,
        changed: Option<StoreId>,
        operations: Vec<TxnOp>,
        bytes: usize,
        interpret: impl Fn(TransactionOutcome) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        self.etcd.check_format().await?;
        if bytes <= LARGEST_PART_BYTES {
            let (outcome, awaited) = oneshot::channel();
            let _ = self.parts.send(Part {
                changed,
                operations: operations.clone(),
                bytes,
                outcome,
            });
            let Ok(Ok(outcome)) = timeout(PACE.limit, awaited).await else {
                return Err(Fault::Silent);
            };
            match interpret(outcome.map_err(Fault::Shared)?) {
                // Alone, it can ask the other members, and fails no other store.
                Err(Fault::DamagedCopy) => {}
                outcome => return outcome,
            }
        }
        self.run_alone(operations, bytes, interpret).await
    }

    /// The same, in a transaction of its own.
    pub async fn run_alone<T>(
        &self,
        operations: Vec<TxnOp>,
        bytes: usize,
        interpret: impl Fn(TransactionOutcome) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        self.etcd.check_format().await?;
        let alone = |response: etcd_client::TxnResponse| {
            interpret(outcome_of(response.op_responses(), revision_of(&response)))
        };
        self.etcd
            .ask(Txn::new().and_then(operations), bytes, alone)
            .await
    }
}

async fn combine(etcd: Arc<Etcd>, mut queue: mpsc::UnboundedReceiver<Part>) {
    let (mut waiting, mut running) = (VecDeque::new(), JoinSet::new());
    let mut next_at = Instant::now();
    loop {
        waiting.extend(std::iter::from_fn(|| queue.try_recv().ok()));
        let may_start = !waiting.is_empty() && running.len() < TRANSACTIONS_AT_ONCE;
        let is_due =
            running.is_empty() || waiting.len() >= MOST_OPERATIONS || Instant::now() >= next_at;
        if may_start && is_due {
            running.spawn(send(etcd.clone(), take_group(&mut waiting)));
            next_at = Instant::now() + GAP;
            continue;
        }
        tokio::select! {
            Some(_) = running.join_next() => {}
            Some(part) = queue.recv() => waiting.push_back(part),
            () = sleep_until(next_at), if may_start => {}
            else => return,
        }
    }
}

/// The oldest parts that fit in one transaction. Those that nobody waits for any more are dropped.
fn take_group(waiting: &mut VecDeque<Part>) -> Vec<Part> {
    let (mut group, mut passed_over, mut changed) = (Vec::new(), Vec::new(), BTreeSet::new());
    let (mut operations, mut bytes) = (0, 0);
    while bytes < MOST_BYTES
        && let Some(part) =
            waiting.pop_front_if(|it| operations + it.operations.len() <= MOST_OPERATIONS)
    {
        if part.outcome.is_closed() {
            continue;
        }
        if part.changed.is_some_and(|store| !changed.insert(store)) {
            passed_over.push(part);
            continue;
        }
        operations += part.operations.len();
        bytes += part.bytes;
        group.push(part);
    }
    passed_over
        .into_iter()
        .rev()
        .for_each(|part| waiting.push_front(part));
    group
}

async fn send(etcd: Arc<Etcd>, group: Vec<Part>) {
    let (mut operations, mut askers, mut bytes) = (Vec::new(), Vec::new(), 0);
    for part in group {
        askers.push((part.operations.len(), part.outcome));
        operations.extend(part.operations);
        bytes += part.bytes;
    }
    if askers.is_empty() {
        return;
    }
    match etcd
        .ask(Txn::new().and_then(operations), bytes, Ok)
        .await
        .map_err(Arc::new)
    {
        Ok(response) => {
            let mut responses = response.op_responses().into_iter();
            for (count, asker) in askers {
                let own = responses.by_ref().take(count).collect();
                let _ = asker.send(Ok(outcome_of(own, revision_of(&response))));
            }
        }
        Err(fault) => askers
            .into_iter()
            .for_each(|(_, asker)| drop(asker.send(Err(fault.clone())))),
    }
}

fn outcome_of(responses: Vec<TxnOpResponse>, revision: i64) -> TransactionOutcome {
    match &responses[..] {
        [TxnOpResponse::Txn(nested)] => {
            TransactionOutcome::new(nested.succeeded(), revision, nested.op_responses())
        }
        // Only a condition that etcd says has held counts as having held.
        _ => TransactionOutcome::new(false, revision, responses),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_changes_each_store_once_and_in_the_order_of_asking() {
        let mut askers = Vec::new();
        let mut waiting =
            VecDeque::from([(1, 10), (1, 11), (2, 20), (1, 12)].map(|(store, bytes)| {
                let (outcome, asker) = oneshot::channel();
                askers.push(asker);
                Part {
                    changed: Some(StoreId([store; 16])),
                    operations: vec![TxnOp::txn(Txn::new())],
                    bytes,
                    outcome,
                }
            }));
        for expected in [&[10, 20][..], &[11], &[12], &[]] {
            let group = take_group(&mut waiting);
            assert_eq!(Vec::from_iter(group.iter().map(|it| it.bytes)), expected);
        }
    }
}
