//! Who asks, and whether they may. Every request passes here first.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::{Method, header},
    middleware::Next,
    response::Response,
};
use baton_catalog::Catalog;
use baton_host::Disk;
use baton_protocol::view::Refusal;
use baton_security::{Bearer, Credentials};

use crate::{answer::Answer, other_sites, revoked::Revoked};

/// Whom a worker answers.
#[derive(Clone)]
pub enum Audience {
    /// Those who have tokens.
    Bearers(Arc<Guard>),
    /// Programs on this host, but not the pages of other sites in a browser. This is the worker's address.
    ThisHost(Arc<str>),
    /// Whoever can reach it.
    Anyone,
}

impl Audience {
    pub(crate) fn guard(&self) -> Option<Arc<Guard>> {
        if let Self::Bearers(guard) = self { Some(guard.clone()) } else { None }
    }
}

/// What a secured worker needs to judge tokens.
pub struct Guard {
    pub(crate) credentials: Arc<Credentials>,
    pub(crate) revoked: Revoked,
}

/// Whoever sent a request. A worker without a [`Guard`] knows nobody, and lets anyone do anything.
#[derive(Clone)]
pub(crate) struct Caller(Option<Bearer>);

impl Caller {
    pub fn name(&self) -> Option<&str> {
        self.0.as_ref().map(|bearer| bearer.name.as_str())
    }

    /// The one owner whose runs this caller may steer, unless they may steer all.
    pub fn confined_to(&self) -> Option<&str> {
        self.0.as_ref().filter(|bearer| !bearer.admin).map(|bearer| bearer.name.as_str())
    }

    pub fn must_be_admin(&self, to: &str) -> Result<(), Refusal> {
        self.confined_to().map_or(Ok(()), |name| Err(Refusal::Forbidden(format!("only an admin may {to}, not {name}"))))
    }
}

impl Guard {
    /// `disk` is the worker's own.
    pub async fn start(credentials: Arc<Credentials>, catalog: Arc<dyn Catalog>, disk: Arc<dyn Disk>) -> Arc<Self> {
        let guard = Arc::new(Self { credentials, revoked: Revoked::load(catalog, disk).await });
        let kept = guard.clone();
        tokio::spawn(async move { kept.revoked.keep_in_step().await });
        guard
    }

    fn identify(&self, request: &Request) -> Result<Bearer, Refusal> {
        let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token =
            value.and_then(|value| value.split_once(' ')).filter(|(kind, _)| kind.eq_ignore_ascii_case("bearer"));
        let missing = "this cluster needs a token; set BATON_TOKEN, or send `Authorization: Bearer TOKEN`";
        let (_, token) = token.ok_or_else(|| Refusal::Unauthenticated(missing.into()))?;
        let bearer = self.credentials.verify(token.trim()).map_err(|bad| Refusal::Unauthenticated(bad.to_string()))?;
        self.revoked.check(&bearer)?;
        Ok(bearer)
    }
}

/// Tells the handlers who the [`Caller`] is, or refuses.
pub(crate) async fn admit(State(audience): State<Audience>, mut request: Request, next: Next) -> Answer<Response> {
    let only_reads = matches!(*request.method(), Method::GET | Method::HEAD);
    let is_private = ["/v1", "/metrics"].iter().any(|prefix| request.uri().path().starts_with(prefix));
    if let Audience::ThisHost(address) = &audience {
        other_sites::refuse(request.headers(), address)?;
    }
    let Audience::Bearers(guard) = audience else {
        request.extensions_mut().insert(Caller(None));
        return Ok(next.run(request).await);
    };
    if only_reads && !is_private {
        // It has no `Caller`, so a handler that wants one fails.
        return Ok(next.run(request).await);
    }
    let bearer = guard.identify(&request)?;
    request.extensions_mut().insert(Caller(Some(bearer.clone())));
    if only_reads {
        // Side by side, so that a token costs a follower no time. Without a quorum, the list that we have must do:
        // analysts are owed the reason for the pause, and no rows can be read then.
        let (response, refreshed) = tokio::join!(next.run(request), guard.revoked.refresh_if_stale());
        if refreshed.is_ok() {
            // The request may have waited long.
            let _ = guard.revoked.refresh_if_stale().await;
        }
        guard.revoked.check(&bearer)?;
        return Ok(response);
    }
    guard.revoked.refresh().await?;
    guard.revoked.check(&bearer)?;
    let (method, path) = (request.method().clone(), request.uri().path().to_owned());
    let response = next.run(request).await;
    tracing::info!(target: "baton::audit", by = bearer.name, %method, path, status = response.status().as_u16(), "a change was asked for");
    Ok(response)
}
