//! Replays a log in a child process, as nothing bounds what a log can make the libraries do.
//!
//! The child asks the worker for each file. So it needs no credentials, and reads only what the worker may.

use std::{sync::mpsc, thread, time::Duration};

use baton_sandbox::{Event, Limits, Retries, Stop, Supervisor, Task, ask};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use super::{Needed, Replay};
use crate::{
    error::Result,
    format::sandboxed::{decode, encode, explain},
};

const LEAST_MEMORY_BYTES: usize = 768 << 20;
/// Between two questions.
const PROCESSOR_TIME: Duration = Duration::from_secs(30);

type Read<'a> = &'a dyn Fn(&[Needed]) -> Result<Vec<Bytes>>;

/// The first error of `read` ends the replay. A library would go on without some files, and tell of others in its own words.
pub(in crate::source) fn run<Request: Serialize + Send, Outcome: DeserializeOwned + Send>(
    path: &str,
    task: Task,
    replay: Replay<Request, Outcome>,
    request: Request,
    read: Read,
) -> Result<Outcome> {
    if !baton_sandbox::is_available() {
        return on_a_thread(replay, request, read);
    }
    let mut retries = Retries::default();
    loop {
        match in_a_child(task, &encode(&request), read, &retries) {
            Ok(outcome) => return outcome,
            Err(stop) => retries.wait_after(stop, false).map_err(|stop| explain(path, stop))?,
        }
    }
}

/// The inner error is the table's, and the outer the sandbox's.
fn in_a_child<Outcome: DeserializeOwned>(
    task: Task,
    request: &[u8],
    read: Read,
    retries: &Retries,
) -> Result<Result<Outcome>, Stop> {
    let memory_bytes = LEAST_MEMORY_BYTES.max(Supervisor::memory_bytes() / 2);
    let limits = Limits { memory_bytes, processor_time: Some(PROCESSOR_TIME), may_yield: false };
    let mut job = retries.start(task, limits, request)?;
    loop {
        match job.wait()? {
            Event::Done(reply) => return Ok(decode(&reply.bytes)),
            Event::Question(question) => match read(&decode::<Vec<Needed>>(&question)) {
                Ok(contents) => job.answer(&pack(&contents))?,
                Err(error) => return Ok(Err(error)),
            },
        }
    }
}

/// The child's side.
pub(in crate::source) fn serve<Request: DeserializeOwned, Outcome: Serialize>(
    replay: Replay<Request, Outcome>,
    request: &[u8],
) -> Vec<u8> {
    encode(&replay(decode(request), Box::new(|needed| Some(unpack(ask(&encode(&needed)).into())))))
}

/// The sizes, and then the contents, which the child need not copy.
fn pack(contents: &[Bytes]) -> Vec<u8> {
    let sizes = encode(&Vec::from_iter(contents.iter().map(Bytes::len)));
    [&[sizes.into()], contents].concat().concat()
}

fn unpack(packed: Bytes) -> Vec<Bytes> {
    let (sizes, rest): (Vec<usize>, _) = postcard::take_from_bytes(&packed).expect("this same program has packed it");
    let mut rest = packed.slice_ref(rest);
    sizes.into_iter().map(|size| rest.split_to(size)).collect()
}

/// Where there is no sandbox. A library wants a host that borrows nothing, so it asks for its files here too.
fn on_a_thread<Request: Send, Outcome: Send>(
    replay: Replay<Request, Outcome>,
    request: Request,
    read: Read,
) -> Result<Outcome> {
    let (asker, questions) = mpsc::channel();
    let ask = move |needed| {
        let (answerer, answer) = mpsc::channel();
        asker.send((needed, answerer)).ok().and_then(|()| answer.recv().ok())
    };
    thread::scope(|scope| {
        let replaying = scope.spawn(|| replay(request, Box::new(ask)));
        for (needed, answerer) in questions {
            let needed: Vec<Needed> = needed;
            drop(answerer.send(read(&needed)?));
        }
        replaying.join().expect("a replay catches its panics")
    })
}
