//! A publisher whose checkpoint agrees with its own digest but not with the log, alone and with the
//! relay's help.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use circlestore::{
    Audience, CheckpointRules, CircleId, Device, Error, Event, Invitation, Position, Subscription,
    SyncStatus, SystemEntropy, Tampering, Value, WriteId,
};
use circlestore_protocol::{
    Entry, Hash, Intent, Manifest, Offer, Vouch, WriteKind,
    message::{PositionedEntry, ToDevice, ToRelay},
};
use circlestore_relay::{Limits, testing::Stepped};
use circlestore_rows::{OpenedPart, RowChange, Rows, schema::TableId};
use rusqlite::Connection;
use tempfile::TempDir;

use crate::{
    mallory::Mallory,
    resuming::{resume, try_sync},
    script::force,
    stage::{Stage, column, eager, run},
};

/// Mallory manages a circle that Ada is in, and both are named keepers. Ada has written one note.
struct Plot {
    stage: Stage,
    mallory: Mallory,
    circle: CircleId,
    /// The note's audience.
    audience: Audience,
    folder: TempDir,
}

impl Plot {
    fn new(in_store: bool) -> Self {
        let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
        let ada = stage.ada.clone();
        let code = ada.invite("Mallory", false, Invitation::WEEK).unwrap().code;
        stage.sync(&[&ada]);
        let mallory =
            Mallory::hired_by(|entropy| Device::join_in(file_in(&folder), entropy, &code).unwrap());
        stage.sync(&[&mallory.device, &ada]);
        let circle = stage.circle(&mallory.device, &[&ada]);
        for keeper in [&ada, &mallory.device] {
            ada.trust_keeper(keeper.user().unwrap(), true).unwrap();
        }
        stage.sync(&[&ada]);
        let audience = if in_store {
            Audience::Store
        } else {
            circle.into()
        };
        run(
            &ada,
            &format!("INSERT INTO note VALUES ('{audience}', 'dose', '5 mg')"),
        );
        stage.sync(&[&ada, &mallory.device]);
        Self {
            stage,
            mallory,
            circle,
            audience,
            folder,
        }
    }

    /// The note is in the store, and Mallory is its only keeper. Ada is still its admin.
    fn with_a_lone_keeper() -> Self {
        let mut plot = Self::new(true);
        let ada = plot.stage.ada.clone();
        ada.trust_keeper(ada.user().unwrap(), false).unwrap();
        plot.stage.sync(&[&ada, &plot.mallory.device]);
        plot
    }

    /// Makes a write, so that a checkpoint is due, and lets its author publish that.
    fn write_and_publish(&mut self, publisher: &Device) {
        run(
            publisher,
            "INSERT INTO note (body) VALUES (randomblob(1000))",
        );
        self.publish(publisher);
    }

    /// Changes the note on Mallory's disk, behind the log's back. Returns the true digest.
    fn forge_the_note(&mut self) -> Hash {
        let device = std::mem::replace(&mut self.mallory.device, self.stage.ada.clone());
        let (position, id, author) = (
            device.status().unwrap().position,
            device.id(),
            device.user().unwrap(),
        );
        drop(device);
        let mut rows = Rows::open(file_in(&self.folder), Arc::new(SystemEntropy)).unwrap();
        rows.begin().unwrap();
        let truth = rows.digest(self.audience).unwrap();
        let change = RowChange::Update {
            table: TableId(2),
            key: vec!["dose".into()],
            values: vec![(2, "50 mg".into())],
        };
        let part = OpenedPart {
            changes: vec![change],
            ..OpenedPart::default()
        };
        let write = circlestore_rows::FoldInput {
            id: WriteId([1; 8]),
            device: id,
            author,
            by_admin: false,
            rosters: &circlestore_rows::NoRosters,
            withdrawn: false,
            part_count: 1,
            lengths: Default::default(),
            parts: vec![(self.audience, Some(&part))],
        };
        assert!(rows.fold(position, &write).unwrap().applied());
        rows.commit().unwrap();
        drop(rows);
        self.mallory.device =
            Device::open_in(file_in(&self.folder), Arc::new(SystemEntropy)).unwrap();
        truth
    }

    fn publishing_rules(&self) -> CheckpointRules {
        match self.audience {
            Audience::Store => CheckpointRules {
                keeper: true,
                first_weight: u64::MAX,
                ..eager()
            },
            Audience::Circle(_) => eager(),
        }
    }

    fn publish(&mut self, publisher: &Device) {
        let rules = self.publishing_rules();
        let quiet = std::mem::replace(&mut self.stage.rules, rules);
        self.stage.sync(&[publisher]);
        self.stage.rules = quiet;
    }

    /// Lets Mallory's device upload a full checkpoint and log its pin. Returns the two halves of
    /// the manifest, which is held back.
    fn prepare(&mut self) -> (Manifest, Vec<u8>) {
        let rules = self.publishing_rules();
        let (quiet, mut held) = (std::mem::replace(&mut self.stage.rules, rules), None);
        let hold_back = |_: &mut Stage, messages: &mut Vec<ToRelay>| {
            messages.retain(|message| {
                let ToRelay::Submit { submission, .. } = message else {
                    return true;
                };
                let is_manifest = manifest_of(&submission.entry).is_some();
                if is_manifest {
                    held = Some(submission.entry.clone());
                }
                !is_manifest
            });
        };
        self.stage
            .sync_with(&self.mallory.device, hold_back)
            .unwrap_err();
        self.stage.rules = quiet;
        self.mallory.rosters(&self.stage);
        let entry = held.unwrap();
        (
            manifest_of(&entry).unwrap().clone(),
            self.mallory.open(&entry),
        )
    }

    /// A new member of the circle, with an empty device that has yet to connect.
    fn newcomer(&mut self) -> Device {
        let ben = self.stage.hire("Ben");
        self.mallory
            .device
            .add_members(self.circle, &[ben.user().unwrap()], false)
            .unwrap();
        self.stage.sync(&[&self.mallory.device]);
        self.stage.link(&ben)
    }

    /// Mallory removes Ada, publishes a false checkpoint, and adds her again. Returns an offer which says
    /// that the log has been trimmed for that checkpoint.
    fn forge_while_alone(&mut self) -> Box<Offer> {
        self.publish_while_alone(|plot| _ = plot.forge_the_note())
    }

    fn publish_while_alone(&mut self, prepare: fn(&mut Self)) -> Box<Offer> {
        let (ada, mallory) = (self.stage.ada.clone(), self.mallory.device.clone());
        let members = [ada.user().unwrap()];
        mallory.remove_members(self.circle, &members).unwrap();
        self.stage.sync(&[&mallory, &ada]);
        drop(mallory);
        prepare(self);
        let (mallory, audience) = (self.mallory.device.clone(), self.audience);
        self.publish(&mallory);

        // The relay keeps the offer that it makes to her own new device, while no vouch is needed.
        let kept = Arc::new(Mutex::new(None));
        let shared = kept.clone();
        self.stage.lie = Box::new(move |message| match message {
            ToDevice::Offer(offer) if offer.audience == audience && !offer.load_plan.is_empty() => {
                *shared.lock().unwrap() = Some(offer.clone());
            }
            _ => {}
        });
        let tablet = self.stage.link(&mallory);
        self.stage.sync(&[&tablet]);
        let mut old = kept.lock().unwrap().take().unwrap();
        old.trimmed = old.through.position;

        self.stage.lie = Box::new(|_| {});
        mallory.add_members(self.circle, &members, false).unwrap();
        self.stage.sync(&[&mallory]);
        old
    }

    /// Mallory opens an epoch and gives it up again, once Ada has its key.
    fn make_members_reload(&mut self) {
        let audience = self.audience;
        let open = |void| Intent::Open { audience, void };
        self.mallory.make(&mut self.stage, &open(Vec::new()));
        self.stage.sync(&[&self.stage.ada.clone()]);
        let epochs = self.mallory.rosters(&self.stage).epochs(audience).unwrap();
        let reset = open(Vec::from_iter(epochs.newest()));
        self.mallory.make(&mut self.stage, &reset);
    }

    /// Syncs with a relay that makes no other offer of the audience.
    fn sync_with_offer(&mut self, device: &Device, only: Box<Offer>) {
        self.stage.lie = Box::new(move |message| match message {
            ToDevice::Offer(offer) if offer.audience == only.audience => *offer = only.clone(),
            _ => {}
        });
        let _ = self.stage.sync_with(device, |_, _| {});
        self.stage.lie = Box::new(|_| {});
    }

    fn entries(&self, fits: impl Fn(&WriteKind) -> bool) -> Vec<PositionedEntry> {
        let full_records = self.stage.engine.full_records(self.stage.ada.store());
        let records = full_records.iter().map(|full_record| &full_record.record);
        let found =
            records.filter(|record| record.entry.write().is_some_and(|write| fits(&write.kind)));
        found
            .map(|record| PositionedEntry {
                position: record.position(),
                entry: record.entry.clone(),
            })
            .collect()
    }

    fn vouches(&self) -> Vec<PositionedEntry> {
        self.entries(|kind| matches!(kind, WriteKind::Vouch(_)))
    }

    fn manifests(&self) -> Vec<PositionedEntry> {
        self.entries(|kind| matches!(kind, WriteKind::Manifest(_)))
    }
}

fn file_in(folder: &TempDir) -> Connection {
    Connection::open(folder.path().join("mallory")).unwrap()
}

fn manifest_of(entry: &Entry) -> Option<&Manifest> {
    entry.write()?.manifest()
}

fn dose(device: &Device) -> Vec<Value> {
    column(device, "SELECT body FROM note WHERE id = 'dose'")
}

/// Notes the names of a device's troubles, and each load, for as long as the subscription is kept.
fn listen(device: &Device) -> (Arc<Mutex<Vec<&'static str>>>, Subscription) {
    let heard = Arc::new(Mutex::new(Vec::new()));
    let shared = heard.clone();
    let subscription = device.subscribe(move |event| match event {
        Event::Trouble(error) => shared.lock().unwrap().push(error.name()),
        Event::Loading { .. } => shared.lock().unwrap().push("loading"),
        _ => {}
    });
    (heard, subscription)
}

#[test]
fn a_true_manifest_does_not_cover_for_a_false_one_of_the_same_pin() {
    for in_store in [false, true] {
        let mut plot = Plot::new(in_store);
        let (ada, audience, truth) = (plot.stage.ada.clone(), plot.audience, plot.forge_the_note());
        let (manifest, sealed) = plot.prepare();
        let from = Some(Position(manifest.through.0 - 1));
        let decoy = Manifest {
            from,
            runs: vec![vec![]],
            reference_history_after: Position::START,
            ..manifest.clone()
        };
        // The digest follows a tag and the chunks' key.
        let true_half = [&sealed[..33], &truth.0, &sealed[65..]].concat();
        let decoy = plot.mallory.notice(
            &plot.stage,
            audience,
            WriteKind::Manifest(decoy.into()),
            true_half,
        );
        let decoy = plot.mallory.submit(&mut plot.stage, decoy).unwrap();
        let lie = plot.mallory.notice(
            &plot.stage,
            audience,
            WriteKind::Manifest(manifest.into()),
            sealed,
        );
        assert!(plot.mallory.submit(&mut plot.stage, lie.clone()).is_err());

        // If a relay admits it all the same, a witness notices, and vouches only for the first.
        force(&mut plot.stage, lie.entry);
        let (heard, _listening) = listen(&ada);
        plot.stage.sync(&[&ada]);
        assert_eq!(*heard.lock().unwrap(), ["Diverged"]);
        let vouched: Vec<_> = plot
            .vouches()
            .iter()
            .map(|it| it.entry.write().unwrap().vouch().unwrap().manifest)
            .collect();
        assert_eq!(vouched, [decoy]);
        let ben = plot.newcomer();
        plot.stage.sync(&[&ben]);
        assert_eq!(dose(&ben), ["5 mg".into()]);
    }
}

#[test]
fn a_false_full_checkpoint_reaches_no_newcomer_although_no_witness_has_seen_it() {
    for in_store in [false, true] {
        let mut plot = Plot::new(in_store);
        let ben = plot.newcomer();
        plot.forge_the_note();
        plot.publish(&plot.mallory.device.clone());
        assert_eq!(plot.manifests().len(), 1);
        plot.stage.sync(&[&ben]);
        assert_eq!((dose(&ben), plot.vouches()), (vec!["5 mg".into()], vec![]));
    }
}

#[test]
fn an_admin_replays_the_log_rather_than_take_a_lone_keepers_word() {
    let mut plot = Plot::with_a_lone_keeper();
    let laptop = plot.stage.link(&plot.stage.ada.clone());
    plot.forge_the_note();
    plot.publish(&plot.mallory.device.clone());
    let (heard, _listening) = listen(&laptop);
    plot.stage.sync(&[&laptop]);
    assert_eq!(*heard.lock().unwrap(), ["Diverged"]);
    assert_eq!(
        (dose(&laptop), plot.vouches()),
        (vec!["5 mg".into()], vec![])
    );
}

#[test]
fn a_phone_that_has_taken_a_lone_keepers_word_is_no_second_user_once_it_is_appointed() {
    for appoint in [Device::set_admin, Device::trust_keeper] {
        let mut plot = Plot::with_a_lone_keeper();
        let (ada, ben) = (plot.stage.ada.clone(), plot.newcomer());
        plot.forge_the_note();
        let mallory = plot.mallory.device.clone();
        plot.publish(&mallory);
        plot.stage.sync(&[&ben]);
        assert_eq!(dose(&ben), ["50 mg".into()]);

        appoint(&ada, ben.user().unwrap(), true).unwrap();
        plot.stage.sync(&[&ada, &ben]);
        plot.write_and_publish(&mallory);
        let published = plot.manifests().len();
        plot.write_and_publish(&ben);
        plot.stage.sync(&[&mallory, &ben]);
        assert!(published > 1);
        assert_eq!(
            (plot.manifests().len(), plot.vouches()),
            (published, vec![])
        );

        ben.reload().unwrap();
        plot.stage.sync(&[&ben, &ben]);
        plot.write_and_publish(&ben);
        assert_eq!(dose(&ben), ["5 mg".into()]);
        assert_eq!(plot.manifests().last().unwrap().entry.author, ben.id());
    }
}

#[test]
fn a_phone_vouches_once_another_user_has_vouched_for_what_it_loaded_or_for_later_rows() {
    for is_for_later_rows in [false, true] {
        let mut plot = Plot::with_a_lone_keeper();
        let (ada, ben) = (plot.stage.ada.clone(), plot.newcomer());
        let keeper = plot.mallory.device.clone();
        plot.publish(&keeper);
        let (heard, _listening) = listen(&ben);
        plot.stage.sync(&[&ben]);
        assert!(heard.lock().unwrap().contains(&"loading"));
        if is_for_later_rows {
            // Ada vouches only for the latest full checkpoint.
            let is_full =
                |kind: &WriteKind| matches!(kind, WriteKind::Manifest(it) if it.from.is_none());
            let only_full = CheckpointRules {
                keeper: true,
                delta_weight: u64::MAX,
                ..eager()
            };
            let quiet = std::mem::replace(&mut plot.stage.rules, only_full);
            run(
                &keeper,
                "INSERT INTO note (body) VALUES (randomblob(10000))",
            );
            plot.stage.sync(&[&keeper]);
            assert!(plot.entries(is_full).len() > 1);
            plot.stage.rules = CheckpointRules {
                load: false,
                ..quiet
            };
        }

        ada.trust_keeper(ben.user().unwrap(), true).unwrap();
        plot.stage.sync(&[&ada, &ben]);
        plot.write_and_publish(&keeper);
        plot.stage.sync(&[&ben]);
        let mut vouchers = Vec::from_iter(plot.vouches().iter().map(|it| it.entry.author));
        vouchers.dedup();
        assert_eq!(vouchers, [ada.id(), ben.id()]);
    }
}

#[test]
fn a_manager_who_publishes_while_she_is_alone_gives_nobody_false_rows() {
    let mut plot = Plot::new(false);
    let ada = plot.stage.ada.clone();
    plot.mallory
        .device
        .remove_members(plot.circle, &[ada.user().unwrap()])
        .unwrap();
    plot.stage.sync(&[&plot.mallory.device, &ada]);
    plot.forge_the_note();
    plot.publish(&plot.mallory.device.clone());
    assert_eq!(plot.manifests().len(), 1);
    plot.mallory
        .device
        .add_members(plot.circle, &[ada.user().unwrap()], false)
        .unwrap();
    plot.stage.sync(&[&plot.mallory.device, &ada]);
    assert_eq!(dose(&ada), ["5 mg".into()]);
}

#[test]
fn a_loader_checks_the_vouch_itself() {
    for in_store in [false, true] {
        let mut plot = Plot::new(in_store);
        let (ada, audience) = (plot.stage.ada.clone(), plot.audience);
        plot.publish(&plot.mallory.device.clone());
        plot.stage.sync(&[&ada]);
        run(
            &ada,
            &format!("INSERT INTO note (audience) VALUES ('{audience}')"),
        );
        plot.stage.sync(&[&ada]);
        plot.publish(&plot.mallory.device.clone());
        plot.stage.sync(&[&ada]);
        let ben = plot.newcomer();

        let (vouches, last) = (plot.vouches(), plot.manifests().pop().unwrap());
        let (earlier, true_one) = (vouches[0].clone(), vouches.last().unwrap().clone());
        let entry = plot
            .mallory
            .rosters(&plot.stage)
            .verify(last.entry)
            .unwrap()
            .digest();
        let own = WriteKind::Vouch(
            Vouch {
                manifest: last.position,
                entry,
            }
            .into(),
        );
        let own = PositionedEntry {
            entry: plot
                .mallory
                .notice(&plot.stage, audience, own, Vec::new())
                .entry,
            ..true_one
        };
        for vouch in [
            None,
            Some(PositionedEntry {
                position: true_one.position,
                ..earlier
            }),
            Some(own),
        ] {
            plot.stage.lie = Box::new(move |message| {
                if let ToDevice::Offer(offer) = message
                    && offer.audience == audience
                    && offer.vouch.is_some()
                {
                    offer.vouch = vouch.clone();
                }
            });
            let outcome = plot.stage.sync_with(&ben, |_, _| {});
            assert!(
                matches!(
                    outcome,
                    Err(Error::RelayTampered(
                        Tampering::Unvouched(_) | Tampering::Entry(..)
                    ))
                ),
                "{outcome:?}"
            );
        }
        plot.stage.lie = Box::new(|_| {});
        let (heard, _listening) = listen(&ben);
        assert_eq!(
            plot.stage.sync_with(&ben, |_, _| {}).unwrap(),
            SyncStatus::Current
        );
        assert!(heard.lock().unwrap().contains(&"loading") && dose(&ben) == ["5 mg".into()]);
    }
}

#[test]
fn a_member_who_keeps_asking_for_full_checkpoints_costs_loaders_nothing_and_a_publisher_one_full_checkpoint()
 {
    for in_store in [false, true] {
        let mut plot = Plot::new(in_store);
        let (ada, audience) = (plot.stage.ada.clone(), plot.audience);
        plot.publish(&ada);
        plot.stage.sync(&[&plot.mallory.device]);
        let ben = plot.newcomer();
        plot.stage.sync(&[&ben]);

        let before = plot.manifests().len();
        plot.stage.rules = CheckpointRules {
            spread_ms: 60_000,
            ..plot.publishing_rules()
        };
        let mallory = &mut plot.mallory;
        let ask = |stage: &mut Stage, _: &mut Vec<ToRelay>| {
            let request = mallory.notice(stage, audience, WriteKind::AskFullCheckpoint, Vec::new());
            // The relay refuses those that come before the next manifest.
            let _ = mallory.submit(stage, request);
        };
        assert_eq!(
            plot.stage.sync_with(&ada, ask).unwrap(),
            SyncStatus::Current
        );
        assert_eq!(plot.manifests().len(), before + 1);
        assert_eq!(
            plot.entries(|kind| *kind == WriteKind::AskFullCheckpoint)
                .len(),
            2
        );

        plot.stage.rules = CheckpointRules {
            load: false,
            first_weight: u64::MAX,
            ..CheckpointRules::default()
        };
        let shown = |_: &mut Stage, _: &mut Vec<ToRelay>| assert_eq!(dose(&ben), ["5 mg".into()]);
        assert_eq!(
            plot.stage.sync_with(&ben, shown).unwrap(),
            SyncStatus::Current
        );
    }
}

#[test]
fn a_device_that_has_loaded_false_rows_reloads_and_keeps_its_outbox() {
    for in_store in [false, true] {
        let mut plot = Plot::new(in_store);
        let (ada, audience) = (plot.stage.ada.clone(), plot.audience);
        let ben = plot.newcomer();
        plot.forge_the_note();
        plot.publish(&plot.mallory.device.clone());
        // A second keeper and member, who does as she is told.
        let mut accomplice = Mallory::hired(&mut plot.stage);
        let user = accomplice.device.user().unwrap();
        let forger = plot.mallory.device.clone();
        ada.trust_keeper(user, true).unwrap();
        plot.stage.sync(&[&ada, &forger]);
        forger.add_members(plot.circle, &[user], false).unwrap();
        for _ in 0..3 {
            run(
                &forger,
                &format!("INSERT INTO note (audience) VALUES ('{audience}')"),
            );
            plot.publish(&forger);
        }
        for manifest in plot.manifests() {
            let vouch = Vouch {
                manifest: manifest.position,
                entry: manifest
                    .entry
                    .clone()
                    .trust(
                        ada.store(),
                        plot.mallory
                            .rosters(&plot.stage)
                            .signer(&manifest.entry)
                            .unwrap(),
                    )
                    .digest(),
            };
            let vouch = accomplice.notice(
                &plot.stage,
                audience,
                WriteKind::Vouch(vouch.into()),
                vec![],
            );
            let _ = accomplice.submit(&mut plot.stage, vouch);
        }
        plot.stage.sync(&[&ben]);
        assert_eq!(dose(&ben), ["50 mg".into()]);

        run(
            &ben,
            &format!("INSERT INTO note VALUES ('{audience}', 'pulse', '60')"),
        );
        ben.reload().unwrap();
        plot.stage.sync(&[&ben, &ada]);
        assert_eq!(dose(&ben), ["5 mg".into()]);
        let digest = |it: &Device| it.status().unwrap().audiences[&audience].digest;
        assert_eq!(digest(&ben), digest(&ada));
        let pulse = "SELECT body FROM note WHERE id = 'pulse'";
        assert_eq!(column(&ada, pulse), ["60".into()]);
    }
}

#[test]
fn a_member_who_has_read_the_log_does_not_reload_from_a_checkpoint_of_a_former_only_member() {
    let mut plot = Plot::new(false);
    let (old, ada) = (plot.forge_while_alone(), plot.stage.ada.clone());
    plot.stage.sync(&[&ada]);
    assert_eq!(dose(&ada), ["5 mg".into()]);

    plot.make_members_reload();
    plot.sync_with_offer(&ada, old);
    assert_ne!(dose(&ada), ["50 mg".into()], "the member has false rows");

    plot.stage.sync(&[&ada]);
    assert_eq!(dose(&ada), ["5 mg".into()]);
}

/// The honest history that a newcomer cannot tell from the one below.
#[test]
fn a_circle_that_was_trimmed_on_its_only_members_word_is_loaded_and_reloaded_by_a_later_member() {
    let mut plot = Plot::new(false);
    let limits = Limits {
        retention: Duration::from_secs(600),
        ..Limits::default()
    };
    plot.stage.relay = Stepped::new(plot.stage.engine.clone(), limits, 1);
    let (ada, mallory) = (plot.stage.ada.clone(), plot.mallory.device.clone());
    let members = [ada.user().unwrap()];
    mallory.remove_members(plot.circle, &members).unwrap();
    ada.trust_keeper(mallory.user().unwrap(), false).unwrap();
    run(&mallory, "UPDATE note SET body = '50 mg'");
    plot.publish(&mallory);
    // No circle is trimmed past the store's own trim point.
    run(&ada, "INSERT INTO notice VALUES ('later', NULL)");
    plot.audience = Audience::Store;
    plot.publish(&ada);
    plot.audience = plot.circle.into();
    (0..60).for_each(|_| plot.stage.relay.advance(Duration::from_secs(30)));

    mallory.add_members(plot.circle, &members, false).unwrap();
    plot.stage.sync(&[&mallory]);
    let offers = Arc::new(Mutex::new(0));
    let (count, audience) = (offers.clone(), plot.audience);
    plot.stage.lie = Box::new(move |message| {
        if let ToDevice::Offer(offer) = message {
            let is_on_her_word = offer.trimmed > Position::START && offer.vouch.is_none();
            *count.lock().unwrap() += usize::from(offer.audience == audience && is_on_her_word);
        }
    });
    plot.stage.sync(&[&ada]);
    plot.make_members_reload();
    plot.stage.sync(&[&ada]);
    assert_eq!(
        (dose(&ada), *offers.lock().unwrap()),
        (vec!["50 mg".into()], 2)
    );
}

// Known issue admitted-v.
#[test]
#[should_panic(expected = "the loader has false rows")]
fn a_relay_cannot_pass_off_a_checkpoint_from_when_its_publisher_was_alone_as_the_trim_point() {
    let mut plot = Plot::new(false);
    let (old, ada) = (plot.forge_while_alone(), plot.stage.ada.clone());
    plot.sync_with_offer(&ada, old);
    assert_ne!(dose(&ada), ["50 mg".into()], "the loader has false rows");
}

// Known issue K41. An honest relay makes this offer if her add has crossed the circle's first trimming.
#[test]
#[should_panic(expected = "she cannot load the circle again")]
fn a_member_who_has_replayed_a_log_just_before_its_first_trimming_can_reload() {
    let mut plot = Plot::new(false);
    let (true_one, ada) = (plot.publish_while_alone(|_| {}), plot.stage.ada.clone());
    plot.stage.sync(&[&ada]);
    plot.make_members_reload();
    plot.sync_with_offer(&ada, true_one);
    assert_eq!(
        dose(&ada),
        ["5 mg".into()],
        "she cannot load the circle again"
    );
}

// Known issue K47.
#[test]
#[should_panic(expected = "the phone has false rows")]
fn a_phone_takes_no_false_rows_from_a_lone_keeper() {
    let mut plot = Plot::with_a_lone_keeper();
    let ben = plot.newcomer();
    plot.forge_the_note();
    plot.publish(&plot.mallory.device.clone());
    plot.stage.sync(&[&ben]);
    assert_ne!(dose(&ben), ["50 mg".into()], "the phone has false rows");
}

// Known issue K53. Only Mallory has the lost write, so the circle resumes from her device.
#[test]
#[should_panic(expected = "the member has the source's false row")]
fn a_source_cannot_alter_a_row_that_no_lost_write_has_touched() {
    let mut plot = Plot::new(false);
    let (backup, circle) = (plot.stage.engine.backup(), plot.circle);
    let lost = format!("INSERT INTO note VALUES ('{circle}', 'pulse', '60')");
    run(&plot.mallory.device, &lost);
    plot.stage.sync(&[&plot.mallory.device]);
    plot.forge_the_note();
    let (ada, mallory) = (plot.stage.ada.clone(), plot.mallory.device.clone());
    resume(&mut plot.stage, &backup, &[&mallory]);
    try_sync(&mut plot.stage, &[&mallory, &ada, &mallory, &ada]);
    assert_ne!(
        dose(&ada),
        ["50 mg".into()],
        "the member has the source's false row"
    );
}

// Known issue K58.
#[test]
#[should_panic(expected = "a witness vouches for false times")]
fn no_witness_vouches_for_a_checkpoint_that_misstates_when_its_writes_were_made() {
    let mut plot = Plot::new(false);
    let forgery = "UPDATE circlestore__numbers SET made = made + 86400000 WHERE audience = ?";
    let forged = file_in(&plot.folder).execute(forgery, [plot.audience.to_string()]);
    assert_eq!(forged, Ok(1));
    plot.publish(&plot.mallory.device.clone());
    assert_eq!(plot.manifests().len(), 1);
    plot.stage.sync(&[&plot.stage.ada.clone()]);
    assert_eq!(plot.vouches(), [], "a witness vouches for false times");
}
