//! The requests that change a run without starting again, or start several at once.

use axum::{
    Extension, Json, Router,
    extract::{
        Path, Query,
        rejection::{JsonRejection, QueryRejection},
    },
    routing::{get, post},
};
use baton_frontend::{Terms, Worker};
use baton_protocol::{
    experiments::{Amend, Amended, Fork, Sweep, SweptRun},
    turns::{Answered, NextTurn, TurnAnswer},
    view::RunStatus,
};
use serde::Deserialize;

use crate::{
    answer::Answer,
    routes::{Order, own_run},
};

pub fn routes() -> Router {
    Router::new()
        .route("/v1/runs/{id}/fork", post(fork))
        .route("/v1/runs/{id}/amend", post(amend))
        .route("/v1/runs/{id}/turn", get(turn))
        .route("/v1/runs/{id}/answer", post(answer))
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

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct TurnQuery {
    uid: Option<String>,
    wait_ms: u64,
}

async fn turn(
    Extension(worker): Extension<Worker>,
    Path(id): Path<String>,
    query: Result<Query<TurnQuery>, QueryRejection>,
) -> Answer<Json<NextTurn>> {
    let TurnQuery { uid, wait_ms } = query?.0;
    Ok(Json(worker.next_turn(&id, uid, wait_ms).await?))
}

async fn answer(
    Extension(worker): Extension<Worker>,
    Path(id): Path<String>,
    Order(_, terms): Order,
    body: Result<Json<TurnAnswer>, JsonRejection>,
) -> Answer<Json<Answered>> {
    Ok(Json(worker.answer_turn(&id, body?.0, terms).await?))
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
