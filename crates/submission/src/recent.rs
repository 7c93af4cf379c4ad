//! A few values by their digests. The one that was used longest ago makes way.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use baton_protocol::Digest;
use parking_lot::Mutex;
use tokio::time::Instant;

const MAX_REMEMBERED: usize = 8;
/// So many may stay if they were used just now. Or in a rush each would be dropped before its run has begun, and be made again.
const MAX_FRESH: usize = 64;
const FRESH_TIME: Duration = Duration::from_secs(2);

/// The newest is first.
#[derive(Default)]
pub(crate) struct Recent<T>(Mutex<VecDeque<(Digest, Arc<T>, Instant)>>);

impl<T: Default> Recent<T> {
    /// The value with this key, or else a new one. Without a key it is a new one that is not remembered.
    pub fn get(&self, key: Option<Digest>) -> Arc<T> {
        let Some(key) = key else { return Arc::default() };
        let mut all = self.0.lock();
        let known = all.iter().position(|(known, ..)| *known == key).and_then(|position| all.remove(position));
        let fresh = all.iter().take_while(|(.., used_at)| used_at.elapsed() < FRESH_TIME).count();
        all.truncate(fresh.clamp(MAX_REMEMBERED - 1, MAX_FRESH - 1));
        all.push_front((key, known.map(|(_, value, _)| value).unwrap_or_default(), Instant::now()));
        all[0].1.clone()
    }

    pub fn forget(&self, key: Digest) {
        self.0.lock().retain(|(known, ..)| *known != key);
    }
}
