//! A story in which every row has a token of its own, while a few keys pass from row to row.
//!
//! Three writers, who are often offline, insert, edit, delete, replace, rekey and move rows, and undo, restore and retry
//! writes. An admin migrates, and at the end a relay loses writes. Every edit and every reference is stamped with the token that its author saw, so a
//! write that reaches another row shows in the rows themselves. Nothing here knows how the library tells rows apart.

mod actions;
mod baskets;
mod history;
mod intent;
mod lost_log;
mod outcomes;
mod returns;
mod rows;
mod statements;
mod tables;

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{AudienceState, CircleId, Device, Invitation, ItemState, NewStore, WriteId};
use fastrand::Rng;

use self::{
    history::{History, summary},
    intent::Intent,
    rows::{Row, Rows, Token},
    tables::{FAMILIES, Table},
};
use crate::{
    diary::Diary,
    stage::Stage,
    violation::{Checked, ensure},
};

/// It reads every audience, is always online, and writes no rows.
const ADMIN: usize = 0;
const WRITERS: std::ops::Range<usize> = 1..4;

#[derive(Clone, Copy)]
struct Made {
    id: WriteId,
    player: usize,
    /// How far its author had read.
    position: u64,
}

struct Story {
    stage: Stage,
    tables: Vec<Table>,
    all_rows: String,
    family: &'static [usize],
    circles: Vec<CircleId>,
    members: BTreeSet<(usize, CircleId)>,
    serial: u32,
    /// How many have been inserted.
    baskets: u32,
    /// Every row that a writer has inserted.
    former: Vec<Row>,
    writes: Vec<Made>,
    /// That of all migrations together is under `None`.
    intents: BTreeMap<Option<WriteId>, Intent>,
    /// The rows that anyone has tried to give another key or audience. Each is another row there, under the same token.
    shifted: BTreeSet<Token>,
    dismissed: BTreeSet<WriteId>,
    /// The players who have been removed from a circle.
    taken_out: BTreeSet<usize>,
    history: History,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of tokens begins".into());
    let rng = Rng::with_seed(seed.rotate_left(40)).fork();
    let mut story = Story::begin(Stage::new(rng, diary.clone()))?;
    for _ in 0..story.stage.rng.usize(40..160) {
        actions::act(&mut story)?;
        let steps = [0, 0, 1, 3, 8][story.stage.rng.usize(..5)];
        story.stage.let_pass(steps)?;
        story.look()?;
    }
    WRITERS.for_each(|it| story.stage.set_online(it, true));
    story.stage.settle()?;
    // A newcomer folds the store first, and each circle behind it.
    let newcomer = story.hire()?;
    (story.circles.clone().into_iter()).try_for_each(|it| story.add(newcomer, it))?;
    story.stage.settle()?;
    story.look()?;
    story.check_digests()?;
    outcomes::check(&story)?;
    // A relay that trims has lost more than the end of its log.
    match story.stage.trims {
        true => Ok(()),
        false => lost_log::play(&mut story),
    }
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        let tables = tables::draw(&mut stage.rng);
        let store = NewStore {
            relays: Vec::new(),
            schema: String::from_iter(tables.iter().map(|it| it.definition(it.name, &tables)))
                + baskets::SCHEMA,
            user: "Admin".into(),
            token: None,
        };
        stage.diary.note(|| store.schema.clone());
        if stage.rng.u8(..5) == 0 {
            stage.trim_soon();
        }
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        stage.prefer_replay(ADMIN);
        stage.settle()?;
        let admin = stage.device(ADMIN);
        let mut story = Self {
            family: FAMILIES[stage.rng.usize(..FAMILIES.len())],
            circles: vec![admin.create_circle("Days")?, admin.create_circle("Nights")?],
            all_rows: tables::all_rows(&tables),
            stage,
            tables,
            members: BTreeSet::new(),
            serial: 0,
            baskets: 0,
            former: Vec::new(),
            writes: Vec::new(),
            intents: [(None, Intent::default())].into(),
            shifted: BTreeSet::new(),
            dismissed: BTreeSet::new(),
            taken_out: BTreeSet::new(),
            history: History::default(),
        };
        { WRITERS }.try_for_each(|_| story.hire().map(drop))?;
        // The third writer starts outside both circles.
        for (player, circle) in [(1, 0), (1, 1), (2, 0)] {
            story.add(player, story.circles[circle])?;
        }
        story.stage.settle()?;
        story.look().map(|()| story)
    }

    fn hire(&mut self) -> Checked<usize> {
        let admin = self.stage.device(ADMIN);
        let code = admin.invite("Nurse", false, Invitation::WEEK)?.code;
        self.stage.settle()?;
        let player =
            (self.stage).add(|storage, entropy| Device::join_in(storage, entropy, &code))?;
        self.stage.settle().map(|()| player)
    }

    fn add(&mut self, player: usize, circle: CircleId) -> Checked {
        let user = self.stage.device(player).user()?;
        self.members.insert((player, circle));
        self.stage
            .device(ADMIN)
            .add_members(circle, &[user], false)?;
        Ok(())
    }

    fn shown_on(&self, player: usize) -> Checked<Rows> {
        let result = self.stage.device(player).query(&self.all_rows, &[])?;
        Rows::read(&self.tables, &result.rows)
    }

    /// Notes the writes of one call, and checks what that has done to the rows which its author sees.
    fn made(
        &mut self,
        player: usize,
        writes: &[WriteId],
        mut intent: Intent,
        before: &Rows,
    ) -> Checked {
        let (after, name) = (self.shown_on(player)?, format!("a call on r{player}"));
        (self.stage.diary).note(|| {
            format!(
                "r{player} has made {writes:?}, and shows {}",
                summary(&after)
            )
        });
        after.check_stamps(&self.tables, &name)?;
        intent.check_effect(&self.tables, &name, before, &after)?;
        let inserted = Vec::from_iter(
            after
                .0
                .into_values()
                .filter(|it| intent.inserts.contains(&it.token)),
        );
        intent
            .takes
            .extend(inserted.iter().map(|it| it.place.clone()));
        let position = self.stage.device(player).status()?.position.0;
        for &id in writes {
            self.writes.push(Made {
                id,
                player,
                position,
            });
            self.intents.insert(Some(id), intent.clone());
        }
        self.shifted.extend(intent.shifts);
        self.former.extend(inserted);
        Ok(())
    }

    fn check_unchanged(&self, player: usize, before: &Rows) -> Checked {
        ensure!(
            self.shown_on(player)? == *before,
            Outcome,
            "a call that failed has changed rows on r{player}"
        );
        Ok(())
    }

    fn look(&mut self) -> Checked {
        let admin = (&self.stage.device(ADMIN), &self.stage.diary);
        self.history.follow(admin, &self.tables, &self.intents)?;
        (0..self.stage.players.len()).try_for_each(|player| self.look_at(player))
    }

    fn look_at(&self, player: usize) -> Checked {
        let (device, name) = (self.stage.device(player), format!("r{player}"));
        let (status, shown) = (device.status()?, self.shown_on(player)?);
        shown.check_stamps(&self.tables, &name)?;
        baskets::check(self, player)?;
        let confirmed = match status.pending {
            0 => shown,
            _ => self.check_pending(player, &shown)?,
        };
        let position = status.position.0;
        if (self.history.known_from..=self.history.position).contains(&position) {
            let is_ready =
                |it| (status.audiences.get(&it)).is_some_and(|it| it.state == AudienceState::Ready);
            let mut expected = self.history.at(position).clone();
            expected.0.retain(|_, row| is_ready(row.place.audience));
            ensure!(
                confirmed == expected,
                Agreement,
                "at {position}, {name} has {confirmed:?} and r{ADMIN} {expected:?}"
            );
        }
        Ok(())
    }

    /// Holds a device's undecided writes against their intents, and returns the rows beneath them.
    fn check_pending(&self, player: usize, shown: &Rows) -> Checked<Rows> {
        let device = self.stage.device(player);
        let rebase = device.rehearse_full_rebase(&self.all_rows)?;
        ensure!(
            Rows::read(&self.tables, &rebase.reapplied.rows)? == *shown && rebase.stale.is_empty(),
            Agreement,
            "r{player} shows other rows than folding its writes afresh gives"
        );
        let confirmed = Rows::read(&self.tables, &rebase.confirmed.rows)?;
        let mut meant = Intent {
            is_compound: true,
            ..Intent::default()
        };
        for made in self.writes.iter().filter(|it| it.player == player) {
            let state = device.outbox_item(made.id)?.map(|it| it.state);
            if matches!(state, Some(ItemState::Pending | ItemState::Saved)) {
                let intent = &self.intents[&Some(made.id)];
                meant
                    .deletes
                    .extend(intent.deletes.iter().chain(&intent.shifts).cloned());
                meant.links.extend(intent.links.iter().cloned());
            }
        }
        let reach = meant.reach(&self.tables, &confirmed);
        let taken = confirmed
            .0
            .keys()
            .find(|it| !shown.has(it) && !reach.contains(*it));
        ensure!(
            taken.is_none(),
            Saved,
            "an undecided write of r{player} takes {taken:?}"
        );
        Ok(confirmed)
    }

    /// A digest also covers what no query shows, such as deleted rows.
    fn check_digests(&self) -> Checked {
        let first = self.stage.device(ADMIN).status()?;
        for (player, it) in self.stage.players.iter().enumerate() {
            let status = it.device.status()?;
            for (audience, own) in &status.audiences {
                ensure!(
                    (status.position, own.digest)
                        == (first.position, first.audiences[audience].digest),
                    Agreement,
                    "r{player} ends with another digest of {audience} than r{ADMIN}"
                );
            }
        }
        Ok(())
    }
}
