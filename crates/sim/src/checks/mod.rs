//! The promises, one to a file. The checks know what clients got back, what the catalog was told and what is on the
//! disks; they never look inside a worker.

mod auditor;
pub mod durable;
pub mod in_order;
pub mod one_version;
pub mod orders;
pub mod pauses;
pub mod queue;
pub mod same_output;

use std::fmt;

use arrow::{array::RecordBatch, compute::concat_batches, ipc::reader::StreamReader};
pub use auditor::Auditor;
use baton_protocol::view::NamedTable;

/// Every run ends once the faults stop. [`crate::scenario`] sets the deadlines.
pub const RUNS_END: &str = "runs end";

/// A promise that was broken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub rule: &'static str,
    /// What was seen.
    pub evidence: String,
}

impl Violation {
    pub(crate) fn new(rule: &'static str, evidence: impl fmt::Display) -> Self {
        Self { rule, evidence: evidence.to_string() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.rule, self.evidence)
    }
}

pub type Verdict = Result<(), Violation>;

/// Returns a violation of `$rule` unless the condition holds.
macro_rules! require {
    ($rule:expr, $holds:expr, $($evidence:tt)+) => {
        if !$holds {
            return Err($crate::checks::Violation::new($rule, format!($($evidence)+)));
        }
    };
}
pub(crate) use require;

fn rows(table: &NamedTable) -> Result<RecordBatch, Violation> {
    let decode = || {
        let reader = StreamReader::try_new(&table.arrow[..], None)?;
        concat_batches(&reader.schema(), &reader.collect::<Result<Vec<_>, _>>()?)
    };
    decode().map_err(|error| Violation::new(same_output::RULE, format!("{} cannot be decoded: {error}", table.name)))
}
