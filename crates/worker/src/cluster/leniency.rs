//! How long this worker bears another's silence.
//!
//! A shuffle between hundreds of machines holds packets up for seconds, and there a false alarm, from any of n * n
//! links, costs far more than a late one. So the limit follows the widest crew that this worker is in, or is gathering.

use std::sync::Arc;

use baton_net::Peers;
use parking_lot::Mutex;

/// In a wider crew, silence is borne for longer in proportion.
const PROMPT_CREW: usize = 125;

pub(crate) struct Leniency {
    peers: Peers,
    /// The width of each crew.
    crews: Mutex<Vec<usize>>,
}

/// Keeps the worker as lenient as one crew needs, until it is dropped.
pub(crate) struct Forbearance(Arc<Leniency>, usize);

impl Leniency {
    pub fn new(peers: Peers) -> Arc<Self> {
        Arc::new(Self { peers, crews: Mutex::default() })
    }

    /// How many times as long as usual a member may be silent.
    pub fn factor(&self) -> f64 {
        factor(&self.crews.lock())
    }

    pub fn bear_with(self: &Arc<Self>, workers: usize) -> Forbearance {
        self.change(|crews| crews.push(workers));
        Forbearance(self.clone(), workers)
    }

    fn change(&self, change: impl FnOnce(&mut Vec<usize>)) {
        let mut crews = self.crews.lock();
        change(&mut crews);
        self.peers.set_leniency(factor(&crews));
    }
}

impl Drop for Forbearance {
    fn drop(&mut self) {
        self.0.change(|crews| {
            crews.swap_remove(crews.iter().position(|&workers| workers == self.1).expect("it was counted"));
        });
    }
}

fn factor(crews: &[usize]) -> f64 {
    crews.iter().copied().fold(PROMPT_CREW, usize::max) as f64 / PROMPT_CREW as f64
}
