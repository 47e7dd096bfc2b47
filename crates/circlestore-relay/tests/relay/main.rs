//! The relay, as devices meet it.

mod admission;
mod audits;
mod checkpoints;
mod churn;
mod copies;
mod device;
mod durability;
mod engines;
mod fan_out;
mod flow;
mod greeting_again;
mod limits;
mod publishing;
mod reporting;
mod reservations;
mod resting;
mod resuming;
mod returning;
mod server;
mod sessions;
mod soak;
mod trim_points;
mod trimming;
mod vouching;
mod wire;
mod world;
