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
/// About how fast one worker gives its rows to others, while it goes on with the loop.
const COPY_BYTES_PER_SECOND: f64 = 200e6;
/// The gain is a forecast and the cost is certain, so the gain must be so many times the cost.
const MARGIN: f64 = 2.0;

/// How one worker is doing.
#[derive(Clone, Debug)]
pub struct Pace {
    /// The seconds for which a version kept it busy, in each of the last two stretches of the run. A worker counts as
    /// slow, or as fast, only if it was in both.
    pub seconds: [f64; 2],
    /// The seconds of all its other work in this epoch's loop, such as indexes and passes over a box. A new epoch may
    /// have to do that again.
    pub one_off_seconds: f64,
    /// The size of the prepared rows that would move with its shards.
    pub bytes: u64,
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
    /// How long it took to start this epoch's workers.
    pub start_time: Duration,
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

    let shard_bytes = Vec::from_iter(worker_group.iter().map(|pace| pace.bytes as f64 / pace.shards as f64));
    let mut given_bytes = vec![0.0; worker_group.len()];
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
        given_bytes[from] += shard_bytes[from];
        moves.push(Move { shard, from, to });
    };

    // Among other runs a second on the slowest worker's thread is several on the clock.
    let iteration = outlook.iteration.as_secs_f64();
    let gain = (before - after) * (iteration / before).clamp(1.0, outlook.runs.max(1) as f64);
    let copying = given_bytes.into_iter().fold(0.0, f64::max) / COPY_BYTES_PER_SECOND;
    let cost = copying + new_epoch_seconds(&worker_group, outlook);
    let net_gain = gain * (outlook.iterations as f64 - COPY_ITERATIONS) - MARGIN * cost;
    if gain >= iteration * LEAST_GAIN && net_gain > outlook.least_gain.as_secs_f64() { moves } else { Vec::new() }
}

/// What a new epoch is likely to cost, going by this one. The median leaves out any one worker's hiccup.
fn new_epoch_seconds(worker_group: &[Pace], outlook: Outlook) -> f64 {
    let mut one_off = Vec::from_iter(worker_group.iter().map(|pace| pace.one_off_seconds));
    let (_, median, _) = one_off.select_nth_unstable_by(worker_group.len() / 2, f64::total_cmp);
    outlook.start_time.as_secs_f64() + *median + outlook.iteration.as_secs_f64() * REGROUP_ITERATIONS
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten workers of 16 shards, of which all but the first take a second. Gives how many shards the first gives up.
    fn given_up(seconds: [f64; 2], iterations: u64) -> usize {
        given_up_at_a_price(seconds, iterations, 0.0, 0)
    }

    fn given_up_at_a_price(seconds: [f64; 2], iterations: u64, one_off_seconds: f64, bytes: u64) -> usize {
        let pace = |rank: usize| Pace {
            seconds: if rank == 0 { seconds } else { [1.0; 2] },
            one_off_seconds,
            bytes,
            shards: 16,
            movable: (1..16).map(|nth| nth * 10 + rank).collect(),
        };
        let (iteration, least_gain) = (Duration::from_secs_f64(seconds[1]), Duration::from_secs(1));
        let outlook =
            Outlook { iterations, iteration, start_time: Duration::ZERO, runs: 1, least_gain, most_shards: 24 };
        let moves = moves((0..10).map(pace).collect(), outlook);
        assert!(moves.iter().all(|moved| moved.from == 0 && moved.shard % 10 == 0));
        assert!(moves.iter().all(|moved| moves.iter().filter(|other| other.to == moved.to).count() == 1));
        moves.len()
    }

    #[test]
    fn a_worker_at_half_speed_gives_up_half() {
        assert_eq!(given_up([2.0, 2.0], 80), 8);
    }

    #[test]
    fn a_move_must_repay_the_new_epoch_and_the_copying_twice() {
        let given_up = |iterations, one_off, bytes| given_up_at_a_price([2.0, 2.0], iterations, one_off, bytes);
        assert_eq!([given_up(80, 30.0, 0), given_up(80, 0.0, 12 << 30), given_up(200, 30.0, 12 << 30)], [0, 0, 8]);
    }

    #[test]
    fn nothing_moves_for_a_hiccup_a_small_gain_or_the_last_iterations() {
        assert_eq!([given_up([1.0, 3.0], 80), given_up([1.1, 1.1], 80), given_up([2.0, 2.0], 15)], [0; 3]);
    }
}
