//! Signing a device's first entry, and keeping what its code was shown.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, AudienceKey, Change, Composer, Denial, Epoch, Intent, Keyring, Position, Rosters,
    Stamp, Start, StoreFormat, Submission, Unready, WriteId,
};

use crate::{
    Error, Result, Tampering,
    storage::{Durability, Sql, WITHOUT_CONSENT, stamped_changes},
    sync::{
        batch::Batch,
        inbound::shown_rosters::Invited,
        receive::{rosters, welcome::SENT_JOIN},
        replica::Replica,
    },
};

/// The entry that founds the store.
pub(super) fn founding(
    replica: &Replica,
    (name, schema): (String, String),
    has_rows: bool,
    first_key: &[u8],
) -> Result<Submission> {
    let (rosters, mut keyring) = (Rosters::new(replica.device.store()), Keyring::default());
    if let Some(key) = AudienceKey::from_slice(first_key) {
        keyring.restore(Audience::Store, Epoch(0), key);
    }
    let start = match replica.device.lock().get(WITHOUT_CONSENT)? {
        Some(true) => Start::WithoutConsent {
            format: StoreFormat::NEWEST,
            has_rows,
        },
        Some(false) | None => Start::new(StoreFormat::NEWEST, has_rows),
    };
    first_entry(
        replica,
        &rosters,
        &keyring,
        &Intent::Found {
            name,
            schema,
            start,
        },
    )
}

/// The join, built on what the code has been shown. `None` if the device needs none.
pub(super) fn join(replica: &mut Replica, invited: &Invited) -> Result<Option<Submission>> {
    if let Some(enrolment) = replica.device.settings()?.enrolment {
        enrolment.check_code(&invited.rosters, invited.code.id())?;
    }
    // It has joined with an earlier code, and came only for this one's list.
    if replica.sync_state.rosters.expected().awaits_its_list()
        && (invited.rosters.store().principal(replica.identity.id())).is_some()
    {
        return replica
            .transact(|batch| keep_expected(batch, invited))
            .map(|()| None);
    }
    let proof = invited.code.sign(Change::join_proof(
        replica.device.store(),
        &replica.identity.keys(),
    ));
    let join = Intent::Join {
        invite: invited.code.id(),
        proof,
    };
    let submission = first_entry(replica, &invited.rosters, &invited.keyring, &join)?;
    inherit(replica, invited, &submission)?;
    Ok(Some(submission))
}

/// Keeps the rosters that were verified as the code, so that a large one is not downloaded and
/// verified twice.
///
/// The join has been admitted, so the user is still in every circle that the code saw her in.
pub(super) fn adopt(
    replica: &mut Replica,
    Invited {
        rosters,
        head,
        terms,
        first_schema,
        ..
    }: Invited,
) -> Result<()> {
    if replica
        .sync_state
        .rosters
        .chain(Audience::Store)
        .is_some_and(|chain| chain.last() > Position::START)
    {
        return Ok(());
    }
    replica.transact(|batch| {
        batch
            .database
            .keys()
            .keep_first_schema(&first_schema.ok_or(Tampering::Nonsense)?)?;
        batch.database.keys().keep_rosters(&rosters)?;
        stamped_changes::keep_terms(batch.database, &terms.unwrap_or_default())?;
        (
            batch.sync_state.rosters,
            batch.database.progress_mut().roster,
        ) = (rosters, head);
        batch.sync_state.freshly_pruned.insert(Audience::Store);
        // An earlier try may have been shown other rosters.
        drop_all_false_keys(batch)
    })
}

/// The join hands on only the newest keys, and the relay then deletes the code's wraps. If a
/// dishonest member has broken the back chain, nobody may be left to give the older ones again.
fn inherit(replica: &mut Replica, invited: &Invited, join: &Submission) -> Result<()> {
    replica.transact_with(Durability::Durable, |batch| {
        batch.database.put(SENT_JOIN, join)?;
        // If no receipt comes, the device reads the rosters again as itself, and must then pass what the code has passed.
        keep_expected(batch, invited)?;
        batch
            .database
            .keys()
            .note_code_used(batch.database.unix_ms())?;
        for (audience, epoch, key) in invited.keyring.iter() {
            batch.database.keys().keep_key(audience, epoch, key)?;
            (batch.sync_state.keyring).restore(audience, epoch, key.clone());
        }
        drop_all_false_keys(batch)
    })
}

fn keep_expected(batch: &mut Batch<'_>, invited: &Invited) -> Result<()> {
    let expected = invited.rosters.expected();
    batch.sync_state.rosters.expect(expected.clone());
    batch.database.keys().keep_expected_circles(expected)
}

fn drop_all_false_keys(batch: &mut Batch<'_>) -> Result<()> {
    let audiences = BTreeSet::from_iter(batch.sync_state.keyring.iter().map(|(it, ..)| it));
    (audiences.into_iter()).try_for_each(|it| rosters::drop_false_keys(batch, it, Epoch(0)))
}

fn first_entry(
    replica: &Replica,
    rosters: &Rosters,
    keyring: &Keyring,
    intent: &Intent,
) -> Result<Submission> {
    let composer = Composer {
        identity: &replica.identity,
        rosters,
        keyring,
    };
    let stamp = Stamp::first(WriteId(replica.device.random().bytes()));
    composer
        .change(stamp, intent, &mut replica.device.random())
        .and_then(|it| Ok(it.check_size().map(|()| it)?))
        .map_err(|unready| match unready {
            Unready::Denied(Denial::Rejected(rejection)) => rejection.into(),
            _ => Error::RelayUnreachable("the enrolment raced an earlier try".into()),
        })
}
