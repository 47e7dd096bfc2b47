//! A second admin's consent, and the ways round it that one admin might try.

use circlestore_protocol::{Rejection::*, *};

use crate::log::*;

/// Ada and Eve are admins, and each may revoke two users alone.
fn with_consent() -> (Log, usize, [usize; 4]) {
    let mut log = Log::new();
    let (eve, users) = (log.enrol(true), [(); 4].map(|()| log.enrol(false)));
    log.change(ADA, require(Some(2))).unwrap();
    (log, eve, users)
}

fn require(above: Option<u32>) -> Intent {
    Intent::Set(Setting::Consent(above))
}

fn revocation(log: &Log, whom: usize) -> Motion {
    Motion::Revoke {
        users: vec![log.user(whom)],
        devices: Vec::new(),
    }
}

#[test]
fn one_admin_cannot_get_rid_of_another_by_any_route() {
    let (mut log, eve, [puppet, ..]) = with_consent();
    let paper = log.code(eve, |keys| Intent::PaperKey { keys }).unwrap();
    for intent in [
        log.revoke(eve),
        log.revoke_device(eve),
        log.revoke_device(paper),
        log.set_admin(eve, false),
        log.set_admin(puppet, true),
        require(None),
        require(Some(3)),
    ] {
        assert_eq!(
            log.change(ADA, intent.clone()),
            rejected(NeedsConsent),
            "{intent:?}"
        );
    }
    assert_eq!(log.replacement(ADA, eve), rejected(NeedsConsent));
    assert_eq!(log.invite(ADA, true), rejected(NeedsConsent));
    assert_eq!(log.change(ADA, require(Some(1))), Ok(()));
}

#[test]
fn consent_must_be_another_admins_and_for_the_same_change() {
    let (mut log, eve, [bob, cy, ..]) = with_consent();
    let motion = Motion::Admin {
        user: log.user(bob),
        granted: true,
    };
    log.change(ADA, Intent::Propose(motion.clone())).unwrap();
    let proposal = log.head();
    let second_device = log.link(ADA);
    let second_device = log.join(second_device).unwrap();
    assert_eq!(
        log.change(second_device, motion.clone().into()),
        rejected(NeedsConsent)
    );
    assert_eq!(
        log.change(cy, motion.clone().into()),
        rejected(NotPermitted)
    );
    assert_eq!(
        log.change(eve, log.set_admin(cy, true)),
        rejected(NeedsConsent)
    );
    assert_eq!(
        log.change(eve, Intent::Retract(proposal)),
        rejected(NotPermitted)
    );
    assert_eq!(log.change(eve, motion.into()), Ok(()));
    assert_eq!(log.rosters.store().consent().proposals(), []);
}

#[test]
fn small_revocations_and_replacements_add_up_until_another_admin_consents() {
    let (mut log, eve, [bob, cy, dee, fay]) = with_consent();
    let tablet = log.link(bob);
    let tablet = log.join(tablet).unwrap();
    log.change(ADA, log.revoke_device(tablet)).unwrap();
    log.replacement(ADA, cy).unwrap();
    assert_eq!(log.change(ADA, log.revoke(dee)), rejected(NeedsConsent));
    assert_eq!(log.replacement(ADA, dee), rejected(NeedsConsent));
    log.change(ADA, require(Some(1))).unwrap();
    assert_eq!(log.change(ADA, log.revoke(dee)), rejected(NeedsConsent));

    log.change(ADA, Intent::Propose(revocation(&log, dee)))
        .unwrap();
    log.change(eve, log.revoke(dee)).unwrap();
    assert_eq!(log.change(ADA, log.revoke(fay)), Ok(()));
}

#[test]
fn a_replacement_code_never_becomes_a_second_admins_vote() {
    let mut log = Log::new();
    let (eve, bob) = (log.enrol(true), log.enrol(false));
    let hoarded = log.replacement(ADA, eve).unwrap();
    log.change(eve, require(Some(5))).unwrap();
    assert_eq!(log.join(hoarded), rejected(InviteEnded));

    let motion = Motion::Admin {
        user: log.user(bob),
        granted: true,
    };
    log.change(eve, Intent::Propose(motion.clone())).unwrap();
    let code = log.replacement(ADA, bob).unwrap();
    log.join(code).unwrap();
    assert_eq!(
        log.change(ADA, motion.clone().into()),
        rejected(NeedsConsent)
    );

    let code = log.replacement(ADA, bob).unwrap();
    log.change(eve, Intent::Propose(motion.clone())).unwrap();
    log.change(ADA, motion.into()).unwrap();
    assert_eq!(log.join(code), rejected(InviteEnded));
}

#[test]
fn a_proposal_ends_with_its_device_and_the_only_admin_needs_no_consent() {
    let (mut log, eve, [bob, ..]) = with_consent();
    let stolen = log.link(eve);
    let stolen = log.join(stolen).unwrap();
    log.change(stolen, Intent::Propose(revocation(&log, ADA)))
        .unwrap();
    log.change(eve, log.revoke_device(stolen)).unwrap();
    assert_eq!(log.rosters.store().consent().proposals(), []);

    log.change(eve, log.set_admin(eve, false)).unwrap();
    assert_eq!(log.change(ADA, log.set_admin(bob, true)), Ok(()));
}

#[test]
fn an_admin_has_room_for_only_so_many_proposals() {
    let (mut log, ..) = with_consent();
    let propose = |above: usize| Intent::Propose(Motion::Consent(Some(3 + above as u32)));
    for above in 0..limits::PROPOSALS {
        log.change(ADA, propose(above)).unwrap();
    }
    assert_eq!(log.change(ADA, propose(0)), Err(Denial::Unchanged));
    assert_eq!(
        log.change(ADA, propose(limits::PROPOSALS)),
        rejected(NeedsConsent)
    );
}

#[test]
fn consent_that_dates_from_format_5_covers_migrations_once_it_is_set_again() {
    let (mut log, _, _) = with_consent();
    let forbids = |log: &Log, is_given_back| {
        let store = log.rosters.store();
        store.forbids_destroying(log.user(ADA), log.head().next(), is_given_back)
    };
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::SIX)))
        .unwrap();
    assert!(!forbids(&log, false));

    let honest = log.compose(ADA, require(Some(2))).unwrap();
    let without = log.forge(ADA, &honest, |it| it.first_keys.clear());
    let checked = (log.rosters).check_before_logging(log.id(ADA), without.entry.roster().unwrap());
    assert_eq!(checked, Err(Denial::Invalid));
    log.change(ADA, require(Some(2))).unwrap();
    assert_eq!(log.change(ADA, require(Some(2))), Err(Denial::Unchanged));
    assert!(forbids(&log, false));

    // Any admin can begin a restart, and then pass her migration off as a lost one.
    log.change(ADA, Intent::Restart(RestartStep::Begin))
        .unwrap();
    assert!(forbids(&log, true));
    log.snapshot(ADA, STORE).unwrap();
    assert_eq!(
        log.newcomer(ADA).unwrap().store().consent(),
        log.rosters.store().consent()
    );
}

#[test]
fn raising_a_store_that_has_two_admins_requires_consent_and_keeps_a_number_that_was_set() {
    for number in [None, Some(2)] {
        let mut log = Log::new();
        let (eve, member) = (log.enrol(true), log.enrol(false));
        if number.is_some() {
            log.change(ADA, require(number)).unwrap();
        }
        assert_eq!(log.rosters.store().consent().threshold(), number);
        log.change(member, Intent::Set(Setting::Format(StoreFormat::SEVEN)))
            .unwrap();
        assert_eq!(
            log.rosters.store().consent().threshold(),
            number.or(Some(Consent::NO_NUMBER))
        );
        assert_eq!(log.change(ADA, log.revoke(eve)), Err(NeedsConsent.into()));
    }
}

#[test]
fn a_snapshot_keeps_a_suspension_and_readers_refuse_the_suspended_device() {
    let mut log = Log::new();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::SEVEN)))
        .unwrap();
    let ben = log.enrol(false);
    log.change(ADA, Intent::Propose(revocation(&log, ben)))
        .unwrap();
    assert_eq!(log.change(ben, log.revoke(ben)), Err(AccessLost.into()));
    log.snapshot(ADA, STORE).unwrap();
    let newcomer = log.newcomer(ADA).unwrap();
    assert!(newcomer.store().is_suspended(log.id(ben), Rosters::NOW));
    assert_eq!(newcomer.recipients(STORE, Rosters::NOW), [log.id(ADA)]);
}
