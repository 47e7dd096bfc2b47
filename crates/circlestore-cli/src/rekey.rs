//! `rekey`: encrypting a device's folder, changing its key, or decrypting it.

use std::path::PathBuf;

use circlestore::Device;
use clap::ArgGroup;
use serde_json::json;

use crate::{
    Output, Result,
    folder::{FolderArguments, read_key},
};

#[derive(clap::Args)]
#[command(group(ArgGroup::new("to").required(true)))]
pub struct RekeyArguments {
    /// The new key: 32 random bytes, or 64 hexadecimal digits
    #[arg(long, value_name = "FILE", group = "to")]
    new_key_file: Option<PathBuf>,
    /// Leave the folder with no key
    #[arg(long, group = "to")]
    decrypt: bool,
}

pub fn run(folder: &FolderArguments, arguments: &RekeyArguments, output: Output) -> Result<()> {
    let new = arguments
        .new_key_file
        .as_deref()
        .map(read_key)
        .transpose()?;
    Device::change_key(&folder.path, folder.options()?.key.as_ref(), new.as_ref())?;
    let text = if new.is_some() {
        "Only the new key opens this folder."
    } else {
        "This folder is not encrypted."
    };
    output.reply(json!({ "encrypted": new.is_some() }), text)
}
