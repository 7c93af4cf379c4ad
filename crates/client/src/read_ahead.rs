//! Asks for large saved versions before their turn.
//!
//! A node loads a version, expands it and sends it, one after another. With one request at a time, a reader of large
//! sinks falls behind the run.

use std::collections::VecDeque;

use baton_protocol::{
    Version,
    view::{Page, Read, RunStatus},
};
use tokio::task::JoinSet;

use crate::{Client, Error};

/// A version of so many bytes is likely to be a page by itself, and so is the next.
const LARGE_BYTES: usize = 8 << 20;
/// The bounds on what is asked for ahead, which the node and the client have to hold.
const MOST_PAGES: usize = 3;
const MOST_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The first version of each request, ascending. A set of one task ends it when it is dropped.
    requests: VecDeque<(Version, JoinSet<Result<Page, Error>>)>,
    /// That of the page before.
    status: Option<RunStatus>,
}

impl ReadAhead {
    /// Notes the page that was just read, and asks for those after it if that is likely to pay.
    pub fn follow(&mut self, client: &Client, id: &str, page: &Page, last: Version) {
        self.status = Some(page.status.clone());
        let ([saved], bytes @ LARGE_BYTES..) = (&page.versions[..], page_bytes(page)) else { return };
        let first = self.requests.back().map_or(0, |(from, _)| *from).max(saved.version) + 1;
        for from in first..=last.min(saved.version + MOST_PAGES.min(MOST_BYTES / bytes) as Version) {
            let (client, id, mut request) = (client.clone(), id.to_owned(), JoinSet::new());
            let read = Read { from: Some(from), sinks: true, wait_ms: 0 };
            request.spawn(async move { client.attempt_read(&id, read, 0).await });
            self.requests.push_back((from, request));
        }
    }

    /// The page that begins with `version`, if it was asked for and has come. Any error is left to an ordinary read.
    pub async fn take(&mut self, version: Version) -> Option<Page> {
        self.requests.retain(|(from, _)| *from >= version);
        let (_, mut request) = self.requests.pop_front_if(|(from, _)| *from == version)?;
        let Some(mut page) = request.join_next().await?.ok()?.ok().filter(|page| !page.versions.is_empty()) else {
            self.requests.clear();
            return None;
        };
        // It may have been answered before the page ahead of it, and a reader's status must not go back.
        let progress = |status: &RunStatus| (status.saved_version, status.phase.has_ended());
        if let Some(earlier) = self.status.take()
            && earlier.uid == page.status.uid
            && progress(&earlier) > progress(&page.status)
        {
            page.status = earlier;
        }
        Some(page)
    }
}

pub(crate) fn page_bytes(page: &Page) -> usize {
    let tables = page.versions.iter().flat_map(|saved| saved.state.iter().chain(&saved.sinks));
    tables.map(|table| table.arrow.len()).sum()
}
