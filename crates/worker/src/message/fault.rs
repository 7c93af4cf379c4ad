//! What can go wrong in an epoch, and whether the workflow is to blame.

use arrow::error::ArrowError;
use baton_connectors::InputError;
use baton_plan::EvalError;
use baton_protocol::{Rank, checkpoint::FileName};
use serde::{Deserialize, Serialize};

/// Why a version cannot be finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Fault {
    /// The workflow or its data is at fault, and always will be. The run fails.
    Invalid(String),
    /// Another epoch may do better.
    Setback(Setback),
}

/// Why an epoch has to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Setback {
    /// A worker is dead, or else is out of reach.
    Lost { worker: Rank, is_dead: bool, cause: String },
    /// No one in reach has this file of the checkpoint.
    Missing(FileName),
    /// A rule names a column that the plan left out.
    PrunedColumn,
    /// Rows that the reporter had spilled could not be read back.
    DamagedSpill,
    /// The run needs more memory or disk than the reporter has.
    NoRoom(String),
    /// Other workers should run it, or another plan.
    Regroup,
    /// The reporter cannot read an input just now. Another worker may.
    Unreadable(String),
    /// Other trouble on the worker that reports it.
    Local(String),
}

impl Fault {
    /// Bytes from a peer that make no sense. That is never the workflow's fault.
    pub fn garbled(error: impl std::fmt::Display) -> Self {
        Self::Setback(Setback::Local(error.to_string()))
    }

    /// An error in reading the input with this name.
    pub fn of_input(name: &str, error: &InputError) -> Self {
        let cause = format!("input `{name}`: {error}");
        if error.is_transient() { Self::Setback(Setback::Unreadable(cause)) } else { Self::Invalid(cause) }
    }
}

impl From<EvalError> for Fault {
    fn from(error: EvalError) -> Self {
        match error {
            EvalError::Invalid(cause) => Self::Invalid(cause),
            EvalError::NoRoom(cause) => Self::Setback(Setback::NoRoom(cause)),
            EvalError::PrunedColumn(_) => Self::Setback(Setback::PrunedColumn),
        }
    }
}

impl From<ArrowError> for Fault {
    fn from(error: ArrowError) -> Self {
        EvalError::from(error).into()
    }
}

impl Setback {
    pub fn lost(worker: Rank, error: &baton_net::NetError) -> Self {
        Self::Lost { worker, is_dead: error.is_gone(), cause: error.to_string() }
    }
}
