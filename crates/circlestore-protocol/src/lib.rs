//! Entries, roster rules, sealing and wire messages. This crate knows no SQL.
//!
//! It has no socket, clock or randomness of its own, and relays and devices run the same rules from
//! it:
//!
//! - An [`Entry`] is a write or a roster change, signed once. Only a [`VerifiedEntry`] can be
//!   decided or opened.
//! - [`Rosters`] decides who may do what at a position, and [`Chain`] what a writer may claim to
//!   have seen.
//! - A [`Composer`] seals and signs entries with the keys in a [`Keyring`].
//! - [`message`] is what a device and a relay say to each other.
//!
//! ```
//! use circlestore_protocol::*;
//!
//! let rng = &mut rand::rng();
//! let founder = Identity::generate(rng);
//! let mut rosters = Rosters::new(founder.keys().store());
//! let mut keyring = Keyring::default();
//!
//! let found = Intent::Found { name: "Ada".into(), schema: "CREATE TABLE t (id TEXT PRIMARY KEY)".into(), start: Start::Empty };
//! let composer = Composer { identity: &founder, rosters: &rosters, keyring: &keyring };
//! let submission = composer.change(Stamp::first(WriteId([1; 8])), &found, rng)?;
//!
//! // What a relay does to admit it, and every device again when it arrives.
//! let entry = rosters.verify(submission.entry)?;
//! rosters.apply(&entry, Position(1))?;
//!
//! keyring.accept(&founder, &rosters, &submission.wraps[0]);
//! assert!(keyring.get(Audience::Store, Epoch(0)).is_some());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod chain;
#[deny(clippy::wildcard_enum_match_arm)]
mod change;
mod checkpoint;
mod chunk_grant;
mod code;
pub mod codec;
mod compose;
mod cores;
mod denial;
mod directions;
mod entry;
mod extended;
pub mod file;
mod flow;
mod guard;
pub mod handover;
mod id;
mod identity;
mod key;
mod keyring;
mod label;
mod legacy;
pub mod limits;
pub mod message;
mod migration;
mod next_epoch;
mod notice_ids;
mod other_copies;
mod padding;
mod pass;
mod recovery;
mod replay;

#[deny(clippy::wildcard_enum_match_arm)]
mod roster;
mod rules;
mod short_forms;
mod sighting;
mod signature;
mod snapshot;
mod upload;
mod versions;

pub use chain::{Chain, Head};
pub use change::{
    Change, CircleChange, Invitee, KeyChange, Motion, MovedWrites, Opening, Right, Role,
    RosterChange, Setting, Start, StoreChange,
};
pub use checkpoint::{Chunk, CircleGap, Manifest, Offer, OfferTerms, Vouch};
pub use chunk_grant::{ChunkGrant, ChunkPath};
pub use code::{BadCode, Code, CodeKind};
pub use compose::{Composer, Intent, Unready, UnsealedPart};
pub use cores::{Underway, map_batches_on_a_few_cores, map_on_all_cores};
pub use denial::{Denial, Rejection};
pub use entry::{Body, Entry, Part, PartSlot, Stamp, Submission, VerifiedEntry, Write, WriteKind};
pub use extended::Extended;
pub use flow::FlowReceiver;
pub use guard::{Guard, StoreGuard, Subject, Summary, Tag};
pub use id::*;
pub use identity::{Identity, PublicKeys};
pub use key::{AudienceKey, SealPurpose, Sealed, Wrap};
pub use keyring::Keyring;
pub use label::Label;
pub use legacy::restart::{CoveredWrites, FirstSigned, RestartStep, ReturnedWrite};
pub use migration::{Anchor, Migration, MigrationTerms};
pub use other_copies::OtherCopies;
pub use pass::{Pass, PassRecord};
pub use rand_core::{self, CryptoRng};
pub use recovery::*;
pub use replay::{AuthorSequences, GivenBack, SequenceNumbers, SequenceProof, WritesHash};

pub use roster::*;
pub use rules::Rules;
pub use sighting::Sighting;
pub use signature::Signature;
pub use snapshot::{
    CircleClaim, KeyLink, MemberTag, SignerLink, Snapshot, SnapshotCopy, SnapshotTerms,
};
pub use upload::{UploadId, UploadedWrite};
pub use versions::{StoreFormat, Versions};
