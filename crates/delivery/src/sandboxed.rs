//! Encodes a sink's rows in a sandbox, so that a value on which the encoder panics, or which makes gigabytes of text,
//! holds up the delivery of its own run and no other.

use std::time::Duration;

use baton_frontend::{decode_sink_rows, schema_of};
use baton_protocol::codec;
use baton_sandbox::{Event, Job, Limits, Stop, Task, ask};
use bytes::Bytes;

use crate::sink::{KINDS, Origin, Result, RetryableFailure};

/// For a program's list of the tasks that a sandbox can do.
pub const ENCODE_TASK: Task = Task { name: "encode", run: serve };

/// What one piece may take, beside a multiple of the rows' size.
const MEMORY_BYTES: usize = 256 << 20;
const PROCESSOR_TIME: Duration = Duration::from_secs(30);

/// Rows as their sink has encoded them, a piece at a time.
pub struct Encoded(Job);

impl Encoded {
    /// For a saved batch of a sink with these `columns`. `kind` is a place in [`KINDS`].
    pub async fn start(kind: usize, columns: Bytes, rows: Bytes, origin: Origin) -> Result<Self> {
        let memory_bytes = MEMORY_BYTES + 8 * rows.len();
        let limits = Limits { memory_bytes, processor_time: Some(PROCESSOR_TIME), may_yield: false };
        blocking(move || Job::start(ENCODE_TASK, limits, &codec::encode(&(kind, columns, rows, origin))))
            .await
            .map(Self)
    }

    /// The next piece, and the rest.
    pub async fn next(mut self) -> Result<Option<(Vec<u8>, Self)>> {
        let step = move || match self.0.wait()? {
            Event::Question(piece) => self.0.answer(&[]).map(|()| Ok(Some((piece, self)))),
            Event::Done(reply) if reply.bytes.is_empty() => Ok(Ok(None)),
            Event::Done(reply) => Ok(Err(RetryableFailure::Other(String::from_utf8_lossy(&reply.bytes).into()))),
        };
        blocking(step).await?
    }
}

/// The threads that deliver also move the markers of every run, so they must not wait for a sandbox.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T, Stop> + Send + 'static) -> Result<T> {
    let outcome = tokio::task::spawn_blocking(work).await.expect("a job reports its task's panic");
    outcome.map_err(|stop| RetryableFailure::Other(format!("formatting its rows {stop}")))
}

/// Gives each piece as a question. The reply is empty, or says what is wrong.
fn serve(request: Vec<u8>) -> Vec<u8> {
    let (kind, columns, rows, origin): (usize, Bytes, Bytes, Origin) =
        codec::decode(&Bytes::from(request)).expect("this same program has encoded it");
    let batch = schema_of(&columns).and_then(|schema| decode_sink_rows(&schema, rows));
    let outcome = batch.and_then(|batch| (KINDS[kind].encode)(&batch, &origin, |piece| drop(ask(piece))));
    outcome.err().map(|error| RetryableFailure::from(error).to_string().into()).unwrap_or_default()
}
