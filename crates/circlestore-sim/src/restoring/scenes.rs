//! The histories that broke the restarts of format 6, each with the rule or the limit that now covers it.
//! The names in brackets are those of `journal/bugs/`. Every scene also ends with all the story's checks.

mod absent;
mod going_on;
mod lost_migrations;
mod reopening;
mod rules;
mod sources;

use std::collections::BTreeSet;

use circlestore::{Audience, CircleId, ItemState, WriteId};
use fastrand::Rng;

use super::{
    ADMIN, Story,
    ledger::{self, Verdict},
    people::{Backup, Restore},
    verdict::Outcome,
};
use crate::{diary::Diary, stage::Stage, violation::Checked};

/// Ann and Bea manage the circle, and Cy is in it. The admin, Dan and Eve are not.
const ANN: usize = 1;
const BEA: usize = 2;
const CY: usize = 3;
const DAN: usize = 4;
const EVE: usize = 5;

struct Scene {
    story: Story,
    circle: CircleId,
    team: Audience,
    backup: Backup,
}

/// Plays a scene on a few stages, since they differ in timing and in whether checkpoints are published.
fn play(scene: impl Fn(&mut Scene) -> Checked) {
    play_on(|_| {}, scene);
}

fn play_on(set_up: fn(&mut Stage), scene: impl Fn(&mut Scene) -> Checked) {
    for seed in 0..3 {
        let diary = Diary::new(true);
        let mut stage = Stage::new(Rng::with_seed(seed), diary.clone());
        set_up(&mut stage);
        if let Err(violation) = Scene::new(stage).and_then(|mut it| scene(&mut it)) {
            panic!(
                "{}\n{}",
                diary.trace().join("\n"),
                diary.with_names(&violation.to_string())
            );
        }
    }
}

impl Scene {
    fn new(stage: Stage) -> Checked<Self> {
        let mut story = Story::found(stage)?;
        (ANN..=EVE).try_for_each(|_| story.hire(false).map(drop))?;
        let circle = story.circle(ANN, &[BEA], &[CY])?;
        let backup = story.back_up()?;
        story.first_history = Some(story.chronicle.history.clone());
        Ok(Self {
            story,
            circle,
            team: circle.into(),
            backup,
        })
    }

    /// These devices connect for a while, and all others are away.
    fn sync(&mut self, players: &[usize]) -> Checked {
        (ADMIN..=EVE).for_each(|it| self.story.stage.set_online(it, players.contains(&it)));
        self.story.let_pass(150)?;
        (ADMIN..=EVE).for_each(|it| self.story.stage.set_online(it, false));
        Ok(())
    }

    fn write(&mut self, player: usize, audience: Audience, more: &str) -> Checked<usize> {
        Ok(self
            .story
            .write(player, &[audience], more)?
            .expect("she is a member"))
    }

    fn add(&mut self, by: usize, player: usize, is_manager: bool) -> Checked<WriteId> {
        let user = self.story.user(player)?;
        Ok(self
            .story
            .add(by, self.circle, user, is_manager)?
            .expect("she is a manager"))
    }

    fn put_out(&mut self, by: usize, audience: Audience, player: usize) -> Checked<WriteId> {
        let user = self.story.user(player)?;
        Ok(self
            .story
            .put_out(by, audience, user)?
            .expect("she has the right"))
    }

    fn lose(&mut self, how: Restore) -> Checked {
        self.story.lose_the_log(&self.backup.clone(), how)
    }

    /// These devices report, and the admin then restarts the store.
    fn restart_with(&mut self, players: &[usize]) -> Checked {
        self.restart_from(None, players)
    }

    fn restart_from(&mut self, source: Option<usize>, players: &[usize]) -> Checked {
        let players = [players, &[ADMIN]].concat();
        self.sync(&players)?;
        self.story.restart(ADMIN, Audience::Store, source)?;
        self.sync(&players)?;
        self.story.end_restart(ADMIN)?;
        self.sync(&players)
    }

    fn state(&self, player: usize, id: WriteId) -> Checked<(ItemState, Option<String>)> {
        let item = self
            .story
            .stage
            .device(player)
            .outbox_item(id)?
            .expect("nothing is dismissed");
        Ok((item.state, item.error))
    }

    fn is_pending(&self, note: usize) -> Checked<bool> {
        let write = &self.story.writes[note];
        Ok(self.state(write.player, write.id)?.0 == ItemState::Pending)
    }

    fn members(&self) -> Vec<usize> {
        let reads = |it: &usize| {
            (self.story.chronicle.history).reads(self.story.stage.device(*it).id(), self.team)
        };
        (ADMIN..=EVE).filter(reads).collect()
    }

    fn newcomers(&self, player: usize) -> Checked<BTreeSet<usize>> {
        let doubts = ledger::doubts(&self.story.stage.device(player))?;
        let is_new = |it: &usize| {
            self.story.user(*it).is_ok_and(|user| {
                doubts
                    .get(&self.team)
                    .is_some_and(|all| all.contains(&user))
            })
        };
        Ok((ADMIN..=EVE).filter(is_new).collect())
    }

    fn end(&mut self) -> Checked<Outcome> {
        self.story.finish()?;
        self.story.check_the_end()
    }

    fn end_with_applied(&mut self, note: usize) -> Checked {
        assert_eq!(
            self.end()?.verdicts.get(&(note, self.team)),
            Some(&Verdict::Applied)
        );
        Ok(())
    }

    /// Bea removes Ann, and only Cy reads that. Ann then has a copied-back relay to herself.
    fn lose_anns_removal_unnoticed(&mut self, then: impl FnOnce(&mut Self) -> Checked) -> Checked {
        self.put_out(BEA, self.team, ANN)?;
        self.sync(&[BEA, CY])?;
        self.lose(Restore::CopiedBack)?;
        then(self)?;
        self.restart_with(&[BEA, CY])
    }

    fn let_ann_add(&mut self, player: usize, is_manager: bool) -> Checked {
        self.add(ANN, player, is_manager)?;
        self.sync(&[ANN, player])
    }
}

/// [heirs-1]
#[test]
fn a_manager_whose_removal_was_lost_erases_no_circle_on_a_restored_relay() {
    play(|it| {
        it.put_out(BEA, it.team, ANN)?;
        let note = it.write(BEA, it.team, "")?;
        it.sync(&[BEA, CY])?;
        it.lose(Restore::Declared)?;
        it.put_out(ANN, it.team, BEA)?;
        it.put_out(ANN, it.team, CY)?;
        it.restart_with(&[ANN, BEA, CY])?;
        assert_eq!(it.members(), [BEA, CY]);
        it.end_with_applied(note)
    });
}

/// [retry-3]
#[test]
fn a_revoked_manager_does_not_leave_a_circle_to_another_revoked_member() {
    play(|it| {
        it.put_out(ADMIN, Audience::Store, ANN)?;
        it.put_out(ADMIN, Audience::Store, CY)?;
        it.sync(&[ADMIN])?;
        let note = it.write(BEA, it.team, "")?;
        it.sync(&[ADMIN, BEA])?;
        it.lose(Restore::Declared)?;
        it.put_out(ANN, it.team, BEA)?;
        it.restart_with(&[ANN, BEA])?;
        assert_eq!(it.members(), [BEA]);
        it.end_with_applied(note)
    });
}

/// [heirs-1, retry-3] A copied-back relay takes her changes. Those whom she has removed keep the last copy.
#[test]
fn on_a_copied_back_relay_she_erases_no_write_that_the_log_lacks() {
    play(|it| {
        let note = it.write(BEA, it.team, "")?;
        it.lose_anns_removal_unnoticed(|it| {
            it.put_out(ANN, it.team, BEA)?;
            it.put_out(ANN, it.team, CY)?;
            it.sync(&[ANN])
        })?;
        it.end()?;
        assert!(it.story.view(CY)?.listed.contains(&(note, it.team)));
        Ok(())
    });
}

/// [forgot-6, forgot-11, forgot-13]
#[test]
fn no_device_puts_out_a_newcomer_and_none_seals_for_her_until_a_person_has_decided() {
    play(|it| {
        it.lose_anns_removal_unnoticed(|it| it.let_ann_add(DAN, false))?;
        let note = it.write(CY, it.team, "")?;
        it.sync(&[ADMIN, BEA, CY, DAN])?;
        assert_eq!(
            (it.members(), it.is_pending(note)?),
            (vec![ANN, BEA, CY, DAN], true)
        );
        assert_eq!(it.newcomers(BEA)?, [ANN, DAN].into());
        it.story.answer_doubts(BEA, false)?;
        it.sync(&[BEA, CY])?;
        assert_eq!((it.members(), it.is_pending(note)?), (vec![BEA, CY], false));
        it.end_with_applied(note)
    });
}

/// [forgot-8]
#[test]
fn a_member_whom_the_removed_manager_has_promoted_counts_as_a_newcomer() {
    play(|it| {
        it.lose_anns_removal_unnoticed(|it| {
            it.add(ANN, CY, true)?;
            it.sync(&[ANN])
        })?;
        assert_eq!(it.newcomers(BEA)?, [ANN, CY].into());
        it.end().map(drop)
    });
}

/// [forgot-9, forgot-10]
#[test]
fn so_does_one_whom_a_newcomer_has_let_in_although_both_her_adders_have_left() {
    play(|it| {
        it.lose_anns_removal_unnoticed(|it| {
            it.let_ann_add(DAN, true)?;
            it.add(DAN, EVE, false)?;
            it.put_out(DAN, it.team, DAN)?;
            it.put_out(ANN, it.team, ANN)?;
            it.sync(&[ANN, DAN])
        })?;
        assert_eq!(
            (it.members(), it.newcomers(BEA)?),
            (vec![BEA, CY, EVE], [EVE].into())
        );
        it.end().map(drop)
    });
}

/// [forgot-12]
#[test]
fn a_doubt_holds_the_writes_of_a_member_who_had_not_read_the_removal() {
    play(|it| {
        it.put_out(BEA, it.team, ANN)?;
        it.sync(&[BEA])?;
        it.lose(Restore::CopiedBack)?;
        it.let_ann_add(DAN, false)?;
        it.restart_with(&[BEA])?;
        let note = it.write(CY, it.team, "")?;
        it.sync(&[CY])?;
        assert!(it.is_pending(note)?);
        it.end_with_applied(note)
    });
}

#[test]
fn neither_the_removed_manager_nor_an_admin_outside_the_circle_ends_a_members_doubt() {
    play(|it| {
        it.lose_anns_removal_unnoticed(|it| it.let_ann_add(DAN, false))?;
        let note = it.write(CY, it.team, "")?;
        for confirmer in [ANN, ADMIN] {
            it.sync(&[confirmer])?;
            it.story.confirm(confirmer, it.team)?;
            it.sync(&[confirmer, CY])?;
            assert!(it.is_pending(note)?);
        }
        it.end_with_applied(note)
    });
}

/// [forgot-2, forgot-7]
#[test]
fn an_add_that_got_no_receipt_does_not_undo_a_removal_that_never_comes_back() {
    play(|it| {
        it.sync(&[])?;
        let add = it.add(ANN, DAN, false)?;
        it.story.stage.set_online(ANN, true);
        while !it.story.chronicle.history.has(add) {
            it.story.let_pass(1)?;
        }
        it.sync(&[BEA])?;
        assert_eq!(it.state(ANN, add)?.0, ItemState::Pending);
        it.put_out(BEA, it.team, DAN)?;
        it.sync(&[BEA])?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[CY])?;
        it.sync(&[ANN])?;
        assert_eq!(
            it.state(ANN, add)?,
            (ItemState::Rejected, Some("Superseded".into()))
        );
        it.end()?;
        assert_eq!(it.members(), [ANN, BEA, CY]);
        Ok(())
    });
}

/// [keys-7, lastcopy-8] She cannot send it again, so it is listed on her device.
#[test]
fn a_lost_write_that_only_a_removed_member_has_is_not_erased() {
    play(|it| {
        let note = it.write(CY, it.team, "")?;
        it.sync(&[CY])?;
        it.put_out(ADMIN, it.team, CY)?;
        it.sync(&[ADMIN])?;
        it.lose(Restore::Declared)?;
        it.restart_with(&[ANN, BEA, CY])?;
        assert_eq!(it.end()?.verdicts.get(&(note, it.team)), None);
        assert_eq!(it.members(), [ANN, BEA]);
        assert!(it.story.view(CY)?.listed.contains(&(note, it.team)));
        Ok(())
    });
}

/// [final-2]
#[test]
fn a_circle_resumes_from_a_member_who_may_not_write_to_it() {
    play(|it| {
        let (circle, dan) = (it.circle, it.story.user(DAN)?);
        (it.story).ask(ANN, "add a reader".into(), |ann| {
            ann.add_read_only(circle, &[dan])
        })?;
        let note = it.write(ANN, it.team, "")?;
        it.sync(&[ANN, DAN])?;
        it.lose(Restore::Declared)?;
        it.story.stage.players[ANN].is_gone = true;
        it.restart_with(&[BEA, CY, DAN])?;
        assert_eq!(
            it.story.view(BEA)?.verdicts.get(&(note, it.team)),
            Some(&Verdict::Applied)
        );
        it.story.put_out(BEA, it.team, dan)?;
        it.end_with_applied(note)
    });
}

/// [last-3, returns-1]
#[test]
fn two_claims_keep_their_verdicts_if_the_source_had_read_them_and_the_admin_had_not() {
    play(|it| {
        it.sync(&[])?;
        let claim = "INSERT INTO claim VALUES ('store', 0, NULL)";
        let [first, second] = [
            it.write(DAN, Audience::Store, claim)?,
            it.write(ADMIN, Audience::Store, claim)?,
        ];
        it.sync(&[DAN])?;
        it.story.stage.set_online(ADMIN, true);
        while !it.story.chronicle.history.has(it.story.writes[second].id) {
            it.story.let_pass(1)?;
        }
        it.sync(&[EVE])?;
        it.lose(Restore::Declared)?;
        it.sync(&[ADMIN, EVE])?;
        it.story.restart(ADMIN, Audience::Store, Some(EVE))?;
        it.sync(&[ADMIN, EVE])?;
        let verdicts = it.end()?.verdicts;
        let found = [first, second].map(|note| verdicts[&(note, Audience::Store)]);
        assert_eq!(found, [Verdict::Applied, Verdict::Lost]);
        Ok(())
    });
}

/// [migrations-6]
#[test]
fn a_write_is_not_sent_again_under_a_migration_that_has_taken_the_place_of_its_own() {
    play(|it| {
        let laptop = it.story.link(ADMIN)?;
        it.backup = it.story.back_up()?;
        it.story.migrate(laptop)?;
        it.sync(&[DAN])?;
        let note = it.write(DAN, Audience::Store, "")?;
        it.sync(&[DAN])?;
        it.story.stage.set_online(laptop, false);
        it.story.stage.players[laptop].is_gone = true;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        it.story.migrate(ADMIN)?;
        it.sync(&[ADMIN])?;
        assert_eq!(it.end()?.verdicts.get(&(note, Audience::Store)), None);
        assert!(
            it.story
                .view(DAN)?
                .listed
                .contains(&(note, Audience::Store))
        );
        Ok(())
    });
}

#[test]
fn a_write_that_had_lost_loses_again_although_its_rival_is_gone() {
    play(|it| {
        it.sync(&[])?;
        let claim = "INSERT INTO claim VALUES ('store', 0, NULL)";
        it.write(DAN, Audience::Store, claim)?;
        let loser = it.write(EVE, Audience::Store, claim)?;
        it.sync(&[DAN])?;
        it.sync(&[EVE])?;
        it.story.stage.players[DAN].is_gone = true;
        it.lose(Restore::Declared)?;
        it.restart_with(&[])?;
        assert_eq!(
            it.end()?.verdicts.get(&(loser, Audience::Store)),
            Some(&Verdict::Lost)
        );
        Ok(())
    });
}

/// Her child is of a parent that the store has lost, so the circle cannot go on from her copy.
#[test]
fn a_circle_does_not_resume_from_a_copy_that_rests_on_a_lost_write_of_the_store() {
    play(|it| {
        it.sync(&[])?;
        it.write(DAN, Audience::Store, "INSERT INTO parent VALUES ('p')")?;
        it.sync(&[DAN, ANN])?;
        it.write(
            ANN,
            it.team,
            &format!("INSERT INTO child VALUES ('{}', 0, 'p')", it.circle),
        )?;
        it.sync(&[ANN, BEA])?;
        it.story.stage.players[DAN].is_gone = true;
        it.lose(Restore::Declared)?;
        it.restart_from(Some(ADMIN), &[ANN, BEA])?;
        let resume = it.story.chronicle.history.rosters.latest_resume(it.team);
        assert_eq!(resume.map(|it| it.resume.source), Some(None));
        it.end().map(drop)
    });
}

/// [ops-2] A device goes back to its own backup too, and gives a new write the number of a lost one.
#[test]
fn a_copys_write_is_not_taken_for_its_originals() {
    for how in [Restore::Declared, Restore::CopiedBack] {
        play(|it| {
            it.sync(&[])?;
            let image = it.story.stage.crash(CY, None)?;
            let original = it
                .story
                .write(CY, &[Audience::Store, it.team], "")?
                .expect("she is a member");
            it.sync(&[ADMIN, ANN, CY])?;
            it.story.stage.crash(CY, Some(image))?;
            it.lose(how)?;
            let new = it
                .story
                .write(CY, &[Audience::Store, it.team], "")?
                .expect("she is a member");
            it.sync(&[CY])?;
            it.restart_with(&[ANN, CY])?;
            it.story.finish()?;
            let (ann, state) = (
                it.story.view(ANN)?,
                it.state(CY, it.story.writes[new].id)?.0,
            );
            for audience in [Audience::Store, it.team] {
                assert!(
                    ann.has(&(original, audience)),
                    "the original's write is erased"
                );
                let has_applied = ann.verdicts.get(&(new, audience)) == Some(&Verdict::Applied);
                assert_eq!(
                    has_applied,
                    state == ItemState::Applied,
                    "it is {state:?} in {audience}"
                );
            }
            assert!(
                ![ItemState::Pending, ItemState::Saved].contains(&state),
                "it stays {state:?}"
            );
            Ok(())
        });
    }
}
