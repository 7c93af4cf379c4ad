//! The calls that change a run without starting again, or ask about one of its past versions.

use std::time::Duration;

use baton_protocol::{
    Version,
    experiments::{Amend, Amended, Fork, Sweep, SweptRun},
    review::{Preview, WhyNot},
    view::{Refusal, RunStatus},
};
use reqwest::Method;
use serde_json::json;

use crate::{Client, Error, transport::Request};

/// A worker may have to compute many of a run's iterations again. That goes on if the request is repeated.
const LONG_LIMIT: Duration = Duration::from_secs(24 * 60 * 60);

/// Which version a question is about.
pub struct Past<'a> {
    /// Left out, the newest that is saved.
    pub version: Option<Version>,
    /// The inputs that are to be read as they are now.
    pub refresh: &'a [String],
}

impl Client {
    /// Forks the run with this id, and with this `uid` if one is given. Returns once the fork is durable.
    pub async fn fork(&self, id: &str, uid: Option<&str>, fork: &Fork) -> Result<RunStatus, Error> {
        let uid = match self.meant(id, uid).await {
            // The fork may have been made before its parent was deleted.
            Err(Error::Refused(Refusal::NotFound(_))) => uid.map(str::to_owned),
            parent => Some(parent?.uid),
        };
        let query = Vec::from_iter(uid.map(|uid| ("uid", uid)));
        let request = Request::new(Method::POST, &["v1", "runs", id, "fork"]);
        self.create(&fork.id, Request { json: Some(json!(fork)), query, limit: LONG_LIMIT, ..request }).await
    }

    /// Likewise amends a run. Returns once the amendment is durable.
    pub async fn amend(&self, id: &str, uid: Option<&str>, amend: &Amend) -> Result<Amended, Error> {
        let request =
            || Request { json: Some(json!(amend)), ..Request::new(Method::POST, &["v1", "runs", id, "amend"]) };
        self.order(&self.meant(id, uid).await?, request).await
    }

    /// Returns once every run of the sweep is durable.
    pub async fn sweep(&self, sweep: &Sweep) -> Result<Vec<SweptRun>, Error> {
        let request = Request::new(Method::POST, &["v1", "sweeps"]);
        Self::at_most_once(Request { json: Some(json!(sweep)), limit: LONG_LIMIT, ..request }, |request| {
            self.call(request)
        })
        .await
    }

    /// Has the rows of a step computed: those that meet the `condition`, and no more than `limit`.
    pub async fn preview(
        &self,
        (id, step): (&str, &str),
        past: Past<'_>,
        condition: Option<&str>,
        limit: Option<u64>,
    ) -> Result<Preview, Error> {
        let mut request = past.request(&["v1", "runs", id, "preview", step]);
        request.query.extend(condition.map(|condition| ("where", condition.to_owned())));
        request.query.extend(limit.map(|limit| ("limit", limit.to_string())));
        self.call(request).await
    }

    /// Where the row with this key dropped out on its way to a sink.
    pub async fn why_not(&self, (id, sink): (&str, &str), past: Past<'_>, key: &[String]) -> Result<WhyNot, Error> {
        let mut request = past.request(&["v1", "runs", id, "sinks", sink, "why-not"]);
        request.query.extend(key.iter().map(|term| ("key", term.clone())));
        self.call(request).await
    }
}

impl Past<'_> {
    fn request(&self, path: &[&str]) -> Request {
        let refresh = self.refresh.iter().map(|input| ("refresh", input.clone()));
        let query = refresh.chain(self.version.map(|version| ("version", version.to_string()))).collect();
        Request { query, limit: LONG_LIMIT, ..Request::new(Method::GET, path) }
    }
}
