//! The schema in PostgreSQL that one run copies into.

use anyhow::{Result, ensure};
use circlestore::Device;
use tokio::runtime::Runtime;
use tokio_postgres::{Client, NoTls, Row};
use url::Url;

/// It means the same to SQLite and to PostgreSQL.
const ALL_ROWS: &str =
    "SELECT concat_ws('|', number, patient, starts_at, minutes, status) FROM visit
    UNION ALL SELECT concat_ws('|', circle, id, visit, body) FROM note";

pub struct Target {
    pub url: String,
    schema: String,
    client: Client,
    runtime: Runtime,
}

impl Target {
    pub fn create(database: &Url) -> Result<Self> {
        let (mut url, schema) = (database.clone(), format!("lab_{}", rand::random::<u64>()));
        url.query_pairs_mut()
            .append_pair("options", &format!("-csearch_path={schema}"));
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (client, connection) =
            runtime.block_on(tokio_postgres::connect(url.as_str(), NoTls))?;
        runtime.spawn(connection);
        runtime.block_on(client.batch_execute(&format!("CREATE SCHEMA {schema}")))?;
        Ok(Self {
            url: url.into(),
            schema,
            client,
            runtime,
        })
    }

    /// The office's latest tick that has arrived.
    pub fn tick(&self) -> Result<i64> {
        Ok(self.query("SELECT coalesce(max(tick), 0) FROM clock")?[0].get(0))
    }

    /// Fails unless it has just the device's rows. Returns how many those are.
    pub fn compare(&self, device: &Device) -> Result<usize> {
        let (copied, own) = (self.query(ALL_ROWS)?, device.query(ALL_ROWS, &[])?.rows);
        let mut copied = Vec::from_iter(copied.iter().map(|row| row.get::<_, Option<&str>>(0)));
        let mut own = Vec::from_iter(own.iter().map(|row| row[0].as_text()));
        copied.sort_unstable();
        own.sort_unstable();
        ensure!(
            copied == own,
            "PostgreSQL's {} rows differ from the device's {}",
            copied.len(),
            own.len()
        );
        Ok(own.len())
    }

    fn query(&self, sql: &str) -> Result<Vec<Row>> {
        Ok(self.runtime.block_on(self.client.query(sql, &[]))?)
    }
}

impl Drop for Target {
    fn drop(&mut self) {
        let _ = self.query(&format!("DROP SCHEMA {} CASCADE", self.schema));
    }
}
