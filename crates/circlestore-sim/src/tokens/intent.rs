//! What the author of a write meant, in tokens, and whether its effect keeps to that.

use std::collections::BTreeSet;

use circlestore::WriteId;

use super::{
    rows::{Place, Rows, Stamp, Token},
    tables::Table,
};
use crate::violation::{Checked, ensure};

#[derive(Debug, Clone, Default)]
pub struct Intent {
    pub inserts: BTreeSet<Token>,
    pub deletes: BTreeSet<Token>,
    /// The rows to which it gives another key or audience.
    pub shifts: BTreeSet<Token>,
    /// The rows to which it gives another parent.
    pub links: BTreeSet<Token>,
    /// Its edits, which must end in their rows or in the conflicts.
    pub edits: Vec<Stamp>,
    /// The rows that it names, each where its author saw it.
    pub needs: Vec<(Token, Place)>,
    /// The keys that it inserts under.
    pub takes: Vec<Place>,
    /// Whether it is one insert, edit or delete, which nothing else than a missing row or a taken key may beat.
    pub is_plain: bool,
    /// Whether it has several statements.
    pub is_compound: bool,
    /// The write that it undoes or restores.
    pub repairs: Option<WriteId>,
    pub is_an_undo: bool,
}

impl Intent {
    /// The rows that it may take away from `rows`.
    pub fn reach(&self, tables: &[Table], rows: &Rows) -> BTreeSet<Token> {
        // A row can be put under a parent that the same write deletes, or be an orphan.
        let linked = self.links.iter().filter(|_| self.is_compound);
        rows.with_descendants(tables, self.deletes.iter().chain(linked).cloned().collect())
    }

    pub fn check_effect(
        &self,
        tables: &[Table],
        name: &str,
        before: &Rows,
        after: &Rows,
    ) -> Checked {
        let reach = self.reach(tables, before);
        let shifted = before.with_descendants(tables, self.shifts.clone());
        for (token, old) in &before.0 {
            let Some(new) = after.0.get(token) else {
                ensure!(
                    reach.contains(token),
                    Saved,
                    "{name} takes {token}, but meant {self:?}"
                );
                continue;
            };
            ensure!(
                new.place == old.place || shifted.contains(token),
                Agreement,
                "{name} shifts {token}, but meant {self:?}"
            );
            let has_lost_parent =
                (old.parent()).is_some_and(|it| !after.has(it) || self.shifts.contains(it));
            ensure!(
                new.parent() == old.parent()
                    || self.links.contains(token)
                    || has_lost_parent
                    || old.parent().is_none() && self.repairs.is_some(),
                Agreement,
                "{name} gives {token} the parent {:?}, but meant {self:?}",
                new.parent()
            );
            let mut edits = new.edits.iter();
            ensure!(
                edits.all(|it| old.edits.contains(it) || self.edits.contains(it))
                    && new.edits.len() >= old.edits.len(),
                Agreement,
                "{name} turns {old:?} into {new:?}, but meant {self:?}"
            );
        }
        let unmeant = |it: &&Token| !before.has(it) && !self.inserts.contains(*it);
        let stranger = after.0.keys().find(unmeant);
        ensure!(
            stranger.is_none() || self.repairs.is_some(),
            Agreement,
            "{name} brings {stranger:?}, but meant {self:?}"
        );
        Ok(())
    }

    /// Whether its rows are where its author saw them, and its keys are free.
    pub fn fits(&self, rows: &Rows) -> bool {
        let is_there =
            |(token, place): &(Token, Place)| rows.at(place).is_some_and(|it| it.token == *token);
        self.needs.iter().all(is_there) && self.takes.iter().all(|it| rows.at(it).is_none())
    }
}
