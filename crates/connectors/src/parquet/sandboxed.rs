//! Decodes rows of a Parquet file in a child process, which has a limit of memory and can be killed.
//!
//! The child runs the same decoder as the worker would. It asks the worker for the file's bytes, so it needs no
//! credentials, and what it reads is checked against the file's digests as usual.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::RecordBatch,
    datatypes::Schema,
    ipc::{reader::StreamReader, writer::StreamWriter},
};
use baton_sandbox::{Event, Job, Limits, Stop, Supervisor, Task, ask};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::rows::{Rows, Span};
use crate::{
    BATCH_ROWS, InputError,
    error::Result,
    reader::{Decoder, Wanted},
    storage::OpenFile,
};

/// For a program's list of the tasks that a sandbox can do.
pub const PARQUET_TASK: Task = Task { name: "parquet", run: serve };

/// The rows of a batch, and the least memory that it may take. Each is tried when the one before has had too little.
const ATTEMPTS: [(usize, usize); 4] = [(BATCH_ROWS, 256 << 20), (512, 256 << 20), (16, 512 << 20), (1, 512 << 20)];
/// For one batch. An honest one takes milliseconds.
const PROCESSOR_TIME: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
struct Request {
    path: String,
    bytes: u64,
    tail: Bytes,
    /// The input's schema, as an Arrow IPC stream.
    schema: Bytes,
    columns: Arc<[usize]>,
    span: Span,
    batch_rows: usize,
}

#[derive(Serialize, Deserialize)]
enum Question {
    /// The answer is so many bytes, from this offset on.
    Read { offset: u64, length: u64 },
    /// The next rows, as an Arrow IPC stream. The answer is empty.
    Batch(Bytes),
}

/// The rows of one span.
pub(super) struct Sandboxed {
    file: Arc<OpenFile>,
    wanted: Wanted,
    /// What has not been given yet.
    span: Span,
    attempt: usize,
    job: Option<Job>,
}

impl Sandboxed {
    pub fn new(file: Arc<OpenFile>, wanted: Wanted, span: Span) -> Self {
        Self { file, wanted, span, attempt: 0, job: None }
    }

    fn memory_bytes(&self) -> usize {
        ATTEMPTS[self.attempt].1.max(Supervisor::memory_bytes() / 2)
    }

    fn start(&self) -> Result<Job, Stop> {
        let request = Request {
            path: self.file.path.clone(),
            bytes: self.file.bytes,
            tail: self.file.tail.clone(),
            schema: stream(&self.wanted.schema, None).into(),
            columns: self.wanted.columns.clone(),
            span: self.span.clone(),
            batch_rows: ATTEMPTS[self.attempt].0,
        };
        // Reading ahead holds a lock, so it must not yield.
        let limits =
            Limits { memory_bytes: self.memory_bytes(), processor_time: Some(PROCESSOR_TIME), may_yield: false };
        Job::start(PARQUET_TASK, limits, &encode(&request))
    }

    /// The inner error is the file's, and the outer the sandbox's. After either, the job is gone.
    fn converse(&mut self) -> Result<Result<Option<RecordBatch>>, Stop> {
        let mut job = self.job.take().map_or_else(|| self.start(), Ok)?;
        loop {
            let question = match job.wait()? {
                Event::Question(question) => question,
                Event::Done(reply) => return Ok(decode::<Result<()>>(&reply.bytes).map(|()| None)),
            };
            match decode(&question) {
                Question::Read { length, .. } if length > self.memory_bytes() as u64 => {
                    return Err(Stop::Memory(self.memory_bytes()));
                }
                Question::Read { offset, length } => match self.file.read(offset, length) {
                    Ok(bytes) => job.answer(&bytes)?,
                    Err(error) => return Ok(Err(error)),
                },
                Question::Batch(stream) => {
                    job.answer(&[])?;
                    let batch =
                        StreamReader::try_new(&stream[..], None).and_then(|mut batches| batches.next().transpose());
                    let batch = batch.map_err(|error| Stop::Crash(error.to_string()))?;
                    self.span.rows.start += batch.as_ref().map_or(0, RecordBatch::num_rows) as u64;
                    self.job = Some(job);
                    return Ok(Ok(batch));
                }
            }
        }
    }
}

impl Decoder for Sandboxed {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            match self.converse() {
                Ok(outcome) => return outcome,
                Err(Stop::Memory(_)) if self.attempt + 1 < ATTEMPTS.len() => self.attempt += 1,
                Err(stop) => {
                    let (path, cause) = (self.file.path.clone(), stop.to_string());
                    return Err(match stop {
                        Stop::Memory(_) | Stop::Time | Stop::Crash(_) => InputError::TooCostly { path, cause },
                        Stop::Cancelled | Stop::Unavailable(_) => InputError::Io { path, cause, transient: true },
                    });
                }
            }
        }
    }
}

fn serve(request: Vec<u8>) -> Vec<u8> {
    let Request { path, bytes, tail, schema, columns, span, batch_rows } = decode(&request);
    let schema = StreamReader::try_new(&schema[..], None).expect("the worker has written it").schema();
    let read = |offset, length| ask(&encode(&Question::Read { offset, length })).into();
    let file = Arc::new(OpenFile::through(path, bytes, tail, read));
    let outcome = Rows::of_span(file, span, Wanted { schema, columns }, batch_rows).and_then(|mut rows| {
        while let Some(batch) = rows.next_batch()? {
            ask(&encode(&Question::Batch(stream(&batch.schema(), Some(batch)).into())));
        }
        Ok(())
    });
    encode(&outcome)
}

fn stream(schema: &Schema, batch: Option<RecordBatch>) -> Vec<u8> {
    let written = StreamWriter::try_new(Vec::new(), schema).and_then(|mut writer| {
        batch.iter().try_for_each(|batch| writer.write(batch))?;
        writer.into_inner()
    });
    written.expect("Arrow can write any batch to memory")
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a vector takes any bytes")
}

fn decode<'a, T: Deserialize<'a>>(message: &'a [u8]) -> T {
    postcard::from_bytes(message).expect("this same program has encoded it")
}
