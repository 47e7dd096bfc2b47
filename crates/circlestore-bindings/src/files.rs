//! Files in plain data. Their bytes cross in parts, so that no call holds much memory or takes long.

use std::collections::HashMap;

use circlestore::{Device, FileDraft, FileFetch, FileReference};
use serde::{Deserialize, Serialize};

use crate::{
    Failure, Reply,
    value::{read_bytes, write_bytes},
};

/// One call about files. Each is the [`Device`] method of a like name, unless it says otherwise.
#[derive(Debug, Clone, Deserialize)]
#[serde(tag = "call", rename_all = "camelCase", deny_unknown_fields)]
#[allow(missing_docs, reason = "the library's methods document these")]
pub enum FileCommand {
    Begin {
        size: u64,
    },
    WritePart {
        draft: String,
        offset: u64,
        #[serde(deserialize_with = "read_bytes")]
        bytes: Vec<u8>,
    },
    Finish {
        draft: String,
        offset: u64,
        #[serde(deserialize_with = "read_bytes")]
        bytes: Vec<u8>,
    },
    Abandon {
        draft: String,
    },
    /// Gives the first part of a range, which is empty if that has not come yet. Until [`Self::EndRead`] names the same
    /// `reader`, syncing fetches the rest.
    Read {
        reader: String,
        file: String,
        offset: u64,
        length: Option<u64>,
    },
    EndRead {
        reader: String,
    },
    List,
    Pin {
        file: String,
        pinned: bool,
    },
    Evict {
        file: String,
    },
    Discard {
        file: String,
    },
}

/// The answer to [`FileCommand::Read`].
#[derive(Debug, Clone, Serialize)]
pub struct FilePart {
    /// Base64 in JSON.
    #[serde(serialize_with = "write_bytes")]
    pub bytes: Vec<u8>,
    /// How many bytes of the range follow them.
    pub left: u64,
}

/// As [`circlestore::FileStatus`].
#[derive(Debug, Clone, Serialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs, reason = "the library's type documents these")]
pub struct FileStatus {
    pub file: String,
    pub size: u64,
    /// `pending`, `saved` or `unshared`.
    pub state: String,
    pub saved_bytes: u64,
    pub local_bytes: u64,
    pub pinned: bool,
}

impl From<circlestore::FileStatus> for FileStatus {
    fn from(status: circlestore::FileStatus) -> Self {
        Self {
            file: status.file.to_string(),
            size: status.file.size(),
            state: status.state().into(),
            saved_bytes: status.saved_bytes,
            local_bytes: status.local_bytes,
            pinned: status.is_pinned,
        }
    }
}

/// The reads that are under way, by their readers' names.
#[derive(Default)]
pub(crate) struct FileReads(HashMap<String, FileFetch>);

impl FileReads {
    /// Every command is safe to repeat, so none needs a receipt.
    pub fn run(&mut self, device: &Device, command: FileCommand) -> Result<Reply, Failure> {
        match command {
            FileCommand::Begin { size } => {
                return Ok(Reply::Id(device.begin_file(size)?.0.to_string()));
            }
            FileCommand::WritePart {
                draft,
                offset,
                bytes,
            } => {
                device.write_file_part(parse_draft(&draft)?, offset, &bytes)?;
            }
            FileCommand::Finish {
                draft,
                offset,
                bytes,
            } => {
                let file = device.finish_file(parse_draft(&draft)?, offset, &bytes)?;
                return Ok(Reply::Id(file.to_string()));
            }
            FileCommand::Abandon { draft } => device.abandon_file(parse_draft(&draft)?)?,
            FileCommand::Read {
                reader,
                file,
                offset,
                length,
            } => {
                // Another tab's session may have served the earlier parts.
                let mut fetch = match self
                    .0
                    .remove(&reader)
                    .filter(|it| it.range().start == offset)
                {
                    Some(fetch) => fetch,
                    None => device.fetch_file(&parse_file(&file)?, range_of(offset, length))?,
                };
                let part = read_part(&mut fetch)?;
                self.0.insert(reader, fetch);
                return Ok(Reply::FilePart(part));
            }
            FileCommand::EndRead { reader } => drop(self.0.remove(&reader)),
            FileCommand::List => {
                return Ok(Reply::Files(
                    device.files()?.into_iter().map(Into::into).collect(),
                ));
            }
            FileCommand::Pin { file, pinned } => device.pin_file(&parse_file(&file)?, pinned)?,
            FileCommand::Discard { file } => {
                return Ok(Reply::Flag(device.discard_file(&parse_file(&file)?)?));
            }
            FileCommand::Evict { file } => {
                return Ok(Reply::Flag(device.evict_file(&parse_file(&file)?)?));
            }
        }
        Ok(Reply::Nothing)
    }
}

fn read_part(fetch: &mut FileFetch) -> circlestore::Result<FilePart> {
    let mut bytes = Vec::new();
    fetch.read(FileDraft::PART_BYTES as u64, &mut bytes)?;
    if bytes.is_empty() {
        // This is what tells of a refusal.
        fetch.missing_bytes()?;
    }
    let left = fetch.range().end - fetch.range().start;
    Ok(FilePart { bytes, left })
}

pub(crate) fn parse_file(text: &str) -> circlestore::Result<FileReference> {
    Ok(text.parse()?)
}

pub(crate) fn range_of(offset: u64, length: Option<u64>) -> std::ops::Range<u64> {
    offset..offset.saturating_add(length.unwrap_or(u64::MAX))
}

fn parse_draft(text: &str) -> Result<FileDraft, Failure> {
    text.parse().map(FileDraft).map_err(Failure::bad_argument)
}
