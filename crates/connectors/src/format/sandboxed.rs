//! Runs a format in a child process, which has a limit of memory and can be killed.
//!
//! The child runs the same code as the worker would. It asks the worker for the file's bytes, so it needs no
//! credentials, and what it reads is checked against the file's digests as usual.

use std::{ops::Range, sync::Arc, time::Duration};

use arrow::{
    array::RecordBatch,
    datatypes::SchemaRef,
    ipc::{reader::StreamReader, writer::StreamWriter},
};
use baton_sandbox::{Event, Job, Limits, Retries, Stop, Supervisor, Task, ask};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Opener, guarded, survey::FileSurvey};
use crate::{
    BATCH_ROWS, ColumnMapping, File, InputError, InputSpec,
    error::Result,
    snapshot::as_flatbuffer,
    source::{Decoder, Survey, Wanted},
    store::{Handle, OpenFile},
};

/// For a program's list of the tasks that a sandbox can do.
pub const DECODE_TASK: Task = Task { name: "decode", run: serve };

/// The rows of a batch, and the least memory that it may take. Each is tried when the one before has had too little.
const ATTEMPTS: [(usize, usize); 4] = [(BATCH_ROWS, 256 << 20), (512, 256 << 20), (16, 512 << 20), (1, 512 << 20)];
const SURVEY_BYTES: usize = 256 << 20;
/// Between two questions. An honest batch takes milliseconds.
const PROCESSOR_TIME: Duration = Duration::from_secs(20);
/// Reading ahead holds a lock.
const MAY_YIELD: bool = false;

#[derive(Serialize, Deserialize)]
struct Request {
    path: String,
    bytes: u64,
    tail: Bytes,
    spec: InputSpec,
    work: Work,
}

#[derive(Serialize, Deserialize)]
enum Work {
    /// The reply is a `Result<FileSurvey>`.
    Survey(Box<File>),
    /// The reply is a `Result<()>`, after every batch has been given as a question.
    Decode {
        #[serde(with = "as_flatbuffer")]
        schema: SchemaRef,
        columns: Arc<[usize]>,
        mapping: Arc<ColumnMapping>,
        batch_rows: usize,
        part: Bytes,
        skip: u64,
    },
}

#[derive(Serialize, Deserialize)]
enum Question {
    /// The answer is so many bytes, from this offset on.
    Read { offset: u64, length: u64 },
    /// The next rows, as an Arrow IPC stream. The answer is empty.
    Batch(Bytes),
}

/// What a sandbox has come up with.
enum Output<T> {
    Batch(Bytes),
    Done(Result<T>),
}

/// Surveys one file.
pub(super) fn survey(open: &OpenFile, spec: &InputSpec, file: &File) -> Result<FileSurvey> {
    let memory_bytes = SURVEY_BYTES.max(Supervisor::memory_bytes() / 2);
    let mut retries = Retries::default();
    loop {
        let job = start(open, spec, Work::Survey(file.clone().into()), memory_bytes, &retries);
        match job.and_then(|mut job| next_output(&mut job, open, memory_bytes)) {
            Ok(Output::Done(survey)) => return survey,
            Ok(Output::Batch(_)) => unreachable!("a survey gives no rows"),
            Err(stop) => retries.wait_after(stop, MAY_YIELD).map_err(|stop| explain(&open.path, stop))?,
        }
    }
}

/// The rows of one part of a file.
pub(super) struct Sandboxed {
    file: Arc<OpenFile>,
    wanted: Wanted,
    part: Bytes,
    rows_given: u64,
    attempt: usize,
    job: Option<Job>,
}

impl Sandboxed {
    /// `part` is what [`Format::resume`](super::Format::resume) expects.
    pub fn new(file: Arc<OpenFile>, wanted: Wanted, part: &impl Serialize) -> Self {
        Self { file, wanted, part: encode(part).into(), rows_given: 0, attempt: 0, job: None }
    }

    /// The inner error is the file's, and the outer the sandbox's. After either, the job is gone.
    fn try_batch(&mut self, retries: &Retries) -> Result<Result<Option<RecordBatch>>, Stop> {
        let (batch_rows, least_bytes) = ATTEMPTS[self.attempt];
        let memory_bytes = least_bytes.max(Supervisor::memory_bytes() / 2);
        let mut job = match self.job.take() {
            Some(job) => job,
            None => {
                let Wanted { schema, columns, mapping, .. } = self.wanted.clone();
                let work = Work::Decode {
                    schema,
                    columns,
                    mapping,
                    batch_rows,
                    part: self.part.clone(),
                    skip: self.rows_given,
                };
                start(&self.file, &self.wanted.spec, work, memory_bytes, retries)?
            }
        };
        let stream = match next_output(&mut job, &self.file, memory_bytes)? {
            Output::Batch(stream) => stream,
            Output::Done(outcome) => return Ok(outcome.map(|()| None)),
        };
        let batch = StreamReader::try_new(&stream[..], None).and_then(|mut batches| batches.next().transpose());
        let batch = batch.map_err(|error| Stop::Crash(error.to_string()))?;
        self.rows_given += batch.as_ref().map_or(0, RecordBatch::num_rows) as u64;
        self.job = Some(job);
        Ok(Ok(batch))
    }
}

impl Decoder for Sandboxed {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let mut retries = Retries::default();
        loop {
            match self.try_batch(&retries) {
                Ok(outcome) => return outcome,
                Err(Stop::Memory(_)) if self.attempt + 1 < ATTEMPTS.len() => self.attempt += 1,
                Err(stop) => retries.wait_after(stop, MAY_YIELD).map_err(|stop| explain(&self.file.path, stop))?,
            }
        }
    }
}

fn start(file: &OpenFile, spec: &InputSpec, work: Work, memory_bytes: usize, retries: &Retries) -> Result<Job, Stop> {
    let request =
        Request { path: file.path.clone(), bytes: file.bytes, tail: file.tail.clone(), spec: spec.clone(), work };
    let limits = Limits { memory_bytes, processor_time: Some(PROCESSOR_TIME), may_yield: MAY_YIELD };
    retries.start(DECODE_TASK, limits, &encode(&request))
}

/// Reads the file for a job until that has something to give.
fn next_output<T: DeserializeOwned>(job: &mut Job, file: &OpenFile, memory_bytes: usize) -> Result<Output<T>, Stop> {
    loop {
        let question = match job.wait()? {
            Event::Question(question) => question,
            Event::Done(reply) => return Ok(Output::Done(decode(&reply.bytes))),
        };
        match decode(&question) {
            Question::Read { length, .. } if length > memory_bytes as u64 => return Err(Stop::Memory(memory_bytes)),
            Question::Read { offset, length } => match file.read(offset, length) {
                Ok(bytes) => job.answer(&bytes)?,
                Err(error) => return Ok(Output::Done(Err(error))),
            },
            Question::Batch(stream) => return job.answer(&[]).map(|()| Output::Batch(stream)),
        }
    }
}

pub(crate) fn explain(path: &str, stop: Stop) -> InputError {
    let (path, cause) = (path.into(), stop.to_string());
    match stop {
        Stop::Memory(_) | Stop::Time | Stop::Crash(_) => InputError::TooCostly { path, cause },
        Stop::Cancelled | Stop::Crowded(_) | Stop::Unavailable(_) => InputError::Io { path, cause, transient: true },
    }
}

/// The child's side.
fn serve(request: Vec<u8>) -> Vec<u8> {
    let Request { path, bytes, tail, spec, work } = decode(&request);
    // A table's files may have any names.
    let format = super::of(&path).unwrap_or(&super::parquet::Parquet);
    let open = Arc::new(OpenFile::new(path.clone(), bytes, tail, Box::new(Parent)));
    match work {
        Work::Survey(file) => encode(&guarded(&path, || {
            let mut files = [*file];
            let Survey { schema, rows, .. } = format.survey(&Opener::Sandbox(open), &spec, &mut files)?;
            let [File { layout, .. }] = files;
            Ok(FileSurvey { schema: schema.into(), rows, layout, unsupported: Vec::new() })
        })),
        Work::Decode { schema, columns, mapping, batch_rows, part, skip } => {
            let rows = guarded(&path, || {
                format.resume(
                    open,
                    &part,
                    skip,
                    Wanted { spec: spec.into(), schema, columns, pruned_by: Vec::new(), mapping, batch_rows },
                )
            });
            encode(&rows.and_then(|mut rows| {
                while let Some(batch) = guarded(&path, || rows.next_batch())? {
                    ask(&encode(&Question::Batch(stream(batch).into())));
                }
                Ok(())
            }))
        }
    }
}

/// A file that the worker has open, and reads for its child.
struct Parent;

impl Handle for Parent {
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        Ok(ask(&encode(&Question::Read { offset: range.start, length: range.end - range.start })).into())
    }

    /// What lies between two chunks may have been left out of the file's pin.
    fn gap_bytes(&self) -> u64 {
        0
    }
}

/// Leaves out the first rows, which an earlier attempt has given.
pub(super) struct Skip {
    pub rows: Box<dyn Decoder>,
    pub skip: u64,
}

impl Decoder for Skip {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        while let Some(batch) = self.rows.next_batch()? {
            let skipped = self.skip.min(batch.num_rows() as u64) as usize;
            self.skip -= skipped as u64;
            if skipped < batch.num_rows() {
                return Ok(Some(batch.slice(skipped, batch.num_rows() - skipped)));
            }
        }
        Ok(None)
    }
}

fn stream(batch: RecordBatch) -> Vec<u8> {
    let written = StreamWriter::try_new(Vec::new(), &batch.schema()).and_then(|mut writer| {
        writer.write(&batch)?;
        writer.into_inner()
    });
    written.expect("Arrow can write any batch to memory")
}

pub(crate) fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a vector takes any bytes")
}

pub(crate) fn decode<T: DeserializeOwned>(message: &[u8]) -> T {
    postcard::from_bytes(message).expect("this same program has encoded it")
}

#[test]
fn a_second_attempt_goes_on_where_the_first_ended() {
    use arrow::datatypes::{DataType, Field, Int64Type, Schema};

    use crate::{file::Revision, format::Format, split::Piece};

    let (format, text) = (super::csv::Csv, Bytes::from("n\n0\n1\n2\n3\n4\n"));
    let bytes = text.len() as u64;
    let file = File::new("t.csv".into(), bytes, Revision::Synthetic, format.layout());
    let piece = encode(&Piece { file, start: 0, end: bytes, count: 1 });
    // All of the file is in its tail, so the parent is never asked.
    let open = Arc::new(OpenFile::new("t.csv".into(), bytes, text, Box::new(Parent)));
    let schema = Arc::new(Schema::new(vec![Field::new("n", DataType::Int64, true)]));
    for skip in 0..=5 {
        let wanted = Wanted {
            spec: Arc::default(),
            mapping: Arc::default(),
            schema: schema.clone(),
            columns: [0].into(),
            pruned_by: Vec::new(),
            batch_rows: 2,
        };
        let (mut rows, mut found) = (format.resume(open.clone(), &piece, skip, wanted).unwrap(), Vec::<i64>::new());
        while let Some(batch) = rows.next_batch().unwrap() {
            assert!((1..=2).contains(&batch.num_rows()));
            found.extend(arrow::array::as_primitive_array::<Int64Type>(batch.column(0)).values());
        }
        assert_eq!(found, Vec::from_iter(skip as i64..5));
    }
}
