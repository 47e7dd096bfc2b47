//! What tests of relays, engines and devices are built from. It needs the feature `testing`.

pub mod contract;
mod faulty;
mod memory;
mod stepped;

pub use self::{
    faulty::{Call, Fate, Faulty},
    memory::Memory,
    stepped::{ConnectionId, Stepped},
};
