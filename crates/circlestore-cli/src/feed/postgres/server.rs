//! One blocking connection to PostgreSQL.

use std::{
    error::Error,
    net::IpAddr,
    path::PathBuf,
    pin::pin,
    time::{Duration, Instant},
};

use circlestore_cluster::{ClusterStorage, postgres_settings};
use futures_util::{SinkExt, TryStreamExt};
use tokio::{runtime::Runtime, task::JoinSet, time::timeout};
use tokio_postgres::{
    Client, Config, NoTls, Row, SimpleQueryMessage, Socket,
    config::{Host, LoadBalanceHosts, SslMode, TargetSessionAttrs},
    error::SqlState,
    tls::MakeTlsConnect,
    types::ToSql,
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{PostgresError, layout::quote};
use crate::{CommandFailure, Result, signals::StopSignal};

/// Settings last for one transaction, since a pooler may then lend the session to someone else.
///
/// - A batch is acknowledged once it has been committed, so a commit must be durable.
/// - A step that the server cuts short would only be tried again.
/// - Values are converted through their text.
/// - A young table's statistics favour scans, and every statement here has an index.
/// - A policy that applies to this role must fail a statement, and not hide rows from it.
/// - A client that has vanished must soon give up its lock.
const BEGIN: &str = "
    BEGIN ISOLATION LEVEL READ COMMITTED;
    SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 0; SET LOCAL idle_in_transaction_session_timeout = 0;
    SELECT set_config('transaction_timeout', '0', true) WHERE current_setting('transaction_timeout', true) <> '0';
    SELECT set_config('synchronous_commit', 'local', true) WHERE current_setting('synchronous_commit') = 'off';
    SET LOCAL bytea_output = hex; SET LOCAL extra_float_digits = 3; SET LOCAL standard_conforming_strings = on;
    SET LOCAL enable_seqscan = off; SET LOCAL jit = off; SET LOCAL row_security = off;
    SET LOCAL tcp_keepalives_idle = 10; SET LOCAL tcp_keepalives_interval = 5; SET LOCAL tcp_keepalives_count = 3";
/// A condition on `pg_stat_activity` that only the present session of this server meets.
const THIS_SESSION: &str =
    "SELECT format('pid = %s AND extract(epoch FROM pg_postmaster_start_time())::bigint = %s',
    pg_backend_pid(), extract(epoch FROM pg_postmaster_start_time())::bigint)";
const PATIENCE: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Address {
    config: Config,
    tls: Option<MakeRustlsConnect>,
    /// Ends any wait for a server.
    pub stop: Option<StopSignal>,
}

pub struct Server {
    client: Client,
    runtime: Runtime,
    address: Address,
    /// [`THIS_SESSION`], for the open transaction.
    session: Option<String>,
    /// Quoted. Every table is named with it, since PostgreSQL's own would otherwise hide those of the same name.
    schema: String,
}

/// A table in PostgreSQL's catalog.
#[derive(Clone, Copy)]
pub struct FoundTable {
    pub oid: u32,
    pub has_key: bool,
}

impl Address {
    pub fn parse(url: &str, authority: Option<PathBuf>) -> Result<Self> {
        let mut storage = ClusterStorage::new(Vec::new(), url.into());
        storage.postgres_ca = authority;
        let (mut config, tls) = postgres_settings(&storage)
            .map_err(|error| CommandFailure::Usage(error.to_string()))?;
        if config.get_hosts().is_empty() {
            let problem = "--postgres names no host; write it as postgresql://USER:PASSWORD@HOST:PORT/DATABASE";
            return Err(CommandFailure::Usage(problem.into()));
        }
        let is_local = config.get_hosts().iter().all(is_this_machine)
            && config.get_hostaddrs().iter().all(IpAddr::is_loopback);
        if tls.is_none() && config.get_ssl_mode() != SslMode::Disable && !is_local {
            return Err(PostgresError::Insecure.into());
        }
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        config
            .target_session_attrs(TargetSessionAttrs::ReadWrite)
            .load_balance_hosts(LoadBalanceHosts::Random)
            .application_name("circlestore feed")
            .connect_timeout(PATIENCE)
            .keepalives_idle(PATIENCE)
            .keepalives_interval(PATIENCE);
        let tls = tls.map(MakeRustlsConnect::new);
        Ok(Self {
            config,
            tls,
            stop: None,
        })
    }

    pub fn connect(&self) -> Result<Server> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        let runtime = runtime.map_err(CommandFailure::system("connect to PostgreSQL"))?;
        let mut server = Server {
            client: runtime.block_on(self.dial())?.map_err(failure)?,
            runtime,
            address: self.clone(),
            session: None,
            schema: String::new(),
        };
        server.begin()?;
        let facts = server.query(
            "SELECT current_schema()::text, current_setting('server_encoding')",
            &[],
        )?;
        server.script("COMMIT")?;
        let refusal = |problem: &str| Err(PostgresError::Refused(problem.into()).into());
        match (facts[0].get(0), facts[0].get(1)) {
            (Some(schema), "UTF8" | "SQL_ASCII") => server.schema = quote(schema),
            (Some(_), _) => return refusal("the database's encoding is not UTF8"),
            (None, _) => return refusal("no schema of its search_path exists"),
        }
        Ok(server)
    }

    /// The driver waits for ever on a host that accepts a connection and then says nothing. So while there is
    /// no answer, further attempts start, each with the hosts in a random order.
    async fn dial(&self) -> Result<Result<Client, tokio_postgres::Error>> {
        let (mut attempts, began) = (JoinSet::new(), Instant::now());
        while began.elapsed() < PATIENCE {
            match self.tls.clone() {
                Some(tls) => attempts.spawn(dial(self.config.clone(), tls)),
                None => attempts.spawn(dial(self.config.clone(), NoTls)),
            };
            if let Ok(Some(Ok(outcome))) = timeout(TICK, attempts.join_next()).await {
                return Ok(outcome);
            }
            self.check_stop()?;
        }
        Err(no_answer())
    }

    fn check_stop(&self) -> Result<()> {
        match self.stop.as_ref().is_some_and(StopSignal::is_due) {
            true => Err(no_answer()),
            false => Ok(()),
        }
    }
}

impl Server {
    pub fn schema(&self) -> &str {
        &self.schema
    }

    /// Fails if the command is to end.
    pub fn check_stop(&self) -> Result<()> {
        self.address.check_stop()
    }

    pub fn begin(&mut self) -> Result<()> {
        self.session = None;
        self.script(BEGIN)?;
        self.session = self.query(THIS_SESSION, &[])?[0].get(0);
        Ok(())
    }

    pub fn script(&self, sql: &str) -> Result<()> {
        self.wait(self.client.batch_execute(sql))?.map_err(failure)
    }

    pub fn query(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>> {
        self.wait(self.client.query(sql, parameters))?
            .map_err(failure)
    }

    /// Runs a statement. If it fails in one of the `expected` ways, that is returned and the transaction goes on.
    pub fn attempt(
        &self,
        sql: &str,
        parameters: &[&(dyn ToSql + Sync)],
        expected: &[SqlState],
    ) -> Result<Option<SqlState>> {
        self.script("SAVEPOINT attempt")?;
        match self.wait(self.client.execute(sql, parameters))? {
            Ok(_) => self.script("RELEASE attempt").map(|()| None),
            Err(error) if error.code().is_some_and(|it| expected.contains(it)) => {
                self.script("ROLLBACK TO attempt; RELEASE attempt")?;
                Ok(error.code().cloned())
            }
            Err(error) => Err(failure(error)),
        }
    }

    /// Gives all that one `COPY` puts out to another.
    pub fn copy(&self, from: &str, to: &str) -> Result<()> {
        let copying = async {
            let rows: Vec<_> = self.client.copy_out(from).await?.try_collect().await?;
            let mut sink = pin!(self.client.copy_in(to).await?);
            for row in rows {
                sink.feed(row).await?;
            }
            sink.finish().await
        };
        self.wait(copying)?.map(drop).map_err(failure)
    }

    /// Looks each of these tables up.
    pub fn find_tables(&self, paths: &[&str]) -> Result<Vec<Option<FoundTable>>> {
        let select = "SELECT to_regclass(path)::oid, EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = to_regclass(path) AND indisprimary)
            FROM unnest($1::text[]) WITH ORDINALITY AS sought (path, place) ORDER BY place";
        let found = |row: &Row| {
            let (oid, has_key) = (row.get::<_, Option<u32>>(0)?, row.get(1));
            Some(FoundTable { oid, has_key })
        };
        Ok(self.query(select, &[&paths])?.iter().map(found).collect())
    }

    /// A statement may take any time, as long as the primary shows that it is at work on it.
    fn wait<T>(&self, answer: impl Future<Output = T>) -> Result<T> {
        self.runtime.block_on(async {
            let (mut answer, mut heard_at) = (pin!(answer), Instant::now());
            let mut is_at_work = true;
            loop {
                // The answer may also have come during the question below.
                match timeout(TICK, &mut answer).await {
                    Ok(answer) => return Ok(answer),
                    Err(_) if is_at_work => self.address.check_stop()?,
                    Err(_) => return Err(no_answer()),
                }
                if heard_at.elapsed() >= PATIENCE {
                    is_at_work = timeout(PATIENCE, self.is_at_work()).await == Ok(true);
                    heard_at = Instant::now();
                }
            }
        })
    }

    /// Asks over a second connection. A session is idle while a long statement is on its way to it.
    async fn is_at_work(&self) -> bool {
        let Some(session) = &self.session else {
            return false;
        };
        let select = format!(
            "SELECT 1 FROM pg_catalog.pg_stat_activity WHERE {session}
             AND (state LIKE 'idle%' AND state_change < now() - interval '1 minute') IS NOT TRUE"
        );
        match self.address.dial().await {
            Ok(Ok(client)) => (client.simple_query(&select).await.iter().flatten())
                .any(|it| matches!(it, SimpleQueryMessage::Row(_))),
            Ok(Err(error)) => error.code() == Some(&SqlState::TOO_MANY_CONNECTIONS),
            Err(_) => false,
        }
    }
}

fn no_answer() -> CommandFailure {
    PostgresError::Unreachable("it does not answer".into()).into()
}

async fn dial(
    config: Config,
    tls: impl MakeTlsConnect<Socket, Stream: Send + 'static>,
) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = config.connect(tls).await?;
    tokio::spawn(connection);
    Ok(client)
}

fn is_this_machine(host: &Host) -> bool {
    match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
        #[cfg(unix)]
        Host::Unix(_) => true,
    }
}

/// Tells what a new connection may cure from what needs a person.
fn failure(error: tokio_postgres::Error) -> CommandFailure {
    let Some(said) = error.as_db_error() else {
        let cause = error.source().map(|it| format!(": {it}"));
        return PostgresError::Unreachable(format!("{error}{}", cause.unwrap_or_default())).into();
    };
    let detail = said.detail().map(|it| format!(" ({it})"));
    let text = format!("{}{}", said.message(), detail.unwrap_or_default());
    // These classes are a broken connection, a deadlock, a lack of resources and a shutdown.
    let is_passing = ["08", "40", "53", "57"]
        .iter()
        .any(|it| said.code().code().starts_with(it))
        || [
            SqlState::READ_ONLY_SQL_TRANSACTION,
            SqlState::LOCK_NOT_AVAILABLE,
        ]
        .contains(said.code());
    match is_passing {
        true => PostgresError::Unreachable(text).into(),
        false => PostgresError::Refused(text).into(),
    }
}
