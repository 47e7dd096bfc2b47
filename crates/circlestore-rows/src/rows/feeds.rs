//! The ways in to [the change feed](crate::state::feed).

use std::collections::BTreeSet;

use circlestore_protocol::Audience;
use rusqlite::TransactionState;

use crate::{
    Feed, Result, Rows,
    state::{feed, tables::Tables},
};

impl Rows {
    /// The tables that consumers change, and that no log gives again.
    pub const FEED_TABLES: [&str; 3] = feed::CARRIED;

    /// The feed of the consumer with this name, if there is one.
    pub fn feed(&self, name: &str) -> Result<Option<Feed<'_>>> {
        Feed::find(self.tables(), name)
    }

    /// The same, after creating the consumer if there is none.
    pub fn feed_or_new(&mut self, name: &str) -> Result<Feed<'_>> {
        let tables = Tables::new(&self.connection, &self.catalog);
        if let Some(feed) = Feed::find(tables, name)? {
            return Ok(feed);
        }
        let mut random = [0; 4];
        self.entropy.fill(&mut random);
        let feed = Feed::create(tables, name, u32::from_le_bytes(random))?;
        self.schema_version = None;
        self.fold.feed.look_for_consumers(&self.connection)?;
        Ok(feed)
    }

    /// Removes a consumer with all its records. Returns whether there was one.
    pub fn drop_feed(&mut self, name: &str) -> Result<bool> {
        let Some(feed) = self.feed(name)? else {
            return Ok(false);
        };
        feed.remove()?;
        self.schema_version = None;
        self.fold.feed.look_for_consumers(&self.connection)?;
        // Later purges will pass this table over.
        if !self.fold.feed.has_consumers() {
            self.scrub(feed::RECORDS)?;
        }
        Ok(true)
    }

    /// Whether the change feed has any consumer.
    pub fn has_feed_consumers(&self) -> bool {
        self.fold.feed.has_consumers()
    }

    /// Whether a consumer gets the store's writes one by one, and would miss those that a load passes over.
    pub fn is_store_fed(&self) -> Result<bool> {
        Ok(self.fold.feed.has_consumers() && Feed::any_follows_the_store(self.tables())?)
    }

    /// Consumers get a replacement for each audience that a staging copy changes. Until this is called with `None`, that
    /// holds only for these audiences, since the original has recorded the same changes in the others.
    pub fn replace_for_feeds_only(&mut self, audiences: Option<BTreeSet<Audience>>) {
        self.fold.feed.only_replaced = audiences;
    }

    /// Erases what consumers have yet to acknowledge of an audience that the device has lost.
    pub fn hide_from_feeds(&mut self, audience: Audience) -> Result<()> {
        self.fold.feed.note_access_lost(&self.connection, audience)
    }

    /// Follows a change to an audience's confirmed rows that has passed through no fold.
    pub(crate) fn note_unrecorded(&mut self, audience: Audience) -> Result<()> {
        self.fold.feed.note_unrecorded(&self.connection, audience)
    }

    pub(super) fn flush_feeds(&mut self) -> Result<()> {
        if self.fold.feed.has_consumers()
            && self.connection.transaction_state(Some("main"))? == TransactionState::Write
        {
            (self.fold.feed).flush(Tables::new(&self.connection, &self.catalog))?;
        }
        Ok(())
    }
}
