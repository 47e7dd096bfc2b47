//! The relay, as devices meet it.

mod admission;
mod churn;
mod device;
mod durability;
mod engines;
mod server;
mod sessions;
mod turns;
mod wire;
mod world;
