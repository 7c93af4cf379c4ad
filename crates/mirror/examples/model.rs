//! Longer runs of the model than the tests make: `cargo run --release -p baton-mirror --example model -- --help`.

#[path = "../tests/model/calm.rs"]
mod calm;
#[path = "../tests/model/exhaustive.rs"]
mod exhaustive;
#[path = "../tests/model/flaw.rs"]
mod flaw;
#[path = "../tests/model/random.rs"]
mod random;
#[path = "../tests/model/world.rs"]
mod world;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::{exhaustive::SCENES, flaw::Flaw, random::Design};

#[derive(Parser)]
struct Options {
    /// Weakens the rule.
    #[arg(long, global = true)]
    flaw: Option<Flaw>,
    #[command(subcommand)]
    search: Search,
}

#[derive(Subcommand)]
enum Search {
    /// Plays so many random histories, and prints the shortest that fails.
    Random {
        count: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// Keeps to a fixed panel of five machines.
        #[arg(long)]
        panel: bool,
    },
    /// Plays every history of a scene. The options replace its bounds.
    Every {
        #[arg(value_parser = SCENES.map(|scene| scene.name))]
        scene: String,
        #[arg(long)]
        batches: Option<u8>,
        #[arg(long)]
        restarts: Option<u8>,
        #[arg(long)]
        bad_disks: Option<u8>,
    },
}

fn main() -> ExitCode {
    let Options { flaw, search } = Options::parse();
    let has_failed = match search {
        Search::Random { count, from, panel } => {
            let play = |seed| random::play(seed, if panel { Design::Panel } else { Design::Rule }, flaw);
            let failed = Vec::from_iter((from..from + count).filter(|seed| play(*seed).1.is_err()));
            if let Some(&seed) = failed.iter().min_by_key(|seed| play(**seed).0.len()) {
                let (steps, outcome) = play(seed);
                steps.iter().for_each(|(world, step)| println!("{}{step:?}", "clone: ".repeat(*world)));
                println!("seed {seed}: {outcome:?}");
            }
            let losses = failed.iter().filter(|seed| play(**seed).1 == Err(world::LOST)).count();
            println!(
                "{} of {count} histories fail, {losses} by a loss; the first is {:?}",
                failed.len(),
                failed.first()
            );
            !failed.is_empty()
        }
        Search::Every { scene, batches, restarts, bad_disks } => {
            let mut scene = SCENES.into_iter().find(|it| it.name == scene).expect("its name has been checked");
            scene.budget.batches = batches.unwrap_or(scene.budget.batches);
            scene.budget.restarts = restarts.unwrap_or(scene.budget.restarts);
            scene.budget.bad_disks = bad_disks.unwrap_or(scene.budget.bad_disks);
            let outcome = exhaustive::explore(&scene, flaw);
            match &outcome {
                Ok(states) => println!("{}, {:?}: {states} states, and none fails", scene.name, scene.budget),
                Err((steps, stop)) => {
                    steps.iter().for_each(|step| println!("{step:?}"));
                    println!("{stop:?}");
                }
            }
            outcome.is_err()
        }
    };
    ExitCode::from(u8::from(has_failed))
}
