//! Turns saved rows into the JSON of an answer, in a sandbox.
//!
//! The rows are an analyst's, and a library formats them. A few bytes of them can make it panic, or can stand for
//! gigabytes of text, since every row repeats its columns' names. That must end one request, and not the worker.

use std::time::Duration;

use axum::{
    http::header,
    response::{IntoResponse, Response},
};
use baton_frontend::Worker;
use baton_protocol::{
    codec,
    view::{Page, Refusal},
};
use baton_sandbox::{Limits, Stop, Task};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Semaphore;

use crate::{review, state_json};

/// For a program's list of the tasks that a sandbox can do.
pub const RENDER_TASK: Task = Task { name: "render", run: serve };

/// What one answer may take, beside a multiple of its rows' size.
const MEMORY_BYTES: usize = 256 << 20;
const PROCESSOR_TIME: Duration = Duration::from_secs(30);
/// The room that a request needs for the rows that it gathers to be shown.
pub(crate) const GATHERED_BYTES: usize = 32 << 20;
/// Further requests wait.
static SANDBOXES: Semaphore = Semaphore::const_new(4);

/// The last byte of a reply. Before it is the JSON of the answer, or of a [`Refusal`].
const ANSWERED: u8 = 1;
const REFUSED: u8 = 0;

/// What is to be shown.
#[derive(Serialize, Deserialize)]
pub(crate) enum View {
    State(Box<Page>),
    Released(review::Excerpt),
    Sheet(review::Sheet),
    /// So many of the sheet's rows are passed over, and at most so many are shown.
    Arranged(review::Sheet, usize, usize),
    Differences(review::Comparison),
    WhyNot(Box<review::DroppedRow>),
    Why(Box<review::Search>),
    /// A step towards that.
    Matches(review::Filter),
}

pub(crate) async fn render(worker: &Worker, view: View) -> Result<Response, Refusal> {
    Ok(([(header::CONTENT_TYPE, "application/json")], compute(worker, view).await?).into_response())
}

/// The JSON of a view; but a [`View::Sheet`] is CSV, and [`View::Matches`] is only for this program, and is in its binary form.
pub(crate) async fn compute(worker: &Worker, view: View) -> Result<Vec<u8>, Refusal> {
    let turn = worker.while_wanted(SANDBOXES.acquire()).await?;
    let call = move || {
        let (request, _turn) = (codec::encode(&view), turn);
        drop(view);
        let memory_bytes = MEMORY_BYTES + 8 * request.len();
        let limits = Limits { memory_bytes, processor_time: Some(PROCESSOR_TIME), may_yield: true };
        baton_sandbox::call(RENDER_TASK, limits, &request)
    };
    let mut json = match worker.compute(call).await? {
        Ok(reply) => reply.bytes,
        Err(stop @ Stop::Unavailable(_)) => return Err(Refusal::Unavailable(format!("showing these rows {stop}"))),
        Err(stop) => {
            return Err(Refusal::Invalid(format!("showing these rows {stop}; `baton results` can write them")));
        }
    };
    match json.pop() {
        Some(ANSWERED) => Ok(json),
        _ => Err(serde_json::from_slice(&json).expect("this same program has written it")),
    }
}

fn serve(request: Vec<u8>) -> Vec<u8> {
    let answer = match codec::decode(&Bytes::from(request)).expect("this same program has encoded it") {
        View::State(page) => page_json(&page).map(String::into_bytes),
        View::Released(excerpt) => excerpt.show().map(|shown| to_json(&shown)),
        View::Sheet(sheet) => sheet.write().map(String::into_bytes),
        View::Arranged(sheet, offset, limit) => sheet.stretch(offset, limit).map(|shown| to_json(&shown)),
        View::Differences(comparison) => comparison.run().map(|differences| to_json(&differences)),
        View::WhyNot(dropped) => dropped.show().map(|why_not| to_json(&why_not)).map_err(review::unreadable),
        View::Why(search) => search.run().map(|why| to_json(&why)),
        View::Matches(filter) => filter.run().map(|matches| codec::encode(&matches).into()),
    };
    let (mut reply, outcome) = answer.map_or_else(|refusal| (to_json(&refusal), REFUSED), |answer| (answer, ANSWERED));
    reply.push(outcome);
    reply
}

fn page_json(page: &Page) -> Result<String, Refusal> {
    let versions: Result<Vec<String>, _> = page.versions.iter().map(state_json).collect();
    let versions = versions.map_err(|error| Refusal::Invalid(format!("the state has no JSON form: {error}")))?;
    Ok(format!(r#"{{"status":{},"versions":[{}]}}"#, json!(page.status), versions.join(",")))
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("an answer has a JSON form")
}
