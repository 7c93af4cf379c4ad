//! The data that this worker cannot read just now. Coordinators ask, so that no other run has to find that out again,
//! which takes it many seconds. An outage is of a whole data root, or only of one set of pinned inputs if the worker's
//! copy of those differs.

use std::{sync::Arc, time::Duration};

use baton_connectors::Probe;
use baton_host::Turn;
use tokio::time::{Instant, sleep};

use crate::{DataRoot, Inputs};

const PROBE_GAP: Duration = Duration::from_secs(1);
/// After this the root is tried by a run again, if any still wants it.
const LONGEST_OUTAGE: Duration = Duration::from_secs(600);
/// A workflow chooses the root, and each has a thread that waits for it.
const MAX_ROOTS: usize = 16;

impl Inputs {
    /// The names of this worker's outages.
    pub fn outages(&self) -> Vec<String> {
        self.outages.lock().iter().cloned().collect()
    }

    /// Ends the outage with this name, as what this worker's copy has differed from is itself in doubt.
    pub fn forget_outage(&self, name: &str) {
        self.outages.lock().remove(name);
    }

    /// A read under `root` has failed, for no fault of the data. That is remembered until the root answers again.
    pub fn note_outage(self: &Arc<Self>, root: &str) {
        let probed = root.to_owned();
        watch(self, root.into(), move || answers(probed.clone()));
    }
}

/// This read has failed. Without a `scope` the worker could not look at the file, and the outage is the whole root's
/// until it can. With one its copy differs, and the outage has that name until the read succeeds.
pub(crate) fn note_failed(inputs: &Arc<Inputs>, root: &str, probe: Probe, scope: Option<String>) {
    let (this, root, is_whole_root) = (inputs.clone(), root.to_owned(), scope.is_none());
    watch(inputs, scope.unwrap_or_else(|| root.clone()), move || {
        let (inputs, name, probe) = (this.clone(), root.clone(), probe.clone());
        async move {
            let root = DataRoot { inputs: &inputs, name: &name, turn: Turn::brief(&name, "") };
            root.with(move |root| probe.check(root)).await.err().is_none_or(|error| is_whole_root && !error.is_local())
        }
    });
}

fn watch<F>(inputs: &Arc<Inputs>, name: String, is_over: impl Fn() -> F + Send + 'static)
where
    F: Future<Output = bool> + Send,
{
    let mut outages = inputs.outages.lock();
    if outages.len() == MAX_ROOTS || !outages.insert(name.clone()) {
        return;
    }
    let this = inputs.clone();
    inputs.host.spawn(async move {
        let began = Instant::now();
        while began.elapsed() < LONGEST_OUTAGE && !is_over().await {
            sleep(PROBE_GAP).await;
        }
        this.outages.lock().remove(&name);
    });
}

/// Not on a compute thread: it may wait for half a minute, and the worker may have only one.
async fn answers(root: String) -> bool {
    tokio::task::spawn_blocking(move || baton_connectors::answers(&root)).await.expect("a probe does not panic")
}
