//! A few values by their digests. The one that was used longest ago makes way.

use std::{collections::VecDeque, sync::Arc};

use baton_protocol::Digest;
use parking_lot::Mutex;

const MAX_REMEMBERED: usize = 8;

/// The newest is first.
#[derive(Default)]
pub(crate) struct Recent<T>(Mutex<VecDeque<(Digest, Arc<T>)>>);

impl<T: Default> Recent<T> {
    /// The value with this key, or else a new one. Without a key it is a new one that is not remembered.
    pub fn get(&self, key: Option<Digest>) -> Arc<T> {
        let Some(key) = key else { return Arc::default() };
        let mut all = self.0.lock();
        let known = all.iter().position(|(known, _)| *known == key).and_then(|position| all.remove(position));
        all.truncate(MAX_REMEMBERED - 1);
        all.push_front(known.unwrap_or((key, Arc::default())));
        all[0].1.clone()
    }

    pub fn forget(&self, key: Digest) {
        self.0.lock().retain(|(known, _)| *known != key);
    }
}
