//! Naming a row that every loader has by the start of its key.
//!
//! The last eight or ten bytes of a UUID are random, and seldom needed to tell it from the table's other keys. A record
//! with a **short key** changes every row whose key starts so. When it was written, only one did. Any other that a loader
//! has was inserted or deleted within the checkpoint's range, and so has a whole record that overrides this one.

use circlestore_protocol::Audience;
use rusqlite::{
    Connection, OptionalExtension,
    types::{ToSqlOutput, ValueRef},
};

use crate::{
    Result, Value,
    order::SortKey,
    schema::{Collation, ColumnId, Table},
    state::tables::in_audience,
};

/// The lengths of a UUID's text up to its second and its third hyphen.
pub(super) const LENGTHS: [usize; 2] = [14, 19];

/// Finds one audience's keys in a table whose key is one column, under the binary collation.
pub(super) struct KeyFinder {
    pub(super) column: ColumnId,
    audience: String,
    select: String,
}

impl KeyFinder {
    /// `name` is the table's, or an imposter's.
    pub(super) fn new(table: &Table, name: &str, audience: Audience) -> Option<Self> {
        let mut keys = table.sort_columns();
        let key = keys
            .next()
            .filter(|it| it.collation == Collation::Binary && keys.next().is_none())?;
        // Without the plus signs SQLite would compile it again for each key, to weigh the bound values.
        let (term, own) = (table.key_term(key), in_audience(table));
        let own = own.strip_suffix('?')?;
        Some(Self {
            column: key.column,
            audience: audience.to_string(),
            select: format!(
                "SELECT {term} FROM {name} WHERE {own}+? AND {term} > +? ORDER BY {term} LIMIT 1"
            ),
        })
    }

    /// The first key after `after`, if that is a text which begins with `start`.
    pub(super) fn next(
        &self,
        connection: &Connection,
        start: &str,
        after: &[u8],
    ) -> Result<Option<String>> {
        let mut select = connection.prepare_cached(&self.select)?;
        let found = select.query_row(
            (&self.audience, ToSqlOutput::Borrowed(ValueRef::Text(after))),
            |row| {
                let text = row.get_ref(0)?.as_str().ok();
                // A column's affinity can make SQLite compare otherwise.
                Ok(text
                    .filter(|it| it.starts_with(start) && it.as_bytes() > after)
                    .map(str::to_owned))
            },
        );
        Ok(found.optional()?.flatten())
    }

    /// The shortest start of a stored key that no other key has, if it is a UUID.
    pub(super) fn shorten(&self, connection: &Connection, key: &Value) -> Result<Option<Value>> {
        let Some(text) = key.as_uuid().and(key.as_text()) else {
            return Ok(None);
        };
        let above = self.next(connection, &text[..LENGTHS[0]], text.as_bytes())?;
        for start in LENGTHS.map(|it| &text[..it]) {
            if !above.iter().any(|it| it.starts_with(start))
                && self.next(connection, start, start.as_bytes())?.as_deref() == Some(text)
            {
                return Ok(Some(start.into()));
            }
        }
        Ok(None)
    }
}

/// Sorts after every text that begins with `start`, and before every later one. `None` unless that is a short key.
pub(super) fn end_of(start: &Value) -> Option<SortKey> {
    start.as_text().filter(|it| LENGTHS.contains(&it.len()))?;
    let key = SortKey::of_binary(start);
    // The two zeros that end a text give way to a byte that is in none.
    Some(SortKey::from_bytes(
        [key.as_bytes().strip_suffix(&[0, 0])?, &[u8::MAX]].concat(),
    ))
}
