//! The API's calls, each tried on one node after another.

use std::{pin::pin, sync::Arc, time::Duration};

use baton_protocol::{
    Version,
    explanation::Explanation,
    review::Why,
    view::{Control, Page, Read, Refusal, Revoke, RunStatus, Submit, Whereabouts, WorkerStatus},
};
use parking_lot::Mutex;
use reqwest::Method;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::{
    Access, Error,
    nodes::Nodes,
    transport::{Request, Transport, stranger},
};

/// How long to go on trying when no address has anything listening. That is seldom a passing state.
const GIVE_UP_WHEN_DOWN: Duration = Duration::from_secs(3);

const SECOND_OPINION_AFTER: Duration = Duration::from_millis(500);

/// A cluster. Every call is safe to repeat, and is repeated until a node carries it out or time is up.
#[derive(Clone)]
pub struct Client {
    transport: Transport,
    nodes: Arc<Mutex<Nodes>>,
    give_up_after: Duration,
}

impl Client {
    /// `cluster` is `host:port,host:port` or the path of a `cluster.json`. No attempt begins after `give_up_after`.
    pub fn new(cluster: &str, give_up_after: Duration) -> Result<Self, Error> {
        let nodes = Nodes::parse(cluster)?;
        Ok(Self { transport: Transport::new(nodes.access()?), nodes: Arc::new(Mutex::new(nodes)), give_up_after })
    }

    /// A client of workers that are known not to be secured, whatever the environment says of another cluster.
    pub fn plain(addresses: &str, give_up_after: Duration) -> Result<Self, Error> {
        let nodes = Arc::new(Mutex::new(Nodes::parse(addresses)?));
        Ok(Self { transport: Transport::new(Access::default()), nodes, give_up_after })
    }

    /// Returns once the submission is durable.
    pub async fn submit(&self, submit: &Submit) -> Result<RunStatus, Error> {
        // The worker that takes a submission checks it and serves its output, so not all may go to the first on the
        // list.
        self.nodes.lock().shuffle();
        // It may have to look at a great many input files.
        let limit = Duration::from_secs(900);
        // Most ids are new. An attempt that quotes the id's orders cannot start the run again once it is deleted.
        let mut orders = 0;
        loop {
            let (json, query) = (Some(serde_json::json!(submit)), vec![("orders", orders.to_string())]);
            match self.call(Request { json, query, limit, ..Request::new(Method::POST, &["v1", "runs"]) }).await {
                Err(Error::Refused(Refusal::Outdated(count))) => orders = count,
                outcome => return outcome,
            }
        }
    }

    /// A run's status. It is `unconfirmed` only if a second node can do no better than the first.
    pub async fn status(&self, id: &str) -> Result<RunStatus, Error> {
        let request = Request::new(Method::GET, &["v1", "runs", id]);
        let mut first = pin!(self.persist(|failures| self.attempt_json::<RunStatus>(&request, failures)));
        // A node that is cut off from the catalog takes seconds to say so. The second is asked meanwhile.
        let mut second = pin!(async {
            sleep(SECOND_OPINION_AFTER).await;
            self.move_on().then_some(())?;
            self.attempt_json::<RunStatus>(&request, 1).await.ok()
        });
        let (status, other) = tokio::select! {
            biased;
            status = &mut first => match status? {
                status if status.unconfirmed => (status, second.await),
                status => return Ok(status),
            },
            other = &mut second => match other {
                Some(other) if !other.unconfirmed => return Ok(other),
                other => (first.await?, other),
            },
        };
        let worth = |status: &RunStatus| (!status.unconfirmed, status.saved_version);
        Ok(other.filter(|other| worth(other) > worth(&status)).unwrap_or(status))
    }

    /// A run's plan, with what each part of it has done.
    pub async fn explain(&self, id: &str) -> Result<Explanation, Error> {
        self.call(Request::new(Method::GET, &["v1", "runs", id, "explain"])).await
    }

    /// Where a key appears in a sink, in some of the saved versions from `from` on.
    pub async fn why(&self, id: &str, sink: &str, key: &[String], from: Version) -> Result<Why, Error> {
        let mut request = Request::new(Method::GET, &["v1", "runs", id, "sinks", sink, "why"]);
        request.query = key.iter().map(|term| ("key", term.clone())).chain([("from", from.to_string())]).collect();
        self.call(request).await
    }

    /// Every run.
    pub async fn runs(&self) -> Result<Vec<RunStatus>, Error> {
        self.call(Request::new(Method::GET, &["v1", "runs"])).await
    }

    /// Every worker.
    pub async fn workers(&self) -> Result<Vec<WorkerStatus>, Error> {
        self.call(Request::new(Method::GET, &["v1", "workers"])).await
    }

    /// Where every worker is. None of them is called.
    pub async fn whereabouts(&self) -> Result<Vec<Whereabouts>, Error> {
        self.call(Request::new(Method::GET, &["v1", "whereabouts"])).await
    }

    /// Pauses, resumes or cancels a run.
    pub async fn control(&self, id: &str, control: Control) -> Result<RunStatus, Error> {
        let verb = match control {
            Control::Pause => "pause",
            Control::Resume => "resume",
            Control::Cancel => "cancel",
        };
        let path = &["v1", "runs", id, verb];
        self.persist(|failures| self.attempt_order(id, Request::new(Method::POST, path), failures)).await
    }

    /// Removes a run and all that it released; with `force`, also versions that have not reached PostgreSQL.
    pub async fn delete(&self, id: &str, force: bool) -> Result<(), Error> {
        self.persist(|failures| async move {
            let mut request = Request::new(Method::DELETE, &["v1", "runs", id]);
            request.query.push(("force", force.to_string()));
            match self.attempt_order(id, request, failures).await {
                // An earlier attempt may have worked, and only its answer been lost.
                Err(Error::Refused(Refusal::NotFound(_))) if failures > 0 => Ok(()),
                outcome => outcome,
            }
        })
        .await
    }

    /// Asks a worker to hand over its work and its copies.
    pub async fn drain(&self, worker: &str) -> Result<(), Error> {
        self.call(Request::new(Method::POST, &["v1", "workers", worker, "drain"])).await
    }

    /// Revokes the tokens that were made for `name` up to a moment.
    pub async fn revoke(&self, name: &str, up_to_ms: u64) -> Result<(), Error> {
        let json = Some(serde_json::json!(Revoke { name: name.into(), up_to_ms }));
        self.call(Request { json, ..Request::new(Method::POST, &["v1", "tokens", "revoke"]) }).await
    }

    /// One attempt to read a page, after `failures` others in a row.
    pub(crate) async fn attempt_read(&self, id: &str, read: Read, failures: u32) -> Result<Page, Error> {
        let mut request = Request::new(Method::GET, &["v1", "runs", id, "page"]);
        request.query = vec![("sinks", read.sinks.to_string()), ("wait_ms", read.wait_ms.to_string())];
        request.query.extend(read.from.map(|from| ("from", from.to_string())));
        request.limit *= failures.min(10) + 1;
        self.attempt(&request, failures, |body| postcard::from_bytes(body).ok()).await
    }

    /// Keeps up with the cluster's members, for ever, so that a follower outlives the nodes that it was told of.
    pub(crate) async fn learn_addresses(self) {
        if !self.nodes.lock().were_listed_by_hand() {
            return;
        }
        loop {
            let workers = self.whereabouts().await.unwrap_or_default();
            let pause = Duration::from_secs(if workers.is_empty() { 1 } else { 30 });
            self.nodes.lock().learn(workers.into_iter().map(|worker| worker.address));
            sleep(pause).await;
        }
    }

    /// Asks another node next, and tells whether there is one.
    pub(crate) fn move_on(&self) -> bool {
        let mut nodes = self.nodes.lock();
        let current = nodes.addresses()[0].clone();
        nodes.avoid(&current);
        nodes.addresses().len() > 1
    }

    /// Repeats `attempt`, which is told how often it has failed, through an outage of bounded length.
    pub(crate) async fn persist<T, F>(&self, attempt: impl Fn(u32) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let started = Instant::now();
        let mut failures = 0;
        let mut limit = self.give_up_after.min(GIVE_UP_WHEN_DOWN);
        let mut explanation = None;
        loop {
            let error = match attempt(failures).await {
                Err(error) if error.is_outage() => error,
                outcome => return outcome,
            };
            if !matches!(error, Error::Down(_)) {
                limit = self.give_up_after;
            }
            // A node's own words say more than another's silence.
            let error = match explanation.take() {
                Some(said @ Error::Refused(_)) if !matches!(error, Error::Refused(_)) => said,
                _ => error,
            };
            if started.elapsed() >= limit {
                return Err(error);
            }
            explanation = Some(error);
            failures += 1;
        }
    }

    async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.persist(|failures| self.attempt_json(&request, failures)).await
    }

    /// Quotes [`RunStatus::orders`], so that an attempt which is given up on is void once another has succeeded.
    async fn attempt_order<T: DeserializeOwned>(
        &self,
        id: &str,
        mut order: Request,
        failures: u32,
    ) -> Result<T, Error> {
        let status: RunStatus = self.attempt_json(&Request::new(Method::GET, &["v1", "runs", id]), failures).await?;
        order.query.push(("orders", status.orders.to_string()));
        self.attempt_json(&order, failures).await
    }

    async fn attempt_json<T: DeserializeOwned>(&self, request: &Request, failures: u32) -> Result<T, Error> {
        self.attempt(request, failures, |body| serde_json::from_slice(body).ok()).await
    }

    async fn attempt<T>(&self, request: &Request, failures: u32, decode: fn(&[u8]) -> Option<T>) -> Result<T, Error> {
        if failures > 1 {
            sleep(Duration::from_millis(5 << failures.min(6))).await;
            self.nodes.lock().reread();
        }
        // If every node seems silent they may only be busy, so each failure buys the next attempt more time.
        let patience = Duration::from_millis(1000 + 500 * u64::from(failures.min(10)));
        // A change is never sent blind: a frozen node would carry it out on waking, long after we had moved on.
        let address = if failures == 0 && request.method == Method::GET {
            self.nodes.lock().addresses()[0].clone()
        } else {
            let addresses = self.nodes.lock().addresses().to_vec();
            self.transport.first_alive(&addresses, patience).await?.to_owned()
        };
        let body = self.transport.send(&address, request, patience).await;
        let outcome = body.and_then(|body| decode(&body).ok_or_else(|| stranger(&address)));
        match &outcome {
            Err(error) if error.is_outage() => self.nodes.lock().avoid(&address),
            _ => self.nodes.lock().prefer(&address),
        }
        outcome
    }
}
