//! A worker as a member of the cluster: whom and which runs it knows, and its chores in the background.

pub(crate) mod enrolment;
mod event_log;
mod fleet;
mod horizon;
mod kept;
pub(crate) mod outages;
pub(crate) mod partial_partitions;
mod reconciler;
mod recovery;
mod registry;
mod repair;
pub(crate) mod revocations;
pub(crate) mod run_errors;
mod spares;
mod submissions;
mod timeout_scale;
mod watermarks;
mod witness;
mod witness_state;

use std::sync::Arc;

pub(crate) use fleet::{Fleet, machines};
pub(crate) use recovery::Recovery;
pub(crate) use registry::{Entry, Registry};
pub(crate) use submissions::Submissions;
pub(crate) use timeout_scale::TimeoutGuard;
pub(crate) use witness::Witness;

use crate::node::Node;

pub(crate) fn start_chores(node: &Arc<Node>) {
    node.host.spawn(reconciler::run(node.clone()));
    node.host.spawn(crate::admission::attend(node.clone()));
    node.host.spawn(crate::admission::report_speed_probes(node.clone()));
    node.host.spawn(enrolment::run(node.clone()));
    node.host.spawn(repair::run(node.clone()));
    node.host.spawn(spares::run(node.clone()));
    node.host.spawn(crate::memory::rest_when_idle(node.clone()));
    let witness = node.witness.clone();
    node.host.spawn(async move { witness.read_disk().await });
}
