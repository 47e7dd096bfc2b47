//! The epoch keys that one device holds.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Audience, AudienceKey, CryptoRng, Epoch, EpochRecord, Epochs, Identity, KeyLink, Rosters,
    SealPurpose, Sealed, Wrap, limits,
};

/// Keys that have passed their commitments.
#[derive(Debug, Clone, Default)]
pub struct Keyring(BTreeMap<(Audience, Epoch), AudienceKey>);

impl Keyring {
    /// The key of an epoch.
    pub fn get(&self, audience: Audience, epoch: Epoch) -> Option<&AudienceKey> {
        self.0.get(&(audience, epoch))
    }

    /// The audience's latest key that is here.
    pub fn latest(&self, audience: Audience) -> Option<(Epoch, &AudienceKey)> {
        self.latest_first(audience).next()
    }

    /// The audience's keys that no later one here leads back to, latest first. Among honest members
    /// there is one.
    pub fn loose_ends(&self, audience: Audience, rosters: &Rosters) -> Vec<(Epoch, &AudienceKey)> {
        (rosters.epochs(audience)).map_or(Vec::new(), |epochs| self.loose_ends_in(audience, epochs))
    }

    /// The links that join up the back chain of these epochs, as far as this keyring can.
    pub(crate) fn mend(
        &self,
        audience: Audience,
        epochs: &Epochs,
        rng: &mut impl CryptoRng,
    ) -> Vec<KeyLink> {
        let link = |(earlier, key): (Epoch, &AudienceKey)| {
            let mut later = self
                .0
                .range((audience, earlier)..=(audience, Epoch(u32::MAX)))
                .skip(1);
            let ((_, later), sealing) = later.find(|((_, epoch), _)| {
                let record = epochs.get(*epoch);
                record.is_some_and(|it| it.back.len() < limits::BACK_LINKS)
            })?;
            Some(KeyLink {
                later: *later,
                earlier,
                sealed: sealing.seal(SealPurpose::BackChain, key.as_bytes(), rng),
            })
        };
        let ends = self.loose_ends_in(audience, epochs).into_iter();
        let mut links: Vec<_> = ends.filter_map(link).collect();
        links.dedup_by_key(|link| link.later);
        links
    }

    /// Drops the keys of the epochs that an audience's roster has forgotten, and returns which.
    pub fn forget_old(&mut self, audience: Audience, epochs: &Epochs) -> Vec<Epoch> {
        let held = self.latest_first(audience).map(|(epoch, _)| epoch);
        let old: Vec<_> = held.filter(|epoch| epochs.has_forgotten(*epoch)).collect();
        for epoch in &old {
            self.0.remove(&(audience, *epoch));
        }
        old
    }

    fn loose_ends_in(&self, audience: Audience, epochs: &Epochs) -> Vec<(Epoch, &AudienceKey)> {
        let (mut ends, mut reached) = (Vec::new(), BTreeSet::new());
        let is_remembered = |(epoch, _): &(Epoch, _)| epochs.get(*epoch).is_some();
        for (epoch, key) in self.latest_first(audience).filter(is_remembered) {
            if !reached.contains(&epoch) {
                ends.push((epoch, key));
            }
            let links = epochs.get(epoch).into_iter();
            let links = links.flat_map(|record| earlier_keys(record, key));
            let true_links =
                links.filter(|(earlier, found)| self.get(audience, *earlier) == Some(found));
            reached.extend(true_links.map(|(earlier, _)| earlier));
        }
        ends
    }

    fn latest_first(&self, audience: Audience) -> impl Iterator<Item = (Epoch, &AudienceKey)> {
        let held = self
            .0
            .range((audience, Epoch(0))..=(audience, Epoch(u32::MAX)));
        held.rev().map(|((_, epoch), key)| (*epoch, key))
    }

    /// Every key held.
    pub fn iter(&self) -> impl Iterator<Item = (Audience, Epoch, &AudienceKey)> {
        self.0
            .iter()
            .map(|((audience, epoch), key)| (*audience, *epoch, key))
    }

    /// Takes back a key that [`Self::accept`] checked earlier.
    pub fn restore(&mut self, audience: Audience, epoch: Epoch, key: AudienceKey) {
        self.0.insert((audience, epoch), key);
    }

    /// Drops the keys, from an epoch on, whose epochs the rosters commit to other keys. Returns which.
    pub fn drop_false_keys(
        &mut self,
        rosters: &Rosters,
        audience: Audience,
        from: Epoch,
    ) -> Vec<Epoch> {
        let is_false = |&(_, epoch): &(Audience, Epoch), key: &mut AudienceKey| {
            let record = rosters.epochs(audience).and_then(|it| it.get(epoch));
            record.is_some_and(|it| it.commitment != key.commitment(audience, epoch))
        };
        let range = (audience, from)..=(audience, Epoch(u32::MAX));
        let dropped = self.0.extract_if(range, is_false);
        dropped.map(|((_, epoch), _)| epoch).collect()
    }

    /// Drops all of an audience's keys.
    pub fn forget(&mut self, audience: Audience) {
        self.0.retain(|(held, _), _| *held != audience);
    }

    /// Opens a wrap and follows the back chain from it. Returns the epochs gained: none, if the
    /// wrap is bad.
    pub fn accept(&mut self, identity: &Identity, rosters: &Rosters, wrap: &Wrap) -> Vec<Epoch> {
        let audience = wrap.audience;
        let mut gained = Vec::new();
        let mut next = match wrap.is_spare() {
            true => wrap.open_spare(identity),
            false => Vec::from_iter(wrap.open(identity).map(|key| (wrap.epoch, key))),
        };
        while let Some((epoch, key)) = next.pop() {
            let Some(record) = rosters
                .epochs(audience)
                .and_then(|epochs| epochs.get(epoch))
            else {
                continue;
            };
            if self.get(audience, epoch).is_some()
                || key.commitment(audience, epoch) != record.commitment
            {
                continue;
            }
            next.extend(earlier_keys(record, &key));
            self.restore(audience, epoch, key);
            gained.push(epoch);
        }
        gained
    }

    /// Opens a name or a schema.
    pub fn text(
        &self,
        audience: Audience,
        epoch: Epoch,
        purpose: SealPurpose,
        sealed: &Sealed,
    ) -> Option<String> {
        self.get(audience, epoch)?.open_text(purpose, sealed)
    }
}

/// What an epoch's key opens of the back chain, as yet unchecked.
fn earlier_keys(
    record: &EpochRecord,
    key: &AudienceKey,
) -> impl Iterator<Item = (Epoch, AudienceKey)> {
    record.back.iter().filter_map(|(earlier, sealed)| {
        Some((
            *earlier,
            AudienceKey::from_slice(&key.open(SealPurpose::BackChain, sealed)?)?,
        ))
    })
}
