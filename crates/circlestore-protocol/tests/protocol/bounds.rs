//! The rules that keep a roster from growing for nothing.

use circlestore_protocol::*;

use crate::log::{ADA, Log, open};

#[test]
fn a_change_that_changes_nothing_is_refused() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let ask = Intent::AskKey {
        audience: circle.into(),
        epoch: Epoch(0),
    };
    let once = [
        (cy, ask),
        (bob, log.add_as(circle, cy, Role::ReadOnly)),
        (bob, log.add_as(circle, cy, Role::Member)),
        (bob, log.add_as(circle, cy, Role::Manager)),
        (
            ADA,
            Intent::Keeper {
                user: log.user(dee),
                trusted: true,
            },
        ),
        (
            ADA,
            Intent::Keeper {
                user: log.user(dee),
                trusted: false,
            },
        ),
        (ADA, log.revoke(dee)),
    ];
    for (who, intent) in once {
        log.change(who, intent.clone()).unwrap();
        assert_eq!(log.change(who, intent), Err(Denial::Unchanged));
    }
    let decided_at = log.head();
    for empty in [
        Intent::Revoke {
            users: Vec::new(),
            devices: Vec::new(),
        },
        Intent::Remove {
            circle,
            users: Vec::new(),
            decided_at,
            destroy: false,
        },
        Intent::Add {
            circle,
            users: Vec::new(),
            role: Role::Member,
            decided_at,
            invited: Vec::new(),
        },
    ] {
        assert_eq!(log.change(bob, empty), Err(Denial::Unchanged));
    }
}

#[test]
fn an_opening_has_few_back_links_and_a_chain_broken_in_many_places_is_mended_by_several() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let with_back = |log: &mut Log, links: u32| {
        let honest = log.compose(cy, open(circle)).unwrap();
        let forged = log.forge(cy, &honest, |roster| {
            let Change::Key(KeyChange::Open(opening)) = &mut roster.change else {
                unreachable!()
            };
            let link = Sealed {
                nonce: [0; 12],
                bytes: vec![0; 48].into(),
            };
            opening.back = (0..links)
                .rev()
                .map(|epoch| (Epoch(epoch), link.clone()))
                .collect();
        });
        log.admit(forged)
    };
    for _ in 0..20 {
        with_back(&mut log, 0).unwrap();
    }
    assert_eq!(with_back(&mut log, 9), Err(Denial::Invalid));

    for _ in 0..3 {
        assert_eq!(
            log.change(bob, log.add(circle, dee, false)),
            Err(Denial::Stale)
        );
        log.change(bob, open(circle)).unwrap();
    }
    log.change(bob, log.add(circle, dee, false)).unwrap();
    assert!((0..24).all(|epoch| log.holds(dee, circle, epoch)));
}

#[test]
fn a_change_rewrites_no_more_rows_in_a_large_roster_than_in_a_small_one() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let mut rows_written = Vec::new();
    for _ in 0..40 {
        let before = log.rows_written;
        let user = log.enrol(false);
        log.change(bob, log.add(circle, user, false)).unwrap();
        log.change(bob, open(circle)).unwrap();
        rows_written.push(log.rows_written - before);
    }
    assert_eq!(rows_written.first(), rows_written.last());
    // The longest holds a chain's recent heads.
    assert!(log.rows.values().all(|value| value.len() < 1200));
}
