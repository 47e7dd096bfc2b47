//! Reading pins, manifests and disputes. Every reader that followed the log is a witness to each checkpoint.

use circlestore_protocol::{Audience, Chain, DeviceId, Kind, Manifest, Position, VerifiedEntry, Write};

use super::{
    Transfer,
    shelf::{Contents, Shelf},
};
use crate::{
    Error, Event, Result,
    sync::{batch::Batch, body::Body, knowledge::Knowledge},
};

impl Batch<'_> {
    /// The shelf and the chain of an audience that this device holds.
    pub fn shelf(&mut self, audience: Audience) -> Option<(&mut Shelf, &mut Chain)> {
        let Some(circle) = audience.circle() else {
            let progress = &mut self.database.progress;
            return Some((&mut progress.shelf, &mut progress.chain));
        };
        self.unsaved.held.insert(circle);
        self.knowledge.held.get_mut(&circle).map(|held| (&mut held.shelf, &mut held.chain))
    }

    /// Whether the audience was loaded, or is being loaded, from a checkpoint that a reset has made wrong.
    pub fn rests_on_a_voided_checkpoint(&mut self, audience: Audience) -> bool {
        let mut sources = self.shelf(audience).map(|(shelf, _)| shelf.sources.clone()).unwrap_or_default();
        sources.extend(self.knowledge.transfers.get(&audience).into_iter().flat_map(Transfer::manifests));
        sources.into_iter().any(|manifest| self.knowledge.is_voided(audience, manifest))
    }

    /// Brings the list of disputes that this device owes into step with the shelves that have changed.
    pub fn list_disputes(&mut self) {
        let Knowledge { held, disputes, .. } = &mut *self.knowledge;
        disputes.retain(|(audience, _)| {
            audience.circle().is_some_and(|circle| !self.unsaved.held.contains(&circle))
        });
        let circles =
            self.unsaved.held.iter().filter_map(|it| Some((Audience::Circle(*it), &held.get(it)?.shelf)));
        for (audience, shelf) in circles.chain([(Audience::Store, &self.database.progress.shelf)]) {
            disputes.extend(shelf.disputes.iter().map(|manifest| (audience, *manifest)));
        }
    }

    /// Takes in a write that is about a checkpoint. The audience's rows are as of its position.
    pub fn witness(
        &mut self,
        position: Position,
        entry: &VerifiedEntry,
        write: &Write,
        audience: Audience,
        body: &Body,
    ) -> Result<()> {
        if entry.author != self.identity.id() {
            self.session.publisher.yield_to_another(audience);
        }
        match &write.kind {
            Kind::Changes | Kind::Withdrawn => Ok(()),
            Kind::Pin => self.read_pin(position, entry.author, audience),
            Kind::Manifest(manifest) => self.read_manifest(position, entry.author, audience, manifest, body),
            Kind::Dispute(manifest) => self.read_dispute(position, audience, *manifest),
        }
    }

    fn read_pin(&mut self, position: Position, author: DeviceId, audience: Audience) -> Result<()> {
        let state = self.database.rows.digest(audience)?;
        if let Some((shelf, chain)) = self.shelf(audience) {
            shelf.pins.insert(author, (position, Contents::claim(state, chain)));
        }
        if author == self.identity.id() { self.close_checkpoint(audience, position, state) } else { Ok(()) }
    }

    fn read_manifest(
        &mut self,
        position: Position,
        author: DeviceId,
        audience: Audience,
        manifest: &Manifest,
        body: &Body,
    ) -> Result<()> {
        if author == self.identity.id() {
            self.session.publisher.published(audience);
            let (through, is_base, bytes) = (manifest.through, manifest.from.is_none(), manifest.bytes());
            self.events.push(Event::Published { audience, through, is_base, bytes });
        }
        let user = self.knowledge.user_of(author);
        let is_voided = self.knowledge.is_voided(audience, position);
        let Some((shelf, _)) = self.shelf(audience).filter(|_| !is_voided) else { return Ok(()) };
        let own =
            shelf.pins.remove(&author).filter(|(pin, _)| *pin == manifest.through).map(|(_, claim)| claim);
        let agrees = |contents: &&Contents| {
            own.is_none_or(|own| own == Contents::claim(contents.digest, &contents.chain))
        };
        let Some(contents) = body.contents().filter(agrees) else {
            shelf.dispute(position);
            self.events.push(Event::Trouble(
                Error::Diverged { audience, position: manifest.through, publisher: author }.into(),
            ));
            return Ok(());
        };
        shelf.schedule.note(manifest, contents, user);
        let oldest_start = shelf.schedule.oldest_start();
        self.database.rows.forget_changes(audience, oldest_start)?;
        if audience == Audience::Store {
            self.session
                .publisher
                .consider(self.knowledge.held.keys().map(|circle| Audience::Circle(*circle)));
            if manifest.from.is_none() {
                self.prune_ledger()?;
            }
        }
        Ok(())
    }

    /// Keeps what the circles that are loading here still need, and on a keeper, what its next tiers will carry.
    pub(super) fn prune_ledger(&mut self) -> Result<()> {
        let schedule = &self.database.progress.shelf.schedule;
        let (horizon, oldest_start) = (schedule.ledger_after, schedule.oldest_start());
        let loads = self.knowledge.loads().map(|(_, _, load)| load.through);
        let tiers = self.database.rows.tracked_since(Audience::Store)?.map(|_| oldest_start);
        Ok(self.database.rows.prune_ledger(loads.chain(tiers).fold(horizon, Position::min))?)
    }

    /// A disputed checkpoint is believed no longer. Whoever loaded it starts again, by the route that the relay has left.
    fn read_dispute(&mut self, position: Position, audience: Audience, manifest: Position) -> Result<()> {
        self.session.publisher.calm_down(audience);
        let Some((shelf, _)) = self.shelf(audience) else { return Ok(()) };
        shelf.disputes.retain(|disputed| *disputed != manifest);
        shelf.schedule.start_over();
        if !shelf.sources.contains(&manifest) || position <= shelf.heeded {
            return Ok(());
        }
        shelf.heeded = position;
        self.events.push(Event::Trouble(Error::BadCheckpoint(audience).into()));
        match audience {
            Audience::Store => self.replay_store(),
            Audience::Circle(circle) => self.reload(circle, None),
        }
    }
}
