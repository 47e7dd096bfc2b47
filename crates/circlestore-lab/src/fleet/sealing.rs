//! What is inside a sealed part: a tag for row changes, then the changes.

use circlestore_protocol::{Audience, UnsealedPart};
use circlestore_rows::{OpenedPart, schema::Schema};

const CHANGES: u8 = 0;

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
    OpenedPart::decode(body.strip_prefix(&[CHANGES])?).ok()
}
