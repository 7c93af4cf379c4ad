//! Says in a run's status why its epoch has fewer workers than it wants, and notices when it is cut off.

use std::ops::ControlFlow;

use baton_cluster::{Fleet, machines};
use baton_protocol::copies::{DURABLE_COPIES, Member};

use crate::{
    loop_end::LoopEnd,
    worker_group::{Alone, Gathered, Shortage},
};

/// An epoch on one machine gives the run up after so many looks in a row at which no other machine answered.
const LOOKS_ALONE: u32 = 4;

/// See the module.
pub(super) struct Watch {
    /// Such an epoch would not otherwise notice that no second machine is left to save to.
    pub is_on_one_machine: bool,
    looks_alone: u32,
}

impl Watch {
    pub fn new(worker_group: &[Member]) -> Self {
        Self { is_on_one_machine: machines(worker_group) < DURABLE_COPIES, looks_alone: 0 }
    }

    /// Takes in who could be had `now`. Breaks if the epoch seems cut off from machines that could go on without it.
    pub async fn note(
        &mut self,
        fleet: &Fleet,
        loop_end: &LoopEnd,
        now: &Result<Gathered, Alone>,
        lacks_workers: bool,
    ) -> ControlFlow<()> {
        let shortage = match now {
            Ok(now) => now.left_out.clone().filter(|_| lacks_workers).map(Shortage::LeftOut),
            Err(Alone) if !self.is_on_one_machine => None,
            Err(Alone) if matches!(fleet.is_outage().await, Ok(false)) => return ControlFlow::Break(()),
            Err(Alone) => Some(Shortage::OneMachine),
        };
        *loop_end.shortage.lock() = shortage;
        self.looks_alone = if self.is_on_one_machine && now.is_err() { self.looks_alone + 1 } else { 0 };
        let is_cut_off = self.looks_alone >= LOOKS_ALONE && machines(fleet.known().iter()) > DURABLE_COPIES;
        if is_cut_off { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
