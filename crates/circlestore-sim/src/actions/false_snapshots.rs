//! Snapshots that a dishonest relay lets in, or makes up with someone's help. A device must see
//! through each at once.

use circlestore_protocol::{
    Audience, Body, Change, Composer, Entry, Hash, Intent, Keyring, Position, Rosters,
    SnapshotArchive, SnapshotTerms, message::ToDevice,
};

use rand::{SeedableRng, rngs::StdRng};

use super::forgeries::{accomplice, sign};
use crate::world::World;

/// By someone who may sign one, of another roster than the true one.
pub fn with_a_false_roster(world: &mut World, audience: Audience) -> Option<Entry> {
    let (_, _, mut entry) = true_snapshot(world, audience)?;
    let signer = accomplice(world, |_, id| id == entry.author)?;
    if let Body::Roster(roster) = &mut entry.body
        && let Change::Snapshot(snapshot) = &mut roster.change
    {
        snapshot.roster = Hash::default();
    }
    Some(sign(world, &signer, entry.body))
}

/// A true one, by someone who could not add a member.
pub fn without_the_right(world: &mut World, audience: Audience) -> Option<Entry> {
    let (_, _, entry) = true_snapshot(world, audience)?;
    let signer = accomplice(world, |world, id| !may_sign(world, id, audience))?;
    Some(sign(world, &signer, entry.body))
}

/// One that comes in place of changes, signed by someone whom no line of signers leads to.
pub fn by_an_outsider(world: &mut World, audience: Audience) -> Option<ToDevice> {
    let (mut rosters, mut archive, entry) = true_snapshot(world, audience)?;
    let outsider = accomplice(world, |world, id| match audience {
        Audience::Store => !world.checker.members.is_admin(id),
        Audience::Circle(_) => !world.checker.members.reads(id, audience),
    })?;
    let (position, body) = (Position(world.checker.head() + 1), entry.body.clone());
    let entry = rosters.verify(entry).ok()?;
    archive.apply(&mut rosters, &entry, position).ok()?;
    let mut copy = archive.copy(audience)?;
    copy.line.last_mut()?.entry = sign(world, &outsider, body);
    Some(ToDevice::Snapshots(vec![copy]))
}

fn may_sign(world: &World, id: circlestore::DeviceId, audience: Audience) -> bool {
    let members = &world.checker.members;
    (audience.circle()).map_or_else(|| members.is_admin(id), |it| members.manages(id, it))
}

/// The rosters at the head of the log, and a snapshot that could come next.
fn true_snapshot(
    world: &mut World,
    audience: Audience,
) -> Option<(Rosters, SnapshotArchive, Entry)> {
    let (mut rosters, mut archive) = (Rosters::new(world.store), SnapshotArchive::default());
    for (position, entry) in world
        .checker
        .entries()
        .filter(|(_, it)| it.roster().is_some())
    {
        let entry = entry
            .clone()
            .trust(world.store, rosters.signer(entry).ok()?);
        archive
            .apply(&mut rosters, &entry, Position(position))
            .ok()?;
    }
    let signer = accomplice(world, |world, id| may_sign(world, id, audience))?;
    let composer = Composer {
        identity: &signer,
        rosters: &rosters,
        keyring: &Keyring::default(),
    };
    let terms = SnapshotTerms {
        horizon: rosters.horizon(audience),
        forgets: Vec::new(),
    };
    let intent = Intent::Snapshot { audience, terms };
    let draft = composer
        .change(Default::default(), &intent, &mut StdRng::seed_from_u64(0))
        .ok()?;
    let entry = sign(world, &signer, draft.entry.body);
    Some((rosters, archive, entry))
}
