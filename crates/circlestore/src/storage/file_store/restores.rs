//! What a device does about files when a relay has gone back to a backup.

use circlestore_protocol::{Audience, DeviceId, Position, Rosters, codec::digest};

use super::{cache::HAS_AUDIENCES, checks::SOON, news, note_news};
use crate::{
    Result,
    storage::{Database, Sql},
};

/// The relay may have lost any file. Until one is checked it is not saved, and its copy here counts as the last.
pub(crate) fn doubt_all(database: &Database) -> Result<()> {
    super::archive_copies::rescue_all(database)?;
    if news(database)?.is_none() {
        return Ok(());
    }
    let sql = format!(
        "UPDATE circlestore__files AS file SET check_at = min(coalesce(check_at, ?1), ?1), unsent = NULL
         WHERE check_at IS NOT NULL OR {HAS_AUDIENCES}"
    );
    database.run(&sql, [SOON])?;
    note_news(database)
}

/// An audience's resume.
pub(crate) struct Resumed {
    pub audience: Audience,
    /// The position of its last write that stays.
    pub cut: Position,
    /// Whether it goes on from this device's rows.
    pub is_source: bool,
}

/// Takes in the resumes that are new in the rosters. Returns those after which this device may have claims to make, for
/// each of which [`super::reclaims::begin`] must follow.
///
/// An upload does not move the log, so a device that has read none of the lost entries may still have a lost file.
pub(crate) fn note_resumes(
    database: &Database,
    rosters: &Rosters,
    me: DeviceId,
) -> Result<Vec<Resumed>> {
    let mut resumes = Vec::new();
    let Some(of_the_store) = rosters.latest_resume(Audience::Store) else {
        return Ok(resumes);
    };
    let circles = rosters.circles().map(|(circle, _)| circle.into());
    for audience in [Audience::Store].into_iter().chain(circles) {
        let Some(latest) = rosters.latest_resume(audience) else {
            continue;
        };
        let is_source = latest.resume.source == Some(me);
        let may_have_claims = is_source || super::reclaims::knows_writers(database, audience)?;
        if !may_have_claims && audience != Audience::Store {
            continue;
        }
        let name = format!("files follow the resume of {audience}");
        let resume = digest("resume", &(of_the_store, latest));
        if database.get(&name)? == Some(resume) {
            continue;
        }
        database.put(&name, &resume)?;
        if audience == Audience::Store {
            doubt_all(database)?;
            crate::storage::handovers::send_all_again(database)?;
        }
        resumes.extend(may_have_claims.then_some(Resumed {
            audience,
            cut: latest.resume.cut,
            is_source,
        }));
    }
    Ok(resumes)
}
