//! Keeps the clients of readers between slices, as a new one takes several round trips to log in and find its partition.

use std::{
    sync::{Arc, Once},
    thread,
    time::{Duration, Instant},
};

use baton_types::Topic;
use parking_lot::Mutex;

use super::connection::Client;
use crate::error::Result;

/// A client that has been idle for longer may have missed a change of leader, and would first wait for the old one.
const LONGEST_IDLE: Duration = Duration::from_secs(5);

/// A reader's records are there already. What it fetches beyond its slice is wasted, and a fetch that waits at the end of the
/// partition holds up the next slice's.
const TUNING: [(&str, &str); 3] =
    [("fetch.wait.max.ms", "1"), ("max.partition.fetch.bytes", "524288"), ("queued.max.messages.kbytes", "1024")];

/// A client for the topic with this id.
struct Idle {
    topic_id: String,
    client: Arc<Client>,
    since: Instant,
}

/// No more than have been in use at once.
static IDLE: Mutex<Vec<Idle>> = Mutex::new(Vec::new());

pub(super) fn take(topic: &Topic, topic_id: &str) -> Result<Arc<Client>> {
    let (mut idle, path) = (IDLE.lock(), topic.to_string());
    let found = idle.iter().rposition(|it| it.topic_id == topic_id && it.client.path == path);
    let found = found.filter(|&position| idle[position].since.elapsed() < LONGEST_IDLE);
    let found = found.map(|position| idle.remove(position).client);
    drop(idle);
    found.map_or_else(|| Client::new(topic, &TUNING).map(Arc::new), Ok)
}

/// The client must have no cursor.
pub(super) fn put_back(client: Arc<Client>, topic_id: &str) {
    static CLOSER: Once = Once::new();
    CLOSER.call_once(|| drop(thread::Builder::new().name("baton-kafka".into()).spawn(close_idle)));
    IDLE.lock().push(Idle { topic_id: topic_id.into(), client, since: Instant::now() });
}

fn close_idle() {
    loop {
        thread::sleep(LONGEST_IDLE);
        // Closing takes time, so it is not done under the lock.
        let old = Vec::from_iter(IDLE.lock().extract_if(.., |it| it.since.elapsed() > LONGEST_IDLE));
        drop(old);
    }
}
