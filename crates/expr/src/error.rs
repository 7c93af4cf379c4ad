//! Why a query could not be evaluated.

use arrow::error::ArrowError;
use baton_sandbox::Shortage;
use datafusion_common::DataFusionError;

/// Why an operator stopped. Whether that fails the run is decided by a plan that tracks errors: see
/// `Sizing::tracks_errors`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvalError {
    /// An overflow, a division by zero, a bad cast, a bad predicate, a repeated key.
    #[error("{0}")]
    Invalid(String),
    /// Such an error from an earlier operator, which was carried as a value. It already names its query.
    #[error("{0}")]
    Carried(String),
    /// A rule names a column that the plan left out.
    /// The run is planned again, with `Sizing::all_rule_columns`.
    #[error("the plan left out the column `{0}`, which is needed after all")]
    PrunedColumn(String),
    /// A tie in a window needs a column that the plan left out.
    /// The run is planned again, with `Sizing::all_tie_breakers`.
    #[error("the plan left out the column `{0}`, which is needed to break a tie")]
    UnbrokenTie(String),
    /// The worker cannot go on with it. Unlike those above, this depends on the worker.
    #[error("{0}")]
    NoRoom(String),
    /// The evaluation has crashed, or has taken too long. That may depend on the batch, so it is no row's error.
    #[error("{0}")]
    Halted(String),
    /// The evaluation was stopped from outside, and another attempt may succeed.
    #[error("{0}")]
    Interrupted(String),
}

impl EvalError {
    /// Names the query in which this happened, such as ``step `scored` ``.
    pub fn within(self, origin: &str) -> Self {
        match self {
            Self::Invalid(cause) => Self::Invalid(format!("{origin}: {cause}")),
            Self::NoRoom(cause) => Self::NoRoom(format!("{origin}: {cause}")),
            Self::Halted(cause) => Self::Halted(format!("{origin}: {cause}")),
            other => other,
        }
    }

    /// Which library has found it means nothing to a user.
    fn invalid(message: &str) -> Self {
        Self::Invalid(message.trim_start_matches("Execution error: ").trim_start_matches("Arrow error: ").into())
    }

    /// Whether it is the workflow's or its data's, and not the plan's or the worker's.
    pub fn is_of_workflow(&self) -> bool {
        matches!(self, Self::Invalid(_) | Self::Carried(_))
    }
}

impl From<Shortage> for EvalError {
    fn from(shortage: Shortage) -> Self {
        Self::NoRoom(shortage.to_string())
    }
}

impl From<ArrowError> for EvalError {
    fn from(error: ArrowError) -> Self {
        if is_lack_of_room(&error) { Self::NoRoom(error.to_string()) } else { Self::invalid(&error.to_string()) }
    }
}

impl From<DataFusionError> for EvalError {
    fn from(error: DataFusionError) -> Self {
        let is_lack_of_room = match error.find_root() {
            DataFusionError::External(own) if let Some(own) = own.downcast_ref::<Self>() => return own.clone(),
            DataFusionError::ArrowError(error, _) => is_lack_of_room(error),
            root => matches!(root, DataFusionError::ResourcesExhausted(_) | DataFusionError::IoError(_)),
        };
        if is_lack_of_room { Self::NoRoom(error.strip_backtrace()) } else { Self::invalid(&error.strip_backtrace()) }
    }
}

/// Whether the error comes from the machine or from the size of a batch, and not from a row. Every kind is named, so
/// that one which a new release of Arrow adds cannot fail runs before someone has looked at it.
fn is_lack_of_room(error: &ArrowError) -> bool {
    use ArrowError::*;
    match error {
        MemoryError(_)
        | IoError(..)
        | OffsetOverflowError(_)
        | DictionaryKeyOverflowError
        | RunEndIndexOverflowError => true,
        NotYetImplemented(_)
        | ExternalError(_)
        | CastError(_)
        | ParseError(_)
        | SchemaError(_)
        | ComputeError(_)
        | DivideByZero
        | ArithmeticOverflow(_)
        | CsvError(_)
        | JsonError(_)
        | AvroError(_)
        | IpcError(_)
        | InvalidArgumentError(_)
        | ParquetError(_)
        | CDataInterface(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_is_too_large_is_no_error_of_the_run() {
        let overflow = || ArrowError::OffsetOverflowError(1 << 31);
        assert!(matches!(overflow().into(), EvalError::NoRoom(_)));
        assert!(matches!(DataFusionError::from(overflow()).context("concat").into(), EvalError::NoRoom(_)));
        assert!(matches!(DataFusionError::from(ArrowError::DivideByZero).into(), EvalError::Invalid(_)));
    }
}
