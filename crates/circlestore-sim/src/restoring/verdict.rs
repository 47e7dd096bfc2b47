//! The checks at the story's end, when every device that can be is current.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, ItemState, OutboxItem};

use super::{
    ADMIN, Story,
    ledger::{self, Note, Verdict, View},
};
use crate::violation::{Checked, ensure};

/// How things stood when the relay lost its log.
pub struct Loss {
    /// Each player's.
    pub views: Vec<View>,
    /// For each write so far, whether the backup has it.
    pub kept: Vec<bool>,
    /// The writes whose authors had been told that they lost.
    pub had_lost: BTreeSet<usize>,
    /// The admin had read everything, and all devices reported before she restarted the store.
    pub is_healed_patiently: bool,
}

/// What the history that has won holds, in the audiences that someone present reads.
#[derive(Default)]
pub struct Outcome {
    audiences: BTreeSet<Audience>,
    pub verdicts: BTreeMap<Note, Verdict>,
}

impl Outcome {
    fn lacks(&self, note: &Note) -> bool {
        self.audiences.contains(&note.1) && !self.verdicts.contains_key(note)
    }
}

impl Story {
    pub fn check_the_end(&mut self) -> Checked<Outcome> {
        let outcome = self.check_agreement()?;
        if let Some(loss) = self.losses.last() {
            self.check_copies(loss, &outcome)?;
            self.check_fixed_verdicts(loss, &outcome)?;
        }
        (0..self.writes.len()).try_for_each(|it| self.check_write(it, &outcome))?;
        self.check_that_work_goes_on()?;
        Ok(outcome)
    }

    fn check_agreement(&self) -> Checked<Outcome> {
        let (history, mut outcome, mut digests) =
            (&self.chronicle.history, Outcome::default(), BTreeMap::new());
        let circles = history.rosters.circles().map(|(it, _)| Audience::from(it));
        let audiences = Vec::from_iter(circles.chain([Audience::Store]));
        for player in self.present() {
            let (device, view) = (self.stage.device(player), self.view(player)?);
            let ought = BTreeSet::from_iter(
                audiences
                    .iter()
                    .copied()
                    .filter(|it| history.reads(device.id(), *it)),
            );
            ensure!(
                view.ready.is_subset(&ought),
                Secrecy,
                "r{player} reads {:?}, and is in {ought:?}",
                view.ready
            );
            ensure!(
                view.ready == ought,
                Liveness,
                "r{player} reads {:?}, and is in {ought:?}",
                view.ready
            );
            let doubts = ledger::doubts(&device)?;
            ensure!(
                doubts.is_empty(),
                Liveness,
                "r{player} stays in doubt: {doubts:?}"
            );
            ledger::check_rows(player, &device, &self.writes)?;
            for (audience, it) in device.status()?.audiences {
                let (first, digest) = *digests.entry(audience).or_insert((player, it.digest));
                ensure!(
                    digest == it.digest,
                    Agreement,
                    "r{player} and r{first} have other rows in {audience}"
                );
            }
            outcome.audiences.extend(view.ready);
            outcome.verdicts.extend(view.verdicts);
        }
        Ok(outcome)
    }

    /// No device has erased a write that the log lacks.
    fn check_copies(&self, loss: &Loss, outcome: &Outcome) -> Checked {
        for (player, before) in loss.views.iter().enumerate() {
            let now = self.view(player)?;
            let mut held = before.verdicts.keys().chain(&before.listed);
            let is_unknown = |it: &Note| self.chronicle.history.rosters.epochs(it.1).is_none();
            let erased = held.find(|it| (outcome.lacks(it) || is_unknown(it)) && !now.has(it));
            ensure!(
                erased.is_none(),
                Saved,
                "r{player} has erased note {erased:?}, which the log lacks"
            );
            if now.listed.iter().any(|it| outcome.lacks(it)) {
                self.stage.diary.count("resume: a write is listed");
            }
        }
        Ok(())
    }

    /// No verdict up to the cut has changed: neither the backup's, nor a source's.
    fn check_fixed_verdicts(&self, loss: &Loss, outcome: &Outcome) -> Checked {
        let history = &self.chronicle.history;
        for (player, before) in loss.views.iter().enumerate() {
            let id = self.stage.device(player).id();
            for (note @ &(number, audience), verdict) in &before.verdicts {
                let write = &self.writes[number];
                let is_backed_up = loss.kept[number]
                    && self.chronicle.times_logged.get(&(write.id, audience)) == Some(&1);
                let resume = history.rosters.latest_resume(audience);
                let was_the_source =
                    self.losses.len() == 1 && resume.is_some_and(|it| it.resume.source == Some(id));
                let was_heard = loss.is_healed_patiently
                    && write.player != player
                    && history.reads(id, audience)
                    && !self.stage.players[player].is_gone;
                let now = outcome.verdicts.get(note);
                ensure!(
                    now == Some(verdict)
                        || !(is_backed_up || was_the_source || was_heard)
                        || !outcome.audiences.contains(&audience),
                    Saved,
                    "r{player} had note {note:?} as {verdict:?} within the cut, and it is now {now:?}"
                );
            }
        }
        Ok(())
    }

    fn check_write(&self, number: usize, outcome: &Outcome) -> Checked {
        let write = &self.writes[number];
        let (author, notes) = (
            write.player,
            Vec::from_iter(write.audiences.iter().map(|it| (number, *it))),
        );
        let verdict = |it: &Note| outcome.verdicts.get(it).copied();
        let applies = notes.iter().any(|it| verdict(it) == Some(Verdict::Applied));
        let in_store = Some((number, Audience::Store)).filter(|it| notes.contains(it));
        // The store's part can apply without a circle's, but not the other way round.
        ensure!(
            !applies || in_store.is_none_or(|it| verdict(&it) == Some(Verdict::Applied)),
            Order,
            "write {number} has applied in a circle, and not in the store"
        );
        let mut views = self.losses.iter().flat_map(|it| &it.views);
        let had_applied = views.any(|view| {
            notes
                .iter()
                .any(|it| view.verdicts.get(it) == Some(&Verdict::Applied))
        });
        let had_lost = self.losses.len() == 1 && self.losses[0].had_lost.contains(&number);
        ensure!(
            !applies || !had_lost || had_applied,
            Outcome,
            "write {number} had lost, and has now applied"
        );
        if !self.present().contains(&author) {
            return Ok(());
        }
        let item = self.stage.device(author).outbox_item(write.id)?;
        let (state, view) = (item.as_ref().map(|it| it.state), self.view(author)?);
        let missing = notes.iter().find(|it| outcome.lacks(it));
        let is_true = match state {
            Some(ItemState::Applied) => notes.iter().all(|it| verdict(it) != Some(Verdict::Lost)),
            Some(ItemState::Lost) => !applies,
            Some(ItemState::Rejected) => !applies,
            Some(ItemState::Saved | ItemState::Unknown) => {
                let error = item.as_ref().and_then(|it| it.error.as_deref());
                notes.len() > 1 || error != Some(OutboxItem::INCOMPLETE)
            }
            Some(ItemState::Pending) | None => false,
        };
        let verdicts = Vec::from_iter(notes.iter().map(verdict));
        ensure!(
            is_true,
            Outcome,
            "r{author} shows write {number} as {state:?}, and its readers as {verdicts:?}"
        );
        let is_told = matches!(state, Some(ItemState::Rejected | ItemState::Unknown));
        // One who was removed while the log had her write has erased it with the circle.
        let user = self.user(author)?;
        let has_stayed = |it: &Note| !self.chronicle.ever_out.contains(&(it.1, user));
        let unlisted = notes
            .iter()
            .find(|it| outcome.lacks(it) && has_stayed(it) && !view.listed.contains(it));
        ensure!(
            is_told || unlisted.is_none(),
            Saved,
            "r{author} shows write {number} as {state:?}, but {unlisted:?} is neither in the log nor listed"
        );
        ensure!(
            missing.is_none() || !self.must_be_sent_again(number)?,
            Saved,
            "r{author} has not sent {missing:?} again: {item:?}"
        );
        Ok(())
    }

    /// Whether nothing can have kept its author from sending a write again.
    fn must_be_sent_again(&self, number: usize) -> Checked<bool> {
        let write = &self.writes[number];
        let (id, user) = (
            self.stage.device(write.player).id(),
            self.user(write.player)?,
        );
        let has_stayed = |it: &Audience| {
            !self.chronicle.ever_out.contains(&(*it, user))
                && self
                    .first_history
                    .as_ref()
                    .is_some_and(|first| first.reads(id, *it))
        };
        Ok(self.columns == 0
            && !self.stage.trims
            && has_stayed(&Audience::Store)
            && write.audiences.iter().all(has_stayed))
    }

    /// Each audience takes a write from each member, and a new device reads what the others do.
    fn check_that_work_goes_on(&mut self) -> Checked {
        let mut made = Vec::new();
        for player in self.present() {
            for audience in self.view(player)?.ready {
                made.push((player, audience, self.write(player, &[audience], "")?));
            }
        }
        self.settle()?;
        let present = self.present();
        let last = present.last().copied().unwrap_or(ADMIN);
        self.link(last)?;
        let outcome = self.check_agreement()?;
        for (player, audience, number) in made {
            let verdict = number.and_then(|it| outcome.verdicts.get(&(it, audience)));
            ensure!(
                verdict == Some(&Verdict::Applied),
                Liveness,
                "a new write of r{player} to {audience} ends as {verdict:?}"
            );
        }
        Ok(())
    }
}
