//! Making a rejected write again, from its content and the rows as they are now.
//!
//! Its changes are redone as a restore's are. But its author has been shown no conflict, so what she made it depend on
//! still counts: a `first` column or a strict write's rows must be as she read them.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position, WriteId};
use serde::{Deserialize, Serialize};

use super::{
    Draft,
    arrivals::Arrivals,
    draft::{Listing, describe},
    later_writes::{self, ChangedLater, Target},
    meaning::Rekeyed,
    other_rows::OtherRows,
    restore::{KEY_HAS_PASSED, Restoration, row_of},
};
use crate::{
    Error, KeptIdentity, Loss, Result, RowChange, Value,
    key::Key,
    state::{
        edit::RowEdit,
        kept::{Kept, RowsMeant},
        tables::Tables,
    },
    value::pack,
};

/// What a retry must know of a write beside its content. It holds no value of any row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryTerms {
    /// The content has the names and the values of the schema at this position.
    pub position: Position,
    pub(super) is_strict: bool,
    /// For each `first` column that it sets, a hash of its place, and the write that had last set it.
    claims: Vec<(Hash, WriteId)>,
    /// A hash of all that a strict write has read.
    pub(super) read: Option<Hash>,
    /// For a strict write, unless it was made by an earlier library or a conversion has derived its values.
    meaning: Option<HashedMeaning>,
}

/// What the content of a strict write does not show of its [meaning](super::meaning), by the hashes of its rows' keys.
/// It is empty unless a library of format 7 has rejected the write, which kept all that readers would have been sent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct HashedMeaning {
    rekeyed: Vec<(Hash, Hash)>,
    /// The deletes that only follow from what its author did.
    cascaded: Vec<Hash>,
}

impl HashedMeaning {
    /// A write of these edits that has this meaning.
    fn draft(
        &self,
        tables: Tables<'_>,
        edits: Vec<RowEdit>,
        (Rekeyed(listed), arrivals): (Rekeyed, &Arrivals),
    ) -> Result<Draft> {
        let schema = tables.catalog().schema();
        let keys = (edits.iter()).filter_map(|it| Some(Key::primary(&schema[it.table], it.row()?)));
        let keys = BTreeMap::from_iter(keys.map(|it| (hash(&it), it)));
        let key = |it| keys.get(it).cloned();
        let rekeyed = self
            .rekeyed
            .iter()
            .filter_map(|(from, to)| key(from).zip(key(to)));
        let (rekeyed, cascaded) = (
            Rekeyed(rekeyed.chain(listed).collect()),
            self.cascaded.iter().filter_map(key).collect(),
        );
        Draft::strict(tables, edits, arrivals, (&rekeyed, &cascaded))
    }
}

type Hash = [u8; 16];

/// One entry of a write's content.
#[derive(Deserialize)]
struct ListedChange {
    audience: String,
    table: String,
    change: String,
    content: serde_json::Value,
}

const UNREADABLE: Error = Error::CannotRetry(
    "its content does not fit the schema, or a migration has changed that in a way that it cannot follow",
);

impl RetryTerms {
    /// Stands in for those of a write that was rejected before they were kept. Such a write may set no `first` column.
    pub fn unknown() -> Self {
        Self {
            position: Position::START,
            is_strict: false,
            claims: Vec::new(),
            read: None,
            meaning: None,
        }
    }

    /// Whether a conversion has worked out some of its values from others, which it does not insist on.
    fn is_derived(&self) -> bool {
        self.read.is_some() && !self.is_strict
    }

    /// Follows the writes that it has read, where those have been retried under other ids.
    pub fn follow_retries<E>(
        &mut self,
        retry_of: impl Fn(WriteId) -> Result<WriteId, E>,
    ) -> Result<(), E> {
        for (_, set_by) in &mut self.claims {
            *set_by = retry_of(*set_by)?;
        }
        Ok(())
    }
}

/// What tells which rows a rejected write means.
#[derive(Debug, Clone, Copy)]
pub struct MadeFor<'a> {
    /// What [`Retrier::identities_of`] gave for it. The rest counts only if there are none.
    pub identities: Option<&'a [KeptIdentity]>,
    /// That of the rows on which it was made.
    pub position: Position,
    /// The writes that it builds on, and their retries.
    pub builds_on: &'a [WriteId],
}

/// Drafts the writes that make rejected ones again.
pub struct Retrier<'a>(pub(crate) Tables<'a>);

impl Retrier<'_> {
    /// `made_at` is the position of the rows that the write was made on.
    pub fn terms_of(&self, draft: &Draft, made_at: Position) -> RetryTerms {
        let tables = self.0;
        let (mut claims, mut read) = (Vec::new(), Vec::new());
        for (&audience, part) in &draft.parts {
            for (change, values) in part.changes_and_reads().filter(|it| !it.1.is_empty()) {
                let (table, row) = row_of(tables, audience, change);
                let key = Key::primary(table, &row);
                for (id, value) in values {
                    let rule = table.columns.get(*id).map(|it| it.merge);
                    match (rule, value) {
                        // A row's version is a sum of ids, which a retry of an earlier write changes.
                        (None, _) => {}
                        (Some(_), _) if part.terms.strict => read.push(hash(&(&key, id, value))),
                        (Some(rule), Value::Integer(version)) if rule.insists_on_version() => {
                            claims.push((hash(&(&key, id)), WriteId(version.to_le_bytes())))
                        }
                        (Some(_), _) => {}
                    }
                }
            }
        }
        claims.sort();
        read.sort();
        let is_strict = draft.parts.values().any(|it| it.terms.strict);
        // A conversion has worked some of its values out from others. No retry has this hash, so none writes them back.
        let is_derived = draft.parts.values().any(|it| it.expects_values());
        RetryTerms {
            position: self.schema_position(draft, made_at),
            is_strict,
            claims,
            read: (is_strict || is_derived).then(|| hash(&read)),
            meaning: (is_strict && !is_derived).then(HashedMeaning::default),
        }
    }

    /// The position of the schema that a write is written for. It may have been converted since it was made.
    fn schema_position(&self, draft: &Draft, made_at: Position) -> Position {
        let rewrites = self.0.catalog().schema().rewrites().iter();
        let converted_to = rewrites.take(draft.rewrites_seen() as usize);
        converted_to.map(|it| it.position).fold(made_at, Ord::max)
    }

    /// What a write changes.
    pub fn targets_of(&self, draft: &Draft, made_at: Position) -> Vec<Target> {
        later_writes::targets(self.0, draft, self.schema_position(draft, made_at))
    }

    /// The content to keep of a rejected write, if that is not what it had when it was made. Of a strict write it is
    /// only what its author did, since the rest of its rows are other people's.
    pub fn content_of(
        &self,
        draft: &Draft,
        terms: &RetryTerms,
        made_at: Position,
    ) -> Option<String> {
        let listing = match terms.meaning {
            Some(_) => Listing::AsMeant,
            None if terms.position == made_at || terms.is_derived() => return None,
            None => Listing::AsSent,
        };
        Some(describe(self.0.catalog(), draft, terms.position, listing))
    }

    /// The rows that each change of its content means. `None` if it was made before format 9.
    pub fn identities_of(
        &self,
        (id, draft): (WriteId, &Draft),
        terms: &RetryTerms,
    ) -> Option<Vec<KeptIdentity>> {
        let mut all = Vec::new();
        for part in draft.parts.values() {
            let (changes, identities): (Vec<_>, Vec<_>) = match terms.meaning {
                Some(_) => (
                    part.own_changes().chain(part.meant_changes()).collect(),
                    part.identities_as_meant().collect(),
                ),
                None => (
                    part.changes_and_reads().collect(),
                    part.identities_as_sent().collect(),
                ),
            };
            for ((change, _), identity) in changes.into_iter().zip(identities) {
                let mut kept = identity?;
                // The device's later writes name the row that this one would have inserted.
                if matches!(change, RowChange::Insert { .. }) {
                    kept.identity.born.get_or_insert(id.into());
                }
                all.push(kept);
            }
        }
        Some(all)
    }

    /// The audiences that a write's content names.
    pub fn audiences_of(content: &str) -> Result<Vec<Audience>> {
        let audiences = listed(content)?.into_iter().map(|it| it.audience.parse());
        audiences.collect::<Result<_, _>>().or(Err(UNREADABLE))
    }

    /// A write that makes the changes in `content` again, and no others. It reaches only the rows that they were made for.
    pub fn draft(
        &self,
        content: &str,
        terms: &RetryTerms,
        later: &ChangedLater,
        made_for: MadeFor<'_>,
    ) -> Result<Draft> {
        let changes = self.kept_changes(content, terms, made_for)?;
        let draft = self.redo(changes, terms, made_for.builds_on, |edits, rekeyed| {
            later_writes::give_way(self.0, edits, (rekeyed, terms.position), later).map(|()| false)
        })?;
        let now = self.terms_of(&draft, terms.position);
        if (now.read, &now.claims) != (terms.read, &terms.claims) {
            let why = "a row that it insists on has changed since it was first made";
            return Err(Loss::ChangedSinceRead.because(why.to_owned()));
        }
        if draft.parts.is_empty() {
            return Err(Error::CannotRetry(
                "the rows are already as it, or a later write of this device, would leave them",
            ));
        }
        Ok(draft)
    }

    pub(super) fn kept_changes(
        &self,
        content: &str,
        terms: &RetryTerms,
        made_for: MadeFor<'_>,
    ) -> Result<Vec<Kept>> {
        if terms.is_derived() {
            return Err(Error::CannotRetry(
                "a migration has since computed other columns from one that it sets; make the change again",
            ));
        }
        let mut changes = Vec::new();
        for (index, it) in listed(content)?.into_iter().enumerate() {
            let audience = it.audience.parse().or(Err(UNREADABLE))?;
            if self.sets_what_is_dropped(&it, terms.position) {
                return Err(Error::CannotRetry(
                    "a migration has dropped a table or a column that it sets, so a retry would lose that value",
                ));
            }
            let change = (it.table, it.change, it.content.to_string());
            let meaning = match made_for.identities {
                Some(all) => RowsMeant::Named(all.get(index).ok_or(UNREADABLE)?.clone()),
                None => RowsMeant::KeyedBefore(made_for.position.next()),
            };
            changes.push(Kept::of_rejected(audience, terms.position, change, meaning));
        }
        Ok(changes)
    }

    /// A retry takes the place of the rejected item, which has the only copy of such a value.
    fn sets_what_is_dropped(&self, change: &ListedChange, made_at: Position) -> bool {
        let schema = self.0.catalog().schema();
        let table = schema.table_named_at(&change.table, made_at);
        table
            .filter(|_| change.change != "delete")
            .is_some_and(|table| {
                let mut dropped = table.columns.iter().filter(|it| it.past.dropped.is_some());
                table.past.dropped.is_some()
                    || dropped.any(|it| !change.content[&*it.name_at(made_at)].is_null())
            })
    }

    /// `give_way` takes out of the edits what must not be made again, and says whether the rest must be strict.
    pub(super) fn redo(
        &self,
        changes: Vec<Kept>,
        terms: &RetryTerms,
        builds_on: &[WriteId],
        give_way: impl FnOnce(&mut Vec<RowEdit>, &Rekeyed) -> Result<bool>,
    ) -> Result<Draft> {
        let redo = || {
            let mut restoration = Restoration::new(self.0, OtherRows::default(), builds_on);
            let rekeyed = restoration.redo_all(changes)?;
            let (mut edits, assumptions) = restoration.finish()?;
            let is_strict = give_way(&mut edits, &rekeyed)? || terms.is_strict;
            let mut draft = match &terms.meaning {
                Some(meaning) => meaning.draft(self.0, edits, (rekeyed, &restoration.arrivals))?,
                None => Draft::new(self.0, edits, &restoration.arrivals, is_strict)?,
            };
            restoration.check_children(&draft)?;
            draft.assumptions = assumptions;
            Ok(draft)
        };
        redo().map_err(|error| match error {
            Error::CannotRestore(KEY_HAS_PASSED) => Error::CannotRetry(
                "the key of a row that it changes or references belongs to another row now; make the change again",
            ),
            Error::CannotRestore(why) => Error::CannotRetry(why),
            other => other,
        })
    }
}

fn listed(content: &str) -> Result<Vec<ListedChange>> {
    serde_json::from_str(content).or(Err(UNREADABLE))
}

pub(super) fn hash(value: &impl Serialize) -> Hash {
    let mut hash = Hash::default();
    let mut hasher = blake3::Hasher::new_derive_key("circlestore retry terms");
    (hasher.update(&pack(Vec::new(), value)).finalize_xof()).fill(&mut hash);
    hash
}
