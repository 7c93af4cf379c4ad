//! 120 analysts on 400 workers of one thread, of which a tenth are slow. There is no memory, network or death.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use crate::{
    placing::{MACHINE, Placing, WORKERS, placements},
    shapes::{MEDIUM, SMALL, Shape},
    threads::{Lane, Sharing, serve},
};

const DAY: u32 = 300_000;
const THINKING: f32 = 30_000.0;
const SUBMITTING: u32 = 400;
/// Other machines are slow in each spell, and stand still for every second slice. The scheduler hears of it late.
const SPELL: u32 = 10_000;
const SLICE: u32 = 20;
const HEARING: u32 = 2_000;
/// A run whose rows are cached still takes this part of the time to read them.
const WARM_PART: f32 = 0.25;

struct Run {
    shape: &'static Shape,
    analyst: usize,
    workers: Vec<usize>,
    /// When it came, or for a giant when its iteration began.
    since: u32,
    stages_done: u32,
    jobs: usize,
    next_stage_at: u32,
}

impl Run {
    fn work_left(&self) -> f32 {
        let iterations = self.shape.iterations - self.stages_done / self.shape.stages.len() as u32;
        iterations as f32 * self.shape.stages.iter().sum::<f32>() * self.shape.workers as f32
    }
}

/// From 0 to 1. An analyst's nth run is the same under all rules.
fn draw(key: impl Hash) -> f32 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    (hasher.finish() >> 40) as f32 / (1 << 24) as f32
}

/// A job takes from 0.7 to 1.3 times its mean, and a stage as long as the longest.
fn iteration_alone(shape: &Shape) -> f32 {
    shape.stages.iter().map(|time| (1.3 * time).ceil() + shape.message as f32).sum()
}

/// Gives each size's times against those alone.
pub fn play(giant: Option<&'static Shape>, placing: Placing, sharing: Sharing, seed: u64) -> [Vec<f32>; 3] {
    let slow = Vec::from_iter((0..=DAY / SPELL).map(|spell| {
        let mut machines = Vec::from_iter(0..WORKERS / MACHINE);
        machines.sort_by_key(|&machine| draw((seed, spell, machine)).to_bits());
        Vec::from_iter((0..WORKERS).map(|worker| machines[..5].contains(&(worker / MACHINE))))
    }));
    let think = |analyst: usize, nth: usize| (2.0 * THINKING * draw((seed, analyst, nth))) as u32;
    let mut next = Vec::from_iter((0..120).map(|analyst| (think(analyst, 0), 0)));
    let (mut runs, mut lanes) = (BTreeMap::<usize, Run>::new(), Vec::from_iter((0..WORKERS).map(|_| Vec::new())));
    let (mut readers, mut slowdowns) = (BTreeMap::<_, Vec<Vec<usize>>>::new(), [const { Vec::new() }; 3]);
    let (mut noise, mut backlogs) = (seed, vec![0.0; next.len() + 1]);
    for now in 0..DAY {
        let due = next.iter().enumerate().filter(|(_, (at, _))| *at == now).map(|(analyst, &(_, nth))| {
            let (shapes, sets) = if draw((seed, analyst, nth, 1)) < 0.86 { (&SMALL, 8.0) } else { (&MEDIUM, 3.0) };
            let kind = (draw((seed, analyst, nth, 2)) * 3.0) as usize;
            (analyst, &shapes[kind], (kind, (draw((seed, analyst, nth, 3)).powi(2) * sets) as usize))
        });
        for (analyst, shape, data) in due.chain(giant.filter(|_| now == 0).map(|it| (next.len(), it, (0, 0)))) {
            let is_slow = |worker: usize| slow[(now.saturating_sub(HEARING) / SPELL) as usize][worker];
            let readers = readers.entry((shape.size, data)).or_default();
            let reading = |workers: &[usize]| {
                let here = |old: &Vec<usize>| old.iter().filter(|it| workers.contains(it)).count() as f32;
                let warm = readers.iter().map(|old| here(old) / old.len() as f32).fold(0.0, f32::max);
                shape.reading * (1.0 - warm * (1.0 - WARM_PART)) * shape.workers as f32 / workers.len() as f32
            };
            let cost = |workers: &Vec<usize>| {
                let work = shape.iterations as f32 * shape.stages.iter().sum::<f32>() * shape.workers as f32;
                let (own, reading) = (work / workers.len() as f32, reading(workers));
                let wait = |lane: &Lane| own.min(backlogs[lane.run] / runs[&lane.run].workers.len() as f32);
                let time = |&at: &usize| {
                    (own + reading + lanes[at].iter().map(wait).sum::<f32>()) * if is_slow(at) { 2.0 } else { 1.0 }
                };
                let mean = (workers.iter().map(|at| time(at).powi(2)).sum::<f32>() / workers.len() as f32).sqrt();
                let worst = workers.iter().map(time).fold(0.0, f32::max);
                (if placing == Placing::ByTheWorst { mean + worst } else { mean }) as u64
            };
            let workers = placements(placing, shape.workers, is_slow).into_iter().min_by_key(cost).expect("some");
            for &worker in &workers {
                let (left, owed) = (reading(&workers) + 1.0, 0.0);
                lanes[worker].push(Lane { run: analyst, is_giant: shape.size == 2, left, owed, is_collecting: false });
            }
            readers.push(workers.clone());
            let jobs = workers.len();
            runs.insert(analyst, Run { shape, analyst, workers, since: now, stages_done: 0, jobs, next_stage_at: 0 });
        }
        for run in runs.values_mut().filter(|run| run.jobs == 0 && run.next_stage_at <= now) {
            let stage = run.stages_done as usize % run.shape.stages.len();
            if stage == 0 && run.shape.size == 2 {
                slowdowns[2].push((now - std::mem::replace(&mut run.since, now)) as f32 / iteration_alone(run.shape));
            }
            let rows = if stage == 0 { run.shape.workers as f32 / run.workers.len() as f32 } else { 1.0 };
            for &worker in &run.workers {
                noise = noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let lane = lanes[worker].iter_mut().find(|lane| lane.run == run.analyst).expect("it has one");
                lane.left = run.shape.stages[stage] * rows * (0.7 + 0.6 * (noise >> 40) as f32 / (1 << 24) as f32);
            }
            (run.stages_done, run.jobs) = (run.stages_done + 1, run.workers.len());
        }
        runs.values().for_each(|run| backlogs[run.analyst] = run.work_left());
        for (worker, lanes) in lanes.iter_mut().enumerate() {
            if !slow[(now / SPELL) as usize][worker]
                || ((now + (worker / MACHINE) as u32 * 7) / SLICE).is_multiple_of(2)
            {
                let ends = |run| {
                    let run = runs.get_mut(&run).expect("it has a lane");
                    (run.jobs, run.next_stage_at) = (run.jobs - 1, now + 1 + run.shape.message);
                };
                serve(lanes, sharing, |run| backlogs[run], ends);
            }
        }
        for (analyst, run) in runs.extract_if(.., |_, run| run.jobs == 0 && run.work_left() == 0.0) {
            run.workers.iter().for_each(|&worker| lanes[worker].retain(|lane| lane.run != analyst));
            let Shape { size, iterations, reading, .. } = *run.shape;
            let alone = SUBMITTING as f32 + reading * WARM_PART + iterations as f32 * iteration_alone(run.shape);
            slowdowns[size].push((SUBMITTING + now - run.since) as f32 / alone);
            let nth = next[analyst].1 + 1;
            next[analyst] = (now + SUBMITTING + think(analyst, nth), nth);
        }
    }
    slowdowns
}
