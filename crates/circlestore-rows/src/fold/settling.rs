//! Parts that [settle a hand-over](crate::Settlement): each applies once, and an acceptance only as its author has signed it.

use circlestore_protocol::Audience;

use super::{Fold, FoldInput, confirmed::Confirmed, permission::Writer};
use crate::{
    Acceptance, Error, HandoverId, Loss, OpenedPart, Result, RowChange, Settling, WritePurpose,
    settlement::Fact, state::conflicts::Conflict,
};

impl<'a> Fold<'a> {
    /// Fails unless the writer may settle the hand-over that the part names, and nobody has.
    pub(super) fn check_settlement(
        &self,
        write: &FoldInput<'_>,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<()> {
        let Some(settlement) = part.settlement() else {
            return Ok(());
        };
        if part.terms.purpose != WritePurpose::Edit
            || settlement.way == Settling::Dismissal && !part.changes.is_empty()
        {
            return Err(Loss::Malformed.because("it does more than settle a hand-over"));
        }
        if self.tables.has_forestalled(audience, settlement)? {
            let why = "the hand-over has been accepted, dismissed or retried already";
            return Err(Loss::AlreadyResolved.because(why));
        }
        self.check_settler(write, audience, part)
    }

    /// The same, whether or not anybody has.
    pub(super) fn check_settler(
        &self,
        write: &FoldInput<'_>,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<()> {
        let Some(settlement) = part.settlement() else {
            return Ok(());
        };
        let is_permitted = match &settlement.way {
            Settling::Retry => self.writer.user == settlement.id.author,
            // Outsiders cannot tell who manages the circle. Only its members were sent the signature.
            Settling::Acceptance(_) if audience == Audience::Store && write.is_spanning() => true,
            Settling::Acceptance(_) | Settling::Dismissal => self.manages(audience)?,
        };
        if !is_permitted {
            let why = "only a circle's managers settle its hand-overs, and only admins the store's";
            return Err(Loss::NotPermitted.because(why));
        }
        (settlement.acceptance()).map_or(Ok(()), |it| {
            self.check_acceptance((settlement.id, it), audience, part)
        })
    }

    fn check_acceptance(
        &self,
        (id, acceptance): (HandoverId, &Acceptance),
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<()> {
        let (signed, catalog) = (&acceptance.signed, self.tables.catalog());
        let keys = acceptance.pedigree.keys();
        if !keys.is_some_and(|it| it.signed(signed.statement(id, audience), signed.signature))
            || !(self.writer.rosters).is_device_of(id.author, &acceptance.pedigree, self.position)
        {
            return Err(Loss::NotPermitted.because("no device of its author's has signed it"));
        }
        // No conversion reaches what it has kept for the conflicts.
        let mut rewrites = catalog.schema().rewrites().iter();
        if rewrites.any(|it| acceptance.drafted_for < it.position && it.position <= self.position) {
            let why = "a migration has come since the hand-over was accepted";
            return Err(Loss::SchemaChanged.because(why));
        }
        for (change, read) in part.changes_and_reads() {
            let (table, _) = self.check_shape(audience, change)?;
            // Any member could make the others. A delete may cascade into rows that only their author may delete.
            let needs_her_rights = table.rules_at(self.position).author.is_some()
                || matches!(change, RowChange::Delete { .. });
            let positions = (signed.made_for, self.position);
            let facts = || {
                Fact::all_of(
                    (table, catalog.defaults(table.id)),
                    (change, read),
                    positions,
                )
            };
            if needs_her_rights
                && (facts().iter()).any(|it| signed.facts.binary_search(it).is_err())
            {
                return Err(Loss::NotPermitted.because(format!(
                    "a change to {} is not as its author has signed it, perhaps because a migration has converted it",
                    table.name
                )));
            }
        }
        (acceptance.overtaken.iter()).try_for_each(|it| self.check_shape(audience, it).map(drop))
    }

    /// The fold that judges a part's changes. Those of an acceptance are its author's, as a plain member.
    pub(super) fn judging(&self, part: &OpenedPart) -> Fold<'a> {
        let Some(accepted) = part.settlement().filter(|it| it.acceptance().is_some()) else {
            return *self;
        };
        let writer = Writer {
            user: accepted.id.author,
            is_admin: false,
            may_manage: false,
            ..self.writer
        };
        Fold { writer, ..*self }
    }

    /// The conflicts that an acceptance leaves when it applies.
    pub(super) fn overtaken(&self, part: &OpenedPart) -> Vec<Conflict> {
        let (schema, error) = (
            self.tables.catalog().schema(),
            Loss::ChangedSinceRead.name(),
        );
        let changes = part.acceptance().into_iter().flat_map(|it| &it.overtaken);
        let conflict = |it| Conflict::of_change(schema, self.position, it, &Vec::new(), error);
        changes.map(conflict).collect()
    }
}

/// An acceptance expects the values that it replaces, as a converted write does, but for another reason.
pub(super) fn explain_expectation(part: &OpenedPart, error: Error) -> Error {
    match error {
        Error::Rule(it) if it.loss == Loss::SchemaChanged && part.acceptance().is_some() => {
            Loss::ChangedSinceRead.because("a row has changed since the hand-over was accepted")
        }
        other => other,
    }
}

impl Confirmed<'_> {
    /// Follows a part that has applied.
    pub(super) fn mark_settled(&mut self, audience: Audience, part: &OpenedPart) -> Result<()> {
        let Some(settlement) = part.settlement() else {
            return Ok(());
        };
        let place = (audience, self.origin.position);
        let revision = self.fold.tables.mark_settled(place, settlement)?;
        self.digests.of(audience).follow_version(&revision);
        Ok(())
    }

    /// Follows a part that has lost, and returns whether its changes are to be kept as conflicts. Those can be restored,
    /// so a retry that leaves any has settled its hand-over, and a repeat leaves none.
    pub(super) fn settle_by_conflicts(
        &mut self,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<bool> {
        let Some(settlement) = part.settlement() else {
            return Ok(true);
        };
        if settlement.is_a_decision() || self.fold.tables.has_forestalled(audience, settlement)? {
            return Ok(false);
        }
        if self.origin.author == settlement.id.author {
            self.mark_settled(audience, part)?;
        }
        Ok(true)
    }
}
