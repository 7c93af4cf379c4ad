//! Long random histories of up to eight machines. Each has its own mix of faults, as rare orders need most kinds left out.

use baton_mirror::Roster;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::{
    flaw::Flaw,
    world::{Change, Damage, Name, Step, Stop, World},
};

const MOVES: usize = 50;
const FAULT_KINDS: usize = 10;

/// Which machines are mirrors.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Design {
    /// Any, and they change.
    Rule,
    /// The rival: always the same five, of which three confirm and four open.
    Panel,
}

struct History {
    random: SmallRng,
    design: Design,
    /// The original, and perhaps its clone.
    worlds: Vec<World>,
    roster: Roster<Name>,
    /// The chance that a message to all workers reaches a given one.
    reach: f64,
    /// None of those reaches this one.
    away: Option<Name>,
    steps: Vec<(usize, Step)>,
}

/// Plays one history, and gives its steps, each with the number of its world.
pub fn play(seed: u64, design: Design, flaw: Option<Flaw>) -> (Vec<(usize, Step)>, Result<(), Stop>) {
    let mut random = SmallRng::seed_from_u64(seed);
    let count: Name =
        if design == Design::Panel { 5 } else { [2, 3, 3, 4, 4, 4, 5, 5, 6, 8][random.random_range(0..10)] };
    let shared = if random.random_bool(0.3) { random.random_range(1..=2) } else { 0 };
    let machines = Vec::from_iter((0..count).chain(0..shared));
    let founders = if design == Design::Panel || random.random() { count } else { random.random_range(2..=count) };
    let spares = if design == Design::Panel { 1 } else { random.random_range(0..4) };
    let roster = Roster::new((0..founders).map(|name| (name, name)), Some(spares)).expect("two or more machines");
    let world = World::new(&machines, &roster, 1 + usize::from(random.random_bool(0.2)), flaw);
    let reach = random.random_range(0.6..1.0);
    let mut history = History { random, design, worlds: vec![world], roster, reach, away: None, steps: Vec::new() };
    let outcome = history.run();
    (history.steps, outcome)
}

impl History {
    fn run(&mut self) -> Result<(), Stop> {
        if self.random.random_bool(0.8) {
            self.worlds[0].settle(&self.roster)?;
        }
        let faults = Vec::from_iter((0..FAULT_KINDS).filter(|kind| *kind == 0 || self.random.random()));
        let fault_rate = self.random.random_range(0.1..0.5);
        for _ in 0..MOVES {
            let at = self.random.random_range(0..self.worlds.len());
            if self.random.random_bool(fault_rate) {
                let kind = faults[self.random.random_range(0..faults.len())];
                self.fault(at, kind)?;
            } else {
                self.work(at)?;
            }
            self.check_clone()?;
            if self.random.random_bool(0.3) {
                let (world, steps) = (self.worlds[0].clone(), self.steps.len());
                self.worst_restart()?;
                self.worlds[0] = world;
                self.steps.truncate(steps);
            }
        }
        // A flaw must show as a loss, and not as a wait.
        if self.worlds[0].flaw.is_some() {
            return Ok(());
        }
        self.worlds[0].check_recovery(self.random.random_range(0..4), self.random.random_range(0..1000))
    }

    fn take(&mut self, at: usize, step: Step) -> Result<(), Stop> {
        self.attempt(at, step).map(drop)
    }

    fn attempt(&mut self, at: usize, step: Step) -> Result<bool, Stop> {
        let outcome = self.worlds[at].attempt(&step);
        self.steps.extend((outcome != Ok(false)).then_some((at, step)));
        outcome
    }

    /// What the rule would do next, with some of its messages lost.
    fn work(&mut self, at: usize) -> Result<(), Stop> {
        let (world, random) = (&self.worlds[at], &mut self.random);
        let catalog = random.random_range(0..world.catalogs.len());
        let (control, batch) = (&world.catalogs[catalog].control, world.batches.len().saturating_sub(1));
        let reached =
            Vec::from_iter(world.names().filter(|name| Some(*name) != self.away && random.random_bool(self.reach)))
                .into_iter();
        let swap = |change| Step::Swap { catalog, change };
        let mut steps = Vec::new();
        if !control.is_open || random.random_bool(0.35) {
            steps.extend(reached.map(|worker| Step::Look { catalog, worker }));
            steps.extend([Step::Outbid { catalog }, swap(Change::Found(self.roster.clone())), swap(Change::Open)]);
        } else {
            let is_new = control.pending.is_none() || random.random_bool(0.3);
            steps.extend(is_new.then(|| swap(Change::Cut(self.roster.clone()))));
            let headers = control.base.iter().chain(&control.pending);
            let rosters =
                headers.flat_map(|header| header.outgoing.iter().chain([&header.roster])).chain([&self.roster]);
            let mirrors = Vec::from_iter(rosters.flat_map(Roster::mirrors));
            let reached = reached.filter(|worker| mirrors.contains(&worker) && !control.forgotten.contains(worker));
            steps.extend(
                reached.map(|worker| Step::Sync { worker, batch: if is_new { world.batches.len() } else { batch } }),
            );
            steps.push(swap(Change::Confirm));
        }
        // Faults may come between the reports and the swap that goes by them.
        match random.random_range(0..8) {
            0 | 1 => drop(steps.pop()),
            2 => drop(steps.drain(..steps.len() - 1)),
            _ => {}
        }
        steps.into_iter().try_for_each(|step| self.take(at, step))
    }

    fn fault(&mut self, at: usize, kind: usize) -> Result<(), Stop> {
        let (world, random) = (&self.worlds[at], &mut self.random);
        let catalog = random.random_range(0..world.catalogs.len());
        let worker = random.random_range(0..world.workers.len() as Name);
        let of_catalog = random.random_range(0..world.backups.len());
        let of_worker = random.random_range(0..world.worker(worker).backups.len().max(1));
        let step = match kind {
            0 | 1 => {
                let backup = random.random_bool(0.8).then_some(of_catalog);
                Step::Restart { catalog, backup, has_high_tag: random.random() }
            }
            2 => Step::RollBack { worker, backup: of_worker },
            3 => Step::Wipe { worker },
            4 => {
                let others = world.names().filter(|name| *name != worker && !world.worker(*name).is_dead);
                let roster = self.roster.successor(others.map(|name| (world.worker(name).machine, name)), None);
                self.roster = roster.filter(|_| self.design == Design::Rule).unwrap_or(self.roster.clone());
                self.away = Some(worker);
                Step::Forget { catalog, worker, comes_back: random.random_bool(0.7) }
            }
            5 => {
                let changes = [Change::Open, Change::Cut(self.roster.clone()), Change::Confirm];
                Step::LateSwap { catalog, change: changes[random.random_range(0..3)].clone() }
            }
            6 => match random.random_range(0..4) {
                0 => Step::Sync { worker, batch: random.random_range(0..world.batches.len().max(1)) },
                1 => Step::LateLook { worker, backup: of_catalog },
                2 => Step::LateReport { catalog, worker, backup: of_worker },
                _ => Step::Reboot { worker },
            },
            7 => return self.clone_or_move_disk(worker),
            _ => return self.change_roster(),
        };
        self.take(at, step)
    }

    /// A side branch, which chance alone would seldom take. Those who know most lose their disks or are forgotten, as far as
    /// they may be. Those who know least report first, and the catalog opens as soon as it can.
    fn worst_restart(&mut self) -> Result<(), Stop> {
        let (world, random) = (&self.worlds[0], &mut self.random);
        let mut workers = Vec::from_iter(world.names());
        workers.shuffle(random);
        workers.sort_by_key(|name| world.worker(*name).mirror.report().copy.as_ref().map(|copy| copy.position));
        // Old disks deceive best if they are from the same time.
        let time = random.random::<f64>().powi(2);
        let from_then = |backups: usize| (time * backups as f64) as usize;
        let backup = Some(if random.random_bool(0.3) { 0 } else { from_then(world.backups.len()) });
        let mut steps = vec![Step::Restart { catalog: 0, backup, has_high_tag: random.random() }];
        for &worker in workers.iter().rev().take(random.random_range(0..5)) {
            steps.extend(match random.random_range(0..5) {
                0 => Some(Step::Wipe { worker }),
                1 => Some(Step::Forget { catalog: 0, worker, comes_back: false }),
                2 => None,
                _ => Some(Step::RollBack { worker, backup: from_then(world.worker(worker).backups.len()) }),
            });
        }
        steps.iter().try_for_each(|step| self.take(0, step.clone()))?;
        steps.retain(|step| matches!(step, Step::Forget { .. }));

        let (swap, mut reported) = (|change| Step::Swap { catalog: 0, change }, 0);
        while reported < workers.len() && !self.worlds[0].catalogs[0].control.is_open {
            self.take(0, Step::Look { catalog: 0, worker: workers[reported] })?;
            self.take(0, swap(Change::Open))?;
            reported += 1;
            if self.attempt(0, Step::Outbid { catalog: 0 })? {
                reported = 0;
                steps.iter().try_for_each(|step| self.take(0, step.clone()))?;
            }
        }
        let Some(base) = self.worlds[0].catalogs[0].control.base.clone() else { return Ok(()) };
        let roster = self.worlds[0].roster_of_living(Some(0)).filter(|_| !steps.is_empty()).unwrap_or(base.roster);
        let batch = self.worlds[0].batches.len();
        self.take(0, swap(Change::Cut(roster)))?;
        workers.into_iter().try_for_each(|worker| self.take(0, Step::Sync { worker, batch }))?;
        self.take(0, swap(Change::Confirm))
    }

    /// To any other, however little the two have in common, or only to another `f`.
    fn change_roster(&mut self) -> Result<(), Stop> {
        let (world, random) = (&self.worlds[0], &mut self.random);
        let chosen = match random.random_bool(0.25) {
            true => Vec::from_iter(self.roster.mirrors().copied()),
            false => world.names().filter(|_| random.random_bool(0.7)).collect(),
        };
        let machine = |name| if world.has(Flaw::WorkersCountAsMachines) { name } else { world.worker(name).machine };
        let (workers, wish) = (chosen.into_iter().map(|name| (machine(name), name)), Some(random.random_range(0..4)));
        // No draw decides this, so that each seed keeps its faults.
        let roster =
            if self.steps.len().is_multiple_of(2) { Roster::new(workers, wish) } else { Roster::of_all(workers, wish) };
        self.roster = roster.filter(|_| self.design == Design::Rule).unwrap_or(self.roster.clone());
        Ok(())
    }

    fn clone_or_move_disk(&mut self, worker: Name) -> Result<(), Stop> {
        match &mut self.worlds[..] {
            [original] if self.random.random_bool(0.1) => {
                let clone = original.clone_disks();
                self.worlds.push(clone);
            }
            [original, clone] if original.has(Flaw::DiskComesFromAClone) => {
                let _ = original.damage(worker, Damage::Old, clone.worker(worker).disk());
            }
            _ => {}
        }
        Ok(())
    }

    /// A clone's workers find the original's addresses in their catalog, so any of them may call any of those.
    fn check_clone(&self) -> Result<(), Stop> {
        let [original, clone] = &self.worlds[..] else { return Ok(()) };
        let mut tags = clone.workers.iter().filter_map(|worker| {
            worker.mirror.tag().or(clone.has(Flaw::TagIsKeptOnDisk).then(|| worker.mirror.report().promised.tag))
        });
        match tags.any(|tag| original.workers.iter().any(|worker| worker.mirror.admits(tag))) {
            true => Err(Stop::Violation("a worker takes a call from a clone")),
            false => Ok(()),
        }
    }
}
