//! One blocking connection to PostgreSQL.

use std::{error::Error, net::IpAddr, path::PathBuf, time::Duration};

use circlestore_cluster::{ClusterStorage, postgres_settings};
use tokio::runtime::Runtime;
use tokio_postgres::{
    Client, Config, NoTls, Row, Socket,
    config::{Host, SslMode, TargetSessionAttrs},
    error::SqlState,
    tls::MakeTlsConnect,
    types::ToSql,
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{PostgresError, layout::quote};
use crate::{CommandFailure, Result};

/// - A batch is acknowledged once it has been committed, so a commit must be durable.
/// - Values are converted through their text.
/// - A young table's statistics favour scans, and every statement here has an index.
/// - A client that has vanished must soon give up its lock.
const SETTINGS: &str = "
    SELECT set_config('synchronous_commit', 'local', false) WHERE current_setting('synchronous_commit') = 'off';
    SET bytea_output = hex; SET extra_float_digits = 3; SET standard_conforming_strings = on;
    SET enable_seqscan = off; SET jit = off;
    SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3";
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Address {
    config: Config,
    tls: Option<MakeRustlsConnect>,
}

pub struct Server {
    client: Client,
    runtime: Runtime,
    /// Quoted. Every table is named with it, since PostgreSQL's own would otherwise hide those of the same name.
    schema: String,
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
            .application_name("circlestore feed")
            .connect_timeout(PATIENCE)
            .keepalives_idle(PATIENCE)
            .keepalives_interval(PATIENCE);
        let tls = tls.map(MakeRustlsConnect::new);
        Ok(Self { config, tls })
    }

    pub fn connect(&self) -> Result<Server> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        let runtime = runtime.map_err(CommandFailure::system("connect to PostgreSQL"))?;
        let client = match self.tls.clone() {
            Some(tls) => runtime.block_on(dial(&self.config, tls)),
            None => runtime.block_on(dial(&self.config, NoTls)),
        };
        let mut server = Server {
            client: client.map_err(failure)?,
            runtime,
            schema: String::new(),
        };
        server.script(SETTINGS)?;
        let facts = server.query(
            "SELECT current_schema()::text, current_setting('server_encoding')",
            &[],
        )?;
        let refusal = |problem: &str| Err(PostgresError::Refused(problem.into()).into());
        match (facts[0].get(0), facts[0].get(1)) {
            (Some(schema), "UTF8" | "SQL_ASCII") => server.schema = quote(schema),
            (Some(_), _) => return refusal("the database's encoding is not UTF8"),
            (None, _) => return refusal("no schema of its search_path exists"),
        }
        Ok(server)
    }
}

impl Server {
    pub fn schema(&self) -> &str {
        &self.schema
    }

    pub fn script(&self, sql: &str) -> Result<()> {
        (self.runtime.block_on(self.client.batch_execute(sql))).map_err(failure)
    }

    pub fn query(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>> {
        (self.runtime.block_on(self.client.query(sql, parameters))).map_err(failure)
    }
}

async fn dial(
    config: &Config,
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
