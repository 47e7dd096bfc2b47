//! A copy of a device has queued a write to a circle, and lacks a key of that circle. The write must apply
//! if no other copy has logged it, and must never apply twice.

use circlestore::{CheckpointRules, CircleId, Device, Position, SyncStatus, Value, WriteId};
use circlestore_protocol::{Epoch, message::ToDevice};

use crate::{
    backups::{Ward, outcome, take},
    script::{Script, force},
    stage::{column, eager, run},
};

struct Team {
    ward: Ward,
    ben: Device,
    cleo: Device,
    dev: Device,
    circle: CircleId,
}

impl Team {
    fn new() -> Self {
        let (mut ward, ben) = Ward::new(false);
        let (ada, cleo) = (ward.stage.ada.clone(), ward.stage.hire("Cleo"));
        let dev = ward.stage.hire("Dev");
        let circle = ward.stage.circle(&ada, &[&ben, &cleo, &dev]);
        run(
            &ada,
            &format!("INSERT INTO stock VALUES ('{circle}', 'gloves', 0)"),
        );
        ward.stage.sync(&[&ada, &ben]);
        Self {
            ward,
            ben,
            cleo,
            dev,
            circle,
        }
    }

    fn head(&self) -> Position {
        let log = self.ward.stage.engine.full_records(self.ben.store());
        log.last().unwrap().record.position()
    }

    /// Ada publishes a checkpoint of the circle and of the store, and Dev vouches for them.
    fn publish(&mut self) {
        let (ada, circle) = (self.ward.stage.ada.clone(), self.circle);
        for row in 0..20 {
            run(
                &ada,
                &format!("INSERT INTO stock (audience, id) VALUES ('{circle}', {row})"),
            );
            run(&ada, &format!("INSERT INTO stock (id) VALUES ({row})"));
        }
        let keeping = CheckpointRules {
            keeper: true,
            ..eager()
        };
        let lazy = std::mem::replace(&mut self.ward.stage.rules, keeping);
        self.ward
            .stage
            .sync(&[&ada, &ada, &self.dev, &ada, &self.dev]);
        self.ward.stage.rules = lazy;
    }

    /// Ada removes Cleo, and takes a glove under the circle's second key.
    fn change_the_key(&mut self) {
        let ada = self.ward.stage.ada.clone();
        ada.remove_members(self.circle, &[self.cleo.user().unwrap()])
            .unwrap();
        take_gloves(&ada, 1);
        self.ward.stage.sync(&[&ada]);
    }

    /// The copy syncs while the relay keeps that key from it, and tells the other lie too.
    fn sync_without_the_key(
        &mut self,
        copy: &Device,
        mut lie: impl FnMut(&mut ToDevice) + 'static,
    ) {
        let circle = self.circle.into();
        self.ward.stage.lie = Box::new(move |message| {
            lie(message);
            if let ToDevice::Rosters { wraps, .. } = message {
                wraps.retain(|it| (it.audience, it.epoch) != (circle, Epoch(1)));
            }
        });
        let standing = self.ward.stage.sync_with(copy, |_, _| {}).unwrap();
        assert_eq!(standing, SyncStatus::BadKey(circle, Epoch(1)));
        self.ward.stage.lie = Box::new(|_| {});
    }

    /// How many gloves have been taken, once the copy has been given the key.
    fn gloves(&mut self, copy: &Device) -> Value {
        let ada = self.ward.stage.ada.clone();
        self.ward.stage.sync(&[&ada, copy, &ada]);
        let sum = |it| column(it, "SELECT taken FROM stock WHERE id = 'gloves'");
        assert_eq!(sum(copy), sum(&ada));
        sum(copy).remove(0)
    }
}

fn take_gloves(device: &Device, gloves: i64) -> WriteId {
    let sql = "UPDATE stock SET taken = taken + ? WHERE id = 'gloves'";
    device
        .execute(sql, &[gloves.into()])
        .unwrap()
        .write
        .unwrap()
}

/// The relay says that it has trimmed the circle's writes up to `through`.
pub fn trim(message: &mut ToDevice, through: Position) {
    if let ToDevice::History(page) = message
        && page.after < through
    {
        *message = ToDevice::Trimmed(page.circle);
    }
}

#[test]
fn a_copy_withdraws_a_shared_write_that_only_the_numbers_in_a_checkpoint_show() {
    let mut team = Team::new();
    let (ben, third) = (team.ben.clone(), team.ward.copy("ben", "third"));
    take(&ben, 10);
    let shared = take_gloves(&ben, 100);
    let mover = team.ward.copy("ben", "mover");
    let (_, mut signed) = Script::begin(&team.ward.stage, &ben, Vec::new());
    take(&third, 1);
    team.ward.stage.sync(&[&third]);
    let log = team.ward.stage.engine.full_records(ben.store());
    let proof = log.last().unwrap().record.entry.prove_sequence(ben.store());
    force(&mut team.ward.stage, signed.remove(1));
    let logged_at = team.head();
    team.publish();
    team.change_the_key();

    let own = take_gloves(&mover, 1000);
    team.sync_without_the_key(&mover, move |message| match message {
        ToDevice::OwnProofs(proofs) => *proofs = Vec::from_iter(proof),
        ToDevice::Own(receipts) => receipts.retain(|it| it.stamp.id != shared),
        ToDevice::OwnWrites(_, writes) => writes.retain(|it| it.id != shared),
        _ => trim(message, logged_at),
    });
    assert_eq!(team.gloves(&mover), Value::from(1101));
    assert_eq!(
        [shared, own].map(|id| outcome(&mover, id)),
        ["unknown DeviceCopied", "applied"]
    );
}

/// A restored backup writes to the circle, whose log is trimmed and whose checkpoints need the missing key. It then
/// does what follows, and syncs.
fn write_with_no_numbers_to_name<T>(
    follow: impl FnOnce(&Device) -> T,
) -> (Team, Device, WriteId, T) {
    let mut team = Team::new();
    let (ben, copy) = (team.ben.clone(), team.ward.copy("ben", "backup"));
    take_gloves(&ben, 10);
    team.ward.stage.sync(&[&ben]);
    let logged_at = team.head();
    team.change_the_key();
    team.publish();

    let write = take_gloves(&copy, 100);
    let followed = follow(&copy);
    // The write waits 20 seconds for the circle, and one sync reads the clock more often than that.
    team.ward.set_clock_running(false);
    team.sync_without_the_key(&copy, move |message| trim(message, logged_at));
    team.ward.set_clock_running(true);
    (team, copy, write, followed)
}

#[test]
fn a_backups_new_write_applies_although_its_trimmed_circle_has_no_checkpoint_that_it_can_read() {
    let (mut team, copy, write, ()) = write_with_no_numbers_to_name(|_| {});
    assert_eq!(outcome(&copy, write), "pending");
    assert_eq!(team.gloves(&copy), Value::from(111));
    assert_eq!(outcome(&copy, write), "applied");
}

#[test]
fn a_write_that_waits_for_such_a_circle_does_not_stop_one_to_the_store() {
    let (mut team, copy, write, later) = write_with_no_numbers_to_name(|copy| take(copy, 1));
    // Its clock moves on by a second or more in each run.
    let head = team.head();
    for _ in 0..20 {
        team.sync_without_the_key(&copy, move |message| trim(message, head));
    }
    assert_eq!(outcome(&copy, later), "applied");
    assert_eq!(team.gloves(&copy), Value::from(111));
    assert_eq!(outcome(&copy, write), "applied");
}
