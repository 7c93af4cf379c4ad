//! Notices an etcd that runs and does nothing. If most members hang, none is left whose quorum the others could rejoin.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    peers::Peers,
    report::{Report, Stage},
};

/// Long, as a restart only adds to the load of a member that is overloaded.
pub(super) const HUNG_AFTER: Duration = Duration::from_secs(30);
const LOOK_GAP: Duration = Duration::from_secs(1);

/// Returns once this member has lost its quorum, and has long not even answered what needs none.
pub(super) async fn until_hung(peers: &Peers, report: &Mutex<Report>) {
    let (own, mut silence) = (peers.endpoint(peers.me), Duration::ZERO);
    while silence < HUNG_AFTER {
        let began = Instant::now();
        sleep(LOOK_GAP).await;
        // Before its first quorum etcd answers nothing.
        let Report { stage, incarnation, .. } = *report.lock();
        let is_silent = stage == Stage::Seeking && incarnation.is_some() && own.status().await.is_err();
        // No one call decides, as this launcher may have been paused during it.
        silence = if is_silent { silence + began.elapsed().min(HUNG_AFTER / 3) } else { Duration::ZERO };
    }
}
