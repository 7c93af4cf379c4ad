//! A run's status, as it changes.

use std::time::Duration;

use baton_protocol::view::{Refusal, RunStatus};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::{Client, Error};

/// Between two looks lies a tenth of the time spent so far, within these bounds.
const LEAST_GAP: Duration = Duration::from_millis(50);
const MOST_GAP: Duration = Duration::from_secs(1);

impl Client {
    /// Shows `each` every new status after `status`, until the run has ended and its databases have all its
    /// rows. It waits through an outage of any length, which shows as the last status, unconfirmed and with a reason.
    pub async fn watch(&self, mut status: RunStatus, mut each: impl FnMut(&RunStatus)) -> Result<RunStatus, Error> {
        let (began, mut learner) = (Instant::now(), JoinSet::new());
        while !status.is_settled() {
            if learner.is_empty() {
                learner.spawn(self.clone().learn_addresses());
            }
            sleep((began.elapsed() / 10).clamp(LEAST_GAP, MOST_GAP)).await;
            let next = match self.status(&status.id).await {
                Ok(next) if next.uid != status.uid => {
                    return Err(
                        Refusal::NotFound(format!("run {} was deleted, and another has its id", next.id)).into()
                    );
                }
                // A node without a quorum may know less than the one before did.
                Ok(next) if next.saved_version < status.saved_version => continue,
                Err(error) if error.is_outage() => {
                    RunStatus { unconfirmed: true, reason: Some(error.to_string()), ..status.clone() }
                }
                next => next?,
            };
            if std::mem::replace(&mut status, next) != status {
                each(&status);
            }
        }
        Ok(status)
    }
}
