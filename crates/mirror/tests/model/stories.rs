//! Histories that are too long for the exhaustive search, and too rare for the random one in a test's time. Each ends well under
//! the rule, and in a violation with its flaw.

use baton_mirror::Roster;

use crate::{
    flaw::Flaw,
    world::{Change, Name, Step, Stop, World},
};

/// Each worker is a machine, and there are as many spares as can be.
fn roster(mirrors: &[Name]) -> Roster<Name> {
    Roster::new(mirrors.iter().map(|&name| (name, name)), Some(usize::MAX)).unwrap()
}

impl World {
    fn play(&mut self, steps: impl IntoIterator<Item = Step>) -> Result<(), Stop> {
        steps.into_iter().try_for_each(|step| self.attempt(&step).map(drop))
    }

    fn looks(&mut self, catalog: usize, workers: &[Name]) -> Result<(), Stop> {
        self.play(workers.iter().map(|&worker| Step::Look { catalog, worker }))
    }

    fn opens(&mut self, catalog: usize, heard: &[Name]) -> Result<(), Stop> {
        self.looks(catalog, heard)?;
        self.play([Step::Outbid { catalog }])?;
        self.looks(catalog, heard)?;
        self.play([Step::Swap { catalog, change: Change::Open }])
    }

    fn sends(&mut self, catalog: usize, mirrors: &[Name], reached: &[Name]) -> Result<(), Stop> {
        let batch = self.batches.len();
        self.play([Step::Swap { catalog, change: Change::Cut(roster(mirrors)) }])?;
        self.play(reached.iter().map(|&worker| Step::Sync { worker, batch }))
    }

    fn writes(&mut self, catalog: usize, mirrors: &[Name], reached: &[Name]) -> Result<(), Stop> {
        self.sends(catalog, mirrors, reached)?;
        self.play([Step::Swap { catalog, change: Change::Confirm }])
    }

    fn is_emptied(&mut self) -> Result<(), Stop> {
        self.play([Step::Restart { catalog: 0, backup: Some(0), has_high_tag: false }])
    }
}

fn settled(workers: Name, mirrors: &[Name], catalogs: usize, flaw: Option<Flaw>) -> World {
    World::settled(&Vec::from_iter(0..workers), &roster(mirrors), catalogs, flaw)
}

type Story = fn(Option<Flaw>) -> Result<(), Stop>;

pub const STORIES: [(Flaw, Story); 7] = [
    (Flaw::NoNotes, a_machine_that_has_left_gets_a_new_disk),
    (Flaw::NotesWhatIsConfirmedAlready, a_disk_is_lost_after_it_has_reported_a_batch),
    (Flaw::FewerSparesAtOnce, only_two_know_that_there_are_no_spares),
    (Flaw::OnlyTheOldRosters, one_machine_is_left_of_the_old_roster),
    (Flaw::OpensByTheNewRoster, a_change_of_roster_is_given_up),
    (Flaw::AnyFoundingIsBelieved, a_founding_is_lost_and_comes_back),
    (Flaw::TwoCatalogsAndTwoBadDisks, two_machines_forget_their_promise_to_the_second_catalog),
];

fn a_machine_that_has_left_gets_a_new_disk(flaw: Option<Flaw>) -> Result<(), Stop> {
    let mut world = settled(3, &[0, 1], 1, flaw);
    world.writes(0, &[1, 2], &[0, 1, 2])?;
    world.play([Step::Wipe { worker: 0 }])?;
    world.settle(&roster(&[1, 2]))?;
    world.play([Step::RollBack { worker: 1, backup: 0 }])?;
    world.is_emptied()?;
    world.opens(0, &[0, 1])?;
    world.writes(0, &[0, 1], &[0, 1])
}

fn a_disk_is_lost_after_it_has_reported_a_batch(flaw: Option<Flaw>) -> Result<(), Stop> {
    let mut world = settled(3, &[0, 1, 2], 1, flaw);
    world.sends(0, &[0, 1, 2], &[0, 1])?;
    world.play([Step::Wipe { worker: 0 }, Step::Look { catalog: 0, worker: 0 }])?;
    world.play([Step::LateReport { catalog: 0, worker: 0, backup: world.worker(0).backups.len() - 1 }])?;
    world.play([Step::Swap { catalog: 0, change: Change::Confirm }, Step::Wipe { worker: 1 }])?;
    world.is_emptied()?;
    world.settle(&roster(&[0, 1, 2])).map(drop)
}

fn only_two_know_that_there_are_no_spares(flaw: Option<Flaw>) -> Result<(), Stop> {
    let mut world = settled(4, &[0, 1, 2, 3], 1, flaw);
    let change = Change::Cut(Roster::new(world.names().zip(0..), Some(0)).unwrap());
    world.play([Step::Swap { catalog: 0, change }])?;
    world.play([0, 1].map(|worker| Step::Sync { worker, batch: 0 }))?;
    world.play([Step::Swap { catalog: 0, change: Change::Confirm }, Step::RollBack { worker: 1, backup: 0 }])?;
    world.is_emptied()?;
    world.opens(0, &[1, 2, 3])?;
    world.writes(0, &[0, 1, 2, 3], &[1, 2, 3])
}

fn one_machine_is_left_of_the_old_roster(flaw: Option<Flaw>) -> Result<(), Stop> {
    let mut world = settled(3, &[0, 1], 1, flaw);
    world.play([Step::Forget { catalog: 0, worker: 0, comes_back: false }])?;
    world.writes(0, &[1, 2], &[1])
}

fn a_change_of_roster_is_given_up(flaw: Option<Flaw>) -> Result<(), Stop> {
    let mut world = settled(4, &[0, 1], 1, flaw);
    world.sends(0, &[2, 3], &[2])?;
    world.writes(0, &[0, 1], &[0, 1])?;
    world.is_emptied()?;
    world.opens(0, &[2, 3])?;
    world.writes(0, &[2, 3], &[2, 3])
}

fn a_founding_is_lost_and_comes_back(flaw: Option<Flaw>) -> Result<(), Stop> {
    let mut world = World::new(&[0, 1, 2, 3], &roster(&[0, 1]), 1, flaw);
    let first_founding = world.catalogs[0].disk();
    world.is_emptied()?;
    world.opens(0, &[0, 1, 2, 3])?;
    world.play([Step::Swap { catalog: 0, change: Change::Found(roster(&[2, 3])) }])?;
    world.writes(0, &[2, 3], &[2, 3])?;
    let backup = world.backups.iter().position(|disk| *disk == first_founding);
    world.play([Step::Restart { catalog: 0, backup, has_high_tag: true }])?;
    world.opens(0, &[0, 1])?;
    world.writes(0, &[0, 1], &[0, 1])
}

fn two_machines_forget_their_promise_to_the_second_catalog(flaw: Option<Flaw>) -> Result<(), Stop> {
    let mut world = settled(4, &[0, 1, 2, 3], 2, flaw);
    world.opens(1, &[0, 1, 2])?;
    world.writes(1, &[0, 1, 2, 3], &[0, 1, 2])?;
    world.play([Step::Wipe { worker: 1 }, Step::Wipe { worker: 2 }])?;
    world.writes(0, &[0, 1, 2, 3], &[1, 2, 3])
}
