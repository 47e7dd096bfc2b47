//! A relay that misleads a write's author, who then loads past the position that it was told.

use circlestore::{CheckpointRules, Device, Error, Position, Result, SyncStatus, Tampering};
use circlestore_protocol::{
    Body, Entry,
    message::{EntryReceipt, ToDevice, ToRelay},
};

use crate::{
    backups::{Ward, outcome, take},
    mallory::Mallory,
    script::{Script, force},
    stage::{Stage, column, eager, run},
};

/// How Ben's circle comes to the end of the load.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    BroughtAlong,
    Reloaded,
}

/// Ada and Ben, who are in one circle, and what its rows' audience column holds.
fn ward() -> (Stage, Device, String) {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let circle = stage.circle(&ada, &[&ben]).to_string();
    stage.sync(&[&ben]);
    run(
        &ben,
        &format!("INSERT INTO note (audience) VALUES ('store'), ('{circle}')"),
    );
    stage.sync(&[&ben]);
    (stage, ben, circle)
}

/// Ada fills both audiences, and publishes them.
fn publish(stage: &mut Stage, circle: &str) {
    let ada = stage.ada.clone();
    (0..20).for_each(|_| {
        run(
            &ada,
            &format!("INSERT INTO note (audience) VALUES ('store'), ('{circle}')"),
        )
    });
    let lazy = std::mem::replace(
        &mut stage.rules,
        CheckpointRules {
            keeper: true,
            ..eager()
        },
    );
    stage.sync(&[&ada, &ada, &ada]);
    stage.rules = lazy;
}

/// After that, Ben is told that his entries are all at `position`.
fn load_past(
    stage: &mut Stage,
    ben: &Device,
    circle: &str,
    receipts: (&[Entry], Position),
    route: Route,
) -> Result<SyncStatus> {
    load_past_with(stage, ben, circle, receipts, route, false)
}

/// As [`load_past`], but the relay may let Ben see what another copy of his device has written.
fn load_past_with(
    stage: &mut Stage,
    ben: &Device,
    circle: &str,
    (sent, position): (&[Entry], Position),
    route: Route,
    shows_the_copy: bool,
) -> Result<SyncStatus> {
    publish(stage, circle);
    let receipts: Vec<_> = sent
        .iter()
        .map(|entry| EntryReceipt {
            stamp: entry.stamp,
            position,
        })
        .collect();
    let (mut receipts, mut may_trim) = (Some(receipts), route == Route::Reloaded);
    stage.lie = Box::new(move |message| match message {
        ToDevice::Own(own) if shows_the_copy => {
            own.splice(..0, receipts.clone().unwrap_or_default());
        }
        ToDevice::Own(own) => *own = receipts.take().unwrap_or_default(),
        ToDevice::OwnProofs(proofs) if !shows_the_copy => proofs.clear(),
        ToDevice::History(page) if std::mem::take(&mut may_trim) => {
            *message = ToDevice::Trimmed(page.circle)
        }
        _ => {}
    });
    // A write that has had no receipt is sent again, and gets no answer.
    stage.sync_with(ben, |_, messages| {
        messages.retain(|message| match message {
            ToRelay::Submit { submission, .. } => {
                !submission.entry.write().is_some_and(|it| it.has_sequence())
            }
            _ => true,
        })
    })
}

#[test]
fn a_dropped_write_does_not_pass_for_applied_with_an_author_who_loads_past_it() {
    for (in_store, route) in [
        (true, Route::BroughtAlong),
        (false, Route::BroughtAlong),
        (false, Route::Reloaded),
    ] {
        let (mut stage, ben, circle) = ward();
        let audience = if in_store { "store" } else { &circle };
        let dropped = ben
            .execute(
                &format!("INSERT INTO note (audience) VALUES ('{audience}')"),
                &[],
            )
            .unwrap()
            .write;
        run(
            &ben,
            &format!("INSERT INTO note (audience) VALUES ('{audience}')"),
        );
        let (script, sent) = Script::begin(&stage, &ben, Vec::new());
        let position = script.head.next();
        drop(script);
        // With the later write in the log, the author's last number and sequence number are as it
        // expects.
        force(&mut stage, sent[1].clone());

        let outcome = load_past(&mut stage, &ben, &circle, (&sent, position), route);
        assert!(
            matches!(outcome, Err(Error::RelayTampered(Tampering::Dropped(_)))),
            "{outcome:?}"
        );
        let state = column(
            &ben,
            &format!(
                "SELECT state FROM circlestore_outbox WHERE id = '{}'",
                dropped.unwrap()
            ),
        );
        assert_eq!(state, ["saved".into()]);
    }
}

#[test]
fn a_false_position_for_one_write_does_not_let_a_later_one_be_dropped() {
    for (in_store, route) in [(true, Route::BroughtAlong), (false, Route::Reloaded)] {
        let (mut stage, ben, circle) = ward();
        let audience = if in_store { "store" } else { &circle };
        let insert = format!("INSERT INTO note (audience) VALUES ('{audience}')");
        // The relay logs this write and shows it, but its receipt is for a position that no
        // checkpoint will reach.
        stage.lie = Box::new(|message| {
            if let ToDevice::Saved(receipt) = message {
                receipt.position = Position(1 << 40);
            }
        });
        run(&ben, &insert);
        // Ben goes on waiting for that position, until the connection ends.
        assert!(matches!(
            stage.sync_with(&ben, |_, _| {}),
            Err(Error::SyncTimeout)
        ));
        assert_eq!(
            column(&ben, "SELECT DISTINCT state FROM circlestore_outbox"),
            ["applied".into()]
        );
        stage.lie = Box::new(|_| {});

        // Of the next two it logs only the second.
        (0..2).for_each(|_| run(&ben, &insert));
        let (script, sent) = Script::begin(&stage, &ben, Vec::new());
        let position = script.head.next();
        drop(script);
        force(&mut stage, sent[1].clone());
        let outcome = load_past(&mut stage, &ben, &circle, (&sent, position), route);
        assert!(
            matches!(outcome, Err(Error::RelayTampered(Tampering::Dropped(_)))),
            "{outcome:?}"
        );
    }
}

#[test]
fn a_lost_write_does_not_pass_for_applied_by_a_false_position() {
    let (mut stage, ben, circle) = ward();
    let ada = stage.ada.clone();
    run(&ben, "INSERT INTO notice VALUES ('lunch', NULL)");
    let (script, sent) = Script::begin(&stage, &ben, Vec::new());
    let position = script.head.next();
    drop(script);
    run(&ada, "INSERT INTO notice VALUES ('lunch', NULL)");
    stage.sync(&[&ada]);
    force(&mut stage, sent[0].clone());

    load_past(
        &mut stage,
        &ben,
        &circle,
        (&sent, position),
        Route::BroughtAlong,
    )
    .unwrap();
    assert_eq!(
        column(
            &ben,
            "SELECT error FROM circlestore_outbox WHERE state = 'lost'"
        ),
        ["DuplicateKey".into()]
    );
}

/// The states of a device's writes, with their errors.
fn outcomes(device: &Device) -> Vec<circlestore::Value> {
    let sql = "SELECT concat_ws(' ', state, error) FROM circlestore_outbox WHERE kind = 'write' ORDER BY seq";
    column(device, sql)
}

#[test]
fn a_dropped_write_does_not_pass_for_applied_if_another_copys_is_logged_in_its_place() {
    for (in_store, route) in [
        (true, Route::BroughtAlong),
        (false, Route::BroughtAlong),
        (false, Route::Reloaded),
    ] {
        // The relay logs as many of the other copy's writes as it drops, or more. Or it is honest.
        for others in [1, 2, 0] {
            let mut stage = Stage::new();
            let (ada, copy) = (stage.ada.clone(), Mallory::hired(&mut stage));
            let ben = copy.device.clone();
            let circle = stage.circle(&ada, &[&ben]).to_string();
            stage.sync(&[&ben]);
            let audience = if in_store { "store" } else { &circle };
            let insert = format!("INSERT INTO note (audience) VALUES ('{audience}')");
            run(&ben, &insert);
            stage.sync(&[&ben]);
            run(&ben, &insert);
            let (script, sent) = Script::begin(&stage, &ben, Vec::new());
            let position = script.head.next();
            drop(script);
            // Another copy of the device has the same keys, and gives its own writes the same numbers.
            let mut other = sent[0].clone();
            for index in 0..others {
                if index > 0 {
                    other.stamp = other.stamp.followed_by(other.stamp.id);
                    if let Body::Write(write) = &mut other.body {
                        write.write_sequence += 1;
                    }
                }
                other.stamp.id.0[index] ^= 1;
                copy.sign(&mut other);
                force(&mut stage, other.clone());
            }
            if others == 0 {
                force(&mut stage, other);
            }

            let _ = load_past(&mut stage, &ben, &circle, (&sent, position), route);
            let last = if others == 0 {
                "applied"
            } else {
                "saved NoVerdict"
            };
            assert_eq!(
                outcomes(&ben),
                ["applied".into(), last.into()],
                "{in_store} {others}"
            );
        }
    }
}

#[test]
fn a_dropped_write_does_not_pass_for_applied_if_the_next_one_is_logged_without_a_receipt() {
    drop_one_and_log_the_next(|_, _| {});
}

#[test]
fn nor_does_the_first_write_after_a_resume() {
    drop_one_and_log_the_next(|stage, ben| {
        let ada = stage.ada.clone();
        stage.sync(&[&ada]);
        crate::false_resumes::resume_here(stage, &ada);
        crate::resuming::try_sync(stage, &[ben, &ada, ben]);
        // This opens the epochs that the resume has closed.
        run(
            &ada,
            "INSERT INTO note (audience) SELECT id FROM circlestore_audiences",
        );
        stage.sync(&[&ada, ben]);
    });
}

#[test]
fn nor_does_one_that_is_saved_while_a_later_write_waits_for_its_circle_to_resume() {
    for is_honest in [false, true] {
        let mut stage = Stage::new();
        let (ada, ben, cy) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cy"));
        let circle = stage.circle(&cy, &[&ben]).to_string();
        let insert = |audience: &str| format!("INSERT INTO note (audience) VALUES ('{audience}')");
        run(&ben, &insert("store"));
        stage.sync(&[&ben]);
        let backup = stage.engine.backup();
        // The circle will wait for Cy. The store loses nothing, so Ben has no load to count from.
        stage.sync(&[&cy]);
        run(&cy, &insert(&circle));
        stage.sync(&[&cy, &ada]);
        crate::resuming::restore(&mut stage, &backup);
        crate::resuming::try_sync(&mut stage, &[&cy]);
        for audience in ["store", "store", &circle] {
            run(&ben, &insert(audience));
        }
        ada.restart_store().unwrap();
        crate::resuming::try_sync(&mut stage, &[&ada, &ada]);
        let mut sent = Vec::new();
        for _ in 0..4 {
            sent.clear();
            let _ = stage.sync_with(&ben, |_, messages| {
                messages.retain(|message| match message {
                    ToRelay::Submit { submission, .. } if submission.entry.write().is_some() => {
                        sent.push(submission.entry.clone());
                        false
                    }
                    _ => true,
                })
            });
            if !sent.is_empty() {
                break;
            }
        }
        let position = ben.status().unwrap().position.next();
        force(&mut stage, sent[usize::from(!is_honest)].clone());

        let receipts = (&sent[..1], position);
        let _ = load_past(&mut stage, &ben, "store", receipts, Route::BroughtAlong);
        let expected = if is_honest {
            "applied"
        } else {
            "saved NoVerdict"
        };
        assert_eq!(outcomes(&ben)[1], expected.into());
        assert_eq!(outcomes(&ben)[3], "pending".into());
    }
}

fn drop_one_and_log_the_next(before: impl Fn(&mut Stage, &Device)) {
    for (in_store, route) in [
        (true, Route::BroughtAlong),
        (false, Route::BroughtAlong),
        (false, Route::Reloaded),
    ] {
        let (mut stage, ben, circle) = ward();
        let audience = if in_store { "store" } else { &circle };
        before(&mut stage, &ben);
        let insert = format!("INSERT INTO note (audience) VALUES ('{audience}')");
        (0..2).for_each(|_| run(&ben, &insert));
        let (script, sent) = Script::begin(&stage, &ben, Vec::new());
        let position = script.head.next();
        drop(script);
        // Ben, who was never copied, knows of one more saved write, and the checkpoint counts one more.
        force(&mut stage, sent[1].clone());

        let _ = load_past(&mut stage, &ben, &circle, (&sent[..1], position), route);
        assert_eq!(outcomes(&ben)[1], "saved NoVerdict".into(), "{in_store}");
    }
}

#[test]
fn nor_does_it_on_a_device_that_has_been_shown_its_other_copy() {
    drop_a_write_and_show_the_copys(1);
}

#[test]
fn nor_does_it_if_more_of_that_copys_writes_are_logged_than_are_dropped() {
    drop_a_write_and_show_the_copys(2);
}

fn drop_a_write_and_show_the_copys(later_writes: usize) {
    let mut stage = Stage::new();
    let (ada, copy) = (stage.ada.clone(), Mallory::hired(&mut stage));
    let ben = copy.device.clone();
    let circle = stage.circle(&ada, &[&ben]).to_string();
    stage.sync(&[&ben]);
    run(&ben, "INSERT INTO note (audience) VALUES ('store')");
    let (script, sent) = Script::begin(&stage, &ben, Vec::new());
    let position = script.head.next();
    drop(script);
    // The other copy sends this write and some more, and the relay logs only the later ones.
    let mut next = sent[0].clone();
    for index in 0..later_writes {
        next.stamp = next.stamp.followed_by(next.stamp.id);
        next.stamp.id.0[index] ^= 1;
        if let Body::Write(write) = &mut next.body {
            write.write_sequence += 1;
        }
        copy.sign(&mut next);
        force(&mut stage, next.clone());
    }

    let (receipts, route) = ((&sent[..], position), Route::BroughtAlong);
    let _ = load_past_with(&mut stage, &ben, &circle, receipts, route, true);
    assert_ne!(
        outcomes(&ben),
        ["applied".into()],
        "a dropped write is applied"
    );
}

#[test]
fn nor_does_it_on_a_restored_backup_that_has_long_had_its_new_id() {
    let (mut ward, original) = Ward::new(false);
    let ben = ward.copy("ben", "restored");
    take(&original, 1);
    ward.stage.sync(&[&original]);
    take(&ben, 10);
    assert_eq!(ward.taken(&[&ben]), 11);
    assert_ne!(ben.id(), original.id());
    drop_the_first_of_two(ward, ben);
}

#[test]
fn nor_does_it_if_that_is_the_first_write_to_its_audience_under_the_new_id() {
    let (mut ward, original) = Ward::new(false);
    let circle = ward.stage.circle(&original, &[]);
    let ben = ward.copy("ben", "restored");
    take(&original, 1);
    ward.stage.sync(&[&original]);
    run(
        &ben,
        &format!("INSERT INTO stock VALUES ('{circle}', 'caps', 0)"),
    );
    assert_eq!(ward.taken(&[&ben]), 1);
    assert_ne!(ben.id(), original.id());
    drop_the_first_of_two(ward, ben);
}

#[test]
fn nor_does_it_in_a_circle_that_is_younger_than_the_new_id() {
    let (mut ward, original) = Ward::new(false);
    let ben = ward.copy("ben", "restored");
    take(&original, 1);
    ward.stage.sync(&[&original]);
    take(&ben, 10);
    assert_eq!(ward.taken(&[&ben]), 11);
    let ada = ward.stage.ada.clone();
    let circle = ward.stage.circle(&ada, &[&ben]);
    ward.stage.sync(&[&ben]);
    let insert = |id: &str| format!("INSERT INTO stock VALUES ('{circle}', '{id}', 0)");
    let dropped = ben.execute(&insert("caps"), &[]).unwrap().write.unwrap();
    run(&ben, &insert("gowns"));
    let (script, sent) = Script::begin(&ward.stage, &ben, Vec::new());
    let position = script.head.next();
    drop(script);
    force(&mut ward.stage, sent[1].clone());
    (0..20).for_each(|bed| run(&ada, &insert(&format!("bed {bed}"))));
    ward.forget_receipts();
    let stamp = sent[0].stamp;
    ward.stage.lie = Box::new(move |message| match message {
        ToDevice::Own(own) => *own = vec![EntryReceipt { stamp, position }],
        ToDevice::OwnProofs(proofs) => proofs.clear(),
        _ => {}
    });
    let _ = ward.stage.sync_with(&ben, |_, messages| {
        messages.retain(|message| !matches!(message, ToRelay::Submit { .. }))
    });
    let found = outcome(&ben, dropped);
    assert_eq!(found, "saved NoVerdict", "a dropped write is applied");
}

/// Ben makes two writes. The relay gives a receipt for the first, logs only the second, and has him load past both.
fn drop_the_first_of_two(mut ward: Ward, ben: circlestore::Device) {
    let dropped = take(&ben, 100);
    take(&ben, 1000);
    let (script, sent) = Script::begin(&ward.stage, &ben, Vec::new());
    let position = script.head.next();
    drop(script);
    force(&mut ward.stage, sent[1].clone());
    ward.forget_receipts();
    let stamp = sent[0].stamp;
    ward.stage.lie = Box::new(move |message| match message {
        ToDevice::Own(own) => *own = vec![EntryReceipt { stamp, position }],
        ToDevice::OwnProofs(proofs) => proofs.clear(),
        _ => {}
    });
    let _ = ward.stage.sync_with(&ben, |_, messages| {
        messages.retain(|message| !matches!(message, ToRelay::Submit { .. }))
    });
    let found = outcome(&ben, dropped);
    assert_eq!(found, "saved NoVerdict", "a dropped write is applied");
}

/// Ben's first seven writes lose. The relay gives a receipt for the eighth, and logs the ninth in its place.
fn drop_one_behind_seven_that_lose(was_in_format_5: bool) -> String {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    drop(ben);
    // No library makes writes of format 5 any more. The record ends with where the first of those was made, if any was.
    let ben = ward.open("ben", |folder| {
        let mark = "UPDATE circlestore__meta SET value = unhex(hex(substr(value, 1, length(value) - 1)) || '0101')
                    WHERE name = 'expected writes in store' AND ?";
        let marked = folder.execute(mark, [was_in_format_5]);
        assert_eq!(marked, Ok(was_in_format_5.into()));
    });
    for bed in 0..7 {
        let insert = format!("INSERT INTO stock (id) VALUES ('bed {bed}')");
        run(&ben, &insert);
        run(&ada, &insert);
    }
    let dropped = take(&ben, 100);
    take(&ben, 1000);
    let (script, sent) = Script::begin(&ward.stage, &ben, Vec::new());
    drop(script);
    ward.stage.sync(&[&ada]);
    let mut receipts = Vec::new();
    for (told, logged) in (0..7).map(|it| (it, it)).chain([(7, 8)]) {
        force(&mut ward.stage, sent[logged].clone());
        let log = ward.stage.engine.full_records(ada.store());
        let (stamp, position) = (sent[told].stamp, log.last().unwrap().record.position());
        receipts.push(EntryReceipt { stamp, position });
    }
    ward.forget_receipts();
    ward.stage.lie = Box::new(move |message| match message {
        ToDevice::Own(own) => own.clone_from(&receipts),
        ToDevice::OwnProofs(proofs) => proofs.clear(),
        _ => {}
    });
    let _ = ward.stage.sync_with(&ben, |_, messages| {
        messages.retain(|message| !matches!(message, ToRelay::Submit { .. }))
    });
    outcome(&ben, dropped)
}

#[test]
fn nor_does_it_behind_seven_writes_that_lost() {
    assert_eq!(drop_one_behind_seven_that_lose(false), "saved NoVerdict");
}

// Known issue K57.
#[test]
#[should_panic(expected = "a dropped write is applied")]
fn nor_does_it_if_those_may_be_in_format_5() {
    let found = drop_one_behind_seven_that_lose(true);
    assert_ne!(found, "applied", "a dropped write is applied");
}
