//! The rules that the declarations must keep, so that whoever can read a row can check it.

pub(super) mod actions;
pub(super) mod checker;
pub(super) mod confinement;
pub(super) mod crossing;
pub(super) mod expansion;
pub(super) mod keys;
pub(super) mod limits;
mod links;
pub(super) mod nulling;
pub(super) mod references;
pub(super) mod rehearsal;
mod row_costs;
mod steering;
pub(super) mod weight;
