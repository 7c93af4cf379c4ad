//! The HTTP client under `object_store`. Its own would bring a second `reqwest`, and a second library for TLS.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{Body, Certificate, Client, ClientBuilder, RequestBuilder, Response, redirect::Policy};
use tokio::time::timeout;

use super::{hedge::Hedger, overdue, refusal::Refusal, settings::is_true, silence::Silence, window::Window};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For each byte, and not for the whole answer, so that a slow link is no failure.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// An upload is not answered before it has been sent whole, and stored.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(300);

static REQUESTS: AtomicU64 = AtomicU64::new(0);
static FETCHED_BYTES: AtomicU64 = AtomicU64::new(0);

/// What this process has asked of object stores since it started.
#[derive(Clone, Copy, Debug)]
pub struct S3Traffic {
    /// Every attempt counts.
    pub requests: u64,
    /// In the bodies of the answers that have arrived whole.
    pub fetched_bytes: u64,
}

/// See [`S3Traffic`].
pub fn s3_traffic() -> S3Traffic {
    S3Traffic { requests: REQUESTS.load(Relaxed), fetched_bytes: FETCHED_BYTES.load(Relaxed) }
}

/// It trusts the system's authorities, follows no redirect, and gives up on silence.
pub(crate) fn client() -> ClientBuilder {
    let mut builder =
        Client::builder().redirect(Policy::none()).connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT);
    // One certificate of the system's that makes no sense must not spoil the others.
    let is_usable = |found: &_| rustls::RootCertStore::empty().add(Clone::clone(found)).is_ok();
    for found in rustls_native_certs::load_native_certs().certs.into_iter().filter(is_usable) {
        builder = Certificate::from_der(&found).into_iter().fold(builder, |it, root| it.add_root_certificate(root));
    }
    builder
}

/// One without a circuit breaker is for a backup, which uploads, and holds no thread while it waits.
#[derive(Debug)]
pub(super) struct Connector(pub Option<Arc<Silence>>, pub Arc<Window>);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allow_http = options.get_config_value(&ClientConfigKey::AllowHttp).unwrap_or_default();
        // The service keeps the shorter time itself, as it does not drop every request that is overdue.
        let builder = client().https_only(!is_true(&allow_http)).read_timeout(UPLOAD_TIMEOUT);
        let client =
            builder.build().map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() });
        Ok(HttpClient::new(Service(client?, self.0.clone(), self.1.clone(), Hedger::default())))
    }
}

#[derive(Debug)]
struct Service(Client, Option<Arc<Silence>>, Arc<Window>, Hedger);

#[async_trait]
impl HttpService for Service {
    /// Takes in the whole answer, which is a bounded range or one page of a listing. So one that breaks off is tried
    /// again like any other failure.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (parts, body) = request.into_parts();
        let asks_for_listing = parts.uri.query().is_some_and(|query| query.split('&').any(|it| it == "list-type=2"));
        let is_read = self.1.is_some() && parts.method.is_safe() && body.as_bytes().is_some();
        let request = self.0.request(parts.method, parts.uri.to_string()).headers(parts.headers);
        let request = request.body(body.as_bytes().cloned().map_or_else(|| Body::wrap(body), Body::from));
        let silent = || HttpError::new_boxed(HttpErrorKind::Unknown, "it has long answered no request".into());
        let silence = self.1.clone().unwrap_or_default();
        let attempt = silence.attempt().ok_or_else(silent)?;
        let send = async |request: RequestBuilder| {
            REQUESTS.fetch_add(1, Relaxed);
            let answer = request.send().await;
            let is_throttled = |it: &Response| matches!(it.status().as_u16(), 429 | 503);
            self.2.note(answer.as_ref().map_or_else(reqwest::Error::is_timeout, is_throttled));
            answer
        };
        let limit = if self.1.is_some() { READ_TIMEOUT } else { Duration::MAX };
        let answer = match is_read {
            true => {
                let send_copy = || send(request.try_clone().expect("its body is no stream"));
                overdue::while_vouched(&self.2, self.3.run(send_copy, || !self.2.has_yielded(), is_final)).await
            }
            false => timeout(limit, send(request)).await.ok(),
        };
        let mut answer = in_time(answer).inspect_err(|_| attempt.fail())?;
        attempt.hear();
        let (status, headers) = (answer.status(), answer.headers().clone());
        let mut chunks = Vec::new();
        while let Some(chunk) = in_time(timeout(limit, answer.chunk()).await.ok())? {
            attempt.hear();
            chunks.push(chunk);
        }
        let mut body = Bytes::from(chunks.concat());
        FETCHED_BYTES.fetch_add(body.len() as u64, Relaxed);
        if asks_for_listing && status.is_success() && !is_listing(&body) {
            return Err(HttpError::new_boxed(HttpErrorKind::Request, "its answer is no listing".into()));
        }
        if !status.is_success() {
            let region = headers.get("x-amz-bucket-region").and_then(|it| it.to_str().ok()).map(name_at_start);
            let refusal = Refusal { status: status.as_u16(), code: code_of(&body), region };
            if refusal.is_worth_a_retry() {
                return Err(HttpError::new(HttpErrorKind::Request, refusal));
            } else if refusal.is_misdirected() {
                return Err(HttpError::new(HttpErrorKind::InvalidRequest, refusal));
            }
            body = refusal.code.into();
        }
        let mut response = HttpResponse::new(body.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

fn in_time<T>(outcome: Option<reqwest::Result<T>>) -> Result<T, HttpError> {
    let timed_out = || HttpError::new_boxed(HttpErrorKind::Request, "operation timed out".into());
    outcome.ok_or_else(timed_out)?.map_err(failure)
}

/// Whether another copy of the request could do no better.
fn is_final(answer: &reqwest::Result<Response>) -> bool {
    let is_passing = |it: &Response| it.status().is_server_error() || matches!(it.status().as_u16(), 408 | 429);
    answer.as_ref().is_ok_and(|it| !is_passing(it))
}

/// `object_store` would take any other XML, such as a gateway's own page, for the last page of a listing.
fn is_listing(body: &[u8]) -> bool {
    let text = String::from_utf8_lossy(body);
    let has_token = text.split_once("<NextContinuationToken>").is_some_and(|(_, token)| !token.starts_with('<'));
    text.contains("</ListBucketResult>") && (has_token || !text.contains("<IsTruncated>true"))
}

/// Only the code of an error, such as `AccessDenied`. The rest may quote the request, with its key and session token.
fn code_of(body: &[u8]) -> String {
    let text = String::from_utf8_lossy(body);
    name_at_start(text.split_once("<Code>").map_or("", |(_, after)| after))
}

fn name_at_start(text: &str) -> String {
    text.chars().take_while(|it| it.is_ascii_alphanumeric() || matches!(it, '.' | '-')).take(64).collect()
}

/// The URL is left out, as the caller names the object.
fn failure(error: reqwest::Error) -> HttpError {
    if error.is_builder() {
        let cause = "its address is no https:// URL; for plain HTTP set AWS_ALLOW_HTTP=true";
        return HttpError::new_boxed(HttpErrorKind::InvalidRequest, cause.into());
    }
    if let Some(refused @ rustls::Error::InvalidCertificate(_)) = tls_error(&error) {
        let cause = format!("{refused}; name its authority in the workers' SSL_CERT_FILE, or check their AWS_ENDPOINT");
        return HttpError::new_boxed(HttpErrorKind::InvalidRequest, cause.into());
    }
    // Baton only reads, or writes the same bytes again, so whatever went wrong, it is safe to ask again.
    HttpError::new(HttpErrorKind::Request, error.without_url())
}

fn tls_error<'a>(error: &'a (dyn std::error::Error + 'static)) -> Option<&'a rustls::Error> {
    // An `io::Error` does not give what it wraps as its source.
    match error.downcast_ref::<std::io::Error>() {
        Some(wrapper) => tls_error(wrapper.get_ref()?),
        None => error.downcast_ref().or_else(|| tls_error(error.source()?)),
    }
}
