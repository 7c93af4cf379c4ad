//! Keeps the lease from going round for ever.
//!
//! A writer may be held up by its own rows, as they fill a slow link. Any idle worker then does better, until it has the
//! job itself, and each takeover ends the transaction. So a worker whose attempts at one version have twice been ended by
//! a takeover holds back while the writer has a transaction open. An attempt that had already failed does not count, and
//! neither do the commits of other runs.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use baton_protocol::Version;
use parking_lot::Mutex;
use tokio::time::Instant;

/// For how long a worker holds back. It doubles each time, so that a transaction of any length gets through in the end.
const FIRST_RESTRAINT: Duration = Duration::from_secs(30);

/// A run's uid, and the progress that the transaction begins at. So all attempts at one version are equal.
pub type Transaction = (String, Version);

/// A sink writer's transactions in the database.
#[derive(Default)]
pub struct OpenTransactions(Mutex<Vec<Weak<Transaction>>>);

impl OpenTransactions {
    /// It counts as open until what this gives is dropped.
    pub fn add(&self, uid: &str, from: Version) -> Arc<Transaction> {
        let (transaction, mut all) = (Arc::new((uid.into(), from)), self.0.lock());
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&transaction));
        transaction
    }

    pub fn list(&self) -> Vec<Transaction> {
        self.0.lock().iter().filter_map(Weak::upgrade).map(Arc::unwrap_or_clone).collect()
    }
}

/// Keeps a worker from taking the lease from one that is alive and in mid-transaction.
#[derive(Default)]
pub struct Restraint {
    /// The transactions that a takeover has last ended, and how often in a row each has been.
    losses: BTreeMap<Transaction, u32>,
    until: Option<Instant>,
}

impl Restraint {
    /// This worker has lost the lease, and with it these transactions.
    pub fn note_term(&mut self, cut_short: Vec<Transaction>) {
        if cut_short.is_empty() {
            self.until = None;
            return;
        }
        let count = |transaction| {
            let before = self.losses.get(&transaction).copied().unwrap_or(0);
            (transaction, before + 1)
        };
        self.losses = cut_short.into_iter().map(count).collect();
        let doublings = self.losses.values().max().and_then(|most| most.checked_sub(2));
        self.until = doublings.map(|doublings| Instant::now() + FIRST_RESTRAINT * 2u32.saturating_pow(doublings));
    }

    pub fn holds(&self) -> bool {
        self.until.is_some_and(|until| Instant::now() < until)
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_holds_back_once_it_has_lost_the_same_version_twice_and_ever_longer() {
    let mut restraint = Restraint::default();
    let terms: [&[(&str, Version)]; 6] =
        [&[("a", 0)], &[("a", 0), ("b", 4)], &[("a", 0), ("b", 9)], &[], &[("a", 0)], &[("a", 1)]];
    let seconds = terms.map(|cut_short| {
        restraint.note_term(cut_short.iter().map(|&(uid, from)| (uid.into(), from)).collect());
        restraint.until.map(|until| (until - Instant::now()).as_secs())
    });
    assert_eq!(seconds, [None, Some(30), Some(60), None, Some(120), None]);
}
