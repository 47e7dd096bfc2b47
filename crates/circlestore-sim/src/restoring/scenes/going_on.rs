//! Scenes after which one device could be left unable to send.

use circlestore::{Audience, Invitation};

use super::{ADMIN, ANN, BEA, Restore, Scene, play, play_on};
use crate::{stage::Stage, violation::Checked};

impl Scene {
    /// An admin invites people until the store's roster has a new snapshot.
    fn cover_with_a_snapshot(&mut self, admin: usize) -> Checked {
        let latest =
            |it: &Self| (it.story.chronicle.history.rosters).latest_snapshot(Audience::Store);
        let before = latest(self);
        for _ in 0..10 {
            for _ in 0..6 {
                (self.story.stage.device(admin)).invite("Nurse", false, Invitation::WEEK)?;
            }
            self.sync(&[admin])?;
            if latest(self) > before {
                return Ok(());
            }
        }
        panic!("no snapshot was taken");
    }
}

#[test]
fn a_write_that_is_queued_again_on_a_live_connection_is_not_overtaken() {
    play(|it| {
        let first = it.write(ANN, it.team, "")?;
        it.write(ANN, Audience::Store, "")?;
        it.sync(&[ADMIN, ANN, BEA])?;
        it.lose(Restore::Declared)?;
        it.story.restart(ADMIN, Audience::Store, None)?;
        it.sync(&[ADMIN])?;
        it.backup = it.story.back_up()?;
        it.sync(&[ANN, BEA])?;
        it.write(ANN, Audience::Store, "")?;
        it.story.write(ANN, &[Audience::Store, it.team], "")?;
        it.sync(&[ANN])?;

        it.lose(Restore::Declared)?;
        it.story.restart(ADMIN, Audience::Store, None)?;
        it.sync(&[ADMIN])?;
        it.story.stage.set_online(ANN, true);
        it.story.let_pass(150)?;
        it.story.end_restart(ADMIN)?;
        it.sync(&[ADMIN, ANN])?;
        assert!(!it.is_pending(first)?);
        it.end_with_applied(first)
    });
}

#[test]
fn the_admin_goes_on_although_a_snapshot_has_covered_her_resume_before_she_read_it() {
    play_on(Stage::trim_soon, |it| {
        let deputy = it.story.hire(true)?;
        it.backup = it.story.back_up()?;
        it.write(ANN, it.team, "")?;
        it.sync(&[ADMIN, ANN])?;
        it.lose(Restore::Declared)?;
        it.story.restart(ADMIN, Audience::Store, Some(deputy))?;
        it.sync(&[])?;
        it.story.stage.set_online(ADMIN, true);
        while it.story.chronicle.history.is_stopped {
            it.story.let_pass(1)?;
        }
        it.sync(&[])?;
        it.cover_with_a_snapshot(deputy)?;

        let later = it.write(ADMIN, Audience::Store, "")?;
        it.sync(&[ADMIN])?;
        assert!(!it.is_pending(later)?);
        assert_eq!(it.story.stage.device(ADMIN).status()?.pending, 0);
        it.end().map(drop)
    });
}
