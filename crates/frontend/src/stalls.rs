//! Takes room back from answers that their clients do not read.
//!
//! A caller's answers share that caller's room, and on a cluster that is not secured everyone is one caller. So when a
//! request finds no room, the connection of its caller's answer that has stood still for longest is closed. That loses
//! nothing: an answer says how long it is, and a read can be asked for again.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Shorter than a request's wait for room, so that one attempt is enough.
const STALL: Duration = Duration::from_secs(3);

/// A large answer that is being sent.
pub struct Transfer {
    caller: String,
    /// Whether it alone keeps out its run's other readers.
    is_huge: bool,
    moved_at: Mutex<Instant>,
    close: Box<dyn Fn() + Send + Sync>,
}

impl Transfer {
    /// The connection has taken another piece.
    pub fn note_progress(&self) {
        *self.moved_at.lock() = Instant::now();
    }
}

/// One worker's transfers, the oldest first.
#[derive(Default)]
pub(crate) struct Transfers(Mutex<Vec<Weak<Transfer>>>);

impl Transfers {
    /// It counts until it is dropped.
    pub fn begin(&self, caller: &str, is_huge: bool, close: Box<dyn Fn() + Send + Sync>) -> Arc<Transfer> {
        let transfer = Arc::new(Transfer { caller: caller.into(), is_huge, moved_at: Instant::now().into(), close });
        let mut all = self.0.lock();
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&transfer));
        transfer
    }

    /// Closes the caller's most stalled transfer, and tells whether there was one. The oldest is spared unless it is huge,
    /// or a reader on a slow line could end each of its answers with its own next request, and never get one.
    pub fn close_stalled(&self, caller: &str) -> bool {
        let mut all = self.0.lock();
        let own = all.iter().enumerate().filter_map(|(place, it)| Some((place, it.upgrade()?)));
        let own = own.filter(|(_, it)| it.caller == caller).enumerate();
        let closable = own.filter(|(rank, (_, it))| *rank > 0 || it.is_huge).map(|(_, transfer)| transfer);
        let stillest = closable.min_by_key(|(_, it)| *it.moved_at.lock());
        let Some((place, transfer)) = stillest.filter(|(_, it)| it.moved_at.lock().elapsed() >= STALL) else {
            return false;
        };
        all.remove(place);
        (transfer.close)();
        true
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_callers_own_stalled_transfers_are_closed_and_not_the_oldest() {
    let (transfers, closed) = (Transfers::default(), Arc::new(Mutex::new(Vec::new())));
    let begin = |(caller, name): (_, &'static str)| {
        let closed = closed.clone();
        transfers.begin(caller, name == "huge", Box::new(move || closed.lock().push(name)))
    };
    let all = [("ann", "oldest"), ("bob", "huge"), ("ann", "moving"), ("ann", "stalled")].map(begin);
    assert!(!transfers.close_stalled("ann"));
    tokio::time::sleep(STALL).await;
    all[2].note_progress();
    assert!(transfers.close_stalled("ann") && !transfers.close_stalled("ann") && transfers.close_stalled("bob"));
    assert_eq!(*closed.lock(), ["stalled", "huge"]);
}
