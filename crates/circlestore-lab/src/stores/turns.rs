//! Lets only a few of a process's stores be in a costly stage at once.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};

pub struct Turns {
    most: usize,
    taken: Mutex<usize>,
    given_back: Condvar,
}

/// It is given back when this is dropped.
pub struct Turn<'a>(&'a Turns);

impl Turns {
    pub fn new(most: usize) -> Self {
        Self {
            most,
            taken: Mutex::new(0),
            given_back: Condvar::new(),
        }
    }

    /// Waits for a turn. At the deadline it takes one even if none is free.
    pub fn take(&self, deadline: Option<Instant>) -> Turn<'_> {
        let (mut taken, is_full) = (self.taken.lock(), |taken: &mut usize| *taken >= self.most);
        match deadline {
            Some(at) => drop(self.given_back.wait_while_until(&mut taken, is_full, at)),
            None => self.given_back.wait_while(&mut taken, is_full),
        }
        *taken += 1;
        Turn(self)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.0.taken.lock() -= 1;
        self.0.given_back.notify_one();
    }
}
