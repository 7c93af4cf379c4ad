//! Promise 5: with too few machines or no quorum, a run pauses or is refused, and says why.
//!
//! That it saves nothing meanwhile follows from promise 3, and that it goes on by itself from every run ending.

use baton_protocol::{
    reasons::Code,
    view::{Phase, Refusal, RunStatus},
};

use super::{Verdict, require};

pub const RULE: &str = "promise 5, pauses and says why";

/// Of any status.
pub fn check_reason(status: &RunStatus) -> Verdict {
    require!(RULE, status.phase != Phase::Paused || has_reason(status), "paused without a reason: {status:?}");
    Ok(())
}

/// Of what a healthy node says after the cluster has long been unable to save.
pub fn check_stalled(answer: Option<&Result<RunStatus, Refusal>>, has_quorum: bool) -> Verdict {
    let is_honest = match answer {
        Some(Ok(status)) => status.phase.has_ended() || (status.phase == Phase::Paused && is_true(status, has_quorum)),
        Some(Err(Refusal::Unavailable(reason))) => !has_quorum && !reason.is_empty(),
        _ => false,
    };
    let trouble = if has_quorum { "one machine" } else { "no quorum" };
    require!(RULE, is_honest, "with {trouble}, the status is {answer:?}");
    Ok(())
}

/// A user's pause stays the reason. So may the wait for a batch, of a run that has no workers to lose.
fn is_true(status: &RunStatus, has_quorum: bool) -> bool {
    let outage: &[_] = match has_quorum {
        true => &[Code::TooFewWorkers, Code::TooFewDisks],
        false => &[Code::NoQuorum],
    };
    let idle = status.coordinator.is_none().then_some(&Code::AwaitingBatch);
    outage.iter().chain(idle).chain(&[Code::PausedByUser]).any(|&code| status.reason_code == Some(code))
}

/// It must be one that the manual lists.
fn has_reason(status: &RunStatus) -> bool {
    status.reason.as_ref().is_some_and(|reason| !reason.is_empty())
        && status.reason_code.is_some_and(|code| code != baton_protocol::reasons::Code::Other)
        && status.reason_code.is_some_and(|code| !matches!(code, Code::Other | Code::Failed))
}
