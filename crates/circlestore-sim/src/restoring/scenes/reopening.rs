//! Scenes in which a store or a circle could stay closed, each with the rule or the remedy that opens it.

use circlestore::Audience;

use super::{ADMIN, ANN, BEA, CY, DAN, Restore, Verdict, play, play_on};
use crate::stage::Stage;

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

#[test]
fn restoring_from_a_snapshot_taken_between_two_recoveries_lets_devices_connect() {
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

        it.lose(Restore::Declared)?;
        it.restart_with(&[CY])?;
        it.end_with_applied(note)
    });
}

/// [seeds-14]
#[test]
#[should_panic(expected = "these devices are stranded")]
fn restoring_again_opens_a_circle_from_a_member_who_missed_its_resume_from_an_old_backup() {
    play_on(Stage::trim_soon, |it| {
        let at_work = [ADMIN, ANN, BEA, CY, DAN];
        let mut last = it.write(ANN, it.team, "")?;
        it.sync(&at_work)?;
        it.backup = it.story.back_up()?;
        for round in 0..12 {
            for (index, author) in [ANN, BEA, CY, ANN, BEA, CY].into_iter().enumerate() {
                let parent = format!("INSERT INTO parent VALUES ('{round}-{index}')");
                it.write(author, Audience::Store, &parent)?;
                last = it.write(author, it.team, "")?;
            }
            it.sync(&at_work)?;
        }
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        it.sync(&[ADMIN, CY])?;
        it.sync(&[ADMIN, CY])?;

        it.lose(Restore::Declared)?;
        it.restart_with(&[ANN, BEA])?;
        it.end_with_applied(last)
    });
}
