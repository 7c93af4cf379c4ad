//! What the rule must achieve once faults have ceased.

use baton_mirror::Roster;

use crate::world::{Change, Name, Step, Stop, World};

/// Enough to be outbid, to open, to forget the dead, to change the roster, and for every worker to catch up.
const MOST_ROUNDS: usize = 8;

impl World {
    /// Takes the step if it is possible, and says whether it was.
    pub fn attempt(&mut self, step: &Step) -> Result<bool, Stop> {
        self.take(step).map(|()| true).or_else(|stop| if stop == Stop::Impossible { Ok(false) } else { Err(stop) })
    }

    /// All machines that are alive, if they are two or more.
    pub fn roster_of_living(&self, spares: Option<usize>) -> Option<Roster<Name>> {
        let living = self.names().filter(|name| !self.worker(*name).is_dead);
        let living = living.map(|name| (self.worker(name).machine, name));
        match &self.catalogs[0].control.base {
            Some(base) => base.roster.successor(living, spares),
            None => Roster::new(living, spares),
        }
    }

    /// Delivers every message at once, with no operator. Says whether the first catalog then answers under this roster, and
    /// all living workers have caught up.
    pub fn settle(&mut self, roster: &Roster<Name>) -> Result<bool, Stop> {
        let swap = |change| Step::Swap { catalog: 0, change };
        let mut is_confirmed = false;
        for _ in 0..MOST_ROUNDS {
            for worker in self.names() {
                self.attempt(&Step::Look { catalog: 0, worker })?;
            }
            if self.attempt(&Step::Outbid { catalog: 0 })? {
                continue;
            }
            let have_caught_up = self.workers.iter().all(|worker| worker.is_dead || worker.mirror.has_caught_up());
            if is_confirmed && have_caught_up && !self.catalogs[0].control.needs_batch() {
                return Ok(true);
            }
            self.attempt(&swap(Change::Open))?;
            self.attempt(&swap(Change::Found(roster.clone())))?;
            if self.attempt(&swap(Change::Cut(roster.clone())))? {
                let (batch, (header, _)) = (self.batches.len() - 1, self.batches[self.batches.len() - 1].clone());
                for &worker in header.outgoing.iter().chain([roster]).flat_map(Roster::mirrors) {
                    self.attempt(&Step::Sync { worker, batch })?;
                }
                is_confirmed = self.attempt(&swap(Change::Confirm))?;
                if !is_confirmed {
                    break;
                }
            }
        }
        Ok(false)
    }

    /// The cluster goes on, at the latest once the dead have been forgotten. It then needs no operator after a power cut in
    /// which `f` machines die, and the catalog goes back to this backup.
    pub fn check_recovery(&mut self, spares: usize, backup: usize) -> Result<(), Stop> {
        let Some(roster) = self.roster_of_living(Some(usize::MAX)) else { return Ok(()) };
        let dead = Vec::from_iter(self.names().filter(|name| self.worker(*name).is_dead));
        if !self.settle(&roster)? {
            for &worker in &dead {
                self.take(&Step::Forget { catalog: 0, worker, comes_back: false })?;
            }
            if !self.settle(&roster)? {
                return if self.has_lost_too_much(&roster) {
                    Ok(())
                } else {
                    Err(Stop::Violation("it waits for ever"))
                };
            }
        }

        self.workers.iter_mut().for_each(|worker| worker.damage = None);
        let roster = self.roster_of_living(Some(spares)).expect("as many machines as before");
        let has_settled = self.settle(&roster)?;
        roster.mirrors().take(roster.spares()).for_each(|&worker| self.worker_mut(worker).is_dead = true);
        self.take(&Step::Restart { catalog: 0, backup: Some(backup % self.backups.len()), has_high_tag: false })?;
        self.names().try_for_each(|worker| self.take(&Step::Reboot { worker }))?;
        let roster = self.roster_of_living(Some(spares)).expect("f + 2 machines are left");
        (has_settled && self.settle(&roster)?).then_some(()).ok_or(Stop::Violation("it waits for a spare machine"))
    }

    /// Whether the dead are more faults than the rule claims to survive.
    fn has_lost_too_much(&self, roster: &Roster<Name>) -> bool {
        !self.may_open(&self.catalogs[0].control) || !self.may_use(roster)
    }
}
