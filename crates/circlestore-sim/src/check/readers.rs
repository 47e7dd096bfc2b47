//! What a device shows its app, read with SQL and held against the oracle and against every other
//! device.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, AudienceState, Device, Status};
use circlestore_protocol::Hash;

use super::{
    Checker,
    expected::{ConflictKind, Expected},
    members::STILL,
};
use crate::{
    catalog::{ModelCatalog, ModelRow, select, texts},
    violation::{Checked, ensure, violation},
};

/// An error, and the rest of its row of `circlestore_conflicts`.
type ObservedConflict = (String, String);

/// What the first reader to be looked at held, for each position and audience.
#[derive(Default)]
pub struct Agreed {
    digests: BTreeMap<(u64, Audience), Hash>,
    conflicts: BTreeMap<(u64, Audience), Vec<ObservedConflict>>,
}

/// A device at the last look.
#[derive(Clone, Default)]
pub struct Sight {
    pub(super) position: u64,
    /// The furthest position of the earlier looks.
    furthest: u64,
    pub(super) listed: BTreeSet<Audience>,
    pub(super) ready: BTreeSet<Audience>,
    /// Since then it has left a revoked id behind, and so must reload its circles.
    pub(super) has_taken_id_early: bool,
}

impl Sight {
    fn of(status: &Status, before: &Self) -> Self {
        let ready = status
            .audiences
            .iter()
            .filter(|(_, audience)| audience.state == AudienceState::Ready);
        let listed = status.audiences.keys().copied().collect();
        Self {
            position: status.position.0,
            furthest: before.furthest.max(before.position),
            listed,
            has_taken_id_early: false,
            ready: ready.map(|(audience, _)| *audience).collect(),
        }
    }
}

impl Checker {
    pub fn look_at(&mut self, phone: usize, device: &Device) -> Checked {
        for restart in std::mem::take(&mut self.watched[phone].unchecked_restarts) {
            self.recover_outbox(phone, device, restart)?;
        }
        if !self.is_watching {
            return Ok(());
        }
        let status = device.status()?;
        let sight = Sight::of(&status, &self.watched[phone].sight);
        let shows_own_writes = self.check_outbox(phone, device, sight.position)?;
        self.check_audiences(phone, &status, &sight)?;
        let is_hidden = self.refuses_queries(phone, device, &sight)?;
        ensure!(
            sight.position >= sight.furthest || is_hidden || self.last_reset > 0,
            Secrecy,
            "d{phone} goes back from {} to {}, and hides what came between",
            sight.furthest,
            sight.position
        );
        // Before the latest reset, a device may or may not have heard of it, and either history is
        // right.
        if sight.position >= self.last_reset.max(1) && !is_hidden {
            self.diary.count(if shows_own_writes {
                "look at rows beneath and with undecided writes"
            } else {
                "look at all rows"
            });
            self.check_rows(phone, device, &sight, shows_own_writes)?;
            let absent = self.check_resolutions(
                (phone, device),
                (sight.position, &sight.ready),
                shows_own_writes,
            )?;
            self.check_conflicts((phone, device), &sight, &absent, shows_own_writes)?;
            self.check_digests(phone, &status, &sight)?;
            self.check_last_copies(phone, device, &sight)?;
        }
        self.watched[phone].sight = sight;
        Ok(())
    }

    /// Whether a revoked device, which reads the log again for its last verdicts, keeps its app from the rows meanwhile.
    fn refuses_queries(&self, phone: usize, device: &Device, sight: &Sight) -> Checked<bool> {
        if sight.ready.contains(&Audience::Store) || !self.is_revoked_since(phone, 0) {
            return Ok(false);
        }
        let all_rows = &self.expecting()?.at(sight.position.max(1)).catalog.all_rows;
        let answer = device.query(all_rows, &[]);
        Ok(answer.is_err_and(|error| error.name() == "StoreReloading"))
    }

    fn check_audiences(&self, phone: usize, status: &Status, sight: &Sight) -> Checked {
        let (id, before, position) = (
            self.watched[phone].id,
            &self.watched[phone].sight,
            sight.position,
        );
        // A device that was on hold shows old rows, and loads its circles again once it is confirmed.
        let was_on_hold = |audience| self.was_on_hold_since(phone, Some(audience), before.position);
        // Only a bad key, a reset or a reload from a checkpoint takes rows out of view that the
        // device may still read.
        let must_reload = |audience: Audience| {
            let took_id_early = before.has_taken_id_early && audience != Audience::Store;
            let reason = self.reason_to_reload(phone, audience, before.position, position);
            let reason = reason.or(took_id_early.then_some("its old id was revoked"));
            reason
                .inspect(|reason| self.diary.count(format!("reload: {reason}")))
                .is_some()
        };
        // A key that was kept from a suspended device excuses no other device.
        let was_suspended = || {
            let ids = &self.watched[phone].ids;
            (self.states_since(0).iter())
                .any(|(_, it)| ids.iter().any(|id| it.consent.is_suspended(*id)))
        };
        let may_lack_key =
            |it| self.may_never_get_key(it) || self.may_lack_key(it) && was_suspended();
        let hidden = before
            .ready
            .difference(&sight.ready)
            .filter(|it| !may_lack_key(**it) && !may_lack_key(Audience::Store))
            .filter(|it| (**it == Audience::Store || !was_on_hold(**it)) && !must_reload(**it));
        for &audience in before.listed.difference(&sight.listed).chain(hidden) {
            let was_removed = self.members.lost_since(id, audience, before.position)
                || self.is_revoked_since(phone, before.position)
                || self.members.may_have_been_refused(audience);
            ensure!(
                was_removed,
                Secrecy,
                "d{phone} hides {audience} with no removal in the log"
            );
        }
        for &audience in &sight.ready {
            // A circle is in view on the device that creates it before it is in the log.
            let periods = self.members.periods_of(id, audience);
            let is_removed = periods.first().is_some_and(|first| first.start <= position)
                && !self.members.reads_at(id, audience, position);
            ensure!(
                !is_removed,
                Secrecy,
                "d{phone} still shows {audience} at {position}, after its removal"
            );
        }
        for (&audience, _) in status
            .audiences
            .iter()
            .filter(|(_, audience)| audience.error.is_some())
        {
            self.diary.count("look at a bad key");
            // A device that connects after its revocation is sent no keys.
            let is_denied_keys =
                self.is_revoked_since(phone, 0) && self.watched[phone].was_served_while_revoked;
            // A hold kept the key from her. She has since left, but the device has yet to read that far.
            let had_lapsed = |user| {
                let states = self.states_since(position);
                (states.iter()).any(|(_, it)| it.holds.has_lapsed(audience, user))
            };
            let is_leaving_without_it = self.members.lost_since(id, audience, position)
                && self.members.owner(id).is_some_and(had_lapsed);
            ensure!(
                may_lack_key(audience)
                    || is_denied_keys
                    || was_on_hold(audience)
                    || is_leaving_without_it,
                Saved,
                "d{phone} lacks a key of {audience}, and nobody has lied"
            );
        }
        Ok(())
    }

    fn check_rows(
        &self,
        phone: usize,
        device: &Device,
        sight: &Sight,
        shows_own_writes: bool,
    ) -> Checked {
        let (position, state) = (sight.position, self.expecting()?.at(sight.position));
        let shown = state.catalog.rows_of(device)?;
        let stray = shown
            .iter()
            .find(|row| !sight.ready.contains(&row.audience));
        ensure!(
            stray.is_none(),
            Secrecy,
            "d{phone} shows a row of an audience that is not ready: {stray:?}"
        );
        let confirmed = if shows_own_writes {
            let dangling = select::<1>(device, &state.catalog.dangling, &[])?;
            ensure!(
                dangling.is_empty(),
                Agreement,
                "d{phone} at {position} has dangling references: {dangling:?}"
            );
            self.check_undecided_writes(phone, device, &state.catalog, &shown)?
        } else {
            shown
        };
        let mut due = state
            .rows
            .iter()
            .filter(|row| sight.ready.contains(&row.audience));
        let (lacks, extra) = (
            due.find(|row| !confirmed.contains(row)),
            confirmed.difference(&state.rows).next(),
        );
        ensure!(
            lacks.or(extra).is_none(),
            Agreement,
            "d{phone} at {position} lacks {lacks:?} and wrongly has {extra:?}"
        );
        Ok(())
    }

    /// What the app sees must be what comes of applying each undecided write afresh. Returns the
    /// rows beneath them.
    fn check_undecided_writes(
        &self,
        phone: usize,
        device: &Device,
        catalog: &ModelCatalog,
        shown: &BTreeSet<ModelRow>,
    ) -> Checked<BTreeSet<ModelRow>> {
        let rebase = device.rehearse_full_rebase(&catalog.all_rows)?;
        let [confirmed, reapplied] = [rebase.confirmed, rebase.reapplied].map(|result| {
            BTreeSet::from_iter(result.rows.into_iter().map(texts).map(ModelRow::from_texts))
        });
        let differing = shown.symmetric_difference(&reapplied).next();
        ensure!(
            differing.is_none() && rebase.stale.is_empty(),
            Agreement,
            "d{phone} differs from a full rebase in {differing:?}, and in the outcomes of {:?}",
            rebase.stale
        );
        Ok(confirmed)
    }

    fn check_digests(&mut self, phone: usize, status: &Status, sight: &Sight) -> Checked {
        for audience in &sight.ready {
            let (position, digest) = (sight.position, status.audiences[audience].digest);
            let agreed = *self
                .agreed
                .digests
                .entry((position, *audience))
                .or_insert(digest);
            ensure!(
                agreed == digest,
                Agreement,
                "d{phone} at {position} has another digest of {audience} than others"
            );
        }
        Ok(())
    }

    /// Reads the conflicts that are new since the last look, or all of them if an audience has come
    /// or gone.
    fn check_conflicts(
        &mut self,
        (phone, device): (usize, &Device),
        sight: &Sight,
        absent: &BTreeSet<(u64, Audience)>,
        shows_own_writes: bool,
    ) -> Checked {
        let before = &self.watched[phone].sight;
        let after = if before.ready == sight.ready && before.position <= sight.position {
            before.position
        } else {
            0
        };
        let sql = "SELECT position, audience, error, concat_ws(' ', write, author, table_name, change, content) \
                   FROM circlestore_conflicts WHERE position > ? ORDER BY audience, position, ordinal";
        let mut held = BTreeMap::<(u64, Audience), Vec<ObservedConflict>>::new();
        for [position, audience, error, rest] in select(device, sql, &[after.cast_signed().into()])?
        {
            let place = (
                position.parse().unwrap_or(STILL),
                audience.parse().unwrap_or(Audience::Store),
            );
            held.entry(place).or_default().push((error, rest));
        }
        let is_due = |(position, audience): &(u64, Audience)| {
            *position <= sight.position && sight.ready.contains(audience)
        };
        let early = held.keys().find(|place| !is_due(place));
        ensure!(
            early.is_none(),
            Secrecy,
            "d{phone} shows conflicts that it cannot have: {early:?}"
        );
        for place in self
            .expecting()?
            .owed
            .keys()
            .filter(|place| place.0 > after && is_due(place) && !absent.contains(place))
        {
            held.entry(*place).or_default();
        }
        for (place, conflicts) in held {
            // An undecided undo hides only the rows that return with their parent. Every reader agrees on what it leaves once it has applied.
            let is_being_undone = shows_own_writes
                && place.1 != Audience::Store
                && self.resolving.contains(&(phone, place.0));
            let owed = self.expecting()?.owed.get(&place).map_or(0, Vec::len);
            if is_being_undone
                && conflicts.len() < owed
                && conflicts.iter().all(|it| it.0 == "ParentDeleted")
            {
                self.diary
                    .count("undecided undo that returns some of a circle's rows");
                continue;
            }
            check_kept(self.expecting()?, place, &conflicts).map_err(|fault| {
                violation!(
                    Agreement,
                    "d{phone} {fault} for {} at {}, where it has {conflicts:?}",
                    place.1,
                    place.0
                )
            })?;
            let agreed = self.agreed.conflicts.entry(place).or_insert_with(|| {
                conflicts
                    .iter()
                    .for_each(|(error, _)| self.diary.count(format!("conflict: {error}")));
                conflicts.clone()
            });
            ensure!(
                *agreed == conflicts,
                Agreement,
                "d{phone} has {conflicts:?} at {place:?}, and others {agreed:?}"
            );
        }
        Ok(())
    }

    /// After healing, a device is at the head, with all of its audiences and their members, and no
    /// others.
    pub(super) fn check_arrived(&self, phone: usize, device: &Device) -> Checked {
        let (id, sight) = (self.watched[phone].id, &self.watched[phone].sight);
        let due = self.members.audiences_of(id);
        let has_rows = |it: &Audience| {
            !self.beyond_repair.contains(it) || self.last_holders.contains(&(phone, *it))
        };
        let ready = BTreeSet::from_iter(due.iter().copied().filter(has_rows));
        ensure!(
            sight.ready == ready && sight.listed == due,
            Liveness,
            "d{phone} ends with {:?} of {:?}, not {ready:?} of {due:?}",
            sight.ready,
            sight.listed
        );
        ensure!(
            due.is_empty() || sight.position == self.head(),
            Liveness,
            "d{phone} ends at {}",
            sight.position
        );
        if due.is_empty() {
            let left = self
                .expecting()?
                .at(sight.position)
                .catalog
                .rows_of(device)
                .unwrap_or_default();
            ensure!(
                left.is_empty(),
                Secrecy,
                "d{phone} is revoked, and keeps {left:?}"
            );
        }
        self.check_directory(phone, device)
    }

    pub fn expecting(&self) -> Checked<&Expected> {
        self.expected
            .as_ref()
            .ok_or_else(|| violation!(Saved, "a device has read a log that is empty"))
    }
}

/// Nothing is dropped silently, and nothing that applied is listed as lost.
fn check_kept(
    expected: &Expected,
    place: (u64, Audience),
    conflicts: &[ObservedConflict],
) -> Result<(), String> {
    let owed = expected.owed.get(&place).map_or(&[][..], Vec::as_slice);
    let is_set_aside = owed.iter().any(|it| it.kind == ConflictKind::SetAside);
    let kind_of = |(error, _): &ObservedConflict| match error.as_str() {
        _ if is_set_aside => ConflictKind::SetAside,
        "RowDeleted" => ConflictKind::RowDeleted,
        "ParentDeleted" => ConflictKind::ParentDeleted,
        "TableDropped" | "ColumnDropped" => ConflictKind::Dropped,
        _ => ConflictKind::Lost,
    };
    for kind in [
        ConflictKind::SetAside,
        ConflictKind::Lost,
        ConflictKind::RowDeleted,
        ConflictKind::Dropped,
    ] {
        let due = owed.iter().filter(|owed| owed.kind == kind).count();
        if conflicts
            .iter()
            .filter(|conflict| kind_of(conflict) == kind)
            .count()
            != due
        {
            return Err(format!(
                "does not keep {due} conflicts of the kind {kind:?}"
            ));
        }
    }
    for owed in owed {
        let keeps =
            |conflict: &ObservedConflict| owed.texts.iter().all(|text| conflict.1.contains(text));
        if !conflicts
            .iter()
            .any(|conflict| kind_of(conflict) == owed.kind && keeps(conflict))
        {
            return Err(format!("does not keep {owed:?}"));
        }
    }
    Ok(())
}
