//! A calm world, in which a test stages one accident. The checker watches as it does in any run.

use std::time::Duration;

use circlestore::{Audience, CheckpointRules, CircleId, Code, Device, Invitation, UserId, WriteId};
use circlestore_protocol::message::ToDevice;
use circlestore_relay::Limits;
use fastrand::Rng;

use crate::{
    actions::{
        membership::{invite_from, join_with, let_everyone_create_circles, queue},
        writes::committed,
    },
    diary::Diary,
    kept_content::Manner,
    mix::Mix,
    story::{conclude, found},
    violation::Checked,
    world::World,
};

pub const FOUNDER: usize = 0;

/// Runs `act` in a store of so many users, who are all in one circle. Then heals, and makes the
/// last checks.
pub fn stage(users: usize, act: impl FnOnce(&mut World, CircleId) -> Checked) {
    play(Mix::calm(), users, act);
}

/// As [`stage`], with another schema.
pub fn stage_with_schema(
    users: usize,
    schema: &'static str,
    act: impl FnOnce(&mut World, CircleId) -> Checked,
) {
    let mut mix = Mix::calm();
    mix.schema = schema;
    play(mix, users, act);
}

/// Retentions.
pub const SOON: Duration = Duration::from_millis(200);
pub const NEVER: Duration = Duration::from_secs(1_000);

/// As [`stage`], with the founder as keeper, and a checkpoint of tiny chunks after every few
/// writes.
pub fn stage_with_checkpoints(
    users: usize,
    retention: Duration,
    act: impl FnOnce(&mut World, CircleId) -> Checked,
) {
    play(with_checkpoints(retention), users, act);
}

/// The same, with a loss window of one write.
pub fn stage_with_a_short_loss_window(
    users: usize,
    retention: Duration,
    act: impl FnOnce(&mut World, CircleId) -> Checked,
) {
    let mut mix = with_checkpoints(retention);
    mix.loss_window = Some(1);
    play(mix, users, act);
}

pub fn with_checkpoints(retention: Duration) -> Mix {
    let rules = CheckpointRules {
        first_weight: 3,
        delta_weight: 3,
        spread_ms: 20,
        slice_records: 2,
        ..CheckpointRules::default()
    };
    let mut mix = Mix::calm();
    (mix.checkpoints, mix.keepers, mix.replayers) = (Some(rules), 1, 0);
    mix.limits = Limits {
        retention,
        write_cost_bytes: 1 << 20,
        least_saving_bytes: 0,
        chunk_cache_bytes: 0,
        ..mix.limits
    };
    mix
}

pub fn play(mix: Mix, users: usize, act: impl FnOnce(&mut World, CircleId) -> Checked) {
    play_freely(mix, in_a_team(users, act));
}

fn in_a_team(
    users: usize,
    act: impl FnOnce(&mut World, CircleId) -> Checked,
) -> impl FnOnce(&mut World) -> Checked {
    move |world| {
        let_everyone_create_circles(world)?;
        (1..users).try_for_each(|_| world.hire().map(drop))?;
        let circle = world.team(FOUNDER)?;
        act(world, circle)?;
        world.heal()?;
        assert_eq!(world.checker.beyond_repair, [].into());
        conclude(world)
    }
}

/// Runs `act` in a store that has only its founder. It must heal and make the last checks itself.
pub fn play_freely(mix: Mix, act: impl FnOnce(&mut World) -> Checked) {
    let (mut rng, diary) = (Rng::with_seed(1), Diary::new(true));
    let mut world = World::with_mix(rng.fork(), mix, diary.clone());
    if let Err(violation) = found(&mut world).and_then(|()| act(&mut world)) {
        panic!(
            "{}\n{}",
            diary.trace().join("\n"),
            diary.with_names(&violation.to_string())
        );
    }
}

impl World {
    pub fn user(&self, phone: usize) -> UserId {
        self.phones[phone].device().user().unwrap()
    }

    /// A saved code for a new user.
    pub fn code(&mut self) -> Checked<Code> {
        invite_from(self, FOUNDER, false, Invitation::WEEK)?;
        self.settle()?;
        Ok(self.codes.remove(0))
    }

    pub fn hire(&mut self) -> Checked<usize> {
        let code = self.code()?;
        join_with(self, &code)?;
        self.settle().map(|()| self.phones.len() - 1)
    }

    /// An admin who only vouches, so that the founder's checkpoints count while another admin is away.
    pub fn hire_a_witness(&mut self) -> Checked {
        let witness = self.hire()?;
        let user = self.user(witness);
        self.change(FOUNDER, |device| device.set_admin(user, true))?;
        self.settle()
    }

    /// A circle of all users.
    pub fn team(&mut self, manager: usize) -> Checked<CircleId> {
        let circle = self.phones[manager].device().create_circle("Team")?;
        let users: Vec<_> = (0..self.phones.len())
            .map(|phone| self.user(phone))
            .collect();
        self.change(manager, |device| device.add_members(circle, &users, false))?;
        self.settle().map(|()| circle)
    }

    /// Queues a change that must not be rejected without cause.
    pub fn change(
        &mut self,
        phone: usize,
        change: impl FnOnce(&Device) -> circlestore::Result<WriteId>,
    ) -> Checked {
        queue(self, phone, "a change", true, change)
    }

    /// One write, with a new row in each of the audiences.
    pub fn insert(&mut self, phone: usize, audiences: &[Audience]) -> Checked {
        let insert = |audience: &Audience| match audience {
            Audience::Store => "INSERT INTO patient DEFAULT VALUES;".to_owned(),
            circle => format!("INSERT INTO note (audience) VALUES ('{circle}');"),
        };
        self.execute(phone, &audiences.iter().map(insert).collect::<String>())
    }

    /// Runs SQL that must make a write.
    pub fn execute(&mut self, phone: usize, sql: &str) -> Checked {
        self.commit(phone, |device| Ok(device.execute(sql, &[])?.write))
    }

    /// Makes a write, and tells the checker of it.
    pub fn commit(
        &mut self,
        phone: usize,
        write: impl FnOnce(&Device) -> circlestore::Result<Option<WriteId>>,
    ) -> Checked {
        let id = write(self.phones[phone].device())?.unwrap();
        committed(self, phone, id, &[], Manner::Plain)?;
        self.go_on(phone, Ok(()))
    }

    /// The device loses all that it has not synced, and stays offline.
    pub fn cut_power(&mut self, phone: usize) -> Checked {
        let mut image = self.phones[phone].disk.halt();
        image.lose_all_unsynced();
        self.take_offline(phone);
        self.phones[phone].boot(image)
    }

    /// Lets time pass until the very millisecond in which `has_happened` holds.
    pub fn until(&mut self, has_happened: impl Fn(&mut Self) -> bool) -> Checked {
        let deadline = self.now() + 10_000;
        while !has_happened(self) {
            assert!(self.now() < deadline, "the scene does not get that far");
            self.let_pass(1)?;
        }
        Ok(())
    }

    /// Lets time pass until a message that `fits` is on its way to a device, and takes it off the
    /// link.
    pub fn intercept(
        &mut self,
        phone: usize,
        fits: impl Fn(&ToDevice) -> bool,
    ) -> Checked<ToDevice> {
        let taken = std::cell::Cell::new(None);
        self.until(|world| {
            let message = world
                .connection_of(phone)
                .and_then(|it| it.down.take(&fits));
            message.map(|message| taken.set(Some(message))).is_some()
        })?;
        Ok(taken.into_inner().unwrap())
    }

    /// The relay's next messages for a device arrive up to the last that `is_last` picks, and then
    /// the link breaks.
    pub fn deliver_only(&mut self, phone: usize, is_last: impl Fn(&ToDevice) -> bool) -> Checked {
        loop {
            let connection = self.connection_of(phone).unwrap();
            connection.down.stalled_until = 0;
            self.collect_from_relays()?;
            let message = self
                .connection_of(phone)
                .unwrap()
                .down
                .pop(u64::MAX)
                .flatten()
                .unwrap();
            let was_last = is_last(&message);
            let result = self.hand_over(phone, vec![message]);
            self.go_on(phone, result)?;
            if was_last {
                self.hang_up(phone);
                return Ok(());
            }
        }
    }
}
