//! What an app keeps on one device alone: local tables, and search indexes over synced rows.
//!
//! Neither can touch a verdict. Their names have prefixes that no schema may use, nothing of theirs
//! is attached to a synced table, not even a trigger, and the fold never reads them.

mod backlog;
pub(crate) mod declaration;
mod doubts;
pub(crate) mod edits;
mod entries;
mod external_content;
pub(crate) mod kept_rowids;
mod rowids;
pub(crate) mod search;
pub(crate) mod stored_rowids;
mod tables;
mod touches;

pub(crate) use self::{
    edits::LocalEdits,
    entries::register_gathering,
    external_content::{CommittedText, Occasion},
    rowids::{LocalRowids, WantedRowids},
    search::{Searches, create_planned},
    tables::LocalTables,
    touches::{Touches, sides},
};
pub(crate) use crate::schema::{LOCAL, SEARCH};
