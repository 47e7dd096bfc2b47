//! Scenes in which a store could stay closed, each with the rule or the remedy that opens it.

use circlestore::Audience;

use super::{ADMIN, ANN, CY, DAN, Restore, Verdict, play};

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
