//! Refusing a cascade by which any user could remove circles' rows that their write rules protect.
//!
//! A delete in the store cannot be refused for a row that its author cannot see. So the parent's own delete rule is
//! all that guards such a row. A text's author is refused a new such cascade. A schema from before format 9 may have one
//! already, and there the fold leaves the parent's deletes to admins until a migration accepts it.

use std::collections::BTreeSet;

use super::{
    LATEST, OnDelete, ReferenceKind, Roles, Schema, SchemaErrors, TableId, migrate::has_comment,
    parse::source::SchemaSource, problem::Problem, report::ProblemReport,
};

/// In a comment, anywhere in a schema or a migration.
const CONSENT: &str = "sets aside: protected rows";

/// What ends a text in the schema's history if it has that comment. The history keeps no other.
const RECORDED_CONSENT: &str = "/* sets aside: protected rows */";

pub(super) fn consent_in(sql: &str, source: &SchemaSource) -> Option<String> {
    has_comment(sql, source, CONSENT).then(|| RECORDED_CONSENT.into())
}

impl Schema {
    /// Checks a schema file that is to start a store: as [`Self::check`] after [`Self::flatten`], and for what only
    /// its author is held to.
    pub fn check_new(sql: &str) -> Result<Self, SchemaErrors> {
        let schema = Self::check(&Self::flatten(sql))?;
        schema.check_exposes_no_protected_rows(&Self::default(), sql)?;
        Ok(schema)
    }

    /// Checks the latest text, which is `sql` and was made on top of `before`.
    pub(crate) fn check_exposes_no_protected_rows(
        &self,
        before: &Self,
        sql: &str,
    ) -> Result<(), SchemaErrors> {
        let mut report = ProblemReport::default();
        for &(parent, child) in self.exposed_tables().difference(&before.exposed_tables()) {
            let problem = Problem::ExposesProtectedRows(self[parent].name.clone());
            report.add_in(0, &self[child], None, problem);
        }
        if !report.is_clean() && has_comment(sql, &SchemaSource::new(sql), CONSENT) {
            return Ok(());
        }
        report.conclude(sql)
    }

    /// The tables of the store whose deletes would reach protected rows, although no text has accepted that.
    pub(crate) fn guarded_parents(&self) -> BTreeSet<TableId> {
        match (self.history.iter()).any(|(_, text)| text.ends_with(RECORDED_CONSENT)) {
            true => BTreeSet::new(),
            false => self.exposed_tables().into_iter().map(|it| it.0).collect(),
        }
    }

    /// Each table of the store from which someone who is no admin may delete, with each protected table of circles'
    /// rows that this cascades into.
    fn exposed_tables(&self) -> BTreeSet<(TableId, TableId)> {
        let mut exposed = BTreeSet::new();
        let is_open =
            |id: TableId, is_author| self[id].rules().let_delete(Roles::default(), |_| is_author);
        for parent in self.tables.iter().filter(|it| is_open(it.id, true)) {
            // The first step crosses into a circle, and the others stay there. Within the store each step is judged as
            // the writer's own delete.
            let (mut reached, mut due) = (BTreeSet::new(), vec![(parent, true)]);
            while let Some((table, is_in_the_store)) = due.pop() {
                for (child, reference) in self.children(table) {
                    let leads_into_a_circle = child.audience.is_some()
                        && match reference.kind {
                            ReferenceKind::SameAudience => !is_in_the_store,
                            ReferenceKind::Crossing => is_in_the_store,
                            ReferenceKind::ByValue(_) => {
                                !is_in_the_store || table.holds_store_rows()
                            }
                        };
                    if leads_into_a_circle
                        && reference.on_delete == OnDelete::Cascade
                        && reference.holds_at(LATEST)
                        && reached.insert(child.id)
                    {
                        due.push((child, false));
                    }
                }
            }
            reached.retain(|&id| !is_open(id, false));
            exposed.extend(reached.into_iter().map(|child| (parent.id, child)));
        }
        exposed
    }
}
