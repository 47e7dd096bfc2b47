//! Public-key work in bulk: a page of signatures, or a store's key for every device.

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
