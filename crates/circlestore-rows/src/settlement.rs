//! What a part says about the [hand-over](circlestore_protocol::handover) that it settles.
//!
//! A write that has been handed over can come back by two ways: a manager accepts it, or its author retries it. Either
//! names it in each audience that it touches, so that it applies once.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Hash, Pedigree, Position, Signature, UserId, WriteId, codec::digest,
};
use serde::{Deserialize, Serialize};

use crate::{
    Read, RowChange, Value,
    part::value_read,
    schema::{Affinity, Table},
    sum::Number,
    value::pack,
};

/// Names a write that has been handed over.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverId {
    /// The id under which it was first made.
    pub write: WriteId,
    /// Who made it. Nobody can settle another's write by giving its id to one of her own.
    pub author: UserId,
}

/// A part's claim to settle a hand-over in its audience.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// Which.
    pub id: HandoverId,
    /// How.
    pub way: Settling,
}

/// The ways to settle a hand-over.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Settling {
    /// Its author makes it again.
    Retry,
    /// A manager turns it down. Its author may still retry it.
    Dismissal,
    /// A manager makes it in its author's name.
    Acceptance(Box<Acceptance>),
}

/// What lets readers judge a manager's changes as their author's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub(crate) signed: SignedChanges,
    /// That of the device which has signed them.
    pub(crate) pedigree: Pedigree,
    /// Her changes to values that have been changed since. Readers keep them as conflicts.
    pub(crate) overtaken: Vec<RowChange>,
    /// The position of the latest migration that the manager had read.
    pub(crate) drafted_for: Position,
}

/// An author's signature over her changes to one audience.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedChanges {
    /// The position of the schema that they were made for.
    pub(crate) made_for: Position,
    /// In ascending order.
    pub(crate) facts: Vec<Fact>,
    pub(crate) signature: Signature,
}

impl SignedChanges {
    /// What the signature is over.
    pub(crate) fn statement(&self, id: HandoverId, audience: Audience) -> Hash {
        let statement = (id, audience, self.made_for, &self.facts);
        digest("handed-over changes", &statement)
    }
}

/// A hash of an insert, of a delete, or of one column of an update. An acceptance need not make all of an update.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Fact([u8; 16]);

impl Fact {
    fn new(value: &impl Serialize) -> Self {
        let hash = blake3::hash(&pack(Vec::new(), value));
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    /// Those of a change that is spelled for the schema at `now`. They are the same as for the schema at `made_for`, as
    /// long as the columns that have been added in between have their `defaults`.
    pub(crate) fn all_of(
        (table, defaults): (&Table, &[Value]),
        (change, read): (&RowChange, &Read),
        (made_for, now): (Position, Position),
    ) -> BTreeSet<Self> {
        match change {
            RowChange::Insert { values, .. } => {
                let counts =
                    |&(id, value): &(usize, &Value)| match table.columns[id].since > made_for {
                        true => !value.is_null() && defaults.get(id) != Some(value),
                        false => !value.is_null(),
                    };
                let values = table.sent_columns(now).zip(values).filter(counts);
                [Self::new(&("insert", table.id, Vec::from_iter(values)))].into()
            }
            RowChange::Update { key, values, .. } => {
                let of_column = |(id, value): &(usize, Value)| {
                    let is_a_sum =
                        (table.columns.get(*id)).is_some_and(|it| it.merge.is_kept_as_amount());
                    let read = value_read(read, *id).unwrap_or(&Value::Null);
                    let amount = Number::between(read, value).filter(|_| is_a_sum);
                    match amount.and_then(|it| it.stored_as(Affinity::Numeric)) {
                        Some(amount) => Self::new(&("add", table.id, key, id, amount)),
                        None => Self::new(&("set", table.id, key, id, value)),
                    }
                };
                values.iter().map(of_column).collect()
            }
            RowChange::Delete { key, .. } => [Self::new(&("delete", table.id, key))].into(),
        }
    }
}

impl Settlement {
    pub(crate) fn acceptance(&self) -> Option<&Acceptance> {
        match &self.way {
            Settling::Acceptance(acceptance) => Some(acceptance),
            Settling::Retry | Settling::Dismissal => None,
        }
    }

    /// Whether it is a manager's decision. If that loses, the hand-over stays as it was, so it leaves no conflicts.
    pub fn is_a_decision(&self) -> bool {
        self.way != Settling::Retry
    }
}
