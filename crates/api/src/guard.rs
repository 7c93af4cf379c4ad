//! Who asks, and what they may see. Every request for more than a public route passes here first.
//!
//! The routes have no state. A handler gets its [`Worker`] only from [`admit`], after the request is in the audit log,
//! and that handle shows only what the caller may read. So a new route cannot forget either.

use std::sync::Arc;

use axum::{
    body::to_bytes,
    extract::{Request, State},
    http::{HeaderMap, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use baton_frontend::Worker;
use baton_host::Slot;
use baton_protocol::{
    access::{Clearance, Restrictions},
    view::Refusal,
};
use baton_security::{Bearer, Credentials};

use crate::{
    answer::{Answer, Refused},
    audit::{Audit, Event, Kind},
    describe,
    in_progress::InProgress,
    revoked::Revoked,
};

/// What a secured worker needs to judge tokens.
pub struct Guard {
    pub(crate) credentials: Arc<Credentials>,
    pub(crate) revoked: Revoked,
    restrictions: Arc<Restrictions>,
}

/// The state of [`admit`].
pub(crate) struct Gate {
    worker: Worker,
    guard: Option<Arc<Guard>>,
    audit: Arc<Audit>,
    in_progress: InProgress,
}

/// Whoever sent a request. A worker without a [`Guard`] knows nobody, and lets anyone do anything.
#[derive(Clone)]
pub(crate) struct Caller(Option<Bearer>);

impl Caller {
    pub fn name(&self) -> Option<&str> {
        self.0.as_ref().map(|bearer| bearer.name.as_str())
    }

    pub fn groups(&self) -> &[String] {
        self.0.as_ref().map_or(&[], |bearer| &bearer.groups)
    }

    /// The one owner whose runs this caller may control, unless they may control all.
    pub fn confined_to(&self) -> Option<&str> {
        self.0.as_ref().filter(|bearer| !bearer.admin).map(|bearer| bearer.name.as_str())
    }

    pub fn must_be_admin(&self, to: &str) -> Result<(), Refusal> {
        self.confined_to().map_or(Ok(()), |name| Err(Refusal::Forbidden(format!("only an admin may {to}, not {name}"))))
    }
}

impl Guard {
    /// Keeps to the revocations that `worker` knows of.
    pub async fn start(credentials: Arc<Credentials>, restrictions: Restrictions, worker: Worker) -> Arc<Self> {
        let revoked = Revoked::load(worker).await;
        let guard = Arc::new(Self { credentials, revoked, restrictions: restrictions.into() });
        let kept = guard.clone();
        tokio::spawn(async move { kept.revoked.keep_in_step().await });
        guard
    }

    /// Whose token the request has. It may have been revoked.
    fn identify(&self, headers: &HeaderMap) -> Result<Bearer, Refusal> {
        let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token =
            value.and_then(|value| value.split_once(' ')).filter(|(kind, _)| kind.eq_ignore_ascii_case("bearer"));
        let missing = "this cluster needs a token; set BATON_TOKEN, or send `Authorization: Bearer TOKEN`";
        let (_, token) = token.ok_or_else(|| Refusal::Unauthenticated(missing.into()))?;
        self.credentials.verify(token.trim()).map_err(|bad| Refusal::Unauthenticated(bad.to_string()))
    }

    /// Serves a request, unless the newest list of revocations has its token.
    async fn serve(&self, bearer: &Bearer, kind: Kind, request: Request, next: Next) -> Result<Response, Refusal> {
        if kind == Kind::Change {
            let refreshed = self.revoked.refresh().await;
            // The list is not certain until the catalog has recovered, and that may be waiting for this very request.
            if !request.uri().path().ends_with("/forget") {
                refreshed?;
            }
            self.revoked.check(bearer)?;
            return Ok(next.run(request).await);
        }
        let answer = with_fresh_list(next.run(request), || self.revoked.refresh_if_stale()).await;
        self.revoked.check(bearer)?;
        answer
    }
}

/// Marks a response that took nothing from the catalog, and has no rows or state.
#[derive(Clone, Copy)]
pub(crate) struct WithoutCatalog;

/// Gives a read's response once the list of revocations is fresh. Only for one that needed no catalog must an old list
/// do, as analysts are owed the reason for a pause.
async fn with_fresh_list<F: Future<Output = Result<(), Refusal>>>(
    read: impl Future<Output = Response>,
    refresh_if_stale: impl Fn() -> F,
) -> Result<Response, Refusal> {
    // Side by side, so that a token costs a follower no time.
    let (response, refreshed) = tokio::join!(read, refresh_if_stale());
    // The read may have waited long, or have found a catalog that was out of reach or recovering a moment before.
    if response.status().is_success() && response.extensions().get::<WithoutCatalog>().is_none() {
        refresh_if_stale().await?;
    } else if refreshed.is_ok() {
        let _ = refresh_if_stale().await;
    }
    Ok(response)
}

impl Gate {
    pub fn new(worker: Worker, guard: Option<Arc<Guard>>) -> Arc<Self> {
        Arc::new(Self { worker, guard, audit: Audit::start(), in_progress: InProgress::default() })
    }

    /// Puts the caller's name into `event`, also if their token has been revoked.
    fn sign_in(&self, headers: &HeaderMap, event: &mut Event) -> Result<Caller, Refusal> {
        let Some(guard) = &self.guard else { return Ok(Caller(None)) };
        let bearer = guard.identify(headers)?;
        event.by = Some((bearer.name.clone(), bearer.issued_at_ms));
        guard.revoked.check(&bearer)?;
        Ok(Caller(Some(bearer)))
    }

    fn worker_for(&self, caller: &Caller) -> Worker {
        let restrictions = self.guard.as_ref().map(|guard| guard.restrictions.clone()).unwrap_or_default();
        let groups = caller.confined_to().map(|_| caller.groups().into());
        self.worker.with_clearance(Clearance { restrictions, groups })
    }
}

/// Audits a request, and then refuses it or serves it with the extensions [`Caller`] and [`Worker`].
pub(crate) async fn admit(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Answer<Response> {
    let (mut head, body) = request.into_parts();
    let slot: Arc<Slot> = head.extensions.remove().expect("the server adds it");
    let mut event = describe::event(&head, slot.caller());
    let caller = match gate.sign_in(&head.headers, &mut event) {
        Ok(caller) => caller,
        Err(refusal) => {
            (event.kind, event.details.reason) = (Kind::FailedSignIn, Some(refusal.to_string()));
            gate.audit.record(&event)?;
            return Err(refusal.into());
        }
    };
    slot.sign_in(&caller.name().map_or_else(|| event.from.ip().to_string(), str::to_owned));
    drop(slot);
    let body = to_bytes(body, usize::MAX).await.expect("the server has read all of it");
    describe::add_body(&mut event.details, &head, &body);
    let has_line = gate.audit.record(&event)?;

    head.extensions.insert(gate.worker_for(&caller));
    head.extensions.insert(caller.clone());
    let outcome = async {
        let _permit = gate.in_progress.begin(caller.name(), body.len())?;
        let request = Request::from_parts(head, body.into());
        match gate.guard.as_ref().zip(caller.0.as_ref()) {
            Some((guard, bearer)) => guard.serve(bearer, event.kind, request, next).await,
            None => Ok(next.run(request).await),
        }
    };
    let response = outcome.await.map_err(Refused).into_response();
    if has_line && (event.kind == Kind::Change || !response.status().is_success()) {
        event.record_outcome(response.status().as_u16());
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_read_that_meets_the_end_of_a_recovery_waits_for_the_revocations() {
        for (is_from_catalog, failures, is_given, refreshes) in
            [(true, 1, true, 2), (true, 2, false, 2), (false, 2, true, 1)]
        {
            let mut response = Response::default();
            if !is_from_catalog {
                response.extensions_mut().insert(WithoutCatalog);
            }
            let calls = std::cell::Cell::new(0);
            let refresh = async || match calls.replace(calls.get() + 1) < failures {
                true => Err(Refusal::Unavailable("the catalog is recovering".into())),
                false => Ok(()),
            };
            let answer = with_fresh_list(async { response }, refresh).await;
            assert_eq!((answer.is_ok(), calls.get()), (is_given, refreshes));
        }
    }
}
