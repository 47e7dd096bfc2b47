//! Leaves the quiet parts of a session alone.
//!
//! A session is one task, and a wave wakes it to send a block. Polling its socket and its queues of replies as well
//! would find them empty nearly every time, and their memory has gone cold since the last wave.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures_util::task::AtomicWaker;

/// Stands between a task and one thing that it waits for, which is then polled only if it has asked to be.
pub(super) struct Dormant(Arc<Bell>);

struct Bell {
    has_rung: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Ordering::Release);
        self.task.wake();
    }
}

impl Dormant {
    pub fn new() -> Self {
        Self(Arc::new(Bell { has_rung: true.into(), task: AtomicWaker::new() }))
    }

    /// Calls `poll`, unless it was pending last time and has not woken its waker since.
    pub fn poll<T>(&self, task: &Context, poll: impl FnOnce(&mut Context) -> Poll<T>) -> Poll<T> {
        self.0.task.register(task.waker());
        if !self.0.has_rung.swap(false, Ordering::Acquire) {
            return Poll::Pending;
        }
        let polled = poll(&mut Context::from_waker(&Waker::from(self.0.clone())));
        if polled.is_ready() {
            self.rouse();
        }
        polled
    }

    /// Makes the next poll a real one.
    pub fn rouse(&self) {
        self.0.has_rung.store(true, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_pending_is_polled_again_only_once_it_has_woken() {
        let (dormant, task) = (Dormant::new(), Context::from_waker(Waker::noop()));
        let mut waker = None;
        let first = dormant.poll(&task, |context| {
            waker = Some(context.waker().clone());
            Poll::<()>::Pending
        });
        assert!(first.is_pending() && dormant.poll(&task, |_| Poll::Ready(())).is_pending());
        waker.unwrap().wake();
        assert!(dormant.poll(&task, |_| Poll::Ready(())).is_ready());
        assert!(dormant.poll(&task, |_| Poll::Ready(())).is_ready(), "there may be more");
    }
}
