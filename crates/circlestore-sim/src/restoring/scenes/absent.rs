//! Scenes of a device that misses part of a recovery.

use circlestore::Audience;

use super::{ADMIN, ANN, BEA, CY, DAN, EVE, Restore, Scene, play};
use crate::violation::Checked;

#[test]
fn a_member_who_comes_between_a_resume_and_its_checkpoint_is_never_told_of_a_bad_one() {
    for delay in [10, 40, 70] {
        play(|it| {
            let note = it.write(BEA, it.team, "")?;
            it.sync(&[ANN, BEA])?;
            it.lose(Restore::Declared)?;
            it.sync(&[ANN])?;
            it.story.restart(ADMIN, Audience::Store, None)?;
            it.story.restart(ADMIN, it.team, Some(ANN))?;
            it.sync(&[ADMIN])?;
            it.story.stage.set_online(CY, true);
            let mut errors = std::collections::BTreeSet::new();
            for step in 0..400 {
                it.story.stage.set_online(ANN, step >= 100 + delay);
                it.story.stage.players[CY].call_for_a_sync();
                it.story.let_pass(1 + 9 * usize::from(step % 20 == 0))?;
                errors.extend(it.story.stage.players[CY].obstacle());
            }
            assert_eq!(Vec::from_iter(errors), ["RelayRestored"]);
            it.end_with_applied(note)
        });
    }
}

#[test]
fn a_device_follows_a_second_resume_of_one_backup_however_much_it_had_read_of_the_first() {
    for steps in (1..12).chain([150]) {
        play(|it| {
            it.sync(&[])?;
            // The admin's device is restored along with the relay, so nobody returns the first resume.
            let mut folder = None;
            for steps in [steps, 0] {
                folder = Some(it.story.stage.crash(ADMIN, folder)?);
                it.lose(Restore::Declared)?;
                it.story.restart(ADMIN, Audience::Store, None)?;
                it.sync(&[ADMIN])?;
                it.story.stage.set_online(CY, true);
                it.story.let_pass(steps)?;
                it.story.stage.set_online(CY, false);
            }
            let note = it.write(CY, it.team, "")?;
            it.end_with_applied(note)
        });
    }
}

#[test]
fn a_device_follows_a_second_resume_that_answers_the_same_request_as_the_first() {
    play(|it| {
        it.sync(&[])?;
        it.story.restart(ADMIN, Audience::Store, None)?;
        // The admin's device goes back to where it had the request, and had read no resume.
        let mut folder = None;
        for has_followed in [false, true] {
            folder = Some(it.story.stage.crash(ADMIN, folder)?);
            it.lose(Restore::Declared)?;
            it.story.stage.players[ADMIN].call_for_a_sync();
            it.sync(&[ADMIN])?;
            let rosters = &it.story.chronicle.history.rosters;
            assert_eq!(rosters.resumes(Audience::Store).len(), 1);
            if !has_followed {
                it.write(CY, Audience::Store, "")?;
                it.sync(&[CY])?;
            }
        }
        let note = it.write(CY, it.team, "")?;
        it.end_with_applied(note)
    });
}

#[test]
fn a_revoked_device_erases_a_circle_whose_source_has_published_while_it_was_away() {
    for has_followed in [false, true] {
        play(|it| {
            let note = it.write(BEA, it.team, "")?;
            it.sync(&[ADMIN, ANN, BEA, CY])?;
            it.write(BEA, it.team, "")?;
            it.sync(&[ADMIN, ANN, BEA])?;
            it.lose(Restore::Declared)?;
            it.story.restart(ADMIN, Audience::Store, None)?;
            it.sync(&[ADMIN, if has_followed { CY } else { ADMIN }])?;
            it.put_out(ADMIN, Audience::Store, CY)?;
            it.sync(&[ADMIN])?;
            it.sync(&[ANN, BEA])?;
            it.sync(&[CY])?;
            assert!(it.story.stage.players[CY].is_gone);
            assert_eq!(it.story.view(CY)?.listed, Default::default());
            it.end_with_applied(note)
        });
    }
}

#[test]
fn a_device_that_is_revoked_while_a_source_has_yet_to_publish_lists_what_the_backup_lacks() {
    play(|it| {
        let note = it.write(ANN, Audience::Store, "")?;
        it.sync(&[ANN, CY])?;
        it.lose(Restore::Declared)?;
        it.sync(&[ANN])?;
        it.story.stage.players[ANN].is_gone = true;
        it.story.restart(ADMIN, Audience::Store, Some(ANN))?;
        it.sync(&[ADMIN])?;
        it.story.stage.set_online(CY, true);
        it.story.let_pass(50)?;
        it.put_out(ADMIN, Audience::Store, CY)?;
        it.sync(&[ADMIN, CY])?;
        assert!(it.story.stage.players[CY].is_gone);
        assert!(it.story.view(CY)?.listed.contains(&(note, Audience::Store)));
        it.end().map(drop)
    });
}

#[test]
fn a_change_that_one_resume_has_left_out_does_not_come_back_with_the_next() {
    play(|it| {
        it.add(ANN, DAN, false)?;
        it.sync(&[ANN])?;
        // Only an outsider, who has no change of the circle, tells the relay of that history.
        it.write(EVE, Audience::Store, "")?;
        it.sync(&[EVE])?;
        for reporters in [&[EVE][..], &[ANN, CY]] {
            it.lose(Restore::Declared)?;
            it.sync(reporters)?;
            it.story.restart(ADMIN, Audience::Store, None)?;
            it.sync(&[ADMIN, CY])?;
        }
        it.end()?;
        assert_eq!(it.members(), [ANN, BEA, CY]);
        Ok(())
    });
}

impl Scene {
    /// The circle resumes from Ann, who is then gone. Cy is away, and has only the first of her two writes.
    fn resume_the_circle_without_cy(&mut self) -> Checked<[usize; 2]> {
        let first = self.write(ANN, self.team, "")?;
        self.sync(&[ANN, CY])?;
        let second = self.write(ANN, self.team, "")?;
        self.sync(&[ANN])?;
        self.lose(Restore::Declared)?;
        self.restart_with(&[ANN])?;
        self.story.stage.players[ANN].is_gone = true;
        Ok([first, second])
    }
}

/// [seeds-14]
#[test]
fn a_member_keeps_her_copy_when_she_reads_of_a_resume_whose_checkpoint_has_been_lost() {
    play(|it| {
        let [first, _] = it.resume_the_circle_without_cy()?;
        it.write(ADMIN, Audience::Store, "")?;
        it.sync(&[ADMIN])?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[CY])?;
        it.end_with_applied(first)
    });
}

#[test]
fn she_loads_that_checkpoint_if_the_backup_has_it_although_the_stores_source_is_replaced() {
    for is_replaced in [false, true] {
        play(|it| {
            let [_, second] = it.resume_the_circle_without_cy()?;
            it.sync(&[BEA])?;
            let third = it.write(BEA, it.team, "")?;
            it.sync(&[ADMIN, BEA, DAN])?;
            it.backup = it.story.back_up()?;
            it.write(DAN, Audience::Store, "")?;
            it.sync(&[DAN])?;
            it.lose(Restore::Declared)?;
            it.sync(&[DAN])?;
            it.story.restart(ADMIN, Audience::Store, Some(DAN))?;
            it.sync(&[ADMIN])?;
            it.sync(&[CY])?;
            if is_replaced {
                it.story.restart(ADMIN, Audience::Store, Some(ADMIN))?;
            }
            it.sync(&[if is_replaced { ADMIN } else { DAN }])?;
            it.sync(&[CY])?;
            let view = it.story.view(CY)?;
            assert!(view.has(&(second, it.team)) && view.has(&(third, it.team)));
            it.end_with_applied(second)
        });
    }
}
