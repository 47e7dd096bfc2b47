//! Parts that were made before a migration, and reach the log after it.
//!
//! A part names tables and columns by number, so it passes renames, added columns and drops as it is. If the migration has
//! rewritten a table, the writer must [convert it](crate::capture::late_writes) first.

use std::borrow::Cow;

use circlestore_protocol::Audience;

use super::{Fold, verdict};
use crate::{Loss, OpenedPart, Result, schema::Rewrite, state::conflicts::Conflict};

impl<'a> Fold<'a> {
    /// The rewrites that the part's author had not seen.
    pub(super) fn missed_by(
        &self,
        part: &OpenedPart,
    ) -> impl Iterator<Item = &'a Rewrite> + use<'a> {
        let schema = &self.tables.catalog().schema();
        let has_changes = part.changes_rows();
        let missed = schema.rewrites_missed(part.terms.rewrites_seen, self.position);
        missed.map(|(_, it)| it).take_while(move |_| has_changes)
    }

    /// The part as it is to be folded. It loses if its device has not converted it for every rewrite.
    pub(super) fn under_this_schema<'p>(
        &self,
        audience: Audience,
        part: &'p OpenedPart,
    ) -> Result<Cow<'p, OpenedPart>> {
        let (schema, seen) = (self.tables.catalog().schema(), part.terms.rewrites_seen);
        if !part.changes_rows() || schema.rewrites().len() <= seen as usize {
            return Ok(Cow::Borrowed(part));
        }
        if !self.rules()?.writers_convert_late_writes {
            return self.translated(audience, part);
        }
        // A circle's part counts only the rewrites that can concern it.
        let is_late = match audience {
            Audience::Store => schema.rewrites()[seen as usize].position <= self.position,
            Audience::Circle(_) => self.missed_by(part).next().is_some(),
        };
        match is_late {
            true => Err(Loss::SchemaChanged
                .because("it was made before a migration, and could not be converted")),
            false => Ok(Cow::Borrowed(part)),
        }
    }

    /// A part that has failed with `loss` as its conflicts are to keep it, and the name that they get.
    /// That is `SchemaChanged` if its values are still those of the older schema, or were worked out from a row's
    /// other values. Nobody then restores them as if they were what its author means today.
    pub(super) fn as_kept<'p>(
        &self,
        audience: Audience,
        part: &'p OpenedPart,
        loss: Loss,
    ) -> Result<(Cow<'p, OpenedPart>, Loss)> {
        Ok(match verdict(self.under_this_schema(audience, part))? {
            Ok(part) if part.expects_values() => (part, Loss::SchemaChanged),
            Ok(part) => (part, loss),
            Err(_) if self.rules()?.converts_exactly => (Cow::Borrowed(part), Loss::SchemaChanged),
            Err(_) => (Cow::Borrowed(part), loss),
        })
    }

    /// The conflicts that keep a circle's part of a spanning write, if it fails and yet may not lose.
    ///
    /// A guard keeps such a write from passing a migration that its device has not read. This is for one
    /// that has no such guard, as in format 5, or whose relay has ignored it. Outsiders could not learn
    /// of a loss. So the write applies, and the part is set aside as its rows would have been if it
    /// had come just before the migration.
    pub(super) fn spare(
        &self,
        audience: Audience,
        part: &OpenedPart,
        loss: Loss,
    ) -> Option<Vec<Conflict>> {
        let schema = &self.tables.catalog().schema();
        let is_overtaken = self
            .missed_by(part)
            .any(|it| schema[it.table].audience.is_some());
        // What a restore would have brought back is still in the conflicts.
        let keep = || match part.terms.purpose.restored() {
            [] => Conflict::of_part(schema, self.position, part, loss),
            _ => Vec::new(),
        };
        (self.orphan_rule && audience != Audience::Store && is_overtaken).then(keep)
    }
}
