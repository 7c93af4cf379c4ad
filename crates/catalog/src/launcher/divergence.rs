//! Stops a member whose log has diverged from the cluster's.
//!
//! If a majority with an old disk goes on without a member, they write other entries at places that it has committed. Raft never
//! looks at those places again. So the member tells the new leader that it has them, and answers reads from what it had.

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{PROBE_EVERY, PROBE_WITHIN, disk::Disk, generation, on_disk, peers::Peers, report::Report};

/// Keeps the history in the report current, and returns once that of a running member overrules it, or a rebuild has replaced
/// this cluster.
pub(super) async fn until_overruled(peers: &Peers, disk: &Disk, report: &Mutex<Report>) {
    let own = peers.endpoint(peers.me);
    loop {
        let said = *report.lock();
        let (reports, status) = tokio::join!(peers.reports(said), timeout(PROBE_WITHIN, own.status()));
        let generation = generation::current(&reports);
        if said.is_replaced(generation) {
            return;
        }
        // Before its first quorum etcd answers nothing.
        let (term, applied) =
            status.ok().and_then(Result::ok).map_or((0, 0), |it| (it.raft_term(), it.raft_applied_index()));
        let others = peers.others().filter_map(|other| reports[other]);
        let others =
            Vec::from_iter(others.filter(|it| it.runs_with_a_vote() && it.is_of(generation)).map(|it| it.history));
        let known = said.history;
        // The log is long, so it is read only after an election.
        if others.iter().map(|history| history.term()).fold(term, u64::max) > known.term()
            && let Ok(history) = on_disk(disk, move |disk| disk.history(applied.max(known.commit))).await
        {
            report.lock().history = history;
            if others.iter().any(|other| other.overrules(&history)) {
                return;
            }
        }
        sleep(PROBE_EVERY).await;
    }
}
