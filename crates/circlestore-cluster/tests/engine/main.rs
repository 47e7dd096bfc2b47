//! The clustered engine, against real etcd and PostgreSQL.

mod contract;
mod nodes;
mod trimming;
