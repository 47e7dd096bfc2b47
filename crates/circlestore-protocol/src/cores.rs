//! Work in bulk on other cores: a page of signatures, a store's key for every device, or a stage of a load.

use std::sync::{Arc, Mutex, PoisonError};

/// Maps items that each cost a signature's time, in order. Without the `parallel` feature it stays
/// on this thread.
pub fn map_on_all_cores<T: Send, U: Send>(
    items: Vec<T>,
    map: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    /// Fewer signatures than this take less time than waking other threads does.
    #[cfg(feature = "parallel")]
    const SHARE: usize = 16;
    #[cfg(feature = "parallel")]
    if items.len() >= 2 * SHARE {
        use rayon::prelude::*;
        return items.into_par_iter().with_min_len(SHARE).map(map).collect();
    }
    items.into_iter().map(map).collect()
}

/// Likewise, for work that is cheaper in batches. The results of `map` are joined in order.
///
/// It uses four threads at most. Those verify signatures faster than a device can fold the writes,
/// and each further one would keep memory of its own.
pub fn map_batches_on_a_few_cores<T: Send, U: Send>(
    items: Vec<T>,
    map: impl Fn(Vec<T>) -> Vec<U> + Send + Sync,
) -> Vec<U> {
    /// A smaller batch saves little, and is not worth waking a thread for.
    #[cfg(feature = "parallel")]
    const LEAST: usize = 64;
    #[cfg(feature = "parallel")]
    if items.len() >= 2 * LEAST
        && let Some(pool) = few_threads()
    {
        use rayon::prelude::*;
        let batches = pool.current_num_threads().min(items.len() / LEAST);
        let size = items.len().div_ceil(batches);
        let batches = items.into_par_iter().chunks(size);
        return pool.install(|| batches.flat_map_iter(map).collect());
    }
    map(items)
}

#[cfg(feature = "parallel")]
fn few_threads() -> Option<&'static rayon::ThreadPool> {
    static POOL: std::sync::LazyLock<Option<rayon::ThreadPool>> = std::sync::LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let builder = rayon::ThreadPoolBuilder::new().num_threads(cores.min(4));
        builder.build().ok()
    });
    POOL.as_ref()
}

/// Work that one of those few threads does while its owner goes on.
///
/// If none has begun it by the time that its result is wanted, the owner does it. So it never waits for a busy pool, and it
/// gives the same result on a platform with no threads.
///
/// ```
/// let sum = circlestore_protocol::Underway::start(|| (1..=10).sum::<u32>());
/// assert_eq!(sum.finish(), 55);
/// ```
pub struct Underway<T>(Arc<Mutex<Stage<T>>>);

/// Whoever does the work holds the lock meanwhile.
enum Stage<T> {
    Due(Box<dyn FnOnce() -> T + Send>),
    /// A panic is passed on to the owner.
    #[cfg(feature = "parallel")]
    Done(std::thread::Result<T>),
    Taken,
}

impl<T: Send + 'static> Underway<T> {
    /// Hands the work to the pool. Dropping the result gives it up, unless it has begun.
    pub fn start(work: impl FnOnce() -> T + Send + 'static) -> Self {
        let stage = Arc::new(Mutex::new(Stage::Due(Box::new(work))));
        #[cfg(feature = "parallel")]
        if let Some(pool) = few_threads().filter(|it| it.current_num_threads() > 1) {
            let wanted = Arc::downgrade(&stage);
            pool.spawn_fifo(move || {
                if let Some(stage) = wanted.upgrade()
                    && let Ok(mut stage) = stage.try_lock()
                    && let Stage::Due(work) = std::mem::replace(&mut *stage, Stage::Taken)
                {
                    *stage =
                        Stage::Done(std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)));
                }
            });
        }
        Self(stage)
    }

    /// Waits for the result.
    pub fn finish(self) -> T {
        let mut stage = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        match std::mem::replace(&mut *stage, Stage::Taken) {
            Stage::Due(work) => work(),
            #[cfg(feature = "parallel")]
            Stage::Done(outcome) => {
                outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            }
            Stage::Taken => unreachable!("only its owner takes the result, and only once"),
        }
    }
}
