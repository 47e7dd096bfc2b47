//! What is inside a sealed part: a tag, then row changes, a migration, the sealed half of a
//! manifest, or a part that is given back after a restart. A circle's can start with the [mark](SchemaMark) of
//! the schema that it is for.

use circlestore_protocol::{
    Audience, AudienceKey, Migration, Position, ReturnedWrite, Rosters, StoreFormat, StoreId,
    Write, WriteId, WriteKind,
    codec::{decode_canonical, encode},
};
use circlestore_rows::{
    Correction, Loss, OpenedPart, ReplacedParents, RowsRead, Undisputed,
    schema::{Schema, SchemaMark},
};
use serde::{Deserialize, Serialize};

use crate::storage::SealedManifest;

const CHANGES: u8 = 0;
const MIGRATION: u8 = 1;
const CONTENTS: u8 = 2;
const RETURNED: u8 = 3;
const RETURNED_TO_CIRCLE: u8 = 4;
const RETURNED_RESTORE: u8 = 5;
const RETURNED_UNDISPUTED: u8 = 6;
const CORRECTION: u8 = 7;
const LOST_DELETES: u8 = 8;
/// Changes that [retire keys](OpenedPart::retires_keys).
const RETIRING_CHANGES: u8 = 9;
/// The body that ends a restating, behind the time of the latest write of each author whom it covers.
const COVERING: u8 = 10;
const RETURNED_TO_RESTATED: u8 = 11;
/// A migration, and the rows that it was computed from.
const COMPUTED_MIGRATION: u8 = 12;
/// It leaves room for further kinds of body.
const MARKED: u8 = 16;

/// One audience's part of a write as its author signed it, with the key that opens it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SignedPart {
    pub entry: circlestore_protocol::Entry,
    pub key: [u8; 32],
}

/// The body of a part that gives another back.
#[derive(Serialize, Deserialize)]
pub(super) struct ReturnedPart {
    pub signed: SignedPart,
    /// Why it had lost, if it had.
    pub loss: Option<Loss>,
    /// Where the conflicts that it resolves are now.
    pub resolves: Vec<Position>,
    /// A circle's part has this from format 6 on. It follows the rest, under a tag of its own.
    #[serde(skip)]
    pub replaced: Option<ReplacedParents>,
    /// The ordinals that the conflicts which a circle's restore names have now, if they have others. They
    /// follow `replaced`, under another tag.
    #[serde(skip)]
    pub renumbered: Option<Vec<std::ops::Range<u32>>>,
    /// Its giver's word that it had applied, and that no new write is in its way. It comes last, under a third.
    #[serde(skip)]
    pub undisputed: Option<Undisputed>,
    /// The restating writes whose versions stand for those that it had read. If there are any, they go
    /// ahead of all the rest, under a tag of their own.
    #[serde(skip)]
    pub restated_by: Vec<WriteId>,
    /// Its giver's [mark](PartBody::mark_for) of the schema in the new log. It goes ahead of everything.
    #[serde(skip)]
    pub mark: Option<SchemaMark>,
}

impl ReturnedPart {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (mark, body) = split_mark(bytes).map_or((None, bytes), |(it, body)| (Some(it), body));
        Some(Self {
            mark,
            ..Self::decode_unmarked(body)?
        })
    }

    fn decode_unmarked(bytes: &[u8]) -> Option<Self> {
        let [RETURNED_TO_RESTATED, rest @ ..] = bytes else {
            return Self::decode_rest(bytes);
        };
        let (restated_by, rest): (Vec<WriteId>, Vec<u8>) = decode_canonical(rest).ok()?;
        let part = Self::decode_rest(&rest).filter(|_| !restated_by.is_empty())?;
        Some(Self {
            restated_by,
            ..part
        })
    }

    fn decode_rest(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [RETURNED, rest @ ..] => decode_canonical(rest).ok(),
            [RETURNED_TO_CIRCLE, rest @ ..] => {
                let (part, replaced): (Self, _) = decode_canonical(rest).ok()?;
                Some(Self {
                    replaced: Some(replaced),
                    ..part
                })
            }
            [RETURNED_RESTORE, rest @ ..] => {
                let (part, replaced, named): (Self, _, _) = decode_canonical(rest).ok()?;
                Some(Self {
                    replaced: Some(replaced),
                    renumbered: Some(named),
                    ..part
                })
            }
            [RETURNED_UNDISPUTED, rest @ ..] => {
                let (part, replaced, renumbered, undisputed): (Self, _, _, _) =
                    decode_canonical(rest).ok()?;
                Some(Self {
                    replaced: Some(replaced),
                    renumbered,
                    undisputed: Some(undisputed),
                    ..part
                })
            }
            _ => None,
        }
    }

    /// What its first author wrote to the audience, if this is the write that `header` names. The
    /// header's signature has been checked, and covers all the rest.
    pub fn open_as_written(
        &self,
        store: StoreId,
        audience: Audience,
        header: &ReturnedWrite,
        format: StoreFormat,
    ) -> Option<PartBody> {
        if self.replaced.is_some() && (format < StoreFormat::SIX || audience == Audience::Store) {
            return None;
        }
        if !self.restated_by.is_empty() && format < StoreFormat::SIX {
            return None;
        }
        if self.mark.is_some() && !takes_marks(audience, format) {
            return None;
        }
        let SignedPart { entry, key } = &self.signed;
        let write = entry.write()?;
        // No relay sees the first write's format. If it could be newer than that of the write which
        // carries it, old and new readers would differ about it.
        let is_that_write = (StoreFormat::FIRST..=format).contains(&write.format)
            && entry.author == header.author
            && entry.prove_sequence(store) == Some(header.proof)
            && (header.withdrawn || !write.is_withdrawn());
        let sealed = &write.part(audience).filter(|_| is_that_write)?.sealed;
        let bytes =
            AudienceKey::from_slice(key)?.open_part((entry.author, entry.stamp.id), sealed)?;
        // Migrations come back at other positions. The device that gives a part back has compared the schemas,
        // and its own mark takes the place of the author's.
        Some(PartBody::open(&write.format.unpad(bytes)?, store, audience, write).unmarked())
    }

    /// The same, as it is to be folded now.
    pub fn open(
        &self,
        store: StoreId,
        audience: Audience,
        header: &ReturnedWrite,
        format: StoreFormat,
    ) -> Option<PartBody> {
        let mut body = self.open_as_written(store, audience, header, format)?;
        if let PartBody::Changes(part) = &mut body {
            part.terms.purpose.move_conflicts(&self.resolves);
            if let Some(named) = &self.renumbered {
                part.renumber(named);
            }
            if header.withdrawn {
                *part = part.withdrawn(self.loss.or(part.withdrawn_for));
            }
            part.terms.given_back.clone_from(&self.replaced);
            part.terms.undisputed = self.undisputed;
            part.terms.restated_by.clone_from(&self.restated_by);
        }
        Some(body)
    }
}

#[allow(clippy::large_enum_variant, reason = "nearly every body is changes")]
pub(super) enum PartBody {
    Changes(OpenedPart),
    Migration(Migration, Option<RowsRead>),
    Contents(Box<SealedManifest>),
    /// Changes or contents that [only some schemas](Self::under) may read.
    Marked(SchemaMark, Box<Self>),
    /// It did not open or did not parse, or a reset gave up its epoch.
    Malformed,
}

impl PartBody {
    /// For a write of this format.
    pub fn of_changes((audience, part): (Audience, &OpenedPart), format: StoreFormat) -> Vec<u8> {
        match &part.terms.correction {
            Some(correction) => encode(&(CORRECTION, correction, part.encode())),
            None if can_retire_keys(audience, format) && part.may_delete() => {
                [&[RETIRING_CHANGES], &part.encode()[..]].concat()
            }
            None => [&[CHANGES], &part.encode()[..]].concat(),
        }
    }

    /// The same for a part that goes into the log.
    pub fn of_logged_changes(
        (audience, part): (Audience, &OpenedPart),
        schema: Option<&Schema>,
        rosters: &Rosters,
    ) -> Vec<u8> {
        marked(
            Self::mark_for((audience, part), schema, rosters),
            Self::of_changes((audience, part), rosters.store().format()),
        )
    }

    /// A circle's part is marked for as long as an admin could replace a migration that it rests on.
    pub fn mark_for(
        (audience, part): (Audience, &OpenedPart),
        schema: Option<&Schema>,
        rosters: &Rosters,
    ) -> Option<SchemaMark> {
        let schema = schema.filter(|_| takes_marks(audience, rosters.store().format()));
        let schema = schema.filter(|it| !rosters.store().has_settled(it.migrations().count()))?;
        let migrations = Some(schema.migrations_behind(part));
        schema.mark(migrations.filter(|it| !rosters.store().has_settled(*it))?)
    }

    pub fn of_migration(migration: &Migration, read: Option<RowsRead>) -> Vec<u8> {
        match read {
            Some(read) => encode(&(COMPUTED_MIGRATION, migration, read)),
            None => encode(&(MIGRATION, migration)),
        }
    }

    /// The reverse of [`Self::covering`], if the part is of that kind.
    pub fn uncover(bytes: &[u8], write: &Write) -> Option<(Vec<u64>, Vec<u8>)> {
        let ([COVERING, rest @ ..], WriteKind::Restated(covered)) = (bytes, &write.kind) else {
            return None;
        };
        let (times, body): (Vec<u64>, Vec<u8>) = decode_canonical(rest).ok()?;
        let is_one = write.format >= StoreFormat::SIX
            && times.len() == covered.len()
            && matches!(body[..], [CHANGES | LOST_DELETES, ..]);
        is_one.then_some((times, body))
    }

    pub fn of_contents(contents: &SealedManifest) -> Vec<u8> {
        encode(&(CONTENTS, contents))
    }

    /// Marks a circle's manifest. It always is, since its publisher's migrations may have been replaced already.
    pub fn mark_contents(
        (audience, pin): (Audience, Position),
        contents: Vec<u8>,
        schema: Option<&Schema>,
        rosters: &Rosters,
    ) -> Vec<u8> {
        let schema = schema.filter(|_| takes_marks(audience, rosters.store().format()));
        let mark = schema.and_then(|it| it.mark(it.migrations_behind_circles(pin)));
        marked(mark, contents)
    }

    /// What it is to a device that has this schema, at a position.
    pub fn under(self, schema: Option<&Schema>, position: Position) -> Self {
        match self {
            Self::Marked(mark, _) if !schema.is_some_and(|it| it.has_mark(mark, position)) => {
                Self::Malformed
            }
            body => body.unmarked(),
        }
    }

    pub fn unmarked(self) -> Self {
        match self {
            Self::Marked(_, body) => *body,
            body => body,
        }
    }

    /// Reads an audience's part of a write.
    pub fn open(bytes: &[u8], store: StoreId, audience: Audience, write: &Write) -> Self {
        let kind = &write.kind;
        if let Some((_, body)) = Self::uncover(bytes, write) {
            return Self::open(&body, store, audience, write);
        }
        if let Some((mark, body @ [CHANGES | CONTENTS | CORRECTION, ..])) = split_mark(bytes)
            && takes_marks(audience, write.format)
        {
            return Self::Marked(mark, Self::open(body, store, audience, write).into());
        }
        if let WriteKind::Returned(header) = kind {
            let body = ReturnedPart::decode(bytes).and_then(|part| {
                let body = part.open(store, audience, header, write.format)?;
                Some(match part.mark {
                    Some(mark) => Self::Marked(mark, body.into()),
                    None => body,
                })
            });
            return body.unwrap_or(Self::Malformed);
        }
        if let ([LOST_DELETES, telling @ ..], WriteKind::Restated(_)) = (bytes, kind)
            && write.format >= StoreFormat::SIX
            && audience == Audience::Store
        {
            let mut part = OpenedPart::default();
            part.terms.lost_deletes = Some(telling.to_vec());
            return Self::Changes(part);
        }
        if let [CORRECTION, rest @ ..] = bytes {
            let may_be_one = matches!(kind, WriteKind::Restated(_))
                && write.format >= StoreFormat::SIX
                && audience != Audience::Store;
            let part = Self::decode_correction(rest).filter(|_| may_be_one);
            return part.map_or(Self::Malformed, Self::Changes);
        }
        let body = match bytes {
            [RETIRING_CHANGES, part @ ..] if can_retire_keys(audience, write.format) => {
                OpenedPart::decode(part).map_or(Self::Malformed, |part| {
                    Self::Changes(OpenedPart {
                        retires_keys: true,
                        ..part
                    })
                })
            }
            [COMPUTED_MIGRATION, rest @ ..]
                if write.format.rules().migrations_state_their_reads =>
            {
                decode_canonical(rest).map_or(Self::Malformed, |(migration, read)| {
                    Self::Migration(migration, Some(read))
                })
            }
            _ => Self::decode(bytes),
        };
        match body {
            // The roster says who may restate rows, and it sees only the kind.
            Self::Changes(part)
                if part.terms.restates && !matches!(kind, WriteKind::Restated(_)) =>
            {
                Self::Malformed
            }
            body => body,
        }
    }

    fn decode_correction(bytes: &[u8]) -> Option<OpenedPart> {
        let (correction, part): (Correction, Vec<u8>) = decode_canonical(bytes).ok()?;
        let mut part = OpenedPart::decode(&part)
            .ok()
            .filter(|it| it.terms.restates && correction.fits_everywhere())?;
        part.terms.correction = Some(correction);
        Some(part)
    }

    fn decode(bytes: &[u8]) -> Self {
        match bytes {
            [CHANGES, part @ ..] => OpenedPart::decode(part).map_or(Self::Malformed, Self::Changes),
            [MIGRATION, migration @ ..] => {
                decode_canonical(migration).map_or(Self::Malformed, |it| Self::Migration(it, None))
            }
            [CONTENTS, contents @ ..] => {
                decode_canonical(contents).map_or(Self::Malformed, Self::Contents)
            }
            _ => Self::Malformed,
        }
    }

    pub fn contents(&self) -> Option<&SealedManifest> {
        if let Self::Contents(contents) = self {
            Some(contents)
        } else {
            None
        }
    }

    pub fn changes(&self) -> Option<&OpenedPart> {
        match self {
            Self::Changes(part) => Some(part),
            _ => None,
        }
    }
}

/// Whether a part's summary may have [`Tag::UNDO`](circlestore_protocol::Tag::UNDO). No new one has.
pub(super) fn may_be_tagged_as_an_undo(
    (audience, part): (Audience, &OpenedPart),
    format: StoreFormat,
) -> bool {
    audience == Audience::Store && format >= StoreFormat::SIX && part.brings_back()
}

fn takes_marks(audience: Audience, format: StoreFormat) -> bool {
    audience != Audience::Store && format >= StoreFormat::SIX
}

fn can_retire_keys(audience: Audience, format: StoreFormat) -> bool {
    audience == Audience::Store && format >= StoreFormat::SIX
}

fn marked(mark: Option<SchemaMark>, body: Vec<u8>) -> Vec<u8> {
    match mark {
        Some(mark) => [encode(&(MARKED, mark)), body].concat(),
        None => body,
    }
}

/// The reverse of [`marked`], if there is a mark.
fn split_mark(bytes: &[u8]) -> Option<(SchemaMark, &[u8])> {
    let rest = bytes.strip_prefix(&[MARKED])?;
    let (mark, body) = rest.split_at_checked(size_of::<SchemaMark>())?;
    Some((decode_canonical(mark).ok()?, body))
}

/// A write's parts that this device folds.
pub(in crate::sync) type OpenedWrite = Vec<(Audience, PartBody)>;

#[cfg(test)]
mod tests {
    use circlestore_protocol::CircleId;
    use circlestore_rows::{RowChange, schema::TableId};

    use super::*;

    /// `compatibility/reader` reads the same lines: a format, an audience, and a body that deletes one row.
    #[test]
    fn only_the_stores_part_of_a_write_in_format_6_retires_keys() {
        let part = OpenedPart {
            changes: vec![RowChange::Delete {
                table: TableId(1),
                key: vec![7.into()],
            }],
            ..OpenedPart::default()
        };
        let retiring = PartBody::of_changes((Audience::Store, &part), StoreFormat::SIX);
        let mut lines = String::new();
        for format in [StoreFormat::FIRST, StoreFormat::SIX] {
            for (name, audience) in [
                ("store", Audience::Store),
                ("circle", CircleId::default().into()),
            ] {
                let body = PartBody::of_changes((audience, &part), format);
                let hex: String = body.iter().map(|it| format!("{it:02x}")).collect();
                lines += &format!("{} {name} {hex}\n", format.0);
                let write = Write {
                    format,
                    kind: WriteKind::Changes,
                    write_sequence: 1,
                    in_store: audience == Audience::Store,
                    slots: Vec::new(),
                };
                let retires = |body: &[u8]| {
                    let opened = PartBody::open(body, StoreId::default(), audience, &write);
                    opened.changes().map(|it| it.retires_keys)
                };
                assert_eq!(retires(&body), Some(body == retiring));
                assert_eq!(retires(&retiring), (body == retiring).then_some(true));
            }
        }
        assert_eq!(
            lines,
            include_str!("../../../../compatibility/reader/deletes.txt")
        );
    }
}
