//! One sound history, and each way of doctoring it that must be caught.

use std::collections::BTreeMap;

use super::{Promise::*, *};
use crate::{contents::Summary, data::Class, history::*, report::Report};

pub(crate) const STORE: Scope = Scope::STORE;
const TEAM: Scope = Scope(0);
/// Ann and Bea have full devices, and Cal a light one. All are in the team until Ann removes Cal.
pub(crate) const ANN: usize = 0;
pub(crate) const BEA: usize = 1;
pub(crate) const CAL: usize = 2;

/// 11: Ann's spanning write. 12: Cal's store write. 13: Cal is removed. 14: a new key. 15: Ann's
/// circle write.
pub(crate) fn sound() -> History {
    let part = |scope, epoch| Part {
        scope,
        opens_with: Some(epoch),
        deletes: 0,
    };
    let write = |parts| Body::Write {
        parts,
        changes: true,
    };
    let bodies = [
        (ANN, write(vec![part(STORE, 0), part(TEAM, 0)])),
        (CAL, write(vec![part(STORE, 0)])),
        (
            ANN,
            Body::Remove {
                circle: TEAM,
                users: vec![CAL as u32],
            },
        ),
        (
            ANN,
            Body::Open {
                scope: TEAM,
                epoch: 1,
            },
        ),
        (ANN, write(vec![part(TEAM, 1)])),
    ];
    let logged = |(position, (device, body)): (u64, (usize, _))| Logged {
        position,
        name: Name {
            device: device as u32,
            id: position,
        },
        body,
    };
    let log: Vec<_> = (11..).zip(bodies).map(logged).collect();

    let mut devices = vec![full(ANN), full(BEA), device(CAL, &[(11, TEAM)])];
    devices[ANN].sent = vec![
        sent(11, Some(Class::Spanning), &[STORE, TEAM], Outcome::Applied),
        sent(13, None, &[TEAM], Outcome::Applied),
        Sent {
            inserts: vec![(TEAM, "note".into())],
            ..sent(15, Some(Class::Circle), &[TEAM], Outcome::Applied)
        },
    ];
    devices[CAL].sent = vec![Sent {
        position: Some(12),
        ..sent(12, Some(Class::Store), &[STORE], Outcome::Read)
    }];
    History {
        ended: 3,
        start: 10,
        end: 15,
        members: vec![vec![0, 1, 2]],
        sightings: log
            .iter()
            .map(|logged| (logged.position, logged.name))
            .collect(),
        log,
        devices,
        blocks: vec![Block {
            after: 10,
            through: 15,
            positions: vec![11, 12],
            arrivals: vec![Arrival {
                at: 2,
                link: None,
                devices: 1,
            }],
        }],
        new_rows: [(rows(2), ["note".into()].into())].into(),
        glimpses: vec![Glimpse {
            device: 1,
            found: 3,
            rows: 3,
        }],
        model: Some(Modelled {
            rows: [(STORE, rows(7)), (TEAM, rows(2))].into(),
            ..Modelled::default()
        }),
        ..History::default()
    }
}

fn rows(count: u64) -> Summary {
    Summary {
        rows: count,
        hash: [count; 2],
    }
}

fn delivery(position: Position, scope: Scope) -> Delivery {
    Delivery {
        position,
        scope,
        at: 2,
        replayed: false,
        loss: None,
    }
}

fn device(number: usize, deliveries: &[(Position, Scope)]) -> Device {
    let deliveries = deliveries
        .iter()
        .map(|(position, scope)| delivery(*position, *scope))
        .collect();
    Device {
        number: number as u32,
        user: number as u32,
        reached: 15,
        deliveries,
        ..Device::default()
    }
}

fn full(number: usize) -> Device {
    let contents = BTreeMap::from([(STORE, rows(7)), (TEAM, rows(2))]);
    let database = Some(Database {
        rows: contents.clone(),
        contents,
        trespass: Some(Some("NotAMember".into())),
    });
    Device {
        database,
        ..device(number, &[(11, STORE), (11, TEAM), (12, STORE), (15, TEAM)])
    }
}

fn sent(id: u64, class: Option<Class>, scopes: &[Scope], outcome: Outcome) -> Sent {
    Sent {
        id,
        class,
        scopes: scopes.to_vec(),
        saved: Some(1),
        ended: Some((2, outcome)),
        ..Sent::default()
    }
}

fn unsaved(class: Option<Class>, ended: Option<(Micros, Outcome)>) -> Sent {
    Sent {
        saved: None,
        ended,
        ..sent(99, class, &[TEAM], Outcome::Read)
    }
}

fn database(history: &mut History, device: usize) -> &mut Database {
    history.devices[device].database.as_mut().unwrap()
}

fn first_part(history: &mut History, position: usize) -> &mut Part {
    let Body::Write { parts, .. } = &mut history.log[position - 11].body else {
        unreachable!()
    };
    &mut parts[0]
}

#[track_caller]
fn assert_breaks(promise: Promise, doctor: impl FnOnce(&mut History)) {
    let mut history = sound();
    doctor(&mut history);
    let findings = check(&history);
    assert!(findings.0.contains_key(&promise), "{findings:#?}");
}

#[test]
fn a_sound_history_passes() {
    let findings = check(&sound());
    assert_eq!(findings.count(), 0, "{findings:#?}");
}

#[test]
fn an_acknowledged_write_must_be_in_the_log_where_the_relay_said() {
    assert_breaks(SavedReachesAll, |it| {
        it.devices[BEA]
            .sent
            .push(sent(99, Some(Class::Store), &[STORE], Outcome::Read))
    });
    assert_breaks(SavedReachesAll, |it| {
        it.devices[CAL].sent[0].position = Some(11)
    });
    assert_breaks(SavedReachesAll, |it| drop(it.log.remove(3)));
    assert_breaks(SavedReachesAll, |it| it.end = 16);
}

#[test]
fn a_run_that_ends_before_its_writes_are_saved_is_caught() {
    assert_breaks(SavedReachesAll, |it| it.end = 14);
}

#[test]
fn a_revoked_device_must_read_as_far_as_its_own_last_write() {
    assert_breaks(SavedReachesAll, |it| {
        it.log[2].body = Body::Revoke {
            users: vec![CAL as u32],
        };
        it.devices[CAL].reached = 11;
    });
}

#[test]
fn a_device_that_is_revoked_while_connected_must_read_as_far_as_its_revocation() {
    let is_faulted = |last_welcome| {
        let mut history = sound();
        history.log[2].body = Body::Revoke {
            users: vec![CAL as u32],
        };
        history.devices[CAL].reached = 12;
        history.devices[CAL].last_welcome = Some(last_welcome);
        format!("{:?}", check(&history)).contains("stopped at 12")
    };
    assert!(is_faulted(10) && !is_faulted(13));
}

#[test]
fn a_fork_is_caught() {
    assert_breaks(SavedReachesAll, |it| {
        assert!(it.sightings.insert((12, Name { device: 1, id: 99 })))
    });
}

#[test]
fn a_missing_delivery_is_caught_on_either_kind_of_device() {
    assert_breaks(SavedReachesAll, |it| it.blocks[0].positions = vec![11]);
    assert_breaks(SavedReachesAll, |it| it.devices[CAL].deliveries.clear());
    assert_breaks(SavedReachesAll, |it| it.devices[CAL].reached = 14);
    assert_breaks(SavedReachesAll, |it| {
        drop(it.devices[BEA].deliveries.remove(2))
    });
    assert_breaks(SavedReachesAll, |it| {
        drop(it.devices[BEA].deliveries.remove(3))
    });
    assert_breaks(SavedReachesAll, |it| {
        it.devices[CAL].complaints.push("a bad signature".into())
    });
}

#[test]
fn a_stopped_store_is_caught_although_its_log_is_whole() {
    assert_breaks(SavedReachesAll, |it| it.was_stopped = true);
}

#[test]
fn a_member_who_is_added_again_must_be_given_the_gap() {
    let add_again = |history: &mut History| {
        let body = Body::Add {
            circle: TEAM,
            users: vec![CAL as u32],
        };
        history.log.push(Logged {
            position: 16,
            name: Name { device: 0, id: 16 },
            body,
        });
        history.end = 16;
        history
            .devices
            .iter_mut()
            .for_each(|device| device.reached = 16);
    };
    assert_breaks(SavedReachesAll, add_again);

    let mut history = sound();
    add_again(&mut history);
    history.devices[CAL].deliveries.push(Delivery {
        replayed: true,
        ..delivery(15, TEAM)
    });
    assert_eq!(check(&history).count(), 0);
}

#[test]
fn readers_that_differ_in_a_verdict_or_a_row_are_caught() {
    assert_breaks(ReadersAgree, |it| {
        it.devices[BEA].deliveries[2].loss = Some("UniqueTaken".into())
    });
    assert_breaks(ReadersAgree, |it| {
        database(it, BEA).contents.get_mut(&TEAM).unwrap().hash[0] ^= 1
    });
    assert_breaks(ReadersAgree, |it| {
        assert!(database(it, BEA).contents.remove(&TEAM).is_some())
    });
    assert_breaks(ReadersAgree, |it| {
        it.devices[ANN].sent[2].ended = Some((2, Outcome::Lost("UniqueTaken".into())))
    });
}

#[test]
fn readers_that_all_lack_an_applied_row_are_caught() {
    assert_breaks(ReadersAgree, |it| it.new_rows.clear());
}

#[test]
fn readers_that_agree_with_each_other_but_not_with_plain_sqlite_are_caught() {
    assert_breaks(ReadersAgree, |it| {
        it.model
            .as_mut()
            .unwrap()
            .rows
            .get_mut(&STORE)
            .unwrap()
            .hash[0] ^= 1
    });
    assert_breaks(ReadersAgree, |it| {
        assert!(it.model.as_mut().unwrap().lost.insert((15, TEAM)))
    });
}

#[test]
fn a_member_whose_circle_reloads_owes_only_the_writes_made_while_it_was_shown() {
    let reload = |history: &mut History, read, through| {
        history.devices[BEA].deliveries.pop();
        history.devices[BEA].hidden.push(Hidden {
            circle: TEAM,
            after: 11,
            read,
            through,
        });
    };
    assert_breaks(SavedReachesAll, |it| reload(it, 11, 14));
    assert_breaks(SavedReachesAll, |it| reload(it, 15, 15));

    let mut history = sound();
    reload(&mut history, 14, 15);
    assert_eq!(check(&history).count(), 0);
}

#[test]
fn a_removed_member_who_could_read_on_is_caught() {
    assert_breaks(RemovalHides, |it| first_part(it, 15).opens_with = Some(0));
    assert_breaks(RemovalHides, |it| it.devices[CAL].keys.push((TEAM, 1, 15)));
    assert_breaks(RemovalHides, |it| {
        it.devices[CAL].deliveries.push(delivery(15, TEAM))
    });
    assert_breaks(RemovalHides, |it| {
        it.devices[CAL].deliveries.push(Delivery {
            replayed: true,
            ..delivery(15, TEAM)
        })
    });
    assert_breaks(RemovalHides, |it| {
        it.devices[CAL].database = full(CAL).database
    });
    assert_breaks(RemovalHides, |it| {
        it.log[2].body = Body::Revoke {
            users: vec![CAL as u32],
        }
    });
}

#[test]
fn a_delete_that_no_app_committed_is_caught() {
    assert_breaks(RemovalHides, |it| first_part(it, 12).deletes = 1);
    assert_breaks(RemovalHides, |it| it.devices[CAL].sent.clear());
}

#[test]
fn whatever_hangs_or_fails_without_cause_is_caught() {
    let rejected = || Some((2, Outcome::Rejected("AccessLost".into())));
    assert_breaks(OutcomesAreVisible, |it| {
        it.devices[ANN].sent.push(unsaved(None, None))
    });
    assert_breaks(OutcomesAreVisible, |it| {
        it.devices[BEA]
            .sent
            .push(unsaved(Some(Class::Circle), rejected()))
    });
    assert_breaks(OutcomesAreVisible, |it| {
        it.devices[ANN].sent[1].ended = rejected()
    });
    assert_breaks(OutcomesAreVisible, |it| {
        it.devices[BEA].refused.push(Refused {
            scopes: vec![TEAM],
            error: "CircleReloading".into(),
        })
    });
    assert_breaks(OutcomesAreVisible, |it| {
        database(it, BEA).trespass = Some(None)
    });

    let mut history = sound();
    history.devices[CAL]
        .sent
        .push(unsaved(Some(Class::Circle), rejected()));
    assert_eq!(check(&history).count(), 0, "Cal really was removed");
}

#[test]
fn an_add_stays_out_of_the_log_only_if_its_device_has_since_removed_its_users() {
    let with_cancelled_add = |it: &mut History| {
        it.devices[ANN].sent[1].removes = vec![CAL as u32];
        let add = Sent {
            adds: vec![CAL as u32],
            ..unsaved(None, Some((2, Outcome::Cancelled)))
        };
        it.devices[ANN].sent.insert(1, add);
    };
    let mut history = sound();
    with_cancelled_add(&mut history);
    assert_eq!(check(&history).count(), 0);

    let doctors: [fn(&mut Vec<Sent>); 7] = [
        |sent| sent[1].adds.push(BEA as u32),
        |sent| sent[1].adds.clear(),
        |sent| sent[1].scopes = vec![Scope(1)],
        |sent| sent[1].id = 14,
        |sent| sent[2].made = 3,
        |sent| sent[2].removes.clear(),
        |sent| sent.swap(1, 2),
    ];
    for doctor in doctors {
        assert_breaks(OutcomesAreVisible, |it| {
            with_cancelled_add(it);
            doctor(&mut it.devices[ANN].sent);
        });
    }
}

#[test]
fn writes_out_of_order_or_twice_are_caught() {
    assert_breaks(OrderedAndWhole, |it| it.devices[ANN].sent.swap(0, 2));
    assert_breaks(OrderedAndWhole, |it| it.devices[BEA].deliveries.swap(2, 3));
    assert_breaks(OrderedAndWhole, |it| {
        it.devices[CAL].deliveries.push(delivery(11, TEAM))
    });
    assert_breaks(OrderedAndWhole, |it| it.log[4].name = it.log[0].name);
}

#[test]
fn a_removal_passes_a_write_and_another_change_passes_only_that_of_another_circle() {
    // Ann has made her circle write, at 15, before the removal, at 13.
    let passing = |it: &mut History| it.devices[ANN].sent.swap(1, 2);
    let as_another_change = |it: &mut History| {
        passing(it);
        it.log[2].body = Body::Other;
    };
    let is_in_order = |doctor: &dyn Fn(&mut History)| {
        let (mut history, mut findings) = (sound(), Findings::default());
        doctor(&mut history);
        let (log, access) = (Log::new(&history), Access::new(&history));
        order::check(&history, &log, &access, &mut findings);
        findings.count() == 0
    };
    assert!(is_in_order(&passing));
    assert!(!is_in_order(&as_another_change));
    assert!(is_in_order(&|it| {
        as_another_change(it);
        it.devices[ANN].sent[2].scopes = vec![STORE];
    }));
    // A light device sends everything in order.
    assert!(!is_in_order(&|it| {
        passing(it);
        it.devices[ANN].database = None;
    }));
    // No write passes another, or a removal.
    assert!(!is_in_order(&|it| {
        it.devices[ANN].sent.remove(1);
        it.devices[ANN].sent.swap(0, 1);
    }));
    assert!(!is_in_order(&|it| it.devices[ANN].sent.swap(0, 1)));
}

#[test]
fn a_write_that_appears_in_part_is_caught() {
    assert_breaks(OrderedAndWhole, |it| it.glimpses[0].found = 2);
    assert_breaks(OrderedAndWhole, |it| {
        it.devices[ANN].deliveries[1].loss = Some("UniqueTaken".into())
    });
}

#[test]
fn a_missing_delivery_makes_the_wait_infinite() {
    let mut history = sound();
    let report =
        |history: &History| Report::new(history, &check(history), Default::default()).unwrap();
    assert!(report(&history).longest_stall_ms.0.is_finite());
    history.devices[BEA].deliveries.pop();
    assert!(report(&history).longest_stall_ms.0.is_infinite());
    assert!(
        report(&history).visible_p99_ms[&Class::Circle]
            .unwrap()
            .0
            .is_infinite()
    );
}
