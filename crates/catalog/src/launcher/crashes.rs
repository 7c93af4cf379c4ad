//! Tells whether etcd keeps crashing because of its data, which the inspection cannot rule out.
//!
//! It may as well be a full disk or a port that is taken, and no data must be given up for those. So etcd is tried on
//! an empty folder of the same disk, with the same ports. The data is to blame if that runs between two crashes.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::{
    Launcher, POLL,
    disk::Disk,
    process::{Etcd, PHANTOM, Start},
};
use crate::http::Port;

const CRASHES_BEFORE_TRIAL: u32 = 5;
const TRIAL_WITHIN: Duration = Duration::from_secs(30);

/// How often in a row etcd has ended with an error after a start from the disk, and without reaching a quorum.
#[derive(Default)]
pub(super) struct Crashes {
    count: u32,
    has_run_without_data: bool,
}

impl Launcher {
    /// Notes one more such crash.
    pub(super) async fn is_data_to_blame(&mut self) -> bool {
        if self.crashes.has_run_without_data {
            return true;
        }
        self.crashes.count += 1;
        if self.crashes.count.is_multiple_of(CRASHES_BEFORE_TRIAL) {
            self.on_disk(Disk::remove_trial).await;
            self.crashes.has_run_without_data = self.runs_without_data().await;
            self.on_disk(Disk::remove_trial).await;
        }
        false
    }

    async fn runs_without_data(&self) -> bool {
        // The certificate that keeps browsers out would keep this launcher out too, and there is no data to protect.
        let mut peers = self.peers.clone();
        peers.refuses_browsers = false;
        let Ok(mut etcd) = Etcd::start(&peers, self.bound, &self.disk.trial(), Start::Trial).await else {
            return false;
        };
        let http = &self.peers.http;
        // Without a quorum, only the port for peers answers. The name tells this etcd from whatever else has the port.
        let url = http.url(self.peers.address(self.peers.me, Port::Peers), "/members");
        let members = async || http.client.get(&url).send().await.ok()?.text().await.ok();
        let answers = async {
            while !members().await.is_some_and(|members| members.contains(PHANTOM)) {
                sleep(POLL).await;
            }
        };
        let runs = tokio::select! {
            _ = etcd.exit() => false,
            outcome = timeout(TRIAL_WITHIN, answers) => outcome.is_ok(),
        };
        etcd.stop().await;
        runs
    }
}
