//! A relay that the test plays by hand.

use std::sync::Arc;

use circlestore::{Device, Position, Result, Syncer};
use circlestore_protocol::{
    Entry, SequenceProof, Stamp,
    message::{EntryReceipt, Refusal, ToDevice, ToRelay, VERSION},
};
use circlestore_relay::record::{FullRecord, Record, RecordStream};

use crate::stage::Stage;

/// A connection on which the test plays the relay.
pub struct Script {
    syncer: Syncer,
    pub head: Position,
    /// For each entry so far, whether the device marked it as made offline.
    pub queued: Vec<bool>,
    now_ms: u64,
    pub attempt: u32,
}

impl Script {
    /// Returns what the device sends once it has been welcomed with these receipts.
    pub fn begin(stage: &Stage, device: &Device, own: Vec<EntryReceipt>) -> (Self, Vec<Entry>) {
        let head = stage
            .engine
            .full_records(device.store())
            .last()
            .unwrap()
            .record
            .tip()
            .mark();
        let mut script = Self {
            syncer: Syncer::new(device).unwrap(),
            head: head.position,
            queued: Vec::new(),
            now_ms: 0,
            attempt: 0,
        };
        script.syncer.connected("").unwrap();
        let challenge = ToDevice::Challenge {
            version: VERSION,
            nonce: [0; 16],
            unix_ms: 0,
        };
        let sent = script.tell(vec![
            challenge,
            ToDevice::Own(own),
            ToDevice::Welcome {
                head,
                heartbeat_ms: 500,
                retention_s: 604_800,
            },
        ]);
        (script, sent.unwrap())
    }

    pub fn tell(&mut self, messages: Vec<ToDevice>) -> Result<Vec<Entry>> {
        self.syncer.handle(self.now_ms, messages)?;
        self.now_ms += 1000;
        let mut entries = Vec::new();
        for message in self.syncer.poll(self.now_ms)? {
            if let ToRelay::Submit {
                attempt,
                queued,
                submission,
                ..
            } = message
            {
                self.attempt = attempt;
                self.queued.push(queued);
                entries.push(submission.entry);
            }
        }
        Ok(entries)
    }

    pub fn save(&mut self, stamp: Stamp) -> Vec<Entry> {
        self.tell(vec![ToDevice::Saved(EntryReceipt {
            stamp,
            position: self.head,
        })])
        .unwrap()
    }

    pub fn refuse(&mut self, entry: &Entry, taken: SequenceProof) -> Result<Vec<Entry>> {
        let (attempt, id, refusal) = (self.attempt, entry.stamp.id, Refusal::SequenceTaken(taken));
        self.tell(vec![ToDevice::Refused {
            attempt,
            id,
            refusal,
            at: self.head,
        }])
    }
}

/// Appends an entry with no admission.
pub fn force(stage: &mut Stage, entry: Entry) {
    let store = stage.ada.store();
    stage.engine.damage(store, |log| {
        let prior = |stream| {
            let last = log
                .iter()
                .rfind(|it| RecordStream::of(&it.record.entry).any(|it| it == stream));
            last.map_or(Position::START, |it| it.record.position())
        };
        let (last, priors) = (
            &log.last().unwrap().record,
            RecordStream::of(&entry).map(prior).collect(),
        );
        let record = Record::new(store, last.tip(), priors, Vec::new(), last.saved_at, entry);
        log.push(Arc::new(FullRecord {
            record,
            wraps: Vec::new(),
        }));
    });
    stage.restart_relay();
}
