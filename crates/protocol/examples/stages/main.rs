//! Plays rival rules for threads and placements on a model of the day, in which every version is a chain of stages.
//!
//! `cargo run --release --example stages`. journal/a-share-that-is-saved-up.md has the results.

mod day;
mod placing;
mod shapes;
mod threads;

use std::thread;

use crate::{
    placing::Placing::{self, *},
    shapes::{CALIBRATE, LOGISTIC},
    threads::Sharing,
};

const SEEDS: u64 = 8;
const OLD: Sharing = Sharing {
    saves_up: false,
    pays_for_gaps: true,
    most_saved: 30.0,
    most_debt: 30.0,
    shared_part: 0.2,
    giants_part: 1.0 / 3.0,
};
const NEW: Sharing = Sharing { saves_up: true, most_saved: 10.0, most_debt: 10.0, ..OLD };

const RIVALS: [(&str, Placing, Sharing); 13] = [
    ("narrowed, as in 0.2.0", Narrowed, OLD),
    ("never narrowed", Overlapping, OLD),
    ("that, by the worst worker", ByTheWorst, OLD),
    ("that, in equal parts", Parts, OLD),
    ("equal parts, without their slow machines", FastOfParts, OLD),
    ("never narrowed; a debt of 10 ms", Overlapping, Sharing { most_debt: 10.0, ..OLD }),
    ("**never narrowed; 10 ms saved up or owed**", Overlapping, NEW),
    ("that, but narrowed", Narrowed, NEW),
    ("that, with 30 ms", Overlapping, Sharing { most_saved: 30.0, most_debt: 30.0, ..NEW }),
    ("that, and gaps are free", Overlapping, Sharing { pays_for_gaps: false, ..NEW }),
    ("that, with two thirds shared", Overlapping, Sharing { shared_part: 0.66, ..NEW }),
    ("that, with a fifth for the giant", Overlapping, Sharing { giants_part: 0.2, ..NEW }),
    ("that, with half for the giant", Overlapping, Sharing { giants_part: 0.5, ..NEW }),
];

fn main() {
    for (name, giant) in [("calibrate", Some(&CALIBRATE)), ("logistic", Some(&LOGISTIC))] {
        println!("\n| beside {name}: median, 99th percentile | small | medium | the giant's iteration |");
        let row = |placing, sharing| {
            let days = Vec::from_iter((1..=SEEDS).map(|seed| day::play(giant, placing, sharing, seed)));
            let cell = |size: usize| {
                let mut all = Vec::from_iter(days.iter().flat_map(|day| day[size].clone()));
                all.sort_by(f32::total_cmp);
                all.get(all.len() / 2).map_or(String::new(), |it| format!("{it:.1}, {:.1}", all[all.len() * 99 / 100]))
            };
            [0, 1, 2].map(cell).join(" | ")
        };
        thread::scope(|scope| {
            for (name, row) in RIVALS.map(|(name, placing, sharing)| (name, scope.spawn(move || row(placing, sharing))))
            {
                println!("| {name} | {} |", row.join().expect("the model does not panic"));
            }
        });
    }
}
