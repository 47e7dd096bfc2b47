//! This relay's share of a PostgreSQL node's connections.
//!
//! A node refuses connections beyond its `max_connections`, and whichever relay dials last then has none.
//! So the relays divide them, and each one's pools shrink as others join.

use deadpool_postgres::{Object, Pool};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

use crate::fault::Fault;

/// The size of a pool while there are few relays.
pub(super) const LARGEST_POOL: usize = 12;
/// A relay has one pool for reading and one for writing.
const POOLS_A_RELAY: usize = 2;

/// A fifth is left for PostgreSQL's own tools, for operators, and for abandoned statements that still run.
pub(super) fn pool_size(max_connections: usize, relays: usize) -> usize {
    (max_connections * 4 / 5 / (relays.max(1) * POOLS_A_RELAY)).clamp(1, LARGEST_POOL)
}

/// A pool whose size can change while it is in use. `Pool::resize` would not do: it leaves the old number
/// of places open if fewer connections exist.
pub(super) struct ResizablePool {
    pool: Pool,
    places: Semaphore,
    size: Mutex<usize>,
}

impl ResizablePool {
    /// `pool` has room for [`LARGEST_POOL`].
    pub fn new(pool: Pool) -> Self {
        Self {
            pool,
            places: Semaphore::new(LARGEST_POOL),
            size: Mutex::new(LARGEST_POOL),
        }
    }

    /// The place is to be kept until the connection has been dropped.
    pub async fn get(&self) -> Result<(SemaphorePermit<'_>, Object), Fault> {
        Ok((self.place().await, self.pool.get().await?))
    }

    /// Waits for the connections that are too many to come back.
    pub async fn resize(&self, wanted: usize) {
        let mut size = self.size.lock().await;
        while *size > wanted {
            self.place().await.forget();
            *size -= 1;
        }
        self.places.add_permits(wanted - *size);
        *size = wanted;
        let mut surplus = self.pool.status().size.saturating_sub(wanted);
        self.pool.retain(|_, _| {
            let is_kept = surplus == 0;
            surplus = surplus.saturating_sub(1);
            is_kept
        });
    }

    async fn place(&self) -> SemaphorePermit<'_> {
        self.places.acquire().await.expect("it is never closed")
    }
}
