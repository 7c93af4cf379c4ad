//! The requests that change a run without starting again, or start several at once.

use axum::{
    Extension, Json, Router,
    extract::{Path, rejection::JsonRejection},
    routing::post,
};
use baton_frontend::{Terms, Worker};
use baton_protocol::{
    experiments::{Amend, Amended, Fork, Sweep, SweptRun},
    view::RunStatus,
};

use crate::{
    answer::Answer,
    routes::{Order, own_run},
};

pub fn routes() -> Router {
    Router::new()
        .route("/v1/runs/{id}/fork", post(fork))
        .route("/v1/runs/{id}/amend", post(amend))
        .route("/v1/sweeps", post(sweep))
}

async fn fork(
    Extension(worker): Extension<Worker>,
    Path(id): Path<String>,
    Order(caller, terms): Order,
    body: Result<Json<Fork>, JsonRejection>,
) -> Answer<Json<RunStatus>> {
    let (fork, Terms { quote, uid, .. }) = (body?.0, terms);
    let fork = Fork { owner: caller.name_or(fork.owner), ..fork };
    own_run(&caller, worker.fork((&id, uid), fork, quote).await?)
}

async fn amend(
    Extension(worker): Extension<Worker>,
    Path(id): Path<String>,
    Order(caller, terms): Order,
    body: Result<Json<Amend>, JsonRejection>,
) -> Answer<Json<Amended>> {
    let amend = body?.0;
    let amend = Amend { by: caller.name_or(amend.by), ..amend };
    Ok(Json(worker.amend(&id, amend, terms).await?))
}

async fn sweep(
    Extension(worker): Extension<Worker>,
    Order(caller, terms): Order,
    body: Result<Json<Sweep>, JsonRejection>,
) -> Answer<Json<Vec<SweptRun>>> {
    let sweep = body?.0;
    let sweep = Sweep { owner: caller.name_or(sweep.owner), ..sweep };
    Ok(Json(worker.sweep(sweep, terms.quote, caller.name()).await?))
}
