//! The fold: from an audience's state and the next write to its next state and a verdict.
//!
//! There is one, and it decides one audience at a time, seeing no other circle:
//!
//! 1. [`Fold::admit`] asks whether the part may be tried at all.
//!    `late` refuses it if it has missed a migration that rewrote a table.
//! 2. `shape` checks that each change is one that an honest writer could have made.
//! 3. `merge` lays the changes over the stored rows, in memory, by the merge rules of `reads`.
//!    `identities` keeps each to the row that its author meant, and `replacements` lets one row take another's place.
//!    `permission` judges each, and each of its delete actions, by its table's write rules.
//! 4. `references` derives delete actions and checks references on the merged rows.
//!    `reach` bounds what a write can cost there without applying.
//! 5. The result is written, and SQLite checks CHECK and UNIQUE.
//!
//! `confirmed`, `tentative` and `lagging` differ only in what is recorded, and in where the store
//! stands. `footprint` lets a write be folded beneath undecided ones, and `undo` records what those
//! did. A migration is a step of the fold too, in `rewriting` and `erasure`. So is a circle's `returning` after an undo in the store.

mod agenda;
mod appending;
pub(crate) mod archiving;
mod confirmed;
mod dropped;
mod erasure;
mod filing;
mod folding;
mod footprint;
mod handovers;
mod identities;
mod lagging;
mod late;
mod legacy;
mod merge;
mod permission;
mod reach;
mod reads;
mod rebirths;
mod references;
mod reparenting;
mod replacements;

mod restored;
mod returning;
mod rewriting;
mod row_size;
mod settling;
mod shape;
pub(crate) mod tentative;
pub(crate) mod ties;
mod undo;
mod undone;

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, DeviceId, Position, UserId, WriteId};

use crate::{
    Error, Loss, LossDetail, OpenedPart, Result,
    schema::LATEST,
    state::{
        conflicts::Origin,
        lost::{LossPoint, Lost},
        reference_history::Gone,
        tables::Tables,
        value_lifetimes::ValueLifetimes,
    },
};
use footprint::WriteFootprint;
use merge::{Merged, RowMerge};
use permission::{Source, Writer};
use reach::Reach;

pub(crate) use folding::{FoldSavepoint, FoldState, Folding};
pub use footprint::{Access, LaterWrites, ShownRows};
pub(crate) use lagging::Replays;
pub(crate) use permission::user_named_by;
pub use permission::{ArchiveRights, NoRosters, RosterView};
pub(crate) use rewriting::StoreEffects;
pub(crate) use row_size::{MigrationBound, is_beyond_a_refill, is_long};
pub(crate) use shape::check_value;
pub use tentative::Tentative;
pub use undo::Undo;

/// A write as one device sees it.
#[derive(Debug, Clone)]
pub struct FoldInput<'a> {
    /// Its id among its device's writes.
    pub id: WriteId,
    /// The device that made it.
    pub device: DeviceId,
    /// That device's user.
    pub author: UserId,
    /// Whether that user was an admin at the write's position.
    pub by_admin: bool,
    /// What else the write rules need to know of users.
    pub rosters: &'a dyn RosterView,
    /// Whether its writer sent it only to have it recorded as lost.
    pub withdrawn: bool,
    /// How many parts it has, counting those that this device cannot read.
    pub part_count: usize,
    /// The parts that this device reads and has ready. `None` is one that did not open or parse.
    pub parts: Vec<(Audience, Option<&'a OpenedPart>)>,
    /// The length of each of those audiences' chains of writes, with this one. The loss window is
    /// measured in them. A write that is not in the log has none.
    pub lengths: Vec<(Audience, u64)>,
}

impl<'a> FoldInput<'a> {
    fn is_spanning(&self) -> bool {
        self.part_count > 1
    }

    fn by_audience(&self) -> BTreeMap<Audience, Option<&'a OpenedPart>> {
        self.parts.iter().copied().collect()
    }

    fn length_of(&self, audience: Audience) -> u64 {
        self.lengths
            .iter()
            .find(|(of, _)| *of == audience)
            .map_or(0, |(_, length)| *length)
    }

    fn writer(&self) -> Writer<'a> {
        Writer {
            write: self.id,
            user: self.author,
            device: self.device,
            is_admin: self.by_admin,
            may_manage: true,
            rosters: self.rosters,
        }
    }

    fn origin(&self, position: Position) -> Origin {
        Origin {
            position,
            write: self.id,
            author: self.author,
        }
    }
}

/// The fold at one position.
#[derive(Clone, Copy)]
struct Fold<'a> {
    tables: Tables<'a>,
    position: Position,
    /// Whether a circle's row whose parent is missing is set aside, instead of making its part
    /// lose.
    orphan_rule: bool,
    writer: Writer<'a>,
    /// What has happened to the store since, if it is ahead.
    later: Option<&'a ValueLifetimes>,
    /// Where its accesses are noted, if undecided writes are concerned.
    footprint: Option<&'a WriteFootprint<'a>>,
    /// The instant at which the entry has retired rows, once that has applied.
    retired_at: Option<i64>,
}

impl<'a> Fold<'a> {
    /// The rules at this position.
    fn rules(&self) -> Result<circlestore_protocol::Rules> {
        self.tables.rules_at(self.position)
    }

    fn lost(&self) -> Lost<'a> {
        Lost(self.tables.connection())
    }

    /// Fails unless none of the writes that a part names can have lost in `audience`. `seen` is how
    /// far its author had seen that audience's losses while they were still undecided.
    fn check_dependencies(
        &self,
        device: DeviceId,
        part: &OpenedPart,
        audience: Audience,
        seen: u64,
    ) -> Result<()> {
        if part.after.is_empty() {
            return Ok(());
        }
        let before = Position(self.position.0.saturating_sub(1));
        // A tentative write goes by whatever records this device has. However old it is, its author
        // will hold it back until the writes that it names have their verdicts, so there is no
        // cause to hide it.
        let forgotten = match self.position {
            LATEST => LossPoint::default(),
            _ => self.lost().last_forgotten(
                audience,
                before,
                self.tables.catalog().schema().loss_window(),
            )?,
        };
        // The forgotten loss could be that of a write that it names, and then it would land on the
        // winner's row.
        if forgotten.length > seen {
            let detail = "it builds on a write whose verdict may be older than the loss window";
            return Err(Loss::DependsOnLostWrite.because(detail));
        }
        for &earlier in &part.after {
            if self
                .lost()
                .find(
                    audience,
                    device,
                    earlier,
                    forgotten.position.next()..=before,
                )?
                .is_some()
            {
                return Err(depends_on(earlier));
            }
        }
        Ok(())
    }

    /// The writes that a part names may have lost in the store, or in the part's own circle.
    fn check_all_dependencies(
        &self,
        write: &FoldInput<'_>,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<()> {
        self.check_dependencies(write.device, part, Audience::Store, part.losses_seen.store)?;
        if audience != Audience::Store {
            self.check_dependencies(write.device, part, audience, part.losses_seen.circle)?;
        }
        Ok(())
    }

    /// Whether a part that has lost, for whatever reason, builds on a write that has not applied. A withdrawn one names no other.
    fn lacks_an_earlier_write(
        &self,
        write: &FoldInput<'_>,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<bool> {
        Ok(!part.after.is_empty()
            && self.rules()?.conflicts_tell_of_lost_predecessors
            && (write.withdrawn
                || verdict(self.check_all_dependencies(write, audience, part))?.is_err()))
    }

    /// The part, unless readers of the store's format could not parse it.
    fn if_parsed<'p>(&self, part: Option<&'p OpenedPart>) -> Result<Option<&'p OpenedPart>> {
        let is_a_refill = part.is_some_and(|it| it.terms.purpose == crate::WritePurpose::Refill);
        let is_unknown = is_a_refill && !self.rules()?.rows_are_bounded
            || part.is_some_and(OpenedPart::has_additions)
                && !self.tables.rules_at(self.position)?.parts_have_additions
            || part.is_some_and(OpenedPart::has_handovers)
                && !self.rules()?.key_updates_carry_identity
            || part.is_some_and(|it| !it.terms.additions.carried_over.is_empty())
                && !self.rules()?.restores_carry_conflicts_over
            || part.is_some_and(|it| !it.terms.additions.seen.is_empty())
                && !self.rules()?.keys_have_holders
            || part.is_some_and(OpenedPart::tells_of_a_loss)
                && !self.rules()?.parts_tell_of_lost_writes
            || part.is_some_and(OpenedPart::has_missed_copies)
                && !self.rules()?.parts_tell_of_missed_copies
            || part.is_some_and(|it| it.settlement().is_some())
                && !self.rules()?.writes_settle_handovers
            || part.is_some_and(|it| !it.identities.is_empty())
                && !self.rules()?.rows_have_identities
            || part.is_some_and(|it| it.terms.purpose.archive_step().is_some())
                && !self.rules()?.rows_retire;
        let is_of_format_7 = part.is_some_and(|it| {
            matches!(
                it.terms.purpose,
                crate::WritePurpose::Undo(_) | crate::WritePurpose::Append(_)
            )
        });
        let is_unknown = is_unknown
            || is_of_format_7 && !self.tables.rules_at(self.position)?.deleted_rows_are_state;
        Ok(part.filter(|_| !is_unknown))
    }

    /// The part, unless it has lost whatever its changes are.
    fn admit<'p>(
        &self,
        write: &FoldInput<'_>,
        audience: Audience,
        part: Option<&'p OpenedPart>,
        store_part_lost: bool,
    ) -> Result<&'p OpenedPart> {
        let part = (self.if_parsed(part)?)
            .ok_or_else(|| Loss::Malformed.because("the part does not open or does not parse"))?;
        // One that has lost reads its mark too.
        if let Some(settlement) = part.settlement() {
            self.note_handover(settlement.id);
            self.make_way()?;
        }
        if write.withdrawn {
            return Err(part
                .withdrawn_for
                .unwrap_or(Loss::AnotherPartLost)
                .because("the write was withdrawn"));
        }
        if store_part_lost {
            return Err(Loss::AnotherPartLost.because("the write's store part lost"));
        }
        restored::check_padding(part, write.part_count)?;
        self.check_all_dependencies(write, audience, part)?;
        for position in part.terms.purpose.resolved() {
            self.note_conflicts(audience, position);
        }
        self.admit_archiving(write, audience, part)?;
        self.make_way()?;
        if (part.terms.undisputed).is_none_or(|it| it == crate::Undisputed::Nothing) {
            self.check_restorable(audience, part)?;
        }
        self.check_settlement(write, audience, part)?;
        Ok(part)
    }

    fn check_restorable(&self, audience: Audience, part: &OpenedPart) -> Result<()> {
        for &position in part.terms.purpose.restored() {
            if !self.tables.has_conflicts_at(audience, position)? {
                return Err(
                    Loss::AlreadyResolved.because("the conflicts that it restores are gone")
                );
            }
        }
        Ok(())
    }

    /// Writes one audience's changes, or none of them and fails with the rule that they break.
    fn apply(
        &self,
        audience: Audience,
        part: &OpenedPart,
        store_deaths: &[Gone],
    ) -> Result<Merged> {
        let part = &*self.under_this_schema(audience, part)?;
        self.write_merged(audience, part, |reach| {
            self.merge(audience, part, store_deaths, reach)
        })
    }

    /// Writes what `merge` makes of the rows, or nothing.
    fn write_merged(
        &self,
        audience: Audience,
        part: &OpenedPart,
        merge: impl Fn(&Reach) -> Result<Merged>,
    ) -> Result<Merged> {
        // What it will read is known only once it has read it. Each repeat follows the removal of
        // at least one later write, so the loop ends.
        loop {
            let reach = Reach::of(part);
            let merged = verdict(merge(&reach))?;
            if let Ok(merged) = &merged {
                self.note_edits(&merged.edits);
            }
            if self.make_way()? {
                continue;
            }
            let mut merged = merged.map_err(|failure| reach.blame(self, failure))?;
            if !merged.removed_keys.is_empty() {
                merged.removed = Some(self.remove_all(audience, &merged)?);
            }
            let Err(failure) = verdict(self.tables.write(&merged.edits))? else {
                return Ok(merged);
            };
            merged
                .removed
                .map_or(Ok(()), |it| self.tables.put_back(it))?;
            self.note_refusal(&merged.edits);
            if !self.make_way()? {
                return Err(reach.blame(self, failure));
            }
        }
    }

    /// One audience's rows after its changes and the same write's deaths in the store. Nothing is
    /// written.
    fn merge(
        &self,
        audience: Audience,
        part: &OpenedPart,
        store_deaths: &[Gone],
        reach: &Reach,
    ) -> Result<Merged> {
        let part = &*self.whole_changes(audience, part)?;
        let named = self.named_changes(audience, part)?;
        let mut undone = self.undone_changes(audience, part)?;
        undone.extend(self.unarchived_changes(audience, part)?);
        let mut merge = RowMerge::new(self.judging(part), audience, part, reach)?;
        let changes = part
            .changes
            .iter()
            .chain(named.iter().flatten().map(|it| &it.0))
            .chain(undone.iter().map(|it| &it.change));
        changes
            .filter_map(|change| self.tables.catalog().schema().table(change.table()))
            .try_for_each(|table| merge.permit_table(table))?;
        (part.changes_and_reads().zip(part.identities.changes.iter()))
            .try_for_each(|((change, read), it)| merge.apply((change, it), Source::Writer, read))?;
        (part.changes.iter().zip(&part.terms.additions.expected))
            .try_for_each(|(change, expected)| merge.check_expected(change, expected))
            .map_err(|error| settling::explain_expectation(part, error))?;
        for (index, change) in (part.changes.len()..).zip(&named) {
            if let Some((change, source, identity)) = change {
                merge.apply(
                    (change, identity),
                    *source,
                    part.terms.reads.get(index).unwrap_or(&Vec::new()),
                )?;
            }
        }
        (undone.into_iter())
            .try_for_each(|it| merge.apply((&it.change, &it.identity), it.source, &it.read))?;
        merge.follow_handovers(part)?;
        merge.follow_new_keys(part)?;
        merge.note_missed_copies(part)?;
        merge.permit_new_parents()?;
        merge.settle_references(store_deaths)?;
        merge.check_values_taken_over(&part.terms.additions.handovers)?;
        merge.conflicts.extend(self.carried_over(audience, part)?);
        merge.conflicts.extend(self.overtaken(part));
        merge.permit_resolving(&part.terms)?;
        let merged = self.finish(merge, part)?;
        self.check_retired(audience, part, &merged)?;
        Ok(merged)
    }

    /// The merged rows, if each keeps the rules that SQLite does not check.
    fn finish(&self, mut merge: RowMerge<'_>, part: &OpenedPart) -> Result<Merged> {
        let reasserted = merge.reasserted_references(part)?;
        let merged = Merged {
            reasserted,
            identified: merge.identified()?,
            ..merge.finish()
        };
        merged.edits.iter().try_for_each(|edit| {
            self.check_not_null(edit)
                .and_then(|()| self.check_size(edit, &part.terms.purpose))
        })?;
        Ok(merged)
    }

    /// The shown circles that have a row which references one of these store values. The store's
    /// part has put those values in the footprint.
    fn circles_reached_by(&self, store_deaths: &[Gone]) -> Result<BTreeSet<Audience>> {
        let mut circles = BTreeSet::new();
        let holds = |it: &&Gone| {
            self.tables
                .catalog()
                .reference(it.reference)
                .holds_at(self.position)
        };
        for gone in store_deaths.iter().filter(holds) {
            circles.extend(
                self.tables
                    .circles_of_children(gone.reference, &gone.values)?
                    .into_iter()
                    .map(Audience::Circle),
            );
        }
        Ok(circles)
    }
}

fn depends_on(earlier: WriteId) -> Error {
    Loss::DependsOnLostWrite.because(format!("it builds on write {earlier}, which lost"))
}

/// Tells a broken rule, which is a verdict, from a failure of this device, which must never become
/// one.
fn verdict<T>(result: Result<T>) -> Result<Result<T, LossDetail>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(Error::Rule(failure)) => Ok(Err(failure)),
        Err(error) => Err(error),
    }
}
