//! An acknowledged order is never undone, whatever becomes of the catalog.

use baton_protocol::view::{Control, Phase, RunStatus};

use super::{Verdict, require};

pub const RULE: &str = "an acknowledged order is never undone";

/// `order` is the answer to the last pause, resume or cancel that had been acknowledged when this request was sent.
pub fn check(status: &RunStatus, control: Control, order: &RunStatus) -> Verdict {
    // What must hold follows from what the client asked for, and not from what the answer says.
    let (due, still_holds) = match control {
        Control::Cancel => (Phase::Cancelled, true),
        Control::Pause => (Phase::Paused, status.orders == order.orders),
        Control::Resume | Control::Redeliver | Control::Prioritize | Control::Deprioritize => (order.phase, false),
    };
    require!(RULE, order.phase == due, "{control:?} was answered with {order:?}");
    let has_stood_still = (status.phase, status.saved_version) == (order.phase, order.saved_version);
    require!(RULE, status.orders >= order.orders && (has_stood_still || !still_holds), "{order:?} became {status:?}");
    Ok(())
}
