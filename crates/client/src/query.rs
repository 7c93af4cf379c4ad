//! Asks a query. Until its first rows have come, it is asked again at another node if one fails.

use std::time::Duration;

use baton_protocol::{
    queries::{AnswerFrame, Query},
    view::Submit,
};
use bytes::{Bytes, BytesMut};
use reqwest::{Method, Response};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::{
    Client, Error, Transport,
    transport::{Request, broken, not_a_worker},
};

/// A query is given up once so many nodes have been lost while they worked on it, as it may be what they die of.
const MOST_LOST_NODES: u32 = 3;
/// A node that owes rows may leave a health check unanswered for this long. It may be busy with them.
const SILENCE: Duration = Duration::from_secs(4);

/// The answer to a query. The query ends on the workers if this is dropped.
pub struct Answer {
    /// How many rows it has.
    pub rows: u64,
    /// Its columns, as an Arrow stream without rows.
    pub columns: Bytes,
    first: Option<Option<Bytes>>,
    frames: Frames,
}

struct Frames {
    transport: Transport,
    address: String,
    response: Response,
    received: BytesMut,
}

impl Client {
    /// What a valid workflow makes. Nothing is run or stored.
    pub async fn check<Outline: DeserializeOwned>(&self, submit: &Submit) -> Result<Outline, Error> {
        let (json, limit) = (Some(serde_json::json!(submit)), Duration::from_secs(900));
        self.call(Request { json, limit, ..Request::new(Method::POST, &["v1", "checks"]) }).await
    }

    /// Returns once the first rows have come, however long the query takes.
    pub async fn query(&self, query: &Query) -> Result<Answer, Error> {
        let (json, options) = (Some(serde_json::json!(query)), vec![("format", "frames".into())]);
        let request = Request { json, query: options, ..Request::new(Method::POST, &["v1", "queries"]) };
        let (mut failures, mut lost_nodes, mut failing_since) = (0, 0, None);
        loop {
            let address = self.persist(|more| self.choose(&request, failures + more)).await?;
            let error = match self.note_outcome(&address, self.ask(&address, &request).await).await {
                Err(error) if error.is_outage() => error,
                outcome => return outcome,
            };
            (failures, lost_nodes) = (failures + 1, lost_nodes + u32::from(matches!(error, Error::Unreachable(_))));
            let since = *failing_since.get_or_insert_with(Instant::now);
            if lost_nodes == MOST_LOST_NODES || since.elapsed() >= self.give_up_after {
                return Err(error);
            }
        }
    }

    async fn ask(&self, address: &str, request: &Request) -> Result<Answer, Error> {
        let response = self.transport.unless_silent(address, SILENCE, self.transport.open(address, request)).await?;
        let (transport, address) = (self.transport.clone(), address.to_owned());
        let mut frames = Frames { transport, address, response, received: BytesMut::new() };
        let AnswerFrame::Head { rows, columns } = frames.next().await? else {
            return Err(not_a_worker(&frames.address));
        };
        Ok(Answer { rows, columns, first: Some(frames.next_rows().await?), frames })
    }
}

impl Answer {
    /// The next batch in its wire form. Only `None` says that all have come.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        match self.first.take() {
            Some(first) => Ok(first),
            None => self.frames.next_rows().await,
        }
    }
}

impl Frames {
    async fn next_rows(&mut self) -> Result<Option<Bytes>, Error> {
        match self.next().await? {
            AnswerFrame::Rows(rows) => Ok(Some(rows)),
            AnswerFrame::End => Ok(None),
            AnswerFrame::Failed(refusal) => Err(refusal.into()),
            AnswerFrame::Head { .. } => Err(not_a_worker(&self.address)),
        }
    }

    async fn next(&mut self) -> Result<AnswerFrame, Error> {
        let Self { transport, address, response, received } = self;
        loop {
            if let Some(frame) = AnswerFrame::take(received).map_err(|_| not_a_worker(address))? {
                return Ok(frame);
            }
            let chunk = async { response.chunk().await.map_err(|error| broken(address, &error)) };
            let chunk = transport.unless_silent(address, SILENCE, chunk).await?;
            received.extend_from_slice(&chunk.ok_or_else(|| Error::Unreachable(format!("{address} has hung up")))?);
        }
    }
}
