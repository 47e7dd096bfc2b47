//! The signals that would otherwise end the process in the middle of its work.

use std::sync::Arc;

use signal_hook::{
    consts::{SIGINT, SIGTERM, SIGXFSZ},
    flag,
    iterator::Signals,
};

use crate::{Failure, Result};

/// Catches the first SIGINT or SIGTERM, so that the caller can stop cleanly. A second one ends the process.
pub fn catch_stop() -> Result<Signals> {
    let stopping = Arc::default();
    let caught = [SIGINT, SIGTERM].into_iter().try_for_each(|signal| {
        flag::register_conditional_default(signal, Arc::clone(&stopping))?;
        flag::register(signal, Arc::clone(&stopping)).map(drop)
    });
    caught.and_then(|()| Signals::new([SIGINT, SIGTERM])).map_err(Failure::system("catch signals"))
}

/// Makes a write past `ulimit -f` fail with an error, as one to a full disk does.
pub fn survive_file_size_limit() {
    // Without the handler the process dies at that write, which loses nothing either.
    let _ = flag::register(SIGXFSZ, Arc::default());
}
