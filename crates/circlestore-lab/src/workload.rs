//! Reading a workload file: the files that it extends, one of its sizes, then settings from the
//! command line.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use toml::{Table, Value};

/// More files in a chain than this can only be a cycle.
const DEEPEST: usize = 16;

/// What the command line changes in a workload.
#[derive(Debug, Default, clap::Args)]
pub struct Overrides {
    /// Lays the workload's [size.NAME] table over it; without this it has its one-machine size
    #[arg(long, value_name = "NAME")]
    pub size: Option<String>,
    /// Changes one setting, as in --set people.devices=5000
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
}

/// The workload as one text that needs no other file.
pub fn resolve(path: &Path, overrides: &Overrides) -> Result<String> {
    let mut table = read(path, 0)?;
    let sizes = table.remove("size");
    if let Some(name) = &overrides.size {
        let size = sizes.as_ref().and_then(|sizes| sizes.get(name)?.as_table());
        lay_over(
            &mut table,
            size.with_context(|| format!("the workload has no [size.{name}]"))?
                .clone(),
        );
    }
    for setting in &overrides.set {
        lay_over(
            &mut table,
            setting
                .parse()
                .with_context(|| format!("--set {setting} is not TOML"))?,
        );
    }
    Ok(table.to_string())
}

/// Parses what [`resolve`] returned.
pub fn parse<T: DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).context("the workload is not valid")
}

fn read(path: &Path, depth: usize) -> Result<Table> {
    ensure!(depth < DEEPEST, "{} extends itself", path.display());
    let text = |path: &Path| {
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let mut own: Table = text(path)?
        .parse()
        .with_context(|| format!("{} is not TOML", path.display()))?;
    let beside = |name: &str| path.with_file_name("").join(name);
    if let Some(Value::String(schema)) = own.get_mut("data").and_then(|data| data.get_mut("schema"))
    {
        *schema = text(&beside(schema))?;
    }
    let Some(extends) = own.remove("extends") else {
        return Ok(own);
    };
    let names = match extends {
        Value::Array(names) => names,
        name => vec![name],
    };
    let mut table = Table::new();
    for name in names {
        let name = name.as_str().context("`extends` must name files")?;
        lay_over(&mut table, read(&beside(name), depth + 1)?);
    }
    lay_over(&mut table, own);
    Ok(table)
}

/// Tables merge key by key. Anything else, arrays included, is replaced. So is a column's source.
pub fn lay_over(below: &mut Table, above: Table) {
    for (key, value) in above {
        match (below.get_mut(&key), value) {
            (Some(Value::Table(below)), Value::Table(above)) if key == "columns" => {
                below.extend(above);
            }
            (Some(Value::Table(below)), Value::Table(above)) => lay_over(below, above),
            (_, value) => drop(below.insert(key, value)),
        }
    }
}
