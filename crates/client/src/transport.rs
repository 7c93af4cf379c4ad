//! One attempt at one request.
//!
//! No time limit fits both a frozen node, which should cost a second or two, and a submission that has a million
//! files to look at. So while a request is open we run health checks on another connection, and give up
//! only when those go unanswered too.

use std::{error::Error as _, ops::Range, sync::Arc, time::Duration};

use baton_protocol::view::{API_HEADER, API_VERSION, CLOCK_HEADER, COPY_HEADER, Refusal};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use reqwest::{
    Method, Response, StatusCode, Url,
    header::{AUTHORIZATION, HeaderMap},
};
use tokio::time::{Instant, sleep, timeout};
use tower::util::MapResultLayer;

use crate::{Access, Error, origins::Origins};

/// How often a node that owes an answer is asked whether it is alive.
const PROBE_EVERY: Duration = Duration::from_millis(400);

/// How long a node has for itself before the next one is probed as well.
const HEAD_START: Duration = Duration::from_millis(100);

/// A request, for whichever node will take it.
#[derive(Clone)]
pub(crate) struct Request {
    pub method: Method,
    pub path: Vec<String>,
    pub query: Vec<(&'static str, String)>,
    pub json: Option<serde_json::Value>,
    /// In place of `json`: a file, or for a POST some JSON whose numbers must keep every digit.
    pub body: Option<bytes::Bytes>,
    /// How long even a healthy node may send nothing.
    pub limit: Duration,
}

impl Request {
    pub fn new(method: Method, path: &[&str]) -> Self {
        let path = path.iter().map(|&part| part.to_owned()).collect();
        Self { method, path, query: Vec::new(), json: None, body: None, limit: Duration::from_secs(30) }
    }

    /// One that may rightly take minutes.
    pub fn patient(method: Method, path: &[&str]) -> Self {
        Self { limit: Duration::from_secs(900), ..Self::new(method, path) }
    }

    fn url(&self, scheme: &str, address: &str) -> Result<Url, Error> {
        let bad = || Error::Address(format!("`{address}` is not host:port"));
        let mut url = Url::parse(&format!("{scheme}://{address}")).map_err(|_| bad())?;
        url.path_segments_mut().map_err(|()| bad())?.extend(&self.path);
        if !self.query.is_empty() {
            url.query_pairs_mut().extend_pairs(&self.query);
        }
        Ok(url)
    }
}

/// Connections to nodes.
#[derive(Clone)]
pub struct Transport {
    http: reqwest::Client,
    scheme: &'static str,
    origins: Arc<Mutex<Origins>>,
    /// The [`COPY_HEADER`] of the latest page.
    copy: Arc<Mutex<Option<u64>>>,
    token_dates: Option<Range<u64>>,
    /// When a [hedged](crate::hedge) request last asked many nodes for their roles.
    pub(crate) searched_widely_at: Arc<Mutex<Option<Instant>>>,
}

impl Transport {
    /// It dials when it is used.
    pub fn new(access: Access) -> Self {
        // Keep-alives notice a connection that a power cut has ended without a word, though the node is back and
        // answers its probes. A proxy would see the data, and hide whether a node is dead.
        let builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .pool_idle_timeout(baton_http::CLIENT_IDLE_TIMEOUT)
            .tcp_keepalive(Duration::from_secs(2))
            .tcp_keepalive_interval(Duration::from_secs(1))
            .tcp_keepalive_retries(8)
            .default_headers(HeaderMap::from_iter(access.authorization.map(|value| (AUTHORIZATION, value))));
        let builder = access.owner.into_iter().fold(builder, |builder, owner| {
            let check = move |address| baton_host::owner::check_listener_is(owner, address);
            builder.connector_layer(MapResultLayer::new(move |dialled| baton_http::check_dialled(dialled, check)))
        });
        let (builder, scheme) = match access.tls {
            Some(tls) => (builder.use_preconfigured_tls(tls), "https"),
            None => (builder, "http"),
        };
        let http = builder.build().expect("all that TLS needs has been loaded");
        Self {
            http,
            scheme,
            origins: Arc::default(),
            copy: Arc::default(),
            token_dates: access.dates,
            searched_widely_at: Arc::default(),
        }
    }

    /// The identity of the cluster that has carried out its requests.
    pub(crate) fn cluster(&self) -> Option<String> {
        let number = self.origins.lock().first()?;
        Some(self.copy.lock().map_or_else(|| number.to_string(), |copy| format!("{number}/{copy}")))
    }

    /// By this machine's clock.
    pub(crate) fn is_token_out_of_date(&self) -> bool {
        self.token_dates.as_ref().is_some_and(|dates| !dates.contains(&baton_security::now_ms()))
    }

    /// Returns once the worker at `address` has joined its cluster, or fails within a few seconds.
    pub async fn ready(&self, address: &str) -> Result<(), Error> {
        self.get(address, "ready", Duration::from_secs(10)).await
    }

    /// Whether the worker at `address` answers within `time_limit`.
    pub async fn probe(&self, address: &str, time_limit: Duration) -> Result<(), Error> {
        self.get(address, "health", time_limit).await
    }

    async fn get(&self, address: &str, path: &str, time_limit: Duration) -> Result<(), Error> {
        self.send_briefly(address, &Request::new(Method::GET, &[path]), time_limit).await.map(drop)
    }

    /// The body of the answer, if all of it comes within `time_limit`.
    pub(crate) async fn send_briefly(
        &self,
        address: &str,
        request: &Request,
        time_limit: Duration,
    ) -> Result<Vec<u8>, Error> {
        let answer = timeout(time_limit, self.exchange(address, request, false, || ())).await;
        answer.map_err(|_| silent(address, time_limit))?
    }

    /// The first of `addresses` to answer a probe, with the earlier ones favoured.
    pub(crate) async fn first_alive<'a>(
        &self,
        addresses: &'a [String],
        time_limit: Duration,
    ) -> Result<&'a str, Error> {
        let mut untried = addresses.iter();
        let mut probes = FuturesUnordered::new();
        let mut failure = Error::Down(list_briefly(addresses));
        loop {
            // Twice as many each time, so that a thousand silent nodes take no longer than ten.
            for address in untried.by_ref().take(probes.len().clamp(1, 128)) {
                probes.push(async move { self.probe(address, time_limit).await.map(|()| address.as_str()) });
            }
            match timeout(HEAD_START, probes.next()).await {
                Ok(Some(Ok(address))) => return Ok(address),
                Ok(Some(Err(Error::Down(_)))) | Err(_) => {}
                Ok(Some(Err(error))) => failure = error,
                Ok(None) => return Err(failure),
            }
        }
    }

    /// The body of the answer, unless the node falls silent for `time_limit`. Each piece of it is told to `on_bytes`.
    pub(crate) async fn send(
        &self,
        address: &str,
        request: &Request,
        time_limit: Duration,
        on_bytes: impl Fn(),
    ) -> Result<Vec<u8>, Error> {
        let heard = Mutex::new(Instant::now());
        let hear = || {
            *heard.lock() = Instant::now();
            on_bytes();
        };
        let watch = async {
            loop {
                sleep(PROBE_EVERY).await;
                let probed = self.probe(address, time_limit).await;
                // On a slow line a large answer can crowd out the probes, so its own bytes count as signs of life.
                let quiet = heard.lock().elapsed();
                if (probed.is_err() && quiet > time_limit) || quiet > request.limit {
                    return silent(address, quiet);
                }
            }
        };
        tokio::select! {
            biased;
            answer = self.exchange(address, request, true, hear) => answer,
            error = watch => Err(error),
        }
    }

    /// What `work` gives, unless the node leaves a probe unanswered for `time_limit` first.
    pub(crate) async fn unless_silent<T>(
        &self,
        address: &str,
        time_limit: Duration,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let watch = async {
            loop {
                sleep(PROBE_EVERY).await;
                if let Err(error) = self.probe(address, time_limit).await {
                    return Error::Unreachable(error.to_string());
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = watch => Err(error),
        }
    }

    /// An answer whose body has yet to be read, unless it is a refusal.
    pub(crate) async fn open(&self, address: &str, request: &Request) -> Result<Response, Error> {
        let response = self.begin(address, request, true).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        read(address, response, || ()).await.and(Err(not_a_worker(address)))
    }

    /// With `settles_cluster`, a success says which cluster is meant. A probe's does not, as any worker may win that race.
    async fn exchange(
        &self,
        address: &str,
        request: &Request,
        settles_cluster: bool,
        on_bytes: impl Fn(),
    ) -> Result<Vec<u8>, Error> {
        read(address, self.begin(address, request, settles_cluster).await?, on_bytes).await
    }

    async fn begin(&self, address: &str, request: &Request, settles_cluster: bool) -> Result<Response, Error> {
        let mut builder = self.http.request(request.method.clone(), request.url(self.scheme, address)?);
        if let Some(json) = &request.json {
            builder = builder.json(json);
        } else if let Some(body) = &request.body {
            let kind = if request.method == Method::POST { "application/json" } else { "application/octet-stream" };
            builder = builder.header(reqwest::header::CONTENT_TYPE, kind).body(body.clone());
        }
        let response = builder.send().await.map_err(|error| broken(address, &error))?;
        if let Some(version) = response.headers().get(API_HEADER).filter(|version| *version != API_VERSION) {
            return Err(Error::Unreachable(format!(
                "{address} has version {} of Baton's API, and this command version {API_VERSION}; install the \
                 release that the cluster runs",
                version.as_bytes().escape_ascii()
            )));
        }
        self.check_cluster(address, &response, settles_cluster)?;
        Ok(response)
    }

    fn check_cluster(&self, address: &str, response: &Response, settles_cluster: bool) -> Result<(), Error> {
        let (mut ours, theirs) = (self.origins.lock(), Origins::of(response.headers()));
        // A worker with an empty disk may not know its cluster yet, and can still say what it waits for.
        let is_joining = theirs.is_empty() && response.status() == StatusCode::SERVICE_UNAVAILABLE;
        if !ours.admit(&theirs) && !is_joining {
            let why =
                format!("what answers at {address} is not known to be of the cluster that this command began with");
            return Err(Error::Unreachable(why));
        }
        if settles_cluster && response.status().is_success() {
            ours.learn(theirs);
        }
        if let Some(copy) = response.headers().get(COPY_HEADER) {
            *self.copy.lock() = copy.to_str().ok().and_then(|it| it.parse().ok());
        }
        Ok(())
    }
}

/// The body of an answer, or else its refusal.
async fn read(address: &str, mut response: Response, on_bytes: impl Fn()) -> Result<Vec<u8>, Error> {
    let mut body = Vec::with_capacity(response.content_length().unwrap_or(0).min(1 << 28) as usize);
    while let Some(chunk) = response.chunk().await.map_err(|error| broken(address, &error))? {
        body.extend_from_slice(&chunk);
        on_bytes();
    }
    if response.status().is_success() {
        return Ok(body);
    }
    Err(match serde_json::from_slice(&body) {
        Ok(Refusal::Unauthenticated(cause)) if response.headers().contains_key(CLOCK_HEADER) => {
            Refusal::Untimely(cause).into()
        }
        Ok(refusal) => Error::Refused(refusal),
        Err(_) => not_a_worker(address),
    })
}

/// The error for an answer that makes no sense.
pub(crate) fn not_a_worker(address: &str) -> Error {
    Error::Unreachable(format!("what answers at {address} is not a worker of this version of Baton; check --cluster"))
}

pub(crate) fn silent(address: &str, quiet: Duration) -> Error {
    Error::Unreachable(format!("{address} did not answer for {:.1} s", quiet.as_secs_f64()))
}

pub(crate) fn broken(address: &str, error: &reqwest::Error) -> Error {
    if let Some(why) = baton_security::explain(error) {
        return Error::Unreachable(format!("{address} is not trusted, as {why} (BATON_CA names the authority)"));
    }
    let cause = std::iter::successors(error.source(), |&cause| cause.source()).last().unwrap_or(error);
    // A refusal that is not the system's says whose port it is.
    match cause.downcast_ref::<std::io::Error>().filter(|it| it.get_ref().is_none()).map(std::io::Error::kind) {
        Some(std::io::ErrorKind::ConnectionRefused) => Error::Down(address.to_owned()),
        _ => Error::Unreachable(format!("{address}: {cause}")),
    }
}

fn list_briefly(addresses: &[String]) -> String {
    match addresses {
        [first, others @ ..] if others.len() > 3 => format!("{first} or the {} other addresses", others.len()),
        _ => addresses.join(", "),
    }
}
