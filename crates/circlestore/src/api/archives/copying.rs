//! Retired rows for a consumer of the change feed, which may never have been told of them.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, codec::digest};
use circlestore_rows::{Archive, Archives, FeedBatch, FeedKind, FeedPage, NamedRow};

use super::{ArchiveJob, ArchiveProgress, JobStep, fetching::Fetching, reading::require_in_view};
use crate::{Device, Error, FeedQuery, Result, storage::old_copy::versions};

/// Some of an audience's retired rows: an archive's, or those of a circle that are in none yet. As a job,
/// it fetches them.
pub struct RetiredRows {
    /// An archive's id. That of other rows starts with `waiting-`, and follows from what they are.
    pub id: String,
    /// It rises when a migration drops or converts some of their values.
    pub revision: u32,
    device: Device,
    source: Source,
}

enum Source {
    Listed(Archive),
    Fetching(Fetching),
    Here(Vec<NamedRow>),
}

impl Device {
    /// As [`Self::feed`]. A page that ends the feed comes with all the retired rows, as they are at that end, of `audiences` and
    /// of those that it changes. With the live rows that the consumer has by then, every row is in just one place.
    ///
    /// `None` stands for all audiences, and a page with a schema has all. One that is loading is left out, and a later page replaces it.
    pub fn feed_with_retired_rows(
        &self,
        name: &str,
        query: FeedQuery,
        audiences: Option<&BTreeSet<Audience>>,
    ) -> Result<(FeedPage, BTreeMap<Audience, Vec<RetiredRows>>)> {
        self.feed_and(name, query, |database, page| {
            let (archives, mut all) = (database.rows().archives(), BTreeMap::new());
            if page.more
                || database
                    .rows()
                    .schema()
                    .is_some_and(|it| !it.may_have_archives())
                    && audiences.is_some()
            {
                return Ok((page, all));
            }
            let mut wanted =
                BTreeSet::from_iter(page.batches.iter().flat_map(FeedBatch::audiences));
            let has_a_schema = page.batches.iter().any(|it| it.kind == FeedKind::Schema);
            match audiences.filter(|_| !has_a_schema) {
                Some(audiences) => wanted.extend(audiences),
                None => wanted.extend(archives.audiences_with_rows()?),
            }
            for audience in wanted {
                let rows = match require_in_view(database, audience) {
                    Ok(()) => self.retired_rows(archives, audience)?,
                    Err(Error::NotAMember(_) | Error::Suspended) => Vec::new(),
                    Err(
                        Error::CircleReloading(_)
                        | Error::NotJoined
                        | Error::Rows(circlestore_rows::Error::StoreReloading),
                    ) => continue,
                    Err(error) => return Err(error),
                };
                all.insert(audience, rows);
            }
            Ok((page, all))
        })
    }

    fn retired_rows(&self, archives: Archives<'_>, audience: Audience) -> Result<Vec<RetiredRows>> {
        let part = |id, revision, source| RetiredRows {
            id,
            revision,
            device: self.clone(),
            source,
        };
        let listed = archives.of(audience)?.into_iter();
        let mut all = Vec::from_iter(listed.map(|it| {
            part(
                it.id().to_string(),
                archives.revision_of(&it),
                Source::Listed(it),
            )
        }));
        for content in archives.unarchived(audience)? {
            let rows = archives.named_rows(content)?;
            let content = Vec::from_iter(rows.iter().map(|it| (&it.table, &it.values)));
            let hash = digest("retired rows", &(all.len(), content)).to_string();
            all.push(part(
                format!("waiting-{}", &hash[..16]),
                0,
                Source::Here(rows),
            ));
        }
        Ok(all)
    }
}

impl ArchiveJob for RetiredRows {
    type Outcome = Vec<NamedRow>;

    fn step(&mut self) -> Result<JobStep<Vec<NamedRow>>> {
        match &mut self.source {
            Source::Here(rows) => Ok(JobStep::Done(std::mem::take(rows))),
            Source::Listed(archive) => {
                self.source = Source::Fetching(Fetching::start(&self.device, archive.clone())?);
                Ok(JobStep::Worked)
            }
            Source::Fetching(fetching) => match fetching.poll(&self.device)? {
                None => Ok(JobStep::Waits),
                Some(content) => (self.device.lock()).read(|it| {
                    versions::require_current_app(it)?;
                    Ok(JobStep::Done(it.rows().archives().named_rows(content)?))
                }),
            },
        }
    }

    fn progress(&self) -> ArchiveProgress {
        let total = match &self.source {
            Source::Listed(archive) | Source::Fetching(Fetching { archive, .. }) => {
                archive.offer.rows.into()
            }
            Source::Here(rows) => rows.len() as u64,
        };
        ArchiveProgress { done: 0, total }
    }
}
