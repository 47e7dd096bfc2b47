//! Circlestore's relay: admission, sequencing, fan-out and log engines. It has no way to open a sealed part.
#![allow(dead_code)]

pub mod engine;
pub mod record;
pub mod sequencer;
