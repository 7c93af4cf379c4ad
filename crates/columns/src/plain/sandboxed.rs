//! Calls a function in a child process, where it has limits of memory and time, and can be killed.
//!
//! The child runs the same code as the worker would, so it gives the same values and the same errors. Reaching a limit
//! is never an error of a row, because how much a call takes depends on the batch and on the plan. Without the memory,
//! the caller tries fewer rows; and if that does not help, or the time is up, the run is paused.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use baton_expr::EvalError;
use baton_sandbox::{Limits, Stop, Supervisor, Task};
use datafusion_expr::ScalarUDF;
use serde::{Deserialize, Serialize};

use super::{Call, Function, attempt::values_and_errors, cheap::PATTERN_OPERATORS};
use crate::{Batch, Column};

/// For a program's list of the tasks that a sandbox can do.
pub const FUNCTION_TASK: Task = Task { name: "function", run: serve };

/// What a call may allocate beside a few copies of its arguments, if a thread's share of the memory is small or large.
const BATCH_BYTES: [usize; 2] = [64 << 20, 256 << 20];
/// The least that a call for one row may, as it cannot be split. The longest series that is allowed fits.
const ROW_BYTES: usize = 512 << 20;
/// The processor time that a call earns. Ordinary functions take a hundredth of this or less.
const TIME_PER_CALL: Duration = Duration::from_millis(50);
const NANOSECONDS_PER_ROW: usize = 250_000;
const NANOSECONDS_PER_BYTE: usize = 50;

type Library = fn(&str) -> Option<Arc<ScalarUDF>>;

static LIBRARY: OnceLock<Library> = OnceLock::new();

/// Says how a function of SQL is found by its name, in a worker and in its sandboxes alike. Until then, every call runs
/// in this process. So does any function that the library lacks: those are the planner's own.
pub fn use_sandboxes(library: Library) {
    LIBRARY.get_or_init(|| library);
}

/// What follows the arguments in a request.
#[derive(Serialize, Deserialize)]
struct Request {
    function: Callee,
    is_literal: Vec<bool>,
    errors: Errors,
}

/// What becomes of a row for which the function fails.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Errors {
    /// It fails the whole call.
    Raise,
    /// It is NULL, and a second column has its message.
    Report,
}

#[derive(Serialize, Deserialize)]
enum Callee {
    /// A position in [`PATTERN_OPERATORS`].
    Pattern(usize),
    Cast,
    TryCast,
    Named(String),
}

/// What follows the result in a reply.
#[derive(Serialize, Deserialize)]
enum Outcome {
    Values,
    Invalid(String),
    NoRoom(String),
}

impl Call<'_> {
    /// The function of `rows` rows, or `None` if no sandbox could compute it.
    pub(super) fn apply_in_sandbox(
        &self,
        arguments: &[Column],
        rows: usize,
        errors: Errors,
    ) -> Option<Result<Batch, EvalError>> {
        let library = LIBRARY.get()?;
        let (function, name) = match self.function {
            Function::Binary(operator) => {
                (Callee::Pattern(PATTERN_OPERATORS.iter().position(|it| it == operator)?), "a pattern".into())
            }
            Function::Cast => (Callee::Cast, "a cast".into()),
            Function::TryCast => (Callee::TryCast, "a cast".into()),
            Function::Scalar(function) if library(function.name()).is_some() => {
                (Callee::Named(function.name().into()), format!("`{}`", function.name()))
            }
            _ => return None,
        };
        if Supervisor::has_speculated_in_vain() {
            return Some(Err(EvalError::Halted(format!("{name} has no time left for rows that may not need it"))));
        }
        let sent =
            |(column, &is_literal): (&Column, _)| if is_literal { column.repeat(0, rows) } else { column.clone() };
        // The last column is there for its type, which is the result's.
        let columns = arguments.iter().zip(self.is_literal).map(sent).chain([Column::null(self.data_type, rows)]);
        let request = Request { function, is_literal: self.is_literal.into(), errors };
        Some(call(&name, &pack(Batch::new(columns.collect(), rows).encode_to_spill(), &request), rows))
    }
}

fn call(name: &str, request: &[u8], rows: usize) -> Result<Batch, EvalError> {
    let share = Supervisor::memory_bytes() / 2;
    let room = if rows == 1 { share.max(ROW_BYTES) } else { share.clamp(BATCH_BYTES[0], BATCH_BYTES[1]) };
    let earned = |bytes: usize| {
        TIME_PER_CALL + Duration::from_nanos((rows * NANOSECONDS_PER_ROW + bytes * NANOSECONDS_PER_BYTE) as u64)
    };
    let processor_time = Supervisor::time_left().map(|left| left + earned(request.len()));
    let limits = Limits { memory_bytes: room + 4 * request.len(), processor_time, may_yield: true };
    let reply = baton_sandbox::call(FUNCTION_TASK, limits, request).map_err(|stop| match stop {
        Stop::Memory(_) => EvalError::NoRoom(format!("{name} {stop}")),
        Stop::Time => {
            Supervisor::account(Duration::ZERO, Duration::MAX);
            EvalError::Halted(format!("{name} {stop} for so few rows, and once resumed may take any"))
        }
        Stop::Crash(_) => EvalError::Halted(format!("{name} {stop}")),
        Stop::Cancelled | Stop::Crowded(_) | Stop::Unavailable(_) => EvalError::Interrupted(format!("{name} {stop}")),
    })?;
    Supervisor::account(earned(request.len() + reply.bytes.len()), reply.processor_time);
    match unpack(reply.bytes) {
        // This same program has encoded them, so only room can be lacking.
        (values, Outcome::Values) => {
            Batch::decode_spilled(values).map_err(|_| EvalError::NoRoom(format!("the result of {name} is too large")))
        }
        (_, Outcome::Invalid(cause)) => Err(EvalError::Invalid(cause)),
        (_, Outcome::NoRoom(cause)) => Err(EvalError::NoRoom(cause)),
    }
}

fn serve(request: Vec<u8>) -> Vec<u8> {
    let (columns, Request { function, is_literal, errors }) = unpack(request);
    let function = match function {
        Callee::Pattern(position) => Function::Binary(PATTERN_OPERATORS[position]),
        Callee::Cast => Function::Cast,
        Callee::TryCast => Function::TryCast,
        Callee::Named(name) => {
            Function::Scalar(LIBRARY.get().and_then(|library| library(&name)).expect("the worker has found it"))
        }
    };
    let batch = Batch::decode_spilled(columns).expect("this same program has encoded it");
    let (result, arguments) = batch.columns().split_last().expect("the result's type is sent");
    let call = Call { function: &function, is_literal: &is_literal, data_type: result.data_type() };
    let apply = |rows: &Batch| call.apply_here(rows.columns(), rows.rows());
    let arguments = Batch::new(arguments.into(), batch.rows());
    let columns = match errors {
        Errors::Raise => apply(&arguments).map(|values| vec![values]),
        Errors::Report => values_and_errors(&arguments, call.data_type, &apply).map(Vec::from),
    };
    match columns {
        Ok(columns) => pack(Batch::new(columns, batch.rows()).encode_to_spill(), &Outcome::Values),
        Err(error) if error.is_of_workflow() => pack(Vec::new(), &Outcome::Invalid(error.to_string())),
        Err(error) => pack(Vec::new(), &Outcome::NoRoom(error.to_string())),
    }
}

/// The small part goes last, followed by where it begins, so that the batch need not be moved.
fn pack(batch: Vec<u8>, trailer: &impl Serialize) -> Vec<u8> {
    let start = batch.len();
    let mut message = postcard::to_extend(trailer, batch).expect("a vector takes any bytes");
    message.extend(start.to_le_bytes());
    message
}

fn unpack<T: for<'a> Deserialize<'a>>(mut message: Vec<u8>) -> (Vec<u8>, T) {
    let start = usize::from_le_bytes(*message.last_chunk().expect("it was packed"));
    let trailer = postcard::from_bytes(&message[start..]).expect("it was packed");
    message.truncate(start);
    (message, trailer)
}
