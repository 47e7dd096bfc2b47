//! Two copies of a device hold the same unsent write, and a third has made another. A relay shows
//! the third's write to only one of the two, which takes the shared write along to a new id.

use circlestore::{CheckpointRules, Device, Value, WriteId};
use circlestore_protocol::{
    Entry, SequenceProof,
    message::{ToDevice, ToRelay},
};

use crate::{
    backups::{Ward, outcome, take},
    script::{Script, force},
    stage::{Stage, column, run},
};

struct ThreeCopies {
    ward: Ward,
    /// The copy that will notice.
    mover: Device,
    /// The write of 100 masks. The one of 10 before it is there to give it a higher sequence number
    /// than the third copy's.
    shared: WriteId,
    /// It, as the copy that never notices has signed it. The relay keeps this back.
    under_the_old_id: Entry,
    /// The third copy's write of 1 mask, which is in the log.
    proof: SequenceProof,
}

impl ThreeCopies {
    fn new() -> Self {
        let (mut ward, ben) = Ward::new(false);
        let third = ward.copy("ben", "third");
        take(&ben, 10);
        let shared = take(&ben, 100);
        let mover = ward.copy("ben", "mover");
        let (_, mut signed) = Script::begin(&ward.stage, &ben, Vec::new());
        take(&third, 1);
        ward.stage.sync(&[&third]);
        let log = ward.stage.engine.full_records(ben.store());
        let proof = log.last().unwrap().record.entry.prove_sequence(ben.store());
        Self {
            ward,
            mover,
            shared,
            under_the_old_id: signed.remove(1),
            proof: proof.unwrap(),
        }
    }

    /// The relay logs the shared write under the old id.
    fn log_in_secret(&mut self) {
        force(&mut self.ward.stage, self.under_the_old_id.clone());
    }

    fn hide_receipts(&mut self) {
        let (proof, shared) = (self.proof, self.shared);
        self.ward.stage.lie = Box::new(move |message| match message {
            ToDevice::OwnProofs(proofs) => *proofs = vec![proof],
            ToDevice::Own(receipts) => receipts.retain(|it| it.stamp.id != shared),
            ToDevice::OwnWrites(_, writes) => writes.retain(|it| it.id != shared),
            _ => {}
        });
    }

    /// Logs the second entry with no admission. Neither a reader that follows the log nor one that
    /// loads the first entry from a checkpoint may take it.
    fn every_reader_refuses(mut self, second: Entry, taken: i64) {
        self.ward.forget_receipts();
        self.ward.stage.lie = Box::new(|_| {});
        let follower = self.ward.stage.ada.clone();
        let loader = self.ward.stage.link(&follower);
        self.ward.stage.sync(&[&follower]);
        let sum = "SELECT taken FROM stock WHERE id = 'masks'";
        assert_eq!(column(&follower, sum), [taken.into()]);
        force(&mut self.ward.stage, second);
        self.ward.stage.rules = CheckpointRules::default();
        for reader in [&follower, &loader] {
            let error = self.ward.stage.sync_with(reader, |_, _| {}).unwrap_err();
            assert_eq!(error.name(), "RelayTampered");
            assert_eq!(column(reader, sum), [Value::from(taken)]);
        }
    }
}

#[test]
fn readers_refuse_under_the_old_id_a_write_that_has_applied_under_the_new() {
    let mut copies = ThreeCopies::new();
    assert_eq!(copies.ward.taken(&[&copies.mover]), 111);
    let second = copies.under_the_old_id.clone();
    copies.every_reader_refuses(second, 111);
}

#[test]
fn readers_refuse_under_the_new_id_a_write_that_has_applied_under_the_old() {
    let mut copies = ThreeCopies::new();
    let mut kept_back = Vec::new();
    let keep_back = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
        for message in sent.extract_if(.., |it| matches!(it, ToRelay::Submit { .. })) {
            if let ToRelay::Submit { submission, .. } = message {
                kept_back.push(submission.entry);
            }
        }
    };
    assert!(
        copies
            .ward
            .stage
            .sync_with(&copies.mover, keep_back)
            .is_err()
    );
    let second = kept_back
        .into_iter()
        .find(|it| it.stamp.id == copies.shared);
    let second = second.unwrap();
    assert_ne!(second.author, copies.under_the_old_id.author);
    copies.log_in_secret();
    copies.every_reader_refuses(second, 101);
}

#[test]
fn a_copy_that_loads_past_the_shared_write_withdraws_it_and_applies_its_own_later_one() {
    let mut copies = ThreeCopies::new();
    copies.log_in_secret();
    copies.ward.forget_receipts();
    copies.hide_receipts();
    let own = take(&copies.mover, 1000);
    assert_eq!(copies.ward.taken(&[&copies.mover]), 1101);
    assert_eq!(
        [copies.shared, own].map(|id| outcome(&copies.mover, id)),
        ["unknown DeviceCopied", "applied"]
    );
}

/// The shared write takes 100 masks and adds a row to a circle. That row is taken when the copy that
/// never notices looks, so it withdraws the write. It is free again when the mover looks.
fn withdrawn_under_the_old_id() -> ThreeCopies {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let team = ward.stage.circle(&ada, &[&ben]);
    ward.stage.sync(&[&ben]);
    // All three hold this one, so the relay has a listing of proofs to add the third copy's to.
    take(&ben, 1);
    let third = ward.copy("ben", "third");
    take(&third, 10);
    let (_, signed) = Script::begin(&ward.stage, &third, Vec::new());
    let proof = signed[1].prove_sequence(ben.store()).unwrap();
    let insert = format!("INSERT INTO stock VALUES ('{team}', 'dose', 1)");
    let mut transaction = ben.begin().unwrap();
    for sql in [
        "UPDATE stock SET taken = taken + 100 WHERE id = 'masks'",
        &insert,
    ] {
        transaction.execute(sql, &[]).unwrap();
    }
    let shared = transaction.commit(None).unwrap().unwrap();
    let mover = ward.copy("ben", "mover");
    run(&ada, &insert);
    ward.stage.sync(&[&ada]);
    force(&mut ward.stage, signed[0].clone());
    let withdrawn = keep_back_entries(&mut ward.stage, &ben).pop().unwrap();
    assert!(withdrawn.write().unwrap().is_withdrawn());
    run(&ada, "DELETE FROM stock WHERE id = 'dose'");
    ward.stage.sync(&[&ada]);
    ward.stage.lie = Box::new(move |message| {
        if let ToDevice::OwnProofs(proofs) = message
            && proofs.iter().any(|it| it.id == signed[0].stamp.id)
        {
            proofs.push(proof);
        }
    });
    ThreeCopies {
        ward,
        mover,
        shared,
        under_the_old_id: withdrawn,
        proof,
    }
}

fn keep_back_entries(stage: &mut Stage, device: &Device) -> Vec<Entry> {
    let mut kept_back = Vec::new();
    stage.follow(device, 50, |_, sent| {
        for message in sent.extract_if(.., |it| matches!(it, ToRelay::Submit { .. })) {
            if let ToRelay::Submit { submission, .. } = message {
                kept_back.push(submission.entry);
            }
        }
    });
    kept_back
}

#[test]
fn a_write_that_has_lost_under_the_old_id_does_not_apply_under_the_new() {
    for loads_past_it in [false, true] {
        let mut copies = withdrawn_under_the_old_id();
        let signed = keep_back_entries(&mut copies.ward.stage, &copies.mover);
        assert!(signed.iter().any(|it| it.stamp.id == copies.shared));
        copies.log_in_secret();
        if loads_past_it {
            copies.ward.forget_receipts();
        }
        assert_eq!(copies.ward.taken(&[&copies.mover]), 1, "{loads_past_it}");
    }
}

#[test]
fn a_copy_that_has_withdrawn_a_write_shows_it_as_applied_if_another_got_there_first() {
    let mut copies = withdrawn_under_the_old_id();
    assert_eq!(copies.ward.taken(&[&copies.mover]), 101);
    copies.ward.stage.lie = Box::new(|_| {});
    let ben = copies.ward.open("ben", |_| {});
    assert_eq!(copies.ward.taken(&[&ben]), 101);
    assert_eq!(outcome(&ben, copies.shared), "applied");
}

#[test]
fn a_write_that_has_applied_under_the_new_id_cannot_be_restored_after_the_old_has_withdrawn_it() {
    let mut copies = withdrawn_under_the_old_id();
    assert_eq!(copies.ward.taken(&[&copies.mover]), 101);
    let (ada, shared) = (copies.ward.stage.ada.clone(), copies.shared);
    let second = copies.under_the_old_id.clone();
    copies.every_reader_refuses(second, 101);
    run(&ada, "DELETE FROM stock WHERE id = 'dose'");
    let restored = ada.restore_conflicts(shared, None);
    assert!(restored.is_err(), "it was restored");
}

#[test]
fn readers_refuse_under_the_new_id_a_write_that_has_lost_under_the_old() {
    let mut copies = withdrawn_under_the_old_id();
    let signed = keep_back_entries(&mut copies.ward.stage, &copies.mover);
    let second = signed.into_iter().find(|it| it.stamp.id == copies.shared);
    copies.log_in_secret();
    copies.every_reader_refuses(second.unwrap(), 1);
}
