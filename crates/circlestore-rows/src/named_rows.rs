//! Which rows an undo or a restore means by the ordinals that it names.
//!
//! A reset gives up earlier writes, and the log is then folded again. A delete may find fewer rows than it did, or a write
//! leave other conflicts, so an ordinal can come to stand for another row. The part must then lose, and leave every record
//! where it is. So its padding begins with a short hash of each named row's key.

use circlestore_protocol::{Audience, Position};

use crate::{
    Loss, Result, RowChange,
    key::{Key, ShortHash},
    state::tables::Tables,
};

type Word = [u8; 4];

fn word_for(key: &Key) -> Word {
    let hash = ShortHash::of(key.as_bytes()).0;
    std::array::from_fn(|index| hash[index])
}

/// What a part's padding begins with, if it names the rows with these keys in this order.
pub(crate) fn marks_for<'k>(
    tables: Tables<'_>,
    audience: Audience,
    keys: impl IntoIterator<Item = &'k Key>,
) -> Vec<u8> {
    // A part from before format 9 has zero here.
    let rewrites = tables.catalog().schema().rewrites_seen_in(audience) + 1;
    let words = keys.into_iter().map(word_for);
    [rewrites.to_le_bytes()]
        .into_iter()
        .chain(words)
        .flatten()
        .collect()
}

/// Compares the rows that a part's ordinals stand for, in order, with those that its author meant.
pub(crate) struct NamedRows<'a> {
    tables: Tables<'a>,
    audience: Audience,
    position: Position,
    words: std::slice::Iter<'a, Word>,
}

impl<'a> NamedRows<'a> {
    /// For the part at `position`. Nothing is compared if a migration that its author had not seen may have changed keys.
    pub(crate) fn new(
        tables: Tables<'a>,
        (audience, position): (Audience, Position),
        padding: &'a [u8],
    ) -> Result<Self> {
        let mut words = padding.as_chunks().0.iter();
        let seen = (words.next()).and_then(|it| u32::from_le_bytes(*it).checked_sub(1));
        let schema = tables.catalog().schema();
        let has_the_keys =
            seen.is_some_and(|it| schema.rewrites_missed(it, position).next().is_none());
        if !has_the_keys || !tables.rules_at(position)?.rows_have_identities {
            words = [].iter();
        }
        Ok(Self {
            tables,
            audience,
            position,
            words,
        })
    }

    /// Takes the change that the next ordinal stands for, or `None` if nothing is left of it.
    pub(crate) fn check_next(&mut self, change: Option<&RowChange>) -> Result<()> {
        let Some((meant, change)) = self.words.next().zip(change) else {
            return Ok(());
        };
        let found = (self.tables).row_changed_by(self.audience, self.position, change);
        match found.is_none_or(|(table, row)| word_for(&Key::primary(table, &row)) == *meant) {
            true => Ok(()),
            false => Err(Loss::AlreadyResolved
                .because("a reset has changed which rows it names; make it again")),
        }
    }
}
