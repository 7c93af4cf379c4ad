//! How often each design needs an operator when so many machines, chosen at random, die at once. It asks the rule's own code.

use baton_mirror::{Control, Report, Reports, Roster};

fn main() {
    println!("machines  dead | while running: rule, panel of 5, of 12 | in a power cut: rule, panel of 5, of 12");
    for (machines, dead) in [(5, 1), (5, 2), (50, 2), (50, 3), (50, 10), (50, 25), (1000, 50), (1000, 333)] {
        print!("{machines:8} {dead:5}");
        for is_power_cut in [false, true] {
            print!(" |");
            for (mirrors, spares) in [(machines, None), (5, Some(1)), (machines.min(12), Some(5))] {
                let fatal = (0..=mirrors.min(dead)).filter(|&hit| !goes_on(mirrors, spares, hit, is_power_cut));
                let chance = fatal.map(|hit| chance_of(hit, mirrors, dead, machines)).fold(0.0, |sum, it| sum + it);
                print!(" {:10.4}%", 100.0 * chance);
            }
        }
        println!();
    }
}

/// Whether a batch is confirmed once so many of the mirrors are dead.
fn goes_on(mirrors: usize, spares: Option<usize>, dead: usize, is_power_cut: bool) -> bool {
    let roster = Roster::new((0..mirrors).zip(0..), spares).expect("two or more machines");
    let of_living = |control: &Control<usize>| {
        let (copy, noted) = (control.pending.clone(), control.base.as_ref().map(|base| base.position));
        Reports::from_iter((dead..mirrors).zip(std::iter::repeat(Report { promised: control.term, copy, noted })))
    };
    let mut control = Control::default();
    control.close(1, &Reports::new());
    control.found(1, roster.clone());
    if is_power_cut {
        control.close(2, &Reports::new());
        let _ = control.open(&of_living(&control), mirrors);
    }
    control.cut(roster).is_some() && control.confirm(&of_living(&control))
}

/// The hypergeometric distribution.
fn chance_of(hit: usize, mirrors: usize, dead: usize, machines: usize) -> f64 {
    let ln_choose =
        |n: usize, k: usize| (0..k).map(|i| (n.saturating_sub(i) as f64 / (i + 1) as f64).ln()).sum::<f64>();
    (ln_choose(mirrors, hit) + ln_choose(machines - mirrors, dead - hit) - ln_choose(machines, dead)).exp()
}
