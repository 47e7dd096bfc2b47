//! What an operator says about a mirror, and the settings that follow from it.

use std::{
    io,
    path::{self, Path},
    sync::Arc,
    time::Duration,
};

use futures_util::future::BoxFuture;

use super::{MirrorError, Place};
use crate::engine::{Embedded, EngineError, is_a_url};

const LONGEST_LAG_MS: u64 = 1000;

/// A relay's mirror. By default it has none.
#[derive(Debug, Clone, Default)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(about = None, long_about = None))]
pub struct MirrorConfig {
    /// Keep a second copy of the stores in this folder or at s3://BUCKET/PREFIX. A single relay heals
    /// from it after its disk is lost; a cluster is restored with `restore --from-mirror`
    #[cfg_attr(feature = "clap", arg(id = "mirror", long, value_name = "PLACE"))]
    pub place: Option<String>,
    /// Acknowledge writes up to this many milliseconds before the mirror has them, 1000 at most. A
    /// lost disk can then lose them
    // It saves a put's time on each write, and most of the requests. It is off by default because
    // it gives up "saved means saved". Turn it on for distant storage. See journal/mirror.md.
    #[cfg_attr(
        feature = "clap",
        arg(
            long = "mirror-lag",
            value_name = "MS",
            default_value_t = 0,
            requires = "mirror"
        )
    )]
    pub lag_ms: u64,
    /// Go on without the folder's present mirror, whose id the relay names when it refuses to start
    #[cfg_attr(feature = "clap", arg(long = "leave-mirror", value_name = "ID"))]
    pub leave: Option<String>,
}

impl MirrorConfig {
    /// Whether it says anything.
    pub fn is_named(&self) -> bool {
        self.place.is_some() || self.leave.is_some()
    }

    /// The mirror of a relay whose folder is `data`.
    pub fn place(&self, data: &Path) -> Result<Option<Place>, MirrorError> {
        match &self.place {
            Some(place) if self.lag_ms > LONGEST_LAG_MS => Err(MirrorError::BadPlace(
                place.clone(),
                format!("--mirror-lag is in milliseconds, and may be {LONGEST_LAG_MS} at most"),
            )),
            Some(place) => Place::named(place, data).map(Some),
            None => Ok(None),
        }
    }

    /// A relay whose own disk is new has no other way to tell that it has a mirror.
    pub(crate) fn check_is_mounted(&self, data: &Path) -> Result<(), MirrorError> {
        (self.place.as_ref()).map_or(Ok(()), |name| Place::check_is_mounted(name, Some(data)))
    }

    pub(crate) fn settings(&self) -> Settings {
        Settings {
            lag: Duration::from_millis(self.lag_ms),
            ..Settings::default()
        }
    }
}

/// How a mirror is kept. Only `lag` is an operator's choice.
#[derive(Debug, Clone, Copy)]
pub struct Settings {
    /// A write is acknowledged ahead of the mirror, as long as the mirror has all that were
    /// acknowledged longer ago than this. Every other change waits for it.
    pub lag: Duration,
    /// How long a relay answers readers after it last saw that the mirror was its own. A relay that
    /// takes a mirror waits as long, so all must have the same.
    pub lease: Duration,
    /// How long a call waits for the mirror.
    pub patience: Duration,
    /// How many batches are joined into a pack.
    pub batches_in_a_pack: usize,
    /// No full copy is made for less growth than this.
    pub least_growth_bytes: u64,
    /// Run on each full copy before it is stored. An engine alone cannot tell whether trim points are sound, or
    /// whether they explain a log's gaps.
    pub count_damaged_stores: Option<CountDamagedStores>,
}

/// Counts the stores that could not be restored from a folder.
pub type CountDamagedStores = fn(Embedded) -> BoxFuture<'static, Result<u64, EngineError>>;

impl Default for Settings {
    fn default() -> Self {
        Self {
            lag: Duration::ZERO,
            lease: Duration::from_secs(2),
            patience: Duration::from_secs(20),
            batches_in_a_pack: 1024,
            least_growth_bytes: 4 << 20,
            count_damaged_stores: None,
        }
    }
}

impl Place {
    /// Fails if a place is a folder that would have to be made inside an empty one, which is how a disk that is not
    /// mounted looks. The folder that is to hold `data` does not count.
    pub fn check_is_mounted(name: &str, data: Option<&Path>) -> Result<(), MirrorError> {
        if is_a_url(name.as_ref()) {
            return Ok(());
        }
        let absolute = |it: &Path| path::absolute(it).unwrap_or_default();
        let folder = absolute(name.as_ref());
        let is_empty = |it: &Path| it.read_dir().is_ok_and(|mut names| names.next().is_none());
        let holds_data = |it: &Path| data.is_some_and(|data| absolute(data).starts_with(it));
        match folder.ancestors().find(|it| it.exists()) {
            Some(above) if above != folder && is_empty(above) && !holds_data(above) => {
                let problem = format!(
                    "it does not exist, and {} is empty; mount its disk, or create the folder if it is to be new",
                    above.display()
                );
                let cause = Arc::new(io::Error::other(problem));
                Err(MirrorError::Unavailable(name.into(), cause))
            }
            _ => Ok(()),
        }
    }
}
