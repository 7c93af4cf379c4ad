//! One worker's part in running workflows: stages, the channels between them, marker alignment, and memory.
//!
//! For each epoch that it joins, a worker has an [`Executor`]. That runs the versions which the coordinator opens, and
//! reports their checkpoints and faults. This crate does not use the catalog or the runs' records, and all that it
//! knows of the coordinator is the [`Feedback`] trait.
//!
//! | files | what they hold |
//! | --- | --- |
//! | `executors` | the worker's executors, what they have in common, and the answers to calls |
//! | `executor/` | one epoch on one worker: versions, lanes, channels and tables |
//! | `memory/` | the worker's budget, spilling, and the cache of columns and prepared tables |
//! | `meter/` | rows, bytes and time, for `baton explain` and the console |
//! | `message/` | what the workers of an epoch say to each other |
//! | `fan_out` | the calls that the coordinator and the hubs make to their workers |
//! | `isolation` | keeping apart the runs that are suspected of crashing workers |
//! | `neighbours` | what other runs hold, for one that lacks room |
//! | `slow_workers` | which workers the last long loop has found slow |

/// Emits an event of the trace, if the executor's worker keeps one.
macro_rules! trace {
    ($executor:expr, $($fields:tt)*) => {
        if $executor.executors.traces && !$executor.start.is_standby {
            tracing::info!(target: "baton::trace", $($fields)*);
        }
    };
}

mod executor;
mod executors;
pub mod fan_out;
mod isolation;
mod memory;
mod message;
mod meter;
mod neighbours;
mod slow_workers;

pub use crate::{
    executor::{Executor, Feedback, LoopLedger, USUAL_STAY, evaluate_until},
    executors::{Executors, SUCCESSION_TIME},
    isolation::{CrashScope, Permit},
    memory::{CacheBudgets, CacheMetrics, Extent, Key, Memory, SplitKey, is_resumable, is_split_wise},
    message::{
        Body, Donor, Effort, Fault, Forecast, Haste, Held, Hindrance, Holding, Holdings, Message, Open, Piece, Reply,
        Request, RetryableFailure, Start, Supply, Waves, Work,
    },
    meter::{Reading, Survey, explain},
    slow_workers::{SlowRanks, SlowWorkers},
};
