//! Simulates a range of seeds, or replays one.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real workers on simulated machines, with faults drawn from a seed, and checks the five promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    seed: u64,
    /// How many seeds, from that one on.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many at once. Left out, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Prints what happens. The filter `info` adds every marker, and `debug` every file and answer.
    #[arg(long, num_args = 0..=1, default_missing_value = "info,baton::trace=off", conflicts_with = "count")]
    log: Option<String>,
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, log } = Arguments::parse();
    if let Some(filter) = log {
        baton_sim::log_to_stdout(&filter);
    }
    let summary = baton_sim::sweep(seed..seed.saturating_add(count), threads);
    println!("{summary}");
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
