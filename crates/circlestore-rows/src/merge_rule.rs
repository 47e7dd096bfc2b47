//! All that a merge rule decides. The rest of the crate asks these methods, and never looks at which
//! rule a column has.
//!
//! To add a rule, add a variant at the end of [`MergeRule`]. Each method then fails to compile until
//! it has decided about that rule, so none may have a `_` arm or compare rules with `==`. Then
//! describe the rule in `docs/guide/merge-rules.md`, and teach it to the simulation's oracle
//! (`circlestore-sim/src/check/rules.rs`), which shares no code with this file.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use serde::{Deserialize, Serialize};

use crate::{
    Result, Value,
    part::brief,
    schema::{Affinity, Column},
    sum::Number,
};

/// How concurrent updates to one column are merged. The order of the variants is part of a stored
/// schema.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MergeRule {
    /// The later write's value stands.
    #[default]
    Later,
    /// A write loses if the column has changed since its author read it, even if it was changed
    /// back.
    First,
    /// Each write adds the difference that it made on its own device.
    Sum,
}

/// An update of one column, as the fold meets it.
pub(crate) struct ColumnUpdate<'a> {
    pub(crate) affinity: Affinity,
    /// What the column holds now.
    pub(crate) stored: &'a Value,
    /// What [`MergeRule::read`] gave on the writing device. A strict write has the value itself.
    pub(crate) read: &'a Value,
    pub(crate) written: &'a Value,
}

/// Why a rule makes an update lose.
pub(crate) enum MergeFailure {
    /// The values are not of a kind that the rule can merge.
    ChangedSinceRead,
    Overflow,
}

impl MergeRule {
    /// Every rule, in order. It goes by their encoding, so there is no list to keep up.
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..).map_while(|variant| postcard::from_bytes(&[variant]).ok())
    }

    /// Whether a write counts twice if it is made twice.
    pub(crate) fn adds_up(self) -> bool {
        match self {
            Self::Later | Self::First => false,
            Self::Sum => true,
        }
    }

    /// The word after `merge:` in a schema. The rule of a column that names none has no name.
    pub fn name(self) -> Option<&'static str> {
        match self {
            Self::Later => None,
            Self::First => Some("first"),
            Self::Sum => Some("sum"),
        }
    }

    /// The first [edition](crate::schema::edition) that has it. A new rule takes a number above that
    /// of every released library, which then stops at a schema that uses it, and reaches no verdict
    /// of its own.
    pub(crate) fn edition(self) -> u32 {
        match self {
            Self::Later | Self::First | Self::Sum => 1,
        }
    }

    /// Why a column cannot have it, if it cannot.
    pub(crate) fn obstacle(self, column: &Column, is_in_a_reference: bool) -> Option<&'static str> {
        let never_updated = if column.generated {
            Some("it is generated")
        } else if column.immutable {
            Some("it is part of a key or is referenced, and so never changes")
        } else {
            None
        };
        let is_numeric = !matches!(column.affinity, Affinity::Text | Affinity::Blob);
        match self {
            Self::Later => None,
            Self::First => never_updated,
            Self::Sum => never_updated
                .or((!is_numeric).then_some("only INTEGER, REAL and NUMERIC columns add up"))
                .or(is_in_a_reference.then_some("references do not add up")),
        }
    }

    /// Whether an update loses unless its row is there and the column has the
    /// [version](crate::state::versions) that its author read. The table then keeps versions.
    pub(crate) fn insists_on_version(self) -> bool {
        match self {
            Self::First => true,
            Self::Later | Self::Sum => false,
        }
    }

    /// What an update carries of the column as its author found it, given its `value` and a way to
    /// get its version. NULL takes no bytes.
    pub(crate) fn read(
        self,
        value: &Value,
        version: impl FnOnce() -> Result<Value>,
    ) -> Result<Value> {
        match self {
            Self::Later => Ok(Value::Null),
            Self::First => version(),
            Self::Sum => Ok(brief(value).into_owned()),
        }
    }

    /// What the column holds after an update. Every reader must get the same, so this may depend on
    /// nothing else.
    pub(crate) fn merge(self, update: ColumnUpdate<'_>) -> Result<Value, MergeFailure> {
        let ColumnUpdate {
            affinity,
            stored,
            read,
            written,
        } = update;
        match self {
            Self::Later | Self::First => Ok(written.clone()),
            // With no rival there is nothing to add up, so any value may be written.
            Self::Sum if *brief(stored) == *read => Ok(written.clone()),
            Self::Sum => {
                let (stored, amount) = Number::of(stored)
                    .zip(Number::between(read, written))
                    .ok_or(MergeFailure::ChangedSinceRead)?;
                let sum = stored.plus(amount).stored_as(affinity);
                sum.ok_or(MergeFailure::Overflow)
            }
        }
    }

    /// What the column holds after an insert has met a row with its key, in a table that
    /// [merges inserts](crate::schema::Table::merges_inserts). Its author had read nothing.
    pub(crate) fn merge_insert(
        self,
        affinity: Affinity,
        stored: &Value,
        written: &Value,
    ) -> Result<Value, MergeFailure> {
        match self {
            Self::Later => Ok(written.clone()),
            Self::First | Self::Sum if written.is_null() => Ok(stored.clone()),
            Self::First if stored.is_null() || stored == written => Ok(written.clone()),
            Self::First => Err(MergeFailure::ChangedSinceRead),
            Self::Sum => self.merge(ColumnUpdate {
                affinity,
                stored,
                read: &Value::Null,
                written,
            }),
        }
    }

    /// Whether another write's update can make an update lose, in a column with no constraint. A
    /// spanning write that updates such a column in a circle needs a guard.
    pub(crate) fn can_lose(self) -> bool {
        match self {
            Self::Later => false,
            Self::First | Self::Sum => true,
        }
    }

    /// Whether a conflict keeps an update as the amount that it added, which a restore adds again.
    /// If not, it keeps the value that was written, and a restore writes that.
    pub(crate) fn is_kept_as_amount(self) -> bool {
        match self {
            Self::Sum => true,
            Self::Later | Self::First => false,
        }
    }
}
