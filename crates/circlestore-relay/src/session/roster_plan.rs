//! What takes a reader's rosters from its cursor to the head: changes where the log still has them,
//! and otherwise snapshots.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, CircleClaim, CircleId, Position, Rosters, SnapshotCopy, VisibleRoster,
};

use super::{Reader, rosters::before_creation};
use crate::{Unserved, engine::LogRange, fanout::revocation, log::LogView, record::RecordStream};

/// In the order of sending. A circle's snapshot is checked against the store's roster, so it comes
/// after that has reached the head.
#[derive(Default)]
pub(super) struct RosterPlan {
    pub store_snapshot: Option<SnapshotCopy>,
    /// The store's changes, and those of the circles that need no snapshot.
    pub changes: Vec<LogRange>,
    pub circle_snapshots: Vec<SnapshotCopy>,
    pub changes_after_snapshots: Vec<LogRange>,
    /// Where it all leads.
    pub head: Position,
}

impl RosterPlan {
    /// For a device or code that is in the store. It may lead past `head`, since only each roster's
    /// latest snapshot is kept.
    pub fn new(
        view: &LogView,
        reader: Reader,
        claims: &[CircleClaim],
        cursor: Position,
        head: Position,
    ) -> Result<Self, Unserved> {
        let plan = Self::up_to(view, reader, claims, cursor, head);
        let copies = plan.store_snapshot.iter().chain(&plan.circle_snapshots);
        if copies
            .filter_map(SnapshotCopy::place)
            .all(|(_, at)| at <= head)
        {
            Ok(plan)
        } else if revocation(view.state.rosters(), reader).is_some() {
            // It connects again, and is then served as a revoked device.
            Err(Unserved::Closed)
        } else {
            let plan = Self::up_to(view, reader, claims, cursor, view.state.tip().position);
            // The reader's cursor stops at `head`, so it would next be sent changes to a circle whose
            // roster it has dropped or never had. It connects again, which takes it past the removal.
            if plan.circle_snapshots.iter().any(|it| it.roster.is_none()) {
                return Err(Unserved::Closed);
            }
            Ok(plan)
        }
    }

    /// For a revoked device: the store's changes up to `head`, and its circles' up to
    /// `circles_head`. It gets a snapshot only if nothing else is left to prove its revocation.
    pub fn for_revoked(
        view: &LogView,
        reader: Reader,
        cursor: Position,
        head: Position,
        circles_head: Position,
    ) -> Self {
        let mut plan = Self::of_store(
            view,
            is_trimmed(view, Audience::Store, cursor),
            cursor,
            head,
        );
        if plan.store_snapshot.is_none() {
            let rosters = view.state.rosters();
            let mut visible = rosters.visible_rosters(reader.id, cursor, circles_head);
            visible.retain(|it| snapshot_for(view, reader, *it, cursor, false).is_none());
            plan.changes
                .extend(visible.into_iter().map(|it| changes_of(rosters, it)));
        }
        plan
    }

    fn up_to(
        view: &LogView,
        reader: Reader,
        claims: &[CircleClaim],
        cursor: Position,
        head: Position,
    ) -> Self {
        let rosters = view.state.rosters();
        let needs_snapshot = cursor == Position::START || is_trimmed(view, Audience::Store, cursor);
        let mut plan = Self::of_store(view, needs_snapshot, cursor, head);
        let from_store_snapshot = plan.store_snapshot.is_some();
        let changed = changed_circles(view, reader, cursor);
        let visible = rosters.visible_rosters_among(changed, reader.id, cursor, head);
        for &it in &visible {
            match snapshot_for(view, reader, it, cursor, from_store_snapshot) {
                None => plan.changes.push(changes_of(rosters, it)),
                Some(snapshot) if it.through < snapshot.min(head) => {
                    plan.show_removal(view, it.circle)
                }
                Some(snapshot) => {
                    plan.circle_snapshots
                        .extend(view.state.archive().copy(it.circle.into()));
                    let rest = VisibleRoster {
                        after: snapshot,
                        ..it
                    };
                    plan.changes_after_snapshots.push(changes_of(rosters, rest));
                }
            }
        }
        for claim in claims {
            let snapshot = rosters.latest_snapshot(claim.circle.into());
            let reads_past_it =
                |it: &VisibleRoster| it.circle == claim.circle && Some(it.through) >= snapshot;
            let mut periods =
                (rosters.circle(claim.circle).into_iter()).flat_map(|it| it.periods(reader.user));
            let has_forgotten_her = rosters.claim_on(claim.circle) == Some(*claim)
                && rosters.horizon(claim.circle.into()) > cursor
                && !periods.any(|period| period.holds(cursor))
                && !visible.iter().any(reads_past_it);
            if has_forgotten_her {
                plan.show_removal(view, claim.circle);
            }
        }
        plan
    }

    fn of_store(view: &LogView, needs_snapshot: bool, cursor: Position, head: Position) -> Self {
        let snapshot = view.state.rosters().latest_snapshot(Audience::Store);
        let snapshot = snapshot.filter(|_| needs_snapshot);
        Self {
            store_snapshot: snapshot.and_then(|_| view.state.archive().copy(Audience::Store)),
            changes: vec![LogRange {
                stream: RecordStream::Roster(Audience::Store),
                after: snapshot.unwrap_or(cursor),
                through: head,
            }],
            head,
            ..Self::default()
        }
    }

    /// A former member learns that the snapshot lacks her, and not whom it has.
    fn show_removal(&mut self, view: &LogView, circle: CircleId) {
        let copy = view.state.archive().copy(circle.into());
        let without_roster = copy.map(|copy| SnapshotCopy {
            roster: None,
            ..copy
        });
        self.circle_snapshots.extend(without_roster);
    }
}

/// The circles whose rosters have changed since `cursor`, if finding those is quicker than going through the reader's.
fn changed_circles(view: &LogView, reader: Reader, cursor: Position) -> Option<BTreeSet<CircleId>> {
    let tip = view.state.tip().position;
    let circles = view.state.rosters().circles_in_sight(reader.user);
    (tip.0.checked_sub(cursor.0)? < circles as u64 && view.tail.reaches_back_to(cursor))
        .then(|| view.tail.circles_changed(cursor, tip))
}

fn is_trimmed(view: &LogView, audience: Audience, cursor: Position) -> bool {
    cursor < view.trim_points.whole_after(RecordStream::Roster(audience))
}

/// The position of the snapshot that a reader is to start a circle from, if it is to.
///
/// The store's roster forgets the devices that only the changes before a circle's snapshot need. So
/// those are sent only to a reader that meets them in the log's order with the store's.
fn snapshot_for(
    view: &LogView,
    reader: Reader,
    visible: VisibleRoster,
    cursor: Position,
    from_store_snapshot: bool,
) -> Option<Position> {
    let (rosters, audience) = (view.state.rosters(), visible.circle.into());
    let snapshot = rosters.latest_snapshot(audience)?;
    let circle = rosters.circle(visible.circle)?;
    let periods = circle.periods(reader.user);
    let first_new = periods.iter().find(|period| period.from > cursor);
    let is_her_own_and_new = first_new.map(|period| period.from) == rosters.created_at(audience);
    // An admin who was not in the circle has kept none of its history.
    let has_just_entered = first_new.is_some() && !periods.iter().any(|it| it.holds(cursor));
    let is_new_to_it =
        (visible.after == Position::START || has_just_entered) && !is_her_own_and_new;
    let is_behind =
        cursor < snapshot && (from_store_snapshot || is_trimmed(view, audience, cursor));
    (is_new_to_it || is_behind).then_some(snapshot)
}

fn changes_of(rosters: &Rosters, visible: VisibleRoster) -> LogRange {
    LogRange {
        stream: RecordStream::Roster(visible.circle.into()),
        after: visible.after.max(before_creation(rosters, visible.circle)),
        through: visible.through,
    }
}
