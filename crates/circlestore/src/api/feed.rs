//! The change feed: every confirmed change of a row, once and in order, for a copy in another system.

use circlestore_protocol::{Audience, limits};
use circlestore_rows::{Feed, FeedCursor, FeedPage};

use crate::{
    Device, Error, Result,
    storage::{Database, old_copy::versions, rebase, suspension},
};

/// How many audiences one read replaces or hides at most. It holds the write lock meanwhile.
const AUDIENCES_A_READ: u32 = 512;

/// SQL about an `audience`.
const IS_LOADING: &str =
    "EXISTS (SELECT 1 FROM circlestore_circles WHERE id = audience AND state <> 'ready')";

/// Which batches [`Device::feed`] gives.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FeedQuery {
    /// Those after this cursor, in place of the last one that was acknowledged. It fails as
    /// `UnknownCursor` if the consumer cannot go on from there.
    pub after: Option<FeedCursor>,
    /// No more than so many. A page also ends at about a megabyte.
    pub limit: Option<usize>,
}

impl Device {
    /// The next batches for the consumer with this name. It uses no network, and gives the same batches
    /// again until they are [acknowledged](Self::ack_feed).
    ///
    /// The first call creates the consumer, which starts with the schema and all confirmed rows. From then
    /// on the device records every confirmed change for it, in whichever process syncs. To hear of new
    /// batches, [watch](Self::watch) its row of `circlestore_feeds`.
    ///
    /// A suspended device gives a `hidden` batch for each audience, and after those fails as `Suspended`.
    /// For an app that is [too old for the schema](Self::set_app_schema) it fails as `UpdateNeeded`, and the batches wait.
    ///
    /// ```no_run
    /// # let device = circlestore::Device::open("ada".as_ref(), Default::default())?;
    /// for batch in device.feed("payroll", Default::default())?.batches {
    ///     println!("{}: {:?}", batch.kind.name(), batch.changes);
    ///     device.ack_feed("payroll", batch.cursor)?;
    /// }
    /// # Ok::<(), circlestore::Error>(())
    /// ```
    pub fn feed(&self, name: &str, query: FeedQuery) -> Result<FeedPage> {
        self.feed_and(name, query, |_, page| Ok(page))
    }

    /// As [`Self::feed`], for a caller that must read more of the same moment.
    pub(super) fn feed_and<T>(
        &self,
        name: &str,
        query: FeedQuery,
        then: impl Fn(&Database, FeedPage) -> Result<T>,
    ) -> Result<T> {
        check_name(name)?;
        let page = |feed: &Feed<'_>| feed.page(query.after, query.limit.unwrap_or(usize::MAX));
        let ready = self.lock().read(|database| {
            if suspension::is_suspended(database)? {
                return Ok(None);
            }
            versions::require_current_app(database)?;
            Ok(match database.rows().feed(name)? {
                Some(feed) if feed.is_durable() && due(database, &feed, 1)?.is_empty() => {
                    Some(then(database, with_loading(page(&feed)?, &feed)?)?)
                }
                Some(_) | None => None,
            })
        })?;
        if let Some(page) = ready {
            return Ok(page);
        }
        // The fold's commits do not wait for the disk. This one does, so that no power cut can take back a
        // batch that a consumer has seen.
        self.write(|database| {
            if suspension::is_suspended(database)? {
                let mut feed = database.rows().feed(name)?.ok_or(Error::Suspended)?;
                feed.hide_all(database.rows_position()?)?;
                feed.note_durable()?;
                let page = Some(page(&feed)?).filter(|it| it.more || !it.batches.is_empty());
                return then(database, page.ok_or(Error::Suspended)?);
            }
            versions::require_current_app(database)?;
            // A cursor that is not this consumer's must fail before any long work.
            database
                .rows_mut()
                .feed_or_new(name)?
                .page(query.after, 0)?;
            self.bring_up_to_date(database, name)?;
            database.rows_mut().feed_or_new(name)?.note_durable()?;
            let feed = existing(database, name)?;
            let mut page = page(&feed)?;
            page.more |= !due(database, &feed, 1)?.is_empty();
            then(database, with_loading(page, &feed)?)
        })
    }

    /// Says, durably, that the consumer has handled the batch with this cursor and all before it.
    /// Repeating the latest does no harm. An earlier one fails as `UnknownCursor`, since the batches after it are gone.
    pub fn ack_feed(&self, name: &str, cursor: FeedCursor) -> Result<()> {
        self.write(|database| Ok(existing(database, name)?.acknowledge(cursor)?))
    }

    /// Sets how many bytes of unacknowledged changes are kept for a consumer, which it creates if need be.
    /// Beyond that the consumer starts again, with all rows. The default is 256 MiB.
    pub fn set_feed_bound(&self, name: &str, bytes: u64) -> Result<()> {
        check_name(name)?;
        self.write(|database| Ok(database.rows_mut().feed_or_new(name)?.set_bound(bytes)?))
    }

    /// Removes a consumer, and all that is recorded for it. Returns whether there was one.
    pub fn drop_feed(&self, name: &str) -> Result<bool> {
        self.write(|database| {
            let was_there = database.rows_mut().drop_feed(name)?;
            self.note_in_receipt(|| was_there.to_string());
            Ok(was_there)
        })
    }

    fn bring_up_to_date(&self, database: &mut Database, name: &str) -> Result<()> {
        let (position, mut feed) = (database.rows_position()?, existing(database, name)?);
        let mut replaced = Vec::new();
        for audience in due(database, &feed, AUDIENCES_A_READ)? {
            match is_lost(database, audience)? {
                true => feed.hide(audience, position)?,
                false => replaced.push(audience),
            }
        }
        if !replaced.is_empty() {
            self.leave_former_id(database)?;
            rebase::take_writes_off(database)?;
            existing(database, name)?.replace(&replaced, position)?;
            rebase::put_writes_back(database, self.id())?;
        }
        Ok(())
    }
}

/// The stale audiences about which a consumer can be told now. The others are still loading.
fn due(database: &Database, feed: &Feed<'_>, limit: u32) -> Result<Vec<Audience>> {
    let is_loading = database.rows().schema().is_none() || database.is_reading_again()?;
    if is_loading && !database.progress().revoked {
        return Ok(Vec::new());
    }
    Ok(feed.stale_where(&format!("NOT {IS_LOADING}"), limit)?)
}

fn with_loading(page: FeedPage, feed: &Feed<'_>) -> Result<FeedPage> {
    let loading = feed.stale_where(IS_LOADING, u32::MAX)?;
    Ok(FeedPage { loading, ..page })
}

fn is_lost(database: &Database, audience: Audience) -> Result<bool> {
    Ok(match audience {
        Audience::Store => database.progress().revoked,
        Audience::Circle(circle) => database.directory().circle_state(circle)?.is_none(),
    })
}

fn existing<'a>(database: &'a Database, name: &str) -> Result<Feed<'a>> {
    let feed = database.rows().feed(name)?;
    Ok(feed.ok_or(circlestore_rows::Error::UnknownCursor)?)
}

fn check_name(name: &str) -> Result<()> {
    let fits = (1..=limits::NAME_BYTES).contains(&name.len());
    fits.then_some(()).ok_or(Error::BadName)
}
