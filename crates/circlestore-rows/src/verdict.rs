//! What became of a write: applied, or lost for a named reason.

use std::{collections::BTreeMap, fmt};

use circlestore_protocol::Audience;
use serde::{Deserialize, Serialize};

/// Why a part lost. The order of the variants is part of the wire format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Loss {
    /// It inserts a primary key that a row already has.
    DuplicateKey,
    /// It claims a unique value that another row holds.
    UniqueTaken,
    /// It references a row that does not exist.
    ParentMissing,
    /// It deletes a row that another references without CASCADE or SET NULL.
    RowStillReferenced,
    /// A row breaks a CHECK, a NOT NULL or a strict type, or an expression fails on it.
    CheckFailed,
    /// It builds on an earlier write of its device, which lost.
    DependsOnLostWrite,
    /// Another part of the same write lost.
    AnotherPartLost,
    /// No honest writer could have made it.
    Malformed,
    /// A `first` column, or a row of a strict write, is no longer as its author read it.
    ChangedSinceRead,
    /// It breaks a table's write rule.
    NotPermitted,
    /// It restores conflicts that another write has restored or dismissed.
    AlreadyResolved,
    /// Its device turned out to be a copy, and could not rule out that the write had been sent
    /// already.
    DeviceCopied,
    /// It was made before a migration that converted a column, and cannot be converted too.
    SchemaChanged,
    /// It would be too much work for its readers, or it broke a rule only after it had reached many
    /// rows.
    TooCostly,
    /// It deletes a store row, and gives another the value by which circles' rows may reference it.
    CannotReplace,
}

impl Loss {
    /// Its name in the outbox, in conflicts and in the SDKs.
    pub fn name(self) -> &'static str {
        match self {
            Self::DuplicateKey => "DuplicateKey",
            Self::UniqueTaken => "UniqueTaken",
            Self::ParentMissing => "ParentMissing",
            Self::RowStillReferenced => "RowStillReferenced",
            Self::CheckFailed => "CheckFailed",
            Self::DependsOnLostWrite => "DependsOnLostWrite",
            Self::AnotherPartLost => "AnotherPartLost",
            Self::Malformed => "Malformed",
            Self::ChangedSinceRead => "ChangedSinceRead",
            Self::NotPermitted => "NotPermitted",
            Self::AlreadyResolved => "AlreadyResolved",
            Self::DeviceCopied => "DeviceCopied",
            Self::SchemaChanged => "SchemaChanged",
            Self::TooCostly => "TooCostly",
            Self::CannotReplace => "CannotReplace",
        }
    }

    /// The loss with this [name](Self::name).
    pub fn named(name: &str) -> Option<Self> {
        (0..)
            .map_while(|variant| postcard::from_bytes::<Self>(&[variant]).ok())
            .find(|loss| loss.name() == name)
    }

    /// What the author can do about it.
    pub fn advice(self) -> &'static str {
        match self {
            Self::DuplicateKey => "use another key, or update the row that has this one",
            Self::UniqueTaken => "choose another value, or change the row that holds it first",
            Self::ParentMissing => "insert the referenced row, or reference one that exists",
            Self::RowStillReferenced => "delete or move the rows that reference it first",
            Self::CheckFailed => "change the values so that they keep the table's rules",
            Self::AlreadyResolved => {
                "look at the rows as they are now: somebody else has dealt with it"
            }
            Self::DeviceCopied => {
                "another copy of the device may have sent this write: look at the rows, and make it again only if it is missing"
            }
            Self::NotPermitted => "ask someone whom the table's rules allow to make the change",
            Self::DependsOnLostWrite | Self::ChangedSinceRead | Self::SchemaChanged => {
                "look at the rows as they are now, and make the write again"
            }
            Self::TooCostly => {
                "do the work in smaller steps, and delete children before their parents"
            }
            Self::CannotReplace => {
                "to save the row, use UPDATE or INSERT … ON CONFLICT DO UPDATE, or give its table the rule `merge: upsert`; \
                 to give its key to another row, delete it in one transaction and insert in the next"
            }
            Self::AnotherPartLost => "put right the part that lost, and make the write again",
            Self::Malformed => "check that the writing device runs a current, unmodified library",
        }
    }

    /// This loss, with the particulars.
    pub(crate) fn because(self, detail: impl Into<String>) -> crate::Error {
        LossDetail {
            loss: self,
            detail: detail.into(),
        }
        .into()
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// A loss and the table or constraint behind it. Only the loss is the same on every reader.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{detail}; {}", loss.advice())]
pub struct LossDetail {
    /// The verdict.
    pub loss: Loss,
    /// The particulars, for a person.
    pub detail: String,
}

/// The verdict on each part of one write that this device reads.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Verdicts(pub(crate) BTreeMap<Audience, Option<LossDetail>>);

impl Verdicts {
    pub(crate) fn all_applied(audiences: impl Iterator<Item = Audience>) -> Self {
        Self(audiences.map(|audience| (audience, None)).collect())
    }

    /// The verdict on this audience's part, if the write had one.
    pub fn get(&self, audience: Audience) -> Option<Result<(), Loss>> {
        self.0
            .get(&audience)
            .map(|failure| failure.as_ref().map_or(Ok(()), |failure| Err(failure.loss)))
    }

    /// Every part's verdict, the store's first.
    pub fn iter(&self) -> impl Iterator<Item = (Audience, Result<(), Loss>)> {
        self.0
            .keys()
            .filter_map(|&audience| Some((audience, self.get(audience)?)))
    }

    /// Whether no part lost.
    pub fn applied(&self) -> bool {
        self.0.values().all(Option::is_none)
    }

    /// The most specific loss: the cause, rather than the `AnotherPartLost` that follows from it.
    pub fn loss(&self) -> Option<Loss> {
        self.failure().map(|failure| failure.loss)
    }

    /// The most specific loss, with a message for the writer.
    pub fn failure(&self) -> Option<&LossDetail> {
        self.0
            .values()
            .flatten()
            .min_by_key(|failure| failure.loss == Loss::AnotherPartLost)
    }
}
