//! Connections to etcd's members, and the form of every value kept there.

use std::{sync::Arc, time::Duration};

use circlestore_protocol::{
    StoreId,
    codec::{decode, encode},
};
use circlestore_relay::engine::MARK;
use etcd_client::{
    AlarmAction, AlarmOptions, AlarmType, Client, Compare, CompareOp, ConnectOptions, KeyValue,
    KvClient, MaintenanceClient, StatusResponse, Txn, TxnOp, TxnOpResponse, TxnResponse,
    WatchClient,
};
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{
    JoinClusterError,
    fault::Fault,
    format::FormatCheck,
    replicas::{Pace, Replicas},
    tempo::Tempo,
    tls::{ClusterTls, Credentials},
};

/// Every version must be able to read this key, so neither its name nor its form may change.
pub(crate) const FORMAT_KEY: &str = "/circlestore/format";
/// There while the logs may lack saved writes. The gates in `deploy/` set it too.
pub(crate) const LOSS_KEY: &str = "/circlestore/lost";
pub(crate) const HEADS: &str = "/circlestore/head/";
const MESSAGE_BYTES: usize = 64 << 20;
const CHECK_BYTES: usize = 8;
const STATUS_WITHIN: Duration = Duration::from_millis(500);
pub(crate) const PACE: Pace = Pace {
    hedge_after: Duration::from_millis(200),
    limit: Duration::from_secs(10),
    overlaps: true,
};
/// A request is given this much longer for each byte that it moves: 20 MB a second.
const PER_BYTE: Duration = Duration::from_nanos(50);

pub(crate) struct EtcdMember {
    url: String,
    tls: ClusterTls,
    clients: Mutex<Arc<Clients>>,
}

/// They show one certificate for as long as they last.
pub(crate) struct Clients {
    credentials: Option<Arc<Credentials>>,
    kv: KvClient,
    maintenance: MaintenanceClient,
    /// On a connection of its own, so that a watch that is not being read holds up no append.
    pub watch: WatchClient,
}

pub(crate) struct Etcd {
    pub members: Replicas<EtcdMember>,
    pub format: FormatCheck,
    pub tempo: Tempo,
    /// The index of the member that led at the last survey.
    pub leader: Mutex<Option<usize>>,
}

/// What the members say of themselves.
pub(crate) struct Survey {
    pub answering: usize,
    /// The part of a member's file that holds data.
    pub bytes_in_use: Option<u64>,
    /// The smallest of the members' quotas. Before version 3.6 they do not tell.
    pub quota: Option<u64>,
    /// Whether a member has reached its quota. etcd then refuses every put until someone lifts its alarm.
    pub is_out_of_space: bool,
}

/// A transaction's outcome: whether its condition held, and what each of its reads found.
pub(crate) struct TransactionOutcome {
    pub held: bool,
    pub revision: i64,
    pub found: Vec<Vec<KeyValue>>,
}

impl From<TxnResponse> for TransactionOutcome {
    fn from(response: TxnResponse) -> Self {
        Self::new(
            response.succeeded(),
            revision_of(&response),
            response.op_responses(),
        )
    }
}

pub(crate) fn revision_of(response: &TxnResponse) -> i64 {
    response.header().map_or(0, |header| header.revision())
}

impl TransactionOutcome {
    pub fn new(held: bool, revision: i64, responses: Vec<TxnOpResponse>) -> Self {
        let found = responses.into_iter().filter_map(|response| match response {
            TxnOpResponse::Get(mut got) => Some(got.take_kvs()),
            _ => None,
        });
        Self {
            held,
            revision,
            found: found.collect(),
        }
    }

    /// What one of the reads found.
    pub fn read(&self, index: usize) -> &[KeyValue] {
        self.found.get(index).map_or(&[], Vec::as_slice)
    }
}

impl EtcdMember {
    pub fn clients(&self) -> Arc<Clients> {
        self.clients.lock().clone()
    }

    /// Also changes to a renewed certificate, once the member has accepted that.
    async fn status(&self) -> Option<StatusResponse> {
        let (old, current) = (self.clients(), self.tls.as_ref().map(|it| it.current()));
        let renewing = async {
            if current.as_ref().map(Arc::as_ptr) != old.credentials.as_ref().map(Arc::as_ptr)
                && let Ok(renewed) = Clients::new(&self.url, current).await
                && renewed.status().await.is_some()
            {
                *self.clients.lock() = renewed.into();
            }
        };
        tokio::join!(old.status(), renewing).0
    }
}

impl Clients {
    async fn new(
        url: &str,
        credentials: Option<Arc<Credentials>>,
    ) -> Result<Self, JoinClusterError> {
        let mut options = ConnectOptions::new()
            .with_require_leader(true)
            .with_connect_timeout(Duration::from_secs(1))
            .with_keep_alive(Duration::from_secs(2), Duration::from_secs(3));
        if let Some(credentials) = &credentials {
            options = options.with_tls(credentials.etcd.clone());
        }
        let connect = || Client::connect([url], Some(options.clone()));
        let (client, watcher) = tokio::try_join!(connect(), connect())
            .map_err(|error| JoinClusterError::EtcdUrl(url.into(), error.into()))?;
        Ok(Self {
            credentials,
            kv: client.kv_client().max_decoding_message_size(MESSAGE_BYTES),
            maintenance: client.maintenance_client(),
            watch: (watcher.watch_client()).max_decoding_message_size(MESSAGE_BYTES),
        })
    }

    async fn status(&self) -> Option<StatusResponse> {
        let mut maintenance = self.maintenance.clone();
        timeout(STATUS_WITHIN, maintenance.status())
            .await
            .ok()?
            .ok()
    }
}

impl Etcd {
    /// Nothing is dialled until the first request.
    pub async fn new(urls: &[String], tls: ClusterTls) -> Result<Self, JoinClusterError> {
        let mut members = Vec::new();
        for url in urls {
            let clients = Clients::new(url, tls.as_ref().map(|it| it.current())).await?;
            members.push(EtcdMember {
                url: url.clone(),
                tls: tls.clone(),
                clients: Mutex::new(clients.into()),
            });
        }
        if members.is_empty() {
            Err(JoinClusterError::Incomplete)
        } else {
            Ok(Self {
                members: Replicas::new(members),
                format: FormatCheck::of("etcd"),
                tempo: Tempo::default(),
                leader: Mutex::default(),
            })
        }
    }

    /// Runs a linearizable transaction that moves about so many `bytes`, perhaps more than once. If
    /// `interpret` finds one member's answer damaged, another member is asked.
    pub async fn run<T>(
        &self,
        txn: Txn,
        bytes: usize,
        interpret: impl Fn(TransactionOutcome) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        self.check_format().await?;
        self.ask(txn, bytes, |response| interpret(response.into()))
            .await
    }

    /// Changes one value, which is the default while its key is absent. `change` may be called again on its own result.
    pub async fn change<V, T>(&self, key: &str, change: impl Fn(&mut V) -> T) -> Result<T, Fault>
    where
        V: Default + Serialize + DeserializeOwned,
    {
        let read = |found: TransactionOutcome| match found.read(0).first() {
            Some(kept) => Ok((unpack(kept)?, kept.mod_revision())),
            None => Ok((V::default(), 0)),
        };
        loop {
            let txn = Txn::new().and_then([TxnOp::get(key, None)]);
            let (mut value, revision) = self.run(txn, 0, read).await?;
            let (before, outcome, after) = (pack(&value), change(&mut value), pack(&value));
            let txn = Txn::new()
                .when([Compare::mod_revision(key, CompareOp::Equal, revision)])
                .and_then([TxnOp::put(key, after.clone(), None)]);
            if after == before || self.run(txn, 0, |it| Ok(it.held)).await? {
                return Ok(outcome);
            }
        }
    }

    /// Marks an etcd that has no store yet as this version's.
    pub async fn check_format(&self) -> Result<(), Fault> {
        let is_absent = |key| Compare::version(key, CompareOp::Equal, 0);
        let read = |found: TxnResponse| {
            let found = TransactionOutcome::from(found);
            found.read(0).first().map(unpack).transpose()
        };
        let mark = async {
            // An etcd that is over its quota refuses any transaction that might put something.
            let txn = Txn::new().and_then([TxnOp::get(FORMAT_KEY, None)]);
            if let Some(mark) = self.ask(txn, 0, read).await? {
                return Ok(Some(mark));
            }
            let txn = Txn::new()
                .when([is_absent(FORMAT_KEY), is_absent(HEADS).with_prefix()])
                .and_then([
                    TxnOp::put(FORMAT_KEY, pack(&MARK), None),
                    TxnOp::get(FORMAT_KEY, None),
                ])
                .or_else([TxnOp::get(FORMAT_KEY, None)]);
            self.ask(txn, 0, read).await
        };
        self.format.pass(mark).await
    }

    /// Raises the mark to this version's format, unless it is that or a later one.
    pub async fn raise_format(&self) -> Result<(), Fault> {
        self.check_format().await?;
        let in_use = self.format.in_use();
        if in_use < MARK {
            let read = TxnOp::get(FORMAT_KEY, None);
            let txn = Txn::new()
                .when([Compare::value(FORMAT_KEY, CompareOp::Equal, pack(&in_use))])
                .and_then([TxnOp::put(FORMAT_KEY, pack(&MARK), None), read.clone()])
                .or_else([read]);
            let mark = |found: TransactionOutcome| {
                unpack(found.read(0).first().ok_or(Fault::DamagedCopy)?)
            };
            self.format.note(self.run(txn, 0, mark).await?);
            tracing::info!(format = MARK, "the cluster has moved to a new format");
        }
        Ok(())
    }

    /// As [`Self::run`], for a caller that has checked the format.
    pub async fn ask<T>(
        &self,
        txn: Txn,
        bytes: usize,
        interpret: impl Fn(TxnResponse) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let pace = Pace {
            hedge_after: PACE.hedge_after + PER_BYTE * bytes as u32,
            ..PACE
        };
        let (txn, interpret) = (&txn, &interpret);
        self.members
            .ask(pace, |member| async move {
                interpret(member.clients().kv.clone().txn(txn.clone()).await?)
            })
            .await
    }

    /// Also has the leader asked first from now on: that saves a round trip, and a follower may be far
    /// behind.
    pub async fn survey(&self) -> Survey {
        let statuses = join_all(self.members.nodes().iter().map(EtcdMember::status)).await;
        let answers = || {
            statuses
                .iter()
                .enumerate()
                .filter_map(|(index, status)| Some((index, status.as_ref()?)))
        };
        let newest_term = answers().map(|(_, status)| status.raft_term()).max();
        let leader = answers().find(|(_, status)| {
            Some(status.raft_term()) == newest_term
                && status
                    .header()
                    .is_some_and(|header| header.member_id() == status.leader())
        });
        if let Some((index, _)) = leader {
            self.members.prefer(index);
            *self.leader.lock() = Some(index);
        }
        let bytes_in_use = leader
            .or(answers().next())
            .map(|(_, status)| status.raft_used_db_size() as u64);
        let quotas = answers().map(|(_, status)| status.db_size_quota());
        Survey {
            quota: quotas.filter(|it| *it > 0).min().map(i64::unsigned_abs),
            answering: answers().count(),
            bytes_in_use,
            is_out_of_space: answers()
                .any(|(_, it)| it.errors().iter().any(|it| it.contains("NOSPACE"))),
        }
    }

    /// Shrinks the members' files, one at a time, and lifts their alarms for space.
    pub async fn reclaim_space(&self) -> Result<(), Fault> {
        for member in self.members.nodes() {
            if member.clients().status().await.is_some() {
                member.clients().maintenance.clone().defragment().await?;
            }
        }
        let lift = async |member: &EtcdMember| {
            let mut maintenance = member.clients().maintenance.clone();
            let raised = maintenance
                .alarm(AlarmAction::Get, AlarmType::Nospace, None)
                .await?;
            for alarm in raised.alarms() {
                let mut whose = AlarmOptions::new();
                whose.with_member(alarm.member_id());
                maintenance
                    .alarm(AlarmAction::Deactivate, AlarmType::Nospace, Some(whose))
                    .await?;
            }
            Ok(())
        };
        self.members.ask(PACE, lift).await
    }

    /// Fails until the cluster has this version's format. An earlier relay may yet have to read whatever is stored.
    pub async fn check_is_converted(&self) -> Result<(), Fault> {
        self.check_format().await?;
        match self.format.in_use() < MARK {
            true => Err(Fault::NotConverted),
            false => Ok(()),
        }
    }
}

/// As [`LOSS_KEY`], for one store.
pub(crate) fn loss_key(store: StoreId) -> String {
    format!("{LOSS_KEY}/{store}")
}

/// Sets the mark to the format in use, unless there is one.
pub(crate) fn restore_mark(format: &FormatCheck) -> TxnOp {
    let mark = TxnOp::put(FORMAT_KEY, pack(&format.in_use()), None);
    let is_absent = Compare::version(FORMAT_KEY, CompareOp::Equal, 0);
    TxnOp::txn(Txn::new().when([is_absent]).and_then([mark]))
}

/// A value's encoding and its hash: etcd itself serves a flipped bit without noticing.
pub(crate) fn pack(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.extend(check(&bytes));
    bytes
}

pub(crate) fn unpack<T: DeserializeOwned>(kept: &KeyValue) -> Result<T, Fault> {
    let intact = kept
        .value()
        .split_last_chunk()
        .filter(|(bytes, hash)| check(bytes) == **hash);
    intact.and_then(|(bytes, _)| decode(bytes).ok()).ok_or_else(|| {
        tracing::warn!(key = %String::from_utf8_lossy(kept.key()), "an etcd member holds a damaged value");
        Fault::DamagedCopy
    })
}

fn check(bytes: &[u8]) -> [u8; CHECK_BYTES] {
    let hash = blake3::hash(bytes);
    std::array::from_fn(|index| hash.as_bytes()[index])
}
