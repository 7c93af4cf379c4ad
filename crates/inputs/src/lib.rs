//! What the workers do together about input files, as no one machine's view of the data can be relied on.
//!
//! A mount may be missing or stale on one machine. So workers compare what they see before an input is pinned, and
//! before a failed read is blamed on the data. This crate knows nothing of plans or epochs.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `pin`, `batches` | pinning an input, or a version's batches: one worker lists, and for a folder others confirm |
//! | `tables`, `widening` | the same for a table with a log, and for what a fork reads beyond its parent's pins |
//! | `references`, `view` | which machines confirm, and what one of them sees |
//! | `vote`, `tally` | asking them, and how many it takes |
//! | `digests` | the reading that this takes, which is spread over the fleet |
//! | `copies` | a run's own copy of a fixed input |
//! | `inquiry` | trying a failed or late read on other workers. It fails the run only if none of them can do it |
//! | `outages` | the data that this worker cannot read just now |

mod batches;
mod copies;
mod digests;
mod inquiry;
mod outages;
mod pin;
mod references;
mod tables;
mod tally;
mod view;
mod vote;
mod widening;

use std::{collections::BTreeSet, sync::Arc};

use baton_cluster::{Fleet, rpc::Rpc};
use baton_connectors::{File, InputError, Probe};
use baton_host::{
    Host, Turn,
    crash::{attribute_future, current_tag},
};
use baton_protocol::{Digest, copies::Member, crashes::RunTag};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::{
    pin::Pinned,
    view::{Look, Source},
};

pub use crate::{
    batches::{Arrival, Asking, holders_of_other_batches, pin_batches},
    copies::{SavedCopy, files_of_copy, make_copy},
    inquiry::{Doubt, Verdict, another_can_read, inquire},
    pin::{InputScope, Origin, Surveyed, pin_input, survey_input},
};

/// One worker's view of the inputs.
pub struct Inputs {
    host: Host,
    /// The workers that it asks.
    pub fleet: Arc<Fleet>,
    /// The labels that the operator has named, if any.
    reference_machines: Vec<String>,
    outages: Mutex<BTreeSet<String>>,
    /// A permit for each byte that is on its way into a copy.
    copying: Semaphore,
}

impl Inputs {
    /// The view of a worker that has just started. With no `reference_machines`, every machine is one.
    pub fn new(host: Host, fleet: Arc<Fleet>, reference_machines: Vec<String>) -> Arc<Self> {
        Arc::new(Self {
            host,
            fleet,
            reference_machines,
            outages: Mutex::default(),
            copying: Semaphore::new(copies::COPYING_BYTES),
        })
    }

    /// Answers another worker.
    pub async fn answer(self: &Arc<Self>, Request { root, question, tag }: Request) -> Reply {
        // This work is for no one run, as every run over the root gains from it.
        let root = DataRoot { inputs: self, name: &root, turn: Turn::brief(&root, "") };
        Reply(Some(attribute_future(tag, root.answer(question)).await))
    }
}

/// A call about the files below a data root.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    root: String,
    question: Question,
    /// Of the run that a crash would be counted against, or else 0.
    tag: RunTag,
}

/// The answer to a [`Request`], if the worker has given one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply(Option<Answer>);

impl Rpc for Request {
    const SERVICE: u8 = 1;
    type Reply = Reply;

    fn failed(_: String) -> Reply {
        Reply(None)
    }
}

/// What one worker asks of another about the files below a data root.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    /// What do you see there? The asker's own listings have these digests. Gets [`Answer::Looked`].
    Look { sources: Vec<Source>, listings: Vec<Digest> },
    /// Pin it, if your listing still has this digest. Gets [`Answer::Pinned`] or [`Answer::Changed`].
    Pin { source: Source, listing: Digest },
    /// Read these files, or recall their digests. Gets [`Answer::Digested`].
    Digest { listed: Vec<File>, block_bytes: u64, omitted: Vec<String> },
    /// Can you read this? With a `scope`, a worker that cannot has an outage until it can. Gets [`Answer::Checked`].
    Check { probe: Probe, scope: Option<String> },
    /// Which is the newest version of your copy of this table? Gets [`Answer::Newest`].
    Newest(Source),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Looked(Vec<Look>),
    Pinned(Result<Pinned, InputError>),
    /// The listing is no longer the one with which this worker has voted.
    Changed,
    Digested(Result<Vec<File>, InputError>),
    Checked(Result<(), InputError>),
    Newest(Option<u64>),
}

/// One worker's access to one data root.
#[derive(Clone, Copy)]
pub struct DataRoot<'a> {
    /// The worker's view of all inputs.
    pub inputs: &'a Arc<Inputs>,
    /// The root, as the submission gives it.
    pub name: &'a str,
    /// The place of its reads in the queue for the compute threads.
    pub turn: Turn,
}

impl DataRoot<'_> {
    /// Does blocking `work` with the root, on a compute thread.
    pub async fn with<T: Send + 'static>(self, work: impl FnOnce(&str) -> T + Send + 'static) -> T {
        baton_connectors::share_buckets(self.inputs.fleet.known().len());
        let root = self.inputs.host.runtime.locate(self.name);
        self.inputs.host.compute(self.turn, move || work(&root)).await
    }

    async fn ask(self, member: &Member, question: Question) -> Option<Answer> {
        let request = Request { root: self.name.into(), question, tag: current_tag() };
        self.inputs.fleet.call(member, &request).await.ok()?.0
    }

    async fn answer(self, question: Question) -> Answer {
        match question {
            Question::Look { sources, listings } => Answer::Looked(view::look(self, &sources, &listings).await),
            Question::Pin { source, listing: voted } => pin::pin_as_voted(self, &source, voted).await,
            Question::Digest { listed, block_bytes, omitted } => {
                Answer::Digested(digests::digest_here(self, listed, block_bytes, &omitted).await)
            }
            Question::Check { probe, scope } => Answer::Checked(inquiry::check(self, probe, scope).await),
            Question::Newest(source) => Answer::Newest(tables::newest(self, source).await),
        }
    }
}
