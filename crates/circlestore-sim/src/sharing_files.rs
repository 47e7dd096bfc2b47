//! A story in which devices store files and name them in rows, among crashes, removals, migrations, trimming, and a relay
//! that goes back to a backup.
//!
//! At the end every reader of a row must get its file's exact bytes, with nobody else online. Nobody else may have any of it.

use std::collections::BTreeSet;

use circlestore::{Audience, CircleId, Device, FileReference, Invitation, NewStore};
use fastrand::Rng;

use crate::{
    diary::Diary,
    stage::{Stage, circles_of},
    violation::{Checked, ensure, violation},
};

/// She manages both circles, and is never removed.
const ADMIN: usize = 0;
const PLAYERS: usize = 4;
const SCHEMA: &str = "CREATE TABLE photo (
    audience TEXT NOT NULL REFERENCES circlestore_audiences, id INTEGER, body TEXT, PRIMARY KEY (audience, id));";
const SIZES: [usize; 6] = [0, 1, 900, 5_000, 40_000, 270_000];
/// Each action takes at most so many steps. Ten of them are then shorter than the shortest retention.
const LONGEST_PAUSE: usize = 6;

struct StoredFile {
    reference: FileReference,
    content: Vec<u8>,
    author: usize,
}

/// A row that names a file. Its id is its place in the list.
struct Mention {
    file: usize,
    audience: Audience,
    /// If its writer is not the file's author: who she is, and where she read the reference.
    copied: Option<(usize, Audience)>,
}

struct Story {
    stage: Stage,
    circles: Vec<CircleId>,
    files: Vec<StoredFile>,
    mentions: Vec<Mention>,
    removals: BTreeSet<(usize, Audience)>,
    evictions: BTreeSet<(usize, usize)>,
    columns: usize,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of files begins".into());
    let mut rng = Rng::with_seed(seed.rotate_left(40)).fork();
    let mut story = Story::begin(Stage::new(rng.fork(), diary.clone()))?;
    story.stage.accident_odds = [0, 100, 25][rng.usize(..3)];
    (0..rng.usize(10..30)).try_for_each(|_| story.step())?;
    if rng.bool() {
        story.lose_the_relay()?;
    }
    (0..rng.usize(..15)).try_for_each(|_| story.step())?;
    story.check_everyone()?;
    // Now every member has every file, and so has some to lose.
    story.change_members(rng.usize(1..PLAYERS), false)?;
    story.check_everyone()
}

impl Story {
    fn begin(mut stage: Stage) -> Checked<Self> {
        if stage.rng.bool() {
            stage.trim_soon();
        }
        let store = NewStore {
            relays: Vec::new(),
            schema: SCHEMA.into(),
            user: "Ada".into(),
            token: None,
        };
        stage.add(|storage, entropy| Device::create_in(storage, entropy, &store))?;
        let (admin, mut users) = (stage.device(ADMIN), Vec::new());
        for player in 1..PLAYERS {
            let invite = admin.invite(&format!("r{player}"), false, Invitation::WEEK)?;
            stage.settle()?;
            stage.add(|storage, entropy| Device::join_in(storage, entropy, &invite.code))?;
            stage.settle()?;
            users.push(stage.device(player).user()?);
        }
        let mut circles = Vec::new();
        for members in users.windows(2) {
            let circle = admin.create_circle(&format!("team {}", circles.len()))?;
            admin.add_members(circle, members, false)?;
            circles.push(circle);
        }
        stage.settle()?;
        let (files, mentions, removals, evictions, columns) = Default::default();
        Ok(Self {
            stage,
            circles,
            files,
            mentions,
            removals,
            evictions,
            columns,
        })
    }

    fn step(&mut self) -> Checked {
        let player = self.stage.rng.usize(..PLAYERS);
        match self.stage.rng.u8(..20) {
            0..7 => self.store_a_file(player)?,
            7..13 => self.use_a_file(player)?,
            action @ 13..15 if player != ADMIN => self.change_members(player, action == 13)?,
            15 => {
                self.columns += 1;
                let ddl = format!("ALTER TABLE photo ADD COLUMN c{}", self.columns);
                self.stage.device(ADMIN).migrate(&ddl)?;
            }
            16 => self.stage.restart_relay(),
            _ => (self.stage).set_online(player, !self.stage.players[player].is_online),
        }
        let steps = self.stage.rng.usize(..=LONGEST_PAUSE);
        self.stage.let_pass(steps)
    }

    fn store_a_file(&mut self, author: usize) -> Checked {
        let mut content = vec![0; SIZES[self.stage.rng.usize(..SIZES.len())]];
        self.stage.rng.fill(&mut content);
        self.files.push(StoredFile {
            reference: self.stage.device(author).put_file(&content[..])?,
            content,
            author,
        });
        self.mention(author, self.files.len() - 1, None)
    }

    fn mention(&mut self, player: usize, file: usize, source: Option<Audience>) -> Checked {
        let device = self.stage.device(player);
        let circle = self.stage.rng.choice(circles_of(&device)?);
        let circle = circle.filter(|_| self.stage.rng.u8(..6) > 0);
        let audience = circle.map_or(Audience::Store, Audience::from);
        let (id, reference) = (self.mentions.len(), &self.files[file].reference);
        let row = format!("'{audience}', {id}, 'see {reference}.'");
        device.execute(
            &format!("INSERT INTO photo (audience, id, body) VALUES ({row})"),
            &[],
        )?;
        self.mentions.push(Mention {
            file,
            audience,
            copied: source.map(|it| (player, it)),
        });
        Ok(())
    }

    fn use_a_file(&mut self, player: usize) -> Checked {
        let mut originals = self.rows_of(player)?;
        originals.retain(|it| self.mentions[*it].copied.is_none());
        let Some(row) = self.stage.rng.choice(originals) else {
            return Ok(());
        };
        let (device, Mention { file, audience, .. }) =
            (self.stage.device(player), &self.mentions[row]);
        match self.stage.rng.u8(..3) {
            0 => self.mention(player, *file, Some(*audience)),
            1 => Ok(device.pin_file(&self.files[*file].reference, true)?),
            _ => {
                self.evictions.insert((player, *file));
                Ok(device.evict_file(&self.files[*file].reference).map(drop)?)
            }
        }
    }

    fn change_members(&mut self, player: usize, adds: bool) -> Checked {
        let (admin, user) = (self.stage.device(ADMIN), self.stage.device(player).user()?);
        let circle = self.circles[self.stage.rng.usize(..self.circles.len())];
        if adds {
            admin.add_members(circle, &[user], false)?;
        } else if admin.remove_members(circle, &[user]).is_ok() {
            self.removals.insert((player, circle.into()));
        }
        Ok(())
    }

    fn lose_the_relay(&mut self) -> Checked {
        let backup = self.stage.backup();
        (0..10).try_for_each(|_| self.step())?;
        self.stage.restore(&backup)?;
        let odds = std::mem::take(&mut self.stage.accident_odds);
        (0..PLAYERS).for_each(|it| self.stage.set_online(it, true));
        self.stage.let_pass(100)?;
        self.stage.device(ADMIN).restart(Audience::Store, None)?;
        self.stage.let_pass(200)?;
        self.stage.device(ADMIN).end_restart()?;
        self.stage.settle()?;
        self.stage.accident_odds = odds;
        self.stage
            .diary
            .count("files: the relay goes back to a backup");
        Ok(())
    }

    fn rows_of(&self, player: usize) -> Checked<Vec<usize>> {
        let ids = self
            .stage
            .device(player)
            .query("SELECT id || '' FROM photo", &[])?;
        let ids = ids.rows.concat().into_iter();
        Ok(ids.filter_map(|it| it.as_text()?.parse().ok()).collect())
    }

    fn check_everyone(&mut self) -> Checked {
        self.stage.accident_odds = 0;
        (0..PLAYERS).for_each(|it| self.stage.set_online(it, true));
        // After a restore, a copy's claim is taken only once the original's is back.
        (0..2).try_for_each(|_| self.stage.settle())?;
        (0..PLAYERS).try_for_each(|player| {
            (0..PLAYERS).for_each(|it| self.stage.set_online(it, it == player));
            (0..self.files.len()).try_for_each(|file| self.check(player, file))
        })
    }

    fn check(&mut self, player: usize, file: usize) -> Checked {
        let device = self.stage.device(player);
        let circles = circles_of(&device)?;
        let is_in_view = |it: &Mention| it.audience.circle().is_none_or(|it| circles.contains(&it));
        let may_read = self.files[file].author == player
            || (self.mentions.iter()).any(|it| it.file == file && is_in_view(it));
        let reference = self.files[file].reference.clone();
        // Whoever copied a reference may have lost the right to share it before a relay heard of that. She must know.
        let is_excused = |copied @ (writer, _): (usize, Audience), audience: Audience| {
            let theirs = self.stage.device(writer).files().unwrap_or_default();
            let is_told = theirs
                .iter()
                .any(|it| it.file == reference && it.is_unshared);
            self.removals.contains(&copied)
                && (is_told
                    || self.removals.contains(&(writer, audience))
                    || self.evictions.contains(&(writer, file)))
        };
        let must_read = self.rows_of(player)?.into_iter().any(|row| {
            let mention = &self.mentions[row];
            mention.file == file
                && !mention
                    .copied
                    .is_some_and(|it| is_excused(it, mention.audience))
        });
        let listed = device.files()?.into_iter().find(|it| it.file == reference);
        let is_pending = listed.as_ref().is_some_and(|it| it.is_pending);
        ensure!(!is_pending, Liveness, "file {file} is still pending");
        ensure!(
            may_read || listed.is_none(),
            Secrecy,
            "r{player} keeps file {file}"
        );
        match self.read(&device, &reference)? {
            Ok(content) => {
                let is_right = content == self.files[file].content;
                ensure!(
                    may_read || content.is_empty(),
                    Secrecy,
                    "r{player} reads file {file}"
                );
                ensure!(
                    is_right,
                    Agreement,
                    "r{player} has other bytes for file {file}"
                );
                self.stage.diary.count("files: one is read");
            }
            Err(error) => {
                ensure!(
                    !must_read,
                    Saved,
                    "r{player} cannot read file {file}: {error}"
                );
                self.stage.diary.count("files: one is refused");
            }
        }
        Ok(())
    }

    fn read(
        &mut self,
        device: &Device,
        file: &FileReference,
    ) -> Checked<circlestore::Result<Vec<u8>>> {
        let (mut fetch, mut content) = (device.fetch_file(file, ..)?, Vec::new());
        for _ in 0..1_000 {
            match fetch.missing_bytes() {
                Ok(0) => return Ok(fetch.read(u64::MAX, &mut content).map(|()| content)),
                Ok(_) => self.stage.let_pass(1)?,
                Err(error) => return Ok(Err(error)),
            }
        }
        Err(violation!(
            Liveness,
            "a file is neither fetched nor refused"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `FILES_SEEDS=FIRST..END` plays this story alone on other seeds, and prints the trace of a single one.
    #[test]
    fn files_reach_their_readers_and_nobody_else_whatever_the_seed() {
        let range = std::env::var("FILES_SEEDS").unwrap_or("0..24".into());
        let ends = Vec::from_iter(range.split("..").map(|it| it.parse::<u64>().unwrap()));
        let mut failures = String::new();
        for seed in ends[0]..ends[1] {
            let diary = Diary::new(ends[1] - ends[0] == 1);
            if let Err(violation) = play(seed, &diary) {
                println!("{}", diary.trace().join("\n"));
                failures += &format!("{seed}: {}\n", diary.with_names(&violation.to_string()));
            }
        }
        assert!(failures.is_empty(), "{failures}");
    }
}
