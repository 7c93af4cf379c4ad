//! Formats a sink's rows in a sandbox, so that a value on which the formatter panics, or which makes gigabytes of text,
//! holds up the delivery of its own run and no other.

use std::{io::Cursor, time::Duration};

use arrow::{error::ArrowError, ipc::reader::StreamReader};
use baton_protocol::codec;
use baton_sandbox::{Event, Job, Limits, Stop, Task, ask};
use bytes::Bytes;

use crate::{rows::Pieces, session::RetryableFailure};

/// For a program's list of the tasks that a sandbox can do.
pub const COPY_TASK: Task = Task { name: "copy", run: serve };

const ROWS_PER_PIECE: usize = 8192;
/// What one piece may take, beside a multiple of the rows' size.
const MEMORY_BYTES: usize = 256 << 20;
const PROCESSOR_TIME: Duration = Duration::from_secs(30);

/// The lines that `COPY` reads, a piece at a time.
pub struct Lines(Job);

impl Lines {
    /// For the rows of an Arrow IPC stream. `prefix` has the columns before `_row`.
    pub async fn start(stream: Bytes, prefix: String) -> Result<Self, RetryableFailure> {
        let memory_bytes = MEMORY_BYTES + 8 * stream.len();
        let limits = Limits { memory_bytes, processor_time: Some(PROCESSOR_TIME), may_yield: false };
        blocking(move || Job::start(COPY_TASK, limits, &codec::encode(&(stream, prefix)))).await.map(Self)
    }

    /// The next piece, and the rest.
    pub async fn next(mut self) -> Result<Option<(Vec<u8>, Self)>, RetryableFailure> {
        let step = move || match self.0.wait()? {
            Event::Question(piece) => self.0.answer(&[]).map(|()| Ok(Some((piece, self)))),
            Event::Done(reply) if reply.bytes.is_empty() => Ok(Ok(None)),
            Event::Done(reply) => Ok(Err(RetryableFailure::Other(String::from_utf8_lossy(&reply.bytes).into()))),
        };
        blocking(step).await?
    }
}

/// The threads that deliver also move the markers of every run, so they must not wait for a sandbox.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Stop> + Send + 'static,
) -> Result<T, RetryableFailure> {
    let outcome = tokio::task::spawn_blocking(work).await.expect("a job reports its task's panic");
    outcome.map_err(|stop| RetryableFailure::Other(format!("formatting its rows {stop}")))
}

/// Gives each piece as a question. The reply is empty, or says what is wrong.
fn serve(request: Vec<u8>) -> Vec<u8> {
    let (stream, prefix) = codec::decode(&Bytes::from(request)).expect("this same program has encoded it");
    format(stream, prefix).err().map(|error| RetryableFailure::from(error).to_string().into()).unwrap_or_default()
}

fn format(stream: Bytes, prefix: String) -> Result<(), ArrowError> {
    let mut pieces = Pieces::new(StreamReader::try_new(Cursor::new(stream), None)?, prefix);
    while let Some(piece) = pieces.next(ROWS_PER_PIECE)? {
        ask(piece.as_bytes());
    }
    Ok(())
}
