//! Reading the log back from the relays, and trying every key on every part.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use circlestore_protocol::{
    self as protocol, Change, Keyring, Position, Rosters, VerifiedEntry,
    message::{Mark, Placed, ToDevice},
};
use rayon::prelude::*;

use super::Founder;
use crate::{
    fleet::{sealing, site::Directory, socket::hello},
    history::{Body, Logged, Part},
};

impl Founder<'_> {
    /// Returns every entry since it last read, up to the head.
    pub async fn read_on(&mut self) -> Result<Vec<Logged>> {
        let mut entries = BTreeMap::new();
        let mut wraps = Vec::new();
        let (pipeline, store, mut read) = (&self.pipeline, self.rosters.id(), self.read);
        let head = self.head().await?;
        let reading = pipeline.persist(async |mut socket, nonce| {
            socket.send([hello(store, &self.identity, nonce, read, read, None)]).await?;
            while read.position < head.position {
                let placed = match pipeline.receive(&mut socket).await? {
                    ToDevice::Rosters { entries, wraps: more } => {
                        wraps.extend(more);
                        entries
                    }
                    ToDevice::Private(entries) => entries,
                    ToDevice::Block(block) => {
                        read = block.through;
                        block.entries
                    }
                    _ => continue,
                };
                // The copy with the circles' parts comes before the block's.
                for Placed { position, entry } in placed {
                    entries.entry(position).or_insert(entry);
                }
            }
            Ok(())
        });
        reading.await.context("cannot read the log back")?;
        entries.retain(|position, _| (self.read.position.next()..=read.position).contains(position));
        self.read = read;
        self.length += entries.values().filter(|it| it.write().is_some_and(|it| it.in_store)).count() as u64;

        for (position, entry) in entries.iter().filter(|(_, entry)| entry.roster().is_some()) {
            let applied =
                self.rosters.verify(entry.clone()).and_then(|it| self.rosters.apply(&it, *position));
            applied.with_context(|| format!("the roster change at {position} may not be there"))?;
        }
        wraps.iter().for_each(|wrap| drop(self.keyring.accept(&self.identity, &self.rosters, wrap)));
        let reader = Reader { rosters: &self.rosters, keyring: &self.keyring, directory: &self.directory };
        entries.into_par_iter().map(|(position, entry)| reader.logged(position, entry)).collect()
    }

    pub fn read_to(&self) -> Mark {
        self.read
    }
}

struct Reader<'a> {
    rosters: &'a Rosters,
    keyring: &'a Keyring,
    directory: &'a Directory,
}

impl Reader<'_> {
    fn logged(&self, position: Position, entry: protocol::Entry) -> Result<Logged> {
        let entry =
            self.rosters.verify(entry).with_context(|| format!("the entry at {position} is forged"))?;
        let body = match &entry.body {
            protocol::Body::Write(write) => Body::Write {
                parts: write.parts().map(|it| self.part(&entry, it)).collect(),
                changes: write.has_changes(),
            },
            protocol::Body::Roster(roster) => {
                let (scope, numbers) =
                    (self.directory.scope(roster.audience), |it| self.directory.user_numbers(it));
                match &roster.change {
                    Change::Add { users, .. } => Body::Add { circle: scope, users: numbers(users) },
                    Change::Remove { users, .. } => Body::Remove { circle: scope, users: numbers(users) },
                    Change::Revoke { users, .. } => Body::Revoke { users: numbers(users) },
                    Change::Open(opening) => Body::Open { scope, epoch: opening.epoch.0 },
                    _ => Body::Other,
                }
            }
        };
        Ok(Logged { position: position.0, name: self.directory.name(entry.author, entry.stamp.id), body })
    }

    /// The header's word on which key sealed the part is not taken.
    fn part(&self, entry: &VerifiedEntry, part: &protocol::Part) -> Part {
        let epochs = 0..self.rosters.epochs(part.audience).map_or(0, |epochs| epochs.next().0);
        let opened = epochs.into_iter().find_map(|epoch| {
            Some((epoch, entry.open(part, self.keyring.get(part.audience, protocol::Epoch(epoch))?)?))
        });
        let changes =
            opened.as_ref().and_then(|(_, body)| sealing::changes(body)).unwrap_or_default().changes;
        let deletes =
            changes.iter().filter(|it| matches!(it, circlestore_rows::Change::Delete { .. })).count();
        let scope = self.directory.scope(part.audience);
        Part { scope, opens_with: opened.map(|(epoch, _)| epoch), deletes: deletes as u32 }
    }
}
