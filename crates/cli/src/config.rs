//! Every setting that comes from the environment. Other crates are handed typed values, and read no `BATON_` variable.
//!
//! To add a setting, add a field to [`Config`], and run `baton config > docs/configuration.md`. Its doc comment is what
//! users read.

use std::{collections::BTreeMap, env, path::PathBuf, sync::OnceLock, time::Duration};

use anyhow::{Result, anyhow, bail};
use baton_client::Identity;
use baton_columns::{Kernels, simd::Level};
use baton_delivery::{Connection, Trust};
use baton_node::{CacheBudgets, Pose, Sharing, Tuning};
use baton_optimizer::{DisabledRules, Replanning};
use baton_plan::Strategy;
use baton_protocol::{admission::Policy, delivery};
use clap::{
    Arg, ArgAction, Command, CommandFactory, FromArgMatches, Parser,
    builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser},
    error::{ContextKind, ContextValue},
};
use tracing_subscriber::filter::Targets;

use crate::args::{parse_count, parse_size};

/// Variables with these prefixes belong to the tests and the benchmarks, which start `baton` with them set.
const FOREIGN_PREFIXES: [&str; 2] = ["BATON_TEST_", "BATON_BENCH_"];

const CLIENTS: &str = "Clients";
const NODES: &str = "Nodes";
const EXPERIMENTS: &str = "Tests and benchmarks";

static CONFIG: OnceLock<Config> = OnceLock::new();

/// It has no `Debug`, as it holds a token and passwords.
#[derive(Parser)]
pub struct Config {
    /// The `ca.pem` of a secured cluster. It is not needed with the cluster's `cluster.json`
    #[arg(long, env = "BATON_CA", value_name = "FILE", help_heading = CLIENTS)]
    ca: Option<PathBuf>,
    /// A token from `baton token`, which is only ever sent over TLS. It overrides the one that a `cluster.json` names
    #[arg(long, env = "BATON_TOKEN", help_heading = CLIENTS)]
    token: Option<String>,
    /// The owner of submitted runs, by default `USER` or `LOGNAME`. A secured cluster uses the token's name instead
    #[arg(long, env = "BATON_OWNER", value_name = "NAME", help_heading = CLIENTS)]
    owner: Option<String>,

    /// How much a node logs: `error`, `warn`, `info`, `debug` or `trace`, or by module, as in `info,baton_net=debug`
    #[arg(long, env = "BATON_LOG", value_name = "LEVEL", default_value = "info", help_heading = NODES)]
    #[arg(value_parser = parse_log)]
    pub log: String,
    // Off by default, as a limit makes a short run wait behind long ones. Set it if runs often take far more memory than
    // their inputs suggest, and so crowd each other out. See journal/one-queue.md.
    /// The most runs of over a million rows that a worker takes at once. Left out, as many as fit its memory. Give every
    /// worker the same number
    #[arg(long, env = "BATON_LARGE_RUNS", value_name = "N", help_heading = NODES)]
    #[arg(value_parser = parse_count)]
    large_runs: Option<usize>,
    // Both caches are off by default in `baton run`. They spare a later run or epoch the reading of its inputs, but
    // these workers serve one run, and the gain for them was not measured. The cache in memory cost 9 bytes a claim,
    // and writing 1.6 GB of files 3.5 s of processor time. Give sizes if a worker may die in a long run over slow
    // inputs. See journal/keeping-work.md.
    /// How much of a worker's memory the cached columns of inputs may take, or `0` to cache none. They always make way
    /// for runs. Left out, it is all the memory for tables; but `0` in `baton run`, whose workers serve only one run
    #[arg(long, env = "BATON_CACHE_MEMORY", value_name = "SIZE", value_parser = parse_budget, help_heading = NODES)]
    pub cache_memory: Option<u64>,
    /// How much of a worker's disk its cached columns and prepared tables may take, or `0` to write none. They always
    /// leave a quarter of the disk free, up to 16 GiB. Left out, it is four times `--memory`; but `0` in `baton run`
    #[arg(long, env = "BATON_CACHE_DISK", value_name = "SIZE", value_parser = parse_budget, help_heading = NODES)]
    pub cache_disk: Option<u64>,
    /// How much the whole fleet may have on request from one bucket, where a request counts as at least 256 KiB. Workers
    /// take less while the store says that it is overloaded. Give every worker the same size
    #[arg(long, env = "BATON_S3_WINDOW", value_name = "SIZE", help_heading = NODES)]
    #[arg(default_value = "2GiB", value_parser = parse_budget)]
    pub s3_window: u64,
    /// How many of a hundred reads from a bucket may be sent a second time, when their answers are far later than usual
    #[arg(long, env = "BATON_S3_HEDGES", value_name = "PERCENT", help_heading = NODES)]
    #[arg(default_value_t = 5, value_parser = clap::value_parser!(u64).range(..=100))]
    pub s3_hedges: u64,
    /// No run is accepted while etcd holds more than this, which is at most 4 GiB. Its machines may need five times as
    /// much disk. Give every worker the same size
    #[arg(long, env = "BATON_CATALOG_BYTES", value_name = "SIZE", help_heading = NODES)]
    #[arg(default_value_t = baton_node::DEFAULT_CATALOG_BYTES, value_parser = parse_catalog_size)]
    pub catalog_bytes: u64,
    /// How many machines may stay dead after a power cut. A sudden loss of all but one more than that pauses the cluster. Left out,
    /// it is none up to three machines, and otherwise one in twenty, at least one. The highest that any worker was given counts
    #[arg(long, env = "BATON_SPARE_MACHINES", value_name = "N", help_heading = NODES)]
    pub spare_machines: Option<usize>,
    /// The labels of the machines, with commas between them, of which most must see the same files in an input's folder.
    /// Left out, it is all machines. Give every worker the same list
    #[arg(long, env = "BATON_REFERENCE_MACHINES", value_name = "LABELS", help_heading = NODES)]
    reference_machines: Option<String>,
    // `eagerly` is off by default. It takes gains that `auto` finds too small, and what they come to was not measured.
    // It is off as a change of plan has its own cost. Turn it on to test such changes. See journal/planning-again.md.
    /// When a run changes its plan after counting its rows: never, for a clear gain, or for any gain
    #[arg(long, env = "BATON_REPLAN", default_value = "auto", help_heading = NODES)]
    #[arg(value_parser = one_of(&[
        ("never", Replanning::Never), ("auto", Replanning::IfItPays), ("eagerly", Replanning::Eagerly),
    ]))]
    replan: Replanning,
    /// The PostgreSQL connections, with commas between them, that inputs may read on a secured cluster
    #[arg(long, env = "BATON_READABLE_POSTGRES", value_name = "NAMES", help_heading = NODES)]
    readable_postgres: Option<String>,
    /// The URL in each `BATON_POSTGRES_<NAME>`, by the name that workflows use.
    #[arg(skip)]
    pub postgres: BTreeMap<String, String>,

    // Off by default. It shows which version each operator worked on, and when; it gains no speed. It is off as the
    // file grows with every marker, at a cost that was not measured. Turn it on to test or debug the order of markers.
    // See journal/three-iterations-at-once.md.
    /// Whether a worker writes every marker to `trace.jsonl` in its folder
    #[arg(long, env = "BATON_TRACE", default_value = "false", help_heading = EXPERIMENTS)]
    #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new())]
    pub trace: bool,
    /// How the planner places rows: `cheapest` by its cost model, `shuffle` as if no table were small, `fetch` by key
    /// wherever a join can, by `machines` wherever the loop can, or at random from a seed, which is a number
    #[arg(long, env = "BATON_STRATEGY", default_value = "cheapest", help_heading = EXPERIMENTS)]
    strategy: Strategy,
    /// The optimizer's rewrite rules to leave out, with commas between their names; or `all`; or `random`, for a half
    /// that depends on the workflow. An unknown name gets the list of rules. `baton explain FILE` goes by it too
    #[arg(long, env = "BATON_DISABLED_RULES", value_name = "RULES", default_value = "none")]
    #[arg(help_heading = EXPERIMENTS)]
    pub disabled_rules: DisabledRules,
    // Off by default. It spares a run in which an expression fails the change of plan, a gain that was not measured. It
    // is off as other runs would pay: in one early run calibrate took 8.95 s of processor time, against a median of
    // 3.46 s. Turn it on to test that plan. The output is the same. See journal/errors-as-values.md.
    /// Whether a run starts with the plan that tracks errors, instead of changing to it once an expression has failed
    #[arg(long, env = "BATON_TRACK_ERRORS", default_value = "false", help_heading = EXPERIMENTS)]
    #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new())]
    track_errors: bool,
    /// Whether markers and small frames go directly (`mesh`) or through relays (`grid`). Left out, the number of a
    /// run's workers decides
    #[arg(long, env = "BATON_ROUTING", help_heading = EXPERIMENTS)]
    #[arg(value_parser = one_of(&[("mesh", usize::MAX), ("grid", 0)]))]
    grid_from_workers: Option<usize>,
    /// In the grid, a channel that carries more bytes than this in a version sends them directly
    #[arg(long, env = "BATON_QUIET_BYTES", value_name = "N", default_value_t = Tuning::default().quiet_bytes)]
    #[arg(help_heading = EXPERIMENTS)]
    quiet_bytes: usize,
    /// The sum of the flow-control windows of all channels into one worker. A small `--memory` lowers it
    #[arg(long, env = "BATON_CREDIT_BYTES", value_name = "SIZE", help_heading = EXPERIMENTS)]
    #[arg(default_value_t = Tuning::default().credit_bytes as u64, value_parser = parse_size)]
    credit_bytes: u64,
    // Waves are off by default over loopback. Between machines they cut the bytes sent in a run with a failure from
    // 25.2 to 18.5 GB, and may cost a second without one. Their gain over loopback was not measured: no byte crosses a
    // network there, so little is to be spared. Set a size to test them on one host. See journal/resuming-a-shuffle.md.
    /// A shuffle before the loop is cut into waves of about this much input for each thread, and a failure loses only
    /// the unfinished waves. Left out, it is 192 MiB between machines, and there are no waves over loopback
    #[arg(long, env = "BATON_WAVE_BYTES", value_name = "SIZE", value_parser = parse_size, help_heading = EXPERIMENTS)]
    wave_bytes: Option<u64>,
    /// A run with a stream keeps its own copy of each fixed input up to this size, or of none with `0`
    #[arg(long, env = "BATON_COPY_BYTES", value_name = "SIZE", help_heading = EXPERIMENTS)]
    #[arg(default_value_t = Tuning::default().copied_input_bytes, value_parser = parse_budget)]
    copy_bytes: u64,
    /// No split of an input is made smaller than this
    #[arg(long, env = "BATON_SPLIT_BYTES", value_name = "SIZE", help_heading = EXPERIMENTS)]
    #[arg(default_value_t = Tuning::default().min_split_bytes, value_parser = parse_size)]
    split_bytes: u64,
    /// A version of a sink is sorted and saved by one worker for each so many bytes of it. A huge value leaves all of
    /// it to the run's coordinator
    #[arg(long, env = "BATON_SINK_BYTES_PER_WORKER", value_name = "SIZE", help_heading = EXPERIMENTS)]
    #[arg(default_value_t = Tuning::default().sink_bytes_per_worker, value_parser = parse_size)]
    sink_bytes_per_worker: u64,
    /// For how many milliseconds, at least, workers are timed before shards are moved off a straggler
    #[arg(long, env = "BATON_PACE_MS", value_name = "N", help_heading = EXPERIMENTS)]
    #[arg(default_value_t = Tuning::default().pace_time.as_millis() as u64)]
    pace_ms: u64,
    // Off by default. On one host `auto` takes logistic under wandering slowness to 0.6 to 0.8 of its time, and on one
    // fleet with starved machines it came to 0.42 once the copies were there. It is off as two fleets were half as slow
    // again over about 80 iterations, one of them also in a second run that copied little. The cause is not known. Turn
    // it on for long loops over all rows, where you have timed a gain. See journal/sharing-within-a-version.md.
    /// When workers copy each other's rows, so that the quick can run some of the slow's: `auto` once a long loop keeps
    /// them waiting, `always`, or `never`
    #[arg(long, env = "BATON_SHARING", default_value = "never", help_heading = EXPERIMENTS)]
    #[arg(value_parser = one_of(&[("auto", Sharing::Auto), ("always", Sharing::Always), ("never", Sharing::Never)]))]
    sharing: Sharing,
    /// Whether expressions use Baton's own kernels where it has any, or only those of Arrow and DataFusion
    #[arg(long, env = "BATON_KERNELS", default_value = "fast", help_heading = EXPERIMENTS)]
    #[arg(value_parser = one_of(&[("fast", Kernels::Fast), ("plain", Kernels::Plain)]))]
    kernels: Kernels,
    /// The widest vector instructions that are used, if the processor has them
    #[arg(long, env = "BATON_SIMD", default_value = "avx512", help_heading = EXPERIMENTS)]
    #[arg(value_parser = one_of(&[("baseline", Level::Baseline), ("avx2", Level::Avx2), ("avx512", Level::Avx512)]))]
    simd: Level,
    // Off by default, and it gains nothing. It spares the tests of a rolling upgrade a second build. Never turn it on in a
    // real cluster, whose level it would raise. See journal/named-messages.md.
    /// Gives a worker a feature level more, fields that this release does not know, and perhaps other digests of plans
    #[arg(long, env = "BATON_POSE_AS_NEXT_RELEASE", default_value = "no", help_heading = EXPERIMENTS)]
    #[arg(value_parser = one_of(&[("no", Pose::No), ("same-plans", Pose::SamePlans), ("other-plans", Pose::OtherPlans)]))]
    pose_as_next_release: Pose,
}

/// Reads the environment, once, and applies the settings that hold for the whole process.
pub fn load() -> Result<()> {
    let config = Config::from_env()?;
    config.kernels.use_everywhere();
    config.simd.use_at_most();
    config.pose_as_next_release.adopt();
    baton_connectors::use_iceberg_catalogs(environment());
    baton_connectors::use_kafka_clusters(environment());
    CONFIG.get_or_init(|| config);
    Ok(())
}

/// What [`load`] read.
pub fn get() -> &'static Config {
    CONFIG.get().expect("main loads the configuration")
}

/// Every variable: those of [`Config`], and those that stand in for an option of one of `cli`'s commands.
pub fn variables(cli: &Command) -> BTreeMap<String, Arg> {
    let own = Config::command();
    let options = cli.get_subcommands().chain([&own]).flat_map(Command::get_arguments);
    let mut variables = BTreeMap::new();
    for (name, option) in options.filter_map(|option| Some((option.get_env()?, option))) {
        variables.entry(name.to_string_lossy().into_owned()).or_insert_with(|| option.clone());
    }
    variables
}

/// A misspelt name must not pass for a setting that has taken effect. No value is quoted, as it may be a secret.
pub fn refuse_unknown_variables(cli: &Command) -> Result<()> {
    let (known, postgres) = (variables(cli), delivery::variable(""));
    let is_exempt = |name: &str| {
        FOREIGN_PREFIXES
            .iter()
            .chain([&&*postgres, &baton_connectors::ICEBERG_VARIABLES, &baton_connectors::KAFKA_VARIABLES])
            .any(|prefix| name.starts_with(prefix))
    };
    // For a service called `baton` or `baton-worker`, Kubernetes sets `..._SERVICE_HOST`, `..._PORT` and their kin.
    let is_of_service = |name: &str| name.split('_').any(|word| word == "PORT") || name.ends_with("_SERVICE_HOST");
    let is_unknown = |name: &String| {
        name.starts_with("BATON_") && !known.contains_key(name) && !is_exempt(name) && !is_of_service(name)
    };
    let Some(name) = environment().map(|(name, _)| name).find(is_unknown) else { return Ok(()) };
    let distance = |known: &&String| strsim::damerau_levenshtein(known, &name);
    match known.keys().min_by_key(distance).filter(|nearest| distance(nearest) <= 3) {
        Some(nearest) => bail!("the variable {name} is not a setting of Baton; did you mean {nearest}?"),
        None => bail!("the variable {name} is not a setting of Baton; unset it, or see `baton config` for the list"),
    }
}

impl Config {
    /// See the field.
    pub fn reference_machines(&self) -> Vec<String> {
        words(&self.reference_machines).map(String::from).collect()
    }

    /// A worker's, to PostgreSQL.
    pub fn connections(&self, is_secured: bool) -> Result<Vec<Connection>> {
        let readable = Vec::from_iter(words(&self.readable_postgres).map(str::to_lowercase));
        let connection = |(name, url): (&String, &String)| {
            let trust = if is_secured { Trust::Secured { is_readable: readable.contains(name) } } else { Trust::Open };
            Ok(Connection::new(name, url, trust)?)
        };
        self.postgres.iter().map(connection).collect()
    }

    fn from_env() -> Result<Self> {
        // An empty variable counts as unset.
        let is_set = |name: &std::ffi::OsStr| env::var_os(name).is_some_and(|value| !value.is_empty());
        let mut command = Self::command()
            .disable_help_flag(true)
            .mut_args(|option| if option.get_env().is_some_and(is_set) { option } else { option.env(None) });
        let matches = command.try_get_matches_from_mut(["baton"]).map_err(|error| bad_value(&command, error))?;
        let prefix = delivery::variable("");
        let postgres = environment().filter_map(|(name, url)| Some((name.strip_prefix(&prefix)?.to_lowercase(), url)));
        Ok(Self { postgres: postgres.collect(), ..Self::from_arg_matches(&matches)? })
    }

    pub fn identity(&self, is_insecure: bool) -> Identity {
        Identity { authority: self.ca.clone(), token: self.token.clone(), is_insecure }
    }

    pub fn owner(&self) -> String {
        let login = || ["USER", "LOGNAME"].into_iter().find_map(|name| env::var(name).ok());
        self.owner.clone().or_else(login).unwrap_or_else(|| "anonymous".into())
    }

    pub fn cache_budgets(&self) -> CacheBudgets {
        CacheBudgets { column_bytes: self.cache_memory, disk_bytes: self.cache_disk }
    }

    pub fn tuning(&self) -> Tuning {
        let defaults = Tuning::default();
        Tuning {
            strategy: self.strategy,
            disabled_rules: self.disabled_rules,
            replanning: self.replan,
            always_tracks_errors: self.track_errors,
            grid_from_workers: self.grid_from_workers.unwrap_or(defaults.grid_from_workers),
            quiet_bytes: self.quiet_bytes,
            credit_bytes: self.credit_bytes as usize,
            sink_bytes_per_worker: self.sink_bytes_per_worker.max(1),
            pace_time: Duration::from_millis(self.pace_ms),
            sharing: self.sharing,
            wave_bytes: self.wave_bytes,
            copied_input_bytes: self.copy_bytes,
            min_split_bytes: self.split_bytes,
            admission: Policy { large_runs: self.large_runs, ..defaults.admission },
            ..defaults
        }
    }
}

/// Of a list with commas between them.
fn words(list: &Option<String>) -> impl Iterator<Item = &str> {
    list.iter().flat_map(|list| list.split(',')).map(str::trim).filter(|word| !word.is_empty())
}

/// The variables that are set, and not empty.
fn environment() -> impl Iterator<Item = (String, String)> {
    let variables = env::vars_os().filter(|(_, value)| !value.is_empty());
    variables.map(|(name, value)| (name.to_string_lossy().into(), value.to_string_lossy().into()))
}

/// Clap's message, with the variable's name in place of an option's.
fn bad_value(command: &Command, mut error: clap::Error) -> anyhow::Error {
    let shown = error.get(ContextKind::InvalidArg).map(ToString::to_string);
    if let Some(name) = command.get_arguments().find(|it| Some(it.to_string()) == shown).and_then(Arg::get_env) {
        error.insert(ContextKind::InvalidArg, ContextValue::String(name.to_string_lossy().into()));
    }
    anyhow!("{}", error.to_string().trim_start_matches("error: ").trim_end())
}

fn one_of<T: Copy + Send + Sync>(choices: &'static [(&str, T)]) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(choices.iter().map(|(name, _)| *name))
        .map(|text| choices.iter().find(|(name, _)| *name == text).expect("clap has checked it").1)
}

fn parse_catalog_size(text: &str) -> Result<u64, String> {
    let bytes = Some(parse_size(text)?).filter(|&bytes| bytes <= baton_node::MOST_CATALOG_BYTES);
    bytes.ok_or("give at most 4GiB, which is half of etcd's quota".into())
}

fn parse_budget(text: &str) -> Result<u64, String> {
    if text.trim() == "0" { Ok(0) } else { parse_size(text) }
}

/// The library takes any word that is no level for a module, so `debgu` would turn the whole log off.
fn parse_log(text: &str) -> Result<String, &'static str> {
    let is_valid = text.parse::<Targets>().is_ok_and(|it| it.iter().all(|(module, _)| module.starts_with("baton")));
    is_valid
        .then(|| text.to_owned())
        .ok_or("give error, warn, info, debug or trace, or the like of `info,baton_net=debug`")
}
