//! A device's database is copied, and both copies are used: one after the other, as with a backup,
//! or side by side.

use std::{
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use circlestore::{
    CheckpointRules, Device, Entropy, Event, Invitation, Position, SyncStatus, SystemEntropy,
    Value, WriteId,
};
use circlestore_protocol::{
    Change, StoreChange, WriteKind, limits,
    message::{Budget, Refusal, ToDevice, ToRelay},
};
use rusqlite::Connection;
use tempfile::TempDir;

use crate::{
    script::{Script, force},
    stage::{Stage, column, eager, run},
};

pub const SCHEMA: &str = "
    CREATE TABLE stock (
        audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences,
        id TEXT NOT NULL,
        taken INTEGER /* merge: sum */,
        PRIMARY KEY (audience, id));
    INSERT INTO stock (id, taken) VALUES ('masks', 0);";

const TICK_MS: u64 = 1000;

/// A time, and how far it moves on each time that it is read.
struct Clock(AtomicU64, AtomicU64);

impl Entropy for Clock {
    fn fill(&self, bytes: &mut [u8]) {
        SystemEntropy.fill(bytes);
    }

    fn unix_ms(&self) -> u64 {
        self.0.fetch_add(self.1.load(Relaxed), Relaxed)
    }
}

/// A store, and the files of the copies of Ben's only device.
pub struct Ward {
    pub stage: Stage,
    folder: TempDir,
    clock: Arc<Clock>,
}

impl Ward {
    /// Ben's device is in the file `ben`.
    pub fn new(is_admin: bool) -> (Self, Device) {
        let clock = Arc::new(Clock(SystemEntropy.unix_ms().into(), TICK_MS.into()));
        let mut ward = Self {
            stage: Stage::with_schema(SCHEMA),
            folder: TempDir::new().unwrap(),
            clock,
        };
        let ada = ward.stage.ada.clone();
        let code = ada.invite("Ben", is_admin, Invitation::WEEK).unwrap().code;
        ward.stage.sync(&[&ada]);
        let ben = Device::join_in(
            Connection::open(ward.path("ben")).unwrap(),
            ward.clock.clone(),
            &code,
        )
        .unwrap();
        ward.stage.sync(&[&ben, &ada]);
        (ward, ben)
    }

    /// Sets the clock of all the copies back by a day.
    pub fn set_clock_back(&self) {
        self.clock.0.fetch_sub(86_400_000, Relaxed);
    }

    /// While it is stopped, no wait of theirs ends, however often they read it.
    pub fn set_clock_running(&self, is_running: bool) {
        self.clock.1.store(TICK_MS * u64::from(is_running), Relaxed);
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn copy(&self, from: &str, to: &str) -> Device {
        std::fs::copy(self.path(from), self.path(to)).unwrap();
        self.open(to, |_| {})
    }

    /// Opens a file as another process would.
    pub fn open(&self, name: &str, prepare: impl FnOnce(&mut Connection)) -> Device {
        let mut connection = Connection::open(self.path(name)).unwrap();
        prepare(&mut connection);
        Device::open_in(connection, self.clock.clone()).unwrap()
    }

    /// The sum of what has been taken, once every device is current and all agree on it.
    #[track_caller]
    pub fn taken(&mut self, devices: &[&Device]) -> i64 {
        let ada = self.stage.ada.clone();
        let all = [devices, &[&ada]].concat();
        self.stage.sync(&all);
        self.stage.sync(&all);
        let sum = |device| column(device, "SELECT taken FROM stock WHERE id = 'masks'");
        assert!(devices.iter().all(|device| sum(device) == sum(&ada)));
        let [Value::Integer(taken)] = sum(&ada)[..] else {
            panic!()
        };
        taken
    }

    fn copies_enrolled(&self) -> usize {
        let full_records = self.stage.engine.full_records(self.stage.ada.store());
        let changes = full_records
            .iter()
            .filter_map(|full_record| full_record.record.entry.roster());
        changes
            .filter(|roster| matches!(roster.change, Change::Store(StoreChange::Copy { .. })))
            .count()
    }

    /// It passes on the clock of Ben's copies alone.
    pub fn let_a_year_pass(&self) {
        self.clock.0.fetch_add(365 * 86_400_000, Relaxed);
    }

    /// The relay has only the latest receipt and proof of each listing, and the device passes the
    /// rest by checkpoints.
    pub fn forget_receipts(&mut self) {
        self.forget_receipts_witnessed_by(&[]);
    }

    /// The same for an admin's device, which loads only checkpoints that a witness has vouched for.
    pub fn forget_receipts_witnessed_by(&mut self, witnesses: &[&Device]) {
        let ada = self.stage.ada.clone();
        let length = self.stage.engine.full_records(ada.store()).len();
        (0..20).for_each(|shed| {
            run(
                &ada,
                &format!("INSERT INTO stock (id) VALUES ('shed {shed} of {length}')"),
            )
        });
        let lazy = std::mem::replace(
            &mut self.stage.rules,
            CheckpointRules {
                keeper: true,
                ..eager()
            },
        );
        self.stage.sync(&[&ada, &ada, &ada]);
        self.stage.rules = lazy;
        self.stage.sync(witnesses);
        self.stage.lie = Box::new(|message| match message {
            ToDevice::Own(receipts) => drop(receipts.drain(..receipts.len() - 1)),
            ToDevice::OwnProofs(proofs) => drop(proofs.drain(..proofs.len() - 1)),
            ToDevice::OwnWrites(_, writes) => drop(writes.drain(..writes.len() - 1)),
            _ => {}
        });
    }
}

/// Each write takes its own power of ten, so the sum shows how often each has applied.
pub fn take(device: &Device, masks: i64) -> WriteId {
    let sql = "UPDATE stock SET taken = taken + ? WHERE id = 'masks'";
    device.execute(sql, &[masks.into()]).unwrap().write.unwrap()
}

pub fn outcome(device: &Device, id: WriteId) -> String {
    let item = device.outbox_item(id).unwrap().unwrap();
    [item.state.name()]
        .into_iter()
        .chain(item.error.as_deref())
        .collect::<Vec<_>>()
        .join(" ")
}

#[test]
fn a_restored_backup_becomes_a_new_device_and_says_so_and_its_new_writes_apply() {
    let (mut ward, ben) = Ward::new(false);
    let team = ward.stage.circle(&ward.stage.ada.clone(), &[&ben]);
    ward.stage.sync(&[&ben]);
    let pending = take(&ben, 1);
    let restored = ward.copy("ben", "restored");
    take(&ben, 10);
    ward.stage.sync(&[&ben]);

    let new = take(&restored, 100);
    let own = restored.create_circle("Own").unwrap();
    run(
        &restored,
        &format!(
            "INSERT INTO stock VALUES ('{team}', 'a', 0), ('{own}', 'b', 0), ('store', 'c', 0)"
        ),
    );
    let told = Arc::new(Mutex::new(Vec::new()));
    let heard = told.clone();
    let _subscription = restored.subscribe(move |event| match event {
        Event::Copied { original, device } => heard.lock().unwrap().push((*original, *device)),
        Event::AccessLost(audience) => panic!("{audience} is purged"),
        _ => {}
    });
    assert_eq!(ward.taken(&[&restored]), 111);
    assert_ne!(restored.id(), ben.id());
    assert_eq!(*told.lock().unwrap(), [(ben.id(), restored.id())]);
    assert_eq!(restored.user().unwrap(), ben.user().unwrap());
    assert_eq!(
        [pending, new].map(|id| outcome(&restored, id)),
        ["applied"; 2]
    );
    assert_eq!(
        column(&restored, "SELECT id FROM stock ORDER BY id"),
        ["a", "b", "c", "masks"].map(Value::from)
    );
    assert_eq!(
        column(&restored, "SELECT error FROM circlestore_conflicts"),
        []
    );
}

/// What a restored backup shows for a queued write that its original has sent, once it has loaded past it.
fn outcome_of_a_shared_write(has_written_on: bool) -> String {
    let (mut ward, ben) = Ward::new(false);
    let shared = take(&ben, 1);
    let restored = ward.copy("ben", "restored");
    if has_written_on {
        take(&ben, 10);
    }
    ward.stage.sync(&[&ben]);
    ward.forget_receipts();
    // Only the checkpoint is wanted. The relay keeps every receipt.
    ward.stage.lie = Box::new(|_| {});
    assert_eq!(ward.taken(&[&restored]) % 10, 1);
    outcome(&restored, shared)
}

#[test]
fn a_backup_that_loads_past_its_originals_last_write_gets_its_verdict() {
    assert_eq!(outcome_of_a_shared_write(false), "applied");
}

#[test]
fn so_does_one_whose_original_has_written_on() {
    assert_eq!(outcome_of_a_shared_write(true), "applied");
}

#[test]
fn a_backup_older_than_the_receipts_applies_its_new_write_and_sets_aside_the_one_in_doubt() {
    let (mut ward, ben) = Ward::new(false);
    let pending = take(&ben, 1);
    let restored = ward.copy("ben", "restored");
    (0..3).for_each(|_| _ = take(&ben, 10));
    ward.stage.sync(&[&ben]);
    ward.forget_receipts();

    let new = take(&restored, 100);
    assert_eq!(ward.taken(&[&restored]), 131);
    assert_eq!(
        [pending, new].map(|id| outcome(&restored, id)),
        ["unknown DeviceCopied", "applied"]
    );
    assert_eq!(
        column(&ward.stage.ada, "SELECT error FROM circlestore_conflicts"),
        ["DeviceCopied".into()]
    );
}

#[test]
fn a_clock_that_is_set_back_does_not_make_an_old_write_look_new() {
    let (mut ward, ben) = Ward::new(false);
    take(&ben, 1);
    let restored = ward.copy("ben", "restored");
    ward.clock.0.fetch_sub(1_000_000, Relaxed);
    (0..3).for_each(|_| _ = take(&ben, 10));
    ward.stage.sync(&[&ben]);
    ward.forget_receipts();
    assert_eq!(ward.taken(&[&restored]), 31);
}

#[test]
fn two_copies_that_are_both_in_use_become_two_devices_and_lose_nothing() {
    let (mut ward, ben) = Ward::new(false);
    take(&ben, 1);
    let second = ward.copy("ben", "second");
    // The copy that syncs second has made the earlier write.
    take(&second, 10);
    take(&ben, 100);
    take(&ben, 100);
    assert_eq!(ward.taken(&[&ben, &second]), 211);
    take(&second, 1000);
    take(&ben, 10_000);
    assert_eq!(ward.taken(&[&second, &ben]), 11_211);
    assert_eq!(ward.copies_enrolled(), 1);

    // Each can now be revoked without the other.
    second.revoke(&[], &[ben.id()]).unwrap();
    take(&second, 100_000);
    assert_eq!(ward.taken(&[&second]), 111_211);
    assert_eq!(
        ward.stage.sync_with(&ben, |_, _| {}).unwrap(),
        SyncStatus::Revoked
    );
}

#[test]
fn a_relay_that_hides_a_copys_write_cannot_have_it_sent_again_under_the_new_id() {
    let (mut ward, ben) = Ward::new(false);
    let second = ward.copy("ben", "second");
    let hidden = take(&second, 1);
    let (_, mut kept_back) = Script::begin(&ward.stage, &second, Vec::new());
    take(&ben, 10);
    take(&ben, 10);
    let (_, others) = Script::begin(&ward.stage, &ben, Vec::new());
    // It logs the second's write, and shows the second the other copy's in its place.
    force(&mut ward.stage, kept_back.remove(0));
    force(&mut ward.stage, others[1].clone());
    ward.forget_receipts();
    let proof = others[0].prove_sequence(ben.store()).unwrap();
    let mut forget = std::mem::replace(&mut ward.stage.lie, Box::new(|_| {}));
    ward.stage.lie = Box::new(move |message| match message {
        ToDevice::OwnProofs(proofs) => *proofs = vec![proof],
        _ => forget(message),
    });

    ward.stage.sync(&[&second]);
    ward.stage.lie = Box::new(|_| {});
    assert_eq!(ward.taken(&[&second]), 11);
    assert_eq!(
        (outcome(&second, hidden).as_str(), ward.copies_enrolled()),
        ("unknown DeviceCopied", 1)
    );
}

#[test]
fn a_write_that_two_further_copies_hold_applies_once() {
    let (mut ward, ben) = Ward::new(false);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    let shared = take(&restored, 10);
    let again = ward.copy("restored", "again");
    assert_eq!(ward.taken(&[&restored]), 11);
    let new = take(&again, 100);
    assert_eq!(ward.taken(&[&again, &restored]), 111);
    assert_eq!([shared, new].map(|id| outcome(&again, id)), ["applied"; 2]);
}

#[test]
fn a_device_that_stops_at_any_step_of_the_change_goes_on_from_there_and_so_does_a_copy_of_it() {
    let (mut ward, ben) = Ward::new(false);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    let new = take(&restored, 10);
    // The file as it is after each step of the sync, wherever that differs from the step before.
    let (path, mut states) = (ward.path("restored"), Vec::new());
    let standing = ward
        .stage
        .sync_with(&restored, |_, _| states.push(std::fs::read(&path).unwrap()));
    assert_eq!(standing.unwrap(), SyncStatus::Current);
    states.dedup();
    assert!(states.len() > 4, "{}", states.len());

    // The first has not yet noticed, and is a further copy. Each of the others knows the id that it
    // is to take.
    for (step, state) in states.iter().enumerate().skip(1) {
        std::fs::write(ward.path("state"), state).unwrap();
        let resumed = ward.copy("state", &format!("step {step}"));
        assert_eq!(ward.taken(&[&resumed]), 11, "step {step}");
        assert_eq!(
            (resumed.id(), outcome(&resumed, new).as_str()),
            (restored.id(), "applied"),
            "step {step}"
        );
    }
    assert_eq!(ward.copies_enrolled(), 1);
}

#[test]
fn a_backup_from_during_the_change_learns_the_verdicts_in_a_circle_that_its_load_replays() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let circle = ward.stage.circle(&ada, &[&ben]);
    ward.stage.sync(&[&ben]);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    let insert = |device: &Device, id: &str| {
        let sql = format!("INSERT INTO stock VALUES ('{circle}', '{id}', 0)");
        device.execute(&sql, &[]).unwrap().write.unwrap()
    };
    let queued = ["gloves", "gowns"].map(|id| insert(&restored, id));
    insert(&ada, "gowns");
    ward.stage.sync(&[&ada]);
    let (from, to) = (ward.path("restored"), ward.path("backup"));
    let back_up = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
        if sent.iter().any(|it| matches!(it, ToRelay::Enrol { .. })) {
            std::fs::copy(&from, &to).unwrap();
        }
    };
    ward.stage.sync_with(&restored, back_up).unwrap();
    // The backup lacks this write, so the hash of the circle's writes tells it nothing.
    insert(&restored, "caps");
    ward.stage.sync(&[&restored, &ada]);
    ward.forget_receipts();
    ward.stage.lie = Box::new(|_| {});

    let backup = ward.open("backup", |_| {});
    ward.stage.sync(&[&backup, &backup]);
    // That write also shows it that it shares the new id, so it takes a third.
    assert_eq!(ward.copies_enrolled(), 2);
    let outcomes = queued.map(|id| outcome(&backup, id));
    assert_eq!(outcomes, ["applied", "lost DuplicateKey"]);
}

#[test]
fn an_enrolment_that_is_lost_on_its_way_is_sent_again() {
    let (mut ward, ben) = Ward::new(false);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    take(&restored, 10);
    let lose = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
        sent.retain(|it| !matches!(it, ToRelay::Enrol { .. }))
    };
    assert_eq!(
        ward.stage.sync_with(&restored, lose).unwrap_err().name(),
        "RelayUnreachable"
    );
    take(&restored, 100);
    assert_eq!(ward.taken(&[&restored]), 111);
}

#[test]
fn a_copy_that_is_over_its_budget_goes_on_reading_and_enrols_later() {
    let (mut ward, ben) = Ward::new(false);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    take(&restored, 10);
    // The enrolment never reaches the log, and the relay's answer to what takes its place becomes a
    // refusal.
    ward.stage.lie = Box::new(|message| {
        if let ToDevice::Bye(_) = message {
            let refusal = Refusal::OverBudget(Budget::RosterBytes);
            *message = ToDevice::Refused {
                attempt: 0,
                id: WriteId::default(),
                refusal,
                at: Position::START,
            };
        }
    });
    let mut tries = 0;
    let outcome = ward.stage.sync_with(&restored, |_, sent| {
        for message in sent
            .iter_mut()
            .filter(|it| matches!(it, ToRelay::Enrol { .. }))
        {
            *message = ToRelay::Ping(0);
            tries += 1;
        }
    });
    // It tries every 10 s of the minute that the sync lasts.
    assert_eq!((outcome.unwrap_err().name(), tries), ("SyncTimeout", 6));
    assert_eq!(column(&restored, "SELECT taken FROM stock"), [11.into()]);
    ward.stage.lie = Box::new(|_| {});
    assert_eq!(ward.taken(&[&restored]), 11);
}

#[test]
fn the_only_admin_and_keeper_keeps_both_roles() {
    let (mut ward, ben) = Ward::new(true);
    let cleo = ward.stage.hire("Cleo");
    ben.revoke(&[ward.stage.ada.user().unwrap()], &[]).unwrap();
    ward.stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    ward.stage.sync(&[&ben, &ben]);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben, &ben]);

    let migration = restored
        .migrate("CREATE TABLE shift (id TEXT PRIMARY KEY)")
        .unwrap();
    let revocation = restored.revoke(&[], &[ben.id()]).unwrap();
    take(&restored, 10);
    ward.stage.sync(&[&restored, &restored, &cleo]);
    assert_eq!(
        [migration, revocation].map(|id| outcome(&restored, id)),
        ["applied"; 2]
    );
    assert_eq!(column(&cleo, "SELECT taken FROM stock"), [11.into()]);
    let full_records = ward.stage.engine.full_records(ben.store());
    let mut own = full_records
        .iter()
        .map(|it| &it.record.entry)
        .filter(|entry| entry.author == restored.id());
    assert!(own.any(|entry| {
        entry
            .write()
            .is_some_and(|write| matches!(write.kind, WriteKind::Manifest(_)))
    }));
}

#[test]
fn a_copy_whose_user_has_too_many_devices_says_so_and_can_make_room() {
    let (mut ward, ben) = Ward::new(false);
    let links: Vec<_> = (1..limits::USER_PRINCIPALS)
        .map(|_| ben.link(Invitation::WEEK).unwrap().code)
        .collect();
    ward.stage.sync(&[&ben]);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben]);

    take(&restored, 10);
    let trouble = Arc::new(Mutex::new(Vec::new()));
    let heard = trouble.clone();
    let _subscription = restored.subscribe(move |event| {
        if let Event::Trouble(error) = event {
            heard.lock().unwrap().push(error.name());
        }
    });
    restored
        .revoke(
            &[],
            &[circlestore_protocol::Identity::from_seed(links[0].seed).id()],
        )
        .unwrap();
    assert_eq!(ward.taken(&[&restored]), 11);
    assert_eq!(*trouble.lock().unwrap(), ["TooManyDevices"]);
}

#[test]
fn a_write_that_two_copies_hold_applies_once_although_only_one_has_rejected_the_write_before_it() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let team = ward.stage.circle(&ada, &[&ben]);
    ward.stage.sync(&[&ben]);
    let third = ward.copy("ben", "third");
    run(
        &ben,
        &format!("INSERT INTO stock VALUES ('{team}', 'gloves', 0)"),
    );
    take(&ben, 1);
    let second = ward.copy("ben", "second");

    // Ben's first write is rejected, and his connection breaks before the next has gone out.
    ada.remove_members(team, &[ben.user().unwrap()]).unwrap();
    ward.stage.sync(&[&ada]);
    let lose = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
        sent.retain(|it| !matches!(it, ToRelay::Submit { .. }))
    };
    assert!(ward.stage.sync_with(&ben, lose).is_err());
    let states = column(
        &ben,
        "SELECT state FROM circlestore_outbox WHERE kind = 'write'",
    );
    assert_eq!(states, ["rejected", "pending"].map(Value::from));

    // This takes the rejected write's sequence number.
    take(&third, 10);
    assert_eq!(ward.taken(&[&third, &second]), 11);
    assert_eq!(ward.taken(&[&ben, &second, &third]), 11);
}

/// An undo in two audiences is several writes. One with a random id would have any time at
/// all, and all later writes would count on from it.
#[test]
fn a_restored_backups_new_write_applies_although_the_original_has_queued_several_at_once() {
    let (mut ward, ben) = Ward::new(false);
    let team = ward.stage.circle(&ward.stage.ada.clone(), &[&ben]);
    ward.stage.sync(&[&ben]);
    let restored = ward.copy("ben", "restored");
    // Each random id would be in the future about one time in two.
    for round in 0..12 {
        run(
            &ben,
            &format!("INSERT INTO stock VALUES ('store', '{round}', 0), ('{team}', '{round}', 0)"),
        );
        let delete = ben.execute("DELETE FROM stock WHERE id != 'masks'", &[]);
        ward.stage.sync(&[&ben]);
        assert!(
            ben.undo_delete(delete.unwrap().write.unwrap(), None)
                .unwrap()
                .writes
                .len()
                > 1
        );
        ward.stage.sync(&[&ben]);
    }
    ward.forget_receipts();
    take(&restored, 1);
    assert_eq!(ward.taken(&[&restored]), 1);
}

#[test]
fn another_process_revokes_the_former_id_with_its_descendants_after_the_copy_has_become_a_new_device()
 {
    let (mut ward, ben) = Ward::new(false);
    let (copy, former) = (ward.copy("ben", "copy"), ben.id());
    let other = ward.open("copy", |_| {});
    run(&ben, "UPDATE stock SET taken = taken + 1");
    let linked = ward.stage.link(&ben);
    ward.stage.sync(&[&linked, &ben, &copy]);
    assert_ne!(copy.id(), former);

    let revocation = other.revoke(&[], &[former]).unwrap();
    assert_eq!(
        other.descendants_revoked_by(revocation).unwrap(),
        [linked.id()]
    );
    assert_eq!(other.id(), copy.id());
    assert_eq!(ward.taken(&[&copy]), 1);
}
