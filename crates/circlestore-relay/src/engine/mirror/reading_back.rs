//! Reads a mirror as an empty relay would, so that damage is found while the folder can still mend it.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::{
    MirrorError, Shared, catching_up::fetch, claiming::cursor_of, copies::FullCopy, layout::Survey,
};

const EVERY: Duration = Duration::from_secs(24 * 3600);
const AFTER_A_FAILURE: Duration = Duration::from_secs(60);

/// Reads the mirror at `next`, and daily from then on. It returns once that finds damage.
pub(super) async fn until_damaged(shared: &Shared, copy: &FullCopy, next: &mut Instant) {
    loop {
        sleep_until(*next).await;
        let outcome = read_back(shared, copy).await;
        let was_read = matches!(outcome, Ok(()) | Err(MirrorError::Expiring(..)));
        *next = Instant::now() + if was_read { EVERY } else { AFTER_A_FAILURE };
        match outcome {
            Ok(()) => {}
            Err(MirrorError::Damaged(_, problem)) => {
                shared.metrics.failures.inc();
                return tracing::error!(
                    problem,
                    "the mirror is damaged, so it gets a new full copy"
                );
            }
            Err(error @ MirrorError::Expiring(..)) => {
                shared.metrics.failures.inc();
                tracing::error!(%error, "the mirror is unsafe");
            }
            Err(error) => tracing::warn!(%error, "the mirror was not read back"),
        }
    }
}

/// It takes one object at a time, since it shares the network with the batches that writes wait for.
async fn read_back(shared: &Shared, copy: &FullCopy) -> Result<(), MirrorError> {
    let place = &shared.place;
    shared.floor.check_is_own().await?;
    copy.read_back(place).await?;
    let end = cursor_of(&shared.local)?.map_or(0, |it| it.link.number);
    let survey = Survey::take(place).await?;
    let reach = survey.reach_from(copy.link.number);
    if reach < end {
        return Err(place.damaged(format!("batch {} is missing", reach + 1)));
    }
    for span in survey.spans_from(copy.link.number + 1) {
        fetch(place.clone(), vec![span]).await?;
    }
    place.check_keeps_objects().await
}
