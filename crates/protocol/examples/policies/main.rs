//! Plays rival scheduling policies on a model of a fleet, and prints how much longer runs take than alone.
//!
//! `cargo run --release --example policies [SCENE]`. journal/one-queue.md has the results.

mod fleet;
mod policy;
mod scene;

use std::{env, thread};

use crate::{fleet::play, policy::POLICIES, scene::SCENES};

fn main() {
    let only = env::args().nth(1);
    for scene in SCENES.iter().filter(|scene| only.as_ref().is_none_or(|name| name == scene.name)) {
        println!("\n| {}: median, 99th percentile | small | medium | giant | runs | streams' pace |", scene.name);
        let row = |policy| {
            let outcomes = Vec::from_iter((1..=scene.seeds).map(|seed| play(scene, policy, seed)));
            let mut sizes =
                [0, 1, 2].map(|size| Vec::from_iter(outcomes.iter().flat_map(|it| it.slowdowns[size].clone())));
            let cells = sizes.each_mut().map(|all| {
                all.sort_by(f32::total_cmp);
                format!("{:.1}, {:.1}", all[all.len() / 2], all[all.len() * 99 / 100])
            });
            let pace = outcomes.iter().map(|it| it.slowest_stream).fold(1.0, f32::min);
            format!("{} | {} | {pace:.2}", cells.join(" | "), sizes.concat().len())
        };
        thread::scope(|scope| {
            for (name, row) in POLICIES.each_ref().map(|policy| (policy.name, scope.spawn(|| row(policy)))) {
                println!("| {name} | {} |", row.join().expect("the model does not panic"));
            }
        });
    }
}
