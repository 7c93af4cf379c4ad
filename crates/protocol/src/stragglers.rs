//! Decides which shards should leave a slow worker. Every iteration waits for the slowest, so one machine at half speed
//! would otherwise halve the speed of all.

use std::time::Duration;

use crate::Rank;

/// No one gives up shards to get nearer than this to an even pace: the last few moves would gain next to nothing.
const NEAR_ENOUGH: f64 = 1.06;
/// An iteration must get shorter by this part at least. Less is lost in the noise of measuring.
const LEAST_GAIN: f64 = 0.1;
/// Copying a shard takes its owner about as long as so many iterations over it.
const COPY_ITERATIONS: f64 = 10.0;
/// The pipeline runs empty before the new epoch, and has to fill again.
const REGROUP_ITERATIONS: f64 = 4.0;

/// How one worker is doing.
#[derive(Clone, Debug)]
pub struct Pace {
    /// The seconds for which a version kept it busy, in each of the last two stretches of the run. A worker counts as
    /// slow, or as fast, only if it was in both.
    pub seconds: [f64; 2],
    /// How many shards it owns.
    pub shards: usize,
    /// Those of them that it may give up.
    pub movable: Vec<usize>,
}

/// What is left of the run.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// How many iterations may yet run.
    pub iterations: u64,
    /// How long one takes now.
    pub iteration: Duration,
    /// How many runs share the workers' threads.
    pub runs: usize,
    /// The run must end this much sooner for any move to be made.
    pub least_gain: Duration,
    /// No worker has room for more.
    pub most_shards: usize,
}

/// A shard changes hands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// Which.
    pub shard: usize,
    /// Its owner.
    pub from: Rank,
    /// Its next owner.
    pub to: Rank,
}

/// The moves that even out the worker group's pace, or none if they would not pay for themselves.
pub fn moves(mut worker_group: Vec<Pace>, outlook: Outlook) -> Vec<Move> {
    let per_shard = |pick: fn(f64, f64) -> f64| -> Vec<f64> {
        worker_group.iter().map(|pace| pick(pace.seconds[0], pace.seconds[1]).max(1e-9) / pace.shards as f64).collect()
    };
    let (at_best, at_worst) = (per_shard(f64::min), per_shard(f64::max));
    let shards: usize = worker_group.iter().map(|pace| pace.shards).sum();
    let even = shards as f64 / at_best.iter().map(|seconds| 1.0 / seconds).sum::<f64>();
    let slowest = |worker_group: &[Pace]| {
        let seconds = (0..worker_group.len()).map(|rank| (rank, worker_group[rank].shards as f64 * at_best[rank]));
        seconds.max_by(|a, b| a.1.total_cmp(&b.1)).expect("a worker group has a worker")
    };

    let (before, mut moves) = (slowest(&worker_group).1, Vec::new());
    let after = loop {
        let (from, seconds) = slowest(&worker_group);
        let with_room = (0..worker_group.len()).filter(|&rank| worker_group[rank].shards < outlook.most_shards);
        let takers = with_room.map(|rank| (rank, (worker_group[rank].shards + 1) as f64 * at_worst[rank]));
        let taker = takers.min_by(|a, b| a.1.total_cmp(&b.1)).filter(|(_, then)| *then < seconds);
        let Some((to, _)) = taker.filter(|_| seconds > even * NEAR_ENOUGH) else { break seconds };
        let Some(shard) = worker_group[from].movable.pop() else { break seconds };
        worker_group[from].shards -= 1;
        worker_group[to].shards += 1;
        moves.push(Move { shard, from, to });
    };

    // Among other runs a second on the slowest worker's thread is several on the clock.
    let iteration = outlook.iteration.as_secs_f64();
    let gain = (before - after) * (iteration / before).clamp(1.0, outlook.runs.max(1) as f64);
    let net_gain = gain * (outlook.iterations as f64 - COPY_ITERATIONS) - iteration * REGROUP_ITERATIONS;
    if gain >= iteration * LEAST_GAIN && net_gain > outlook.least_gain.as_secs_f64() { moves } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten workers of 16 shards, of which all but the first take a second. Gives how many shards the first gives up.
    fn given_up(seconds: [f64; 2], iterations: u64) -> usize {
        let pace = |rank: usize| Pace {
            seconds: if rank == 0 { seconds } else { [1.0; 2] },
            shards: 16,
            movable: (1..16).map(|nth| nth * 10 + rank).collect(),
        };
        let (iteration, least_gain) = (Duration::from_secs_f64(seconds[1]), Duration::from_secs(1));
        let moves =
            moves((0..10).map(pace).collect(), Outlook { iterations, iteration, runs: 1, least_gain, most_shards: 24 });
        assert!(moves.iter().all(|moved| moved.from == 0 && moved.shard % 10 == 0));
        assert!(moves.iter().all(|moved| moves.iter().filter(|other| other.to == moved.to).count() == 1));
        moves.len()
    }

    #[test]
    fn a_worker_at_half_speed_gives_up_half() {
        assert_eq!(given_up([2.0, 2.0], 80), 8);
    }

    #[test]
    fn nothing_moves_for_a_hiccup_a_small_gain_or_the_last_iterations() {
        assert_eq!([given_up([1.0, 3.0], 80), given_up([1.1, 1.1], 80), given_up([2.0, 2.0], 15)], [0; 3]);
    }
}
