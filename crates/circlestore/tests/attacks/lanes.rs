//! A removal goes ahead of all that is queued, and the rest of the outbox still does what it was meant to.

use circlestore::{Allow, CircleId, Device, Invitation, UserId, Value, WriteId};
use circlestore_protocol::message::{Refusal, ToDevice, ToRelay};
use circlestore_relay::{Limits, testing::Stepped};

use crate::{
    backups::{Ward, take},
    script::Script,
    stage::{Stage, column, run},
};

fn outcome(device: &Device, id: WriteId) -> String {
    let item = device.outbox_item(id).unwrap().unwrap();
    let error = item.error.map(|it| format!(" {it}"));
    format!("{}{}", item.state.name(), error.unwrap_or_default())
}

fn user(device: &Device) -> UserId {
    device.user().unwrap()
}

fn is_in(manager: &Device, circle: CircleId, device: &Device) -> bool {
    let sql = format!(
        "SELECT 1 FROM circlestore_members WHERE audience = '{circle}' AND user = '{}'",
        user(device)
    );
    !column(manager, &sql).is_empty()
}

fn write(device: &Device, audience: impl ToString, bytes: usize) -> WriteId {
    let sql = "INSERT INTO note (audience, body) VALUES (?, ?)";
    let values = [audience.to_string().into(), "x".repeat(bytes).into()];
    device.execute(sql, &values).unwrap().write.unwrap()
}

/// Syncs, and returns those of the items that are in the log, in its order.
fn logged(stage: &mut Stage, device: &Device, items: &[WriteId]) -> Vec<WriteId> {
    let _ = stage.sync_with(device, |_, _| {});
    let records = stage.engine.full_records(device.store());
    let ids = records.iter().map(|it| it.record.entry.stamp.id);
    ids.filter(|id| items.contains(id)).collect()
}

#[test]
fn a_revocation_is_the_first_entry_to_be_sent_whatever_is_queued() {
    let mut stage = Stage::new();
    let (ada, ben, cy) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cy"));
    for _ in 0..40 {
        let circle = ada.create_circle("Team").unwrap();
        ada.add_members(circle, &[user(&cy)], false).unwrap();
        write(&ada, circle, 10);
    }
    ada.migrate("ALTER TABLE notice ADD COLUMN seen").unwrap();
    ada.invite("Dee", false, Invitation::WEEK).unwrap();
    let revocation = ada.revoke(&[], &[ben.id()]).unwrap();
    let length = stage.engine.full_records(ada.store()).len();
    stage.sync(&[&ada]);
    let first = &stage.engine.full_records(ada.store())[length];
    assert_eq!(first.record.entry.stamp.id, revocation);
    let states = column(&ada, "SELECT DISTINCT state FROM circlestore_outbox");
    assert_eq!(states, [Value::from("applied")]);
}

#[test]
fn items_that_nothing_holds_back_enter_the_log_as_they_were_made() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let [days, nights] = [(); 2].map(|()| stage.circle(&ada, &[]));
    let items = [
        write(&ada, days, 10),
        ada.rename_circle(nights, "Nights").unwrap(),
        write(&ada, "store", 10),
        ada.add_members(nights, &[user(&ben)], false).unwrap(),
        ada.invite("Dee", false, Invitation::WEEK).unwrap().id,
        write(&ada, days, 10),
    ];
    assert_eq!(logged(&mut stage, &ada, &items), items);
}

#[test]
fn a_change_passes_held_back_writes_unless_it_concerns_their_circle_or_a_right() {
    for is_a_right in [false, true] {
        let mut stage = Stage::new();
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let [days, nights] = [(); 2].map(|()| stage.circle(&ada, &[&ben]));
        let limits = Limits {
            user_write_bytes_per_day: 0,
            ..Limits::default()
        };
        stage.relay = Stepped::new(stage.engine.clone(), limits, 1);
        let items = [
            write(&ada, days, 10),
            ada.add_read_only(nights, &[user(&ben)]).unwrap(),
            match is_a_right {
                true => ada.set_admin(user(&ben), true).unwrap(),
                false => ada.close_circle(days).unwrap(),
            },
        ];
        assert_eq!(logged(&mut stage, &ada, &items), [items[1]]);
        assert!(ada.status().unwrap().over_budget);
        stage.restart_relay();
        stage.sync(&[&ada]);
        assert_eq!(items.map(|it| outcome(&ada, it)), ["applied"; 3]);
    }
}

#[test]
fn leaving_and_revoking_oneself_follow_ones_writes() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let circle = stage.circle(&ada, &[&ben]);
    stage.sync(&[&ben]);
    let items = [
        write(&ben, circle, 10),
        ben.leave_circle(circle).unwrap(),
        write(&ben, "store", 10),
        ben.revoke(&[], &[ben.id()]).unwrap(),
    ];
    assert_eq!(logged(&mut stage, &ben, &items), items);
}

#[test]
fn a_removal_takes_only_its_own_users_out_of_the_adds_that_it_passes() {
    let mut stage = Stage::new();
    let (ada, ben, cy) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cy"));
    let [days, nights] = [(); 2].map(|()| stage.circle(&ada, &[]));
    let both = [user(&ben), user(&cy)];
    let items = [
        ada.add_members(days, &both[..1], true),
        ada.add_members(days, &both, false),
        ada.add_members(nights, &both, false),
        ada.remove_members(days, &both[..1]),
    ];
    stage.sync(&[&ada, &ben]);
    let items = items.map(Result::unwrap);
    let expected = ["rejected Superseded", "applied", "applied", "applied"];
    assert_eq!(items.map(|it| outcome(&ada, it)), expected);
    let members = [days, nights].map(|circle| [&ben, &cy].map(|it| is_in(&ada, circle, it)));
    assert_eq!(members, [[false, true], [true, true]]);
    let cancelled = "SELECT value FROM circlestore_outbox, json_each(content, '$.cancelled')";
    let ben_twice = [(); 2].map(|()| Value::from(both[0].to_string()));
    assert_eq!(column(&ada, cancelled), ben_twice);
    let records = stage.engine.full_records(ada.store());
    let mut wraps = records.iter().flat_map(|it| &it.wraps);
    assert!(!wraps.any(|it| it.wrap.recipient == ben.id() && it.wrap.audience == days.into()));
}

#[test]
fn the_last_of_a_run_of_adds_and_removals_decides() {
    for count in 1..=5 {
        let mut stage = Stage::new();
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let old = stage.circle(&ada, &[]);
        for circle in [old, ada.create_circle("New").unwrap()] {
            for step in 0..count {
                let queued = match step % 2 {
                    0 => ada.add_members(circle, &[user(&ben)], false),
                    _ => ada.remove_members(circle, &[user(&ben)]),
                };
                queued.unwrap();
            }
            stage.sync(&[&ada]);
            assert_eq!(is_in(&ada, circle, &ben), count % 2 == 1, "{count}");
        }
    }
}

#[test]
fn revoking_someones_only_phone_keeps_the_rest_of_her_teams_and_her_replacement_code() {
    let mut stage = Stage::new();
    let (ada, ben, cy) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cy"));
    let circle = ada.create_circle("Team").unwrap();
    let items = [
        (ada.add_members(circle, &[user(&ben), user(&cy)], false)).unwrap(),
        (ada.invite_replacement(user(&ben), Invitation::WEEK))
            .unwrap()
            .id,
        ada.revoke(&[], &[ben.id()]).unwrap(),
    ];
    stage.sync(&[&ada]);
    assert_eq!(items.map(|it| outcome(&ada, it)), ["applied"; 3]);
    assert_eq!([&ben, &cy].map(|it| is_in(&ada, circle, it)), [false, true]);
}

#[test]
fn revoking_a_user_cancels_her_replacement_code_even_if_she_is_out_already() {
    for is_out_already in [false, true] {
        let mut stage = Stage::new();
        let (ada, ben) = (stage.ada.clone(), user(&stage.hire("Ben")));
        if is_out_already {
            ada.revoke(&[ben], &[]).unwrap();
            stage.sync(&[&ada]);
        }
        ada.invite_replacement(ben, Invitation::WEEK).unwrap();
        let revocation = ada.revoke(&[ben], &[]).unwrap();
        stage.sync(&[&ada]);
        assert_eq!(outcome(&ada, revocation), "applied");
        assert_eq!(column(&ada, "SELECT id FROM circlestore_codes"), []);
    }
}

#[test]
fn a_code_that_is_cancelled_before_it_is_sent_does_not_stay_good() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let invite = ada.invite("Eve", false, Invitation::WEEK).unwrap();
    let items = [
        invite.id,
        ada.revoke(&[], &[invite.code.id()]).unwrap(),
        ada.revoke(&[], &[ben.id()]).unwrap(),
    ];
    let expected = [items[2], items[0], items[1]];
    assert_eq!(logged(&mut stage, &ada, &items), expected);
    assert_eq!(column(&ada, "SELECT id FROM circlestore_codes"), []);
}

#[test]
fn a_removal_that_is_rejected_cancels_no_add_and_holds_up_no_other() {
    let mut stage = Stage::new();
    let (ada, ben, cy) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cy"));
    let tablet = stage.link(&ben);
    stage.sync(&[&tablet, &ada, &ben]);
    let circle = stage.circle(&ben, &[]);
    let items = [
        ben.add_members(circle, &[user(&cy)], false).unwrap(),
        ben.revoke(&[user(&cy)], &[]).unwrap(),
        ben.revoke(&[], &[tablet.id()]).unwrap(),
    ];
    let (_, sent) = Script::begin(&stage, &ben, Vec::new());
    assert_eq!(sent[0].stamp.id, items[2]);
    stage.sync(&[&ben]);
    assert_eq!(
        items.map(|it| outcome(&ben, it)),
        ["applied", "rejected NotPermitted", "applied"]
    );
    assert!(is_in(&ben, circle, &cy));
}

#[test]
fn a_relay_that_is_too_busy_for_a_write_or_for_one_removal_delays_no_other_removal() {
    let mut stage = Stage::new();
    let (ada, ben, cy) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cy"));
    let circle = stage.circle(&ada, &[&ben, &cy]);
    write(&ada, "store", 10);
    let (mut script, mut sent) = Script::begin(&stage, &ada, Vec::new());
    for member in [&ben, &cy] {
        let busy = ToDevice::Refused {
            attempt: script.attempt,
            id: sent[0].stamp.id,
            refusal: Refusal::Busy { retry_ms: 30_000 },
            at: script.head,
        };
        assert_eq!(script.tell(vec![busy]).unwrap(), []);
        let removal = ada.remove_members_with(circle, &[user(member)], Allow::default());
        sent = script.tell(Vec::new()).unwrap();
        assert_eq!(sent[0].stamp.id, removal.unwrap());
    }
}

#[test]
fn a_revocation_passes_the_writes_in_flight_on_a_slow_link_and_each_of_those_applies_once() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    (0..200).for_each(|_| _ = write(&ada, "store", 2000));
    // The link carries one message in a step of 20 ms, and a new connection starts with an empty one.
    let (mut link, mut half_steps, mut revocation) = (Vec::new(), 0, None);
    let mut saved_after_ms = None;
    let slow = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
        half_steps += 1;
        if messages.iter().any(|it| matches!(it, ToRelay::Hello(_))) {
            link.clear();
        }
        link.append(messages);
        if half_steps % 2 == 0 && !link.is_empty() {
            messages.push(link.remove(0));
        }
        if half_steps == 40 {
            assert!(link.len() > 150);
            revocation = Some(ada.revoke(&[], &[ben.id()]).unwrap());
        }
        let records = stage.engine.full_records(ada.store());
        if (records.iter()).any(|it| Some(it.record.entry.stamp.id) == revocation) {
            saved_after_ms.get_or_insert((half_steps - 40) * 10);
        }
    };
    stage.sync_with(&ada, slow).unwrap();
    assert!(saved_after_ms.unwrap() < 500, "{saved_after_ms:?}");
    assert_eq!(column(&ada, "SELECT count(*) FROM note"), [200.into()]);
    let states = column(&ada, "SELECT DISTINCT state FROM circlestore_outbox");
    assert_eq!(states, [Value::from("applied")]);
    run(&ada, "DELETE FROM note");
    stage.sync(&[&ada]);
}

#[test]
fn a_write_follows_the_reopening_that_was_queued_before_it() {
    for is_closed_meanwhile in [false, true] {
        let mut stage = Stage::new();
        let ada = stage.ada.clone();
        let circle = stage.circle(&ada, &[]);
        let laptop = stage.link(&ada);
        stage.sync(&[&laptop, &ada]);
        let writes = [(); 2].map(|()| {
            ada.close_circle(circle).unwrap();
            ada.reopen_circle(circle).unwrap();
            write(&ada, circle, 1)
        });
        let unaware = write(&laptop, circle, 1);
        if is_closed_meanwhile {
            laptop.close_circle(circle).unwrap();
            stage.sync(&[&laptop]);
        }
        stage.sync(&[&ada, &laptop]);
        let is_open = column(&ada, "SELECT closed FROM circlestore_circles") == [Value::from(0)];
        assert!(is_open || is_closed_meanwhile);
        let expected = |applies| {
            if applies {
                "applied"
            } else {
                "rejected CircleClosed"
            }
        };
        assert_eq!(writes.map(|it| outcome(&ada, it)), [expected(is_open); 2]);
        assert_eq!(outcome(&laptop, unaware), expected(is_closed_meanwhile));
    }
}

#[test]
fn a_change_that_writes_have_passed_is_not_given_up_once_their_receipts_are_forgotten() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let circle = ward.stage.circle(&ben, &[&ada]);
    // A change that seems needless waits for the answer to a ping, and writes do not.
    let (mut turns, mut change) = (0.., None);
    let (file, copy) = (ward.path("ben"), ward.path("backup"));
    ward.stage.follow(&ben, 40, |_, sent| {
        if turns.next() == Some(30) {
            change = Some(ben.add_members(circle, &[user(&ada)], false).unwrap());
            [1, 10, 100].into_iter().for_each(|it| _ = take(&ben, it));
            std::fs::copy(&file, &copy).unwrap();
        }
        sent.retain(|it| change.is_none() || !matches!(it, ToRelay::Ping { .. }));
    });
    let backup = ward.open("backup", |_| {});
    let change = change.unwrap();
    assert_eq!(outcome(&ben, change), "pending");
    assert_eq!(ward.taken(&[]), 111);

    ward.forget_receipts();
    ward.let_a_year_pass();
    assert_eq!(ward.taken(&[&backup]), 111);
    assert_eq!(outcome(&backup, change), "applied");
}

// Known issue K75.
#[test]
#[should_panic(expected = "the phone's revocation has waited")]
fn a_revocation_of_a_phone_does_not_wait_for_a_pending_code_that_it_also_names() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let invite = ada.invite("Eve", false, Invitation::WEEK).unwrap();
    let revocation = ada.revoke(&[], &[invite.code.id(), ben.id()]).unwrap();
    let (_, sent) = Script::begin(&stage, &ada, Vec::new());
    assert_eq!(
        sent[0].stamp.id, revocation,
        "the phone's revocation has waited"
    );
}
