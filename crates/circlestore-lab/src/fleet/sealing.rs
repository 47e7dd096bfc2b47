//! What is inside a sealed part: a tag for row changes, then the changes.

use circlestore_protocol::{Audience, UnsealedPart};
use circlestore_rows::{OpenedPart, schema::Schema};

const CHANGES: u8 = 0;
const RETIRING_CHANGES: u8 = 9;
/// A circle's part can start with this tag and 16 bytes that name its schema.
const MARKED: u8 = 16;

/// Parts to seal, with their summaries and without guards.
pub fn unsealed<'a>(
    schema: &Schema,
    parts: impl IntoIterator<Item = (&'a Audience, &'a OpenedPart)>,
) -> Vec<UnsealedPart> {
    let unsealed = |(&audience, part): (&Audience, &OpenedPart)| UnsealedPart {
        summary: schema.summarise(audience, part),
        ..UnsealedPart::new(audience, [&[CHANGES], &part.encode()[..]].concat())
    };
    parts.into_iter().map(unsealed).collect()
}

pub fn changes(body: &[u8]) -> Option<OpenedPart> {
    let body = body
        .strip_prefix(&[MARKED])
        .map_or(Some(body), |it| it.get(16..))?;
    match body {
        [CHANGES | RETIRING_CHANGES, part @ ..] => OpenedPart::decode(part).ok(),
        _ => None,
    }
}
