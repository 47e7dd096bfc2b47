//! The calls about files. Those that move a file's bytes get a thread of their own, and other calls go on meanwhile.

use std::time::Duration;

use circlestore_bindings::{Command, FileCommand, FileStatus};

use crate::{device::Core, error::Result};

#[uniffi::export]
impl Core {
    /// Stores the file at this path, of up to 2 GiB, with no network. Returns the reference to write into a row.
    pub async fn put_file(&self, path: String) -> Result<String> {
        self.aside(move |native| Ok(native.device().put_file_from(path.as_ref())?.to_string()))
            .await
    }

    /// The same for bytes in memory.
    pub async fn put_file_bytes(&self, content: Vec<u8>) -> Result<String> {
        self.aside(move |native| Ok(native.device().put_file(&content[..])?.to_string()))
            .await
    }

    /// Writes a file, or a range of it, to this path. It fetches what the device lacks, and gives up when `sync` would.
    /// What was at the path is replaced only once all has come.
    #[uniffi::method(default(offset = 0, length = None, timeout = None))]
    pub async fn get_file(
        &self,
        file: String,
        path: String,
        offset: u64,
        length: Option<u64>,
        timeout: Option<Duration>,
    ) -> Result<()> {
        self.aside(move |native| {
            circlestore::write_whole(path.as_ref(), |out| {
                native.get_file(&file, (offset, length), out, timeout)
            })
        })
        .await
    }

    /// The same, into memory.
    #[uniffi::method(default(offset = 0, length = None, timeout = None))]
    pub async fn read_file(
        &self,
        file: String,
        offset: u64,
        length: Option<u64>,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>> {
        self.aside(move |native| {
            let mut content = Vec::new();
            native.get_file(&file, (offset, length), &mut content, timeout)?;
            Ok(content)
        })
        .await
    }

    /// The files that are on this device, in whole or in part, and those that are pinned.
    pub async fn files(&self) -> Result<Vec<FileStatus>> {
        self.queue.run(Command::File(FileCommand::List)).await
    }

    /// Pins a file, or takes the pin away. Syncing fetches a pinned file, and the cache never evicts it.
    #[uniffi::method(default(pinned = true))]
    pub async fn pin_file(&self, file: String, pinned: bool) -> Result<()> {
        let pin = FileCommand::Pin { file, pinned };
        self.queue.run(Command::File(pin)).await
    }

    /// Removes a file from this device. Returns false if it was stored here, and this copy is still needed.
    pub async fn evict_file(&self, file: String) -> Result<bool> {
        let evict = FileCommand::Evict { file };
        self.queue.run(Command::File(evict)).await
    }

    /// The same, but it also gives up a file that was stored here and that no write names.
    pub async fn discard_file(&self, file: String) -> Result<bool> {
        let discard = FileCommand::Discard { file };
        self.queue.run(Command::File(discard)).await
    }
}

/// A file's reference and size, whether it is `pending`, `saved` or `unshared`, and about how much of it relays and this device have.
#[uniffi::remote(Record)]
pub struct FileStatus {
    pub file: String,
    pub size: u64,
    pub state: String,
    pub saved_bytes: u64,
    pub local_bytes: u64,
    pub pinned: bool,
}
