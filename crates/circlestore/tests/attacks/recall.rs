//! Two limits that `docs/security.md` states, of a store that sets a recall. Readers forget lost writes by position, and positions are a relay's word.

use circlestore::{CheckpointRules, Device, OutboxItem, Position, Value};
use circlestore_protocol::{
    Entry,
    message::{Block, Mark, Placed, Receipt, ToDevice},
};

use crate::{
    script::{Script, force},
    stage::{SCHEMA, Stage, column, eager, run},
};

const RECALL: u64 = 100;
const CLAIM: &str = "INSERT INTO notice VALUES ('lunch', NULL)";

/// Ben signs his writes, and Ada's claim gets into the log before any of them.
fn outrun(recall: Option<u64>, writes: &[&str]) -> (Stage, Device, Vec<Entry>) {
    let pragma = recall.map(|recall| format!("PRAGMA circlestore_recall = {recall};")).unwrap_or_default();
    let mut stage = Stage::with_schema(&format!("{pragma} {SCHEMA}"));
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    stage.sync(&[&ben]);
    writes.iter().for_each(|sql| run(&ben, sql));
    let (_, sent) = Script::begin(&stage, &ben, Vec::new());
    run(&ada, CLAIM);
    stage.sync(&[&ada]);
    (stage, ben, sent)
}

/// Ben's outcome for a claim that lost long ago, if the relay adds `shift` to the position in its receipt.
fn outcome_of_a_forgotten_claim(shift: u64) -> Vec<Value> {
    let (mut stage, ben, sent) = outrun(Some(RECALL), &[CLAIM]);
    force(&mut stage, sent[0].clone());
    let ada = stage.ada.clone();
    stage.sync(&[&ada]);
    assert_eq!(column(&ada, "SELECT error FROM circlestore_conflicts"), ["DuplicateKey".into()]);
    let lazy = std::mem::replace(&mut stage.rules, CheckpointRules { keeper: true, ..eager() });
    run(&ada, "INSERT INTO price VALUES ('tea', 0)");
    for _ in 0..8 {
        (0..RECALL / 2).for_each(|_| run(&ada, "UPDATE price SET cents = cents + 1"));
        stage.sync(&[&ada, &ada]);
    }
    stage.rules = lazy;
    stage.lie = Box::new(move |message| {
        if let ToDevice::Own(own) = message {
            own.iter_mut().for_each(|Receipt { position, .. }| position.0 += shift);
        }
    });
    stage.sync(&[&ben]);
    column(&ben, "SELECT state, error FROM circlestore_outbox WHERE kind = 'write'")
}

#[test]
fn a_write_that_lost_beyond_recall_passes_for_applied_only_by_a_false_position() {
    assert_eq!(outcome_of_a_forgotten_claim(0), ["saved", OutboxItem::NO_VERDICT].map(Value::from));
    assert_eq!(outcome_of_a_forgotten_claim(1), ["applied".into(), Value::Null]);
}

/// Ada's row, once she has been shown Ben's lost claim, and his edit of it `gap` positions later.
fn row_after_a_gap(recall: Option<u64>, gap: u64) -> Vec<Value> {
    let (stage, _, sent) = outrun(recall, &[CLAIM, "UPDATE notice SET body = 'Edited'"]);
    let (mut script, _) = Script::begin(&stage, &stage.ada, Vec::new());
    let (after, end) = (script.head, Position(script.head.0 + 1 + gap));
    let entries =
        [after.next(), end].into_iter().zip(sent).map(|(position, entry)| Placed { position, entry });
    let through = Mark { position: end, ..Mark::default() };
    script.tell(vec![ToDevice::Block(Block { after, through, entries: entries.collect() })]).unwrap();
    column(&stage.ada, "SELECT body FROM notice")
}

#[test]
fn an_edit_outlives_its_lost_claim_only_if_more_positions_than_the_recall_are_left_between_them() {
    assert_eq!(row_after_a_gap(Some(RECALL), RECALL), [Value::Null]);
    assert_eq!(row_after_a_gap(Some(RECALL), RECALL + 1), ["Edited".into()]);
}

#[test]
fn without_a_recall_no_gap_lets_an_edit_outlive_its_lost_claim() {
    assert_eq!(row_after_a_gap(None, 1 << 60), [Value::Null]);
}
