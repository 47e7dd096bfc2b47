//! Pooled connections to one PostgreSQL node.

use std::{sync::Arc, time::Duration};

use deadpool_postgres::{Hook, HookError, Manager, Object, Pool};
use tokio_postgres::{
    Config, NoTls, Row,
    config::{Host, SslMode, TargetSessionAttrs},
    types::ToSql,
};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::ClientConfig;

use super::share::{LARGEST_POOL, ResizablePool};
use crate::{ClusterStorage, JoinClusterError, fault::Fault, tls};

/// A frozen relay must not keep a store's row locked. A young table's statistics favour scans that
/// cost dearly once it has grown, and every query here has an index. A plan that still needs such
/// a scan then looks so costly that PostgreSQL would compile it to machine code at every run.
/// A commit must be on two disks when it returns, whatever the server's own default is.
/// They are statements, since a pooler such as PgBouncer refuses them as options of the connection.
const SETTINGS: &str = "SET idle_in_transaction_session_timeout = '5s'; SET enable_seqscan = off;
    SET enable_bitmapscan = off; SET jit = off; SET client_min_messages = warning; SET synchronous_commit = on";
/// As in [`SETTINGS`].
const IDLE_SECONDS: usize = 5;
const SLOWEST_BYTES_A_SECOND: usize = 100_000;
/// A host's name can move to another node, which only a new connection finds.
const LIFETIME: Duration = Duration::from_secs(300);

/// A pool for each host in PostgreSQL's URL. The archive chooses among them itself, since a standby
/// can answer reads.
pub(super) fn pools(storage: &ClusterStorage) -> Result<Vec<ResizablePool>, JoinClusterError> {
    let (whole, tls) = postgres_settings(storage)?;
    let pool = |(index, host)| {
        let port = whole.get_ports().get(index).or(whole.get_ports().first());
        let config = one_node(&whole, host, port.copied().unwrap_or(5432));
        let manager = match tls.clone() {
            Some(tls) => Manager::new(config, MakeRustlsConnect::new(tls)),
            None => Manager::new(config, NoTls),
        };
        Pool::builder(manager)
            .max_size(LARGEST_POOL)
            .post_create(Hook::async_fn(|client, _| {
                Box::pin(async {
                    (client.batch_execute(SETTINGS).await).map_err(HookError::Backend)
                })
            }))
            .build()
            .map(ResizablePool::new)
            .expect("a pool without timeouts needs no runtime")
    };
    let pools: Vec<_> = whole.get_hosts().iter().enumerate().map(pool).collect();
    if pools.is_empty() {
        Err(JoinClusterError::Incomplete)
    } else {
        Ok(pools)
    }
}

/// What PostgreSQL's URL says, and the TLS by which the named authority checks the server.
pub fn postgres_settings(
    storage: &ClusterStorage,
) -> Result<(Config, Option<ClientConfig>), JoinClusterError> {
    let (whole, tls) = (parse(storage)?, tls::for_postgres(storage)?);
    if whole.get_ssl_mode() == SslMode::Require && tls.is_none() {
        let cause = "its sslmode asks for TLS, and no authority was named";
        return Err(JoinClusterError::PostgresTls(cause.into()));
    }
    Ok((whole, tls))
}

fn parse(storage: &ClusterStorage) -> Result<Config, JoinClusterError> {
    let url = (storage.postgres.as_deref()).ok_or(JoinClusterError::Incomplete)?;
    // The driver lacks these two modes. Over TLS the authority and the host's name are always checked.
    let url = (url.replace("sslmode=verify-full", "sslmode=require"))
        .replace("sslmode=verify-ca", "sslmode=require");
    let mut config: Config = url.parse().map_err(JoinClusterError::PostgresUrl)?;
    if storage.postgres_ca.is_some() {
        if config.get_ssl_mode() == SslMode::Disable {
            let cause = "its sslmode forbids TLS, and an authority was named";
            return Err(JoinClusterError::PostgresTls(cause.into()));
        }
        config.ssl_mode(SslMode::Require);
    }
    Ok(config)
}

fn one_node(whole: &Config, host: &Host, port: u16) -> Config {
    let mut config = Config::new();
    match host {
        Host::Tcp(name) => config.host(name),
        #[cfg(unix)]
        Host::Unix(path) => config.host_path(path),
    };
    whole.get_user().map(|user| config.user(user));
    whole
        .get_password()
        .map(|password| config.password(password));
    whole.get_dbname().map(|name| config.dbname(name));
    whole.get_options().map(|options| config.options(options));
    config
        .port(port)
        .ssl_mode(whole.get_ssl_mode())
        .target_session_attrs(TargetSessionAttrs::Any)
        .application_name("circlestore relay")
        .connect_timeout(Duration::from_secs(2))
        .keepalives_idle(Duration::from_secs(5));
    config
}

/// Lends a connection to `work`. If that fails or is abandoned midway, the connection is closed and
/// never used again. Its statement is not cancelled: a cancelled COMMIT reports success from one
/// disk.
pub(super) async fn lend<T, F>(
    pool: &ResizablePool,
    work: impl Fn(ArchiveConnection) -> F,
) -> Result<T, Fault>
where
    F: Future<Output = Result<T, Fault>>,
{
    let (_place, client) = pool.get().await?;
    let loan = Arc::new(Loan {
        client: Some(client),
        is_clean: false,
    });
    let outcome = work(ArchiveConnection(loan.clone())).await;
    if let Some(mut loan) = Arc::into_inner(loan) {
        // A node that is not the primary is dialled anew, since its name may by now be the primary's.
        let is_young = |client: &Object| Object::metrics(client).age() < LIFETIME;
        loan.is_clean = matches!(outcome, Ok(_) | Err(Fault::Behind(_) | Fault::Stale))
            && loan.client.as_ref().is_some_and(is_young);
    }
    outcome
}

struct Loan {
    client: Option<Object>,
    is_clean: bool,
}

impl Drop for Loan {
    fn drop(&mut self) {
        drop(self.client.take_if(|_| !self.is_clean).map(Object::take));
    }
}

#[derive(Clone)]
pub(super) struct ArchiveConnection(Arc<Loan>);

impl ArchiveConnection {
    pub async fn query(
        &self,
        sql: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, Fault> {
        Ok(self
            .client()
            .query(&self.client().prepare_cached(sql).await?, parameters)
            .await?)
    }

    /// As [`Self::query`], in a transaction, for parameters of about so many bytes. PostgreSQL counts a transaction as
    /// idle until the whole statement has arrived, so a large one is given the time that a slow link needs.
    pub async fn upload(
        &self,
        sql: &str,
        parameters: &[&(dyn ToSql + Sync)],
        bytes: usize,
    ) -> Result<(), Fault> {
        let travel = bytes / SLOWEST_BYTES_A_SECOND;
        if travel < IDLE_SECONDS / 2 {
            return self.query(sql, parameters).await.map(drop);
        }
        let allow =
            |seconds| format!("SET LOCAL idle_in_transaction_session_timeout = '{seconds}s'");
        self.script(&allow(IDLE_SECONDS + travel)).await?;
        self.query(sql, parameters).await?;
        self.script(&allow(IDLE_SECONDS)).await
    }

    pub async fn one(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Row, Fault> {
        Ok(self
            .client()
            .query_one(&self.client().prepare_cached(sql).await?, parameters)
            .await?)
    }

    pub async fn script(&self, sql: &str) -> Result<(), Fault> {
        Ok(self.client().batch_execute(sql).await?)
    }

    pub async fn is_primary(&self) -> Result<bool, Fault> {
        Ok(self
            .one("SELECT NOT pg_is_in_recovery()", &[])
            .await?
            .try_get(0)?)
    }

    fn client(&self) -> &Object {
        self.0
            .client
            .as_ref()
            .expect("only dropping the loan takes it")
    }
}
