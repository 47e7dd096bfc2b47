//! Making a manager an ordinary member.

use circlestore_protocol::{Rejection::*, *};

use crate::log::*;

#[test]
fn only_another_manager_demotes_and_no_earlier_decision_outlives_that() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let demote = |log: &Log, whom| Intent::Demote {
        circle,
        user: log.user(whom),
        decided_at: log.head(),
    };
    assert_eq!(log.change(bob, demote(&log, cy)), Err(Denial::Invalid));
    for format in [StoreFormat::SIX, StoreFormat::SEVEN, StoreFormat::EIGHT] {
        log.change(ADA, Intent::Set(Setting::Format(format)))
            .unwrap();
    }
    assert_eq!(log.change(cy, demote(&log, bob)), rejected(NotPermitted));
    assert_eq!(log.change(bob, demote(&log, bob)), rejected(NotPermitted));
    assert_eq!(log.change(bob, demote(&log, cy)), Err(Denial::Unchanged));

    for whom in [cy, dee] {
        log.change(bob, log.add(circle, whom, true)).unwrap();
    }
    let (appointment, removal) = (log.add(circle, cy, true), log.remove(circle, dee));
    log.change(bob, demote(&log, cy)).unwrap();
    assert_eq!(log.change(cy, removal.clone()), rejected(NotPermitted));
    assert_eq!(log.change(dee, appointment), rejected(Superseded));
    log.change(bob, log.add(circle, cy, true)).unwrap();
    assert_eq!(log.change(cy, removal), rejected(NotPermitted));
    log.change(cy, log.remove(circle, dee)).unwrap();
}
