//! The text that a command is given in a file, or on stdin.

use std::path::Path;

use circlestore::{Error, schema::Schema};

use crate::{CommandFailure, Result};

pub fn file(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).map_err(|source| CommandFailure::Unreadable {
        path: path.into(),
        source,
    })
}

pub fn schema(path: &Path) -> Result<String> {
    let sql = file(path)?;
    Schema::proofread(&sql).map_err(Error::from)?;
    Ok(sql)
}

pub fn stdin() -> Result<String> {
    std::io::read_to_string(std::io::stdin()).map_err(|source| CommandFailure::Unreadable {
        path: "stdin".into(),
        source,
    })
}
