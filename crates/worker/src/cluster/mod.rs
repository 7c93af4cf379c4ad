//! A worker as a member of the cluster: whom and which runs it knows, and its chores in the background.

mod chronicle;
pub(crate) mod enrolment;
mod fleet;
mod horizon;
mod kept;
mod leniency;
pub(crate) mod outages;
mod patrol;
mod recovery;
mod registry;
pub(crate) mod revocations;
pub(crate) mod rifts;
pub(crate) mod run_errors;
mod spares;
mod submissions;
mod upkeep;
mod witness;
mod witness_state;

use std::sync::Arc;

pub(crate) use fleet::{Fleet, machines};
pub(crate) use leniency::Forbearance;
pub(crate) use recovery::Recovery;
pub(crate) use registry::{Entry, Registry};
pub(crate) use submissions::Submissions;
pub(crate) use witness::Witness;

use crate::node::Node;

pub(crate) fn start_chores(node: &Arc<Node>) {
    node.host.spawn(patrol::run(node.clone()));
    node.host.spawn(crate::admission::attend(node.clone()));
    node.host.spawn(crate::admission::report_laps(node.clone()));
    node.host.spawn(enrolment::run(node.clone()));
    node.host.spawn(upkeep::run(node.clone()));
    node.host.spawn(spares::run(node.clone()));
    node.host.spawn(crate::memory::rest_when_idle(node.clone()));
    let witness = node.witness.clone();
    node.host.spawn(async move { witness.read_disk().await });
}
