//! The bytes of a page file. Nothing here reads or writes a disk.
//!
//! | offset | contents |
//! | --- | --- |
//! | 0 | the header: 16 bytes of magic that name the format, a 32-byte salt, and the key's 32-byte fingerprint |
//! | 4,096 | a sealed pointer to the latest saved map |
//! | 6,144 | from format 2, a spare copy of the header |
//! | 8,192 | the sealed sync mark. The 72 bytes before it, and its block from 8,256 on, are the parity of the last 18 blocks. |
//! | 12,304 | frames, each padded to a multiple of 64 bytes |
//!
//! A frame has a masked 24-byte prefix, sealed records and a sealed summary. The summary says that
//! pages of a database have changed, that a database is a copy of another or is removed, or that
//! the frame holds a saved map or parity.

pub mod cipher;
pub mod difference;
pub mod frame;
pub mod header;
