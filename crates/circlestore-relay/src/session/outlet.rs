//! The sending half of a connection. Sending waits while the device does not read.

use bytes::Bytes;
use circlestore_protocol::{codec::encode, message::ToDevice};
use futures_util::{Sink, SinkExt};

use super::End;
use crate::metrics::Metrics;

/// The shared counter of bytes is touched only this often, as every core would otherwise contend for it.
const COUNT_EVERY: usize = 16 << 10;

pub(super) struct Outlet<'a, S> {
    sink: S,
    metrics: &'a Metrics,
    uncounted: usize,
}

impl<'a, S: Sink<Bytes> + Unpin> Outlet<'a, S> {
    pub fn new(sink: S, metrics: &'a Metrics) -> Self {
        Self { sink, metrics, uncounted: 0 }
    }

    pub fn send(&mut self, message: &ToDevice) -> impl Future<Output = Result<(), End>> + use<'_, 'a, S> {
        self.send_encoded(encode(message).into())
    }

    pub async fn send_encoded(&mut self, message: Bytes) -> Result<(), End> {
        self.uncounted += message.len();
        if self.uncounted >= COUNT_EVERY {
            self.metrics.sent_bytes.inc_by(std::mem::take(&mut self.uncounted) as u64);
        }
        self.sink.feed(message).await.or(Err(End::Silent))
    }

    pub async fn flush(&mut self) -> Result<(), End> {
        self.sink.flush().await.or(Err(End::Silent))
    }
}

impl<S> Drop for Outlet<'_, S> {
    fn drop(&mut self) {
        self.metrics.sent_bytes.inc_by(self.uncounted as u64);
    }
}
