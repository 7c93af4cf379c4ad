//! The requests of `baton backup` and `baton restore`. They pass every restriction on data, so only an admin may make them.

use axum::{
    Extension, Json, Router,
    extract::{
        Path, Query, Request,
        rejection::{JsonRejection, QueryRejection},
    },
    middleware,
    routing::{get, post, put},
};
use baton_frontend::{Part, Worker};
use baton_protocol::{
    Digest,
    backup::{BackedUpRecord, BackupName, BackupPage, ClusterFacts, RunBackup},
    checkpoint::{FileName, RunKey},
    view::Refusal,
};
use bytes::Bytes;
use serde::Deserialize;

use crate::{answer::Answer, guard::Caller};

pub(crate) fn routes() -> Router {
    Router::new()
        .route("/v1/backup", get(facts))
        .route("/v1/backup/runs", get(page))
        .route("/v1/backup/runs/{id}/pin", post(pin).put(renew_pin).delete(unpin))
        .route("/v1/backup/runs/{id}/file", get(download))
        .route("/v1/restore", get(restored_backup).post(begin_restore))
        .route("/v1/restore/runs", post(restore_run))
        .route("/v1/restore/runs/{id}/file", put(upload))
        .route("/v1/restore/allow-delivery", post(allow_delivery))
        .route_layer(middleware::map_request(only_admins))
}

async fn only_admins(Extension(caller): Extension<Caller>, request: Request) -> Answer<Request> {
    caller.must_be_admin("back up or restore a cluster")?;
    Ok(request)
}

async fn facts(Extension(worker): Extension<Worker>) -> Answer<Json<ClusterFacts>> {
    Ok(Json(worker.cluster_facts().await?))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct PageQuery {
    after: String,
}

async fn page(
    Extension(worker): Extension<Worker>,
    query: Result<Query<PageQuery>, QueryRejection>,
) -> Answer<Json<BackupPage>> {
    Ok(Json(worker.backup_page(&query?.after).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Holder {
    holder: u64,
}

type PinQuery = Result<Query<Holder>, QueryRejection>;

async fn pin(Extension(worker): Extension<Worker>, Path(id): Path<String>, query: PinQuery) -> Answer<Json<RunBackup>> {
    Ok(Json(worker.pin(&id, query?.holder).await?))
}

async fn renew_pin(Extension(worker): Extension<Worker>, Path(id): Path<String>, query: PinQuery) -> Answer<Json<()>> {
    Ok(Json(worker.renew_pin(&id, query?.holder).await?))
}

async fn unpin(Extension(worker): Extension<Worker>, Path(id): Path<String>, query: PinQuery) -> Answer<Json<()>> {
    Ok(Json(worker.unpin(&id, query?.holder).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileQuery {
    generation: u64,
    file: String,
    /// Of an uploaded part.
    #[serde(default)]
    offset: usize,
    /// Of the whole file, if it is uploaded in parts.
    #[serde(default)]
    bytes: usize,
}

impl FileQuery {
    fn of(&self, id: String) -> Result<(RunKey, FileName), Refusal> {
        let name =
            self.file.parse().map_err(|_| Refusal::Invalid("`file` must be GROUP-EPOCH-VERSION-DIGEST".into()))?;
        Ok((RunKey { id, generation: self.generation }, name))
    }
}

async fn download(
    Extension(worker): Extension<Worker>,
    Path(id): Path<String>,
    query: Result<Query<FileQuery>, QueryRejection>,
) -> Answer<Bytes> {
    let (run, name) = query?.of(id)?;
    Ok(worker.backup_file(&run, name).await?)
}

async fn upload(
    Extension(worker): Extension<Worker>,
    Path(id): Path<String>,
    query: Result<Query<FileQuery>, QueryRejection>,
    body: Bytes,
) -> Answer<Json<()>> {
    let query = query?;
    let (run, name) = query.of(id)?;
    Ok(Json(
        worker.restore_file(run, name, Part { offset: query.offset, contents: &body, file_bytes: query.bytes }).await?,
    ))
}

async fn restored_backup(Extension(worker): Extension<Worker>) -> Answer<Json<Option<BackupName>>> {
    Ok(Json(worker.restored_backup().await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BackupQuery {
    number: Option<u64>,
    contents: Option<Digest>,
}

async fn begin_restore(
    Extension(worker): Extension<Worker>,
    query: Result<Query<BackupQuery>, QueryRejection>,
    body: Result<Json<ClusterFacts>, JsonRejection>,
) -> Answer<Json<()>> {
    let BackupQuery { number, contents } = query?.0;
    let backup = number.zip(contents).map(|(number, contents)| BackupName { number, contents });
    Ok(Json(worker.begin_restore(body?.0, backup).await?))
}

async fn restore_run(
    Extension(worker): Extension<Worker>,
    body: Result<Json<BackedUpRecord>, JsonRejection>,
) -> Answer<Json<bool>> {
    Ok(Json(worker.restore_run(body?.0).await?))
}

async fn allow_delivery(Extension(worker): Extension<Worker>) -> Answer<Json<()>> {
    Ok(Json(worker.allow_delivery().await?))
}
