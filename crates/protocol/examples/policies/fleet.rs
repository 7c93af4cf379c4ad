//! The model: one-thread workers, and runs that go at the pace of their slowest. It has no memory, caches or network.

use std::hash::{DefaultHasher, Hash, Hasher};

use crate::{
    policy::{Order, Policy, Shares},
    scene::{MEDIUM, Scene, Shape},
};

const ANALYSTS: usize = 120;
/// Analysts submit for ten minutes. A run that has not ended after twice as long counts with its age.
const TICKS: u32 = 60_000;
const SLOTS: usize = 3;

pub struct Outcome {
    /// By size, of the ordinary analysts' runs.
    pub slowdowns: [Vec<f32>; 3],
    /// Its pace, against that alone.
    pub slowest_stream: f32,
}

struct Run {
    analyst: usize,
    shape: Shape,
    arrived: u32,
    /// Each of its workers, with what that has left of this iteration. Empty until it is admitted.
    lanes: Vec<(usize, f32)>,
    iterations: u32,
    computes_from: u32,
    estimate: f32,
    served: f32,
    /// What it would have been served under equal shares.
    due: f32,
    rank: f32,
}

impl Run {
    fn left(&self) -> f32 {
        self.estimate - self.served
    }

    fn is_stream(&self) -> bool {
        self.analyst > ANALYSTS
    }
}

/// From 0 to 1. An analyst's nth run is the same under every policy.
fn draw(key: impl Hash) -> f32 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    (hasher.finish() >> 40) as f32 / (1 << 24) as f32
}

pub fn play(scene: &Scene, policy: &Policy, seed: u64) -> Outcome {
    let new = |analyst, nth: usize, shape: Shape, arrived| {
        let estimate = 1.001 * shape.work() * scene.error.powf(2.0 * draw((seed, analyst, nth, "error")) - 1.0);
        let (lanes, iterations, computes_from, served, due, rank) = Default::default();
        Run { analyst, shape, arrived, estimate, lanes, iterations, computes_from, served, due, rank }
    };
    let think = |analyst: usize, nth: usize| (-scene.thinking * (1.0 - draw((seed, analyst, nth))).ln()) as u32;
    let mut runs = Vec::from_iter((0..scene.flood).map(|nth| new(ANALYSTS, nth, MEDIUM, 0)));
    runs.extend((1..=scene.streams).map(|stream| new(ANALYSTS + stream, 0, MEDIUM, 0)));
    let mut next = Vec::from_iter((0..ANALYSTS).map(|analyst| (think(analyst, 0), 0)));
    let mut slowdowns = [const { Vec::new() }; 3];
    let mut slowest_stream = 1.0;
    for now in 0..=2 * TICKS {
        for (analyst, &(_, nth)) in next.iter().enumerate().filter(|(_, (at, _))| *at == now && now < TICKS) {
            let mut chance = draw((seed, analyst, nth, "shape"));
            let drawn = scene.mix.iter().find(|(part, _)| {
                chance -= part;
                chance < 0.0
            });
            runs.push(new(analyst, nth, drawn.unwrap_or(&scene.mix[0]).1, now));
        }
        rank(&mut runs, policy.order, now);
        place(&mut runs, scene.workers, policy.order, draw((seed, now)));
        let served = serve(&mut runs, scene.workers, policy, now);
        share_virtually(&mut runs, if policy.order == Order::FairSojourn { scene.workers as f32 } else { served });
        let has_ended =
            |run: &mut Run| (run.iterations == run.shape.iterations && !run.is_stream()) || now == 2 * TICKS;
        for run in runs.extract_if(.., has_ended).filter(|run| run.analyst < ANALYSTS) {
            let (end, nth) = (run.computes_from.max(now), next[run.analyst].1 + 1);
            slowdowns[run.shape.size].push((end - run.arrived) as f32 / run.shape.time_alone());
            next[run.analyst] = (end + think(run.analyst, nth), nth);
        }
        if now == TICKS {
            let pace = |run: &Run| Shape { iterations: run.iterations, ..run.shape }.time_alone() / TICKS as f32;
            slowest_stream = runs.extract_if(.., |run| run.is_stream()).map(|run| pace(&run)).fold(1.0, f32::min);
        }
    }
    Outcome { slowdowns, slowest_stream }
}

/// Sorts the runs.
fn rank(runs: &mut [Run], order: Order, now: u32) {
    runs.sort_by(|a, b| a.left().total_cmp(&b.left()));
    let mut sums = [0.0; 2 * ANALYSTS];
    for run in runs.iter_mut() {
        let mut with_earlier = |own: f32| {
            sums[run.analyst] += own;
            sums[run.analyst]
        };
        run.rank = match order {
            Order::Slots => with_earlier(2.0 * TICKS as f32) + run.arrived as f32,
            Order::Arrival => run.arrived as f32,
            Order::LeastServed => run.served,
            Order::Deadline => run.arrived as f32 + 3.0 * run.shape.time_alone() * run.estimate / run.shape.work(),
            Order::FairSojourn | Order::FairSojournByService => with_earlier((run.estimate - run.due).max(0.0)),
            Order::LeastLeft => run.left(),
            Order::Backlog => with_earlier(run.left()),
            Order::AgedBacklog => with_earlier(run.left()) / (1.0 + (now - run.arrived) as f32 / 3000.0),
        };
    }
    runs.sort_by(|a, b| a.rank.total_cmp(&b.rank));
}

/// Gives each new run the stretch of workers on which it and others would delay each other least.
fn place(runs: &mut [Run], workers: usize, order: Order, offset: f32) {
    let mut are_slots_full = false;
    for at in 0..runs.len() {
        let (width, needs_slot) = (runs[at].shape.workers, order == Order::Slots && runs[at].shape.size > 0);
        if !runs[at].lanes.is_empty() || (needs_slot && are_slots_full) {
            continue;
        }
        let (mut delays, mut slots) = (vec![0.0; workers], vec![0; workers]);
        for other in runs.iter() {
            for &(worker, _) in &other.lanes {
                delays[worker] += f32::min(runs[at].left() / width as f32, other.left() / other.shape.workers as f32);
                slots[worker] += usize::from(other.shape.size > 0 && !other.is_stream());
            }
        }
        let stretch =
            |first: usize| (first..first + width).map(|it| (it + (offset * workers as f32) as usize) % workers);
        let free =
            (0..workers).step_by(width).filter(|&first| !needs_slot || stretch(first).all(|it| slots[it] < SLOTS));
        match free.min_by_key(|&first| stretch(first).map(|it| delays[it]).sum::<f32>() as u64) {
            Some(first) => runs[at].lanes = stretch(first).map(|it| (it, runs[at].shape.computing as f32)).collect(),
            None => are_slots_full = true,
        }
    }
}

/// One tick of every worker. Gives the work that was done.
fn serve(runs: &mut [Run], workers: usize, policy: &Policy, now: u32) -> f32 {
    let mut ready = Vec::from_iter(runs.iter_mut().filter(|run| !run.lanes.is_empty() && run.computes_from <= now));
    let mut free = vec![1.0_f32; workers];
    let give = |run: &mut Run, free: &mut [f32], most: &dyn Fn(usize) -> f32| {
        let mut served = 0.0;
        for (worker, left) in run.lanes.iter_mut().filter(|(_, left)| *left > 0.0) {
            let time = left.min(free[*worker]).min(most(*worker));
            (*left, free[*worker], served) = (*left - time, free[*worker] - time, served + time);
        }
        run.served += served;
    };
    for run in ready.iter_mut().filter(|run| policy.order == Order::Slots && run.shape.size == 0) {
        give(run, &mut free, &|_| 1.0);
    }
    if policy.shared_part > 0.0 && ready.len() > 1 {
        let (mut counts, mut weights, shared) = ([0.0; 2 * ANALYSTS], vec![0.0; workers], free.clone());
        ready.iter().for_each(|run| counts[run.analyst] += 1.0);
        let weight = |run: &Run| match policy.shares {
            Shares::ByAnalyst => 1.0 / counts[run.analyst],
            Shares::ByWidth => run.shape.workers as f32,
        };
        for run in &ready {
            run.lanes.iter().filter(|(_, left)| *left > 0.0).for_each(|(worker, _)| weights[*worker] += weight(run));
        }
        for run in &mut ready {
            let part = policy.shared_part * weight(run);
            give(run, &mut free, &|worker| shared[worker] * part / weights[worker]);
        }
    }
    for run in ready {
        give(run, &mut free, &|_| 1.0);
        if run.lanes.iter().all(|(_, left)| *left < 1e-3) {
            run.lanes.iter_mut().for_each(|(_, left)| *left = run.shape.computing as f32);
            (run.iterations, run.computes_from) = (run.iterations + 1, now + 1 + run.shape.waiting);
        }
        if run.served >= run.estimate {
            run.estimate *= 2.0;
        }
    }
    workers as f32 - free.iter().sum::<f32>()
}

/// Shares `work` equally among the analysts. Each spends it on their first run that would not have ended yet.
fn share_virtually(runs: &mut [Run], work: f32) {
    let mut is_seen = [false; 2 * ANALYSTS];
    let is_first = |run: &&mut Run| run.due < run.estimate && !std::mem::replace(&mut is_seen[run.analyst], true);
    let firsts = Vec::from_iter(runs.iter_mut().filter(is_first));
    let share = work / firsts.len() as f32;
    firsts.into_iter().for_each(|run| run.due += share);
}
