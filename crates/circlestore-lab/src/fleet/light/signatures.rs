//! Verifies the signatures of the entries that a process's light devices are sent, on a thread of
//! its own.
//!
//! Each phone would verify them on its own processor. Here hundreds share a thread, and one that
//! stopped to verify a large block would make all the others late.

use std::{sync::mpsc, thread::JoinHandle};

use anyhow::{Context, Result, anyhow};
use circlestore_protocol::{Entry, Position, PublicKeys, StoreId};

/// An entry that devices have already acted on, with the keys that should have signed it.
pub type Unverified = (Position, Entry, PublicKeys);

pub struct SignatureCheck(JoinHandle<Result<()>>);

impl SignatureCheck {
    pub fn start(store: StoreId) -> Result<(Self, mpsc::Sender<Unverified>)> {
        let (sender, entries) = mpsc::channel::<Unverified>();
        let verify_all = move || {
            entries.iter().try_for_each(|(position, entry, signer)| {
                let verified = entry.verify(store, signer).map(drop);
                verified.with_context(|| format!("a relay sent a forged entry at {position}"))
            })
        };
        let thread = std::thread::Builder::new().name("signatures".into());
        Ok((Self(thread.spawn(verify_all)?), sender))
    }

    /// Waits until every sender has been dropped, and fails if any entry was forged.
    pub fn finish(self) -> Result<()> {
        let outcome = self.0.join();
        outcome.map_err(|_| anyhow!("the check of signatures panicked"))?
    }
}

#[cfg(test)]
mod tests {
    use circlestore_protocol::*;

    use super::*;

    #[test]
    fn an_entry_that_another_key_signed_fails_the_run() {
        let [author, stranger] = [(); 2].map(|()| Identity::generate(&mut rand::rng()));
        let store = author.keys().store();
        let stamp = Stamp::first(WriteId::default());
        let key = AudienceKey::generate(&mut rand::rng());
        let part = Part {
            audience: Audience::Store,
            epoch: Epoch(0),
            guard: None,
            summary: None,
            other_copies: None,
            seen: Head::default(),
            sealed: key.seal_part((author.id(), stamp.id), b"rows"),
        };
        let write = Write {
            kind: WriteKind::Changes,
            write_sequence: 1,
            format: circlestore_protocol::StoreFormat::NEWEST,
            in_store: true,
            slots: vec![PartSlot::Shown(part)],
        };
        let entry = Entry::sign(store, &author, stamp, Body::Write(write));
        for (signer, is_sound) in [(author.keys(), true), (stranger.keys(), false)] {
            let (check, sender) = SignatureCheck::start(store).unwrap();
            sender.send((Position(1), entry.clone(), signer)).unwrap();
            drop(sender);
            assert_eq!(check.finish().is_ok(), is_sound);
        }
    }
}
