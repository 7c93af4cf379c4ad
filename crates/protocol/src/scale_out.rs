//! Whether a run that has fewer workers than it wants should end its epoch to take in more.
//!
//! New workers need their share of the prepared tables, and making that reads all input again. So a run takes them only
//! if the iterations that it has left will repay that.

use std::time::Duration;

/// The gain must be this many times the cost, as the cost is paid again if the new workers fail.
const MARGIN: f64 = 2.0;

/// A run does without up to one in so many of its workers.
const MISSING_DIVISOR: usize = 16;

/// How many workers an epoch should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Width {
    /// If so many of the run's own answer, it takes no others. All would wait while those get the replicated tables.
    pub enough: usize,
    /// It takes no more.
    pub wanted: usize,
}

impl Width {
    /// For a run that `asks` for so many of the `listed` workers, and whose shards have so many `homes` so far. A few
    /// workers more than that would cost it all its shards.
    pub fn new(asks: usize, homes: usize, listed: usize) -> Self {
        let wanted = if (homes + 1..homes + homes / 4).contains(&asks.min(listed)) { homes } else { asks };
        let may_lack = if wanted.min(listed) <= homes { homes / MISSING_DIVISOR } else { 0 };
        Self { enough: if may_lack > 0 { homes - may_lack } else { wanted }, wanted }
    }
}

/// How far an epoch has come.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// It has saved nothing, so ending it would throw away the work before the loop.
    Preparing,
    /// It saves versions.
    Iterating {
        /// How long the work before the loop takes.
        preparation: Duration,
        /// How long a version has taken since.
        iteration: Duration,
        /// How many may still come.
        iterations_left: u64,
    },
}

/// Whether to go from `workers` to `available`. The least steady newcomer's machine has had so many `failures` in a
/// row, and each after the first doubles the gain that is asked for.
pub fn is_worthwhile(progress: Progress, workers: usize, available: usize, failures: u32) -> bool {
    match progress {
        // The run began while most of the fleet was away, as after a power cut, and might take hours to prepare.
        Progress::Preparing => available > 2 * workers,
        Progress::Iterating { preparation, iteration, iterations_left } => {
            let margin = MARGIN * f64::from(failures.max(1) - 1).exp2();
            let part_saved = 1.0 - workers as f64 / available as f64;
            iteration.as_secs_f64() * iterations_left as f64 * part_saved > margin * preparation.as_secs_f64()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wide_run_keeps_its_layout_and_does_without_a_few_workers() {
        let width =
            |asks, homes, listed| Some(Width::new(asks, homes, listed)).map(|it| (it.enough, it.wanted)).unwrap();
        assert_eq!([width(2048, 0, 400), width(2048, 400, 400)], [(2048, 2048), (375, 2048)]);
        assert_eq!([width(2048, 384, 400), width(2048, 200, 400)], [(360, 384), (2048, 2048)]);
        assert_eq!([width(14, 14, 400), width(4, 3, 4)], [(14, 14), (4, 4)]);
    }

    #[test]
    fn the_return_of_a_few_workers_does_not_interrupt_preparation() {
        assert!(!is_worthwhile(Progress::Preparing, 3, 4, 0) && !is_worthwhile(Progress::Preparing, 8, 16, 0));
        assert!(is_worthwhile(Progress::Preparing, 2, 400, 0));
    }

    #[test]
    fn a_run_grows_only_if_enough_is_left_to_repay_it() {
        let (preparation, iteration) = (Duration::from_secs(10), Duration::from_secs(1));
        let with = |iterations_left| Progress::Iterating { preparation, iteration, iterations_left };
        assert!(!is_worthwhile(with(79), 3, 4, 0) && is_worthwhile(with(81), 3, 4, 1));
        assert!(!is_worthwhile(with(319), 3, 4, 3) && is_worthwhile(with(321), 3, 4, 3));
        assert!(!is_worthwhile(with(9999), 4, 3, 0));
    }
}
