//! Cuts a peer's large WebSocket frames into small ones, before the WebSocket library sees them.
//!
//! The library grows its read buffer to the size of a frame. A message then shares that buffer's
//! memory, which the connection keeps until its next read or for good. A message that comes in
//! several frames is put together in memory of its own, which is freed when the message is dropped.

use std::collections::VecDeque;

use tokio::io::ReadBuf;

/// No longer frame is passed on.
pub(super) const PIECE_BYTES: usize = 16 << 10;

// The layout of a header is in section 5.2 of RFC 6455.
const FINAL: u8 = 0x80;
const MASKED: u8 = 0x80;
const TWO_BYTE_LENGTH: u8 = 126;
const EIGHT_BYTE_LENGTH: u8 = 127;

#[derive(Default)]
pub(super) struct Pieces {
    /// As much of the next header as has arrived.
    header: Vec<u8>,
    /// The frame whose payload is arriving.
    frame: Option<Frame>,
    output: VecDeque<u8>,
}

struct Frame {
    /// Its flags and its opcode.
    first_byte: u8,
    /// A frame that has none is refused by the library, at its first piece.
    mask: Option<[u8; 4]>,
    length: u64,
    arrived: u64,
}

impl Pieces {
    /// Takes the next bytes from the peer.
    pub fn put(&mut self, mut input: &[u8]) {
        while let Some((&byte, rest)) = input.split_first() {
            if let Some(frame) = &mut self.frame {
                let left = (frame.length - frame.arrived).min(PIECE_BYTES as u64);
                let (piece, rest) = input.split_at(input.len().min(left as usize));
                if frame.is_large() {
                    frame.write_header(piece.len() as u16, &mut self.output);
                }
                self.output.extend(piece);
                frame.arrived += piece.len() as u64;
                input = rest;
            } else {
                self.header.push(byte);
                self.frame = Frame::parse(&self.header);
                if let Some(frame) = &self.frame {
                    if !frame.is_large() {
                        self.output.extend(&self.header);
                    }
                    self.header.clear();
                }
                input = rest;
            }
            self.frame.take_if(|frame| frame.arrived == frame.length);
        }
    }

    /// Moves as much of the output as fits.
    pub fn take(&mut self, buffer: &mut ReadBuf) {
        let (next, _) = self.output.as_slices();
        let length = next.len().min(buffer.remaining());
        buffer.put_slice(&next[..length]);
        self.output.drain(..length);
        if self.output.is_empty() {
            self.output = VecDeque::new();
        }
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// Whether the frame that is arriving has announced more than this.
    pub fn is_longer_than(&self, bytes: usize) -> bool {
        (self.frame.as_ref()).is_some_and(|frame| frame.length > bytes as u64)
    }
}

impl Frame {
    /// Returns `None` until the header is whole.
    fn parse(header: &[u8]) -> Option<Self> {
        let (&[first_byte, second_byte], rest) = header.split_first_chunk()?;
        let (length, rest) = match second_byte & !MASKED {
            TWO_BYTE_LENGTH => {
                let (length, rest) = rest.split_first_chunk()?;
                (u16::from_be_bytes(*length).into(), rest)
            }
            EIGHT_BYTE_LENGTH => {
                let (length, rest) = rest.split_first_chunk()?;
                (u64::from_be_bytes(*length), rest)
            }
            length => (length.into(), rest),
        };
        let mask = match second_byte & MASKED {
            0 => None,
            _ => Some(*rest.first_chunk()?),
        };
        Some(Self {
            first_byte,
            mask,
            length,
            arrived: 0,
        })
    }

    fn is_large(&self) -> bool {
        self.length > PIECE_BYTES as u64
    }

    /// Writes the header of a frame that carries the next `length` bytes of this one.
    fn write_header(&self, length: u16, output: &mut VecDeque<u8>) {
        // The opcode of every piece but the first is 0, for a continuation.
        let mut first_byte = 0;
        if self.arrived == 0 {
            first_byte |= self.first_byte & !FINAL;
        }
        if self.arrived + u64::from(length) == self.length {
            first_byte |= self.first_byte & FINAL;
        }
        let masked = self.mask.map_or(0, |_| MASKED);
        if length < TWO_BYTE_LENGTH.into() {
            output.extend([first_byte, masked | length as u8]);
        } else {
            output.extend([first_byte, masked | TWO_BYTE_LENGTH]);
            output.extend(length.to_be_bytes());
        }
        if let Some(mut mask) = self.mask {
            mask.rotate_left((self.arrived % 4) as usize);
            output.extend(mask);
        }
    }
}
