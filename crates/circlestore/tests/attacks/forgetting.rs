//! The end of the retention, at which an audience forgets its deleted rows.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use circlestore::{Audience, Device, Entropy, SystemEntropy, Value, WriteId};
use circlestore_protocol::{Position, WriteKind};

use crate::{
    mallory::Mallory,
    stage::{Stage, column, eager, run},
};

const HOUR_MS: u64 = 60 * 60 * 1000;
const WEEK_MS: u64 = 7 * 24 * HOUR_MS;

/// So many milliseconds ahead of the system's.
#[derive(Default)]
pub struct Ahead(pub AtomicU64);

impl Entropy for Ahead {
    fn fill(&self, bytes: &mut [u8]) {
        SystemEntropy.fill(bytes);
    }

    fn unix_ms(&self) -> u64 {
        SystemEntropy.unix_ms() + self.0.load(Relaxed)
    }
}

/// Ann has deleted a note in the store and one in her circle with Ben, who has read that.
struct Mistake {
    stage: Stage,
    anns_clock: Arc<Ahead>,
    ann: Device,
    ben: Device,
    delete: WriteId,
}

impl Mistake {
    fn new() -> Self {
        let (mut stage, anns_clock) = (Stage::new(), Arc::new(Ahead::default()));
        stage.relay.set_unix_ms(SystemEntropy.unix_ms());
        let (ann, ben) = (
            stage.hire_with("Ann", anns_clock.clone()),
            stage.hire("Ben"),
        );
        let team = stage.circle(&ann, &[&ben]);
        let notes =
            format!("INSERT INTO note (audience, body) VALUES ('store', 'a'), ('{team}', 'b')");
        run(&ann, &notes);
        let delete = ann.execute("DELETE FROM note", &[]).unwrap().write.unwrap();
        stage.sync(&[&ann, &ben]);
        Self {
            stage,
            anns_clock,
            ann,
            ben,
            delete,
        }
    }

    /// For Ann and for the relay.
    fn pass(&mut self, ms: u64) {
        let more = ms - self.anns_clock.0.load(Relaxed);
        self.stage
            .relay
            .advance(std::time::Duration::from_millis(more));
        self.set_dates_ahead(ms);
    }

    fn set_dates_ahead(&mut self, ms: u64) {
        self.anns_clock.0.store(ms, Relaxed);
        self.stage.relay.set_unix_ms(self.anns_clock.unix_ms());
    }

    fn count_forgets(&self) -> usize {
        self.count(|it| matches!(it, WriteKind::Forget(_)))
    }

    fn count(&self, is_counted: impl Fn(&WriteKind) -> bool) -> usize {
        let log = self.stage.engine.full_records(self.ben.store());
        let writes = log.iter().filter_map(|it| it.record.entry.write());
        writes.filter(|it| is_counted(&it.kind)).count()
    }

    /// Ann has deleted a patient, which has nulled a reference in her quiet circle with Ben.
    fn with_a_nulled_reference() -> Self {
        let mut stage = Stage::with_schema(
            "CREATE TABLE patient (id TEXT PRIMARY KEY);
             CREATE TABLE note (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, patient TEXT REFERENCES patient ON DELETE SET NULL)",
        );
        let anns_clock = Arc::new(Ahead::default());
        stage.relay.set_unix_ms(SystemEntropy.unix_ms());
        let (ann, ben) = (
            stage.hire_with("Ann", anns_clock.clone()),
            stage.hire("Ben"),
        );
        let team = stage.circle(&ann, &[&ben]);
        run(
            &ann,
            &format!("INSERT INTO patient VALUES ('p'); INSERT INTO note VALUES ('{team}', 'p')"),
        );
        let delete = ann
            .execute("DELETE FROM patient", &[])
            .unwrap()
            .write
            .unwrap();
        stage.sync(&[&ann, &ben]);
        Self {
            stage,
            anns_clock,
            ann,
            ben,
            delete,
        }
    }

    /// Both sync twice, and publish what is due.
    fn settle(&mut self) {
        (self.stage).sync(&[&self.ann, &self.ben, &self.ann, &self.ben]);
    }
}

fn listed(device: &Device) -> Vec<Value> {
    column(
        device,
        "SELECT content ->> 'body' FROM circlestore_deletions ORDER BY 1",
    )
}

#[test]
fn one_device_has_every_reader_forget_once_the_retention_has_passed_and_a_later_undo_loses() {
    let mut it = Mistake::new();
    let (ann, ben) = (it.ann.clone(), it.ben.clone());
    it.pass(WEEK_MS - HOUR_MS);
    it.stage.sync(&[&ann, &ben]);
    assert_eq!(listed(&ben), ["a".into(), "b".into()]);

    let late = ben.undo_delete(it.delete, None).unwrap().writes;
    it.pass(WEEK_MS + 12 * HOUR_MS);
    it.stage.sync(&[&ann, &ben, &ann]);
    assert_eq!(it.count_forgets(), 2);
    for write in late {
        let error = format!("SELECT error FROM circlestore_outbox WHERE id = '{write}'");
        assert_eq!(column(&ben, &error), ["AlreadyResolved".into()]);
    }
    for device in [&ann, &ben] {
        assert_eq!(
            (listed(device), column(device, "SELECT 1 FROM note")),
            (vec![], vec![])
        );
        let again = device.undo_delete(it.delete, None);
        assert_eq!(again.unwrap_err().name(), "NothingToUndo");
    }
}

#[test]
fn a_device_whose_clock_is_ahead_makes_nobody_forget_and_still_syncs() {
    let mut it = Mistake::new();
    it.anns_clock.0.store(2 * WEEK_MS, Relaxed);
    run(&it.ann, "INSERT INTO notice VALUES ('n', NULL)");
    it.stage.sync(&[&it.ann, &it.ann, &it.ben]);
    assert_eq!(it.count_forgets(), 0);
    assert_eq!(column(&it.ben, "SELECT id FROM notice"), ["n".into()]);
    assert_eq!(it.ann.undo_delete(it.delete, None).unwrap().left, Some(0));
}

#[test]
fn the_same_wrong_date_on_a_device_and_its_relay_makes_nobody_forget() {
    let mut it = Mistake::new();
    it.set_dates_ahead(2 * WEEK_MS);
    it.stage.sync(&[&it.ann, &it.ben]);
    assert_eq!(it.count_forgets(), 0);
    assert_eq!(it.ben.undo_delete(it.delete, None).unwrap().left, Some(0));
}

#[test]
fn a_relay_that_has_been_down_still_has_the_older_deletes_forgotten() {
    let mut it = Mistake::new();
    it.pass(WEEK_MS / 2);
    run(
        &it.ann,
        "INSERT INTO note (audience, body) VALUES ('store', 'c')",
    );
    run(&it.ann, "DELETE FROM note");
    it.stage.sync(&[&it.ann]);
    it.pass(WEEK_MS + 12 * HOUR_MS);
    it.set_dates_ahead(WEEK_MS * 7 / 4);
    it.stage.sync(&[&it.ann, &it.ben]);
    assert_eq!(listed(&it.ben), ["c".into()]);
}

#[test]
fn a_relay_refuses_to_forget_what_is_within_the_retention_or_yet_to_come() {
    let mut it = Mistake::new();
    let mut mallory = Mallory::hired(&mut it.stage);
    let head = it.stage.engine.full_records(it.ben.store()).len() as u64;
    for (passed, through, is_saved) in [
        (WEEK_MS - HOUR_MS, head, false),
        (2 * WEEK_MS, head + 1, false),
        (2 * WEEK_MS, head, true),
    ] {
        it.pass(passed);
        let kind = WriteKind::Forget(Position(through));
        let forget = mallory.notice(&it.stage, Audience::Store, kind, Vec::new());
        assert_eq!(mallory.submit(&mut it.stage, forget).is_ok(), is_saved);
    }
}

#[test]
fn a_publisher_has_expired_rows_forgotten_before_it_reads_any_for_a_checkpoint() {
    let mut it = Mistake::new();
    it.pass(WEEK_MS + HOUR_MS);
    it.stage.sync(&[&it.ann]);
    assert_eq!(it.count_forgets(), 0);
    it.stage.rules = eager();
    it.stage.sync(&[&it.ann, &it.ben]);
    assert_eq!(listed(&it.ben), ["a".into()]);
    let log = it.stage.engine.full_records(it.ben.store());
    let kinds = log
        .iter()
        .filter_map(|it| Some(&it.record.entry.write()?.kind));
    let mut kinds = kinds.skip_while(|it| **it == WriteKind::Changes);
    assert!(matches!(kinds.next(), Some(WriteKind::Forget(_))));
    assert_eq!(kinds.next(), Some(&WriteKind::Pin));
}

#[test]
fn a_circle_logs_nothing_for_records_that_would_only_be_renewed() {
    let mut it = Mistake::with_a_nulled_reference();
    for weeks in [2, 4, 6] {
        it.pass(weeks * WEEK_MS);
        it.settle();
        assert_eq!(
            it.count_forgets(),
            1,
            "only the store has anything to forget"
        );
    }
    assert_eq!(
        column(&it.ben, "SELECT change FROM circlestore_deletions"),
        ["update".into()]
    );
}

#[test]
fn two_members_of_a_quiet_circle_publish_a_checkpoint_once_the_store_has_forgotten_a_later_delete()
{
    let mut it = Mistake::with_a_nulled_reference();
    it.stage.rules = circlestore::CheckpointRules {
        spread_ms: 1,
        ..Default::default()
    };
    let checkpoints = |it: &Mistake| it.count(|it| matches!(it, WriteKind::Manifest(_)));
    it.settle();
    assert_eq!(checkpoints(&it), 0);
    for weeks in [2, 4] {
        it.pass(weeks * WEEK_MS);
        it.settle();
        assert_eq!(checkpoints(&it), 2);
    }
}

#[test]
fn an_undo_does_not_say_how_many_rows_are_left_of_a_delete_that_the_store_has_forgotten() {
    let mut it = Mistake::with_a_nulled_reference();
    it.pass(WEEK_MS + 12 * HOUR_MS);
    it.settle();
    run(&it.ann, "INSERT INTO patient VALUES ('p')");
    it.settle();
    let undone = (it.ben).undo_delete_with(it.delete, None, circlestore::Onto::PresentRows);
    assert_eq!(undone.unwrap().left, None);
    assert_eq!(column(&it.ben, "SELECT patient FROM note"), ["p".into()]);
}
