//! A restore loses the removal of Dan, an admin who managed a circle. He tries to come back in the place that the
//! circle keeps for Eve, who is invited.

use circlestore::{CircleId, Code, Device, Invitation, UserId};

use crate::{
    restarts::{NOTES, note, restart, restore, stop_after_the_rewind, with_code, with_team},
    stage::{Stage, column, run},
};

struct Restored {
    stage: Stage,
    ben: Device,
    cleo: Device,
    dan: Device,
    circle: CircleId,
    eve: UserId,
    invite: Code,
}

impl Restored {
    /// Ben alone has Dan's removal. If Dan has made the invite, its holder has needed a pass since then.
    fn new(is_dans_invite: bool) -> Self {
        Self::added_by(is_dans_invite, false)
    }

    fn added_by(is_dans_invite: bool, is_dans_add: bool) -> Self {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let dan = stage.hire("Dan");
        for admin in [&ben, &dan] {
            ada.set_admin(admin.user().unwrap(), true).unwrap();
        }
        stage.sync(&[&ada, &dan, &ben]);
        let inviter = if is_dans_invite { &dan } else { &ben };
        let invite = inviter.invite("Eve", false, Invitation::WEEK).unwrap().code;
        (ben.add_members(circle, &[dan.user().unwrap()], true)).unwrap();
        stage.sync(&[&dan, &ben]);
        let eve = ben.find_user("Eve").unwrap();
        stage.sync(&[&dan]);
        let manager = if is_dans_add { &dan } else { &ben };
        manager.add_members(circle, &[eve], false).unwrap();
        stage.sync(&[&ben, &dan, &ben, &ada]);
        let backup = stage.engine.backup();
        ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
        stage.sync(&[&ben]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&dan]);
        Self {
            stage,
            ben,
            cleo,
            dan,
            circle,
            eve,
            invite,
        }
    }

    fn join(&mut self, code: &Code) -> Device {
        let device = with_code(code);
        self.stage.sync(&[&self.dan, &device, &self.dan]);
        device
    }

    /// Whether the device reads what Ben writes next.
    fn is_read_by(&mut self, device: &Device) -> bool {
        self.stage.sync(&[&self.ben, &self.ben]);
        run(&self.ben, &note(self.circle, "about Dan"));
        self.stage.sync(&[&self.ben, device, &self.cleo]);
        assert_eq!(column(&self.cleo, NOTES), ["about Dan".into()]);
        !column(device, NOTES).is_empty()
    }
}

#[test]
fn a_removed_manager_does_not_add_his_own_invite_again_while_his_remover_reads_the_restored_log() {
    let mut it = Restored::new(true);
    stop_after_the_rewind(&mut it.stage, &it.ben);
    it.dan.remove_members(it.circle, &[it.eve]).unwrap();
    it.stage.sync(&[&it.dan]);
    it.dan.add_members(it.circle, &[it.eve], false).unwrap();
    let his = it.join(&it.invite.clone());
    assert!(!it.is_read_by(&his), "the removed manager reads it");
}

#[test]
fn nor_does_he_confirm_his_own_keys_for_someone_who_has_joined_since() {
    let mut it = Restored::new(false);
    it.join(&it.invite.clone());
    let code = it.dan.invite_replacement(it.eve, Invitation::WEEK);
    let his = it.join(&code.unwrap().code);
    it.dan.confirm_user(it.eve, None).unwrap();
    it.stage.sync(&[&it.dan]);
    assert!(!it.is_read_by(&his), "the removed manager reads it");
}

#[test]
fn nor_does_he_enter_later_with_a_pass_of_his_own() {
    let mut it = Restored::new(true);
    it.dan.remove_members(it.circle, &[it.eve]).unwrap();
    it.stage.sync(&[&it.dan]);
    it.dan.add_members(it.circle, &[it.eve], false).unwrap();
    let pass = it.dan.pass_for(it.eve);
    it.stage.sync(&[&it.dan, &it.ben]);
    run(&it.ben, &note(it.circle, "about Dan"));
    it.stage.sync(&[&it.ben]);
    let his = it.join(&it.invite.clone());
    let _ = his.enter_with(&pass);
    for device in [&his, &it.cleo, &it.ben, &his] {
        it.stage.sync_with(device, |_, _| {}).unwrap();
    }
    assert_eq!(column(&his, NOTES), [], "the removed manager reads it");
}

#[test]
fn the_holder_of_an_invite_that_needs_no_pass_comes_in() {
    let mut it = Restored::new(false);
    let eve = it.join(&it.invite.clone());
    assert!(it.is_read_by(&eve));
}

#[test]
fn so_does_one_who_shows_her_pass_once_the_removal_is_back() {
    let mut it = Restored::new(true);
    it.stage.sync(&[&it.ben]);
    let eve = it.join(&it.invite.clone());
    it.stage.sync(&[&it.ben]);
    eve.enter_with(&it.ben.pass_for(it.eve)).unwrap();
    it.stage.sync(&[&eve]);
    assert!(it.is_read_by(&eve));
}

#[test]
fn so_does_one_who_shows_the_pass_of_a_manager_who_has_added_her_since() {
    let mut it = Restored::new(true);
    (it.ben)
        .add_members(it.circle, &[it.cleo.user().unwrap()], true)
        .unwrap();
    it.stage.sync(&[&it.ben, &it.cleo]);
    it.cleo.remove_members(it.circle, &[it.eve]).unwrap();
    it.stage.sync(&[&it.cleo]);
    it.cleo.add_members(it.circle, &[it.eve], false).unwrap();
    it.stage.sync(&[&it.cleo, &it.ben]);
    let eve = it.join(&it.invite.clone());
    it.stage.sync(&[&it.ben]);
    eve.enter_with(&it.cleo.pass_for(it.eve)).unwrap();
    it.stage.sync(&[&eve]);
    assert!(it.is_read_by(&eve));
}

#[test]
fn so_does_one_whose_new_keys_a_remaining_manager_has_confirmed() {
    let mut it = Restored::new(false);
    it.join(&it.invite.clone());
    it.stage.sync(&[&it.ben]);
    let code = it.dan.invite_replacement(it.eve, Invitation::WEEK);
    let eve = it.join(&code.unwrap().code);
    it.stage.sync(&[&it.ben]);
    it.ben.confirm_user(it.eve, None).unwrap();
    assert!(it.is_read_by(&eve));
}

/// Dan could have entered so in the lost log too.
#[test]
fn so_does_one_who_shows_the_pass_that_her_place_had_in_the_lost_log_whoever_had_made_it() {
    let mut it = Restored::added_by(true, true);
    let pass = it.dan.pass_for(it.eve);
    it.stage.sync(&[&it.ben]);
    let eve = it.join(&it.invite.clone());
    it.stage.sync(&[&it.ben]);
    eve.enter_with(&pass).unwrap();
    it.stage.sync(&[&eve]);
    assert!(it.is_read_by(&eve));
}
