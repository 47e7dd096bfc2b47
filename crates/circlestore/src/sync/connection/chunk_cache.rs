//! Fetching chunks through the HTTP cache that a relay names, instead of on the connection.
//!
//! This sits underneath the load, which only ever asks the relay for chunks. A driver that can speak
//! HTTP diverts those requests, and hands in the answers. The cache is not trusted: if it fails once,
//! in any way, the requests go to the relay after all, and only the relay's answer can count against
//! a checkpoint.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Chunk, ChunkGrant, ChunkPath, Hash, Identity, StoreId, message::ToRelay,
};

use crate::sync::inbound::messages::{InboundAction, InboundMessage, Verified};

/// As many as a browser opens connections to one host.
const AT_ONCE: usize = 6;
/// How long a cache that has failed is left alone.
const AVOID_MS: u64 = 60_000;

/// One HTTP `GET` for a driver to make. It follows no redirect, and sends no cookie.
#[derive(Debug, Clone)]
pub struct ChunkFetch {
    /// What to give [`crate::Syncer::fetched`] with the answer.
    pub hash: Hash,
    /// Where to ask.
    pub url: String,
    /// The value of the `Authorization` header.
    pub authorization: String,
}

impl ChunkFetch {
    /// How long the cache may stay silent, before its answer or in it.
    pub const PATIENCE: Duration = Duration::from_secs(5);
    /// How long a whole answer may take, so that a trickle cannot hold up a load for ever.
    pub const LONGEST: Duration = Duration::from_secs(60);
}

#[derive(Default)]
pub(in crate::sync) struct CacheFetches {
    url: Option<String>,
    /// The session's unanswered requests. The first `started` are on their way to the cache.
    requests: VecDeque<(Audience, Hash)>,
    started: usize,
    avoid_until: u64,
}

impl CacheFetches {
    /// A session's requests end with it, and the next may be with another relay.
    pub fn end_session(&mut self) {
        *self = Self {
            avoid_until: self.avoid_until,
            ..Self::default()
        };
    }

    /// Takes the URL that the relay at `relay` has named. A device that speaks TLS to its relay does
    /// not show which chunks it reads in the clear, nor let the relay point it at a plain server.
    pub fn name(&mut self, url: &str, relay: &str) {
        let is_allowed = url.starts_with("https://")
            || (url.starts_with("http://") && !relay.starts_with("wss:"));
        self.url = (is_allowed && !url.contains(['?', '#'])).then(|| url.to_owned());
    }

    pub fn is_in_use(&self, now_ms: u64) -> bool {
        self.url.is_some() && now_ms >= self.avoid_until
    }

    /// Returns whether the cache had been asked for the chunk.
    fn finish(&mut self, hash: Hash) -> bool {
        let mut started = self.requests.iter().take(self.started);
        let found = started.position(|(_, it)| *it == hash);
        found
            .inspect(|index| {
                self.requests.remove(*index);
                self.started -= 1;
            })
            .is_some()
    }

    fn was_asked(&self, hash: Hash) -> bool {
        self.requests
            .iter()
            .take(self.started)
            .any(|(_, it)| *it == hash)
    }

    /// As [`crate::Syncer::divert_to_cache`]. `unix_ms` is the relay's time of day.
    pub fn divert(
        &mut self,
        now_ms: u64,
        outgoing: &mut Vec<ToRelay>,
        store: StoreId,
        identity: &Identity,
        unix_ms: u64,
    ) -> Vec<ChunkFetch> {
        let Some(url) = self.url.as_ref().filter(|_| self.is_in_use(now_ms)) else {
            let requests = self.requests.drain(..);
            outgoing.extend(requests.map(|(audience, hash)| ToRelay::GetChunk { audience, hash }));
            self.started = 0;
            return Vec::new();
        };
        outgoing.retain(|message| match *message {
            ToRelay::GetChunk { audience, hash } => {
                self.requests.push_back((audience, hash));
                false
            }
            _ => true,
        });

        let due = self.started..self.requests.len().min(AT_ONCE);
        self.started = due.end;
        let fetch = |&(audience, hash): &(Audience, Hash)| {
            let path = ChunkPath {
                store,
                audience,
                hash,
            };
            ChunkFetch {
                hash,
                url: format!("{url}{path}"),
                authorization: ChunkGrant::sign(identity, &path, unix_ms).to_header(),
            }
        };
        self.requests.range(due).map(fetch).collect()
    }

    /// Returns the chunks that were asked for and are sound.
    pub fn take_answers(
        &mut self,
        now_ms: u64,
        answers: Vec<(Hash, Option<Bytes>)>,
    ) -> Vec<InboundMessage<Verified>> {
        let mut steps = Vec::new();
        for (hash, body) in answers {
            let sound = body.filter(|body| Chunk::of(body).hash == hash);
            if sound.is_some() && self.finish(hash) {
                steps.push(InboundMessage {
                    action: InboundAction::Chunk(hash, sound),
                    entries: Vec::new(),
                });
            } else if self.was_asked(hash) {
                tracing::warn!("the cache did not give a chunk, so the relay is asked instead");
                self.avoid_until = now_ms + AVOID_MS;
            }
        }
        steps
    }
}
