//! The installed schema, and what the fold derives from it once.

use std::{
    collections::BTreeSet,
    sync::{Mutex, OnceLock, PoisonError},
};

use circlestore_protocol::{Audience, Position};
use rusqlite::{Connection, OptionalExtension};

use super::statements::Statements;
use crate::{
    Error, Result, Value,
    key::Key,
    schema::{
        Conversion, Converted, Converter, KeyColumn, Reference, ReferenceId, ReferenceKind,
        ReplacedViews, RowidUses, Schema, Table, TableId, UnlistedStars,
    },
    value::{Row, pack},
};

/// A table that exists while the store is being installed. Being part of SQLite's schema, it is
/// noticed by other processes as any migration is.
pub(crate) const INSTALLING: &str = "circlestore__installing";

/// How many converters stay open. Each is a small database.
const CONVERTERS: usize = 8;

/// How many of the app's texts are remembered to have no captured name.
const CLEARED_TEXTS: usize = 4096;

/// A schema, ready for use. Before one is installed it has no tables.
#[derive(Default)]
pub(crate) struct Catalog {
    schema: Schema,
    installed: bool,
    installing: bool,
    history_hash: [u8; 32],
    tables: Vec<Derived>,
    /// For each migration that changed the rules of a circle table, oldest first, the catalog in
    /// which circles are replayed up to it. Most are never needed.
    earlier: Vec<(Position, OnceLock<Catalog>)>,
    /// The converters that were last used, each with the index of its rewrite.
    converters: Mutex<Vec<(usize, Converter)>>,
    /// The hashes of texts in which no name is captured.
    cleared: Mutex<BTreeSet<[u8; 32]>>,
    unlisted_stars: OnceLock<UnlistedStars>,
    replaced_views: OnceLock<ReplacedViews>,
    guarded_parents: OnceLock<BTreeSet<TableId>>,
    rowid_uses: RowidUses,
}

struct Derived {
    statements: Statements,
    referenced_keys: Vec<ReferencedKey>,
    defaults: Row,
}

/// A key of a table that something references.
pub(crate) struct ReferencedKey {
    pub(crate) columns: Vec<KeyColumn>,
    pub(crate) references: Vec<ReferenceId>,
    /// Whether a circle's row can reference it in the store, so that the reference history must
    /// follow its values.
    pub(crate) in_reference_history: bool,
}

impl ReferencedKey {
    /// What a reference to this row holds. `None` if a NULL means that nothing can reference it.
    pub(crate) fn values(&self, row: &Row) -> Option<Vec<Value>> {
        self.columns
            .iter()
            .map(|key| Some(&row[key.column]).filter(|it| !it.is_null()).cloned())
            .collect()
    }
}

impl Catalog {
    pub(crate) fn load(connection: &Connection) -> Result<Self> {
        let installing = connection.table_exists(None, INSTALLING)?;
        let body: Option<Vec<u8>> = connection
            .query_row("SELECT body FROM circlestore__schema", [], |row| row.get(0))
            .optional()?;
        let Some(body) = body else {
            return Ok(Self {
                installing,
                ..Self::default()
            });
        };
        let schema = Schema::decode(&body).ok_or(Error::Damaged("schema"))?;
        let changes = schema.changes_of_circle_rules().into_iter();
        let earlier = changes.map(|it| (it, OnceLock::new())).collect();
        Ok(Self {
            installed: !installing,
            installing,
            history_hash: blake3::hash(&pack(Vec::new(), &schema.history())).into(),
            tables: Derived::all(&schema, &schema),
            earlier,
            schema,
            converters: Mutex::default(),
            cleared: Mutex::default(),
            unlisted_stars: OnceLock::new(),
            replaced_views: OnceLock::new(),
            guarded_parents: OnceLock::new(),
            rowid_uses: RowidUses::default(),
        })
    }

    pub(crate) fn schema(&self) -> &Schema {
        &self.schema
    }

    /// A view or a trigger that has hidden columns among its `*`, if they may count in an app's statements.
    pub(crate) fn miscounting_definition(&self, sql: &str) -> Option<String> {
        let unlisted = (self.unlisted_stars).get_or_init(|| UnlistedStars::of(&self.schema));
        unlisted.counted_in(&self.schema, sql)
    }

    /// A circle table that an app's statements name, and that has taken the name from a view which showed less.
    pub(crate) fn replaced_view(&self, sql: &str) -> Option<String> {
        let replaced = (self.replaced_views).get_or_init(|| ReplacedViews::of(&self.schema));
        replaced.named_in(sql)
    }

    /// A table whose rowids are each device's own, and that an app's statements store in a synced column or match with
    /// one. `last_insert` is such a table, if `last_insert_rowid()` is one of its rowids.
    pub(crate) fn misused_rowid(
        &self,
        sql: &str,
        last_insert: Option<TableId>,
        local: &mut crate::schema::LocalOrigins,
    ) -> Option<&Table> {
        let id = (self.rowid_uses).misused_by(&self.schema, sql, last_insert, local)?;
        self.schema.table(id)
    }

    /// Every trigger's name and definition, in order, if any does the same. Such a one then fails when it fires.
    pub(crate) fn triggers_with_refusals(&self) -> Option<Vec<(&str, &str)>> {
        self.rowid_uses.triggers_with_refusals(&self.schema)
    }

    /// Whether a table is among the schema's [guarded parents](Schema::guarded_parents).
    pub(crate) fn is_a_guarded_parent(&self, table: TableId) -> bool {
        let guarded = (self.guarded_parents).get_or_init(|| self.schema.guarded_parents());
        guarded.contains(&table)
    }

    pub(crate) fn installed(&self) -> bool {
        self.installed
    }

    /// Whether an import is still filling the store's tables.
    pub(crate) fn installing(&self) -> bool {
        self.installing
    }

    pub(crate) fn history_hash(&self) -> [u8; 32] {
        self.history_hash
    }

    /// The catalog whose tables hold a circle that stands at `position`, with the rules of that time.
    /// The fold of an entry is given no other.
    pub(crate) fn at(&self, position: Position) -> &Self {
        let next = self.earlier.iter().find(|(until, _)| position < *until);
        next.map_or(self, |(until, catalog)| {
            catalog.get_or_init(|| {
                let schema = self.schema.before(*until);
                Self {
                    installed: self.installed,
                    tables: Derived::all(&schema, &self.schema),
                    schema,
                    ..Self::default()
                }
            })
        })
    }

    /// Takes a row through the conversion of the rewrite that has this index. The side effects are
    /// counted after the rewrites.
    pub(crate) fn convert(
        &self,
        rewrite: usize,
        conversion: &Conversion,
        row: &Row,
    ) -> Result<Converted> {
        let mut converters = self
            .converters
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let converter = match converters.iter().position(|(index, _)| *index == rewrite) {
            Some(found) => converters.remove(found).1,
            None => Converter::new(conversion)?,
        };
        let converted = converter.convert(conversion, row);
        converters.truncate(CONVERTERS - 1);
        converters.insert(0, (rewrite, converter));
        converted
    }

    /// As [`Schema::captured_name`], but it looks at a text that has none only once.
    pub(crate) fn captured_name(
        &self,
        sql: &str,
        connection: &Connection,
    ) -> Result<Option<String>> {
        if !self.schema.may_capture_names() {
            return Ok(None);
        }
        let hash: [u8; 32] = blake3::hash(sql.as_bytes()).into();
        let mut cleared = self.cleared.lock().unwrap_or_else(PoisonError::into_inner);
        if cleared.contains(&hash) {
            return Ok(None);
        }
        let captured = self.schema.captured_name(sql, connection)?;
        if cleared.len() == CLEARED_TEXTS {
            cleared.clear();
        }
        cleared.extend(captured.is_none().then_some(hash));
        Ok(captured)
    }

    pub(crate) fn statements(&self, table: TableId) -> &Statements {
        &self.derived(table).statements
    }

    pub(crate) fn referenced_keys(&self, table: TableId) -> &[ReferencedKey] {
        &self.derived(table).referenced_keys
    }

    /// The values by which other rows can reference this one.
    pub(crate) fn referenced_values(&self, table: TableId, row: &Row) -> impl Iterator<Item = Key> {
        self.referenced_keys(table)
            .iter()
            .map(move |key| Key::of(table, &key.columns, row))
    }

    /// What each column that a migration added holds in a row written before it. NULL for the
    /// others.
    pub(crate) fn defaults(&self, table: TableId) -> &Row {
        &self.derived(table).defaults
    }

    /// A row with only its audience and those defaults.
    pub(crate) fn blank_row(&self, table: &Table, audience: Audience) -> Row {
        let mut row = self.defaults(table.id).clone();
        if let Some(column) = table.audience {
            row[column.column] = Value::Text(audience.to_string());
        }
        row
    }

    pub(crate) fn reference(&self, id: ReferenceId) -> &Reference {
        &self.schema[id.child].references[id.index]
    }

    /// The start of a sentence: `note(visit) references a row of visit`.
    pub(crate) fn describe_reference(&self, id: ReferenceId) -> String {
        let (child, reference) = (&self.schema[id.child], self.reference(id));
        let columns: Vec<&str> = reference
            .columns
            .iter()
            .map(|&id| child.columns[id].name.as_str())
            .collect();
        format!(
            "{}({}) references a row of {}",
            child.name,
            columns.join(", "),
            self.schema[reference.parent].name
        )
    }

    fn derived(&self, table: TableId) -> &Derived {
        &self.tables[usize::from(table.0)]
    }

    pub(crate) fn installed_schema(&self) -> Option<&Schema> {
        self.installed.then_some(&self.schema)
    }
}

impl Derived {
    fn all(schema: &Schema, latest: &Schema) -> Vec<Self> {
        let derive = |table: &Table| Self {
            statements: Statements::new(schema, latest, table),
            referenced_keys: referenced_keys(schema, table),
            defaults: (0..table.columns.len())
                .map(|id| table.earlier_value(id))
                .collect(),
        };
        schema.tables.iter().map(derive).collect()
    }
}

/// Whether this reference can lead from a circle's row to the store's.
pub(crate) fn can_cross(schema: &Schema, id: ReferenceId) -> bool {
    let child = &schema[id.child];
    child.audience.is_some() && child.references[id.index].kind != ReferenceKind::SameAudience
}

fn referenced_keys(schema: &Schema, table: &Table) -> Vec<ReferencedKey> {
    let mut by_key = std::collections::BTreeMap::<_, Vec<_>>::new();
    for &id in &table.referenced_by {
        by_key
            .entry(&schema[id.child].references[id.index].parent_columns)
            .or_default()
            .push(id);
    }
    let key = |(columns, references): (&Vec<KeyColumn>, Vec<ReferenceId>)| ReferencedKey {
        in_reference_history: references.iter().any(|&id| can_cross(schema, id)),
        columns: columns.clone(),
        references,
    };
    by_key.into_iter().map(key).collect()
}
