//! What a worker does for others' submissions and sink writers.

use std::sync::Arc;

use async_trait::async_trait;
use baton_frontend::{Deliverer, DelivererReply, DelivererRequest};

use crate::{Connection, delta::Lake};

pub struct Helper {
    pub connections: Vec<Arc<Connection>>,
    pub lake: Arc<Lake>,
}

#[async_trait]
impl Deliverer for Helper {
    async fn locate(&self, path: &str) -> Result<String, String> {
        self.lake.locate(path).await
    }

    async fn answer(&self, request: DelivererRequest) -> Result<DelivererReply, String> {
        let reply = match request {
            DelivererRequest::Stage { job } => self.lake.stage_for_another(&job).await.map(DelivererReply::Staged),
            DelivererRequest::HighestRank { connection } => {
                let known =
                    self.connections.iter().find(|it| it.name == connection).ok_or("it has no such connection")?;
                async { known.sink.connect().await?.highest_rank().await }.await.map(DelivererReply::HighestRank)
            }
        };
        reply.map_err(|failure| failure.to_string())
    }
}
