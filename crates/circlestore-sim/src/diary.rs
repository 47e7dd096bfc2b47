//! What happened in one run: counts, a fingerprint and, on a replay, a trace.

use std::{cell::RefCell, collections::BTreeMap, fmt::Display, rc::Rc};

use circlestore_protocol::{
    Body, Chunk, Entry, Manifest,
    message::{Placed, ToDevice, ToRelay},
};

/// How often each kind of thing happened.
pub type Counts = BTreeMap<String, u64>;

#[derive(Default)]
struct Pages {
    now: u64,
    counts: Counts,
    fingerprint: blake3::Hasher,
    trace: Option<Vec<String>>,
    names: BTreeMap<String, String>,
}

/// Clones write in the same diary.
#[derive(Clone, Default)]
pub struct Diary(Rc<RefCell<Pages>>);

impl Diary {
    pub fn new(tracing: bool) -> Self {
        Self(Rc::new(RefCell::new(Pages { trace: tracing.then(Vec::new), ..Pages::default() })))
    }

    pub fn set_time(&self, now: u64) {
        self.0.borrow_mut().now = now;
    }

    pub fn now(&self) -> u64 {
        self.0.borrow().now
    }

    pub fn count(&self, kind: impl Into<String>) {
        *self.0.borrow_mut().counts.entry(kind.into()).or_default() += 1;
    }

    /// Adds a line to the trace, if one is being kept.
    pub fn note(&self, line: impl FnOnce() -> String) {
        let pages = &mut *self.0.borrow_mut();
        if let Some(trace) = &mut pages.trace {
            trace.push(format!("{:>6} {}", pages.now, line()));
        }
    }

    /// Two runs have the same fingerprint only if they saw the same bytes at the same times.
    pub fn witness(&self, bytes: &[u8]) {
        let pages = &mut *self.0.borrow_mut();
        pages.fingerprint.update(&pages.now.to_le_bytes()).update(bytes);
    }

    /// Gives an id the name by which the trace calls it, unless it has one.
    pub fn name(&self, id: impl Display, name: String) {
        self.0.borrow_mut().names.entry(id.to_string()).or_insert(name);
    }

    pub fn with_names(&self, text: &str) -> String {
        let names = &self.0.borrow().names;
        let words = text.split_inclusive(|letter: char| !letter.is_ascii_alphanumeric());
        let named = words.flat_map(|word| {
            let id = word.trim_end_matches(|letter: char| !letter.is_ascii_alphanumeric());
            [names.get(id).map_or(id, String::as_str), &word[id.len()..]]
        });
        named.collect()
    }

    pub fn counts(&self) -> Counts {
        self.0.borrow().counts.clone()
    }

    pub fn fingerprint(&self) -> String {
        self.0.borrow().fingerprint.finalize().to_hex()[..16].to_owned()
    }

    pub fn trace(&self) -> Vec<String> {
        self.0.borrow().trace.iter().flatten().map(|line| self.with_names(line)).collect()
    }
}

pub fn describe_entry(entry: &Entry) -> String {
    let body = match &entry.body {
        Body::Write(write) => {
            let parts = write.parts().map(|part| {
                let guard = part.guard.map(|guard| format!(" guard {guard}")).unwrap_or_default();
                format!("{} epoch {}{guard}", part.audience, part.epoch.0)
            });
            let kind = format!("{:?}", write.kind);
            let kind = write.manifest().map_or(kind, describe_manifest);
            format!("{kind} [{}]", parts.collect::<Vec<_>>().join(", "))
        }
        Body::Roster(roster) => format!("{} {:.100}", roster.audience, format!("{:?}", roster.change)),
    };
    format!("{} #{} {}: {body}", entry.author, entry.stamp.number, entry.stamp.id)
}

fn describe_manifest(manifest @ Manifest { from, through, level, ledger_after, .. }: &Manifest) -> String {
    let shape = from
        .map_or(format!("base, ledger after {ledger_after},"), |from| format!("tier {level} from {from}"));
    format!("Manifest of a {shape} through {through}, {} chunks", manifest.chunks().count())
}

pub fn describe_request(message: &ToRelay) -> String {
    match message {
        ToRelay::Hello(hello) => {
            format!(
                "Hello as {}, rosters {}, data {}",
                hello.keys.id(),
                hello.roster.position,
                hello.data.position
            )
        }
        ToRelay::Enrol { submission, .. } | ToRelay::Submit { submission, .. } => {
            describe_entry(&submission.entry)
        }
        ToRelay::PutChunk(bytes) => format!("PutChunk {:?}", Chunk::of(bytes).hash),
        _ => format!("{message:?}"),
    }
}

pub fn describe_reply(message: &ToDevice) -> String {
    let at = |entries: &[Placed]| entries.iter().map(|placed| placed.position.0).collect::<Vec<_>>();
    match message {
        ToDevice::Challenge { .. } => "Challenge".into(),
        ToDevice::Rosters { entries, wraps } => {
            let wraps: Vec<_> =
                wraps.iter().map(|wrap| format!("{} {}", wrap.audience, wrap.epoch.0)).collect();
            format!("Rosters {:?}, wraps {wraps:?}", at(entries))
        }
        ToDevice::Own(receipts) => {
            format!("Own {:?}", receipts.iter().map(|it| it.position.0).collect::<Vec<_>>())
        }
        ToDevice::Welcome { head, .. } => format!("Welcome at {}", head.position),
        ToDevice::Private(entries) => format!("Private {:?}", at(entries)),
        ToDevice::Block(block) => {
            format!("Block {}..{} {:?}", block.after, block.through.position, at(&block.entries))
        }
        ToDevice::History(page) => {
            format!("History {} {}..{} {:?}", page.circle, page.after, page.through, at(&page.entries))
        }
        ToDevice::Offer(offer) => {
            format!("Offer for {}: {:?}, trimmed to {}", offer.audience, at(&offer.cover), offer.trimmed)
        }
        ToDevice::Chunk { hash, bytes } => {
            format!("Chunk {hash:?}, bytes: {:?}", bytes.as_ref().map(|it| it.len()))
        }
        ToDevice::Saved(receipt) => format!("Saved {} at {}", receipt.stamp.id, receipt.position),
        _ => format!("{message:?}"),
    }
}
