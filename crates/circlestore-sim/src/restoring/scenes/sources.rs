//! Scenes in which the backup is very old, a source is replaced, or the log is lost again.

use circlestore::{Audience, Invitation};

use super::{ADMIN, ANN, BEA, CY, DAN, EVE, Restore, Scene, Verdict, play, play_on};
use crate::{stage::Stage, violation::Checked};

impl Scene {
    /// All but Eve work until the circle's roster has forgotten how to check the writes in the backup.
    /// Returns one of those, and the last write.
    pub(super) fn outlast_the_retention(&mut self) -> Checked<(usize, usize)> {
        let at_work = [ADMIN, ANN, BEA, CY, DAN];
        let backed_up = self.write(ANN, self.team, "")?;
        self.sync(&at_work)?;
        self.backup = self.story.back_up()?;
        let end = self.story.stage.log().last().map(|it| it.record.position());
        for _ in 0..10 {
            let mut last = backed_up;
            for author in [ANN, BEA, CY, ANN, BEA, CY] {
                self.write(author, Audience::Store, "")?;
                last = self.write(author, self.team, "")?;
            }
            self.add(ANN, DAN, false)?;
            self.sync(&at_work)?;
            self.put_out(ANN, self.team, DAN)?;
            self.sync(&at_work)?;
            if Some(self.story.chronicle.history.rosters.horizon(self.team)) > end {
                return Ok((backed_up, last));
            }
        }
        panic!("no snapshot's horizon has passed the backup");
    }
}

/// [resume-1]
#[test]
fn a_backup_older_than_the_retention_resumes_from_devices_that_have_passed_its_horizons() {
    play_on(Stage::trim_soon, |it| {
        let (_, last) = it.outlast_the_retention()?;
        it.lose(Restore::Declared)?;
        it.story.stage.players[CY].is_gone = true;
        it.restart_with(&[ANN, BEA])?;
        it.end_with_applied(last)
    });
}

/// [resume-1] The admin returns the circle's snapshot, but no member has reported rows to go with it.
#[test]
fn a_backup_older_than_the_retention_still_serves_a_circle_that_has_no_source() {
    play_on(Stage::trim_soon, |it| {
        let (backed_up, _) = it.outlast_the_retention()?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        it.end_with_applied(backed_up)
    });
}

#[test]
fn a_circle_whose_members_are_all_away_does_not_take_the_store_back_to_an_old_backup() {
    play_on(Stage::trim_soon, |it| {
        let (_, last) = it.outlast_the_retention()?;
        let read = it.story.view(ADMIN)?.verdicts;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        assert_eq!(it.story.view(ADMIN)?.verdicts, read);
        assert!(!it.story.chronicle.history.is_stopped);
        it.end_with_applied(last)
    });
}

#[test]
fn a_device_that_has_not_read_a_sources_pin_does_not_replace_it_with_a_cut_beyond_that() {
    play(|it| {
        let note = it.write(ANN, Audience::Store, "")?;
        it.sync(&[ADMIN, ANN, DAN, EVE])?;
        it.lose(Restore::Declared)?;
        it.story.stage.players[ANN].is_gone = true;
        it.sync(&[DAN, EVE])?;
        it.story.restart(ADMIN, Audience::Store, Some(DAN))?;
        it.sync(&[ADMIN])?;
        it.story.stage.set_online(DAN, true);
        while (it.story.stage.log().last()).is_some_and(|it| it.record.entry.write().is_none()) {
            it.story.let_pass(1)?;
        }
        it.story.stage.set_online(DAN, false);
        it.story.stage.players[DAN].is_gone = true;
        for online in [&[ADMIN][..], &[EVE], &[ADMIN, EVE]] {
            it.story.restart(ADMIN, Audience::Store, Some(EVE))?;
            it.sync(online)?;
        }
        let later = it.write(EVE, Audience::Store, "")?;
        it.sync(&[EVE])?;
        assert!(!it.is_pending(later)?);
        assert_eq!(
            it.end()?.verdicts[&(note, Audience::Store)],
            Verdict::Applied
        );
        Ok(())
    });
}

#[test]
fn a_member_gets_the_writes_that_a_second_backup_has_and_the_first_had_lacked() {
    play(|it| {
        it.sync(&[])?;
        let note = it.write(ANN, it.team, "")?;
        it.sync(&[ANN])?;
        let second = it.story.back_up()?;
        it.write(ADMIN, Audience::Store, "")?;
        it.sync(&[ADMIN])?;
        it.lose(Restore::Declared)?;
        it.story.restart(ADMIN, Audience::Store, None)?;
        it.sync(&[ADMIN, CY])?;
        assert!(it.story.chronicle.history.rosters.awaits_resume(it.team));
        it.backup = second;
        it.lose(Restore::Declared)?;
        it.restart_with(&[CY])?;
        assert!(it.story.view(CY)?.has(&(note, it.team)));
        it.end_with_applied(note)
    });
}

#[test]
fn a_device_that_missed_a_resume_ends_although_a_snapshot_has_passed_or_forgotten_its_revocation() {
    for is_forgotten in [false, true] {
        play_on(Stage::trim_soon, |it| {
            it.write(DAN, Audience::Store, "")?;
            it.add(ANN, EVE, false)?;
            it.sync(&[ADMIN, ANN, DAN, EVE])?;
            it.lose(Restore::Declared)?;
            it.restart_with(&[ANN, BEA])?;
            // A circle's roster keeps the store's from forgetting its members.
            let absent = if is_forgotten { DAN } else { EVE };
            let id = it.story.stage.device(absent).id();
            it.put_out(ADMIN, Audience::Store, absent)?;
            for _ in 0..if is_forgotten { 4 } else { 1 } {
                for _ in 0..6 {
                    it.write(ADMIN, Audience::Store, "")?;
                    (it.story.stage.device(ADMIN)).invite("Nurse", false, Invitation::WEEK)?;
                }
                it.sync(&[ADMIN, ANN, BEA])?;
            }
            let store = it.story.chronicle.history.rosters.store();
            assert_eq!(store.principal(id).is_none(), is_forgotten);
            it.sync(&[absent])?;
            assert!(it.story.stage.players[absent].is_gone);
            it.end().map(drop)
        });
    }
}

/// A write that adds a child to the circle: its author, all its audiences, and the parent.
type Child<'a> = (usize, &'a [Audience], &'a str);

impl Scene {
    /// Only Bea and Cy have Ann's last write to the circle, and she is gone. They have also read a write to the store
    /// that the admin has not. `beyond` follows that. Returns Ann's write.
    fn leave_members_ahead_of_the_admin(
        &mut self,
        (in_store, beyond): (&str, &[Child<'_>]),
    ) -> Checked<usize> {
        self.add(ANN, EVE, true)?;
        self.write(DAN, Audience::Store, "INSERT INTO parent VALUES ('old')")?;
        self.sync(&[ADMIN, ANN, BEA, CY, DAN, EVE])?;
        let note = self.write(ANN, self.team, &self.child_of("old"))?;
        self.sync(&[ANN, BEA, CY])?;
        self.write(DAN, Audience::Store, "")?;
        self.sync(&[ADMIN, BEA, CY, DAN])?;
        self.write(DAN, Audience::Store, in_store)?;
        self.sync(&[BEA, CY, DAN])?;
        for &(author, audiences, parent) in beyond {
            self.story
                .write(author, audiences, &self.child_of(parent))?;
            self.sync(&[BEA, CY])?;
        }
        self.lose(Restore::Declared)?;
        self.story.stage.players[ANN].is_gone = true;
        self.story.stage.players[DAN].is_gone = true;
        Ok(note)
    }

    fn child_of(&self, parent: &str) -> String {
        let (team, note) = (self.team, self.story.writes.len());
        format!("INSERT INTO child VALUES ('{team}', {note}, '{parent}')")
    }
}

const NEW_PARENT: &str = "INSERT INTO parent VALUES ('new')";

#[test]
fn a_circle_waits_for_a_member_who_has_reported_more_of_the_store_than_its_source_had() {
    play(|it| {
        let note = it.leave_members_ahead_of_the_admin((NEW_PARENT, &[]))?;
        it.sync(&[ADMIN, BEA, CY, EVE])?;
        it.put_out(ADMIN, Audience::Store, ANN)?;
        it.story.restart(ADMIN, Audience::Store, Some(ADMIN))?;
        it.sync(&[ADMIN, EVE])?;
        assert!(it.story.chronicle.history.rosters.awaits_resume(it.team));
        it.sync(&[BEA, EVE])?;
        assert!(it.story.view(EVE)?.has(&(note, it.team)));
        it.end_with_applied(note)?;
        assert!(!it.story.view(CY)?.listed.contains(&(note, it.team)));
        Ok(())
    });
}

#[test]
fn a_member_who_is_ahead_of_a_store_that_has_resumed_without_her_is_still_her_circles_source() {
    play(|it| {
        let note = it.leave_members_ahead_of_the_admin((NEW_PARENT, &[(CY, &[it.team], "old")]))?;
        it.story.stage.players[CY].is_gone = true;
        it.story.restart(ADMIN, Audience::Store, None)?;
        it.sync(&[ADMIN, EVE])?;
        it.sync(&[BEA, EVE])?;
        let (last, verdicts) = (it.story.writes.len() - 1, it.end()?.verdicts);
        assert_eq!(verdicts.get(&(note, it.team)), Some(&Verdict::Applied));
        assert_eq!(verdicts.get(&(last, it.team)), Some(&Verdict::Applied));
        Ok(())
    });
}

#[test]
fn a_copy_is_a_source_although_its_author_has_also_made_a_lost_write_to_the_store() {
    for is_loaded in [false, true] {
        play_on(Stage::trim_soon, |it| {
            it.sync(&[ADMIN, ANN, BEA, CY])?;
            let mut notes = Vec::new();
            for _ in 0..4 {
                it.write(CY, Audience::Store, "")?;
                notes.push(it.write(CY, it.team, "")?);
                it.sync(&[BEA, CY])?;
            }
            if is_loaded {
                it.story.stage.device(BEA).reload()?;
                it.sync(&[BEA])?;
            }
            it.lose(Restore::Declared)?;
            it.story.stage.players[CY].is_gone = true;
            it.story.restart(ADMIN, Audience::Store, None)?;
            it.sync(&[ADMIN])?;
            it.sync(&[ANN, BEA])?;
            it.end_with_applied(notes[3])
        });
    }
}

#[test]
fn a_copy_that_rests_on_a_lost_write_of_the_store_is_only_listed() {
    for tie in 0..3 {
        play(|it| {
            let (team, both) = ([it.team], [Audience::Store, it.team]);
            let ties: [(_, &[Child<'_>]); 3] = [
                ("DELETE FROM parent", &[]),
                (NEW_PARENT, &[(CY, &team, "new")]),
                ("", &[(CY, &both, "old")]),
            ];
            let note = it.leave_members_ahead_of_the_admin(ties[tie])?;
            it.story.stage.players[CY].is_gone = true;
            it.story.restart(ADMIN, Audience::Store, None)?;
            it.sync(&[ADMIN])?;
            it.sync(&[BEA, EVE])?;
            assert_eq!(it.end()?.verdicts.get(&(note, it.team)), None);
            assert!(it.story.view(BEA)?.listed.contains(&(note, it.team)));
            Ok(())
        });
    }
}

#[test]
fn a_member_who_is_revoked_with_a_carried_circle_in_view_still_lists_its_writes() {
    play(|it| {
        let note = it.leave_members_ahead_of_the_admin(("", &[]))?;
        it.story.stage.players[BEA].is_gone = true;
        it.story.restart(ADMIN, Audience::Store, None)?;
        it.sync(&[ADMIN])?;
        it.sync(&[CY])?;
        let view = it.story.view(CY)?;
        assert!(view.has(&(note, it.team)) && !view.listed.contains(&(note, it.team)));
        it.put_out(ADMIN, Audience::Store, CY)?;
        it.sync(&[ADMIN, CY])?;
        assert!(it.story.view(CY)?.listed.contains(&(note, it.team)));
        it.end().map(drop)
    });
}
