//! The way of a write from a block, or from a circle's tail, into the rows.
//!
//! It knows nothing of holds, revocations, loads or a relay's losses. Its caller decides whether a block is folded at all, and
//! passes in the `circumstances` of a device on which anything is unusual.
//!
//! | module | what it does |
//! | --- | --- |
//! | `folding` | checks each part, folds the write, and tells the app |
//! | `unsealing` | decrypts ahead of that |
//! | `sequences`, `repeats` | keep a relay from playing a write twice |
//! | `migrations`, `witness` | the writes that hold a migration, or a step of a checkpoint |
//! | `own_entries` | the writes that are this device's |

pub(super) mod circumstances;
pub(super) mod folding;
pub(super) mod migrations;
mod own_entries;
mod repeats;
mod sequences;
mod unsealing;
pub(super) mod witness;
