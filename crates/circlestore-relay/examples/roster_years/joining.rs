//! What a new device does with the rosters that it is sent.

use std::time::Instant;

use circlestore_protocol::{codec::encode, message::PositionedEntry, *};

/// One roster's latest snapshot, and the changes after it.
pub type Sent = (Option<SnapshotCopy>, Vec<PositionedEntry>);

/// The time is the best of three.
pub fn report(who: &str, store: StoreId, sent: &[Sent]) {
    let time = || {
        let began = Instant::now();
        join(store, sent).expect("the relay is honest");
        began.elapsed()
    };
    println!(
        "  {who} joins in {:.2?}, and is sent {:.1} MB",
        (0..3).map(|_| time()).min().unwrap_or_default(),
        encode(&sent).len() as f64 / 1e6,
    );
}

fn join(store: StoreId, sent: &[Sent]) -> Result<Rosters, Denial> {
    let mut rosters = Rosters::new(store);
    for (snapshot, changes) in sent {
        if let Some(copy) = snapshot {
            rosters.adopt(copy, DeviceId::default(), Position::START)?;
        }
        for PositionedEntry { position, entry } in changes {
            rosters.apply(&rosters.verify(entry.clone())?, *position)?;
        }
    }
    Ok(rosters)
}
