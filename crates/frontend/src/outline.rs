//! What a run's workflow says of the tables that clients get.

use baton_protocol::{review::Tables, view::Refusal};

use crate::{Worker, unavailable};

impl Worker {
    /// A run's state tables and sinks, without rows.
    pub async fn tables(&self, id: &str) -> Result<Tables, Refusal> {
        let parts = &self.parts;
        let entry = parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.existing(&entry, id).await?;
        Ok(parts.submissions.load(record).await.map_err(Refusal::Unavailable)?.tables.clone())
    }
}
