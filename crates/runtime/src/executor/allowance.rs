//! What keeps one run from taking a worker's threads, memory or disk from the others.
//!
//! Rows at rest can go to disk, but most of what an operator holds cannot, and no estimate foresees an exploding join. So lanes
//! say what they hold as they go. A run that needs more than the worker has is paused, and the worker lives.
//! What no claim covers is still charged to the run's account, which the worker stops as a last defence.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_host::{Host, MANY_BYTES, in_place};
use baton_plan::EvalError;
use baton_protocol::BEFORE_LOOP;
use baton_sandbox::{Shortage, Supervisor, check_memory};

use super::Executor;
use crate::{memory::Memory, message::Start};

/// A run may put this many times as much into one table as it was expected to prepare, or as a worker has memory.
const TABLE_FACTOR: u64 = 8;

/// The processor time that a run's sandboxed functions may take on one worker, beyond what their rows earn.
const SPARE_FUNCTION_TIME: Duration = Duration::from_secs(5);

/// A stopped run reports that by itself after so long. A lane that is at work is sooner, and can name its step.
const SHORTAGE_DELAY: Duration = Duration::from_millis(200);

/// The limits of a run's sandboxes on this worker.
pub(super) fn sandbox_supervisor(host: &Host, memory: &Memory, start: &Start) -> Arc<Supervisor> {
    let runtime = host.runtime.clone();
    let memory_bytes = memory.budget_bytes as usize / runtime.threads();
    let time = (!start.may_be_slow).then_some(SPARE_FUNCTION_TIME);
    Arc::new(Supervisor::new(memory_bytes, time, move || runtime.give_way()))
}

/// Does work on a run's rows. A panic there halts that run alone: such work changes nothing of the protocol's state,
/// and what it leaves half done is dropped with the epoch.
pub(super) fn contain<T, E: From<EvalError>>(work: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let panic = match panic.downcast::<Shortage>() {
            Ok(shortage) => return Err(EvalError::from(*shortage).into()),
            Err(panic) => panic,
        };
        // A column that is too large to write out unwinds with its error. Any other message may quote data.
        let crash = |_| EvalError::Halted("the work on its rows crashed, and a worker's log says where".into());
        Err(panic.downcast().map_or_else(crash, |error| *error).into())
    })
}

/// What one run's operators hold on this worker.
#[derive(Default)]
pub(super) struct Allowance(AtomicU64);

/// Some of that. It is given back when dropped.
pub(super) struct Claim {
    executor: Arc<Executor>,
    bytes: u64,
}

impl Claim {
    /// Fails if the worker has no room for so much, and this run is why.
    pub fn resize(&mut self, bytes: usize) -> Result<(), EvalError> {
        let (own, growth) = (self.set(bytes as u64), (bytes as u64).saturating_sub(self.bytes));
        self.bytes = bytes as u64;
        let Executor { executors, host, fleet, memory, .. } = &*self.executor;
        self.executor.note_memory();
        // About half of a claim is for what the operator will need at its end.
        memory.make_room(own / 2);
        check_memory(0)?;
        let least_bytes = self.executor.start.tuning.least_operator_bytes;
        if growth == 0 || own <= least_bytes / 8 {
            return Ok(());
        }
        let all: Vec<_> =
            executors.running.lock().values().map(|executor| executor.allowance.0.load(Relaxed)).collect();
        // Claims are guesses, and may be out by a factor of two either way. Near the limit, the process's size decides.
        let most: u64 = 2 * all.iter().sum::<u64>();
        if most <= memory.make_room_for_operators(most).max(least_bytes) || all.iter().any(|&other| other > own) {
            return Ok(());
        }
        let (resident, budget) = (host.runtime.resident_bytes(), memory.budget_bytes.max(least_bytes));
        if resident.is_some_and(|resident| resident + growth.max(own / 2) <= budget) {
            return Ok(());
        }
        Err(EvalError::NoRoom(memory.lack_of_room(own, &fleet.me.name)))
    }

    /// The same, for so many bytes more.
    pub fn grow(&mut self, bytes: usize) -> Result<(), EvalError> {
        self.resize(self.bytes as usize + bytes)
    }

    /// Gives what the whole run holds.
    fn set(&self, bytes: u64) -> u64 {
        let change = bytes.wrapping_sub(self.bytes);
        self.executor.allowance.0.fetch_add(change, Relaxed).wrapping_add(change)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Executor {
    /// Tells [the neighbours](crate::neighbours) what the run holds, by its claims or by its account.
    pub(crate) fn note_memory(&self) {
        let bytes = self.allowance.0.load(Relaxed).max(self.account.bytes() as u64);
        self.executors.neighbours.note(self.start.crash_scope.tag, bytes);
    }

    /// About how much of this worker's memory the run needs just now.
    pub fn needed_bytes(&self) -> u64 {
        let (tables, charged) = (self.tables.bytes(), self.account.bytes() as u64);
        // The account has paid for the tables too, unless they were found in the cache.
        tables + self.allowance.0.load(Relaxed).max(charged.checked_sub(tables).unwrap_or(charged))
    }

    /// Has the epoch end if its account is stopped, even if all its work is waiting then.
    pub(super) fn report_shortage(self: &Arc<Self>) {
        let executor = Arc::downgrade(self);
        self.account.on_stop(move |shortage| {
            let error = EvalError::from(shortage.clone());
            if let Some(executor) = executor.upgrade() {
                executor.spawn_for(BEFORE_LOOP, async {
                    tokio::time::sleep(SHORTAGE_DELAY).await;
                    Err(error.into())
                });
            }
        });
    }

    /// Does `work` on the spot, if the worker has room for the `bytes` that it will allocate.
    pub(super) fn with_room<T>(&self, bytes: usize, work: impl FnOnce() -> T) -> Result<T, EvalError> {
        // So little must not wait for room, as it keeps the thread that answers this worker's peers.
        if bytes < MANY_BYTES {
            return self.account.shortage().map_or_else(|| Ok(work()), |shortage| Err(shortage.into()));
        }
        Ok(in_place(bytes, || self.account.run(|| check_memory(bytes).map(|()| work())))??)
    }

    /// Claims memory for something that is about to be loaded whole.
    pub(super) fn claim(self: &Arc<Self>, bytes: usize) -> Result<Claim, EvalError> {
        let mut claim = Claim { executor: self.clone(), bytes: 0 };
        claim.resize(bytes).map(|()| claim)
    }

    /// What a lane calls every so often, with what it holds beside the `loaded_bytes` of its tables.
    pub(super) fn supervisor(
        self: &Arc<Self>,
        loaded_bytes: usize,
    ) -> Result<impl FnMut(usize) -> Result<(), EvalError> + Send + use<>, EvalError> {
        let mut claim = self.claim(loaded_bytes)?;
        Ok(move |held_bytes| {
            claim.executor.host.runtime.give_way();
            if claim.executor.over.is_cancelled() {
                return Err(EvalError::Interrupted("its epoch is over".into()));
            }
            claim.resize(loaded_bytes + held_bytes)
        })
    }

    /// Fails once a table has far outgrown the run's input, before it fills the disk. Fails sooner if its rows fill the
    /// memory, because they must stay there or because the disk is full.
    pub(super) fn check_table(&self, bytes: u64) -> Result<(), EvalError> {
        let memory = self.memory.budget_bytes.max(self.start.tuning.least_operator_bytes);
        let expected = self.start.demand.bytes / self.start.worker_group.len() as u64;
        let held_bytes = self.memory.held_bytes();
        let is_exhausted = held_bytes > memory / 2 && self.memory.is_exhausted();
        let is_full = held_bytes > memory || is_exhausted;
        let limit = if is_full { memory / 8 } else { TABLE_FACTOR.saturating_mul(expected.max(memory)) };
        if bytes <= limit {
            return Ok(());
        }
        let (limit, name) = (limit >> 20, &self.fleet.me.name);
        Err(EvalError::NoRoom(format!("its tables take over {limit} MiB on {name}")))
    }
}

#[test]
fn a_panic_halts_the_run_without_quoting_its_message() {
    let outcome = contain::<(), EvalError>(|| panic!("secret"));
    assert!(matches!(outcome, Err(EvalError::Halted(cause)) if !cause.contains("secret")));
}
