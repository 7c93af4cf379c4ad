//! Waiting until a run's rows are in their PostgreSQL tables.

use std::time::Duration;

use anyhow::Result;
use baton_client::Client;
use baton_protocol::view::RunStatus;

use crate::show;

const POLL: Duration = Duration::from_millis(50);

/// Returns when every sink that names a table has been delivered to its end, and says meanwhile why one waits.
pub async fn wait(client: &Client, run: &mut RunStatus) -> Result<()> {
    let mut said = None;
    let is_behind = |run: &RunStatus| run.deliveries.iter().any(|delivery| delivery.version < run.saved_version);
    while is_behind(run) {
        match client.status(&run.id).await {
            Ok(status) if status.uid == run.uid => run.deliveries = status.deliveries,
            Ok(_) => anyhow::bail!("run {} was deleted, and another has its id", run.id),
            Err(error) if error.is_outage() => {}
            Err(error) => return Err(error.into()),
        }
        let waiting = run.deliveries.iter().find(|delivery| delivery.reason.is_some());
        if let Some(delivery) = waiting.filter(|delivery| said != delivery.reason) {
            show::note(show::delivery(delivery));
            said = delivery.reason.clone();
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
