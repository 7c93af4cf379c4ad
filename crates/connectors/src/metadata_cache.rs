//! What recent submissions have learnt from buckets, where each look is a round trip: manifests, and footers to guess from.
//! Also what they have found in all the cells of CSV files.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::error::Result;

const MOST_BYTES: usize = 16 << 20;
const MOST_ENTRIES: usize = 256;

static CACHE: MetadataCache = MetadataCache(Mutex::new(VecDeque::new()));

/// The value with this key, which must cover all that `make` depends on. An error is not kept.
pub(crate) fn get_or_make(key: u128, make: impl FnOnce() -> Result<Bytes>) -> Result<Bytes> {
    CACHE.get(key).map_or_else(|| make().inspect(|made| CACHE.put(key, made.clone())), Ok)
}

/// The entry that was used last is first.
#[derive(Default)]
struct MetadataCache(Mutex<VecDeque<(u128, Bytes)>>);

impl MetadataCache {
    fn get(&self, key: u128) -> Option<Bytes> {
        let mut entries = self.0.lock();
        let (_, value) = entries.iter().position(|entry| entry.0 == key).and_then(|at| entries.remove(at))?;
        entries.push_front((key, value.clone()));
        Some(value)
    }

    fn put(&self, key: u128, value: Bytes) {
        let (mut entries, mut room) = (self.0.lock(), MOST_BYTES);
        entries.retain(|entry| entry.0 != key);
        entries.push_front((key, value));
        entries.truncate(MOST_ENTRIES);
        entries.retain(|(_, value)| room.checked_sub(value.len()).map(|left| room = left).is_some());
    }
}

#[test]
fn what_was_used_longest_ago_makes_way_but_not_for_what_could_never_fit() {
    let (cache, half) = (MetadataCache::default(), Bytes::from(vec![0; MOST_BYTES / 2]));
    cache.put(1, half.clone());
    cache.put(2, half.clone());
    cache.get(1);
    cache.put(3, half);
    cache.put(4, vec![0; MOST_BYTES + 1].into());
    assert_eq!([1, 2, 3, 4].map(|key| cache.get(key).is_some()), [true, false, true, false]);
}
