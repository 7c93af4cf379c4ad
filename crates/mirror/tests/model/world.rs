//! A cluster in which anything may happen next: a step of the rule, a late message, or a fault that the rule claims to survive.

use std::collections::{BTreeMap, BTreeSet};

use baton_mirror::{ClusterId, Control, Header, Mirror, Obstacle, Report, Reports, Roster, Source, Tag};

use crate::flaw::Flaw;

pub const CLUSTER: ClusterId = 1;
/// Later tags lie ever further from it, on either side.
const FIRST_TAG: Tag = 1000;

/// A worker's or a machine's number.
pub type Name = u8;
/// The catalog's contents, with a bit for each write. Every batch has one new write.
type Writes = u128;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WorkerDisk(Report<Name>, Writes);

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CatalogDisk(Control<Name>, Writes);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Damage {
    Empty,
    Old,
}

#[derive(Clone, Hash)]
pub struct Worker {
    pub machine: Name,
    pub mirror: Mirror<Name>,
    writes: Writes,
    /// It lasts until the worker has caught up.
    pub damage: Option<Damage>,
    pub is_dead: bool,
    /// All that its disk has ever held.
    pub backups: BTreeSet<WorkerDisk>,
}

/// One etcd cluster. It is linearizable for as long as it runs, so each swap is a step, whichever worker has made it.
#[derive(Clone, Default, Hash)]
pub struct Catalog {
    pub control: Control<Name>,
    writes: Writes,
    published: BTreeMap<Name, WorkerDisk>,
}

#[derive(Clone, Hash)]
pub struct World {
    pub flaw: Option<Flaw>,
    /// A second one has been started from a backup while the first still runs, and the same workers reach both.
    pub catalogs: Vec<Catalog>,
    pub workers: Vec<Worker>,
    /// All that a catalog's disks have ever held.
    pub backups: BTreeSet<CatalogDisk>,
    /// Any of them may reach any worker at any time.
    pub batches: Vec<(Header<Name>, Writes)>,
    /// What clients have been told.
    answered: Writes,
    writes_made: u32,
    tags_drawn: u64,
    /// The lowest `f` of any roster so far. An old disk may bring any of them back.
    fewest_spares: usize,
    has_gone_back: bool,
}

/// Numbers are positions among the catalogs, the batches or the backups.
#[derive(Clone, Debug)]
pub enum Step {
    Swap {
        catalog: usize,
        change: Change,
    },
    /// The swap is delayed, and lands on a rolled-back catalog that has yet to be closed. No one is told.
    LateSwap {
        catalog: usize,
        change: Change,
    },
    /// The catalog starts from its own disks, or from a backup.
    Restart {
        catalog: usize,
        backup: Option<usize>,
        has_high_tag: bool,
    },
    Outbid {
        catalog: usize,
    },
    Forget {
        catalog: usize,
        worker: Name,
        comes_back: bool,
    },
    Look {
        catalog: usize,
        worker: Name,
    },
    /// The worker reads a closed catalog's entry long after it was written.
    LateLook {
        worker: Name,
        backup: usize,
    },
    Sync {
        worker: Name,
        batch: usize,
    },
    /// A report arrives long after it was sent, or comes back with the catalog's disks.
    LateReport {
        catalog: usize,
        worker: Name,
        backup: usize,
    },
    Reboot {
        worker: Name,
    },
    Wipe {
        worker: Name,
    },
    RollBack {
        worker: Name,
        backup: usize,
    },
}

#[derive(Clone, Debug)]
pub enum Change {
    /// Again, as all trace of the first founding has been lost.
    Found(Roster<Name>),
    Open,
    Cut(Roster<Name>),
    Confirm,
}

/// Why a step has not simply been taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It cannot happen now, and has changed nothing.
    Impossible,
    Violation(&'static str),
}

pub const LOST: Stop = Stop::Violation("a client has been told of a write that the catalog no longer has");

fn require(condition: bool) -> Result<(), Stop> {
    condition.then_some(()).ok_or(Stop::Impossible)
}

fn nth<T: Clone>(items: &BTreeSet<T>, position: usize) -> Result<T, Stop> {
    items.iter().nth(position).cloned().ok_or(Stop::Impossible)
}

impl Worker {
    pub fn disk(&self) -> WorkerDisk {
        WorkerDisk(self.mirror.report().clone(), self.writes)
    }

    fn start(&mut self, WorkerDisk(report, writes): WorkerDisk) {
        (self.mirror, self.writes) = (Mirror::start(report), writes);
    }
}

impl Catalog {
    pub fn disk(&self) -> CatalogDisk {
        CatalogDisk(self.control.clone(), self.writes)
    }

    fn reports(&self) -> Reports<Name> {
        self.published.iter().map(|(worker, disk)| (*worker, disk.0.clone())).collect()
    }
}

impl World {
    /// Workers on these machines, with empty disks, and a catalog that has just been founded.
    pub fn new(machines: &[Name], founders: &Roster<Name>, catalogs: usize, flaw: Option<Flaw>) -> Self {
        let worker = |&machine: &Name| Worker {
            machine,
            mirror: Mirror::start(Report::default()),
            writes: 0,
            damage: None,
            is_dead: false,
            backups: BTreeSet::new(),
        };
        let mut world = Self {
            flaw,
            catalogs: vec![Catalog::default(); catalogs],
            workers: machines.iter().map(worker).collect(),
            backups: [CatalogDisk::default()].into(),
            batches: Vec::new(),
            answered: 0,
            writes_made: 0,
            tags_drawn: 0,
            fewest_spares: founders.spares(),
            has_gone_back: catalogs > 1,
        };
        (0..catalogs).for_each(|catalog| world.close(catalog, false));
        world.names().for_each(|worker| world.look(0, worker).expect("it is alive"));
        world.swap(0, &Change::Found(founders.clone())).expect("everyone has reported");
        world
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub fn names(&self) -> impl Iterator<Item = Name> + Clone + use<> {
        0..self.workers.len() as Name
    }

    pub fn worker(&self, name: Name) -> &Worker {
        &self.workers[usize::from(name)]
    }

    pub fn worker_mut(&mut self, name: Name) -> &mut Worker {
        &mut self.workers[usize::from(name)]
    }

    /// Once the founding is over, and nothing from before can come back.
    pub fn settled(machines: &[Name], roster: &Roster<Name>, catalogs: usize, flaw: Option<Flaw>) -> Self {
        let mut world = Self::new(machines, roster, catalogs, None);
        assert_eq!(world.settle(roster), Ok(true));
        world.workers.iter_mut().for_each(|worker| worker.backups = [worker.disk()].into());
        Self { flaw, batches: Vec::new(), backups: [CatalogDisk::default(), world.catalogs[0].disk()].into(), ..world }
    }

    /// Other machines with copies of all its disks. They draw their own random numbers.
    pub fn clone_disks(&self) -> Self {
        let mut clone = Self { tags_drawn: self.tags_drawn + FIRST_TAG / 2, ..self.clone() };
        let restarts =
            (0..self.catalogs.len()).map(|catalog| Step::Restart { catalog, backup: None, has_high_tag: true });
        for step in restarts.chain(self.names().map(|worker| Step::Reboot { worker })) {
            let _ = clone.take(&step);
        }
        clone
    }

    pub fn take(&mut self, step: &Step) -> Result<(), Stop> {
        match *step {
            Step::Swap { catalog, ref change } => self.swap(catalog, change)?,
            Step::LateSwap { catalog, ref change } => drop(self.prepare(catalog, change)?),
            Step::Restart { catalog, backup, has_high_tag } => self.restart(catalog, backup, has_high_tag)?,
            Step::Outbid { catalog } => {
                require(self.catalogs[catalog].control.is_outbid(&self.catalogs[catalog].reports()))?;
                self.close(catalog, false);
            }
            Step::Forget { catalog, worker, comes_back } => self.forget(catalog, worker, comes_back)?,
            Step::Look { catalog, worker } => self.look(catalog, worker)?,
            Step::LateLook { worker, backup } => {
                let CatalogDisk(control, _) = nth(&self.backups, backup)?;
                require(!control.is_open)?;
                let _ = self.worker_mut(worker).mirror.handle_control(&control);
            }
            Step::Sync { worker, batch } => self.sync(worker, batch)?,
            Step::LateReport { catalog, worker, backup } => {
                let disk = nth(&self.worker(worker).backups, backup)?;
                self.catalogs[catalog].published.insert(worker, disk);
            }
            Step::Reboot { worker } => {
                let worker = self.worker_mut(worker);
                worker.start(worker.disk());
            }
            Step::Wipe { worker } => self.damage(worker, Damage::Empty, WorkerDisk::default())?,
            Step::RollBack { worker, backup } => {
                self.damage(worker, Damage::Old, nth(&self.worker(worker).backups, backup)?)?;
            }
        }
        Ok(())
    }

    /// What the catalog holds after this change. From now on it may start from that.
    fn prepare(&mut self, at: usize, change: &Change) -> Result<CatalogDisk, Stop> {
        let catalog = &self.catalogs[at];
        let CatalogDisk(mut control, mut writes) = catalog.disk();
        let reports = || Flaw::distort(self, &catalog.control, catalog.reports());
        match change {
            Change::Found(roster) => {
                require(!control.is_open && self.may_open(&control))?;
                require(control.open(&catalog.reports(), self.workers.len()) == Err(Obstacle::NoCluster))?;
                control.found(CLUSTER, roster.clone());
            }
            Change::Open => {
                require(!control.is_open && self.may_open(&control))?;
                let founders = if self.has(Flaw::AnyFoundingIsBelieved) { 0 } else { self.workers.len() };
                if let Source::Mirror(worker) = control.open(&reports(), founders).map_err(|_| Stop::Impossible)? {
                    writes = catalog.published[&worker].1;
                }
            }
            Change::Cut(roster) => {
                require(self.writes_made < Writes::BITS && self.may_use(roster))?;
                require(control.cut(roster.clone()).is_some())?;
                writes |= 1 << self.writes_made;
                self.writes_made += 1;
                self.fewest_spares = self.fewest_spares.min(roster.spares());
            }
            Change::Confirm => require(control.pending.is_some() && control.confirm(&reports()))?,
        }
        self.backups.insert(CatalogDisk(control.clone(), writes));
        Ok(CatalogDisk(control, writes))
    }

    fn swap(&mut self, at: usize, change: &Change) -> Result<(), Stop> {
        let CatalogDisk(control, writes) = self.prepare(at, change)?;
        let (has_all, is_alone) = (self.answered & !writes == 0, self.catalogs.len() == 1);
        match change {
            Change::Cut(_) => self.batches.extend(control.pending.clone().map(|batch| (batch, writes))),
            Change::Found(_) => {}
            Change::Confirm
                if self.flaw.is_none_or(|it| it == Flaw::OnlyTheOldRosters) && self.holders(at, writes) < 2 =>
            {
                return Err(Stop::Violation(
                    "a client has been told of a write that fewer than two machines have synced",
                ));
            }
            // This finds a loss a few steps before a client does. A flaw is counted only once a client has.
            Change::Open if !has_all && is_alone && self.flaw.is_none() => return Err(LOST),
            Change::Open if !self.has(Flaw::AnswersFromTheLoadedCopy) => {}
            // One of two catalogs may confirm late what the other has taken over.
            _ if has_all || (!is_alone && writes & !self.answered == 0) => self.answered |= writes,
            _ => return Err(LOST),
        }
        (self.catalogs[at].control, self.catalogs[at].writes) = (control, writes);
        Ok(())
    }

    fn holders(&self, at: usize, writes: Writes) -> usize {
        let holders = self.catalogs[at].published.iter().filter(|(_, disk)| disk.1 == writes);
        BTreeSet::from_iter(holders.map(|(name, _)| self.worker(*name).machine)).len()
    }

    fn restart(&mut self, at: usize, backup: Option<usize>, has_high_tag: bool) -> Result<(), Stop> {
        let own = self.catalogs[at].disk();
        let CatalogDisk(mut control, writes) = backup.map_or(Ok(own), |backup| nth(&self.backups, backup))?;
        if self.has(Flaw::OwnCopyCountsAsItsLastBatch) {
            control.base = control.pending.take().or(control.base);
        }
        let is_noticed = !(control.is_open && self.has(Flaw::RollbackGoesUnnoticed));
        self.catalogs[at] = Catalog { control, writes, published: BTreeMap::new() };
        self.has_gone_back |= backup.is_some();
        if is_noticed {
            self.close(at, has_high_tag);
        }
        Ok(())
    }

    fn close(&mut self, at: usize, has_high_tag: bool) {
        self.tags_drawn += 1;
        let tag = if has_high_tag { FIRST_TAG + self.tags_drawn } else { FIRST_TAG - self.tags_drawn };
        let (tag, catalog) = (if self.has(Flaw::NoTag) { 0 } else { tag }, &mut self.catalogs[at]);
        catalog.control.close(tag, &catalog.reports());
        self.backups.insert(catalog.disk());
    }

    fn forget(&mut self, catalog: usize, name: Name, comes_back: bool) -> Result<(), Stop> {
        if !comes_back {
            self.worker_mut(name).is_dead = true;
        } else if !self.has(Flaw::ForgottenDiskCountsAsSound) {
            // It has missed batches that were confirmed as if it had them.
            self.damage(name, Damage::Old, self.worker(name).disk())?;
        }
        self.catalogs[catalog].control.forgotten.insert(name);
        Ok(())
    }

    fn look(&mut self, at: usize, name: Name) -> Result<(), Stop> {
        let (catalog, worker) = (&mut self.catalogs[at], &mut self.workers[usize::from(name)]);
        require(!worker.is_dead)?;
        let before = worker.mirror.clone();
        let _ = worker.mirror.handle_control(&catalog.control);
        if self.flaw == Some(Flaw::NotesWhatIsConfirmedAlready) && catalog.control.confirmed().is_some() {
            let report = Report { noted: catalog.control.confirmed(), ..worker.mirror.report().clone() };
            (worker.mirror, worker.damage) = (Mirror::start(report), None);
        }
        worker.damage.take_if(|_| worker.mirror.has_caught_up());
        catalog.published.insert(name, worker.disk());
        if self.flaw == Some(Flaw::NoPromise) && !catalog.control.is_open {
            worker.mirror = before;
        }
        worker.backups.insert(worker.disk());
        Ok(())
    }

    fn sync(&mut self, name: Name, batch: usize) -> Result<(), Stop> {
        let (batch, writes) = self.batches.get(batch).ok_or(Stop::Impossible)?;
        let worker = &mut self.workers[usize::from(name)];
        require(!worker.is_dead && worker.mirror.handle_batch(batch).is_ok())?;
        worker.writes = *writes;
        worker.backups.insert(worker.disk());
        for catalog in self.catalogs.iter_mut().filter(|catalog| catalog.control.term == batch.position.term) {
            catalog.published.insert(name, worker.disk());
        }
        Ok(())
    }

    /// The faults that the rule claims to survive: at any time one machine with old disks, and `f + 1` with old or empty ones.
    /// Only promises keep two running catalogs apart, and an empty disk has lost those too, so then it is one in all.
    pub fn damage(&mut self, name: Name, damage: Damage, disk: WorkerDisk) -> Result<(), Stop> {
        let most_old = if self.has(Flaw::TwoOldDisks) { 2 } else { 1 };
        require(damage == Damage::Empty || self.damaged_machines(Damage::Old, [name]) <= most_old)?;
        let is_alone = self.catalogs.len() == 1 || self.has(Flaw::TwoCatalogsAndTwoBadDisks);
        require(self.damaged_machines(Damage::Empty, [name]) <= 1 + if is_alone { self.fewest_spares } else { 0 })?;
        let worker = self.worker_mut(name);
        worker.damage = worker.damage.max(Some(damage));
        worker.start(disk);
        Ok(())
    }

    /// To forget a machine in an opening is to lose its disk. A catalog that has never lost anything can do without them all.
    pub fn may_open(&self, control: &Control<Name>) -> bool {
        let lost = || self.damaged_machines(Damage::Empty, control.forgotten.iter().copied());
        !self.has_gone_back || lost() <= self.fewest_spares + 1
    }

    /// Whether the faults that have yet to be mended are few enough for this roster.
    pub fn may_use(&self, roster: &Roster<Name>) -> bool {
        self.damaged_machines(Damage::Empty, []) <= roster.spares() + 1
    }

    fn damaged_machines(&self, at_least: Damage, and_those_of: impl IntoIterator<Item = Name>) -> usize {
        let damaged = self.names().filter(|name| self.worker(*name).damage >= Some(at_least));
        BTreeSet::from_iter(damaged.chain(and_those_of).map(|name| self.worker(name).machine)).len()
    }
}
