//! Whether an entry's numbers follow those of its device's earlier entries.

use circlestore_protocol::{
    Audience, Denial, Entry, SequenceNumbers, Stamp,
    message::{EntryReceipt, Refusal},
};

use crate::state::LogState;

/// After a resume, a device begins a new run of so many numbers.
const RUN: u64 = 1 << 32;
/// Numbers are stored as signed integers, and a device must have some left after it has skipped.
const HIGHEST_SKIP: u64 = 1 << 62;

/// The receipt of an entry that is in the log already. A write is not, if a resume has left one of its
/// audiences without it.
pub(super) fn earlier_receipt(state: &LogState, entry: &Entry) -> Option<EntryReceipt> {
    let receipt = state.receipt(entry.author, entry.stamp.id)?;
    let is_missing = numbers_before(state, entry).any(|it| is_new_write(entry, it));
    (!is_missing).then_some(receipt)
}

/// Checks an entry against its device's last entry and last write in the whole log.
pub(super) fn check_order(state: &LogState, entry: &Entry) -> Result<(), Refusal> {
    let (rosters, receipt) = (state.rosters(), state.last(entry.author));
    let mut last = receipt.map(|it| it.stamp).unwrap_or_default();
    let resume = rosters.latest_resume(Audience::Store).map(|it| it.position);
    let number = entry.stamp.number;
    // The log may have lost the entries between. Only the first of a run can skip, since the entries that were
    // sent behind a refused one must be refused too.
    let skips = receipt.is_some_and(|it| Some(it.position) <= resume)
        && number % RUN == 1
        && (last.number.saturating_add(2)..=HIGHEST_SKIP).contains(&number);
    if skips {
        last = Stamp {
            id: entry.stamp.previous,
            number: number - 1,
            ..last
        };
    } else if let Some(roster) = entry
        .roster()
        .filter(|_| number > last.number.saturating_add(1))
    {
        // A restart of format 6 can have logged its changes as another device's entries.
        last.number = (last.number).max(rosters.last_number(roster.audience, entry.author));
    }
    // Each audience resumes by itself, so one may lack a write although another has a later one.
    let is_sent_again =
        resume.is_some() && numbers_before(state, entry).all(|it| is_new_write(entry, it));
    let is_a_rival = |sequence: u64, id| {
        entry
            .write()
            .is_some_and(|it| it.write_sequence == sequence)
            && entry.stamp.id != id
    };
    let last_write = (state.last_write_sequence(entry.author))
        .filter(|it| !is_sent_again || is_a_rival(it.write_sequence, it.id));
    SequenceNumbers::admit(last, last_write, entry)
}

/// Checks a write against its audiences' numbers, as every reader will. They can be ahead of the log's,
/// where they have come from a source or a restart.
pub(super) fn check_in_audiences(state: &LogState, entry: &Entry) -> Result<(), Denial> {
    let next = SequenceNumbers::of(entry);
    numbers_before(state, entry).try_for_each(|reached| {
        SequenceNumbers::check_write_order(reached.write, next).or(Err(Denial::Redundant))?;
        SequenceNumbers::check_entry_order(reached.entry, next)
    })
}

/// What each audience of a write has had from its author. It is empty in a store that has never lost
/// anything, where the log's own numbers say it all.
fn numbers_before<'a>(
    state: &'a LogState,
    entry: &'a Entry,
) -> impl Iterator<Item = SequenceNumbers> + 'a {
    let rosters = state.rosters();
    let has_lost =
        rosters.latest_resume(Audience::Store).is_some() || rosters.restarts().latest().is_some();
    let write = entry.write().filter(|_| has_lost);
    (write.into_iter().flat_map(|it| it.parts())).map(move |part| {
        (state.catalogue()).numbers(part.audience, rosters.enrolment(entry.author))
    })
}

fn is_new_write(entry: &Entry, reached: SequenceNumbers) -> bool {
    entry
        .write()
        .is_some_and(|it| it.has_sequence() && reached.write < it.write_sequence)
}
