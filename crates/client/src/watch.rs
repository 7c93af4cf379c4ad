//! A run's status, as it changes.

use std::{pin::pin, time::Duration};

use baton_protocol::{
    Version,
    reasons::Code,
    view::{Refusal, RunStatus},
};
use futures::FutureExt;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::{Client, Error, Until};

/// Between two looks lies a tenth of the time spent so far, within these bounds.
const LEAST_GAP: Duration = Duration::from_millis(50);
const MOST_GAP: Duration = Duration::from_secs(1);

impl Client {
    /// Shows `each` every new status after `status`, until the run has ended and its databases have all its
    /// rows. It waits through an outage of any length, which shows as the last status, unconfirmed and with a reason.
    pub async fn watch(&self, status: RunStatus, each: impl FnMut(&RunStatus)) -> Result<RunStatus, Error> {
        self.watch_while(status, |status| !status.is_settled(), each).await
    }

    /// The same, for as long as `goes_on` is true of the status.
    pub async fn watch_while(
        &self,
        mut status: RunStatus,
        goes_on: impl Fn(&RunStatus) -> bool,
        mut each: impl FnMut(&RunStatus),
    ) -> Result<RunStatus, Error> {
        let (began, mut learner) = (Instant::now(), JoinSet::new());
        let mut end = pin!(self.await_end(status.id.clone()).fuse());
        while goes_on(&status) {
            if learner.is_empty() {
                learner.spawn(self.clone().learn_addresses());
            }
            tokio::select! {
                () = sleep((began.elapsed() / 10).clamp(LEAST_GAP, MOST_GAP)) => {}
                () = &mut end => {}
            }
            let next = match self.status(&status.id).await {
                Ok(next) if next.uid != status.uid => {
                    return Err(
                        Refusal::NotFound(format!("run {} was deleted, and another has its id", next.id)).into()
                    );
                }
                // A node without a quorum may know less than the one before did.
                Ok(next) if next.saved_version < status.saved_version => continue,
                Err(error) if error.is_outage() => RunStatus {
                    unconfirmed: true,
                    reason: Some(error.to_string()),
                    reason_code: Some(Code::NoQuorum),
                    ..status.clone()
                },
                next => next?,
            };
            if std::mem::replace(&mut status, next) != status {
                each(&status);
            }
        }
        Ok(status)
    }

    /// Waits for a version that never comes, which a node answers as soon as the run has ended.
    async fn await_end(&self, id: String) {
        let mut versions = self.versions(&id, Version::MAX / 2, false, Until::End);
        while let Ok(Some(_)) = versions.next().await {}
    }
}
