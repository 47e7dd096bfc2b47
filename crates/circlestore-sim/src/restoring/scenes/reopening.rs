//! Scenes in which a store or a circle could stay closed, each with the rule or the remedy that opens it.

use circlestore::Audience;

use super::{ADMIN, ANN, BEA, CY, DAN, EVE, Restore, Scene, Verdict, play, play_on};
use crate::{stage::Stage, violation::Checked};

const ROUNDS: usize = 12;

impl Scene {
    /// The backup has one write to the circle. All but Eve then work until the store has pruned the reference history
    /// that this write needs. Cy leaves after `cys_rounds`. Returns the circle's last write.
    fn outlast_the_reference_history(&mut self, cys_rounds: usize) -> Checked<usize> {
        let mut last = self.write(ANN, self.team, "")?;
        self.sync(&[ADMIN, ANN, BEA, CY, DAN])?;
        self.backup = self.story.back_up()?;
        for round in 0..ROUNDS {
            let third = if round < cys_rounds { CY } else { ANN };
            for (index, author) in [ANN, BEA, third, ANN, BEA, third].into_iter().enumerate() {
                let parent = format!("INSERT INTO parent VALUES ('{round}-{index}')");
                self.write(author, Audience::Store, &parent)?;
                last = self.write(author, self.team, "")?;
            }
            self.sync(&[ADMIN, ANN, BEA, third, DAN])?;
        }
        Ok(last)
    }

    /// Why the admin's device says that the circle waits.
    fn reasons_to_wait(&mut self) -> Checked<Vec<String>> {
        self.story.stage.device(ADMIN).ask_restart_status()?;
        self.sync(&[ADMIN])?;
        let sql = format!(
            "SELECT DISTINCT reason FROM circlestore_restart WHERE audience = '{}'",
            self.team
        );
        let rows = self.story.stage.device(ADMIN).query(&sql, &[])?.rows;
        let reasons = rows.iter().filter_map(|it| it[0].as_text());
        Ok(reasons.map(String::from).collect())
    }
}

/// [seeds-15]
#[test]
fn a_source_publishes_its_rows_before_it_revokes_itself() {
    play(|it| {
        let note = it.write(ANN, Audience::Store, "")?;
        it.sync(&[])?;
        it.sync(&[ANN, DAN])?;
        it.story.stage.players[ANN].is_gone = true;
        it.put_out(DAN, Audience::Store, DAN)?;
        it.lose(Restore::Declared)?;
        it.sync(&[DAN])?;
        it.story.restart(ADMIN, Audience::Store, Some(DAN))?;
        it.sync(&[ADMIN])?;
        it.sync(&[ADMIN, DAN])?;
        let verdicts = it.end()?.verdicts;
        assert_eq!(
            verdicts.get(&(note, Audience::Store)),
            Some(&Verdict::Applied)
        );
        assert!(it.story.stage.players[DAN].is_gone);
        Ok(())
    });
}

#[test]
fn restoring_again_opens_a_store_whose_old_backup_waits_for_a_source_that_is_gone() {
    play_on(Stage::trim_soon, |it| {
        let (backed_up, _) = it.outlast_the_retention()?;
        it.write(ADMIN, Audience::Store, "")?;
        it.sync(&[ADMIN])?;
        it.lose(Restore::Declared)?;
        it.sync(&[ANN, BEA, DAN])?;
        it.story.stage.players[DAN].is_gone = true;
        it.story.restart(ADMIN, Audience::Store, Some(DAN))?;
        it.sync(&[ADMIN])?;
        it.put_out(ADMIN, Audience::Store, DAN)?;
        it.restart_with(&[])?;
        // The admin was level with the source, so she keeps her rows. It is her writes that wait.
        let held = it.write(ADMIN, Audience::Store, "")?;
        it.sync(&[ADMIN])?;
        assert!(it.is_pending(held)?);

        it.lose(Restore::Declared)?;
        it.restart_with(&[ANN, BEA])?;
        assert!(!it.is_pending(held)?);
        it.end_with_applied(backed_up)
    });
}

/// A relay cannot tell a restart from a disk that has gone back to a snapshot.
#[test]
fn after_an_old_backup_a_restarted_relay_takes_a_source_only_once_that_has_reported_again() {
    play_on(Stage::trim_soon, |it| {
        let (backed_up, _) = it.outlast_the_retention()?;
        it.write(ADMIN, Audience::Store, "")?;
        it.sync(&[ADMIN])?;
        it.lose(Restore::Declared)?;
        it.sync(&[ANN, BEA, DAN])?;
        it.story.stage.players[DAN].is_gone = true;
        it.story.stage.restart_relay();
        let restart = it.story.restart(ADMIN, Audience::Store, Some(DAN))?;
        it.sync(&[ADMIN])?;
        let (_, error) = it.state(ADMIN, restart.expect("it is queued"))?;
        assert_eq!(error.as_deref(), Some("NotASource"));

        it.restart_with(&[ANN, BEA])?;
        it.end_with_applied(backed_up)
    });
}

#[test]
fn a_relay_on_a_snapshot_taken_between_two_recoveries_stops_and_can_be_restarted() {
    play(|it| {
        it.sync(&[])?;
        // The admin's device goes back with the relay, and Cy is away, so nobody returns the first resume.
        let (mut folder, mut snapshots) = (None, Vec::new());
        for _ in 0..2 {
            folder = Some(it.story.stage.crash(ADMIN, folder)?);
            it.lose(Restore::Declared)?;
            it.restart_with(&[])?;
            it.sync(&[ADMIN, CY])?;
            snapshots.push(it.story.back_up()?);
        }
        it.backup = snapshots.remove(0);
        it.lose(Restore::CopiedBack)?;
        let note = it.write(CY, it.team, "")?;
        it.sync(&[CY])?;
        assert!(it.is_pending(note)?);

        it.restart_with(&[CY])?;
        it.end_with_applied(note)
    });
}

/// [seeds-14]
#[test]
fn restoring_again_opens_a_circle_from_a_member_who_missed_its_resume_from_an_old_backup() {
    play_on(Stage::trim_soon, |it| {
        let last = it.outlast_the_reference_history(ROUNDS)?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        it.sync(&[ADMIN, CY])?;
        it.sync(&[ADMIN, CY])?;

        it.lose(Restore::Declared)?;
        it.restart_with(&[ANN, BEA])?;
        it.end_with_applied(last)
    });
}

/// [seeds-14] Cy made the last write and is gone, so only a source can bring it back.
#[test]
fn a_circle_that_nobody_could_load_from_the_log_waits_for_a_member_with_its_rows() {
    play_on(Stage::trim_soon, |it| {
        let last = it.outlast_the_reference_history(ROUNDS)?;
        it.story.stage.players[CY].is_gone = true;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        let in_store = it.write(DAN, Audience::Store, "")?;
        it.sync(&[DAN])?;
        assert!(!it.is_pending(in_store)?);
        assert_eq!(it.reasons_to_wait()?, ["report"]);

        it.sync(&[ANN, BEA])?;
        for member in [ANN, BEA] {
            let verdicts = it.story.view(member)?.verdicts;
            assert_eq!(verdicts.get(&(last, it.team)), Some(&Verdict::Applied));
        }
        assert!(it.reasons_to_wait()?.is_empty());
        it.end_with_applied(last)
    });
}

/// [seeds-14]
#[test]
fn a_copy_from_before_the_stores_reference_history_is_no_source() {
    play_on(Stage::trim_soon, |it| {
        let last = it.outlast_the_reference_history(1)?;
        it.lose(Restore::Declared)?;
        it.sync(&[CY])?;
        it.restart_with(&[])?;
        assert_eq!(it.reasons_to_wait()?, ["report"]);
        it.restart_with(&[CY])?;
        assert_eq!(it.reasons_to_wait()?, ["report"]);
        it.story.stage.players[ANN].is_gone = true;
        it.end_with_applied(last)
    });
}

impl Scene {
    /// Each member's copy has a write to the circle and the store, which the admin has not read. Returns that write.
    fn lose_the_log_with_every_member_ahead(&mut self) -> Checked<usize> {
        self.outlast_the_reference_history(ROUNDS)?;
        let note = self.story.write(ANN, &[Audience::Store, self.team], "")?;
        self.sync(&[ANN, BEA, CY])?;
        self.lose(Restore::Declared)?;
        self.sync(&[ANN, BEA, CY])?;
        Ok(note.expect("she is a member"))
    }
}

/// [resume-2]
#[test]
fn a_circle_opens_from_an_old_backup_although_each_copy_rests_on_a_lost_write_of_the_store() {
    play_on(Stage::trim_soon, |it| {
        let note = it.lose_the_log_with_every_member_ahead()?;
        it.restart_with(&[ANN, BEA, CY])?;
        let view = it.story.view(BEA)?;
        let is_in_circle = |note: &usize| it.story.writes[*note].audiences.contains(&it.team);
        assert!(
            (0..=note)
                .filter(is_in_circle)
                .all(|note| view.has(&(note, it.team)))
        );
        it.end_with_applied(note)
    });
}

/// [resume-2]
#[test]
fn such_a_circle_opens_if_the_store_resumes_from_the_furthest_device() {
    play_on(Stage::trim_soon, |it| {
        let note = it.lose_the_log_with_every_member_ahead()?;
        it.story.restart(ADMIN, Audience::Store, Some(ANN))?;
        it.restart_with(&[ANN, BEA, CY])?;
        it.end_with_applied(note)
    });
}

/// [resume-2] Eve has read nothing since the backup.
#[test]
fn restoring_again_opens_such_a_circle_if_the_store_goes_back_to_the_backup() {
    play_on(Stage::trim_soon, |it| {
        let backed_up = it.story.writes.len();
        it.lose_the_log_with_every_member_ahead()?;
        it.restart_from(Some(ADMIN), &[ANN, BEA, CY])?;
        assert_eq!(it.reasons_to_wait()?, ["report"]);
        it.lose(Restore::Declared)?;
        it.sync(&[EVE])?;
        it.story.restart(ADMIN, Audience::Store, Some(EVE))?;
        it.restart_with(&[ANN, BEA, CY])?;
        it.end_with_applied(backed_up)
    });
}

/// [resume-2]
#[test]
#[should_panic(expected = "the circle stays closed")]
fn such_a_circle_opens_although_its_members_report_only_after_the_restart() {
    play_on(Stage::trim_soon, |it| {
        it.outlast_the_reference_history(ROUNDS)?;
        it.story.write(ANN, &[Audience::Store, it.team], "")?;
        it.sync(&[ANN, BEA, CY])?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        it.restart_with(&[ANN, BEA, CY])?;
        assert!(it.reasons_to_wait()?.is_empty(), "the circle stays closed");
        Ok(())
    });
}

/// [K34]
#[test]
#[should_panic(expected = "the store stays closed")]
fn a_store_opens_from_an_old_backup_although_its_only_source_is_gone() {
    play_on(Stage::trim_soon, |it| {
        it.outlast_the_retention()?;
        it.write(ADMIN, Audience::Store, "")?;
        it.sync(&[ADMIN])?;
        it.lose(Restore::Declared)?;
        it.sync(&[DAN])?;
        it.story.stage.players[DAN].is_gone = true;
        it.story.restart(ADMIN, Audience::Store, Some(DAN))?;
        it.sync(&[ADMIN])?;
        it.put_out(ADMIN, Audience::Store, DAN)?;
        it.sync(&[ADMIN])?;
        (it.story).ask(ADMIN, "restart at any cost".into(), |admin| {
            admin.restart_store_with(circlestore::Allow::DESTROY)
        })?;
        let held = it.write(ADMIN, Audience::Store, "")?;
        it.sync(&[ADMIN])?;
        assert!(!it.is_pending(held)?, "the store stays closed");
        Ok(())
    });
}

/// [voided-2]
#[test]
#[should_panic(expected = "it has nothing to compare with")]
fn a_list_is_restored_by_a_device_that_returns_after_the_log_has_been_trimmed() {
    play_on(Stage::trim_soon, |it| {
        it.sync(&[])?;
        it.write(CY, Audience::Store, "")?;
        it.sync(&[CY, EVE])?;
        it.story.stage.players[CY].is_gone = true;
        it.lose(Restore::Declared)?;
        it.restart_with(&[ANN, BEA])?;
        it.outlast_the_reference_history(0)?;
        it.sync(&[EVE])?;
        let restored = it
            .story
            .stage
            .device(EVE)
            .restore_voided_rows(Audience::Store)?;
        assert_eq!(restored.left, Some(0), "it has nothing to compare with");
        Ok(())
    });
}
