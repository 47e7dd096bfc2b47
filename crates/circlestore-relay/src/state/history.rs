//! Which history a log has, and the stamps by which it knows the histories that it has lost.
//!
//! A *stamp* is a MAC under a secret that is in the log, and so in its backups. It covers a position
//! and the terms up to there. A restored relay can therefore tell what it once issued from what a
//! device has made up.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, ChangeStamp, Entry, Hash, LogTerms, Position, StampedChange, Term, codec::digest,
    message::Mark,
};
use serde::{Deserialize, Serialize};

use crate::record::{Record, RecordNote, StampSecret, prefix};

/// A mark's link starts with this much of its record's hash, and the rest is its stamp. The hash
/// shows a fork inside one term, as when a machine is rolled back with its memory.
const HASH_BYTES: usize = 2;

/// What a relay process appends under.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Appender {
    /// The id of its terms.
    pub term: [u8; 8],
    /// It becomes the secret of a log that has none.
    pub secret: StampSecret,
}

/// What a stamp shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// A relay of this log issued it.
    Genuine,
    /// It, or all of this log, is from before format 7, which brought stamps.
    Unstamped,
    False,
}

/// Positions whose records were lost. The log has only the roster changes that devices returned.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct LostSpan {
    /// Where the log had ended.
    after: Position,
    /// The store's resume. Until that is logged, the span has no end.
    until: Option<Position>,
    /// The last change that came back, for each roster that had any.
    returned: BTreeMap<Audience, Position>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct LogHistory {
    terms: LogTerms,
    /// The digest of all the terms, which nearly every stamp covers.
    digest: Hash,
    /// With the position of the first record that it stamped.
    secret: Option<(Position, StampSecret)>,
    lost: Vec<LostSpan>,
}

impl LogHistory {
    pub fn terms(&self) -> &LogTerms {
        &self.terms
    }

    /// Whether a reader whose roster cursor is here may lack some term.
    pub fn has_terms_after(&self, cursor: Position) -> bool {
        self.terms.0.last().is_some_and(|it| it.first > cursor)
    }

    /// Whether the record that was at this position has been lost, or only returned.
    pub fn is_lost(&self, position: Position) -> bool {
        self.span_at(position).is_some()
    }

    /// Whether a position was lost with the secret that stamped it, since the backup was from before that secret.
    pub fn has_lost_the_secret_of(&self, position: Position) -> bool {
        let since = self.secret.map(|(since, _)| since);
        (self.span_at(position)).is_some_and(|span| since.is_none_or(|it| it > span.after))
    }

    /// Whether the log has a change that this history had at a position.
    pub fn has_change(&self, audience: Audience, position: Position) -> bool {
        self.span_at(position)
            .is_none_or(|span| span.returned.get(&audience) >= Some(&position))
    }

    /// Whether changes have been returned, and the resume that follows them is not in the log.
    pub fn is_half_resumed(&self) -> bool {
        self.lost.last().is_some_and(|span| span.until.is_none())
    }

    /// Where a stop last ended. A resume that was only returned ends none.
    pub fn resumed_at(&self) -> Position {
        let latest = self.lost.iter().rev().find_map(|span| span.until);
        latest.unwrap_or_default()
    }

    /// Where the log had ended before the first loss that a reader at this position has not followed.
    pub fn intact_for(&self, position: Position) -> Option<Position> {
        let mut spans = self.lost.iter();
        let first = spans.find(|span| span.until.is_none_or(|until| until > position));
        first.map(|span| span.after)
    }

    /// Adds to a record's note what makes the record at `position` this appender's.
    pub fn begin_term(&self, appender: Appender, position: Position, note: &mut RecordNote) {
        let current = note.terms.last().or(self.terms.0.last());
        if current.is_none_or(|term| term.id != appender.term || term.first > position) {
            note.terms.retain(|term| term.first < position);
            note.terms.push(Term {
                id: appender.term,
                first: position,
            });
        }
        note.secret = self.secret.is_none().then_some(appender.secret);
    }

    /// Takes the next record.
    pub fn follow(&mut self, record: &Record) {
        let Some(note) = &record.note else {
            return;
        };
        let position = record.position();
        if let Some(first) = note.terms.first() {
            self.terms.0.retain(|term| term.first < first.first);
            self.terms.0.extend(&note.terms);
            self.digest = digest_of(&self.terms.0);
        }
        self.secret = self.secret.or(note.secret.map(|it| (position, it)));
        if note.position.is_none() {
            return;
        }
        if !self.is_half_resumed() {
            self.lost.push(LostSpan {
                after: record.previous.position,
                until: None,
                returned: BTreeMap::new(),
            });
        }
        if let (Some(span), Some(change)) = (self.lost.last_mut(), record.entry.roster()) {
            match note.is_returned {
                true => drop(span.returned.insert(change.audience, position)),
                false => span.until = Some(position),
            }
        }
    }

    /// A mark of this history, with its stamp. Without a secret it stays as it is.
    pub fn stamp_mark(&self, mark: Mark) -> Mark {
        self.stamped(self.digest_at(mark.position), mark)
            .unwrap_or(mark)
    }

    /// Whether a mark is this history's, if its stamp can tell.
    pub fn issued(&self, mark: Mark) -> Option<bool> {
        let is_stamped = self.secret.is_some_and(|(since, _)| since <= mark.position);
        is_stamped.then(|| self.stamp_mark(mark) == mark)
    }

    /// The stamp of a record's roster change.
    pub fn stamp_change(&self, record: &Record) -> ChangeStamp {
        let (position, previous) = (record.position(), record.priors.first().copied());
        let previous = previous.unwrap_or_default();
        let mac = self.change_mac(self.digest_at(position), position, previous, &record.entry);
        ChangeStamp {
            previous,
            mac: mac.unwrap_or_default(),
        }
    }

    /// What a mark of the history with these terms shows.
    pub fn weigh_mark(&self, terms: &LogTerms, mark: Mark) -> Evidence {
        let terms = terms.through(mark.position);
        let expected = self.stamped(digest_of(terms), mark);
        self.weigh(terms, expected.map(|it| it == mark))
    }

    /// The same for a roster change.
    pub fn weigh_change(&self, terms: &LogTerms, change: &StampedChange) -> Evidence {
        let (terms, stamp) = (terms.through(change.position), change.stamp);
        let expected = self.change_mac(
            digest_of(terms),
            change.position,
            stamp.previous,
            &change.entry,
        );
        self.weigh(terms, expected.map(|it| it == stamp.mac))
    }

    fn weigh(&self, terms: &[Term], is_as_expected: Option<bool>) -> Evidence {
        let was_always_stamped =
            (self.secret).is_some_and(|(since, _)| since == Position::START.next());
        match is_as_expected {
            Some(true) => Evidence::Genuine,
            Some(false) if was_always_stamped || !terms.is_empty() => Evidence::False,
            Some(false) | None => Evidence::Unstamped,
        }
    }

    fn span_at(&self, position: Position) -> Option<&LostSpan> {
        let covers = |span: &&LostSpan| {
            span.after < position && span.until.is_none_or(|until| position < until)
        };
        self.lost.iter().find(covers)
    }

    fn digest_at(&self, position: Position) -> Hash {
        match self.terms.0.last() {
            Some(latest) if latest.first <= position => self.digest,
            Some(_) | None => digest_of(self.terms.through(position)),
        }
    }

    fn stamped(&self, terms: Hash, mut mark: Mark) -> Option<Mark> {
        let (hash, stamp) = mark.link.split_at_mut(HASH_BYTES);
        let mac = self.mac(digest("mark", &(terms, mark.position, &*hash)))?;
        stamp.copy_from_slice(&mac[HASH_BYTES..]);
        Some(mark)
    }

    fn change_mac(
        &self,
        terms: Hash,
        position: Position,
        previous: Position,
        entry: &Entry,
    ) -> Option<[u8; 8]> {
        self.mac(digest(
            "stamped change",
            &(terms, position, previous, entry),
        ))
    }

    fn mac(&self, message: Hash) -> Option<[u8; 8]> {
        let (_, StampSecret(key)) = self.secret?;
        Some(prefix(blake3::keyed_hash(&key, &message.0).as_bytes()))
    }
}

fn digest_of(terms: &[Term]) -> Hash {
    digest("terms", &terms)
}
