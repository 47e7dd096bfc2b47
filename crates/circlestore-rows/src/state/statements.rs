//! The text of the SQL by which the fold reads and writes one table.

use crate::schema::{
    ColumnId, KeyColumn, OnDelete, Reference, ReferenceKind, Rowid, Schema, Table, few_values,
    quote, rowid_ranges,
};

/// One table's statements.
#[derive(Clone)]
pub(crate) struct Statements {
    pub(crate) name: String,
    /// Every row, as a [`Row`](crate::value::Row).
    pub(crate) select_all: String,
    pub(crate) select: String,
    pub(crate) select_rowid: String,
    pub(crate) insert: String,
    pub(crate) delete: String,
    /// By index in the table's references.
    pub(crate) references: Vec<ReferenceStatements>,
    assignments: Vec<String>,
    inserting: Inserting,
    by_key: String,
}

/// What an insert says beside its table's name.
#[derive(Clone)]
struct Inserting {
    columns: String,
    placeholders: String,
    has_own_rowid: bool,
}

impl Inserting {
    fn sql(&self, name: &str) -> String {
        let (columns, placeholders) = (&self.columns, &self.placeholders);
        match self.has_own_rowid {
            true => format!(
                "INSERT OR ABORT INTO {name} ({columns}, _rowid_) VALUES ({placeholders}, {})",
                rowid_ranges::expression(name)
            ),
            false => format!("INSERT OR ABORT INTO {name} ({columns}) VALUES ({placeholders})"),
        }
    }
}

/// Each takes the referenced values. Where `children` has one more parameter, it is the audience.
#[derive(Clone)]
pub(crate) struct ReferenceStatements {
    pub(crate) parent_key: String,
    /// The same in the table that has the store's rows, which is another while a circle is replayed
    /// in a replaced table.
    pub(crate) parent_key_in_store: String,
    pub(crate) children: String,
    pub(crate) audiences_of_children: String,
    /// Does to one child what a parent's delete does. This one takes the child's primary key.
    pub(crate) action: String,
}

impl Statements {
    /// `latest` is the schema that the store's rows are under.
    pub(crate) fn new(schema: &Schema, latest: &Schema, table: &Table) -> Self {
        let name = quote(&table.name);
        let stored: Vec<_> = table
            .columns
            .iter()
            .filter(|c| c.is_stored())
            .map(|c| quote(&c.name))
            .collect();
        let inserting = Inserting {
            columns: stored.join(", "),
            placeholders: vec!["?"; stored.len()].join(", "),
            has_own_rowid: table.rowid == Rowid::Local,
        };
        let selected = select_list(table, |id| table.columns[id].is_stored());
        let select_all = format!("SELECT {selected} FROM {name}");
        let by_key = matching(table, table.primary_key.iter().copied());
        let references = table.references.iter();
        Self {
            select: format!("{select_all} WHERE {by_key}"),
            select_rowid: format!("SELECT _rowid_ FROM {name} WHERE {by_key}"),
            insert: inserting.sql(&name),
            inserting,
            delete: format!("DELETE FROM {name} WHERE {by_key}"),
            references: references
                .map(|r| ReferenceStatements::new(schema, latest, table, r))
                .collect(),
            assignments: table
                .columns
                .iter()
                .map(|c| format!("{} = ?", quote(&c.name)))
                .collect(),
            name,
            select_all,
            by_key,
        }
    }

    /// The same, except that one row is read and written in the table with this quoted name.
    pub(crate) fn through(&self, name: &str) -> Self {
        let by_key = &self.by_key;
        let selected = &self.select_all[..self.select_all.len() - self.name.len()];
        Self {
            select: format!("{selected}{name} WHERE {by_key}"),
            select_rowid: format!("SELECT _rowid_ FROM {name} WHERE {by_key}"),
            insert: self.inserting.sql(name),
            delete: self.delete.replacen(&self.name, name, 1),
            name: name.to_owned(),
            ..self.clone()
        }
    }

    /// Takes the new values, then the primary key.
    pub(crate) fn update(&self, columns: &[ColumnId]) -> String {
        let assignments: Vec<&str> = columns
            .iter()
            .map(|&id| self.assignments[id].as_str())
            .collect();
        self.update_with(&assignments.join(", "))
    }

    /// Takes any values of the assignments, then the primary key.
    pub(crate) fn update_with(&self, assignments: &str) -> String {
        let (name, by_key) = (&*self.name, &*self.by_key);
        [
            "UPDATE OR ABORT ",
            name,
            " SET ",
            assignments,
            " WHERE ",
            by_key,
        ]
        .concat()
    }
}

impl ReferenceStatements {
    fn new(schema: &Schema, latest: &Schema, table: &Table, reference: &Reference) -> Self {
        let name = quote(&table.name);
        let is_referenced = |id| reference.parent_columns.iter().any(|it| it.column == id);
        let parent_key = |parent: &Table, with_values: bool| {
            format!(
                "SELECT {} FROM {} WHERE {}",
                select_list(parent, |id| parent.is_key(id)
                    || with_values && is_referenced(id)),
                quote(&parent.name),
                matching(parent, reference.parent_columns.iter().copied())
            )
        };
        let pairs = reference.columns.iter().zip(&reference.parent_columns);
        let by_reference = matching(
            table,
            pairs.map(|(&column, key)| KeyColumn { column, ..*key }),
        );
        let by_reference = match reference.columns.len() {
            1 => few_values::as_selective(&by_reference),
            _ => by_reference,
        };
        let audience = table
            .audience
            .map(|audience| quote(&table.columns[audience.column].name));
        let in_audience = match &audience {
            Some(column) if reference.kind != ReferenceKind::SameAudience => {
                format!(" AND {column} = ?")
            }
            _ => String::new(),
        };
        let selected = select_list(table, |id| table.columns[id].is_stored());
        let audience = audience.as_deref().unwrap_or("'store'");
        let by_key = matching(table, table.primary_key.iter().copied());
        let assignments = reference.columns.iter().map(|&id| {
            let column = &table.columns[id];
            let default = column.default.as_deref().filter(|_| reference.sets_default);
            format!("{} = ({})", quote(&column.name), default.unwrap_or("NULL"))
        });
        let assignments = assignments.collect::<Vec<_>>().join(", ");
        Self {
            action: match reference.on_delete {
                OnDelete::Cascade => format!("DELETE FROM {name} WHERE {by_key}"),
                OnDelete::SetNull | OnDelete::Restrict => {
                    format!("UPDATE OR ABORT {name} SET {assignments} WHERE {by_key}")
                }
            },
            parent_key: parent_key(&schema[reference.parent], false),
            parent_key_in_store: parent_key(&latest[reference.parent], true),
            children: format!("SELECT {selected} FROM {name} WHERE {by_reference}{in_audience}"),
            audiences_of_children: format!("SELECT {audience} FROM {name} WHERE {by_reference}"),
        }
    }
}

/// A result column for each of the table's, NULL where it is not wanted.
fn select_list(table: &Table, wanted: impl Fn(ColumnId) -> bool) -> String {
    let item = |id: ColumnId| {
        if wanted(id) {
            quote(&table.columns[id].name)
        } else {
            "NULL".to_owned()
        }
    };
    (0..table.columns.len())
        .map(item)
        .collect::<Vec<_>>()
        .join(", ")
}

fn matching(table: &Table, columns: impl Iterator<Item = KeyColumn>) -> String {
    let term = |key: KeyColumn| {
        format!(
            "{} = ? COLLATE {}",
            quote(&table.columns[key.column].name),
            key.collation.sql()
        )
    };
    columns.map(term).collect::<Vec<_>>().join(" AND ")
}
