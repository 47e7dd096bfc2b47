//! Giving a mirror up. The folder first takes all that the mirror has, and marks it so that no relay
//! serves from it again.

use std::path::Path;

use super::{
    MirrorError, Mirrored, Place, Settings, StopStores,
    claiming::cursor_of,
    layout::{Floor, LEFT, Survey},
    sender::Task,
};
use crate::engine::{Embedded, OpenError};

impl Mirrored {
    /// Makes the folder one that never had a mirror, if its mirror has this id. `next` is to be its
    /// new mirror. If the folder may lack what the old one has, `stop_stores` is run first. `is_latest` is
    /// the operator's word that it does not, and counts only if the old mirror cannot tell.
    pub(crate) async fn leave(
        local: Embedded,
        id: &str,
        next: Option<&Place>,
        is_latest: bool,
        stop_stores: StopStores,
    ) -> Result<Embedded, MirrorError> {
        let Some(before) = cursor_of(&local)?.filter(|it| it.link.id() == id) else {
            return match next {
                // The flag may be left over from an earlier start. The folder will know once it has healed.
                Some(next) if cursor_of(&local)?.is_none() && next.is_a_relays().await? => {
                    Ok(local)
                }
                Some(_) => check_has_left(&local, id).await.map(|()| local),
                None => {
                    local.require_no_mirror()?;
                    check_has_left(&local, id).await.map(|()| local)
                }
            };
        };
        if let Some(next) = next
            && Survey::take(next).await?.end().is_some()
        {
            return Err(MirrorError::NotEmpty(next.name()));
        }
        let (folder, old) = (local.path().to_owned(), old_place(&local).await?);
        local.close().await;
        let mut mirrors_end = None;
        let is_level = match old {
            Some(old) if is_mirror(&old, before.link.mirror).await => {
                let drained = drain(&folder, &old, stop_stores).await;
                if let Err(error) = &drained {
                    tracing::warn!(%error, "the old mirror was not read to its end");
                    if let Err(error) = mark(&old).await {
                        tracing::warn!(%error, "the old mirror is not marked as left, so delete it");
                    }
                    mirrors_end = Survey::take(&old).await.ok().and_then(|it| it.end());
                }
                drained.is_ok()
            }
            _ => {
                tracing::warn!("the old mirror was not found; if it comes back, delete it");
                false
            }
        };
        let local = Embedded::open_any(&folder)?;
        let cursor = cursor_of(&local)?.unwrap_or(before);
        let may_be_behind = mirrors_end.map_or(!is_latest, |end| end > cursor.link.number);
        let is_a_copy = local.provenance() != crate::engine::Provenance::Original;
        if !is_level && (cursor.has_healed || may_be_behind || is_a_copy) {
            let stopped = stop_stores(std::sync::Arc::new(local.clone())).await;
            stopped.map_err(|error| local.unusable(error))?;
        }
        local.mark_as_original();
        local.leave_mirror(id).await?;
        Ok(local)
    }

    pub(crate) async fn close_unless_it_has_left(&self, id: &str) -> Result<(), MirrorError> {
        let checked = check_has_left(&self.shared.local, id).await;
        if checked.is_err() {
            self.close().await;
        }
        checked
    }
}

/// An operator deletes the old mirror once the relay runs, so the folder must be one that has taken what that held.
async fn check_has_left(local: &Embedded, id: &str) -> Result<(), MirrorError> {
    match local.has_left_mirror(id).await? {
        true => Ok(()),
        false => Err(MirrorError::NeverHad(id.into(), local.path().into())),
    }
}

/// Where the folder last had its mirror, unless nothing is there.
async fn old_place(local: &Embedded) -> Result<Option<Place>, OpenError> {
    let address = local.mirror_address().await;
    let address = address.map_err(|error| local.unusable(error))?;
    Ok(address.and_then(|it| Place::existing(&it, local.path())))
}

async fn is_mirror(place: &Place, mirror: u64) -> bool {
    matches!(Floor::read(place).await, Ok(Some((found, _))) if found == mirror)
}

async fn mark(place: &Place) -> Result<(), MirrorError> {
    place.replace(LEFT, "circlestore".into()).await
}

/// Brings the folder level with the mirror, which stops any relay that has it, and marks it.
async fn drain(folder: &Path, old: &Place, stop_stores: StopStores) -> Result<(), MirrorError> {
    let (local, settings) = (Embedded::open_any(folder)?, Settings::default());
    let mirrored = Mirrored::over(local, old.clone(), settings, stop_stores).await?;
    let marked = mark(old).await;
    // A relay looks for the mark after its claim. So if this batch is stored, none has missed it.
    let flushed = mirrored.shared.ask(Task::Flush).await;
    mirrored.stop().await;
    marked.and(flushed.map(drop).map_err(|error| old.unavailable(error)))
}
