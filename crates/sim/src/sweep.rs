//! Many seeds at once.

use std::{collections::BTreeMap, fmt, ops::Range, thread, time::Duration};

use parking_lot::Mutex;

use crate::{Violation, simulate};

/// Compiling a workflow recurses deeply.
const STACK_BYTES: usize = 16 << 20;
const FAILURES_SHOWN_PER_RULE: usize = 8;

/// What came of a range of seeds.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many there were.
    pub seeds: u64,
    /// Those that failed.
    pub failures: BTreeMap<u64, Violation>,
    /// How often each kind of fault and of recovery occurred.
    pub counts: BTreeMap<String, u64>,
    /// Simulated time, in all.
    pub simulated: Duration,
}

/// Simulates each seed, on so many threads or else on every core.
pub fn sweep(seeds: Range<u64>, threads: Option<usize>) -> Summary {
    let threads = threads.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let outcome = simulate(seed);
            let mut summary = summary.lock();
            summary.seeds += 1;
            summary.simulated += outcome.simulated;
            summary.failures.extend(outcome.violation.map(|violation| (seed, violation)));
            outcome.counts.into_iter().for_each(|(what, count)| *summary.counts.entry(what).or_default() += count);
        }
    };
    thread::scope(|scope| {
        for _ in 0..threads.max(1) {
            thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work).expect("a thread can be started");
        }
    });
    summary.into_inner()
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>10} {what}"))?;
        let mut by_rule = BTreeMap::<_, Vec<_>>::new();
        self.failures
            .iter()
            .for_each(|(seed, violation)| by_rule.entry(violation.rule).or_default().push((seed, violation)));
        for (rule, failures) in by_rule {
            writeln!(f, "violated in {} seeds: {rule}", failures.len())?;
            for (seed, violation) in failures.iter().take(FAILURES_SHOWN_PER_RULE) {
                writeln!(f, "  seed {seed}: {}", violation.evidence)?;
            }
        }
        if let Some(seed) = self.failures.keys().next() {
            writeln!(f, "replay with: cargo run --release --example simulate -- {seed} --log")?;
        }
        let (failed, minutes) = (self.failures.len(), self.simulated.as_secs_f64() / 60.0);
        write!(f, "{failed} of {} seeds failed, in {minutes:.1} simulated minutes", self.seeds)
    }
}
