//! How readers of formats 5 and 6 read a conflict back as the change that restores it.

use circlestore_protocol::{Position, StoreFormat};

use super::translation::Translator;
use crate::{
    Error, Read, Result, Value,
    state::{
        kept::{Content, Redo, Redone, Unreadable, without_dropped},
        tables::Tables,
    },
};

impl Content<'_> {
    /// It is converted as a late write was, and then loses what has been dropped. Format 5 leaves that out first.
    pub(in crate::state) fn redo_as_readers_did(
        &self,
        kind: &str,
        tables: Tables<'_>,
        (now, format): (Position, StoreFormat),
    ) -> Result<Redone> {
        let schema = tables.catalog().schema();
        let Some(table) = schema.table_named_at(self.table, self.position) else {
            return Ok(Err(Unreadable));
        };
        let translator = Translator {
            tables,
            audience: self.audience,
            seen: schema.rewrites_through(self.position),
            position: now,
            format,
        };
        let is_exact = format >= StoreFormat::SIX;
        let may_live_on = is_exact && translator.concerns(table.id);
        let kept_at = if may_live_on { self.position } else { now };
        if table.past.is_dropped_at(kept_at) {
            return Ok(Ok(None));
        }
        let last = table
            .past
            .dropped
            .map_or(now, |it| now.min(Position(it.0 - 1)));
        let Redo { change, amounts } = match self.change(kind, tables, table, (kept_at, last)) {
            Ok(Some(redo)) => redo,
            other => return Ok(other),
        };
        for id in table.changeable_columns(self.position) {
            let is_erased =
                || !(self.columns).contains_key(&*table.columns[id].name_at(self.position));
            if may_live_on
                && self.is_a_whole_row
                && is_erased()
                && translator.has_drawn_on(table, id)?
            {
                return Ok(Err(Unreadable));
            }
        }
        // It is made as if its author had read zero where it holds an amount.
        let read: Read = amounts.iter().map(|&id| (id, Value::Integer(0))).collect();
        let change = match translator.translate(&change, &read, None) {
            Err(Error::Rule(_)) => return Ok(Err(Unreadable)),
            translated => translated?.unwrap_or(change),
        };
        let change = match may_live_on {
            true => without_dropped(&schema[change.table()], change, now),
            false => Some(change),
        };
        Ok(Ok(change.map(|change| Redo { change, amounts })))
    }
}
