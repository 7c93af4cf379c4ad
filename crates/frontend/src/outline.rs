//! What a run's workflow says of the tables that clients get.

use std::sync::Arc;

use baton_plan::{Graph, StateLink};
use baton_protocol::{review::Tables, view::Refusal};
use baton_submission::{Definition, NoPlan};

use crate::{Worker, unavailable};

impl Worker {
    /// A run's state tables and sinks, without rows.
    pub async fn tables(&self, id: &str) -> Result<Tables, Refusal> {
        let parts = &self.parts;
        let entry = parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.existing(&entry, id).await?;
        Ok(parts.submissions.load(record).await?.tables.clone())
    }

    /// For each state table, its links with the sink at this position. A workflow that no longer compiles has none.
    pub async fn state_links(&self, id: &str, uid: &str, sink: usize) -> Result<Vec<Vec<StateLink>>, Refusal> {
        let parts = &self.parts;
        let entry = parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.existing(&entry, id).await?;
        if record.facts.submission.to_string() != uid {
            return Err(Refusal::Unavailable(format!("run {id} has just been replaced")));
        }
        let submission = parts.submissions.load(record).await?;
        let Some(graph) = self.graph_to_describe(&submission.definition).await? else {
            return Ok(vec![Vec::new(); submission.tables.state.len()]);
        };
        self.compute(move || graph.state_links(graph.sinks[sink].from)).await
    }

    /// See [`baton_submission::Plans::to_describe`].
    async fn graph_to_describe(&self, definition: &Definition) -> Result<Option<Arc<Graph>>, Refusal> {
        let definition = self.while_it_fits(self.parts.plans.to_describe(self.turn(), definition)).await??;
        match self.compile(&definition).await? {
            Err(error @ NoPlan::NoRoom(_)) => Err(Refusal::Unavailable(error.to_string())),
            graph => Ok(graph.ok()),
        }
    }

    pub(crate) async fn compile(&self, definition: &Definition) -> Result<Result<Arc<Graph>, NoPlan>, Refusal> {
        self.while_wanted(async {
            let _one_at_a_time = self.planning.lock().await;
            self.parts.plans.graph(self.turn(), &self.account(), definition).await
        })
        .await
    }
}
