//! One scene for each rule of resuming that random stories reach too seldom.

use circlestore::{Audience, ItemState};

use super::{ADMIN, ANN, BEA, CY, DAN, EVE, Restore, Verdict, play};

#[test]
fn a_resume_that_had_dropped_a_write_does_not_come_back_to_a_backup_which_has_it() {
    play(|it| {
        it.sync(&[])?;
        let note = it.write(DAN, Audience::Store, "")?;
        it.sync(&[DAN])?;
        let newer = it.story.back_up()?;
        it.story.stage.players[DAN].is_gone = true;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;

        it.story.lose_the_log(&newer, Restore::Declared)?;
        it.restart_with(&[])?;
        let verdicts = it.end()?.verdicts;
        assert_eq!(
            verdicts.get(&(note, Audience::Store)),
            Some(&Verdict::Applied)
        );
        Ok(())
    });
}

/// Eve's connection breaks after her report, and before she has returned the enrolment of the write's author.
#[test]
fn a_copy_is_no_source_until_the_changes_to_its_roster_are_back() {
    play(|it| {
        it.sync(&[])?;
        it.story.stage.set_online(DAN, true);
        let phone = it.story.link(DAN)?;
        it.write(phone, Audience::Store, "")?;
        it.sync(&[EVE])?;
        it.story.stage.set_online(phone, false);
        it.lose(Restore::Declared)?;
        for steps in 1.. {
            it.story.stage.set_online(EVE, true);
            it.story.let_pass(steps)?;
            let restart = it.story.restart(ADMIN, Audience::Store, Some(EVE))?;
            it.sync(&[ADMIN])?;
            if it.state(ADMIN, restart.expect("she is an admin"))?.0 == ItemState::Applied {
                break;
            }
            assert!(steps < 100, "Eve never becomes a source");
        }
        let author = it.story.stage.device(phone).id();
        assert!(it.story.chronicle.history.reads(author, Audience::Store));
        it.end().map(drop)
    });
}

#[test]
fn a_device_in_doubt_keeps_its_list_although_the_writes_are_back() {
    play(|it| {
        it.put_out(BEA, it.team, ANN)?;
        let note = (it.write(CY, it.team, "")?, it.team);
        it.sync(&[BEA, CY])?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        it.sync(&[BEA, CY])?;
        for confirmer in [ADMIN, CY] {
            it.story.confirm(confirmer, it.team)?;
            it.sync(&[confirmer, BEA])?;
        }
        let view = it.story.view(BEA)?;
        assert!(view.verdicts.contains_key(&note) && view.listed.contains(&note));
        it.end()?;
        assert!(it.story.view(BEA)?.listed.is_empty());
        Ok(())
    });
}

#[test]
fn revoking_a_phone_again_does_not_end_the_doubt_about_whom_it_has_let_into_a_circle() {
    play(|it| {
        let phone = it.story.link(ANN)?;
        let id = it.story.stage.device(phone).id();
        it.backup = it.story.back_up()?;
        it.story.stage.set_online(phone, false);
        (it.story).ask(ANN, "revoke her phone".into(), |ann| ann.revoke(&[], &[id]))?;
        it.sync(&[ANN, CY])?;
        it.lose(Restore::Declared)?;
        it.story.stage.set_online(phone, true);
        it.restart_with(&[])?;
        it.add(phone, DAN, false)?;
        it.sync(&[DAN])?;
        (it.story).ask(ADMIN, "revoke it again".into(), |it| it.revoke(&[], &[id]))?;
        it.sync(&[ADMIN])?;

        let note = it.write(CY, it.team, "")?;
        it.sync(&[CY])?;
        assert_eq!(
            (it.newcomers(CY)?, it.is_pending(note)?),
            ([DAN].into(), true)
        );
        it.end_with_applied(note)
    });
}

/// The admin's device goes back with the relay, and Cy is away, so nobody returns the first resume.
#[test]
fn a_lost_resume_puts_the_members_in_doubt() {
    play(|it| {
        it.sync(&[])?;
        let folder = it.story.stage.crash(ADMIN, None)?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[CY])?;
        it.story.stage.crash(ADMIN, Some(folder))?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[ANN])?;
        it.let_ann_add(DAN, false)?;

        let note = it.write(CY, it.team, "")?;
        it.sync(&[CY])?;
        assert_eq!(
            (it.newcomers(CY)?, it.is_pending(note)?),
            ([DAN].into(), true)
        );
        it.end_with_applied(note)
    });
}
