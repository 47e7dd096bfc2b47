//! Reading the log back from the relays, and trying every key on every part.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result};
use circlestore_protocol::{
    self as protocol, Audience, Change, CircleChange, KeyChange, Keyring, Position, Rosters,
    StoreChange, VerifiedEntry,
    message::{Mark, PositionedEntry, ToDevice},
};
use rayon::prelude::*;

use super::Founder;
use crate::{
    data::Data,
    fleet::{
        sealing,
        site::{Directory, FOUNDER},
    },
    history::{Body, Logged, Modelled, Part},
    model::{Model, OpenedWrite},
};

impl<'a> Founder<'a> {
    /// From now on, gives plain SQLite every write that it makes or reads.
    pub fn start_model(&mut self, data: &'a Data, folder: &Path) -> Result<()> {
        let path = folder.join("model.sqlite");
        self.model = Some(Model::create(
            &path,
            &data.schema,
            data.ddl(),
            &self.directory.circles,
        )?);
        Ok(())
    }

    pub(super) fn give_to_model(&mut self, position: Position, write: &OpenedWrite) -> Result<()> {
        let Some(model) = &mut self.model else {
            return Ok(());
        };
        for audience in model.apply(write)? {
            self.lost_in_model
                .insert((position.0, self.directory.scope(audience)));
        }
        Ok(())
    }

    /// What plain SQLite has made of all that was read.
    pub fn modelled(&self) -> Result<Option<Modelled>> {
        let Some(model) = &self.model else {
            return Ok(None);
        };
        let rows = self.directory.by_scope(&model.contents()?);
        Ok(Some(Modelled {
            lost: self.lost_in_model.clone(),
            rows,
        }))
    }

    /// Returns every entry since it last read, up to the head.
    pub async fn read_on(&mut self) -> Result<Vec<Logged>> {
        // The founder's own writes went to the model when it made them.
        self.read_and_model(|logged| logged.name.device != FOUNDER)
            .await
    }

    /// The same, for a founder that was put aside before any row was written.
    pub async fn read_earlier_runs(&mut self) -> Result<Vec<Logged>> {
        let log = self.read_and_model(|_| true).await?;
        // A run can end between a revocation and the next write.
        self.open_closed(vec![Audience::Store]).await?;
        Ok(log)
    }

    async fn read_and_model(&mut self, is_new: fn(&Logged) -> bool) -> Result<Vec<Logged>> {
        let mut entries = BTreeMap::new();
        let mut wraps = Vec::new();
        let (pipeline, mut read) = (&self.pipeline, self.read);
        let head = self.head().await?;
        let reading = pipeline.persist(async |mut socket, nonce| {
            let hello = pipeline.hello_to_read(&self.identity, nonce, read);
            socket.send([hello]).await?;
            while read.position < head.position {
                let positioned = match pipeline.receive(&mut socket).await? {
                    ToDevice::Rosters {
                        entries,
                        wraps: more,
                        ..
                    } => {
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
                for PositionedEntry { position, entry } in positioned {
                    entries.entry(position).or_insert(entry);
                }
            }
            Ok(())
        });
        reading.await.context("cannot read the log back")?;
        entries
            .retain(|position, _| (self.read.position.next()..=read.position).contains(position));
        self.read = read;
        self.length += entries
            .values()
            .filter(|it| it.write().is_some_and(|it| it.in_store))
            .count() as u64;

        entries.values().for_each(|entry| self.note_stamp(entry));

        for (position, entry) in entries.iter().filter(|(_, entry)| entry.roster().is_some()) {
            let applied = self
                .rosters
                .verify(entry.clone())
                .and_then(|it| self.rosters.apply(&it, *position));
            applied.with_context(|| format!("the roster change at {position} may not be there"))?;
        }
        wraps
            .iter()
            .for_each(|wrap| drop(self.keyring.accept(&self.identity, &self.rosters, wrap)));
        let reader = AuditReader {
            rosters: &self.rosters,
            keyring: &self.keyring,
            directory: &self.directory,
        };
        let opened = entries
            .into_par_iter()
            .map(|(position, entry)| reader.logged(position, entry));
        let mut log = Vec::new();
        for (logged, write) in opened.collect::<Result<Vec<_>>>()? {
            if let Some(write) = write.filter(|_| is_new(&logged)) {
                self.give_to_model(Position(logged.position), &write)?;
            }
            log.push(logged);
        }
        Ok(log)
    }

    /// A device's next entry must follow its last.
    fn note_stamp(&mut self, entry: &protocol::Entry) {
        let number = self.directory.name(entry.author, entry.stamp.id).device;
        let last = match entry.author == self.identity.id() {
            true => Some(&mut self.last),
            false => self.stamps.get_mut(number as usize),
        };
        if let Some(last) = last.filter(|last| last.number < entry.stamp.number) {
            *last = entry.stamp;
        }
    }

    /// Whether a relay has ever said that the log has lost its end.
    pub fn was_parted(&self) -> bool {
        self.pipeline.was_parted()
    }

    pub fn read_to(&self) -> Mark {
        self.read
    }
}

struct AuditReader<'a> {
    rosters: &'a Rosters,
    keyring: &'a Keyring,
    directory: &'a Directory,
}

impl AuditReader<'_> {
    /// Returns the entry's row changes too, if it has any.
    fn logged(
        &self,
        position: Position,
        entry: protocol::Entry,
    ) -> Result<(Logged, Option<OpenedWrite>)> {
        let mut opened = None;
        let entry = self
            .rosters
            .verify(entry)
            .with_context(|| format!("the entry at {position} is forged"))?;
        let roster = self.rosters.store();
        let by_admin = (roster.principal(entry.author)).is_some_and(|it| roster.is_admin(it.user));
        let body = match &entry.body {
            protocol::Body::Write(write) => {
                let (parts, contents): (_, Vec<_>) =
                    write.parts().map(|it| self.part(&entry, it)).unzip();
                opened = write.has_changes().then(|| OpenedWrite {
                    id: entry.stamp.id,
                    by_admin,
                    is_withdrawn: write.kind == protocol::WriteKind::Withdrawn,
                    parts: write.parts().map(|it| it.audience).zip(contents).collect(),
                });
                Body::Write {
                    parts,
                    changes: write.has_changes(),
                }
            }
            protocol::Body::Roster(roster) => {
                let (scope, numbers) = (self.directory.scope(roster.audience), |it| {
                    self.directory.user_numbers(it)
                });
                match &roster.change {
                    Change::Circle(CircleChange::Add { users, .. }) => Body::Add {
                        circle: scope,
                        users: numbers(users),
                    },
                    Change::Circle(CircleChange::Remove { users, .. }) => Body::Remove {
                        circle: scope,
                        users: numbers(users),
                    },
                    Change::Store(StoreChange::Revoke { users, .. }) => Body::Revoke {
                        users: numbers(users),
                    },
                    Change::Key(KeyChange::Open(opening)) => Body::Open {
                        scope,
                        epoch: opening.epoch.0,
                    },
                    _ => Body::Other,
                }
            }
        };
        let name = self.directory.name(entry.author, entry.stamp.id);
        Ok((
            Logged {
                position: position.0,
                name,
                body,
            },
            opened,
        ))
    }

    /// The header's word on which key sealed the part is not taken.
    fn part(
        &self,
        entry: &VerifiedEntry,
        part: &protocol::Part,
    ) -> (Part, circlestore_rows::OpenedPart) {
        let epochs = 0..self
            .rosters
            .epochs(part.audience)
            .map_or(0, |epochs| epochs.next().0);
        let opened = epochs.into_iter().find_map(|epoch| {
            Some((
                epoch,
                entry.open(
                    part,
                    self.keyring.get(part.audience, protocol::Epoch(epoch))?,
                )?,
            ))
        });
        let content = opened
            .as_ref()
            .and_then(|(_, body)| sealing::changes(body))
            .unwrap_or_default();
        let deletes = content
            .changes
            .iter()
            .filter(|it| matches!(it, circlestore_rows::RowChange::Delete { .. }))
            .count();
        let scope = self.directory.scope(part.audience);
        (
            Part {
                scope,
                opens_with: opened.map(|(epoch, _)| epoch),
                deletes: deletes as u32,
            },
            content,
        )
    }
}
