//! `schema check` and `migrate`.

use std::path::Path;

use circlestore::{Allow, Device, Error, schema::Schema};
use serde_json::json;

use crate::{Output, Result, input, output::counted};

pub fn check(file: &Path, output: Output) -> Result<()> {
    let sql = input::schema(file)?;
    let schema = Schema::check_new(&sql).map_err(Error::from)?;
    let notes = Schema::notes(&sql);
    let listed: String = notes.iter().map(|note| format!("{note}\n\n")).collect();
    let tables: Vec<_> = schema
        .tables
        .iter()
        .filter(|table| table.past.dropped.is_none())
        .map(|table| &table.name)
        .collect();
    let text = format_args!(
        "{listed}{} keeps every rule: {}.",
        file.display(),
        counted(tables.len(), "table")
    );
    output.reply(
        json!({ "tables": tables, "errors": [], "notes": notes }),
        text,
    )
}

pub fn migrate(
    device: &Device,
    file: &Path,
    destroy: bool,
    set_aside: bool,
    output: Output,
) -> Result<()> {
    let mut ddl = input::file(file)?;
    if set_aside {
        ddl = Schema::setting_aside(&ddl);
    }
    output.queued(
        device.migrate_with(&ddl, Allow { destroy })?,
        "migrate the schema",
    )
}
