//! A relay that lies about the order of entries, which it may choose, or about what it has.

use circlestore::{Device, Position};
use circlestore_protocol::{Denial, Entry, Rosters, message::ToRelay};

use crate::stage::Stage;

/// What a reader makes of the log if the relay holds back the entry that `device` is about to send, and first admits
/// the revocation of `stolen`. The relay keeps the entry's wraps, of which one is the stolen device's.
fn judge_after_revoking(stage: &mut Stage, device: &Device, stolen: &Device) -> Result<(), Denial> {
    let mut held = None::<Entry>;
    let _ = stage.sync_with(device, |_, messages| {
        for message in messages.extract_if(.., |message| matches!(message, ToRelay::Submit { .. })) {
            let ToRelay::Submit { submission, .. } = message else { continue };
            assert!(submission.wraps.iter().any(|wrap| wrap.recipient == stolen.id()));
            held = Some(submission.entry);
        }
    });
    let ada = stage.ada.clone();
    ada.revoke(&[], &[stolen.id()]).unwrap();
    stage.sync(&[&ada]);

    let (mut rosters, log) = (Rosters::new(ada.store()), stage.engine.filings(ada.store()));
    let changes = log.iter().filter(|filing| filing.record.entry.roster().is_some());
    let changes = changes.map(|filing| (filing.record.entry.clone(), filing.record.position()));
    changes
        .chain([(held.unwrap(), Position(log.len() as u64 + 1))])
        .try_for_each(|(entry, position)| rosters.apply(&rosters.verify(entry)?, position))
}

#[test]
fn a_relay_cannot_move_an_add_behind_the_revocation_of_a_device_that_it_has_a_wrap_for() {
    let mut stage = Stage::new();
    let (ben, cleo) = (stage.hire("Ben"), stage.hire("Cleo"));
    let stolen = stage.link(&ben);
    stage.sync(&[&stolen]);
    let circle = stage.circle(&cleo, &[]);
    cleo.add_members(circle, &[ben.user().unwrap()], false).unwrap();
    assert_eq!(judge_after_revoking(&mut stage, &cleo, &stolen), Err(Denial::Stale));
}

#[test]
fn a_relay_cannot_move_a_new_circle_behind_the_revocation_of_a_device_that_it_has_a_wrap_for() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let stolen = stage.link(&ben);
    stage.sync(&[&stolen]);
    ben.create_circle("Private").unwrap();
    assert_eq!(judge_after_revoking(&mut stage, &ben, &stolen), Err(Denial::Stale));
}
