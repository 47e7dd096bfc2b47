//! The parents that a set-aside row keeps.

use serde::Deserialize;
use serde_json::{Map, Value as Json};

/// One of the store rows in a conflict's `parents`.
#[derive(Deserialize)]
pub(crate) struct Parent {
    pub(crate) table: String,
    pub(crate) content: Map<String, Json>,
}
