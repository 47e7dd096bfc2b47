//! Attacks on the promises of `docs/security.md`, each against real devices and a real relay.

mod admin;
mod checkpoints;
mod copies;
mod keeper;
mod mallory;
mod member;
mod relay;
mod stage;
