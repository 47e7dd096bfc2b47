//! Waiting for a lock that another handle has on the database.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use crate::Error;

/// SQLite's own handler sleeps for up to 100 ms, and would seldom find the gap between two of a
/// catch-up's transactions.
const PAUSE: Duration = Duration::from_micros(500);
/// They take a little over a minute.
const TRIES: i32 = 120_000;

thread_local! {
    /// Within [`without_waiting`]: whether SQLite has asked to wait. Its handler can have no other state.
    static WAS_BUSY: Cell<Option<bool>> = const { Cell::new(None) };
    /// Within [`giving_up_when`]: its condition.
    static SHOULD_GIVE_UP: RefCell<Option<Box<dyn Fn() -> bool>>> = const { RefCell::new(None) };
}

/// Pauses, and returns whether to try again.
pub(super) fn pause(tries: i32) -> bool {
    std::thread::sleep(PAUSE);
    tries < TRIES
}

/// The busy handler of every connection that the library opens.
#[cfg(feature = "encryption")]
pub(crate) fn wait_while_busy(tries: i32) -> bool {
    if WAS_BUSY.get().is_some() {
        WAS_BUSY.set(Some(true));
        return false;
    }
    pause(tries)
}

/// Has `work` fail at once where it would have waited, and says whether that happened. A connection that
/// the app has brought keeps its own handler.
pub(crate) fn without_waiting<T>(work: impl FnOnce() -> T) -> (T, bool) {
    let outer = WAS_BUSY.replace(Some(false));
    let value = work();
    (value, WAS_BUSY.replace(outer) == Some(true))
}

/// Has this thread's waits for the write lock fail as `Busy` once `condition` holds, until `work` ends.
/// Whoever wants it to stop may be the holder of that lock.
#[cfg(feature = "native")]
pub(crate) fn giving_up_when<T>(
    condition: impl Fn() -> bool + 'static,
    work: impl FnOnce() -> T,
) -> T {
    let outer = SHOULD_GIVE_UP.replace(Some(Box::new(condition)));
    let value = work();
    SHOULD_GIVE_UP.set(outer);
    value
}

/// Whether this is how a wait has ended that was given up, which is nobody's failure.
pub(crate) fn was_given_up(error: &Error) -> bool {
    error.name() == "Busy" && should_give_up()
}

pub(crate) fn should_give_up() -> bool {
    SHOULD_GIVE_UP.with_borrow(|condition| condition.as_ref().is_some_and(|it| it()))
}
