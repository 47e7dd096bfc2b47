//! Parts that [append](WritePurpose::Append) to a value which is longer than a write.

use std::borrow::Cow;

use circlestore_protocol::Audience;

use super::{Fold, shape::malformed};
use crate::{Loss, OpenedPart, Result, RowChange, Value, WritePurpose, key::Key, part::brief};

impl Fold<'_> {
    /// The part's changes. That of an append becomes an update to the whole value.
    pub(super) fn whole_changes<'p>(
        &self,
        audience: Audience,
        part: &'p OpenedPart,
    ) -> Result<Cow<'p, OpenedPart>> {
        let WritePurpose::Append(start) = &part.terms.purpose else {
            return Ok(Cow::Borrowed(part));
        };
        let mut whole = part.clone();
        // No guard could keep a circle's part from losing alone.
        let (Audience::Store, [change]) = (audience, &mut whole.changes[..]) else {
            return Err(Loss::Malformed.because("an append must be one change to the store"));
        };
        let (table, like) = self.check_shape(audience, change)?;
        let RowChange::Update { values, .. } = change else {
            return Err(malformed(table, "appends without being an update"));
        };
        self.note_row(&Key::primary(table, &like));
        let stored = self.tables.row(table, &like)?;
        for (id, value) in values {
            let held = stored.as_ref().map(|row| &row[*id]);
            *value = match (held.filter(|it| *brief(it) == *start), &*value) {
                (Some(Value::Text(held)), Value::Text(more)) => {
                    Value::Text([&**held, more].concat())
                }
                (Some(Value::Blob(held)), Value::Blob(more)) => {
                    Value::Blob([&**held, more].concat())
                }
                _ => {
                    return Err(
                        Loss::ChangedSinceRead.because("the value that it continues has changed")
                    );
                }
            };
        }
        Ok(Cow::Owned(whole))
    }
}
