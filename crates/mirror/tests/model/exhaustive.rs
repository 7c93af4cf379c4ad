//! Every history of a small cluster with a few faults.

use std::{
    collections::HashSet,
    hash::{Hash, Hasher},
};

use baton_mirror::Roster;

use crate::{
    flaw::Flaw,
    world::{Change, Name, Step, Stop, World},
};

/// A cluster that has settled under its first roster, and what may then happen to it.
#[derive(Clone, Copy)]
pub struct Scene {
    pub name: &'static str,
    /// Of each worker.
    pub machines: &'static [Name],
    /// Each batch may have any of these mirrors, with so many spares.
    rosters: &'static [(&'static [Name], usize)],
    catalogs: usize,
    pub budget: Budget,
}

/// How often each thing may still happen. Messages arrive in any order, any number of times, or never.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Budget {
    pub batches: u8,
    pub restarts: u8,
    pub bad_disks: u8,
    forgets: u8,
    late_swaps: u8,
    outbids: u8,
}

const BUDGET: Budget = Budget { batches: 1, restarts: 1, bad_disks: 1, forgets: 0, late_swaps: 0, outbids: 1 };
const TWO: Scene = Scene { name: "", machines: &[0, 1], rosters: &[(&[0, 1], 0)], catalogs: 1, budget: BUDGET };
const FOUR: Scene = Scene { machines: &[0, 1, 2, 3], rosters: &[(&[0, 1, 2, 3], 1)], ..TWO };
const THREE: Scene = Scene { machines: &[0, 1, 2], rosters: &[(&[0, 1], 0), (&[1, 2], 0)], ..TWO };

pub const SCENES: [Scene; 10] = [
    Scene { name: "two-restarts", budget: Budget { restarts: 2, ..BUDGET }, ..TWO },
    Scene { name: "late-swap", budget: Budget { late_swaps: 1, ..BUDGET }, ..TWO },
    Scene { name: "catching-up", budget: Budget { batches: 2, bad_disks: 2, ..BUDGET }, ..TWO },
    Scene { name: "two-catalogs", catalogs: 2, budget: Budget { batches: 2, restarts: 0, ..BUDGET }, ..TWO },
    Scene { name: "another-machine", ..THREE },
    Scene { name: "another-mirror", machines: &[0, 1, 1], rosters: &[(&[0, 1], 0), (&[0, 2], 0)], ..TWO },
    Scene { name: "forget", budget: Budget { forgets: 1, bad_disks: 0, ..BUDGET }, ..THREE },
    Scene { name: "fewer-spares", rosters: &[(&[0, 1, 2, 3], 1), (&[0, 1, 2, 3], 0)], ..FOUR },
    Scene { name: "forget-two", budget: Budget { forgets: 2, bad_disks: 0, ..BUDGET }, ..FOUR },
    Scene { name: "panel", machines: &[0, 1, 2, 3, 4], rosters: &[(&[0, 1, 2, 3, 4], 1)], ..TWO },
];

struct Search {
    rosters: Vec<Roster<Name>>,
    /// Of 100 million states, two have the same hash in one search of 3,000.
    seen: HashSet<u64>,
    path: Vec<Step>,
}

/// Gives the number of states, or a history that ends in a violation.
pub fn explore(scene: &Scene, flaw: Option<Flaw>) -> Result<usize, (Vec<Step>, Stop)> {
    let roster = |&(mirrors, spares): &(&[Name], usize)| {
        Roster::new(mirrors.iter().map(|&name| (scene.machines[usize::from(name)], name)), Some(spares)).unwrap()
    };
    let mut search =
        Search { rosters: scene.rosters.iter().map(roster).collect(), seen: HashSet::new(), path: Vec::new() };
    let world = World::settled(scene.machines, &search.rosters[0], scene.catalogs, flaw);
    search.visit(&world, scene.budget).map(|()| search.seen.len()).map_err(|stop| (search.path, stop))
}

impl Search {
    fn visit(&mut self, world: &World, budget: Budget) -> Result<(), Stop> {
        let mut next = world.clone();
        for step in self.steps(world) {
            let Some(left) = budget.after(&step) else { continue };
            self.path.push(step);
            if next.attempt(&self.path[self.path.len() - 1])? {
                // States that differ only in backups which can no longer be used are the same.
                next.backups.retain(|_| left.restarts > 0);
                next.workers.iter_mut().for_each(|worker| worker.backups.retain(|_| left.bad_disks > 0));
                let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
                (&next, left).hash(&mut hasher);
                if self.seen.insert(hasher.finish()) {
                    self.visit(&next, left)?;
                }
                next = world.clone();
            }
            self.path.pop();
        }
        Ok(())
    }

    fn steps(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::new();
        for catalog in 0..world.catalogs.len() {
            for change in self.rosters.iter().cloned().map(Change::Cut).chain([Change::Open, Change::Confirm]) {
                steps.extend([Step::Swap { catalog, change: change.clone() }, Step::LateSwap { catalog, change }]);
            }
            for backup in (0..world.backups.len()).map(Some) {
                steps.extend([false, true].map(|has_high_tag| Step::Restart { catalog, backup, has_high_tag }));
            }
            steps.push(Step::Outbid { catalog });
            for worker in world.names() {
                steps.push(Step::Look { catalog, worker });
                steps.extend([false, true].map(|comes_back| Step::Forget { catalog, worker, comes_back }));
            }
        }
        for worker in world.names() {
            steps.extend((0..world.batches.len()).map(|batch| Step::Sync { worker, batch }));
            steps.extend((0..world.worker(worker).backups.len()).map(|backup| Step::RollBack { worker, backup }));
            steps.push(Step::Wipe { worker });
        }
        steps
    }
}

impl Budget {
    fn after(mut self, step: &Step) -> Option<Self> {
        let left = match step {
            Step::Swap { change: Change::Cut(_), .. } => &mut self.batches,
            Step::Restart { .. } => &mut self.restarts,
            Step::Wipe { .. } | Step::RollBack { .. } => &mut self.bad_disks,
            Step::Forget { .. } => &mut self.forgets,
            Step::LateSwap { .. } => &mut self.late_swaps,
            Step::Outbid { .. } => &mut self.outbids,
            _ => return Some(self),
        };
        *left = left.checked_sub(1)?;
        Some(self)
    }
}
