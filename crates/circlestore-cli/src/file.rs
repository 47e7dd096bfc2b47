//! `file`: storing, fetching and listing files.

use std::{
    fs::File,
    io::{self, Write},
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use circlestore::{Device, Error, FileError, FileReference, FileStatus, ResultSet, write_whole};
use indicatif::DecimalBytes;
use serde_json::json;

use crate::{Output, Result, arguments::seconds, progress};

#[derive(clap::Subcommand)]
pub enum FileCommand {
    /// Store a file of up to 2 GiB, with no network, and print the reference to write into a row
    Put {
        #[arg(value_name = "PATH")]
        source: PathBuf,
    },
    /// Copy a file out, and fetch it first if this device lacks it
    Get {
        reference: String,
        /// Where to write it; a file there is replaced only once all has come
        #[arg(long, value_name = "PATH")]
        out: PathBuf,
        /// Start at this byte
        #[arg(long, value_name = "BYTES", default_value_t = 0)]
        offset: u64,
        /// Copy no more than this
        #[arg(long, value_name = "BYTES")]
        length: Option<u64>,
        /// Give up after this long; the next try goes on from there
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        timeout: Option<Duration>,
    },
    /// List the files on this device, and whether each is saved
    List,
    /// Have syncing fetch a file, and keep it on this device
    Pin { reference: String },
    /// Leave a pinned file to the cache again
    Unpin { reference: String },
    /// Remove a file from this device, unless this copy is still needed
    Evict { reference: String },
    /// Give up a file that was stored here and that no write names, even if this is its only copy
    Discard { reference: String },
}

pub fn run(device: &Device, command: FileCommand, output: Output) -> Result<()> {
    match command {
        FileCommand::Put { source } => {
            let content = Device::open_file_to_put(&source)?;
            let size = content.metadata().map_or(0, |it| it.len());
            let put = |bar: &indicatif::ProgressBar| {
                device.put_file_of_size(bar.wrap_read(content), size)
            };
            let file = progress::bytes("storing", size, put)?;
            output.reply(
                json!({ "file": file.to_string(), "size": file.size() }),
                &file,
            )?;
            output.hint("Write that into a row, and sync. The row's readers can then fetch it.");
            Ok(())
        }
        FileCommand::Get {
            reference,
            out,
            offset,
            length,
            timeout,
        } => {
            let file = parse(&reference)?;
            let size = (file.size().saturating_sub(offset)).min(length.unwrap_or(u64::MAX));
            let copy_to = |out: &mut dyn io::Write| {
                progress::bytes("fetching", size, |bar| {
                    device.get_file(&file, offset..offset + size, bar.wrap_write(out), timeout)
                })
            };
            if is_stdout(&out) {
                // A reply would become part of the file.
                copy_to(&mut io::stdout())?;
                return Ok(io::stdout()
                    .flush()
                    .map_err(|it| Error::from(FileError::Unwritable(it)))?);
            }
            // If the command is killed while it waits, no part of the file is then left in clear beside `out`.
            if out.metadata().is_ok_and(|it| it.is_file()) || !out.exists() {
                copy_to(&mut io::sink())?;
            }
            write_whole(&out, |mut out| copy_to(&mut out))?;
            let text = format_args!("Wrote {} to {}.", DecimalBytes(size), out.display());
            output.reply(json!({ "file": file.to_string(), "size": size }), text)
        }
        FileCommand::List => list(&device.files()?, output),
        FileCommand::Pin { reference } => {
            device.pin_file(&parse(&reference)?, true)?;
            let text = "Pinned. A sync fetches what this device lacks of it.";
            output.reply(json!({ "pinned": true }), text)
        }
        FileCommand::Unpin { reference } => {
            device.pin_file(&parse(&reference)?, false)?;
            output.reply(json!({ "pinned": false }), "It is no longer pinned.")
        }
        FileCommand::Evict { reference } => {
            let evicted = device.evict_file(&parse(&reference)?)?;
            let text = match evicted {
                true => "It is no longer on this device.",
                false => {
                    "It stays, since this copy is still needed. If no row will ever name it, `file discard` gives it up."
                }
            };
            output.reply(json!({ "evicted": evicted }), text)
        }
        FileCommand::Discard { reference } => {
            let discarded = device.discard_file(&parse(&reference)?)?;
            let text = match discarded {
                true => "It is no longer on this device.",
                false => "It stays, since a write names it and this copy is still needed.",
            };
            output.reply(json!({ "discarded": discarded }), text)
        }
    }
}

/// Whether a path names this process's standard output, as `/dev/stdout` does.
fn is_stdout(path: &Path) -> bool {
    let stdout = io::stdout().as_fd().try_clone_to_owned();
    let both = stdout.and_then(|it| Ok([File::from(it).metadata()?, path.metadata()?]));
    both.is_ok_and(|[stdout, named]| (stdout.dev(), stdout.ino()) == (named.dev(), named.ino()))
}

fn parse(reference: &str) -> Result<FileReference, Error> {
    Ok(reference.trim().parse()?)
}

fn list(files: &[FileStatus], output: Output) -> Result<()> {
    if output.json {
        let object = |it: &FileStatus| {
            json!({
                "file": it.file.to_string(),
                "id": it.file.id().publisher().to_string(),
                "size": it.file.size(),
                "state": it.state(),
                "saved_bytes": it.saved_bytes,
                "local_bytes": it.local_bytes,
                "pinned": it.is_pinned,
            })
        };
        return output.json(&json!({ "files": Vec::from_iter(files.iter().map(object)) }));
    }
    let row = |it: &FileStatus| {
        let [size, here] = [it.file.size(), it.local_bytes].map(|it| DecimalBytes(it).to_string());
        let pinned = if it.is_pinned { "yes" } else { "" };
        let cells = [&it.file.to_string(), &size, it.state(), &here, pinned];
        Vec::from(cells.map(Into::into))
    };
    let table = ResultSet {
        columns: (["file", "size", "state", "here", "pinned"].map(String::from)).into(),
        rows: files.iter().map(row).collect(),
        ..ResultSet::default()
    };
    output.list("files", &table)
}
