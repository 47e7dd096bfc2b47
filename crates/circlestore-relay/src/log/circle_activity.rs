//! Which of each user's circles have something in the tail, so that a session need not look through
//! all of them.

use std::collections::{BTreeSet, HashMap};

use circlestore_protocol::{Audience, CircleId, CircleRoster, Position, Rosters, UserId};

use crate::record::{Record, RecordStream};

/// A write to a circle with more members does no work for each of them.
const MOST_MEMBERS_OF_A_SMALL_CIRCLE: usize = 512;

pub(crate) fn is_large(circle: &CircleRoster, position: Position) -> bool {
    (circle.listed(position).nth(MOST_MEMBERS_OF_A_SMALL_CIRCLE)).is_some()
}

/// It answers only for positions that the tail reaches back to.
#[derive(Default)]
pub(crate) struct CircleActivity {
    users: HashMap<UserId, LatestPositions>,
    /// The writes to large circles, for all users together.
    large: LatestPositions,
    /// No circle's roster changes after this.
    any_roster: Position,
}

/// Nothing in a user's circles comes after these positions.
#[derive(Default)]
struct LatestPositions {
    /// For each circle, the latest last.
    writes: Vec<(CircleId, Position)>,
    /// The last of those, which every fan-out round asks for.
    write: Position,
    roster: Position,
}

impl CircleActivity {
    /// Whether a circle's roster that the user sees may have changed since a position.
    pub fn may_have_rosters_for(&self, user: UserId, rosters: &Rosters, after: Position) -> bool {
        self.any_roster > after
            && (rosters.store().is_admin(user)
                || self.users.get(&user).is_some_and(|it| it.roster > after))
    }

    /// The user's circles that may have had a write since a position.
    pub(super) fn written_circles(
        &self,
        user: UserId,
        rosters: &Rosters,
        after: Position,
    ) -> impl Iterator<Item = CircleId> {
        let was_in = move |circle: &CircleId| {
            let latest = rosters
                .circle(*circle)
                .and_then(|it| it.periods(user).last());
            latest.is_some_and(|period| period.until.is_none_or(|until| until > after))
        };
        let own = self.users.get(&user).into_iter();
        (own.flat_map(move |it| it.written_after(after)))
            .chain(self.large.written_after(after).filter(was_in))
    }

    /// Takes the next records, which the rosters include already. Only a change to its own roster
    /// lets anyone into a circle, so those whom it lists before them and at each such change are
    /// all who can read any of them.
    pub(super) fn note<'a>(
        &mut self,
        records: impl DoubleEndedIterator<Item = &'a Record> + Clone,
        rosters: &Rosters,
    ) {
        let (Some(first), Some(last)) = (records.clone().next(), records.clone().next_back())
        else {
            return;
        };
        let (before, end) = (first.previous.position, last.position());
        let (mut written, mut changed) = (BTreeSet::new(), BTreeSet::new());
        let mut moments = BTreeSet::<(CircleId, Position)>::new();
        for record in records {
            for stream in RecordStream::of(&record.entry) {
                match stream {
                    RecordStream::Writes(Audience::Circle(circle)) => drop(written.insert(circle)),
                    RecordStream::Roster(Audience::Circle(circle)) => {
                        changed.insert(circle);
                        moments.insert((circle, record.position()));
                        self.any_roster = end;
                    }
                    _ => {}
                }
            }
        }
        moments.extend(written.union(&changed).map(|circle| (*circle, before)));
        for (circle, at) in moments {
            let (has_write, has_change) = (written.contains(&circle), changed.contains(&circle));
            let roster = rosters.circle(circle);
            if !has_change && roster.is_some_and(|it| is_large(it, at)) {
                self.large.note_write(circle, end);
                continue;
            }
            for user in roster.into_iter().flat_map(|it| it.listed(at)) {
                let latest = self.users.entry(user).or_default();
                if has_change {
                    latest.roster = end;
                }
                if has_write {
                    latest.note_write(circle, end);
                }
            }
        }
    }
}

impl LatestPositions {
    fn written_after(&self, after: Position) -> impl Iterator<Item = CircleId> {
        let writes = if self.write > after {
            &self.writes[..]
        } else {
            &[]
        };
        let later = writes.iter().rev().take_while(move |(_, it)| *it > after);
        later.map(|(circle, _)| *circle)
    }

    fn note_write(&mut self, circle: CircleId, position: Position) {
        if let Some(earlier) = self.writes.iter().rposition(|(it, _)| *it == circle) {
            self.writes.remove(earlier);
        }
        self.writes.push((circle, position));
        self.write = position;
    }
}
