//! Entries and messages, each in one line of a replay's trace.

use circlestore_protocol::{
    Body, Chunk, Entry, Manifest,
    file::{FileReply, FileRequest},
    message::{PositionedEntry, ToDevice, ToRelay},
};

pub fn describe_entry(entry: &Entry) -> String {
    let body = match &entry.body {
        Body::Write(write) => {
            let parts = write.parts().map(|part| {
                let guard = part
                    .guard
                    .as_ref()
                    .map(|guard| format!(" {guard:?}"))
                    .unwrap_or_default();
                format!("{} epoch {}{guard}", part.audience, part.epoch.0)
            });
            let kind = format!("{:?}", write.kind);
            let kind = write.manifest().map_or(kind, describe_manifest);
            format!("{kind} [{}]", parts.collect::<Vec<_>>().join(", "))
        }
        Body::Roster(roster) => format!(
            "{} {:.110}",
            roster.audience,
            format!("{:?}", roster.change)
        ),
    };
    format!(
        "{} #{} {}: {body}",
        entry.author, entry.stamp.number, entry.stamp.id
    )
}

fn describe_manifest(
    manifest @ Manifest {
        from,
        through,
        level,
        reference_history_after,
        ..
    }: &Manifest,
) -> String {
    let shape = from.map_or(
        format!("full checkpoint, reference history after {reference_history_after},"),
        |from| format!("delta checkpoint {level} from {from}"),
    );
    format!(
        "Manifest of a {shape} through {through}, {} chunks",
        manifest.chunks().count()
    )
}

pub fn describe_request(message: &ToRelay) -> String {
    match message {
        ToRelay::Report(it) => {
            let copies = (it.audiences.iter())
                .filter_map(|it| Some(format!("{} to {}", it.audience, it.copy.as_ref()?.last)));
            let returned = Vec::from_iter(it.changes.iter().map(|it| it.position.0));
            format!(
                "Report at {}: {:?}, returns {returned:?}, {} doubts, {:?}",
                it.roster.position,
                Vec::from_iter(copies),
                it.doubts.len(),
                it.choice
            )
        }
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
        ToRelay::File(FileRequest::Piece { bytes, ends }) => {
            format!("{} bytes of a chunk, ending {ends:?}", bytes.len())
        }
        ToRelay::PutChunk(bytes) => format!("PutChunk {:?}", Chunk::of(bytes).hash),
        _ => format!("{message:?}"),
    }
}

pub fn describe_reply(message: &ToDevice) -> String {
    let at = |entries: &[PositionedEntry]| {
        entries
            .iter()
            .map(|positioned| positioned.position.0)
            .collect::<Vec<_>>()
    };
    match message {
        ToDevice::Challenge { .. } => "Challenge".into(),
        ToDevice::Rosters { entries, wraps, .. } => {
            let wraps: Vec<_> = wraps
                .iter()
                .map(|wrap| format!("{} {}", wrap.audience, wrap.epoch.0))
                .collect();
            format!("Rosters {:?}, wraps {wraps:?}", at(entries))
        }
        ToDevice::Own(receipts) => {
            format!(
                "Own {:?}",
                receipts.iter().map(|it| it.position.0).collect::<Vec<_>>()
            )
        }
        ToDevice::OwnProofs(proofs) => {
            format!(
                "OwnProofs {:?}",
                proofs
                    .iter()
                    .map(|it| it.write_sequence)
                    .collect::<Vec<_>>()
            )
        }
        ToDevice::Welcome { head, .. } => format!("Welcome at {}", head.position),
        ToDevice::Private(entries) => format!("Private {:?}", at(entries)),
        ToDevice::Block(block) => {
            format!(
                "Block {}..{} {:?}",
                block.after,
                block.through.position,
                at(&block.entries)
            )
        }
        ToDevice::History(page) => {
            format!(
                "History {} {}..{} {:?}",
                page.circle,
                page.after,
                page.through,
                at(&page.entries)
            )
        }
        ToDevice::Offer(offer) | ToDevice::Shortcut(Some(offer)) => {
            format!(
                "Offer for {}: {:?}, trimmed to {}",
                offer.audience,
                at(&offer.load_plan),
                offer.trimmed
            )
        }
        ToDevice::File(FileReply::Chunk(Ok((_, audiences)))) => {
            format!("a chunk of a file of {audiences:?}")
        }
        ToDevice::Chunk { hash, bytes } => {
            format!(
                "Chunk {hash:?}, bytes: {:?}",
                bytes.as_ref().map(|it| it.len())
            )
        }
        ToDevice::Standing(it) => format!(
            "Standing {:?}, shared {}, intact {}, cut {}, {:?}, waiting {:?}",
            it.store, it.shared, it.intact, it.cut, it.unmet, it.waiting
        ),
        ToDevice::Saved(receipt) => format!("Saved {} at {}", receipt.stamp.id, receipt.position),
        _ => format!("{message:?}"),
    }
}
