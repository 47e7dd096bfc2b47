//! Telling the relay how much the device has taken in.

use circlestore_protocol::{
    FlowReceiver,
    message::{ToDevice, ToRelay},
};

use crate::{Result, Tampering};

/// A block with so many writes is part of a backlog. A live one has a few.
const BACKLOG_WRITES: usize = 64;

/// The flow control of one connection.
#[derive(Default)]
pub(in crate::sync) struct Flow {
    receiver: FlowReceiver,
    /// When the messages that have been handled since the last poll came in.
    handling_since_ms: Option<u64>,
    /// How long the batch before those took. They may have waited that long to be read.
    last_batch_ms: u64,
    /// Whether the latest data was part of a backlog.
    is_loaded: bool,
}

impl Flow {
    /// Returns the message that there is now to deal with, if any.
    pub fn receive(&mut self, now_ms: u64, message: ToDevice) -> Result<Option<ToDevice>> {
        self.handling_since_ms.get_or_insert(now_ms);
        match &message {
            ToDevice::Block(block) => self.is_loaded = block.entries.len() >= BACKLOG_WRITES,
            ToDevice::Fragment(_) | ToDevice::Chunk { .. } => self.is_loaded = true,
            _ => {}
        }
        Ok(self
            .receiver
            .receive(message)
            .or(Err(Tampering::Nonsense))?)
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    /// The acknowledgement of all that has been handled, if the relay has asked for one.
    pub fn acknowledgement(&mut self, now_ms: u64) -> Option<ToRelay> {
        let batch_ms = now_ms.saturating_sub(self.handling_since_ms.take()?);
        let busy_ms = batch_ms + std::mem::replace(&mut self.last_batch_ms, batch_ms);
        self.receiver
            .acknowledgement(busy_ms.try_into().unwrap_or(u32::MAX))
    }
}

#[cfg(test)]
mod tests {
    use circlestore_protocol::message::Block;

    use super::*;

    #[test]
    fn a_link_counts_as_loaded_from_a_piece_of_a_backlog_until_a_small_block() {
        let mut flow = Flow::default();
        let (hash, bytes) = Default::default();
        let (after, through, entries) = Default::default();
        let messages = [
            (ToDevice::Chunk { hash, bytes }, true),
            (ToDevice::Wait, true),
            (
                ToDevice::Block(Block {
                    after,
                    through,
                    entries,
                }),
                false,
            ),
        ];
        for (message, is_loaded) in messages {
            flow.receive(0, message).unwrap();
            assert_eq!(flow.is_loaded(), is_loaded);
        }
    }
}
