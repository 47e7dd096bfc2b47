//! Shorter encodings of what every write sends. Signatures and chains cover values, so none of this
//! can change them.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Audience, Body, CircleId, Epoch, Head, Part, PartSlot, Position, RosterChange, StoreFormat,
    Summary, Tag, Write, WriteKind,
    message::{Block, Mark, PositionedEntry},
};

/// A [`Body`]. Most are changes to one audience with no guard and next to nothing in their summary,
/// and for those one byte does the work of ten.
#[derive(Serialize, Deserialize)]
enum Form<'a> {
    Write(Cow<'a, Write>),
    Roster(Cow<'a, RosterChange>),
    /// This and the next two are in the first format. Its summary is empty, as is that of the next.
    ToStore(Lone),
    ToCircle(CircleId, Lone),
    /// Its summary has one short tag.
    RowToCircle(CircleId, [u8; 2], Lone),
    ToEither(StoreFormat, Audience, Cow<'a, Option<Summary>>, Lone),
}

#[derive(Serialize, Deserialize)]
struct Lone {
    write_sequence: u64,
    epoch: Epoch,
    seen: Head,
    sealed: Bytes,
}

impl<'a> Form<'a> {
    fn short(write: &'a Write) -> Option<Self> {
        let [PartSlot::Shown(part)] = &write.slots[..] else {
            return None;
        };
        let is_plain = write.kind == WriteKind::Changes
            && write.in_store == (part.audience == Audience::Store)
            && part.guard.is_none()
            && part.other_copies.is_none();
        let lone = is_plain.then(|| Lone {
            write_sequence: write.write_sequence,
            epoch: part.epoch,
            seen: part.seen,
            sealed: part.sealed.clone(),
        })?;
        let summary = part.summary.as_ref();
        let first_keys = summary.filter(|summary| {
            summary.keys_since == Position::START && write.format == StoreFormat::FIRST
        });
        Some(match (part.audience, first_keys.map(|it| &it.tags[..])) {
            (Audience::Store, Some([])) => Self::ToStore(lone),
            (Audience::Circle(circle), Some([])) => Self::ToCircle(circle, lone),
            (Audience::Circle(circle), Some(&[Tag(tag)])) if tag <= u16::MAX.into() => {
                Self::RowToCircle(circle, (tag as u16).to_le_bytes(), lone)
            }
            (audience, _) => {
                Self::ToEither(write.format, audience, Cow::Borrowed(&part.summary), lone)
            }
        })
    }
}

impl Lone {
    fn into_first_body(self, audience: Audience, tags: Vec<Tag>) -> Body {
        let keys_since = Position::START;
        self.into_body(
            StoreFormat::FIRST,
            audience,
            Some(Summary { keys_since, tags }),
        )
    }

    fn into_body(self, format: StoreFormat, audience: Audience, summary: Option<Summary>) -> Body {
        let Self {
            write_sequence,
            epoch,
            seen,
            sealed,
        } = self;
        let slots = vec![PartSlot::Shown(Part {
            audience,
            epoch,
            guard: None,
            summary,
            other_copies: None,
            seen,
            sealed,
        })];
        Body::Write(Write {
            format,
            kind: WriteKind::Changes,
            write_sequence,
            in_store: audience == Audience::Store,
            slots,
        })
    }
}

impl Serialize for Body {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let form = match self {
            Self::Write(write) => Form::short(write).unwrap_or(Form::Write(Cow::Borrowed(write))),
            Self::Roster(change) => Form::Roster(Cow::Borrowed(change)),
        };
        form.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Body {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Form::deserialize(deserializer)? {
            Form::Write(write) => Self::Write(write.into_owned()),
            Form::Roster(change) => Self::Roster(change.into_owned().into()),
            Form::ToStore(lone) => lone.into_first_body(Audience::Store, Vec::new()),
            Form::ToCircle(circle, lone) => lone.into_first_body(circle.into(), Vec::new()),
            Form::RowToCircle(circle, tag, lone) => {
                let tag = Tag(u16::from_le_bytes(tag).into());
                lone.into_first_body(circle.into(), vec![tag])
            }
            Form::ToEither(format, audience, summary, lone) => {
                lone.into_body(format, audience, summary.into_owned())
            }
        })
    }
}

/// A block gives its length in place of its start, since that stays small however long the log
/// grows.
impl Serialize for Block {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let length = self.through.position.0.wrapping_sub(self.after.0);
        (length, self.through, &self.entries).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (length, through, entries) =
            <(u64, Mark, Vec<PositionedEntry>)>::deserialize(deserializer)?;
        Ok(Self {
            after: Position(through.position.0.wrapping_sub(length)),
            through,
            entries,
        })
    }
}
