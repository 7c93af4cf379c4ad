//! How many workers each run of a sweep gets. See journal/forks.md.
//!
//! A wide run ends sooner than a narrow one, and costs more: each worker has its own partial results and messages. The runs
//! of a sweep fill the fleet anyway. So it is cut into teams, and a run goes to one of those. But each team prepares the
//! tables for itself.

use baton_connectors::File;
use baton_protocol::copies::DURABLE_COPIES;

use crate::Submission;

/// What one more worker adds to an iteration, at least. All times here are seconds of a thread.
const WORKER_TIME: f64 = 1e-3;
/// What the preparing takes beyond the guess for its rows: for each byte that is read, and for each row and model.
const BYTE_TIME: f64 = 1e-9;
const PREDICTION_TIME: f64 = 2e-6;
/// With fewer runs for each, some teams would stand idle for much of the time.
const LEAST_RUNS_OF_A_TEAM: usize = 4;
/// The tables of a run may take this part of its workers' memory for tables.
const MEMORY_DIVISOR: u64 = 8;

impl Submission {
    /// Narrows one of so many `runs`, if that pays in a fleet of so many `workers` with this memory for tables.
    pub fn share_fleet(&mut self, runs: usize, workers: usize, table_bytes: u64) {
        let work = self.demand.work.after(0, self.demand.work.iterations);
        let bytes: u64 = self.inputs.iter().flat_map(|input| &input.files).map(File::read_bytes).sum();
        let models = self.definition.inputs.iter().filter(|input| input.model.is_some()).count();
        let predicting = models as f64 * self.rows as f64 * PREDICTION_TIME;
        let to_fit = self.demand.bytes.max(self.footprint_bytes).div_ceil((table_bytes / MEMORY_DIVISOR).max(1));
        let sweep = Sweep {
            runs,
            iterations: work.iterations,
            preparing: work.preparing.as_secs_f64() + bytes as f64 * BYTE_TIME + predicting,
            least_width: DURABLE_COPIES.max(to_fit as usize),
            usual_width: self.demand.workers,
        };
        (self.demand.workers, self.demand.may_narrow) = (sweep.width(workers), false);
    }
}

#[derive(Clone, Copy)]
struct Sweep {
    runs: usize,
    iterations: u64,
    preparing: f64,
    least_width: usize,
    usual_width: usize,
}

impl Sweep {
    fn width(self, fleet: usize) -> usize {
        let usual = self.usual_width.min(fleet);
        let gain = |teams: usize| {
            let spared = (usual - fleet / teams) as f64 * self.runs as f64 * self.iterations as f64;
            (spared * WORKER_TIME - (teams - fleet / usual) as f64 * self.preparing, fleet / teams)
        };
        let teams = fleet / usual + 1..=(self.runs / LEAST_RUNS_OF_A_TEAM).min(fleet / self.least_width);
        let best = teams.map(gain).filter(|(gain, _)| *gain > 0.0).max_by(|a, b| a.0.total_cmp(&b.0));
        best.map_or(self.usual_width, |(_, width)| width)
    }
}

#[test]
fn a_fleet_is_cut_only_for_many_long_runs_that_are_quick_to_prepare_and_still_fit() {
    let sweep = Sweep { runs: 20, iterations: 100, preparing: 2.2, least_width: 2, usual_width: 20 };
    assert_eq!([1, 3, 4, 36, 400].map(|fleet| sweep.width(fleet)), [20, 20, 2, 7, 20]);
    assert_eq!(Sweep { least_width: 16, ..sweep }.width(36), 18);
    for other in [Sweep { iterations: 1, ..sweep }, Sweep { runs: 7, ..sweep }, Sweep { preparing: 22.0, ..sweep }] {
        assert_eq!(other.width(36), 20);
    }
}
