//! Admission: a run that waits is told where and why, and no reservation outlives its run.
//!
//! That it changes no answer, and starves no one, follows from the other checks.

use baton_protocol::view::{Phase, RunStatus};

use super::{Verdict, require};

pub const RULE: &str = "the queue says why, and leaks nothing";

/// Of any status.
pub fn check_place(status: &RunStatus) -> Verdict {
    let is_explained = status.phase == Phase::Queued && status.reason.is_some();
    require!(RULE, status.place.is_none_or(|place| place >= 1 && is_explained), "a place without sense: {status:?}");
    Ok(())
}

/// Of a run that was submitted long after all others had ended.
pub fn check_alone(status: &RunStatus) -> Verdict {
    let waits_for_a_run = status.place.is_some() && !status.reason.as_ref().is_some_and(|why| why.contains("moved"));
    require!(RULE, !waits_for_a_run, "it waits in an idle cluster: {status:?}");
    Ok(())
}
