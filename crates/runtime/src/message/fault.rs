//! What can go wrong in an epoch, and whether the workflow is to blame.

use arrow::error::ArrowError;
use baton_connectors::{InputError, Probe, Split};
use baton_inputs::Doubt;
use baton_plan::EvalError;
use baton_protocol::{Rank, checkpoint::FileName, failure::Failure};
use serde::{Deserialize, Serialize};

/// Why a version cannot be finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fault {
    /// The workflow or its data is at fault, and always will be. The run fails.
    Invalid(RunError),
    /// An operator has failed on some row. That is [`Fault::Invalid`] only if the plan tracks errors: any other plan
    /// may evaluate what the run does not need.
    Evaluation(RunError),
    /// Another epoch may do better.
    RetryableFailure(RetryableFailure),
    /// A read has failed. It is one or the other, and the coordinator finds out which.
    Doubt(Box<Doubt>),
}

/// An error that the run would also meet on a healthy fleet. It is the only thing that fails a run, and only this file
/// can make one, from the errors of evaluation and of inputs. So every other error, and any new one, has to become a
/// [`RetryableFailure`], which costs time and no more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunError(Failure);

impl From<RunError> for Failure {
    fn from(error: RunError) -> Self {
        error.0
    }
}

/// Why an epoch has to end. It is logged, and may go into the run's record, so it must not quote the run's data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetryableFailure {
    /// A worker is dead, or else is out of reach.
    Lost {
        /// Which one.
        worker: Rank,
        /// Whether its process is known to be gone.
        is_dead: bool,
        /// What its connection has reported.
        cause: String,
    },
    /// No one in reach has this file of the checkpoint.
    Missing(FileName),
    /// A rule names a column that the plan left out.
    PrunedColumn,
    /// A tie in a window needs a column that the plan left out. Whether a plan meets the tie depends on the plan, so unlike
    /// [`Self::PrunedColumn`] this must not change which columns of the inputs are read.
    UnbrokenTie,
    /// An operator has failed in a plan that does not track errors.
    UntrackedError,
    /// A plan that fetches by key has run out of memory before the loop. A shuffle may not, as it needs only a shard of
    /// the table at a time.
    FetchTooLarge,
    /// Rows that the reporter had spilled could not be read back.
    DamagedSpill,
    /// A prepared table that the reporter had on its disk could not be read back.
    DamagedCache,
    /// The run needs more memory or disk than the reporter has.
    NoRoom(String),
    /// The same, while the reporter cannot spill. Its disk may be full or broken through no fault of the run's.
    CannotSpill(String),
    /// Work on the run's rows has crashed or has taken too long, as it probably would again.
    Halted(String),
    /// This release cannot compute it, as these words say.
    OtherRelease(String),
    /// Other workers should run it, or another plan.
    Regroup,
    /// The reporter cannot read an input just now. Another worker may.
    Unreadable(String),
    /// Another failure on the worker that reports it.
    Local(String),
    /// A stage seemed to explode, so its rows were only counted. They are not too many after all.
    Overestimated,
    /// The reporter's plan is not the coordinator's. It may be of another release.
    OtherPlan,
}

impl Fault {
    /// Bytes from a peer that make no sense. That is never the workflow's fault.
    pub(crate) fn garbled(error: impl std::fmt::Display) -> Self {
        Self::RetryableFailure(RetryableFailure::Local(error.to_string()))
    }

    pub(crate) fn not_kept() -> Self {
        Self::garbled("the coordinator counts on prepared rows that this worker never had")
    }

    /// A check has a row. Only the `message` quotes it.
    pub(crate) fn of_check(summary: &str, message: &str) -> Self {
        Self::Invalid(RunError(Failure::new(summary, message)))
    }

    /// A text in this column of the sink has a character that its database cannot hold.
    pub(crate) fn of_nul(sink: &str, column: &str) -> Self {
        let cause = format!(
            "sink `{sink}`: a text in `{column}` has the character U+0000, which PostgreSQL cannot hold; \
             remove it with `replace(TEXT, chr(0), '')`"
        );
        Self::Invalid(RunError(Failure::new(&cause, &cause)))
    }

    /// An error in reading a split of the input with this name.
    pub(crate) fn of_read(name: &str, split: &Split, error: InputError) -> Self {
        match Probe::of(split, &error) {
            Some(probe) => Self::Doubt(Box::new(Doubt { input: name.into(), error, probe })),
            None => Self::of_input(name, &error),
        }
    }

    /// An error about the input with this name that needs no second opinion, or has had one.
    pub fn of_input(name: &str, error: &InputError) -> Self {
        if let InputError::TooCostly { .. } = error {
            return Self::halted(name, error);
        }
        if error.is_local() {
            return Self::unreadable(name, error);
        }
        let named = |cause: String| format!("input `{name}`: {cause}");
        Self::Invalid(RunError(Failure::new(&named(error.summary()), &named(error.to_string()))))
    }

    /// An error about the input with this name that pauses the run.
    fn halted(name: &str, error: &InputError) -> Self {
        Self::RetryableFailure(RetryableFailure::Halted(format!("input `{name}`: {}", error.summary())))
    }

    /// An error about the input with this name that only some workers have.
    pub fn unreadable(name: &str, error: &InputError) -> Self {
        Self::RetryableFailure(RetryableFailure::Unreadable(format!("input `{name}`: {}", error.summary())))
    }
}

impl From<EvalError> for Fault {
    fn from(error: EvalError) -> Self {
        match error {
            EvalError::Invalid(cause) | EvalError::Carried(cause) => {
                Self::Evaluation(RunError(Failure::of_evaluation(&cause)))
            }
            EvalError::NoRoom(cause) => Self::RetryableFailure(RetryableFailure::NoRoom(cause)),
            EvalError::Halted(cause) => Self::RetryableFailure(RetryableFailure::Halted(cause)),
            EvalError::Interrupted(cause) => Self::RetryableFailure(RetryableFailure::Local(cause)),
            EvalError::PrunedColumn(_) => Self::RetryableFailure(RetryableFailure::PrunedColumn),
            EvalError::UnbrokenTie(_) => Self::RetryableFailure(RetryableFailure::UnbrokenTie),
        }
    }
}

impl From<ArrowError> for Fault {
    fn from(error: ArrowError) -> Self {
        EvalError::from(error).into()
    }
}

impl RetryableFailure {
    pub(crate) fn lost(worker: Rank, error: &baton_net::NetError) -> Self {
        Self::Lost { worker, is_dead: error.is_gone(), cause: error.to_string() }
    }
}
