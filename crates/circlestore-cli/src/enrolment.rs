//! `init`, `join` and `relays`: putting a device in a folder, and telling it where its store is.

use std::path::PathBuf;

use circlestore::{Code, Device, Error, NewStore};
use serde_json::json;

use crate::{
    Failure, Output, Result,
    folder::Folder,
    input,
    output::{counted, printable},
    progress,
};

#[derive(clap::Args)]
pub struct Init {
    /// The store's relays
    #[arg(long = "relay", value_name = "URL", value_delimiter = ',', required = true)]
    relays: Vec<String>,
    /// SQLite DDL; any INSERT statements in it become the first write
    #[arg(long, value_name = "FILE")]
    schema: PathBuf,
    /// Your name
    #[arg(long, value_name = "NAME")]
    user: String,
    /// The operator's token for creating stores, where the relay asks for one
    #[arg(long, env = "CIRCLESTORE_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

#[derive(clap::Args)]
pub struct Join {
    /// From `invite` or `link`; `-` reads it from stdin, which keeps it out of the list of processes
    code: String,
    /// Use these relays, and not those in the code
    #[arg(long = "relay", value_name = "URL", value_delimiter = ',')]
    relays: Vec<String>,
}

pub fn init(folder: &Folder, Init { relays, schema, user, token }: Init, output: Output) -> Result<()> {
    let new = NewStore { relays, schema: input::file(&schema)?, user, token };
    let device = Device::prepare_create(&folder.path, &new, folder.options())?;
    folder.remember()?;
    progress::sync(&device, None)?;
    let store = device.store();
    let text = format_args!("Created the store {store}, with {} as its first admin.", printable(&new.user));
    output.reply(json!({ "store": store.to_string() }), text)
}

pub fn join(folder: &Folder, Join { mut code, relays }: Join, output: Output) -> Result<()> {
    if code == "-" {
        code.clear();
        std::io::stdin().read_line(&mut code).map_err(Failure::system("read the code from stdin"))?;
    }
    let mut code: Code = code.parse().map_err(Error::from)?;
    if !relays.is_empty() {
        code.relays = relays;
    }
    let device = Device::prepare_join(&folder.path, &code, folder.options())?;
    folder.remember()?;
    progress::sync(&device, None)?;

    let (user, id, status) = (device.user()?, device.id(), device.status()?);
    if status.revoked {
        return Err(Error::from(circlestore_protocol::Rejection::AccessLost).into());
    }
    let name = crate::membership::user_name(&device, user)?;
    let loaded = match status.audiences.len() {
        0 | 1 => "the store".into(),
        audiences => format!("the store and {}", counted(audiences - 1, "circle")),
    };
    let text = format_args!("Joined as {name}, on the device {id}. Loaded {loaded}.");
    output.reply(json!({ "user": user.to_string(), "device": id.to_string() }), text)
}

pub fn relays(folder: &Folder, urls: &[String], output: Output) -> Result<()> {
    let device = folder.open()?;
    if !urls.is_empty() {
        device.set_relays(urls)?;
    }
    folder.remember()?;
    let relays = device.relays()?;
    output.reply(json!({ "relays": relays }), printable(&relays.join("\n")))
}
