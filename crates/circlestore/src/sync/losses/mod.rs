//! What a device does to its own data after a relay has lost the end of its log. `recovery` talks to the relay.
//!
//! The relay stops the store, and devices report what they have. Each audience then *resumes* from the rows of one
//! device, its *source*. A device that holds more sends its own writes again, and lists the other rows. Two histories
//! are never merged, and no device changes a roster by itself.
//!
//! | module | what it does |
//! | --- | --- |
//! | `steps` | what every transaction, `Welcome` and roster change owes to the rest |
//! | `following` | keeps or reloads each audience when it resumes |
//! | `carrying` | keeps the circles of a device that reads the store again |
//! | `lost_columns` | tells whether a circle's copy is whole without the columns of lost migrations |
//! | `resending` | queues the device's own writes again, if the log lacks them |
//! | `stopped_writes` | until then shows them as pending |
//! | `forgotten_writes` | takes back the verdicts on those that it no longer keeps |
//! | `lists`, `returning_writes` | keep the rows that the log lacks, until their writes are back |
//! | `doubts` | stops sealing where the log has lost a removal |
//! | `lost_tables` | stops writing where another table has the name of a lost one |

pub(super) mod carrying;
pub(super) mod doubts;
pub(super) mod following;
mod forgotten_writes;
pub(super) mod lists;
mod lost_columns;
pub(super) mod lost_tables;
pub(super) mod parting;
pub(super) mod resending;
pub(super) mod returning_writes;
pub(super) mod steps;
pub(super) mod stopped_writes;
