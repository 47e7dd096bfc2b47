//! Finding out whether any PostgreSQL node answers.
//!
//! A relay of a large cluster has one connection for reads to each node, and one long read is hedged on to them all. A
//! probe that only waited behind it would take the relay for cut off. The standbys' connections for writes are idle.

use std::time::Duration;

use futures_util::future::select_ok;
use tokio::time::sleep;

use crate::fault::Fault;

/// By then each of three nodes has been asked for a read, and a frozen one passed over.
const PAST_READS_AFTER: Duration = Duration::from_millis(750);

/// Ends as `read` does, unless one of the `writers` answers first. Asking those changes no node's turn.
pub(super) async fn past_reads<'a, N, T, F>(
    read: impl Future<Output = Result<(), Fault>>,
    writers: &'a [N],
    ask: impl Fn(&'a N) -> F,
) -> Result<(), Fault>
where
    F: Future<Output = Result<T, Fault>>,
{
    let any_writer_answers = async {
        sleep(PAST_READS_AFTER).await;
        let asks = writers.iter().map(|it| Box::pin(ask(it)));
        select_ok(asks).await.is_ok()
    };
    tokio::select! {
        outcome = read => outcome,
        true = any_writer_answers => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    enum Writer {
        Busy,
        Refusing,
        Idle,
    }

    /// How the probe ends, and after how many milliseconds, if its read is given up after ten seconds.
    async fn behind_a_long_read(writers: &[Writer]) -> (bool, u128) {
        let began = Instant::now();
        let read = async {
            sleep(Duration::from_secs(10)).await;
            Err(Fault::Silent)
        };
        let ask = async |writer: &Writer| match writer {
            Writer::Busy => std::future::pending().await,
            Writer::Refusing => Err(Fault::Silent),
            Writer::Idle => Ok(()),
        };
        let outcome = past_reads(read, writers, ask).await;
        (outcome.is_ok(), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_read_is_no_silence_unless_no_other_connection_answers() {
        use Writer::*;
        assert_eq!(
            behind_a_long_read(&[Busy, Refusing, Idle]).await,
            (true, 750)
        );
        for writers in [[Busy, Refusing], [Refusing, Refusing]] {
            assert_eq!(behind_a_long_read(&writers).await, (false, 10_000));
        }
    }
}
