//! Rows whose audience column outside damage has made unreadable.
//!
//! Such a row is still counted in its audience's digest. So the digest tells where it belongs, and that nothing else
//! in it has changed.

use circlestore_protocol::Audience;
use rusqlite::types::{ToSqlOutput, ValueRef};

use crate::{Error, Result, Rows, schema::quote};

impl Rows {
    /// Gives every row that names no audience to this one. Take the undecided writes off next, and roll back unless
    /// the audience then [matches](Self::recompute_digest) its digest. It fails if there is no such row.
    pub fn adopt_strays(&mut self, audience: Audience) -> Result<()> {
        let holders = self
            .catalog
            .schema()
            .tables
            .iter()
            .filter(move |it| it.can_hold(audience));
        let (tables, audience, mut adopted) = (self.tables(), audience.to_string(), 0);
        for table in holders {
            let Some(column) = table
                .audience
                .map(|it| quote(&table.columns[it.column].name))
            else {
                continue;
            };
            let name = quote(&table.name);
            let mut select = (self.connection).prepare(&format!(
                "SELECT CAST({column} AS BLOB) FROM {name} GROUP BY {column}"
            ))?;
            let found: Vec<Vec<u8>> = select
                .query_map([], |row| row.get(0))?
                .collect::<Result<_, _>>()?;
            let is_sound =
                |it: &[u8]| str::from_utf8(it).is_ok_and(|it| it.parse::<Audience>().is_ok());
            let update = format!(
                "UPDATE OR IGNORE {name} SET {column} = ? WHERE CAST({column} AS BLOB) = ?"
            );
            for damaged in found.iter().filter(|it| !is_sound(it)) {
                let values = [ValueRef::Text(audience.as_bytes()), ValueRef::Blob(damaged)];
                adopted +=
                    tables.execute(&update, values.into_iter().map(ToSqlOutput::Borrowed))?;
            }
        }
        (adopted > 0).then_some(()).ok_or(Error::STRAY_ROW)
    }
}

impl Error {
    /// A stored row names no audience.
    pub const STRAY_ROW: Self = Self::Damaged("audience column");

    /// Whether it is [`Self::STRAY_ROW`].
    pub fn is_a_stray_row(&self) -> bool {
        matches!(self, Self::Damaged("audience column"))
    }
}
