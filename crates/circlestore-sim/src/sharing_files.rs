//! A story in which devices store files, name them in rows, copy references, move rows and evict copies. Meanwhile members
//! leave and are removed, writes are rejected and lost, disks fill up, processes crash and the relay goes back to a backup.
//!
//! At the end every reader of a row must get its file's exact bytes, with nobody else online. So some copy must have remained
//! throughout. Nobody may have any of it but its author, and the audiences that the log or her hand-over has given its reference.

use std::collections::BTreeSet;

use circlestore::{
    Audience, CircleId, Device, FileReference, FileStatus, Invitation, NewStore, Value, WriteId,
};
use circlestore_protocol::WriteKind;
use circlestore_relay::engine::Chunks;
use fastrand::Rng;
use futures_util::FutureExt;

use crate::{
    catalog::select,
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

/// A write that names a file.
struct Mention {
    write: Option<WriteId>,
    /// The row's id, which is the place in the list of the mention that inserted it. Later ones move it.
    row: usize,
    file: usize,
    audience: Audience,
    /// Unless it is the file's first: who its writer is, and where she read the reference.
    copied: Option<(usize, Audience)>,
}

struct Story {
    stage: Stage,
    circles: Vec<CircleId>,
    files: Vec<StoredFile>,
    mentions: Vec<Mention>,
    removals: BTreeSet<(usize, Audience)>,
    leavings: BTreeSet<(usize, Audience)>,
    /// The players who have evicted a file that was listed as unshared, which takes it off the list.
    dismissals: BTreeSet<(usize, usize)>,
    /// The players whose devices have refused a file in a check, for which they were given its reference.
    refusals: BTreeSet<(usize, usize)>,
    /// The writes that have been in the log with their rows.
    logged: BTreeSet<WriteId>,
    columns: usize,
}

pub fn play(seed: u64, diary: &Diary) -> Checked {
    diary.note(|| "the story of files begins".into());
    let mut rng = Rng::with_seed(seed.rotate_left(40)).fork();
    let mut story = Story::begin(Stage::new(rng.fork(), diary.clone()))?;
    story.stage.accident_odds = [0, 100, 25][rng.usize(..3)];
    (0..rng.usize(13..39)).try_for_each(|_| story.step())?;
    if rng.bool() {
        story.lose_the_relay()?;
    }
    (0..rng.usize(..20)).try_for_each(|_| story.step())?;
    story.check_everyone()?;
    if !story.stage.trims {
        story.lose_a_new_file_unnoticed(rng.usize(..PLAYERS))?;
    }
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
        stage.keep_appended();
        let (files, mentions, removals, leavings, dismissals, logged, columns) = Default::default();
        Ok(Self {
            stage,
            circles,
            files,
            mentions,
            removals,
            leavings,
            dismissals,
            refusals: BTreeSet::new(),
            logged,
            columns,
        })
    }

    fn step(&mut self) -> Checked {
        let player = self.stage.rng.usize(..PLAYERS);
        match self.stage.rng.u8(..26) {
            0..7 => self.store_a_file(player)?,
            7..13 | 20..24 => self.use_a_file(player)?,
            action @ 13..15 if player != ADMIN => self.change_members(player, action == 13)?,
            15 => {
                self.columns += 1;
                let ddl = format!("ALTER TABLE photo ADD COLUMN c{}", self.columns);
                self.stage.device(ADMIN).migrate(&ddl)?;
            }
            16 => self.stage.restart_relay(),
            24 if player != ADMIN => self.leave(player)?,
            25 => self.stage.fill_disk(player),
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
        self.mention_in(audience, player, file, source)
    }

    fn mention_in(
        &mut self,
        audience: Audience,
        player: usize,
        file: usize,
        source: Option<Audience>,
    ) -> Checked {
        let device = self.stage.device(player);
        let (id, reference) = (self.mentions.len(), &self.files[file].reference);
        let row = format!("'{audience}', {id}, 'see {reference}.'");
        let committed = device.execute(
            &format!("INSERT INTO photo (audience, id, body) VALUES ({row})"),
            &[],
        )?;
        self.mentions.push(Mention {
            write: committed.write,
            row: id,
            file,
            audience,
            copied: source.map(|it| (player, it)),
        });
        Ok(())
    }

    fn use_a_file(&mut self, player: usize) -> Checked {
        let mut originals = self.rows_of(player)?;
        originals.retain(|&(row, audience)| {
            let first = &self.mentions[row];
            first.copied.is_none()
                && first.audience == audience
                && !self.leavings.contains(&(player, audience))
        });
        let Some((row, audience)) = self.stage.rng.choice(originals) else {
            return Ok(());
        };
        let (device, file) = (self.stage.device(player), self.mentions[row].file);
        match self.stage.rng.u8(..4) {
            0 => self.mention(player, file, Some(audience)),
            1 => self.move_row(player, row),
            2 => Ok(device.pin_file(&self.files[file].reference, true)?),
            _ => {
                if self.is_told(player, file) {
                    self.dismissals.insert((player, file));
                }
                Ok(device.evict_file(&self.files[file].reference).map(drop)?)
            }
        }
    }

    fn move_row(&mut self, player: usize, row: usize) -> Checked {
        let (
            device,
            Mention {
                file,
                audience: from,
                ..
            },
        ) = (self.stage.device(player), &self.mentions[row]);
        let mut others = Vec::from_iter(
            circles_of(&device)?
                .into_iter()
                .map(Audience::from)
                .chain([Audience::Store]),
        );
        others.retain(|it| it != from);
        let Some(to) = self.stage.rng.choice(others) else {
            return Ok(());
        };
        let write = device.move_row("photo", &[Value::Integer(row as i64)], *from, to)?;
        self.mentions.push(Mention {
            write: Some(write),
            row,
            file: *file,
            audience: to,
            copied: Some((player, *from)),
        });
        self.stage.diary.count("files: a row is moved");
        Ok(())
    }

    fn leave(&mut self, player: usize) -> Checked {
        let device = self.stage.device(player);
        if let Some(circle) = self.stage.rng.choice(circles_of(&device)?)
            && device.leave_circle(circle).is_ok()
        {
            self.leavings.insert((player, circle.into()));
        }
        Ok(())
    }

    fn is_told(&self, writer: usize, file: usize) -> bool {
        let listed = self.stage.device(writer).files().unwrap_or_default();
        self.dismissals.contains(&(writer, file))
            || listed
                .iter()
                .any(|it| it.file == self.files[file].reference && it.is_unshared)
    }

    fn note_logged(&mut self) {
        for full in self.stage.take_appended() {
            let entry = &full.record.entry;
            if entry
                .write()
                .is_some_and(|it| it.kind == WriteKind::Changes)
            {
                self.logged.insert(entry.stamp.id);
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
        self.note_logged();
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

    /// The log stays as it is, so only the file's author can find out.
    fn lose_a_new_file_unnoticed(&mut self, author: usize) -> Checked {
        self.stage.set_online(author, true);
        self.store_a_file(author)?;
        self.stage.settle()?;
        self.note_logged();
        let (engine, store) = (self.stage.backup(), self.stage.store());
        let publisher = self.files.last().map(|it| it.reference.id().publisher());
        let lose = async {
            engine
                .drop_chunks(store, &engine.uploads(store, publisher).await?)
                .await
        };
        ensure!(
            matches!(lose.now_or_never(), Some(Ok(()))),
            Soundness,
            "chunks cannot be dropped"
        );
        let was_restored = self.stage.is_restored;
        self.stage.put_back(&engine);
        self.stage.is_restored = was_restored;
        Ok(())
    }

    fn rows_of(&self, player: usize) -> Checked<Vec<(usize, Audience)>> {
        let found =
            (self.stage.device(player)).query("SELECT id || '', audience FROM photo", &[])?;
        let read = |row: &Vec<Value>| {
            Some((
                row[0].as_text()?.parse().ok()?,
                row[1].as_text()?.parse().ok()?,
            ))
        };
        Ok(found.rows.iter().filter_map(read).collect())
    }

    fn check_everyone(&mut self) -> Checked {
        self.stage.accident_odds = 0;
        (0..PLAYERS).for_each(|it| self.stage.set_online(it, true));
        // After a restore, a copy's claim is taken only once the original's is back.
        (0..2).try_for_each(|_| self.stage.settle())?;
        self.note_logged();
        (0..PLAYERS).try_for_each(|player| {
            (0..PLAYERS).for_each(|it| self.stage.set_online(it, it == player));
            (0..self.files.len()).try_for_each(|file| self.check(player, file))
        })
    }

    fn check(&mut self, player: usize, file: usize) -> Checked {
        let device = self.stage.device(player);
        let circles = circles_of(&device)?;
        let is_in_view = |it: &Mention| it.audience.circle().is_none_or(|it| circles.contains(&it));
        let is_logged = |it: &Mention| it.write.is_some_and(|id| self.logged.contains(&id));
        let sql = "SELECT id FROM circlestore_outbox WHERE handover = 'saved'";
        let handed_over = select::<1>(&self.stage.device(self.files[file].author), sql, &[])?;
        let is_handed_over = |it: &Mention| {
            it.write
                .is_some_and(|id| handed_over.contains(&[id.to_string()]))
        };
        let is_given = |it: &Mention| is_logged(it) || is_handed_over(it);
        let may_read = self.files[file].author == player
            || (self.mentions.iter()).any(|it| it.file == file && is_in_view(it) && is_given(it));
        let reference = self.files[file].reference.clone();
        // Whoever copied a reference may have lost the right to share it before a relay heard of that. She must know.
        // Her own leaving waits for the claim, so it costs her that right only if a restore has lost the claim.
        let has_lost_the_source = |copied: (usize, Audience)| {
            self.removals.contains(&copied)
                || self.stage.is_restored && self.leavings.contains(&copied)
        };
        let is_excused = |copied @ (writer, _): (usize, Audience), audience: Audience| {
            has_lost_the_source(copied)
                && (self.is_told(writer, file)
                    || self.removals.contains(&(writer, audience))
                    || self.leavings.contains(&(writer, audience)))
        };
        let rows = self.rows_of(player)?;
        let must_read = rows
            .into_iter()
            .filter(|it| self.mentions[it.0].file == file)
            .any(|row| {
                let mut writes = self
                    .mentions
                    .iter()
                    .filter(|it| (it.row, it.audience) == row);
                !writes.any(|it| {
                    is_logged(it)
                        && it
                            .copied
                            .is_some_and(|copied| is_excused(copied, it.audience))
                })
            });
        let listed = device.files()?.into_iter().find(|it| it.file == reference);
        let is_pending = listed.as_ref().is_some_and(|it| it.is_pending);
        ensure!(!is_pending, Liveness, "file {file} is still pending");
        // A purge erases the reference, but not that her claim failed. So if a check gives it back, the file is listed again.
        let has_failed_to_share = self.mentions.iter().any(|it| {
            let copied = it.copied.filter(|it| it.0 == player);
            it.file == file && is_logged(it) && copied.is_some_and(has_lost_the_source)
        });
        let was_given_back = self.refusals.contains(&(player, file));
        let is_a_notice = |it: FileStatus| {
            was_given_back && has_failed_to_share && it.is_unshared && it.local_bytes == 0
        };
        ensure!(
            may_read || listed.is_none_or(is_a_notice),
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
                self.refusals.insert((player, file));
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

    #[test]
    fn a_copier_who_has_lost_both_circles_lists_the_file_only_once_she_asks_for_it() {
        let play = || -> Checked {
            let mut story = Story::begin(Stage::new(Rng::with_seed(0), Diary::new(false)))?;
            let (author, copier, circles) = (1, 2, story.circles.clone());
            let content = vec![7; 900];
            story.files.push(StoredFile {
                reference: story.stage.device(author).put_file(&content[..])?,
                content,
                author,
            });
            story.mention_in(circles[0].into(), author, 0, None)?;
            story.stage.settle()?;
            story.mention_in(circles[1].into(), copier, 0, Some(circles[0].into()))?;
            story.stage.set_online(copier, false);
            let device = story.stage.device(copier);
            device.leave_circle(circles[1])?;
            story.leavings.insert((copier, circles[1].into()));
            (story.stage.device(ADMIN)).remove_members(circles[0], &[device.user()?])?;
            story.removals.insert((copier, circles[0].into()));
            story.stage.settle()?;
            story.stage.set_online(copier, true);
            story.stage.settle()?;
            assert!(circles_of(&device)?.is_empty());
            assert!(device.files()?.is_empty());
            story.check_everyone()?;
            assert!(story.is_told(copier, 0));
            story.check_everyone()
        };
        play().unwrap();
    }

    /// `FILES_SEEDS=FIRST..END` plays this story alone on other seeds, and prints the trace of a single one.
    #[test]
    fn files_reach_their_readers_and_nobody_else_whatever_the_seed() {
        let range = std::env::var("FILES_SEEDS").unwrap_or("0..24".into());
        let ends = Vec::from_iter(range.split("..").map(|it| it.parse::<u64>().unwrap()));
        crate::side_by_side::each_seed_holds(ends[0]..ends[1], play);
    }
}
