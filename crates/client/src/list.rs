//! A list of runs, page by page.

use baton_protocol::{
    listing::{MAX_PAGE_RUNS, RunQuery},
    view::RunStatus,
};
use futures::{Stream, TryStreamExt, stream};
use reqwest::Method;

use crate::{Client, Error, transport::Request};

impl Client {
    /// The runs that are wanted, the newest first. The query's `limit` may be that of many pages.
    pub fn runs(&self, query: RunQuery) -> impl Stream<Item = Result<RunStatus, Error>> {
        let next_page = move |query: RunQuery| async move {
            let left = query.limit.unwrap_or(usize::MAX);
            let count @ 1.. = left.min(MAX_PAGE_RUNS) else { return Ok::<_, Error>(None) };
            let page: Vec<RunStatus> = self.call_hedged(request(query.clone(), count)).await?;
            let (after, left) = (page.last().map(RunStatus::cursor), if page.len() < count { 0 } else { left - count });
            Ok(Some((stream::iter(page.into_iter().map(Ok)), RunQuery { after, limit: Some(left), ..query })))
        };
        stream::try_unfold(query, next_page).try_flatten()
    }
}

fn request(
    RunQuery { limit: _, after, owner, name, phase, active, ended_before_ms }: RunQuery,
    count: usize,
) -> Request {
    let pairs = [
        ("limit", Some(count.to_string())),
        ("after", after),
        ("owner", owner),
        ("name", name),
        ("phase", phase.map(|phase| phase.name().into())),
        ("active", active.then(|| active.to_string())),
        ("ended_before_ms", ended_before_ms.map(|moment| moment.to_string())),
    ];
    let query = pairs.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
    Request { query, ..Request::new(Method::GET, &["v1", "runs"]) }
}
