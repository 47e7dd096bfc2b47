//! Compressing an export's slices on other threads, while it reads the next ones.

use std::{collections::VecDeque, thread::JoinHandle};

use super::{block::Slice, chunk};
use crate::Result;

/// Slices come out in the order in which they went in, so the threads change no byte of a checkpoint.
#[derive(Default)]
pub(super) struct Compressors {
    /// How many slices may be under way. With none, each is compressed on the caller's thread.
    threads: usize,
    running: VecDeque<JoinHandle<Result<Vec<Vec<u8>>>>>,
}

impl Compressors {
    pub(super) fn new(threads: usize) -> Self {
        Self {
            threads,
            running: VecDeque::new(),
        }
    }

    /// Takes a slice. Returns the chunks of the earliest one, if there is no room to leave that running.
    pub(super) fn push(&mut self, blocks: Slice) -> Result<Vec<Vec<u8>>> {
        if self.threads == 0 {
            return chunk::compress(&blocks);
        }
        self.running
            .push_back(std::thread::spawn(move || chunk::compress(&blocks)));
        match self.running.len() > self.threads {
            true => self.pop(),
            false => Ok(Vec::new()),
        }
    }

    /// Waits for the earliest slice. There are no chunks if none is left.
    pub(super) fn pop(&mut self) -> Result<Vec<Vec<u8>>> {
        let joined = self.running.pop_front().map(JoinHandle::join).transpose();
        let chunks = joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        chunks.unwrap_or(Ok(Vec::new()))
    }
}
