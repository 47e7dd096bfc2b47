//! Writes that the library makes for the app: resolving conflicts, undoing deletes, and moving rows between
//! audiences.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Rejection, WriteId};
use circlestore_rows::{
    Draft, Loss, Onto, RestoreStep, ResultSet, Rows, Undeleting, UndoStage, Value,
};

use super::{retrying, transaction};
use crate::{
    Device, Error, Result,
    storage::{Database, outbox, retries},
};

/// What [`Device::undo_delete`] or [`Device::restore_voided_rows`] has done.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Undone {
    /// The writes that it has queued, in order. An undo has at least one.
    pub writes: Vec<WriteId>,
    /// How many rows that this device knows of are still gone, or still have a nulled reference. Others
    /// may be able to bring them back. It is `None` if that is unknown, because the store has forgotten its share of the delete.
    pub left: Option<usize>,
}

impl Device {
    /// The rows of `circlestore_conflicts`, oldest first: what lost or was set aside, and is not
    /// resolved yet.
    pub fn conflicts(&self) -> Result<ResultSet> {
        self.query(
            "SELECT * FROM circlestore_conflicts ORDER BY position, audience DESC, ordinal",
            &[],
        )
    }

    /// Makes the lost changes of `write` again and puts back the rows that it set aside, in one
    /// audience or in all that this device reads. It is a write itself, which takes those conflicts
    /// away for every reader, and loses as `AlreadyResolved` if somebody else was first.
    ///
    /// A write that spanned audiences and lost is restored in all of them, or fails with
    /// `CannotRestore`. One that lost as `DependsOnLostWrite` is restored only on the device that made it, after the
    /// writes that it builds on. It reaches only the rows that the write was made for, and fails with `CannotRestore` if another row
    /// has taken one's key.
    pub fn restore_conflicts(&self, write: WriteId, audience: Option<Audience>) -> Result<WriteId> {
        self.restore_conflicts_with(write, audience, Onto::SameRows)
    }

    /// As [`Self::restore_conflicts`]. With [`Onto::PresentRows`] it reaches whichever rows have the write's keys now.
    pub fn restore_conflicts_with(
        &self,
        write: WriteId,
        audience: Option<Audience>,
        onto: Onto,
    ) -> Result<WriteId> {
        self.enqueue(|database, _| {
            database.rows().schema().ok_or(Error::NotJoined)?;
            retrying::require_what_it_builds_on(database, write)?;
            let planner = database.rows().restore_planner().onto(onto);
            let mut ahead = None;
            for parents in planner.plan_parents(write, audience)? {
                let draft = database.rows().restore_planner().draft_step(parents)?;
                let id = self.next_id(database);
                transaction::queue_draft(database, self.id(), id, draft)?;
                ahead = Some(id);
            }
            let draft = database
                .rows()
                .resolver()
                .onto(onto)
                .building_on(&retrying::writes_built_on(database, write)?)
                .draft_restoration(write, audience);
            let draft = match (draft, ahead) {
                // The parents went ahead as an undo, and the rows have returned with them.
                (Err(circlestore_rows::Error::NoSuchConflict(_)), Some(id)) => {
                    return retries::note_restored(database, write, id).map(|()| id);
                }
                (draft, _) => draft?,
            };
            let id = self.next_id(database);
            transaction::queue_draft(database, self.id(), id, draft)?;
            retries::note_restored(database, write, id).map(|()| id)
        })
    }

    /// Brings back the rows that `write` deleted or set aside, and sets the references that it nulled
    /// again, in one audience or in all that this device may write. That takes one write or several.
    ///
    /// Each row comes back once at most. It leaves out what this user neither deleted nor may insert.
    /// A write of the undo loses as `AlreadyResolved` if another undo reaches the log first with one of its rows.
    /// Once the store's retention has passed and the rows are forgotten, the call fails with `NothingToUndo`.
    pub fn undo_delete(&self, write: WriteId, audience: Option<Audience>) -> Result<Undone> {
        self.undo_delete_with(write, audience, Onto::SameRows)
    }

    /// As [`Self::undo_delete`]. With [`Onto::PresentRows`], a row that has a deleted one's key gets that row's children and references.
    pub fn undo_delete_with(
        &self,
        write: WriteId,
        audience: Option<Audience>,
        onto: Onto,
    ) -> Result<Undone> {
        self.enqueue(|database, id| {
            database.rows().schema().ok_or(Error::NotJoined)?;
            let user = (database.user()?, database.directory().is_admin(database.user()?)?);
            let undo = database.rows().undo_planner().start_undeleting(write, audience, user, onto)?;
            let mut queue = UndoQueue { device: self, database, first: id, writes: Vec::new(), named: BTreeSet::new(), left_out: 0 };
            let mut left = 0;
            for &audience in undo.audiences() {
                queue.undo_in(&undo, audience)?;
                left += queue.database.rows().undo_planner().count_still_deleted(&undo, audience)?;
            }
            left += queue.left_out;
            if !queue.writes.is_empty() {
                undo.audiences().iter().try_for_each(|&it| queue.rely_on_what_is_passed_over(&undo, it))?;
            }
            let why = match (&queue.writes[..], left) {
                ([], 0) => "all that this device knows of is back already",
                ([], _) => {
                    "what is still gone needs rows that are not back or whose keys other rows have taken, is not this user's to write, or does not fit \
                     the schema; undo it in the store first, or on a device of its deleter, of the rows' author or \
                     of an admin, or undo a later delete of those rows"
                }
                (writes, _) => {
                    let left = (!undo.is_forgotten_in_the_store()).then_some(left);
                    let ids = || Vec::from_iter(writes.iter().map(ToString::to_string));
                    self.note_in_receipt(|| serde_json::json!({ "writes": ids(), "left": left }).to_string());
                    return Ok(Undone { writes: queue.writes, left });
                }
            };
            Err(circlestore_rows::Error::NothingToUndo { write, why }.into())
        })
    }

    /// Takes the conflicts of `write` away for every reader, with their content, and changes no
    /// row.
    pub fn dismiss_conflicts(&self, write: WriteId, audience: Option<Audience>) -> Result<WriteId> {
        self.commit_draft(|rows| rows.resolver().draft_dismissal(write, audience))
    }

    /// Moves a row and its descendants to another audience, as one write. `key` is the row's
    /// primary key without the audience. If any of them changes before the write reaches the log,
    /// it loses and they all stay.
    pub fn move_row(
        &self,
        table: &str,
        key: &[Value],
        from: Audience,
        to: Audience,
    ) -> Result<WriteId> {
        // The old copy would go on showing the row where it was.
        self.require_current_app()?;
        self.commit_draft(|rows| rows.draft_move(table, key, from, to))
    }

    fn commit_draft(
        &self,
        make: impl FnOnce(&Rows) -> circlestore_rows::Result<Draft>,
    ) -> Result<WriteId> {
        self.enqueue(|database, id| {
            database.rows().schema().ok_or(Error::NotJoined)?;
            let draft = make(database.rows())?;
            transaction::queue_draft(database, self.id(), id, draft).map(|()| id)
        })
    }
}

/// The writes of one undo. Each is shown before the next is planned.
struct UndoQueue<'a> {
    device: &'a Device,
    database: &'a mut Database,
    first: WriteId,
    writes: Vec<WriteId>,
    /// The undecided writes that those depend on.
    named: BTreeSet<WriteId>,
    /// How many rows that were set aside stay gone, although their conflicts are resolved.
    left_out: usize,
}

impl UndoQueue<'_> {
    fn may_write(&self, audience: Audience) -> Result<bool> {
        match transaction::check_circles(self.database, audience.circle()) {
            Err(
                Error::ReadOnly(_)
                | Error::Rejected(Rejection::CircleClosed)
                | Error::CircleReloading(_),
            ) => Ok(false),
            other => other.map(|()| true),
        }
    }

    /// If the undo is complete only while some undecided write holds, one of its writes must lose with that.
    fn rely_on_what_is_passed_over(&mut self, undo: &Undeleting, audience: Audience) -> Result<()> {
        if !self.may_write(audience)? {
            return Ok(());
        }
        let mut draft = (self.database.rows().undo_planner()).draft_reliance(undo, audience)?;
        outbox::name_dependencies(self.database, &mut draft)?;
        let mut needed = draft.parts.values().flat_map(|it| &it.after);
        if needed.any(|it| !self.writes.contains(it) && !self.named.contains(it)) {
            self.push(draft)?;
        }
        Ok(())
    }

    fn undo_in(&mut self, undo: &Undeleting, audience: Audience) -> Result<()> {
        if !self.may_write(audience)? {
            return Ok(());
        }
        // In a circle, a deleted row may reference one that was set aside, or the reverse.
        for stage in [UndoStage::Rows, UndoStage::References] {
            self.return_set_aside(undo, audience)?;
            let mut progress = stage.into();
            while let Some(steps) =
                (self.database.rows().undo_planner()).plan_next(undo, audience, &mut progress)?
            {
                self.push_all(steps)?;
            }
        }
        Ok(())
    }

    fn return_set_aside(&mut self, undo: &Undeleting, audience: Audience) -> Result<()> {
        let planner = self.database.rows().undo_planner();
        let Some(draft) = planner.draft_return_of_set_aside(undo, audience)? else {
            return Ok(());
        };
        let left_out = planner.count_left_out(undo, audience, &draft)?;
        match self.push(draft) {
            // The rows stay among the conflicts, for somebody who has the right.
            Err(error) if error.name() == Loss::NotPermitted.name() => Ok(()),
            outcome => outcome.map(|()| self.left_out += left_out),
        }
    }

    fn push_all(&mut self, steps: Vec<RestoreStep>) -> Result<()> {
        (steps.into_iter()).try_for_each(|step| {
            self.push(self.database.rows().restore_planner().draft_step(step)?)
        })
    }

    fn push(&mut self, mut draft: Draft) -> Result<()> {
        outbox::name_dependencies(self.database, &mut draft)?;
        (self.named).extend(draft.parts.values().flat_map(|it| &it.after));
        let id = match self.writes[..] {
            [] => self.first,
            _ => self.device.next_id(self.database),
        };
        transaction::queue_draft(self.database, self.device.id(), id, draft)?;
        self.writes.push(id);
        Ok(())
    }
}
