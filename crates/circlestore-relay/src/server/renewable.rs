//! Certificates that are renewed on disk while the relay runs.

use std::{
    error::Error,
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

const READ_EVERY: Duration = Duration::from_secs(1);

type Unusable = Box<dyn Error + Send + Sync>;
type Parse<T> = Box<dyn Fn(&[Vec<u8>]) -> Result<T, Unusable> + Send + Sync>;

/// A value that is made from some files, and made again when they change.
pub struct Renewable<T> {
    paths: Vec<PathBuf>,
    parse: Parse<T>,
    latest: Mutex<Arc<T>>,
    /// When the files were last read, and what they held, usable or not.
    seen: Mutex<(Instant, Vec<Vec<u8>>)>,
}

impl<T> Renewable<T> {
    /// `parse` is given the files' contents, in the order of `paths`.
    pub fn read(
        paths: Vec<PathBuf>,
        parse: impl Fn(&[Vec<u8>]) -> Result<T, Unusable> + Send + Sync + 'static,
    ) -> Result<Self, Unusable> {
        let contents = read_all(&paths)?;
        Ok(Self {
            latest: Mutex::new(parse(&contents)?.into()),
            seen: Mutex::new((Instant::now(), contents)),
            parse: Box::new(parse),
            paths,
        })
    }

    /// The latest value that could be made. A renewal may have replaced only one of two files so far.
    pub fn current(&self) -> Arc<T> {
        // Nobody waits for another's reading.
        if let Some(mut seen) = self.seen.try_lock()
            && seen.0.elapsed() >= READ_EVERY
        {
            let read = read_all(&self.paths);
            let contents = read.as_ref().cloned().unwrap_or_default();
            if std::mem::replace(&mut *seen, (Instant::now(), contents)).1 != seen.1 {
                self.renew(read);
            }
        }
        self.latest.lock().clone()
    }

    fn renew(&self, read: Result<Vec<Vec<u8>>, Unusable>) {
        let files = &self.paths;
        match read.and_then(|contents| (self.parse)(&contents)) {
            Ok(renewed) => {
                tracing::info!(?files, "a certificate was renewed");
                *self.latest.lock() = renewed.into();
            }
            Err(error) => {
                tracing::warn!(?files, %error, "cannot use a changed certificate, so the last one stays")
            }
        }
    }
}

fn read_all(paths: &[PathBuf]) -> Result<Vec<Vec<u8>>, Unusable> {
    let read =
        |path: &PathBuf| fs::read(path).map_err(|error| format!("{}: {error}", path.display()));
    Ok(paths.iter().map(read).collect::<Result<_, _>>()?)
}
