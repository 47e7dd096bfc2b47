//! Getting a removal past the writes that are in flight.
//!
//! Each entry names the one before, so none can pass another on one connection. And a megabyte of writes takes
//! seconds, over a slow link or at a relay's pace. So if a removal waits behind many, the device connects again. That
//! gives up the writes in flight, which are sent again behind the removal.

/// Less than this is through sooner than a new connection is up.
const FEW_BYTES: usize = 16 << 10;
/// How long a removal waits behind more: two greetings, within these bounds.
const PATIENCE_MS: (u64, u64) = (200, 700);

#[derive(Debug, Clone, Copy, Default)]
enum Greeting {
    #[default]
    NotBegun,
    BeganAt(u64),
    Took(u64),
}

#[derive(Debug, Default)]
pub(super) struct CuttingIn {
    greeting: Greeting,
    waiting_since: Option<u64>,
    /// The `seq` of the latest item that it was done for. Once is enough, since that item is then sent first.
    done_through: i64,
}

impl CuttingIn {
    pub fn connected(&mut self) {
        (self.greeting, self.waiting_since) = (Greeting::NotBegun, None);
    }

    /// Times the connection's greeting, as a measure of what a new one costs.
    pub fn note_heard(&mut self, now_ms: u64, is_welcome: bool) {
        self.greeting = match self.greeting {
            Greeting::NotBegun => Greeting::BeganAt(now_ms),
            Greeting::BeganAt(at) if is_welcome => Greeting::Took(now_ms.saturating_sub(at)),
            unchanged => unchanged,
        };
    }

    pub fn is_worth_passing(bytes_of_writes: usize) -> bool {
        bytes_of_writes > FEW_BYTES
    }

    /// When to connect again, given the latest urgent item that waits behind writes which are worth passing.
    pub fn due_at(&mut self, now_ms: u64, waiting: Option<i64>) -> Option<u64> {
        let waiting = waiting.filter(|seq| *seq > self.done_through);
        self.waiting_since = waiting.map(|_| self.waiting_since.unwrap_or(now_ms));
        let greeting_ms = match self.greeting {
            Greeting::Took(ms) => ms,
            Greeting::NotBegun | Greeting::BeganAt(_) => 0,
        };
        let due = self.waiting_since? + (2 * greeting_ms).clamp(PATIENCE_MS.0, PATIENCE_MS.1);
        if due <= now_ms {
            self.done_through = waiting?;
        }
        Some(due)
    }
}
