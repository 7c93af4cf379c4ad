//! A watch: a confirmed read, and then the events of the member that has answered it.

use etcd_client::{Event, EventType, WatchOptions, WatchStream};

use super::{
    Client,
    endpoint::Endpoint,
    operations::{bounds, entry, key},
    record::{REVISIONS, STAMP, VALUES},
    stamp::ObservedStamp,
};
use crate::{Change, Range, Unavailable};

pub(super) struct Subscription {
    stream: WatchStream,
    member: usize,
    family: &'static str,
    incarnation: u64,
}

impl Client {
    /// Gives all that is in the range too.
    pub(super) async fn subscribe(&self, range: &Range) -> Result<(Subscription, Vec<Change>), Unavailable> {
        let snapshot = self.snapshot(std::slice::from_ref(range)).await?;
        let family = if range.is_keys_only { REVISIONS } else { VALUES };
        let ((start, end), onwards) =
            (bounds(family, range), WatchOptions::new().with_start_revision(snapshot.seen.writes + 1));
        let stream = snapshot.from.watch(start, onwards.clone().with_range(end)).await;
        let mut stream = stream.map_err(|failure| Unavailable::NoQuorum(failure.reason))?;
        stream.watch(STAMP, Some(onwards)).await.map_err(|error| broken(snapshot.from, &error))?;
        let member = self.members.index_of(snapshot.from).expect("it is one of these");
        let subscription = Subscription { stream, member, family, incarnation: snapshot.seen.incarnation };
        Ok((subscription, snapshot.entries.into_iter().flatten().map(Change::Put).collect()))
    }

    pub(super) async fn next_changes(&self, subscription: &mut Subscription) -> Result<Vec<Change>, Unavailable> {
        let member = &self.members.all()[subscription.member];
        loop {
            let message = subscription.stream.message().await.map_err(|error| broken(member, &error))?;
            let ended = || Unavailable::Other(format!("{} has ended a watch", member.address));
            let message = message.filter(|message| !message.canceled()).ok_or_else(ended)?;
            let Some(last) = message.events().last().and_then(Event::kv) else { continue };
            if last.key() != STAMP.as_bytes() {
                let changes: Option<_> =
                    message.events().iter().map(|event| change(subscription.family, event)).collect();
                return changes.ok_or_else(|| Unavailable::Other(member.damaged(false).reason));
            }
            let stamp = message.header().map(|header| ObservedStamp::of(header, Some(last)));
            if stamp.and_then(|stamp| stamp.incarnation()) != Some(subscription.incarnation) {
                return Err(Unavailable::Other("the catalog has restarted".into()));
            }
        }
    }
}

/// Gives nothing for a damaged record.
fn change(family: &str, event: &Event) -> Option<Change> {
    match event.event_type() {
        EventType::Put => entry(family, event.kv()?).map(Change::Put),
        EventType::Delete => key(family, event.kv()?).map(Change::Removed),
    }
}

fn broken(member: &Endpoint, error: &etcd_client::Error) -> Unavailable {
    Unavailable::NoQuorum(member.explain(error).reason)
}
