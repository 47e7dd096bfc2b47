//! `local`: declaring local tables and search indexes.

use circlestore::Device;
use serde_json::json;

use crate::{Failure, Output, Result};

pub fn run(device: &Device, ddl: Option<String>, output: Output) -> Result<()> {
    let ddl = ddl.map_or_else(|| std::io::read_to_string(std::io::stdin()), Ok);
    device.declare_local(&ddl.map_err(|source| Failure::Unreadable { path: "stdin".into(), source })?)?;
    output.reply(json!({ "declared": true }), "Done, on this device only.")
}
