//! A story in which a thief has one admin's phone, and suspends all that he can of the other admins'.
//!
//! One of them must be left who can shut him out, if there are three admins or she printed a paper key before she was one
//! of several. While nobody is left, the log must still be trimmed.

use circlestore::{Code, Device, DeviceId, Invitation, NewStore};
use fastrand::Rng;

use crate::{
    catalog::select,
    diary::Diary,
    stage::Stage,
    violation::{Checked, ensure, violation},
};

/// The founder's phone, which is also the one that publishes checkpoints.
const THIEF: usize = 0;
const SCHEMA: &str = "CREATE TABLE notice (id INTEGER PRIMARY KEY, body BLOB);";

struct Story {
    stage: Stage,
    /// The paper keys that the other admins printed before they were appointed, each with its id.
    early_keys: Vec<(Code, DeviceId)>,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of rival admins begins".into());
    let rng = Rng::with_seed(seed.rotate_left(24)).fork();
    let mut story = Story::begin(Stage::new(rng, diary.clone()))?;
    let suspended = story.suspend_everything()?;
    let stage = &mut story.stage;
    let is_in = |it: &usize| !suspended.contains(&stage.device(*it).id());
    let mut left = (1..stage.players.len()).find(is_in);
    ensure!(
        left.is_some() || stage.players.len() < 3,
        Liveness,
        "one admin has shut out both of the others"
    );
    if let Some((code, id)) = story.early_keys.first() {
        ensure!(
            !suspended.contains(id),
            Liveness,
            "one admin has suspended a paper key that another had before her appointment"
        );
        left = Some(stage.add(|storage, entropy| Device::join_in(storage, entropy, code))?);
    }
    match left {
        Some(admin) => story.shut_out_the_thief(admin),
        None => story.check_trimming(),
    }
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        stage.suspends = true;
        stage.trim_soon();
        let store = NewStore {
            relays: Vec::new(),
            schema: SCHEMA.into(),
            user: "Ben".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        let mut early_keys = Vec::new();
        for _ in 0..stage.rng.usize(1..=2) {
            let invite = stage.device(THIEF).invite("Ada", false, Invitation::WEEK)?;
            stage.settle()?;
            let player =
                stage.add(|storage, entropy| Device::join_in(storage, entropy, &invite.code))?;
            stage.settle()?;
            let admin = stage.device(player);
            if stage.rng.bool() {
                let code = admin.paper_key()?.code;
                stage.settle()?;
                early_keys.extend(paper_keys(&admin)?.first().map(|id| (code, *id)));
            }
            for earlier in 0..player {
                stage.device(earlier).set_admin(admin.user()?, true)?;
                stage.settle()?;
            }
            if stage.rng.bool() {
                admin.paper_key()?;
            }
        }
        stage.settle()?;
        Ok(Self { stage, early_keys })
    }

    /// He names the others' devices and paper keys in drawn groups, and then one by one. Returns those that are suspended.
    fn suspend_everything(&mut self) -> Checked<Vec<DeviceId>> {
        let (thief, mut targets) = (self.stage.device(THIEF), Vec::new());
        for player in &self.stage.players[1..] {
            targets.push(player.device.id());
            targets.extend(paper_keys(&player.device)?);
        }
        self.stage.rng.shuffle(&mut targets);
        let size = self.stage.rng.usize(1..=targets.len());
        let mut suspended = Vec::new();
        for devices in targets.chunks(size).chain(targets.chunks(1)) {
            let item = thief.revoke(&[], devices)?;
            self.stage.settle()?;
            suspended.extend(thief.devices_suspended_by(item)?);
        }
        Ok(suspended)
    }

    fn shut_out_the_thief(&mut self, admin: usize) -> Checked {
        let (admin, thief) = (self.stage.device(admin), self.stage.device(THIEF));
        self.stage.settle()?;
        admin.revoke(&[], &[thief.id()])?;
        self.stage.settle()?;
        ensure!(thief.status()?.suspended, Secrecy, "the thief is still in");
        Ok(())
    }

    /// The log is the same as if the other admin had lost her phone, and the founder were honest.
    fn check_trimming(&mut self) -> Checked {
        let (founder, mut first) = (self.stage.device(THIEF), None);
        for _ in 0..60 {
            let write = founder.execute("INSERT INTO notice (body) VALUES (zeroblob(500))", &[])?;
            first = first.or(write.write);
            self.stage.settle()?;
            if (self.stage.log().iter()).all(|it| Some(it.record.entry.stamp.id) != first) {
                return Ok(());
            }
            self.stage.let_pass(20)?;
        }
        Err(violation!(Liveness, "a suspended admin stops the trimming"))
    }
}

/// The ids of the paper keys of a device's user.
fn paper_keys(device: &Device) -> Checked<Vec<DeviceId>> {
    let sql = "SELECT id FROM circlestore_codes WHERE kind = 'paper' AND user = ?";
    let ids = select::<1>(device, sql, &[device.user()?.to_string().into()])?;
    Ok(ids.iter().filter_map(|[id]| id.parse().ok()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thief_with_one_admins_phone_can_be_answered() {
        crate::side_by_side::each_seed_holds(1000..1016, play);
    }
}
