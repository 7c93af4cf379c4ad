//! Drives the rule's own code through every short history and many long ones. `examples/model.rs` makes longer searches.
//!
//! No client may be told of a write that is later lost, no worker may take a call from a clone, and once faults cease the
//! cluster must go on.

mod calm;
mod exhaustive;
mod flaw;
mod identity;
mod random;
mod stories;
mod world;

use clap::ValueEnum;

use crate::{flaw::Flaw, random::Design, stories::STORIES};

#[test]
fn every_short_history_is_right() {
    // The others have millions of states.
    for scene in exhaustive::SCENES.iter().filter(|scene| scene.machines.len() <= 3) {
        let states = exhaustive::explore(scene, None).unwrap_or_else(|history| panic!("{}: {history:#?}", scene.name));
        assert!(states > 10_000, "{} has only {states} states", scene.name);
    }
}

#[test]
fn the_exhaustive_search_finds_flaws() {
    let scene = |name| exhaustive::SCENES.into_iter().find(|scene| scene.name == name).unwrap();
    for (mut scene, flaw) in
        [(scene("late-swap"), Flaw::OwnCopyCountsAsItsLastBatch), (scene("two-catalogs"), Flaw::NoPromise)]
    {
        scene.budget.batches = 2;
        assert_eq!(exhaustive::explore(&scene, Some(flaw)).map_err(|(_, stop)| stop), Err(world::LOST), "{flaw:?}");
    }
}

#[test]
fn random_histories_are_right() {
    for (design, count) in [(Design::Rule, 4000), (Design::Panel, 500)] {
        (0..count).for_each(|seed| assert_eq!(random::play(seed, design, None).1, Ok(()), "seed {seed}"));
    }
}

#[test]
fn each_weakened_form_fails() {
    for &flaw in Flaw::value_variants() {
        let fails = match STORIES.iter().find(|(its_flaw, _)| *its_flaw == flaw) {
            Some((_, story)) => story(None).is_ok() && story(Some(flaw)).is_err(),
            None => (0..20_000).any(|seed| random::play(seed, Design::Rule, Some(flaw)).1.is_err()),
        };
        assert!(fails, "{flaw:?}");
    }
}

#[test]
fn a_panel_that_goes_by_majorities_does_not_survive_an_old_disk() {
    assert!((0..1000).any(|seed| random::play(seed, Design::Panel, Some(Flaw::OneReportFewer)).1 == Err(world::LOST)));
}
