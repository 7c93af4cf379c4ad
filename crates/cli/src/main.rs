//! The `baton` command: the client, the nodes, and the launcher that starts nodes on this host.

// All output goes through `show`, which escapes it.
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod args;
mod commands;
mod config;
mod crash;
mod exposure;
mod interrupt;
mod launch;
mod local_path;
mod logging;
mod model_files;
mod node;
mod originals;
mod quota;
mod restrict;
mod show;
mod stamp;
mod state_file;
mod workflow_file;

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use baton_host::STACK_BYTES;
use baton_protocol::view::Control;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use commands::{
    backup, check, control, delete, demo, describe, digest, explain, generate, provenance, results, run, state, status,
    submit, table, trust, up, why,
};
use show::Format;

#[global_allocator]
static ALLOCATOR: baton_sandbox::Charging<baton_columns::Allocator> = baton_sandbox::Charging(baton_columns::Allocator);

/// Runs iterative SQL workflows on a cluster, and gives the same answer whatever fails on the way.
#[derive(Parser)]
#[command(name = "baton", version, after_help = "New here? Try `baton demo`, then `baton demo --chaos`.")]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print one JSON value a line on stdout
    #[arg(long, global = true, display_order = 100)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Make data, start a local cluster, and calibrate a fraud model on it
    Demo(demo::Args),
    /// Write the claims tables from a seed
    Gen(generate::Args),
    /// Answer one query about files, or about a workflow's steps
    Sql(commands::sql::Args),
    /// Validate a workflow, and point at each error
    Check(check::Args),
    /// Show a workflow's stages and where rows cross the network; for a run, with rows, bytes and time
    Explain(explain::Args),
    /// Submit a workflow, follow it, and write its results
    Run(run::Args),
    /// Submit a workflow, and print the run's id
    Submit(submit::Args),
    /// Submit one run for each combination of some parameters' values
    Sweep(commands::sweep::Args),
    /// Begin a new run from a saved version of another, with other parameters, SQL, state or inputs
    Fork(commands::fork::Args),
    /// Give a live run new rows for a state table
    Amend(commands::amend::Args),
    /// Let another program give a run the next version of its state, in each iteration
    Drive(commands::drive::Args),
    /// Show one run, or all runs and workers
    Status(status::Args),
    /// Show what a run was given: its workflow, its parameters, and its inputs as they were fixed
    Show(provenance::Args),
    /// Show a run's saved loop state
    State(state::Args),
    /// Write what a run has released
    Results(results::Args),
    /// Write a sink or a state table to stdout, as an Arrow stream or as CSV
    Table(table::Args),
    /// Show the versions in which a row is in a sink, and the state that judged it; or with --not, where it dropped out
    Why(why::Args),
    /// Show the rows of any step in a saved version
    Preview(commands::preview::Args),
    /// Show the rows in which a sink differs between two runs
    Diff(commands::diff::Args),
    /// Print a digest of the rows in an output folder, to compare two outputs
    Digest(digest::Args),
    /// Stop a run at a saved version
    Pause(control::OrderArgs),
    /// Continue a paused run
    Resume(control::OrderArgs),
    /// End a run at a saved version; what it released stays
    Cancel(control::OrderArgs),
    /// Let a run go before the others (for admins)
    Prioritize(control::PriorityArgs),
    /// Deliver a run from its first version again, to a database that has lost its rows and its progress
    Redeliver(control::OrderArgs),
    /// Remove a run, or all old ones, and all that they released
    Delete(delete::Args),
    /// Start a cluster on this host, or restart those of its nodes that are down
    Up(up::UpArgs),
    /// Stop a cluster that `up` started
    Down(up::DownArgs),
    /// Move work and replicas off a worker, so that it can be stopped
    Drain(control::DrainArgs),
    /// Declare a dead worker gone for good, so that runs do not wait for it when the catalog restarts
    Forget(control::ForgetArgs),
    /// Copy all runs, with what they have saved, to a folder or to S3, while the cluster works
    Backup(backup::BackupArgs),
    /// Put the runs of a backup into a new cluster
    Restore(backup::RestoreArgs),
    /// Let a restored cluster deliver to databases
    AllowDelivery(args::ClusterArgs),
    /// Make a fleet's certificate authority, and the certificates of its machines
    Certs(trust::CertsArgs),
    /// Print a new token for an analyst or an admin
    Token(trust::TokenArgs),
    /// Revoke every token that has been made for someone
    Revoke(trust::RevokeArgs),
    /// Open restricted data, or a connection, to the runs that are submitted from now on
    Lift(commands::lift::Args),
    /// Run one worker of a fleet
    Worker(Box<node::WorkerArgs>),
    /// Run a fleet's catalog, or one etcd member of it
    Catalog(node::CatalogArgs),
    /// Print a shell completion script
    Completions(describe::CompletionsArgs),
    /// Print the JSON Schema of a workflow file, for an editor
    Schema,
    /// Print the reference of every environment variable that Baton reads
    Config,
    /// Print every reason for which a run may wait, with its code and what to do
    Reasons,
}

/// All that a child process of this program can be asked to do.
const SANDBOX_TASKS: &[baton_sandbox::Task] = &[
    baton_node::DRY_RUN_TASK,
    baton_columns::FUNCTION_TASK,
    baton_connectors::DECODE_TASK,
    baton_connectors::DELTA_LOG_TASK,
    baton_connectors::DELTA_HEAD_TASK,
    baton_connectors::ICEBERG_TASK,
    baton_api::RENDER_TASK,
    baton_delivery::ENCODE_TASK,
    baton_delivery::DELTA_FILES_TASK,
    baton_delivery::ICEBERG_MANIFESTS_TASK,
];

fn main() {
    // Any thread may meet a plan, so this is the size for all that do not name one, in libraries too.
    // SAFETY: there is no other thread yet.
    unsafe { std::env::set_var("RUST_MIN_STACK", STACK_BYTES.to_string()) };
    baton_columns::use_sandboxes(baton_sql::scalar_function);
    // A sandbox needs the settings too. A bad one is reported later, so that `--help` works in spite of it.
    let loaded = config::load();
    baton_sandbox::init(SANDBOX_TASKS);
    let arguments = local_path::refusing_urls(Cli::command()).get_matches();
    let Cli { command, json } = Cli::from_arg_matches(&arguments).unwrap_or_else(|error| error.exit());
    let checked = match command {
        Command::Config => Ok(()),
        _ => loaded.and_then(|()| config::refuse_unknown_variables(&Cli::command())),
    };
    let format = if json { Format::Json } else { Format::Text };
    let Err(error) = checked.and_then(|()| stacker::grow(STACK_BYTES, || dispatch(command, format))) else { return };
    show::note(format_args!("error: {error:#}"));
    std::process::exit(error.downcast_ref::<interrupt::Interrupted>().map_or(1, interrupt::Interrupted::exit_code));
}

fn dispatch(command: Command, format: Format) -> Result<()> {
    match command {
        Command::Demo(args) => block_on(demo::demo(args, format)),
        Command::Gen(args) => generate::generate(args, format),
        Command::Sql(args) => block_on(commands::sql::sql(args, format)),
        Command::Check(args) => block_on(check::check(args, format)),
        Command::Explain(args) => block_on(explain::explain(args, format)),
        Command::Run(args) => block_on(run::run(args, format)),
        Command::Submit(args) => block_on(submit::submit(args, format)),
        Command::Sweep(args) => block_on(commands::sweep::sweep(args, format)),
        Command::Fork(args) => block_on(commands::fork::fork(args, format)),
        Command::Amend(args) => block_on(commands::amend::amend(args, format)),
        Command::Drive(args) => block_on(commands::drive::drive(args)),
        Command::Preview(args) => block_on(commands::preview::preview(args, format)),
        Command::Diff(args) => block_on(commands::diff::diff(args, format)),
        Command::Status(args) => block_on(status::status(args, format)),
        Command::Show(args) => block_on(provenance::show(args, format)),
        Command::State(args) => block_on(state::state(args, format)),
        Command::Results(args) => block_on(results::results(args, format)),
        Command::Table(args) => block_on(table::table(args)),
        Command::Why(args) => block_on(why::why(args, format)),
        Command::Digest(args) => digest::digest(args, format),
        Command::Pause(args) => block_on(control::control(args, Control::Pause, format)),
        Command::Resume(args) => block_on(control::control(args, Control::Resume, format)),
        Command::Cancel(args) => block_on(control::control(args, Control::Cancel, format)),
        Command::Prioritize(args) => block_on(control::prioritize(args, format)),
        Command::Redeliver(args) => block_on(control::control(args, Control::Redeliver, format)),
        Command::Delete(args) => block_on(delete::delete(args, format)),
        Command::Up(args) => block_on(up::up(args, format)),
        Command::Down(args) => up::down(args, format),
        Command::Forget(args) => block_on(control::forget(args, format)),
        Command::Drain(args) => block_on(control::drain(args, format)),
        Command::Backup(args) => block_on(backup::backup(args, format)),
        Command::Restore(args) => block_on(backup::restore(args, format)),
        Command::AllowDelivery(args) => block_on(backup::allow_delivery(args, format)),
        Command::Certs(args) => trust::certs(args, format),
        Command::Token(args) => block_on(trust::token(args, format)),
        Command::Revoke(args) => block_on(trust::revoke(args, format)),
        Command::Lift(args) => block_on(commands::lift::lift(args, format)),
        Command::Worker(args) => node::worker(*args),
        Command::Catalog(args) => node::catalog(args),
        Command::Completions(args) => describe::completions(args, Cli::command()),
        Command::Schema => describe::schema(format),
        Command::Config => describe::config(&Cli::command(), format),
        Command::Reasons => describe::reasons(format),
    }
}

/// A client mostly waits, so one thread is enough.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        // The shutdown below detaches the threads for blocking work, and glibc may crash if one ends at that moment
        // (its bug 19951). So they last as long as the process.
        .thread_keep_alive(Duration::MAX)
        .on_thread_stop(|| sleep(Duration::MAX))
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(command);
    // After an interruption a thread may still be writing, and need not be waited for.
    runtime.shutdown_background();
    outcome
}

#[test]
fn the_arguments_are_well_formed() {
    Cli::command().debug_assert();
}
