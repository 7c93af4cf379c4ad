//! Why a query could not be evaluated.

/// A failure that the workflow or its data caused. It is the same on every attempt, so it is never retried.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvalError {
    /// An overflow, a division by zero, a bad cast, a bad predicate, a repeated key.
    #[error("{0}")]
    Invalid(String),
    /// A rule, or a tie in a window, needs a column that the plan left out.
    /// The run is planned again, with [`crate::Sizing::all_rule_columns`].
    #[error("the plan left out the column `{0}`, which is needed after all")]
    PrunedColumn(String),
    /// The worker cannot go on with it. Unlike the others, this depends on the worker.
    #[error("{0}")]
    NoRoom(String),
}

impl EvalError {
    /// Names the query in which this happened, such as ``step `scored` ``.
    pub fn within(self, origin: &str) -> Self {
        match self {
            Self::Invalid(cause) => Self::Invalid(format!("{origin}: {cause}")),
            Self::NoRoom(cause) => Self::NoRoom(format!("{origin}: {cause}")),
            pruned => pruned,
        }
    }
}

impl From<arrow::error::ArrowError> for EvalError {
    fn from(error: arrow::error::ArrowError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<datafusion_common::DataFusionError> for EvalError {
    fn from(error: datafusion_common::DataFusionError) -> Self {
        Self::Invalid(error.strip_backtrace())
    }
}
