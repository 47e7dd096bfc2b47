//! `local`: declaring local tables and search indexes.

use circlestore::Device;
use serde_json::json;

use crate::{Output, Result, input};

pub fn run(device: &Device, ddl: Option<String>, output: Output) -> Result<()> {
    device.declare_local(&ddl.map_or_else(input::stdin, Ok)?)?;
    output.reply(json!({ "declared": true }), "Done, on this device only.")
}
