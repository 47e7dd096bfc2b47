//! Where the columns of a table, a view or a query come from. All names are in lower case.

use std::ops::BitOr;

use crate::schema::{Rowid, Table, TableId};

/// What a value may be made from. A literal and a parameter are made from neither.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Origin {
    /// A device's own rowid of this table.
    pub rowid: Option<TableId>,
    /// A value that every device has.
    pub is_synced: bool,
}

impl Origin {
    const SYNCED: Self = Self {
        rowid: None,
        is_synced: true,
    };

    pub fn of_rowid(rowid: Option<TableId>) -> Self {
        Self {
            rowid,
            is_synced: false,
        }
    }

    /// That of a value which is computed from these two. If one is always a rowid, the result is never a synced value.
    pub fn computed_with(self, other: Self) -> Self {
        let mut both = [self, other].into_iter();
        (both.find(|it| it.rowid.is_some() && !it.is_synced)).unwrap_or(self | other)
    }

    /// The table whose rowid would be misused if this value were matched with `other`. One that is a rowid in some rows
    /// and synced in others can be matched with either, since the statement may pick the right rows.
    pub fn mismatched_with(self, other: Self) -> Option<TableId> {
        self.misused_with(other).filter(|_| !self.is_synced)
    }

    /// The table whose rowid would be misused if this value were stored in `other`.
    pub fn misused_with(self, other: Self) -> Option<TableId> {
        self.rowid
            .filter(|_| other.is_synced && other.rowid.is_none())
    }
}

impl BitOr for Origin {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            rowid: self.rowid.or(other.rowid),
            is_synced: self.is_synced || other.is_synced,
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Relation {
    /// Those of `*`, in order.
    pub columns: Vec<(String, Origin)>,
    /// `None` if it has no rowid.
    pub rowid: Option<Origin>,
    /// Whether `docid` is a name for that.
    pub is_an_index: bool,
    /// For one whose columns are not known, such as a local table: the origin of each.
    pub any_column: Option<Origin>,
    /// A table whose rowid is misused whenever this is read.
    pub misused: Option<TableId>,
}

impl Relation {
    pub fn of_table(table: &Table) -> Self {
        let column = |id: usize| (table.columns[id].name.to_ascii_lowercase(), Origin::SYNCED);
        Self {
            columns: table.shown_columns().map(column).collect(),
            rowid: match table.rowid {
                Rowid::Local => Some(Origin::of_rowid(Some(table.id))),
                Rowid::Key | Rowid::Hidden => Some(Origin::SYNCED),
                Rowid::Without => None,
            },
            ..Self::default()
        }
    }

    /// A search index that nothing has [fed](Self::feed) yet.
    pub fn of_index(columns: &[String]) -> Self {
        let column = |name: &String| (name.to_ascii_lowercase(), Origin::default());
        Self {
            columns: columns.iter().map(column).collect(),
            rowid: Some(Origin::default()),
            is_an_index: true,
            ..Self::default()
        }
    }

    pub fn of_columns(columns: Vec<(String, Origin)>) -> Self {
        Self {
            columns,
            ..Self::default()
        }
    }

    /// Whether a statement can misuse a rowid by reading this, without naming one.
    pub fn passes_a_rowid_on(&self) -> bool {
        self.misused.is_some() || self.columns.iter().any(|it| it.1.rowid.is_some())
    }

    pub fn origins(&self) -> Vec<Origin> {
        self.columns.iter().map(|it| it.1).collect()
    }

    pub fn listed(&self, name: &str) -> Option<Origin> {
        self.columns.iter().find(|it| it.0 == name).map(|it| it.1)
    }

    pub fn rowid_named(&self, name: &str) -> Option<Origin> {
        self.rowid
            .filter(|_| Rowid::is_name(name) || self.is_an_index && name == "docid")
    }

    pub fn column(&self, name: &str) -> Option<Origin> {
        (self.listed(name).or(self.rowid_named(name))).or(self.any_column)
    }

    /// Adds to what one column, or the rowid, may be made from.
    pub fn feed(&mut self, name: &str, origin: Origin) {
        let listed = self.columns.iter_mut().find(|it| it.0 == name);
        let rowid = self.rowid.as_mut().filter(|_| Rowid::is_name(name));
        if let Some(known) = listed.map(|it| &mut it.1).or(rowid) {
            *known = *known | origin;
        }
    }

    /// Adds more rows, as a compound query does.
    pub fn append(&mut self, rows: Vec<Origin>) {
        for ((_, known), origin) in self.columns.iter_mut().zip(rows) {
            *known = *known | origin;
        }
    }
}
