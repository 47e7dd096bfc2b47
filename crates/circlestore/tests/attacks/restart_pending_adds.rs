//! Eve's add and her removal are lost. The add is still on its way to the restored log while a device that had read the
//! removal writes. These are the cases in which the removal does not simply come back behind the add.

use circlestore::{Allow, CircleId, Device, Invitation, UserId};
use circlestore_protocol::Audience;
use circlestore_relay::testing::Memory;

use crate::{
    mallory::Mallory,
    old_backups::hire_signer,
    restart_gaps::{crowd_out_old_changes, end_restart, let_the_retention_pass, sign_snapshot},
    restart_lost_removals::send_without_hearing_back,
    restart_old_adds::{forget_removals, with_managers},
    restarts::{NOTES, TAKE, note, restart, restore, with_code},
    stage::{Stage, column, run},
};

/// Ben and Dan manage the circle, and Cleo is a plain member.
struct Team {
    stage: Stage,
    signer: Mallory,
    ben: Device,
    cleo: Device,
    dan: Device,
    eve: Device,
    fay: Device,
    circle: CircleId,
}

impl Team {
    fn new() -> Self {
        let (stage, signer, [ben, cleo, dan, eve, fay], circle) = with_managers();
        Self {
            stage,
            signer,
            ben,
            cleo,
            dan,
            eve,
            fay,
            circle,
        }
    }

    fn eves(&self) -> [UserId; 1] {
        [self.eve.user().unwrap()]
    }

    /// Dan sends the add and hears no answer. Ben removes her, which Cleo reads. Returns a backup from before that.
    fn add_and_remove(&mut self, users: [UserId; 1]) -> Memory {
        let backup = self.stage.engine.backup();
        self.dan.add_members(self.circle, &users, false).unwrap();
        send_without_hearing_back(&mut self.stage, &self.dan);
        self.stage.sync(&[&self.ben]);
        self.ben.remove_members(self.circle, &users).unwrap();
        self.stage.sync(&[&self.ben, &self.cleo]);
        backup
    }

    /// Leaves Ben unable to give back the roster changes so far.
    fn let_ben_drop_changes(&mut self) {
        self.stage.sync(&[&self.ben]);
        crowd_out_old_changes(&mut self.stage, &self.ben);
        let_the_retention_pass(&mut self.stage, &self.ben);
    }

    fn forget_the_removal(&mut self) {
        forget_removals(&mut self.stage, &mut self.signer, self.circle);
        self.let_ben_drop_changes();
    }

    fn restore(&mut self, backup: &Memory) {
        restore(&mut self.stage, backup);
        restart(&mut self.stage);
    }

    /// Ben writes, and the add's sender returns. Eve syncs before Ben can react.
    #[track_caller]
    fn assert_she_stays_out(&mut self, sender: &Device) {
        run(&self.ben, &note(self.circle, "about Eve"));
        self.stage.sync(&[&self.ben, &self.ben]);
        let _ = self.stage.sync_with(sender, |_, _| {});
        self.stage.sync(&[&self.eve]);
        assert_eq!(column(&self.eve, NOTES), [], "the removed member reads it");
        self.stage.sync(&[&self.dan]);
        assert_eq!(column(&self.dan, NOTES), ["about Eve".into()]);
    }
}

#[test]
fn a_removal_holds_although_the_restart_has_ended_before_it_could_be_given_back() {
    let mut it = Team::new();
    let backup = it.add_and_remove(it.eves());
    it.restore(&backup);
    end_restart(&mut it.stage);
    it.assert_she_stays_out(&it.dan.clone());
}

#[test]
fn so_it_does_if_she_had_only_been_invited() {
    let mut it = Team::new();
    let ada = it.stage.ada.clone();
    // The invite of a manager needs no pass.
    ada.set_admin(it.dan.user().unwrap(), true).unwrap();
    it.stage.sync(&[&ada, &it.dan]);
    let invite = it.dan.invite("Ivy", false, Invitation::WEEK).unwrap().code;
    it.stage.sync(&[&it.dan]);
    let backup = it.add_and_remove([it.dan.find_user("Ivy").unwrap()]);
    it.restore(&backup);
    end_restart(&mut it.stage);
    it.eve = with_code(&invite);
    it.assert_she_stays_out(&it.dan.clone());
}

#[test]
fn a_forgotten_removal_holds_although_the_backup_has_an_earlier_one() {
    let mut it = Team::new();
    it.ben.add_members(it.circle, &it.eves(), false).unwrap();
    it.ben.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&it.ben, &it.dan]);
    let backup = it.add_and_remove(it.eves());
    it.forget_the_removal();
    it.restore(&backup);
    it.assert_she_stays_out(&it.dan.clone());
}

#[test]
fn a_forgotten_removal_holds_after_a_second_restore() {
    let mut it = Team::new();
    let backup = it.add_and_remove(it.eves());
    it.forget_the_removal();
    restore(&mut it.stage, &backup);
    let ada = it.stage.ada.clone();
    (0..20).for_each(|_| run(&ada, TAKE));
    restart(&mut it.stage);
    it.stage.sync(&[&it.ben]);
    it.restore(&backup);
    end_restart(&mut it.stage);
    it.assert_she_stays_out(&it.dan.clone());
}

/// A roster lets a device's add pass that device's own removals.
fn remove_her_again_whom_he_had_added(is_behind_a_snapshot: bool) {
    let mut it = Team::new();
    let mut later_signer = hire_signer(&mut it.stage);
    it.stage.sync(&[&it.ben]);
    let manager = [later_signer.device.user().unwrap()];
    it.ben.add_members(it.circle, &manager, true).unwrap();
    it.stage.sync(&[&it.ben]);
    let backup = it.stage.engine.backup();
    for _ in 0..20 {
        run(&it.ben, TAKE);
        it.stage.sync(&[&it.ben]);
    }
    it.ben.add_members(it.circle, &it.eves(), false).unwrap();
    it.stage.sync(&[&it.ben, &it.cleo]);
    it.ben.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&it.ben]);
    it.forget_the_removal();
    it.restore(&backup);
    if is_behind_a_snapshot {
        it.stage.sync(&[&it.ben]);
        sign_snapshot(&mut it.stage, &mut later_signer, Audience::Store);
        it.stage.sync(&[&it.ben]);
        sign_snapshot(&mut it.stage, &mut later_signer, it.circle.into());
    }
    it.assert_she_stays_out(&it.cleo.clone());
}

#[test]
fn a_member_does_not_give_back_an_add_whose_own_author_has_removed_her_again() {
    remove_her_again_whom_he_had_added(false);
}

#[test]
fn nor_does_she_if_a_snapshot_stands_for_that_removal() {
    remove_her_again_whom_he_had_added(true);
}

#[test]
fn nor_does_she_give_back_an_add_whose_removal_has_been_given_back_ahead_of_it() {
    let mut it = Team::new();
    let (backup, fays) = (it.stage.engine.backup(), [it.fay.user().unwrap()]);
    // An add that follows any removal is given back as having seen all that the restored log has.
    it.dan.remove_members(it.circle, &fays).unwrap();
    it.dan.add_members(it.circle, &it.eves(), false).unwrap();
    it.stage.sync(&[&it.dan, &it.cleo]);
    it.let_ben_drop_changes();
    it.ben.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&it.ben]);
    it.restore(&backup);
    it.assert_she_stays_out(&it.cleo.clone());
}

#[test]
fn a_plain_member_writes_once_a_manager_who_never_knew_has_removed_her() {
    let mut it = Team::new();
    let backup = it.add_and_remove(it.eves());
    it.restore(&backup);
    end_restart(&mut it.stage);
    run(&it.cleo, &note(it.circle, "about Eve"));
    let manager = it.signer.device.clone();
    assert!(it.stage.sync_with(&it.cleo, |_, _| {}).is_err());
    it.stage.sync(&[&manager]);
    assert_eq!(column(&manager, NOTES), []);

    manager.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&manager, &it.cleo, &it.dan, &it.eve]);
    assert_eq!(column(&it.dan, NOTES), ["about Eve".into()]);
    assert_eq!(column(&it.eve, NOTES), [], "the removed member reads it");
}

#[test]
fn she_does_not_wait_if_she_can_give_the_removal_back_and_the_member_can_then_be_added() {
    let mut it = Team::new();
    let backup = it.add_and_remove(it.eves());
    it.restore(&backup);
    run(&it.cleo, &note(it.circle, "dose"));
    it.stage.sync(&[&it.cleo, &it.dan]);
    it.dan.add_members(it.circle, &it.eves(), false).unwrap();
    it.stage.sync(&[&it.dan, &it.ben, &it.cleo, &it.eve]);
    assert_eq!(column(&it.eve, NOTES), ["dose".into()]);
}

/// Cleo waits for Eve's removal, and no manager who had read it returns. Her write to the store goes out in the end.
fn end_her_wait(by: impl FnOnce(&mut Team, &Device)) {
    let mut it = Team::new();
    let (backup, ada) = (it.add_and_remove(it.eves()), it.stage.ada.clone());
    it.restore(&backup);
    end_restart(&mut it.stage);
    run(&it.cleo, "INSERT INTO stock VALUES ('caps', 'Caps', 1)");
    assert!(it.stage.sync_with(&it.cleo, |_, _| {}).is_err());
    by(&mut it, &ada);
    it.stage.sync(&[&ada, &it.cleo, &ada]);
    assert!(column(&ada, "SELECT name FROM stock").contains(&"Caps".into()));
}

#[test]
fn an_admin_outside_the_circle_can_end_her_wait() {
    end_her_wait(|it, ada| _ = ada.remove_members(it.circle, &it.eves()).unwrap());
    end_her_wait(|it, ada| _ = ada.revoke(&it.eves(), &[]).unwrap());
}

#[test]
fn her_wait_ends_if_she_is_removed_or_the_circle_is_erased() {
    end_her_wait(|it, ada| {
        let cleos = [it.cleo.user().unwrap()];
        ada.remove_members(it.circle, &cleos).unwrap();
    });
    end_her_wait(|it, ada| {
        let all = [&it.ben, &it.cleo, &it.dan, &it.signer.device].map(|it| it.user().unwrap());
        (ada.remove_members_with(it.circle, &all, Allow::DESTROY)).unwrap();
    });
}

#[test]
fn it_ends_if_she_inherits_the_circle() {
    end_her_wait(|it, ada| {
        let managers = [&it.ben, &it.dan, &it.signer.device].map(|it| it.user().unwrap());
        ada.remove_members(it.circle, &managers).unwrap();
    });
}

#[test]
fn her_lost_write_comes_back_although_the_restart_has_ended_while_she_waited() {
    let mut it = Team::new();
    let (backup, ada) = (it.add_and_remove(it.eves()), it.stage.ada.clone());
    crowd_out_old_changes(&mut it.stage, &it.cleo);
    let_the_retention_pass(&mut it.stage, &it.cleo);
    run(&it.cleo, &note(it.circle, "dose"));
    it.stage.sync(&[&it.cleo]);
    it.restore(&backup);
    assert!(it.stage.sync_with(&it.cleo, |_, _| {}).is_err());
    end_restart(&mut it.stage);
    ada.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&ada, &it.cleo, &it.dan, &it.eve]);
    assert_eq!(column(&it.dan, NOTES), ["dose".into()]);
    assert_eq!(column(&it.eve, NOTES), [], "the removed member reads it");
}

/// Ben removes her in order to stop an add that is still in Dan's outbox.
#[test]
fn a_lost_removal_of_someone_who_was_not_in_holds_although_the_add_arrives_first() {
    let mut it = Team::new();
    let backup = it.stage.engine.backup();
    it.dan.add_members(it.circle, &it.eves(), false).unwrap();
    it.ben.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&it.ben]);
    it.restore(&backup);
    end_restart(&mut it.stage);
    it.stage.sync(&[&it.dan]);
    it.assert_she_stays_out(&it.dan.clone());

    it.dan.add_members(it.circle, &it.eves(), false).unwrap();
    it.stage.sync(&[&it.dan, &it.ben, &it.eve]);
    assert_eq!(column(&it.eve, NOTES), ["about Eve".into()]);
}

#[test]
fn the_second_of_two_lost_removals_holds_although_only_the_first_has_come_back() {
    lose_two_removals(true);
}

// Known issue forgot-7.
#[test]
#[should_panic(expected = "the removed member reads it")]
fn so_it_does_for_a_plain_members_write() {
    lose_two_removals(false);
}

fn lose_two_removals(is_writer_a_manager: bool) {
    let mut it = Team::new();
    let fays = [it.fay.user().unwrap()];
    it.ben.add_members(it.circle, &fays, false).unwrap();
    it.ben.add_members(it.circle, &it.eves(), false).unwrap();
    it.stage.sync(&[&it.ben, &it.dan]);
    let backup = it.stage.engine.backup();
    it.dan.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&it.dan, &it.cleo]);
    it.dan.add_members(it.circle, &it.eves(), false).unwrap();
    send_without_hearing_back(&mut it.stage, &it.dan);
    it.stage.sync(&[&it.ben]);
    it.ben.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&it.ben, &it.fay]);
    it.restore(&backup);
    it.stage.sync(&[&it.cleo]);
    end_restart(&mut it.stage);
    if !is_writer_a_manager {
        it.ben = it.fay.clone();
    }
    it.assert_she_stays_out(&it.dan.clone());
}

// Known issue forgot-7.
#[test]
#[should_panic(expected = "the removed member reads it")]
fn a_removal_holds_although_her_invite_comes_back_only_after_the_write() {
    let mut it = Team::new();
    let ada = it.stage.ada.clone();
    ada.set_admin(it.dan.user().unwrap(), true).unwrap();
    it.stage.sync(&[&ada, &it.dan]);
    let backup = it.stage.engine.backup();
    let invite = it.dan.invite("Ivy", false, Invitation::WEEK).unwrap().code;
    it.stage.sync(&[&it.dan]);
    it.add_and_remove([it.dan.find_user("Ivy").unwrap()]);
    it.let_ben_drop_changes();
    it.restore(&backup);
    it.eve = with_code(&invite);
    it.assert_she_stays_out(&it.dan.clone());
}

#[test]
fn someone_whom_the_old_add_has_made_a_manager_cannot_let_another_in() {
    let mut it = Team::new();
    let backup = it.stage.engine.backup();
    it.dan.add_members(it.circle, &it.eves(), true).unwrap();
    it.ben.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&it.ben]);
    it.restore(&backup);
    end_restart(&mut it.stage);
    it.stage.sync(&[&it.dan, &it.eve]);
    let fays = [it.fay.user().unwrap()];
    it.eve.add_members(it.circle, &fays, false).unwrap();
    it.stage.sync(&[&it.eve]);
    it.assert_she_stays_out(&it.dan.clone());
    it.stage.sync(&[&it.fay]);
    assert_eq!(column(&it.fay, NOTES), [], "her newcomer reads it");

    it.dan.add_members(it.circle, &it.eves(), true).unwrap();
    it.stage.sync(&[&it.dan, &it.eve]);
    it.eve.add_members(it.circle, &fays, false).unwrap();
    it.stage.sync(&[&it.eve, &it.ben, &it.ben, &it.fay]);
    assert_eq!(column(&it.fay, NOTES), ["about Eve".into()]);
}

#[test]
fn two_lost_removals_that_have_both_come_back_hold_nobody_up() {
    let mut it = Team::new();
    let backup = it.stage.engine.backup();
    for manager in [&it.dan, &it.ben] {
        it.stage.sync(&[manager]);
        manager.add_members(it.circle, &it.eves(), false).unwrap();
        manager.remove_members(it.circle, &it.eves()).unwrap();
        it.stage.sync(&[manager]);
    }
    it.stage.sync(&[&it.dan, &it.cleo]);
    it.restore(&backup);
    run(&it.cleo, &note(it.circle, "dose"));
    it.stage.sync(&[&it.ben, &it.cleo, &it.dan]);
    it.ben.add_members(it.circle, &it.eves(), false).unwrap();
    it.stage.sync(&[&it.ben]);
    it.ben.add_members(it.circle, &it.eves(), false).unwrap();
    it.stage.sync(&[&it.ben, &it.dan, &it.cleo, &it.eve]);
    assert_eq!(column(&it.eve, NOTES), ["dose".into()]);
}

#[test]
fn the_restarting_admin_does_not_wait_for_a_removed_persons_lost_invite() {
    let mut it = Team::new();
    let ada = it.stage.ada.clone();
    ada.set_admin(it.dan.user().unwrap(), true).unwrap();
    it.ben
        .add_members(it.circle, &[ada.user().unwrap()], true)
        .unwrap();
    it.stage.sync(&[&ada, &it.ben, &it.dan, &ada]);
    let backup = it.stage.engine.backup();
    it.dan.invite("Ivy", false, Invitation::WEEK).unwrap();
    it.stage.sync(&[&it.dan]);
    it.add_and_remove([it.dan.find_user("Ivy").unwrap()]);
    it.stage.sync(&[&ada]);
    crowd_out_old_changes(&mut it.stage, &ada);
    let_the_retention_pass(&mut it.stage, &ada);
    it.restore(&backup);
    end_restart(&mut it.stage);
}

// Known issue forgot-10.
#[test]
#[should_panic(expected = "her newcomer reads it")]
fn nor_can_she_if_a_snapshot_hides_her_add() {
    let mut it = Team::new();
    let backup = it.stage.engine.backup();
    it.dan.add_members(it.circle, &it.eves(), true).unwrap();
    it.ben.remove_members(it.circle, &it.eves()).unwrap();
    it.stage.sync(&[&it.ben]);
    it.restore(&backup);
    end_restart(&mut it.stage);
    it.stage.sync(&[&it.dan, &it.eve]);
    let fays = [it.fay.user().unwrap()];
    it.eve.add_members(it.circle, &fays, false).unwrap();
    it.stage.sync(&[&it.eve]);
    let ada = it.stage.ada.clone();
    for audience in [Audience::Store, it.circle.into()] {
        sign_snapshot(&mut it.stage, &mut it.signer, audience);
        it.stage.sync(&[&ada]);
    }
    it.assert_she_stays_out(&it.dan.clone());
    it.stage.sync(&[&it.fay]);
    assert_eq!(column(&it.fay, NOTES), [], "her newcomer reads it");
}

/// Both removals come back. Eve is then added on purpose, adds Fay and leaves, all before Ben returns.
// Known issue forgot-13.
#[test]
#[should_panic(expected = "she is put out")]
fn a_newcomer_stays_in_although_she_was_added_by_someone_who_had_been_removed_twice() {
    let mut it = Team::new();
    let backup = it.stage.engine.backup();
    for _ in 0..2 {
        it.dan.add_members(it.circle, &it.eves(), false).unwrap();
        it.stage.sync(&[&it.dan]);
        it.dan.remove_members(it.circle, &it.eves()).unwrap();
        it.stage.sync(&[&it.dan]);
    }
    it.stage.sync(&[&it.ben]);
    it.restore(&backup);
    it.stage.sync(&[&it.dan, &it.dan]);
    end_restart(&mut it.stage);
    it.stage.sync(&[&it.dan]);
    it.dan.add_members(it.circle, &it.eves(), true).unwrap();
    it.stage.sync(&[&it.dan, &it.eve]);
    let fays = [it.fay.user().unwrap()];
    it.eve.add_members(it.circle, &fays, false).unwrap();
    it.stage.sync(&[&it.eve]);
    it.eve.leave_circle(it.circle).unwrap();
    it.stage.sync(&[&it.eve, &it.dan, &it.ben, &it.ben]);
    run(&it.ben, &note(it.circle, "dose"));
    it.stage.sync(&[&it.ben, &it.fay]);
    assert_eq!(column(&it.fay, NOTES), ["dose".into()], "she is put out");
}
