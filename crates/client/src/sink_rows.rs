//! Fetches the rows of a sink's batches, in order, from many workers at once.
//!
//! Each batch is asked of the worker that wrote it. A client may be unable to reach that one, because it is down or is
//! behind a firewall. Then one of the nodes that the client was told of relays the batch.

use std::{collections::BTreeMap, pin::Pin, time::Duration};

use baton_protocol::{
    checkpoint::{Place, SinkBatch},
    view::Page,
};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, future::ready, stream};
use reqwest::Method;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, Error, Until, transport::Request};

/// A batch has a few MiB, and up to four neighbours are on one worker. So these come from eight machines or more.
const BATCHES_AT_ONCE: usize = 32;
/// A holder that has failed is passed over for so long.
const AVOID_FOR: Duration = Duration::from_secs(30);
/// If so many different holders have failed in a row, the others are probably out of reach too.
const FAILURES_IN_A_ROW: usize = 8;

/// The wire form of each batch.
pub type SinkRows = Pin<Box<dyn Stream<Item = Result<Bytes, Error>> + Send>>;

/// What a client has learnt about the workers that hold batches.
#[derive(Default)]
pub(crate) struct Holders {
    /// For each one that has failed, until when it is passed over.
    avoided: BTreeMap<String, Instant>,
    failures_in_a_row: usize,
    all_avoided_until: Option<Instant>,
}

impl Client {
    /// The rows of some batches of the sink at this position. Each batch comes with the page that has listed it.
    pub fn sink_rows<'a>(
        &self,
        sink: usize,
        batches: impl IntoIterator<Item = (&'a Page, &'a SinkBatch)>,
        until: Until,
    ) -> SinkRows {
        let fetch = |(page, batch): (&Page, &SinkBatch)| {
            let file = match &batch.place {
                Place::Inline(rows) => return ready(Ok(rows.clone())).boxed(),
                Place::Stored(file, _) => file,
            };
            let (client, id, holder) = (self.clone(), page.status.id.clone(), page.holders.get(&file.group).cloned());
            let mut request = Request::new(Method::GET, &["v1", "runs", &id, "rows"]);
            request.query = vec![
                ("uid", page.status.uid.clone()),
                ("sink", sink.to_string()),
                ("offset", batch.offset.to_string()),
                ("rows", batch.rows.to_string()),
                ("file", file.to_string()),
            ];
            // A request has a task of its own, or it would stand still whenever the reader is busy, and seem silent.
            let task = async move { client.fetch(&id, &request, holder.as_deref(), until).await };
            async move {
                let outcome = AbortOnDropHandle::new(tokio::spawn(task)).await;
                outcome.unwrap_or_else(|error| Err(Error::Output(format!("the download has stopped: {error}"))))
            }
            .boxed()
        };
        Box::pin(stream::iter(Vec::from_iter(batches.into_iter().map(fetch))).buffered(BATCHES_AT_ONCE))
    }

    async fn fetch(&self, id: &str, request: &Request, holder: Option<&str>, until: Until) -> Result<Bytes, Error> {
        let attempt = |failures| async move {
            // After failures the holder may be the only one that has the batch.
            let holder = holder.filter(|holder| failures % 2 == 1 || self.holders.lock().is_worth_asking(holder));
            let outcome = self.attempt_rows((id, request), holder, failures).await;
            if let (Some(holder), Ok((answered, _))) = (holder, &outcome) {
                self.holders.lock().note(holder, holder == answered);
            }
            outcome.map(|(_, rows)| rows.into())
        };
        self.persist_until(until, attempt).await
    }
}

impl Holders {
    fn is_worth_asking(&self, holder: &str) -> bool {
        self.avoided.get(holder).max(self.all_avoided_until.as_ref()).is_none_or(|until| *until <= Instant::now())
    }

    fn note(&mut self, holder: &str, has_answered: bool) {
        let until = Instant::now() + AVOID_FOR;
        if has_answered {
            (self.failures_in_a_row, self.all_avoided_until) = (0, None);
            self.avoided.remove(holder);
        } else if self.avoided.insert(holder.to_owned(), until).is_none_or(|earlier| earlier <= Instant::now()) {
            self.failures_in_a_row += 1;
            self.all_avoided_until = (self.failures_in_a_row >= FAILURES_IN_A_ROW).then_some(until);
        }
    }
}

#[test]
fn a_client_behind_a_firewall_soon_stops_trying_the_holders() {
    let mut holders = Holders::default();
    (0..100).for_each(|_| holders.note("dead", false));
    assert!(!holders.is_worth_asking("dead") && holders.is_worth_asking("another"));
    (0..FAILURES_IN_A_ROW).for_each(|holder| holders.note(&holder.to_string(), false));
    assert!(!holders.is_worth_asking("another"));
}
