//! Tries what an analyst wrote in a child process, before any worker parses, compiles or plans it.
//!
//! The YAML parser, the SQL parser, DataFusion and our planner all have inputs on which they take exponential time or
//! memory, or overflow the stack, and no list of those would be complete. But they are deterministic: what a child did
//! within its limits, a worker can do again. `job.rs` is what the child does, `queue.rs` bounds the number of children,
//! and `predicates.rs` covers the SQL that a run generates for itself. See journal/limits-on-compiling.md.

mod job;
mod predicates;
mod queue;

use std::time::Duration;

use baton_connectors::Snapshot;
use baton_protocol::{
    codec,
    view::{Diagnostic, Refusal},
};
use baton_sandbox::{Limits, Stop};
use baton_sql::{InputPath, Location};
use serde::de::DeserializeOwned;

use self::job::Job;
use crate::Definition;

pub use self::job::{DRY_RUN_TASK, Summary};
pub(crate) use self::{predicates::VettedPredicates, queue::DryRuns};

/// For compiling one workflow and making all its trial plans.
const LIMITS: Limits =
    Limits { memory_bytes: 384 << 20, processor_time: Some(Duration::from_secs(15)), may_yield: true };

/// The workflow's inputs. Like the next two functions, this blocks.
pub(crate) fn inputs(workflow: String) -> Result<Vec<InputPath>, Refusal> {
    run(&Job::Inputs(workflow))
}

/// The errors that can be found although the inputs with a `None` could not be read.
pub(crate) fn diagnostics(workflow: String, inputs: Vec<Option<Snapshot>>) -> Vec<Diagnostic> {
    match run::<()>(&Job::Diagnostics(workflow, inputs)) {
        Err(Refusal::Diagnostics(diagnostics)) => diagnostics,
        _ => Vec::new(),
    }
}

/// Compiles and plans the workflow. After this it is safe to do so anywhere.
pub(crate) fn check(definition: Definition) -> Result<Summary, Refusal> {
    run(&Job::Check { definition, is_sandboxed: baton_sandbox::is_available() })
}

fn run<T: DeserializeOwned>(job: &Job) -> Result<T, Refusal> {
    let mut progress = Vec::new();
    let reply = baton_sandbox::call_with_progress(DRY_RUN_TASK, LIMITS, &codec::encode(job), &mut progress);
    let reply = reply.map_err(|stop| refusal(&stop, codec::decode(&progress).ok()))?;
    codec::decode::<Result<T, _>>(&reply.bytes).expect("this same program has encoded it").map_err(Refusal::Diagnostics)
}

fn refusal(stop: &Stop, reached: Option<Location>) -> Refusal {
    let hint = match stop {
        Stop::Cancelled | Stop::Unavailable(_) => return Refusal::Unavailable(format!("checking the workflow {stop}")),
        Stop::Memory(_) | Stop::Time | Stop::Crash(_) => {
            "look for calls, subqueries or types that are nested deeply, and split them into steps; \
             long lists of values belong in an input"
        }
    };
    let Location { line, column, origin } =
        reached.unwrap_or(Location { line: 1, column: 1, origin: "the file".into() });
    let cause = format!("{origin}: checking it {stop}");
    Refusal::Diagnostics(vec![Diagnostic { line, column, cause, hint: hint.into() }])
}
