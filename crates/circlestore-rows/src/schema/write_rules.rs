//! Who may write a table's rows, and how migrations have changed that. `fold/permission.rs` enforces
//! it.

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};

use super::{ColumnId, Keep, LATEST, Schema, Table};

/// The system table that a column references in order to hold users' ids.
pub(crate) const USERS: &str = "circlestore_users";
/// The SQL function that gives the id of the device's user.
pub(crate) const USER_FUNCTION: &str = "circlestore_user";

/// What a table's comments ask of those who write it. By default they ask nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRules {
    /// `write: admins`: nobody else inserts, updates or deletes.
    pub admins_write: bool,
    /// `write: append`: nobody updates, and only those whom a delete rule names may delete.
    pub append: bool,
    /// `write: author(COLUMN)`: a writer inserts and updates only rows that have her id there. She
    /// may delete those, unless a delete rule names who deletes.
    pub author: Option<ColumnId>,
    /// `delete: admins`.
    pub admins_delete: bool,
    /// `delete: managers`. The store's managers are its admins.
    pub managers_delete: bool,
}

impl WriteRules {
    /// Whether it has any rule.
    pub fn restricts(self) -> bool {
        self != Self::default()
    }

    /// Whether an update can break it.
    pub(crate) fn restricts_updates(self) -> bool {
        self.admins_write || self.append || self.author.is_some()
    }

    /// Whether a delete rule decides who deletes, in the place of `append` and `author`.
    pub(crate) fn names_deleters(self) -> bool {
        self.admins_delete || self.managers_delete
    }

    /// Whether a user may delete a row. `is_author` says whether a column of it holds her id.
    pub(crate) fn let_delete(self, roles: Roles, is_author: impl FnOnce(ColumnId) -> bool) -> bool {
        let may_delete = match self.names_deleters() {
            true => {
                self.admins_delete && roles.is_admin || self.managers_delete && roles.is_manager
            }
            false => !self.append && self.author.is_none_or(is_author),
        };
        may_delete && (roles.is_admin || !self.admins_write)
    }
}

/// What a delete rule asks of the user who deletes.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Roles {
    pub is_admin: bool,
    /// Whether she manages the row's audience.
    pub is_manager: bool,
}

/// All that the fold asks of the rosters about a write to one table.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Permissions {
    pub rules: WriteRules,
    /// The columns that reference `circlestore_users`.
    pub user_columns: Vec<ColumnId>,
    /// Which rows may be retired, whatever the rules are. A device stores it after the rest of the schema.
    #[serde(skip)]
    pub keep: Option<Keep>,
}

/// A table's permissions, oldest first, each with the migration that gave them. A circle that is
/// replayed judges each write by those that held at its position.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PermissionHistory(Vec<(Position, Permissions)>);

static UNRESTRICTED: Permissions = Permissions {
    rules: WriteRules {
        admins_write: false,
        append: false,
        author: None,
        admins_delete: false,
        managers_delete: false,
    },
    user_columns: Vec::new(),
    keep: None,
};

impl PermissionHistory {
    pub(crate) fn at(&self, position: Position) -> &Permissions {
        let last = self.0.iter().rfind(|(since, _)| *since <= position);
        last.map_or(&UNRESTRICTED, |(_, permissions)| permissions)
    }

    /// The permissions from the text at `position` on, for that text to change.
    pub(super) fn edit(&mut self, position: Position) -> &mut Permissions {
        if self.0.last().is_none_or(|(since, _)| *since < position) {
            self.0.push((position, self.at(position).clone()));
        }
        let last = self.0.len() - 1;
        &mut self.0[last].1
    }

    /// Changes the ids by which it knows columns.
    pub(super) fn renumber(&mut self, ids: &[ColumnId]) {
        for (_, it) in &mut self.0 {
            (it.user_columns.iter_mut().chain(&mut it.rules.author)).for_each(|id| *id = ids[*id]);
            it.keep.iter_mut().for_each(|it| it.column = ids[it.column]);
        }
    }

    pub(super) fn keeps(&self) -> impl Iterator<Item = &Option<Keep>> {
        self.0.iter().map(|it| &it.1.keep)
    }

    pub(super) fn keeps_mut(&mut self) -> impl Iterator<Item = &mut Option<Keep>> {
        self.0.iter_mut().map(|it| &mut it.1.keep)
    }
}

impl Table {
    /// Its rules as they are after the last migration.
    pub fn rules(&self) -> WriteRules {
        self.rules_at(LATEST)
    }

    pub(crate) fn rules_at(&self, position: Position) -> WriteRules {
        self.permissions.at(position).rules
    }
}

impl Schema {
    /// Whether a write's verdict can now depend on its author's role.
    pub fn has_write_rules(&self) -> bool {
        self.has_write_rules_at(LATEST)
    }

    pub(crate) fn has_write_rules_at(&self, position: Position) -> bool {
        let mut tables = self.tables.iter();
        tables.any(|table| table.rules_at(position).restricts())
    }
}
