//! All that the relay has ever appended, in every history, and the checks on each new record.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore::{Audience, DeviceId, Position, StoreId, UserId, WriteId};
use circlestore_protocol::{
    Change, CircleChange, Entry, Hash, RecoveryChange, Rosters, StoreChange, codec::digest,
};
use circlestore_relay::record::FullRecord;

use crate::{
    diary::Diary,
    violation::{Checked, ensure, violation},
};

/// One history of the log, with nothing trimmed. A backup takes a copy.
#[derive(Clone)]
pub struct History {
    pub records: Vec<Arc<FullRecord>>,
    pub rosters: Rosters,
    /// It was restored by the command, and has not resumed since.
    pub is_stopped: bool,
    /// It was copied back, and has not resumed since. A lost removal then protects nobody.
    pub is_unnoticed: bool,
}

impl History {
    pub fn has(&self, id: WriteId) -> bool {
        self.records.iter().any(|it| it.record.entry.stamp.id == id)
    }

    pub fn has_part(&self, id: WriteId, audience: Audience) -> bool {
        let entries = self.records.iter().map(|it| &it.record.entry);
        let mut writes = entries
            .filter(|it| it.stamp.id == id)
            .flat_map(Entry::write);
        writes.any(|it| it.part(audience).is_some())
    }

    pub fn reads(&self, device: DeviceId, audience: Audience) -> bool {
        self.rosters
            .access(device, audience, Rosters::NOW)
            .is_some()
    }

    fn has_member(&self, audience: Audience, user: UserId) -> bool {
        self.rosters.role(user, audience, Rosters::NOW).is_some()
    }

    /// Each user whom a change has put out, with the change and its position.
    pub fn removals(&self) -> Vec<(Removal, Position)> {
        let records = self.records.iter().map(|it| &it.record);
        let removals = records.flat_map(|record| {
            let (change, position) = (record.entry.stamp.id, record.position());
            put_out_by(&record.entry)
                .map(move |(from, user)| (Removal { change, from, user }, position))
        });
        removals.collect()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Removal {
    pub change: WriteId,
    pub from: Audience,
    pub user: UserId,
}

/// A device had read a removal that the log has lost. It must seal nothing that she could read.
pub struct Caution {
    pub witness: DeviceId,
    pub removal: Removal,
    /// Those who ran the audience as the witness knew it.
    pub trusted: BTreeSet<UserId>,
    /// Whether the store has resumed since the latest loss.
    pub has_resumed: bool,
    /// The removal has come back, or she has been out of the resumed log, so any later add is meant. Or a trusted
    /// person has confirmed her.
    pub is_lifted: bool,
}

pub struct Chronicle {
    pub history: History,
    pub cautions: Vec<Caution>,
    /// The changes of members that people have asked for, each with how often the store had resumed by then.
    asked: BTreeMap<WriteId, usize>,
    /// The positions of the store's resumes, in all histories together.
    resumes: BTreeSet<(Position, WriteId)>,
    /// The latest of those had been logged before. It was returned, unless a write follows it.
    is_resume_repeated: bool,
    /// How often each write's part has been logged, in all histories together.
    pub times_logged: BTreeMap<(WriteId, Audience), usize>,
    /// Everyone whom any history has put out.
    pub ever_out: BTreeSet<(Audience, UserId)>,
    /// The changes of every history that a resumed log must not silently lack, each with its position.
    weighty: BTreeSet<(Position, Hash, Audience)>,
    /// The audiences in which some resume has lacked one.
    doubted: BTreeSet<Audience>,
    devices: BTreeSet<DeviceId>,
    /// Who has been given each key, by its commitment.
    holders: BTreeMap<Hash, BTreeSet<DeviceId>>,
    diary: Diary,
}

impl Chronicle {
    pub fn new(store: StoreId, diary: Diary) -> Self {
        let (records, rosters) = (Vec::new(), Rosters::new(store));
        Self {
            history: History {
                records,
                rosters,
                is_stopped: false,
                is_unnoticed: false,
            },
            cautions: Vec::new(),
            asked: BTreeMap::new(),
            resumes: BTreeSet::new(),
            is_resume_repeated: false,
            times_logged: BTreeMap::new(),
            ever_out: BTreeSet::new(),
            weighty: BTreeSet::new(),
            doubted: BTreeSet::new(),
            devices: BTreeSet::new(),
            holders: BTreeMap::new(),
            diary,
        }
    }

    pub fn go_back_to(&mut self, history: History) {
        (self.history, self.is_resume_repeated) = (history, false);
    }

    pub fn note_asked(&mut self, change: WriteId) {
        self.asked.insert(change, self.resumes.len());
    }

    /// Whether a relay has had a reason to hold an audience's writes until its members are confirmed.
    pub fn may_be_held(&self, audience: Audience) -> bool {
        self.doubted.contains(&audience)
    }

    pub fn follow(&mut self, full: Arc<FullRecord>) -> Checked {
        let (entry, position) = (&full.record.entry, full.record.position());
        if entry.write().is_some() && std::mem::take(&mut self.is_resume_repeated) {
            self.reopen();
        }
        match entry.roster() {
            Some(_) => self.follow_change(entry, position)?,
            None => self.check_write(entry, position)?,
        }
        for wrap in full.wraps.iter().map(|it| &it.wrap) {
            let epochs = self.history.rosters.epochs(wrap.audience);
            if let Some(epoch) = epochs.and_then(|it| it.get(wrap.epoch)) {
                self.holders
                    .entry(epoch.commitment)
                    .or_default()
                    .insert(wrap.recipient);
            }
        }
        self.history.records.push(full);
        Ok(())
    }

    fn follow_change(&mut self, entry: &Entry, position: Position) -> Checked {
        let (id, author, history) = (entry.stamp.id, entry.author, &mut self.history);
        let Some(roster) = entry.roster() else {
            return Ok(());
        };
        let rosters = &mut history.rosters;
        let applied = (rosters.signer(entry))
            .and_then(|signer| rosters.apply(&entry.clone().trust(rosters.id(), signer), position));
        applied.map_err(|it| {
            violation!(Soundness, "the change at {position} does not hold: {it:?}")
        })?;
        let asked = self.asked.get(&id).copied();
        self.ever_out.extend(put_out_by(entry));
        self.devices.insert(author);
        match &roster.change {
            Change::Store(StoreChange::Revoke { .. } | StoreChange::Grant { .. })
            | Change::Circle(CircleChange::Remove { .. }) => {
                ensure!(
                    asked.is_some(),
                    Outcome,
                    "{author} changes members by itself at {position}"
                );
            }
            Change::Circle(CircleChange::Add { .. }) => {
                ensure!(
                    asked.is_some(),
                    Outcome,
                    "{author} adds members by itself at {position}"
                );
                // One that is returned comes ahead of the resume.
                let is_old = asked < Some(self.resumes.len())
                    && !history.is_stopped
                    && !history.is_unnoticed;
                ensure!(
                    !is_old,
                    Secrecy,
                    "the add at {position} was decided before the store resumed"
                );
            }
            Change::Recovery(RecoveryChange::Resume(resume)) => {
                let of = roster.audience.circle().map_or("the store", |_| "a circle");
                let from = resume.source.map_or("the log", |_| "a device");
                self.diary.count(format!("resume: of {of}, from {from}"));
                if roster.audience == Audience::Store {
                    self.follow_resume_of_the_store(position, id);
                }
            }
            Change::Recovery(RecoveryChange::Confirm { .. }) => {
                self.diary.count("resume: members confirmed");
                let user = rosters.store().principal(author).map(|it| it.user);
                for it in self
                    .cautions
                    .iter_mut()
                    .filter(|it| it.removal.from == roster.audience)
                {
                    it.is_lifted |= user.is_some_and(|user| it.trusted.contains(&user));
                }
            }
            _ => {}
        }
        if matches!(
            roster.change,
            Change::Recovery(_)
                | Change::Store(StoreChange::Revoke { .. } | StoreChange::Propose(_))
                | Change::Circle(CircleChange::Remove { .. })
        ) {
            self.weighty
                .insert((position, digest("entry", entry), roster.audience));
        }
        for it in &mut self.cautions {
            it.is_lifted |= (it.has_resumed || it.removal.change == id)
                && !self.history.has_member(it.removal.from, it.removal.user);
        }
        Ok(())
    }

    fn follow_resume_of_the_store(&mut self, position: Position, id: WriteId) {
        let logged = self.history.records.iter().map(|it| &it.record);
        let logged =
            BTreeSet::from_iter(logged.map(|it| (it.position(), digest("entry", &it.entry))));
        let lacking = (self.weighty.iter()).filter(|it| !logged.contains(&(it.0, it.1)));
        self.doubted.extend(lacking.map(|it| it.2));
        // An earlier resume is returned like any other change, and starts nothing. But one that got no receipt can
        // also be signed again, for the same position.
        self.is_resume_repeated = !self.resumes.insert((position, id));
        match self.is_resume_repeated {
            true => self.diary.count("resume: an earlier one is returned"),
            false => self.reopen(),
        }
    }

    fn reopen(&mut self) {
        (self.history.is_stopped, self.history.is_unnoticed) = (false, false);
        self.cautions
            .iter_mut()
            .for_each(|it| it.has_resumed = true);
    }

    fn check_write(&mut self, entry: &Entry, position: Position) -> Checked {
        let (author, history) = (entry.author, &self.history);
        ensure!(
            !history.is_stopped,
            Secrecy,
            "a restored relay takes a write at {position}, before the store has resumed"
        );
        if history.is_unnoticed {
            self.diary
                .count("resume: a copied-back relay takes a write");
        }
        for part in entry.write().into_iter().flat_map(|it| it.parts()) {
            let audience = part.audience;
            let times = self
                .times_logged
                .entry((entry.stamp.id, audience))
                .or_default();
            *times += 1;
            if *times > 1 {
                self.diary.count("resume: a write is sent again");
            }
            let epoch = history
                .rosters
                .epochs(audience)
                .and_then(|it| it.get(part.epoch));
            let holders = epoch.and_then(|it| self.holders.get(&it.commitment));
            let mut holders = holders.into_iter().flatten();
            let outsider =
                holders.find(|it| !history.reads(**it, audience) && self.devices.contains(it));
            ensure!(
                outsider.is_none() || history.is_unnoticed,
                Secrecy,
                "{outsider:?} has the key of the write at {position} to {audience}"
            );
            for Caution { removal, .. } in
                (self.cautions.iter()).filter(|it| it.witness == author && !it.is_lifted)
            {
                let Removal { from, user, .. } = *removal;
                ensure!(
                    !([audience, Audience::Store].contains(&from)
                        && history.has_member(audience, user)),
                    Secrecy,
                    "{author} seals a write at {position} for {user}, whom it saw leave {from}"
                );
            }
        }
        Ok(())
    }
}

fn put_out_by(entry: &Entry) -> impl Iterator<Item = (Audience, UserId)> {
    entry.roster().into_iter().flat_map(|roster| {
        let users: &[_] = match &roster.change {
            Change::Store(StoreChange::Revoke { users, .. })
            | Change::Circle(CircleChange::Remove { users, .. }) => users,
            _ => &[],
        };
        users.iter().map(|it| (roster.audience, *it))
    })
}
