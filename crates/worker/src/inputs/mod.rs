//! What the workers do together about inputs, as no one machine's view of the data can be relied on.
//!
//! - `pin`: an input or a stream's batch is pinned as most of the machines that are asked see it.
//! - `digests`: the reading that this takes is spread over the fleet, and is not repeated for files that are unchanged.
//! - `inquiry`: a read that fails is tried on other workers, and fails the run only if none of them can do it.

mod digests;
mod inquiry;
mod pin;

use std::sync::Arc;

use baton_connectors::{File, InputError, Probe};
use baton_host::{Turn, crash::current_tag};
use baton_protocol::{Digest, copies::Member};
use serde::{Deserialize, Serialize};

use self::pin::{Pinned, Source, View};
pub(crate) use self::{
    inquiry::{Doubt, Verdict, inquire},
    pin::{Asking, pin_batch, pin_input},
};
use crate::{
    admission,
    message::{Reply, Request},
    node::Node,
};

/// What one worker asks of another about the files below a data root.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    /// What do you see there? The asker's own listing has this digest. Gets [`Answer::View`].
    View(Source, Digest),
    /// Pin it as you see it. Gets [`Answer::Pinned`].
    Pin(Source),
    /// Read these files, or recall their digests. Gets [`Answer::Digested`].
    Digest { listed: Vec<File>, block_bytes: u64, may_cache: bool },
    /// Can you read this? With a `scope`, a worker that cannot has an outage until it can. Gets [`Answer::Checked`].
    Check { probe: Probe, scope: Option<String> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    View(View),
    Pinned(Result<Pinned, InputError>),
    Digested(Result<Vec<File>, InputError>),
    Checked(Result<(), InputError>),
}

/// One worker's access to one data root.
#[derive(Clone, Copy)]
pub(crate) struct DataRoot<'a> {
    pub node: &'a Arc<Node>,
    pub name: &'a str,
    pub turn: Turn,
}

impl DataRoot<'_> {
    /// Does blocking `work` with the root, on a compute thread.
    pub async fn with<T: Send + 'static>(self, work: impl FnOnce(&str) -> T + Send + 'static) -> T {
        let root = self.node.host.runtime.locate(self.name);
        self.node.host.compute(self.turn, move || work(&root)).await
    }

    async fn ask(self, member: &Member, question: Question) -> Option<Answer> {
        match self.node.fleet.call(member, &Request::Input(self.name.into(), Box::new(question), current_tag())).await {
            Ok(Reply::Input(answer)) => Some(*answer),
            _ => None,
        }
    }
}

pub(crate) async fn answer(node: &Arc<Node>, root: &str, question: Question) -> Answer {
    // This work is for no one run, as every run over the root gains from it.
    let root = DataRoot { node, name: root, turn: admission::turn(root, "") };
    match question {
        Question::View(source, listing) => Answer::View(pin::view(root, &source, listing).await),
        Question::Pin(source) => Answer::Pinned(pin::pin_alone(root, &source).await),
        Question::Digest { listed, block_bytes, may_cache } => {
            Answer::Digested(digests::digest_here(root, listed, block_bytes, may_cache).await)
        }
        Question::Check { probe, scope } => Answer::Checked(inquiry::check(root, probe, scope).await),
    }
}
