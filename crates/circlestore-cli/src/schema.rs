//! `schema check` and `migrate`.

use std::path::Path;

use circlestore::{Device, Error, schema::Schema};
use serde_json::json;

use crate::{Failure, Output, Result, output::counted};

pub fn check(file: &Path, output: Output) -> Result<()> {
    let schema = Schema::check(&read(file)?).map_err(Error::from)?;
    let tables: Vec<_> =
        schema.tables.iter().filter(|table| table.past.dropped.is_none()).map(|table| &table.name).collect();
    let text = format_args!("{} keeps every rule: {}.", file.display(), counted(tables.len(), "table"));
    output.reply(json!({ "tables": tables, "errors": [] }), text)
}

pub fn migrate(device: &Device, file: &Path, output: Output) -> Result<()> {
    output.queued(device.migrate(&read(file)?)?, "migrate the schema")
}

/// The text of a file that the command line names.
pub fn read(file: &Path) -> Result<String> {
    std::fs::read_to_string(file).map_err(|source| Failure::Unreadable { path: file.into(), source })
}
