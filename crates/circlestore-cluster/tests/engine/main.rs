//! The clustered engine, against real etcd and PostgreSQL.

mod authorities;
mod connections;
mod contract;
mod fixtures;
mod log;
mod losses;
mod nodes;
mod outages;
mod paging;
mod sharing;
mod trimming;
mod upgrades;
