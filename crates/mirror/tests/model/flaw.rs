//! Weakened forms of the rule. The model must find a violation for each, or it proves nothing of the rule itself.
//!
//! The rule's code has no switches. A flaw is put in by lying to it.

use baton_mirror::{Control, Position, Report, Reports, Roster, Term};

use crate::world::{CLUSTER, Name, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Flaw {
    // In confirming.
    OneCopyFewer,
    AnyTwoCopies,
    OnlyTheNewRoster,
    OnlyTheOldRosters,
    FewerSparesAtOnce,
    WorkersCountAsMachines,
    // In opening.
    OneReportFewer,
    AnyWorkerReportsForItsMachine,
    EmptyDisksCount,
    ForgottenCountAsHeard,
    OpensByTheNewRoster,
    OwnCopyCountsAsItsLastBatch,
    AnswersFromTheLoadedCopy,
    AnyFoundingIsBelieved,
    // In a worker.
    NoPromise,
    NoNotes,
    NotesWhatIsConfirmedAlready,
    NoTag,
    TagIsKeptOnDisk,
    // In what the rule assumes.
    RollbackGoesUnnoticed,
    TwoOldDisks,
    TwoCatalogsAndTwoBadDisks,
    ForgottenDiskCountsAsSound,
    DiskComesFromAClone,
}

const BEFORE_ALL: Position = Position { cluster: CLUSTER, term: Term { count: 0, tag: 0 }, number: 0 };

impl Flaw {
    /// The reports that make the true rule do as the world's flawed one would.
    pub fn distort(world: &World, control: &Control<Name>, mut reports: Reports<Name>) -> Reports<Name> {
        match world.flaw {
            Some(flaw) if control.is_open => flaw.forge_copies(control, &mut reports),
            Some(flaw) => flaw.forge_promises(world, control, &mut reports),
            None => {}
        }
        reports
    }

    fn forge_copies(self, control: &Control<Name>, reports: &mut Reports<Name>) {
        let Some(batch) = &control.pending else { return };
        let has_it = |name: &&Name| reports.get(name).is_some_and(|report| report.copy == control.pending);
        let forged_in = |roster: &Roster<Name>| {
            let (is_new, all) = (*roster == batch.roster, usize::MAX);
            let count = match self {
                Self::OneCopyFewer => 1,
                Self::AnyTwoCopies if roster.mirrors().filter(has_it).count() >= 2 => all,
                Self::OnlyTheNewRoster if !is_new => all,
                Self::OnlyTheOldRosters if is_new && !batch.outgoing.is_empty() => all,
                Self::FewerSparesAtOnce if !is_new && roster.mirrors().eq(batch.roster.mirrors()) => all,
                _ => 0,
            };
            Vec::from_iter(roster.mirrors().filter(|name| !has_it(name)).take(count).copied())
        };
        let rosters = batch.outgoing.iter().chain([&batch.roster]);
        // What is forged for one roster must not make up for what another lacks.
        let is_met = |roster: &Roster<Name>| {
            roster.mirrors().filter(has_it).count() + forged_in(roster).len() >= roster.copies()
                || roster.mirrors().all(|name| has_it(&name) || control.forgotten.contains(name))
        };
        if rosters.clone().all(is_met) {
            let forged = Vec::from_iter(rosters.flat_map(forged_in));
            let report = Report { copy: control.pending.clone(), ..Report::default() };
            reports.extend(forged.into_iter().map(|name| (name, report.clone())));
        }
    }

    fn forge_promises(self, world: &World, control: &Control<Name>, reports: &mut Reports<Name>) {
        let is_heard = |name: &Name| reports.get(name).is_some_and(|report| report.promised >= control.term);
        let mut unheard = world.names().filter(|name| !is_heard(name));
        let is_spoken_for = |name: &Name| {
            let mut heard = world.names().filter(|other| is_heard(other) && reports[other].noted.is_some());
            heard.any(|other| world.worker(other).machine == world.worker(*name).machine)
        };
        let forged = match self {
            Self::OneReportFewer => Vec::from_iter(unheard.next()),
            Self::AnyWorkerReportsForItsMachine => unheard.filter(is_spoken_for).collect(),
            Self::ForgottenCountAsHeard => unheard.filter(|name| control.forgotten.contains(name)).collect(),
            _ => Vec::new(),
        };
        let report = Report { promised: control.term, copy: None, noted: Some(BEFORE_ALL) };
        reports.extend(forged.into_iter().map(|name| (name, report.clone())));
        for report in reports.values_mut() {
            match self {
                Self::EmptyDisksCount => report.noted = report.noted.or(Some(BEFORE_ALL)),
                Self::NoNotes => report.noted = report.noted.and(Some(BEFORE_ALL)),
                Self::OpensByTheNewRoster => report.copy.iter_mut().for_each(|copy| copy.outgoing.clear()),
                _ => {}
            }
        }
    }
}
