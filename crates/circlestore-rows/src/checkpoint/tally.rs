//! The last stage of a load: what follows from each row that has been written, and needs no database to work out.
//!
//! That is the row's share of the digest, the edits that it owes to indexes, and the record of its `Born`. They are worked
//! out for a batch of rows on another core, while SQLite writes the next batch. The results are taken in order at the end of
//! each step, so nothing that is stored depends on whether there are threads.

use std::sync::Arc;

use circlestore_protocol::{Audience, Position, Underway};

use super::{
    borns::{self, NewBorn},
    indexes::Owed,
};
use crate::{
    Result, Rows,
    key::Key,
    state::{
        catalog::Catalog, digest::Sum, edit::RowEdit, index_edits::EditBatch, versions::Revision,
    },
    value::pack,
};

/// So many rows take a core about 0.2 ms, which repays waking it.
const BATCH: usize = 128;

/// It is empty between steps.
#[derive(Default)]
pub(super) struct Tally {
    target: Option<Target>,
    batch: Batch,
    underway: Vec<Underway<Outcome>>,
}

/// The latest catalog, the position at which the rows are, and their audience.
type Target = (Arc<Catalog>, Position, Audience);

/// A row's edit, with its `Born` if that is new and has yet to be stored.
pub(super) type Loaded = (RowEdit, Option<NewBorn>);

#[derive(Default)]
struct Batch {
    edits: Vec<(Loaded, Option<Owed>)>,
    revisions: Vec<Revision>,
}

#[derive(Default)]
struct Outcome {
    sum: Sum,
    index_edits: EditBatch,
    borns: EditBatch,
}

impl Tally {
    /// Comes before the first row of each table.
    pub(super) fn aim_at(&mut self, target: Target) {
        self.target = Some(target);
    }

    pub(super) fn add_edit(&mut self, edit: Loaded, owed: Option<Owed>) {
        self.batch.edits.reserve(BATCH - self.batch.edits.len());
        self.batch.edits.push((edit, owed));
        self.hand_on_from(BATCH);
    }

    pub(super) fn add_revision(&mut self, revision: Revision) {
        self.batch.revisions.push(revision);
        self.hand_on_from(BATCH);
    }

    fn hand_on_from(&mut self, least: usize) {
        if self.batch.edits.len() + self.batch.revisions.len() >= least {
            let (batch, target) = (std::mem::take(&mut self.batch), self.target.clone());
            self.underway
                .push(Underway::start(move || batch.work_out(target)));
        }
    }

    /// Gives all that it has been told of to the transaction.
    pub(super) fn finish(&mut self, rows: &mut Rows, audience: Audience) -> Result<()> {
        self.hand_on_from(1);
        let mut target = rows.load_target();
        let connection = target.tables().connection();
        for outcome in self.underway.drain(..).map(Underway::finish) {
            target.digest(audience).add(&outcome.sum);
            target.index_edits().add(connection, outcome.index_edits)?;
            for replaced in borns::insert(connection, audience, &outcome.borns)? {
                target.digest(audience).follow_version(&replaced);
            }
        }
        Ok(())
    }
}

impl Batch {
    fn work_out(self, target: Option<Target>) -> Outcome {
        let (mut elements, mut outcome, mut version) =
            (Sum::default(), Outcome::default(), Vec::new());
        for ((edit, born), owed) in &self.edits {
            let (latest, at, audience) = target
                .as_ref()
                .expect("a table is taken in hand before its rows");
            let catalog = latest.at(*at);
            elements.follow(catalog, edit);
            if let Some((rowid, indexes)) = owed {
                indexes.note_edits(&mut outcome.index_edits, edit, *rowid);
            }
            if let Some((born, row)) = born.as_ref().zip(edit.new.as_ref()) {
                let revision =
                    born.revision(*audience, &Key::primary(&catalog.schema()[edit.table], row));
                elements.follow_version(&revision);
                version.clear();
                version = revision.new.iter().fold(version, pack);
                outcome.borns.push(revision.row.key.as_bytes(), &version);
            }
        }
        self.revisions
            .iter()
            .for_each(|it| elements.follow_version(it));
        // Adding is what expands the elements, which is most of the work.
        outcome.sum.add(&elements);
        outcome
    }
}
