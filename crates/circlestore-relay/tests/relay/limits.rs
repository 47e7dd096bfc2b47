//! What one user can cost, over all her devices and connections.

use circlestore_protocol::{message::*, *};
use circlestore_relay::Limits;

use crate::{
    publishing::random_bytes,
    world::{ADA, STORE, World, denied},
};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

fn over(budget: Budget) -> Result<Position, Refusal> {
    Err(Refusal::OverBudget(budget))
}

fn another_device(world: &mut World, who: usize) -> usize {
    let code = world.code(who, |keys| Intent::Link {
        keys,
        expires: u64::MAX,
    });
    world.join(&code)
}

fn attempt(world: &mut World, who: usize, intent: Intent) -> Result<Position, Refusal> {
    world.read(who);
    let change = world[who].change(intent);
    world.submit(who, &change)
}

fn create() -> Intent {
    Intent::Create {
        name: "Ward".into(),
    }
}

fn open(audience: impl Into<Audience>) -> Intent {
    Intent::Open {
        audience: audience.into(),
        void: Vec::new(),
    }
}

/// Repeats a change until it is refused. Returns how many were saved, and the refusal.
fn exhaust(
    world: &mut World,
    who: usize,
    intent: impl Fn() -> Intent,
) -> (usize, Result<Position, Refusal>) {
    let mut outcomes = (0..1000).map(|saved| (saved, attempt(world, who, intent())));
    outcomes
        .find(|(_, outcome)| outcome.is_err())
        .expect("some budget runs out")
}

fn is_named(world: &World, who: usize, limit: &str) -> bool {
    world
        .relay
        .hub()
        .metrics()
        .contains(&format!("user=\"{}\",limit=\"{limit}\"", world[who].user()))
}

fn answers(world: &mut World, who: usize) -> usize {
    world.read(who);
    world[who].inbox.drain(..).count()
}

/// Each entry takes a tenth of a second at the sustained rate.
fn slow() -> Limits {
    Limits {
        user_sustained_bytes_per_second: 5120,
        ..Limits::default()
    }
}

#[test]
fn a_users_roster_budget_covers_all_her_devices_outlasts_a_restart_and_is_renewed_the_next_day() {
    // With no heartbeats to speak of, a day passes quickly.
    let limits = Limits {
        user_roster_bytes_per_day: 100_000,
        heartbeat_ms: DAY_MS,
        ..Limits::default()
    };
    let (mut world, bob, cy, _) = World::with_circle(limits);
    let laptop = another_device(&mut world, bob);
    let (saved, refusal) = exhaust(&mut world, bob, create);
    assert!(
        saved > 10 && refusal == over(Budget::RosterBytes),
        "{saved} {refusal:?}"
    );
    assert_eq!(
        attempt(&mut world, laptop, create()),
        over(Budget::RosterBytes)
    );
    assert!(
        is_named(&world, bob, "daily_roster_bytes") && !is_named(&world, cy, "daily_roster_bytes")
    );
    world.change(cy, create());
    world.write(bob, &[STORE]);

    world.restart();
    world.reconnect(bob);
    assert_eq!(
        attempt(&mut world, bob, create()),
        over(Budget::RosterBytes)
    );
    world.pass(DAY_MS);
    world.reconnect(bob);
    world.change(bob, create());
}

#[test]
fn a_user_over_budget_can_still_remove_leave_and_revoke_but_not_pad_a_removal() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits {
        user_roster_bytes_per_day: 100_000,
        ..Limits::default()
    });
    let (laptop, other) = (another_device(&mut world, bob), world.circle(cy, &[bob]));
    let strangers: Vec<_> = (0..16).map(|_| world.user()).collect();
    assert_eq!(
        exhaust(&mut world, bob, create).1,
        over(Budget::RosterBytes)
    );

    let users = strangers
        .iter()
        .chain([&cy])
        .map(|who| world[*who].user())
        .collect();
    let padded = Intent::Remove {
        circle,
        users,
        decided_at: world.head(),
        destroy: false,
    };
    assert_eq!(attempt(&mut world, bob, padded), over(Budget::RosterBytes));
    world.remove(bob, circle, cy);
    world.remove(bob, other, bob);
    world.change(
        bob,
        Intent::Revoke {
            users: Vec::new(),
            devices: vec![world[laptop].id()],
        },
    );
    world.open(bob, circle);
}

#[test]
fn wraps_are_charged_to_whoever_makes_them_necessary() {
    let (mut world, bob, cy, _) = World::with_circle(Limits {
        user_wraps_per_day: 40,
        ..Limits::default()
    });
    let mut rounds = 0;
    loop {
        let keys = Identity::generate(&mut rand::rng()).keys();
        if let refusal @ Err(_) = attempt(
            &mut world,
            bob,
            Intent::Link {
                keys,
                expires: u64::MAX,
            },
        ) {
            break assert_eq!(refusal, over(Budget::Wraps));
        }
        world.change(
            bob,
            Intent::Revoke {
                users: Vec::new(),
                devices: vec![keys.id()],
            },
        );
        world.open(cy, STORE);
        rounds += 1;
    }
    assert!((4..10).contains(&rounds), "{rounds}");
    // Cy has opened all those epochs, and has paid only for the wrap of her join. Each of these
    // takes 3.
    assert_eq!(
        exhaust(&mut world, cy, || open(STORE)),
        (13, over(Budget::Wraps))
    );
}

#[test]
fn asks_have_a_budget_of_their_own_and_cost_their_answerer_nothing() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits {
        user_roster_bytes_per_day: 40_000,
        ..Limits::default()
    });
    let (audience, epoch) = (circle.into(), Epoch(0));
    assert_eq!(
        exhaust(&mut world, bob, create).1,
        over(Budget::RosterBytes)
    );
    let refusal = (0..1000).find_map(|_| {
        let refusal = attempt(&mut world, cy, Intent::AskKey { audience, epoch }).err();
        if refusal.is_none() {
            world.change(
                bob,
                Intent::Rewrap {
                    audience,
                    epoch,
                    devices: vec![world[cy].id()],
                },
            );
        }
        refusal
    });
    assert_eq!(refusal, Some(Refusal::OverBudget(Budget::AskBytes)));
    world.change(cy, create());
}

#[test]
fn writes_have_a_daily_budget_and_an_admins_is_larger() {
    let (mut world, bob, ..) = World::with_circle(Limits {
        user_write_bytes_per_day: 10_000,
        ..Limits::default()
    });
    let mut saved = |who: usize| {
        let outcomes = (0..1000).map(|_| {
            let write = world[who].try_write(&[STORE], None, 1000).unwrap();
            world.submit(who, &write)
        });
        outcomes
            .take_while(|outcome| *outcome != over(Budget::WriteBytes))
            .count()
    };
    assert_eq!(saved(bob), 9);
    assert!((130..150).contains(&saved(ADA)));
}

#[test]
fn an_opening_of_the_store_without_its_wraps_is_refused_before_it_is_decided() {
    let (mut world, bob, ..) = World::with_circle(Limits::default());
    let opening = Submission {
        wraps: Vec::new(),
        ..world[bob].change(open(STORE))
    };
    // Deciding it would find this fault first.
    let opening = world[bob].forge(opening, |entry| {
        let Body::Roster(roster) = &mut entry.body else {
            unreachable!()
        };
        let Change::Key(KeyChange::Open(opening)) = &mut roster.change else {
            unreachable!()
        };
        opening.void = vec![Epoch(0)];
    });
    assert_eq!(world.submit(bob, &opening), denied(Denial::Stale));
}

#[test]
fn a_user_whose_entries_keep_being_refused_is_read_slowly_on_all_her_devices_and_can_be_revoked() {
    let (mut world, bob, cy, _) = World::with_circle(slow());
    let laptop = another_device(&mut world, bob);
    for who in [bob, laptop] {
        world[who].write(&[STORE]);
        let out_of_order = world[who].write(&[STORE]);
        (0..100).for_each(|_| world.post(who, &out_of_order));
    }
    let at_once = answers(&mut world, bob) + answers(&mut world, laptop);
    assert!((20..=22).contains(&at_once), "{at_once}");
    world.pass(1000);
    assert!((9..=11).contains(&(answers(&mut world, bob) + answers(&mut world, laptop))));
    assert!(is_named(&world, bob, "unsaved_entries"));
    world.write(cy, &[STORE]);
    world.revoke(bob);
}

#[test]
fn copies_of_a_saved_entry_and_requests_for_a_turn_are_slowed_like_refusals() {
    let (mut world, bob, cy, _) = World::with_circle(slow());
    let write = world[bob].write(&[STORE]);
    for _ in 0..100 {
        world.post(bob, &write);
        world.send(cy, &ToRelay::AskReservation);
    }
    assert!(answers(&mut world, bob) < 25 && answers(&mut world, cy) < 25);
}

#[test]
fn a_heavy_writer_is_slowed_only_while_others_write() {
    let (mut world, bob, cy, _) = World::with_circle(slow());
    world.pass(20_000);
    for _ in 0..300 {
        world.write(bob, &[STORE]);
    }
    world.write(cy, &[STORE]);
    for _ in 0..300 {
        let write = world[bob].write(&[STORE]);
        world.post(bob, &write);
    }
    assert!(answers(&mut world, bob) < 70);
    assert!(is_named(&world, bob, "saved_entries"));
    world.write(cy, &[STORE]);
}

#[test]
fn the_quota_of_uploads_covers_all_of_a_users_devices_even_revoked_ones() {
    let (mut world, bob, ..) = World::with_circle(Limits {
        upload_bytes: 50_000,
        ..Limits::default()
    });
    let laptop = another_device(&mut world, bob);
    let is_kept = |world: &mut World, who: usize, byte: u8| {
        let answer = world.ask(who, &ToRelay::PutChunk(vec![byte; 20_000].into()));
        matches!(answer, ToDevice::ChunkKept { kept: true, .. })
    };
    assert!(is_kept(&mut world, laptop, 1) && is_kept(&mut world, laptop, 2));
    assert!(!is_kept(&mut world, bob, 3));
    world.change(
        bob,
        Intent::Revoke {
            users: Vec::new(),
            devices: vec![world[laptop].id()],
        },
    );
    world.restart();
    world.reconnect(bob);
    assert!(!is_kept(&mut world, bob, 3) && is_named(&world, bob, "uploads"));
}

#[test]
fn a_user_who_lets_a_turn_lapse_keeps_nobody_waiting_again() {
    let (mut world, bob, cy, _) = World::with_circle(Limits::default());
    let mut waits = Vec::new();
    for _ in 0..2 {
        let code = world.code(bob, |keys| Intent::Link {
            keys,
            expires: u64::MAX,
        });
        world.change(
            bob,
            Intent::Revoke {
                users: Vec::new(),
                devices: vec![code.id()],
            },
        );
        waits
            .push(world.ask(cy, &ToRelay::AskReservation) != ToDevice::Reservation { retry_ms: 0 });
        world.pass(1100);
        world.open(cy, STORE);
    }
    assert_eq!(waits, [true, false]);
}

#[test]
fn a_supervisor_of_2000_circles_stays_within_the_default_budgets() {
    let mut world = World::new();
    world.let_everyone_create_circles();
    let bob = world.user();
    let team: Vec<_> = (0..20).map(|_| world.user()).collect();
    // Nobody reads these wraps, so they are left empty. A relay charges for them all the same.
    let send = |world: &mut World, audience, change| {
        world.read(bob);
        let roster = RosterChange {
            audience,
            seen: world[bob].rosters.chain(audience).unwrap().head(),
            store_seen: Default::default(),
            first_keys: (world[bob].rosters).first_keys(
                world[bob].id(),
                audience,
                &change,
                Rosters::NOW,
            ),
            change,
            returned: None,
        };
        let required = world[bob]
            .rosters
            .required_wraps(world[bob].id(), &roster)
            .into_iter();
        let wrap = |RequiredWrap {
                        audience,
                        epoch,
                        recipient,
                        ..
                    }| Wrap {
            audience,
            epoch,
            recipient,
            bytes: Default::default(),
        };
        world[bob].stamp = world[bob].stamp.followed_by(WriteId(rand::random()));
        let entry = Entry::sign(
            world[bob].store(),
            &world[bob].identity,
            world[bob].stamp,
            Body::Roster(roster.into()),
        );
        world.pass(2);
        world
            .submit(
                bob,
                &Submission {
                    entry,
                    wraps: required.map(wrap).collect(),
                },
            )
            .unwrap();
    };
    team.iter().for_each(|who| world.disconnect(*who));
    let users: Vec<_> = team.iter().map(|who| world[*who].user()).collect();
    let circles: Vec<Audience> = (0..2000).map(|_| world.circle(bob, &[]).into()).collect();
    for circle in &circles {
        let recipients =
            world[bob]
                .rosters
                .newcomers_digest(circle.circle().unwrap(), &users, Rosters::NOW);
        send(
            &mut world,
            *circle,
            Change::Circle(CircleChange::Add {
                users: users.clone(),
                role: Role::Member,
                decided_at: Position::START,
                recipients,
                passes: Vec::new(),
            }),
        );
    }
    // She loses a phone on the same day, which closes every epoch of hers.
    world.pass(10_000);
    let phone = another_device(&mut world, bob);
    world.change(
        bob,
        Intent::Revoke {
            users: Vec::new(),
            devices: vec![world[phone].id()],
        },
    );
    for circle in &circles {
        let recipients = world[bob].rosters.recipients_digest(*circle, Rosters::NOW);
        let back = vec![(
            Epoch(0),
            Sealed {
                nonce: [0; 12],
                bytes: vec![0; 48].into(),
            },
        )];
        let opening = Opening {
            epoch: Epoch(1),
            commitment: Hash::default(),
            back,
            recipients,
            void: Vec::new(),
        };
        send(&mut world, *circle, Change::Key(KeyChange::Open(opening)));
    }
    world.change(bob, create());
}

#[test]
fn a_user_who_reads_the_log_again_and_again_is_slowed_on_all_her_devices() {
    let (mut world, bob, cy, _) = World::with_circle(Limits {
        user_bytes_per_second: 40_960,
        ..Limits::default()
    });
    let laptop = another_device(&mut world, bob);
    let audit = ToRelay::Audit {
        trail: Trail::Roster(STORE),
        after: Position::START,
        through: world.head(),
    };
    for who in [bob, laptop] {
        (0..100).for_each(|_| world.send(who, &audit));
    }
    assert!(answers(&mut world, bob) + answers(&mut world, laptop) < 45);
    assert!(is_named(&world, bob, "reads"));
    assert!(matches!(world.ask(cy, &audit), ToDevice::Audit(_)));
}

#[test]
fn a_member_who_has_saved_up_links_closes_the_stores_epoch_only_so_often_in_an_hour() {
    let (mut world, bob, cy, _) = World::with_circle(Limits {
        user_closing_wraps_per_hour: 15,
        heartbeat_ms: DAY_MS,
        ..Limits::default()
    });
    let codes = [(); 6].map(|()| {
        let keys = Identity::generate(&mut rand::rng()).keys();
        world.change(
            bob,
            Intent::Link {
                keys,
                expires: u64::MAX,
            },
        );
        keys.id()
    });
    let cancel = |codes: &[DeviceId]| Intent::Revoke {
        users: Vec::new(),
        devices: codes.to_vec(),
    };
    world.change(bob, cancel(&codes[..1]));
    // The epoch is still closed, and this makes whoever is opening it start again.
    world.change(bob, cancel(&codes[1..2]));
    let link = Intent::Link {
        keys: Identity::generate(&mut rand::rng()).keys(),
        expires: u64::MAX,
    };
    assert_eq!(
        attempt(&mut world, bob, link.clone()),
        over(Budget::ClosingWraps)
    );
    world.open(cy, STORE);
    world.change(bob, link);
    assert_eq!(
        attempt(&mut world, bob, cancel(&codes[2..3])),
        over(Budget::ClosingWraps)
    );
    assert!(is_named(&world, bob, "hourly_closing_wraps"));
    (2..5).for_each(|code| _ = world.change(ADA, cancel(&codes[code..=code])));

    world.pass(DAY_MS / 24);
    world.reconnect(bob);
    world.change(bob, cancel(&codes[5..]));
}

#[test]
fn an_admin_revokes_two_thousand_users_within_the_default_budgets() {
    let (mut world, bob, ..) = World::with_circle(Limits::default());
    // An invited user costs what a member does, and needs no connection.
    let invite = |_| {
        let keys = Identity::generate(&mut rand::rng()).keys();
        let (name, admin, expires) = ("Nurse".into(), false, u64::MAX);
        world.change(
            ADA,
            Intent::Invite {
                keys,
                name,
                admin,
                expires,
            },
        );
        UserId(keys.id().0)
    };
    let users: Vec<_> = (0..2_000).map(invite).collect();
    for (done, user) in (1..).zip(users) {
        world.change(
            ADA,
            Intent::Revoke {
                users: vec![user],
                devices: Vec::new(),
            },
        );
        // Wrapping the next key after every one would take minutes.
        if done % 250 == 0 {
            world.open(ADA, STORE);
        }
    }
    world.write(bob, &[STORE]);
}

#[test]
fn large_writes_to_the_store_are_spaced_out_while_others_write_and_small_ones_are_not() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    (0..96).for_each(|_| _ = world.user());
    let send = |world: &mut World, audience: Audience, bytes| {
        world.write(cy, &[STORE]);
        world.read(bob);
        let write = world[bob].try_write(&[audience], None, bytes).unwrap();
        world.submit(bob, &write)
    };
    // Each is within the other rates, and takes 12 s of this one.
    for _ in 0..2 {
        send(&mut world, STORE, 768 << 10).unwrap();
    }
    let refusal = send(&mut world, STORE, 768 << 10);
    let Err(Refusal::Busy {
        retry_ms: wait @ 3_000..5_000,
    }) = refusal
    else {
        panic!("{refusal:?}")
    };
    assert!(is_named(&world, bob, "large_writes"));
    send(&mut world, STORE, 100).unwrap();
    send(&mut world, circle.into(), 100 << 10).unwrap();
    world.pass(wait.into());
    send(&mut world, STORE, 768 << 10).unwrap();
}

#[test]
fn a_flood_of_openings_is_slowed_long_before_its_bytes_would_be() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    world.write(cy, &[STORE]);
    let is_answered_at_once = |_: &u32| {
        world.read(bob);
        let opening = world[bob].change(open(circle));
        world.post(bob, &opening);
        world.answer(bob).is_some()
    };
    let saved = (0..1000).take_while(is_answered_at_once).count();
    assert!((25..40).contains(&saved), "{saved}");
}

#[test]
fn a_stolen_device_cannot_spend_what_its_revocation_needs() {
    let (mut world, bob, ..) = World::with_circle(Limits {
        user_closing_wraps_per_hour: 1,
        ..Limits::default()
    });
    let stolen = another_device(&mut world, bob);
    let revoke = |device| Intent::Revoke {
        users: Vec::new(),
        devices: vec![device],
    };
    let link = |keys| Intent::Link {
        keys,
        expires: u64::MAX,
    };
    let codes = [(); 2].map(|()| world.code(stolen, link).id());
    world.change(stolen, revoke(codes[0]));
    assert_eq!(
        attempt(&mut world, stolen, revoke(codes[1])),
        over(Budget::ClosingWraps)
    );

    // The thief also keeps the user's rates used up.
    world[stolen].change(create());
    let out_of_order = world[stolen].change(create());
    (0..4000).for_each(|_| {
        world.post(stolen, &out_of_order);
        world.read(stolen);
    });
    assert!(is_named(&world, bob, "unsaved_entries"));
    let id = world[stolen].id();
    world.change(bob, revoke(id));
}

#[test]
fn only_one_revocation_a_second_passes_a_users_rates() {
    let (mut world, bob, ..) = World::with_circle(slow());
    let laptop = another_device(&mut world, bob);
    world.read(bob);
    world[bob].change(create());
    let devices = vec![world[laptop].id()];
    let users = Vec::new();
    let out_of_order = world[bob].change(Intent::Revoke { users, devices });
    (0..100).for_each(|_| world.post(bob, &out_of_order));
    assert!(answers(&mut world, bob) < 25);
}

#[test]
fn large_writes_to_a_quiet_store_are_not_held_back_but_count_once_others_write() {
    let (mut world, bob, cy, _) = World::with_circle(Limits::default());
    (0..96).for_each(|_| _ = world.user());
    world.pass(11_000);
    let send = |world: &mut World| {
        world.read(bob);
        let write = world[bob].try_write(&[STORE], None, 768 << 10).unwrap();
        world.submit(bob, &write)
    };
    (0..4).for_each(|_| _ = send(&mut world).unwrap());
    world.write(cy, &[STORE]);
    assert!(matches!(send(&mut world), Err(Refusal::Busy { .. })));
}

/// Bytes that tell whether anyone still holds them, as a large message's place among the few does.
struct Watched(Vec<u8>, #[expect(dead_code)] std::sync::Arc<()>);

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[test]
fn a_strangers_enrolment_keeps_its_place_while_it_waits_and_does_not_wait_for_long() {
    let mut world = World::new();
    let code = world.code(ADA, |keys| Intent::Invite {
        keys,
        expires: u64::MAX,
        name: "Bo".into(),
        admin: false,
    });
    let (_, mut submission) = code.successor();
    world.join(&code);
    submission.wraps = vec![submission.wraps[0].clone(); 20_000];
    let (store, token, held) = (world[ADA].store(), None, std::sync::Arc::new(()));
    let message = codec::encode(&ToRelay::Enrol {
        store,
        token,
        submission,
    });
    let waiting = || std::sync::Arc::strong_count(&held) - 1;
    let strangers = [(); 30].map(|()| {
        let (connection, _) = world.challenged();
        world.relay.send(
            connection,
            bytes::Bytes::from_owner(Watched(message.clone(), held.clone())),
        );
        connection
    });
    let unanswered = strangers
        .iter()
        .filter(|it| world.receive(**it).is_none())
        .count();
    assert!(unanswered > 20 && waiting() == unanswered);
    strangers[20..]
        .iter()
        .for_each(|it| world.relay.disconnect(*it));
    assert_eq!(waiting(), unanswered - 10);
    world.pass(10_100);
    assert_eq!(waiting(), 0);
}

#[test]
fn a_second_greeting_keeps_its_place_while_its_sender_does_not_read() {
    let (mut world, held) = (World::new(), std::sync::Arc::new(()));
    let (connection, nonce) = world.challenged();
    let hello = codec::encode(&world[ADA].hello(&nonce));
    world.relay.send(connection, hello.clone());
    // The answers to these fill the connection.
    for token in 0..100 {
        (world.relay).send(connection, codec::encode(&ToRelay::Ping(token)));
    }
    let message = bytes::Bytes::from_owner(Watched(hello, held.clone()));
    world.relay.send(connection, message);
    assert_eq!(std::sync::Arc::strong_count(&held), 2);
    while world.receive(connection).is_some() {}
    assert!(world.relay.is_open(connection));
    assert_eq!(std::sync::Arc::strong_count(&held), 1);
}

#[test]
fn a_strangers_greeting_keeps_its_place_until_it_is_refused() {
    let mut world = World::new();
    let (stranger, held) = (Identity::from_seed([7; 32]), std::sync::Arc::new(()));
    world.restart();
    world.engine.allow_reads(0);
    let (connection, nonce) = world.challenged();
    let ToRelay::Hello(mut hello) = world[ADA].hello(&nonce) else {
        unreachable!()
    };
    hello.keys = stranger.keys();
    hello.signature = stranger.sign(Hello::proof(hello.store, &hello.relay, &nonce));
    let message = Watched(codec::encode(&ToRelay::Hello(hello)), held.clone());
    world
        .relay
        .send(connection, bytes::Bytes::from_owner(message));
    assert!(world.receive(connection).is_none());
    assert_eq!(std::sync::Arc::strong_count(&held), 2);
    world.engine.allow_reads(usize::MAX);
    world.pass(1);
    assert_eq!(
        world.receive(connection),
        crate::world::bye(CloseReason::UnknownDevice)
    );
    assert_eq!(std::sync::Arc::strong_count(&held), 1);
}

#[test]
fn uploads_are_slowed_in_a_busy_store_and_their_users_writes_are_not() {
    let (mut world, bob, cy, _) = World::with_circle(slow());
    world.pass(60_000);
    world.write(cy, &[STORE]);
    for _ in 0..3 {
        world.send(bob, &ToRelay::PutChunk(random_bytes(80_000)));
    }
    assert_eq!(answers(&mut world, bob), 1);
    let write = world[bob].write(&[STORE]);
    world.post(bob, &write);
    assert!(matches!(world.answer(bob), Some(ToDevice::Saved(_))));
    world.pass(30_000);
    assert_eq!(answers(&mut world, bob), 2);
}
