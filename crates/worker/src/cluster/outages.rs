//! The data roots that this worker cannot read just now. Leads ask, so that no other run has to find that out again,
//! which takes it many seconds.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::node::Node;

const PROBE_GAP: Duration = Duration::from_secs(1);
/// After this the root is tried by a run again, if any still wants it.
const LONGEST_OUTAGE: Duration = Duration::from_secs(600);
/// A workflow chooses the root, and each has a thread that waits for it.
const MAX_ROOTS: usize = 16;

#[derive(Default)]
pub(crate) struct Outages(Mutex<BTreeSet<String>>);

impl Outages {
    pub fn roots(&self) -> Vec<String> {
        self.0.lock().iter().cloned().collect()
    }
}

/// A read under `root` has failed, for no fault of the data. That is remembered until the root answers again.
pub(crate) fn note(node: &Arc<Node>, root: &str) {
    let mut roots = node.outages.0.lock();
    if roots.len() == MAX_ROOTS || !roots.insert(root.into()) {
        return;
    }
    let (this, root) = (node.clone(), root.to_owned());
    node.host.spawn(async move {
        let began = Instant::now();
        while began.elapsed() < LONGEST_OUTAGE && !answers(root.clone()).await {
            sleep(PROBE_GAP).await;
        }
        this.outages.0.lock().remove(&root);
    });
}

/// Not on a compute thread: it may wait for half a minute, and the worker may have only one.
async fn answers(root: String) -> bool {
    tokio::task::spawn_blocking(move || baton_connectors::answers(&root)).await.expect("a probe does not panic")
}
