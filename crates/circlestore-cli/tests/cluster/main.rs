//! Relay processes over real etcd and PostgreSQL, broken while real devices write.
//!
//! A test waits for progress while its fault lasts, and times nothing. With `--nocapture` it prints
//! each stall.

#[path = "../../../circlestore-cluster/tests/engine/nodes.rs"]
mod nodes;
#[path = "../rig/mod.rs"]
mod rig;

mod cable;
mod chunk_cache;
mod cluster;
mod copies;
mod disasters;
mod faults;
mod feeds;
mod files;
mod load;
mod mirror;
mod operators;
mod placement;
mod stores;

const SCHEMA: &str = "CREATE TABLE item (id TEXT PRIMARY KEY, body);";
