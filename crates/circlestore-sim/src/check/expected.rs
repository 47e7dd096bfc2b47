//! What every reader must hold at each position.
//!
//! One oracle is given the store's parts and nothing else, so its verdicts are an outsider's. A
//! second also holds every circle. If it cannot follow the first, then a hidden row has vetoed
//! something.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use circlestore::{Audience, DeviceId, UserId, Value, WriteId};
use circlestore_protocol::{Hash, Migration};
use circlestore_rows::{OpenedPart, RowChange, WritePurpose};

use super::{
    identities::{GONE, Meanings, ModelIdentities},
    losses::Losses,
    numbering::{Numbering, Stranded},
    oracle::{Effect, Oracle},
    permissions::ModelWriter,
    resolutions::KeptRow,
    returns::Taken,
    rewrites::{ModelRewrite, ModelRewrites},
    undos::{ModelRecords, ShownRecord},
    versions::ModelVersions,
};
use crate::{
    catalog::{ModelCatalog, ModelRow, ModelTable},
    violation::{Checked, ensure, violation},
};

/// A write in the log, opened.
#[derive(Clone)]
pub struct Opened {
    pub author: DeviceId,
    pub id: WriteId,
    pub by_admin: bool,
    /// If it is the log's latest entry: whether it may erase nothing in circles, for want of consent.
    pub needs_consent: bool,
    /// Its user's id, and the audiences that she managed.
    pub user: String,
    pub manages: BTreeSet<Audience>,
    /// The former rows that it takes back from conflicts, and those that it takes away with them.
    pub returned: BTreeMap<Audience, Vec<KeptRow>>,
    pub discarded: BTreeMap<Audience, Vec<KeptRow>>,
    /// The conflicts that a restore leaves out, and must keep as its own.
    pub carried_over: Vec<(Audience, Owed)>,
    pub withdrawn: bool,
    /// `None` is a part that does not open or parse, or whose epoch was given up.
    pub parts: BTreeMap<Audience, Option<OpenedPart>>,
    /// How many writes each of their audiences has had, with this one.
    pub lengths: BTreeMap<Audience, u64>,
    /// The table and content of the rows that a restore names instead of carrying.
    pub named_rows: BTreeMap<Audience, Vec<[String; 2]>>,
    /// The records that an undo names. `None` is one that no app was shown.
    pub undone: BTreeMap<Audience, Vec<Option<ShownRecord>>>,
    /// Set if it is an admin's migration.
    pub migration: Option<Migration>,
    /// Whether it is in a format in which a migration must name the schema that it was written for.
    pub is_chained: bool,
}

#[derive(Clone)]
pub struct ExpectedState {
    pub catalog: Rc<ModelCatalog>,
    pub rows: Rc<BTreeSet<ModelRow>>,
    /// The tables whose write rules are off, by their first names.
    pub unruled: BTreeSet<String>,
}

/// The kinds of row in `circlestore_conflicts`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConflictKind {
    Lost,
    RowDeleted,
    ParentDeleted,
    /// `TableDropped` or `ColumnDropped`.
    Dropped,
    /// Any that a migration leaves when it applies.
    SetAside,
}

/// Something that an audience's conflicts must keep, and the texts that its content must hold.
#[derive(Debug, Clone)]
pub struct Owed {
    pub kind: ConflictKind,
    pub texts: Vec<String>,
}

/// Whether each part applied.
pub type ExpectedVerdicts = BTreeMap<Audience, bool>;

pub struct Expected {
    outsider: Oracle,
    pub(super) insider: Oracle,
    pub numbering: Numbering,
    /// The numbering after each migration, since conflicts keep the names of their time.
    pub(super) numberings: BTreeMap<u64, Numbering>,
    /// The schema's head after each migration that has applied, by its position.
    pub(super) heads: BTreeMap<u64, Hash>,
    versions: ModelVersions,
    pub(super) identities: ModelIdentities,
    pub(super) rewrites: ModelRewrites,
    /// The paths that rewrites have led to, for the diary.
    pub events: Vec<&'static str>,
    pub(super) losses: Losses,
    /// The state after each position that changed it.
    states: BTreeMap<u64, ExpectedState>,
    pub owed: BTreeMap<(u64, Audience), Vec<Owed>>,
    /// The changes that a lost part has left in the conflicts, in their order there.
    pub(super) lost_changes: BTreeMap<(u64, Audience), Vec<RowChange>>,
    /// Where rows went that may or may not have been set aside.
    pub(super) may_keep: BTreeSet<(u64, Audience)>,
    /// The position of the write that took each place's conflicts away.
    pub(super) resolved: BTreeMap<(u64, Audience), u64>,
    pub(super) records: ModelRecords,
    /// By the position of the delete, and the circle.
    pub(super) taken: BTreeMap<(u64, Audience), Taken>,
    /// The position from which the store has format 6.
    pub format_6_from: Option<u64>,
    pub orphans: usize,
    /// How many parts of applied writes were set aside because a rewrite had overtaken them.
    pub spared: usize,
    pub merged_inserts: usize,
}

impl Expected {
    pub fn new(schema: &str, first_rows: &str) -> Checked<Self> {
        let (outsider, insider) = (Oracle::new(schema)?, Oracle::new(schema)?);
        outsider.connection.execute_batch(first_rows)?;
        insider.connection.execute_batch(first_rows)?;
        let states: BTreeMap<_, _> = [(
            0,
            ExpectedState {
                catalog: outsider.catalog.clone(),
                rows: outsider.rows()?.into(),
                unruled: BTreeSet::new(),
            },
        )]
        .into();
        let identities = ModelIdentities::new(&Numbering::new(&outsider.catalog), &states[&0]);
        Ok(Self {
            numbering: Numbering::new(&outsider.catalog),
            numberings: [(0, Numbering::new(&outsider.catalog))].into(),
            heads: BTreeMap::new(),
            versions: ModelVersions::default(),
            identities,
            rewrites: ModelRewrites::default(),
            events: Vec::new(),
            outsider,
            insider,
            states,
            losses: Losses::new(schema),
            owed: BTreeMap::new(),
            lost_changes: BTreeMap::new(),
            may_keep: BTreeSet::new(),
            resolved: BTreeMap::new(),
            records: ModelRecords::default(),
            taken: BTreeMap::new(),
            format_6_from: None,
            orphans: 0,
            spared: 0,
            merged_inserts: 0,
        })
    }

    pub fn at(&self, position: u64) -> &ExpectedState {
        self.states
            .range(..=position)
            .next_back()
            .map(|(_, state)| state)
            .expect("position 0 has a state")
    }

    /// The state at a position, and each later one.
    pub fn since(&self, position: u64) -> impl Iterator<Item = &ExpectedState> {
        let later = self.states.range(position + 1..).map(|(_, state)| state);
        [self.at(position)].into_iter().chain(later)
    }

    pub fn has_migrated(&self) -> bool {
        !self.heads.is_empty()
    }

    pub fn add_circle(&self, circle: Audience) -> Checked {
        Ok(self.insider.add_circle(circle)?)
    }

    pub fn add_user(&mut self, user: UserId) -> Checked {
        self.outsider.add_user(user)?;
        Ok(self.insider.add_user(user)?)
    }

    pub fn decide(&mut self, position: u64, write: &Opened) -> Checked<ExpectedVerdicts> {
        for oracle in [&mut self.outsider, &mut self.insider] {
            oracle.numbering = self.numbering.clone();
            oracle.is_in_format_6 = self.format_6_from.is_some_and(|from| from <= position);
        }
        let overtaken = self.overtaken_parts(write);
        let mut unconvertible = self.rewrites.unconverted_parts(write);
        if !unconvertible.is_empty() {
            self.events.push("late write that is not converted");
        }
        unconvertible.extend(self.unmergeable_parts(write)?);
        let mut spelled_out = self.spelled_out(write);
        let own_undos = self.spell_out_undos(position, &mut spelled_out);
        let meanings = self
            .identities
            .meanings(&self.numbering, write, &spelled_out);
        let write = &spelled_out;
        let rewrite = write
            .migration
            .as_ref()
            .and_then(|it| ModelRewrite::of(&it.ddl));
        let (mut translated, stranded) = self.numbering.translate(write);
        let (mut verdicts, effect) = match &write.migration {
            Some(migration @ Migration { ddl, terms, .. }) => {
                let head = self.heads.values().next_back().copied().unwrap_or_default();
                let destroy = &terms.destroys();
                let applies = match &rewrite {
                    _ if write.is_chained && terms.follows() != Some(head) => {
                        self.events.push("migration for another schema");
                        false
                    }
                    _ if *destroy && write.needs_consent => false,
                    Some(rewrite) => self.rewrite(position, rewrite, *destroy)?,
                    None if ddl.contains("INTO endless") => {
                        self.events.push("migration that would never end");
                        false
                    }
                    None => {
                        let is_allowed = *destroy || !self.drops_in_circles(ddl);
                        is_allowed && self.outsider.migrate(ddl)? && self.insider.migrate(ddl)?
                    }
                };
                if applies {
                    let anchor = migration.anchor(head, Default::default());
                    self.heads.insert(position, anchor.head());
                }
                self.numbering.follow(&self.outsider.catalog);
                self.numberings.insert(position, self.numbering.clone());
                ([(Audience::Store, applies)].into(), Effect::default())
            }
            None => {
                let mut writer = ModelWriter {
                    user: write.user.clone(),
                    is_admin: write.by_admin,
                    manages: write.manages.clone(),
                    returned: self.inserts_of(write, &write.returned),
                    discarded: self.inserts_of(write, &write.discarded),
                };
                let used = self.leave_out_deleted_since((write, &mut translated), &mut writer);
                for (audience, part) in self.numbering.translate(&own_undos).0.parts {
                    let returned = writer.returned.entry(audience).or_default();
                    returned.extend(part.into_iter().flat_map(|it| it.changes));
                }
                let mut left = self.without_stale_parts(position, (write, &meanings), &translated);
                left.parts
                    .extend(unconvertible.into_iter().map(|it| (it, None)));
                self.misdirect(position, &meanings, &mut left, &mut writer);
                (self.outsider.writer, self.insider.writer) = (writer.clone(), writer.clone());
                let decided = self.decide_parts(position, &left)?;
                self.follow_undos(
                    position,
                    (&translated, &meanings, &writer),
                    &used,
                    &decided.0,
                );
                for oracle in [&self.outsider, &self.insider] {
                    self.events.extend(oracle.refusals.take());
                }
                decided
            }
        };
        if verdicts.values().any(|applied| *applied) {
            let mut rows = self.insider.rows()?;
            if verdicts.get(&Audience::Store) == Some(&true) {
                rows.retain(|row| row.audience != Audience::Store);
                rows.extend(self.outsider.rows()?);
            }
            self.states.insert(
                position,
                ExpectedState {
                    catalog: self.outsider.catalog.clone(),
                    rows: rows.into(),
                    unruled: self.outsider.unruled.clone(),
                },
            );
        }
        let mut applied = write.clone();
        applied
            .parts
            .retain(|it, _| verdicts.get(it) == Some(&true));
        let after = self.at(position).clone();
        let passed =
            self.identities
                .follow(&self.numbering, (position, &applied), &meanings, &after);
        self.events.extend(
            passed
                .first()
                .map(|_| "key passed to another row within one write"),
        );
        self.follow_resolutions(position, write, &verdicts);
        let store_part_holds = verdicts.get(&Audience::Store) != Some(&false);
        let spared = overtaken
            .into_iter()
            .filter(|it| store_part_holds && !verdicts[it]);
        let spared: Vec<_> = spared.collect();
        self.owe_losses(position, write, &verdicts, &spared);
        if let Some(rewrite) = rewrite.filter(|_| verdicts[&Audience::Store]) {
            self.owe_set_aside(position, &rewrite);
        }
        if write.migration.is_none() {
            let (before, after) = (self.at(position - 1).clone(), self.at(position).clone());
            self.versions
                .follow(&self.numbering, write.id, &before, &after);
            self.owe_stranded(position, stranded, &verdicts);
            self.note_taken(position, &effect.settled);
            self.owe_casualties(position, &translated, &verdicts, effect);
            if verdicts.get(&Audience::Store) == Some(&true) {
                let before = self.at(position).clone();
                self.return_with_parents(position, &translated)?;
                let after = self.at(position).clone();
                self.versions
                    .follow(&self.numbering, write.id, &before, &after);
            }
        }
        self.spared += spared.len();
        for circle in spared {
            self.events
                .push("spanning write overtaken by a rewrite: part set aside");
            verdicts.insert(circle, true);
        }
        Ok(verdicts)
    }

    /// Takes the circles' rows at a position from the oracle again.
    pub(super) fn note_state(&mut self, position: u64) -> Checked<ExpectedState> {
        let state = ExpectedState {
            rows: self.insider.rows()?.into(),
            ..self.at(position).clone()
        };
        self.states.insert(position, state.clone());
        Ok(state)
    }

    /// Turns the write away from the rows that have taken keys unseen by its author.
    fn misdirect(
        &mut self,
        position: u64,
        meanings: &Meanings,
        write: &mut Opened,
        writer: &mut ModelWriter,
    ) {
        let now = (&self.numbering, &self.at(position).clone());
        for (&audience, part) in &mut write.parts {
            if let Some(part) = part
                && self
                    .identities
                    .misdirect(now, (audience, meanings), &mut part.changes)
            {
                self.events
                    .push("write to a key that has passed to another row");
                let returned = writer.returned.entry(audience).or_default();
                self.identities
                    .misdirect(now, (audience, meanings), returned);
            }
        }
    }

    /// The audiences in which a late insert meets a row, and would have to be merged with a value that a
    /// migration has converted. Such a part loses.
    fn unmergeable_parts(&self, write: &Opened) -> Checked<Vec<Audience>> {
        let inserts = super::rewrites::inserts_that_cannot_merge(write);
        let mut audiences = Vec::new();
        for (audience, part) in self.numbering.translate(&inserts).0.parts {
            if let Some(mut part) = part.filter(|_| self.insider.is_in_format_6)
                && self.insider.merge_inserts(audience, &mut part)? > 0
            {
                audiences.push(audience);
            }
        }
        Ok(audiences)
    }

    /// The circles whose parts may be set aside and may not lose, since the write spans and was made
    /// before a migration rewrote circles' rows.
    fn overtaken_parts(&self, write: &Opened) -> Vec<Audience> {
        let circles = write
            .parts
            .keys()
            .filter(|it| write.parts.len() > 1 && it.circle().is_some());
        let admitted = circles.filter_map(|circle| self.admitted(write, *circle));
        let overtaken = admitted.filter(|(_, part)| self.rewrites.has_overtaken(part));
        overtaken.map(|(circle, _)| circle).collect()
    }

    /// Whether the migration applies. An outsider decides, and no circle may then object.
    fn rewrite(&mut self, position: u64, rewrite: &ModelRewrite, destroy: bool) -> Checked<bool> {
        if !self.outsider.rewrite(rewrite, destroy)? {
            self.events.push("rewrite that loses");
            return Ok(false);
        }
        let applies = self.insider.rewrite(rewrite, destroy)?;
        ensure!(
            applies,
            Agreement,
            "a hidden row forbids the migration at {position}"
        );
        self.rewrites.push(position, rewrite, &self.numbering);
        self.numbering.keep_definition_of(rewrite.table);
        self.events.push(if rewrite.is_delete() {
            "migration that deletes"
        } else {
            "rebuild"
        });
        Ok(true)
    }

    /// Every row that a migration takes away is kept, but for the one that it deletes by name.
    fn owe_set_aside(&mut self, position: u64, rewrite: &ModelRewrite) {
        let (before, after) = (self.at(position - 1).clone(), self.at(position).clone());
        let left: BTreeSet<_> = after.rows.iter().map(ModelRow::key).collect();
        let named = rewrite.deleted_row(&before.rows);
        for row in before
            .rows
            .iter()
            .filter(|it| !left.contains(&it.key()) && Some(*it) != named)
        {
            self.events.push("row set aside by a migration");
            self.owe(
                position,
                row.audience,
                ConflictKind::SetAside,
                texts_in(row),
            );
        }
        if rewrite.is_delete() {
            let id = WriteId(position.to_be_bytes());
            self.versions.follow(&self.numbering, id, &before, &after);
        }
    }

    fn drops_in_circles(&self, ddl: &str) -> bool {
        self.outsider
            .catalog
            .tables
            .iter()
            .filter(|table| table.in_circles)
            .any(|ModelTable { name, .. }| {
                ddl == format!("DROP TABLE {name}")
                    || ddl.starts_with(&format!("ALTER TABLE {name} DROP "))
            })
    }

    /// A part that insists on what has changed loses, as one that does not open does.
    fn without_stale_parts(
        &self,
        position: u64,
        (write, meanings): (&Opened, &Meanings),
        translated: &Opened,
    ) -> Opened {
        let is_another = |place: &_| self.identities.misses(meanings, place);
        let (mut left, now) = (translated.clone(), (&self.numbering, self.at(position)));
        for (&audience, part) in &write.parts {
            let is_guarded = write.parts.len() > 1 && audience != Audience::Store;
            if part.as_ref().is_some_and(|part| {
                self.versions
                    .is_stale(now, (audience, part), is_guarded, is_another)
            }) {
                left.parts.insert(audience, None);
            }
        }
        left
    }

    fn decide_parts(&self, position: u64, write: &Opened) -> Checked<(ExpectedVerdicts, Effect)> {
        let spans = write.parts.len() > 1;
        let mut winners = Vec::new();
        if let Some(store) = self.admitted(write, Audience::Store)
            && (write.by_admin || !self.outsider.needs_an_admin(store.1)?)
            && self.outsider.apply(&[store], false)?.is_some()
        {
            winners.push(store);
        }
        let store = winners.clone();
        let circles = write
            .parts
            .keys()
            .filter(|audience| **audience != Audience::Store);
        let store_part_lost = store.is_empty() && write.parts.contains_key(&Audience::Store);
        for circle in circles
            .filter(|_| !store_part_lost)
            .filter_map(|circle| self.admitted(write, *circle))
        {
            if self
                .insider
                .would_apply(&[&store[..], &[circle]].concat(), spans)?
            {
                winners.push(circle);
            }
        }
        let effect = self.insider.apply(&winners, spans)?.ok_or_else(|| {
            violation!(
                Agreement,
                "the write at {position} applies for an outsider, but a hidden row forbids it"
            )
        })?;
        let applied = |audience: &Audience| winners.iter().any(|(winner, _)| winner == audience);
        Ok((
            write
                .parts
                .keys()
                .map(|audience| (*audience, applied(audience)))
                .collect(),
            effect,
        ))
    }

    /// The audience's part, unless it has lost whatever its changes are.
    fn admitted<'a>(
        &self,
        write: &'a Opened,
        audience: Audience,
    ) -> Option<(Audience, &'a OpenedPart)> {
        let part = write.parts.get(&audience)?.as_ref()?;
        let falls = self.losses.names_a_loser(write.author, audience, part)
            || self.losses.is_too_old(audience, part);
        (!write.withdrawn && !falls && !self.comes_too_late(audience, part))
            .then_some((audience, part))
    }

    fn owe_losses(
        &mut self,
        position: u64,
        write: &Opened,
        verdicts: &ExpectedVerdicts,
        spared: &[Audience],
    ) {
        for (&audience, part) in write
            .parts
            .iter()
            .filter(|(audience, _)| !verdicts[audience])
        {
            let is_spared = spared.contains(&audience);
            if !is_spared {
                self.losses.note(position, write, audience);
            }
            let is_kept = |part: &OpenedPart| match part.terms.purpose {
                WritePurpose::Edit | WritePurpose::Refill => true,
                WritePurpose::Move
                | WritePurpose::Restore(None)
                | WritePurpose::Undo(_)
                | WritePurpose::Archive(_)
                | WritePurpose::Append(_) => is_spared,
                WritePurpose::Dismiss(_) | WritePurpose::Restore(Some(_)) => false,
            };
            if !part.as_ref().is_none_or(is_kept) {
                continue;
            }
            let changes = part.as_ref().map(changes_meant);
            let changes = changes.unwrap_or_default();
            let mut texts: Vec<_> = changes.iter().map(texts_of).collect();
            if !is_spared {
                self.lost_changes.insert((position, audience), changes);
            }
            texts.resize(texts.len().max(1), Vec::new());
            texts
                .into_iter()
                .for_each(|texts| self.owe(position, audience, ConflictKind::Lost, texts));
        }
    }

    fn owe_stranded(&mut self, position: u64, stranded: Stranded, verdicts: &ExpectedVerdicts) {
        for (audience, changes) in stranded
            .into_iter()
            .filter(|(audience, _)| verdicts[audience])
        {
            changes.iter().for_each(|change| {
                self.owe(position, audience, ConflictKind::Dropped, texts_of(change))
            });
        }
    }

    /// Where a circle's own part deletes, its writer may have meant any row that went. Elsewhere
    /// each must be kept.
    fn owe_casualties(
        &mut self,
        position: u64,
        write: &Opened,
        verdicts: &ExpectedVerdicts,
        effect: Effect,
    ) {
        self.orphans += effect.orphans;
        self.merged_inserts += effect.merged_inserts;
        for (audience, change) in &effect.missed {
            self.owe(
                position,
                *audience,
                ConflictKind::RowDeleted,
                texts_of(change),
            );
        }
        let changes = |audience| {
            let part = write.parts.get(&audience).filter(|_| verdicts[&audience]);
            part.into_iter().flatten().flat_map(|part| &part.changes)
        };
        let deletes =
            |audience| changes(audience).any(|change| matches!(change, RowChange::Delete { .. }));
        let (before, after) = (
            self.at(position - 1).rows.clone(),
            self.at(position).rows.clone(),
        );
        let left: BTreeSet<_> = after.iter().map(ModelRow::key).collect();
        for row in before
            .iter()
            .chain(&effect.inserted)
            .filter(|row| !left.contains(&row.key()))
        {
            self.may_keep.insert((position, row.audience));
            // A row that an applied write wrote is in its table, or is kept. Nobody means to delete it.
            let is_written = effect.written.iter().any(|it| it.key() == row.key());
            if is_written || row.audience != Audience::Store && !deletes(row.audience) {
                let is_untouched = changes(row.audience).next().is_none();
                let texts = if is_untouched {
                    texts_in(row)
                } else {
                    vec![row.id.trim_matches('\'').to_owned()]
                };
                self.owe(position, row.audience, ConflictKind::ParentDeleted, texts);
            }
        }
    }

    fn owe(&mut self, position: u64, audience: Audience, kind: ConflictKind, texts: Vec<String>) {
        self.owed
            .entry((position, audience))
            .or_default()
            .push(Owed { kind, texts });
    }
}

fn texts_of(change: &RowChange) -> Vec<String> {
    let values: Vec<&Value> = match change {
        RowChange::Insert { values, .. } | RowChange::Delete { key: values, .. } => {
            values.iter().collect()
        }
        RowChange::Update { key, values, .. } => key
            .iter()
            .chain(values.iter().map(|(_, value)| value))
            .collect(),
    };
    values
        .into_iter()
        .filter_map(Value::as_text)
        .map(|it| it.trim_end_matches(GONE).to_owned())
        .collect()
}

/// What a part's conflicts are to keep. The story of late writes checks that a retry of them does what its author did.
fn changes_meant(part: &OpenedPart) -> Vec<RowChange> {
    let additions = &part.terms.additions;
    let own = (0..)
        .zip(&part.changes)
        .filter(|it| !additions.implied.contains(&it.0));
    let meant = additions.meant.iter().map(|it| &it.0);
    own.map(|it| it.1).chain(meant).cloned().collect()
}

/// A circle row's texts, after its audience.
fn texts_in(row: &ModelRow) -> Vec<String> {
    let values: Vec<serde_json::Value> = serde_json::from_str(&row.values).unwrap_or_default();
    values
        .iter()
        .skip(1)
        .filter_map(|value| value.as_str().map(str::to_owned))
        .collect()
}
