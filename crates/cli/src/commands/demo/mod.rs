//! `demo`: the main job from nothing, and with `--chaos` again while workers are killed.

mod findings;

use std::{
    fs,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, bail};
use baton_client::Output;
use baton_datagen::Spec;
use baton_protocol::{Version, view::RunStatus};
use findings::Findings;
use serde_json::json;

use super::{fail_if_cut_short, results::Outcome, run::Job};
use crate::{
    args::{Source, parse_count},
    interrupt::Interrupt,
    launch::{Attached, ONE_HOST},
    show::{self, Format, Lines},
};

const WORKFLOW: &str = include_str!("../../../../../examples/calibrate.yaml");

/// A worker is killed when each of these versions has been saved.
const KILL_AT: [Version; 3] = [1, 35, 60];
/// A short run can end before a kill lands. It is then run again, so many times at most.
const TRIES: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Run it a second time, kill workers in mid-run, and compare the two outputs
    #[arg(long)]
    chaos: bool,
    /// How many claims to make
    #[arg(long, value_name = "N", default_value_t = 2_000_000)]
    claims: u64,
    /// How many workers to start
    #[arg(long, value_name = "N", default_value = "4", value_parser = parse_count)]
    workers: usize,
    /// Keep the workflow, the data and the results in this folder [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
}

struct Demo {
    source: Source,
    workers: usize,
    format: Format,
    interrupt: Interrupt,
}

pub async fn demo(args: Args, format: Format) -> Result<()> {
    let mut interrupt = Interrupt::catch()?;
    let temporary =
        tempfile::Builder::new().prefix("baton-demo-").tempdir().context("cannot make a temporary folder")?;
    let root = args.dir.as_deref().unwrap_or(temporary.path());
    let source = interrupt.unless(prepare(root, args.claims)).await?;
    let mut demo = Demo { source, workers: args.workers, format, interrupt };

    show::note(Lines::of_own(&format!(
        "\nRunning calibrate on {} worker processes. Each of its 100 iterations scores every claim, and moves each\n\
         region's cutoff toward flagging 1 claim in 100.\n({ONE_HOST})",
        args.workers
    )));
    let calm = demo.run(&root.join("out"), |_, _| {}).await?;
    let text = Lines::from("").and(calm.thresholds()?).and("").and(calm.top_of_the_queue()?);
    format.answer(json!({ "claims": args.claims, "rows": calm.rows() }), text);

    if args.chaos {
        demo.again_with_kills(&root.join("out-chaos"), &calm).await?;
    }
    show::note("");
    show::note(match (&args.dir, args.chaos) {
        (Some(dir), _) => format!("The workflow, the data and the results are in {}.", dir.display()),
        (None, false) => "Next, `baton demo --chaos` kills workers in mid-run, and --dir DIR keeps the files.".into(),
        (None, true) => "Next, `baton demo --dir DIR` keeps the files, to edit and give to `baton run`.".into(),
    });
    Ok(())
}

async fn prepare(root: &Path, claims: u64) -> Result<Source> {
    show::note(format_args!("Making {}, with their policies and providers.", show::count(claims, "insurance claim")));
    let (file, data) = (root.join("calibrate.yaml"), std::path::absolute(root.join("data"))?);
    let source = Source {
        file: file.display().to_string(),
        workflow: WORKFLOW.to_owned().into(),
        data: data.display().to_string(),
        params: Default::default(),
        models: Default::default(),
    };
    let spec = Spec { claims, seed: 1, streams: false };
    tokio::task::spawn_blocking(move || baton_datagen::write(&data, &spec)).await??;
    // One that is there may have been edited.
    if !file.exists() {
        fs::write(&file, WORKFLOW).with_context(|| format!("cannot write {}", source.file))?;
    }
    Ok(source)
}

impl Demo {
    async fn run(&mut self, out: &Path, watch: impl FnMut(&Attached, &RunStatus)) -> Result<Findings> {
        let submission = self.source.submission(None, Some(self.workers));
        let output = Output::replacing(out)?;
        let job = Job { source: &self.source, submission, output, format: self.format, explain: false };
        let Outcome { status, rows, seconds } = job.run_here(None, &mut self.interrupt, watch).await?;
        fail_if_cut_short(&status)?;
        let (versions, rows) = (show::count(status.saved_version, "version"), show::count(rows, "row"));
        show::note(format_args!("Saved {versions} and released {rows} in {seconds:.2} s."));
        Findings::read(out)
    }

    async fn again_with_kills(&mut self, out: &Path, calm: &Findings) -> Result<()> {
        show::note(Lines::of_own("\nRunning it again, and this time killing workers with SIGKILL."));
        for _ in 0..TRIES {
            let mut injector = FaultInjector::default();
            if self.run(out, |cluster, status| injector.watch(cluster, status)).await? != *calm {
                bail!("the outputs differ, which is a bug in Baton; please report it, with the files that --dir keeps");
            }
            if injector.recoveries > 0 {
                let (kills, rows) = (show::count(injector.kills, "kill"), show::count(calm.rows(), "row"));
                let all = format!("all {rows} of the queue and the state, in order");
                let text = format!("\nAfter {kills}, the output is identical: {all}.");
                self.format.answer(json!({ "kills": injector.kills, "identical": true }), Lines::of_own(&text));
                return Ok(());
            }
            show::note("That run ended before a kill could disturb it.");
        }
        let text = "\nThese runs are too short to be disturbed, so they show nothing; give more --claims.";
        self.format.answer(json!({ "kills": 0, "identical": true }), Lines::of_own(text));
        Ok(())
    }
}

/// Kills one worker at a time, and tells how the run recovers.
#[derive(Default)]
struct FaultInjector {
    kills: usize,
    recoveries: usize,
    /// The epoch and the time of a kill from which the run has yet to recover.
    pending: Option<(Option<u64>, Instant)>,
}

impl FaultInjector {
    fn watch(&mut self, cluster: &Attached, status: &RunStatus) {
        let version = status.saved_version;
        if let Some((_, killed)) = self.pending.take_if(|(epoch, _)| status.epoch > *epoch) {
            self.recoveries += 1;
            let (epoch, seconds) = (status.epoch.unwrap_or_default(), killed.elapsed().as_secs_f64());
            show::note(format_args!("  version {version}: saved in epoch {epoch}, {seconds:.2} s after the kill"));
        }
        let is_due = KILL_AT.get(self.kills).is_some_and(|&due| version >= due);
        if !is_due || self.pending.is_some() || status.phase.has_ended() {
            return;
        }
        // In turn the worker that holds Loop End, which is the worst to lose, and another.
        let wants_coordinator = self.kills.is_multiple_of(2);
        let victim =
            status.workers.iter().find(|&worker| (status.coordinator.as_ref() == Some(worker)) == wants_coordinator);
        let Some(victim) = victim else { return };
        let role = if wants_coordinator { ", the run's coordinator" } else { "" };
        show::note(format_args!("  version {version}: killing {victim}{role}"));
        cluster.kill(victim);
        self.kills += 1;
        self.pending = Some((status.epoch, Instant::now()));
    }
}
