//! In a log of format 8: parts that name a key which has passed to another row since their authors looked.
//!
//! The row that such an author meant is no longer there. So the part is folded just as if nothing had the key: its update
//! is kept as `RowDeleted`, its delete does nothing, and its reference finds no parent. But if one write has deleted her row and
//! inserted the other, that may have been an app's way of editing it. Her part then loses, and so all of it is kept.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, WriteId};

use crate::fold::{Fold, merge::RowMerge, verdict};
use crate::{
    Loss, OpenedPart, Result, RowChange,
    key::Key,
    state::{
        deletions::legacy::vacated::KeyHistory, legacy::holders::Holder, parents::parents_named,
    },
};

impl Fold<'_> {
    /// If a key of the audience `home` names another row than it did for an author who had `seen` these writes: a position
    /// just before which it named hers. That is the log's start if nothing tells, and no key's row then counts as hers.
    pub(in crate::fold) fn passed_unseen(
        &self,
        seen: &BTreeSet<WriteId>,
        (audience, home): (Audience, Audience),
        key: &Key,
    ) -> Result<Option<Position>> {
        let holder = match home {
            Audience::Store => self.tables.holder_in_store(key.into(), self.position)?,
            Audience::Circle(_) => self.tables.holder(home, key.into())?,
        };
        let is_unseen = |it: &Holder| it.is_unseen(seen) && it.arrived_at != self.position;
        let Some(holder) = holder.filter(is_unseen) else {
            return Ok(None);
        };
        let history = KeyHistory::new(self.tables, home);
        // A circle may be folded after the store has forgotten its records, so it must do without those.
        let departure = match home == audience {
            true => history.departure_seen(key.into(), seen)?,
            false => None,
        };
        Ok(match departure {
            Some(hers) => (hers.since != holder.since).then_some(hers.at),
            // She had seen no key pass, and so means its first row.
            None if seen.is_empty() => {
                (holder.since > Position::START).then_some(Position::START.next())
            }
            None => Some(Position::START),
        })
    }

    /// The earliest such position, among all the rows and parents that a part names.
    pub(in crate::fold) fn first_passed_unseen(
        &self,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<Option<Position>> {
        let (seen, mut positions) = (part.writes_seen(), Vec::new());
        for change in &part.changes {
            let Ok((table, row)) = verdict(self.check_shape(audience, change))? else {
                continue;
            };
            if !matches!(change, RowChange::Insert { .. }) {
                positions.extend(self.passed_unseen(
                    &seen,
                    (audience, audience),
                    &Key::primary(table, &row),
                )?);
            }
            for (home, parent) in parents_named((table, row), change, (audience, self.position)) {
                positions.extend(self.passed_unseen(&seen, (audience, home), &parent)?);
            }
        }
        Ok(positions.into_iter().min())
    }
}

impl RowMerge<'_> {
    /// For a part that has missed the passing of this key in its own audience. An undo or a restore may name a row whose
    /// reference is to be nulled so. And a circle's part of a spanning write has no guard if it only updates, so it may not lose.
    pub(in crate::fold) fn refuse_if_replaced(&self, key: &Key) -> Result<()> {
        if self.naming.is_some()
            || !self.is_an_edit
            || self.fold.orphan_rule && self.audience != Audience::Store
        {
            return Ok(());
        }
        let history = KeyHistory::new(self.fold.tables, self.audience);
        let passed_at = history.holder(key.into())?.unwrap_or_default().passed_at;
        match history.first_vacated(key.into(), passed_at)? {
            Some(it) if it.at == passed_at && it.is_replaced => Err(Loss::ChangedSinceRead
                .because("a row that it changes or references has been deleted, and another inserted in its place")),
            _ => Ok(()),
        }
    }
}
