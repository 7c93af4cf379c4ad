//! Which connection is closed when a pool is full: the oldest of whoever has the most.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use tokio_util::sync::CancellationToken;

/// An address with no more connections than this is no flood by itself.
const FEW: usize = 16;
/// The time that such an address has for a handshake. A whole fleet may dial at once, and then each takes long.
const GRACE_FOR_FEW: Duration = Duration::from_secs(3);
/// The time that any other has. It is short, as the kernel's backlog drains by only one pool in this time.
const GRACE_FOR_MANY: Duration = Duration::from_millis(100);

pub(super) struct Entry {
    /// The caller's address, or the name under which it has signed in.
    pub holder: Arc<str>,
    pub since: Instant,
    /// Of a request that is not whole yet.
    pub bytes: usize,
    pub evicted: CancellationToken,
}

#[derive(Default)]
pub(super) struct Pool {
    entries: BTreeMap<u64, Entry>,
    bytes: usize,
}

impl Pool {
    pub fn insert(&mut self, number: u64, entry: Entry) {
        self.bytes += entry.bytes;
        self.entries.insert(number, entry);
    }

    pub fn remove(&mut self, number: u64) -> Option<Entry> {
        self.entries.remove(&number).inspect(|entry| self.bytes -= entry.bytes)
    }

    /// Makes room for one more connection.
    pub fn make_room(&mut self, most: usize) {
        if self.entries.len() >= most {
            self.evict(self.victim(|_| 1).0);
        }
    }

    /// The same, unless the victim has not had the time to sign in. Tells whether there is room.
    pub fn make_room_after_grace(&mut self, most: usize, now: Instant) -> bool {
        if self.entries.len() >= most {
            let (victim, connections) = self.victim(|_| 1);
            if now - self.entries[&victim].since < if connections > FEW { GRACE_FOR_MANY } else { GRACE_FOR_FEW } {
                return false;
            }
            self.evict(victim);
        }
        true
    }

    /// Sets a connection's bytes, if it is in this pool, and then brings the pool down to `most_bytes`.
    pub fn hold(&mut self, number: u64, bytes: usize, most_bytes: usize) {
        let Some(entry) = self.remove(number) else { return };
        self.insert(number, Entry { bytes, ..entry });
        while self.bytes > most_bytes {
            self.evict(self.victim(|entry| entry.bytes).0);
        }
    }

    /// The oldest connection with any weight, of the holder with the most, and that holder's weight.
    fn victim(&self, weight: impl Fn(&Entry) -> usize) -> (u64, usize) {
        let mut holders = BTreeMap::<&str, (usize, Reverse<(Instant, u64)>)>::new();
        for (&number, entry) in self.entries.iter().filter(|(_, entry)| weight(entry) > 0) {
            let age = Reverse((entry.since, number));
            let (sum, oldest) = holders.entry(&entry.holder).or_insert((0, age));
            (*sum, *oldest) = (*sum + weight(entry), age.max(*oldest));
        }
        let (sum, Reverse((_, number))) = holders.into_values().max().expect("a full pool is not empty");
        (number, sum)
    }

    fn evict(&mut self, number: u64) {
        self.remove(number).expect("a victim is in the pool").evicted.cancel();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pool_of(holders: &[&str], since: Instant) -> Pool {
        let mut pool = Pool::default();
        for (number, &holder) in (0..).zip(holders) {
            pool.insert(number, Entry { holder: holder.into(), since, bytes: 0, evicted: CancellationToken::new() });
        }
        pool
    }

    #[test]
    fn a_flood_displaces_only_itself() {
        let began = Instant::now();
        let mut pool = pool_of(&[&["honest"][..], &["flood"; 31]].concat(), began);
        assert!(!pool.make_room_after_grace(32, began));
        assert!(pool.make_room_after_grace(32, began + GRACE_FOR_MANY));
        assert!(pool.entries.contains_key(&0) && !pool.entries.contains_key(&1));
    }

    #[test]
    fn a_fleet_that_dials_at_once_is_given_time() {
        let began = Instant::now();
        let mut pool = pool_of(&["a", "b", "b", "c"], began);
        assert!(!pool.make_room_after_grace(4, began + GRACE_FOR_MANY));
        assert!(pool.make_room_after_grace(4, began + GRACE_FOR_FEW));
    }

    #[test]
    fn bytes_are_taken_from_whoever_holds_the_most() {
        let mut pool = pool_of(&["honest", "flood", "flood", "flood"], Instant::now());
        [(0, 40), (2, 30), (3, 31)].into_iter().for_each(|(number, bytes)| pool.hold(number, bytes, 100));
        assert_eq!((Vec::from_iter(pool.entries.into_keys()), pool.bytes), (vec![0, 1, 3], 71));
    }
}
