//! What a store computes and does not copy must come out as the existing database holds it: generated
//! columns, values that take another type, and the search indexes that triggers feed.

use rusqlite::Connection;

use super::{batch::shown, source::read_lossily};
use crate::{
    Error, Result, Rows, Value,
    schema::{
        ROWID, Schema, quote, rowids,
        search::{DeclaredSearch, SearchPlan},
    },
    value::pack,
};

/// What a query must give once the rows have been copied.
pub(super) struct Expectation {
    select: String,
    fingerprint: u128,
    /// What to say if it does not.
    complaint: String,
}

impl Expectation {
    pub fn check(self, rows: &Rows) -> Result<()> {
        rows.fill_searches_for(&self.select)?;
        match fingerprint(rows.connection(), &self.select)? == self.fingerprint {
            true => Ok(()),
            false => Err(Error::SourceDiffers(self.complaint)),
        }
    }
}

pub(super) fn expectations(source: &Connection, schema: &Schema) -> Result<Vec<Expectation>> {
    let mut all = Vec::new();
    let is_stored =
        "SELECT 1 FROM pragma_table_xinfo(?) WHERE name = ? COLLATE NOCASE AND hidden IN (0, 3)";
    for table in &schema.tables {
        for column in table.columns.iter().filter(|it| it.generated) {
            let (table, column) = (&table.name, &column.name);
            if source.prepare_cached(is_stored)?.exists([table, column])? {
                let select = format!("SELECT {} FROM {}", quote(column), quote(table));
                all.push(Expectation {
                    fingerprint: fingerprint(source, &select)?,
                    select,
                    complaint: format!(
                        "{table}.{column} holds other values than its formula gives here; give a schema in which it is an ordinary column"
                    ),
                });
            }
        }
    }
    for plan in schema.search_plans() {
        if let Some(declared) = declaration(source, &plan.name)? {
            check_settings(source, &declared)?;
            all.extend(of_search(source, schema, plan, &declared)?);
        }
    }
    Ok(all)
}

/// Fails unless a value reads the same in its column's type here, as `'7'` does in an integer column and `'007'` does not.
pub(super) fn check_retyped(column: &str, given: &Value, stored: &Value) -> Result<()> {
    let reads_the_same = match (given, stored) {
        (Value::Text(text), Value::Integer(integer)) => *text == integer.to_string(),
        (Value::Text(text), Value::Real(real)) => [real.to_string(), shown(stored)].contains(text),
        (Value::Real(real), Value::Text(text)) => text.parse() == Ok(*real),
        (Value::Integer(integer), Value::Real(real)) => i128::from(*integer) == *real as i128,
        // SQLite makes no other conversion that loses anything.
        _ => true,
    };
    match reads_the_same {
        true => Ok(()),
        false => Err(Error::SourceDiffers(format!(
            "{column} holds {}, which would become {}; change that value, or the type of this column or of the one that it references",
            shown(given),
            shown(stored)
        ))),
    }
}

/// `None` unless the database has an FTS table of that name.
pub(super) fn declaration(source: &Connection, name: &str) -> Result<Option<DeclaredSearch>> {
    let select =
        "SELECT max(sql) FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
    let definition: Option<String> = source.query_one(select, [name], |row| row.get(0))?;
    Ok(definition.as_deref().and_then(DeclaredSearch::of))
}

/// Fails if a schema that is made of the database's own definitions would leave out one of the app's tables.
pub(super) fn check_names(source: &Connection) -> Result<()> {
    let select = "SELECT name FROM sqlite_schema WHERE type = 'table'";
    let tables: Vec<String> =
        (source.prepare(select)?.query_map([], |row| row.get(0))?).collect::<Result<_, _>>()?;
    let searches = tables
        .iter()
        .filter_map(|it| declaration(source, it).transpose());
    let searches = searches.collect::<Result<Vec<_>>>()?;
    // An export has the system tables, and an app may have made those that it references.
    let is_an_export = tables.iter().any(|it| it == "circlestore_export");
    for table in &tables {
        let is_reserved = (table.to_ascii_lowercase().strip_prefix("circlestore_"))
            .is_some_and(|it| !is_an_export && !["audiences", "circles", "users"].contains(&it));
        // An FTS table may do without these two, and so leave their names to the app.
        let is_sqlites = "SELECT group_concat(name) IN ('id,value', 'docid,size', 'id,sz', 'id,sz,origin') FROM pragma_table_info(?)";
        let is_mistaken = match searches.iter().find_map(|it| it.shadow_ending(table)) {
            Some("stat" | "docsize") => {
                !source.query_one(is_sqlites, [table], |row| row.get::<_, bool>(0))?
            }
            _ => false,
        };
        if (is_reserved || is_mistaken)
            && source
                .prepare(&format!("SELECT 1 FROM {}", quote(table)))?
                .exists([])?
        {
            return Err(Error::SourceDiffers(format!(
                "a store keeps the name {table} for a table of its own; rename that table, or give a schema that leaves it out"
            )));
        }
    }
    Ok(())
}

fn check_settings(source: &Connection, declared: &DeclaredSearch) -> Result<()> {
    let name = &declared.name;
    let ranking = format!(
        "SELECT 1 FROM {} WHERE k = 'rank' AND v <> 'bm25()'",
        quote(&format!("{name}_config"))
    );
    if let Some(option) = declared.lost_option() {
        Err(Error::SourceDiffers(format!(
            "the FTS table {name} has the option {option}, which a store does not keep; make the table again without it"
        )))
    } else if declared.is_fts5() && source.prepare(&ranking)?.exists([])? {
        Err(Error::SourceDiffers(format!(
            "the FTS table {name} has a stored rank, which a store does not keep; set it to 'bm25()', and rank in your queries"
        )))
    } else {
        Ok(())
    }
}

/// The database's entries are read from the tables behind the index, which need none of its tokenizers.
fn of_search(
    source: &Connection,
    schema: &Schema,
    plan: &SearchPlan,
    declared: &DeclaredSearch,
) -> Result<Option<Expectation>> {
    // Such an index's text is in a table that is copied.
    if plan.own_rows().is_some() || declared.content().is_some() {
        return Ok(None);
    }
    let name = &plan.name;
    let is_rowid = |it: &String| ["rowid", "docid"].contains(&&*it.to_ascii_lowercase());
    // A device's own rowids are not the source's, and nor are the entries' that are made of them.
    let has_rowids = plan.feeds.iter().all(|it| it.columns.iter().any(is_rowid))
        && !rowids::are_own_in_index(schema, plan);
    let mut theirs = String::from(if has_rowids { ROWID } else { "NULL" });
    let (mut ours, mut behind) = (theirs.clone(), format!("{name}_content"));
    if declared.shadow_ending(&behind).is_some() {
        let content = source.prepare(&format!("SELECT * FROM {}", quote(&behind)))?;
        for (stored, column) in content.column_names().skip(1).zip(declared.column_names()) {
            if plan.has_column(&column) {
                theirs += &format!(", CAST({} AS TEXT)", quote(stored));
                ours += &format!(", CAST({} AS TEXT)", quote(&column));
            }
        }
    } else {
        behind = format!("{name}_docsize");
    }
    if !source.table_exists(None, &*behind)? {
        return Ok(None);
    }
    let expected = Expectation {
        select: format!("SELECT {ours} FROM {}", quote(name)),
        fingerprint: fingerprint(source, &format!("SELECT {theirs} FROM {}", quote(&behind)))?,
        complaint: format!(
            "the FTS table {name} holds other entries than its INSERT triggers give for today's rows; move any text that \
             only it has to an ordinary table, and then empty it, so that it is made anew"
        ),
    };
    Ok(Some(expected).filter(|it| it.fingerprint != 0))
}

/// The same for the same rows in any order, and 0 for none.
fn fingerprint(connection: &Connection, select: &str) -> Result<u128> {
    let mut select = connection.prepare(select)?;
    let columns = select.column_count();
    let mut rows = select.query_and_then([], |row| read_lossily(row, columns))?;
    rows.try_fold(0_u128, |sum, row| {
        let hash = blake3::hash(&pack(Vec::new(), &row?));
        Ok(sum.wrapping_add(u128::from_le_bytes(hash.as_bytes().as_chunks().0[0])))
    })
}
