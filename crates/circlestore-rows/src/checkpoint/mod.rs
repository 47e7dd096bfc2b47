//! Checkpoints: an audience's state, or its net change, as sorted and compressed chunks.
//!
//! A checkpoint is a list of **runs**, and a run is a list of chunks that hold records in one
//! order: by `section`, then by key. A **full checkpoint** has everything. A **delta checkpoint**
//! has the final value of every row or column touched in a range, so it applies to the state at any position
//! in that range. Later runs override earlier ones, so a loader merges all the runs of its load
//! plan and writes each key once, in key order.
//!
//! An [`Export`] is fuzzy: its first run is read over many transactions while the log goes on, and
//! a closing run patches whatever changed meanwhile. An [`Import`] trusts nothing. It recomputes
//! the digest from what it writes, and ends in
//! [`Error::BadCheckpoint`](crate::Error::BadCheckpoint) unless that is the stated one.
//!
//! A load has three stages: `run_reader`, the tables, and `tally`. Only the second needs the database, and the others run on
//! other cores where there are some.
//!
//! | module | what it knows |
//! | --- | --- |
//! | `section` | the kinds of record, and their order |
//! | `block` | the bytes of some records, column by column |
//! | `chunk` | compression, and the bounds on what a chunk may unpack to |
//! | `padding` | hiding the size of a circle's checkpoint |
//! | `export` | reading records from the tables |
//! | `table_records`, `table_loader` | the records of a table's rows, written and loaded |
//! | `short_keys` | naming a row by the start of its key |
//! | `versions` | the records of rows' versions, written and loaded |
//! | `births` | the reference history's births, as a part of their rows' records |
//! | `borns` | the identities of rows, likewise |
//! | `numbers` | the records of authors' sequence numbers |
//! | `run_reader` | decoding one run, ahead of the merge |
//! | `merge` | reading several runs as one |
//! | `tally` | hashing the rows that have been written, and noting their index entries |
//! | `indexes` | leaving a table's indexes until its rows are loaded |
//! | `inserts` | several rows by one statement |
//! | `import`, `load` | the steps of a load, and what each record does |

mod births;
mod block;
mod borns;
mod chunk;
mod compressors;
mod export;
mod import;
mod indexes;
mod inserts;
mod load;
mod merge;
mod numbers;
mod padding;
mod run_reader;
mod section;
mod short_keys;
mod table_loader;
mod table_records;
mod tally;
mod versions;

pub use export::Export;
pub use import::{Import, ImportMode, ImportStep};
pub use merge::ChunkSource;
pub use numbers::PublishedNumbers;
