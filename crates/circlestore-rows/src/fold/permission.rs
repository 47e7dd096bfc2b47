//! Write rules: whether a write's author may make its changes.
//!
//! They are judged on net row changes, by the rules and the roles that held at the write's position.
//! So it makes no difference whether a change came from REPLACE, a trigger, a move or a modified
//! library. The delete actions of a write count as its own changes within each audience that it
//! deletes from.
//!
//! A delete in the store is never refused for what it does to a circle, since an outsider could not
//! know. It only sets rows aside there. The rules then guard the conflicts that keep those rows. Where
//! the schema alone shows that it could reach protected rows, it takes an admin or the schema's consent.

use std::{collections::BTreeSet, fmt};

use circlestore_protocol::{
    Audience, CircleId, DeviceId, Pedigree, Position, Role, Rosters, StoreFormat, UserId, WriteId,
};
use rusqlite::Connection;

use super::{Fold, merge::RowMerge};
use crate::{
    Error, Loss, PartConditions, Result, RowChange, Value,
    key::Key,
    schema::{ColumnId, Roles, Table, WriteRules},
    state::kept::Kept,
    state::kept::Redoing,
    value::Row,
};

const NOT_THE_AUTHOR: &str = "only a row's author may change or delete it";

/// What the fold asks of the rosters. For a write in the log, the answers must be the same on every
/// reader. The connection is for a view that is kept in the caller's own tables.
pub trait RosterView {
    /// Whether the user managed the circle at `position`.
    fn manages(
        &self,
        connection: &Connection,
        user: UserId,
        circle: CircleId,
        position: Position,
    ) -> Result<bool>;

    /// Whether the user had joined the store by `position`, or from format 9 on been invited. It stays true for ever.
    fn can_be_referenced(
        &self,
        connection: &Connection,
        user: UserId,
        position: Position,
    ) -> Result<bool>;

    /// Whether a pedigree is that of a device which the user had by `position`.
    fn is_device_of(&self, _user: UserId, _pedigree: &Pedigree, _position: Position) -> bool {
        false
    }

    /// What the user could do with the audience's archives at `position`. It is not asked for an undecided write.
    fn archive_rights(
        &self,
        _user: UserId,
        _audience: Audience,
        _position: Position,
    ) -> ArchiveRights {
        ArchiveRights::default()
    }
}

/// What one user may do with one audience's archives.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ArchiveRights {
    /// Whether she may offer and restore them: as a keeper or an admin of the store, or as a circle's manager.
    pub offers: bool,
    /// Whether she may retire the rows of another user's offer, or withdraw it.
    pub vouches: bool,
    /// Whether she may retire those of her own, since nobody could vouch for them.
    pub is_alone: bool,
}

impl ArchiveRights {
    /// Those that the rosters give her.
    pub fn of(rosters: &Rosters, user: UserId, audience: Audience, position: Position) -> Self {
        let role = rosters.role(user, audience, position);
        let offers = match audience {
            Audience::Store => {
                role.is_some()
                    && (rosters.store().user(user)).is_some_and(|it| it.may_keep(position))
            }
            Audience::Circle(_) => role == Some(Role::Manager),
        };
        Self {
            offers,
            vouches: offers || audience != Audience::Store && role.is_some(),
            is_alone: offers && !rosters.could_be_vouched(audience, user, position, position),
        }
    }
}

impl fmt::Debug for dyn RosterView + '_ {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("RosterView")
    }
}

impl RosterView for Rosters {
    fn manages(
        &self,
        _: &Connection,
        user: UserId,
        circle: CircleId,
        at: Position,
    ) -> Result<bool> {
        Ok(self.role(user, circle.into(), at) == Some(Role::Manager))
    }

    fn can_be_referenced(&self, _: &Connection, user: UserId, position: Position) -> Result<bool> {
        let store = self.store();
        Ok(store
            .user(user)
            .is_some_and(|it| it.first_joined() <= position)
            || store.rules_at(position).ids_begin_with_the_invite && store.knew_of(user, position))
    }

    fn is_device_of(&self, user: UserId, pedigree: &Pedigree, position: Position) -> bool {
        Rosters::is_device_of(self, user, pedigree, position)
    }

    fn archive_rights(
        &self,
        user: UserId,
        audience: Audience,
        position: Position,
    ) -> ArchiveRights {
        ArchiveRights::of(self, user, audience, position)
    }
}

/// The view for a fold that has no rosters, as in a benchmark. Every id is a user's, and nobody
/// manages a circle.
pub struct NoRosters;

impl RosterView for NoRosters {
    fn manages(&self, _: &Connection, _: UserId, _: CircleId, _: Position) -> Result<bool> {
        Ok(false)
    }

    fn can_be_referenced(&self, _: &Connection, _: UserId, _: Position) -> Result<bool> {
        Ok(true)
    }
}

/// Whose write is being folded.
#[derive(Clone, Copy)]
pub(super) struct Writer<'a> {
    pub(super) write: WriteId,
    pub(super) user: UserId,
    pub(super) device: DeviceId,
    pub(super) is_admin: bool,
    /// False if the write has only a plain member's rights, whatever the user's role is.
    pub(super) may_manage: bool,
    pub(super) rosters: &'a dyn RosterView,
}

impl Writer<'_> {
    /// For the steps that no user takes: a circle's following of the store, and migrations.
    pub(super) const NOBODY: Writer<'static> = Writer {
        write: WriteId([0; 8]),
        user: UserId([0; 8]),
        device: DeviceId([0; 8]),
        is_admin: false,
        may_manage: false,
        rosters: &NoRosters,
    };

    fn is_named_by(&self, value: &Value) -> bool {
        user_named_by(value) == Some(self.user)
    }
}

/// Only the spelling of `circlestore_users` counts, since another would not join with it.
pub(crate) fn user_named_by(value: &Value) -> Option<UserId> {
    let text = value.as_text()?;
    (text.parse().ok()).filter(|user: &UserId| user.to_string() == text)
}

/// Where a change comes from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// The write's author has made it, or is making a lost change again.
    Writer,
    /// It puts back a row that was set aside. Each reader takes the row from its own conflicts, and
    /// has judged it when it was first written.
    KeptRow,
    /// It puts back what the write's author has deleted herself. Each reader takes that from its own records.
    Deleter,
}

impl Fold<'_> {
    pub(super) fn manages(&self, audience: Audience) -> Result<bool> {
        let Writer { user, rosters, .. } = self.writer;
        match audience {
            Audience::Store => Ok(self.writer.is_admin),
            Audience::Circle(_) if !self.writer.may_manage => Ok(false),
            Audience::Circle(circle) => {
                rosters.manages(self.tables.connection(), user, circle, self.position)
            }
        }
    }
}

impl RowMerge<'_> {
    /// Refuses any change to a table for admins, unless the writer is one.
    pub(super) fn permit_table(&self, table: &Table) -> Result<()> {
        match self.rules(table).admins_write && !self.fold.writer.is_admin {
            true => Err(refusal(table, "only admins may change its rows")),
            false => Ok(()),
        }
    }

    /// Judges a change that the part carries or names. `row` has its key, or all that it inserts.
    pub(super) fn permit_change(
        &mut self,
        table: &Table,
        (change, source): (&RowChange, Source),
        row: &Row,
        stored: Option<&Row>,
    ) -> Result<()> {
        match change {
            _ if source == Source::Deleter => Ok(()),
            RowChange::Insert { .. } if source == Source::KeptRow => Ok(()),
            RowChange::Insert { .. } => self.permit_values(table, row.iter().enumerate()),
            RowChange::Update { values, .. } => {
                self.permit_update(table, stored)?;
                self.permit_values(table, values.iter().map(|(id, value)| (*id, value)))
            }
            RowChange::Delete { .. } => self.permit_delete(table, stored),
        }
    }

    /// Judges an update of a row, which may be gone, whatever the new values are.
    pub(super) fn permit_update(&self, table: &Table, stored: Option<&Row>) -> Result<()> {
        self.permit_table(table)?;
        if self.rules(table).append {
            return Err(refusal(
                table,
                "it is append-only, so no row may be updated",
            ));
        }
        self.require_author(table, stored)
    }

    /// Judges an insert that `merge: upsert` has made into an update. One that changes nothing
    /// passes, so that two devices can append the same row.
    pub(super) fn permit_upsert(&self, table: &Table, stored: &Row, merged: &Row) -> Result<()> {
        if stored == merged {
            return Ok(());
        }
        self.permit_update(table, Some(stored))?;
        self.require_author(table, Some(merged))
    }

    pub(super) fn permit_delete(&mut self, table: &Table, stored: Option<&Row>) -> Result<()> {
        self.permit_table(table)?;
        let rules = self.rules(table);
        let roles = Roles {
            is_admin: self.fold.writer.is_admin,
            is_manager: rules.managers_delete && self.writer_manages()?,
        };
        let is_author = |id| stored.is_none_or(|row: &Row| self.fold.writer.is_named_by(&row[id]));
        if rules.let_delete(roles, is_author) {
            return self.permit_reaching_circles(table);
        }
        let why = match (rules.admins_delete, rules.managers_delete, self.audience) {
            (false, false, _) if rules.append => "it is append-only, so no row may be deleted",
            (false, false, _) => NOT_THE_AUTHOR,
            (_, _, Audience::Store) | (_, false, _) => "only admins may delete its rows",
            (false, true, _) => "only the circle's managers may delete its rows",
            (true, true, _) => "only admins and the circle's managers may delete its rows",
        };
        Err(refusal(table, why))
    }

    /// Refuses a delete in the store that could set aside circles' rows which its author may not delete.
    fn permit_reaching_circles(&self, table: &Table) -> Result<()> {
        if self.audience == Audience::Store
            && !self.fold.writer.is_admin
            && !self.is_archiving
            && self.catalog.is_a_guarded_parent(table.id)
            && self.fold.rules()?.protected_rows_guard_their_parents
        {
            let why = "its deletes cascade into circles' protected rows, so only admins may make them, \
                       unless a migration has the comment `/* sets aside: protected rows */`";
            return Err(refusal(table, why));
        }
        Ok(())
    }

    /// Judges the end of the conflicts that a part resolves, once its changes have been merged.
    ///
    /// A row that was set aside and does not come back is then gone for good, which takes the right to
    /// delete it. A manager has that right too, or nobody could ever dismiss an append-only row.
    pub(super) fn permit_resolving(&mut self, terms: &PartConditions) -> Result<()> {
        let purpose = &terms.purpose;
        let positions = BTreeSet::from_iter(purpose.resolved());
        if positions.is_empty()
            || !self.catalog.schema().has_write_rules_at(self.fold.position)
            || self.writer_manages()?
        {
            return Ok(());
        }
        for position in positions {
            let kept = |most: usize| {
                let end = most.try_into().unwrap_or(u32::MAX);
                (self.fold.tables).kept(self.audience, position, &(0..end))
            };
            let conflicts = self.reach.read(&self.fold, self.audience, kept)?;
            let now = self.fold.position;
            let deleted = (self.fold.tables).deleted_since(self.audience, position, now)?;
            let is_left = |it: &&Kept| {
                it.is_a_former_row()
                    && !purpose.names(position, it.ordinal)
                    && !deleted.contains(&it.ordinal)
                    && (purpose.restored() != [position]
                        || terms
                            .additions
                            .carried_over
                            .binary_search(&it.ordinal)
                            .is_err())
            };
            for conflict in conflicts.iter().filter(is_left) {
                // Whose row it is can be told by the older rules even if it cannot be restored.
                let by = Redoing::Folding(self.fold.position, StoreFormat::FIRST);
                if let Ok(Some(redo)) = conflict.redo(self.fold.tables, by)?
                    && self
                        .rules(&self.catalog.schema()[redo.change.table()])
                        .restricts()
                {
                    self.permit_discarding(&redo.change)?;
                }
            }
        }
        Ok(())
    }

    fn permit_discarding(&mut self, insert: &RowChange) -> Result<()> {
        // A migration may have set the row aside for a value that no write could carry.
        let Ok((table, row)) = super::verdict(self.fold.check_shape(self.audience, insert))? else {
            let table = &self.catalog.schema()[insert.table()];
            return Err(refusal(table, "only a manager may dismiss this row"));
        };
        let key = Key::primary(table, &row);
        self.fold.note_row(&key);
        let present = match self.rows.get(&key) {
            Some(edit) => edit.new.clone(),
            None => self.fold.tables.row(table, &row)?,
        };
        let mut columns = table.changeable_columns(self.fold.position);
        match present.is_some_and(|present| columns.all(|id| present[id] == row[id])) {
            true => Ok(()),
            false => self.permit_delete(table, Some(&row)),
        }
    }

    /// Judges the values that the writer gives some columns.
    fn permit_values<'v>(
        &self,
        table: &Table,
        values: impl Iterator<Item = (ColumnId, &'v Value)> + Clone,
    ) -> Result<()> {
        let Fold {
            writer,
            position,
            tables,
            ..
        } = self.fold;
        let permissions = table.permissions.at(position);
        if permissions.user_columns.is_empty() {
            return Ok(());
        }
        let name = |id: ColumnId| table.columns[id].name_at(position);
        let is_forged = |&(id, value): &(ColumnId, &Value)| {
            self.rules(table).author == Some(id) && !writer.is_named_by(value)
        };
        if let Some((id, _)) = values.clone().find(is_forged) {
            let why = format!("`{}` must hold the writer's own id", name(id));
            return Err(refusal(table, &why));
        }
        let is_reference = |id| permissions.user_columns.contains(&id) && table.keeps(id, position);
        for (id, value) in values.filter(|(id, value)| is_reference(*id) && !value.is_null()) {
            let can_be_referenced = |user| {
                writer
                    .rosters
                    .can_be_referenced(tables.connection(), user, position)
            };
            if !writer.is_named_by(value)
                && !user_named_by(value).map_or(Ok(false), can_be_referenced)?
            {
                return Err(Loss::ParentMissing.because(format!(
                    "{}({}) references a row of circlestore_users, which does not exist",
                    table.name_at(position),
                    name(id)
                )));
            }
        }
        Ok(())
    }

    fn require_author(&self, table: &Table, row: Option<&Row>) -> Result<()> {
        match self.rules(table).author.zip(row) {
            Some((id, row)) if !self.fold.writer.is_named_by(&row[id]) => {
                Err(refusal(table, NOT_THE_AUTHOR))
            }
            Some(_) | None => Ok(()),
        }
    }

    fn rules(&self, table: &Table) -> WriteRules {
        match self.restates || self.is_archiving {
            true => WriteRules::default(),
            false => table.rules_at(self.fold.position),
        }
    }
}

fn refusal(table: &Table, why: &str) -> Error {
    Loss::NotPermitted.because(format!("a change to {} is refused: {why}", table.name))
}
