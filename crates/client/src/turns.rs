//! Being a run's Loop End. Like a follower, such a client waits through outages of any length.

use baton_protocol::{
    Version,
    turns::{Answered, NextTurn, TurnAnswer},
    view::{Page, Read, RunStatus},
};
use reqwest::Method;
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, Error, Until, client::PAGE_HEDGE_DELAY, transport::Request, versions::WAIT_MS};

/// The client of one run.
pub struct Driver {
    client: Client,
    run: RunStatus,
    _learner: AbortOnDropHandle<()>,
}

impl Client {
    /// For the run with this id, and with this `uid` if one is given.
    pub async fn drive(&self, id: &str, uid: Option<&str>) -> Result<Driver, Error> {
        let _learner = AbortOnDropHandle::new(tokio::spawn(self.clone().learn_addresses()));
        Ok(Driver { client: self.clone(), run: self.meant(id, uid).await?, _learner })
    }
}

impl Driver {
    /// Waits until the run asks something, or has ended.
    pub async fn next_turn(&self) -> Result<NextTurn, Error> {
        let (client, mut request) = (&self.client, self.request(Method::GET, "turn"));
        request.query.push(("wait_ms", WAIT_MS.to_string()));
        let decode: fn(&[u8]) -> Option<NextTurn> = |body| serde_json::from_slice(body).ok();
        let attempt =
            |failures| client.attempt_hedged((Some(&self.run.id), &request), PAGE_HEDGE_DELAY, failures, decode);
        loop {
            let next = client.persist_until(Until::End, attempt).await?;
            if next.turn.is_some() || next.status.phase.has_ended() {
                return Ok(next);
            }
        }
    }

    /// A page that begins with the iteration of a turn.
    pub async fn page(&self, iteration: Version) -> Result<Page, Error> {
        let (client, read) = (&self.client, Read { from: Some(iteration), sinks: true, wait_ms: WAIT_MS });
        let attempt = |failures| async move {
            let page = client.attempt_read(&self.run.id, read, failures).await?;
            if page.status.uid != self.run.uid {
                client.meant(&self.run.id, Some(&self.run.uid)).await?;
            }
            let is_there = page.versions.first().is_some_and(|saved| saved.version == iteration);
            if is_there && page.status.uid == self.run.uid { Ok(page) } else { Err(client.reject_stale(&page.status)) }
        };
        client.persist_until(Until::End, attempt).await
    }

    /// Returns once the iteration has a durable answer.
    pub async fn answer(&self, answer: &TurnAnswer) -> Result<Answered, Error> {
        let body = Some(serde_json::to_vec(answer).expect("an answer is plain data").into());
        let request = Request { body, ..self.request(Method::POST, "answer") };
        let attempt = |failures| self.client.attempt_with_catalog(&self.run.id, &request, failures);
        self.client.persist_until(Until::End, attempt).await
    }

    fn request(&self, method: Method, last: &str) -> Request {
        Request {
            query: vec![("uid", self.run.uid.clone())],
            ..Request::new(method, &["v1", "runs", &self.run.id, last])
        }
    }
}
