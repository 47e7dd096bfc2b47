//! A named pipe, which stands in for a [listener's socket](super::commit_signal) in a folder whose
//! path is too long for one. On iOS every folder's is.
//!
//! A writer puts a byte in the pipe before its commit, and another after it. Apple's systems do not
//! report that a pipe's writer has died. So while a commit is under way, and only then, the listener
//! also looks by a timer.

use std::{
    ffi::CString,
    fs::{File, OpenOptions},
    io::{self, Read, Write},
    os::unix::{ffi::OsStrExt, fs::OpenOptionsExt},
    path::Path,
};

/// A writer's end, for the length of one commit.
pub(super) struct PipeWriter(File);

/// Makes a pipe, and returns the listener's end.
#[allow(unsafe_code, reason = "rustix cannot make a pipe on Apple's systems")]
pub(super) fn create(path: &Path) -> io::Result<File> {
    let name = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: the name ends in a NUL, and outlives the call.
    if unsafe { libc::mkfifo(name.as_ptr(), 0o600) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // Since the listener has it open for writing too, it never reads as ended.
    for_writing().read(true).open(path)
}

/// Empties the listener's end.
pub(super) fn drain(mut pipe: &File) {
    while pipe.read(&mut [0; 4096]).is_ok_and(|count| count > 0) {}
}

impl PipeWriter {
    /// Returns `None` if the listener's process has died.
    pub fn begin(path: &Path) -> io::Result<Option<Self>> {
        match for_writing().open(path) {
            Err(error) if error.raw_os_error() == Some(libc::ENXIO) => return Ok(None),
            opened => opened?,
        };
        // With a reader of its own, this process gets no SIGPIPE if the listener dies now.
        let writer = Self(for_writing().read(true).open(path)?);
        writer.wake_listener();
        Ok(Some(writer))
    }

    fn wake_listener(&self) {
        // A pipe that is full has enough to wake it.
        let _ = (&self.0).write(b".");
    }
}

impl Drop for PipeWriter {
    fn drop(&mut self) {
        self.wake_listener();
    }
}

fn for_writing() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).custom_flags(libc::O_NONBLOCK);
    options
}
